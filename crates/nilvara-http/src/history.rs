//! Reads the final history as bounded pages of events. Streams, statements and block listings all use it.

use std::sync::Arc;

use foldhash::HashSet;
use nilvara_api::{Cursor, Event, EventPage, Leg, MAX_BATCH_LENGTH, Position, Reason, Risk, Status, list_legs};
use nilvara_types::{BlockRisk, ExecutedBlock, PublicKey, RejectionReason, Transaction};

use crate::{
    context::{Context, Pool},
    error::{HttpError, Result},
    limits::CONNECTION,
};

const DEFAULT_PAGE_LENGTH: usize = 1_000;
/// A page ends early once its events average this many transfers per allowed event.
const TRANSFERS_PER_EVENT: usize = 2;
const MAX_BLOCKS_PER_PAGE: usize = 16;
/// The limit on accounts times heights that one page probes in the store's index.
const MAX_PROBES_PER_PAGE: u64 = 1 << 16;

/// Selects the transactions that involve any of some accounts. An empty filter selects all.
#[derive(Clone, Default)]
pub struct AccountFilter(Arc<HashSet<PublicKey>>);

impl AccountFilter {
    pub fn new(accounts: impl IntoIterator<Item = PublicKey>) -> Self {
        Self(Arc::new(accounts.into_iter().collect()))
    }

    fn includes_account(&self, account: &PublicKey) -> bool {
        self.0.is_empty() || self.0.contains(account)
    }

    fn includes_leg(&self, leg: &Leg) -> bool {
        self.includes_account(&leg.recipient) || self.includes_account(&leg.sender)
    }

    /// Returns `None` if `transaction` involves none of the accounts.
    pub fn build_event(
        &self,
        context: &Context,
        transaction: &Transaction,
        rejection: Option<RejectionReason>,
        position: Position,
        timestamp_ms: u64,
        risk: &Risk,
    ) -> Option<Event> {
        let body = transaction.body();
        let transfers: Vec<_> = list_legs(body)
            .filter(|leg| self.includes_leg(leg))
            .map(|leg| leg.to_view(context.backend.genesis()).expect("a final block names only defined assets"))
            .collect();
        (!transfers.is_empty() || self.includes_account(&body.sender)).then(|| Event {
            cursor: Cursor { height: position.height, index: position.index + 1 },
            id: *transaction.id(),
            status: Status::from_rejection(rejection),
            reason: rejection.map(Reason::from),
            position,
            timestamp_ms,
            sender: body.sender,
            lane: body.lane,
            sequence: body.sequence,
            nonce: body.nonce,
            fee: body.fee,
            transfers,
            risk: risk.clone(),
        })
    }
}

/// Returns up to `limit` events from `cursor` through the smaller of `to_height` and the final height.
pub async fn read_page(
    context: &Arc<Context>,
    filter: &AccountFilter,
    cursor: Cursor,
    to_height: u64,
    limit: Option<usize>,
) -> Result<EventPage> {
    let limit = limit.unwrap_or(DEFAULT_PAGE_LENGTH);
    if !(1..=MAX_BATCH_LENGTH).contains(&limit) {
        return Err(HttpError::from_malformed(format!("limit is {limit}, expected 1 to {MAX_BATCH_LENGTH}")));
    }
    let (cursor, last_height) = (cursor.max(Cursor::from_height(1)), to_height.min(context.get_final_height()));
    let mut page = PageBuilder { filter: filter.clone(), cursor, limit, events: Vec::new(), transfer_count: 0 };
    if cursor.height <= last_height {
        let filter = filter.clone();
        let find_heights = move |context: &Context| find_heights(context, &filter, cursor.height, last_height);
        let (heights, covered_height) = context.run_blocking(Pool::Scans, find_heights).await?;
        let connection = CONNECTION.get();
        let _client_permit = connection.client.block_reader_permits.acquire().await;
        let _permit = context.block_reader_permits.acquire().await;
        for height in heights {
            let (block, risk) = context.read_executed_block(height).await?;
            page = context.run_blocking(Pool::Scans, move |context| Ok(page.add_block(context, &block, risk))).await?;
            if page.is_full() {
                break;
            }
        }
        if !page.is_full() {
            page.cursor = Cursor::from_height(covered_height + 1);
        }
    }
    Ok(EventPage { events: page.events, next_cursor: page.cursor, has_more: page.cursor.height <= last_height })
}

/// Returns the first heights that may match `filter`, and the height up to which that list is complete.
fn find_heights(
    context: &Context,
    filter: &AccountFilter,
    first_height: u64,
    last_height: u64,
) -> Result<(Vec<u64>, u64)> {
    let store = context.backend.store();
    let last_height = last_height.min(first_height + MAX_PROBES_PER_PAGE / filter.0.len().max(1) as u64);
    let mut heights = Vec::new();
    if filter.0.is_empty() {
        heights.extend((first_height..=last_height).take(MAX_BLOCKS_PER_PAGE));
    }
    for account in filter.0.iter() {
        heights.extend(store.find_account_heights(account, first_height..=last_height, MAX_BLOCKS_PER_PAGE)?);
    }
    // Checked after the index reads, because concurrent pruning would remove their entries silently.
    context.check_history(first_height)?;
    heights.sort_unstable();
    heights.dedup();
    heights.truncate(MAX_BLOCKS_PER_PAGE);
    let covered_height = heights.get(MAX_BLOCKS_PER_PAGE - 1).copied().unwrap_or(last_height);
    Ok((heights, covered_height))
}

struct PageBuilder {
    filter: AccountFilter,
    cursor: Cursor,
    limit: usize,
    events: Vec<Event>,
    transfer_count: usize,
}

impl PageBuilder {
    fn is_full(&self) -> bool {
        self.events.len() >= self.limit || self.transfer_count >= self.limit * TRANSFERS_PER_EVENT
    }

    fn add_block(mut self, context: &Context, executed: &ExecutedBlock, stored_risk: BlockRisk) -> Self {
        let (block, height) = (&executed.block, executed.block.height());
        let risk = context.compute_risk(height, stored_risk);
        self.cursor = self.cursor.max(Cursor::from_height(height));
        for transaction in executed.payload.iter().skip(self.cursor.index as usize) {
            if self.is_full() {
                return self;
            }
            let position = Position { height, index: self.cursor.index, block_hash: block.hash() };
            let (rejection, timestamp_ms) =
                (executed.rejections.find_reason(position.index), block.header().timestamp_ms);
            self.cursor.index += 1;
            if let Some(event) = self.filter.build_event(context, transaction, rejection, position, timestamp_ms, &risk)
            {
                self.transfer_count += event.transfers.len();
                self.events.push(event);
            }
        }
        self.cursor = Cursor::from_height(height + 1);
        self
    }
}
