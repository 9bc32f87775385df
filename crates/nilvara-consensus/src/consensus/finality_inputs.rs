//! Gives [finality](crate::finality) the thresholds, the reference hash rate and the vote requirement that follow from the chain.

use std::borrow::Cow;

use nilvara_types::{Certificate, ParameterChange, ParameterProposal, SignerTable};

use super::Consensus;
use crate::{Effect, chain::ChainState, finality::vote_bound::VoteRequirement};

/// Anchors at this multiple of `anchor_interval` earn too little weight to enter a signer table.
const DECAY_ANCHOR_FACTOR: u32 = 32;

impl Consensus {
    /// Ends the epoch of the committed block, which `certificate` commits.
    pub(super) fn close_signer_epoch(&mut self, certificate: Option<&Certificate>) {
        self.finality.close_epoch(&self.genesis.parameters, &self.chain.pool, certificate);
        let block = &self.chain.tree.committed().block;
        let parent = self.chain.tree.find_block(&block.parent());
        let handovers = parent.map(|parent| parent.state.list_child_handovers(block.body())).unwrap_or_default();
        self.finality.thresholds.ambiguous_boundaries.record_handovers(&handovers);
        self.boundary_log.add_boundary(&self.genesis.parameters, block.header());
    }

    /// Returns `state`, of a block of the current epoch, with what it lacks about lost work before block version 4.
    pub(super) fn complete_state<'a>(&self, state: &'a ChainState) -> Cow<'a, ChainState> {
        state.with_upgrade_history(&self.boundary_log.build_history(self.parameters()))
    }

    /// Takes the bounds of the current epoch, whose table the committed block has.
    pub(super) fn update_signer_bound(&mut self) {
        let compute_bounds = || self.complete_state(&self.chain.tree.committed().state).get_table_bounds(&self.genesis);
        let bounds = self.table().bounds.unwrap_or_else(compute_bounds);
        self.finality.set_table_bounds(&mut self.chain, bounds);
    }

    /// Returns whether the epoch's boundary, which `certificate` commits, waits for further commits.
    pub(super) fn poll_boundary_wait(&mut self, certificate: &Certificate) -> bool {
        let keys = self.table().signers.iter().map(|signer| signer.key);
        let signing_keys = Vec::from_iter(keys.filter(|key| self.is_signing(key)));
        let deadline =
            self.finality.start_boundary_wait(self.now.monotonic, &self.chain.pool, certificate, &signing_keys);
        !self.poll_timer(deadline)
    }

    pub(super) fn raise_vote_requirement(&mut self, requirement: VoteRequirement) {
        self.finality.basis.raise_requirement(requirement);
    }

    /// Takes the requirement from the stored block, which must be final unless the node has no basis yet.
    pub(super) fn update_vote_basis(&mut self) {
        let stored = self.chain.tree.stored();
        if stored.height() >= self.finality.basis.height {
            let requirements = [stored.state.table(), self.table()].map(|table| self.compute_vote_requirement(table));
            (self.finality.basis.height, self.finality.basis.requirement) =
                (stored.height(), requirements[0].max(requirements[1]));
        }
    }

    /// Follows the committed chain's reference hash rate: upwards at once, and downwards only to that of a block that has met
    /// the vote bound at the present rate, to that of the checkpoint, or to one that the operator has approved.
    pub(super) fn update_reference_rate(&mut self) {
        let chain_rate = self.complete_state(&self.chain.tree.committed().state).get_reference_hash_rate(&self.genesis);
        let (committed, epoch, basis) = (self.chain.tree.committed(), self.epoch(), &mut self.finality.basis);
        if chain_rate < basis.hash_rate {
            if let Some(proposal) = &committed.state.recoveries().last_confirmed
                && self.options.confirmed_recoveries.contains(&proposal.compute_hash())
            {
                basis.accept_hash_rate(proposal.base_height + 1, proposal.bounds.reference_hash_rate);
            }
            let is_trusted = |block: &&crate::TreeBlock| {
                block.bound.met_requirement == VoteRequirement::HiddenAttacker
                    || (self.options.trusted_boundary == Some(block.hash()) && block.height() > self.finality.height)
            };
            if let Some(block) = self.chain.tree.list_ancestors(committed.hash()).find(is_trusted) {
                basis.accept_hash_rate(block.height(), block.state.get_reference_hash_rate(&self.genesis));
            }
        }
        let approved_rate = match basis.approval {
            Some((
                ParameterProposal { change: ParameterChange { reference_hash_rate: Some(rate), .. }, .. },
                last_epoch,
            )) if epoch <= last_epoch => rate,
            _ => basis.hash_rate,
        };
        let rate = chain_rate.max(basis.hash_rate.min(approved_rate));
        if rate != basis.hash_rate {
            basis.accept_hash_rate(committed.height(), rate);
        }
    }

    /// Returns whether the node must mine a vote: for the bound that it or a client waits for, or rarely to accept a lower rate.
    pub(super) fn needs_anchor(&self) -> bool {
        let (tip, interval) = (self.chain.tree.tip(), self.timing.anchor_interval);
        let is_overdue = |interval| self.finality.votes.is_anchor_overdue(tip, interval);
        // `anchor_interval` would delay a join by 10 minutes on `k51`.
        let is_first_anchor = self.finality.height == 0 && !tip.bound.has_anchor();
        match self.get_vote_requirement() > VoteRequirement::None || self.finality.votes.is_risk_awaited {
            true => is_overdue(if is_first_anchor { interval.min(self.timing.delay_bound) } else { interval }),
            false => {
                is_overdue(interval * DECAY_ANCHOR_FACTOR)
                    && self.chain.tree.committed().state.get_reference_hash_rate(&self.genesis)
                        < self.finality.basis.get_min_hash_rate()
            }
        }
    }

    pub(super) fn compute_vote_requirement(&self, table: &SignerTable) -> VoteRequirement {
        let keys = [Some(self.key), self.other_keyring.as_ref().map(|keyring| keyring.public_key())];
        let own_signers = table.signers.iter().filter(|signer| keys.contains(&Some(signer.key)));
        let own_weight: f64 = own_signers.map(|signer| signer.weight as f64).sum();
        VoteRequirement::from_weight_share(own_weight / table.compute_total_weight() as f64)
    }

    /// Stores and reports those of `risks` that are new. Each is the bound of the final blocks up to its height.
    pub(super) fn lower_vote_risks(&mut self, risks: impl IntoIterator<Item = (u64, f64)>) {
        let lowered =
            risks.into_iter().filter(|(height, vote_risk)| self.finality.basis.lower_risk(*height, *vote_risk));
        let mut effects = Vec::from_iter(lowered.map(|(height, vote_risk)| Effect::RiskLowered { height, vote_risk }));
        if !effects.is_empty() {
            self.persist_evidence(None);
            self.effects.append(&mut effects);
        }
    }
}
