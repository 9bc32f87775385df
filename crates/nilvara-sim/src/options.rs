//! The inputs of one run.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
pub use nilvara_consensus::Variant;
use nilvara_types::{FinalityLevel, Parameters, Profile};

use crate::{
    AttackerFactory, Fault, ScheduledFault,
    attack::{AttackEngine, AttackKind, AttackOptions, check_key_count, create_stolen_keys_factory},
};

pub const MAX_NODE_COUNT: usize = 5_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum NetworkModel {
    /// Each message takes the fastest path, or a chosen delay. Nothing competes for bandwidth.
    Messages,
    /// The node's own gossip, block relay and sync, over links with limited bandwidth and loss.
    Links,
}

impl NetworkModel {
    pub fn get_default_tick(self) -> Duration {
        if self == Self::Links { nilvara_network::POLL_INTERVAL } else { Duration::from_millis(25) }
    }
}

/// Who sets the delay of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DelayMode {
    /// The attacker chooses each delay up to the delay bound, and its own links have none.
    Chosen,
    /// The network model sets all delays, also those of the attacker.
    Ordinary,
    /// Each honest delay is uniform up to the delay bound.
    Random,
    /// Each honest delay equals the delay bound.
    Maximal,
}

/// Which blocks the checker treats as confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ConfirmationRule {
    /// The node's own rule: a final block whose vote_risk the node has established.
    Margin,
    /// The published A_k rule, as a baseline: a block of the best chain is decided once it has k votes.
    Ak,
}

const VARIANTS: [(&str, Variant); 7] = [
    ("drawn-leaders", Variant::DrawnLeaders),
    ("ticket-ranks", Variant::TicketRanks),
    ("early-mining", Variant::EarlyMining),
    ("no-backoff", Variant::NoBackoff),
    ("no-vote-expiry", Variant::NoVoteExpiry),
    ("no-echoes", Variant::NoEchoes),
    ("no-vote-bound", Variant::NoVoteBound),
];

pub fn parse_variant(text: &str) -> Result<Variant> {
    let variant = VARIANTS.iter().find(|(name, _)| *name == text).map(|(_, variant)| *variant);
    variant.with_context(|| format!("expected one of {}", VARIANTS.map(|(name, _)| name).join(", ")))
}

#[derive(Clone)]
pub struct AttackerOptions {
    /// The attacker's share of the puzzle rate and of the founding weight.
    pub share: f64,
    pub factory: AttackerFactory,
}

impl AttackerOptions {
    pub fn new(attack: AttackKind, share: f64) -> Self {
        let factory: AttackerFactory = Arc::new(move |setup, now, _| {
            let engine = AttackEngine::new(
                setup,
                now,
                AttackOptions { attack, account: None, chunk_delays: Default::default() },
            );
            Box::new(engine.expect("the genesis and the disk are valid"))
        });
        Self { share, factory }
    }

    /// Returns an attacker that also holds the key of every signer except node 0.
    pub fn with_stolen_keys(attack: AttackKind, share: f64) -> Result<Self> {
        Ok(Self { share, factory: create_stolen_keys_factory(attack)? })
    }
}

#[derive(Clone)]
pub struct SimulationOptions {
    pub parameters: Parameters,
    /// Includes the attacker, which has the last index.
    pub node_count: usize,
    /// Further vertices of the gossip graph, which only forward messages.
    pub relay_count: u16,
    /// This many honest nodes, from index 0, have no founding weight.
    pub non_founder_count: usize,
    /// The run ends once every running honest node has this many final blocks.
    pub block_count: u64,
    /// The run also ends at this simulated time.
    pub max_duration: Duration,
    /// The run also ends once a node has finalized nothing for this long since the last scheduled fault.
    pub stall_timeout: Duration,
    pub seed: u64,
    pub attacker: Option<AttackerOptions>,
    /// The attacker divides its puzzle rate and founding weight equally among this many keys.
    pub attacker_key_count: usize,
    pub network: NetworkModel,
    pub delay_mode: DelayMode,
    /// Transfers per second.
    pub transfer_rate: u32,
    /// Of each node, each way, in Mbit/s.
    pub bandwidth: u32,
    pub faults: Vec<ScheduledFault>,
    /// Repeats `faults` with this period.
    pub fault_period: Option<Duration>,
    /// Nodes receive their inputs in batches, at multiples of this time.
    pub tick: Duration,
    /// A changed or removed rule, at every node.
    pub variant: Option<Variant>,
    pub finality_level: FinalityLevel,
    pub rule: ConfirmationRule,
}

