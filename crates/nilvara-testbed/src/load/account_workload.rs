//! A closed-loop workload of currencies, signing policies, cancellations and reserves, for a recorded history.
//!
//! It asserts no outcome, because the history check replays them all.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use nilvara_api::HolderQuery;
use nilvara_types::{
    Amount, Approvals, Asset, Exchange, ExchangeTerms, Genesis, IssuedCurrency, MAX_REFERENCE_BYTES, Operation,
    PublicKey, SecretKey, Signature, SigningPolicy, Transaction, TransactionBody, Transfer,
};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{Run, history::StatusAnswer, plan::Kind, sampling::record_balance};

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// Workers start this far apart, so that a fault finds them in different steps.
pub(super) const START_SPACING: Duration = Duration::from_millis(700);
pub(super) const START_PHASE_COUNT: usize = 16;
/// The native balance of each new account, in operation fees. Covers a currency at 32 times its base price.
const FUNDING_FEE_COUNT: u64 = 1_000_000;
const STEP_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct AccountWorkload {
    /// Once set, a worker that has completed a round ends after its current step.
    pub is_stopping: AtomicBool,
    /// The transactions that await an outcome.
    pub pending_count: AtomicU64,
}

/// Transactions that are sent at once, after all those of the previous step have an outcome.
struct Step {
    transactions: Vec<Transaction>,
    /// Sent once, and signed by too few keys or by a replaced one.
    unauthorized: Option<Transaction>,
}

struct Signer<'a> {
    genesis: &'a Genesis,
    unit_fee: Amount,
    address: PublicKey,
    keys: &'a [&'a SecretKey],
}

impl Signer<'_> {
    fn sign_operations(&self, lane: u16, sequence: u64, operations: &[Operation]) -> Transaction {
        self.sign_with_approvals(lane, sequence, operations, Approvals::default())
    }

    /// A no-op becomes a cancellation.
    fn sign_with_approvals(
        &self,
        lane: u16,
        sequence: u64,
        operations: &[Operation],
        mut approvals: Approvals,
    ) -> Transaction {
        let (network_id, nonce) = (self.genesis.compute_network_id(), (operations == [Operation::Noop]).then_some(0));
        let (sender, operations) = (self.address, operations.to_vec());
        let mut body = TransactionBody { sender, lane, sequence, expiry_height: u64::MAX, fee: 0, operations, nonce };
        body.fee = self.unit_fee * body.count_fee_units(self.keys.len());
        let message = approvals.compute_signing_hash(&network_id, &body.compute_id());
        self.keys.iter().for_each(|key| approvals.sender.add_signature(key, &message));
        Transaction::new(body, approvals).expect("the workload's transactions are well formed")
    }

    fn accept_offer(&self, terms: ExchangeTerms, maker_key: &SecretKey) -> Transaction {
        let (lane, mut approvals) = (terms.taker_lane, Approvals::default());
        approvals.maker.add_signature(maker_key, &terms.compute_approval_hash(&self.genesis.compute_network_id()));
        let exchange = Operation::Exchange(Exchange { terms, maker_signature: Signature::ZERO }.into());
        self.sign_with_approvals(lane, 0, &[exchange], approvals)
    }
}

fn create_transfer(recipient: PublicKey, asset: impl Into<Asset>, amount: Amount) -> Operation {
    let reference = "x".repeat(amount as usize % (MAX_REFERENCE_BYTES + 1));
    Operation::Transfer(Transfer { recipient, asset: asset.into(), amount, reference })
}

fn create_policy(threshold: u8, keys: &[&SecretKey]) -> Operation {
    let policy = SigningPolicy::new(threshold, keys.iter().map(|key| key.public_key()).collect());
    Operation::SetPolicy(policy.expect("the keys are distinct and valid"))
}

/// The steps of two new accounts: an issuer that moves to two of three keys, and a holder that replaces its key.
struct Round {
    currency: IssuedCurrency,
    holder: PublicKey,
    steps: [Step; STEP_COUNT],
}

