//! Payments from pain.001, their status reports, and statements in camt.053.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use jiff::tz::TimeZone;
use nilvara_backoffice::{CamtStatement, CamtVersion, IsoNames, Statement};
use nilvara_types::{Asset, IssuedCurrency};

use super::*;

const DEBTOR_IBAN: &str = "DE89370400440532013000";
const CREDITOR_IBAN: &str = "CH9300762011623852957";

fn read_names(node: &TestNode, extra_rows: &str, currencies: &[String]) -> Result<IsoNames> {
    let (file, [debtor, creditor]) = (tempfile::NamedTempFile::new()?, [0, RECIPIENT].map(derive_address));
    let rows = format!("{DEBTOR_IBAN},{debtor}\nch93 0076 2011 6238 5295 7,{creditor}\nBANKUS33/007,{creditor}\n");
    std::fs::write(&file, format!("IBAN,address\n{rows}{extra_rows}"))?;
    IsoNames::read(Some(file.path()), currencies, node.genesis())
}

/// Each transfer is one dollar, with an `EndToEndId` and a remittance text.
fn format_document(date: &str, transfers: &[(&str, &str)]) -> String {
    let format_transfer = |(id, remittance): &(&str, &str)| {
        format!(
            "<CdtTrfTxInf><PmtId><EndToEndId>{id}</EndToEndId></PmtId><Amt><InstdAmt Ccy='USD'>1.00</InstdAmt></Amt>\
             <CdtrAcct><Id><IBAN>{CREDITOR_IBAN}</IBAN></Id></CdtrAcct><RmtInf><Ustrd>{remittance}</Ustrd></RmtInf></CdtTrfTxInf>"
        )
    };
    format!(
        "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:pain.001.001.03'><CstmrCdtTrfInitn><GrpHdr><MsgId>M</MsgId>\
         <NbOfTxs>{}</NbOfTxs></GrpHdr><PmtInf><PmtInfId>P</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt>{date}</ReqdExctnDt>\
         <DbtrAcct><Id><IBAN>{DEBTOR_IBAN}</IBAN></Id></DbtrAcct>{}</PmtInf></CstmrCdtTrfInitn></Document>",
        transfers.len(),
        String::from_iter(transfers.iter().map(format_transfer))
    )
}

async fn prepare_document(node: &TestNode, document: &str) -> Result<PaymentRun> {
    prepare_file(node, document, &FileOptions { iso_names: read_names(node, "", &[])?, ..FileOptions::default() }).await
}

async fn pay_document(node: &TestNode, document: &str) -> [usize; 3] {
    settle_run(node, &mut prepare_document(node, document).await.unwrap()).await
}

/// Returns the content of each element with the start tag `tag`.
pub fn list_texts<'a>(document: &'a str, tag: &str) -> Vec<&'a str> {
    let end_tag = format!("</{}>", tag.split(' ').next().unwrap());
    document.split(&format!("<{tag}>")).skip(1).map(|rest| rest.split_once(&end_tag).unwrap().0).collect()
}

fn format_report(run: &PaymentRun, is_dry_run: bool) -> String {
    let mut bytes = Vec::new();
    run.file().write_status_report(&mut bytes, is_dry_run).unwrap();
    String::from_utf8(bytes).unwrap()
}

pub async fn format_statement(node: &TestNode, account_index: u64, names: IsoNames) -> String {
    let (client, writer) = (create_client(&[node]), CamtStatement::new(CamtVersion::V02, TimeZone::UTC, names));
    let mut statement = Statement::read(&client, derive_address(account_index), 1..=u64::MAX, writer).await.unwrap();
    statement.read_period(&client, None, None).await.unwrap();
    let mut bytes = Vec::new();
    statement.write_document(&mut bytes).unwrap();
    String::from_utf8(bytes).unwrap()
}

#[tokio::test]
async fn end_to_end_id_is_the_idempotency_key() {
    let node = start_node();
    assert_eq!(pay_rows(&node, "@,USD,1.00,INV-1,order-1\n").await, [1, 0, 0]);
    let document = format_document("1970-01-01", &[("order-1", "INV-1"), ("0002", "März"), ("0003", "")]);
    assert_eq!(pay_document(&node, &document).await, [2, 1, 0]);
    assert_eq!(pay_document(&node, &document.replace(">M<", ">N<")).await, [0, 3, 0]);
    assert_refused(
        prepare_document(&node, &document.replace(">1.00", ">2.00")).await,
        "EndToEndId belongs to a different",
    );
    assert_refused(
        prepare_document(&node, &document.replace("0002", "0004")).await,
        "row 2: EndToEndId \"0004\": reference \"März\" was paid to this recipient without this EndToEndId",
    );
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 300);
}

