//! Converts the unpaid rows of a file into a draft, and compares a draft with them.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, stream};
use nilvara_api::{Account, MAX_BATCH_LENGTH, PaymentState};
use nilvara_client::{AccountKey, Client, PaymentOptions, WaitOptions, Wallet};
use nilvara_types::{
    Action, Asset, Batch, MAX_OPERATIONS, Payment, PaymentId, PaymentLock, PublicKey, Retention, list_conflicting_ids,
};

use crate::{FileDraft, PaymentFile, PaymentRow, RowErrors, RowStatus};

/// Blocks create about 4,000 retention records per second. A longer backlog would only delay everyone's payments to new accounts.
const MAX_PENDING_CHUNK_COUNT: usize = 4;

impl PaymentFile {
    /// Yields each id that a long-lived draft of the unpaid rows must retain, once.
    pub(crate) fn list_unpaid_ids(&self) -> impl Iterator<Item = PaymentId> {
        let mut secondary_ids = HashSet::default();
        self.list_rows(RowStatus::Unpaid).flat_map(move |row| {
            let ids = row.secondary_id.into_iter().flat_map(list_conflicting_ids);
            std::iter::once(row.id).chain(Vec::from_iter(ids.filter(|&id| secondary_ids.insert(id))))
        })
    }

    /// Returns the unpaid rows of each batch of a draft. Rows with one lock share a batch, or they would reject each other.
    pub(crate) fn pack_draft_rows(&self) -> Result<Vec<Vec<&PaymentRow>>> {
        let (mut groups, mut group_indexes) = (Vec::<Vec<_>>::new(), HashMap::default());
        for row in self.list_rows(RowStatus::Unpaid) {
            let lock = row.secondary_id.and_then(PaymentLock::from_secondary_id);
            let index = lock.map_or(groups.len(), |lock| *group_indexes.entry(lock.name).or_insert(groups.len()));
            groups.resize_with(groups.len().max(index + 1), Vec::new);
            groups[index].push(row);
        }
        let cause = format!(
            "{MAX_OPERATIONS} earlier unpaid rows have its recipient, asset and reference, so a draft cannot keep another run \
             from paying it too; move it to a later draft, or pass --allow-repeated-references"
        );
        let excess_rows = groups.iter().flat_map(|rows| rows.iter().skip(MAX_OPERATIONS));
        let errors = RowErrors(excess_rows.map(|row| (row.number, cause.clone())).collect());
        ensure!(errors.0.is_empty(), self.label_errors(errors));
        let mut batches = Vec::<Vec<_>>::new();
        for rows in groups {
            match batches.last_mut().filter(|batch| batch.len() + rows.len() <= MAX_OPERATIONS) {
                Some(batch) => batch.extend(rows),
                None => batches.push(rows),
            }
        }
        Ok(batches)
    }

