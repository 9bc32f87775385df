//! Bulk payments and statements, against servers whose blocks each test controls.

mod concurrency;
mod known_issues;
mod reruns;
mod spreadsheets;
mod truncation;

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use nilvara_backoffice::{
    AdoptedBlocks, ChecksummedFile, HistoryScope, PaymentFile, PaymentRun, PaymentStatus, PredecessorHistory,
    Predecessors, ReferenceFormat, Statement,
};
use nilvara_client::{Client, FIRST_BULK_LANE, NodeClient, OfferRequest, WaitOptions};
use nilvara_http::test_node::*;
use nilvara_types::{OpeningBalance, Transaction, TransactionBody, Transfer};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

/// Accounts from this index on start without funds.
const FIRST_RECIPIENT: u64 = 10;

fn create_client(nodes: &[&TestNode]) -> Client {
    Client::new(nodes.iter().map(|node| node.url()), nodes[0].genesis().clone()).unwrap()
}

/// Row `index` pays one dollar to its own recipient.
fn format_rows(indexes: impl IntoIterator<Item = u64>) -> String {
    let format_row = |index| format!("{},USD,1.00,INV-{index}\n", derive_address(FIRST_RECIPIENT + index));
    indexes.into_iter().map(format_row).collect()
}

/// Test nodes do not gossip.
fn create_scope() -> HistoryScope {
    HistoryScope { awaits_propagation: false, ..HistoryScope::default() }
}

async fn prepare_run(nodes: &[&TestNode], rows: &str) -> Result<PaymentRun> {
    prepare_scoped_run(nodes, rows, create_scope()).await
}

async fn prepare_scoped_run(nodes: &[&TestNode], rows: &str, scope: HistoryScope) -> Result<PaymentRun> {
    prepare_successor_run(nodes, rows, scope, &Predecessors::default()).await
}

async fn prepare_successor_run(
    nodes: &[&TestNode],
    rows: &str,
    scope: HistoryScope,
    predecessors: &Predecessors,
) -> Result<PaymentRun> {
    let file = tempfile::NamedTempFile::new()?;
    std::fs::write(&file, format!("recipient,asset,amount,reference\n{rows}"))?;
    let payments = PaymentFile::read(file.path(), Default::default(), nodes[0].genesis())?;
    PaymentRun::prepare(create_client(nodes), derive_account_key(0), payments, scope, predecessors).await
}

async fn get_error(node: &TestNode, rows: &str) -> String {
    format!("{:#}", prepare_run(&[node], rows).await.err().expect("the rows are refused"))
}

/// Returns the numbers of payments that are paid, already paid and rejected.
async fn settle_run(node: &TestNode, run: &mut PaymentRun) -> [usize; 3] {
    node.finalize_until(run.settle_payments(WaitOptions::default(), |_, _| {})).await.unwrap();
    let statuses = [PaymentStatus::Paid, PaymentStatus::AlreadyPaid, PaymentStatus::Rejected];
    statuses.map(|status| run.file().count_payments(status))
}

async fn pay_rows(node: &TestNode, rows: &str) -> [usize; 3] {
    settle_run(node, &mut prepare_run(&[node], rows).await.unwrap()).await
}

async fn assert_paid_once(node: &TestNode, row_count: u64) {
    let client = create_client(&[node]);
    for index in 0..row_count {
        let account = client.get_account(&derive_address(FIRST_RECIPIENT + index)).await.unwrap();
        assert_eq!(account.balances["USD"], 100, "row {index}");
    }
}

/// Finalizes every transaction of `candidates` whose sequence number is next at its position.
async fn finalize_executable(node: &TestNode, candidates: &[Transaction]) {
    let account = create_client(&[node]).get_account(&derive_address(0)).await.unwrap();
    let mut sequences: BTreeMap<_, _> = account.lanes.iter().map(|view| (view.lane, view.next_sequence)).collect();
    let mut transactions = candidates.to_vec();
    transactions.retain(|transaction| {
        let next_sequence = sequences.entry(transaction.body().lane).or_default();
        let is_next = transaction.body().sequence == *next_sequence;
        *next_sequence += u64::from(is_next);
        is_next
    });
    node.finalize_transactions(&transactions);
}

