//! Which rows are one payment, also after a spreadsheet has saved their file.

use nilvara_backoffice::compute_row_id;
use nilvara_types::{BLOCK_VERSION, TransactionBody};

use super::*;

/// Returns a node on which a plain transfer has paid one dollar to [`RECIPIENT`] with `reference`.
fn start_node_with_transfer(reference: &str) -> TestNode {
    let node = start_node();
    let transfer = Transfer { reference: reference.into(), ..create_transfer(RECIPIENT, 100) };
    node.finalize_transactions(&[node.sign_transfer(0, 0, transfer)]);
    node
}

#[test]
fn id_of_a_keyless_row_never_changes() {
    assert_eq!(compute_row_id(&create_row_transfer(0)).to_string(), "c846ffa0c3b2af5a988fe0ca36a6d939");
}

#[tokio::test]
async fn all_invalid_rows_are_reported() {
    let cases = [
        ("USD,\"1,234\",b", "ambiguous"),
        ("USD,1.234,c", "ambiguous"),
        ("USD,1.2E+5,d", "invalid amount"),
        ("USD,0,e", "positive"),
        ("XXX,1,", "expected one of NIL, USD, EUR, or CODE:ISSUER_ADDRESS; reference \"\" is empty"),
        ("USD,2,A", "row 2 has the same recipient, asset and reference"),
        ("USD,2,a,key-2", "give each an idempotency_key"),
        ("USD,2,f,key-1", "row 3 has the same idempotency_key"),
        ("USD,2,g,clé", "ASCII"),
    ];
    let rows: String = cases.iter().map(|(cells, _)| format!("@,{cells}\n")).collect();
    let run = prepare_run(&start_node(), &format!("@,USD,1.00,a\n@,USD,1.00,z,key-1\n{rows}")).await;
    let error = format!("{:#}", run.err().unwrap());
    assert_eq!(error.lines().count(), cases.len());
    for (row_number, (line, (_, expected))) in (4..).zip(error.lines().zip(cases)) {
        assert!(line.contains(&format!("row {row_number}: ")) && line.contains(expected), "{line}");
    }
}

#[tokio::test]
async fn edited_rows_are_recognized_or_refused() {
    let node = start_node();
    assert_eq!(pay_rows(&node, "@,USD,1234.50,Invoice 7\n@,USD,1.00,7\n@,USD,1.00,00123,key-1\n").await, [3, 0, 0]);
    let rows = "@,usd,\"1.234,5\",INVOICE  7\n@,USD,1.00,=\"007\"\n@,USD,1.00,123,key-1\n";
    assert_eq!(pay_rows(&node, rows).await, [0, 3, 0]);
    assert_refused(prepare_run(&node, "@,USD,1235,Invoice 7\n").await, "row 2: reference \"Invoice 7\" was paid");
    for cells in ["USD,2,00123", "EUR,1,00123", "USD,1,other"] {
        assert_refused(prepare_run(&node, &format!("@,{cells},key-1\n")).await, "belongs to a different payment");
    }
}

#[tokio::test]
async fn rows_in_different_assets_share_a_reference() {
    let node = start_node();
    assert_eq!(pay_rows(&node, "@,USD,1.00,trade 7\n@,NIL,2,trade 7\n").await, [2, 0, 0]);
    assert_eq!(pay_rows(&node, "@,USD,1.00,trade 7\n@,EUR,1,trade 7\n@,NIL,2,trade 7\n").await, [1, 2, 0]);
}

#[tokio::test]
async fn rows_with_one_reference_and_different_keys_are_two_payments() {
    let node = start_node();
    let format_keys = |keys: &[&str]| String::from_iter(keys.iter().map(|key| format!("@,USD,1.00,rent,{key}\n")));
    assert_eq!(pay_rows(&node, &format_keys(&["a", "b"])).await, [2, 0, 0]);
    assert_eq!(pay_rows(&node, &format_keys(&["c", "b", "a"])).await, [1, 2, 0]);
    assert_refused(prepare_run(&node, &format_keys(&["d", "b", "a"])).await, "--allow-repeated-references");
    let options = RunOptions { allows_repeated_references: true, ..create_options() };
    let mut run = prepare_run_with(&[&node], &format_keys(&["a", "d"]), options).await.unwrap();
    assert_eq!(settle_run(&node, &mut run).await, [1, 1, 0]);
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 400);
}

