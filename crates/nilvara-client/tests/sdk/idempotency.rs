//! Repeated payments, with and without an idempotency key.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use nilvara_client::{
    Deduplication, Error, IdempotencyKey, PaymentKey, WaitOptions,
    api::{Reason, Status},
    types::{Guard, Operation, Transaction, TransactionBody, Transfer},
};
use nilvara_http::test_node::*;

use crate::{TestWallet, WAIT, create_client, get_balance_change, open_wallet};

pub const NO_WAIT: WaitOptions = WaitOptions { timeout: Duration::ZERO, ..WAIT };

/// Returns the transaction of a call whose timeout has passed.
pub fn get_unresolved<T: std::fmt::Debug>(result: Result<T, Error>) -> Transaction {
    let Err(Error::Settlement(mut error)) = result else { panic!("expected a timeout: {result:?}") };
    error.transactions.remove(0)
}

/// Signs `operation` for the slot of `transaction`, without a nonce.
pub fn sign_rival(node: &TestNode, transaction: &Transaction, operation: Operation) -> Transaction {
    let body = TransactionBody { operations: vec![operation], nonce: None, ..transaction.body().clone() };
    body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()
}

#[tokio::test]
async fn abandoned_final_payment_is_reported_only_to_a_retry() {
    for reference in ["", "rent"] {
        let node = TestNode::start();
        let (client, transfer) =
            (create_client(&[&node]), Transfer { reference: reference.into(), ..create_transfer(1, 5) });
        let wallet = open_wallet(&client).await;
        let unresolved = get_unresolved(wallet.send_transfer(transfer.clone(), NO_WAIT).await);
        node.finalize_transactions(std::slice::from_ref(&unresolved));

        let wallet = TestWallet::open(&client, 0, wallet.state_directory).await;
        let send_amount = async |amount| {
            node.finalize_until(wallet.send_transfer(Transfer { amount, ..transfer.clone() }, WAIT)).await.unwrap()
        };
        assert_ne!(&send_amount(100).await.id, unresolved.id());
        for _ in 0..2 {
            let result = wallet.send_transfer(transfer.clone(), WAIT).await;
            assert!(matches!(&result, Err(Error::AlreadyPaid(status)) if status.id == *unresolved.id()), "{result:?}");
        }
        assert_eq!(&wallet.retry_transfer(transfer.clone(), WAIT).await.unwrap().id, unresolved.id());
        assert_eq!(get_balance_change(&client, 1, "USD").await, 105);
        send_amount(5).await;
        assert_eq!(get_balance_change(&client, 1, "USD").await, 110);
    }
}

#[tokio::test]
async fn retry_of_a_running_payment_pays_once() {
    let node = TestNode::start();
    let (client, transfer) = (create_client(&[&node]), create_transfer(1, 5));
    let wallet = open_wallet(&client).await;
    let mut running = wallet.begin_payment(transfer.clone(), Deduplication::Journal).unwrap();
    let result = wallet.retry_transfer(transfer.clone(), NO_WAIT).await;
    assert!(matches!(result, Err(Error::UnresolvedPayment(_))), "{result:?}");

    let signed = get_unresolved(running.settle(NO_WAIT, |_| Ok(()), |_| {}).await);
    assert_eq!(get_unresolved(wallet.retry_transfer(transfer.clone(), NO_WAIT).await), signed);
    node.finalize_until(running.settle(WAIT, |_| Ok(()), |_| {})).await.unwrap();
    assert_eq!(&wallet.retry_transfer(transfer, WAIT).await.unwrap().id, signed.id());
    assert_eq!(get_balance_change(&client, 1, "USD").await, 5);
}

#[tokio::test]
async fn settling_the_transactions_of_an_error_resolves_the_payment() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    let wallet = open_wallet(&client).await;
    let unresolved = get_unresolved(wallet.send_transfer(create_transfer(1, 5), NO_WAIT).await);
    node.finalize_until(wallet.settle_transactions(&[unresolved], WAIT, |_| {})).await.unwrap();
    node.finalize_until(wallet.send_transfer(create_transfer(1, 5), WAIT)).await.unwrap();
    assert_eq!(get_balance_change(&client, 1, "USD").await, 10);
}

#[tokio::test]
async fn keyed_payment_that_loses_its_slot_depends_on_the_winner() {
    let cases = [(Operation::Transfer(create_transfer(2, 5)), None, 5), (Operation::Noop, Some(Reason::Conflict), 0)];
    for (winner, expected_reason, expected_change) in cases {
        let node = TestNode::start();
        let client = create_client(&[&node]);
        let wallet = open_wallet(&client).await;
        let mut winner = Some(winner);
        let finalize_rival = |transaction: &Transaction| {
            if let Some(winner) = winner.take() {
                node.finalize_transactions(&[sign_rival(&node, transaction, winner)]);
            }
            Ok(())
        };
        let mut payment =
            wallet.begin_payment(create_transfer(1, 5), Deduplication::Key("a".parse().unwrap())).unwrap();
        let outcome = node.finalize_until(payment.settle(WAIT, finalize_rival, |_| {})).await.unwrap();
        assert_eq!((outcome.reason, get_balance_change(&client, 1, "USD").await), (expected_reason, expected_change));
    }
}

