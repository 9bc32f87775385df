//! Removes the records of resolved instructions, a bounded number in each block.
//!
//! A removal costs several times as much as the rest of a resolution. So a resolution only sets a bit, and a large set does not
//! delay its block. See `journal/netting.md`.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::InstructionNumber;

use super::OpenInstruction;
use crate::{
    delta_writer::DeltaWriter,
    records::{
        INSTRUCTION_GROUP_LENGTH, StateReader, create_instruction_id_key, create_instruction_key, create_resolved_key,
    },
};

/// A block removes this many, and one more for each that it has queued. So the records never outnumber the most instructions that
/// were open at once by more than a block's.
const MIN_REMOVAL_COUNT: u64 = 1_024;
const WORD_COUNT: usize = (INSTRUCTION_GROUP_LENGTH / 64) as usize;

/// The resolved instructions of one group whose records remain. These groups form a stack.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct ResolvedGroup {
    words: [u64; WORD_COUNT],
    next_group: Option<u64>,
}

impl ResolvedGroup {
    /// `number` is in this group.
    pub fn contains(&self, number: InstructionNumber) -> bool {
        self.words[(number / 64) as usize % WORD_COUNT] >> (number % 64) & 1 == 1
    }

    /// `group` is the index of this group.
    pub fn list_numbers(self, group: u64) -> impl Iterator<Item = InstructionNumber> {
        (group * INSTRUCTION_GROUP_LENGTH..(group + 1) * INSTRUCTION_GROUP_LENGTH)
            .filter(move |&number| self.contains(number))
    }
}

impl DeltaWriter<'_> {
    /// `numbers` are open and ascending.
    pub fn mark_resolved(&mut self, numbers: &[InstructionNumber]) {
        self.globals.instructions.open_count -= numbers.len() as u64;
        self.instruction_changes.closed_numbers.extend(numbers);
        for numbers in
            numbers.chunk_by(|left, right| left / INSTRUCTION_GROUP_LENGTH == right / INSTRUCTION_GROUP_LENGTH)
        {
            let group = numbers[0] / INSTRUCTION_GROUP_LENGTH;
            let mut resolved = self.read_value(&create_resolved_key(group)).unwrap_or_else(|| ResolvedGroup {
                next_group: self.globals.instructions.first_resolved_group.replace(group),
                ..ResolvedGroup::default()
            });
            numbers.iter().for_each(|number| resolved.words[(number / 64) as usize % WORD_COUNT] |= 1 << (number % 64));
            self.write_value(create_resolved_key(group), &resolved);
        }
    }

    /// Ends a block that has queued `queued_count` instructions. Removes whole groups.
    pub fn remove_resolved(&mut self, queued_count: u64) {
        let mut removed_count = 0;
        while let Some(group) = self.globals.instructions.first_resolved_group
            && removed_count < MIN_REMOVAL_COUNT + queued_count
        {
            let resolved: ResolvedGroup = self.read_value(&create_resolved_key(group)).expect("the stack has no gaps");
            self.globals.instructions.first_resolved_group = resolved.next_group;
            self.remove_record(create_resolved_key(group));
            let keys = Vec::from_iter(resolved.list_numbers(group).map(create_instruction_key));
            self.prefetch_records([].into_iter(), keys.clone());
            let read_instruction =
                |key| self.read_value::<OpenInstruction>(key).expect("a resolved instruction has its record");
            let instructions = Vec::from_iter(keys.iter().map(read_instruction));
            let id_keys = Vec::from_iter(
                instructions.iter().map(|open| create_instruction_id_key(&open.sender, &open.payment_id)),
            );
            self.prefetch_records([].into_iter(), id_keys.clone());
            for ((key, id_key), open) in keys.into_iter().zip(id_keys).zip(&instructions) {
                self.remove_record(key);
                // A later instruction may have reused the id.
                if self.read_value(&id_key) == Some(open.number) {
                    self.remove_record(id_key);
                }
            }
            removed_count += instructions.len() as u64;
        }
    }
}
