//! Reads the history of an account or a lane completely, or fails.

use std::ops::Range;

use nilvara_api::{
    Account, Cursor, ErrorCode, Event, Freshness, HistoryQuery, LaneQuery, MAX_BATCH_LENGTH, Status, TransferKind,
    TransferView,
};
use nilvara_types::{AssetId, Lock, PublicKey, Transfer};

use crate::{Client, NodeClient, RequestError, unquote_reference};

/// The outcomes with one payment reference, oldest first.
#[derive(Clone, Debug, serde::Serialize)]
pub struct ReferenceMatches {
    /// Each has only the matching transfers.
    pub events: Vec<Event>,
    #[serde(flatten)]
    pub freshness: Freshness,
}

impl ReferenceMatches {
    pub fn has_final_event(&self) -> bool {
        self.events.iter().any(|event| event.status == Status::Final)
    }
}

impl Client {
    /// Scans the history of `address` for transfers, sent or received, with any spelling of `reference`.
    ///
    /// On a successor, fails if none is final, unless [`Self::ignore_predecessor`] applies.
    pub async fn find_transfers(
        &self,
        address: &PublicKey,
        reference: &str,
        from_height: u64,
    ) -> Result<ReferenceMatches, RequestError> {
        let matches = self.scan_transfers(&self.get_account(address).await?, reference, from_height).await?;
        self.check_predecessor(&matches)?;
        Ok(matches)
    }

    /// Fails if the transfer that `matches` lacks may have settled on a replaced network.
    pub fn check_predecessor(&self, matches: &ReferenceMatches) -> Result<(), RequestError> {
        if self.needs_predecessor() && !matches.has_final_event() {
            return Err(RequestError::ReplacedNetwork);
        }
        Ok(())
    }

    /// Returns this network's matches from `from_height` through `account.height`, whichever nodes answer.
    pub async fn scan_transfers(
        &self,
        account: &Account,
        reference: &str,
        from_height: u64,
    ) -> Result<ReferenceMatches, RequestError> {
        let next_height = account.height.saturating_add(1);
        if from_height > next_height {
            return Err(RequestError::FutureFromHeight { from_height, next_height });
        }
        let (reference, mut events) = (unquote_reference(reference), Vec::new());
        let add_event = |mut event: Event| {
            event.transfers.retain(|transfer| unquote_reference(&transfer.reference) == reference);
            events.extend((!event.transfers.is_empty()).then_some(event));
            Ok::<_, RequestError>(())
        };
        self.scan_history(&account.address, from_height, account.height, add_event).await?;
        Ok(ReferenceMatches { events, freshness: account.freshness })
    }

    /// Passes every event from `from_height` through `to_height` to `visit_event`, oldest first. A node whose final height
    /// is below `to_height` counts as failed.
    pub async fn scan_history<E: From<RequestError>>(
        &self,
        address: &PublicKey,
        from_height: u64,
        to_height: u64,
        visit_event: impl FnMut(Event) -> Result<(), E>,
    ) -> Result<(), E> {
        self.scan_filtered_history(address, from_height, to_height, &[], visit_event).await
    }

    /// Unless `locks` is empty, passes only the account's own transactions whose guard has one of them. With
    /// several locks, events can repeat and arrive in any order.
    pub(crate) async fn scan_filtered_history<E: From<RequestError>>(
        &self,
        address: &PublicKey,
        from_height: u64,
        to_height: u64,
        locks: &[Lock],
        mut visit_event: impl FnMut(Event) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut lock_filters = vec![locks];
        while let Some(locks) = lock_filters.pop() {
            let mut cursor = Cursor::from_height(from_height.max(1)).with_network(self.network_id());
            while cursor.height <= to_height {
                let lock = locks.iter().map(|lock| lock.0).collect();
                let query = &HistoryQuery {
                    cursor: Some(cursor),
                    to_height: Some(to_height),
                    limit: Some(MAX_BATCH_LENGTH),
                    lock,
                };
                let read_page = |node: NodeClient| async move {
                    let page = node.get_history(address, query.clone()).await?;
                    if (page.next_cursor.height, page.next_cursor.index) <= (cursor.height, cursor.index) {
                        return Err(node.create_transport_error(format!("its final height is below {to_height}")));
                    }
                    Ok(page)
                };
                let page = match self.call_with_retries(read_page).await {
                    // A node of release `c5a38ba` accepts one lock per request.
                    Err(error) if locks.len() > 1 && error.get_code() == Some(ErrorCode::MalformedRequest) => {
                        lock_filters.extend(locks.chunks(1));
                        break;
                    }
                    result => result?,
                };
                page.events.into_iter().try_for_each(&mut visit_event)?;
                cursor = page.next_cursor;
            }
        }
        Ok(())
    }

    /// Passes the event of each of the final `sequences` of `lane` to `visit_event`, newest first, and stops at the
    /// first below `from_height`. The cost does not depend on the account's other transactions.
    pub async fn scan_lane(
        &self,
        address: &PublicKey,
        lane: u16,
        mut sequences: Range<u64>,
        from_height: u64,
        mut visit_event: impl FnMut(Event),
    ) -> Result<(), RequestError> {
        while !sequences.is_empty() {
            let query = LaneQuery { from_sequence: sequences.start, before_sequence: sequences.end, from_height };
            let read_page = |node: NodeClient| async move {
                let page = node.get_lane_history(address, lane, query).await?;
                let mut remaining = query.from_sequence..query.before_sequence;
                let is_consecutive = page.events.iter().all(|event| {
                    (event.sender, event.lane, Some(event.sequence)) == (*address, lane, remaining.next_back())
                });
                let is_complete =
                    if page.has_more { !page.events.is_empty() } else { remaining.is_empty() || from_height > 1 };
                if !(is_consecutive && is_complete) {
                    return Err(node.create_transport_error(format!("its history of lane {lane} is incomplete")));
                }
                Ok((page.events, if page.has_more { remaining } else { 0..0 }))
            };
            let (events, remaining) = self.call_with_retries(read_page).await?;
            events.into_iter().for_each(&mut visit_event);
            sequences = remaining;
        }
        Ok(())
    }

    /// Returns the transfer operations of `event`, without the legs of an exchange.
    pub fn list_transfers(&self, event: &Event) -> impl Iterator<Item = Transfer> {
        self.convert_transfers(&event.transfers)
    }

    pub(crate) fn convert_transfers(&self, views: &[TransferView]) -> impl Iterator<Item = Transfer> {
        views.iter().filter(|view| view.kind == TransferKind::Transfer).map(|view| Transfer {
            recipient: view.recipient,
            asset: self.genesis().parse_asset(&view.asset).unwrap_or(AssetId::MAX.into()),
            amount: view.amount,
            reference: view.reference.clone(),
        })
    }
}
