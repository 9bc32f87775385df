//! Misbehaving nodes for the simulator and for devnets. `docs/attacks.md` describes each strategy.

#[allow(dead_code)]
mod chunk_delays;
#[allow(dead_code)]
mod payloads;

use std::{fmt, str::FromStr, sync::Arc, time::Duration};

pub use chunk_delays::ChunkDelays;
pub(crate) use chunk_delays::find_first_chunk_block;
use nilvara_consensus::{Consensus, ConsensusStatus, Effect, Engine, EngineSetup, Input, Now, SetupError};
use nilvara_types::{ParseError, PublicKey, SecretKey};
pub use payloads::{AttackerAccount, COLD_TRANSFER_COUNT};

use crate::Attacker;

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
}

impl AttackKind {
    pub const ALL: [Self; 9] = [
        Self::Silent,
        Self::PrivateFork,
        Self::Withhold,
        Self::Balance,
        Self::Equivocate,
        Self::Bounce,
        Self::Censor,
        Self::ColdBlock,
        Self::Combined,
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

/// Follows the chain, and publishes nothing.
pub struct AttackEngine(Consensus);

impl AttackEngine {
    pub fn new(setup: EngineSetup, now: Now, options: AttackOptions) -> Result<Self, SetupError> {
        assert!(options.attack == AttackKind::Silent, "the attack {} is not ported yet", options.attack);
        Consensus::new(setup, now).map(Self)
    }
}

impl Engine for AttackEngine {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.0.handle_input(now, input);
    }

    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        let deadline = self.0.poll_effects(now, effects);
        effects.retain(|effect| {
            !matches!(
                effect,
                Effect::Mine(_)
                    | Effect::Broadcast { .. }
                    | Effect::Send { .. }
                    | Effect::Persist { .. }
                    | Effect::BuildPayload(_)
            )
        });
        deadline
    }

    fn get_status(&self, now: Now) -> ConsensusStatus {
        self.0.get_status(now)
    }
}

impl Attacker for AttackEngine {}
