//! Files that end without a line break.

use nilvara_types::{BLOCK_VERSION, Operation, RETIRED_LANES, TransactionBody};

use super::*;

fn state_totals(totals: &[&str]) -> FileOptions {
    FileOptions { totals: totals.iter().map(|&total| total.into()).collect(), ..FileOptions::default() }
}

#[tokio::test]
async fn no_prefix_of_a_row_is_accepted_as_another_payment() {
    let (node, options, issuer) = (start_node(), FileOptions::default(), derive_address(0));
    for (header, row) in [
        ("recipient,asset,amount,reference", "@,USD,1.00,INV-123"),
        ("recipient,asset,amount,reference", "@,USD,1.00,\"INV-123\""),
        ("recipient,asset,amount,reference,note,idempotency_key", "@,USD,1.00,INV-1,\"rent\",order-12"),
        ("recipient,reference,asset,amount", "@,INV-1,USD,1.250.000"),
        ("recipient,reference,asset,amount", "@,INV-1,USD,1.250.000.000"),
        ("recipient,reference,asset,amount", "@,INV-1,USD,1250.55"),
        ("recipient,reference,asset,amount", "@,INV-1,NIL,0.123456"),
        ("recipient;reference;asset;amount", "@;INV-1;USD;12.500,00"),
        ("recipient;reference;asset;amount", "@;INV-1;USD;$1,250,000.25"),
        ("recipient;reference;asset;amount", "@;INV-1;EUR;1 250 000,5 €"),
        ("recipient,reference,amount,asset", &format!("@,INV-1,1.00,USD:{issuer}")),
    ] {
        let read_payment = async |row: &str| {
            let run = prepare_file(&node, &format!("{header}\n{row}"), &options).await.ok()?;
            run.file().rows().first().map(|row| (row.id, row.transfer.clone()))
        };
        let expected = read_payment(&format!("{row}\n")).await.expect(row);
        for (length, _) in row.char_indices() {
            assert!(read_payment(&row[..length]).await.is_none_or(|payment| payment == expected), "{}", &row[..length]);
        }
    }
}

#[tokio::test]
async fn complete_last_cell_needs_no_line_break() {
    let (node, options) = (start_node(), FileOptions::default());
    let amounts = ["0.50", "1000.00", "1,000.00", "12.50 USD", "\"12\""];
    let mut contents = Vec::from(amounts.map(|amount| format!("recipient;reference;asset;amount\n@;a;USD;{amount}")));
    let others = [
        "recipient,asset,amount,reference\n@,USD,1,\"INV-1\"",
        "recipient,asset,amount,reference,note\n@,USD,1,INV-1,any",
        "reference,asset,amount,recipient\nINV-1,USD,1,@",
    ];
    contents.extend(others.map(Into::into));
    for content in contents {
        assert!(prepare_file(&node, &content, &options).await.is_ok(), "{content}");
    }
}

#[tokio::test]
async fn total_confirms_an_amount_an_asset_or_a_keyed_row() {
    let node = start_node();
    for content in [
        "recipient,reference,asset,amount\n@,a,USD,1.25",
        "recipient,reference,amount,asset\n@,a,1.25,USD",
        "idempotency_key,recipient,asset,amount,reference\norder-1,@,USD,1.25,a",
    ] {
        assert_refused(prepare_file(&node, content, &state_totals(&[])).await, "add a line break or pass --total");
        assert!(prepare_file(&node, content, &state_totals(&["USD=1.25"])).await.is_ok(), "{content}");
    }
    for content in [
        "recipient,asset,amount,reference\n@,USD,1.25,INV-1",
        "recipient,asset,amount,reference,idempotency_key\n@,USD,1.25,a,order-1",
        "recipient,asset,amount,reference,idempotency_key\n@,USD,1.25,\"a\",",
        "recipient,asset,amount,reference,value_date\n@,USD,1.25,a,",
    ] {
        assert_refused(prepare_file(&node, content, &state_totals(&["USD=1.25"])).await, "may be truncated");
    }
}

#[tokio::test]
async fn totals_must_match_in_every_asset() {
    let (node, content) = (start_node(), format!("{HEADER}@,USD,1.25,a\n@,USD,1000,b\n@,EUR,2,c\n"));
    for (totals, expected) in [
        (&["USD=1001.26", "EUR=2"][..], "the rows add up to 1001.25 USD, but --total states 1001.26"),
        (&["USD=1001.25"], "2.00 EUR, but --total states 0.00"),
        (&["USD=1001.25", "EUR=2", "NIL=1"], "0.000000 NIL"),
        (&["USD=1", "usd=1001.25"], "twice"),
        (&["1001.25"], "expected ASSET=AMOUNT"),
    ] {
        assert_refused(prepare_file(&node, &content, &state_totals(totals)).await, expected);
    }
    assert!(prepare_file(&node, &content, &state_totals(&["EUR=2", "USD=1,001.25"])).await.is_ok());
}

#[tokio::test]
async fn paid_row_needs_no_line_break_and_blocks_no_longer_reference() {
    for [shorter, longer] in [["INV-1", "INV-10"], ["12", "125"]] {
        let (node, row) = (start_node(), format!("@,USD,1,{shorter}"));
        assert_refused(prepare_run(&node, &row).await, "may be truncated in the reference");
        assert_eq!(pay_rows(&node, &format!("{row}\n")).await, [1, 0, 0]);
        assert_eq!(pay_rows(&node, &row).await, [0, 1, 0]);
        assert_eq!(pay_rows(&node, &format!("@,USD,1,{longer}\n")).await, [1, 0, 0]);
    }
    let node = start_node();
    for reference in ["00000", "00012", "00125"] {
        assert_eq!(pay_rows(&node, &format!("@,USD,1.00,{reference},key-{reference}\n")).await, [1, 0, 0]);
    }
}

#[tokio::test]
async fn row_that_an_earlier_release_has_paid_from_a_truncated_file_is_refused() {
    for surcharge in [0, 1] {
        let (node, key) = (TestNode::start(), derive_account_key(0));
        node.set_block_version(3);
        let operations = ["FEE-1", "INV-100"].map(|reference| {
            Operation::Transfer(Transfer { reference: reference.into(), ..create_transfer(RECIPIENT, 100) })
        });
        let fee = 2 * node.genesis().operation_fee + surcharge;
        let template = TransactionBody::create_cancellation(key.address(), RETIRED_LANES.start, 0, 0);
        let body = TransactionBody { fee, operations: operations.into(), ..template };
        node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &key).unwrap()]);
        node.set_block_version(BLOCK_VERSION);
        node.finalize_mempool();
        for rows in ["@,USD,1,inv-1002\n", "@,USD,2,INV-1002,a\n@,USD,1,INV-1002,b\n"] {
            let run = prepare_run(&node, rows).await;
            if surcharge == 0 { assert!(run.is_ok()) } else { assert_refused(run, "may complete the truncated") }
        }
        for rows in ["@,USD,2,INV-1002\n@,USD,1,FEE-12\n@,USD,1,INV-101\n", "@,USD,1,INV-1002\n@,USD,1,INV-100\n"] {
            assert!(prepare_run(&node, rows).await.is_ok(), "{rows}");
        }
    }
}
