//! Columns that are not read, but may decide when or whether a row is paid.

use nilvara_backoffice::ReferenceFormat;

use super::*;

fn format_file(column: &str, cell: &str) -> String {
    format!("recipient,asset,amount,reference,{column}\n@,USD,1.00,INV-1\n@,USD,1.00,INV-2,{cell}\n")
}

#[tokio::test]
async fn column_that_may_be_a_value_date_or_a_key_is_refused() {
    let (node, options) = (start_node(), FileOptions::default());
    for (columns, cells, expected) in [
        (
            "Value date (YYYY-MM-DD)|Execution date [ISO]|Value Dt|Valuta-Datum (JJJJ-MM-TT)|ReqdExctnDt|Date of payment",
            "2100-01-02|02/01/2100|73052|2 Jan 2100",
            "may be the value_date",
        ),
        (
            "Pay on|Not before|Valuta (ISO)|Scheduled for|Date d'exécution",
            "2100-01-02|2.1.00|20990102",
            "may be the value_date",
        ),
        (
            "Pay on|Execution",
            "15-Feb-99|15 Feb 2099|\"Feb 15, 2099\"|15. 2. 2099|Mon 16.02.2099",
            "may be the value_date",
        ),
        (
            "Value Dt|Zahlungstermin|Pay day|Execution time|Pay on",
            "990215|15.02.|15.02|15/02|Feb 15|February 15th|1802649600|46433.375|15 / 02 / 2099|15.II.2099",
            "may be the value_date",
        ),
        (
            "Idempotency key (optional)|IdempotencyId|Key|Key [unique]|EndToEndId",
            "order-1",
            "may be the idempotency_key",
        ),
    ] {
        for column in columns.split('|') {
            for cell in cells.split('|') {
                assert_refused(prepare_file(&node, &format_file(column, cell), &options).await, expected);
            }
            assert!(prepare_file(&node, &format_file(column, ""), &options).await.is_ok(), "{column}");
        }
    }
    for (column, cell) in [
        ("Invoice date", "2100-01-02"),
        ("Approval date", "2100-01-02"),
        ("Payment terms", "30 days"),
        ("Value", "12.50"),
        ("Bank key", "10020030"),
        ("status,payment_id", "pending,17"),
        ("Holiday pay", "1.50"),
        ("Pay period", "Jan 2027"),
        ("Year-to-date pay", "18400.00"),
        ("Consolidated pay", "1200.00"),
        ("Full-time pay", "52000"),
        ("Pay per day", "1200.00"),
        ("Payment terms", "2/10 net 30"),
        ("Overtime pay", "46000"),
        ("Payment terms (days)", "30"),
        ("Payment mandate", "M-4711"),
        ("Anzahl Tage", "12"),
        ("Percentage of payment", "12.5"),
        ("status,reason", "pending,damaged goods"),
    ] {
        assert!(prepare_file(&node, &format_file(column, cell), &options).await.is_ok(), "{column}");
    }
}

#[tokio::test]
async fn number_that_may_be_a_date_is_no_quantity() {
    let (node, options) = (start_node(), FileOptions::default());
    for cell in ["20990215.0", "73052.00", "73052.5", "0215", "02.15", "2.15"] {
        assert_refused(prepare_file(&node, &format_file("Value Dt", cell), &options).await, "may be the value_date");
    }
    let file = format_file("Pagamento date", "990215");
    assert_refused(prepare_file(&node, &file, &options).await, "may be the value_date");
}

#[tokio::test]
async fn column_that_only_contains_a_date_stem_is_ignored() {
    let (node, options) = (start_node(), FileOptions::default());
    for (column, cell) in [
        ("Pay per day", "1200"),
        ("Payment terms (days)", "2/10 net 30"),
        ("Payment metadata", "order 48213"),
        ("Payment stage", "2 of 3"),
        ("Pay percentage", "33.333"),
        ("Payments to date", "3"),
    ] {
        assert!(prepare_file(&node, &format_file(column, cell), &options).await.is_ok(), "{column}");
    }
}