#[tokio::test]
async fn recurring_payment_with_a_reused_id_is_not_reported_as_paid() {
    let (node, rent) = (start_node(), ("RENT", "Rent"));
    assert_eq!(pay_document(&node, &format_document("1970-01-01", &[rent])).await, [1, 0, 0]);
    node.advance_ledger_time(Duration::from_secs(40 * 86_400));
    node.finalize_mempool();
    for transfers in [&[rent][..], &[rent, ("A-1", "")]] {
        let document = format_document("1970-02-01", transfers);
        assert_refused(prepare_document(&node, &document).await, "row 1: EndToEndId \"RENT\": it was paid before");
    }
    assert_eq!(pay_document(&node, &format_document("1970-01-01", &[rent])).await, [0, 1, 0]);
}

#[tokio::test]
async fn ambiguous_transfers_refuse_the_file() {
    let (node, document) = (start_node(), format_document("1970-01-01", &[("A-1", "a"), ("A-2", "b")]));
    let creditor = &format!("<Id><IBAN>{CREDITOR_IBAN}</IBAN></Id>");
    let other_proxy = &format!("{creditor}<Prxy><Id>{}</Id></Prxy>", derive_address(1));
    for (old, new, expected) in [
        ("A-1", "NOTPROVIDED", "a placeholder cannot identify"),
        ("A-1", "not provided", "a placeholder cannot identify"),
        ("A-1", "Ä-1", "printable ASCII"),
        ("A-2", " A-1 ", "row 2: EndToEndId \"A-1\": row 1 has the same EndToEndId"),
        (CREDITOR_IBAN, "FR00", "CdtrAcct: \"FR00\" is neither a valid address nor listed in --accounts"),
        (creditor, "<Id><Othr><Id>007</Id></Othr></Id>", "\"007\" is neither"),
        (creditor, other_proxy, "its id and its proxy name different addresses"),
        (creditor, &format!("{creditor}<Ccy>EUR</Ccy>"), "nothing converts it"),
        (DEBTOR_IBAN, CREDITOR_IBAN, "but the paying account is"),
        ("USD", "XAU", "--currency XAU=XAU:ISSUER_ADDRESS"),
        (">1.00", ">1.005", "InstdAmt is 1.005, expected a multiple of 0.01 USD"),
        (">1.00", ">0", "InstdAmt is 0, expected"),
        (">a<", &format!(">{}<", "ä".repeat(71)), "has 142 bytes"),
    ] {
        assert_refused(prepare_document(&node, &document.replacen(old, new, 1)).await, expected);
    }
    let error = read_names(&node, &format!("{CREDITOR_IBAN},{}\n", derive_address(1)), &[]).unwrap_err();
    assert!(error.to_string().contains("another address"), "{error}");
    let agent =
        "<CdtrAgt><FinInstnId><BIC>BANKUS33</BIC></FinInstnId></CdtrAgt><CdtrAcct><Id><Othr><Id>007</Id></Othr></Id>";
    let document = document.replacen(&format!("<CdtrAcct>{creditor}"), agent, 1);
    assert_eq!(pay_document(&node, &document.replacen(creditor, "<Prxy><Id>@</Id></Prxy>", 1)).await, [2, 0, 0]);
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 200);
}

#[tokio::test]
async fn status_report_calls_only_final_payments_settled() {
    let (node, cancelled_id) = (start_node(), PaymentId::from_idempotency_key("A-2").unwrap());
    node.finalize_transactions(&[sign_action(&node, cancelled_id, Action::Cancel).await]);
    let document = format_document("1970-01-01", &[("A&amp;1", "a"), ("A-2", "b")]);
    let mut run = prepare_document(&node, &document).await.unwrap();
    assert_eq!(list_texts(&format_report(&run, true), "TxSts"), ["ACTC", "RJCT"]);
    let report = format_report(&run, false);
    assert_eq!([list_texts(&report, "TxSts"), list_texts(&report, "GrpSts")].concat(), ["PDNG", "RJCT", "PDNG"]);
    settle_run(&node, &mut run).await;
    let report = format_report(&run, false);
    assert_eq!([list_texts(&report, "TxSts"), list_texts(&report, "GrpSts")].concat(), ["ACSC", "RJCT", "PART"]);
    assert_eq!(list_texts(&report, "OrgnlEndToEndId"), ["A&amp;1", "A-2"]);
    assert_eq!(list_texts(&report, "Cd"), ["DS02"]);
}

