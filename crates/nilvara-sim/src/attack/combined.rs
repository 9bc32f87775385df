//! Runs several strategies on one set of hidden votes, blocks and signatures.
//!
//! One strategy at a time mines, proposes and chooses delays. Whichever it is, the certificates of `bounce` stay in use,
//! and in some periods every own block has the omissions of `censor`.

use std::{sync::Arc, time::Duration};

use nilvara_types::{ConsensusMessage, PeerId};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{
    AttackKind::{self, *},
    AttackerAccount, Delivery, Strategy, bounce, create_strategy,
    participant::Participant,
};

const COMPONENTS: [AttackKind; 8] = [Bounce, Silent, PrivateFork, Withhold, Balance, Equivocate, Censor, ColdBlock];
/// In [`Schedule::Adaptive`], a strategy other than `withhold` runs for at least this many delay bounds.
const MIN_PERIOD_FACTOR: u32 = 10;
/// In [`Schedule::Random`], a strategy runs for up to this many delay bounds.
const MAX_PERIOD_FACTOR: u32 = 20;
/// Finality counts as stalled after this many delay bounds without a new final block.
const STALL_FACTOR: u32 = 2;

#[derive(Clone, Copy)]
pub enum Schedule {
    /// Withholds until the burst, bounces through the resulting stall, censors the backlog, and then equivocates.
    /// Equivocates in a partition, and bounces from its healing on.
    Adaptive,
    /// Draws each strategy and its duration, to reach sequences that nobody has designed.
    Random,
}

pub struct CombinedStrategy {
    schedule: Schedule,
    bounce: bounce::Bounce,
    /// The other components.
    strategies: Vec<(AttackKind, Box<dyn Strategy>)>,
    active_attack: AttackKind,
    period_end: Duration,
    /// The final height, and since when.
    progress: (u64, Duration),
    sends_heartbeats: bool,
    random: ChaCha8Rng,
}

impl CombinedStrategy {
    pub fn new(schedule: Schedule, participant: &Participant, account: &Option<Arc<AttackerAccount>>) -> Self {
        let attacks = COMPONENTS.into_iter().filter(|attack| *attack != Bounce);
        Self {
            schedule,
            bounce: Default::default(),
            strategies: attacks.map(|attack| (attack, create_strategy(attack, participant, account))).collect(),
            active_attack: Withhold,
            period_end: Duration::ZERO,
            progress: Default::default(),
            sends_heartbeats: false,
            random: ChaCha8Rng::from_seed(participant.tree().base().hash().0),
        }
    }

    fn find_active_index(&self) -> Option<usize> {
        self.strategies.iter().position(|(attack, _)| *attack == self.active_attack)
    }

    /// Returns the next strategy and its duration in delay bounds, or `None` if the active one continues.
    fn select_attack(&mut self, participant: &Participant, has_released_burst: bool) -> Option<(AttackKind, u32)> {
        let now = participant.now.monotonic;
        if let Schedule::Random = self.schedule {
            return (now >= self.period_end).then(|| {
                let attack = COMPONENTS[self.random.random_range(0..COMPONENTS.len())];
                (attack, self.random.random_range(1..=MAX_PERIOD_FACTOR))
            });
        }
        let is_stalled = now >= self.progress.1 + STALL_FACTOR * participant.delay_bound();
        match self.active_attack {
            Equivocate if participant.triggers.is_partitioned => None,
            // A balanced fork is indistinguishable from a partition.
            Withhold | Censor if participant.triggers.is_partitioned => Some((Equivocate, 0)),
            Withhold => has_released_burst.then_some((Bounce, MIN_PERIOD_FACTOR)),
            Equivocate if is_stalled => Some((Bounce, MIN_PERIOD_FACTOR)),
            _ if now < self.period_end => None,
            Bounce => (!is_stalled).then_some((Censor, MIN_PERIOD_FACTOR)),
            Censor => (!is_stalled).then_some((Equivocate, MIN_PERIOD_FACTOR)),
            _ => Some((Withhold, 0)),
        }
    }
}

impl Strategy for CombinedStrategy {
    fn observe_message(&mut self, participant: &Participant, source: PeerId, message: &ConsensusMessage) {
        self.bounce.observe_message(participant, source, message);
        if let Some(index) = self.find_active_index() {
            self.strategies[index].1.observe_message(participant, source, message);
        }
    }

    fn run_step(&mut self, participant: &mut Participant) {
        let (now, final_height) = (participant.now.monotonic, participant.tree().final_block().height());
        if self.progress.0 != final_height {
            self.progress = (final_height, now);
        }
        let burst_count = participant.counters.get("vote_bursts").copied();
        match self.find_active_index() {
            Some(index) => {
                self.strategies[index].1.run_step(participant);
                self.bounce.prune_tallies(participant);
                self.bounce.release_signatures(participant);
            }
            None => self.bounce.run_step(participant),
        }
        let has_released_burst = participant.counters.get("vote_bursts").copied() != burst_count;
        if let Some((attack, period_factor)) = self.select_attack(participant, has_released_burst) {
            (self.active_attack, self.period_end) = (attack, now + period_factor * participant.delay_bound());
            (participant.censors_all_blocks, self.sends_heartbeats) = self.random.random();
            participant.add_count("strategy_changes", 1);
            tracing::info!(%attack, ?now, final_height, "changed the strategy");
        }
    }

    fn is_delayed(&self, delivery: Delivery) -> bool {
        match self.find_active_index() {
            Some(index) => self.strategies[index].1.is_delayed(delivery),
            None => self.bounce.is_delayed(delivery),
        }
    }

    fn sends_heartbeats(&self) -> bool {
        self.sends_heartbeats || self.active_attack == Equivocate
    }
}
