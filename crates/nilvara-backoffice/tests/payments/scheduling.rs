//! Rows with a future value date, and instructions in statements.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use nilvara_backoffice::{IsoNames, prepare_return};
use nilvara_ledger::SetFinder;
use nilvara_types::{Decision, Instruction, Role, SignedBatch, SigningPolicy, Terms, Trade};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use super::{
    iso20022::{format_statement, list_texts},
    statements::{list_cells, read_statement},
    *,
};

pub const DAY: Duration = Duration::from_secs(86_400);
pub const DATED_HEADER: &str = "recipient,asset,amount,reference,idempotency_key,value_date\n";

async fn prepare_dated_rows(node: &TestNode, rows: &str) -> Result<PaymentRun> {
    let file = read_file(node, &format!("{DATED_HEADER}{rows}"), &FileOptions::default())?;
    let options = RunOptions { queue_duration: Some(DAY), ..create_options() };
    node.finalize_until(PaymentRun::prepare(create_client(&[node]), derive_account_key(0), file, options)).await
}

pub fn list_statuses(run: &PaymentRun) -> Vec<RowStatus> {
    run.file().rows().iter().map(|row| row.result.status).collect()
}

async fn schedule_rows(node: &TestNode, rows: &str) -> Vec<RowStatus> {
    let mut run = prepare_dated_rows(node, rows).await.unwrap();
    settle_run(node, &mut run).await;
    list_statuses(&run)
}

/// Advances the ledger time, and resolves the instructions that are then due.
pub fn advance_time(node: &TestNode, duration: Duration) {
    node.advance_ledger_time(duration);
    node.finalize_mempool();
    SetFinder::new(node.ledger().clone()).update_proposal();
    node.finalize_mempool();
}

/// A client closes a payment whose deadline has passed by its own clock.
pub fn start_node_in_2100() -> TestNode {
    let node = start_node();
    advance_time(&node, Duration::from_secs(4_102_444_800));
    node
}

#[tokio::test]
async fn future_row_is_queued_once_and_settles_on_its_date() {
    use RowStatus::{AlreadyPaid, Paid, Queued};
    let (node, rows) = (start_node_in_2100(), "@,USD,1.00,INV-1,order-1,\n@,USD,2.00,INV-2,order-2,2100-01-02\n");
    let mut concurrent_run = prepare_dated_rows(&node, rows).await.unwrap();
    assert_eq!(schedule_rows(&node, rows).await, [Paid, Queued]);
    settle_run(&node, &mut concurrent_run).await;
    assert_eq!(list_statuses(&concurrent_run), [AlreadyPaid, Queued]);
    assert_eq!(schedule_rows(&node, rows).await, [AlreadyPaid, Queued]);
    for (row, expected) in [
        ("@,USD,2.00,INV-2,order-2,2100-01-03\n", "queued with other content or another date"),
        ("@,USD,2.00,INV-2,order-2,\n", "queued with other content or another date"),
        ("@,USD,2.00,INV-2,order-3,2100-01-02\n", "is queued for this recipient"),
        ("@,USD,2.00,inv-2,,\n", "is queued for this recipient"),
    ] {
        assert_refused(prepare_dated_rows(&node, row).await, expected);
    }
    advance_time(&node, DAY / 2);
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 100);
    advance_time(&node, DAY);
    assert_eq!(schedule_rows(&node, rows).await, [AlreadyPaid; 2]);
    assert_eq!(pay_rows(&node, "@,USD,2.00,INV-2,order-2\n").await, [0, 1, 0]);
    assert_refused(prepare_run(&node, "@,USD,2.00,INV-2,order-3\n").await, "was paid to this recipient");
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 300);
}

#[tokio::test]
async fn ascii_copy_of_a_queued_row_is_refused() {
    let node = start_node_in_2100();
    assert_eq!(schedule_rows(&node, "@,USD,1.00,Gebühr 7,a,2100-01-02\n").await, [RowStatus::Queued]);
    for cells in ["Geb?hr 7,b,2100-01-02", "GEBHR 7,,"] {
        let run = prepare_dated_rows(&node, &format!("@,USD,1.00,{cells}\n")).await;
        assert_refused(run, "with further non-ASCII characters");
    }
    let rows = "@,USD,2.00,Geb?hr 7,b,2100-01-02\n@,USD,1.00,Gebähr 7,c,2100-01-02\n";
    assert_eq!(schedule_rows(&node, rows).await, [RowStatus::Queued; 2]);
}

