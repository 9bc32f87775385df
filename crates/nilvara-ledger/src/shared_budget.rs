//! A threshold on the bytes of all senders that no single sender can exceed.

/// A sender's bytes count toward the threshold only up to 3/4 of it.
#[derive(Default)]
pub struct SharedBudget {
    threshold_bytes: usize,
    share_bytes: usize,
    pub total_bytes: usize,
    /// The part of `total_bytes` by which senders exceed `share_bytes`.
    excess_bytes: usize,
}

impl SharedBudget {
    pub fn new(threshold_bytes: usize) -> Self {
        Self { threshold_bytes, share_bytes: threshold_bytes - threshold_bytes / 4, ..Self::default() }
    }

    /// Adds `difference` to the total and to `sender_bytes`, which is one sender's part of it.
    #[inline]
    pub fn change_bytes(&mut self, sender_bytes: &mut usize, difference: isize) {
        self.excess_bytes -= sender_bytes.saturating_sub(self.share_bytes);
        *sender_bytes = sender_bytes.strict_add_signed(difference);
        self.total_bytes = self.total_bytes.strict_add_signed(difference);
        self.excess_bytes += sender_bytes.saturating_sub(self.share_bytes);
    }

    pub fn get_counted_bytes(&self) -> usize {
        self.total_bytes - self.excess_bytes
    }

    pub fn is_exceeded(&self) -> bool {
        self.get_counted_bytes() > self.threshold_bytes
    }

    pub fn exceeds_share(&self, sender_bytes: usize) -> bool {
        sender_bytes > self.share_bytes
    }

    /// Returns whether the threshold or the share of some sender is exceeded.
    pub fn limits_any_sender(&self) -> bool {
        self.excess_bytes > 0 || self.is_exceeded()
    }
}
