//! Queued transfers, trades and holds. `docs/netting.md` states the rules, and `journal/netting.md` the reasons.
//!
//! Signed actions only create and mark records. The [resolutions](crate::execution) at the end of a block end them.

mod actions;
mod book;
mod candidates;
mod found_set;
mod proposal;
mod removal;
mod set;
mod windows;

pub use book::{AccountInstructions, InstructionBook, InstructionFeed, InstructionFilter, InstructionTotals};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use nilvara_types::{
    Action, Amount, Asset, Instruction, InstructionLeg, InstructionNumber, InstructionResult, Payment, PaymentId,
    PublicKey,
};
pub use proposal::{Proposal, SearchReport, SetFinder, compute_max_ended_count};
pub use removal::ResolvedGroup;
pub use set::{NetPositions, SetError, find_part};
pub use windows::{MAX_LEAD_MS, SenderTag, SettlementWindow, take_in_turns};

use crate::{
    account::Field,
    records::{
        INSTRUCTION_GROUP_LENGTH, StateReader, create_held_key, create_instruction_id_key, create_instruction_key,
        create_policy_change_key, create_resolved_key,
    },
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InstructionCounts {
    pub next_number: InstructionNumber,
    pub open_count: u64,
    /// The top of the stack of [`ResolvedGroup`]s.
    pub first_resolved_group: Option<u64>,
}

/// What a leader must know of a block that the solver has not seen. Both lists can have entries of a transaction that was rolled back.
#[derive(Default)]
pub struct InstructionChanges {
    /// The instructions that the block has resolved, posted or voided.
    pub closed_numbers: Vec<InstructionNumber>,
    /// Of those that it has queued, if they close within [`MAX_LEAD_MS`].
    pub new_windows: Vec<SettlementWindow>,
}

/// What the parties have decided about an open instruction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Mark {
    None,
    /// By one party of a trade, which may still settle.
    VoidRequested(PublicKey),
    Void,
    Posted(Amount),
}

/// The record of an instruction until its resolution.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenInstruction {
    pub number: InstructionNumber,
    pub sender: PublicKey,
    pub payment_id: PaymentId,
    /// Of the block that has queued it.
    pub height: u64,
    pub deadline_ms: u64,
    pub instruction: Instruction,
    /// The account whose reserve it has raised by `deposit`.
    pub depositor: PublicKey,
    pub deposit: Amount,
    pub mark: Mark,
}

impl OpenInstruction {
    pub fn list_legs(&self) -> impl Iterator<Item = InstructionLeg<'_>> {
        self.instruction.list_legs(&self.sender)
    }

    /// Returns the leg whose amount is locked.
    pub fn find_held_leg(&self) -> Option<InstructionLeg<'_>> {
        self.instruction.is_hold().then(|| self.instruction.get_legs(&self.sender).0)
    }

    pub fn is_decided(&self) -> bool {
        matches!(self.mark, Mark::Void | Mark::Posted(_))
    }

    /// Returns whether `payment`, which has the instruction's id, cancels it instead of being skipped.
    pub fn is_cancelled_by(&self, payment: &Payment) -> bool {
        let is_transfer = !self.instruction.is_hold() && self.instruction.find_trade().is_none();
        payment.action == Action::Cancel && is_transfer && !self.is_decided()
    }
}

/// The reads of instructions, in any state.
pub trait InstructionReader: StateReader {
    fn read_resolved_group(&self, number: InstructionNumber) -> ResolvedGroup {
        self.read_value(&create_resolved_key(number / INSTRUCTION_GROUP_LENGTH)).unwrap_or_default()
    }

    fn find_instruction_by_id(&self, sender: &PublicKey, id: &PaymentId) -> Option<OpenInstruction> {
        self.inspect_account(sender, |account| account.instruction_count > 0).then_some(())?;
        let number = self.read_value(&create_instruction_id_key(sender, id))?;
        self.read_value(&create_instruction_key(number)).filter(|_| !self.read_resolved_group(number).contains(number))
    }

    /// Returns whether a change of the keys of `sender` keeps its instruction from settling. Returns `None` if those keys have
    /// ever changed, and the instruction is not open.
    fn is_instruction_voided(&self, sender: &PublicKey, id: &PaymentId) -> Option<bool> {
        let Some(first_valid_number) = self.read_value::<InstructionNumber>(&create_policy_change_key(sender)) else {
            return Some(false);
        };
        let open = self.find_instruction_by_id(sender, id)?;
        Some(open.number < first_valid_number && !open.instruction.is_hold() && !open.is_decided())
    }

    fn get_held_amount(&self, address: &PublicKey, asset: &Asset) -> Amount {
        self.read_value(&create_held_key(address, asset)).unwrap_or(0)
    }

    /// Returns the largest amount that a debit of `address` may have.
    fn get_available_amount(&self, address: &PublicKey, asset: &Asset) -> Amount {
        let value = self.find_balance_field(asset).map_or(0, |field| self.get_field(address, field));
        if asset.is_issued_by(address) {
            Amount::MAX - value
        } else if *asset == Asset::NATIVE {
            value.saturating_sub(self.get_field(address, Field::RESERVE))
        } else {
            value.saturating_sub(self.get_held_amount(address, asset))
        }
    }
}

impl<R: StateReader> InstructionReader for R {}

/// Determines the results of instructions in one state.
#[derive(Default)]
pub struct ResultFinder {
    /// By account, the number of the first instruction after its last change of keys.
    first_valid_numbers: HashMap<PublicKey, InstructionNumber>,
}

impl ResultFinder {
    /// Returns `None` if a block cannot resolve `open` yet. `is_past` tells whether the block's ledger time exceeds a time.
    pub fn find_result(
        &mut self,
        state: &impl StateReader,
        open: &OpenInstruction,
        mut is_past: impl FnMut(u64) -> bool,
    ) -> Option<InstructionResult> {
        let has_changed_keys = |leg: InstructionLeg| {
            let read_number = || state.read_value(&create_policy_change_key(leg.payer)).unwrap_or(0);
            open.number < *self.first_valid_numbers.entry(*leg.payer).or_insert_with(read_number)
        };
        match open.mark {
            Mark::Void => Some(InstructionResult::Cancelled),
            Mark::Posted(amount) => Some(InstructionResult::Posted(amount)),
            _ if is_past(open.deadline_ms) => Some(InstructionResult::Expired),
            _ if open.instruction.is_hold() => None,
            _ if open.list_legs().any(has_changed_keys) => Some(InstructionResult::KeysChanged),
            _ => {
                open.instruction.not_before_ms.checked_sub(1).is_none_or(is_past).then_some(InstructionResult::Settled)
            }
        }
    }
}