/// Each run signs a different subset of the rows and is killed. Any of its transactions arrives at any later time.
#[tokio::test]
async fn delayed_transactions_of_killed_runs_pay_no_row_twice() {
    const ROW_COUNT: u64 = 600;
    for seed in 0..3 {
        let (node, mut random, mut signed) = (TestNode::start(), ChaCha8Rng::seed_from_u64(seed), Vec::new());
        let mut indexes: Vec<_> = (0..ROW_COUNT).collect();
        for _ in 0..8 {
            indexes.shuffle(&mut random);
            let rows = format_rows(indexes[..random.random_range(1..indexes.len())].to_vec());
            signed.extend(prepare_run(&[&node], &rows).await.unwrap().sign_round().await.unwrap().0);
            signed.shuffle(&mut random);
            finalize_executable(&node, &signed[..signed.len() / 10]).await;
        }
        let mut run = prepare_run(&[&node], &format_rows(indexes)).await.unwrap();
        finalize_executable(&node, &signed[..signed.len() / 3]).await;
        let [paid_count, already_paid_count, _] = settle_run(&node, &mut run).await;
        assert!(paid_count > 0 && already_paid_count > 0 && paid_count + already_paid_count == ROW_COUNT as usize);
        finalize_executable(&node, &signed).await;
        assert_paid_once(&node, ROW_COUNT).await;
    }
}

#[tokio::test]
async fn rerun_after_a_timeout_pays_only_the_added_rows() {
    let node = TestNode::start();
    let mut run = prepare_run(&[&node], &format_rows(0..5)).await.unwrap();
    let options = WaitOptions { timeout: Duration::from_millis(300), max_risk: None };
    assert!(run.settle_payments(options, |_, _| {}).await.is_err());
    assert_eq!(run.file().count_payments(PaymentStatus::Pending), 5);
    node.finalize_until(pay_rows(&node, &format_rows((0..5).rev()))).await;
    assert_eq!(pay_rows(&node, &format_rows(0..7)).await, [2, 5, 0]);
    assert_paid_once(&node, 7).await;
}

#[tokio::test]
async fn lagging_and_pruned_nodes_hide_no_payment() {
    let (node, lagging_node) = (TestNode::start(), TestNode::start());
    let rows = format_rows(0..3);
    node.finalize_transactions(&prepare_run(&[&node], &rows).await.unwrap().sign_round().await.unwrap().0);
    finalize_executable(&node, &prepare_run(&[&lagging_node], &rows).await.unwrap().sign_round().await.unwrap().0)
        .await;
    assert_paid_once(&node, 3).await;
    let run = prepare_run(&[&lagging_node, &node], &rows).await.unwrap();
    assert_eq!(run.file().count_payments(PaymentStatus::AlreadyPaid), 3);

    for _ in 2..EPOCH_LENGTH {
        node.finalize_mempool();
    }
    lagging_node.install_snapshot(&node);
    assert!(get_error(&lagging_node, &rows).await.contains("cannot read the account's history"));
    let scope = HistoryScope { from_height: EPOCH_LENGTH + 1, includes_other_lanes: false, ..create_scope() };
    let mut run = prepare_scoped_run(&[&lagging_node], &format_rows(3..4), scope).await.unwrap();
    assert_eq!(settle_run(&lagging_node, &mut run).await, [1, 0, 0]);
    for node in [&node, &lagging_node] {
        let run = prepare_scoped_run(&[node, &lagging_node], &format_rows(0..4), scope).await.unwrap();
        assert_eq!(run.file().count_payments(PaymentStatus::AlreadyPaid), 1);
    }
}

#[tokio::test]
async fn a_single_transfer_is_recognized_by_default() {
    let node = TestNode::start();
    let transfer = Transfer { reference: "INV-0".into(), ..create_transfer(FIRST_RECIPIENT, 100) };
    node.finalize_transactions(&[node.sign_transfer(0, 0, transfer)]);
    let mut run = prepare_run(&[&node], &format_rows(0..2)).await.unwrap();
    assert_eq!(settle_run(&node, &mut run).await, [1, 1, 0]);
}

#[tokio::test]
async fn pending_transfers_on_any_reachable_node_are_awaited() {
    let (node, other_node) = (TestNode::start(), TestNode::start());
    // Row 0 settles, and row 1 is rejected.
    let transactions = [(0, 100), (1, u64::MAX)].map(|(index, amount)| {
        let reference = format!("INV-{index}");
        node.sign_transfer(0, index, Transfer { reference, ..create_transfer(FIRST_RECIPIENT + index, amount) })
    });
    create_client(&[&other_node]).submit_transactions(&transactions, Duration::from_secs(60)).await.unwrap();
    let finalize_transfers = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        node.finalize_transactions(&transactions);
    };
    let (nodes, rows) = ([&node, &other_node], format_rows(0..2));
    let mut run = tokio::join!(prepare_run(&nodes, &rows), finalize_transfers).0.unwrap();
    assert_eq!(settle_run(&node, &mut run).await, [1, 1, 0]);
    assert_paid_once(&node, 2).await;
}

