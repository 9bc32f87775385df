//! The gossip graph, and the time that each kind of item needs along its fastest path.
//!
//! The constants are fitted to the network crate's `propagation` example. See `journal/simulator.md`.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use nilvara_types::{Block, ConsensusMessage};
use rand::{Rng, seq::index};

use crate::workload::TRANSACTION_BYTES;

const ONE_WAY_MS: [[u16; 4]; 4] = [[15, 40, 80, 100], [40, 15, 55, 125], [80, 55, 15, 70], [100, 125, 70, 15]];
const OUTBOUND_PEER_COUNT: usize = 6;
/// The mean wait for a flush and for verification at each hop.
const HOP_OVERHEAD_MS: u16 = 25;
/// Transactions have a longer flush interval than votes, and follow a tree instead of the fastest path.
const TRANSACTION_DELAY_FACTOR: f64 = 1.5;
/// A payload waits for the slowest of its transactions, or for a request of the missing ones.
const PAYLOAD_COMPLETION_TIME: Duration = Duration::from_millis(170);

const COMPACT_VOTE_BYTES: usize = 8;
const COMPACT_SIGNATURE_BYTES: usize = 2;
const SIGNATURE_BYTES: usize = 66;
const TRANSACTION_KEY_BYTES: usize = 12;

#[derive(Clone, Copy)]
struct Route {
    delay_ms: u16,
    hop_count: u16,
}

pub(crate) struct Topology {
    peers: Vec<Vec<usize>>,
    /// Indexed by sender and recipient.
    routes: Vec<Vec<Route>>,
    /// In Mbit/s.
    bandwidth: u32,
}

/// A node's region is its index modulo 4.
pub(crate) fn get_one_way_delay(sender: usize, recipient: usize) -> Duration {
    Duration::from_millis(ONE_WAY_MS[sender % 4][recipient % 4].into())
}

/// Each node dials its successor, which makes the graph connected, and random others.
fn build_graph(node_count: usize, random: &mut impl Rng) -> Vec<Vec<usize>> {
    let mut peers = vec![Vec::new(); node_count];
    for node in 0..node_count {
        let others = index::sample(random, node_count, (OUTBOUND_PEER_COUNT - 1).min(node_count));
        for peer in others.into_iter().chain([(node + 1) % node_count]) {
            if peer != node && !peers[node].contains(&peer) {
                peers[node].push(peer);
                peers[peer].push(node);
            }
        }
    }
    peers
}

/// Runs Dijkstra's algorithm from `sender`.
fn compute_routes(peers: &[Vec<usize>], sender: usize) -> Vec<Route> {
    let mut routes = vec![Route { delay_ms: u16::MAX, hop_count: 0 }; peers.len()];
    routes[sender].delay_ms = 0;
    let mut queue = BinaryHeap::from([Reverse((0, sender))]);
    while let Some(Reverse((delay_ms, node))) = queue.pop() {
        for &peer in &peers[node] {
            let delay_ms = delay_ms + ONE_WAY_MS[node % 4][peer % 4] + HOP_OVERHEAD_MS;
            if delay_ms < routes[peer].delay_ms {
                routes[peer] = Route { delay_ms, hop_count: routes[node].hop_count + 1 };
                queue.push(Reverse((delay_ms, peer)));
            }
        }
    }
    routes
}

fn estimate_compact_size(block: &Block) -> usize {
    let body = block.body();
    let signature_count: usize = body.certificates.iter().map(|certificate| certificate.signatures.len()).sum();
    (body.votes.len() + body.late_votes.len()) * COMPACT_VOTE_BYTES + signature_count * COMPACT_SIGNATURE_BYTES
}

impl Topology {
    /// Relays lengthen the routes, but are no node's peers in requests or sync.
    pub fn new(node_count: usize, relay_count: usize, bandwidth: u32, random: &mut impl Rng) -> Self {
        let peers = build_graph(node_count, random);
        let graph = if relay_count == 0 { &peers } else { &build_graph(node_count + relay_count, random) };
        let routes = (0..node_count).map(|sender| compute_routes(graph, sender)[..node_count].to_vec()).collect();
        Self { routes, peers, bandwidth }
    }

    pub fn list_peers(&self, node: usize) -> &[usize] {
        &self.peers[node]
    }

    fn compute_transmission_time(&self, byte_count: usize) -> Duration {
        Duration::from_micros(8 * byte_count as u64 / u64::from(self.bandwidth))
    }

    /// Each hop stores and forwards the whole item.
    fn compute_delay(&self, sender: usize, recipient: usize, byte_count: usize) -> Duration {
        let Route { delay_ms, hop_count } = self.routes[sender][recipient];
        Duration::from_millis(delay_ms.into()) + self.compute_transmission_time(byte_count * usize::from(hop_count))
    }

    pub fn compute_message_delay(&self, sender: usize, recipient: usize, message: &ConsensusMessage) -> Duration {
        let byte_count = match message {
            ConsensusMessage::Block(block) => estimate_compact_size(block),
            ConsensusMessage::Certificate(certificate) => certificate.signatures.len() * SIGNATURE_BYTES,
            _ => return Duration::from_millis(self.routes[sender][recipient].delay_ms.into()),
        };
        self.compute_delay(sender, recipient, byte_count)
    }

    pub fn compute_transaction_delay(&self, sender: usize, recipient: usize) -> Duration {
        Duration::from_millis((f64::from(self.routes[sender][recipient].delay_ms) * TRANSACTION_DELAY_FACTOR) as u64)
    }

    /// Returns the time until `recipient` has a whole payload. The `cold_count` unseen transactions stream across hops.
    pub fn compute_payload_delay(&self, sender: usize, recipient: usize, count: u32, cold_count: u32) -> Duration {
        let key_delay = self.compute_delay(sender, recipient, count as usize * TRANSACTION_KEY_BYTES);
        key_delay.max(self.compute_transaction_delay(sender, recipient))
            + PAYLOAD_COMPLETION_TIME
            + self.compute_transmission_time(cold_count as usize * TRANSACTION_BYTES)
    }
}