#[tokio::test]
async fn payment_before_the_value_date_is_not_the_row() {
    for [first_key, second_key] in [["", ""], ["a", "a"], ["a", ""]] {
        let node = start_node_in_2100();
        assert_eq!(schedule_rows(&node, &format!("@,USD,1.00,rent,{first_key},2099-12-01\n")).await, [RowStatus::Paid]);
        for _ in 0..2 {
            let run = prepare_dated_rows(&node, &format!("@,USD,1.00,rent,{second_key},2100-02-01\n")).await;
            assert_refused(run, "it was paid before this row's value date of 2100-02-01");
            advance_time(&node, 40 * DAY);
        }
        let row = format!("@,USD,1.00,rent,{second_key},2100-01-01\n");
        assert_eq!(schedule_rows(&node, &row).await, [RowStatus::AlreadyPaid]);
    }
}

#[tokio::test]
async fn value_date_is_checked_without_the_blocks_around_it() {
    let (node, pruned_node) = (start_node_in_2100(), TestNode::start());
    assert_eq!(schedule_rows(&node, "@,USD,1.00,INV-1,a,\n").await, [RowStatus::Paid]);
    node.advance_ledger_time(10 * DAY);
    while node.finalize_mempool().block.height() % EPOCH_LENGTH != 0 {}
    pruned_node.install_snapshot(&node);
    pruned_node.index_peers().add_node(&node, |_| {});
    pruned_node.advance_ledger_time(Duration::from_secs(4_102_444_800) + 400 * DAY);
    pruned_node.finalize_mempool();
    assert_eq!(schedule_rows(&pruned_node, "@,USD,1.00,INV-2,b,1999-01-01\n").await, [RowStatus::Paid]);
    assert_eq!(schedule_rows(&pruned_node, "@,USD,1.00,INV-2,b,1999-01-01\n").await, [RowStatus::AlreadyPaid]);
    let prepare_row = async |nodes: &[&TestNode], from_height| {
        let content = format!("{DATED_HEADER}@,USD,1.00,INV-1,a,2100-01-03\n");
        let (file, options) =
            (read_file(&node, &content, &FileOptions::default())?, RunOptions { from_height, ..create_options() });
        PaymentRun::prepare(create_client(nodes), derive_account_key(0), file, options).await
    };
    for from_height in [None, Some(1)] {
        assert_refused(prepare_row(&[&pruned_node], from_height).await, "none can tell whether row 2 was paid before");
        assert_refused(prepare_row(&[&pruned_node, &node], from_height).await, "it was paid before");
    }
}

#[tokio::test]
async fn row_that_a_change_of_keys_has_voided_is_queued_again() {
    let (node, row) = (start_node_in_2100(), "@,USD,1.00,INV-1,order-1,2100-01-05\n");
    assert_eq!(schedule_rows(&node, row).await, [RowStatus::Queued]);
    let key = nilvara_client::AccountKey::from(derive_account_key(1)).with_address(derive_address(0));
    let action = Action::SetPolicy(SigningPolicy { threshold: 1, keys: vec![key.public_key()] });
    node.finalize_transactions(&[sign_action(&node, PaymentId([1; 16]), action).await]);
    let prepare_row = async |options| {
        let file = read_file(&node, &format!("{DATED_HEADER}{row}"), &FileOptions::default())?;
        let options = RunOptions { queue_duration: Some(DAY), ..options };
        node.finalize_until(PaymentRun::prepare(create_client(&[&node]), key.clone(), file, options)).await
    };
    assert_refused(prepare_row(create_options_with_timeout(0)).await, "keys has voided it");
    advance_time(&node, Duration::ZERO);
    settle_run(&node, &mut prepare_row(create_options()).await.unwrap()).await;
    advance_time(&node, 9 * DAY / 2);
    assert_paid_once(&node, 1).await;
}

#[tokio::test]
async fn unfunded_row_is_queued_and_expires() {
    let (node, row) = (start_node_in_2100(), format!("@,USD,{}.00,INV-1,order-1,2100-01-02\n", OPENING_BALANCE / 50));
    assert_eq!(schedule_rows(&node, &row).await, [RowStatus::Queued]);
    advance_time(&node, DAY * 3 / 2);
    assert_eq!(schedule_rows(&node, &row).await, [RowStatus::Queued]);
    advance_time(&node, DAY);
    assert_refused(prepare_dated_rows(&node, &row).await, "insufficient funds");
}