impl Round {
    /// `funder` pays from its slot (`lane`, `round_index`), which also determines the keys. Amounts are multiples of
    /// `first_fee`, and transactions pay `unit_fee`.
    fn new(
        genesis: &Genesis,
        funder: &SecretKey,
        lane: u16,
        round_index: u64,
        [first_fee, unit_fee]: [Amount; 2],
    ) -> Self {
        let label = format!("account-workload-{}-{lane}-{round_index}", funder.address());
        let [issuer_key, holder_key, new_key, first, second, third] =
            &std::array::from_fn(|index| SecretKey::derive_insecure(&label, index as u64));
        let (issuer, holder, fee) = (issuer_key.address(), holder_key.address(), first_fee.max(1));
        let currency = IssuedCurrency::new("USD", issuer).expect("the code is valid");
        let funder = Signer { genesis, unit_fee, address: funder.address(), keys: &[funder] };
        let old_issuer = Signer { genesis, unit_fee, address: issuer, keys: &[issuer_key] };
        let new_issuer = Signer { genesis, unit_fee, address: issuer, keys: &[first, third] };
        let old_holder = Signer { genesis, unit_fee, address: holder, keys: &[holder_key] };
        let new_holder = Signer { genesis, unit_fee, address: holder, keys: &[new_key] };
        let create_terms = |taker_lane| ExchangeTerms {
            maker: holder,
            maker_asset: currency.into(),
            maker_amount: 50,
            taker: issuer,
            taker_asset: Asset::NATIVE,
            taker_amount: 1,
            taker_lane,
            taker_sequence: 0,
            expiry_height: u64::MAX,
            reference: String::new(),
        };
        let funding = [issuer, holder].map(|address| create_transfer(address, Asset::NATIVE, FUNDING_FEE_COUNT * fee));
        let redemption = [create_transfer(issuer, currency, 280)];
        let issue_step = vec![
            old_issuer.sign_operations(0, 0, &[create_transfer(holder, currency, 1_000 + round_index)]),
            old_issuer.sign_operations(0, 1, &[create_transfer(holder, currency, Amount::MAX)]),
            old_holder.sign_operations(0, 0, &[create_policy(1, &[new_key])]),
        ];
        let redemption_step = vec![
            new_holder.sign_operations(0, 1, &redemption),
            new_holder.sign_operations(1, 0, &redemption),
            new_holder.sign_operations(
                2,
                0,
                &[create_transfer(issuer, Asset::NATIVE, (FUNDING_FEE_COUNT - 100) * fee)],
            ),
            old_issuer.sign_operations(0, 2, &[create_policy(2, &[first, second, third])]),
        ];
        let race_step = vec![
            new_issuer.sign_operations(0, 3, &[create_transfer(holder, currency, 70)]),
            new_issuer.sign_operations(0, 3, &[Operation::Noop]),
            new_issuer.accept_offer(create_terms(1), new_key),
            new_holder.sign_operations(3, 0, &[Operation::WithdrawOffer(create_terms(1).into())]),
            new_issuer.accept_offer(create_terms(2), holder_key),
        ];
        let replaced_key_payment = old_holder.sign_operations(9, 0, &[create_transfer(issuer, currency, 1)]);
        let single_key_issue =
            Signer { keys: &[second], ..new_issuer }.sign_operations(9, 0, &[create_transfer(holder, currency, 1)]);
        let steps = [
            Step { transactions: vec![funder.sign_operations(lane, round_index, &funding)], unauthorized: None },
            Step { transactions: issue_step, unauthorized: None },
            Step { transactions: redemption_step, unauthorized: Some(replaced_key_payment) },
            Step { transactions: race_step, unauthorized: Some(single_key_issue) },
        ];
        Self { currency, holder, steps }
    }
}

