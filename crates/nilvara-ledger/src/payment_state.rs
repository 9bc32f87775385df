//! The rule that lets each payment id settle at most once.

use nilvara_types::{Batch, LOCK_BLOCK_VERSION, PAYMENT_WINDOW_HEIGHTS, Payment, PaymentId, list_conflicting_ids};
use smallvec::SmallVec;

use crate::{
    delta_writer::DeltaWriter, globals::Globals, instructions::InstructionReader, payment_window::PaymentWindow,
    records::StateReader, retention::find_retention, state::Tip, tables::Tables,
};

/// Why no block at a given height, nor any of its descendants, can contain a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WindowError {
    #[error("checked_height is {checked_height}, expected at least {min_checked_height}")]
    Outdated { checked_height: u64, min_checked_height: u64 },
    #[error(
        "every payment id, or one of an atomic batch, is queued or has an outcome above checked_height {checked_height}"
    )]
    Decided { checked_height: u64 },
}

/// For each payment of a batch, whether a block skips it.
pub type Skips = SmallVec<[bool; 16]>;

/// What a block at `height` knows about payment ids.
struct PaymentMemory<'a, R> {
    state: &'a R,
    /// The state at `max_outcome_height`, unless it has no open instruction.
    instruction_state: Option<&'a R>,
    window: &'a PaymentWindow,
    globals: &'a Globals,
    height: u64,
    max_outcome_height: u64,
    version: u8,
}

impl<R: StateReader> PaymentMemory<'_, R> {
    /// `is_past` tells whether a retention record with an expiry has expired.
    fn list_skips(&self, batch: &Batch, mut is_past: impl FnMut(u64) -> bool) -> Result<Skips, WindowError> {
        let (checked_height, max_outcome_height) = (batch.checked_height, self.max_outcome_height);
        let legacy_height = self.globals.last_legacy_height.filter(|&legacy_height| legacy_height < max_outcome_height);
        let min_checked_height = self.height.saturating_sub(PAYMENT_WINDOW_HEIGHTS).max(legacy_height.unwrap_or(0));
        let outdated = WindowError::Outdated { checked_height, min_checked_height };
        let needs_retention = checked_height < min_checked_height;
        if needs_retention && (!batch.is_long_lived || Some(checked_height) < legacy_height) {
            return Err(outdated);
        }
        // A batch with a later checked height may follow a resolution that this state lacks.
        let instruction_state = self.instruction_state.filter(|_| checked_height <= max_outcome_height);
        let is_open = |payment: &Payment| {
            let open = instruction_state.and_then(|state| state.find_instruction_by_id(&batch.sender, &payment.id));
            open.is_some_and(|open| open.height <= max_outcome_height && !open.is_cancelled_by(payment))
        };
        let mut find_record = |id: PaymentId| {
            let record = find_retention(self.state, &(batch.sender, id), &mut is_past);
            record.filter(|record| record.min_checked_height <= checked_height).ok_or(outdated)
        };
        let mut is_skipped = |payment @ Payment { id, .. }: &Payment| {
            let mut last_height =
                self.window.find_last_height(&self.window.compute_key(&batch.sender, id), max_outcome_height);
            if needs_retention {
                let record = find_record(*id)?;
                match payment.secondary_id {
                    Some(id) if self.version >= LOCK_BLOCK_VERSION => {
                        list_conflicting_ids(id).try_for_each(|id| find_record(id).map(drop))?
                    }
                    id => _ = id.map(&mut find_record).transpose()?,
                }
                last_height =
                    last_height.max(Some(record.last_outcome_height).filter(|&height| height <= max_outcome_height));
            }
            Ok(last_height > Some(checked_height) || is_open(payment))
        };
        let skips = batch.payments.iter().map(&mut is_skipped).collect::<Result<Skips, _>>()?;
        if !skips.contains(&false) || (batch.is_atomic && skips.contains(&true)) {
            return Err(WindowError::Decided { checked_height });
        }
        Ok(skips)
    }
}

impl Tip {
    /// Checks whether a block at `height` that sees the outcomes up to `max_outcome_height` may contain `batch`.
    pub fn check_batch(
        &self,
        tables: &Tables,
        batch: &Batch,
        height: u64,
        max_outcome_height: u64,
    ) -> Result<(), WindowError> {
        let (state, globals) = (&tables.view_state(Some(self)), &self.globals);
        // The tip lacks an instruction that a tentative block has resolved.
        let tip = Some(self).filter(|_| max_outcome_height > tables.final_height);
        let open_count = tip.map_or(&tables.globals, |_| globals).instructions.open_count;
        let instruction_state = &tables.view_state(tip);
        let instruction_state = (open_count > 0).then_some(instruction_state);
        let (window, version) = (&self.window, tables.final_version);
        let memory = PaymentMemory { state, instruction_state, window, globals, height, max_outcome_height, version };
        memory.list_skips(batch, |expiry_ms| expiry_ms < tables.final_time_ms).map(drop)
    }
}

impl DeltaWriter<'_> {
    /// Starts a block of version 4, which removes the records of the segment that leaves the window.
    pub fn begin_payments(&mut self, height: u64) {
        self.globals.last_legacy_height.get_or_insert(height - 1);
        let segment =
            height.checked_sub(PAYMENT_WINDOW_HEIGHTS).and_then(|height| self.tip.window.find_segment(height));
        segment
            .iter()
            .flat_map(|segment| segment.list_records())
            .for_each(|(key, record)| self.remove_known_record(key, record));
    }

    /// The executing block has `height` and `version`, and `is_past` compares a time with its ledger time.
    pub fn list_skips(
        &self,
        batch: &Batch,
        (height, version): (u64, u8),
        is_past: impl FnMut(u64) -> bool,
    ) -> Result<Skips, WindowError> {
        let (window, globals) = (&self.tip.window, &self.globals);
        let instruction_state = (globals.instructions.open_count > 0).then_some(self);
        PaymentMemory { state: self, instruction_state, window, globals, height, max_outcome_height: height, version }
            .list_skips(batch, is_past)
    }

    /// Compares with the checked height of `batch`, which has passed [`Self::list_skips`]. An open instruction counts at any height.
    pub fn has_outcome_above(&self, batch: &Batch, id: &PaymentId) -> bool {
        let Batch { ref sender, checked_height, is_long_lived, .. } = *batch;
        let record = is_long_lived.then(|| find_retention(self, &(*sender, *id), |_| false)).flatten();
        self.tip.window.find_last_height(&self.tip.window.compute_key(sender, id), u64::MAX) > Some(checked_height)
            || record.is_some_and(|record| record.last_outcome_height > checked_height)
            || self.find_instruction_by_id(sender, id).is_some()
    }
}
