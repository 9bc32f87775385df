//! One honest signer: the node's signing rules, and every call that an engine may make to them.
//!
//! The model allows more than the engine does. A signer may use any certificate that exists, in any order. It reports
//! the lowest position that the rules allow, and with a trusted disk it needs neither reports nor waivers.

use nilvara_consensus::signing::{DurableState, Position, SigningRules, Term};
use nilvara_types::Phase;

use crate::{
    Restarts,
    Weakening::*,
    model::{Block, LOW_APPROVAL, Model, Statements, WAIVER},
};

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Signer {
    rules: SigningRules,
    /// The epoch of the node's chain, which after a restart can be behind that of `rules`.
    epoch: u64,
    /// Once enough reports have arrived since the start, the highest of them.
    highest_report: Option<Position>,
}

impl Signer {
    pub fn start(model: &Model, stored_state: Option<DurableState>, is_disk_trusted: bool) -> Self {
        let mut rules = SigningRules::new(stored_state, is_disk_trusted || model.is_weakened(UndetectedRollback));
        rules.enter_epoch(Term(0), model.get_start_height(0));
        Self { rules, epoch: 0, highest_report: None }
    }

    /// Returns this signer after a restart with an empty disk, and with a copy of its present one.
    pub fn replace_disk(&self, model: &Model) -> [Self; 2] {
        [None, Some(*self.rules.state())].map(|stored_state| Self::start(model, stored_state, false))
    }

    pub fn is_stopped(&self) -> bool {
        self.rules.is_stopped()
    }

    pub fn needs_reports(&self) -> bool {
        !self.rules.state().is_trusted && self.highest_report.is_none()
    }

    pub fn receive_reports(&self, highest_report: Position) -> Self {
        Self { highest_report: Some(highest_report), ..self.clone() }
    }

    /// Returns `None` if other signers do not count this one's report.
    pub fn get_report(&self, model: &Model) -> Option<Position> {
        let (term, height) = self.rules.get_report_position();
        let height =
            height.saturating_sub(model.is_weakened(LowReport).into()).max(model.get_start_height(term.get_epoch()));
        (self.rules.has_trusted_report() || model.is_weakened(UntrustedReports)).then_some((term, height))
    }

    /// Returns the result of each step that needs no other signer, with the signatures that it sends.
    pub fn list_steps(&self, model: &Model, certificates: Statements) -> Vec<(Statements, Self)> {
        let mut steps = Vec::new();
        let mut add_step = |apply_step: &dyn Fn(&mut Self) -> Statements| {
            let mut next = self.clone();
            steps.push((apply_step(&mut next), next));
        };
        let list_certified = |phase| model.list_certified(certificates, self.epoch, phase);
        let start_height = model.get_start_height(self.epoch);
        let tip_height = list_certified(Phase::Prepare).map(|block| block.height).max().unwrap_or(start_height);
        for block in model.list_blocks(self.epoch).filter(|block| block.height <= tip_height + 1) {
            add_step(&|signer| signer.prepare_block(model, block));
        }
        for block in list_certified(Phase::Prepare) {
            add_step(&|signer| signer.commit_block(model, block));
        }
        let (term, contested_height) = model.get_contested_position();
        if model.config.restarts == Restarts::AnyDisk && (Term(self.epoch), tip_height + 1) >= (term, contested_height)
        {
            add_step(&|signer| signer.waive_commit(model, (term, contested_height - 1)));
        }
        if model.config.recovery {
            add_step(&|signer| signer.approve_base((term, contested_height - 1)));
        }
        if certificates & WAIVER != 0 {
            add_step(&|signer| {
                signer.rules.remove_lock();
                0
            });
        }

        let resume_heights = (start_height..=tip_height).filter(|&height| self.can_resume(model, height));
        let resumptions = resume_heights.map(|height| self.clone().resume_signing(model, height));
        let is_closed = list_certified(Phase::Commit).any(|block| model.closes_epoch(block));
        let epoch_change = is_closed.then(|| self.clone().enter_next_epoch(model));
        let can_restart = model.config.restarts != Restarts::None;
        let restart = can_restart.then(|| {
            let mut next = Self::start(model, Some(*self.rules.state()), true);
            next.rules.set_stopped(self.rules.is_stopped());
            next
        });
        steps.extend(resumptions.chain(epoch_change).chain(restart).map(|next| (0, next)));
        steps.retain(|(signatures, next)| *signatures != 0 || next != self);
        steps
    }