#[tokio::test]
async fn a_transfer_that_is_still_propagating_is_recognized_by_default() {
    let (node, rows) = (TestNode::start(), format_rows(0..1));
    let deliver_transfer = async {
        tokio::time::sleep(Duration::from_millis(node.genesis().parameters.delay_bound_ms / 2)).await;
        let transfer = Transfer { reference: "INV-0".into(), ..create_transfer(FIRST_RECIPIENT, 100) };
        node.finalize_transactions(&[node.sign_transfer(0, 0, transfer)]);
    };
    let nodes = [&node];
    let preparation = node.finalize_until(prepare_scoped_run(&nodes, &rows, HistoryScope::default()));
    let run = tokio::join!(deliver_transfer, preparation).1.unwrap();
    assert_eq!(run.file().count_payments(PaymentStatus::AlreadyPaid), 1);
}

#[tokio::test]
async fn edited_rows_are_recognized_or_refused() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    // The long references share one lane, so they need several rounds and pages.
    let rows: String = (1..1_500).map(|index| format!("{recipient},USD,1,123456789012345{index:05}\n")).collect();
    assert_eq!(pay_rows(&node, &format!("{rows}{recipient},USD,1234.50,007\n")).await, [1_500, 0, 0]);
    assert_eq!(pay_rows(&node, &rows).await, [0, 1_499, 0]);
    assert_eq!(pay_rows(&node, &format!("{recipient},usd,\"1.234,5\",7\n")).await, [0, 1, 0]);
    assert!(get_error(&node, &format!("{recipient},USD,1235,007")).await.contains("row 2: reference \"007\" was paid"));
    assert!(get_error(&node, &format!("{recipient},USD,1,12345678901234500000")).await.contains("last digits"));
}

/// The first release chose the lane from the reference without normalizing it.
#[tokio::test]
async fn every_spelling_of_a_row_that_was_paid_in_any_bulk_lane_is_recognized_or_refused() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    for (lane, reference) in (FIRST_BULK_LANE..).zip(["Gebu\u{308}hr\u{200b} 7", "Z√ºrich", "счёт 7"]) {
        let transfer = Transfer { reference: reference.into(), ..create_transfer(FIRST_RECIPIENT, 100) };
        let body = TransactionBody { lane, ..node.sign_transfer(0, 0, transfer).body().clone() };
        node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()]);
    }
    let scope = HistoryScope { includes_other_lanes: false, ..create_scope() };
    for reference in ["Gebühr 7", "Gebu\u{308}hr\u{200b} 7", "\u{feff}Ge\u{ad}bühr ７"] {
        let run = prepare_scoped_run(&[&node], &format!("{recipient},USD,1,{reference}"), scope).await.unwrap();
        assert_eq!(run.file().count_payments(PaymentStatus::AlreadyPaid), 1, "{reference}");
    }
    for reference in ["Geb√ºhr 7", "Geb├╝hr 7", "Gebhr 7", "Zürich", "СЃС‡С‘С‚ 7"] {
        assert!(get_error(&node, &format!("{recipient},USD,1,{reference}")).await.contains("text encoding"));
    }
}

#[tokio::test]
async fn rows_in_different_currencies_share_a_reference() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    let [dollars, euros, native] = ["USD,1", "EUR,1", "NIL,2"].map(|funds| format!("{recipient},{funds},trade 7\n"));
    assert_eq!(pay_rows(&node, &dollars).await, [1, 0, 0]);
    assert!(get_error(&node, &euros).await.contains("the same amount in another asset"));
    assert_eq!(pay_rows(&node, &native).await, [1, 0, 0]);
    assert_eq!(pay_rows(&node, &[dollars, euros, native].concat()).await, [1, 2, 0]);
}

