//! Reads the final history as bounded pages of events. Streams, statements and block listings all use it.

use std::{sync::Arc, time::Instant, vec::IntoIter};

use foldhash::HashSet;
use nilvara_api::{
    Cursor, Event, EventPage, Freshness, InstructionView, Leg, MAX_BATCH_LENGTH, PaymentOutcome, Position, Reason,
    Risk, Status, TransactionResult, TransferView,
};
use nilvara_types::PublicKey;

use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
    payload_reader::PayloadReader,
    worker_pool::STEP_DURATION,
};

const DEFAULT_PAGE_LENGTH: usize = 1_000;
/// A page ends early once its events average this many transfers or payments per allowed event.
const TRANSFERS_PER_EVENT: usize = 2;
const MAX_BLOCKS_PER_PAGE: usize = 16;
/// The limit on accounts times heights that one page probes in the store's index.
const MAX_PROBES_PER_PAGE: u64 = 1 << 16;

/// Selects the transactions that involve any of some accounts. An empty filter selects all.
#[derive(Clone, Default)]
pub struct AccountFilter {
    pub accounts: Arc<HashSet<PublicKey>>,
}

impl AccountFilter {
    pub fn new(accounts: impl IntoIterator<Item = PublicKey>) -> Self {
        Self { accounts: Arc::new(accounts.into_iter().collect()) }
    }

    fn includes_account(&self, account: &PublicKey) -> bool {
        self.accounts.is_empty() || self.accounts.contains(account)
    }

    fn includes_leg(&self, leg: &Leg) -> bool {
        self.includes_account(&leg.recipient) || self.includes_account(&leg.sender)
    }

    /// Returns `None` if the transaction involves none of the accounts.
    pub fn build_event(
        &self,
        context: &Context,
        result: TransactionResult,
        position: Position,
        timestamp_ms: u64,
        base_fee: u64,
        risk: &Risk,
    ) -> Option<Event> {
        let (transaction, sender) = (result.transaction, *result.transaction.sender());
        let (body, batch) = (transaction.as_plain().map(|plain| &plain.body), transaction.as_batch());
        let is_signer = self.includes_account(&sender) || self.includes_account(transaction.get_paying_account());
        let transfers = convert_legs(context, result.list_reported_legs().filter(|leg| self.includes_leg(leg)));
        let has_party = |view: &InstructionView| is_signer || self.includes_account(&view.legs[0].recipient);
        let (instruction_indexes, instructions): (Vec<_>, Vec<_>) =
            result.list_instructions(context.backend.genesis()).filter(|entry| has_party(&entry.1)).unzip();
        if !is_signer && transfers.is_empty() && instructions.is_empty() {
            return None;
        }
        let is_listed = |payment: &PaymentOutcome| {
            is_signer
                || instruction_indexes.binary_search(&payment.payment_index).is_ok()
                || transfers.binary_search_by_key(&payment.payment_index.into(), |view| view.operation_index).is_ok()
        };
        let rejection = result.find_rejection();
        Some(Event {
            cursor: Cursor::new(position.height, position.index + 1).with_network(&context.network_id),
            id: *transaction.id(),
            status: Status::from_rejection(rejection),
            reason: rejection.map(Reason::from),
            position,
            timestamp_ms,
            sender,
            fee_payer: batch.and_then(|batch| batch.fee_payer),
            checked_height: batch.map(|batch| batch.checked_height),
            lane: body.map_or(0, |body| body.lane),
            sequence: body.map_or(0, |body| body.sequence),
            nonce: body.and_then(|body| body.nonce).or(batch.map(|batch| batch.nonce)),
            fee: transaction.compute_charge(base_fee),
            payments: result.list_payment_outcomes().filter(is_listed).collect(),
            transfers,
            rejected_transfers: convert_legs(
                context,
                result.list_unreported_legs().filter(|leg| self.includes_leg(leg)),
            ),
            instructions,
            decisions: if is_signer { result.list_decisions().collect() } else { Vec::new() },
            is_resolution: transaction.is_resolution(),
            risk: risk.clone(),
        })
    }
}

/// Returns the length of a page.
pub fn validate_limit(limit: Option<usize>) -> Result<usize> {
    let limit = limit.unwrap_or(DEFAULT_PAGE_LENGTH);
    if !(1..=MAX_BATCH_LENGTH).contains(&limit) {
        return Err(HttpError::from_malformed(format!("limit is {limit}, expected 1 to {MAX_BATCH_LENGTH}")));
    }
    Ok(limit)
}

pub fn convert_legs<'a>(context: &Context, legs: impl Iterator<Item = Leg<'a>>) -> Vec<TransferView> {
    legs.map(|leg| leg.to_view(context.backend.genesis()).expect("the ledger admits only defined assets")).collect()
}

/// Returns up to `limit` events from `cursor` through the smaller of `to_height` and the final height.
pub async fn read_page(
    context: &Arc<Context>,
    filter: &AccountFilter,
    cursor: Cursor,
    to_height: u64,
    limit: Option<usize>,
) -> Result<EventPage> {
    let (cursor, final_height) = (cursor.max(Cursor::from_height(1)), context.get_final_height());
    let last_height = to_height.min(final_height);
    let mut page = PageBuilder::new(filter.clone(), cursor, limit)?;
    if cursor.height > last_height {
        context.check_not_withdrawn(to_height)?;
        return Ok(page.into_page(context, context.read_freshness(final_height).await?, false));
    }
    let filter = filter.clone();
    let find_heights = move |context: &Context| {
        Ok((find_heights(context, &filter, cursor.height, last_height)?, context.read_timestamp_ms(final_height)?))
    };
    let ((heights, covered_height), timestamp_ms) = context.run_blocking(Pool::Scans, find_heights).await?;
    let _permits = context.acquire_reader_permits(cursor.height).await;
    let mut heights = heights.into_iter();
    while !page.is_full() && heights.len() > 0 {
        (page, heights) = page.run_step(context, move |context, page| page.add_blocks(context, heights)).await?;
    }
    if !page.is_full() {
        page.cursor = Cursor::from_height(covered_height + 1);
    }
    context.check_not_withdrawn(to_height)?;
    let has_more = page.cursor.height <= last_height;
    Ok(page.into_page(context, context.build_freshness(final_height, timestamp_ms), has_more))
}

