//! The conditions with which a sender's processes keep each other from repeating a payment.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{MAX_OPERATIONS, Operation, TransactionFormatError, decoding::decode_list};

pub const GUARD_BUCKET_COUNT: u16 = 2_048;
pub const MAX_LOCKS_PER_TRANSFER: usize = 2;

/// Optimistic concurrency control across the lanes of one sender. See `journal/payment-guards.md`.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Guard {
    /// The signer has accounted for the sender's transactions up to this height.
    pub read_height: u64,
    /// Transactions that share an owner other than 0 do not conflict. They must also share `read_height`.
    pub owner: u32,
    /// The transaction is rejected if one with a conflicting lock has settled above `read_height`.
    #[borsh(deserialize_with = "decode_locks")]
    pub locks: Vec<Lock>,
    pub link: Link,
}

/// Twice the bucket, plus 1 if the lock is exclusive. Two locks on one bucket conflict unless both are shared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Lock(pub u16);

impl Lock {
    pub fn new(bucket: u16, is_exclusive: bool) -> Self {
        Self(2 * bucket + u16::from(is_exclusive))
    }

    /// Returns the locks that conflict with this one.
    pub fn list_conflicts(self) -> impl Iterator<Item = Self> {
        [Some(Self(self.0 ^ 1)), (self.0 % 2 == 1).then_some(self)].into_iter().flatten()
    }
}

/// Lets a signer follow a pending transaction without the risk of following its rival.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Link {
    /// No link can name this transaction.
    #[default]
    Unlinked,
    /// Sets no condition.
    First,
    /// The transaction is rejected unless the last linked one that settled in its lane has this digest prefix.
    After(u64),
}

impl Guard {
    /// `operations` are the others of the transaction.
    pub(crate) fn check_format(&self, operations: &[Operation]) -> Result<(), TransactionFormatError> {
        if !operations.iter().all(|operation| matches!(operation, Operation::Transfer(_))) {
            return Err(TransactionFormatError::GuardPosition);
        }
        if self.locks.len() > MAX_LOCKS_PER_TRANSFER * operations.len() {
            return Err(TransactionFormatError::LockCount(self.locks.len()));
        }
        let invalid_bucket = self.locks.iter().map(|lock| lock.0 / 2).find(|&bucket| bucket >= GUARD_BUCKET_COUNT);
        invalid_bucket.map_or(Ok(()), |bucket| Err(TransactionFormatError::LockBucket(bucket)))
    }
}

fn decode_locks(reader: &mut impl io::Read) -> io::Result<Vec<Lock>> {
    decode_list(reader, MAX_LOCKS_PER_TRANSFER * MAX_OPERATIONS, TransactionFormatError::LockCount)
}
