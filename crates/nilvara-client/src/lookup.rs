//! Look-ups of an account's payments on whichever node has a complete index.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use nilvara_api::{
    ApiError, ErrorCode, EventPage, HistoryQuery, InstructionPage, InstructionQuery, MAX_BATCH_LENGTH, PaymentList,
    PaymentLookupRequest, PaymentState, PaymentStatus, Reason, ReferenceList, ReferenceLookupRequest, ReferenceQuery,
    WaitQuery,
};
use nilvara_types::{PaymentId, PublicKey};

use tokio::time::{Instant, sleep};

use crate::{Client, NodeClient, RequestError, client::SYNC_POLL_INTERVAL};

const CONCURRENT_REQUEST_COUNT: usize = 4;
const MIN_ABSENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// About twice the latency of finality.
const ABSENCE_TIMEOUT_BLOCK_COUNT: u32 = 10;

type Result<T> = std::result::Result<T, RequestError>;

impl Client {
    /// Returns the state of one or more `ids`, none of them `unknown`. Each holds at `checked_height` or later.
    ///
    /// Prefers a node whose finality advances. If no node has a complete index, fails with
    /// [`RequestError::IncompleteIndex`].
    pub async fn look_up_payments(
        &self,
        sender: &PublicKey,
        ids: &[PaymentId],
        from_height: Option<u64>,
    ) -> Result<PaymentList> {
        let look_up_chunk = |ids: Vec<PaymentId>| async move {
            let request =
                &PaymentLookupRequest { ids, from_height: from_height.or(self.from_height), after_height: None };
            let call = |node: NodeClient| async move {
                let list = node.look_up_payments(sender, request, WaitQuery::default()).await?;
                check_completeness(&node, &list.results)?;
                Ok((list.withheld_reason, list))
            };
            self.call_current_node(call).await
        };
        let lists = stream::iter(split_request(ids)).map(look_up_chunk).buffered(CONCURRENT_REQUEST_COUNT);
        let merged = lists.try_collect::<Vec<_>>().await?.into_iter().reduce(|mut merged, list| {
            merged.checked_height = merged.checked_height.min(list.checked_height);
            merged.ledger_time_ms = merged.ledger_time_ms.min(list.ledger_time_ms);
            merged.withheld_reason = merged.withheld_reason.or(list.withheld_reason);
            merged.results.extend(list.results);
            merged
        });
        Ok(merged.expect("there is at least one request"))
    }

    /// Repeats `look_up` while it reads `not_found` without a `withheld_reason`, until its height is above the nodes' present
    /// tips. A node that was just cut off withholds nothing yet, but cannot finalize such a block. Returns `None` after the
    /// longer of 10 s and 10 block intervals.
    pub async fn confirm_absence<E: From<RequestError>, F: Future<Output = std::result::Result<PaymentList, E>>>(
        &self,
        look_up: impl Fn() -> F,
    ) -> std::result::Result<Option<PaymentList>, E> {
        let block_interval = Duration::from_millis(self.genesis().parameters.block_interval_ms);
        let deadline = Instant::now() + MIN_ABSENCE_TIMEOUT.max(block_interval * ABSENCE_TIMEOUT_BLOCK_COUNT);
        let is_absent = |list: &PaymentList| {
            list.withheld_reason.is_none() && list.results.iter().any(|result| result.status == PaymentState::NotFound)
        };
        let mut list = look_up().await?;
        let statuses = if is_absent(&list) { self.list_node_statuses().await? } else { Vec::new() };
        let tip_height = statuses.iter().map(|status| status.tip_height).fold(list.checked_height, u64::max);
        while is_absent(&list) && list.checked_height <= tip_height {
            if Instant::now() >= deadline {
                return Ok(None);
            }
            sleep(SYNC_POLL_INTERVAL).await;
            list = look_up().await?;
        }
        Ok(Some(list))
    }

    /// Returns the settled and pending transfers of `sender` for one or more `queries`. Fails over like
    /// [`Self::look_up_payments`].
    pub async fn look_up_references(
        &self,
        sender: &PublicKey,
        queries: &[ReferenceQuery],
        from_height: Option<u64>,
    ) -> Result<ReferenceList> {
        let look_up_chunk = |queries: Vec<ReferenceQuery>| async move {
            let request = &ReferenceLookupRequest { queries, from_height: from_height.or(self.from_height) };
            let call = |node: NodeClient| async move {
                node.look_up_references(sender, request).await.map(|list| (list.withheld_reason, list))
            };
            self.call_current_node(call).await
        };
        let lists = stream::iter(split_request(queries)).map(look_up_chunk).buffered(CONCURRENT_REQUEST_COUNT);
        let merged = lists.try_collect::<Vec<_>>().await?.into_iter().reduce(|mut merged, list| {
            merged.checked_height = merged.checked_height.min(list.checked_height);
            merged.withheld_reason = merged.withheld_reason.or(list.withheld_reason);
            merged.results.extend(list.results);
            merged.lossy_results.extend(list.lossy_results);
            merged.unstable_transfers.extend(list.unstable_transfers);
            merged
        });
        Ok(merged.expect("there is at least one request"))
    }

    /// Like [`Self::get_history`], but prefers a node whose finality advances, so that polling leaves one that is cut off.
    pub async fn get_current_history(&self, address: &PublicKey, query: &HistoryQuery) -> Result<EventPage> {
        let call = |node: NodeClient| async move {
            node.get_history(address, query.clone()).await.map(|page| (page.freshness.withheld_reason, page))
        };
        self.call_current_node(call).await
    }

    /// Returns a page of the open instructions in which `address` is a party. Prefers a node whose finality advances.
    pub async fn list_instructions(&self, address: &PublicKey, query: &InstructionQuery) -> Result<InstructionPage> {
        let call = |node: NodeClient| async move {
            node.get_instructions(address, query).await.map(|page| (page.freshness.withheld_reason, page))
        };
        self.call_current_node(call).await
    }

    /// `call` returns a node's `withheld_reason` and answer. Returns the first answer without one, or else the last.
    async fn call_current_node<T, F: Future<Output = Result<(Option<Reason>, T)>>>(
        &self,
        call: impl Fn(NodeClient) -> F,
    ) -> Result<T> {
        let mut remaining_count = self.count_nodes();
        loop {
            remaining_count -= 1;
            let call_checked_node = async |node: NodeClient| {
                self.rollback_check.check_node(&node).await?;
                call(node).await
            };
            match self.call_with_retries(call_checked_node).await? {
                (Some(Reason::Halted), _) => {
                    let error = ApiError::new(ErrorCode::Halted, "the node has halted on conflicting certificates");
                    return Err(RequestError::Refused { url: self.get_current_url().to_owned(), error });
                }
                (Some(_), _) if remaining_count > 0 => self.switch_node(self.get_current_index()),
                (_, answer) => return Ok(answer),
            }
        }
    }
}

/// Returns at least one chunk, so that a node refuses an empty look-up.
fn split_request<T: Clone>(items: &[T]) -> Vec<Vec<T>> {
    if items.is_empty() { vec![Vec::new()] } else { items.chunks(MAX_BATCH_LENGTH).map(<[T]>::to_vec).collect() }
}

pub(crate) fn check_completeness(node: &NodeClient, statuses: &[PaymentStatus]) -> Result<()> {
    statuses.iter().find(|status| status.status == PaymentState::Unknown).map_or(Ok(()), |status| {
        let reason = status.reason.unwrap_or(Reason::HistoryUnavailable);
        Err(RequestError::IncompleteIndex { url: node.url().to_owned(), reason })
    })
}
