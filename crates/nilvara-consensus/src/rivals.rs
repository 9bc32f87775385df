//! What a node does with a verified commit of another history (section H). The engine, sync and the API all ask here.

use std::collections::{BTreeMap, BTreeSet};

use nilvara_types::{ConfirmedRecoveries, FinalityProof, Hash, RecoveryCertificate, RecoveryProposal};

/// Ordered by precedence: of two verdicts that apply, the later one holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RivalVerdict {
    /// The node trusts the signers. It follows their blocks, and halts if they conflict with its own.
    Binding,
    /// The signers come from a recovery of the node's present signers. The node stops until its operator decides.
    Unconfirmed,
    /// The keys are old or replaced, and may have leaked. The node halts only if that history gains fresh work.
    Superseded,
    /// The operator has chosen against that history.
    Discarded,
}

impl RivalVerdict {
    /// Judges a fork at `height` by the heights of `consensus.checkpoint` and of the node's own checkpoint.
    pub fn from_fork_height(height: u64, configured_height: u64, own_height: u64) -> Self {
        if height <= configured_height {
            Self::Discarded
        } else if height <= own_height {
            Self::Superseded
        } else {
            Self::Binding
        }
    }
}

/// The recoveries that a node has accepted and refused.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryTrust {
    /// Confirmed by the operator, or part of the node's chain.
    pub confirmed_hashes: ConfirmedRecoveries,
    /// These outrank `confirmed_hashes`.
    pub abandoned_hashes: BTreeSet<Hash>,
    /// The hash and the base height of each complete recovery that has needed and got a confirmation, by number.
    pub confirmed_bases: BTreeMap<u32, (Hash, u64)>,
    pub followed_count: u32,
    /// The boundary that opens the node's current epoch.
    pub epoch_start_height: u64,
}

impl RecoveryTrust {
    /// Judges the signers to which `recoveries` lead from the table of the epoch that starts at `start_height`.
    pub fn judge_signers(&self, start_height: u64, recoveries: &[RecoveryCertificate]) -> RivalVerdict {
        let has_hash = |hash| recoveries.iter().any(|certificate| certificate.proposal.compute_hash() == hash);
        let is_replaced =
            self.confirmed_bases.values().any(|&(hash, base_height)| start_height <= base_height && !has_hash(hash));
        let verdicts = recoveries.iter().map(|certificate| self.judge_recovery(&certificate.proposal));
        verdicts.fold(if is_replaced { RivalVerdict::Superseded } else { RivalVerdict::Binding }, RivalVerdict::max)
    }

    /// Judges a complete recovery by itself. Only one that replaces the node's present signers awaits a confirmation.
    pub fn judge_recovery(&self, proposal: &RecoveryProposal) -> RivalVerdict {
        let hash = proposal.compute_hash();
        if self.abandoned_hashes.contains(&hash) {
            RivalVerdict::Discarded
        } else if !proposal.needs_confirmation || self.confirmed_hashes.contains(&hash) {
            RivalVerdict::Binding
        } else if proposal.number > self.followed_count && proposal.base_height >= self.epoch_start_height {
            RivalVerdict::Unconfirmed
        } else {
            RivalVerdict::Superseded
        }
    }

    /// Like [`Self::judge_signers`], for a proof of blocks that the history lacks. Replaced signers still prove those up to
    /// the base.
    pub fn judge_extension(&self, proof: &FinalityProof, epoch_length: u64) -> RivalVerdict {
        let (statement, recoveries) = (proof.certificate.statement, &proof.recoveries);
        let (start_height, height) =
            (statement.epoch.saturating_mul(epoch_length), statement.get_decided_height(epoch_length));
        let mut trust = self.clone();
        trust.confirmed_bases.retain(|_, (_, base_height)| height > *base_height);
        trust.judge_signers(start_height, recoveries)
    }

    /// Returns the first of `recoveries` that awaits its confirmation.
    pub fn find_unconfirmed<'a>(&self, recoveries: &'a [RecoveryCertificate]) -> Option<&'a RecoveryCertificate> {
        recoveries.iter().find(|certificate| self.judge_recovery(&certificate.proposal) == RivalVerdict::Unconfirmed)
    }
}

#[cfg(test)]
mod tests {
    use super::{RivalVerdict::*, *};

    fn build_recovery(number: u32, base_height: u64, needs_confirmation: bool) -> RecoveryCertificate {
        let proposal = RecoveryProposal { number, base_height, needs_confirmation, ..RecoveryProposal::default() };
        RecoveryCertificate { proposal, approvals: Default::default() }
    }

    #[test]
    fn each_kind_of_signers_has_its_verdict() {
        let [own, rival, next] = [(1, 15), (1, 16), (2, 18)].map(|(number, base)| build_recovery(number, base, true));
        let automatic = build_recovery(1, 17, false);
        let [own_hash, rival_hash] = [&own, &rival].map(|certificate| certificate.proposal.compute_hash());
        let before = RecoveryTrust { epoch_start_height: 10, ..RecoveryTrust::default() };
        let later_epoch = RecoveryTrust { epoch_start_height: 20, ..before.clone() };
        let after_automatic = RecoveryTrust { followed_count: 1, ..before.clone() };
        let (confirmed_hashes, confirmed_bases) = ([own_hash].into(), [(1, (own_hash, 15))].into());
        let after = RecoveryTrust { confirmed_hashes, confirmed_bases, ..after_automatic.clone() };
        let abandoning = RecoveryTrust { abandoned_hashes: [rival_hash].into(), ..after.clone() };
        let cases = [
            (&before, 10, vec![], Binding),
            (&before, 10, vec![automatic.clone()], Binding),
            (&before, 10, vec![rival.clone()], Unconfirmed),
            (&later_epoch, 10, vec![rival.clone()], Superseded),
            (&after_automatic, 10, vec![], Binding),
            (&after_automatic, 10, vec![rival.clone()], Superseded),
            (&after, 0, vec![], Superseded),
            (&after, 10, vec![], Superseded),
            (&after, 10, vec![rival.clone()], Superseded),
            (&after, 10, vec![automatic], Superseded),
            (&after, 10, vec![own.clone()], Binding),
            (&after, 10, vec![own, next], Unconfirmed),
            (&after, 20, vec![], Binding),
            (&abandoning, 10, vec![rival], Discarded),
        ];
        for (index, (trust, start_height, recoveries, expected)) in cases.into_iter().enumerate() {
            assert_eq!(trust.judge_signers(start_height, &recoveries), expected, "case {index}");
        }
        assert_eq!(
            [3, 6, 7].map(|height| RivalVerdict::from_fork_height(height, 3, 6)),
            [Discarded, Superseded, Binding]
        );
    }
}
