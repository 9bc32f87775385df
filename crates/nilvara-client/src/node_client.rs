//! One method per route of one node. It repeats only a request that a proxy's rate limit has refused.

use std::{
    error::Error,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, future, stream::BoxStream};
use nilvara_api::{
    Account, AccountQuery, BINARY_CONTENT_TYPE, BLOCK_MESSAGE, Balances, BalancesQuery, BlockPageQuery, BlockView,
    CURSOR_MESSAGE, CheckpointQuery, CheckpointView, ConsensusView, CurrencySupply, Cursor, EpochProofView, ErrorCode,
    ErrorResponse, Event, EventPage, EventsQuery, FAILURE_MESSAGE, FinalBlock, FinalBlocksQuery, HeightQuery,
    HeightRate, HeightView, HistoryQuery, HolderQuery, LookupRequest, NETWORK_ID_HEADER, NetworkInfo, NodeStatus,
    OUTCOME_MESSAGE, PaymentList, PaymentLookupRequest, Prices, Progress, RecentEventsQuery, ReferenceList,
    ReferenceLookupRequest, StateProofView, StatusList, TransactionContent, TransactionProof, TransactionStatus,
    WaitQuery,
};
use nilvara_types::{
    EpochProof, ExecutedBlock, IssuedCurrency, NetworkId, PublicKey, StateProof, Transaction, TransactionId,
};
use reqwest::{RequestBuilder, Response, header::CONTENT_TYPE};
use serde::de::DeserializeOwned;
use sse_stream::SseByteStream;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    HeightAnswer, RequestError, endpoint::create_http_client, error::describe_root_cause, observations::Observations,
};

pub(crate) const DEFAULT_REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Three times the server's keep-alive interval.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// A proxy's refusal within this time of a node's response counts as a rate limit, and the request is repeated for as long.
const RATE_LIMIT_DURATION: Duration = Duration::from_secs(2);
const MIN_RATE_LIMIT_DELAY: Duration = Duration::from_millis(100);

type Result<T> = std::result::Result<T, RequestError>;

/// One message of an event stream.
#[derive(Clone, Debug, PartialEq)]
pub enum StreamMessage {
    Outcome(Box<Event>),
    /// Every matching event before this cursor has been sent.
    Progress(Cursor),
}

impl StreamMessage {
    /// Returns the cursor that resumes after this message.
    pub fn get_cursor(&self) -> Cursor {
        match self {
            Self::Outcome(event) => event.cursor,
            Self::Progress(cursor) => *cursor,
        }
    }
}

/// A client of one node. Clones share a connection pool.
#[derive(Clone, Debug)]
pub struct NodeClient {
    http: reqwest::Client,
    url: Arc<str>,
    request_timeout: Duration,
    network_id: Option<NetworkId>,
    received_bytes: Arc<AtomicUsize>,
    pub(crate) observations: Arc<Observations>,
}

impl NodeClient {
    /// `url` is the root of the node's API, such as `http://127.0.0.1:7420` or `https://user:password@host`. Does not
    /// connect. Credentials are sent as Basic authentication, and appear in no error.
    pub fn new(url: &str) -> Result<Self> {
        let (http, url) = create_http_client(url)?;
        Ok(Self {
            http,
            url,
            request_timeout: DEFAULT_REQUEST_TIMEOUT,
            network_id: None,
            received_bytes: Arc::default(),
            observations: Arc::default(),
        })
    }

    /// Sets how long a response may take to start, and then to continue. Default 15 s. A request that waits for an outcome
    /// gets its `wait` in addition.
    pub fn with_request_timeout(self, request_timeout: Duration) -> Self {
        Self { request_timeout, ..self }
    }

    /// Refuses every response that names another network, as when the URL starts to serve a successor.
    pub fn with_network_id(self, network_id: NetworkId) -> Self {
        Self { network_id: Some(network_id), ..self }
    }

