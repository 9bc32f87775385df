//! Votes, attestations, heartbeats and report requests as gossip items, and their list encoding.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_config::GossipStrategy;
use nilvara_types::{
    Attestation, ConsensusMessage, Domain, Hash, Heartbeat, PublicKey, ReportRequest, Statement, Vote,
};

use super::{
    batch::{Item, TreeId, truncate_hash},
    decoding::create_data_error,
};

/// The memory of a cache entry besides its item.
const ENTRY_BYTES: usize = 64;
/// An upper bound on the encoding of a message without nonces.
const MAX_WIRE_BYTES: usize = 160;

/// The fields of a vote besides its parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Solution {
    pub miner: PublicKey,
    pub timestamp_ms: u64,
    pub nonce: u64,
}

impl Solution {
    pub fn from_vote(vote: &Vote) -> Self {
        Self { miner: vote.miner(), timestamp_ms: vote.timestamp_ms(), nonce: vote.nonce() }
    }

    pub fn to_vote(self, parent: Hash) -> Vote {
        Vote::new(parent, self.miner, self.timestamp_ms, self.nonce)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SmallMessage {
    Vote { parent: Hash, solution: Solution },
    Attestation(Attestation),
    Heartbeat(Arc<Heartbeat>),
    ReportRequest(ReportRequest),
}

impl SmallMessage {
    pub fn from_message(message: &ConsensusMessage) -> Option<Self> {
        match message {
            ConsensusMessage::Vote(vote) => {
                Some(Self::Vote { parent: vote.parent(), solution: Solution::from_vote(vote) })
            }
            ConsensusMessage::Attestation(attestation) => Some(Self::Attestation(*attestation)),
            ConsensusMessage::Heartbeat(heartbeat) => Some(Self::Heartbeat(heartbeat.clone())),
            ConsensusMessage::ReportRequest(request) => Some(Self::ReportRequest(*request)),
            _ => None,
        }
    }

    pub fn is_prepare(&self) -> bool {
        matches!(self, Self::Attestation(attestation) if attestation.statement.phase == nilvara_types::Phase::Prepare)
    }

    pub fn into_message(self) -> ConsensusMessage {
        match self {
            Self::Vote { parent, solution } => ConsensusMessage::Vote(solution.to_vote(parent)),
            Self::Attestation(attestation) => ConsensusMessage::Attestation(attestation),
            Self::Heartbeat(heartbeat) => ConsensusMessage::Heartbeat(heartbeat),
            Self::ReportRequest(request) => ConsensusMessage::ReportRequest(request),
        }
    }
}

/// The part that many messages share. A list contains each subject once.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
enum Subject {
    Parent(Hash),
    Statement(Statement),
    Heartbeat,
    ReportRequest,
}

/// The bit of a message's tag that says that a tree id follows. Without it, the previous tree id applies.
const TREE_FLAG: u8 = 0x80;
/// The value of the tag's other bits that says that a subject follows. Lower values index the earlier subjects.
const NEW_SUBJECT: u8 = 0x7f;

impl Item for SmallMessage {
    const RENEWAL_COUNT: u8 = 0;
    const IS_BULK: bool = false;

    fn compute_fingerprint(&self) -> u128 {
        truncate_hash(match self {
            Self::Vote { parent, solution } => solution.to_vote(*parent).hash(),
            Self::Attestation(attestation) => Hash::compute(Domain::Gossip, attestation),
            Self::Heartbeat(heartbeat) => Hash::compute(Domain::Gossip, heartbeat),
            Self::ReportRequest(request) => Hash::compute(Domain::Gossip, request),
        })
    }

    fn get_probe(&self) -> Option<u64> {
        let signature = match self {
            Self::Vote { solution, .. } => {
                return Some(solution.nonce ^ solution.timestamp_ms << 20 ^ u64::from(solution.miner.0[0]) << 12);
            }
            Self::Attestation(attestation) => &attestation.signature,
            Self::Heartbeat(heartbeat) => &heartbeat.signature,
            Self::ReportRequest(request) => &request.signature,
        };
        signature.0.first_chunk().copied().map(u64::from_le_bytes)
    }

    fn estimate_bytes(&self) -> usize {
        ENTRY_BYTES
            + size_of::<Self>()
            + match self {
                Self::Heartbeat(heartbeat) => size_of::<Heartbeat>() + size_of_val(&heartbeat.nonces[..]),
                _ => 0,
            }
    }

    fn get_wire_bytes(&self) -> usize {
        MAX_WIRE_BYTES + if let Self::Heartbeat(heartbeat) = self { size_of_val(&heartbeat.nonces[..]) } else { 0 }
    }

    /// Heartbeats are large and not urgent.
    fn select_strategy(&self, configured_strategy: GossipStrategy) -> GossipStrategy {
        if matches!(self, Self::Heartbeat(_)) { GossipStrategy::Tree } else { configured_strategy }
    }

    fn write_list<W: io::Write>(items: &[(TreeId, Self)], writer: &mut W) -> io::Result<()> {
        (items.len() as u32).serialize(writer)?;
        let (mut subjects, mut previous_tree) = (Vec::new(), 0);
        for (tree, message) in items {
            let subject = match message {
                Self::Vote { parent, .. } => Subject::Parent(*parent),
                Self::Attestation(attestation) => Subject::Statement(attestation.statement),
                Self::Heartbeat(_) => Subject::Heartbeat,
                Self::ReportRequest(_) => Subject::ReportRequest,
            };
            let subject_index = subjects.iter().take(NEW_SUBJECT.into()).position(|known| *known == subject);
            let tag = subject_index.map_or(NEW_SUBJECT, |index| index as u8);
            if std::mem::replace(&mut previous_tree, *tree) == *tree {
                tag.serialize(writer)?;
            } else {
                (tag | TREE_FLAG, tree).serialize(writer)?;
            }
            if subject_index.is_none() {
                subject.serialize(writer)?;
                subjects.push(subject);
            }
            match message {
                Self::Vote { solution, .. } => solution.serialize(writer)?,
                Self::Heartbeat(heartbeat) => heartbeat.serialize(writer)?,
                Self::ReportRequest(request) => request.serialize(writer)?,
                Self::Attestation(attestation) => {
                    (attestation.signer_index, &attestation.signature).serialize(writer)?
                }
            }
        }
        Ok(())
    }

    fn read_list<R: io::Read>(reader: &mut R) -> io::Result<Vec<(TreeId, Self)>> {
        let item_count = u32::deserialize_reader(reader)? as usize;
        let (mut items, mut subjects, mut tree) = (Vec::with_capacity(item_count.min(256)), Vec::new(), 0);
        for _ in 0..item_count {
            let tag = u8::deserialize_reader(reader)?;
            if tag & TREE_FLAG != 0 {
                tree = TreeId::deserialize_reader(reader)?;
            }
            let mut subject_index = usize::from(tag & !TREE_FLAG);
            if subject_index == usize::from(NEW_SUBJECT) {
                subject_index = subjects.len();
                subjects.push(Subject::deserialize_reader(reader)?);
            }
            let message = match subjects.get(subject_index) {
                Some(&Subject::Parent(parent)) => {
                    Self::Vote { parent, solution: Solution::deserialize_reader(reader)? }
                }
                Some(&Subject::Statement(statement)) => {
                    let (signer_index, signature) = BorshDeserialize::deserialize_reader(reader)?;
                    Self::Attestation(Attestation { statement, signer_index, signature })
                }
                Some(Subject::Heartbeat) => Self::Heartbeat(Arc::deserialize_reader(reader)?),
                Some(Subject::ReportRequest) => Self::ReportRequest(ReportRequest::deserialize_reader(reader)?),
                None => return Err(create_data_error(format!("subject index {subject_index} is undefined"))),
            };
            items.push((tree, message));
        }
        Ok(items)
    }
}
