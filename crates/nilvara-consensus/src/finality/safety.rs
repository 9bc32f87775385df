//! The safety rules. Every prepare and commit signature passes through [`SafetyRules::authorize_statement`].
//!
//! The rules hold for any delay and any signing policy. `docs/protocol.md` has the proof, and `nilvara-model-check`
//! explores this module exhaustively.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{Phase, Statement};

use super::BlockId;

/// The verified facts that the rules consult.
pub trait SafetyView {
    /// Returns the epoch that finalizes the child of the final block.
    fn get_epoch(&self) -> u64;
    fn get_final_block(&self) -> BlockId;
    /// Returns whether `block` is validated and is `ancestor` or one of its descendants. False if unknown.
    fn is_descendant(&self, block: BlockId, ancestor: BlockId) -> bool;
    /// Returns the blocks with a prepare or commit certificate of this epoch.
    fn list_certified_blocks(&self) -> impl Iterator<Item = BlockId>;
}

/// A constant-size summary of what a key has signed. The default is the state of a key that has never signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SigningState {
    /// The height of the last restart anchor. The key signs nothing while its node's final block is lower.
    pub anchor_height: u64,
    /// The epoch that the remaining fields describe.
    pub epoch: u64,
    /// The highest prepared block.
    pub prepared: BlockId,
    /// Every prepared block above this height is `prepared` or one of its ancestors.
    pub fork_height: u64,
    /// The height of the highest commit, or 0.
    pub commit_height: u64,
}

impl SigningState {
    /// Returns the state that applies in `epoch`, or `None` if the key has signed in a later epoch.
    pub fn find_for_epoch(self, epoch: u64) -> Option<Self> {
        let fresh_state = Self { anchor_height: self.anchor_height, epoch, ..Self::default() };
        (epoch >= self.epoch).then_some(if epoch == self.epoch { self } else { fresh_state })
    }
}

/// The rule that forbids a signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The key has not resumed since start-up.
    NotResumed,
    /// The statement is not of the node's epoch, or the node is behind the signing state.
    WrongEpochOrBehind,
    /// The block is not a validated, strict descendant of the final block.
    NotAboveFinal,
    /// A prepare must be higher than every earlier prepare.
    HeightAlreadyPrepared,
    /// A prepare must strictly extend a certified or final block at or above the highest commit.
    Locked,
    /// A commit needs a prepare certificate.
    NotCertified,
    /// Every higher prepared block must extend a committed block.
    ConflictingPrepare,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Mode {
    StartedFromEmptyDisk,
    StartedFromStoredState,
    Resumed,
}

/// How many abandoned branches a process remembers. A stall abandons at most one per height.
const MAX_BRANCH_END_COUNT: usize = 8;

/// What this process knows of the prepares at or below `fork_height`. Without it, a prepare on each of two descendants
/// of a block would forbid that block's commit. It is not stored, so a restart makes the rules stricter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct AbandonedBranches {
    /// Every prepared block above this height is `prepared`, one of `ends`, or an ancestor of one of them.
    unknown_height: u64,
    /// The highest prepare of each branch, by descending height. Unused entries have height 0.
    ends: [BlockId; MAX_BRANCH_END_COUNT],
}

impl AbandonedBranches {
    fn from_state(state: &SigningState) -> Self {
        Self { unknown_height: state.fork_height, ..Self::default() }
    }

    fn record_end(&mut self, end: BlockId) {
        self.ends.rotate_right(1);
        self.unknown_height = self.unknown_height.max(std::mem::replace(&mut self.ends[0], end).height);
    }
}

/// The signing state of one key in one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct SafetyRules {
    state: SigningState,
    abandoned: AbandonedBranches,
    mode: Mode,
}

impl SafetyRules {
    /// `stored_state` is `None` on an empty disk. The key signs nothing until one of the `resume` methods succeeds.
    pub fn new(stored_state: Option<SigningState>) -> Self {
        let mode = if stored_state.is_some() { Mode::StartedFromStoredState } else { Mode::StartedFromEmptyDisk };
        let state = stored_state.unwrap_or_default();
        Self { state, abandoned: AbandonedBranches::from_state(&state), mode }
    }

    pub fn get_state(&self) -> SigningState {
        self.state
    }

    pub fn is_resumed(&self) -> bool {
        self.mode == Mode::Resumed
    }

    /// Resumes above a final block at `anchor_height` that was created after start-up. Safe with any disk, because no
    /// forgotten signature names a descendant of that block.
    pub fn resume_at_anchor(&mut self, anchor_height: u64) {
        self.state.anchor_height = self.state.anchor_height.max(anchor_height);
        self.mode = Mode::Resumed;
    }

    /// Resumes on the assumption that the stored state is current. Has no effect after a start from an empty disk.
    pub fn resume_from_stored_state(&mut self) {
        if self.mode == Mode::StartedFromStoredState {
            self.mode = Mode::Resumed;
        }
    }

    /// Raises the state to cover a verified signature of this key that a peer has returned.
    pub fn observe_own_signature(&mut self, statement: &Statement) {
        let Some(mut state) = self.state.find_for_epoch(statement.epoch) else { return };
        let block = BlockId::from(statement);
        match statement.phase {
            Phase::Prepare if block.height >= state.prepared.height && block != state.prepared => {
                state.prepared = block;
                state.fork_height = block.height;
            }
            Phase::Prepare => {}
            Phase::Commit => state.commit_height = state.commit_height.max(block.height),
        }
        if (state.epoch, state.prepared) != (self.state.epoch, self.state.prepared) {
            self.abandoned = AbandonedBranches::from_state(&state);
        }
        self.state = state;
    }

