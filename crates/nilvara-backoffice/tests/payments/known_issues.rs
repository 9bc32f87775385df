//! Open bugs. Each test asserts the right behaviour, and is expected to fail at that assertion.

use std::{fs, num::NonZeroU32, time::UNIX_EPOCH};

use nilvara_client::PaymentKey;
use nilvara_types::{Asset, PublicKey, Signature};

use super::{reruns::prepare_file, *};

/// Finalizes one round of a run that was not refused.
async fn finalize_round(node: &TestNode, run: Result<PaymentRun>) {
    if let Ok(run) = run {
        let transactions = run.sign_round().await.unwrap().0;
        create_client(&[node]).submit_transactions(&transactions, Duration::from_secs(60)).await.ok();
        node.finalize_mempool();
    }
}

async fn get_dollar_balance(node: &TestNode, index: u64) -> u64 {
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

/// Over 512 accounts exist, and 35/48 of the sender cells are used, so that each costs 8 times its base price.
fn start_crowded_node() -> TestNode {
    let balances = Vec::from_iter((1..=512_u16).map(|index| {
        let mut account = PublicKey([0; 32]);
        account.0[30..].copy_from_slice(&index.to_be_bytes());
        OpeningBalance { account, asset: 0, amount: 1 }
    }));
    let founders = build_signer_table(0).signers;
    let node = TestNode::start_with_capacity("test", Default::default(), founders, &balances, NonZeroU32::new(800));
    let template = create_unsigned_transfers(1).remove(0);
    let create_lane = |lane| {
        let body = TransactionBody { sender: derive_address(2), lane, ..template.body().clone() };
        Transaction::new(body, Signature([0; 64])).unwrap()
    };
    node.finalize_transactions(&Vec::from_iter((1..=2_350).map(create_lane)));
    node
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn file_is_refused_or_paid_completely_at_raised_prices() {
    const ROW_COUNT: u64 = 20;
    let node = start_crowded_node();
    // The sender is a new account, whose NIL covers the reserves at the base price.
    let funds = [Transfer { asset: Asset::NATIVE, ..create_transfer(9, 80_000) }, create_transfer(9, 100 * ROW_COUNT)];
    for (sequence, transfer) in (0..).zip(funds) {
        node.finalize_transactions(&[node.sign_transfer(0, sequence, transfer)]);
    }
    let rows: String = (0..ROW_COUNT).map(|index| format!("{},USD,1,INV-{index}\n", derive_address(3))).collect();
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, format!("recipient,asset,amount,reference\n{rows}")).unwrap();
    let payments = PaymentFile::read(file.path(), Default::default(), node.genesis()).unwrap();
    let (client, predecessors) = (create_client(&[&node]), Predecessors::default());
    let run = PaymentRun::prepare(client, derive_account_key(9), payments, create_scope(), &predecessors).await;
    finalize_round(&node, run).await;
    let paid_count = (get_dollar_balance(&node, 3).await - OPENING_BALANCE) / 100;
    assert!([0, ROW_COUNT].contains(&paid_count), "known issue: {paid_count} of {ROW_COUNT} rows are paid");
}