/// Returns the first heights that may match `filter`, and the height up to which that list is complete.
fn find_heights(
    context: &Context,
    filter: &AccountFilter,
    first_height: u64,
    last_height: u64,
) -> Result<(Vec<u64>, u64)> {
    let store = context.backend.store();
    let last_height = last_height.min(first_height + MAX_PROBES_PER_PAGE / filter.accounts.len().max(1) as u64);
    let (mut heights, last_height) =
        (Vec::new(), last_height.min(*context.find_account_range(&filter.accounts, first_height)?.end()));
    if filter.accounts.is_empty() {
        heights.extend((first_height..=last_height).take(MAX_BLOCKS_PER_PAGE));
    }
    for account in filter.accounts.iter() {
        heights.extend(store.find_account_heights(account, first_height..=last_height, MAX_BLOCKS_PER_PAGE)?);
    }
    // Checked before and after the index reads, because the history can grow downward or be pruned meanwhile.
    context.check_history(&filter.accounts, first_height..=last_height)?;
    heights.sort_unstable();
    heights.dedup();
    heights.truncate(MAX_BLOCKS_PER_PAGE);
    let covered_height = heights.get(MAX_BLOCKS_PER_PAGE - 1).copied().unwrap_or(last_height);
    Ok((heights, covered_height))
}

#[derive(Clone)]
pub struct PageBuilder {
    filter: AccountFilter,
    /// Where the next page starts.
    pub cursor: Cursor,
    limit: usize,
    events: Vec<Event>,
    /// Includes the events that [`Self::run_step`] has set aside.
    event_count: usize,
    transfer_count: usize,
}

impl PageBuilder {
    pub fn new(filter: AccountFilter, cursor: Cursor, limit: Option<usize>) -> Result<Self> {
        let limit = validate_limit(limit)?;
        let cursor = Cursor::new(cursor.height, cursor.index);
        Ok(Self { filter, cursor, limit, events: Vec::new(), event_count: 0, transfer_count: 0 })
    }

    pub fn is_full(&self) -> bool {
        self.event_count >= self.limit || self.transfer_count >= self.limit * TRANSFERS_PER_EVENT
    }

    /// Runs `step` in a pool. That clones the page, so the earlier events are set aside meanwhile.
    pub async fn run_step<T: Send + 'static>(
        mut self,
        context: &Arc<Context>,
        step: impl FnOnce(&Context, Self) -> Result<(Self, T)> + Clone + Send + 'static,
    ) -> Result<(Self, T)> {
        let mut events = std::mem::take(&mut self.events);
        let (mut page, value) = context.run_blocking(Pool::Scans, move |context| step(context, self)).await?;
        events.append(&mut page.events);
        Ok((Self { events, ..page }, value))
    }

    pub fn into_page(self, context: &Context, freshness: Freshness, has_more: bool) -> EventPage {
        let (next_cursor, events) = (self.cursor.with_network(&context.network_id), self.events);
        EventPage { events, next_cursor, has_more, freshness }
    }

    /// Returns the event of the transaction at the cursor, which must lie in `payload`, if it passes the filter.
    pub fn build_current_event(
        &self,
        context: &Context,
        payload: &mut PayloadReader,
        risk: &Risk,
    ) -> Result<Option<Event>> {
        let (block, base_fee, index) = (payload.summary, payload.base_fee, self.cursor.index);
        let position = Position { height: block.height, index, block_hash: Some(block.hash) };
        let result = payload.read_account_transaction(&self.filter.accounts, index)?;
        Ok(result
            .and_then(|result| self.filter.build_event(context, result, position, block.timestamp_ms, base_fee, risk)))
    }

    pub fn add_event(&mut self, event: Event) {
        self.transfer_count += (event.transfers.len() + event.rejected_transfers.len()).max(event.payments.len());
        self.event_count += 1;
        self.events.push(event);
    }

    /// Adds the first of `heights` for one step, and returns the others. A job per block could not keep up with the chain while
    /// each waits behind the client's other scans.
    fn add_blocks(mut self, context: &Context, mut heights: IntoIter<u64>) -> Result<(Self, IntoIter<u64>)> {
        let start_time = Instant::now();
        for height in heights.by_ref() {
            self = self.add_block(context, height)?;
            if self.is_full() || start_time.elapsed() >= STEP_DURATION {
                break;
            }
        }
        Ok((self, heights))
    }

    fn add_block(mut self, context: &Context, height: u64) -> Result<Self> {
        context.check_final(height)?;
        let mut payload = PayloadReader::open_block(context, height)?;
        let risk = context.compute_risk(height, payload.summary.risk);
        self.cursor = self.cursor.max(Cursor::from_height(height));
        while self.cursor.index < payload.summary.transaction_count {
            if self.is_full() {
                return Ok(self);
            }
            if let Some(event) = self.build_current_event(context, &mut payload, &risk)? {
                self.add_event(event);
            }
            self.cursor.index += 1;
        }
        self.cursor = Cursor::from_height(height + 1);
        Ok(self)
    }
}
