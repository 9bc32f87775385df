//! Secondary ids that work as reader-writer locks from [`LOCK_BLOCK_VERSION`] on. `docs/ledger.md` states the rules.

use crate::PaymentId;

pub const LOCK_BLOCK_VERSION: u8 = 5;

const NAME_START: usize = 4;
const NAME_END: usize = NAME_START + size_of::<LockName>();

pub type LockName = [u8; 7];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockMode {
    /// Conflicts only with an exclusive lock.
    Shared,
    Exclusive,
}

impl LockMode {
    #[inline]
    fn get_prefix(self) -> &'static [u8; NAME_START] {
        if self == Self::Shared { b"SHRD" } else { b"EXCL" }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PaymentLock {
    pub name: LockName,
    pub mode: LockMode,
}

impl PaymentLock {
    #[inline]
    pub fn from_secondary_id(id: PaymentId) -> Option<Self> {
        let mode =
            [LockMode::Shared, LockMode::Exclusive].into_iter().find(|mode| id.0.starts_with(mode.get_prefix()))?;
        Some(Self { name: *id.0[NAME_START..].first_chunk()?, mode })
    }

    /// The last bytes of `payment_id` keep the ids of a batch distinct.
    #[inline]
    pub fn to_secondary_id(self, payment_id: PaymentId) -> PaymentId {
        // Copies of the parts would stall the loads that compare and hash the result.
        let name = self.name.iter().rev().fold(0, |number, &byte| number << 8 | u128::from(byte));
        let start = u128::from(u32::from_le_bytes(*self.mode.get_prefix())) | name << (8 * NAME_START);
        PaymentId((start | u128::from_le_bytes(payment_id.0) & u128::MAX << (8 * NAME_END)).to_le_bytes())
    }

    /// Returns the id under which the ledger records the payments that have taken this lock in `mode`.
    #[inline]
    pub fn to_outcome_id(self, mode: LockMode) -> PaymentId {
        Self { mode, ..self }.to_secondary_id(PaymentId([0; 16]))
    }
}

/// Yields the ids whose outcomes conflict with `secondary_id` from [`LOCK_BLOCK_VERSION`] on. A long-lived batch needs a retention
/// record of each.
#[inline]
pub fn list_conflicting_ids(secondary_id: PaymentId) -> impl Iterator<Item = PaymentId> + Clone {
    let lock = PaymentLock::from_secondary_id(secondary_id);
    let shared_id =
        lock.filter(|lock| lock.mode == LockMode::Exclusive).map(|lock| lock.to_outcome_id(LockMode::Shared));
    std::iter::once(lock.map_or(secondary_id, |lock| lock.to_outcome_id(LockMode::Exclusive))).chain(shared_id)
}