#[tokio::test]
async fn row_whose_key_was_added_changed_or_removed_is_not_paid_again() {
    let format_row = |key| format!("@,USD,1.00,INV-1,{key}\n");
    let options = RunOptions { allows_repeated_references: true, ..create_options() };
    for first_key in [Some("a"), Some(""), None] {
        let node = if first_key.is_some() { start_node() } else { start_node_with_transfer("inv-1") };
        if let Some(key) = first_key {
            assert_eq!(pay_rows(&node, &format_row(key)).await, [1, 0, 0]);
        }
        assert_refused(prepare_run(&node, &format_row("b")).await, "without this idempotency_key");
        assert_refused(prepare_run(&node, "@,USD,2,INV-1\n").await, "with another amount");
        let mut run = prepare_run_with(&[&node], &format_row(""), options).await.unwrap();
        assert_eq!(settle_run(&node, &mut run).await, [0, 1, 0]);
        assert_paid_once(&node, 1).await;
    }
}

#[tokio::test]
async fn unstable_reference_needs_a_key_and_then_pays_once_in_either_spelling() {
    for [original, saved] in [
        ["=\"00123\"", "00123"],
        ["00123", "123"],
        ["Køb 7", "K¢b 7"],
        ["тур 7", "вга 7"],
        ["Gebühr 7", "Gebhr 7"],
        ["März 7", "M„rz 7;"],
        ["Oktober 2027", "Okt 27"],
        ["Oktober 2027", "46661"],
        ["Agustus 2027", "Ags-27"],
        ["říjen 2027", "X.27"],
        ["January 5 2027 10:30 AM", "Jan 5 2027 10:30 AM"],
        ["12345 678", "12345678"],
        ["12345678901234567890", "1.23457E+19"],
        ["INV-1;", "INV-1"],
        ["=\"A\"&B2", "#REF!"],
    ] {
        let node = start_node();
        assert_refused(prepare_run(&node, &format!("@,USD,1.00,{original}\n")).await, "add the column idempotency_key");
        assert_eq!(pay_rows(&node, &format!("@,USD,1.00,{original},key-1\n")).await, [1, 0, 0]);
        match prepare_run(&node, &format!("@,USD,1.00,{saved},key-1\n")).await {
            Ok(run) => assert_eq!(run.file().count_rows(RowStatus::AlreadyPaid), 1),
            refusal => assert_refused(refusal, "belongs to a different payment"),
        }
    }
}

#[tokio::test]
async fn similar_references_with_keys_are_distinct_payments() {
    let references = ["Mägi", "Mõgi", "OUT-1", "OUT-01", "12345678901234500000", "12345678901234567890"];
    let node = start_node();
    for (index, reference) in references.iter().enumerate() {
        assert_eq!(pay_rows(&node, &format!("@,USD,1.00,{reference},key-{index}\n")).await, [1, 0, 0]);
    }
}

#[tokio::test]
async fn unstable_reference_that_a_transfer_has_paid_is_recognized_or_refused() {
    for (paid, recognized, refused) in [
        ("=\" 123 \"", "00123", "1.23E+2"),
        ("Gebu\u{308}hr\u{200b} 7", "\u{feff}Ge\u{ad}bühr ７", "Geb├╝hr 7"),
        ("INV\u{200b}-7", "INV-7", "INV-7;"),
        ("Køb 7", "KØB 7", "K¢b 7"),
        ("März 7", "März 7", "Mrz 7"),
        ("Agustus 2027", "agustus 2027", "Ags-27"),
        ("říjen 2027", "říjen 2027", "X.27"),
        ("January 5 2027 10:30 AM", "January 5 2027 10:30 AM", "Jan 5 2027 10:30 AM"),
        ("2027-01-05T10:30", "'2027-01-05T10:30", "2027-01-05T10:30:00"),
    ] {
        let node = start_node_with_transfer(paid);
        assert_eq!(pay_rows(&node, &format!("@,USD,1.00,{recognized}\n")).await, [0, 1, 0], "{paid}");
        assert_refused(prepare_run(&node, &format!("@,USD,1.00,{refused}\n")).await, "cannot identify the payment");
    }
}