#[tokio::test]
async fn all_invalid_rows_and_shortfalls_are_reported() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    let cases = [
        ("USD,\"1,234\",b", "ambiguous"),
        ("USD,1.234,c", "ambiguous"),
        ("USD,1.2E+5,d", "invalid amount"),
        ("USD,0,e", "positive"),
        ("XXX,1,", "expected one of NIL, USD, EUR, or CODE:ISSUER_ADDRESS; reference \"\" is empty"),
        ("USD,2,A", "row 2 has the same recipient, asset and reference"),
    ];
    let rows: String = cases.iter().map(|(cells, _)| format!("{recipient},{cells}\n")).collect();
    let error = get_error(&node, &format!("{recipient},USD,1,a\n{rows}")).await;
    assert_eq!(error.lines().count(), cases.len());
    for (row_number, (line, (_, expected))) in (3..).zip(error.lines().zip(cases)) {
        assert!(line.contains(&format!("row {row_number}: ")) && line.contains(expected), "{line}");
    }
    let rows = format!("{recipient},USD,184467440737095516.15,a\n{recipient},USD,0.02,b\n");
    assert!(get_error(&node, &rows).await.contains("need 184467440737095516.17 USD"));
    let whole_balance = node.genesis().currencies[0].format_amount(OPENING_BALANCE);
    assert!(get_error(&node, &format!("{recipient},NIL,{whole_balance},a")).await.contains("insufficient funds"));
}

#[tokio::test]
async fn rejected_rows_are_paid_by_the_next_run() {
    let node = TestNode::start();
    let mut run = prepare_run(&[&node], &format_rows(0..3)).await.unwrap();
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, OPENING_BALANCE))]);
    assert_eq!(settle_run(&node, &mut run).await, [0, 0, 3]);
    node.finalize_transactions(&[node.sign_transfer(1, 0, create_transfer(0, 300))]);
    assert_eq!(pay_rows(&node, &format_rows(0..3)).await, [3, 0, 0]);
    assert_eq!(pay_rows(&node, &format_rows(0..3)).await, [0, 3, 0]);
}

/// Returns the kind, asset, change and reference of each row, apart from the balance rows.
fn list_statement_rows(statement: &Statement) -> Vec<String> {
    let mut bytes = Vec::new();
    statement.write_csv(&mut bytes, ReferenceFormat::Spreadsheet).unwrap();
    assert!(bytes.starts_with(format!("\u{feff}{}", Statement::PREFIX).as_bytes()));
    let rows = csv::Reader::from_reader(&bytes[..]).into_deserialize::<BTreeMap<String, String>>().map(Result::unwrap);
    let rows = rows.filter(|row| !row["kind"].ends_with("balance"));
    rows.map(|row| ["kind", "asset", "change", "reference"].map(|column| row[column].as_str()).join(" ")).collect()
}

#[tokio::test]
async fn statement_leads_from_the_genesis_to_the_balance() {
    let (node, address) = (TestNode::start(), derive_address(0));
    let client = create_client(&[&node]);
    let request = OfferRequest {
        taker: derive_address(1),
        maker_pays: (USD.into(), 110),
        taker_pays: (EUR.into(), 100),
        reference: "007".into(),
        validity: Duration::from_secs(60),
    };
    let offer = client.sign_offer(&derive_account_key(0), request).await.unwrap();
    node.finalize_transactions(&[client.sign_acceptance(&derive_account_key(1), &offer).await.unwrap()]);
    let transfers = [(0, 0, 1, 5), (0, 1, 1, u64::MAX), (0, 2, 0, 7), (2, 0, 0, (1 << 53) + 1)];
    node.finalize_transactions(&transfers.map(|(sender, sequence, recipient, amount)| {
        node.sign_transfer(sender, sequence, Transfer { reference: "=1".into(), ..create_transfer(recipient, amount) })
    }));
    let expected = [
        "exchange_outgoing USD -1.10 '007",
        "exchange_incoming EUR 1.00 '007",
        "outgoing USD -0.05 '=1",
        "fee NIL -0.000010 ",
        "outgoing USD 0.00 '=1",
        "fee NIL -0.000010 ",
        "outgoing USD -0.07 '=1",
        "incoming USD 0.07 '=1",
        "fee NIL -0.000010 ",
        "incoming USD 90071992547409.93 '=1",
    ];
    let statement = Statement::read(&client, address, 1..=u64::MAX).await.unwrap();
    let mut balances = [0, USD, EUR].map(|asset| OpeningBalance { account: address, asset, amount: OPENING_BALANCE });
    statement.reconcile_with_genesis(&balances).unwrap();
    assert_eq!(list_statement_rows(&statement), expected);
    assert_eq!(list_statement_rows(&Statement::read(&client, address, 1..=1).await.unwrap()), expected[..2]);
    assert_eq!(list_statement_rows(&Statement::read(&client, address, 2..=9).await.unwrap()), expected[2..]);
    balances[1].amount += 1;
    assert!(statement.reconcile_with_genesis(&balances).unwrap_err().to_string().ends_with("by -0.01 USD"));

    let statement = Statement::read(&client, node.genesis().founders[0].key, 1..=u64::MAX).await.unwrap();
    statement.reconcile_with_genesis(&balances).unwrap();
    assert_eq!(list_statement_rows(&statement), ["vote_rewards NIL 0.002000 "]);
}

