//! Which addresses the state machine dials and accepts. No test opens a socket.

use std::{collections::BTreeMap, time::Duration};

use nilvara_config::NetworkConfig;
use nilvara_network::{Action, AddressScope, Command, ControlFrame, Frame, Link, Protocol};
use nilvara_types::{Attestation, ConsensusMessage, Hash, PeerId, Phase, Signature, Statement};

const PUBLIC_ADDRESSES: [&str; 3] = ["203.0.113.9:7421", "[2001:db8::1]:7421", "peer.example:7421"];
const LOCAL_ADDRESSES: [&str; 9] = [
    "127.0.0.1:22",
    "0.0.0.1:22",
    "192.168.0.1:80",
    "100.100.100.200:80",
    "168.63.129.16:80",
    "[::1]:22",
    "[::ffff:10.0.0.1]:22",
    "[64:ff9b::10.0.0.1]:22",
    "[fd00:ec2::254]:80",
];
const LINK_LOCAL_ADDRESSES: [&str; 2] = ["169.254.169.254:80", "[fe80::1]:80"];

/// Returns a node whose inbound peer at `ip_address` has advertised a local address and gossiped all the others.
fn receive_addresses(ip_address: [u8; 4]) -> Protocol {
    let (mut protocol, peer) = (Protocol::new(&NetworkConfig::default(), 1 << 20, [0; 32], 0), PeerId(1));
    let address = Some(LOCAL_ADDRESSES[0].into());
    protocol.handle_link(Link { peer, node_key: [1; 32], ip_address: ip_address.into(), address, is_outbound: false });
    let addresses = [&LOCAL_ADDRESSES[1..], &PUBLIC_ADDRESSES, &LINK_LOCAL_ADDRESSES].concat();
    protocol
        .handle_frame(peer, Frame::Control(ControlFrame::Addresses(addresses.into_iter().map(String::from).collect())));
    protocol
}

fn list_dials(protocol: &mut Protocol) -> BTreeMap<String, AddressScope> {
    for second in 0..60 {
        protocol.set_time(Duration::from_secs(second));
        protocol.poll();
    }
    let get_dial = |action| if let Action::Dial(address, scope) = action { Some((address, scope)) } else { None };
    protocol.take_actions().into_iter().filter_map(get_dial).collect()
}

#[test]
fn a_public_peer_causes_no_dial_to_a_local_address() {
    let mut protocol = receive_addresses([203, 0, 113, 1]);
    protocol.handle_disconnect(PeerId(1));
    assert_eq!(
        list_dials(&mut protocol),
        PUBLIC_ADDRESSES.map(|address| (address.into(), AddressScope::Public)).into()
    );
}

#[test]
fn a_private_peer_can_name_any_address_that_is_not_link_local() {
    let mut protocol = receive_addresses([10, 0, 0, 2]);
    protocol.handle_disconnect(PeerId(1));
    let expected =
        PUBLIC_ADDRESSES.into_iter().chain(LOCAL_ADDRESSES).map(|address| (address.into(), AddressScope::Any));
    assert_eq!(list_dials(&mut protocol), expected.collect());
}

#[test]
fn an_unconfirmed_host_name_from_a_public_peer_does_not_reach_a_private_peer() {
    let mut protocol = receive_addresses([203, 0, 113, 1]);
    protocol.take_actions();
    protocol.handle_link(Link {
        peer: PeerId(2),
        node_key: [2; 32],
        ip_address: [10, 0, 0, 2].into(),
        address: None,
        is_outbound: false,
    });
    let sample = protocol.take_actions().into_iter().find_map(|action| match action {
        Action::Send(_, Frame::Control(ControlFrame::Addresses(addresses))) => Some(addresses),
        _ => None,
    });
    let mut sample = sample.unwrap();
    sample.sort();
    assert_eq!(sample, PUBLIC_ADDRESSES[..2]);
}

#[test]
fn a_public_peer_cannot_reset_its_limits_by_reconnecting_in_a_loop() {
    let config = NetworkConfig::default();
    let (mut protocol, mut link_count) = (Protocol::new(&config, 1 << 20, [0; 32], 0), 0_u8);
    let mut count_accepted = |second, format_address: fn(u8) -> String| {
        protocol.set_time(Duration::from_secs(second));
        let is_accepted = |_: &usize| {
            link_count += 1;
            let (peer, ip_address) = (PeerId(link_count.into()), format_address(link_count).parse().unwrap());
            protocol.handle_link(Link {
                peer,
                node_key: [link_count; 32],
                ip_address,
                address: None,
                is_outbound: false,
            });
            let is_active = !protocol.list_peers().is_empty();
            protocol.handle_disconnect(peer);
            is_active
        };
        (0..40).filter(is_accepted).count()
    };
    assert_eq!(count_accepted(0, |_| "203.0.113.1".into()), 8);
    assert_eq!(count_accepted(1, |index| format!("2001:db8::{index}")), 8);
    assert_eq!(count_accepted(2, |_| "10.0.0.2".into()), 40);
    assert_eq!(count_accepted(60, |_| "203.0.113.1".into()), 8);
}