#[tokio::test]
async fn unstable_reference_of_an_earlier_release_is_not_paid_again_in_another_form() {
    for [paid, saved] in [
        ["Oktober 2027", "46661"],
        ["Oktober 2027", "Okt 27,key-1"],
        ["12345 678", "12345678"],
        ["Gebühr 7", "GebÃ¼hr 7,key-1"],
        ["Gebühr 7", "Gebuhr 7"],
        ["kr 5", "5.00 kr,key-1"],
    ] {
        let node = TestNode::start();
        node.set_block_version(3);
        let transfer = Transfer { reference: paid.into(), ..create_transfer(RECIPIENT, 100) };
        node.finalize_transactions(&[node.sign_transfer(0, 0, transfer)]);
        node.set_block_version(BLOCK_VERSION);
        node.finalize_mempool();
        assert_refused(prepare_run(&node, &format!("@,USD,1.00,{saved}\n")).await, "may be a rewritten");
        for rows in
            [format!("@,USD,2.00,{saved}\n@,USD,1.00,INV-8\n"), format!("@,USD,1.00,{saved}\n@,USD,1.00,{paid}\n")]
        {
            assert!(prepare_run(&node, &rows).await.is_ok(), "{rows}");
        }
        let options = RunOptions { allows_repeated_references: true, ..create_options() };
        let row = format!("@,USD,1.00,{},key-1\n", saved.trim_end_matches(",key-1"));
        assert_eq!(settle_run(&node, &mut prepare_run_with(&[&node], &row, options).await.unwrap()).await, [1, 0, 0]);
    }
}

#[tokio::test]
async fn reference_that_a_spreadsheet_formats_as_an_amount_is_not_paid_again() {
    let node = start_node();
    assert_refused(prepare_run(&node, "@,USD,1.00,kr 5\n").await, "add the column idempotency_key");
    assert_eq!(pay_rows(&node, "@,USD,1.00,r-1\n").await, [1, 0, 0]);
    assert_refused(prepare_run(&node, "@,USD,1.00,-R 1.00\n").await, "cannot identify the payment");
    assert_refused(prepare_run(&node, "@,USD,1.00,-R 1.00,key-1\n").await, "rewrite of one such as r-1");
}

#[tokio::test]
async fn paid_reference_that_has_lost_its_non_ascii_characters_is_refused() {
    for paid in ["Gebühr 7", "Gebu\u{308}hr 7"] {
        let node = start_node_with_transfer(paid);
        for cells in ["Gebhr 7", "GEBHR 7,a", "Geb?hr 7,a", "Geb??hr 7,a"] {
            assert_refused(prepare_run(&node, &format!("@,USD,1.00,{cells}\n")).await, "may have lost non-ASCII");
        }
        assert!(prepare_run(&node, "@,USD,1.00,Geb?hr 7\n").await.is_err());
        assert_eq!(pay_rows(&node, "@,USD,2.00,Gebhr 7\n@,USD,1.00,Gebähr 7,b\n").await, [2, 0, 0]);
        let options = RunOptions { allows_repeated_references: true, ..create_options() };
        let mut run = prepare_run_with(&[&node], "@,USD,1.00,Geb?hr 7,a\n", options).await.unwrap();
        assert_eq!(settle_run(&node, &mut run).await, [1, 0, 0]);
    }
}

/// The lanes are those in which release `9d47542` has signed these rows.
#[tokio::test]
async fn row_that_an_earlier_release_may_have_cancelled_is_refused() {
    for (cells, lane) in [("INV-1,", 32_460), ("12345678901234567890,key-2", 31_795), ("INV-1,key-1", 32_600)] {
        let (node, key) = (TestNode::start(), derive_account_key(0));
        node.set_block_version(3);
        let body = TransactionBody::create_cancellation(key.address(), lane, 0, node.genesis().operation_fee);
        node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &key).unwrap()]);
        node.set_block_version(BLOCK_VERSION);
        node.finalize_mempool();
        let row = format!("@,USD,1.00,{cells}\n");
        assert_refused(prepare_run(&node, &row).await, "--ignore-cancellations");
        assert_eq!(pay_rows(&node, "@,USD,1.00,other\n").await, [1, 0, 0]);
        let options = RunOptions { ignores_cancellations: true, ..create_options() };
        assert_eq!(settle_run(&node, &mut prepare_run_with(&[&node], &row, options).await.unwrap()).await, [1, 0, 0]);
        assert_eq!(pay_rows(&node, &row).await, [0, 1, 0]);
    }
}

#[tokio::test]
async fn row_that_another_transfer_has_paid_stays_paid_after_its_own_id_is_cancelled() {
    let node = start_node_with_transfer("INV-0");
    node.finalize_transactions(&[sign_action(&node, compute_row_id(&create_row_transfer(0)), Action::Cancel).await]);
    for (amount, expected) in [(1, (RowStatus::AlreadyPaid, false)), (2, (RowStatus::Cancelled, true))] {
        let run = prepare_run(&node, &format!("@,USD,{amount},INV-0\n")).await.unwrap();
        let row = &run.file().rows()[0];
        assert_eq!((row.result.status, row.reported_id.is_some()), expected);
    }
}

