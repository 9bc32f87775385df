//! A client that asks every node random questions about final blocks, and checks the answers as they arrive.
//!
//! Each question has one answer. A node may postpone it, but only a pruning node may refuse it permanently.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    convert::Infallible,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use nilvara_api::{
    BlockPageQuery, Cursor, ErrorCode, EventPage, EventsQuery, HistoryQuery, NetworkInfo, NodeStatus, Status,
    TransactionStatus, WaitQuery,
};
use nilvara_client::{NodeClient, RequestError};
use nilvara_types::{NetworkId, Transaction};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::harness::RECOVERY_TIMEOUT;

const ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// A node that gives no `withheld_reason` has every block that was final on another node this long before.
const MAX_UNREPORTED_LAG: Duration = Duration::from_secs(20);
/// Half of the questions are about this many latest heights.
const RECENT_HEIGHT_COUNT: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Route {
    Block,
    BlockTransactions,
    FinalBlocks,
    Events,
    History,
    Balances,
    Outcome,
    Resend,
    Proof,
    Checkpoint,
}

const ROUTES: [Route; 10] = {
    use Route::*;
    [Block, BlockTransactions, FinalBlocks, Events, History, Balances, Outcome, Resend, Proof, Checkpoint]
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Query {
    route: Route,
    height: u64,
    index: u32,
}

pub(super) struct QueryChecker {
    clients: Vec<NodeClient>,
    network_id: NetworkId,
    epoch_length: u64,
    pruning_nodes: Mutex<BTreeSet<usize>>,
    /// By height, when a status first had it as the highest final one.
    final_times: Mutex<BTreeMap<u64, Instant>>,
    /// The first answer, and its node.
    answers: Mutex<HashMap<Query, (Value, usize)>>,
}

fn describe_page(page: EventPage) -> Value {
    page.events.iter().map(|event| json!([event.id, event.status, event.fee.to_string(), event.transfers])).collect()
}

impl QueryChecker {
    pub fn new(clients: Vec<NodeClient>, network: &NetworkInfo, pruning_node: Option<usize>) -> Self {
        let (network_id, epoch_length) = (network.network_id, network.genesis.parameters.epoch_length);
        Self {
            clients,
            network_id,
            epoch_length,
            pruning_nodes: BTreeSet::from_iter(pruning_node).into(),
            final_times: Mutex::default(),
            answers: Mutex::default(),
        }
    }

    pub fn may_prune(&self, node: usize) -> bool {
        self.pruning_nodes.lock().contains(&node)
    }

    pub fn set_pruning(&self, node: usize, may_prune: bool) {
        let mut nodes = self.pruning_nodes.lock();
        if may_prune {
            nodes.insert(node)
        } else {
            nodes.remove(&node)
        };
    }

    /// Returns the highest height that was reported final at least `age` ago.
    fn find_final_height(&self, age: Duration) -> u64 {
        self.final_times.lock().iter().rfind(|(_, time)| time.elapsed() >= age).map_or(0, |(height, _)| *height)
    }

    /// Returns at the first violation. The rounds overlap, so requests also wait for a paused node.
    pub async fn send_queries(&self) -> Result<Infallible> {
        let rounds = stream::repeat(()).then(|()| sleep(ROUND_INTERVAL)).map(Ok);
        let run_round = |()| async {
            let freshness_checks = try_join_all((0..self.clients.len()).map(|node| self.check_freshness(node)));
            tokio::try_join!(freshness_checks, self.check_random_query()).map(drop)
        };
        rounds.try_for_each_concurrent(None, run_round).await?;
        unreachable!("the stream of rounds is infinite")
    }

    /// Checks the answers with which a node states that it is current.
    async fn check_freshness(&self, node: usize) -> Result<()> {
        let (client, min_height) = (&self.clients[node], self.find_final_height(MAX_UNREPORTED_LAG));
        let (subject, height) = match rand::random_range(0..3) {
            0 => {
                let Ok(NodeStatus { final_height, withheld_reason, .. }) = client.get_status().await else {
                    return Ok(());
                };
                if final_height > self.find_final_height(Duration::ZERO) {
                    self.final_times.lock().insert(final_height, Instant::now());
                }
                ("gives no withheld_reason", withheld_reason.is_none().then_some(final_height))
            }
            1 => ("is ready", self.read_ready_height(node).await?),
            _ => {
                let read_start = async { client.stream_events(&EventsQuery::default()).await.ok()?.next().await?.ok() };
                ("opens a stream without a cursor", read_start.await.map(|message| message.get_cursor().height - 1))
            }
        };
        if let Some(height) = height.filter(|height| *height < min_height) {
            bail!("node {node} {subject} at height {height}, but {min_height} was final {MAX_UNREPORTED_LAG:?} before");
        }
        Ok(())
    }

    /// Returns the final height if the node is ready. An operator may then erase another copy of the history.
    pub async fn read_ready_height(&self, node: usize) -> Result<Option<u64>> {
        let Ok(status) = self.clients[node].check_readiness().await else { return Ok(None) };
        let first_height = status.first_stored_height;
        ensure!(
            first_height <= 1 || self.may_prune(node),
            "node {node} is ready without the blocks below height {first_height}"
        );
        Ok(Some(status.final_height))
    }

    async fn check_random_query(&self) -> Result<()> {
        let final_height = self.find_final_height(Duration::ZERO);
        let first_height = if rand::random() { final_height.saturating_sub(RECENT_HEIGHT_COUNT) } else { 0 };
        let height = rand::random_range(first_height..=final_height);
        let source = &self.clients[rand::random_range(0..self.clients.len())];
        let Ok(executed) = source.get_executed_block(height).await else { return Ok(()) };
        let transactions = Vec::from_iter(executed.payload.iter().zip(0..));
        let Some(&(transaction, index)) = transactions.choose(&mut rand::rng()) else { return Ok(()) };
        let query = Query { route: ROUTES[rand::random_range(0..ROUTES.len())], height, index };
        // The batches that the ledger creates have no signature.
        if query.route != Route::Resend || !transaction.is_resolution() {
            try_join_all((0..self.clients.len()).map(|node| self.check_query(node, query, transaction))).await?;
        }
        Ok(())
    }

    /// Expects every node that does not prune to serve every final block and epoch, once it has repaired its files.
    pub async fn check_whole_history(&self) -> Result<()> {
        let heights = 1..=self.find_final_height(Duration::ZERO);
        let epoch_queries =
            heights.clone().step_by(self.epoch_length as usize).map(|height| (Route::Checkpoint, height));
        for (route, height) in heights.map(|height| (Route::BlockTransactions, height)).chain(epoch_queries) {
            let query = Query { route, height, index: 0 };
            for node in (0..self.clients.len()).filter(|&node| !self.may_prune(node)) {
                let deadline = Instant::now() + RECOVERY_TIMEOUT;
                let answer = loop {
                    match self.send_query(node, query, None).await {
                        Err(error) if error.is_retryable() && Instant::now() < deadline => sleep(ROUND_INTERVAL).await,
                        result => break result.with_context(|| format!("node {node} does not serve {query:?}"))?,
                    }
                };
                self.compare_answer(node, query, answer.into())?;
            }
            self.answers.lock().remove(&query);
        }
        Ok(())
    }

    async fn check_query(&self, node: usize, query: Query, transaction: &Transaction) -> Result<()> {
        let error = match self.send_query(node, query, Some(transaction)).await {
            Ok(answer) => return answer.map_or(Ok(()), |answer| self.compare_answer(node, query, answer)),
            Err(error) => error,
        };
        let is_allowed = match error.get_code() {
            Some(ErrorCode::HistoryUnavailable) => self.may_prune(node),
            // They are retryable only after a change of the account.
            Some(ErrorCode::UnfundedFee | ErrorCode::UnauthorizedSigner) => false,
            _ => error.is_retryable(),
        };
        ensure!(is_allowed, "node {node} permanently refuses {query:?}, which is final: {error}");
        Ok(())
    }

    fn compare_answer(&self, node: usize, query: Query, answer: Value) -> Result<()> {
        let mut answers = self.answers.lock();
        let (expected, first_node) = answers.entry(query).or_insert_with(|| (answer.clone(), node));
        ensure!(
            answer == *expected,
            "node {node} answers {query:?} with {answer}, and node {first_node} with {expected}"
        );
        Ok(())
    }

    /// Returns the part of the answer that all nodes share, or `None` if the node does not know it yet.
    async fn send_query(
        &self,
        node: usize,
        Query { route, height, index }: Query,
        transaction: Option<&Transaction>,
    ) -> Result<Option<Value>, RequestError> {
        let client = &self.clients[node];
        let cursor = Some(Cursor::new(height, index).with_network(&self.network_id));
        let describe_status = |status: TransactionStatus| match status.error {
            Some(error) => Err(RequestError::Refused { url: client.url().into(), error }),
            None => Ok(status.position.map(|position| json!([status.status, status.reason, position]))),
        };
        Ok(match (route, transaction) {
            (Route::Block, _) => {
                let block = client.get_block(height).await?;
                (block.status == Status::Final).then(|| json!([block.hash, block.timestamp_ms]))
            }
            (Route::BlockTransactions, _) => {
                let query = BlockPageQuery { from_index: index, limit: None };
                Some(describe_page(client.get_block_transactions(height, query).await?))
            }
            (Route::FinalBlocks, _) => {
                client.stream_final_blocks(Some(height)).await?.try_next().await?.map(|block| json!(block.hash))
            }
            (Route::Events, Some(transaction)) => {
                let mut messages =
                    client.stream_events(&EventsQuery { account: vec![*transaction.sender()], cursor }).await?.skip(1);
                messages.try_next().await?.map(|message| json!(message.get_cursor()))
            }
            (Route::History, Some(transaction)) => {
                let query = HistoryQuery { cursor, to_height: Some(height), limit: None };
                let page = client.get_history(transaction.sender(), query).await?;
                (page.freshness.final_height >= height && !page.has_more).then(|| describe_page(page))
            }
            (Route::Balances, Some(transaction)) => {
                Some(format!("{:?}", client.get_balances(transaction.sender(), height).await?.balances).into())
            }
            (Route::Outcome, Some(transaction)) => {
                describe_status(client.get_transaction(transaction.id(), WaitQuery::default()).await?)?
            }
            (Route::Resend, Some(transaction)) => {
                describe_status(client.submit_transactions(std::slice::from_ref(transaction)).await?.remove(0))?
            }
            (Route::Proof, Some(transaction)) => {
                Some(json!(client.get_transaction_proof(transaction.id()).await?.merkle_path))
            }
            (Route::Checkpoint, _) => Some(json!(client.get_checkpoint(Some(height / self.epoch_length)).await?)),
            (_, None) => None,
        })
    }
}
