//! The ranks and the view timeouts of one height (rules L2 and L3). See `journal/view-timeouts.md`.

use std::time::Duration;

use foldhash::HashSet;
use nilvara_types::{Hash, PublicKey};

use crate::timing::Timing;

/// While a better payload is pending, worse ranks propose no transactions (rule L3).
pub const MAX_PAYLOAD_RANK: usize = 2;
/// Replaces [`MAX_PAYLOAD_RANK`] otherwise. The better leaders have then failed, and their payloads are not too slow.
const MAX_SUBSTITUTE_RANK: usize = 4;

/// Returns whether a leader of `rank` proposes transactions.
pub(crate) fn is_payload_rank(rank: usize, is_payload_pending: bool) -> bool {
    rank <= if is_payload_pending { MAX_PAYLOAD_RANK } else { MAX_SUBSTITUTE_RANK }
}

/// The view timeout in message delays. Nodes start a height within one delay of each other, and a block takes another.
const VIEW_TIMEOUT_FACTOR: f64 = 2.5;

/// The attempt to prepare one height.
pub struct Round {
    pub position: (u64, u64),
    pub start_time: Duration,
    pub is_in_backoff: bool,
    /// The message delay `d` that the timeouts allow for.
    pub delay: Duration,
    /// The delay that the heartbeats show, without the minimum of the timeouts.
    pub(crate) transit_time: Duration,
    /// The `ledger_time` with which this node became due. Its own build raises the pacemaker's, and must not postpone its rank.
    pub(crate) proposal_ledger_time: Option<Duration>,
    /// Each possible leader with its rank, best first. Ranks ascend, and may repeat.
    leaders: Vec<(PublicKey, usize)>,
    /// The leaders that were expected to propose at `start_time`.
    expected_leaders: HashSet<PublicKey>,
    /// The first block that has been this node's candidate, and the end of its switch timeout.
    first_candidate: Option<(Hash, Duration)>,
    timing: Timing,
}

impl Round {
    /// The round has no leaders until [`Self::set_order`].
    pub(super) fn new(
        timing: Timing,
        position: (u64, u64),
        start_time: Duration,
        is_in_backoff: bool,
        measured_delay: Duration,
        expected_leaders: HashSet<PublicKey>,
    ) -> Self {
        let min_delay = if is_in_backoff { timing.delay_bound } else { timing.min_view_delay };
        let delay = measured_delay.clamp(min_delay, timing.delay_bound);
        Self {
            position,
            start_time,
            is_in_backoff,
            delay,
            transit_time: Duration::ZERO,
            proposal_ledger_time: None,
            leaders: Vec::new(),
            expected_leaders,
            first_candidate: None,
            timing,
        }
    }

    /// A leader that is not expected keeps its index in `order`, but delays nobody. So nodes that expect different
    /// leaders still agree on the best block.
    pub(super) fn set_order(&mut self, order: Vec<PublicKey>) {
        let mut expected_count = 0;
        let rank_leader = |key| {
            let rank = expected_count;
            expected_count += usize::from(self.expected_leaders.contains(&key));
            (key, rank)
        };
        self.leaders = order.into_iter().map(rank_leader).collect();
    }

    /// Returns each possible leader with its rank, best first.
    pub fn leaders(&self) -> &[(PublicKey, usize)] {
        &self.leaders
    }

    /// Returns the delay that the timeouts of `rank` allow for. A block without transactions, or one that displaces a
    /// payload in transit, waits longer.
    fn get_rank_delay(&self, rank: usize, is_payload_pending: bool) -> Duration {
        let payload_delay = self.timing.payload_delay * u32::from(is_payload_pending);
        let empty_block_delay = self.timing.delay_bound / 4 * u32::from(!is_payload_rank(rank, is_payload_pending));
        (payload_delay + empty_block_delay).clamp(self.delay, self.timing.delay_bound)
    }

    /// Returns the time from which a block of `rank` is prepared. `is_payload_pending` tells whether the payload of a
    /// better block is being fetched.
    pub fn get_due_time(&self, rank: usize, is_payload_pending: bool) -> Duration {
        let timeout_count = if rank == 0 { 0.0 } else { (2.0 + rank as f64).log(3.0) };
        self.start_time + self.get_rank_delay(rank, is_payload_pending).mul_f64(VIEW_TIMEOUT_FACTOR * timeout_count)
    }

    /// Returns the end of the switch timeout, which the first candidate starts.
    pub(crate) fn record_candidate(&mut self, now: Duration, hash: Hash) -> Duration {
        self.first_candidate.get_or_insert((hash, now + self.delay * 2)).1
    }

    /// Returns the time from which the block `hash` may replace the first candidate. A signer that prepares two blocks
    /// commits neither, so it first waits for the certificate of the one that it has prepared.
    pub(crate) fn get_switch_time(&self, hash: Hash) -> Duration {
        let rival = self.first_candidate.filter(|(other, _)| *other != hash);
        rival.map_or(Duration::ZERO, |(_, end_time)| end_time)
    }

    /// Returns how much longer than an empty block a payload may take to a signer, without the time for ledgers.
    pub(crate) fn get_fetch_allowance(&self) -> Duration {
        2 * (self.get_rank_delay(0, true) - self.delay)
    }

    /// Returns the time by which the header of a block of `rank` must arrive for an approval (rule L7), without the time for
    /// ledgers.
    pub fn get_approval_deadline(&self, rank: usize, is_payload_pending: bool) -> Duration {
        self.get_proposal_time(rank, is_payload_pending) + 2 * self.get_rank_delay(rank, is_payload_pending)
    }

    /// Returns the time since which a signer must have held a transaction to complain that a block omits it (rule L7).
    pub fn get_inclusion_time(&self) -> Duration {
        self.start_time.saturating_sub(2 * self.delay)
    }

    /// Returns the time from which a block of `rank` is proposed, relayed and fetched: one delay before it is due.
    pub fn get_proposal_time(&self, rank: usize, is_payload_pending: bool) -> Duration {
        let due_time = self.get_due_time(rank, is_payload_pending);
        self.start_time.max(due_time.saturating_sub(self.get_rank_delay(rank, is_payload_pending)))
    }
}
