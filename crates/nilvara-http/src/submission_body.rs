//! Decodes the transactions of a submission within a limit on their memory, which can be 55 times their encoded length.

use borsh::BorshDeserialize;
use nilvara_api::{Encoded, MAX_BATCH_LENGTH};
use nilvara_ledger::estimate_memory;
use nilvara_types::Transaction;
use serde::{
    Deserialize,
    de::value::{self, StringDeserializer},
};

use crate::{
    error::{HttpError, Result},
    extract::{RequestBody, check_batch_length},
    limits::Permit,
};

/// A [`nilvara_api::SubmitRequest`] whose transactions are not decoded yet.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EncodedRequest {
    transaction: Option<String>,
    transactions: Option<Vec<String>>,
}

/// Adds the memory of each transaction to `permit` before it decodes the next.
pub fn decode_submission(body: &RequestBody, permit: &Permit) -> Result<Vec<Transaction>> {
    let charge_memory = |transaction| permit.add_amount(estimate_memory(&transaction)).map(|()| transaction);
    if body.is_binary { decode_binary(&body.bytes, charge_memory) } else { decode_json(body, charge_memory) }
}

fn decode_json(
    body: &RequestBody,
    charge_memory: impl Fn(Transaction) -> Result<Transaction>,
) -> Result<Vec<Transaction>> {
    let decode_field = |text, path: &dyn std::fmt::Display| {
        let create_error = |error| HttpError::from_malformed(format!("invalid JSON body: {path}: {error}"));
        charge_memory(Encoded::deserialize(StringDeserializer::<value::Error>::new(text)).map_err(create_error)?.0)
    };
    match body.parse_json()? {
        EncodedRequest { transaction: Some(text), transactions: None } => Ok(vec![decode_field(text, &"transaction")?]),
        EncodedRequest { transaction: None, transactions: Some(texts) } => {
            check_batch_length(texts.len(), "transactions")?;
            let texts = texts.into_iter().enumerate();
            texts.map(|(index, text)| decode_field(text, &format_args!("transactions[{index}]"))).collect()
        }
        _ => Err(HttpError::from_malformed("expected exactly one of the fields transaction and transactions")),
    }
}

/// Stops after one transaction more than the limit.
fn decode_binary(
    mut bytes: &[u8],
    charge_memory: impl Fn(Transaction) -> Result<Transaction>,
) -> Result<Vec<Transaction>> {
    let mut transactions = Vec::new();
    while !bytes.is_empty() && transactions.len() <= MAX_BATCH_LENGTH {
        let index = transactions.len();
        let create_error = |error| HttpError::from_malformed(format!("transaction {index} is malformed: {error}"));
        transactions.push(charge_memory(Transaction::deserialize(&mut bytes).map_err(create_error)?)?);
    }
    check_batch_length(transactions.len(), "transactions")?;
    Ok(transactions)
}

#[cfg(test)]
mod tests {
    use nilvara_api::ErrorCode;
    use nilvara_types::{Operation, PublicKey, Signature, TransactionBody, encode};

    use super::*;
    use crate::limits::{CONNECTION, ClientTable, Limit};

    #[test]
    fn decoded_transactions_count_by_their_memory() {
        let body = TransactionBody::create_cancellation(PublicKey::default(), 0, 0, 0);
        let body = TransactionBody { operations: vec![Operation::Noop; 256], ..body };
        let encoding = encode(&Transaction::new(body, Signature::ZERO).unwrap());
        let connection = ClientTable::default().add_connection([127, 0, 0, 1].into());
        for (count, expected_error) in [(10, None), (100, Some(ErrorCode::Overloaded))] {
            let json = serde_json::json!({ "transactions": vec![hex::encode(&encoding); count] }).to_string();
            for (bytes, is_binary) in [(encoding.repeat(count), true), (json.into_bytes(), false)] {
                let limit = Limit::new(1 << 20, "bytes");
                let permit = CONNECTION.sync_scope(connection.clone(), || limit.acquire_permit(0)).unwrap();
                let result = decode_submission(&RequestBody::from_bytes(bytes, is_binary), &permit);
                assert_eq!(result.err().map(|error| error.0.code), expected_error);
            }
        }
    }
}