    /// Makes the ledger remember the ids of each unpaid row of `sender` for `validity`, at the cost of `payer`. The timeout
    /// applies to each chunk, because a large file takes minutes.
    pub(crate) async fn retain_ids(
        &self,
        client: &Client,
        sender: PublicKey,
        payer: AccountKey,
        validity: Duration,
        wait: WaitOptions,
        mut report_progress: impl FnMut(usize),
    ) -> Result<()> {
        let duration_seconds = validity.as_millis().div_ceil(1_000).try_into().unwrap_or(u32::MAX);
        let payments = Vec::from_iter(self.list_unpaid_ids().map(|id| {
            let retention = Retention { account: sender, id, duration_seconds };
            Payment::new(PaymentId(rand::random()), None, Action::Retain(retention))
        }));
        payments[0].action.check_format()?;
        let (account, currency) =
            (client.get_account(&payer.address()).await?, client.genesis().get_currency(&Asset::NATIVE));
        let unit_count = payments[0].action.count_fee_units() * payments.len() as u64;
        let fee = account.operation_fee.unwrap_or(client.genesis().operation_fee).saturating_mul(unit_count);
        let balance = account.balances.get(&currency.code).copied().unwrap_or_default();
        ensure!(
            fee <= balance,
            "insufficient funds: retaining {} ids costs {} {}, but the retention payer has {}",
            payments.len(),
            currency.format_amount(fee),
            currency.code,
            currency.format_amount(balance)
        );
        let options =
            PaymentOptions { from_height: Some(account.height + 1), ..WaitOptions { max_risk: None, ..wait }.into() };
        let (wallet, row_count) = (Wallet::new(client.clone(), payer), self.count_rows(RowStatus::Unpaid));
        let chunks = stream::iter(payments.chunks(MAX_BATCH_LENGTH));
        let results = chunks.map(|chunk| wallet.send_payments(chunk.to_vec(), options));
        let mut results = results.flatten_unordered(MAX_PENDING_CHUNK_COUNT).enumerate();
        while let Some((index, (_, result))) = results.next().await {
            match result {
                Ok(outcome) if outcome.status == PaymentState::Final => {
                    report_progress((index + 1) * row_count / payments.len())
                }
                Ok(outcome) => bail!("the retention of an id is {}", outcome.describe_state()),
                Err(error) => bail!("the retention of an id has failed: {}", error.cause),
            }
        }
        Ok(())
    }

    /// No unpaid row had settled at `checked_height`. Only with `has_acceptance_deadlines`, which needs block version 5, does
    /// `deadline_ms` limit the scheduled rows.
    pub(crate) fn to_draft(
        &self,
        client: &Client,
        sender: &Account,
        checked_height: u64,
        deadline_ms: u64,
        is_long_lived: bool,
        has_acceptance_deadlines: bool,
    ) -> Result<FileDraft> {
        let policy = &sender.signing_policy;
        let operation_fee = sender.operation_fee.unwrap_or(client.genesis().operation_fee);
        let batches = self.pack_draft_rows()?.into_iter().map(|rows| {
            let payments = rows.iter().map(|row| Payment {
                deadline_ms: row.queue_deadline_ms.or(Some(deadline_ms)),
                acceptance_deadline_ms: row.queue_deadline_ms.min(has_acceptance_deadlines.then_some(deadline_ms)),
                ..row.to_payment()
            });
            let (sender, nonce, payments) = (sender.address, rand::random(), payments.collect());
            let batch = Batch {
                sender,
                fee_payer: None,
                checked_height,
                fee: 0,
                nonce,
                is_atomic: false,
                is_long_lived,
                payments,
            };
            Batch {
                fee: batch.compute_max_fee(operation_fee, client.max_fee_factor(), policy.threshold.into()),
                ..batch
            }
        });
        Ok(FileDraft::new(client.genesis().clone(), policy.clone(), batches))
    }

    /// Fails unless `draft` pays exactly the unpaid rows. The ledger skips its other payments, whose ids have an outcome.
    pub(crate) fn check_draft(&self, draft: &FileDraft) -> Result<()> {
        let (mut errors, mut ids) = (RowErrors::default(), HashSet::default());
        for payment in draft.list_payments() {
            let Some(row) = self.indexes.get(&payment.id).map(|&index| &self.rows[index]) else {
                bail!("the draft has payment {}, which is no row of the file", payment.id)
            };
            let is_queued = row.queue_deadline_ms.is_some() || matches!(payment.action, Action::Queue(_));
            if payment.action != row.to_action(is_queued) {
                errors.0.insert(row.number, "the draft has other content or another date for it".into());
            } else if row.reported_id != Some(row.id) {
                let cause =
                    "another payment has paid it; prepare a new draft, and destroy this one, which can pay it again";
                errors.0.insert(row.number, cause.into());
            }
            ids.insert(payment.id);
        }
        let missing_rows = self.list_rows(RowStatus::Unpaid).filter(|row| !ids.contains(&row.id));
        errors.0.extend(missing_rows.map(|row| (row.number, "the draft lacks it; prepare a new draft".into())));
        ensure!(errors.0.is_empty(), self.label_errors(errors));
        Ok(())
    }
}
