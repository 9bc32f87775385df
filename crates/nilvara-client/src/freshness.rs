//! The rule for acting on a node's answer. `docs/payments.md` states it, and the Python SDK has it in `_freshness.py`.
//!
//! Only `final` and `cancelled` are permanent. Any other answer holds at one height, and a client reports it only if it is
//! **current**: the node's finality advances, it has reached every height that the client had seen before the request, and it has
//! finalized a block that did not exist when the call began. After a halt of any of its nodes, a client reports no outcome.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use nilvara_api::{
    Account, ApiError, ErrorCode, EventPage, InstructionPage, PaymentList, PaymentState, Reason, ReferenceList,
};
use tokio::time::{Instant, sleep};

use crate::{Client, NodeClient, RequestError};

pub(crate) const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MIN_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
/// About twice the latency of finality.
const CONFIRMATION_TIMEOUT_BLOCK_COUNT: u32 = 10;

/// A node's answer that holds at one final height.
pub trait HeightAnswer {
    fn get_height(&self) -> u64;

    fn get_withheld_reason(&self) -> Option<Reason>;

    /// Returns whether a later block can contradict the answer.
    fn can_be_outdated(&self) -> bool {
        true
    }
}

impl HeightAnswer for PaymentList {
    fn get_height(&self) -> u64 {
        self.checked_height
    }

    fn get_withheld_reason(&self) -> Option<Reason> {
        self.withheld_reason
    }

    fn can_be_outdated(&self) -> bool {
        self.results.iter().any(|status| can_be_outdated(status.status))
    }
}

impl HeightAnswer for ReferenceList {
    fn get_height(&self) -> u64 {
        self.checked_height
    }

    fn get_withheld_reason(&self) -> Option<Reason> {
        self.withheld_reason
    }
}

impl HeightAnswer for InstructionPage {
    fn get_height(&self) -> u64 {
        self.height
    }

    fn get_withheld_reason(&self) -> Option<Reason> {
        self.freshness.withheld_reason
    }
}

impl HeightAnswer for EventPage {
    fn get_height(&self) -> u64 {
        self.freshness.final_height
    }

    fn get_withheld_reason(&self) -> Option<Reason> {
        self.freshness.withheld_reason
    }

    /// Events are permanent, and the page's cursor shows where it ends.
    fn can_be_outdated(&self) -> bool {
        false
    }
}

impl HeightAnswer for Account {
    fn get_height(&self) -> u64 {
        self.height
    }

    fn get_withheld_reason(&self) -> Option<Reason> {
        self.freshness.withheld_reason
    }
}

/// `pending` and `unknown` leave the outcome open, so no block contradicts them.
pub(crate) fn can_be_outdated(state: PaymentState) -> bool {
    match state {
        PaymentState::Final | PaymentState::Cancelled | PaymentState::Pending | PaymentState::Unknown => false,
        PaymentState::NotFound | PaymentState::Queued | PaymentState::Rejected | PaymentState::Expired => true,
    }
}

/// Fails unless the finality of `node` advances, and `answer` has reached `seen_height`.
pub(crate) fn check_advancing(
    node: &NodeClient,
    answer: &impl HeightAnswer,
    seen_height: u64,
) -> Result<(), RequestError> {
    match answer.get_withheld_reason() {
        Some(reason) => Err(RequestError::WithheldFinality(reason)),
        None if answer.get_height() < seen_height => {
            Err(RequestError::Behind { url: node.url().to_owned(), height: seen_height })
        }
        None => Ok(()),
    }
}

/// Tells whether a final height is new for one call. A node that was just cut off withholds nothing yet, but cannot finalize a
/// block above its tip.
#[derive(Default)]
pub(crate) struct Confirmation {
    /// The highest tip of the nodes at some time during the call, once they have answered.
    tip_height: Option<Arc<OnceLock<u64>>>,
    /// The lowest height that is known to have a transaction that the call has signed.
    own_height: Option<u64>,
}

