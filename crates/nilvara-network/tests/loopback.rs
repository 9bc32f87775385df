//! The real transport on loopback.

#[path = "support/fixtures.rs"]
mod fixtures;

use std::{
    net::UdpSocket,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use crossbeam_channel::Receiver;
use fixtures::{create_attestation, create_block, create_transaction, create_vote};
use nilvara_config::NetworkConfig;
use nilvara_network::{
    Event, MAX_REQUEST_BYTES, MAX_RESPONSE_BYTES, Network, NetworkSetup, Priority, RequestError, start,
};
use nilvara_types::{BlockBody, ConsensusMessage, Hash, PeerId};

const TIMEOUT: Duration = Duration::from_secs(60);
const NETWORK_ID: Hash = Hash([1; 32]);

struct Node {
    network: Network,
    events: Receiver<Event>,
}

fn create_setup(bootstrap_nodes: &[&Node]) -> NetworkSetup {
    let config = NetworkConfig {
        listen_address: ([127, 0, 0, 1], 0).into(),
        bootstrap_addresses: bootstrap_nodes.iter().map(|node| node.network.get_listen_address().to_string()).collect(),
        ..NetworkConfig::default()
    };
    NetworkSetup { config, network_id: NETWORK_ID, max_payload_bytes: 64 << 20, address_file: None }
}

impl Node {
    fn start(setup: NetworkSetup) -> Self {
        let (sender, events) = crossbeam_channel::unbounded();
        Self { network: start(setup, move |event| sender.send(event).is_ok()).unwrap(), events }
    }

    fn wait_for_event<T>(&self, mut select_event: impl FnMut(Event) -> Option<T>) -> T {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            if let Some(value) = select_event(self.events.recv_deadline(deadline).expect("no matching event")) {
                return value;
            }
        }
    }

    fn wait_for_peer(&self) -> PeerId {
        self.wait_for_event(|event| if let Event::PeerConnected(peer) = event { Some(peer) } else { None })
    }

    fn wait_for_disconnect(&self) -> PeerId {
        self.wait_for_event(|event| if let Event::PeerDisconnected(peer) = event { Some(peer) } else { None })
    }
}

/// Returns the acceptor, the dialer, and the dialer's id for the acceptor.
fn start_pair() -> (Node, Node, PeerId) {
    let mut setup = create_setup(&[]);
    setup.config.outbound_peer_count = 0;
    let acceptor = Node::start(setup);
    let dialer = Node::start(create_setup(&[&acceptor]));
    acceptor.wait_for_peer();
    let peer = dialer.wait_for_peer();
    (acceptor, dialer, peer)
}

fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn messages_and_a_cold_payload_arrive_unchanged() {
    let (receiver, sender, _) = start_pair();
    let create_mixed_transaction = |index| create_transaction(0, index, if index % 200 == 0 { 256 } else { 1 });
    let payload = Arc::new((0..20_000).map(create_mixed_transaction).collect::<Vec<_>>());
    let block = create_block(1, BlockBody { votes: vec![create_vote(1)], ..BlockBody::default() }, &payload);
    let expected = [
        ConsensusMessage::Vote(create_vote(1)),
        ConsensusMessage::Attestation(create_attestation(1, 5)),
        ConsensusMessage::Block(block.clone()),
    ];
    sender.network.publish_payload(block.clone(), payload.clone());
    expected.iter().for_each(|message| sender.network.broadcast_message(message.clone(), None));

    let mut received = Vec::new();
    receiver.wait_for_event(|event| {
        let Event::Messages(messages) = event else { return None };
        received.extend(messages.into_iter().map(|(_, message)| message));
        (received.len() >= expected.len()).then_some(())
    });
    assert_eq!(received, expected);

    receiver.network.fetch_payload(block, None);
    let mut streamed_count = 0;
    let fetched = receiver.wait_for_event(|event| match event {
        Event::PayloadChunk { transactions, .. } => {
            streamed_count += transactions.len();
            None
        }
        Event::PayloadComplete { payload, .. } => Some(payload),
        _ => None,
    });
    assert!(fetched == payload);
    assert_eq!(streamed_count, payload.len());
}