#[tokio::test]
async fn key_holds_across_processes_and_a_partitioned_node() {
    let [node, partitioned_node] = [(); 2].map(|()| TestNode::start());
    let [client, partitioned_client] = [&node, &partitioned_node].map(|node| create_client(&[node]));
    let first = open_wallet(&client).await.wallet.with_validity(Duration::from_secs(60));
    let winner = get_unresolved(first.send_transfer_once(create_transfer(1, 5), "order-7", NO_WAIT).await);
    let block = node.finalize_transactions(std::slice::from_ref(&winner));

    let heal_after_submission = async {
        while partitioned_client.get_account(&derive_address(0)).await.unwrap().lanes.is_empty() {}
        partitioned_node.finalize_block(&block);
    };
    let second = open_wallet(&partitioned_client).await;
    let outcome =
        tokio::join!(second.send_transfer_once(create_transfer(1, 5), "order-7", WAIT), heal_after_submission)
            .0
            .unwrap();
    assert_eq!((&outcome.id, outcome.status), (winner.id(), Status::Final));
    assert_eq!(partitioned_node.finalize_mempool().payload.len(), 0);
    for other in [create_transfer(1, 6), create_transfer(2, 5)] {
        let result = second.send_transfer_once(other, "order-7", WAIT).await;
        assert!(matches!(result, Err(Error::KeyReuse(id)) if id == outcome.id), "{result:?}");
    }
}

#[tokio::test]
async fn concurrent_keys_of_one_lane_pay_once_each() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    let keys = list_keys_of_one_lane(6);
    let wallets = join_all((0..3).map(|_| open_wallet(&client))).await;
    let payments = wallets
        .iter()
        .flat_map(|wallet| keys.iter().map(|key| wallet.send_transfer_once(create_transfer(1, 1), key, WAIT)));
    let outcomes = node.finalize_until(try_join_all(payments)).await.unwrap();
    assert!(outcomes.iter().all(|outcome| outcome.status == Status::Final), "{outcomes:?}");
    assert_eq!(get_balance_change(&client, 1, "USD").await, 6);
}

#[tokio::test]
async fn key_of_a_rejected_payment_can_pay_later_but_not_through_a_pruned_node() {
    let [node, pruned_node] = [(); 2].map(|()| TestNode::start());
    let wallet = open_wallet(&create_client(&[&node])).await;
    for (amount, expected) in [(u64::MAX, 0), (5, 5)] {
        let transaction = get_unresolved(wallet.send_transfer_once(create_transfer(1, amount), "a", NO_WAIT).await);
        node.finalize_transactions(&[transaction]);
        assert_eq!(get_balance_change(&create_client(&[&node]), 1, "USD").await, expected);
    }
    (2..EPOCH_LENGTH).for_each(|_| drop(node.finalize_mempool()));
    pruned_node.install_snapshot(&node);
    let wallet = open_wallet(&create_client(&[&pruned_node])).await;
    let result = wallet.send_transfer_once(create_transfer(1, 5), "a", WAIT).await;
    assert!(matches!(result, Err(Error::UnresolvedPayment(_))), "{result:?}");
}

#[tokio::test]
async fn successor_network_refuses_a_payment_that_its_predecessor_may_have_made() {
    let node = TestNode::start();
    let wallet = open_wallet(&create_client(&[&node])).await;
    let block =
        node.finalize_transactions(&[get_unresolved(wallet.send_transfer(create_transfer(1, 5), NO_WAIT).await)]);
    let successor =
        TestNode::start_with(&node.genesis().format_successor_name(&block.block.hash()), Default::default());
    let wallet = TestWallet::open(&create_client(&[&successor]), 0, wallet.state_directory).await;
    assert!(matches!(wallet.send_transfer(create_transfer(1, 5), NO_WAIT).await, Err(Error::ReplacedNetwork)));
    assert!(matches!(
        wallet.send_transfer_once(create_transfer(2, 5), "a", NO_WAIT).await,
        Err(Error::ReplacedNetwork)
    ));
    get_unresolved(wallet.send_transfer(create_transfer(2, 5), NO_WAIT).await);
    get_unresolved(wallet.wallet.with_from_height(1).send_transfer_once(create_transfer(2, 5), "a", NO_WAIT).await);
}

fn list_keys_of_one_lane(count: usize) -> Vec<String> {
    let compute_lane = |key: &str| key.parse::<IdempotencyKey>().unwrap().lane;
    (0..).map(|index: u32| index.to_string()).filter(|key| compute_lane(key) == compute_lane("0")).take(count).collect()
}