impl Confirmation {
    /// Asks the nodes for their tips in the background, once. `final_height` is that of an answer to the call.
    pub fn request_tips(&mut self, client: &Client, final_height: u64) {
        if self.tip_height.is_some() {
            return;
        }
        let (client, result) = (client.clone(), Arc::downgrade(self.tip_height.insert(Arc::default())));
        tokio::spawn(async move {
            while result.strong_count() > 0 {
                if let Some((statuses, result)) = client.list_node_statuses().await.ok().zip(result.upgrade()) {
                    let _ = result.set(statuses.iter().map(|status| status.tip_height).fold(final_height, u64::max));
                    return;
                }
                sleep(CONFIRMATION_POLL_INTERVAL).await;
            }
        });
    }

    pub fn record_own_outcome(&mut self, height: u64) {
        self.own_height = Some(self.own_height.map_or(height, |own_height| own_height.min(height)));
    }

    pub fn is_new_height(&mut self, client: &Client, final_height: u64) -> bool {
        if self.own_height.is_some_and(|height| height <= final_height) {
            return true;
        }
        self.request_tips(client, final_height);
        self.tip_height.as_ref().and_then(|height| height.get()).is_some_and(|&height| height < final_height)
    }
}

impl Client {
    /// Repeats `read`, such as [`Self::look_up_payments`], until its answer is permanent or current. That takes one round of
    /// finality. Fails with [`RequestError::WithheldFinality`] if the answer has a `withheld_reason`, and with
    /// [`RequestError::Unconfirmed`] after [`Self::get_confirmation_timeout`].
    pub async fn confirm_answer<T: HeightAnswer, E: From<RequestError>, F: Future<Output = Result<T, E>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, E> {
        let (deadline, mut confirmation) = (Instant::now() + self.get_confirmation_timeout(), Confirmation::default());
        loop {
            let (seen_height, answer) = (self.get_seen_height(), read().await?);
            let height = answer.get_height();
            if answer.can_be_outdated()
                && let Some(reason) = answer.get_withheld_reason()
            {
                return Err(RequestError::WithheldFinality(reason).into());
            }
            if !answer.can_be_outdated() || (confirmation.is_new_height(self, height) && height >= seen_height) {
                self.check_halts(u64::MAX).await?;
                return Ok(answer);
            }
            if Instant::now() >= deadline {
                return Err(RequestError::Unconfirmed.into());
            }
            sleep(CONFIRMATION_POLL_INTERVAL).await;
        }
    }

    /// Returns the longer of 10 s and 10 block intervals.
    pub fn get_confirmation_timeout(&self) -> Duration {
        let block_interval = Duration::from_millis(self.genesis().parameters.block_interval_ms);
        MIN_CONFIRMATION_TIMEOUT.max(block_interval * CONFIRMATION_TIMEOUT_BLOCK_COUNT)
    }

    /// Returns the highest final height that any node has reported to this client.
    pub fn get_seen_height(&self) -> u64 {
        self.list_nodes().map(|node| node.observations.get_final_height()).fold(0, u64::max)
    }

    /// Fails if a node has reported a halt that withdraws `height`, until that node reports otherwise. Call this before reporting
    /// an outcome at `height`. Waits up to 2 s for a node without a recent answer, unless its last probe has failed.
    pub async fn check_halts(&self, height: u64) -> Result<(), RequestError> {
        self.probe_other_nodes();
        while self.list_nodes().any(|node| node.observations.is_awaiting_probe()) {
            sleep(CONFIRMATION_POLL_INTERVAL / 10).await;
        }
        self.check_known_halts(height)
    }

    /// Asks each node that has no recent answer for its status. The current node shows its halt in the call's own requests.
    pub(crate) fn probe_other_nodes(&self) {
        let nodes = self.list_nodes().enumerate().filter(|(index, _)| *index != self.get_current_index());
        nodes.filter(|(_, node)| node.observations.is_probe_due()).for_each(|(_, node)| node.start_probe());
    }

    /// Like [`Self::check_halts`], without waiting.
    pub fn check_known_halts(&self, height: u64) -> Result<(), RequestError> {
        self.probe_other_nodes();
        let is_affected = |node: &&NodeClient| node.observations.get_conflict_height().is_some_and(|low| low <= height);
        let Some(node) = self.list_nodes().find(is_affected) else { return Ok(()) };
        node.start_probe();
        let error = ApiError::new(ErrorCode::Halted, "the node has halted on conflicting certificates");
        Err(RequestError::Refused { url: node.url().to_owned(), error })
    }
}