    fn prepare_block(&mut self, model: &Model, block: Block) -> Statements {
        let is_descending = block.height < self.rules.state().prepared_height;
        if model.is_weakened(DescendingPrepare) && is_descending {
            self.overwrite_state(|state| state.prepared_height = block.height);
        }
        if model.is_weakened(UnrecordedLock) && self.rules.locked_height().is_some_and(|height| height < block.height) {
            self.rules.remove_lock();
        }
        let is_forced = model.is_weakened(PrepareAfterCommit) && self.rules.is_resumed() && !is_descending;
        let is_signed = self.rules.try_prepare(block.height, block.to_hash()) || is_forced;
        if is_signed { block.to_statement(Phase::Prepare) } else { 0 }
    }

    fn commit_block(&mut self, model: &Model, block: Block) -> Statements {
        if model.is_weakened(CommitAfterRival) && self.rules.state().prepared_height == block.height {
            self.overwrite_state(|state| state.prepared_height -= 1);
        }
        if self.rules.try_commit(block.height, block.to_hash()) { model.get_observed_commit(block) } else { 0 }
    }

    fn waive_commit(&mut self, model: &Model, position: Position) -> Statements {
        let state = *self.rules.state();
        let is_waived = match model.config.weakening {
            Some(VolatileWaiver) => self.rules.clone().try_waive(position),
            Some(UntrustedWaiver) if !state.is_trusted => {
                self.rules.is_resumed() && state.committed_height <= position.1
            }
            Some(WaiverAfterCommit) if state.is_trusted && state.committed_height > position.1 => true,
            _ => self.rules.try_waive(position),
        };
        if is_waived { WAIVER } else { 0 }
    }

    /// Rule G4 keeps a signer stopped after its approval. A stop without an approval only disables steps.
    fn approve_base(&mut self, position: Position) -> Statements {
        let mut rules = self.rules.clone();
        rules.set_stopped(true);
        if !(rules.state().is_trusted && rules.may_approve(position)) {
            return 0;
        }
        self.rules = rules;
        LOW_APPROVAL
    }

    fn can_resume(&self, model: &Model, height: u64) -> bool {
        let position = (Term(self.epoch), height);
        let is_forced = model.is_weakened(ResumeInEarlierEpoch) && Term(self.epoch) < self.rules.state().term;
        !self.rules.is_resumed()
            && !self.needs_reports()
            && Some(position) >= self.highest_report
            && (position >= self.rules.get_report_position() || is_forced)
    }

    fn resume_signing(mut self, model: &Model, height: u64) -> Self {
        let stored = *self.rules.state();
        let end_height =
            if model.is_weakened(TrustAtBoundary) { u64::MAX } else { model.get_start_height(self.epoch + 1) };
        self.rules.resume_signing(height, end_height);
        let is_contested = (Term(self.epoch), height + 1) == model.get_contested_position();
        if !is_contested || stored.is_trusted || model.is_weakened(MissingLock) {
            self.rules.remove_lock();
        }
        // The reports count again in the next epoch, whose positions are above all of them.
        self.highest_report = self.highest_report.map(|_| Position::default());
        match model.config.weakening {
            Some(PrepareAtResumeHeight) => {
                self.overwrite_state(|state| state.committed_height = stored.committed_height.max(height - 1))
            }
            Some(CommitAtLimit) => {
                self.overwrite_state(|state| state.commit_limit = stored.commit_limit.max(height + 1))
            }
            Some(EarlyTrust) if height < end_height => {
                self.rules.resume_signing(0, end_height);
                self.rules.remove_lock();
            }
            _ => {}
        }
        self
    }

    fn enter_next_epoch(mut self, model: &Model) -> Self {
        let was_resumed = self.rules.is_resumed();
        self.epoch += 1;
        self.rules.enter_epoch(Term(self.epoch), model.get_start_height(self.epoch));
        if model.is_weakened(FreshEpochState) && was_resumed {
            self.resume_without_limits();
        }
        self
    }

    /// Equals a start long before the model's first height.
    pub fn resume_without_limits(&mut self) {
        self.rules.resume_signing(0, 0);
        self.rules.remove_lock();
    }

    /// Lets a weakening change the limits of a resumed signer.
    fn overwrite_state(&mut self, edit_state: impl FnOnce(&mut DurableState)) {
        if self.rules.is_resumed() {
            let mut state = *self.rules.state();
            edit_state(&mut state);
            self.rules = SigningRules::new(Some(state), true);
            self.resume_without_limits();
        }
    }
}