    /// Adds the length of each received part of a response to `received_bytes`.
    pub(crate) fn with_byte_counter(self, received_bytes: Arc<AtomicUsize>) -> Self {
        Self { received_bytes, ..self }
    }

    pub fn url(&self) -> &str {
        &self.url
    }

    pub async fn get_status(&self) -> Result<NodeStatus> {
        let (start_time, status): (_, NodeStatus) = (Instant::now(), self.fetch_json(self.build_get("status")).await?);
        if self.network_id.is_none_or(|network_id| network_id == status.network_id) {
            self.observations.record_answer(start_time, status.final_height, status.withheld_reason);
            status.conflict_height.inspect(|&height| self.observations.record_halt(Some(height)));
        }
        Ok(status)
    }

    /// Requests the status in the background, so that a slow node's halt becomes known although no call waits for it.
    pub(crate) fn start_probe(&self) {
        if self.observations.try_start_probe() {
            let node = self.clone().with_request_timeout(DEFAULT_REQUEST_TIMEOUT);
            // The runtime can drop the task.
            let node = scopeguard::guard(node, |node| node.observations.finish_probe());
            tokio::spawn(async move { drop(node.get_status().await) });
        }
    }

    /// Fails with `not_ready` unless finality advances on the node, and it signs and has its history.
    pub async fn check_readiness(&self) -> Result<NodeStatus> {
        self.fetch_json(self.build_get("ready")).await
    }

    pub async fn get_network(&self) -> Result<NetworkInfo> {
        self.fetch_json(self.build_get("network")).await
    }

    pub async fn get_consensus(&self) -> Result<ConsensusView> {
        self.fetch_json(self.build_get("consensus")).await
    }

    pub async fn get_metrics(&self) -> Result<String> {
        let request = self.http.get(format!("{}/metrics", self.url)).timeout(self.request_timeout);
        Ok(String::from_utf8_lossy(&self.read_body(self.send_request(request).await?).await?).into_owned())
    }

    pub async fn get_block(&self, height: u64) -> Result<BlockView> {
        self.fetch_json(self.build_get(&format!("blocks/{height}"))).await
    }

    pub async fn get_block_transactions(&self, height: u64, query: BlockPageQuery) -> Result<EventPage> {
        self.fetch_json(self.build_get(&format!("blocks/{height}/transactions")).query(&query)).await
    }

    /// Returns the canonical encoding of the final [`ExecutedBlock`] at `height`.
    pub async fn get_block_bytes(&self, height: u64) -> Result<Vec<u8>> {
        self.read_body(self.send_request(self.build_get(&format!("blocks/{height}/raw"))).await?).await
    }

    pub async fn get_executed_block(&self, height: u64) -> Result<ExecutedBlock> {
        borsh::from_slice(&self.get_block_bytes(height).await?).map_err(|error| self.convert_error(error))
    }

    /// Submits up to [`MAX_BATCH_LENGTH`](nilvara_api::MAX_BATCH_LENGTH) transactions, and returns a result for each.
    /// A result has an `error` if the node refused that transaction.
    pub async fn submit_transactions(&self, transactions: &[Transaction]) -> Result<Vec<TransactionStatus>> {
        let mut body = Vec::with_capacity(transactions.iter().map(Transaction::encoded_length).sum());
        for transaction in transactions {
            borsh::to_writer(&mut body, transaction).expect("encoding into memory cannot fail");
        }
        let request = self.build_post("transactions").header(CONTENT_TYPE, BINARY_CONTENT_TYPE).body(body);
        let (response, may_be_repeated) = self.receive_response(request).await?;
        let http_status = response.status();
        if may_be_repeated && http_status != reqwest::StatusCode::OK {
            // Another node behind the proxy may hold what this one has refused.
            return Err(self.parse_refusal(reqwest::StatusCode::SERVICE_UNAVAILABLE, &[]));
        }
        let body = self.read_body(response).await?;
        match serde_json::from_slice(&body) {
            Ok(list) => self.check_results(list, transactions.iter().map(Transaction::id)),
            Err(_) => Err(self.parse_refusal(http_status, &body)),
        }
    }

