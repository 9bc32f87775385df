//! A closed-loop workload of queued transfers, trades and holds between new accounts.
//!
//! It asserts no outcome, because the history check replays them all. A round ends only once all of its instructions are resolved.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use futures::future::join_all;
use nilvara_types::{
    Action, Amount, Asset, Decision, Instruction, IssuedCurrency, Payment, PaymentId, PublicKey, Role, SecretKey,
    SigningPolicy, Terms, Trade, Transfer,
};
use tokio::time::sleep;

use super::{
    Run,
    account_workload::{START_PHASE_COUNT, START_SPACING},
    payment_workload::{Call, Worker},
    sampling::record_balance,
};
use crate::system::get_unix_time;

/// The native balance of each new account, in operation fees.
const FUNDING_FEE_COUNT: u64 = 200_000;
/// Exceeds the prepaid cells of an account.
const CURRENCY_COUNT: usize = 10;
const UNFUNDED_AMOUNT: Amount = 1 << 50;
const LONG_VALIDITY_MS: u64 = 3_600_000;
/// About the time of one phase, so that decisions and settlements race with it.
const SHORT_VALIDITY_MS: u64 = 2_000;

/// The issuer, and the two new accounts of a round.
struct Round {
    workers: [Worker; 3],
    assets: [Asset; CURRENCY_COUNT],
    first_node_index: usize,
    /// Of the last outcome.
    height: u64,
}

const ISSUER: usize = 0;
const MAKER: usize = 1;
const TAKER: usize = 2;

/// The devnet's account at offset `worker_index` funds the rounds, and issues their currencies.
pub(super) async fn run_worker(run: Arc<Run>, worker_index: usize, lane: u16) {
    let accounts = &run.environment.account_set;
    let issuer_key = accounts.derive_key(accounts.accounts[worker_index].index);
    let create_asset =
        |index| IssuedCurrency::new(&format!("NET{index}"), issuer_key.address()).expect("the code is valid").into();
    sleep(START_SPACING * (worker_index % START_PHASE_COUNT) as u32).await;
    for round_index in 0.. {
        if round_index > 0 && run.account_workload.is_stopping.load(Relaxed) {
            return;
        }
        let label = format!("instruction-workload-{}-{lane}-{round_index}", issuer_key.address());
        let [maker_key, taker_key] = [0, 1].map(|index| SecretKey::derive_insecure(&label, index));
        let workers = [(&issuer_key, &maker_key), (&maker_key, &taker_key), (&taker_key, &maker_key)]
            .map(|(key, partner_key)| Worker { run: run.clone(), key: key.clone(), partner_key: partner_key.clone() });
        let (assets, first_node_index) = (std::array::from_fn(create_asset), worker_index + round_index);
        run.account_workload.pending_count.fetch_add(1, Relaxed);
        Round { workers, assets, first_node_index, height: 0 }.run_phases(&run).await;
        run.account_workload.pending_count.fetch_sub(1, Relaxed);
    }
}

fn create_payment(action: Action) -> Payment {
    Payment::new(PaymentId(rand::random()), None, action)
}

fn create_instruction(terms: Terms, delay_ms: u64, validity_ms: u64) -> Payment {
    let start_ms = get_unix_time().as_millis() as u64 + delay_ms;
    let action = Action::Queue(Instruction { not_before_ms: if delay_ms > 0 { start_ms } else { 0 }, terms }.into());
    Payment { deadline_ms: Some(start_ms + validity_ms), ..create_payment(action) }
}

impl Round {
    fn get_address(&self, account: usize) -> PublicKey {
        self.workers[account].key.address()
    }

