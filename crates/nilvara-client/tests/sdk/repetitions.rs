//! Repeated payments beside other calls, rows of `pay` and stale nodes.

use futures::future::join_all;
use nilvara_client::{
    BULK_LANE_COUNT, Deduplication, Error, FIRST_BULK_LANE,
    api::Status,
    types::{Operation, Transaction, TransactionBody},
};
use nilvara_http::test_node::*;

use crate::{
    WAIT, create_client, get_balance_change,
    idempotency::{NO_WAIT, finalize_row, get_unresolved, sign_rival},
    open_wallet,
    proxy::{Proxy, ProxyMode},
};

#[tokio::test]
async fn report_resolves_the_entries_of_all_joined_retries() {
    let node = TestNode::start();
    let (client, transfer) = (create_client(&[&node]), create_transfer(1, 5));
    let wallet = open_wallet(&client).await;
    let mut running = wallet.begin_payment(transfer.clone(), Deduplication::Journal).unwrap();
    let signed = get_unresolved(running.settle(NO_WAIT, |_| Ok(()), |_| {}).await);
    get_unresolved(wallet.retry_transfer(transfer.clone(), NO_WAIT).await);
    drop(running);
    node.finalize_transactions(&[signed]);
    wallet.retry_transfer(transfer.clone(), WAIT).await.unwrap();
    node.finalize_until(wallet.send_transfer(transfer, WAIT)).await.unwrap();
    assert_eq!(get_balance_change(&client, 1, "USD").await, 10);
}

#[tokio::test]
async fn rejection_that_a_stale_node_held_as_pending_does_not_decide_a_key() {
    let [node, stale_node] = [(); 2].map(|()| TestNode::start());
    let (stale_client, transfer) = (create_client(&[&stale_node]), create_transfer(1, OPENING_BALANCE + 1));
    let wallet = open_wallet(&create_client(&[&node])).await;
    let unfunded = [get_unresolved(wallet.send_transfer_once(transfer.clone(), "a", NO_WAIT).await)];
    stale_client.submit_transactions(&unfunded, WAIT.timeout).await.unwrap();
    let mut blocks = vec![node.finalize_transactions(&unfunded)];
    blocks.push(node.finalize_transactions(&[node.sign_transfer(2, 0, create_transfer(0, 1))]));
    let funded = [get_unresolved(wallet.send_transfer_once(transfer.clone(), "a", NO_WAIT).await)];
    blocks.push(node.finalize_transactions(&funded));

    let stale_wallet = open_wallet(&stale_client).await;
    let deliver_blocks = |_: &Transaction| {
        blocks.drain(..).for_each(|block| stale_node.finalize_block(&block));
        Ok(())
    };
    let mut payment = stale_wallet.begin_payment(transfer, Deduplication::Key("a".parse().unwrap())).unwrap();
    let outcome = payment.settle(WAIT, deliver_blocks, |_| {}).await.unwrap();
    assert_eq!((outcome.status, &outcome.id), (Status::Final, funded[0].id()));
}

#[tokio::test]
async fn keyed_payment_does_not_repeat_a_concurrent_row_of_another_lane() {
    for loses_slot in [false, true] {
        let node = TestNode::start();
        let client = create_client(&[&node]);
        let (wallet, mut row) = (open_wallet(&client).await, Some(create_transfer(1, 5)));
        let settle_row = |transaction: &Transaction| {
            if let Some(row) = row.take() {
                finalize_row(&node, row);
                let rival = sign_rival(&node, transaction, Operation::Transfer(create_transfer(2, 1)));
                node.finalize_transactions(loses_slot.then_some(rival).as_slice());
            }
            Ok(())
        };
        let mut payment =
            wallet.begin_payment(create_transfer(1, 5), Deduplication::Key("a".parse().unwrap())).unwrap();
        let result = node.finalize_until(payment.settle(WAIT, settle_row, |_| {})).await;
        assert!(matches!(result, Err(Error::ReferenceReuse(_))), "{result:?}");
        assert_eq!(get_balance_change(&client, 1, "USD").await, 5);
    }
}