/// The devnet's account at offset `worker_index` funds the rounds from `lane`, which must be unused.
pub(super) async fn run_worker(run: Arc<Run>, worker_index: usize, lane: u16) {
    let (genesis, accounts) = (&run.environment.genesis, &run.environment.account_set);
    let (funder, mut height) = (accounts.derive_key(accounts.accounts[worker_index].index), 0);
    sleep(START_SPACING * (worker_index % START_PHASE_COUNT) as u32).await;
    for round_index in 0.. {
        let first_fee = *run.environment.operation_fee.read();
        let create_round = |unit_fee| Round::new(genesis, &funder, lane, round_index, [first_fee, unit_fee]);
        for step_index in 0..STEP_COUNT {
            if round_index > 0 && run.account_workload.is_stopping.load(Relaxed) {
                return;
            }
            let unit_fee = *run.environment.plain_fee.read();
            let Round { currency, holder, steps } = create_round(unit_fee);
            let Step { transactions, unauthorized } = &steps[step_index];
            transactions
                .iter()
                .chain(unauthorized)
                .for_each(|entry| run.history.record_transaction(entry, Kind::AccountOperation));
            run.account_workload.pending_count.fetch_add(transactions.len() as u64, Relaxed);
            let first_node = worker_index + round_index as usize;
            if let Some(transaction) = unauthorized {
                submit_transaction(&run, transaction, first_node, height).await;
            }
            let settlements = transactions.iter().enumerate().map(|(index, transaction)| {
                let sign_again = move |unit_fee| create_round(unit_fee).steps[step_index].transactions[index].clone();
                // Consecutive transactions race, so they enter half of the network apart.
                let node_index = first_node + index * run.clients.len() / 2;
                settle_transaction(&run, (transaction.clone(), unit_fee), sign_again, node_index, height)
            });
            height = join_all(settlements).await.into_iter().fold(height, u64::max);
            tokio::join!(
                record_balance(&run, *currency.issuer()),
                record_balance(&run, holder),
                record_supply(&run, &currency)
            );
        }
    }
}

/// Submits to one node after another, and returns the height of the outcome. Signs again if the fee has risen above `unit_fee`.
/// If an earlier attempt wins, the outcome is a conflict.
async fn settle_transaction(
    run: &Run,
    (mut transaction, mut unit_fee): (Transaction, Amount),
    sign_again: impl Fn(Amount) -> Transaction,
    mut node_index: usize,
    min_height: u64,
) -> u64 {
    loop {
        let plain_fee = *run.environment.plain_fee.read();
        if plain_fee > unit_fee {
            (transaction, unit_fee) = (sign_again(plain_fee), plain_fee);
            run.history.record_transaction(&transaction, Kind::AccountOperation);
        }
        if let Some(height) = submit_transaction(run, &transaction, node_index, min_height).await {
            run.account_workload.pending_count.fetch_sub(1, Relaxed);
            return height;
        }
        node_index += 1;
        sleep(RESEND_INTERVAL).await;
    }
}

/// Returns the height of the outcome, if any. Skips a node below `min_height`, which lacks the sender's funds or keys.
pub(super) async fn submit_transaction(
    run: &Run,
    transaction: &Transaction,
    preferred_index: usize,
    min_height: u64,
) -> Option<u64> {
    let node_index = run.find_available_node(preferred_index % run.clients.len());
    let client = &run.clients[node_index];
    run.cancel_on_outage(node_index, client.get_status())
        .await?
        .ok()
        .filter(|status| status.final_height >= min_height)?;
    let request = run.history.start_request(node_index);
    match run.cancel_on_outage(node_index, client.submit_transactions(std::slice::from_ref(transaction))).await {
        Some(Ok(results)) => {
            run.history.record_answer("submit", request, || json!({"results": [StatusAnswer::from(&results[0])]}));
            results[0].position.filter(|_| results[0].status.is_outcome()).map(|position| position.height)
        }
        failure => {
            let error =
                failure.and_then(Result::err).map_or("the node is unavailable".into(), |error| error.to_string());
            run.history.record_answer("submit_failure", request, || json!({"ids": [transaction.id()], "error": error}));
            None
        }
    }
}

async fn record_supply(run: &Run, currency: &IssuedCurrency) {
    let node_index = run.find_available_node(rand::random_range(0..run.clients.len()));
    let request = run.history.start_request(node_index);
    let response = run.clients[node_index].get_supply(currency, HolderQuery::default());
    if let Some(Ok(view)) = run.cancel_on_outage(node_index, response).await {
        let holders: Value =
            view.holders.iter().map(|holder| (holder.address.to_string(), holder.balance.to_string())).collect();
        run.history.record_answer("supply", request, || {
            json!({
                "asset": currency,
                "height": view.height,
                "supply": view.supply.to_string(),
                "holder_count": view.holder_count,
                "holders": holders,
            })
        });
    }
}
