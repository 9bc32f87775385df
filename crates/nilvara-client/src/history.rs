//! Reads the history of an account completely, or fails.

use nilvara_api::{
    Account, Cursor, Event, EventPage, Freshness, HistoryQuery, InstructionView, MAX_BATCH_LENGTH, PaymentState,
    Status, unquote_reference,
};
use nilvara_types::PublicKey;

use crate::{Client, NodeClient, RequestError};

/// The outcomes with one payment reference, oldest first.
#[derive(Clone, Debug, serde::Serialize)]
pub struct ReferenceMatches {
    /// Each has only the matching transfers. Those that a final batch has rejected, and the instructions that have ended
    /// unsettled, are in a `rejected` copy of their event.
    pub events: Vec<Event>,
    /// The queued transfers, trades and holds that can still settle.
    pub open_instructions: Vec<InstructionView>,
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
    pub async fn find_transfers(
        &self,
        address: &PublicKey,
        reference: &str,
        from_height: u64,
    ) -> Result<ReferenceMatches, RequestError> {
        self.scan_transfers(&self.get_account(address).await?, reference, from_height).await
    }

    /// Returns the matches from `from_height` through `account.height`, whichever nodes answer.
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
        let mut open_instructions = Vec::<InstructionView>::new();
        let add_event = |mut event: Event| {
            event
                .instructions
                .retain(|view| view.legs.iter().any(|leg| unquote_reference(&leg.reference) == reference));
            for view in &event.instructions {
                if view.status == PaymentState::Queued {
                    open_instructions.push(view.clone());
                } else if event.is_resolution {
                    open_instructions.retain(|open| (open.sender, open.payment_id) != (view.sender, view.payment_id));
                }
            }
            event.transfers.retain(|transfer| unquote_reference(&transfer.reference) == reference);
            event.rejected_transfers.retain(|transfer| unquote_reference(&transfer.reference) == reference);
            let rejection = take_rejection(&mut event);
            events.extend((!event.transfers.is_empty()).then_some(event).into_iter().chain(rejection));
            Ok::<_, RequestError>(())
        };
        self.scan_history(&account.address, from_height, account.height, add_event).await?;
        Ok(ReferenceMatches { events, open_instructions, freshness: account.freshness })
    }

    /// Returns the page at `cursor`, from a node whose final height reaches it.
    pub async fn read_history_page(
        &self,
        address: &PublicKey,
        cursor: Cursor,
        to_height: u64,
    ) -> Result<EventPage, RequestError> {
        self.read_history_events(address, cursor, to_height, MAX_BATCH_LENGTH).await
    }

    /// Like [`Self::read_history_page`], with at most `max_event_count` events.
    pub async fn read_history_events(
        &self,
        address: &PublicKey,
        cursor: Cursor,
        to_height: u64,
        max_event_count: usize,
    ) -> Result<EventPage, RequestError> {
        let query = HistoryQuery { cursor: Some(cursor), to_height: Some(to_height), limit: Some(max_event_count) };
        let read_page = |node: NodeClient| {
            let query = query.clone();
            async move {
                let page = node.get_history(address, query).await?;
                if (page.next_cursor.height, page.next_cursor.index) <= (cursor.height, cursor.index) {
                    return Err(RequestError::Behind { url: node.url().to_owned(), height: to_height });
                }
                Ok(page)
            }
        };
        let page = self.call_with_retries(read_page).await?;
        if let Some(event) = page.events.last() {
            self.check_halts(event.position.height).await?;
        }
        Ok(page)
    }

    /// Passes every event from `from_height` through `to_height` to `visit_event`, oldest first. A node whose final height
    /// is below `to_height` counts as failed.
    pub async fn scan_history<E: From<RequestError>>(
        &self,
        address: &PublicKey,
        from_height: u64,
        to_height: u64,
        mut visit_event: impl FnMut(Event) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut cursor = Cursor::from_height(from_height.max(1)).with_network(self.network_id());
        while cursor.height <= to_height {
            let page = self.read_history_page(address, cursor, to_height).await?;
            page.events.into_iter().try_for_each(&mut visit_event)?;
            cursor = page.next_cursor;
        }
        Ok(())
    }
}

/// Returns the legs of `event` that will move no funds, and that its `transfers` lack, as a rejected event.
fn take_rejection(event: &mut Event) -> Option<Event> {
    let mut transfers = std::mem::take(&mut event.rejected_transfers);
    let is_listed = |id| event.transfers.iter().chain(&transfers).any(|transfer| transfer.payment_id == Some(id));
    let has_failed = |view: &&InstructionView| !matches!(view.status, PaymentState::Final | PaymentState::Queued);
    let views = event.instructions.iter().filter(has_failed).filter(|view| !is_listed(view.payment_id));
    transfers.extend(Vec::from_iter(views.flat_map(|view| view.legs.clone())));
    let payment_id = transfers.first()?.payment_id;
    let reason =
        event.payments.iter().find(|payment| Some(payment.payment_id) == payment_id).and_then(|payment| payment.reason);
    Some(Event { status: Status::Rejected, reason, transfers, ..event.clone() })
}
