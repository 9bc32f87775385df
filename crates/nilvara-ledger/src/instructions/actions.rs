//! Creates and marks the records of instructions.

use nilvara_types::{
    Amount, Asset, Batch, Decision, InstructionLeg, InstructionNumber, Payment, PublicKey, RejectionReason, Terms,
};

use super::{InstructionReader, Mark, OpenInstruction};
use crate::{
    account::Field,
    cells::CellKey,
    delta_writer::{AccountIndex, DeltaWriter},
    records::{create_held_key, create_instruction_id_key, create_instruction_key, create_policy_change_key},
};

impl DeltaWriter<'_> {
    /// `open` has the next number. Creates what a settlement could not charge to anyone. The caller rolls a failure back.
    pub fn open_instruction(&mut self, sender: AccountIndex, open: &OpenInstruction) -> Result<(), RejectionReason> {
        for InstructionLeg { payer, payee, asset, .. } in open.list_legs() {
            self.find_or_create_account(payee);
            if let Asset::Issued(currency) = asset
                && currency.issuer() == payer
            {
                let index = self.find_or_create_currency(currency).ok_or(RejectionReason::SupplyOverflow)?;
                let account = self.find_or_create_account(payer);
                self.increase_value(CellKey { account, field: Field::IssuedBalance(index) }, 0);
            }
        }
        if let Some(InstructionLeg { payer, asset, amount, .. }) = open.find_held_leg() {
            if self.get_available_amount(payer, asset) < amount {
                return Err(RejectionReason::InsufficientFunds);
            }
            self.set_held_amount(payer, asset, self.get_held_amount(payer, asset) + amount);
        }
        self.write_value(create_instruction_key(open.number), open);
        self.write_value(create_instruction_id_key(&open.sender, &open.payment_id), &open.number);
        self.edit_account(sender).instruction_count += 1;
        self.globals.instructions.next_number += 1;
        self.globals.instructions.open_count += 1;
        Ok(())
    }

    pub fn set_held_amount(&mut self, address: &PublicKey, asset: &Asset, amount: Amount) {
        let key = create_held_key(address, asset);
        if amount == 0 { self.remove_record(key) } else { self.write_value(key, &amount) }
    }

    /// Returns whether the balance `key`, which is in `asset`, is at least what its account's holds lock.
    #[inline]
    pub fn covers_holds(&self, key: CellKey, asset: &Asset) -> bool {
        self.get_account(key.account).instruction_count == 0
            || self.get_value(key) >= self.get_held_amount(self.get_address(key.account), asset)
    }

    /// Marks the instruction with the id of `cancellation` void, if one is open. Returns its number.
    pub fn cancel_instruction(&mut self, sender: &PublicKey, cancellation: &Payment) -> Option<InstructionNumber> {
        let open = self.find_instruction_by_id(sender, &cancellation.id)?;
        Some(self.mark_instruction(open, Mark::Void))
    }

    /// Returns the instruction's number, or `None` if the sender of `batch` cannot make `decision`.
    pub fn decide_instruction(
        &mut self,
        batch: &Batch,
        decision: &Decision,
        is_past: impl FnOnce(u64) -> bool,
    ) -> Option<InstructionNumber> {
        let open = self.find_instruction_by_id(&decision.sender, &decision.payment_id);
        // The signer cannot have meant an instruction that has reused the id since.
        let open = open.filter(|open| open.height <= batch.checked_height);
        let (open, party) = (open.filter(|open| !open.is_decided() && !is_past(open.deadline_ms))?, &batch.sender);
        let (is_sender, is_counterparty) = (*party == open.sender, party == open.instruction.get_counterparty());
        let mark = match (&open.instruction.terms, decision.posted_amount) {
            (Terms::Transfer(_), 0) if is_sender => Mark::Void,
            (Terms::Trade(_), 0) if is_sender || is_counterparty => match open.mark {
                Mark::VoidRequested(first_party) if first_party != *party => Mark::Void,
                _ => Mark::VoidRequested(*party),
            },
            (Terms::Hold(_), 0) if is_counterparty => Mark::Void,
            // A partial post by the sender would void the rest, on which the recipient relies.
            (Terms::Hold(hold), amount)
                if (is_counterparty && amount <= hold.amount) || (is_sender && amount == hold.amount) =>
            {
                Mark::Posted(amount)
            }
            _ => return None,
        };
        Some(self.mark_instruction(open, mark))
    }

    /// Keeps the open transfers and trades that `address` has signed from settling.
    pub fn record_policy_change(&mut self, address: &PublicKey) {
        let counts = self.globals.instructions;
        if counts.open_count > 0 {
            self.write_value(create_policy_change_key(address), &counts.next_number);
        }
    }

    fn mark_instruction(&mut self, open: OpenInstruction, mark: Mark) -> InstructionNumber {
        let open = OpenInstruction { mark, ..open };
        self.write_value(create_instruction_key(open.number), &open);
        self.instruction_changes.closed_numbers.extend(open.is_decided().then_some(open.number));
        open.number
    }
}
