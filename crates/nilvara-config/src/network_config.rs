//! The `[network]` table of a node's configuration file.

use std::{net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConfig {
    pub listen_address: SocketAddr,
    /// The `host:port` at which peers reach this node. `None` accepts connections but is not advertised.
    pub advertised_address: Option<String>,
    /// `host:port` of at least one running node.
    pub bootstrap_addresses: Vec<String>,
    pub outbound_peer_count: usize,
    /// How many outbound peers, up to half, are chosen for a short round trip in a network of about 50 nodes or more.
    pub nearby_peer_count: usize,
    pub max_inbound_peer_count: usize,
    /// The time between two writes of votes and commits to one peer, and twice that of prepares. Shorter is faster and costs more packets.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "nilvara_types::deserialize_duration")]
    pub vote_flush_interval: Duration,
    /// The time between two writes of transactions to one peer.
    #[serde(serialize_with = "humantime_serde::serialize", deserialize_with = "nilvara_types::deserialize_duration")]
    pub transaction_flush_interval: Duration,
    /// The limit on the memory of the recent transactions from which payloads are rebuilt.
    pub transaction_cache_bytes: usize,
    /// How votes spread. `tree` and `pull` save bandwidth. They are off because they are slower, and
    /// a peer that withholds adds a timeout per hop. Turn one on only if bandwidth is scarce and the delay bound has
    /// slack, and then on every node. See `journal/vote-gossip.md`.
    pub vote_gossip: GossipStrategy,
    /// How many peers push each signer's prepares to this node. The others announce them. 1 saves bytes, and is off
    /// because it is slower under loss and withholding. 64 floods, which is slightly faster, and is off because it
    /// multiplies the bytes; turn it on only with bandwidth to spare. See `journal/signature-gossip.md`.
    pub prepare_copy_count: usize,
    /// How transactions spread. `pull` keeps no state per origin, and is off because it is slower. `flood` is the
    /// fastest, and is off because each transaction arrives once per peer; turn it on only at a low load. See
    /// `journal/transaction-gossip.md`.
    pub transaction_gossip: GossipStrategy,
    /// How this node's blocks name their transactions. `sequence_ranges` is smaller if a few lanes send long runs. It
    /// is off because it is larger with many active lanes, and each double spend costs a chunk download. Turn it on
    /// if runs average over two transactions and conflicts are rare. See `journal/payload-announcements.md`.
    pub payload_encoding: PayloadEncoding,
}

impl Default for NetworkConfig {
    fn default() -> Self {
        Self {
            listen_address: ([0, 0, 0, 0], 7421).into(),
            advertised_address: None,
            bootstrap_addresses: Vec::new(),
            outbound_peer_count: 6,
            nearby_peer_count: 3,
            max_inbound_peer_count: 18,
            vote_flush_interval: Duration::from_millis(20),
            transaction_flush_interval: Duration::from_millis(20),
            transaction_cache_bytes: 256 << 20,
            vote_gossip: GossipStrategy::Flood,
            prepare_copy_count: 2,
            transaction_gossip: GossipStrategy::Tree,
            payload_encoding: PayloadEncoding::ShortIds,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GossipStrategy {
    /// Pushes each item to every peer.
    Flood,
    /// Pushes each item along a spanning tree of its origin, and repairs the tree from announcements.
    Tree,
    /// Announces each item to every peer, which requests it.
    Pull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PayloadEncoding {
    ShortIds,
    SequenceRanges,
}