    pub async fn get_transaction(&self, id: &TransactionId, query: WaitQuery) -> Result<TransactionStatus> {
        let status = self.fetch_json(self.add_wait(self.build_get(&format!("transactions/{id}")), query)).await?;
        self.check_subject(status, |status: &TransactionStatus| status.id == *id)
    }

    /// Like [`Self::look_up_ids`], for ids that the caller has computed from transactions of the network of
    /// [`Self::with_network_id`].
    pub async fn get_transactions(&self, ids: &[TransactionId], query: WaitQuery) -> Result<Vec<TransactionStatus>> {
        self.look_up_ids(ids, true, query).await
    }

    /// Returns the status of up to [`MAX_BATCH_LENGTH`](nilvara_api::MAX_BATCH_LENGTH) transactions. Unless
    /// `are_computed` is set and the client has a network id, the node reports `conflict` only for ids that it has seen.
    pub async fn look_up_ids(
        &self,
        ids: &[TransactionId],
        are_computed: bool,
        query: WaitQuery,
    ) -> Result<Vec<TransactionStatus>> {
        let mut request =
            self.build_post("transactions/lookup").json(&LookupRequest { ids: ids.to_vec(), are_computed });
        if let Some(network_id) = self.network_id {
            request = request.header(NETWORK_ID_HEADER, network_id.to_string());
        }
        self.check_results(self.fetch_json(self.add_wait(request, query)).await?, ids.iter())
    }

    /// Returns the state of up to [`MAX_BATCH_LENGTH`](nilvara_api::MAX_BATCH_LENGTH) payments of `sender`.
    pub async fn look_up_payments(
        &self,
        sender: &PublicKey,
        request: &PaymentLookupRequest,
        query: WaitQuery,
    ) -> Result<PaymentList> {
        let http_request = self.build_post(&format!("accounts/{sender}/payments/lookup")).json(request);
        self.check_subject(self.fetch_answer(self.add_wait(http_request, query)).await?, |list: &PaymentList| {
            list.results.iter().map(|status| &status.payment_id).eq(&request.ids)
        })
    }

    pub async fn look_up_references(
        &self,
        sender: &PublicKey,
        request: &ReferenceLookupRequest,
    ) -> Result<ReferenceList> {
        let list =
            self.fetch_answer(self.build_post(&format!("accounts/{sender}/references/lookup")).json(request)).await?;
        self.check_subject(list, |list: &ReferenceList| {
            [list.results.len(), list.lossy_results.len()] == [request.queries.len(); 2]
        })
    }

    pub async fn get_transaction_proof(&self, id: &TransactionId) -> Result<TransactionProof> {
        self.fetch_json(self.build_get(&format!("transactions/{id}/proof"))).await
    }

    pub async fn get_finality_proof(&self, height: u64) -> Result<nilvara_api::FinalityProofView> {
        self.fetch_json(self.build_get(&format!("blocks/{height}/proof"))).await
    }

    /// Returns how the node's history relates to the proven block. See [`LastFinalBlock`](crate::LastFinalBlock).
    pub async fn submit_finality_proof(
        &self,
        proof: nilvara_types::FinalityProof,
    ) -> Result<nilvara_api::HistoryRelation> {
        let submission = nilvara_api::FinalityProofSubmission { proof: nilvara_api::Encoded(proof) };
        let comparison: nilvara_api::HistoryComparison =
            self.fetch_json(self.build_post("finality-proofs").json(&submission)).await?;
        Ok(comparison.relation)
    }

    /// Returns the proof that closes `epoch`.
    pub async fn get_epoch_proof(&self, epoch: u64) -> Result<EpochProof> {
        let view: EpochProofView = self.fetch_json(self.build_get(&format!("epochs/{epoch}/proof"))).await?;
        Ok(view.proof.0)
    }

