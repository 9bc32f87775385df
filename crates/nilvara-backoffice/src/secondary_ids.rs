//! Gives the unpaid rows the secondary ids by which concurrent payments with other ids conflict. See `journal/invoice-locks.md`.

use foldhash::{HashMap, HashSet};
use nilvara_api::ReferenceMatch;
use nilvara_types::{Amount, LockMode, LockName, PaymentId, PaymentLock};

use crate::{PaymentRow, RowStatus, row_identity::list_secondary_ids};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exclusion {
    /// Before block version 5, and as in `1e56fed8`: equal rows take numbered ids.
    Ordinals,
    /// One row of a reference takes its lock, and the others follow with a shared one. Holds the checked height of the run's
    /// previous round, if it has one.
    Locks(Option<u64>),
    /// All rows of a reference take its lock in one batch, because a draft cannot wait between them.
    BatchLocks,
}

#[derive(Default)]
struct LockState {
    /// The last height at which a row has taken the lock for this run, and for another.
    own_height: Option<u64>,
    other_height: Option<u64>,
    has_rejected_row: bool,
    has_leader: bool,
    has_pending_follower: bool,
}

pub(crate) struct SecondaryIds {
    exclusion: Exclusion,
    locks: HashMap<LockName, LockState>,
    /// Those of the settled transfers.
    used_ids: HashSet<PaymentId>,
    /// By keyless id and amount.
    unused_ids: HashMap<(PaymentId, Amount), Box<dyn Iterator<Item = PaymentId> + Send>>,
}

impl SecondaryIds {
    pub fn new(exclusion: Exclusion, rows: &[PaymentRow]) -> Self {
        let mut locks = HashMap::<_, LockState>::default();
        for row in
            rows.iter().filter(|row| matches!(exclusion, Exclusion::Locks(_)) && row.result.status != RowStatus::Unpaid)
        {
            let state = locks.entry(row.compute_lock_name()).or_default();
            match (row.lock_height, row.result.status) {
                (Some(height), _) => state.own_height = state.own_height.max(Some(height)),
                (None, RowStatus::Rejected) => state.has_rejected_row = true,
                (None, RowStatus::Cancelled) => {}
                (None, _) => state.other_height = state.other_height.max(row.result.height),
            }
        }
        Self { exclusion, locks, used_ids: HashSet::default(), unused_ids: HashMap::default() }
    }

    pub fn add_matches(&mut self, matches: &[ReferenceMatch]) {
        let settled = matches.iter().filter(|transfer| transfer.position.is_some());
        self.used_ids.extend(settled.filter_map(|transfer| transfer.secondary_id));
        let pending = matches.iter().filter(|transfer| transfer.position.is_none());
        let locks = pending.filter_map(|transfer| PaymentLock::from_secondary_id(transfer.secondary_id?));
        for lock in locks.filter(|lock| lock.mode == LockMode::Shared) {
            self.locks.entry(lock.name).or_default().has_pending_follower = true;
        }
    }

    pub fn assign_id(&mut self, row: &mut PaymentRow) {
        if self.exclusion == Exclusion::Ordinals {
            let (row_id, amount) = (row.keyless_id, row.transfer.amount);
            let ids = self.unused_ids.entry((row_id, amount));
            let ids = ids.or_insert_with(|| Box::new(list_secondary_ids(row_id, amount)));
            row.secondary_id = ids.find(|id| !self.used_ids.contains(id));
            return;
        }
        let (name, mut mode) = (row.compute_lock_name(), LockMode::Exclusive);
        if let Exclusion::Locks(previous_height) = self.exclusion {
            let state = self.locks.entry(name).or_default();
            // Any other run must take the lock before it pays, which rejects the shared rows that are still pending.
            if state.own_height > state.other_height {
                // Only an exclusive lock excludes a transfer, which must never join a keyless row.
                mode = if row.has_key { LockMode::Shared } else { mode };
            } else if state.has_pending_follower || (previous_height.is_some() && state.other_height > previous_height)
            {
                // Another run has just taken the lock. Taking it back would reject its followers, and the roles would alternate.
                row.is_deferred = true;
            } else {
                // After a rejection, each further row would otherwise take a round of its own.
                row.is_deferred = std::mem::replace(&mut state.has_leader, true) && !state.has_rejected_row;
            }
        }
        // Someone who chooses the keys could make the last bytes of two ids equal, and so their batch malformed.
        let suffix = PaymentId((row.number as u128).to_be_bytes());
        row.secondary_id = Some(PaymentLock { name, mode }.to_secondary_id(suffix));
    }
}