#[tokio::test]
async fn future_date_under_an_unknown_name_is_refused_until_the_rows_are_paid() {
    let (node, options) = (start_node(), FileOptions::default());
    for (column, cell) in [
        ("振込日", "2100-01-02"),
        ("Date", "2 Jan 2100"),
        ("Maksupäivä", "2.1.2100"),
        ("Data de agendamento", "15/02/2100"),
        ("Dividend date", "2100-02-15"),
        ("Hold until", "2100-02-15"),
        ("Valid from", "2100-02-15"),
        ("Processing date", "20990215"),
        ("Periodic payment date", "2100-02-15"),
        ("Pay date (period)", "2100-02-15"),
        ("Due/Execution date", "2100-02-15"),
        ("Pay on due date", "2100-02-15"),
    ] {
        assert_refused(prepare_file(&node, &format_file(column, cell), &options).await, "may be the value_date");
    }
    assert!(prepare_file(&node, &format_file("振込日,value_date", "2100-01-02"), &options).await.is_ok());
    pay_rows(&node, "@,USD,1.00,INV-1,\n@,USD,1.00,INV-2,\n").await;
    let run = prepare_file(&node, &format_file("振込日", "2100-01-02"), &options).await.unwrap();
    assert_eq!(run.file().count_rows(RowStatus::AlreadyPaid), 2);
}

#[tokio::test]
async fn cell_that_is_no_future_value_date_is_ignored() {
    let node = start_node();
    for (column, cell) in [
        ("Pay period", "01/01/1960 - 31/01/1960"),
        ("Last payment date", "1960-01-31"),
        ("振込日", "1960/1/31"),
        ("Transfer tag", "104233"),
        ("Due date", "2100-01-02"),
        ("Fälligkeit", "02.01.2100"),
        ("Sort code", "30-12-28"),
        ("Customer", "20990215"),
        ("Téléphone", "06 12 24 56 78"),
        ("IP", "10.10.20.4"),
        ("PaymentDueDate", "2100-01-02"),
        ("Zahlungsziel", "02.01.2100"),
        ("Payment ID", "20991015"),
        ("Valid until", "2100-01-02"),
        ("Transfer time", "14:30"),
        ("Date of birth", "03/05/60"),
        ("Purpose", "Rent until 2100-01-02"),
    ] {
        assert!(prepare_file(&node, &format_file(column, cell), &FileOptions::default()).await.is_ok(), "{column}");
    }
}

#[tokio::test]
async fn scheduling_refuses_dates_in_an_unknown_column() {
    let (node, options) = (start_node(), RunOptions { queue_duration: Some(scheduling::DAY), ..create_options() });
    let prepare_schedule = async |column, cell| {
        let file = read_file(&node, &format_file(column, cell), &FileOptions::default())?;
        PaymentRun::prepare(create_client(&[&node]), derive_account_key(0), file, options).await
    };
    assert_refused(prepare_schedule("振込日", "2100/1/2").await, "no column value_date, but dates in");
    for cell in ["15-Feb-99", "73052"] {
        assert_refused(prepare_schedule("Due date", cell).await, "no column value_date, but dates in");
    }
    assert!(prepare_schedule("note", "none").await.is_ok());
    assert!(prepare_schedule("Invoice date,value_date", "2100-01-02").await.is_ok());
}

#[tokio::test]
async fn results_file_is_refused() {
    let node = start_node();
    let run = prepare_run(&node, "@,USD,1.00,INV-1,order-1\n").await.unwrap();
    let mut results = Vec::new();
    run.file().write_results(&mut results, node.genesis(), ReferenceFormat::Spreadsheet).unwrap();
    let results = String::from_utf8(results).unwrap();
    for content in [results.clone(), results.replace("reason", "a"), results.replace("payment_id", "a")] {
        assert_refused(prepare_file(&node, &content, &FileOptions::default()).await, "this is a results file");
    }
}
