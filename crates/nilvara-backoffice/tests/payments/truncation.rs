//! Files that end inside their last reference.

use super::*;

/// Returns a row with the reference `INV-123`, and its copy that ends after `INV-12`.
fn format_copies() -> [String; 2] {
    ["INV-123\n", "INV-12"].map(|end| format!("{},USD,1.00,{end}", derive_address(FIRST_RECIPIENT)))
}

#[tokio::test]
async fn file_that_is_truncated_inside_its_last_reference_does_not_pay_the_row_twice() {
    let [complete, truncated] = format_copies();
    for (first, second) in [(&truncated, &complete), (&complete, &truncated)] {
        let node = TestNode::start();
        let mut concurrent_run = prepare_run(&[&node], second).await.unwrap();
        assert_eq!(pay_rows(&node, first).await, [1, 0, 0]);
        assert!(get_error(&node, second).await.contains("may be truncated"));
        let result = node.finalize_until(concurrent_run.settle_payments(WaitOptions::default(), |_, _| {})).await;
        assert!(result.unwrap_err().to_string().contains("may be truncated"));
        assert_eq!(pay_rows(&node, first).await, [0, 1, 0]);
        assert_paid_once(&node, 1).await;
        assert_eq!(pay_rows(&node, &format!("{complete}{truncated}")).await, [1, 1, 0]);
    }
}

#[tokio::test]
async fn reference_before_a_line_break_is_complete() {
    let [longer, shorter] = format_copies();
    let [longer, shorter] = [longer.trim_end(), &format!("{shorter}\n")];
    for files in [[shorter, longer], [longer, shorter]] {
        let node = TestNode::start();
        for rows in files {
            assert_eq!(pay_rows(&node, rows).await, [1, 0, 0]);
        }
    }
}

#[tokio::test]
async fn successor_recognizes_a_truncated_row_of_its_predecessor() {
    let (node, [complete, truncated]) = (TestNode::start(), format_copies());
    node.finalize_transactions(&prepare_run(&[&node], &truncated).await.unwrap().sign_round().await.unwrap().0);
    for old_node in [&node, &TestNode::start()] {
        let (read_history, successor) = replace_network(&node, old_node).await;
        let predecessors = Predecessors { histories: vec![read_history()], allows_missing_history: false };
        let run = prepare_successor_run(&[&successor], &complete, create_scope(), &predecessors).await;
        assert!(run.is_err_and(|error| error.to_string().contains("may be truncated")));
    }
}

#[tokio::test]
async fn truncated_reference_is_recognized_in_an_equivalent_spelling() {
    for references in [
        ["0012", "123\n"],
        ["00", "123\n"],
        ["00123\n", "12"],
        ["inv-12", "INV-123\n"],
        ["Zürich 1", "Zu\u{308}rich 12\n"],
        ["Zu", "Zürich\n"],
        ["ΛΟΓΑΡΙΑΣ", "λογαριασμος\n"],
    ] {
        let node = TestNode::start();
        let [first, second] = references.map(|end| format!("{},USD,1.00,{end}", derive_address(FIRST_RECIPIENT)));
        assert_eq!(pay_rows(&node, &first).await, [1, 0, 0]);
        assert!(get_error(&node, &second).await.contains("may be truncated"), "{references:?}");
    }
}

#[tokio::test]
async fn last_asset_that_starts_the_name_of_another_currency_needs_a_line_break() {
    let (node, file) = (TestNode::start(), tempfile::NamedTempFile::new().unwrap());
    let prepare_assets = async |assets: &[(u8, &str)]| {
        let rows = assets.iter().map(|(index, asset)| format!("\n{},INV-{index},1.00,{asset}", derive_address(1)));
        std::fs::write(&file, format!("recipient,reference,amount,asset{}", String::from_iter(rows))).unwrap();
        reruns::prepare_file(&node, file.path(), &Predecessors::default()).await
    };
    let is_refused = |run: Result<PaymentRun>| run.is_err_and(|error| error.to_string().contains("may be truncated"));
    let issued = format!("USD:{}", derive_address(0));
    assert!(is_refused(prepare_assets(&[(2, "USD")]).await), "the row may be a truncated first issue");
    assert!(is_refused(prepare_assets(&[(1, &issued), (2, "USD")]).await));
    assert_eq!(settle_run(&node, &mut prepare_assets(&[(1, &issued)]).await.unwrap()).await, [1, 0, 0]);
    assert!(is_refused(prepare_assets(&[(2, "USD")]).await));
    assert!(prepare_assets(&[(2, "\"USD\"")]).await.is_ok());
    assert_eq!(settle_run(&node, &mut prepare_assets(&[(2, "USD\n")]).await.unwrap()).await, [1, 0, 0]);
    assert!(prepare_assets(&[(2, "USD")]).await.is_ok(), "a paid row sends nothing");
}

#[tokio::test]
async fn truncated_row_is_recognized_without_the_other_rows_of_its_file_and_at_the_same_width() {
    for [previous, truncated, complete] in [["INV-9", "INV-1", "INV-10"], ["0999", "0123", "1234"]] {
        let (node, start) = (TestNode::start(), format!("{},USD,1.00", derive_address(FIRST_RECIPIENT)));
        assert_eq!(pay_rows(&node, &format!("{start},{previous}\n{start},{truncated}")).await, [2, 0, 0]);
        assert!(get_error(&node, &format!("{start},{complete}\n")).await.contains("may be truncated"));
    }
}

#[tokio::test]
async fn last_amount_that_can_end_inside_a_thousands_group_needs_a_line_break() {
    let (node, file) = (TestNode::start(), tempfile::NamedTempFile::new().unwrap());
    let prepare_amounts = async |amounts: &[&str]| {
        let format_row = |(index, amount)| format!("\n{};INV-{index};USD;{amount}", derive_address(FIRST_RECIPIENT));
        let rows = String::from_iter(amounts.iter().enumerate().map(format_row));
        std::fs::write(&file, format!("recipient;reference;asset;amount{rows}")).unwrap();
        reruns::prepare_file(&node, file.path(), &Predecessors::default()).await
    };
    for amounts in [&["12.50"][..], &["1,25"], &["$1,25"], &["7,00", "12.50"], &["7", "12.50"]] {
        let run = prepare_amounts(amounts).await;
        assert!(run.is_err_and(|error| error.to_string().contains("may be truncated")), "{amounts:?}");
    }
    for amounts in [&["0.50"][..], &["1000.00"], &["1,000.00"], &["12.50 USD"], &["7.00", "7", "12.50"]] {
        assert!(prepare_amounts(amounts).await.is_ok(), "{amounts:?}");
    }
    assert_eq!(settle_run(&node, &mut prepare_amounts(&["12.50\n"]).await.unwrap()).await, [1, 0, 0]);
    assert!(prepare_amounts(&["12.50"]).await.is_ok(), "a paid row sends nothing");
}
