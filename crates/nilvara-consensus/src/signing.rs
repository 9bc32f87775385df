//! What a signer may sign: rules S1 to S3, E3, R1 to R4, G1, G3 and G7. The model checker drives this code.
//!
//! A commit quorum on a block and a prepare quorum on a rival of its height share an honest signer. S1 forbids one
//! order of that signer's two signatures, and S2 the other.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::Hash;

/// An epoch and the number of recoveries so far, ordered by that number first. Signatures count within one term. Before any
/// recovery, its value is the epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Term(pub u64);

impl Term {
    const EPOCH_BITS: u32 = 44;

    pub fn new(recovery_count: u32, epoch: u64) -> Self {
        Self(u64::from(recovery_count) << Self::EPOCH_BITS | epoch)
    }

    pub fn get_recovery_count(self) -> u32 {
        (self.0 >> Self::EPOCH_BITS) as u32
    }

    pub fn get_epoch(self) -> u64 {
        self.0 & ((1 << Self::EPOCH_BITS) - 1)
    }
}

/// How a recovery's proposal names a signer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Listing {
    /// With a pledge that this disk has made. No copy can use that pledge, so the key has not signed in the new term.
    OwnPledge,
    /// With the pledge of another disk, which may have signed in the new term.
    OtherPledge,
    Absent,
}

/// What must be durable before a signature leaves the node (rule S3).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct DurableState {
    pub term: Term,
    /// The height of the highest prepare.
    pub prepared_height: u64,
    /// Nothing is signed at or below this height: that of the highest commit, or `H` of rule R2.
    pub committed_height: u64,
    /// No commit is signed at or below this height: `H + 2` of rule R2, or a waived height.
    pub commit_limit: u64,
    /// Whether the fields above cover everything that the key has signed.
    pub is_trusted: bool,
}

/// A term and a height in it, in the order of the chain's progress.
pub type Position = (Term, u64);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SigningRules {
    state: DurableState,
    /// `H` of rule R2, or the start of a later epoch. `None` until the signer has resumed.
    resume_height: Option<u64>,
    /// The height of the prepare that makes the disk trusted.
    trust_height: Option<u64>,
    /// The sole block prepared at `prepared_height`.
    only_block: Option<Hash>,
    /// `H + 1`, while the key may have a forgotten commit there that can still enter a certificate (rule R3).
    locked_height: Option<u64>,
    /// Rules G1 and G5. The caller stores the cause.
    is_stopped: bool,
}

impl SigningRules {
    /// Returns a signer that signs nothing until [`Self::resume_signing`] (rule R1).
    pub fn new(stored_state: Option<DurableState>, is_disk_trusted: bool) -> Self {
        let is_trusted = is_disk_trusted && stored_state.is_none_or(|state| state.is_trusted);
        let state = DurableState { is_trusted, ..stored_state.unwrap_or_default() };
        Self {
            state,
            resume_height: None,
            trust_height: None,
            only_block: None,
            locked_height: None,
            is_stopped: false,
        }
    }

    pub fn state(&self) -> &DurableState {
        &self.state
    }

    pub fn is_resumed(&self) -> bool {
        self.resume_height.is_some()
    }

    /// Returns the lowest position that this signer may report: every block that it has prepared carries the certificate
    /// of the height below, and it stores that of a block that it commits.
    pub fn get_report_position(&self) -> Position {
        (self.state.term, self.state.prepared_height.saturating_sub(1).max(self.state.committed_height))
    }

    /// Rules E3 and R4. An untrusted signer may have signed in `epoch` before, and must resume again, unless it has resumed
    /// below the boundary, which nobody had committed then.
    pub fn enter_epoch(&mut self, term: Term, start_height: u64) {
        let is_trusted = self.state.is_trusted || self.trust_height.is_some();
        self.enter_term(term, start_height, is_trusted, self.is_resumed() && is_trusted);
    }

    /// Rule G7. The term starts above the recovery's base.
    pub fn enter_recovery(&mut self, term: Term, base_height: u64, listing: Listing) {
        if term.get_recovery_count() == self.state.term.get_recovery_count() {
            // The signer has followed this recovery before, in the epoch that its base closes.
            return self.enter_epoch(term, base_height);
        }
        let is_own = listing == Listing::OwnPledge;
        let is_trusted = is_own || (listing == Listing::Absent && self.state.is_trusted);
        self.enter_term(term, base_height, is_trusted, is_own || (is_trusted && self.is_resumed()));
    }

