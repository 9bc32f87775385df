//! Strategies that each aim at one liveness rule, for the simulator only. See `journal/liveness-check.md`.

mod block_flood;
mod blocks;
mod incumbent;
mod key_placement;
mod leader_suppression;
mod quorum_race;
mod ranks;
mod reports;
mod seed_grinding;
mod vote_expiry;
mod vote_splitting;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use nilvara_consensus::{ConsensusStatus, Effect, Engine, Input, Keyring, Now};
use nilvara_types::Hash;

use self::incumbent::{Abuse, Incumbent};
use super::{AttackEngine, ChunkDelays, engine::Strategy};
use crate::{Attacker, AttackerFactory, AttackerOptions, Conditions, Delivery};

/// Returns whether a message takes `Δ` instead of no time. `None` leaves it to the strategy's policy.
type DelayRule = Box<dyn Fn(&Delivery) -> Option<bool> + Send>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LivenessAttack {
    KeyPlacement,
    ReportReordering,
    RequestFlood,
    NonceCopy,
    RequestReplay,
    SeedGrinding,
    PayloadShrinking,
    ForcedBackoff,
    VoteSplitting,
    VoteStarvation,
    PartialExpiry,
    VoteOmission,
    FutureTimestamps,
    ExpiryCancellation,
    BlockFlood,
    QuorumRace,
    LeaderSuppression,
    DelayingIncumbent,
    CensoringIncumbent,
    VoteOmittingIncumbent,
}

impl LivenessAttack {
    fn create_strategy(self) -> (Box<dyn Strategy>, DelayRule) {
        let mut delay_rule: DelayRule = match self {
            Self::ReportReordering => Box::new(reports::delay_reports),
            Self::RequestFlood | Self::NonceCopy | Self::RequestReplay => Box::new(reports::delay_requests),
            Self::CensoringIncumbent | Self::VoteOmittingIncumbent => Box::new(incumbent::delay_votes_and_blocks),
            _ => Box::new(|_| None),
        };
        let strategy: Box<dyn Strategy> = match self {
            Self::KeyPlacement => Box::<key_placement::KeyPlacement>::default(),
            Self::ReportReordering => Box::<reports::ReportReordering>::default(),
            Self::RequestFlood => Box::<reports::RequestFlood>::default(),
            Self::NonceCopy => Box::<reports::NonceCopy>::default(),
            Self::PayloadShrinking => Box::<ranks::PayloadShrinking>::default(),
            Self::RequestReplay => Box::<reports::RequestReplay>::default(),
            Self::SeedGrinding => Box::new(seed_grinding::SeedGrinding),
            Self::ForcedBackoff => Box::new(ranks::ForcedBackoff),
            Self::VoteSplitting | Self::VoteStarvation => {
                let strategy = vote_splitting::VoteSplitting::new(self == Self::VoteSplitting);
                delay_rule = strategy.create_delay_rule();
                Box::new(strategy)
            }
            Self::PartialExpiry => Box::<vote_expiry::PartialExpiry>::default(),
            Self::FutureTimestamps => Box::<vote_expiry::FutureTimestamps>::default(),
            Self::LeaderSuppression => Box::<leader_suppression::LeaderSuppression>::default(),
            Self::QuorumRace => Box::new(quorum_race::QuorumRace),
            Self::DelayingIncumbent => Box::new(Incumbent::new(Abuse::Delay)),
            Self::CensoringIncumbent => Box::new(Incumbent::new(Abuse::Censorship)),
            Self::VoteOmittingIncumbent => Box::new(Incumbent::new(Abuse::VoteOmission)),
            Self::BlockFlood => Box::<block_flood::BlockFlood>::default(),
            Self::ExpiryCancellation => Box::<vote_expiry::ExpiryCancellation>::default(),
            Self::VoteOmission => Box::<vote_expiry::VoteOmission>::default(),
        };
        (strategy, delay_rule)
    }

    pub fn to_options(self, share: f64) -> AttackerOptions {
        let factory: AttackerFactory = Arc::new(move |setup, now, _| {
            let (strategy, delay_rule) = self.create_strategy();
            let engine = AttackEngine::from_strategy(setup, now, strategy, ChunkDelays::default());
            Box::new(DelayOverride { engine: engine.expect("the genesis and the disk are valid"), delay_rule })
        });
        AttackerOptions { share, factory }
    }
}

struct DelayOverride {
    engine: AttackEngine,
    delay_rule: DelayRule,
}

impl Engine for DelayOverride {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.engine.handle_input(now, input);
    }

    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        self.engine.poll_effects(now, effects)
    }

    fn get_status(&self, now: Now) -> ConsensusStatus {
        self.engine.get_status(now)
    }
}

impl Attacker for DelayOverride {
    fn choose_delay(&mut self, now: Now, delivery: Delivery) -> Duration {
        let policy_delay = self.engine.choose_delay(now, delivery);
        (self.delay_rule)(&delivery).map_or(policy_delay, |is_delayed| Duration::MAX * u32::from(is_delayed))
    }

    fn get_chunk_delay(&self, block: &Hash) -> Duration {
        self.engine.get_chunk_delay(block)
    }

    fn add_keyring(&mut self, keyring: Arc<dyn Keyring>) {
        self.engine.add_keyring(keyring);
    }

    fn observe_conditions(&mut self, now: Now, conditions: &Conditions) {
        self.engine.observe_conditions(now, conditions);
    }

    fn get_counters(&self) -> BTreeMap<&'static str, u64> {
        self.engine.get_counters()
    }
}
