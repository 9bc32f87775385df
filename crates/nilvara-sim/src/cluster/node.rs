//! One simulated machine, and the process that runs on it.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use foldhash::HashMap;
use nilvara_consensus::{
    ChainSnapshot, Consensus, ConsensusStatus, Effect, Engine, Finalization, Input, MiningJob, Now,
};
use nilvara_core::{
    Core,
    sync::{SyncEffect, SyncInput},
};
use nilvara_network::{Command, Frame};
use nilvara_types::{Block, ConsensusMessage, Hash, PeerId, PublicKey};
use rand::{Rng, RngExt};

use super::{links::PeerStack, sync::SyncWorker};
use crate::{Attacker, disk::Disk, workload::Mempool};

const START_WALL_MS: u64 = 1_800_000_000_000;

pub(super) enum NodeEngine {
    Honest(Box<Consensus>),
    Attacker(Box<dyn Attacker>),
}

impl NodeEngine {
    fn as_engine(&mut self) -> &mut dyn Engine {
        match self {
            Self::Honest(consensus) => &mut **consensus,
            Self::Attacker(attacker) => &mut **attacker,
        }
    }
}

impl Engine for NodeEngine {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.as_engine().handle_input(now, input);
    }

    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        self.as_engine().poll_effects(now, effects)
    }

    fn get_status(&self, now: Now) -> ConsensusStatus {
        match self {
            Self::Honest(consensus) => consensus.get_status(now),
            Self::Attacker(attacker) => attacker.get_status(now),
        }
    }
}

/// The completion of local work. A crash loses it.
pub(super) enum LocalEvent {
    Input(Input),
    Command(Command),
    SyncEffect(SyncEffect),
    SyncInput(SyncInput),
    /// A frame that the attacker has delayed.
    Frame(PeerId, Frame),
    PayloadChecked(Hash),
    /// The ledger thread processes this many transfers, and then the event occurs.
    LedgerTask(u32, Option<Box<LocalEvent>>),
    SigningStateWritten {
        signing_state: Vec<u8>,
        blocks: Vec<Arc<Block>>,
        messages: Vec<ConsensusMessage>,
    },
    BlocksWritten(Finalization),
    /// The vote bound of the final blocks up to this height is established.
    RiskLowered(u64),
    SnapshotWritten(ChainSnapshot),
}

/// The state that a crash loses.
#[derive(Default)]
pub(super) struct Process {
    pub core: Core<NodeEngine>,
    /// Present in the links model.
    pub stack: Option<Box<PeerStack>>,
    /// The blocks whose payload check has not ended.
    pub unchecked_blocks: HashMap<Hash, Arc<Block>>,
    pub mempool: Mempool,
    /// In the message model, the blocks that peers can request.
    pub served_blocks: HashMap<Hash, Arc<Block>>,
    pub job: Option<MiningJob>,
    pub poll_at: Duration,
    pub events: BTreeMap<Duration, Vec<LocalEvent>>,
    /// When the verification of the queued cold payloads ends.
    pub verifier_idle_at: Duration,
    /// When the queued [`LocalEvent::LedgerTask`]s end.
    pub ledger_idle_at: Duration,
    pub sync: Option<Box<SyncWorker>>,
}

impl Process {
    pub fn handle_input(&mut self, now: Now, input: Input) {
        self.core.handle_input(now, input);
        self.poll_at = now.monotonic;
    }

    pub fn schedule_event(&mut self, time: Duration, event: LocalEvent) {
        self.events.entry(time).or_default().push(event);
    }
}

pub(super) struct Node {
    pub key: PublicKey,
    /// Puzzle attempts per second.
    pub hash_rate: f64,
    /// Of [`crate::Fault::Miner`].
    pub extra_hash_rate: f64,
    /// The exponentially distributed distance to the next vote, in expected votes.
    pub mining_distance: f64,
    pub clock_offset_ms: i64,
    pub payload_delay: Duration,
    /// Of [`crate::Fault::LedgerTime`], per transfer.
    pub transfer_time: Duration,
    pub disk: Disk,
    pub backup: Disk,
    /// `None` while the node is down.
    pub process: Option<Process>,
}

/// Returns an exponentially distributed value with mean 1.
pub(crate) fn draw_exponential(random: &mut impl Rng) -> f64 {
    -libm::log(1.0 - random.random::<f64>())
}

impl Node {
    pub fn read_clocks(&self, monotonic: Duration) -> Now {
        let wall_ms = (START_WALL_MS + monotonic.as_millis() as u64).saturating_add_signed(self.clock_offset_ms);
        Now { monotonic, wall_ms }
    }

    pub fn get_attacker(&mut self) -> Option<&mut Box<dyn Attacker>> {
        match self.process.as_mut()?.core.engine_mut()? {
            NodeEngine::Honest(_) => None,
            NodeEngine::Attacker(attacker) => Some(attacker),
        }
    }

    /// Gives the engine the votes of the `tick` that ends at `now`.
    pub fn mine_votes(&mut self, now: Now, tick: Duration, random: &mut impl Rng) {
        let Some(process) = &mut self.process else { return };
        let Some(job) = process.job else { return };
        self.mining_distance -= (self.hash_rate + self.extra_hash_rate) * tick.as_secs_f64() / job.work as f64;
        while self.mining_distance < 0.0 {
            self.mining_distance += draw_exponential(random);
            let input = std::iter::repeat_with(|| random.random()).find_map(|salt| {
                let vote = job.list_attempts(self.key, now.wall_ms, salt).find(|vote| vote.meets_work(job.work));
                Some(Input::VoteMined(vote?, salt))
            });
            process.handle_input(now, input.expect("the salts are unlimited"));
        }
    }
}
