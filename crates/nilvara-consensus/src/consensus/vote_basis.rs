//! The inputs of the vote bound (section V). Stolen keys can commit any block, so a commit can only make them stricter.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_risk::{RATE_HEADROOM, compute_min_hash_rate};
use nilvara_types::{FinalityLevel, HashRate, ParameterChange, ParameterProposal, SignerTable};

use super::{Consensus, attesting::split_vote_basis};
use crate::{Effect, EngineSetup, vote_bound::VoteRequirement};

/// Anchors at this multiple of `anchor_interval` earn too little weight to enter a signer table.
const DECAY_ANCHOR_FACTOR: u32 = 32;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct VoteBasis {
    /// The height of the block that set `requirement`.
    pub height: u64,
    pub requirement: VoteRequirement,
    /// The reference hash rate that this node has accepted from the chain, at `rate_height`.
    pub hash_rate: HashRate,
    pub rate_height: u64,
    /// The proposal that the operator has approved, and the last epoch of that approval.
    pub approval: Option<(ParameterProposal, u64)>,
    /// The bounds that fell after their blocks were stored. Each covers all blocks up to its height, and none covers another.
    pub lowered_risks: Vec<(u64, f64)>,
    /// The level of the latest final block, which covers its ancestors.
    pub final_level: FinalityLevel,
}

impl VoteBasis {
    /// Returns the basis with which an engine starts at `height`, and whether it is new.
    pub fn from_setup(setup: &EngineSetup, height: u64) -> (Self, bool) {
        let stored = setup.signing_state.as_deref().and_then(|bytes| split_vote_basis(bytes).0);
        let (final_height, hash_rate) =
            (setup.final_block.map_or(0, |block| block.0), compute_min_hash_rate(&setup.genesis.parameters, 0));
        let is_new = stored.is_none();
        // Stolen keys can certify a snapshot with any rate.
        let mut basis = stored.unwrap_or(Self { height, hash_rate, ..Self::default() });
        if let Some((trusted_height, rate)) = setup.trusted_rate
            && (final_height + 1..=height).contains(&trusted_height)
        {
            basis.accept_hash_rate(trusted_height, rate);
        }
        (basis, is_new)
    }

    /// Takes the `rate` of the block at `height`, unless the present rate is from a later block.
    fn accept_hash_rate(&mut self, height: u64, rate: HashRate) {
        if height >= self.rate_height {
            (self.rate_height, self.hash_rate) = (height, rate);
        }
    }
}

impl Consensus {
    /// Takes the requirement from the stored block, which must be final unless the node has no basis yet.
    pub(super) fn update_vote_basis(&mut self) {
        let stored = self.chain.tree.stored();
        if stored.height() >= self.vote_basis.height {
            let requirements = [stored.state.table(), self.table()].map(|table| self.compute_vote_requirement(table));
            (self.vote_basis.height, self.vote_basis.requirement) =
                (stored.height(), requirements[0].max(requirements[1]));
        }
    }

    /// Follows the committed chain's reference hash rate: upwards at once, and downwards only to that of a block that has met
    /// the vote bound at the present rate, to that of the checkpoint, or to one that the operator has approved.
    pub(super) fn update_reference_rate(&mut self) {
        let chain_rate = self.complete_state(&self.chain.tree.committed().state).get_reference_hash_rate(&self.genesis);
        let (committed, epoch, basis) = (self.chain.tree.committed(), self.epoch(), &mut self.vote_basis);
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

    /// A stronger requirement needs no final block.
    pub(super) fn raise_vote_requirement(&mut self, requirement: VoteRequirement) {
        self.vote_basis.requirement = self.vote_basis.requirement.max(requirement);
    }

    /// Returns the lowest reference hash rate that agrees with the accepted one, within the headroom of the vote bound.
    pub(super) fn get_min_hash_rate(&self) -> HashRate {
        HashRate::from_attempts_per_second(self.vote_basis.hash_rate.to_attempts_per_second() / RATE_HEADROOM)
    }

    /// Returns whether the node must mine a vote: to meet the bound that it waits for, or rarely to accept a lower rate.
    pub(super) fn needs_anchor(&self) -> bool {
        let (tip, interval) = (self.chain.tree.tip(), self.timing.anchor_interval);
        let is_overdue = |interval| self.vote_bound.is_anchor_overdue(tip, interval);
        // `anchor_interval` would delay a join by 10 minutes on `k51`.
        let is_first_anchor = self.finality.height == 0 && !tip.bound.has_anchor();
        match self.get_vote_requirement() > VoteRequirement::None {
            true => is_overdue(if is_first_anchor { interval.min(self.timing.delay_bound) } else { interval }),
            false => {
                is_overdue(interval * DECAY_ANCHOR_FACTOR)
                    && self.chain.tree.committed().state.get_reference_hash_rate(&self.genesis)
                        < self.get_min_hash_rate()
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
        let (known, mut effects) = (&mut self.vote_basis.lowered_risks, Vec::new());
        let covers = |first: (u64, f64), second: (u64, f64)| first.0 >= second.0 && first.1 <= second.1;
        for entry @ (height, vote_risk) in risks {
            if !known.iter().any(|other| covers(*other, entry)) {
                known.retain(|other| !covers(entry, *other));
                known.push(entry);
                effects.push(Effect::RiskLowered { height, vote_risk });
            }
        }
        if !effects.is_empty() {
            self.persist_evidence(None);
            self.effects.append(&mut effects);
        }
    }
}
