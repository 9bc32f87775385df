//! Ends the rejected rows of a pain.001 for good. The reader of `RJCT` reissues a row under another id, so no run may retry it.

use anyhow::{Result, bail};
use futures::StreamExt;
use nilvara_api::{PaymentState, PaymentStatus};
use nilvara_client::{PaymentOptions, Wallet};
use nilvara_types::{Action, Payment};

use crate::{PaymentFile, PaymentRow, RowResult, RowStatus};

impl PaymentFile {
    /// Cancels the id of each rejected row, which keeps its reason. A row that has settled first becomes unpaid, for the next
    /// look-up.
    pub(crate) async fn cancel_rejected_rows(&mut self, wallet: &Wallet, options: PaymentOptions) -> Result<()> {
        let (indexes, mut first_cause) = (self.list_indexes(RowStatus::Rejected), None);
        let payments = indexes.iter().map(|&index| Payment::new(self.rows[index].id, None, Action::Cancel));
        let mut results = wallet.send_payments(payments.collect(), options);
        while let Some((payment_index, result)) = results.next().await {
            let row = &mut self.rows[indexes[payment_index]];
            match result {
                Ok(outcome) if outcome.status == PaymentState::Cancelled => row.result.status = RowStatus::Cancelled,
                Ok(outcome) if outcome.status == PaymentState::Final => row.result = RowResult::default(),
                Ok(outcome) => drop(first_cause.get_or_insert(outcome.describe_state())),
                Err(error) => drop(first_cause.get_or_insert(error.cause.to_string())),
            }
        }
        if let Some(cause) = first_cause {
            bail!("cannot cancel {} rejected rows: {cause}", self.count_rows(RowStatus::Rejected));
        }
        Ok(())
    }
}

impl PaymentRow {
    /// Returns whether `status` shows that the row was queued, and has expired.
    pub(crate) fn record_expiry(&mut self, status: &PaymentStatus) -> bool {
        let has_expired = status.status == PaymentState::Expired
            && status.content_hash == Some(self.to_action(true).compute_content_hash());
        if has_expired {
            let result =
                RowResult::new(RowStatus::Rejected, status.transaction_id, status.position, status.risk.as_ref());
            self.result = RowResult { reason: status.reason, ..result };
        }
        has_expired
    }
}
