//! A closed-loop workload in which several clients repeat, cancel and close the same payment ids through different nodes.
//!
//! It asserts no outcome, because the history check compares every look-up with the final blocks.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use nilvara_api::{PaymentList, PaymentLookupRequest, PaymentState, WaitQuery};
use nilvara_types::{
    Action, Amount, Asset, Batch, Payment, PaymentId, Retention, Role, SecretKey, SignedBatch, Trade, Transaction,
    Transfer,
};
use serde_json::json;
use tokio::time::sleep;

use super::{
    Run,
    account_workload::{START_PHASE_COUNT, START_SPACING, submit_transaction},
    history::describe_payment_status,
    plan::Kind,
};
use crate::system::get_unix_time;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A client that has no outcome after this many look-ups signs again, although its earlier attempts remain valid.
const LOOKUPS_PER_ATTEMPT: usize = 8;
const OFFER_SECONDS: u32 = 3_600;

pub(super) struct Worker {
    pub run: Arc<Run>,
    pub key: SecretKey,
    /// The recipient, fee payer and taker.
    pub partner_key: SecretKey,
}

/// One client's request.
pub(super) struct Call {
    pub payments: Vec<Payment>,
    /// The role in which the partner signs too.
    pub partner_role: Option<Role>,
}

impl Call {
    pub fn new(payments: &[&Payment]) -> Self {
        Self { payments: payments.iter().copied().cloned().collect(), partner_role: None }
    }

    pub fn from_action(id: PaymentId, action: Action) -> Self {
        Self::new(&[&Payment::new(id, None, action)])
    }
}

/// Pays from the devnet's account at offset `worker_index`.
pub(super) async fn run_worker(run: Arc<Run>, worker_index: usize) {
    let accounts = &run.environment.account_set;
    let [key, partner_key] = [0, 1]
        .map(|step| accounts.derive_key(accounts.accounts[(worker_index + step) % accounts.accounts.len()].index));
    let worker = Worker { run: run.clone(), key, partner_key };
    sleep(START_SPACING * (worker_index % START_PHASE_COUNT) as u32).await;
    for round_index in 0.. {
        if round_index > 0 && run.account_workload.is_stopping.load(Relaxed) {
            return;
        }
        let calls = worker.create_calls();
        let nodes = worker_index + round_index..;
        join_all(calls.into_iter().zip(nodes).map(|(call, node_index)| worker.complete_call(call, node_index, 0)))
            .await;
    }
}

impl Worker {
    /// Returns the concurrent calls of one round. Those that share an id are adjacent, so they use different nodes.
    fn create_calls(&self) -> Vec<Call> {
        let (partner, now_ms) = (self.partner_key.address(), get_unix_time().as_millis() as u64);
        let create_payment = |action, deadline_ms| Payment::new(PaymentId(rand::random()), deadline_ms, action);
        let create_transfer = |amount, deadline_ms| {
            let transfer = Transfer { recipient: partner, asset: Asset::NATIVE, amount, reference: String::new() };
            create_payment(Action::Transfer(transfer), deadline_ms)
        };
        let [repeated, first, second, cancelled, closed] = &[1; 5].map(|amount| create_transfer(amount, None));
        let [overdue, due] = &[1, now_ms + 500].map(|deadline_ms| create_transfer(1, Some(deadline_ms)));
        let overdraft = &create_transfer(Amount::MAX, None);
        let mut calls = vec![
            Call::new(&[repeated]),
            Call::new(&[first, repeated, overdraft]),
            Call::new(&[repeated, second, overdue, due]),
            Call::new(&[cancelled]),
            Call::from_action(cancelled.id, Action::Cancel),
            Call::from_action(closed.id, Action::Close),
            Call::new(&[closed]),
        ];
        if partner != self.key.address() {
            let (maker_asset, taker_asset, reference) = (Asset::NATIVE, Asset::NATIVE, String::new());
            let trade = Trade { maker_asset, maker_amount: 2, taker: partner, taker_asset, taker_amount: 3, reference };
            let offer = create_payment(Action::Exchange(trade.into()), Some(now_ms + 1_000 * u64::from(OFFER_SECONDS)));
            let retention = Retention { account: self.key.address(), id: offer.id, duration_seconds: OFFER_SECONDS };
            calls.extend([
                Call { partner_role: Some(Role::FeePayer), ..Call::new(&[closed, first]) },
                Call::new(&[&create_payment(Action::Retain(retention), None)]),
                Call { partner_role: Some(Role::Taker), ..Call::new(&[&offer]) },
                Call { partner_role: Some(Role::Taker), ..Call::new(&[&offer]) },
            ]);
        }
        calls
    }

