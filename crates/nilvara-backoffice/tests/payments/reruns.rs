//! What a run checks before it sends, and what it reports when it cannot finish.

use std::num::NonZeroU32;

use nilvara_client::{PaymentKey, Wallet};
use nilvara_types::{Asset, PendingReason, PublicKey, Signature};

use super::*;

/// Leaves account 0 with its reserve and `amount` of the native asset.
async fn drain_native_balance(node: &TestNode, amount: u64) {
    // The first transfer opens lane 0.
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, 1))]);
    let account = create_client(&[node]).get_account(&derive_address(0)).await.unwrap();
    let amount = account.balances["NIL"] - account.reserve - node.genesis().operation_fee - amount;
    let transfer = Transfer { asset: Asset::NATIVE, ..create_transfer(1, amount) };
    assert!(node.finalize_transactions(&[node.sign_transfer(0, 1, transfer)]).rejections.0.is_empty());
}

#[tokio::test]
async fn file_whose_reserves_exceed_the_balance_is_refused() {
    let node = TestNode::start();
    drain_native_balance(&node, 20_000).await;
    assert!(get_error(&node, &format_rows(0..10)).await.contains("reserves need"));
    assert_eq!(pay_rows(&node, &format_rows(0..2)).await, [2, 0, 0]);
}

#[tokio::test]
async fn row_that_creates_no_state_needs_no_free_balance() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    // Both references select one lane.
    let [first, second] = [1, 2].map(|digit| format!("{recipient},USD,1,1234567890123450{digit}\n"));
    assert_eq!(pay_rows(&node, &first).await, [1, 0, 0]);
    drain_native_balance(&node, 0).await;
    assert_eq!(pay_rows(&node, &second).await, [1, 0, 0]);
}

#[tokio::test]
async fn row_whose_conflict_is_unexplained_at_the_timeout_stays_pending() {
    let node = TestNode::start();
    let mut run = prepare_run(&[&node], &format_rows(0..2)).await.unwrap();
    assert_eq!(pay_rows(&node, &format_rows(0..1)).await, [1, 0, 0]);
    let options = WaitOptions { timeout: Duration::from_secs(2), max_risk: None };
    run.settle_payments(options, |_, _| {}).await.unwrap_err();
    assert_eq!(run.file().count_payments(PaymentStatus::Pending), 2);
}

#[tokio::test]
async fn dry_run_does_not_report_the_state_of_a_partitioned_node() {
    let node = TestNode::start();
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    let scope = HistoryScope { pending_timeout: Duration::from_millis(300), ..create_scope() };
    let error = prepare_scoped_run(&[&node], &format_rows(0..1), scope).await.err().expect("the node is stale");
    assert!(error.is::<nilvara_backoffice::PendingTransferError>(), "{error}");
}

pub async fn prepare_file(node: &TestNode, path: &std::path::Path, predecessors: &Predecessors) -> Result<PaymentRun> {
    let file = PaymentFile::read(path, Default::default(), node.genesis())?;
    PaymentRun::prepare(create_client(&[node]), derive_account_key(0), file, create_scope(), predecessors).await
}

#[tokio::test]
async fn cancelled_row_stays_unpaid_until_its_file_is_saved_again() {
    let (node, key, file) = (TestNode::start(), derive_account_key(0), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, format!("recipient,asset,amount,reference\n{}", format_rows(0..2))).unwrap();
    let lane = PaymentKey::new(derive_address(FIRST_RECIPIENT), "INV-0").compute_lane();
    let body = TransactionBody::create_cancellation(key.address(), lane, 0, node.genesis().operation_fee);
    node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &key).unwrap()]);
    // The cancellation's block is from second 1.
    file.as_file().set_modified(std::time::UNIX_EPOCH).unwrap();
    for old_node in [&node, &TestNode::start()] {
        let (read_history, successor) = replace_network(&node, old_node).await;
        let predecessors = Predecessors { histories: vec![read_history()], allows_missing_history: false };
        let run = prepare_file(&successor, file.path(), &predecessors).await.unwrap();
        assert_eq!(run.file().count_payments(PaymentStatus::Cancelled), 1);
    }
    for (second, expected, cancelled_count) in [(0, [1, 0, 0], 1), (2, [1, 1, 0], 0)] {
        file.as_file().set_modified(std::time::UNIX_EPOCH + Duration::from_secs(second)).unwrap();
        let mut run = prepare_file(&node, file.path(), &Predecessors::default()).await.unwrap();
        assert_eq!(settle_run(&node, &mut run).await, expected);
        assert_eq!(run.file().count_payments(PaymentStatus::Cancelled), cancelled_count);
    }
}

