//! Strategies that each aim at one liveness rule, for the simulator only. See `journal/liveness-check.md`.

mod blocks;
mod key_placement;
mod ranks;
mod reports;
mod seed_grinding;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use nilvara_consensus::{ConsensusStatus, Effect, Engine, Input, Keyring, Now};
use nilvara_types::Hash;

use super::{AttackEngine, ChunkDelays, engine::Strategy};
use crate::{Attacker, AttackerFactory, AttackerOptions, Conditions, Delivery};

/// Returns whether a message takes `Δ` instead of no time. `None` leaves it to the strategy's policy.
type DelayRule = fn(&Delivery) -> Option<bool>;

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
}

impl LivenessAttack {
    fn create_strategy(self) -> Box<dyn Strategy> {
        match self {
            Self::KeyPlacement => Box::<key_placement::KeyPlacement>::default(),
            Self::ReportReordering => Box::<reports::ReportReordering>::default(),
            Self::RequestFlood => Box::<reports::RequestFlood>::default(),
            Self::NonceCopy => Box::<reports::NonceCopy>::default(),
            Self::PayloadShrinking => Box::<ranks::PayloadShrinking>::default(),
            Self::RequestReplay => Box::<reports::RequestReplay>::default(),
            Self::SeedGrinding => Box::new(seed_grinding::SeedGrinding),
            Self::ForcedBackoff => Box::new(ranks::ForcedBackoff),
        }
    }

    pub fn to_options(self, share: f64) -> AttackerOptions {
        let delay_rule: DelayRule = match self {
            Self::ReportReordering => reports::delay_reports,
            Self::RequestFlood | Self::NonceCopy | Self::RequestReplay => reports::delay_requests,
            _ => |_| None,
        };
        let factory: AttackerFactory = Arc::new(move |setup, now, _| {
            let engine = AttackEngine::from_strategy(setup, now, self.create_strategy(), ChunkDelays::default());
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