#[tokio::test]
async fn issued_currency_appears_only_under_its_listed_code_and_adds_up_in_five_decimals() {
    let (node, asset) = (start_node(), Asset::from(IssuedCurrency::new("USD", derive_address(0)).unwrap()));
    let currencies = [format!("USD={}", node.genesis().get_currency(&asset).code)];
    let options = FileOptions { iso_names: read_names(&node, "", &currencies).unwrap(), ..FileOptions::default() };
    for (id, amount) in [("A-1", "1.000006"), ("A-2", "2.5"), ("A-3", "0.000006")] {
        let document =
            format_document("1970-01-01", &[(id, &format!("Order {id}"))]).replace(">1.00", &format!(">{amount}"));
        assert_eq!(settle_run(&node, &mut prepare_file(&node, &document, &options).await.unwrap()).await, [1, 0, 0]);
    }
    assert_eq!(pay_rows(&node, "@,USD,7.00,INV-1,order-1\n").await, [1, 0, 0]);
    let statement = format_statement(&node, RECIPIENT, IsoNames::default()).await;
    assert_eq!(list_texts(&statement, "Amt Ccy=\"USD\""), ["0.00", "7.00", "7.00"]);
    assert!(list_texts(&statement, "EndToEndId").is_empty());
    let statement = format_statement(&node, RECIPIENT, options.iso_names).await;
    assert_eq!(list_texts(&statement, "Amt Ccy=\"USD\""), ["0.00000", "3.50001", "1.00000", "2.50000", "0.00001"]);
    assert_eq!(list_texts(&statement, "AddtlNtryInf"), ["exact_amount=1.000006", "exact_amount=0.000006"]);
    assert_eq!(list_texts(&statement, "EndToEndId"), ["A-1", "A-2", "A-3"]);
    assert_eq!(list_texts(&statement, "IBAN"), [[CREDITOR_IBAN; 3], [DEBTOR_IBAN; 3]].concat());
}

#[tokio::test]
async fn accounts_of_other_branches_and_clearing_systems_are_distinct() {
    let (node, other_address) = (start_node(), derive_address(RECIPIENT + 1));
    let rows = format!(
        "0005/123,{0}\n0005/0001/123,{other_address}\nATBLZ/0005/123,{other_address}\n",
        derive_address(RECIPIENT)
    );
    let options = FileOptions { iso_names: read_names(&node, &rows, &[]).unwrap(), ..FileOptions::default() };
    let prepare_agents = async |agents: [(&str, &str); 2]| {
        let mut document = format_document("1970-01-01", &[("A-1", "a"), ("A-2", "b")]);
        for (system, branch) in agents {
            let creditor = format!(
                "<CdtrAgt><FinInstnId><ClrSysMmbId><ClrSysId><Cd>{system}</Cd></ClrSysId><MmbId>0005</MmbId></ClrSysMmbId>\
                 </FinInstnId>{branch}</CdtrAgt><CdtrAcct><Id><Othr><Id>123</Id></Othr>"
            );
            document = document.replacen(&format!("<CdtrAcct><Id><IBAN>{CREDITOR_IBAN}</IBAN>"), &creditor, 1);
        }
        prepare_file(&node, &document, &options).await
    };
    let (first, format_branch) = (("JPZGN", ""), |id| format!("<BrnchId><Id>{id}</Id></BrnchId>"));
    assert_refused(prepare_agents([first, ("JPZGN", &format_branch("0002"))]).await, "\"0005/0002/123\" is neither");
    assert_refused(prepare_agents([first, ("DEBLZ", "")]).await, "in the clearing systems JPZGN and DEBLZ");
    for second in [("JPZGN", &*format_branch("0001")), ("ATBLZ", "")] {
        let run = prepare_agents([first, second]).await.unwrap();
        let recipients = Vec::from_iter(run.file().rows().iter().map(|row| row.transfer.recipient));
        assert_eq!(recipients, [derive_address(RECIPIENT), other_address]);
    }
}

#[tokio::test]
async fn row_that_is_reported_as_rejected_is_never_retried() {
    let (node, document) = (start_node(), format_document("1970-01-01", &[("A-1", "")]));
    let mut run = prepare_document(&node, &document).await.unwrap();
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, OPENING_BALANCE))]);
    settle_run(&node, &mut run).await;
    let report = format_report(&run, false);
    assert_eq!([list_texts(&report, "TxSts"), list_texts(&report, "Cd")].concat(), ["RJCT", "AM04"]);
    node.finalize_transactions(&[node.sign_transfer(1, 0, create_transfer(0, 200))]);
    assert_eq!(pay_document(&node, &document.replace("A-1", "A-2")).await, [1, 0, 0]);
    assert_eq!(pay_document(&node, &document).await, [0, 0, 0]);
    assert_paid_once(&node, 1).await;
}

