//! What the simulator offers an attacker strategy beyond [`Engine`].
//!
//! The attacker is the last node, and `PeerId(i)` is node `i`. It is a peer of every honest node on every side of a
//! partition. Unless the delays are `ordinary`, it receives each honest message in the tick of its creation, and its
//! own messages take one tick.
//!
//! - `Effect::Send` reaches one node, whose relay then spreads the message like an honest one.
//! - `Effect::Broadcast` reaches all nodes if `source` is `None`, and is ignored otherwise.
//! - `PayloadContent::Given` omits every honest transfer, and its transactions are unseen by honest nodes.
//! - The payload of a block is withheld until the attacker emits `Effect::BlockProposed` for it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use nilvara_consensus::{Engine, EngineSetup, Keyring, Now};
use nilvara_types::{ConsensusMessage, Hash, PeerId, Phase, PublicKey};

/// One honest message on its way to one honest node.
#[derive(Clone, Copy, Debug)]
pub struct Delivery<'a> {
    pub message: &'a ConsensusMessage,
    pub sender: PeerId,
    pub recipient: PeerId,
    pub recipient_key: PublicKey,
    /// The delay of the network model.
    pub ordinary_delay: Duration,
}

/// The faults in effect.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Conditions {
    /// The side of each honest node. Empty without a partition.
    pub sides: Vec<usize>,
    /// Added to every honest link.
    pub extra_delay: Duration,
    /// The network loses the signatures of this phase and the later one.
    pub first_dropped_phase: Option<Phase>,
    /// A fault has set the bandwidth or the loss of a node.
    pub has_link_fault: bool,
}

impl Conditions {
    /// The attacker has no side, and reaches all.
    pub fn is_connected(&self, first_index: usize, second_index: usize) -> bool {
        self.sides.get(first_index).zip(self.sides.get(second_index)).is_none_or(|(first, second)| first == second)
    }

    pub fn is_faulty(&self) -> bool {
        !self.sides.is_empty()
            || !self.extra_delay.is_zero()
            || self.first_dropped_phase.is_some()
            || self.has_link_fault
    }
}

pub trait Attacker: Engine {
    /// Returns the delay of `delivery`, which the simulator limits so that validation ends within the delay bound. It
    /// is called before the attacker receives the message.
    fn choose_delay(&mut self, _now: Now, delivery: Delivery) -> Duration {
        delivery.ordinary_delay
    }

    /// Returns how long after its request one chunk of the payload of `block` is served. `Duration::MAX` means never.
    fn get_chunk_delay(&self, _block: &Hash) -> Duration {
        Duration::ZERO
    }

    /// Called once for each key beyond that of the setup, before any input.
    fn add_keyring(&mut self, _keyring: Arc<dyn Keyring>) {}

    /// Called at each change of `conditions`.
    fn observe_conditions(&mut self, _now: Now, _conditions: &Conditions) {}

    /// Returns the strategy's event counts, for the report.
    fn get_counters(&self) -> BTreeMap<&'static str, u64> {
        BTreeMap::new()
    }
}

/// Creates the attacker of one run from its setup, the start time and the run's seed.
pub type AttackerFactory = Arc<dyn Fn(EngineSetup, Now, u64) -> Box<dyn Attacker> + Send + Sync>;
