//! Misbehaving nodes for the simulator and for devnets. `docs/attacks.md` describes each strategy.

mod balance;
mod bounce;
mod censor;
mod chunk_delays;
mod cold_block;
mod combined;
mod equivocate;
mod hoard;
mod old_certificate;
mod outrun;
mod participant;
#[cfg(test)]
mod pause_tests;
mod payloads;
mod preempt;
mod prepare_tallies;
mod private_fork;
mod refused_name;
mod skip_turns;
#[cfg(test)]
mod tests;
mod triggers;
#[cfg(test)]
mod weight_tests;
mod withhold;

use std::{collections::BTreeMap, fmt, str::FromStr, sync::Arc, time::Duration};

pub use chunk_delays::ChunkDelays;
use combined::{CombinedStrategy, Schedule};
use hoard::{Hoard, HoardPlan};
use nilvara_consensus::{ConsensusStatus, Effect, Engine, EngineSetup, Input, Keyring, Now, SetupError};
use nilvara_types::{ConsensusMessage, Hash, ParseError, PeerId, PublicKey, SecretKey};
use participant::Participant;
pub use payloads::{AttackerAccount, COLD_TRANSFER_COUNT};

use crate::{Attacker, Conditions, Delivery};

/// The longest time between two steps of a strategy.
const STEP_INTERVAL: Duration = Duration::from_millis(50);
/// Leaves room for 5,000 honest founders in a signer table.
const MAX_KEY_COUNT: usize = 5_000;

pub fn check_key_count(key_count: usize) -> anyhow::Result<()> {
    anyhow::ensure!(
        (1..=MAX_KEY_COUNT).contains(&key_count),
        "--attacker-keys is {key_count}, expected 1 to {MAX_KEY_COUNT}"
    );
    Ok(())
}

/// Returns the keys that an attacker process with `key_count` keys has in addition to its `node_key`.
pub fn derive_extra_keys(node_key: PublicKey, key_count: usize) -> impl Iterator<Item = SecretKey> {
    (1..key_count as u64).map(move |index| SecretKey::derive_insecure(&format!("attacker-{node_key}"), index))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AttackKind {
    Silent,
    PrivateFork,
    Withhold,
    Balance,
    Equivocate,
    Bounce,
    Censor,
    ColdBlock,
    Combined,
    Mixed,
    Hoard,
    Preempt,
    OldCertificate,
    SplitLock,
    Outrun,
    SkipTurns,
    RefusedName,
    DistantBlock,
}

impl AttackKind {
    pub const ALL: [Self; 18] = [
        Self::Silent,
        Self::PrivateFork,
        Self::Withhold,
        Self::Balance,
        Self::Equivocate,
        Self::Bounce,
        Self::Censor,
        Self::ColdBlock,
        Self::Combined,
        Self::Mixed,
        Self::Hoard,
        Self::Preempt,
        Self::OldCertificate,
        Self::SplitLock,
        Self::Outrun,
        Self::SkipTurns,
        Self::RefusedName,
        Self::DistantBlock,
    ];
}

impl fmt::Display for AttackKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Silent => "silent",
            Self::PrivateFork => "private-fork",
            Self::Withhold => "withhold",
            Self::Balance => "balance",
            Self::Equivocate => "equivocate",
            Self::Bounce => "bounce",
            Self::Censor => "censor",
            Self::ColdBlock => "cold-block",
            Self::Combined => "combined",
            Self::Mixed => "mixed",
            Self::Hoard => "hoard",
            Self::Preempt => "preempt",
            Self::OldCertificate => "old-certificate",
            Self::SplitLock => "split-lock",
            Self::Outrun => "outrun",
            Self::SkipTurns => "skip-turns",
            Self::RefusedName => "refused-name",
            Self::DistantBlock => "distant-block",
        })
    }
}

impl FromStr for AttackKind {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        Self::ALL.into_iter().find(|attack| attack.to_string() == text).ok_or_else(|| {
            let names = Self::ALL.map(|attack| attack.to_string()).join(", ");
            ParseError::new("attack", format!("{text:?}, expected one of {names}"))
        })
    }
}

#[derive(Clone)]
pub struct AttackOptions {
    pub attack: AttackKind,
    /// Signs the attacker's transfers. `None` yields placeholders, for a driver that only counts transactions.
    pub account: Option<Arc<AttackerAccount>>,
    /// Written by the engine, and read by the driver that serves payloads.
    pub chunk_delays: ChunkDelays,
}

