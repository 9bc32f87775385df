//! Reads the transfers that an account has paid, by lane.

use std::ops::Range;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, TryStreamExt, stream};
use nilvara_api::{Event, Status};
use nilvara_client::Client;
use nilvara_types::{PublicKey, TransactionId, Transfer};
use parking_lot::Mutex;

const CONCURRENT_LANE_COUNT: usize = 8;

/// The transfer operations of one executed transaction.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SettledTransaction {
    pub id: TransactionId,
    pub height: u64,
    pub transfers: Vec<Transfer>,
}

/// Passes each executed transaction in the sequence `ranges` of `sender`'s lanes to `visit_transaction`, with its event.
pub(crate) async fn scan_settled_transactions(
    client: &Client,
    sender: &PublicKey,
    ranges: Vec<(u16, Range<u64>)>,
    from_height: u64,
    visit_transaction: impl FnMut(SettledTransaction, &Event),
) -> Result<()> {
    let visit_transaction = Mutex::new(visit_transaction);
    let visit_event = |event: Event| {
        if event.status == Status::Final {
            let transfers = client.list_transfers(&event).collect();
            let transaction = SettledTransaction { id: event.id, height: event.position.height, transfers };
            visit_transaction.lock()(transaction, &event);
        }
    };
    let scan_lane = |(lane, sequences)| client.scan_lane(sender, lane, sequences, from_height, visit_event);
    let scans = stream::iter(ranges).map(Ok).try_for_each_concurrent(CONCURRENT_LANE_COUNT, scan_lane);
    scans.await.context("cannot read the account's history, which shows the rows that are paid")
}
