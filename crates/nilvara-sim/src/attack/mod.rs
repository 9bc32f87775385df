//! Misbehaving nodes for the simulator and for devnets. `docs/attacks.md` describes each strategy.

mod chunk_delays;
mod delays;
mod engine;
pub mod liveness;
mod participant;
mod payloads;
mod proposals;
mod stolen_keys;
mod strategies;

use std::{fmt, str::FromStr, sync::Arc};

pub use chunk_delays::ChunkDelays;
pub(crate) use chunk_delays::find_first_chunk_block;
pub use engine::AttackEngine;
use nilvara_network::{Action, ActionHook, Frame, SyncFrame};
use nilvara_types::{ParseError, PublicKey, SecretKey};
pub use payloads::{AttackerAccount, COLD_TRANSFER_COUNT};
pub(crate) use stolen_keys::create_stolen_keys_factory;

/// Enough to hold several leading ranks of one height.
pub const DEFAULT_KEY_COUNT: usize = 16;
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

impl AttackOptions {
    /// Returns the hook that edits the frames of a real process. `equivocate` answers no sync request, because the blocks
    /// that it has stored from one side of a partition would halt the other.
    pub fn create_action_hook(&self) -> ActionHook {
        let (mut delay_chunks, attack) = (self.chunk_delays.create_action_hook(), self.attack);
        Box::new(move |actions| {
            delay_chunks(actions);
            if attack == AttackKind::Equivocate {
                actions.retain(|action| !matches!(action, Action::Send(_, Frame::Sync(SyncFrame::Response(..)))));
            }
        })
    }
}
