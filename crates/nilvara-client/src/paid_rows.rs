//! Keeps a transfer and a row of `nilvara pay` from paying one invoice. Each transfer looks up the row without a key, and shares
//! the invoice's lock, which every row takes exclusively. See `journal/invoice-locks.md`.

use std::collections::BTreeSet;

use nilvara_api::{
    ActionKind, BlockPageQuery, ErrorCode, Event, PaymentState, PaymentStatus, ReferenceLookupRequest, TransferView,
    is_number, normalize_reference, unquote_reference,
};
use nilvara_types::{
    Action, Domain, Hash, LaneKey, LockMode, LockName, Payment, PaymentId, PaymentLock, PublicKey, RETIRED_LANES,
    Terms, TransactionId, Transfer,
};
use tokio::{
    sync::OnceCell,
    time::{Instant, sleep},
};

use crate::{
    Client, Error, NodeClient, PaymentError, PaymentFailure, RequestError, freshness::CONFIRMATION_POLL_INTERVAL,
};

/// Earlier releases replaced the later digits of a number with zeros before they selected its lane.
const LANE_DIGIT_COUNT: usize = 15;

/// Returns the id of a row that has no idempotency key. References that a look-up treats as equal give one id. The ledger stores
/// it, so its derivation never changes.
pub fn compute_row_id(transfer: &Transfer) -> PaymentId {
    let Transfer { recipient, asset, reference, .. } = transfer;
    Hash::compute(Domain::PaymentRow, &(recipient, asset, unquote_reference(reference))).into()
}

/// Returns the name of the lock on the recipient, asset and reference of `transfer`, whose [`compute_row_id`] is `row_id`. It covers
/// the ASCII copies of a reference in Latin script. Other scripts lose their words in ASCII, so unrelated rows would conflict.
pub fn compute_lock_name(transfer: &Transfer, mut row_id: PaymentId) -> LockName {
    let is_kept = |character: char| character.is_ascii() && character != '?';
    if !transfer.reference.chars().all(is_kept) {
        let mut reference = unquote_reference(&transfer.reference);
        let is_latin_or_symbol = |character| matches!(character, '\0'..='\u{36f}' | '\u{1e00}'..='\u{1eff}' | '\u{2000}'..='\u{2bff}' | '\u{fffd}');
        if reference.chars().all(is_latin_or_symbol) {
            reference.retain(is_kept);
            row_id = compute_row_id(&Transfer { reference, ..transfer.clone() });
        }
    }
    *row_id.0.first_chunk().expect("an id is longer than a name")
}

/// Returns the id of the row without a key that would pay the same invoice as `payment`, and the secondary id that shares its lock.
pub(crate) fn compute_invoice_ids(payment: &Payment) -> Option<(PaymentId, PaymentId)> {
    let transfer = find_invoice_transfer(&payment.action)?;
    let row_id = compute_row_id(transfer);
    let lock = PaymentLock { name: compute_lock_name(transfer, row_id), mode: LockMode::Shared };
    (row_id != payment.id).then(|| (row_id, lock.to_secondary_id(payment.id)))
}

/// Yields the lanes in which the releases `c5a38ba` and `9d47542` signed the row, with or without the key of `key_id`. Their
/// cancellations name only a lane.
pub fn list_retired_lanes(transfer: &Transfer, key_id: Option<PaymentId>) -> impl Iterator<Item = u16> {
    let reference_prefixes = [unquote_reference, normalize_reference].map(|normalize| {
        let mut text = normalize(&transfer.reference);
        if is_number(&text) {
            text = format!("{:0<width$.LANE_DIGIT_COUNT$}", text, width = text.len()).trim_start_matches('0').into();
        }
        Hash::compute(Domain::BulkPaymentLane, &(transfer.recipient, text)).get_prefix()
    });
    let key_prefix = key_id.map(|id| u128::from_be_bytes(id.0) as u64);
    let select_lane = |prefix: u64| RETIRED_LANES.start + (prefix % RETIRED_LANES.len() as u64) as u16;
    reference_prefixes.into_iter().chain(key_prefix).map(select_lane)
}