impl SimulationOptions {
    /// A vote's work is 1, so that it costs one hash. That work is too small for a retarget step.
    pub fn new(profile: Profile, node_count: usize, block_count: u64, seed: u64) -> Self {
        Self {
            parameters: Parameters { initial_vote_work: 1, ..profile.to_parameters() },
            node_count,
            relay_count: 0,
            non_founder_count: 0,
            block_count,
            max_duration: Duration::MAX,
            stall_timeout: Duration::from_secs(900),
            seed,
            attacker: None,
            attacker_key_count: 1,
            network: NetworkModel::Messages,
            delay_mode: DelayMode::Chosen,
            transfer_rate: 4_000,
            bandwidth: 1_000,
            faults: Vec::new(),
            fault_period: None,
            tick: NetworkModel::Messages.get_default_tick(),
            variant: None,
            finality_level: FinalityLevel::default(),
            rule: ConfirmationRule::Margin,
        }
    }

    pub fn count_honest_nodes(&self) -> usize {
        self.node_count - usize::from(self.attacker.is_some())
    }

    pub(crate) fn get_delay_bound(&self) -> Duration {
        Duration::from_millis(self.parameters.delay_bound_ms)
    }

    pub(crate) fn check_ranges(&self) -> Result<()> {
        let Self { node_count, tick, .. } = *self;
        ensure!((1..=MAX_NODE_COUNT).contains(&node_count), "--nodes is {node_count}, expected 1 to {MAX_NODE_COUNT}");
        ensure!(self.block_count > 0, "--blocks is 0, expected at least 1");
        ensure!(self.bandwidth > 0, "--bandwidth is 0, expected at least 1");
        if let Some(AttackerOptions { share, .. }) = self.attacker {
            ensure!(share > 0.0 && share < 1.0, "--attacker-share is {share}, expected more than 0 and less than 1");
            ensure!(node_count > 1, "--nodes is 1, which leaves no honest node beside the attacker");
        }
        let (non_founder_count, honest_count) = (self.non_founder_count, self.count_honest_nodes());
        ensure!(
            non_founder_count < honest_count,
            "--non-founders is {non_founder_count}, expected under {honest_count}"
        );
        check_key_count(self.attacker_key_count)?;
        nilvara_risk::check_parameters(&self.parameters)?;
        let work = self.parameters.initial_vote_work;
        ensure!(work <= 4_096, "initial_vote_work is {work}, expected at most 4096, since every attempt is hashed");
        let tick_range = Duration::from_millis(1)..=self.get_delay_bound() / 4;
        ensure!(tick_range.contains(&tick), "--tick is {tick:?}, expected 1ms to a quarter of the delay bound");
        let has_links = self.network == NetworkModel::Links;
        ensure!(!has_links || self.delay_mode == DelayMode::Ordinary, "--network links needs --delays ordinary");
        Fault::Load(self.transfer_rate).check_ranges(0)?;
        for ScheduledFault { time, fault } in &self.faults {
            fault.check_ranges(self.count_honest_nodes())?;
            match fault {
                Fault::Bandwidth(..) | Fault::Loss(..) => {
                    ensure!(has_links, "the faults bandwidth and loss need --network links")
                }
                Fault::DropAttestations(_) => {
                    ensure!(!has_links, "the faults drop-attestations and drop-commits need --network messages")
                }
                _ => {}
            }
            if let Some(period) = self.fault_period {
                ensure!(tick.max(*time) < period, "--fault-period is {period:?}, expected over {:?}", tick.max(*time));
            }
        }
        Ok(())
    }
}
