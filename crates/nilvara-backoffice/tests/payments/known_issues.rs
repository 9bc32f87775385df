//! Open bugs. Each test asserts the right behaviour, and is expected to fail at that assertion.

use std::{fs, time::UNIX_EPOCH};

use nilvara_client::PaymentKey;

use super::{reruns::prepare_file, *};

/// Finalizes one round of a run that was not refused.
async fn finalize_round(node: &TestNode, run: Result<PaymentRun>) {
    if let Ok(run) = run {
        let transactions = run.sign_round().await.unwrap().0;
        create_client(&[node]).submit_transactions(&transactions, Duration::from_secs(60)).await.ok();
        node.finalize_mempool();
    }
}

pub async fn get_dollar_balance(node: &TestNode, index: u64) -> u64 {
    let account = create_client(&[node]).get_account(&derive_address(index)).await.unwrap();
    account.balances.get("USD").copied().unwrap_or_default()
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn copy_of_a_file_does_not_pay_its_cancelled_row() {
    let (node, key, directory) = (TestNode::start(), derive_account_key(0), tempfile::tempdir().unwrap());
    let [original, copy] = ["original.csv", "copy.csv"].map(|name| directory.path().join(name));
    fs::write(&original, format!("recipient,asset,amount,reference\n{}", format_rows(0..1))).unwrap();
    // The cancellation's block is from second 1.
    fs::File::open(&original).unwrap().set_modified(UNIX_EPOCH).unwrap();
    let lane = PaymentKey::new(derive_address(FIRST_RECIPIENT), "INV-0").compute_lane();
    let body = TransactionBody::create_cancellation(key.address(), lane, 0, node.genesis().operation_fee);
    node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &key).unwrap()]);
    finalize_round(&node, prepare_file(&node, &original, &Predecessors::default()).await).await;
    assert_eq!(get_dollar_balance(&node, FIRST_RECIPIENT).await, 0);

    fs::write(&copy, fs::read(&original).unwrap()).unwrap();
    finalize_round(&node, prepare_file(&node, &copy, &Predecessors::default()).await).await;
    assert_eq!(get_dollar_balance(&node, FIRST_RECIPIENT).await, 0, "known issue: the copy has a new mtime");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn complete_file_without_a_last_line_break_does_not_block_a_longer_reference() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    assert_eq!(pay_rows(&node, &format!("{recipient},USD,1.00,INV-1")).await, [1, 0, 0]);
    assert!(prepare_run(&[&node], &format!("{recipient},USD,1.00,INV-10\n")).await.is_ok(), "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn complete_file_without_a_last_line_break_does_not_block_a_number_of_the_same_width() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    assert_eq!(pay_rows(&node, &format!("{recipient},USD,1.00,00012")).await, [1, 0, 0]);
    assert!(prepare_run(&[&node], &format!("{recipient},USD,1.00,00125\n")).await.is_ok(), "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn comma_separated_file_that_ends_inside_a_thousands_group_is_refused() {
    let (node, file) = (TestNode::start(), tempfile::NamedTempFile::new().unwrap());
    let complete = format!("recipient,reference,asset,amount\n{},INV-1,USD,1.250.000", derive_address(FIRST_RECIPIENT));
    fs::write(&file, complete.strip_suffix("0.000").unwrap()).unwrap();
    assert!(prepare_file(&node, file.path(), &Predecessors::default()).await.is_err(), "known issue");
}
