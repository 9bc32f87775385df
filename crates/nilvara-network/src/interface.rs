//! What the node and the network exchange.

use std::{sync::Arc, time::Duration};

pub use nilvara_types::Priority;
use nilvara_types::{Block, ConsensusMessage, Hash, Payload, PeerId, SignerTable, Transaction};

/// The limit on the body of a request.
pub const MAX_REQUEST_BYTES: usize = 64 << 10;
/// The limit on the body of a response.
pub const MAX_RESPONSE_BYTES: usize = 8 << 20;
/// The limit on the unanswered requests to one peer.
pub const MAX_OPEN_REQUESTS: usize = 16;

/// The public key of a process in the handshake. A node draws a new one at every start.
pub type NodeKey = [u8; 32];

/// Names one request among those that one node has sent.
pub type RequestId = u64;

#[derive(Clone, Debug)]
pub enum Event {
    /// A peer that reconnects gets a new id.
    PeerConnected(PeerId),
    PeerDisconnected(PeerId),
    /// Unverified messages with their sources. The network relays none of them until the node broadcasts it.
    Messages(Vec<(PeerId, ConsensusMessage)>),
    /// Unverified transactions that this node has not received recently.
    Transactions {
        source: PeerId,
        transactions: Vec<Transaction>,
    },
    /// The transactions of a verified chunk of a fetched payload that were not in the cache. Chunks arrive in any
    /// order.
    PayloadChunk {
        block: Hash,
        transactions: Vec<Transaction>,
    },
    /// A fetched payload, which matches the header's `transaction_count` and `transactions_root`.
    PayloadComplete {
        block: Hash,
        payload: Payload,
    },
    /// Transactions arrive late while most links have a queue. Repeated while that holds.
    Lagging,
    /// A request to answer with `send_response`.
    Request {
        peer: PeerId,
        request_id: RequestId,
        body: Vec<u8>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("the peer is not connected")]
    Disconnected,
    #[error("the peer did not respond before the timeout")]
    Timeout,
    #[error("the request has {0} bytes, the limit is {MAX_REQUEST_BYTES}")]
    TooLarge(usize),
    #[error("the peer already has {MAX_OPEN_REQUESTS} unanswered requests")]
    TooManyRequests,
}

/// An instruction of the node. The methods of [`Network`](crate::Network) document the variants.
#[derive(Clone, Debug)]
pub enum Command {
    Broadcast {
        message: ConsensusMessage,
        source: Option<PeerId>,
    },
    Send {
        peer: PeerId,
        message: ConsensusMessage,
    },
    RequestBlock {
        hash: Hash,
        peer: Option<PeerId>,
    },
    FetchPayload {
        block: Arc<Block>,
        source: Option<PeerId>,
    },
    PublishPayload {
        block: Arc<Block>,
        payload: Payload,
    },
    PublishTransactions {
        transactions: Vec<Transaction>,
        source: Option<PeerId>,
        priority: Priority,
    },
    ReleaseTransactions(Payload),
    ForgetTransactions(Vec<Transaction>),
    /// Releases local transactions as during congestion for this long.
    ThrottleTransactions(Duration),
    /// Names the current signers, so that a payload's keys can follow the paths of its leader's prepares.
    SetSigners {
        epoch: u64,
        table: Arc<SignerTable>,
    },
    Prune {
        final_height: u64,
    },
    DiscardBlocks(Vec<Hash>),
    Respond {
        peer: PeerId,
        request_id: RequestId,
        body: Vec<u8>,
    },
    Penalize {
        peer: PeerId,
        reason: String,
    },
}

impl Command {
    /// Returns whether the command is worth a poll of its own. The others are frequent, and wait for a flush anyway.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self,
            Self::Broadcast { message: ConsensusMessage::Block(_), .. }
                | Self::Broadcast {
                    message: ConsensusMessage::Attestation(_) | ConsensusMessage::Heartbeat(_),
                    source: None
                }
                | Self::FetchPayload { .. }
                | Self::RequestBlock { .. }
                | Self::Respond { .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerInfo {
    pub id: PeerId,
    /// The advertised address.
    pub address: Option<String>,
    pub is_outbound: bool,
    pub round_trip_time: Duration,
}

/// Counters since start-up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub sent_bytes: u64,
    pub received_bytes: u64,
    pub socket_write_count: u64,
    /// Transaction bodies received by gossip or in payloads, duplicates included.
    pub received_transaction_count: u64,
    pub distinct_transaction_count: u64,
    /// Votes and attestations received, duplicates included.
    pub received_message_count: u64,
    pub distinct_message_count: u64,
    /// Frames and events dropped at a full queue or a rate limit.
    pub queue_drop_count: u64,
    pub penalty_count: u64,
}
