//! The inputs of the vote bound (section V). Only final blocks set them, since stolen keys can commit any block.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_risk::{RATE_HEADROOM, REFERENCE_DECAY_WINDOWS};
use nilvara_types::{Genesis, Parameters, SignerTable};

use super::{Consensus, attesting::split_vote_basis};
use crate::{
    Effect, EngineSetup, Now,
    signer_bound::{InclusionHistory, MAX_HISTORY_WINDOWS},
    vote_bound::VoteRequirement,
};

/// Anchors at this multiple of `anchor_interval` earn too little weight to enter a signer table.
const DECAY_ANCHOR_FACTOR: u32 = 32;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct ConfiguredRate {
    /// The value of `consensus.reference_hash_rate`.
    setting: f64,
    /// `setting`, or a higher rate that both the chain and this node have measured since it took that value.
    pub effective: f64,
}

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct VoteBasis {
    /// The height of the block that set `requirement`.
    height: u64,
    /// The height up to which `reference_hash_rate` has fallen as far as it may.
    decay_height: u64,
    pub reference_hash_rate: f64,
    /// `reference_hash_rate` as if no setting had ever lowered it. Both stated risks assume at least this rate.
    pub unconfigured_hash_rate: f64,
    pub configured_rate: Option<ConfiguredRate>,
    pub requirement: VoteRequirement,
    pub inclusion: InclusionHistory,
    /// The bounds that fell after their blocks were stored. Each covers all blocks up to its height, and none covers another.
    pub lowered_risks: Vec<(u64, f64)>,
    /// The value of the last [`Effect::SetUnboundedHeight`].
    pub first_unbounded_height: Option<u64>,
}

/// Returns the smallest factor by which the reference hash rate changes in `height_count` heights.
fn compute_decay(parameters: &Parameters, height_count: u64) -> f64 {
    let window_count = height_count as f64 / (parameters.window_epochs * parameters.epoch_length) as f64;
    (-window_count / REFERENCE_DECAY_WINDOWS).exp()
}

/// Returns the rate to which the genesis rate can have fallen at `height`.
pub(super) fn compute_min_hash_rate(genesis: &Genesis, height: u64) -> f64 {
    let parameters = &genesis.parameters;
    parameters.initial_vote_work as f64 * parameters.get_vote_rate() * compute_decay(parameters, height)
}

/// Returns the height that the chain has at `now` with its target block interval.
fn compute_max_height(genesis: &Genesis, now: Now) -> u64 {
    now.wall_ms.saturating_sub(genesis.timestamp_ms) / genesis.parameters.block_interval_ms
}

/// Returns the stored basis, unless the node has no final block and its checkpoint is above the basis. The node then
/// starts like a new one, except for [`VoteBasis::inherit_hash_rates`].
pub(super) fn find_vote_basis(setup: &EngineSetup) -> Option<VoteBasis> {
    split_vote_basis(setup.signing_state.as_deref()?).0.filter(|basis| basis.decay_height >= setup.trusted_height)
}

/// Returns the epochs that end at or below a snapshot at `height`, and whose hash rates the basis of `setup` lacks,
/// together with the epoch before them.
pub(crate) fn list_unmeasured_epochs(setup: &EngineSetup, height: u64) -> Range<u64> {
    let (parameters, basis) = (&setup.genesis.parameters, find_vote_basis(setup).unwrap_or_default());
    let end_epoch = height / parameters.epoch_length;
    let oldest_epoch = end_epoch.saturating_sub(MAX_HISTORY_WINDOWS * parameters.window_epochs);
    basis.inclusion.next_epoch().saturating_sub(1).max(oldest_epoch)..end_epoch
}

impl VoteBasis {
    /// Returns the basis of a node that has stored none, and starts at `height`.
    pub fn new(genesis: &Genesis, now: Now, height: u64) -> Self {
        // The snapshot may date from an outage, and stolen keys can certify one with any height and rate.
        let reference_hash_rate = compute_min_hash_rate(genesis, height.min(compute_max_height(genesis, now)));
        Self {
            height,
            decay_height: height,
            reference_hash_rate,
            unconfigured_hash_rate: reference_hash_rate,
            ..Self::default()
        }
    }

    /// Raises the rates of a new basis so that those of `previous` fall by no epoch above `trusted_height`.
    /// `snapshot_rate` is the reference hash rate that the boundaries up to `self.height` imply.
    pub fn inherit_hash_rates(
        &mut self,
        parameters: &Parameters,
        previous: &Self,
        trusted_height: u64,
        snapshot_rate: f64,
    ) {
        let (height, previous_rate) = (trusted_height.min(self.height), previous.unconfigured_hash_rate);
        let decayed_rate = previous_rate * compute_decay(parameters, height.saturating_sub(previous.decay_height));
        // `decayed_rate` is too low if the rate rose after `previous.decay_height`. No boundary since `height`
        // implies more than `peak_rate`.
        let peak_rate = snapshot_rate / compute_decay(parameters, self.height - height);
        self.raise_hash_rates(decayed_rate.max(peak_rate).min(previous_rate));
        self.decay_height = height.max(previous.decay_height);
    }

    /// Raises both stored hash rates to at least `min_rate`.
    pub fn raise_hash_rates(&mut self, min_rate: f64) {
        self.reference_hash_rate = self.reference_hash_rate.max(min_rate);
        self.unconfigured_hash_rate = self.unconfigured_hash_rate.max(min_rate);
    }

