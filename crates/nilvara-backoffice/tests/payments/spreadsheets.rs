//! Cells that a spreadsheet rewrites when it saves a payment file.

use nilvara_client::{PaymentKey, Wallet};

use super::*;

/// The cell of a row, and the reference of a transfer.
const QUOTED_PAIRS: [(&str, &str); 3] = [(r#"="00123""#, "00123"), ("123", r#"="00123""#), (r#"="0123""#, r#""123""#)];
const QUOTED_CELLS: [&str; 4] = [r#"="00123""#, r#" "00123" "#, r#""=""00123""""#, r#" " 00123 ""#];

#[tokio::test]
async fn quoted_reference_and_its_saved_value_are_one_payment() {
    let recipient = derive_address(FIRST_RECIPIENT);
    for cell in QUOTED_CELLS {
        let node = TestNode::start();
        let [quoted, saved] = [cell, "123"].map(|reference| format!("{recipient},USD,1,{reference}\n"));
        let mut concurrent_run = prepare_run(&[&node], &saved).await.unwrap();
        assert_eq!(pay_rows(&node, &quoted).await, [1, 0, 0]);
        assert_eq!(settle_run(&node, &mut concurrent_run).await, [0, 1, 0], "{cell}");
        let matches = create_client(&[&node]).find_transfers(&recipient, "123", 1).await.unwrap();
        assert!(matches.events[0].transfers[0].reference.contains('"'), "the cell is paid as it is");
    }
    for (cell, cause) in [(r#"="A"&B2"#, "formula"), ("#REF!", "formula"), (r#" "a"#, "unclosed"), (r#"="""#, "empty")]
    {
        assert!(get_error(&TestNode::start(), &format!("{recipient},USD,1,{cell}\n")).await.contains(cause), "{cell}");
    }
}

#[tokio::test]
async fn reference_that_was_paid_with_its_quotation_marks_is_recognized() {
    for reference in [r#"="00123""#, r#""00123""#] {
        let node = TestNode::start();
        let transfer = Transfer { reference: reference.into(), ..create_transfer(FIRST_RECIPIENT, 100) };
        node.finalize_transactions(&[node.sign_transfer(0, 0, transfer)]);
        for cell in QUOTED_CELLS.into_iter().chain(["123"]) {
            let rows = format!("{},USD,1,{cell}\n", derive_address(FIRST_RECIPIENT));
            assert_eq!(pay_rows(&node, &rows).await, [0, 1, 0], "{reference} {cell}");
        }
    }
}

#[tokio::test]
async fn idempotency_key_that_a_spreadsheet_has_rewritten_is_refused() {
    let (node, file) = (TestNode::start(), tempfile::NamedTempFile::new().unwrap());
    let read_keys = |keys: &[&str]| {
        let format_row = |(index, key)| format!("{},USD,1,INV-{index},{key}\n", derive_address(1));
        let rows: String = keys.iter().enumerate().map(format_row).collect();
        std::fs::write(&file, format!("recipient,asset,amount,reference,idempotency_key\n{rows}")).unwrap();
        PaymentFile::read(file.path(), Default::default(), node.genesis()).map(drop)
    };
    read_keys(&["order-7", "00123", "12345e67", "12-1", r#""1/5""#, r#"="7""#, "7"]).unwrap();
    for keys in
        [&["1.23457E+19"][..], &["1-Dec"], &["1/5/2027"], &[r##""#VALUE!""##], &[r#""1.2E+19""#], &[r#"="A"&B2"#]]
    {
        assert!(read_keys(keys).is_err(), "{keys:?}");
    }
}

#[tokio::test]
async fn keyed_transfer_does_not_repeat_a_row_whose_reference_has_quotation_marks() {
    for (cell, reference) in QUOTED_PAIRS {
        let node = TestNode::start();
        assert_eq!(pay_rows(&node, &format!("{},USD,1,{cell}\n", derive_address(FIRST_RECIPIENT))).await, [1, 0, 0]);
        assert_reference_reuse(&node, reference).await;
    }
}

async fn assert_reference_reuse(node: &TestNode, reference: &str) {
    let wallet = Wallet::open(create_client(&[node]), derive_account_key(0), 0).await.unwrap();
    let transfer = Transfer { reference: reference.into(), ..create_transfer(FIRST_RECIPIENT, 100) };
    let result = node.finalize_until(wallet.send_transfer_once(transfer, "a", WaitOptions::default())).await;
    assert!(matches!(result, Err(nilvara_client::Error::ReferenceReuse(_))), "{reference}: {result:?}");
}

#[tokio::test]
async fn row_rejects_an_open_transfer_that_differs_in_its_quotation_marks() {
    for (cell, reference) in QUOTED_PAIRS {
        let node = TestNode::start();
        let client = create_client(&[&node]);
        let wallet = Wallet::open(client.clone(), derive_account_key(0), 0).await.unwrap();
        let transfer = Transfer { reference: reference.into(), ..create_transfer(FIRST_RECIPIENT, 100) };
        let signed = wallet.sign_transfers(&[transfer], 1).await.unwrap();
        assert_eq!(pay_rows(&node, &format!("{},USD,1,{cell}\n", derive_address(FIRST_RECIPIENT))).await, [1, 0, 0]);
        node.finalize_transactions(&signed);
        let status = client.get_transaction(signed[0].id()).await.unwrap();
        assert!(client.find_paying_row(&signed[0], &status).await.unwrap().is_some(), "{cell} {reference}");
    }
}

fn start_node_with_previous_release_row() -> TestNode {
    let (node, reference) = (TestNode::start(), QUOTED_CELLS[0]);
    let row = Transfer { reference: reference.into(), ..create_transfer(FIRST_RECIPIENT, 100) };
    let lane = PaymentKey::new(row.recipient, reference).compute_lane();
    let body = TransactionBody { lane, nonce: None, ..node.sign_transfer(0, 0, row).body().clone() };
    node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()]);
    node
}

#[tokio::test]
async fn keyed_transfer_finds_a_quoted_row_in_the_lane_of_the_previous_release() {
    assert_reference_reuse(&start_node_with_previous_release_row(), QUOTED_CELLS[0]).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn plain_keyed_transfer_finds_a_quoted_row_of_the_previous_release() {
    let node = start_node_with_previous_release_row();
    let wallet = Wallet::open(create_client(&[&node]), derive_account_key(0), 0).await.unwrap();
    let transfer = Transfer { reference: "00123".into(), ..create_transfer(FIRST_RECIPIENT, 100) };
    let result = node.finalize_until(wallet.send_transfer_once(transfer, "a", WaitOptions::default())).await;
    assert!(result.is_err(), "known issue");
}

/// Returns whether the row with `cell` rejects an open transfer that has only the lock of `reference` as it is spelled.
async fn is_transfer_excluded(cell: &str, reference: &str) -> bool {
    let node = TestNode::start();
    let transfer = Transfer { reference: reference.into(), ..create_transfer(FIRST_RECIPIENT, 100) };
    let locks = vec![PaymentKey::new(transfer.recipient, reference).compute_lock(false)];
    let mut body = node.sign_transfer(0, 0, transfer).body().clone();
    body.operations.push(nilvara_types::Operation::Guard(nilvara_types::Guard { locks, ..Default::default() }));
    assert_eq!(pay_rows(&node, &format!("{},USD,1,{cell}\n", derive_address(FIRST_RECIPIENT))).await, [1, 0, 0]);
    let signed = body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap();
    !node.finalize_transactions(&[signed]).rejections.0.is_empty()
}

#[tokio::test]
async fn quoted_row_excludes_an_open_transfer_of_the_previous_release() {
    for cell in [r#"="00123""#, r#"="Zürich""#] {
        assert!(is_transfer_excluded(cell, cell).await, "{cell}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn quoted_non_ascii_row_excludes_an_open_plain_transfer() {
    assert!(is_transfer_excluded(r#"="Zürich""#, "Zürich").await, "known issue");
}