#[tokio::test]
async fn cancellation_applies_only_to_the_records_of_its_network() {
    let (directory, key) = (tempfile::tempdir().unwrap(), derive_account_key(0));
    // Both amounts select one lane.
    let prepare_row = async |node: &TestNode, amount: u64, histories| {
        let (path, recipient) = (directory.path().join("rows.csv"), derive_address(FIRST_RECIPIENT));
        std::fs::write(&path, format!("recipient,asset,amount,reference\n{recipient},USD,{amount},INV-0\n")).unwrap();
        let file = PaymentFile::read(&path, Default::default(), node.genesis()).unwrap();
        let (file, client) = (file.with_state_directory(directory.path()), create_client(&[node]));
        let predecessors = Predecessors { histories, allows_missing_history: false };
        PaymentRun::prepare(client, derive_account_key(0), file, create_scope(), &predecessors).await.unwrap()
    };
    let (first, options) = (TestNode::start(), WaitOptions { timeout: Duration::ZERO, max_risk: None });
    prepare_row(&first, 1, Vec::new()).await.settle_payments(options, |_, _| {}).await.unwrap_err();
    let lane = PaymentKey::new(derive_address(FIRST_RECIPIENT), "INV-0").compute_lane();
    let body = TransactionBody::create_cancellation(key.address(), lane, 0, first.genesis().operation_fee);
    first.finalize_transactions(&[body.sign(&first.genesis().compute_network_id(), &key).unwrap()]);
    let (read_first_history, second) = replace_network(&first, &first).await;
    prepare_row(&second, 2, vec![read_first_history()]).await.settle_payments(options, |_, _| {}).await.unwrap_err();
    second.finalize_transactions(&[]);
    let (read_second_history, third) = replace_network(&second, &second).await;
    for (amount, status) in [(1, PaymentStatus::Cancelled), (2, PaymentStatus::Unpaid)] {
        let run = prepare_row(&third, amount, vec![read_first_history(), read_second_history()]).await;
        assert_eq!(run.file().count_payments(status), 1, "amount {amount}");
    }
}

#[tokio::test]
async fn history_export_refuses_a_from_height_above_the_next_height() {
    let node = TestNode::start();
    let (client, last_header) = (create_client(&[&node]), node.finalize_mempool().block.header().clone());
    let adopted = AdoptedBlocks { network_id: *client.network_id(), last_header, blocks: Vec::new() };
    for (from_height, is_valid) in [(2, true), (3, false)] {
        let result = PredecessorHistory::fetch(&client, derive_address(0), &adopted, from_height).await;
        assert_eq!(result.is_ok(), is_valid, "from_height {from_height}");
    }
}

#[tokio::test]
async fn key_that_has_paid_something_else_on_the_predecessor_is_refused() {
    let (node, file) = (TestNode::start(), tempfile::NamedTempFile::new().unwrap());
    let wallet = Wallet::open(create_client(&[&node]), derive_account_key(0), 0).await.unwrap();
    let options = WaitOptions { timeout: Duration::ZERO, max_risk: None };
    let result = wallet.send_transfer_once(create_transfer(FIRST_RECIPIENT, 100), "order-7", options).await;
    let Err(nilvara_client::Error::Settlement(error)) = result else { panic!("expected a timeout: {result:?}") };
    node.finalize_transactions(&error.transactions);
    let (read_history, successor) = replace_network(&node, &node).await;
    let row = format_rows(0..1).replace('\n', ",order-7\n");
    std::fs::write(&file, format!("recipient,asset,amount,reference,idempotency_key\n{row}")).unwrap();
    let predecessors = Predecessors { histories: vec![read_history()], allows_missing_history: false };
    let error = prepare_file(&successor, file.path(), &predecessors).await.err().expect("the key has paid");
    assert!(error.to_string().contains("different payment"), "{error}");
}