    /// Returns once each id is settled, cancelled or queued, or has an outcome of one of this call's attempts. Ignores nodes below
    /// `min_height`, and returns a height with all of these outcomes.
    pub async fn complete_call(&self, mut call: Call, first_node_index: usize, min_height: u64) -> u64 {
        let (mut attempts, mut lookup_count, mut height) = (Vec::<Transaction>::new(), 0, min_height);
        self.run.account_workload.pending_count.fetch_add(1, Relaxed);
        for node_index in first_node_index.. {
            let after_height = attempts.first().and_then(Transaction::as_batch).map(|batch| batch.checked_height);
            if let Some(list) = self.look_up_payments(&call.payments, after_height, node_index).await
                && list.checked_height >= min_height
            {
                height = height.max(list.checked_height);
                let mut results = list.results.iter();
                call.payments.retain(|payment| {
                    let result = results.next().expect("a look-up has one result per id");
                    let is_own = attempts.iter().any(|attempt| Some(*attempt.id()) == result.transaction_id);
                    !(matches!(result.status, PaymentState::Final | PaymentState::Cancelled)
                        || result.status == PaymentState::Queued && payment.action != Action::Cancel
                        || is_own && result.position.is_some())
                });
                if call.payments.is_empty() {
                    break;
                }
                if lookup_count % LOOKUPS_PER_ATTEMPT == 0 {
                    attempts.push(self.sign_call(&call, list.checked_height));
                }
                lookup_count += 1;
                submit_transaction(&self.run, &attempts[attempts.len() - 1], node_index, 0).await;
            }
            sleep(POLL_INTERVAL).await;
        }
        self.run.account_workload.pending_count.fetch_sub(1, Relaxed);
        height
    }

    /// Returns once a node at or above `min_height` reports none of `payments` as queued.
    pub async fn wait_for_resolutions(&self, payments: &[Payment], first_node_index: usize, min_height: u64) {
        for node_index in first_node_index.. {
            if let Some(list) = self.look_up_payments(payments, None, node_index).await
                && list.checked_height >= min_height
                && list.results.iter().all(|result| result.status != PaymentState::Queued)
            {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns `None` unless the node knows every id's state.
    async fn look_up_payments(
        &self,
        payments: &[Payment],
        after_height: Option<u64>,
        preferred_index: usize,
    ) -> Option<PaymentList> {
        let (run, account) = (&self.run, self.key.address());
        let node_index = run.find_available_node(preferred_index % run.clients.len());
        let body = PaymentLookupRequest {
            ids: payments.iter().map(|payment| payment.id).collect(),
            after_height,
            from_height: None,
        };
        let request = run.history.start_request(node_index);
        let response = run.clients[node_index].look_up_payments(&account, &body, WaitQuery::default());
        let list = run.cancel_on_outage(node_index, response).await?.ok()?;
        run.history.record_answer("payment_lookup", request, || {
            let results = Vec::from_iter(list.results.iter().map(describe_payment_status));
            json!({"account": account, "checked_height": list.checked_height, "results": results})
        });
        list.results.iter().all(|result| result.status != PaymentState::Unknown).then_some(list)
    }

    fn sign_call(&self, call: &Call, checked_height: u64) -> Transaction {
        let environment = &self.run.environment;
        let mut batch = Batch {
            sender: self.key.address(),
            fee_payer: call.partner_role.map(|_| self.partner_key.address()),
            checked_height,
            fee: 0,
            nonce: rand::random(),
            is_atomic: false,
            is_long_lived: call.partner_role == Some(Role::Taker),
            payments: call.payments.clone(),
        };
        batch.fee = environment.compute_max_fee(batch.count_fee_units(1 + usize::from(batch.fee_payer.is_some())));
        let mut signed = SignedBatch::from(batch);
        signed.add_signature(&environment.network_id, Role::Sender, &self.key);
        call.partner_role
            .iter()
            .for_each(|&role| signed.add_signature(&environment.network_id, role, &self.partner_key));
        let transaction = Transaction::from_batch(signed).expect("the workload's batches are well formed");
        self.run.history.record_transaction(&transaction, Kind::AccountOperation);
        transaction
    }
}