#[tokio::test]
async fn rejected_row_is_pending_until_its_id_is_cancelled() {
    let node = start_node();
    let options = FileOptions { iso_names: read_names(&node, "", &[]).unwrap(), ..FileOptions::default() };
    let file = read_file(&node, &format_document("1970-01-01", &[("A-1", "")]), &options).unwrap();
    let client = create_client(&[&node]);
    let mut run =
        PaymentRun::prepare(client, derive_account_key(0), file, create_options_with_timeout(3_000)).await.unwrap();
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, OPENING_BALANCE))]);
    node.set_submit_hook(|transaction| {
        (transaction.as_batch()?.payments[0].action == Action::Cancel).then_some(Ok(()))
    });
    assert!(node.finalize_until(run.settle_rows(|_| {})).await.is_err());
    assert_eq!(list_texts(&format_report(&run, false), "TxSts"), ["PDNG"]);
}

#[tokio::test]
async fn row_that_has_expired_in_the_queue_is_reported_as_rejected() {
    let (node, document) = (scheduling::start_node_in_2100(), format_document("2100-01-02", &[("A-1", "")]));
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, OPENING_BALANCE))]);
    let file_options = FileOptions { iso_names: read_names(&node, "", &[]).unwrap(), ..FileOptions::default() };
    for expected in [&["ACSP"][..], &["RJCT", "AM04"], &["RJCT", "DS02"]] {
        let file = read_file(&node, &document, &file_options).unwrap();
        let options = RunOptions { queue_duration: Some(scheduling::DAY), ..create_options() };
        let preparation = PaymentRun::prepare(create_client(&[&node]), derive_account_key(0), file, options);
        let mut run = node.finalize_until(preparation).await.unwrap();
        settle_run(&node, &mut run).await;
        let report = format_report(&run, false);
        assert_eq!([list_texts(&report, "TxSts"), list_texts(&report, "Cd")].concat(), expected);
        scheduling::advance_time(&node, 3 * scheduling::DAY);
    }
}

/// Returns the miner's entries by `AcctSvcrRef`, and the change of its booked balance, both in thousandths.
async fn read_rewards(node: &TestNode, heights: RangeInclusive<u64>) -> (BTreeMap<String, u64>, u64) {
    let (client, writer) =
        (create_client(&[node]), CamtStatement::new(CamtVersion::V02, TimeZone::UTC, IsoNames::default()));
    let mut statement = Statement::read(&client, node.genesis().founders[0].key, heights, writer).await.unwrap();
    statement.read_period(&client, None, None).await.unwrap();
    let mut bytes = Vec::new();
    statement.write_document(&mut bytes).unwrap();
    let text = str::from_utf8(&bytes).unwrap();
    let read_amount = |text| (list_texts(text, "Amt Ccy=\"NIL\"")[0].parse::<f64>().unwrap() * 1e3).round() as u64;
    let read_entry = |entry| (list_texts(entry, "AcctSvcrRef")[0].to_owned(), read_amount(entry));
    let balances = list_texts(text, "Bal");
    (
        list_texts(text, "Ntry").into_iter().map(read_entry).collect(),
        read_amount(balances[1]) - read_amount(balances[0]),
    )
}

#[tokio::test]
async fn overlapping_statements_of_whole_days_book_vote_rewards_once() {
    let node = start_node();
    // The days end at the heights 3 and 5, and one between them has no block.
    for (height, day_count) in [(3, 2), (5, 1), (7, 0)] {
        while node.finalize_mempool().block.height() < height {}
        node.advance_ledger_time(Duration::from_secs(day_count * 86_400));
    }
    let mut entries = BTreeMap::new();
    for (heights, expected_change) in [(1..=3, 3), (4..=5, 2), (1..=5, 5)] {
        let (own_entries, change) = read_rewards(&node, heights).await;
        assert_eq!((own_entries.values().sum(), change), (expected_change, expected_change));
        entries.extend(own_entries);
    }
    assert_eq!(entries, BTreeMap::from([("1-3-R".into(), 3), ("4-5-R".into(), 2)]));
    let (entries, change) = read_rewards(&node, 2..=7).await;
    assert_eq!((Vec::from_iter(entries.into_keys()).join(" "), change), ("2-3-R 4-5-R 6-7-R".into(), 6));
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn overlapping_statements_book_vote_rewards_once() {
    let node = start_node();
    node.finalize_mempool();
    let ((mut entries, _), (later_entries, total)) =
        (read_rewards(&node, 1..=1).await, read_rewards(&node, 1..=2).await);
    entries.extend(later_entries);
    assert!(entries.values().sum::<u64>() == total, "known issue: {entries:?} for rewards of {total}");
}