#[tokio::test]
async fn a_statement_that_would_omit_adopted_blocks_is_refused() {
    let node = TestNode::start();
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, 5))]);
    let client = create_client(&[&node]);
    for (adopted_heights, to_height, is_refused) in
        [(1..3, 2, true), (1..3, 1, false), (1..2, 2, false), (1..3, u64::MAX, false)]
    {
        node.set_adopted_heights(adopted_heights);
        let error = Statement::read(&client, derive_address(1), 1..=to_height).await.err();
        assert_eq!(error.map(|error| error.to_string().contains("--to-height 1")), is_refused.then_some(true));
    }
}

/// Returns the history of account 0 on `node`, as `old_node` serves it, and the successor of `node`'s first block.
async fn replace_network(node: &TestNode, old_node: &TestNode) -> (impl Fn() -> PredecessorHistory + use<>, TestNode) {
    let block = NodeClient::new(&node.url()).unwrap().get_executed_block(1).await.unwrap();
    let successor =
        TestNode::start_with(&node.genesis().format_successor_name(&block.block.hash()), Default::default());
    let (client, last_header) = (create_client(&[old_node]), block.block.header().clone());
    let mut adopted = AdoptedBlocks { network_id: *client.network_id(), last_header, blocks: Vec::new() };
    if client.get_status().await.unwrap().final_height == 0 {
        assert!(PredecessorHistory::fetch(&client, derive_address(0), &adopted, 1).await.is_err());
        adopted.blocks.push(block);
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    let bytes = PredecessorHistory::fetch(&client, derive_address(0), &adopted, 1).await.unwrap().encode_file();
    for index in 0..bytes.len() {
        std::fs::write(&file, [&bytes[..index], &[bytes[index] ^ 1], &bytes[index + 1..]].concat()).unwrap();
        assert!(PredecessorHistory::read_file(file.path()).is_err(), "byte {index}");
    }
    std::fs::write(&file, bytes).unwrap();
    (move || PredecessorHistory::read_file(file.path()).unwrap(), successor)
}

#[tokio::test]
async fn a_second_successor_needs_both_histories_and_pays_only_the_remaining_rows() {
    let sign_row = |node: &TestNode, index: u64, sequence, amount| {
        let reference = format!("INV-{index}");
        node.sign_transfer(0, sequence, Transfer { reference, ..create_transfer(FIRST_RECIPIENT + index, amount) })
    };
    // Row 0 settles and row 2 is rejected in an adopted block. Row 1 settles in a final block of the next network.
    let first = TestNode::start();
    first.finalize_transactions(&[sign_row(&first, 0, 0, 100), sign_row(&first, 2, 1, u64::MAX)]);
    let (read_first, second) = replace_network(&first, &TestNode::start()).await;
    second.finalize_transactions(&[sign_row(&second, 1, 0, 100)]);
    let (read_second, third) = replace_network(&second, &second).await;

    let prepare = async |node, histories, allows_missing_history| {
        let predecessors = Predecessors { histories, allows_missing_history };
        prepare_successor_run(&[node], &format_rows(0..3), create_scope(), &predecessors).await
    };
    for (node, histories, expected) in [
        (&third, vec![], "continues one that ended"),
        (&third, vec![read_first()], "continues one that ended"),
        (&third, vec![read_second()], "continues one that ended"),
        (&first, vec![read_first()], "is not of a predecessor"),
    ] {
        assert!(prepare(node, histories, false).await.err().unwrap().to_string().contains(expected));
    }
    let run = prepare(&third, vec![read_second()], true).await.unwrap();
    assert_eq!(run.file().count_payments(PaymentStatus::Unpaid), 2);
    let mut run = prepare(&third, vec![read_first(), read_second()], false).await.unwrap();
    assert_eq!(settle_run(&third, &mut run).await, [1, 0, 0]);
    assert_eq!(run.file().count_payments(PaymentStatus::PaidOnPredecessor), 2);
    run.settle_payments(WaitOptions { max_risk: Some(1e-3), ..WaitOptions::default() }, |_, _| {}).await.unwrap();
}
