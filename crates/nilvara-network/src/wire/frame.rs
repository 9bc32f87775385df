//! The frames that peers exchange, and the streams that carry them. The wire encoding is Borsh.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{ConsensusMessage, Hash, Statement, Transaction};

use super::{
    batch::{Acknowledgement, Batch},
    bitmap::Bitmap,
    compact::{CompactBlock, CompactCertificate},
    decoding::read_list,
    manifest::{Availability, Manifest, TransactionKeys},
    signature_batch::{PushFilter, SignatureBatch},
    small_message::SmallMessage,
    vote_codec::VoteGroup,
};
use crate::interface::{MAX_RESPONSE_BYTES, RequestId};

pub const WIRE_VERSION: u8 = 5;

/// A class of traffic. The ordered frames of both `Consensus` streams arrive in one common order, and none is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Channel {
    Consensus,
    Bulk,
}

/// A sequence of frames. The stream with the lower index has priority.
#[derive(Debug)]
pub struct Stream {
    /// Equals the first byte of each frame of the stream.
    pub index: usize,
    pub channel: Channel,
    pub max_frame_bytes: usize,
    /// A frame is dropped if this many bytes already wait for the peer.
    pub max_queue_bytes: usize,
}

pub const STREAMS: [Stream; 5] = [
    Stream { index: 0, channel: Channel::Consensus, max_frame_bytes: 512 << 10, max_queue_bytes: 16 << 20 },
    Stream { index: 1, channel: Channel::Consensus, max_frame_bytes: 8 << 20, max_queue_bytes: 16 << 20 },
    Stream { index: 2, channel: Channel::Bulk, max_frame_bytes: 16 << 20, max_queue_bytes: 16 << 20 },
    Stream { index: 3, channel: Channel::Bulk, max_frame_bytes: 512 << 10, max_queue_bytes: 8 << 20 },
    Stream { index: 4, channel: Channel::Bulk, max_frame_bytes: MAX_RESPONSE_BYTES + 64, max_queue_bytes: 32 << 20 },
];

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Frame {
    Control(ControlFrame),
    Block(BlockFrame),
    Payload(Hash, PayloadFrame),
    Transactions(Batch<Transaction>),
    Sync(SyncFrame),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ControlFrame {
    /// The acceptor's last frame on a link that it closes. Any other first frame accepts the link.
    Refusal(#[borsh(deserialize_with = "read_list::<256, _, _>")] Vec<String>),
    Addresses(#[borsh(deserialize_with = "read_list::<256, _, _>")] Vec<String>),
    /// The sender's monotonic time in microseconds, which the `Pong` returns.
    Ping(u64),
    Pong(u64),
    Gossip(Batch<SmallMessage>),
    /// The dialer's first frame, with its `advertised_address`. The transport consumes it.
    Hello(Option<String>),
    Votes(Vec<VoteGroup>),
    Signatures(Box<SignatureBatch>),
    PushFilter(PushFilter),
    Acknowledgement(Acknowledgement),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum BlockFrame {
    /// A message in its canonical encoding, which bypasses the receiver's duplicate filter.
    Message(Box<ConsensusMessage>),
    CompactBlock(Arc<CompactBlock>),
    CompactCertificate(Arc<CompactCertificate>),
    /// Answered by a `Message`.
    GetBlock(Hash),
    /// Names the signers of which the sender holds a signature. Answered by a `CompactCertificate`.
    GetCertificate(Statement, Bitmap),
    HaveCertificate(Statement),
    /// Replaces a `CompactBlock` on a full link.
    HaveBlock(Hash),
    GetCompactBlock(Hash),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PayloadFrame {
    /// Subscribes to the receiver's `Availability`.
    Query {
        needs_manifest: bool,
    },
    Manifest {
        manifest: Arc<Manifest>,
        /// Over how many hops, this one included, the keys follow without a request.
        push_hop_count: u8,
    },
    /// Subscribes to the keys of all segments but the listed ones.
    GetKeys(Bitmap),
    Keys {
        segment_index: u32,
        keys: Arc<TransactionKeys>,
    },
    Availability(Availability),
    GetChunk(ChunkRequest),
    /// The transactions of the `GetChunk` with this `first_index`, in its order.
    Chunk {
        first_index: u32,
        #[borsh(deserialize_with = "read_list::<256, _, _>")]
        transactions: Vec<Transaction>,
    },
}

/// Requests the transactions at `first_index + offset` in a payload.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChunkRequest {
    pub first_index: u32,
    #[borsh(deserialize_with = "read_list::<256, _, _>")]
    pub offsets: Vec<u8>,
}

impl ChunkRequest {
    /// If so, the request is no whole chunk under any manifest, so its sender does not penalize a wrong response.
    pub fn has_gap(&self) -> bool {
        self.offsets.iter().zip(0..=u8::MAX).any(|(&offset, expected)| offset != expected)
    }

    pub fn list_indexes(&self) -> impl Iterator<Item = usize> {
        self.offsets.iter().map(|&offset| self.first_index as usize + usize::from(offset))
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SyncFrame {
    Request(RequestId, Vec<u8>),
    Response(RequestId, Vec<u8>),
}

impl Frame {
    pub(crate) fn from_message(message: ConsensusMessage) -> Self {
        Self::Block(BlockFrame::Message(Box::new(message)))
    }

    pub fn get_stream(&self) -> &'static Stream {
        match self {
            Self::Control(_) => &STREAMS[0],
            Self::Block(_) => &STREAMS[1],
            Self::Payload(..) => &STREAMS[2],
            Self::Transactions(_) => &STREAMS[3],
            Self::Sync(_) => &STREAMS[4],
        }
    }

    /// Returns whether the frame arrives after the earlier ordered frames of its stream.
    pub fn is_ordered(&self) -> bool {
        !matches!(self, Self::Transactions(_) | Self::Payload(_, PayloadFrame::Chunk { .. }))
    }

    /// Returns the memory that the frame's decoded transactions take.
    pub(crate) fn estimate_transaction_bytes(&self) -> usize {
        match self {
            Self::Transactions(batch) => batch.items.iter().map(|(_, item)| item.estimate_memory_bytes()).sum(),
            Self::Payload(_, PayloadFrame::Chunk { transactions, .. }) => {
                transactions.iter().map(Transaction::estimate_memory_bytes).sum()
            }
            _ => 0,
        }
    }

    /// Returns the rate limit tokens that the frame takes. A token stands for about a microsecond of work.
    pub(crate) fn compute_cost(&self) -> usize {
        10 + match self {
            Self::Control(ControlFrame::Gossip(batch)) => batch.compute_cost(),
            Self::Transactions(batch) => batch.compute_cost(),
            Self::Control(ControlFrame::Votes(groups)) => groups.iter().map(|group| 1 + group.count_votes()).sum(),
            Self::Control(ControlFrame::Signatures(batch)) => {
                2 * (batch.signatures.len() + batch.echoes.len())
                    + (batch.announcements.0.len() + batch.requests.0.len()) / 4
            }
            Self::Block(BlockFrame::CompactBlock(block)) => block.compute_cost(),
            Self::Block(BlockFrame::Message(message)) => match &**message {
                ConsensusMessage::Recovery(message) => 300 + 30 * message.count_signatures(),
                ConsensusMessage::Block(_) | ConsensusMessage::Certificate(_) => 300,
                _ => 0,
            },
            Self::Block(_) => 300,
            Self::Payload(_, PayloadFrame::Query { .. } | PayloadFrame::Manifest { .. }) => 1000,
            Self::Payload(_, PayloadFrame::Keys { .. } | PayloadFrame::GetKeys(_)) => 200,
            Self::Payload(_, PayloadFrame::GetChunk(request)) => request.offsets.len(),
            Self::Payload(_, PayloadFrame::Chunk { transactions, .. }) => transactions.len(),
            Self::Sync(SyncFrame::Request(..)) => 1000,
            Self::Control(_) | Self::Payload(_, PayloadFrame::Availability(_)) | Self::Sync(_) => 0,
        }
    }
}
