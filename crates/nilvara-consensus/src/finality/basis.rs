//! The durable inputs of the vote bound (section V). Stolen keys can commit any block, so a commit can only make them stricter.

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_risk::{RATE_HEADROOM, compute_min_hash_rate};
use nilvara_types::{FinalityLevel, HashRate, ParameterProposal};

use super::vote_bound::VoteRequirement;
use crate::EngineSetup;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct VoteBasis {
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
        let stored = setup.signing_state.as_deref().and_then(|bytes| crate::consensus::split_vote_basis(bytes).0);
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
    pub fn accept_hash_rate(&mut self, height: u64, rate: HashRate) {
        if height >= self.rate_height {
            (self.rate_height, self.hash_rate) = (height, rate);
        }
    }

    /// A stronger requirement needs no final block.
    pub fn raise_requirement(&mut self, requirement: VoteRequirement) {
        self.requirement = self.requirement.max(requirement);
    }

    /// Returns the lowest reference hash rate that agrees with the accepted one, within the headroom of the vote bound.
    pub fn get_min_hash_rate(&self) -> HashRate {
        HashRate::from_attempts_per_second(self.hash_rate.to_attempts_per_second() / RATE_HEADROOM)
    }

    /// Records the bound of the final blocks up to `height`, and returns whether no earlier bound covers it.
    pub fn lower_risk(&mut self, height: u64, vote_risk: f64) -> bool {
        let is_new = !self.lowered_risks.iter().any(|other| other.0 >= height && other.1 <= vote_risk);
        if is_new {
            self.lowered_risks.retain(|other| other.0 > height || other.1 < vote_risk);
            self.lowered_risks.push((height, vote_risk));
        }
        is_new
    }
}
