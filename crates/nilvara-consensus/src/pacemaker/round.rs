//! The ranks and timeouts of one height (rules L2, L3 and L5).

use std::time::Duration;

use foldhash::HashMap;
use nilvara_types::PublicKey;

use crate::timing::Timing;

/// Worse ranks propose no transactions (rule L3).
pub const MAX_PAYLOAD_RANK: usize = 2;

/// The attempt to prepare one height.
pub struct Round {
    pub position: (u64, u64),
    pub start_time: Duration,
    pub is_in_backoff: bool,
    /// Each possible leader with its rank, best first. Ranks ascend, and may repeat.
    leaders: Vec<(PublicKey, usize)>,
    /// The ranks of the leaders that were expected to propose at `start_time` (rule L2).
    frozen_ranks: HashMap<PublicKey, usize>,
    timing: Timing,
}

impl Round {
    /// A key of `order` for which `is_expected` is false keeps its index in the order, but delays nobody. So nodes that
    /// disagree on `is_expected` still agree on the best block.
    pub(crate) fn new(
        timing: Timing,
        position: (u64, u64),
        start_time: Duration,
        is_in_backoff: bool,
        order: &[PublicKey],
        is_expected: impl Fn(&PublicKey) -> bool,
    ) -> Self {
        let frozen_ranks = order.iter().copied().filter(is_expected).zip(0..).collect();
        let leaders = Vec::new();
        let mut round = Self { position, start_time, is_in_backoff, leaders, frozen_ranks, timing };
        round.set_order(order);
        round
    }

    pub(crate) fn set_order(&mut self, order: &[PublicKey]) {
        let mut rank = self.frozen_ranks.len();
        let ranked = order.iter().rev().map(|key| {
            rank = self.frozen_ranks.get(key).map_or(rank, |frozen_rank| rank.min(*frozen_rank));
            (*key, rank)
        });
        self.leaders = ranked.collect();
        self.leaders.reverse();
    }

    /// Returns each possible leader with its rank, best first.
    pub fn leaders(&self) -> &[(PublicKey, usize)] {
        &self.leaders
    }

    /// Returns the time from which a block of `rank` is prepared (rules L2, L3 and L5).
    /// `is_payload_pending` tells whether the payload of a better block is being fetched.
    pub fn get_due_time(&self, rank: usize, is_payload_pending: bool) -> Duration {
        if self.is_in_backoff {
            let step_count = if rank == 0 { 0.0 } else { (2.0 + rank as f64).log(3.0) };
            return self.start_time + self.timing.backoff_step.mul_f64(step_count);
        }
        let wait = match rank {
            0 => Duration::ZERO,
            1..=MAX_PAYLOAD_RANK => self.timing.payload_timeout * u32::from(is_payload_pending),
            _ => self.timing.delay_bound,
        };
        self.start_time + self.timing.rank_step.mul_f64((1.0 + rank as f64).log2()) + wait
    }

    /// Returns the time from which a block with `due_time` is proposed, relayed and fetched (rule L5).
    pub(crate) fn get_spread_time(&self, due_time: Duration) -> Duration {
        self.start_time.max(due_time.saturating_sub(self.timing.delay_bound * u32::from(self.is_in_backoff)))
    }
}
