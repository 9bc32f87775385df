//! Selects the height of a look-up, and decides whether the index has everything of an account up to it.
//!
//! The index is complete for some heights if it has all their blocks, or as many of the account's entries as the ledger counts.

use std::{sync::Arc, time::Duration};

use nilvara_api::{ErrorCode, Reason};
use nilvara_index::{IndexView, Result};
use nilvara_ledger::OutcomeState;
use nilvara_types::{LaneKey, PublicKey};
use tokio::time::timeout;

use crate::{context::Context, error::HttpError};

/// Unless the node is overloaded, the index has a block a few milliseconds after the ledger.
const INDEX_TIMEOUT: Duration = Duration::from_secs(1);

/// The index and the ledger's counts for one look-up of one account.
#[derive(Clone)]
pub struct AccountIndex {
    pub account: PublicKey,
    /// `None` while the database is closed.
    pub view: Option<Arc<IndexView>>,
    /// The height at which the answers hold. The node has reported it, and no halt affects it.
    pub checked_height: u64,
    /// Set if the absence of a settlement proves nothing, whatever the index holds.
    pub unknown_reason: Option<Reason>,
    /// The reason to report if the index lacks entries.
    pub incomplete_reason: Reason,
    pub ledger: OutcomeState,
    /// The caller accepts an index that lacks the heights below this one.
    first_height: u64,
}

impl AccountIndex {
    /// Waits until the index has reached the state `ledger`. A transaction leaves the mempool after the ledger has applied it,
    /// so a caller that has read the mempool before `ledger` finds it in one of the two.
    pub async fn open(context: &Context, account: PublicKey, ledger: OutcomeState, from_height: Option<u64>) -> Self {
        let mut states = context.backend.payment_index().watch_state();
        if context.check_current().is_ok() {
            let has_reached = |view: Arc<IndexView>| view.height() >= ledger.final_height;
            let _ =
                timeout(INDEX_TIMEOUT, states.wait_for(|state| state.get_latest_view().is_some_and(has_reached))).await;
        }
        let (view, is_filling_gaps) = {
            let state = states.borrow();
            (state.find_view(ledger.final_height).or_else(|| state.get_latest_view()), state.is_filling_gaps)
        };
        let index_height = view.as_ref().map_or(0, |view| view.height());
        let last_height = context.get_conflict_height().map_or_else(|| context.get_final_height(), |height| height - 1);
        let checked_height = index_height.min(last_height);
        let is_behind = checked_height != ledger.final_height
            || checked_height != index_height
            || ledger.last_legacy_height.is_none()
            || from_height.is_some_and(|height| height > checked_height + 1);
        let unknown_reason = if is_behind || context.check_current().is_err() {
            Some(context.get_withdrawal_reason())
        } else {
            let lacks_predecessor =
                from_height.is_none() && context.backend.genesis().find_predecessor_hash().is_some();
            lacks_predecessor.then_some(Reason::HistoryUnavailable)
        };
        let may_arrive = is_filling_gaps || context.may_fetch_history();
        let incomplete_reason = if may_arrive { Reason::Syncing } else { Reason::HistoryUnavailable };
        let first_height = from_height.unwrap_or(1).max(1);
        Self { account, view, checked_height, unknown_reason, incomplete_reason, ledger, first_height }
    }

    fn get_last_legacy_height(&self) -> u64 {
        self.ledger.last_legacy_height.unwrap_or(self.checked_height)
    }

    /// Returns whether `view` has every outcome of the account's batches.
    pub fn has_all_outcomes(&self, view: &IndexView) -> Result<bool> {
        Ok(view.covers_heights(self.first_height.max(self.get_last_legacy_height() + 1)..=self.checked_height)
            || view.read_account_counts(&self.account)?.outcome_count == self.ledger.chain.count)
    }

    /// Returns whether `view` has the account's transactions in a retired `lane`, which no block of version 4 advances.
    pub fn has_retired_lane(&self, context: &Context, view: &IndexView, lane: u16) -> Result<bool> {
        Ok(view.covers_heights(self.first_height..=self.get_last_legacy_height())
            || view.read_retired_lane(&self.account, lane)?.transaction_count
                == context.backend.ledger().get_next_sequence(&LaneKey::new(&self.account, lane)))
    }

    /// Returns whether `view` has all `transaction_count` plain transactions that the ledger counts for the account.
    pub fn has_plain_transactions(&self, view: &IndexView, transaction_count: u64) -> Result<bool> {
        Ok(view.covers_heights(self.first_height..=self.checked_height)
            || view.read_account_counts(&self.account)?.plain_transaction_count == transaction_count)
    }
}

/// Returns the error of a route that has no status `unknown`.
pub fn create_unknown_error(context: &Context, reason: Reason) -> HttpError {
    if reason != Reason::HistoryUnavailable {
        return context.create_unavailable_error();
    }
    let message = "this node's index lacks some of the account's transfers; ask a node with the whole history, or pass \
                   from_height to ignore the earlier ones";
    HttpError::new(ErrorCode::HistoryUnavailable, message)
}