pub(crate) fn find_transfer(action: &Action) -> Option<&Transfer> {
    match (action, action.find_instruction().map(|instruction| &instruction.terms)) {
        (Action::Transfer(transfer), _) | (_, Some(Terms::Transfer(transfer) | Terms::Hold(transfer))) => {
            Some(transfer)
        }
        _ => None,
    }
}

/// Returns the transfer of `action`, if a row can be the same payment.
pub(crate) fn find_invoice_transfer(action: &Action) -> Option<&Transfer> {
    find_transfer(action).filter(|transfer| !transfer.reference.is_empty())
}

pub(crate) enum RowState {
    Unpaid,
    /// Settled or queued by this transaction.
    Paid(TransactionId),
    Undecided,
}

impl From<&PaymentStatus> for RowState {
    fn from(row: &PaymentStatus) -> Self {
        match (row.status, row.transaction_id) {
            (PaymentState::Final | PaymentState::Queued, Some(id)) => Self::Paid(id),
            (PaymentState::Pending, _) if matches!(row.action, Some(ActionKind::Cancel | ActionKind::Close)) => {
                Self::Unpaid
            }
            (PaymentState::NotFound | PaymentState::Rejected | PaymentState::Expired | PaymentState::Cancelled, _) => {
                Self::Unpaid
            }
            (PaymentState::Final | PaymentState::Queued | PaymentState::Pending | PaymentState::Unknown, _) => {
                Self::Undecided
            }
        }
    }
}

impl RowState {
    /// `row` is the status of the row id of the invoice in `action`. An edited draft can give that id to another payment, which
    /// counts as the row unless the block on `node` shows that it pays something else.
    pub async fn read((client, node): (&Client, &NodeClient), row: &PaymentStatus, action: &Action) -> Self {
        let state = Self::from(row);
        let may_be_foreign = row.reuse_height.is_none() && row.content_hash != Some(action.compute_content_hash());
        let (&Self::Paid(id), Some(position), true) = (&state, row.position, may_be_foreign) else { return state };
        let query = BlockPageQuery { from_index: position.index, limit: Some(1) };
        let events = match node.get_block_transactions(position.height, query).await {
            Err(error) if error.is_retryable() && error.find_url_without_history().is_none() => return Self::Undecided,
            result => result.map(|page| page.events).unwrap_or_default(),
        };
        let is_foreign_leg = |leg: &TransferView| {
            client.genesis().parse_asset(&leg.asset).is_ok_and(|asset| {
                let (recipient, amount, reference) = (leg.recipient, leg.amount, leg.reference.clone());
                compute_row_id(&Transfer { recipient, asset, amount, reference }) != row.payment_id
            })
        };
        let is_foreign = |event: &Event| {
            let requested = event.instructions.iter().filter(|view| view.payment_id == row.payment_id);
            let settled = event.transfers.iter().filter(|leg| leg.payment_id == Some(row.payment_id));
            let legs = Vec::from_iter(settled.chain(requested.flat_map(|view| &view.legs)));
            event.id == id && !legs.is_empty() && legs.into_iter().all(is_foreign_leg)
        };
        if events.iter().any(is_foreign) { Self::Unpaid } else { state }
    }
}

/// The rows that releases before block version 4 have paid for one account. They have no payment id.
#[derive(Debug, Default)]
pub(crate) struct LegacyRows {
    /// The retired lanes that the account has used, which no later block changes.
    lanes: OnceCell<BTreeSet<u16>>,
}