#[test]
fn a_node_without_peers_dials_a_bootstrap_address_again_that_has_led_to_itself() {
    let address = "seed.invalid:7421".to_string();
    let config = NetworkConfig { bootstrap_addresses: vec![address.clone()], ..NetworkConfig::default() };
    let (mut protocol, peer) = (Protocol::new(&config, 1 << 20, [0; 32], 0), PeerId(1));
    let ip_address = [127, 0, 0, 1].into();
    protocol.handle_link(Link {
        peer,
        node_key: [0; 32],
        ip_address,
        address: Some(address.clone()),
        is_outbound: true,
    });
    protocol.handle_frame(peer, Frame::Control(ControlFrame::Refusal(Vec::new())));
    assert!(list_dials(&mut protocol).contains_key(&address));
}

#[test]
fn peers_without_an_address_leave_a_third_of_the_inbound_slots_to_others() {
    let mut protocol = Protocol::new(&NetworkConfig::default(), 1 << 20, [0; 32], 0);
    for index in 1..=40 {
        let (peer, ip_address) = (PeerId(index.into()), [10, 0, 0, index].into());
        let address = (index > 20).then(|| format!("node{index}.invalid:7421"));
        protocol.handle_link(Link { peer, node_key: [index; 32], ip_address, address, is_outbound: false });
    }
    let count_peers = |protocol: &Protocol| {
        let peers = protocol.list_peers();
        (peers.len(), peers.iter().filter(|peer| peer.address.is_some()).count())
    };
    // Peers 19 and 20 exceed the 18 slots until their trials end.
    assert_eq!(count_peers(&protocol), (20, 6));
    for second in 0..60 {
        protocol.set_time(Duration::from_secs(second));
        protocol.poll();
        assert_eq!(count_peers(&protocol), (if second < 20 { 20 } else { 18 }, 6), "after {second} s");
    }
}

#[test]
fn a_signer_without_an_address_gets_a_link_although_the_inbound_slots_are_full() {
    let config = NetworkConfig::default();
    let mut protocol = Protocol::new(&config, 1 << 20, [0; 32], 0);
    let signer_index = config.max_inbound_peer_count as u8 + 1;
    for index in 1..=signer_index {
        let (peer, ip_address) = (PeerId(index.into()), [10, 0, 0, index].into());
        protocol.handle_link(Link { peer, node_key: [index; 32], ip_address, address: None, is_outbound: false });
    }
    let peers = protocol.list_peers();
    assert!(peers.len() >= config.max_inbound_peer_count);
    assert!(peers.iter().any(|peer| peer.id == PeerId(signer_index.into())));
}

#[test]
fn a_node_with_one_peer_dials_a_load_balanced_bootstrap_address_again() {
    let address = "10.0.0.1:7421".to_string();
    let config = NetworkConfig { bootstrap_addresses: vec![address.clone()], ..NetworkConfig::default() };
    let (mut protocol, peer) = (Protocol::new(&config, 1 << 20, [0; 32], 0), PeerId(1));
    let (node_key, ip_address) = ([1; 32], [10, 0, 0, 1].into());
    protocol.handle_link(Link { peer, node_key, ip_address, address: Some(address.clone()), is_outbound: true });
    // The peer knows no other founder, so only the load balancer leads to them.
    protocol.handle_frame(peer, Frame::Control(ControlFrame::Addresses(Vec::new())));
    assert_eq!(protocol.list_peers().len(), 1);
    assert!(list_dials(&mut protocol).contains_key(&address));
}

#[test]
fn a_peer_on_trial_replaces_an_idle_one_only_if_it_delivers_a_signature() {
    let mut protocol = Protocol::new(&NetworkConfig::default(), 1 << 20, [0; 32], 0);
    for index in 1..=30 {
        let (peer, ip_address) = (PeerId(index.into()), [10, 0, 0, index].into());
        protocol.handle_link(Link { peer, node_key: [index; 32], ip_address, address: None, is_outbound: false });
    }
    assert_eq!(protocol.list_peers().len(), 21);
    let statement = Statement { epoch: 0, boundary: Hash::ZERO, height: 1, block: Hash::ZERO, phase: Phase::Prepare };
    let signer_indexes = (1..=20).filter(|index| ![7, 19].contains(index));
    for signer_index in signer_indexes.clone() {
        let message =
            ConsensusMessage::Attestation(Attestation { statement, signer_index, signature: Signature([0; 64]) });
        protocol.handle_command(Command::Broadcast { message, source: Some(PeerId(signer_index.into())) });
    }
    list_dials(&mut protocol);
    assert!(protocol.list_peers().iter().map(|peer| peer.id.0).eq(signer_indexes.map(u64::from)));
}