#[tokio::test]
async fn statements_list_instructions_and_book_only_their_settlements() {
    let (node, ids) = (start_node(), [1, 2, 3, 4, 5, 6].map(|byte| PaymentId([byte; 16])));
    let (client, day_ms) = (create_client(&[&node]), DAY.as_millis() as u64);
    let create_payment = |index: usize, not_before_ms, terms| {
        Payment::new(ids[index], Some(2 * day_ms), Action::Queue(Instruction { not_before_ms, terms }.into()))
    };
    let finalize_batch = async |sender_index, payer: Option<(u64, Role)>, payments| {
        let batch = node.build_batch(sender_index, client.get_status().await.unwrap().final_height, payments);
        let batch = Batch { fee_payer: payer.map(|(index, _)| derive_address(index)), fee: batch.fee * 2, ..batch };
        let mut signed = SignedBatch::from(batch);
        for (index, role) in [(sender_index, Role::Sender)].into_iter().chain(payer) {
            signed.add_signature(client.network_id(), role, &derive_account_key(index));
        }
        assert!(!node.finalize_transactions(&[Transaction::from_batch(signed).unwrap()]).payload.is_empty());
    };
    let payments = vec![
        create_payment(0, day_ms, Terms::Transfer(create_transfer(RECIPIENT, 100))),
        create_payment(1, 0, Terms::Hold(create_transfer(RECIPIENT, 500))),
        create_payment(2, 0, Terms::Hold(create_transfer(RECIPIENT, 700))),
        Payment::new(
            ids[3],
            None,
            Action::Transfer(Transfer { asset: 0.into(), ..create_transfer(RECIPIENT, 1_000_000) }),
        ),
    ];
    finalize_batch(0, None, payments).await;
    let (taker, reference) = (derive_address(RECIPIENT), String::new());
    let trade = Trade {
        maker_asset: EUR.into(),
        maker_amount: 90,
        taker,
        taker_asset: USD.into(),
        taker_amount: 350,
        reference,
    };
    finalize_batch(0, Some((RECIPIENT, Role::Taker)), vec![create_payment(4, 0, Terms::Trade(trade))]).await;
    let decision = Decision { sender: derive_address(0), payment_id: ids[1], posted_amount: 300 };
    finalize_batch(RECIPIENT, None, vec![Payment::new(ids[5], None, Action::Decide(decision))]).await;
    advance_time(&node, DAY * 3 / 2);
    advance_time(&node, DAY);

    let statement = read_statement(&client, taker, 1..=u64::MAX).await;
    let mut rows = list_cells(statement, &["kind", "status", "amount", "change", "asset"]);
    rows.retain(|row| !row.ends_with("NIL"));
    let expected = [
        "queued_incoming queued 1.00 0.00 USD",
        "hold_incoming queued 5.00 0.00 USD",
        "hold_incoming queued 7.00 0.00 USD",
        "trade_incoming queued 0.90 0.00 EUR",
        "trade_outgoing queued 3.50 0.00 USD",
        "incoming final 3.00 3.00 USD",
        "incoming final 1.00 1.00 USD",
        "exchange_incoming final 0.90 0.90 EUR",
        "exchange_outgoing final 3.50 -3.50 USD",
        "hold_incoming expired 7.00 0.00 USD",
    ];
    assert_eq!(rows, expected);
    let kinds = list_cells(read_statement(&client, derive_address(0), 1..=u64::MAX).await, &["kind"]);
    assert_eq!(kinds.iter().filter(|kind| *kind == "fee").count(), 1);
    let statement = format_statement(&node, RECIPIENT, IsoNames::default()).await;
    assert_eq!(list_texts(&statement, "Amt Ccy=\"USD\""), ["0.00", "0.50", "3.00", "1.00", "3.50"]);
    let payment = prepare_return(&client, &taker, &derive_address(0), ids[1], &"AC04".parse().unwrap()).await.unwrap();
    assert!(matches!(payment.action, Action::Transfer(Transfer { amount: 300, .. })));
}

#[tokio::test]
async fn cancelled_row_leaves_the_queue_for_good() {
    let (node, row) = (start_node_in_2100(), "@,USD,1.00,INV-1,order-1,2100-01-02\n");
    assert_eq!(schedule_rows(&node, row).await, [RowStatus::Queued]);
    let wallet = nilvara_client::Wallet::new(create_client(&[&node]), derive_account_key(0));
    let cancellation =
        wallet.cancel_payment(PaymentId::from_idempotency_key("order-1").unwrap(), WaitOptions::default());
    assert!(node.finalize_until(cancellation).await.unwrap().is_cancelled);
    advance_time(&node, DAY * 3 / 2);
    assert_eq!(schedule_rows(&node, row).await, [RowStatus::Cancelled]);
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 0);
}

#[tokio::test]
async fn concurrent_runs_with_different_keys_queue_a_row_once() {
    let node = start_node_in_2100();
    let mut concurrent_run = prepare_dated_rows(&node, "@,USD,1.00,INV-1,order-1,2100-01-02\n").await.unwrap();
    assert_eq!(schedule_rows(&node, "@,USD,1.00,INV-1,order-2,2100-01-02\n").await, [RowStatus::Queued]);
    let result = node.finalize_until(concurrent_run.settle_rows(|_| {})).await;
    assert_refused(result.map(|()| concurrent_run), "is queued for this recipient");
    advance_time(&node, DAY * 3 / 2);
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 100);
}

