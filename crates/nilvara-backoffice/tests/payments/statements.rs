//! The rows of a statement.

use std::{collections::BTreeMap, ops::RangeInclusive};

use nilvara_backoffice::{CsvStatement, ReferenceFormat, Statement};
use nilvara_types::{OpeningBalance, PublicKey, Role, SignedBatch, Trade};

use super::*;

pub async fn read_statement(
    client: &Client,
    address: PublicKey,
    heights: RangeInclusive<u64>,
) -> Statement<CsvStatement> {
    Statement::read(client, address, heights, CsvStatement::new(ReferenceFormat::Spreadsheet)).await.unwrap()
}

/// Returns the kind, asset, change and reference of each row, apart from the balance rows.
fn list_statement_rows(statement: Statement<CsvStatement>) -> Vec<String> {
    list_cells(statement, &["kind", "asset", "change", "reference"])
}

/// Account 1 pays the fee, which is far below the signed maximum.
async fn finalize_sponsored_batch(node: &TestNode, actions: impl IntoIterator<Item = (PaymentId, Action)>, role: Role) {
    let batch = Batch { fee_payer: Some(derive_address(1)), ..create_batch(node, actions).await };
    let fee = batch.compute_max_fee(node.genesis().operation_fee, nilvara_types::DEFAULT_MAX_FEE_FACTOR, 2);
    let (mut signed, network_id) = (SignedBatch::from(Batch { fee, ..batch }), node.genesis().compute_network_id());
    signed.add_signature(&network_id, Role::Sender, &derive_account_key(0));
    signed.add_signature(&network_id, role, &derive_account_key(1));
    assert_eq!(node.finalize_transactions(&[Transaction::from_batch(signed).unwrap()]).payload.len(), 1);
}

pub fn list_cells(statement: Statement<CsvStatement>, columns: &[&str]) -> Vec<String> {
    let mut bytes = Vec::new();
    statement.write_document(&mut bytes).unwrap();
    assert!(bytes.starts_with(format!("\u{feff}{}", CsvStatement::PREFIX).as_bytes()));
    let rows = csv::Reader::from_reader(&bytes[..]).into_deserialize::<BTreeMap<String, String>>().map(Result::unwrap);
    let rows = rows.filter(|row| !row["kind"].ends_with("balance"));
    rows.map(|row| Vec::from_iter(columns.iter().map(|&column| row[column].as_str())).join(" ")).collect()
}

#[tokio::test]
async fn statement_leads_from_the_genesis_to_the_balance() {
    let (node, address) = (TestNode::start(), derive_address(0));
    let client = create_client(&[&node]);
    let trade = Trade {
        maker_asset: USD.into(),
        maker_amount: 110,
        taker: derive_address(1),
        taker_asset: EUR.into(),
        taker_amount: 100,
        reference: "007".into(),
    };
    finalize_sponsored_batch(&node, [(PaymentId([1; 16]), Action::Exchange(trade.into()))], Role::Taker).await;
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
    let statement = read_statement(&client, address, 1..=u64::MAX).await;
    let mut balances = [0, USD, EUR].map(|asset| OpeningBalance { account: address, asset, amount: OPENING_BALANCE });
    statement.summary.reconcile_with_genesis(&balances).unwrap();
    assert_eq!(list_statement_rows(read_statement(&client, address, 1..=1).await), expected[..2]);
    assert_eq!(list_statement_rows(read_statement(&client, address, 2..=9).await), expected[2..]);
    balances[1].amount += 1;
    assert!(statement.summary.reconcile_with_genesis(&balances).unwrap_err().to_string().ends_with("by -0.01 USD"));
    assert_eq!(list_statement_rows(statement), expected);

    let statement = read_statement(&client, node.genesis().founders[0].key, 1..=u64::MAX).await;
    statement.summary.reconcile_with_genesis(&balances).unwrap();
    assert_eq!(list_statement_rows(statement), ["vote_rewards NIL 0.002000 "]);
}

#[tokio::test]
async fn statement_lists_the_settled_payments_of_a_batch_and_charges_its_fee_payer() {
    let (node, [first, second, third, fourth]) = (TestNode::start(), [1, 2, 3, 4].map(|byte| PaymentId([byte; 16])));
    let create_action = |amount| Action::Transfer(create_transfer(2, amount));
    let actions = [(first, create_action(5)), (second, create_action(u64::MAX)), (third, Action::Cancel)];
    finalize_sponsored_batch(&node, actions, Role::FeePayer).await;
    // The first payment is skipped.
    let batch = create_batch(&node, [(first, create_action(5)), (fourth, create_action(u64::MAX))]).await;
    let batch = Batch { checked_height: 0, ..batch }.sign(&node.genesis().compute_network_id(), &derive_account_key(0));
    node.finalize_transactions(&[batch.unwrap()]);
    let rejection = "rejected insufficient_funds";
    for (index, expected) in [
        (
            0,
            vec![
                format!("outgoing final  -0.05 {first}"),
                format!("outgoing {rejection} 0.00 {second}"),
                format!("outgoing {rejection} 0.00 {fourth}"),
                format!("fee {rejection} -0.000020 "),
            ],
        ),
        (1, vec!["fee final  -0.000040 ".into()]),
        (2, vec![format!("incoming final  0.05 {first}"), format!("incoming {rejection} 0.00 {fourth}")]),
    ] {
        let statement = read_statement(&create_client(&[&node]), derive_address(index), 1..=u64::MAX).await;
        assert_eq!(list_cells(statement, &["kind", "status", "reason", "change", "payment_id"]), expected);
    }
}

#[tokio::test]
async fn concurrent_slices_keep_the_order_of_sparse_and_dense_heights() {
    let node = TestNode::start();
    let mut transfers = nilvara_http::test_node::create_unsigned_transfers(10_000).into_iter();
    let mut expected = Vec::new();
    for height in 1..=300 {
        let count = if height % 140 == 0 { 4_500 } else { usize::from(height % 3 == 0) };
        let block = node.finalize_transactions(&Vec::from_iter(transfers.by_ref().take(count)));
        expected.extend(block.payload.iter().map(|transaction| format!("{height} {}", transaction.id())));
    }
    let statement = read_statement(&create_client(&[&node]), derive_address(1), 1..=u64::MAX).await;
    assert!(expected.len() > 9_000 && list_cells(statement, &["height", "transaction_id"]) == expected);
}
