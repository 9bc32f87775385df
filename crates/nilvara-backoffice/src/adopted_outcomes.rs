//! The file `outcomes.csv`, from which recipients credit the payments that only a successor has executed.

use anyhow::Result;
use nilvara_api::{Reason, Status, list_legs};
use nilvara_types::{ExecutedBlock, Genesis};

use crate::{ReferenceFormat, payment_results::create_csv_writer};

const COLUMNS: [&str; 10] =
    ["id", "height", "index", "status", "reason", "sender", "recipient", "asset", "amount", "reference"];

/// Returns one row for each transfer or exchange leg in `blocks`, and one for each transaction that has none.
pub fn format_outcomes(genesis: &Genesis, blocks: &[ExecutedBlock]) -> Result<Vec<u8>> {
    let mut writer = create_csv_writer(Vec::new(), ReferenceFormat::Spreadsheet)?;
    writer.write_record(COLUMNS)?;
    for ExecutedBlock { block, payload, rejections } in blocks {
        for (index, transaction) in (0..).zip(payload.iter()) {
            let (rejection, body) = (rejections.find_reason(index), transaction.body());
            let (status, reason) = (Status::from_rejection(rejection), rejection.map(Reason::from));
            let mut write_row = |cells: [&str; 5]| {
                writer.serialize((transaction.id().to_string(), block.height(), index, status, reason, cells))
            };
            if list_legs(body).next().is_none() {
                write_row([&body.sender.to_string(), "", "", "", ""])?;
            }
            for leg in list_legs(body) {
                let currency = genesis.get_currency(leg.asset);
                write_row([
                    &leg.sender.to_string(),
                    &leg.recipient.to_string(),
                    &currency.code,
                    &currency.format_amount(leg.amount),
                    &ReferenceFormat::Spreadsheet.format_reference(leg.reference),
                ])?;
            }
        }
    }
    Ok(writer.into_inner()?)
}

#[cfg(test)]
mod tests {
    use nilvara_http::test_node::*;
    use nilvara_types::{Operation, TransactionBody, Transfer};

    use super::*;

    #[tokio::test]
    async fn each_transfer_has_a_row_with_its_recipient_amount_and_reference() {
        let node = TestNode::start();
        let create_operation = |index, amount, reference: &str| {
            Operation::Transfer(Transfer { reference: reference.into(), ..create_transfer(index, amount) })
        };
        let sign_operations = |sequence, operations| {
            let template = node.sign_transfer(0, sequence, create_transfer(1, 1));
            let body = TransactionBody { operations, fee: 1_000, ..template.body().clone() };
            body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()
        };
        let transactions = [
            sign_operations(0, vec![create_operation(1, 150, "Zürich;=1"), create_operation(2, 7, "=1,\n2")]),
            sign_operations(1, vec![create_operation(1, OPENING_BALANCE, "")]),
            sign_operations(2, vec![Operation::Noop]),
        ];
        let bytes = format_outcomes(node.genesis(), &[node.finalize_transactions(&transactions)]).unwrap();
        let [paid, rejected, noop] = transactions.map(|transaction| *transaction.id());
        let [sender, first, second] = [0, 1, 2].map(derive_address);
        let balance = node.genesis().get_currency(&USD.into()).format_amount(OPENING_BALANCE);
        let expected = format!(
            "id,height,index,status,reason,sender,recipient,asset,amount,reference\n\
             {paid},1,0,final,,{sender},{first},USD,1.50,Zürich;=1\n\
             {paid},1,0,final,,{sender},{second},USD,0.07,\"'=1,\n2\"\n\
             {rejected},1,1,rejected,insufficient_funds,{sender},{first},USD,{balance},\n\
             {noop},1,2,final,,{sender},,,,\n"
        );
        let parse_rows = |text: &str| {
            let reader = csv::ReaderBuilder::new().has_headers(false).from_reader(text.as_bytes());
            Vec::from_iter(reader.into_records().map(Result::unwrap))
        };
        let text = String::from_utf8(bytes).unwrap();
        assert_eq!(parse_rows(&text), parse_rows(&expected));
        assert!(text.starts_with('\u{feff}') && text.contains(",1.50,\"Zürich;=1\"\n"), "{text}");
    }
}
