//! Cells that a spreadsheet rewrites when it saves a payment file.

use nilvara_client::{PaymentKey, Wallet};
use nilvara_types::{Domain, Guard, Hash, Operation};

use super::*;

/// The cell of a row, and the reference of a transfer.
const QUOTED_PAIRS: [(&str, &str); 3] = [("123", r#"="00123""#), ("0123", r#""123""#), ("Zürich", r#"="Zürich""#)];
const QUOTED_CELLS: [&str; 4] = [r#"="00123""#, r#" "00123" "#, r#""=""00123""""#, r#" " 00123 ""#];

#[tokio::test]
async fn row_with_two_readings_and_an_open_transaction_with_any_of_its_locks_settle_once() {
    for (cell, key) in [(QUOTED_CELLS[0], "a")]
        .into_iter()
        .chain(QUOTED_CELLS.into_iter().chain([r#"="Zürich""#, r#"="Zrich""#, "“Zürich”"]).map(|cell| (cell, "")))
    {
        for (lock_index, is_row_first) in (0..3).flat_map(|index| [(index, false), (index, true)]) {
            let (node, file) = (TestNode::start(), tempfile::NamedTempFile::new().unwrap());
            let row = format!("{},USD,1.00,{cell},{key}\n", derive_address(FIRST_RECIPIENT));
            std::fs::write(&file, format!("recipient,asset,amount,reference,idempotency_key\n{row}")).unwrap();
            let prepare_file = async || reruns::prepare_file(&node, file.path(), &Predecessors::default()).await;
            let mut run = prepare_file().await.unwrap();
            let transfer = run.file().payments()[0].transfer.clone();
            // Those of a transfer of `c5a38ba`, of a transfer with the unquoted text, and of any row.
            let lock = [
                PaymentKey::new(transfer.recipient, &transfer.reference).compute_lock(false),
                PaymentKey::from_transfer(&transfer).compute_lock(false),
                nilvara_client::compute_amount_lock(&transfer, false),
            ][lock_index];
            let mut body = node.sign_transfer(0, 0, transfer).body().clone();
            body.operations.push(Operation::Guard(Guard { locks: vec![lock], ..Guard::default() }));
            let open = [body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()];
            if is_row_first {
                assert_eq!(settle_run(&node, &mut run).await, [1, 0, 0], "{cell}");
                node.finalize_transactions(&open);
                assert_eq!(settle_run(&node, &mut prepare_file().await.unwrap()).await, [0, 1, 0], "{cell}");
            } else {
                node.finalize_transactions(&open);
                node.finalize_transactions(&run.sign_round().await.unwrap().0);
            }
            assert_paid_once(&node, 1).await;
        }
    }
}

#[tokio::test]
async fn rows_with_two_readings_are_paid_once_in_either_scope() {
    for includes_other_lanes in [true, false] {
        let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
        let rows = String::from_iter(
            (0..2_000).map(|index| format!("{recipient},USD,0.0{},=\"{index:05}\"\n", index % 4 + 1)),
        );
        for expected in [[2_000, 0, 0], [0, 2_000, 0]] {
            let scope = HistoryScope { includes_other_lanes, ..create_scope() };
            let mut run = prepare_scoped_run(&[&node], &rows, scope).await.unwrap();
            assert_eq!(settle_run(&node, &mut run).await, expected);
        }
        assert_eq!(known_issues::get_dollar_balance(&node, FIRST_RECIPIENT).await, 5_000);
    }
}

#[tokio::test]
async fn formula_and_unclosed_quotation_mark_are_refused() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    assert_eq!(
        pay_rows(&node, &format!("{recipient},USD,1,\"00123\"\n{recipient},USD,1,order \"A\"\n")).await,
        [2, 0, 0]
    );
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

fn start_node_with_first_release_row(reference: &str) -> TestNode {
    let hash = Hash::compute(Domain::BulkPaymentLane, &(derive_address(FIRST_RECIPIENT), reference.to_lowercase()));
    start_node_with_row(reference, FIRST_BULK_LANE + (hash.get_prefix() % 1_024) as u16)
}

fn start_node_with_previous_release_row(reference: &str) -> TestNode {
    start_node_with_row(reference, PaymentKey::new(derive_address(FIRST_RECIPIENT), reference).compute_lane())
}

fn start_node_with_row(reference: &str, lane: u16) -> TestNode {
    let node = TestNode::start();
    let row = Transfer { reference: reference.into(), ..create_transfer(FIRST_RECIPIENT, 100) };
    let body = TransactionBody { lane, nonce: None, ..node.sign_transfer(0, 0, row).body().clone() };
    node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()]);
    node
}

#[tokio::test]
async fn keyed_transfer_finds_a_quoted_row_in_the_lane_of_the_previous_release() {
    for cell in [r#"="00123""#, r#""00123""#] {
        for reference in [cell, "00123"] {
            assert_reference_reuse(&start_node_with_previous_release_row(cell), reference).await;
        }
    }
}

#[tokio::test]
async fn keyed_transfer_finds_a_quoted_row_of_the_previous_release_with_other_leading_zeros() {
    for (cell, reference) in [(r#"="00123""#, "123"), (r#"="123""#, "0123"), (r#""00000000000000000123""#, "0123")] {
        assert_reference_reuse(&start_node_with_previous_release_row(cell), reference).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn keyed_transfer_finds_a_row_of_the_previous_release_with_spaces_inside_its_quotation_marks() {
    let node = start_node_with_previous_release_row(r#"=" 123 ""#);
    let wallet = Wallet::open(create_client(&[&node]), derive_account_key(0), 0).await.unwrap();
    let transfer = Transfer { reference: "123".into(), ..create_transfer(FIRST_RECIPIENT, 100) };
    let result = node.finalize_until(wallet.send_transfer_once(transfer, "a", WaitOptions::default())).await;
    assert!(result.is_err(), "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn keyed_transfer_finds_a_row_of_the_first_release_with_an_invisible_character() {
    let node = start_node_with_first_release_row("INV\u{200b}-7");
    let wallet = Wallet::open(create_client(&[&node]), derive_account_key(0), 0).await.unwrap();
    let transfer = Transfer { reference: "INV-7".into(), ..create_transfer(FIRST_RECIPIENT, 100) };
    let result = node.finalize_until(wallet.send_transfer_once(transfer, "a", WaitOptions::default())).await;
    assert!(result.is_err(), "known issue");
}

#[tokio::test]
async fn keyed_transfer_finds_a_row_in_the_lane_of_the_first_release() {
    let reference = "INV-7 – May";
    let node = start_node_with_first_release_row(reference);
    assert_reference_reuse(&node, reference).await;
    assert_reference_reuse(&node, "INV-7 - May").await;
}

#[tokio::test]
async fn zero_is_not_the_empty_reference() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    let transfer = Transfer { reference: String::new(), ..create_transfer(FIRST_RECIPIENT, 100) };
    node.finalize_transactions(&[node.sign_transfer(0, 0, transfer)]);
    assert_eq!(pay_rows(&node, &format!("{recipient},USD,1,0000\n")).await, [1, 0, 0]);
    assert_eq!(pay_rows(&node, &format!("{recipient},USD,1,0\n")).await, [0, 1, 0]);
    let events = create_client(&[&node]).find_transfers(&recipient, "00", 1).await.unwrap().events;
    let lanes: Vec<_> = events.iter().map(|event| event.lane).collect();
    assert_eq!(lanes, [PaymentKey::new(recipient, "").compute_lane()], "the lane is that of earlier releases");
}

#[tokio::test]
async fn copy_with_base_letters_or_truncated_digits_is_refused_in_either_order() {
    let numbers = ["12345678901234500000", "12345678901234567890"];
    let format_row = |reference| format!("{},USD,1,{reference}\n", derive_address(FIRST_RECIPIENT));
    for [left, right] in [["Łódź 7", "Lódz 7"], ["červen", "cerven"], numbers] {
        for [first, second] in [[left, right], [right, left]] {
            let node = TestNode::start();
            assert_eq!(pay_rows(&node, &format_row(first)).await, [1, 0, 0]);
            assert!(get_error(&node, &format_row(second)).await.contains(first));
            if numbers.contains(&first) {
                assert_eq!(pay_rows(&node, &numbers.map(format_row).concat()).await, [1, 1, 0]);
            }
        }
    }
}

#[tokio::test]
async fn row_without_its_equals_sign_excludes_the_open_row_of_the_previous_release() {
    let (node, key) = (TestNode::start(), derive_account_key(0));
    let format_row = |cell| format!("{},USD,1,{cell}\n", derive_address(FIRST_RECIPIENT));
    // Like the old row, this one shares only the lock of its amount with the new row.
    let open_row = prepare_run(&[&node], &format_row("other")).await.unwrap().sign_round().await.unwrap().0.remove(0);
    let mut body = open_row.body().clone();
    let transfer = Transfer { reference: QUOTED_CELLS[0].into(), ..create_transfer(FIRST_RECIPIENT, 100) };
    body.operations[0] = Operation::Transfer(transfer);
    assert_eq!(pay_rows(&node, &format_row(r#""00123""#)).await, [1, 0, 0]);
    node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &key).unwrap()]);
    assert_paid_once(&node, 1).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn row_without_its_equals_sign_excludes_an_open_transfer_of_the_previous_release() {
    let node = TestNode::start();
    let transfer = Transfer { reference: QUOTED_CELLS[0].into(), ..create_transfer(FIRST_RECIPIENT, 100) };
    let locks = vec![PaymentKey::new(transfer.recipient, &transfer.reference).compute_lock(false)];
    let mut body = node.sign_transfer(0, 0, transfer).body().clone();
    body.operations.push(Operation::Guard(Guard { locks, ..Default::default() }));
    assert_eq!(pay_rows(&node, &format!("{},USD,1,\"00123\"\n", derive_address(FIRST_RECIPIENT))).await, [1, 0, 0]);
    let signed = body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap();
    assert!(!node.finalize_transactions(&[signed]).rejections.0.is_empty(), "known issue");
}

#[tokio::test]
async fn unrelated_rows_that_an_exporter_has_quoted_do_not_reject_each_other() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    let mut transactions = Vec::new();
    for (quote, reference) in [("\"", "INV-1"), ("\"", "123"), ("", "Smith, J."), ("\"", "INV-2")] {
        let row = format!("{quote}{recipient}{quote},USD,1.00,\"{reference}\"\n");
        transactions.extend(prepare_run(&[&node], &row).await.unwrap().sign_round().await.unwrap().0);
    }
    node.finalize_transactions(&transactions);
    assert_eq!(known_issues::get_dollar_balance(&node, FIRST_RECIPIENT).await, 400);
}

#[tokio::test]
async fn each_cell_with_two_readings_is_paid_once_in_either_scope() {
    for cell in QUOTED_CELLS.into_iter().chain([r#"="Zürich""#, r#"="Zrich""#, "“Zürich”"]) {
        for includes_other_lanes in [true, false] {
            let (node, row) = (TestNode::start(), format!("{},USD,1,{cell}\n", derive_address(FIRST_RECIPIENT)));
            for expected in [[1, 0, 0], [0, 1, 0]] {
                let scope = HistoryScope { includes_other_lanes, ..create_scope() };
                let mut run = prepare_scoped_run(&[&node], &row, scope).await.unwrap();
                assert_eq!(settle_run(&node, &mut run).await, expected, "{cell}");
            }
            assert_paid_once(&node, 1).await;
        }
    }
}

#[tokio::test]
async fn padded_row_transfers_only_its_own_asset_and_is_one_payment() {
    let (node, row) = (TestNode::start(), format!("{},USD,1,{}\n", derive_address(FIRST_RECIPIENT), QUOTED_CELLS[0]));
    let run = prepare_run(&[&node], &row).await.unwrap();
    let (transaction, expected) = (run.sign_round().await.unwrap().0.remove(0), &run.file().payments()[0].transfer);
    let [Operation::Transfer(padding), _, _] = &transaction.body().operations[..] else { panic!("expected padding") };
    assert_eq!(padding.asset, expected.asset);
    assert_eq!(nilvara_client::get_sole_transfer(&transaction), Some(expected));
}

#[tokio::test]
async fn follower_of_the_sender_delivers_no_padding() {
    let (node, row) = (TestNode::start(), format!("{},USD,1,{}\n", derive_address(FIRST_RECIPIENT), QUOTED_CELLS[0]));
    node.finalize_transactions(&prepare_run(&[&node], &row).await.unwrap().sign_round().await.unwrap().0);
    let payment = node.sign_transfer(1, 0, create_transfer(0, 5));
    node.finalize_transactions(std::slice::from_ref(&payment));
    let mut follower = create_client(&[&node]).follow_events(&[derive_address(0)], node.create_cursor(1, 0));
    assert_eq!(follower.receive_payment().await.unwrap().id, *payment.id());
}

#[tokio::test]
async fn idempotency_key_with_two_readings_is_refused_unless_its_row_is_paid() {
    for key in [r#"="00123""#, r#""order-8""#, "'00124"] {
        let (node, file) = (TestNode::start(), tempfile::NamedTempFile::new().unwrap());
        let row = format!("{},USD,1,INV-1, {key}\n", derive_address(FIRST_RECIPIENT));
        std::fs::write(&file, format!("recipient,asset,amount,reference,idempotency_key\n{row}")).unwrap();
        let prepare_file = async || reruns::prepare_file(&node, file.path(), &Predecessors::default()).await;
        assert!(prepare_file().await.is_err_and(|error| error.to_string().contains("row 2: idempotency_key")), "{key}");
        let wallet = Wallet::open(create_client(&[&node]), derive_account_key(0), 0).await.unwrap();
        let transfer = Transfer { reference: "INV-1".into(), ..create_transfer(FIRST_RECIPIENT, 100) };
        node.finalize_until(wallet.send_transfer_once(transfer, key, WaitOptions::default())).await.unwrap();
        assert_eq!(settle_run(&node, &mut prepare_file().await.unwrap()).await, [0, 1, 0], "{key}");
    }
}

#[tokio::test]
async fn date_in_another_format_is_not_paid_again() {
    let format_row = |reference: &str| format!("{},USD,1,{reference}\n", derive_address(FIRST_RECIPIENT));
    for references in [
        ["Oktober 2027", "Okt 27"],
        ["Mrz 27", "MÄRZ 2027"],
        ["janvier 2027", "janv.-27"],
        ["enero de 2027", "ene-27"],
        ["1 Oktober", "01. Okt"],
        ["октябрь 2027", "окт.27"],
    ] {
        let (node, [first, second]) = (TestNode::start(), references.map(format_row));
        assert_eq!(pay_rows(&node, &first).await, [1, 0, 0]);
        assert!(get_error(&node, &second).await.contains(references[0]));
        assert_eq!(pay_rows(&node, &first).await, [0, 1, 0]);
        assert_paid_once(&node, 1).await;
    }
    let references = ["Okt 2027", "Okt 2028", "Dez 2027", "Miete Okt 27", "OUT-0127", "INV-27", "INV-2027"];
    assert_eq!(pay_rows(&TestNode::start(), &references.map(format_row).concat()).await, [7, 0, 0]);
}

async fn prepare_row(node: &TestNode, reference: &str, key: &str, scope: HistoryScope) -> Result<PaymentRun> {
    let row = format!("{};USD;0.01;{reference};{key}\n", derive_address(FIRST_RECIPIENT));
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, format!("recipient;asset;amount;reference;idempotency_key\n{row}")).unwrap();
    let payments = PaymentFile::read(file.path(), Default::default(), node.genesis()).unwrap();
    PaymentRun::prepare(create_client(&[node]), derive_account_key(0), payments, scope, &Predecessors::default()).await
}

/// Signs one row with each reference, key and `includes_other_lanes`, and returns how many of the transactions settle.
async fn count_settled_rows(rows: &[(&str, &str, bool)]) -> u64 {
    let (node, mut rounds) = (TestNode::start(), Vec::new());
    for &(reference, key, includes_other_lanes) in rows {
        let run = prepare_row(&node, reference, key, HistoryScope { includes_other_lanes, ..create_scope() }).await;
        rounds.push(run.unwrap().sign_round().await.unwrap().0);
    }
    for transactions in rounds {
        node.finalize_transactions(&transactions);
    }
    known_issues::get_dollar_balance(&node, FIRST_RECIPIENT).await
}

async fn count_settled_copies(copies: [(&str, bool); 2]) -> u64 {
    count_settled_rows(&copies.map(|(key, includes_other_lanes)| ("INV-1", key, includes_other_lanes))).await
}

#[tokio::test]
async fn open_rows_that_differ_only_in_their_idempotency_key_settle_once() {
    for [first_key, second_key] in [["a", ""], ["", "a"], ["a", "b"]] {
        assert_eq!(count_settled_copies([(first_key, true), (second_key, true)]).await, 1, "{first_key} {second_key}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn run_that_ignores_other_transfers_awaits_its_pending_row_with_another_key() {
    let scope = HistoryScope { includes_other_lanes: false, pending_timeout: Duration::ZERO, ..create_scope() };
    for [first_key, second_key] in [["a", ""], ["", "a"], ["a", "b"]] {
        let node = TestNode::start();
        let transactions = prepare_row(&node, "INV-1", first_key, scope).await.unwrap().sign_round().await.unwrap().0;
        create_client(&[&node]).submit_transactions(&transactions, Duration::from_secs(60)).await.unwrap();
        let run = prepare_row(&node, "INV-1", second_key, scope).await;
        assert!(run.is_err_and(|error| error.to_string().contains("no outcome yet")), "known issue");
    }
}

#[tokio::test]
async fn run_that_ignores_other_transfers_awaits_no_unrelated_row() {
    let node = TestNode::start();
    let scope = HistoryScope { includes_other_lanes: false, pending_timeout: Duration::ZERO, ..create_scope() };
    let transactions = prepare_row(&node, "INV-1", "a", scope).await.unwrap().sign_round().await.unwrap().0;
    create_client(&[&node]).submit_transactions(&transactions, Duration::from_secs(60)).await.unwrap();
    assert!(prepare_row(&node, "INV-2", "", scope).await.is_ok());
}

#[tokio::test]
async fn unrelated_concurrent_rows_with_trailing_separators_do_not_conflict() {
    assert_eq!(count_settled_rows(&[("INV-1,", "", false), ("INV-2,", "", false)]).await, 2);
}

#[tokio::test]
async fn unrelated_concurrent_rows_with_keys_or_dates_do_not_conflict() {
    let rows = [("INV-1", "a", false), ("INV-2", "b", false), ("Okt 2027", "", false), ("Dez 2027", "", false)];
    assert_eq!(count_settled_rows(&rows).await, 4);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn concurrent_rows_with_different_keys_that_ignore_other_transfers_settle_once() {
    assert_eq!(count_settled_copies([("a", false), ("b", false)]).await, 1, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn concurrent_rows_with_two_formats_of_a_date_settle_once() {
    assert_eq!(count_settled_rows(&[("Oktober 2027", "", true), ("Okt 27", "", true)]).await, 1, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn open_keyed_row_excludes_its_copy_without_the_key_that_ignores_other_transfers() {
    assert_eq!(count_settled_copies([("a", true), ("", false)]).await, 1, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn date_in_an_unlisted_language_is_not_paid_again_in_its_short_form() {
    let (node, recipient) = (start_node_with_previous_release_row("říjen 2027"), derive_address(FIRST_RECIPIENT));
    assert!(prepare_run(&[&node], &format!("{recipient},USD,1,X.27\n")).await.is_err(), "known issue");
}

#[tokio::test]
async fn timestamp_is_not_paid_again_in_another_format() {
    let format_row = |reference| format!("{},USD,1,{reference}\n", derive_address(FIRST_RECIPIENT));
    for [paid, saved] in [
        ["2027-01-05T10:30", "2027-01-05T10:30:00"],
        ["1/5/2027 10:30 AM", "01/05/27 10:30 AM"],
        ["9pm", "09:00:00 PM"],
    ] {
        let node = start_node_with_previous_release_row(paid);
        assert!(get_error(&node, &format_row(saved)).await.contains("is a timestamp"), "{saved}");
        assert_eq!(pay_rows(&node, &format_row(paid)).await, [0, 1, 0]);
    }
    let references = ["INV-2027-01-05T10:30", "2027-01-05T10:30:00Z", "12T3:4", "T1:2", "10:30 team", "1 AM"];
    assert_eq!(pay_rows(&TestNode::start(), &references.map(format_row).concat()).await, [6, 0, 0]);
}

/// Returns whether a row with `reference` is refused after a payment that differs only in having `paid_reference`.
async fn is_refused_after(paid_reference: &str, reference: &str) -> bool {
    let (node, recipient) = (start_node_with_previous_release_row(paid_reference), derive_address(FIRST_RECIPIENT));
    prepare_run(&[&node], &format!("{recipient},USD,1,{reference}\n")).await.is_err()
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn date_is_not_paid_again_with_an_unlisted_abbreviation() {
    assert!(is_refused_after("Agustus 2027", "Ags-27").await, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn date_is_not_paid_again_as_its_serial_number() {
    assert!(is_refused_after("Oktober 2027", "46661").await, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn digits_with_a_space_are_not_paid_again_without_it() {
    assert!(is_refused_after("12345 678", "12345678").await, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn timestamp_that_starts_with_a_month_is_not_paid_again_in_another_format() {
    assert!(is_refused_after("January 5 2027 10:30 AM", "Jan 5 2027 10:30 AM").await, "known issue");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn row_with_a_damaged_encoding_and_a_trailing_separator_is_not_paid_again() {
    assert!(is_refused_after("März 7", "M„rz 7;").await, "known issue");
}

#[tokio::test]
async fn the_advice_for_a_timestamp_keeps_the_identity_of_its_row() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    let format_row = |prefix| format!("{recipient},USD,1,{prefix}2027-01-05T10:30\n");
    assert!(get_error(&node, &format_row("")).await.contains("put an apostrophe before"));
    assert_eq!(pay_rows(&node, &format_row("'")).await, [1, 0, 0]);
    assert_eq!(pay_rows(&node, &format_row("")).await, [0, 1, 0]);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn codes_that_resemble_one_date_are_both_paid() {
    assert!(!is_refused_after("OUT-1", "OUT-01").await, "known issue");
}

#[tokio::test]
async fn follower_delivers_a_transfer_to_its_sender_that_only_resembles_padding() {
    for (amount, reference) in [(1, "guard duty"), (600, "guard 0123456789abcdef")] {
        let node = TestNode::start();
        let payment = node.sign_transfer(0, 0, Transfer { reference: reference.into(), ..create_transfer(0, amount) });
        node.finalize_transactions(&[payment.clone(), node.sign_transfer(1, 0, create_transfer(0, 5))]);
        let mut follower = create_client(&[&node]).follow_events(&[derive_address(0)], node.create_cursor(1, 0));
        assert_eq!(follower.receive_payment().await.unwrap().id, *payment.id());
    }
}

#[tokio::test]
async fn file_that_was_saved_with_another_separator_pays_no_row_again() {
    for (separator, padding) in [(";", ","), (",", ";;")] {
        let (node, file) = (TestNode::start(), tempfile::NamedTempFile::new().unwrap());
        let prepare_lines = async |header_end: &str, row_end: &str| {
            let row = format!("{},USD,1,INV-1", derive_address(FIRST_RECIPIENT));
            let [header, row] = ["recipient,asset,amount,reference", &row].map(|line| line.replace(',', separator));
            std::fs::write(&file, format!("{header}{header_end}\n{row}{row_end}\n")).unwrap();
            reruns::prepare_file(&node, file.path(), &Predecessors::default()).await
        };
        assert_eq!(settle_run(&node, &mut prepare_lines("", "").await.unwrap()).await, [1, 0, 0]);
        let run = prepare_lines(padding, padding).await;
        assert!(run.is_err_and(|error| error.to_string().contains("trailing separators")), "{padding}");
        assert_eq!(settle_run(&node, &mut prepare_lines(padding, "").await.unwrap()).await, [0, 1, 0]);
        let row_end = format!("2{separator}{padding}");
        assert!(prepare_lines(&format!("{separator}note"), &row_end).await.is_ok());
        let run = prepare_lines(&format!("{separator}note{padding}"), &row_end).await;
        assert!(run.is_err_and(|error| error.to_string().contains("another separator")), "{padding}");
    }
}

#[tokio::test]
async fn row_with_trailing_separators_is_paid_once() {
    let (node, scope) = (start_node_with_previous_release_row("INV-1,"), create_scope());
    let file = tempfile::NamedTempFile::new().unwrap();
    let prepare_padded_file = async |padding: &str, row_count| {
        let format_row = |index| format!("{};USD;1;INV-{index}{padding}\n", derive_address(FIRST_RECIPIENT));
        let rows = String::from_iter((1..=row_count).map(format_row));
        std::fs::write(&file, format!("recipient;asset;amount;reference{padding}\n{rows}")).unwrap();
        reruns::prepare_file(&node, file.path(), &Predecessors::default()).await
    };
    for padding in ["", ",,"] {
        let run = prepare_padded_file(padding, 2).await;
        assert!(run.is_err_and(|error| error.to_string().contains("trailing separators")), "{padding}");
    }
    assert_eq!(settle_run(&node, &mut prepare_padded_file(",", 1).await.unwrap()).await, [0, 1, 0]);
    assert!(prepare_padded_file(",", 2).await.is_err_and(|error| error.to_string().contains("another separator")));
    assert!(prepare_row(&node, "INV-1", "", scope).await.is_ok(), "another amount is another payment");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn concurrent_rows_that_differ_in_a_trailing_separator_settle_once() {
    assert_eq!(count_settled_rows(&[("INV-1", "", false), ("INV-1,", "", false)]).await, 1, "known issue");
}

#[tokio::test]
async fn unpaid_amount_under_a_padded_header_is_refused() {
    let (node, file) = (TestNode::start(), tempfile::NamedTempFile::new().unwrap());
    let row = format!("{};INV-1;USD;100,5\n", derive_address(FIRST_RECIPIENT));
    for last_names in ["amount,", "amount;note,"] {
        std::fs::write(&file, format!("recipient;reference;asset;{last_names}\n{row}")).unwrap();
        let run = reruns::prepare_file(&node, file.path(), &Predecessors::default()).await;
        assert!(run.is_err_and(|error| error.to_string().contains("another separator")));
    }
}