    /// Returns an unverified proof of the work behind the signer table of `epoch`.
    pub async fn get_state_proof(&self, epoch: u64) -> Result<StateProof> {
        let view: StateProofView = self.fetch_json(self.build_get(&format!("epochs/{epoch}/state"))).await?;
        Ok(view.proof.0)
    }

    /// Returns the node's unverified checkpoint of `epoch`, or of the current epoch.
    pub async fn get_checkpoint(&self, epoch: Option<u64>) -> Result<CheckpointView> {
        self.fetch_json(self.build_get("checkpoint").query(&CheckpointQuery { epoch })).await
    }

    pub async fn get_account(&self, address: &PublicKey) -> Result<Account> {
        let account = self.fetch_answer(self.build_get(&format!("accounts/{address}"))).await?;
        self.check_subject(account, |account: &Account| account.address == *address)
    }

    /// Like [`Self::get_account`], but a syncing node answers too, with the state at its own final height.
    pub async fn get_stored_account(&self, address: &PublicKey) -> Result<Account> {
        self.fetch_json(self.build_get(&format!("accounts/{address}")).query(&AccountQuery { allow_stale: true })).await
    }

    pub async fn get_supply(&self, currency: &IssuedCurrency, query: HolderQuery) -> Result<CurrencySupply> {
        self.fetch_json(self.build_get(&format!("currencies/{currency}")).query(&query)).await
    }

    pub async fn get_prices(&self) -> Result<Prices> {
        self.fetch_json(self.build_get("prices")).await
    }

    pub async fn get_history(&self, address: &PublicKey, query: HistoryQuery) -> Result<EventPage> {
        self.fetch_answer(self.build_get(&format!("accounts/{address}/history")).query(&query)).await
    }

    /// Like [`Self::look_up_payments`] for one id, but the answer has its `retention`.
    pub async fn get_payment(
        &self,
        sender: &PublicKey,
        id: &nilvara_types::PaymentId,
        from_height: u64,
    ) -> Result<PaymentList> {
        let request = self.build_get(&format!("accounts/{sender}/payments/{id}?from_height={from_height}"));
        self.check_subject(self.fetch_answer(request).await?, |list: &PaymentList| {
            list.results.iter().map(|status| &status.payment_id).eq([id])
        })
    }

    pub async fn get_instructions(
        &self,
        address: &PublicKey,
        query: &nilvara_api::InstructionQuery,
    ) -> Result<nilvara_api::InstructionPage> {
        self.fetch_answer(self.build_get(&format!("accounts/{address}/instructions")).query(query)).await
    }

    /// The node proposes a valid set when it next leads. The error of an invalid one names its cause.
    pub async fn offer_settlement_set(&self, numbers: Vec<u64>) -> Result<nilvara_api::SettlementSetResponse> {
        self.fetch_json(self.build_post("settlement-sets").json(&nilvara_api::SettlementSetRequest { numbers })).await
    }

    pub async fn get_balances(&self, address: &PublicKey, height: u64) -> Result<Balances> {
        self.fetch_json(self.build_get(&format!("accounts/{address}/balances")).query(&BalancesQuery { height })).await
    }

    pub async fn get_recent_events(&self, address: &PublicKey, query: &RecentEventsQuery) -> Result<EventPage> {
        self.fetch_json(self.build_get(&format!("accounts/{address}/recent")).query(query)).await
    }

    pub async fn find_height(&self, before_timestamp_ms: u64) -> Result<HeightView> {
        self.fetch_json(self.build_get("heights").query(&HeightQuery { before_timestamp_ms })).await
    }

    pub async fn get_transaction_content(&self, id: &TransactionId) -> Result<TransactionContent> {
        self.fetch_json(self.build_get(&format!("transactions/{id}/content"))).await
    }

    pub async fn get_height_rate(&self) -> Result<HeightRate> {
        self.fetch_json(self.build_get("height-rate")).await
    }