/// Completes a dial of `address`, whose node accepts the link by sending `addresses`.
fn connect_outbound_peer(protocol: &mut Protocol, index: u8, address: &str, addresses: Vec<String>) {
    let (peer, ip_address, address) = (PeerId(index.into()), [10, 0, 0, index].into(), Some(address.into()));
    protocol.handle_link(Link { peer, node_key: [index; 32], ip_address, address, is_outbound: true });
    protocol.handle_frame(peer, Frame::Control(ControlFrame::Addresses(addresses)));
}

#[test]
fn a_bootstrap_address_replaces_a_peer_only_if_it_leads_to_unknown_nodes() {
    for (named_address, expected_peer) in [("known.invalid:7421", 1), ("unknown.invalid:7421", 2)] {
        let address = "balancer.invalid:7421";
        let bootstrap_addresses = vec![address.into()];
        let config =
            NetworkConfig { bootstrap_addresses, outbound_peer_count: 1, nearby_peer_count: 0, ..Default::default() };
        let mut protocol = Protocol::new(&config, 1 << 20, [0; 32], 0);
        connect_outbound_peer(&mut protocol, 1, address, vec!["known.invalid:7421".into()]);
        connect_outbound_peer(&mut protocol, 2, address, vec![named_address.into()]);
        assert_eq!(Vec::from_iter(protocol.list_peers().iter().map(|peer| peer.id.0)), [expected_peer]);
    }
}

#[test]
fn a_node_with_two_other_peers_doubles_its_backoff_with_each_eviction() {
    let mut protocol = Protocol::new(&NetworkConfig::default(), 1 << 20, [0; 32], 0);
    let (address, mut now) = ("full.invalid:7421", Duration::ZERO);
    for index in [1, 2] {
        connect_outbound_peer(&mut protocol, index, &format!("node{index}.invalid:7421"), vec![address.into()]);
    }
    for expected_seconds in [5, 10, 20] {
        connect_outbound_peer(&mut protocol, 3, address, Vec::new());
        protocol.handle_frame(PeerId(3), Frame::Control(ControlFrame::Refusal(Vec::new())));
        protocol.handle_disconnect(PeerId(3));
        let backoff_seconds = (1..60).find(|_| {
            now += Duration::from_secs(1);
            protocol.set_time(now);
            protocol.poll();
            protocol.take_actions().iter().any(|action| matches!(action, Action::Dial(other, _) if other == address))
        });
        assert_eq!(backoff_seconds, Some(expected_seconds));
    }
}

#[test]
fn a_probe_of_a_bootstrap_address_joins_two_groups_although_the_outbound_slots_are_full() {
    let (address, other_address) = ("192.0.2.1:7421", "unknown.invalid:7421");
    let config = NetworkConfig { outbound_peer_count: 1, nearby_peer_count: 0, ..Default::default() };
    let mut protocol = Protocol::new(&config, 1 << 20, [0; 32], 0);
    protocol.add_bootstrap_addresses(vec![(address.into(), AddressScope::Any)]);
    assert_eq!(protocol.poll_bootstrap_probe(), None);
    connect_outbound_peer(&mut protocol, 1, address, Vec::new());
    protocol.set_time(Duration::from_secs(2));
    assert_eq!([(); 2].map(|()| protocol.poll_bootstrap_probe()), [address.parse().ok(), None]);
    protocol.handle_probe_result([192, 0, 2, 1].into(), vec![other_address.into()]);
    protocol.set_time(Duration::from_secs(3));
    protocol.poll();
    assert!(protocol.take_actions().iter().any(|action| matches!(action, Action::Dial(to, _) if to == other_address)));
    connect_outbound_peer(&mut protocol, 2, other_address, Vec::new());
    assert_eq!(Vec::from_iter(protocol.list_peers().iter().map(|peer| peer.id.0)), [1, 2]);
    protocol.set_time(Duration::from_secs(124));
    protocol.poll();
    assert_eq!(Vec::from_iter(protocol.list_peers().iter().map(|peer| peer.id.0)), [2]);
}

#[test]
fn a_failed_bootstrap_address_is_probed_until_the_node_has_a_peer() {
    let address = "192.0.2.1:7421";
    let config = NetworkConfig { bootstrap_addresses: vec![address.into()], ..Default::default() };
    let mut protocol = Protocol::new(&config, 1 << 20, [0; 32], 0);
    assert_eq!(protocol.poll_bootstrap_probe(), None);
    protocol.handle_dial_failure(address);
    for seconds in (10..1_000).step_by(10) {
        protocol.set_time(Duration::from_secs(seconds));
        assert_eq!([(); 2].map(|()| protocol.poll_bootstrap_probe()), [address.parse().ok(), None]);
    }
    connect_outbound_peer(&mut protocol, 1, "192.0.2.2:7421", Vec::new());
    protocol.set_time(Duration::from_secs(1_010));
    assert_eq!(protocol.poll_bootstrap_probe(), None);
}