#[tokio::test]
async fn cancellation_in_the_next_lane_does_not_hide_the_row_that_has_paid() {
    let (node, key) = (TestNode::start(), derive_account_key(0));
    let client = create_client(&[&node]);
    let wallet = open_wallet(&client).await;
    let stored = wallet.sign_transfers(&[create_transfer(1, 5)], 1).await.unwrap().remove(0);
    finalize_row(&node, create_transfer(1, 5));
    let lane = FIRST_BULK_LANE + (stored.body().nonce.unwrap() % u64::from(BULK_LANE_COUNT)) as u16;
    let cancellation = TransactionBody::create_cancellation(key.address(), lane, 0, node.genesis().operation_fee);
    node.finalize_transactions(&[cancellation.sign(client.network_id(), &key).unwrap()]);
    let mut payment = wallet.begin_payment(create_transfer(1, 5), Deduplication::Stored(Some(stored))).unwrap();
    let outcome = node.finalize_until(payment.settle(WAIT, |_| Ok(()), |_| {})).await.unwrap();
    assert_eq!((outcome.status, get_balance_change(&client, 1, "USD").await), (Status::Final, 5));
}

#[tokio::test]
async fn calls_that_wait_for_a_stalled_node_end_with_their_timeout() {
    let node = TestNode::start();
    let proxy = Proxy::start(&node).await;
    let wallet = open_wallet(&proxy.client).await;
    proxy.set_mode(ProxyMode::Stall);
    for result in join_all((1..4).map(|amount| wallet.send_transfer(create_transfer(1, amount), NO_WAIT))).await {
        let error = result.unwrap_err().to_string();
        assert!(error.starts_with("the timeout has passed while the call waited"), "{error}");
    }
}

#[tokio::test]
async fn call_that_ends_after_a_joined_retry_has_reported_leaves_no_entry() {
    let node = TestNode::start();
    let (client, transfer) = (create_client(&[&node]), create_transfer(1, 5));
    let wallet = open_wallet(&client).await;
    let mut running = wallet.begin_payment(transfer.clone(), Deduplication::Journal).unwrap();
    get_unresolved(running.settle(NO_WAIT, |_| Ok(()), |_| {}).await);
    node.finalize_until(wallet.retry_transfer(transfer.clone(), WAIT)).await.unwrap();
    drop(running);
    node.finalize_until(wallet.send_transfer(transfer, WAIT)).await.unwrap();
    assert_eq!(get_balance_change(&client, 1, "USD").await, 10);
}

#[tokio::test]
async fn report_of_an_earlier_retry_keeps_the_payment_for_a_later_one() {
    let node = TestNode::start();
    let (client, transfer) = (create_client(&[&node]), create_transfer(1, 5));
    let wallet = open_wallet(&client).await;
    let signed = get_unresolved(wallet.send_transfer(transfer.clone(), NO_WAIT).await);
    let mut earlier = wallet.begin_payment(transfer.clone(), Deduplication::Retry).unwrap();
    get_unresolved(wallet.retry_transfer(transfer.clone(), NO_WAIT).await);
    node.finalize_until(earlier.settle(WAIT, |_| Ok(()), |_| {})).await.unwrap();
    assert_eq!(&node.finalize_until(wallet.retry_transfer(transfer, WAIT)).await.unwrap().id, signed.id());
}

#[tokio::test]
async fn call_that_has_joined_a_keyed_payment_reports_its_rejection() {
    let node = TestNode::start();
    let (client, transfer) = (create_client(&[&node]), create_transfer(1, OPENING_BALANCE + 1));
    let wallet = open_wallet(&client).await;
    let unfunded = [get_unresolved(wallet.send_transfer_once(transfer.clone(), "a", NO_WAIT).await)];
    client.submit_transactions(&unfunded, WAIT.timeout).await.unwrap();
    let reject_and_fund = |_: &Transaction| {
        node.finalize_transactions(&unfunded);
        node.finalize_transactions(&[node.sign_transfer(2, 0, create_transfer(0, 1))]);
        Ok(())
    };
    let mut payment = wallet.begin_payment(transfer, Deduplication::Key("a".parse().unwrap())).unwrap();
    let outcome = node.finalize_until(payment.settle(WAIT, reject_and_fund, |_| {})).await.unwrap();
    assert_eq!((outcome.status, &outcome.id), (Status::Rejected, unfunded[0].id()));
}

#[tokio::test]
async fn retry_of_another_amount_does_not_keep_an_entry() {
    let node = TestNode::start();
    let wallet = open_wallet(&create_client(&[&node])).await;
    let mut unsigned = wallet.begin_payment(create_transfer(1, 50), Deduplication::Journal).unwrap();
    wallet.retry_transfer(create_transfer(1, 5), NO_WAIT).await.unwrap_err();
    node.finalize_until(unsigned.settle(WAIT, |_| Ok(()), |_| {})).await.unwrap();
    node.finalize_until(wallet.send_transfer(create_transfer(1, 50), WAIT)).await.unwrap();
}