#[tokio::test]
async fn queued_row_excludes_a_concurrent_run_that_pays_it_at_once() {
    let (node, rows) = (start_node_in_2100(), "@,USD,1.00,INV-1,order-1,\n");
    let mut concurrent_run = prepare_dated_rows(&node, rows).await.unwrap();
    assert_eq!(schedule_rows(&node, "@,USD,1.00,INV-1,order-2,2100-01-02\n").await, [RowStatus::Queued]);
    let result = node.finalize_until(concurrent_run.settle_rows(|_| {})).await;
    assert_refused(result.map(|()| concurrent_run), "is queued for this recipient");
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 0);
}

#[tokio::test]
async fn equal_rows_are_queued_only_if_keys_alone_identify_them() {
    let (node, rows) = (start_node_in_2100(), "@,USD,1.00,rent,rent-1,2100-01-02\n@,USD,1.00,rent,rent-2,2100-02-02\n");
    assert_refused(prepare_dated_rows(&node, rows).await, "another row has the same recipient");
    let file = read_file(&node, &format!("{DATED_HEADER}{rows}"), &FileOptions::default()).unwrap();
    let options = RunOptions { queue_duration: Some(DAY), allows_repeated_references: true, ..create_options() };
    let mut run = PaymentRun::prepare(create_client(&[&node]), derive_account_key(0), file, options).await.unwrap();
    settle_run(&node, &mut run).await;
    assert_eq!(list_statuses(&run), [RowStatus::Queued; 2]);
}

/// Returns the bytes that `node` sends while a run of one new row is prepared.
async fn count_response_bytes(node: &TestNode) -> usize {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new([format!("http://{}", listener.local_addr().unwrap())], node.genesis().clone()).unwrap();
    let (byte_count, address) = (Arc::new(AtomicUsize::new(0)), node.url().replace("http://", ""));
    let relay_connections = async {
        loop {
            let (mut requests, mut downstream) = listener.accept().await.unwrap().0.into_split();
            let (mut responses, mut upstream) = TcpStream::connect(&address).await.unwrap().into_split();
            let (byte_count, mut buffer) = (byte_count.clone(), Vec::new());
            tokio::spawn(async move { tokio::io::copy(&mut requests, &mut upstream).await });
            tokio::spawn(async move {
                while let Ok(length @ 1..) = responses.read_buf(&mut buffer).await {
                    byte_count.fetch_add(length, Ordering::Relaxed);
                    downstream.write_all(&std::mem::take(&mut buffer)).await.ok();
                }
            });
        }
    };
    let file = read_file(node, &format!("{HEADER}@,USD,5.00,NEW-1,new\n"), &FileOptions::default()).unwrap();
    tokio::select! {
        run = PaymentRun::prepare(client, derive_account_key(0), file, create_options()) => drop(run.unwrap()),
        () = relay_connections => {}
    }
    byte_count.load(Ordering::Relaxed)
}

#[tokio::test]
async fn a_run_of_one_row_does_not_read_every_open_instruction() {
    let node = start_node_in_2100();
    let initial_count = count_response_bytes(&node).await;
    let rows = String::from_iter((0..200).map(|index| format!("@,USD,0.01,INV-{index},order-{index},2100-01-02\n")));
    assert_eq!(schedule_rows(&node, &rows).await, [RowStatus::Queued; 200]);
    let byte_count = count_response_bytes(&node).await;
    assert!(byte_count < 4 * initial_count, "it has read {byte_count} bytes instead of {initial_count}");
}

#[tokio::test]
async fn row_is_not_reported_as_queued_by_a_node_that_does_not_advance() {
    let (node, row) = (start_node_in_2100(), "@,USD,1.00,INV-1,order-1,2100-01-02\n");
    assert_eq!(schedule_rows(&node, row).await, [RowStatus::Queued]);
    let file = read_file(&node, &format!("{DATED_HEADER}{row}"), &FileOptions::default()).unwrap();
    let mut preparation =
        std::pin::pin!(PaymentRun::prepare(create_client(&[&node]), derive_account_key(0), file, create_options()));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut preparation).await.is_err(), "the run needs a new block");
    let id = PaymentId::from_idempotency_key("order-1").unwrap();
    node.finalize_transactions(&[sign_action(&node, id, Action::Cancel).await]);
    assert_eq!(list_statuses(&node.finalize_until(preparation).await.unwrap()), [RowStatus::Cancelled]);
}
