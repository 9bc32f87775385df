//! A payment that has settled before a row's value date is not that row. Reporting it as paid would hide a recurring payment.

use std::collections::hash_map::Entry;

use anyhow::{Context, Result, bail, ensure};
use foldhash::HashMap;
use nilvara_api::ErrorCode;
use nilvara_client::{Client, NodeClient, RequestError};

use crate::{PaymentFile, PaymentRow, RowErrors, RowStatus, UncertainRows};

/// Compares heights with times, for the look-ups that lack a block's time.
#[derive(Default)]
struct BlockTimes {
    /// By time, the last height before it. `None` if no node stores that.
    last_heights: HashMap<u64, Option<u64>>,
    /// By height.
    timestamps_ms: HashMap<u64, Option<u64>>,
}

impl BlockTimes {
    /// Returns `None` if the nodes store neither the block at `height` nor those around `time_ms`.
    async fn is_before(&mut self, client: &Client, height: u64, time_ms: u64) -> Result<Option<bool>, RequestError> {
        if let Entry::Vacant(entry) = self.last_heights.entry(time_ms) {
            entry.insert(accept_missing_history(client.find_height(time_ms).await)?.map(|view| view.height));
        }
        if let Some(last_height) = self.last_heights[&time_ms] {
            return Ok(Some(height <= last_height));
        }
        if let Entry::Vacant(entry) = self.timestamps_ms.entry(height) {
            let result = client.call_with_retries(|node: NodeClient| async move { node.get_block(height).await }).await;
            entry.insert(accept_missing_history(result)?.map(|block| block.timestamp_ms));
        }
        Ok(self.timestamps_ms[&height].map(|timestamp_ms| timestamp_ms < time_ms))
    }
}

fn accept_missing_history<T>(result: Result<T, RequestError>) -> Result<Option<T>, RequestError> {
    match result {
        Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) && !error.is_retryable() => Ok(None),
        result => result.map(Some),
    }
}

impl PaymentFile {
    /// Fails if an `already_paid` row has settled before its value date, or if no node can tell and it is not below `from_height`.
    pub(crate) async fn check_value_dates(&self, client: &Client, from_height: Option<u64>) -> Result<()> {
        let (mut errors, mut block_times) = (RowErrors::default(), BlockTimes::default());
        for row in self.list_rows(RowStatus::AlreadyPaid).filter(|row| row.value_time.is_some()) {
            let (height, time_ms) = (row.result.height.unwrap_or_default(), row.get_value_time_ms());
            let is_early = match row.settlement_time_ms {
                Some(settlement_time_ms) => settlement_time_ms < time_ms,
                None => match block_times
                    .is_before(client, height, time_ms)
                    .await
                    .context("cannot read the time of a block")?
                {
                    Some(is_early) => is_early,
                    None if from_height.is_some_and(|from_height| height < from_height) => false,
                    None => bail!(UncertainRows(format!(
                        "no node stores block {height}, so none can tell whether row {} was paid before its date; add one that \
                         does, or remove the row",
                        row.number
                    ))),
                },
            };
            if is_early {
                errors.0.insert(row.number, self.describe_early_payment(row));
            }
        }
        ensure!(errors.0.is_empty(), self.label_errors(errors));
        Ok(())
    }

    fn describe_early_payment(&self, row: &PaymentRow) -> String {
        let date_name = if self.initiation.is_some() { "ReqdExctnDt" } else { "value date" };
        let identity_name = if row.has_key { row.key_name } else { "reference" };
        format!(
            "it was paid before this row's {date_name} of {}; use a new {identity_name} only for another payment, and otherwise \
             remove the row, or restore its date and --time-zone",
            row.value_time.unwrap_or_default()
        )
    }
}
