//! The signers change `operation_fee` while calls are running.

use nilvara_client::{
    NodeClient, Wallet,
    api::{ErrorCode, PaymentState, Status},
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
    assert_eq!(second_attempt.fee(), 3 * first_attempt.fee());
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
