//! Two transports on a simulated clock, with a relay that delays and drops their datagrams.

use std::{collections::VecDeque, net::UdpSocket, ops::Range, time::Duration};

use nilvara_config::NetworkConfig;
use nilvara_types::{Hash, PeerId};

use super::{Identity, Transport, parity::is_parity_datagram};
use crate::{Action, AddressScope, Event, Frame, Protocol, wire::frame::SyncFrame};

const ONE_WAY_DELAY: Duration = Duration::from_millis(100);
const STEP: Duration = Duration::from_millis(20);

struct Path {
    /// The receiver, and the sender that has dialed it.
    nodes: [(Transport, Protocol); 2],
    relay: UdpSocket,
    /// With their arrival times and the index of their destination.
    datagrams: VecDeque<(Duration, usize, Vec<u8>)>,
    now: Duration,
    /// The relay drops one in this many datagrams of the sender.
    loss_interval: usize,
    /// These two count the sender's datagrams.
    datagram_count: usize,
    parity_count: usize,
    /// The delay of each request that has arrived.
    delays: Vec<Duration>,
}

impl Path {
    /// `identities` are those of the receiver and the sender.
    fn connect(identities: [Identity; 2], loss_interval: usize) -> Self {
        let nodes = identities.map(|identity| {
            let protocol = Protocol::new(&NetworkConfig::default(), 1 << 20, identity.node_key, 0);
            (Transport::bind(([127, 0, 0, 1], 0).into(), identity, None).unwrap(), protocol)
        });
        let relay = UdpSocket::bind("127.0.0.1:0").unwrap();
        relay.set_nonblocking(true).unwrap();
        let address = relay.local_addr().unwrap().to_string();
        let (datagrams, now, datagram_count, parity_count, delays) = Default::default();
        let mut path = Self { nodes, relay, datagrams, now, loss_interval, datagram_count, parity_count, delays };
        let (transport, protocol) = &mut path.nodes[1];
        transport.dial_address(now, protocol, address, AddressScope::Any);
        (0..250).for_each(|_| path.run_step());
        path
    }

    fn run_step(&mut self) {
        self.now += STEP;
        while let Some((_, index, bytes)) = self.datagrams.pop_front_if(|entry| entry.0 <= self.now) {
            self.relay.send_to(&bytes, self.nodes[index].0.sockets.get_listen_address()).unwrap();
        }
        for (index, (transport, protocol)) in self.nodes.iter_mut().enumerate() {
            protocol.set_time(self.now);
            transport.read_sockets(self.now, protocol);
            for action in protocol.take_actions() {
                match action {
                    Action::Send(peer, frame) => transport.queue_frame(self.now, protocol, peer, &frame),
                    Action::Deliver(Event::Request { request_id, .. }, _) => {
                        self.delays.push(self.now - Duration::from_millis(request_id));
                    }
                    _ => {}
                }
            }
            transport.write_sockets(self.now, protocol);
            let mut buffer = [0; 2000];
            while let Ok(length) = self.relay.recv(&mut buffer) {
                self.datagram_count += index;
                self.parity_count += index * usize::from(is_parity_datagram(&buffer));
                if index == 0 || !self.datagram_count.is_multiple_of(self.loss_interval) {
                    self.datagrams.push_back((self.now + ONE_WAY_DELAY, 1 - index, buffer[..length].to_vec()));
                }
            }
        }
    }

    /// Sends one request in each of 200 steps, and returns the longest delay of the last 100.
    fn measure_delay(&mut self, byte_counts: Range<usize>) -> Duration {
        for index in 0..200 {
            let body = vec![0; byte_counts.start + index * 7919 % byte_counts.len()];
            let frame = Frame::Sync(SyncFrame::Request((self.now + STEP).as_millis() as u64, body));
            let (transport, protocol) = &mut self.nodes[1];
            transport.queue_frame(self.now, protocol, PeerId(1), &frame);
            self.run_step();
        }
        while self.delays.len() < 200 {
            assert!(self.now < Duration::from_secs(60), "{} requests have arrived", self.delays.len());
            self.run_step();
        }
        *self.delays[100..].iter().max().unwrap()
    }
}

fn generate_identity() -> Identity {
    Identity::generate(Hash::ZERO).unwrap()
}

#[test]
fn parity_restores_a_lost_datagram_before_its_retransmission() {
    let mut path = Path::connect([generate_identity(), generate_identity()], 71);
    let delay = path.measure_delay(3000..12_000);
    assert!(delay < 2 * ONE_WAY_DELAY, "the longest delay is {delay:?}");
    assert!(8 * path.parity_count < path.datagram_count, "{} of {}", path.parity_count, path.datagram_count);
}

#[test]
fn a_link_without_loss_carries_no_parity() {
    let mut path = Path::connect([generate_identity(), generate_identity()], usize::MAX);
    assert_eq!((path.measure_delay(3000..12_000), path.parity_count), (ONE_WAY_DELAY, 0));
}

#[test]
fn a_link_to_an_earlier_release_carries_no_parity() {
    for earlier_index in [0, 1] {
        let mut identities = [generate_identity(), generate_identity()];
        identities[earlier_index] = Identity::build_configs(Hash::ZERO, &[""]).unwrap();
        let mut path = Path::connect(identities, 71);
        assert!(path.measure_delay(3000..12_000) >= 3 * ONE_WAY_DELAY);
        assert_eq!(path.parity_count, 0);
    }
}

#[test]
fn the_pacer_keeps_its_rate_for_a_thread_that_wakes_rarely() {
    let mut path = Path::connect([generate_identity(), generate_identity()], usize::MAX);
    assert_eq!(path.measure_delay(40_000..50_000), ONE_WAY_DELAY);
}