    /// Records `statement` as signed if the rules allow it, and returns the block whose certificate that relies on.
    /// The caller makes the state, that certificate and the blocks durable before it sends the signature.
    pub fn authorize_statement(
        &mut self,
        statement: &Statement,
        view: &impl SafetyView,
    ) -> Result<Option<BlockId>, Refusal> {
        if !self.is_resumed() {
            return Err(Refusal::NotResumed);
        }
        let (block, final_block) = (BlockId::from(statement), view.get_final_block());
        let mut state = self.state.find_for_epoch(statement.epoch).ok_or(Refusal::WrongEpochOrBehind)?;
        if statement.epoch != view.get_epoch() || final_block.height < state.anchor_height {
            return Err(Refusal::WrongEpochOrBehind);
        }
        if block.height <= final_block.height || !view.is_descendant(block, final_block) {
            return Err(Refusal::NotAboveFinal);
        }
        let mut abandoned = if state.epoch == self.state.epoch { self.abandoned } else { Default::default() };
        let certified_block = match statement.phase {
            Phase::Prepare => record_prepare(&mut state, &mut abandoned, block, view)?,
            Phase::Commit => record_commit(&mut state, &abandoned, block, view)?,
        };
        (self.state, self.abandoned) = (state, abandoned);
        Ok(certified_block)
    }
}

fn record_prepare(
    state: &mut SigningState,
    abandoned: &mut AbandonedBranches,
    block: BlockId,
    view: &impl SafetyView,
) -> Result<Option<BlockId>, Refusal> {
    if block.height <= state.prepared.height {
        return Err(Refusal::HeightAlreadyPrepared);
    }
    let mut justification = None;
    if state.commit_height > view.get_final_block().height {
        let heights = state.commit_height..block.height;
        let is_justification =
            |certified: &BlockId| heights.contains(&certified.height) && view.is_descendant(block, *certified);
        justification = Some(view.list_certified_blocks().find(is_justification).ok_or(Refusal::Locked)?);
    }
    if !view.is_descendant(block, state.prepared) {
        state.fork_height = state.prepared.height;
        abandoned.record_end(state.prepared);
    }
    state.prepared = block;
    Ok(justification)
}

fn record_commit(
    state: &mut SigningState,
    abandoned: &AbandonedBranches,
    block: BlockId,
    view: &impl SafetyView,
) -> Result<Option<BlockId>, Refusal> {
    if !view.list_certified_blocks().any(|certified| certified == block) {
        return Err(Refusal::NotCertified);
    }
    let is_rival = |end: &BlockId| end.height > block.height && !view.is_descendant(*end, block);
    if abandoned.unknown_height > block.height || abandoned.ends.iter().chain([&state.prepared]).any(is_rival) {
        return Err(Refusal::ConflictingPrepare);
    }
    state.commit_height = state.commit_height.max(block.height);
    Ok(Some(block))
}

#[cfg(test)]
mod tests {
    use nilvara_types::Hash;

    use super::*;

    const CERTIFIED: BlockId = BlockId { height: 1, hash: Hash::ZERO };
    const RIVAL_HASH: Hash = Hash([1; 32]);

    /// Every block without `RIVAL_HASH` extends `CERTIFIED`, and no other two blocks lie on one branch.
    struct StarView;

    impl SafetyView for StarView {
        fn get_epoch(&self) -> u64 {
            0
        }

        fn get_final_block(&self) -> BlockId {
            BlockId::default()
        }

        fn is_descendant(&self, block: BlockId, ancestor: BlockId) -> bool {
            ancestor.height == 0 || (ancestor == CERTIFIED && block.hash != RIVAL_HASH)
        }

        fn list_certified_blocks(&self) -> impl Iterator<Item = BlockId> {
            [CERTIFIED].into_iter()
        }
    }

    #[test]
    fn prepares_on_several_branches_forbid_a_commit_only_if_one_is_a_rival_or_forgotten() {
        let build_statement = |height, block, phase| Statement { epoch: 0, boundary: Hash::ZERO, height, block, phase };
        // The columns are the highest prepare, the height of the rival, whether the node restarts, and the result.
        for (last_height, rival_height, restarts, is_allowed) in
            [(10, 0, false, true), (10, 2, false, false), (11, 2, false, false), (3, 0, true, false)]
        {
            let mut rules = SafetyRules::new(Some(SigningState::default()));
            rules.resume_from_stored_state();
            for height in 2..=last_height {
                let hash = if height == rival_height { RIVAL_HASH } else { Hash::ZERO };
                rules.authorize_statement(&build_statement(height, hash, Phase::Prepare), &StarView).unwrap();
            }
            if restarts {
                rules = SafetyRules::new(Some(rules.get_state()));
                rules.resume_from_stored_state();
            }
            let result = rules.authorize_statement(&build_statement(1, Hash::ZERO, Phase::Commit), &StarView);
            assert_eq!(result, if is_allowed { Ok(Some(CERTIFIED)) } else { Err(Refusal::ConflictingPrepare) });
        }
    }
}
