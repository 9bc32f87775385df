//! What a signer may sign: rules S1 to S3, E3, R2 and R3. The model checker drives this code.
//!
//! A commit quorum on a block and a prepare quorum on a rival of its height share an honest signer. S1 forbids one
//! order of that signer's two signatures, and S2 the other.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::Hash;

/// What must be durable before a signature leaves the node (rule S3).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct DurableState {
    pub epoch: u64,
    /// The height of the highest prepare.
    pub prepared_height: u64,
    /// Nothing is signed at or below this height: that of the highest sent commit, or `H` of rule R2.
    pub committed_height: u64,
    /// No commit is signed at or below this height: `H + 2` of rule R2.
    pub commit_limit: u64,
    /// Whether the fields above cover everything that the key has signed.
    pub is_trusted: bool,
}

/// An epoch and a height in it, in the order of the chain's progress.
pub type Position = (u64, u64);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SigningRules {
    state: DurableState,
    /// `H` of rule R2, or the start of a later epoch. `None` until the signer has resumed.
    resume_height: Option<u64>,
    /// The height of the prepare that makes the disk trusted.
    trust_height: Option<u64>,
    /// The sole block prepared at `prepared_height`.
    only_block: Option<Hash>,
    /// The decided commits that are not sent yet, by ascending height. They are not durable, because after a restart of
    /// all nodes nobody might hold their certificates, and their heights could then never be prepared again.
    decided_commits: Vec<(u64, Hash)>,
}

impl SigningRules {
    /// Returns a signer that signs nothing until [`Self::resume_signing`] (rule R1).
    pub fn new(stored_state: Option<DurableState>, is_disk_trusted: bool) -> Self {
        let is_trusted = is_disk_trusted && stored_state.is_none_or(|state| state.is_trusted);
        let state = DurableState { is_trusted, ..stored_state.unwrap_or_default() };
        Self { state, resume_height: None, trust_height: None, only_block: None, decided_commits: Vec::new() }
    }

    pub fn state(&self) -> &DurableState {
        &self.state
    }

    pub fn is_resumed(&self) -> bool {
        self.resume_height.is_some()
    }

    /// Returns the lowest position that this signer may report: every block that it has prepared carries the certificate
    /// of the height below.
    pub fn get_report_position(&self) -> Position {
        (self.state.epoch, self.state.prepared_height.saturating_sub(1).max(self.state.committed_height))
    }

    /// Rules E3 and R3. An untrusted signer may have signed in `epoch` before, and must resume again, unless it has resumed
    /// below the boundary, which nobody had committed then.
    pub fn enter_epoch(&mut self, epoch: u64, start_height: u64) {
        if epoch > self.state.epoch {
            let state = DurableState {
                epoch,
                prepared_height: start_height,
                committed_height: start_height,
                commit_limit: start_height,
                is_trusted: self.state.is_trusted || self.trust_height.is_some(),
            };
            let resume_height = (self.is_resumed() && state.is_trusted).then_some(start_height);
            *self = Self { resume_height, ..Self::new(Some(state), true) };
        }
    }

    /// Rule R2. `height` is at least that of every counted report, and `end_height` is the epoch's closing boundary.
    pub fn resume_signing(&mut self, height: u64, end_height: u64) {
        self.state.committed_height = self.state.committed_height.max(height);
        self.state.commit_limit = self.state.commit_limit.max(height + 2);
        self.resume_height = Some(height);
        self.trust_height = (height < end_height).then_some(height + 2);
    }

    /// Rule S1. Records the prepare and returns `true` if it is allowed.
    pub fn try_prepare(&mut self, height: u64, block: Hash) -> bool {
        if !self.is_open_height(height) || height < self.state.prepared_height {
            return false;
        }
        self.only_block = (height > self.state.prepared_height || self.only_block == Some(block)).then_some(block);
        self.state.prepared_height = height;
        self.state.is_trusted |= self.trust_height.is_some_and(|trust_height| height >= trust_height);
        true
    }

    /// Rule S2, for a prepared `block`. Returns whether the commit is decided.
    pub fn decide_commit(&mut self, height: u64, block: Hash) -> bool {
        let has_no_rival = height > self.state.prepared_height
            || (height == self.state.prepared_height && self.only_block == Some(block));
        let is_decided = self.is_open_height(height) && height > self.state.commit_limit && has_no_rival;
        if is_decided {
            self.decided_commits.push((height, block));
        }
        is_decided
    }

    /// Rule S2. Records and returns the decided commits below `tip_height`, the height of a prepared block.
    pub fn take_commits(&mut self, tip_height: u64) -> Vec<(u64, Hash)> {
        let commits: Vec<_> = self.decided_commits.extract_if(.., |(height, _)| *height < tip_height).collect();
        if let Some(&(height, _)) = commits.last() {
            self.state.committed_height = height;
        }
        commits
    }

    fn is_open_height(&self, height: u64) -> bool {
        self.is_resumed() && height > self.decided_commits.last().map_or(self.state.committed_height, |commit| commit.0)
    }
}