impl LegacyRows {
    /// Returns the transaction of the row that has paid each of `transfers`. `node` has finalized the upgrade by `checked_height`.
    /// For an account without such lanes, only the first call sends a request.
    pub async fn find_rows(
        &self,
        (client, node): (&Client, &NodeClient),
        sender: &PublicKey,
        transfers: &[&Transfer],
        checked_height: u64,
        from_height: Option<u64>,
    ) -> Result<Vec<Option<TransactionId>>, RequestError> {
        let fetch_lanes = async || {
            let account = node.get_account(sender).await?;
            if account.height < checked_height {
                return Err(RequestError::Behind { url: node.url().to_owned(), height: checked_height });
            }
            Ok(account.lanes.iter().map(|view| view.lane).filter(|lane| RETIRED_LANES.contains(lane)).collect())
        };
        let (lanes, mut rows) = (self.lanes.get_or_try_init(fetch_lanes).await?, vec![None; transfers.len()]);
        let is_candidate = |&index: &usize| {
            !lanes.is_empty() && list_retired_lanes(transfers[index], None).any(|lane| lanes.contains(&lane))
        };
        let indexes = Vec::from_iter((0..transfers.len()).filter(is_candidate));
        if indexes.is_empty() {
            return Ok(rows);
        }
        let queries = indexes.iter().map(|&index| client.create_query(transfers[index])).collect();
        let request = ReferenceLookupRequest { queries, from_height };
        for (index, matches) in indexes.into_iter().zip(node.look_up_references(sender, &request).await?.results) {
            let lane_keys =
                Vec::from_iter(list_retired_lanes(transfers[index], None).map(|lane| LaneKey::new(sender, lane)));
            for transfer in matches.iter().filter(|transfer| lane_keys.contains(&transfer.transaction_id.lane_key)) {
                let Some(position) = transfer.position else { continue };
                // A payment with a key can be in the same lane, and has a nonce. Without its block, it may be the row.
                let query = BlockPageQuery { from_index: position.index, limit: Some(1) };
                let has_key = match node.get_block_transactions(position.height, query).await {
                    Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => false,
                    result => result?.events.iter().any(|event| event.nonce.is_some()),
                };
                rows[index] = rows[index].or((!has_key).then_some(transfer.transaction_id));
            }
        }
        Ok(rows)
    }
}

impl Client {
    /// Fails with [`PaymentFailure::PaidRow`] if a row has paid the invoice of the draft's payment `id`. Waits for a pending row.
    /// Returns whether the payment needs the invoice's lock.
    pub(crate) async fn check_unpaid_row(
        &self,
        sender: &PublicKey,
        id: PaymentId,
        action: &Action,
    ) -> Result<bool, Error> {
        let Some(transfer) = find_invoice_transfer(action).filter(|transfer| compute_row_id(transfer) != id) else {
            return Ok(false);
        };
        let deadline = Instant::now() + self.get_confirmation_timeout();
        let mut has_locks;
        let paying_id = loop {
            let list = self.look_up_payments(sender, &[compute_row_id(transfer)], None).await?;
            has_locks = list.has_locks();
            let find_legacy_row = async |node: NodeClient| {
                let (rows, height) = (LegacyRows::default(), list.checked_height);
                rows.find_rows((self, &node), sender, &[transfer], height, self.from_height).await
            };
            let row = &list.results[0];
            let read_state = async |node: NodeClient| Ok(RowState::read((self, &node), row, action).await);
            match (self.call_with_retries(read_state).await?, list.withheld_reason) {
                (RowState::Paid(id), _) => break Some(id),
                (_, Some(reason)) => return Err(RequestError::WithheldFinality(reason).into()),
                (RowState::Unpaid, None) => break self.call_with_retries(find_legacy_row).await?[0],
                (RowState::Undecided, None) if Instant::now() >= deadline => return Err(Error::Timeout),
                (RowState::Undecided, None) => sleep(CONFIRMATION_POLL_INTERVAL).await,
            }
        };
        let Some(cause) = paying_id.map(PaymentFailure::PaidRow) else { return Ok(has_locks) };
        Err(PaymentError { payment_id: id, cause, last_status: None }.into())
    }
}
