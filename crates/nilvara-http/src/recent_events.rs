//! Reads an account's final history backwards, optionally only one reference or the cancellations.

use std::{ops::RangeInclusive, sync::Arc};

use nilvara_api::{Cursor, Event, EventPage, PaymentState, RecentEventsQuery, TransferView, unquote_reference};
use nilvara_storage::AccountSet;
use nilvara_types::PublicKey;

use crate::{
    context::{Context, Pool},
    cursor::validate_cursor,
    error::{HttpError, Result},
    history::{AccountFilter, PageBuilder},
    payload_reader::PayloadReader,
};

/// A page ends after this many blocks, or once its blocks have `MAX_SCANNED_TRANSACTION_COUNT` transactions.
const MAX_SCANNED_BLOCK_COUNT: usize = 256;
const MAX_SCANNED_TRANSACTION_COUNT: usize = 1 << 18;

#[derive(Clone)]
enum EventFilter {
    All,
    Reference {
        reference: String,
        is_normalized: bool,
        includes_unsettled: bool,
    },
    /// Those that this account has sent.
    Cancellations(PublicKey),
}

impl EventFilter {
    fn from_query(account: PublicKey, query: RecentEventsQuery) -> Result<Self> {
        match (query.reference, query.cancellations) {
            (None, false) => Ok(Self::All),
            (None, true) => Ok(Self::Cancellations(account)),
            (Some(reference), false) => Ok(Self::Reference {
                reference: if query.normalize { unquote_reference(&reference) } else { reference },
                is_normalized: query.normalize,
                includes_unsettled: query.unsettled,
            }),
            (Some(_), true) => Err(HttpError::from_malformed("reference and cancellations exclude each other")),
        }
    }

    /// Removes the transfers, instructions and payments that do not match, and returns whether `event` is listed.
    fn filter_event(&self, event: &mut Event) -> bool {
        match self {
            Self::All => true,
            Self::Reference { reference, is_normalized, includes_unsettled } => {
                let is_match = |leg: &TransferView| match is_normalized {
                    true => unquote_reference(&leg.reference) == *reference,
                    false => leg.reference == *reference,
                };
                event.transfers.retain(is_match);
                event.rejected_transfers.retain(|leg| *includes_unsettled && is_match(leg));
                event.instructions.retain(|instruction| instruction.legs.iter().any(is_match));
                event.decisions.clear();
                let instruction_legs =
                    event.instructions.iter().filter(|_| *includes_unsettled).flat_map(|view| &view.legs);
                let legs =
                    Vec::from_iter(event.transfers.iter().chain(&event.rejected_transfers).chain(instruction_legs));
                event.payments.retain(|payment| legs.iter().any(|leg| leg.payment_id == Some(payment.payment_id)));
                !legs.is_empty()
            }
            Self::Cancellations(account) => {
                // A plain cancellation is a no-op with the nonce 0. A resolution has that nonce too.
                let is_plain_cancellation =
                    event.checked_height.is_none() && event.transfers.is_empty() && event.nonce == Some(0);
                (event.transfers, event.rejected_transfers, event.decisions) = Default::default();
                event.payments.retain(|payment| payment.status == PaymentState::Cancelled);
                event.instructions.retain(|instruction| instruction.status == PaymentState::Cancelled);
                event.sender == *account && (is_plain_cancellation || !event.payments.is_empty())
            }
        }
    }
}