    /// Streams every final block from `from_height` on, or from the next one. Ends with the connection.
    pub async fn stream_final_blocks(
        &self,
        from_height: Option<u64>,
    ) -> Result<BoxStream<'static, Result<FinalBlock>>> {
        let parse_message = |name: &str, data: &str| (name == BLOCK_MESSAGE).then(|| serde_json::from_str(data));
        self.open_stream("final-blocks", &FinalBlocksQuery { from_height }, parse_message).await
    }

    /// Streams outcomes. The first message is the starting cursor. Ends with the connection.
    pub async fn stream_events(&self, query: &EventsQuery) -> Result<BoxStream<'static, Result<StreamMessage>>> {
        let parse_message = |name: &str, data: &str| match name {
            OUTCOME_MESSAGE => Some(serde_json::from_str(data).map(StreamMessage::Outcome)),
            CURSOR_MESSAGE => {
                Some(serde_json::from_str(data).map(|Progress { cursor }| StreamMessage::Progress(cursor)))
            }
            _ => None,
        };
        self.open_stream("events", query, parse_message).await
    }

    /// `parse_message` receives a message's name and data, and returns `None` to skip it.
    async fn open_stream<T: Send + 'static>(
        &self,
        path: &str,
        query: &impl serde::Serialize,
        parse_message: fn(&str, &str) -> Option<serde_json::Result<T>>,
    ) -> Result<BoxStream<'static, Result<T>>> {
        let request = self.http.get(format!("{}/v1/{path}", self.url)).query(query);
        let response = self.send_request(request).await?;
        let chunks = futures::stream::try_unfold(response, |mut response| async move {
            let chunk = timeout(STREAM_IDLE_TIMEOUT, response.chunk()).await?.map_err(std::io::Error::other)?;
            Ok::<_, std::io::Error>(chunk.map(|chunk| (chunk, response)))
        });
        let client = self.clone();
        let convert_message = move |message: std::result::Result<sse_stream::Sse, sse_stream::Error>| match message {
            Err(error) => Some(Err(client.convert_error(error))),
            Ok(message) => match (message.event?.as_str(), message.data?) {
                (FAILURE_MESSAGE, data) => Some(Err(client.parse_refusal(reqwest::StatusCode::OK, data.as_bytes()))),
                (name, data) => Some(parse_message(name, &data)?.map_err(|error| client.convert_error(error))),
            },
        };
        Ok(SseByteStream::new(chunks).map(convert_message).filter_map(future::ready).boxed())
    }

    fn build_get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}/v1/{path}", self.url)).timeout(self.request_timeout)
    }

    fn build_post(&self, path: &str) -> RequestBuilder {
        self.http.post(format!("{}/v1/{path}", self.url)).timeout(self.request_timeout)
    }

    fn add_wait(&self, request: RequestBuilder, query: WaitQuery) -> RequestBuilder {
        request.query(&query).timeout(self.request_timeout.saturating_add(query.wait.unwrap_or_default()))
    }

    /// Repeats a request that a rate limit has refused. A caller that started over would spend the allowance on its first request
    /// each time. Also returns whether a node may have processed an earlier copy.
    async fn receive_response(&self, request: RequestBuilder) -> Result<(Response, bool)> {
        let request = request.build().map_err(|error| self.convert_error(error))?;
        let (start_time, mut delay, mut may_be_repeated) = (Instant::now(), MIN_RATE_LIMIT_DELAY, false);
        loop {
            let response = self.execute_request(request.try_clone().expect("no body is a stream")).await?;
            let (http_status, is_from_node) =
                (response.status().as_u16(), response.headers().contains_key(NETWORK_ID_HEADER));
            if is_from_node {
                self.observations.record_response();
            }
            if is_from_node
                || !matches!(http_status, 429 | 503)
                || !self.observations.has_responded_within(RATE_LIMIT_DURATION)
                || start_time.elapsed() >= RATE_LIMIT_DURATION
            {
                return Ok((response, may_be_repeated));
            }
            may_be_repeated |= http_status != 429;
            sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
            delay *= 2;
        }
    }

    async fn execute_request(&self, mut request: reqwest::Request) -> Result<Response> {
        // The library's timeout would include the body, and so abort a download that makes progress.
        let duration = request.timeout_mut().take().unwrap_or(self.request_timeout);
        let response = self.limit_duration(duration, self.http.execute(request)).await?;
        let actual = response.headers().get(NETWORK_ID_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
        match actual.zip(self.network_id) {
            Some((actual, expected)) if actual != expected => {
                Err(RequestError::WrongNetwork { url: self.url.to_string(), actual, expected })
            }
            _ => Ok(response),
        }
    }

    fn check_subject<T>(&self, answer: T, is_requested: impl Fn(&T) -> bool) -> Result<T> {
        Some(answer)
            .filter(is_requested)
            .ok_or_else(|| self.create_transport_error("the response does not match the request".into()))
    }

    async fn send_request(&self, request: RequestBuilder) -> Result<Response> {
        let (response, _) = self.receive_response(request).await?;
        match response.status() {
            http_status if http_status.is_success() => Ok(response),
            http_status => Err(self.parse_refusal(http_status, &self.read_body(response).await?)),
        }
    }

    async fn read_body(&self, mut response: Response) -> Result<Vec<u8>> {
        let mut body = Vec::new();
        while let Some(chunk) = self.limit_duration(self.request_timeout, response.chunk()).await? {
            self.received_bytes.fetch_add(chunk.len(), Ordering::Relaxed);
            body.extend_from_slice(&chunk);
        }
        Ok(body)
    }

    async fn limit_duration<T>(&self, duration: Duration, step: impl Future<Output = reqwest::Result<T>>) -> Result<T> {
        let result = timeout(duration, step).await;
        let result = result.map_err(|_| self.create_transport_error("operation timed out".into()))?;
        result.map_err(|error| self.convert_error(error))
    }

    async fn fetch_json<T: DeserializeOwned>(&self, request: RequestBuilder) -> Result<T> {
        let body = self.read_body(self.send_request(request).await?).await?;
        serde_json::from_slice(&body).map_err(|error| self.convert_error(error))
    }

    async fn fetch_answer<T: DeserializeOwned + HeightAnswer>(&self, request: RequestBuilder) -> Result<T> {
        let (start_time, answer): (_, T) = (Instant::now(), self.fetch_json(request).await?);
        self.observations.record_answer(start_time, answer.get_height(), answer.get_withheld_reason());
        Ok(answer)
    }

    fn check_results<'a>(
        &self,
        list: StatusList,
        ids: impl Iterator<Item = &'a TransactionId>,
    ) -> Result<Vec<TransactionStatus>> {
        if !list.results.iter().map(|result| result.id).eq(ids.copied()) {
            return Err(self.create_transport_error("the results do not match the requested transactions".into()));
        }
        if list.results.iter().any(|status| status.reason == Some(nilvara_api::Reason::Halted)) {
            self.observations.record_halt(None);
        }
        Ok(list.results)
    }

    fn parse_refusal(&self, http_status: reqwest::StatusCode, body: &[u8]) -> RequestError {
        match serde_json::from_slice(body) {
            Ok(ErrorResponse { error }) => {
                if error.code == ErrorCode::Halted {
                    self.observations.record_halt(None);
                }
                RequestError::Refused { url: self.url.to_string(), error }
            }
            Err(_) if matches!(http_status.as_u16(), 429 | 503) => {
                RequestError::ProxyBusy { url: self.url.to_string(), status: http_status }
            }
            Err(_) if http_status.is_client_error() && http_status.as_u16() != 408 => {
                RequestError::HttpStatus { url: self.url.to_string(), status: http_status }
            }
            Err(_) => self.create_transport_error(format!("HTTP status {http_status} with an unexpected body")),
        }
    }

    fn convert_error(&self, error: impl Error + 'static) -> RequestError {
        self.create_transport_error(describe_root_cause(&error))
    }

    pub(crate) fn create_transport_error(&self, cause: String) -> RequestError {
        RequestError::Transport { url: self.url.to_string(), cause }
    }
}
