//! Recognizes one payment in a complete file and in a copy that was truncated inside that row's reference.
//!
//! A truncated file looks like one without a last line break, so it is paid. The transaction of its last row then offers
//! [`UNTERMINATED_ROW_FEE`] above the minimum fee, which tells later runs that the reference may continue.

use anyhow::{Result, bail};
use nilvara_api::{is_number, unquote_reference};
use nilvara_types::{Amount, Asset, Genesis, Transfer};
use unicode_normalization::UnicodeNormalization;

use crate::{PaymentFile, payment_matching::RowErrors, sent_history::SettledTransaction};

/// In minor units of the native asset.
pub(crate) const UNTERMINATED_ROW_FEE: Amount = 1;

/// Returns whether the last transfer of a transaction with `fee` is a row whose reference may be truncated.
pub(crate) fn has_unterminated_row(genesis: &Genesis, fee: Amount, transfer_count: usize) -> bool {
    fee.checked_sub(genesis.operation_fee.saturating_mul(transfer_count as u64)) == Some(UNTERMINATED_ROW_FEE)
}

fn is_truncated_copy(copy: &Transfer, original: &Transfer) -> bool {
    (copy.recipient, &copy.asset, copy.amount) == (original.recipient, &original.asset, original.amount)
        && (original.reference.starts_with(&copy.reference)
            || is_normalized_prefix(&copy.reference, &original.reference))
}

/// A truncation can separate a letter from its accent, make a sigma final, or leave only leading zeros.
fn is_normalized_prefix(prefix: &str, reference: &str) -> bool {
    let [prefix, reference] =
        [prefix, reference].map(|text| String::from_iter(unquote_reference(text).nfd()).replace('ς', "σ"));
    reference.starts_with(&prefix) || (prefix == "0" && !reference.is_empty() && is_number(&reference))
}

impl PaymentFile {
    /// Refuses an unpaid last row that ends in a bare currency code. Any sender can issue a currency whose name starts
    /// with that code. A truncated issuer is no valid address.
    pub(crate) fn check_last_asset(&self, genesis: &Genesis) -> Result<()> {
        if let Some(row) = self.payments.last()
            && row.has_unterminated_asset
            && matches!(row.transfer.asset, Asset::Genesis(_))
            && !row.result.status.is_settled()
        {
            let (row_number, code) = (row.row_number, &genesis.get_currency(&row.transfer.asset).code);
            bail!(
                "row {row_number}: the file ends in the asset {code} without a line break, so it may be truncated from \
                 {code}:ISSUER; if it is complete, add a line break"
            );
        }
        Ok(())
    }

    /// Reports the unpaid rows that `transaction` may have paid with a shorter or a longer reference. A transfer that is
    /// itself a row of the file is no copy of another.
    pub(crate) fn check_truncation(
        &self,
        transaction: &SettledTransaction,
        is_unterminated: bool,
        errors: &mut RowErrors,
    ) {
        let mut pairs = Vec::new();
        if let Some(paid) = transaction.transfers.last().filter(|paid| is_unterminated && !paid.reference.is_empty()) {
            let rows = self.payments.iter().filter(|row| is_truncated_copy(paid, &row.transfer));
            pairs.extend(rows.map(|row| (row, paid, "its file", "list both in the file")));
        }
        if let Some(row) = self.payments.last().filter(|row| row.is_unterminated) {
            let transfers = transaction.transfers.iter().filter(|paid| is_truncated_copy(&row.transfer, paid));
            pairs.extend(transfers.map(|paid| (row, paid, "this file", "end the file with a line break")));
        }
        for (row, paid, file_name, remedy) in pairs {
            if !row.result.status.is_settled() && !self.contains_payment(paid) {
                let cause = format!(
                    "reference {:?} was paid to this recipient with this amount in transaction {}, and {file_name} ends \
                     inside a reference without a line break, so it may be truncated; if they are two payments, \
                     {remedy}, and if they are one, remove the row",
                    paid.reference, transaction.id
                );
                errors.insert(row.row_number, cause);
            }
        }
    }
}
