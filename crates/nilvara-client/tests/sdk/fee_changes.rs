//! The fees change while calls are running.

use nilvara_client::{
    NodeClient, Wallet,
    api::{ErrorCode, PaymentState, Status},
    types::{DEFAULT_MAX_FEE_FACTOR, Genesis},
};
use nilvara_http::test_node::*;

use crate::{WAIT, create_client, create_payment, create_wallet, get_balance_change, record_submissions, start_node};

#[tokio::test]
async fn pending_payment_is_signed_again_with_a_raised_fee() {
    let node = start_node();
    let (wallet, mut submissions) = (create_wallet(&[&node]), record_submissions(&node, true));
    let mut call = Box::pin(wallet.send_payment(create_payment("a", 5), WAIT.into()));
    let first_attempt = tokio::select! {
        attempt = submissions.recv() => attempt.unwrap(),
        result = &mut call => panic!("the call has ended without a block: {result:?}"),
    };
    node.change_operation_fee(3 * first_attempt.fee());
    let (second_attempt, height) = loop {
        let attempt = submissions.recv().await.unwrap();
        if attempt.id() != first_attempt.id() {
            break (attempt.clone(), attempt.as_batch().unwrap().checked_height);
        }
    };
    assert_eq!(second_attempt.fee(), 3 * first_attempt.fee() * DEFAULT_MAX_FEE_FACTOR);
    assert!(height < first_attempt.as_batch().unwrap().get_last_window_height());
    let outcome = node.finalize_until(call).await.unwrap();
    assert_eq!((outcome.status, outcome.id), (PaymentState::Final, *second_attempt.id()));
    assert_eq!(get_balance_change(&create_client(&[&node]), 1, "USD").await, 5);
}

#[tokio::test]
async fn plain_transactions_pay_the_fee_in_force_and_final_ones_stay_final() {
    let node = start_node();
    let wallet = Wallet::open(create_client(&[&node]), derive_account_key(0), 1).await.unwrap();
    let [settled, unsent] = [0, 1].map(|sequence| node.sign_transfer(0, sequence, create_transfer(1, 5)));
    let batch = node.sign_batch(0, 1, vec![create_payment("a", 5)]);
    node.finalize_transactions(&[settled.clone(), batch.clone()]);
    node.change_operation_fee(3 * settled.fee());
    let transactions = [settled, batch, unsent];
    let statuses = NodeClient::new(&node.url()).unwrap().submit_transactions(&transactions).await.unwrap();
    let results =
        Vec::from_iter(statuses.into_iter().map(|status| (status.status, status.error.map(|error| error.code))));
    assert_eq!(
        results,
        [(Status::Final, None), (Status::Final, None), (Status::Unknown, Some(ErrorCode::OutdatedFee))]
    );
    let signed = wallet.sign_transfers(&[create_transfer(1, 5)], 1).await.unwrap();
    assert_eq!(signed[0].fee(), 3 * transactions[0].fee());
}

#[tokio::test]
async fn payments_and_plain_transactions_settle_above_the_floor_and_report_their_charge() {
    let edit_genesis = |genesis| Genesis { target_rate: std::num::NonZeroU32::new(1), ..genesis };
    let node =
        TestNode::start_with_genesis("busy", Default::default(), build_signer_table(0).signers, &[], edit_genesis);
    let flood = (0..101).map(|index| create_payment(&index.to_string(), 1)).collect();
    node.finalize_transactions(&[node.sign_batch(2, 0, flood)]);
    let (client, node_client) = (create_client(&[&node]), NodeClient::new(&node.url()).unwrap());
    assert_eq!(client.get_prices().await.unwrap().base_fee, Some(160));
    let floor_transaction = node.sign_transfer(3, 0, create_transfer(1, 5));
    let refusal = node_client.submit_transactions(&[floor_transaction]).await.unwrap().remove(0).error.unwrap();
    assert!(refusal.retryable && refusal.message.contains("base_fee is 160"), "{refusal:?}");

    // A payment whose `max_fee_factor` is below the base fee is refused, and waits.
    let limited_wallet = Wallet::new(client.clone().with_max_fee_factor(15), derive_account_key(1));
    let (sender, mut reports) = tokio::sync::mpsc::unbounded_channel();
    limited_wallet.start_payment(create_payment("b", 5), WAIT.into(), std::sync::Arc::new(sender));
    let wait_for_refusal =
        async { while !format!("{:?}", reports.recv().await.unwrap()).contains("base_fee is 160") {} };
    tokio::time::timeout(WAIT.timeout, wait_for_refusal).await.unwrap();
    drop(reports);

    let wallet = Wallet::open(client.clone(), derive_account_key(0), 1).await.unwrap();
    let outcome = node.finalize_until(wallet.send_payment(create_payment("a", 5), WAIT.into())).await.unwrap();
    let charge = get_balance_change(&client, 0, "NIL").await.unsigned_abs();
    assert!((11..=160).contains(&charge), "{charge}");
    let content = node_client.get_transaction_content(&outcome.id).await.unwrap();
    assert_eq!((content.fee, content.max_fee), (charge, Some(10 * DEFAULT_MAX_FEE_FACTOR)));
    let signed = wallet.sign_transfers(&[create_transfer(1, 5)], 1).await.unwrap();
    assert_eq!(node_client.submit_transactions(&signed).await.unwrap()[0].status, Status::Pending);
}