#[tokio::test]
async fn zero_is_not_the_empty_reference() {
    let node = start_node_with_transfer("");
    assert_eq!(pay_rows(&node, "@,USD,1.00,0\n").await, [1, 0, 0]);
    assert_eq!(pay_rows(&node, "@,USD,1.00,0000\n").await, [0, 1, 0]);
}

#[tokio::test]
async fn unstable_key_is_refused_unless_it_has_settled() {
    for key in
        ["00123", "1.23457E+19", "12345e67", "12-1", "1-Dec", "1/5/2027", "#VALUE!", "=\"00123\"", "'00124", "TRUE"]
    {
        let (node, row) = (start_node(), format!("@,USD,1.00,INV-0,{key}\n"));
        assert_refused(prepare_run(&node, &row).await, "row 2: idempotency_key");
        let id = PaymentId::from_idempotency_key(key).unwrap();
        node.finalize_transactions(&[sign_action(&node, id, Action::Transfer(create_row_transfer(0))).await]);
        assert_eq!(pay_rows(&node, &row).await, [0, 1, 0], "{key}");
    }
}

#[tokio::test]
async fn file_that_was_saved_with_another_separator_pays_nothing() {
    let (node, options) = (start_node_with_transfer("INV-1"), FileOptions::default());
    for (content, expected) in [
        ("recipient;asset;amount;reference,\n@;USD;1;INV-1,\n", "another separator"),
        ("recipient,asset,amount,reference;;\n@,USD,1.00,INV-2\n", "another separator"),
        ("recipient;reference;asset;amount,\n@;INV-2;USD;100,5\n", "another separator"),
        ("recipient;reference;asset;amount;note,\n@;INV-2;USD;100,5\n", "another separator"),
        ("recipient;asset;amount;reference\n@;USD;1;INV-1,\n", "surplus comma"),
    ] {
        assert_refused(prepare_file(&node, content, &options).await, expected);
    }
    let run = prepare_file(&node, "recipient;asset;amount;reference,\n@;USD;1;INV-1\n", &options).await.unwrap();
    assert_eq!(run.file().count_rows(RowStatus::AlreadyPaid), 1);
}

#[tokio::test]
async fn row_is_not_paid_before_its_value_date() {
    // The ledger's time is the first second of 1970.
    let (node, utc) = (start_node(), FileOptions::default());
    let western = FileOptions { time_zone: jiff::tz::TimeZone::fixed(jiff::tz::offset(-5)), ..FileOptions::default() };
    for columns in ["value_date", "Value Date", "ValueDate", "execution-date", "Valuta", "value_date,payment_date"] {
        let padding = ",".repeat(columns.matches(',').count());
        let prepare_date = async |date: &str, options| {
            prepare_file(
                &node,
                &format!("recipient,asset,amount,reference,{columns}\n@,USD,1.00,a,{padding}{date}\n"),
                options,
            )
            .await
        };
        assert_refused(prepare_date("1970-01-02", &utc).await, "value date starts at 1970-01-02T00:00:00Z");
        assert_refused(prepare_date("1970-01-01", &western).await, "value date starts at 1970-01-01T05:00:00Z");
        for date in ["01/02/1969", "1969-12-31T10:00", "46661"] {
            assert_refused(prepare_date(date, &utc).await, "expected a date such as");
        }
        for date in ["", "1969-12-31", "1970-01-01"] {
            assert!(prepare_date(date, &utc).await.is_ok(), "{columns} {date}");
        }
    }
}

#[tokio::test]
async fn row_whose_id_another_payment_has_taken_is_paid_with_a_key() {
    let (node, id) = (start_node(), nilvara_backoffice::compute_row_id(&create_row_transfer(0)));
    node.finalize_transactions(&[sign_action(&node, id, Action::Transfer(create_row_transfer(1))).await]);
    assert_refused(prepare_run(&node, &format_rows(0..1)).await, "its id belongs to a different payment");
    assert_eq!(pay_rows(&node, "@,USD,1,INV-0,a\n").await, [1, 0, 0]);
}

#[tokio::test]
async fn key_whose_last_attempt_is_rejected_stays_unpaid() {
    let (node, id) = (start_node(), PaymentId::from_idempotency_key("a").unwrap());
    let mut run = prepare_run(&node, "@,USD,1,INV-0,a\n").await.unwrap();
    let mut batch = create_batch(&node, [(id, Action::Transfer(create_transfer(1, u64::MAX)))]).await;
    batch.mark_last_attempt();
    node.finalize_transactions(&[batch.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()]);
    assert_eq!(settle_run(&node, &mut run).await, [0, 0, 0]);
    assert_eq!(run.file().count_rows(RowStatus::Cancelled), 1);
}
