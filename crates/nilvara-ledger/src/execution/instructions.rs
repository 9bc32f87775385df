//! The signed actions on instructions.

use nilvara_types::{Batch, Decision, Instruction, Payment, PublicKey, RejectionReason};

use super::{Executor, batches::OpenBatch};
use crate::{
    instructions::{MAX_LEAD_MS, Mark, OpenInstruction, SettlementWindow},
    operations::Failure,
};

impl Executor<'_> {
    /// The caller rolls a failure back, and charges any new account or currency.
    pub(super) fn queue_instruction<'t>(
        &mut self,
        OpenBatch { batch, sender, payer }: OpenBatch<'t>,
        payment: &Payment,
        instruction: &Instruction,
    ) -> Result<(), Failure<'t>> {
        let counts = self.writer.globals.instructions;
        let open = OpenInstruction {
            number: counts.next_number,
            sender: batch.sender,
            payment_id: payment.id,
            height: self.height,
            deadline_ms: payment.deadline_ms.expect("a well-formed instruction has a deadline"),
            instruction: instruction.clone(),
            depositor: *batch.get_paying_account(),
            deposit: self.prices.compute_instruction_price(counts.open_count),
            mark: Mark::None,
        };
        self.writer.increase_reserve(payer, open.deposit);
        if !self.writer.covers_reserve(payer) {
            return Err((RejectionReason::InsufficientReserve, batch.get_paying_account()));
        }
        self.writer.open_instruction(sender, &open).map_err(|reason| (reason, &batch.sender))?;
        self.touched_numbers.push(((&batch.sender).into(), open.number));
        let is_near = open.deadline_ms <= self.time_ms.saturating_add(MAX_LEAD_MS);
        self.writer
            .instruction_changes
            .new_windows
            .extend(SettlementWindow::from_instruction(&open).filter(|_| is_near));
        Ok(())
    }

    pub(super) fn cancel_instruction(&mut self, sender: &PublicKey, cancellation: &Payment) {
        let number = self.writer.cancel_instruction(sender, cancellation);
        self.touched_numbers.extend(number.map(|number| (sender.into(), number)));
    }

    pub(super) fn decide_instruction<'t>(&mut self, batch: &'t Batch, decision: &Decision) -> Result<(), Failure<'t>> {
        let number = self.writer.decide_instruction(batch, decision, |deadline_ms| self.clock.is_past(deadline_ms));
        let number = number.ok_or((RejectionReason::InstructionUnavailable, &batch.sender))?;
        self.touched_numbers.push(((&batch.sender).into(), number));
        Ok(())
    }
}
