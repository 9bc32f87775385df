//! Selects the height of a look-up, and decides whether the index has everything of an account up to it.

use std::time::Duration;

use nilvara_api::{ErrorCode, Reason};
use nilvara_index::{AccountView, FetchState, IndexState};
use nilvara_ledger::OutcomeState;
use nilvara_types::{LaneKey, PublicKey};
use tokio::time::{timeout, timeout_at};

use crate::{context::Context, error::HttpError};

/// Unless the node is overloaded, the index has a block a few milliseconds after the ledger.
const INDEX_TIMEOUT: Duration = Duration::from_secs(1);
/// From the start of a fetch. A client then does better to ask another node.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);

/// The index and the ledger's counts for one look-up of one account.
#[derive(Clone)]
pub struct AccountIndex {
    pub account: PublicKey,
    /// `None` while the index is closed.
    pub view: Option<AccountView>,
    /// The height at which the answers hold. The node has reported it, and no halt affects it.
    pub checked_height: u64,
    /// Set if the absence of a settlement proves nothing, whatever the index holds.
    pub unknown_reason: Option<Reason>,
    /// Whether `unknown_reason` only means that blocks above `checked_height` may exist.
    pub is_only_behind: bool,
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
            let has_reached = |state: &IndexState| state.database.is_some() && state.height >= ledger.final_height;
            let _ = timeout(INDEX_TIMEOUT, states.wait_for(has_reached)).await;
        }
        let IndexState { database, is_filling_gaps, .. } = states.borrow().clone();
        database.iter().for_each(|database| database.record_use(account, ledger.chain.count));
        let view = database.map(|database| database.create_view(account));
        let last_height = context.get_conflict_height().map_or_else(|| context.get_final_height(), |height| height - 1);
        let checked_height = view.as_ref().map_or(0, AccountView::height).min(last_height).min(ledger.final_height);
        let is_behind = checked_height != ledger.final_height
            || ledger.last_legacy_height.is_none()
            || from_height.is_some_and(|height| height > checked_height + 1);
        let lacks_predecessor = from_height.is_none() && context.backend.genesis().find_predecessor_hash().is_some();
        let unknown_reason = if is_behind || context.check_current().is_err() {
            Some(context.get_withdrawal_reason())
        } else {
            lacks_predecessor.then_some(Reason::HistoryUnavailable)
        };
        let is_only_behind =
            !lacks_predecessor && ledger.last_legacy_height.is_some() && context.get_conflict_height().is_none();
        let may_arrive = is_filling_gaps || context.may_fetch_history();
        let incomplete_reason = if may_arrive { Reason::Syncing } else { Reason::HistoryUnavailable };
        let first_height = from_height.unwrap_or(1).max(1);
        Self { account, view, checked_height, unknown_reason, is_only_behind, incomplete_reason, ledger, first_height }
    }

    /// Fetches the account if the index lacks any of its batches, or if `lacks_plain` holds.
    pub async fn complete_account(&mut self, context: &Context, lacks_plain: impl Fn(&Self) -> bool) {
        let index = context.backend.payment_index();
        let mut states = index.watch_state();
        while self.unknown_reason.is_none() && (!self.has_all_batches() || lacks_plain(self)) {
            let has_changed = match index.request_account(self.account, lacks_plain(self)) {
                FetchState::Failed => {
                    // The peers that have the account may be cut off.
                    if context.get_withheld_reason().is_some() {
                        self.incomplete_reason = Reason::Syncing;
                    }
                    return;
                }
                FetchState::Waiting => false,
                FetchState::Running(start_time) => {
                    matches!(timeout_at((start_time + FETCH_TIMEOUT).into(), states.changed()).await, Ok(Ok(())))
                }
            };
            let database = states.borrow_and_update().database.clone().filter(|_| has_changed);
            let view = database.map(|database| database.create_view(self.account));
            let Some(view) = view.filter(|view| view.height() >= self.checked_height) else {
                self.incomplete_reason = Reason::Syncing;
                return;
            };
            self.view = Some(view);
        }
    }

    fn get_last_legacy_height(&self) -> u64 {
        self.ledger.last_legacy_height.unwrap_or(self.checked_height)
    }

    pub fn has_all_batches(&self) -> bool {
        let heights = self.first_height.max(self.get_last_legacy_height() + 1)..=self.checked_height;
        self.ledger.chain.count == 0 || self.view.as_ref().is_some_and(|view| view.find_batch_gap(heights).is_none())
    }

    fn has_plain_through(&self, last_height: u64) -> bool {
        self.view.as_ref().is_some_and(|view| view.find_plain_gap(self.first_height..=last_height).is_none())
    }

    /// Returns whether the index has the account's transactions in a retired `lane`, which no block of version 4 advances.
    pub fn has_retired_lane(&self, context: &Context, lane: u16) -> bool {
        self.has_plain_through(self.get_last_legacy_height())
            || context.backend.ledger().get_next_sequence(&LaneKey::new(&self.account, lane)) == 0
    }

    /// Returns whether the index has all `transaction_count` plain transactions that the ledger counts for the account.
    pub fn has_plain_transactions(&self, transaction_count: u64) -> bool {
        transaction_count == 0 || self.has_plain_through(self.checked_height)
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
