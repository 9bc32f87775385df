//! Which omissions cause the long hold-out.

use std::time::Duration;

use nilvara_types::Parameters;

/// The age class of the oldest vote, transaction or certificate that a block has space for but omits.
///
/// Honest nodes disagree on such an age by at most `2Δ`: `Δ` on the item's arrival and `Δ` on the block's. So a block
/// that is `Overdue` on any honest node is at least `Suspected` on every other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Omission {
    /// Under `2Δ`. No honest node applies the long hold-out.
    None,
    /// At least `2Δ`. Another honest node may apply the long hold-out.
    Suspected,
    /// At least `4Δ`. This node applies the long hold-out.
    Overdue,
}

impl Omission {
    /// Classifies a block that is validated at the monotonic time `now`. `omits_arrival(time)` returns whether the
    /// block omits an item that had arrived by `time`.
    pub fn classify_block(
        parameters: &Parameters,
        now: Duration,
        mut omits_arrival: impl FnMut(Duration) -> bool,
    ) -> Self {
        let delay_bound = Duration::from_millis(parameters.delay_bound_ms);
        let mut omits_age = |age| now.checked_sub(age).is_some_and(&mut omits_arrival);
        if !omits_age(2 * delay_bound) {
            Self::None
        } else if omits_age(4 * delay_bound) {
            Self::Overdue
        } else {
            Self::Suspected
        }
    }

    /// Returns the longest hold-out that any honest node applies to a block of this class, from its own validation.
    pub fn get_longest_holdout(self, parameters: &Parameters) -> Duration {
        Duration::from_millis(match self {
            Self::None => parameters.holdout_ms,
            Self::Suspected | Self::Overdue => parameters.holdout_ms.max(3 * parameters.delay_bound_ms),
        })
    }
}