/// Over 512 accounts exist, and about `lane_count` of 3,200 sender cells are used. At 2,350, each costs 8 times its base price.
fn start_crowded_node(lane_count: u16) -> TestNode {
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
    node.finalize_transactions(&Vec::from_iter((1..=lane_count).map(create_lane)));
    node
}

#[tokio::test]
async fn file_is_refused_or_paid_completely_at_raised_prices() {
    const ROW_COUNT: u64 = 20;
    // The sender is a new account. The lower balance covers the reserves only at the base price.
    for (balance, expected_count) in [(80_000, 0), (400_000, ROW_COUNT)] {
        let node = start_crowded_node(2_350);
        let funds =
            [Transfer { asset: Asset::NATIVE, ..create_transfer(9, balance) }, create_transfer(9, 100 * ROW_COUNT)];
        for (sequence, transfer) in (0..).zip(funds) {
            node.finalize_transactions(&[node.sign_transfer(0, sequence, transfer)]);
        }
        let rows: String = (0..ROW_COUNT).map(|index| format!("{},USD,1,INV-{index}\n", derive_address(3))).collect();
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("recipient,asset,amount,reference\n{rows}")).unwrap();
        let payments = PaymentFile::read(file.path(), Default::default(), node.genesis()).unwrap();
        let (client, predecessors) = (create_client(&[&node]), Predecessors::default());
        match PaymentRun::prepare(client.clone(), derive_account_key(9), payments, create_scope(), &predecessors).await
        {
            Ok(run) => {
                let transactions = run.sign_round().await.unwrap().0;
                client.submit_transactions(&transactions, Duration::from_secs(60)).await.ok();
                node.finalize_mempool();
            }
            Err(error) => assert!(error.to_string().contains("reserves need"), "{error}"),
        }
        let balance = client.get_account(&derive_address(3)).await.unwrap().balances["USD"];
        assert_eq!((balance - OPENING_BALANCE) / 100, expected_count);
    }
}

#[tokio::test]
async fn rows_can_use_every_prepaid_cell_of_a_crowded_ledger() {
    for row_counts in [&[1, 1, 1, 1, 1][..], &[1, 4], &[5]] {
        let node = start_crowded_node(3_100);
        let funds = [Transfer { asset: Asset::NATIVE, ..create_transfer(9, 20_000) }, create_transfer(9, 1_000)];
        for (sequence, transfer) in (0..).zip(funds) {
            node.finalize_transactions(&[node.sign_transfer(0, sequence, transfer)]);
        }
        let (client, predecessors) = (create_client(&[&node]), Predecessors::default());
        let mut rows = (0..).map(|index| format!("{},USD,1,INV-{index}\n", derive_address(3)));
        let mut prepare_rows = |row_count| {
            let (file, rows) =
                (tempfile::NamedTempFile::new().unwrap(), String::from_iter(rows.by_ref().take(row_count)));
            std::fs::write(&file, format!("recipient,asset,amount,reference\n{rows}")).unwrap();
            let payments = PaymentFile::read(file.path(), Default::default(), node.genesis()).unwrap();
            PaymentRun::prepare(client.clone(), derive_account_key(9), payments, create_scope(), &predecessors)
        };
        for &row_count in row_counts {
            let transactions = prepare_rows(row_count).await.unwrap().sign_round().await.unwrap().0;
            client.submit_transactions(&transactions, Duration::from_secs(60)).await.unwrap();
            node.finalize_mempool();
        }
        assert_eq!(client.get_account(&derive_address(3)).await.unwrap().balances["USD"], OPENING_BALANCE + 500);
        assert!(prepare_rows(1).await.is_err_and(|error| error.to_string().contains("reserves need")));
    }
}