    /// Stops in the `term` before a recovery, so that a rival of that recovery can start its own.
    pub fn leave_recovery(&mut self, term: Term) {
        self.state.term = term;
        self.set_stopped(true);
    }

    fn enter_term(&mut self, term: Term, start_height: u64, is_trusted: bool, is_resumed: bool) {
        if term > self.state.term {
            let state = DurableState {
                term,
                prepared_height: start_height,
                committed_height: start_height,
                commit_limit: start_height,
                is_trusted,
            };
            let resume_height = is_resumed.then_some(start_height);
            *self = Self { resume_height, is_stopped: self.is_stopped, ..Self::new(Some(state), true) };
        }
    }

    /// Rule G1. A stopped signer signs nothing in any term.
    pub fn set_stopped(&mut self, is_stopped: bool) {
        self.is_stopped = is_stopped;
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped
    }

    /// Returns whether a restored disk may resume on this signer's report (rules R1 and G1).
    pub fn has_trusted_report(&self) -> bool {
        self.state.is_trusted && !self.is_stopped
    }

    /// Rule G3. A prepared block at `position` extends every block that this signer has helped to commit.
    pub fn may_approve(&self, position: Position) -> bool {
        self.is_stopped && position >= (self.state.term, self.state.committed_height)
    }

    /// Rule R2. `height` is at least that of every counted report, and `end_height` is the epoch's closing boundary.
    pub fn resume_signing(&mut self, height: u64, end_height: u64) {
        // A trusted disk that lags behind `height` may have had a rollback that the identity check cannot detect.
        self.locked_height = (!self.state.is_trusted || self.state.prepared_height < height).then_some(height + 1);
        self.state.committed_height = self.state.committed_height.max(height);
        self.state.commit_limit = self.state.commit_limit.max(height + 2);
        self.resume_height = Some(height);
        self.trust_height = (height < end_height).then_some(height + 2);
    }

    pub fn locked_height(&self) -> Option<u64> {
        self.locked_height
    }

    /// Rule R3, once enough signers have waived [`Self::locked_height`].
    pub fn remove_lock(&mut self) {
        self.locked_height = None;
    }

    /// Rule R3. Records that this signer never commits the height above `position`, and returns `true`, if it can promise that.
    pub fn try_waive(&mut self, (term, height): Position) -> bool {
        let is_waived = self.has_trusted_report() && term == self.state.term && height >= self.state.committed_height;
        if is_waived {
            self.state.commit_limit = self.state.commit_limit.max(height + 1);
        }
        is_waived
    }

    /// Rule S1. Records the prepare and returns `true` if it is allowed.
    pub fn try_prepare(&mut self, height: u64, block: Hash) -> bool {
        if !self.is_open_height(height) || height < self.state.prepared_height || self.locked_height == Some(height) {
            return false;
        }
        // The disk may become trusted, and rule G3 must then cover the forgotten commit.
        self.state.committed_height = self.locked_height.take().unwrap_or(self.state.committed_height);
        self.only_block = (height > self.state.prepared_height || self.only_block == Some(block)).then_some(block);
        self.state.prepared_height = height;
        self.state.is_trusted |= self.trust_height.is_some_and(|trust_height| height >= trust_height);
        true
    }

    /// Rule S2, for a prepared `block`. Records the commit and returns `true` if it is allowed.
    pub fn try_commit(&mut self, height: u64, block: Hash) -> bool {
        let has_no_rival = height > self.state.prepared_height
            || (height == self.state.prepared_height && self.only_block == Some(block));
        let is_allowed = self.is_open_height(height) && height > self.state.commit_limit && has_no_rival;
        if is_allowed {
            (self.state.committed_height, self.locked_height) = (height, None);
        }
        is_allowed
    }

    fn is_open_height(&self, height: u64) -> bool {
        self.is_resumed() && !self.is_stopped && height > self.state.committed_height
    }
}