/// Returns the transaction once a node holds it.
async fn submit_keyed_payment(wallet: &TestWallet, key: &str) -> Transaction {
    let mut payment = wallet.begin_payment(create_transfer(1, 1), Deduplication::Key(key.parse().unwrap())).unwrap();
    let mut sent = None;
    let record_transaction = |transaction: &Transaction| {
        sent = Some(transaction.clone());
        Ok(())
    };
    payment.skip_outcome();
    payment.settle(WAIT, record_transaction, |_| {}).await.unwrap();
    sent.unwrap()
}

#[tokio::test]
async fn keys_of_one_lane_settle_in_one_block() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    for key in list_keys_of_one_lane(6).iter().cycle().take(12) {
        submit_keyed_payment(&open_wallet(&client).await, key).await;
    }
    assert_eq!(node.finalize_mempool().payload.len(), 6);
    assert_eq!(get_balance_change(&client, 1, "USD").await, 6);
}

#[tokio::test]
async fn key_that_follows_a_pending_payment_and_also_wins_its_slot_pays_once() {
    let ([node, partitioned_node], keys) = ([(); 2].map(|()| TestNode::start()), list_keys_of_one_lane(2));
    let client = create_client(&[&node]);
    let wallet = open_wallet(&client).await;
    submit_keyed_payment(&wallet, &keys[0]).await;
    let successor = submit_keyed_payment(&wallet, &keys[1]).await;
    let rival = submit_keyed_payment(&open_wallet(&create_client(&[&partitioned_node])).await, &keys[1]).await;
    node.finalize_transactions(std::slice::from_ref(&rival));
    // No payment follows a link that has already failed.
    let result = wallet.send_transfer_once(create_transfer(1, 1), &keys[0], NO_WAIT).await;
    assert!(matches!(result, Err(Error::UnresolvedPayment(_))), "{result:?}");
    assert_eq!(node.finalize_transactions(&[successor]).payload.len(), 1);
    assert_eq!(&wallet.send_transfer_once(create_transfer(1, 1), &keys[1], WAIT).await.unwrap().id, rival.id());
    assert_eq!(get_balance_change(&client, 1, "USD").await, 1);
}

#[tokio::test]
async fn key_whose_predecessor_is_lost_pays_once() {
    let ([failing_node, node], keys) = ([(); 2].map(|()| TestNode::start()), list_keys_of_one_lane(2));
    submit_keyed_payment(&open_wallet(&create_client(&[&failing_node])).await, &keys[0]).await;
    node.stop_server();
    let client = create_client(&[&failing_node, &node]).with_failover_timeout(Duration::from_secs(1));
    let (wallet, mut sequences) = (open_wallet(&client).await, Vec::new());
    let replace_node = |transaction: &Transaction| {
        if sequences.is_empty() {
            failing_node.stop_server();
            node.start_server();
        }
        sequences.push(transaction.body().sequence);
        Ok(())
    };
    let mut payment =
        wallet.begin_payment(create_transfer(1, 1), Deduplication::Key(keys[1].parse().unwrap())).unwrap();
    let outcome = node.finalize_until(payment.settle(WAIT, replace_node, |_| {})).await.unwrap();
    assert_eq!((sequences[0], outcome.id.sequence, outcome.status), (1, 0, Status::Final));
    node.finalize_mempool();
    assert_eq!(get_balance_change(&client, 1, "USD").await, 1);
}

/// Finalizes a row of `pay` that has the lock of `create_transfer(1, _)`, outside that lock's lane.
pub fn finalize_row(node: &TestNode, row: Transfer) {
    let locks = vec![PaymentKey::from_transfer(&create_transfer(1, 1)).compute_lock(true)];
    let mut body = TransactionBody { lane: 9, ..node.sign_transfer(0, 0, row).body().clone() };
    body.operations.push(Operation::Guard(Guard { locks, ..Guard::default() }));
    node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()]);
}

#[tokio::test]
async fn payment_whose_guard_fails_depends_on_the_row_and_pays_once_from_every_copy() {
    for (row, expected_change) in [(create_transfer(2, 5), 5), (create_transfer(1, 5), 5), (create_transfer(1, 7), 7)] {
        let node = TestNode::start();
        let client = create_client(&[&node]);
        let wallet = open_wallet(&client).await;
        let stored = wallet.sign_transfers(&[create_transfer(1, 5)], 1).await.unwrap().pop();
        finalize_row(&node, row);
        let resume_payment = async || {
            let mut payment = wallet.begin_payment(create_transfer(1, 5), Deduplication::Stored(stored.clone()))?;
            payment.settle(WAIT, |_| Ok(()), |_| {}).await
        };
        for _ in 0..2 {
            for result in node.finalize_until(join_all([resume_payment(), resume_payment()])).await {
                match result {
                    Ok(outcome) => assert_eq!((outcome.status, expected_change), (Status::Final, 5)),
                    Err(error) => assert!(matches!(error, Error::ReferenceReuse(_)) && expected_change == 7, "{error}"),
                }
            }
        }
        assert_eq!(get_balance_change(&client, 1, "USD").await, expected_change);
    }
}