#[test]
fn large_transactions_are_gossiped() {
    let (receiver, sender, _) = start_pair();
    let expected: Vec<_> = (0..100).map(|sequence| create_transaction(0, sequence, 256)).collect();
    sender.network.publish_transactions(expected.clone(), None, Priority::Excess);
    let mut received = Vec::new();
    receiver.wait_for_event(|event| {
        let Event::Transactions { transactions, .. } = event else { return None };
        received.extend(transactions);
        (received.len() >= expected.len()).then_some(())
    });
    received.sort_by_key(|transaction| transaction.id().sequence);
    assert!(received == expected);
}

#[tokio::test]
async fn requests_resolve_to_a_response_or_an_error() {
    let (server, client, peer) = start_pair();
    let response = client.network.send_request(peer, b"blocks".to_vec(), TIMEOUT);
    let expected: Vec<u8> = (0..MAX_RESPONSE_BYTES).map(|index| (index % 251) as u8).collect();
    server.wait_for_event(|event| {
        let Event::Request { peer, request_id, body } = event else { return None };
        assert_eq!(body, b"blocks");
        server.network.send_response(peer, request_id, expected.clone());
        Some(())
    });
    assert!(response.await == Ok(expected));

    let send_request = |byte_count, timeout| client.network.send_request(peer, vec![0; byte_count], timeout);
    assert_eq!(send_request(1, Duration::from_millis(50)).await, Err(RequestError::Timeout));
    assert_eq!(send_request(MAX_REQUEST_BYTES + 1, TIMEOUT).await, Err(RequestError::TooLarge(MAX_REQUEST_BYTES + 1)));
    let response = send_request(1, TIMEOUT);
    server.network.stop();
    assert_eq!(response.await, Err(RequestError::Disconnected));
}

#[test]
fn repeated_penalties_disconnect_a_peer() {
    let (offender, node, peer) = start_pair();
    (0..5).for_each(|_| node.network.penalize_peer(peer, "invalid vote"));
    assert_eq!(node.wait_for_disconnect(), peer);
    offender.wait_for_disconnect();
}

#[test]
fn a_restarted_node_reconnects_from_its_address_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("addresses");
    let other = Node::start(create_setup(&[]));
    let node = Node::start(NetworkSetup { address_file: Some(path.clone()), ..create_setup(&[&other]) });
    wait_until(|| path.exists());
    drop(node);
    let restarted = Node::start(NetworkSetup { address_file: Some(path), ..create_setup(&[]) });
    restarted.wait_for_peer();
    assert_eq!(restarted.network.list_peers()[0].address, Some(other.network.get_listen_address().to_string()));
}

#[test]
fn the_ip_addresses_of_a_bootstrap_name_enter_the_address_book() {
    let directory = tempfile::tempdir().unwrap();
    let (path, other) = (directory.path().join("addresses"), Node::start(create_setup(&[])));
    let mut setup = NetworkSetup { address_file: Some(path.clone()), ..create_setup(&[]) };
    let address = other.network.get_listen_address();
    setup.config.bootstrap_addresses = vec![format!("localhost:{}", address.port())];
    let _node = Node::start(setup);
    wait_until(|| std::fs::read_to_string(&path).is_ok_and(|text| text.contains(&address.to_string())));
}

#[test]
fn a_dial_by_host_name_tells_the_advertised_address() {
    let (acceptor, advertised_socket) = (Node::start(create_setup(&[])), UdpSocket::bind("127.0.0.1:0").unwrap());
    let mut setup = create_setup(&[]);
    setup.config.bootstrap_addresses = vec![format!("localhost:{}", acceptor.network.get_listen_address().port())];
    let expected = Some(advertised_socket.local_addr().unwrap().to_string());
    setup.config.advertised_address = expected.clone();
    let _dialer = Node::start(setup);
    acceptor.wait_for_peer();
    assert_eq!(acceptor.network.list_peers()[0].address, expected);
}