#[tokio::test]
async fn guard_conflict_is_the_outcome_if_a_full_ledger_has_no_lane_for_another_attempt() {
    use nilvara_client::types::{Asset, OpeningBalance, Signature, Transaction, TransactionBody, Transfer};

    let balances =
        Vec::from_iter((100..612).map(|index| OpeningBalance { account: derive_address(index), asset: 0, amount: 1 }));
    let (founders, capacity) = (build_signer_table(0).signers, std::num::NonZeroU32::new(800));
    let node = TestNode::start_with_capacity("test", Default::default(), founders, &balances, capacity);
    let create_native_transfer = |recipient, amount, reference: &str| Transfer {
        asset: Asset::NATIVE,
        reference: reference.into(),
        ..create_transfer(recipient, amount)
    };
    let funding = node.sign_transfer(0, 0, create_native_transfer(9, 1_000_000, ""));
    node.finalize_transactions(std::slice::from_ref(&funding));
    // Account 9 uses up its prepaid cells, and account 2 then fills the pool.
    let client = create_client(&[&node]);
    let open_lanes = |index, lanes: std::ops::Range<u16>| {
        let bodies =
            lanes.map(|lane| TransactionBody::create_cancellation(derive_address(index), lane, 0, funding.body().fee));
        node.finalize_transactions(&Vec::from_iter(
            bodies.map(|body| Transaction::new(body, Signature([0; 64])).unwrap()),
        ));
    };
    open_lanes(9, 1..10);
    open_lanes(2, 1..10);
    let pool = client.call_any_node(|node| async move { node.get_prices().await }).await.unwrap().sender_cells;
    open_lanes(2, 10..10 + (pool.capacity - pool.count) as u16);

    let wallet = crate::TestWallet::open(&client, 9, tempfile::tempdir().unwrap()).await;
    let transfers = ["a", "b"].map(|reference| create_native_transfer(1, 5, reference));
    for transfer in &transfers {
        get_unresolved(wallet.send_transfer(transfer.clone(), NO_WAIT).await);
    }
    for (index, expected) in [(0, None), (1, Some(nilvara_client::api::Reason::GuardConflict)), (1, None)] {
        let outcome = node.finalize_until(wallet.retry_transfer(transfers[index].clone(), WAIT)).await;
        assert_eq!(outcome.unwrap().reason, expected);
    }
    assert_eq!(get_balance_change(&client, 1, "NIL").await, 10);
}

#[tokio::test]
async fn retry_pays_nothing_for_a_process_that_was_killed_as_its_call_returned() {
    check_retry_after_kill(true).await;
}

#[tokio::test]
async fn payment_needs_no_writable_directory_beside_the_journal() {
    check_retry_after_kill(false).await;
}

async fn check_retry_after_kill(is_record_directory_writable: bool) {
    let (node, transfer) = (TestNode::start(), create_transfer(1, 5));
    let client = create_client(&[&node]);
    let wallet = open_wallet(&client).await;
    let record_directory = wallet.state_directory.path().join("returned-v1");
    if !is_record_directory_writable {
        std::fs::write(&record_directory, "").unwrap();
    }
    let id = node.finalize_until(wallet.send_transfer(transfer.clone(), WAIT)).await.unwrap().id;
    let restarted = open_wallet(&client).await;
    // A killed process leaves its files without their locks.
    for directory in wallet.state_directory.path().read_dir().unwrap().flatten().filter(|entry| entry.path().is_dir()) {
        let copy = restarted.state_directory.path().join(directory.file_name());
        std::fs::create_dir_all(&copy).unwrap();
        for file in directory.path().read_dir().unwrap().flatten() {
            std::fs::copy(file.path(), copy.join(file.file_name())).unwrap();
        }
    }
    let result = node.finalize_until(restarted.retry_transfer(transfer.clone(), WAIT)).await;
    assert!(matches!(result, Err(Error::AmbiguousRetry(other_id)) if other_id == id), "{result:?}");
    node.finalize_until(restarted.send_transfer(transfer.clone(), WAIT)).await.unwrap();
    assert!(restarted.begin_payment(create_transfer(1, 6), Deduplication::Retry).is_ok());
    assert!(!wallet.begin_payment(transfer, Deduplication::Retry).unwrap().is_resumed());
    if is_record_directory_writable {
        assert_eq!(record_directory.read_dir().unwrap().count(), 0);
    }
}