    async fn run_phases(mut self, run: &Run) {
        let (addresses, assets) =
            ([ISSUER, MAKER, TAKER].map(|account| self.get_address(account)), self.assets.clone());
        let create_transfer = |account: usize, asset: &Asset, amount| Transfer {
            recipient: addresses[account],
            asset: asset.clone(),
            amount,
            reference: String::new(),
        };
        let queue_transfer = |account, asset: &Asset, amount| {
            create_instruction(Terms::Transfer(create_transfer(account, asset, amount)), 0, LONG_VALIDITY_MS)
        };
        let create_trade = |maker_asset: &Asset, taker_asset: &Asset, maker_amount| {
            let (maker_asset, taker_asset) = (maker_asset.clone(), taker_asset.clone());
            let (taker, taker_amount, reference) = (addresses[TAKER], 60, String::new());
            let trade = Trade { maker_asset, maker_amount, taker, taker_asset, taker_amount, reference };
            create_instruction(Terms::Trade(trade), 0, LONG_VALIDITY_MS)
        };
        let create_trade_call = |trade| (MAKER, Call { partner_role: Some(Role::Taker), ..Call::new(&[trade]) });
        let create_decision = |account, target: &Payment, posted_amount| {
            let decision = Decision { sender: addresses[MAKER], payment_id: target.id, posted_amount };
            (account, Call::new(&[&create_payment(Action::Decide(decision))]))
        };

        let funding = FUNDING_FEE_COUNT * (*run.environment.operation_fee.read()).max(1);
        let [first, second, third] =
            &[(MAKER, &Asset::NATIVE, funding), (TAKER, &Asset::NATIVE, funding), (MAKER, &assets[0], 100)]
                .map(|(account, asset, amount)| create_payment(create_transfer(account, asset, amount).into()));
        self.complete_calls([(ISSUER, Call::new(&[first, second, third]))]).await;

        let [forward, backward] = &[TAKER, MAKER].map(|account| queue_transfer(account, &assets[1], 1_000));
        let [cancelled, orphaned] =
            &[(TAKER, 4), (MAKER, 8)].map(|(account, index)| queue_transfer(account, &assets[index], UNFUNDED_AMOUNT));
        let (trade, voided_trade) =
            (&create_trade(&assets[2], &assets[3], 50), &create_trade(&assets[5], &assets[6], UNFUNDED_AMOUNT));
        let [posted_hold, contested_hold, expiring_hold] = &[LONG_VALIDITY_MS, LONG_VALIDITY_MS, SHORT_VALIDITY_MS]
            .map(|validity_ms| create_instruction(Terms::Hold(create_transfer(TAKER, &assets[0], 30)), 0, validity_ms));
        let expiring = &create_instruction(
            Terms::Transfer(create_transfer(TAKER, &assets[7], UNFUNDED_AMOUNT)),
            0,
            SHORT_VALIDITY_MS,
        );
        let deferred = &create_instruction(
            Terms::Transfer(create_transfer(TAKER, &Asset::NATIVE, 5)),
            SHORT_VALIDITY_MS,
            LONG_VALIDITY_MS,
        );
        let redemption = &queue_transfer(ISSUER, &assets[9], 7);
        self.complete_calls([
            (MAKER, Call::new(&[forward, cancelled, expiring, deferred])),
            (MAKER, Call::new(&[forward, posted_hold, contested_hold, expiring_hold, redemption])),
            (TAKER, Call::new(&[backward, orphaned])),
            create_trade_call(trade),
            create_trade_call(trade),
            create_trade_call(voided_trade),
        ])
        .await;

        let mut pay_ins = vec![queue_transfer(MAKER, &assets[2], 50), queue_transfer(TAKER, &assets[3], 60)];
        pay_ins.extend(assets[4..].iter().map(|asset| queue_transfer(MAKER, asset, 7)));
        self.complete_calls([
            (MAKER, Call::new(&[&create_payment(create_transfer(TAKER, &assets[0], 45).into())])),
            (MAKER, Call::from_action(cancelled.id, Action::Cancel)),
            (ISSUER, Call::new(&Vec::from_iter(&pay_ins))),
            create_decision(ISSUER, posted_hold, 0),
            create_decision(TAKER, posted_hold, 20),
            create_decision(TAKER, contested_hold, 0),
            create_decision(MAKER, contested_hold, 30),
            create_decision(TAKER, expiring_hold, 30),
            create_decision(MAKER, trade, 0),
            create_decision(MAKER, voided_trade, 0),
            create_decision(TAKER, voided_trade, 0),
        ])
        .await;
        let instructions = [
            forward,
            cancelled,
            expiring,
            deferred,
            posted_hold,
            contested_hold,
            expiring_hold,
            redemption,
            trade,
            voided_trade,
        ];
        self.workers[MAKER]
            .wait_for_resolutions(&instructions.map(Payment::clone), self.first_node_index, self.height)
            .await;

        let policy = SigningPolicy::new(1, vec![addresses[MAKER]]).expect("the key is valid");
        self.complete_calls([(TAKER, Call::new(&[&create_payment(Action::SetPolicy(policy))]))]).await;
        self.workers[TAKER]
            .wait_for_resolutions(&[backward, orphaned].map(Payment::clone), self.first_node_index, self.height)
            .await;
        join_all(addresses.map(|address| record_balance(run, address))).await;
    }

    /// Runs the calls concurrently, each for its account and through another node, and then samples the balances.
    async fn complete_calls(&mut self, calls: impl IntoIterator<Item = (usize, Call)>) {
        let calls = calls.into_iter().zip(self.first_node_index..);
        let calls = calls
            .map(|((account, call), node_index)| self.workers[account].complete_call(call, node_index, self.height));
        self.height = join_all(calls).await.into_iter().fold(self.height, u64::max);
        join_all(self.workers.iter().map(|worker| record_balance(&worker.run, worker.key.address()))).await;
    }
}
