//! The transfers and trades that a leader must settle itself. The solver sees only the final state, so their deadline could pass
//! before it finds them due.

use foldhash::HashMap;
use nilvara_types::{InstructionNumber, PublicKey};

use super::OpenInstruction;

/// No window is listed earlier than this before its deadline.
pub const MAX_LEAD_MS: u64 = 600_000;

/// The first bytes of an address, which suffice to let senders take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SenderTag([u8; 8]);

impl From<&PublicKey> for SenderTag {
    fn from(sender: &PublicKey) -> Self {
        Self(std::array::from_fn(|index| sender.0[index]))
    }
}

/// When an instruction can settle. Ordered by deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SettlementWindow {
    pub deadline_ms: u64,
    pub not_before_ms: u64,
    pub number: InstructionNumber,
    pub sender: SenderTag,
}

impl SettlementWindow {
    /// Returns `None` for a hold.
    pub fn from_instruction(open: &OpenInstruction) -> Option<Self> {
        let (not_before_ms, sender) = (open.instruction.not_before_ms, (&open.sender).into());
        let window = Self { deadline_ms: open.deadline_ms, not_before_ms, number: open.number, sender };
        (!open.instruction.is_hold()).then_some(window)
    }
}

/// Returns up to `max_count` of `entries`. If they exceed it, their senders take turns.
pub fn take_in_turns(
    entries: impl Iterator<Item = (SenderTag, InstructionNumber)>,
    max_count: usize,
) -> Vec<InstructionNumber> {
    let mut entries = Vec::from_iter(entries.map(|(sender, number)| (0, sender, number)));
    if entries.len() > max_count {
        let mut counts = HashMap::<_, u32>::default();
        for (turn, sender, _) in &mut entries {
            *turn = *counts.entry(*sender).and_modify(|count| *count += 1).or_default();
        }
        entries.sort_by_key(|entry| entry.0);
    }
    entries.into_iter().take(max_count).map(|entry| entry.2).collect()
}