    /// Raises the rates to `rate`, which the chain had at `height`, and limits their decay to that of `rate`.
    pub fn record_hash_rate(&mut self, parameters: &Parameters, height: u64, rate: f64) {
        self.raise_hash_rates(rate);
        // An unknown boundary header gives a negative `rate`.
        let height_count = (rate.max(0.0) / self.unconfigured_hash_rate).ln() / compute_decay(parameters, 1).ln();
        self.decay_height = self.decay_height.max(height.saturating_sub(height_count as u64));
    }

    /// Takes the `reference_hash_rate` of the engine's options. An unchanged one keeps the rate that has outgrown it.
    pub fn apply_setting(&mut self, setting: Option<f64>) {
        let unchanged_rate = self.configured_rate.filter(|rate| Some(rate.setting) == setting);
        self.configured_rate = unchanged_rate.or(setting.map(|setting| ConfiguredRate { setting, effective: setting }));
    }
}

impl Consensus {
    /// Takes the basis from the stored block, which must be final unless the node has no basis yet.
    pub(super) fn update_vote_basis(&mut self) {
        let stored = self.tree.stored();
        if stored.height() < self.vote_basis.height {
            return;
        }
        let is_bounded = self
            .tree
            .list_ancestors(stored.hash())
            .any(|block| block.bound.met_requirement == VoteRequirement::HiddenAttacker);
        let basis = &mut self.vote_basis;
        if is_bounded {
            let decay = compute_decay(&self.genesis.parameters, stored.height().saturating_sub(basis.decay_height));
            basis.reference_hash_rate *= decay;
            basis.unconfigured_hash_rate *= decay;
            if let Some(rate) = &mut basis.configured_rate {
                rate.effective = rate.setting.max(rate.effective * decay);
            }
        }
        basis.reference_hash_rate =
            basis.reference_hash_rate.min(basis.configured_rate.map_or(f64::MAX, |rate| rate.effective));
        basis.height = stored.height();
        self.vote_basis.requirement = self.compute_vote_requirement(stored.state.table());
        self.raise_reference_rate();
        self.raise_vote_requirement(self.compute_vote_requirement(self.table()));
        if is_bounded || !self.is_reference_rate_high() {
            self.vote_basis.decay_height = self.vote_basis.decay_height.max(self.vote_basis.height);
        }
    }

    /// Lowers the rates of a joiner without a final block, if its checkpoint covers the committed boundary.
    pub(super) fn decay_initial_rates(&mut self) {
        if self.finality.height > 0 || !self.is_below_checkpoint {
            return;
        }
        let (boundary, basis) = (self.tree.committed(), &mut self.vote_basis);
        let height = boundary.height().min(compute_max_height(&self.genesis, self.now)).max(basis.decay_height);
        let decay = compute_decay(&self.genesis.parameters, height - basis.decay_height);
        basis.reference_hash_rate *= decay;
        basis.unconfigured_hash_rate *= decay;
        basis.decay_height = height;
        if self.options.trusted_boundary == Some(boundary.hash()) {
            self.is_below_checkpoint = false;
            self.initial_hash_rate = compute_min_hash_rate(&self.genesis, boundary.height());
        }
    }

    /// A higher rate only makes both bounds more cautious, so it needs no final block.
    pub(super) fn raise_reference_rate(&mut self) {
        let chain_rate = self.tree.committed().state.get_reference_hash_rate(&self.genesis);
        self.vote_basis.record_hash_rate(&self.genesis.parameters, self.tree.committed().height(), chain_rate);
    }

    pub(super) fn raise_configured_rate(&mut self) {
        let measured_rate = (self.vote_bound.peak_hash_rate() / RATE_HEADROOM).min(self.vote_basis.reference_hash_rate);
        if let Some(rate) = &mut self.vote_basis.configured_rate {
            rate.effective = rate.effective.max(measured_rate);
        }
    }

    /// A stronger requirement needs no final block either.
    pub(super) fn raise_vote_requirement(&mut self, requirement: VoteRequirement) {
        self.vote_basis.requirement = self.vote_basis.requirement.max(requirement);
    }

    fn is_reference_rate_high(&self) -> bool {
        let chain_rate = self.tree.committed().state.get_reference_hash_rate(&self.genesis);
        self.vote_basis.unconfigured_hash_rate > RATE_HEADROOM * chain_rate
    }

    /// Returns whether the node must mine a vote: to meet the bound that it waits for, or rarely to lower its reference rate.
    pub(super) fn needs_anchor(&self) -> bool {
        let (tip, interval) = (self.tree.tip(), self.timing.anchor_interval);
        let is_overdue = |interval| self.vote_bound.is_anchor_overdue(tip, interval);
        // `anchor_interval` would delay a join by 10 minutes on `k51`.
        let is_first_anchor = self.finality.height == 0 && !tip.bound.has_anchor();
        match self.get_vote_requirement() > VoteRequirement::None {
            true => is_overdue(if is_first_anchor { interval.min(self.timing.delay_bound) } else { interval }),
            false => {
                is_overdue(interval * DECAY_ANCHOR_FACTOR) && self.vote_basis.decay_height < self.vote_basis.height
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