#[test]
fn invalid_datagrams_and_nodes_of_another_network_do_not_affect_links() {
    let (node, other, _) = start_pair();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for bytes in [&b"GET / HTTP/1.1\r\n"[..], &[], &[0xc0; 1200], &[0x40; 1200]] {
        socket.send_to(bytes, node.network.get_listen_address()).unwrap();
    }
    let foreign_node = Node::start(NetworkSetup { network_id: Hash::ZERO, ..create_setup(&[&node]) });
    wait_until(|| foreign_node.network.get_statistics().received_bytes > 0);
    other.network.broadcast_message(ConsensusMessage::Vote(create_vote(1)), None);
    node.wait_for_event(|event| matches!(event, Event::Messages(_)).then_some(()));
    assert_eq!((node.network.list_peers().len(), foreign_node.network.list_peers().len()), (1, 0));
}

#[test]
fn an_invalid_configuration_names_its_field() {
    let node = Node::start(create_setup(&[]));
    let valid = create_setup(&[]).config;
    for (field, config) in [
        ("listen_address", NetworkConfig { listen_address: node.network.get_listen_address(), ..valid.clone() }),
        ("bootstrap_addresses", NetworkConfig { bootstrap_addresses: vec!["localhost".into()], ..valid.clone() }),
        ("advertised_address", NetworkConfig { advertised_address: Some("0.0.0.0:7421".into()), ..valid.clone() }),
        ("outbound_peer_count", NetworkConfig { outbound_peer_count: 100, ..valid.clone() }),
        ("vote_flush_interval", NetworkConfig { vote_flush_interval: TIMEOUT, ..valid.clone() }),
    ] {
        let error = start(NetworkSetup { config, ..create_setup(&[]) }, |_| true).err().expect(field);
        assert!(error.to_string().contains(field), "{error}");
    }
}

/// Starts a node that advertises its listen address. Another socket may take the free port first.
fn start_advertised_node(bootstrap_node: Option<&Network>) -> Network {
    let try_start = |_| {
        let mut setup = create_setup(&[]);
        setup.config.listen_address = UdpSocket::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        setup.config.advertised_address = Some(setup.config.listen_address.to_string());
        setup.config.bootstrap_addresses.extend(bootstrap_node.map(|node| node.get_listen_address().to_string()));
        start(setup, |_| true).ok()
    };
    (0..10).find_map(try_start).expect("no free port")
}

#[test]
fn more_nodes_than_the_bootstrap_node_accepts_find_peers() {
    let bootstrap_node = start_advertised_node(None);
    let nodes: Vec<_> = (0..24).map(|_| start_advertised_node(Some(&bootstrap_node))).collect();
    let NetworkConfig { outbound_peer_count, max_inbound_peer_count, .. } = NetworkConfig::default();
    wait_until(|| nodes.iter().all(|node| node.list_peers().len() >= outbound_peer_count));
    assert!(bootstrap_node.list_peers().iter().filter(|peer| !peer.is_outbound).count() <= max_inbound_peer_count);
}

#[test]
fn a_link_whose_datagrams_arrive_from_another_address_ends() {
    let mut setup = create_setup(&[]);
    setup.config.outbound_peer_count = 0;
    let acceptor = Node::start(setup);
    let [old_socket, new_socket] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    old_socket.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
    let mut setup = create_setup(&[]);
    setup.config.bootstrap_addresses = vec![old_socket.local_addr().unwrap().to_string()];
    setup.config.outbound_peer_count = 1;
    let (dialer, acceptor_address) = (Node::start(setup), acceptor.network.get_listen_address());
    let dialer_address = dialer.network.get_listen_address();
    let (phase_sender, phases) = crossbeam_channel::unbounded();
    let translator = thread::spawn(move || {
        let (mut buffer, mut reply_socket) = (vec![0; 1 << 16], &old_socket);
        loop {
            match phases.try_recv() {
                Ok(()) => reply_socket = &new_socket,
                Err(error) if error.is_disconnected() => return,
                Err(_) => {}
            }
            match old_socket.recv_from(&mut buffer) {
                Ok((length, source)) if source == acceptor_address => {
                    reply_socket.send_to(&buffer[..length], dialer_address)
                }
                Ok((length, _)) => old_socket.send_to(&buffer[..length], acceptor_address),
                Err(_) => continue,
            }
            .unwrap();
        }
    });
    let peer = dialer.wait_for_peer();
    phase_sender.send(()).unwrap();
    assert_eq!(dialer.wait_for_disconnect(), peer);
    drop(phase_sender);
    translator.join().unwrap();
}
