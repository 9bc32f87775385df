//! Look-ups of an account's payments on whichever node has a complete index.

use futures::{StreamExt, TryStreamExt, stream};
use nilvara_api::{
    ErrorCode, EventPage, HistoryQuery, InstructionPage, InstructionQuery, MAX_BATCH_LENGTH, PaymentList,
    PaymentLookupRequest, PaymentState, Reason, ReferenceList, ReferenceLookupRequest, ReferenceQuery, WaitQuery,
};
use nilvara_types::{PaymentId, PublicKey};

use crate::{Client, HeightAnswer, NodeClient, RequestError, freshness::check_advancing};

const CONCURRENT_REQUEST_COUNT: usize = 4;

type Result<T> = std::result::Result<T, RequestError>;

impl Client {
    /// Returns the state of one or more `ids`, none of them `unknown`. Each holds at `checked_height` or later.
    ///
    /// Prefers a node whose finality advances, but the answer can be outdated, so report only that of
    /// [`Self::look_up_current_payments`]. If no node has a complete index, fails with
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
                check_completeness(&node, &list, request.from_height)?;
                Ok(list)
            };
            self.call_current_node(call).await
        };
        let lists = stream::iter(split_request(ids)).map(look_up_chunk).buffered(CONCURRENT_REQUEST_COUNT);
        let merged = lists.try_collect::<Vec<_>>().await?.into_iter().reduce(|mut merged, list| {
            merged.checked_height = merged.checked_height.min(list.checked_height);
            merged.block_version = merged.block_version.max(list.block_version);
            merged.ledger_time_ms = merged.ledger_time_ms.min(list.ledger_time_ms);
            merged.withheld_reason = merged.withheld_reason.or(list.withheld_reason);
            merged.results.extend(list.results);
            merged
        });
        Ok(merged.expect("there is at least one request"))
    }

    /// Like [`Self::look_up_payments`], but each state is permanent, `pending` or [current](Self::confirm_answer), and so fit to
    /// report.
    pub async fn look_up_current_payments(
        &self,
        sender: &PublicKey,
        ids: &[PaymentId],
        from_height: Option<u64>,
    ) -> Result<PaymentList> {
        self.confirm_answer(|| self.look_up_payments(sender, ids, from_height)).await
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
            let (mut lists, mut chunks) = (Vec::new(), vec![queries]);
            while let Some(queries) = chunks.pop() {
                let request = &ReferenceLookupRequest { queries, from_height: from_height.or(self.from_height) };
                let call = |node: NodeClient| async move { node.look_up_references(sender, request).await };
                match self.call_current_node(call).await {
                    // The queries have too many matches together.
                    Err(error) if error.get_code() == Some(ErrorCode::RequestTooLarge) && request.queries.len() > 1 => {
                        let (first, second) = request.queries.split_at(request.queries.len() / 2);
                        chunks.extend([second.to_vec(), first.to_vec()]);
                    }
                    result => lists.push(result?),
                }
            }
            Ok::<_, RequestError>(lists)
        };
        let lists = stream::iter(split_request(queries)).map(look_up_chunk).buffered(CONCURRENT_REQUEST_COUNT);
        let merged = lists.try_concat().await?.into_iter().reduce(|mut merged, list| {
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
        let call = |node: NodeClient| async move { node.get_history(address, query.clone()).await };
        self.call_current_node(call).await
    }

    /// Returns a page of the open instructions in which `address` is a party. Prefers a node whose finality advances.
    pub async fn list_instructions(&self, address: &PublicKey, query: &InstructionQuery) -> Result<InstructionPage> {
        let call = |node: NodeClient| async move { node.get_instructions(address, query).await };
        self.call_current_node(call).await
    }

    /// Returns the first answer without a `withheld_reason`, or else the last. Passes over one that has none, can be outdated, and
    /// is below a height that the client has seen.
    pub(crate) async fn call_current_node<T: HeightAnswer, F: Future<Output = Result<T>>>(
        &self,
        call: impl Fn(NodeClient) -> F,
    ) -> Result<T> {
        let (mut remaining_count, seen_height) = (self.count_nodes(), self.get_seen_height());
        loop {
            remaining_count -= 1;
            let call_checked_node = async |node: NodeClient| {
                self.rollback_check.check_node(&node).await?;
                let answer = call(node.clone()).await?;
                if answer.can_be_outdated() && answer.get_withheld_reason().is_none() {
                    check_advancing(&node, &answer, seen_height)?;
                }
                Ok(answer)
            };
            let answer = self.call_with_retries(call_checked_node).await?;
            self.check_halts(u64::MAX).await?;
            if answer.get_withheld_reason().is_none() || remaining_count == 0 {
                return Ok(answer);
            }
            self.switch_node(self.get_current_index());
        }
    }
}

/// Returns at least one chunk, so that a node refuses an empty look-up.
fn split_request<T: Clone>(items: &[T]) -> Vec<Vec<T>> {
    if items.is_empty() { vec![Vec::new()] } else { items.chunks(MAX_BATCH_LENGTH).map(<[T]>::to_vec).collect() }
}

/// Fails if a result of `list`, the answer of `node` to a look-up with `from_height`, is `unknown`.
pub(crate) fn check_completeness(node: &NodeClient, list: &PaymentList, from_height: Option<u64>) -> Result<()> {
    let Some(status) = list.results.iter().find(|status| status.status == PaymentState::Unknown) else { return Ok(()) };
    let (url, final_height) = (node.url().to_owned(), list.checked_height);
    Err(match (status.reason.unwrap_or(Reason::Syncing), from_height) {
        (Reason::Syncing, Some(from_height)) if from_height > final_height + 1 && list.withheld_reason.is_none() => {
            RequestError::BehindFromHeight { url, from_height, final_height }
        }
        (reason, _) => RequestError::IncompleteIndex { url, reason },
    })
}
