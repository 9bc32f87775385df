//! Every timeout of the protocol, derived from `T` and `Δ`.

use std::time::Duration;

use nilvara_risk::MIN_WAITING_SHARE;
use nilvara_types::Parameters;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    /// `Δ`.
    pub delay_bound: Duration,
    /// The lowest message delay that the view timeouts allow for (rule L2).
    pub min_view_delay: Duration,
    /// How long a signer counts as lagging after it has said so.
    pub lag_timeout: Duration,
    /// A longer height counts toward backoff. A height has three message delays, or two with pipelined votes.
    pub slow_height_duration: Duration,
    /// The lowest message delay that they allow for while the payload of a better block is being fetched.
    pub payload_delay: Duration,
    /// A leader replaces a block with transactions that has had no certificate for this long (rule L3). Delays within the
    /// bound yield one within `3Δ`.
    pub replacement_timeout: Duration,
    /// After a height this long, a leader omits the late votes around it (rule C7).
    pub vote_omission_timeout: Duration,
    /// After a height this long, a signer delays the blocks that include them.
    pub vote_expiry_timeout: Duration,
    /// That delay, within which the block of another leader is prepared.
    pub expired_block_delay: Duration,
    /// A smaller change between the two clocks is an error of reading them.
    pub min_clock_step: Duration,
    /// A node follows a forward step of over `Δ` only after this time (rule T5). Peers hold a signed reading until the next
    /// heartbeat arrives, so the errors of clocks that are wrong in turn would otherwise add up.
    pub forward_step_delay: Duration,
    pub heartbeat_interval: Duration,
    /// The shortest time between two heartbeats of one signer.
    pub min_heartbeat_interval: Duration,
    /// The time after its first request at which a restarted node accepts fewer reports (rule R2). Every timely report has
    /// arrived by then: it takes a round trip and at most `min_heartbeat_interval`.
    pub report_timeout: Duration,
    /// After a height has been started for this long, signers waive their commit there (rule R3). An honest leader's block
    /// is prepared by then.
    pub waiver_timeout: Duration,
    /// An older report request may be a replay.
    pub max_request_age: Duration,
    /// The time between two report requests grows from `Δ` to this.
    pub max_request_interval: Duration,
    /// The time without a new tip after which a node asks a peer for what it lacks (rule L6).
    pub repair_timeout: Duration,
    /// The time without a new final block after which the status gives a reason.
    pub withheld_timeout: Duration,
    /// The time without an anchor after which a node mines one. That earns less weight than makes it wait (section V).
    pub anchor_interval: Duration,
    /// The longest time between two polls of a running engine.
    pub poll_interval: Duration,
}

/// Returns how long a node may go without a new final block before it reports a `withheld_reason`.
pub fn compute_withheld_timeout(parameters: &Parameters) -> Duration {
    Timing::new(parameters).withheld_timeout
}

impl Timing {
    pub fn new(parameters: &Parameters) -> Self {
        let delay_bound = Duration::from_millis(parameters.delay_bound_ms);
        let block_interval = Duration::from_millis(parameters.block_interval_ms);
        let stall_timeout = (10 * delay_bound).max(8 * block_interval);
        Self {
            delay_bound,
            min_view_delay: delay_bound / 10,
            lag_timeout: stall_timeout,
            slow_height_duration: delay_bound * (4 - u32::from(parameters.has_pipelined_votes())) / 2
                + 2 * block_interval,
            payload_delay: (block_interval / 4).clamp(delay_bound / 4, delay_bound),
            replacement_timeout: 4 * delay_bound,
            vote_omission_timeout: stall_timeout,
            vote_expiry_timeout: stall_timeout + 2 * delay_bound,
            expired_block_delay: 6 * delay_bound,
            min_clock_step: (delay_bound / 32).max(Duration::from_millis(10)),
            forward_step_delay: 3 * delay_bound,
            heartbeat_interval: 2 * delay_bound,
            min_heartbeat_interval: delay_bound / 2,
            report_timeout: delay_bound * 5 / 2,
            waiver_timeout: 3 * delay_bound,
            max_request_age: 5 * delay_bound,
            max_request_interval: 16 * delay_bound,
            repair_timeout: delay_bound + 2 * block_interval,
            withheld_timeout: 3 * (delay_bound + block_interval),
            anchor_interval: block_interval.div_f64(MIN_WAITING_SHARE) / parameters.votes_per_block,
            poll_interval: delay_bound / 8,
        }
    }
}
