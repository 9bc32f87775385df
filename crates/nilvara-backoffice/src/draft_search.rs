//! Repeats the search of `pay` for the signer of a draft, whose author chooses the ids and the waivers.

use anyhow::{Context, Result, bail, ensure};
use jiff::Timestamp;
use nilvara_client::Client;
use nilvara_types::PaymentLock;

use crate::{
    FileDraft, PaymentFile, PaymentRow, RowStatus, RunOptions, UncertainRows, compute_row_id, csv_file::KEY_COLUMN,
    find_draft_transfer, secondary_ids::Exclusion,
};

impl FileDraft {
    /// Fails if another payment may pay a row, or if a row lacks the secondary id that would exclude a later one. Uses
    /// `from_height` and `allows_repeated_references` of `options`.
    pub async fn check_references(&self, client: &Client, options: &RunOptions) -> Result<()> {
        let (sender, mut file) = (self.get_first_batch()?.sender, self.to_payment_file()?);
        let open_rows = file.look_up_ids(client, &sender, options, false).await?;
        let has_lock =
            self.list_payments().any(|payment| payment.secondary_id.and_then(PaymentLock::from_secondary_id).is_some());
        // The ids of an earlier release exclude other rows, but no transfer. That is tolerable only for 256 heights.
        let exclusion =
            if has_lock || self.get_first_batch()?.is_long_lived { Exclusion::BatchLocks } else { Exclusion::Ordinals };
        let reconciliation = file.look_up_references(client, &sender, options, exclusion, open_rows).await?;
        let mut errors = reconciliation.errors;
        for (row, payment) in file.rows.iter().zip(self.list_payments()) {
            let has_other_secondary_id = row.secondary_id.is_some_and(|id| match PaymentLock::from_secondary_id(id) {
                Some(lock) => payment.secondary_id.and_then(PaymentLock::from_secondary_id) != Some(lock),
                None => payment.secondary_id != Some(id),
            });
            let cause = match row.result.status {
                RowStatus::AlreadyPaid if row.reported_id != Some(row.id) => "another payment has paid it",
                RowStatus::Unpaid if has_other_secondary_id => {
                    "it lacks the secondary id that keeps another run from paying it too; prepare a new draft, or pass \
                     --allow-repeated-references if this one was prepared with that"
                }
                _ => continue,
            };
            errors.0.entry(row.number).or_insert(cause.into());
        }
        ensure!(errors.0.is_empty(), errors);
        if let Some(cause) = reconciliation.uncertainty {
            bail!(UncertainRows(format!("{cause}; try again")));
        }
        Ok(())
    }

    fn to_payment_file(&self) -> Result<PaymentFile> {
        let mut file = PaymentFile::default();
        for (number, payment) in (1..).zip(self.list_payments()) {
            let (transfer, not_before_ms) =
                find_draft_transfer(payment).context("a payment of the draft is no transfer")?;
            let key_id = Some(payment.id).filter(|&id| id != compute_row_id(transfer));
            let value_time =
                not_before_ms.and_then(|time_ms| Timestamp::from_millisecond(time_ms.try_into().ok()?).ok());
            let row = PaymentRow { value_time, ..PaymentRow::new(number, KEY_COLUMN, key_id, transfer.clone()) };
            file.add_row(row).map_err(anyhow::Error::msg)?;
        }
        Ok(file)
    }
}