trait Strategy: Send {
    fn observe_message(&mut self, _participant: &Participant, _source: PeerId, _message: &ConsensusMessage) {}

    fn run_step(&mut self, participant: &mut Participant);

    /// Returns whether an attacker that controls the network holds the honest message for `Δ`, or delivers it at once.
    fn is_delayed(&self, _delivery: Delivery) -> bool {
        true
    }

    /// Returns whether the attacker's weight should count as present in the honest delay monitors.
    fn sends_heartbeats(&self) -> bool {
        false
    }
}

struct Silent;

impl Strategy for Silent {
    fn run_step(&mut self, participant: &mut Participant) {
        participant.mine_on(participant.tree().tip().hash());
    }
}

fn create_strategy(
    attack: AttackKind,
    participant: &Participant,
    account: &Option<Arc<AttackerAccount>>,
) -> Box<dyn Strategy> {
    let payloads = payloads::PayloadSource::new(account.clone());
    match attack {
        AttackKind::Silent => Box::new(Silent),
        AttackKind::PrivateFork => Box::new(private_fork::PrivateFork::new(payloads)),
        AttackKind::Withhold => Box::<withhold::Withhold>::default(),
        AttackKind::Balance => Box::<balance::Balance>::default(),
        AttackKind::Equivocate => Box::new(equivocate::Equivocate::new(payloads)),
        AttackKind::Bounce => Box::<bounce::Bounce>::default(),
        AttackKind::OldCertificate => Box::<old_certificate::OldCertificate>::default(),
        AttackKind::SplitLock => Box::<old_certificate::SplitLock>::default(),
        AttackKind::Outrun => Box::<outrun::Outrun>::default(),
        AttackKind::SkipTurns => Box::<skip_turns::SkipTurns>::default(),
        AttackKind::RefusedName => Box::<refused_name::RefusedName>::default(),
        AttackKind::DistantBlock => Box::new(refused_name::RefusedName::with_few_holders()),
        AttackKind::Preempt => Box::<preempt::Preempt>::default(),
        AttackKind::Censor => Box::<censor::Censor>::default(),
        AttackKind::ColdBlock => Box::new(cold_block::ColdBlock::new(payloads)),
        AttackKind::Combined => Box::new(CombinedStrategy::new(Schedule::Adaptive, participant, account)),
        AttackKind::Mixed => Box::new(CombinedStrategy::new(Schedule::Random, participant, account)),
        AttackKind::Hoard => {
            Box::new(Hoard::new(HoardPlan::from_seed(participant.tree().base().hash()), participant, account))
        }
    }
}

/// Runs one strategy. It relays only the consensus messages that the strategy selects.
pub struct AttackEngine {
    participant: Participant,
    strategy: Box<dyn Strategy>,
}

impl AttackEngine {
    pub fn new(setup: EngineSetup, now: Now, options: AttackOptions) -> Result<Self, SetupError> {
        let mut participant = Participant::new(setup, now)?;
        participant.chunk_delays = options.chunk_delays;
        Ok(Self { strategy: create_strategy(options.attack, &participant, &options.account), participant })
    }
}

impl Engine for AttackEngine {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.participant.now = now;
        if let Input::Message { source, message } = &input {
            self.strategy.observe_message(&self.participant, *source, message);
        }
        self.participant.handle_input(input);
    }

    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        self.participant.now = now;
        let deadline = self.participant.update_view(self.strategy.sends_heartbeats());
        self.strategy.run_step(&mut self.participant);
        effects.append(&mut self.participant.effects);
        deadline.min(now.monotonic + STEP_INTERVAL)
    }

    fn get_status(&self, now: Now) -> ConsensusStatus {
        self.participant.consensus.get_status(now)
    }
}

impl Attacker for AttackEngine {
    fn get_counters(&self) -> BTreeMap<&'static str, u64> {
        self.participant.counters.clone()
    }

    fn add_keyring(&mut self, keyring: Arc<dyn Keyring>) {
        self.participant.keyrings.insert(keyring.public_key(), keyring);
    }

    fn get_chunk_delay(&self, block: &Hash) -> Duration {
        self.participant.chunk_delays.get_delay(block)
    }

    fn observe_conditions(&mut self, _now: Now, conditions: &Conditions) {
        self.participant.is_fault_active = conditions.is_faulty();
        self.participant.partition_sides.clone_from(&conditions.sides);
    }

    fn choose_delay(&mut self, _now: Now, delivery: Delivery) -> Duration {
        if self.strategy.is_delayed(delivery) { self.participant.delay_bound() } else { Duration::ZERO }
    }
}