pub async fn read_recent_page(
    context: &Arc<Context>,
    account: PublicKey,
    query: RecentEventsQuery,
) -> Result<EventPage> {
    let final_height = context.get_final_height();
    let cursor = validate_cursor(context, query.before).await?;
    let newest_height = get_last_height(cursor);
    context.check_final(newest_height)?;
    let mut page = PageBuilder::new(AccountFilter::new([account]), cursor, query.limit)?;
    let filter = EventFilter::from_query(account, query)?;
    let (mut transaction_count, is_recent) = (0, newest_height >= context.backend.store().get_first_local_height());
    // A block can become final between the reads of `final_height` and of the default cursor.
    let final_height = final_height.max(newest_height);
    let timestamp_ms =
        context.run_blocking(Pool::Scans, move |context| context.read_timestamp_ms(final_height)).await?;
    let _permits = context.acquire_reader_permits(newest_height).await;
    for _ in 0..MAX_SCANNED_BLOCK_COUNT {
        let (last_height, filter) = (get_last_height(page.cursor), filter.clone());
        let find_height = move |context: &Context| {
            let find_first_height = || {
                context.find_account_range(&AccountSet::from_iter([account]), last_height).map(|range| *range.start())
            };
            // A page that starts in the log ends with it, so that the newest events never wait for the archive.
            let min_height = if is_recent { context.backend.store().get_first_local_height() } else { 1 };
            let previous_first_height = find_first_height()?.max(min_height);
            let height = find_last_height(context, &account, previous_first_height..=last_height)?;
            // Pruning and fetching old blocks change the index concurrently, so it was complete only above both heights.
            Ok((height, find_first_height()?.max(previous_first_height)))
        };
        if last_height == 0 {
            break;
        }
        let (height, first_height) = match context.run_blocking(Pool::Scans, find_height).await {
            // The next page reports the missing block.
            Err(_) if page.cursor < Cursor::new(cursor.height, cursor.index) => break,
            result => result?,
        };
        let Some(height) = height.filter(|&height| height >= first_height) else {
            page.cursor = page.cursor.min(Cursor::from_height(first_height));
            break;
        };
        if page.is_full() || transaction_count >= MAX_SCANNED_TRANSACTION_COUNT {
            break;
        }
        let add_block = move |context: &Context, page| {
            context.check_final(height)?;
            let payload = PayloadReader::open_block(context, height)?;
            let transaction_count = transaction_count + payload.summary.transaction_count as usize;
            Ok((add_block(context, page, payload, &filter)?, transaction_count))
        };
        (page, transaction_count) = page.run_step(context, add_block).await?;
    }
    context.check_not_withdrawn(newest_height)?;
    let has_more = get_last_height(page.cursor) > 0;
    Ok(page.into_page(context, context.build_freshness(final_height, timestamp_ms), has_more))
}

/// Returns the highest height that may have a transaction before `cursor`.
fn get_last_height(cursor: Cursor) -> u64 {
    cursor.height - u64::from(cursor.index == 0)
}

/// Returns the highest of `heights` whose block may name `account`. The index searches only forwards,
/// so this doubles a range until it has a match, and then bisects.
fn find_last_height(context: &Context, account: &PublicKey, heights: RangeInclusive<u64>) -> Result<Option<u64>> {
    let (store, mut found_height, mut range_length) = (context.backend.store(), None::<u64>, 1);
    let (excluded_height, mut last_height) = (heights.start() - 1, *heights.end());
    while last_height > found_height.unwrap_or(excluded_height) {
        let start_height = match found_height {
            Some(height) => height.midpoint(last_height),
            None => last_height.saturating_sub(range_length).max(excluded_height),
        };
        match store.find_account_heights(account, start_height + 1..=last_height, 1)?.first() {
            Some(&height) => found_height = Some(height),
            None => (last_height, range_length) = (start_height, range_length.saturating_mul(2)),
        }
    }
    Ok(found_height)
}

fn add_block(
    context: &Context,
    mut page: PageBuilder,
    mut payload: PayloadReader,
    filter: &EventFilter,
) -> Result<PageBuilder> {
    let height = payload.summary.height;
    let risk = context.compute_risk(height, payload.summary.risk);
    page.cursor = page.cursor.min(Cursor::new(height, payload.summary.transaction_count));
    while page.cursor.index > 0 && !page.is_full() {
        page.cursor.index -= 1;
        let Some(mut event) = page.build_current_event(context, &mut payload, &risk)? else { continue };
        if filter.filter_event(&mut event) {
            page.add_event(event);
        }
    }
    Ok(page)
}
