//! Repeated payments, with and without an idempotency key.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use nilvara_client::{
    Error, IdempotencyKey, PaymentKey, WaitOptions,
    api::{Reason, Status},
    types::{Operation, Transaction, TransactionBody, Transfer},
};
use nilvara_http::test_node::*;

use crate::{TestWallet, WAIT, create_client, get_balance_change, open_wallet};

const NO_WAIT: WaitOptions = WaitOptions { timeout: Duration::ZERO, ..WAIT };

/// Returns the transaction of a call whose timeout has passed.
fn get_unresolved<T: std::fmt::Debug>(result: Result<T, Error>) -> Transaction {
    let Err(Error::Settlement(mut error)) = result else { panic!("expected a timeout: {result:?}") };
    error.transactions.remove(0)
}

/// Signs `operation` for the slot of `transaction`, without a nonce.
fn sign_rival(node: &TestNode, transaction: &Transaction, operation: Operation) -> Transaction {
    let body = TransactionBody { operations: vec![operation], nonce: None, ..transaction.body().clone() };
    body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()
}

#[tokio::test]
async fn unresolved_payment_is_resumed_once_after_a_restart() {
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
        assert_eq!(&send_amount(5).await.id, unresolved.id());
        assert_eq!(get_balance_change(&client, 1, "USD").await, 105);
        send_amount(5).await;
        assert_eq!(get_balance_change(&client, 1, "USD").await, 110);
    }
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
async fn payment_that_loses_its_slot_depends_on_the_winner() {
    let cases = [
        (Operation::Transfer(create_transfer(2, 5)), None, 5),
        (Operation::Transfer(create_transfer(1, 5)), None, 5),
        (Operation::Noop, Some(Reason::Conflict), 0),
    ];
    for (winner, expected_reason, expected_change) in cases {
        let node = TestNode::start();
        let client = create_client(&[&node]);
        let wallet = open_wallet(&client).await;
        let unresolved = get_unresolved(wallet.send_transfer(create_transfer(1, 5), NO_WAIT).await);
        assert_eq!(unresolved.body().lane, PaymentKey::from_transfer(&create_transfer(1, 5)).compute_lane());
        node.finalize_transactions(&[sign_rival(&node, &unresolved, winner)]);
        let outcome = node.finalize_until(wallet.send_transfer(create_transfer(1, 5), WAIT)).await.unwrap();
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
    let compute_lane = |key: &str| key.parse::<IdempotencyKey>().unwrap().lane;
    let keys: Vec<_> = (0..)
        .map(|index: u32| index.to_string())
        .filter(|key| compute_lane(key) == compute_lane("0"))
        .take(6)
        .collect();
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
