//! Compares the rows of a file with the ledger, by id and then by reference.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use foldhash::{HashMap, HashSet};
use nilvara_api::{
    PaymentList, PaymentState, PaymentStatus, Reason, ReferenceMatch, ReferenceQuery, UnstableTransfer,
    list_truncations, unquote_reference,
};
use nilvara_client::{Client, RequestError};
use nilvara_config::MAX_REPORTED_ERROR_COUNT;
use nilvara_spreadsheet::may_rewrite;
use nilvara_types::{Amount, Asset, PaymentId, PublicKey, TransactionId, Transfer};

use crate::{
    PaymentFile, PaymentRow, RowResult, RowStatus, RunOptions, compute_row_id,
    secondary_ids::{Exclusion, SecondaryIds},
};

/// By recipient, asset and amount.
type UnstableTransfers = HashMap<(PublicKey, Asset, Amount), Vec<UnstableTransfer>>;

/// The rows that cannot be paid safely, with the cause of each, by row number.
#[derive(Debug, Default)]
pub struct RowErrors(pub(crate) BTreeMap<usize, String>);

impl std::fmt::Display for RowErrors {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} of the rows cannot be paid:", self.0.len())?;
        let mut lines = self.0.iter().take(MAX_REPORTED_ERROR_COUNT);
        lines.try_for_each(|(row_number, cause)| write!(formatter, "\nrow {row_number}: {cause}"))
    }
}

impl std::error::Error for RowErrors {}

/// What the ledger says about the unpaid rows, besides the results that it has given them.
pub(crate) struct Reconciliation {
    /// No row that is still unpaid had settled or was queued at this height, under any id.
    pub checked_height: u64,
    /// The final height of the look-up by reference.
    pub reference_height: u64,
    pub ledger_time_ms: u64,
    pub errors: RowErrors,
    /// Why the answer may lack a payment of an unpaid row.
    pub uncertainty: Option<String>,
    /// The lanes in which an earlier release has cancelled a transaction of the sender.
    pub cancelled_lanes: BTreeSet<u16>,
}

/// Names `--from-height` only if no node has the history, because it lets earlier rows pay again.
fn describe_lookup_error(error: RequestError) -> anyhow::Error {
    let is_history_lost = matches!(error, RequestError::IncompleteIndex { reason: Reason::HistoryUnavailable, .. });
    let advice = if is_history_lost { " without --from-height" } else { "" };
    anyhow::Error::new(error).context(format!("cannot look up the account's earlier payments{advice}"))
}

/// The unpaid rows that a look-up by id has not decided.
pub(crate) struct OpenRows {
    /// The index of each row that needs a look-up by reference, and the status of its id.
    rows: Vec<(usize, PaymentStatus)>,
    /// The transactions that have settled the keys of rows.
    keyed_transaction_ids: HashSet<TransactionId>,
    /// Without its `results`.
    payments: PaymentList,
    /// A row whose instruction can no longer settle. It can be queued again only once the ledger has rejected that.
    pub voided_row_number: Option<usize>,
}

/// The transfers with the recipient, asset and reference of some rows.
struct Matches {
    all: Vec<ReferenceMatch>,
    /// Those with an id that no row has.
    foreign: Vec<ReferenceMatch>,
    /// Likewise, for the references that become the rows' one in ASCII.
    lossy: Vec<ReferenceMatch>,
}

impl OpenRows {
    pub fn needs_references(&self) -> bool {
        !self.rows.is_empty()
    }

    pub fn get_withheld_reason(&self) -> Option<Reason> {
        self.payments.withheld_reason
    }
}

impl PaymentFile {
    /// Gives a result to each unpaid row whose id has settled, is queued or is cancelled. If `ends_expired_rows`, a row that has
    /// expired in the queue is rejected.
    pub(crate) async fn look_up_ids(
        &mut self,
        client: &Client,
        sender: &PublicKey,
        options: &RunOptions,
        ends_expired_rows: bool,
    ) -> Result<OpenRows> {
        let indexes = self.list_indexes(RowStatus::Unpaid);
        let ids = Vec::from_iter(indexes.iter().map(|&index| self.rows[index].id));
        let mut payments =
            client.look_up_payments(sender, &ids, options.from_height).await.map_err(describe_lookup_error)?;
        let mut rows = Vec::from_iter(indexes.into_iter().zip(std::mem::take(&mut payments.results)));
        let voided_row =
            rows.iter().find(|(_, status)| status.status == PaymentState::Queued && status.reason.is_some());
        let voided_row_number = voided_row.map(|(index, _)| self.rows[*index].number);
        rows.retain(|(index, status)| {
            let row = &mut self.rows[*index];
            let is_identified_by_key = options.allows_repeated_references && row.has_key;
            // Another id may have paid a keyless row before its own was cancelled.
            if status.status == PaymentState::Cancelled && !row.has_key {
                return true;
            }
            if ends_expired_rows && row.record_expiry(status) {
                return false;
            }
            !row.record_status(status)
                && (!is_identified_by_key || matches!(status.status, PaymentState::Final | PaymentState::Queued))
        });
        let paid_rows = self.list_rows(RowStatus::AlreadyPaid).map(|row| (row, row.result.transaction_id));
        let respelled_rows = rows.iter().filter(|(_, status)| status.status == PaymentState::Final);
        let respelled_rows = respelled_rows.map(|(index, status)| (&self.rows[*index], status.transaction_id));
        let keyed_rows = paid_rows.chain(respelled_rows).filter(|(row, _)| row.has_key);
        let keyed_transaction_ids = keyed_rows.filter_map(|(_, transaction_id)| transaction_id).collect();
        Ok(OpenRows { rows, keyed_transaction_ids, payments, voided_row_number })
    }

    /// Gives a result to each open row that has settled under another id, or with its reference in another spelling.
    pub(crate) async fn look_up_references(
        &mut self,
        client: &Client,
        sender: &PublicKey,
        options: &RunOptions,
        exclusion: Exclusion,
        OpenRows { rows: open_rows, keyed_transaction_ids, payments, .. }: OpenRows,
    ) -> Result<Reconciliation> {
        let (queries, query_indexes) = self.list_queries(client, open_rows.iter().map(|(index, _)| *index));
        // An instruction that is no longer listed has settled at a height that the next look-up covers.
        let queued = self.read_queued_transfers(client, sender, open_rows.iter().map(|(index, _)| *index)).await?;
        let references =
            client.look_up_references(sender, &queries, options.from_height).await.map_err(describe_lookup_error)?;
        let (checked_height, withheld_reason) = (
            payments.checked_height.min(references.checked_height).min(queued.heights.0),
            payments.withheld_reason.or(references.withheld_reason),
        );
        let from_height = options.from_height.unwrap_or_default();
        ensure!(
            from_height <= checked_height + 1,
            "from_height is {from_height}, expected at most {}",
            checked_height + 1
        );
        let mut reconciliation = Reconciliation {
            checked_height,
            reference_height: references.checked_height.min(queued.heights.0),
            ledger_time_ms: payments.ledger_time_ms,
            errors: RowErrors::default(),
            uncertainty: withheld_reason.map(|reason| format!("finality is withheld ({reason})")).or_else(|| {
                (references.checked_height < queued.heights.1)
                    .then(|| format!("the nodes have not indexed height {}", queued.heights.1))
            }),
            cancelled_lanes: references.cancelled_lanes.into_iter().collect(),
        };
        let unstable_transfers = self.group_unstable_transfers(client, references.unstable_transfers)?;
        let exclusion = if payments.has_locks() { exclusion } else { Exclusion::Ordinals };
        let (mut secondary_ids, mut settled_ids) = (SecondaryIds::new(exclusion, &self.rows), HashSet::default());
        let mut results = Vec::with_capacity(queries.len());
        let is_foreign = |transfer: &ReferenceMatch| !self.contains_transfer(transfer, &keyed_transaction_ids);
        for (all, mut lossy) in references.results.into_iter().zip(references.lossy_results) {
            let settled = all.iter().filter(|transfer| transfer.position.is_some());
            settled_ids.extend(settled.filter_map(|transfer| transfer.payment_id));
            secondary_ids.add_matches(&all);
            lossy.retain(is_foreign);
            results.push(Matches {
                foreign: all.iter().filter(|transfer| is_foreign(transfer)).cloned().collect(),
                all,
                lossy,
            });
        }
        for (index, status) in open_rows {
            let row = &mut self.rows[index];
            let Matches { all, foreign, lossy } = &results[query_indexes[&row.keyless_id].1];
            let result = if status.status == PaymentState::Final {
                row.record_respelled_payment(&status, all, from_height > 1)
            } else if status.status == PaymentState::Queued {
                Err("its id is queued with other content or another date; restore the row, or cancel that payment and use a new key".into())
            } else if let Err(cause) = queued.check_row(row) {
                Err(cause)
            } else if foreign.is_empty() && row.defect.is_none() {
                row.check_lossy_matches(lossy).and_then(|()| row.check_unstable_transfers(&unstable_transfers))
            } else {
                row.record_other_transfers(foreign)
            };
            let may_be_paid = result.is_ok() && !foreign.is_empty();
            if status.status == PaymentState::Cancelled && !may_be_paid {
                row.record_status(&status);
            } else if let Err(cause) = result {
                reconciliation.errors.0.insert(row.number, cause);
            } else if let Some(ReferenceMatch { transaction_id, .. }) = foreign.first()
                && row.result.status == RowStatus::Unpaid
            {
                let cause =
                    format!("transaction {transaction_id}, which may pay row {}, has no outcome yet", row.number);
                reconciliation.uncertainty = Some(cause);
            }
            (row.secondary_id, row.is_deferred) = (None, false);
            // The row may have settled since `status` was read, and must then not take a second secondary id.
            if row.result.status == RowStatus::Unpaid && !settled_ids.contains(&row.id) {
                secondary_ids.assign_id(row);
            }
        }
        Ok(reconciliation)
    }

    /// Returns the queries for the rows at `indexes`, and by keyless id the indexes of the first such row and of its query. A node
    /// repeats the matches for each query, so each reference is sent once.
    fn list_queries(
        &self,
        client: &Client,
        indexes: impl Iterator<Item = usize>,
    ) -> (Vec<ReferenceQuery>, HashMap<PaymentId, (usize, usize)>) {
        let (mut queries, mut query_indexes, mut amounts) = (Vec::new(), HashMap::default(), HashSet::default());
        // No transfer has this reference, so the query finds only those with its amount, and the cancelled lanes.
        let reference = PaymentId(rand::random()).to_string();
        let create_amount_query =
            |row: &PaymentRow| ReferenceQuery { reference: reference.clone(), ..row.to_query(client) };
        for index in indexes {
            let row = &self.rows[index];
            let (first_index, _) = *query_indexes.entry(row.keyless_id).or_insert((index, queries.len()));
            if first_index == index {
                queries.push(row.to_query(client));
            } else if amounts.insert((row.keyless_id, row.transfer.amount)) {
                queries.push(create_amount_query(row));
            }
        }
        if queries.is_empty() {
            queries.push(ReferenceQuery { amount: None, ..create_amount_query(&self.rows[0]) });
        }
        (queries, query_indexes)
    }

    /// Yields the unpaid rows that would be queued with a secondary id, although another row has the same content. No look-up shows
    /// the secondary id of an instruction, so concurrent runs could not tell which ones such rows have used.
    pub(crate) fn list_ambiguous_rows(&self) -> impl Iterator<Item = &PaymentRow> {
        let get_content = |row: &PaymentRow| (row.keyless_id, row.transfer.amount);
        let is_queued = |row: &&PaymentRow| row.queue_deadline_ms.is_some() && row.secondary_id.is_some();
        let list_queued_rows = || self.list_rows(RowStatus::Unpaid).filter(is_queued);
        let mut row_counts = HashMap::from_iter(list_queued_rows().map(|row| (get_content(row), 0)));
        for row in &self.rows {
            row_counts.entry(get_content(row)).and_modify(|row_count| *row_count += 1);
        }
        list_queued_rows().filter(move |row| row_counts[&get_content(row)] > 1)
    }

    /// Omits the transfers whose reference a row still has.
    fn group_unstable_transfers(&self, client: &Client, transfers: Vec<UnstableTransfer>) -> Result<UnstableTransfers> {
        let rows = self.rows.iter().filter(|_| !transfers.is_empty());
        let known_ids = HashSet::from_iter(rows.map(|row| (row.keyless_id, row.transfer.amount)));
        let (mut grouped_ids, mut groups) = (HashSet::default(), UnstableTransfers::default());
        for unstable in transfers {
            let UnstableTransfer { recipient, amount, is_truncated, .. } = unstable;
            let (asset, reference) = (client.genesis().parse_asset(&unstable.asset)?, unstable.reference.clone());
            let transfer = Transfer { recipient, asset, amount, reference };
            let content = (compute_row_id(&transfer), amount);
            if !known_ids.contains(&content) && grouped_ids.insert((content, is_truncated)) {
                groups.entry((recipient, transfer.asset, amount)).or_default().push(unstable);
            }
        }
        Ok(groups)
    }

    /// Returns whether `transfer` has the id of a row. An earlier release's keyed payment has a transaction of its own.
    fn contains_transfer(&self, transfer: &ReferenceMatch, keyed_transaction_ids: &HashSet<TransactionId>) -> bool {
        match transfer.payment_id {
            Some(id) => self.indexes.contains_key(&id),
            None => keyed_transaction_ids.contains(&transfer.transaction_id),
        }
    }
}

impl PaymentRow {
    fn to_query(&self, client: &Client) -> ReferenceQuery {
        let asset = client.genesis().get_currency(&self.transfer.asset).code.clone();
        let Transfer { recipient, amount, ref reference, .. } = self.transfer;
        ReferenceQuery { recipient, asset, reference: reference.clone(), amount: Some(amount) }
    }

    /// Returns whether `status` decides the row.
    pub(crate) fn record_status(&mut self, status: &PaymentStatus) -> bool {
        let has_action = |is_queued| status.content_hash == Some(self.to_action(is_queued).compute_content_hash());
        let row_status = match status.status {
            PaymentState::Final if has_action(false) || has_action(true) => RowStatus::AlreadyPaid,
            PaymentState::Queued if status.reason.is_none() && has_action(true) => RowStatus::Queued,
            PaymentState::Cancelled => RowStatus::Cancelled,
            PaymentState::Rejected | PaymentState::Expired if status.is_closed => RowStatus::Cancelled,
            _ => return false,
        };
        self.result = RowResult::new(row_status, status.transaction_id, status.position, status.risk.as_ref());
        self.settlement_time_ms = status.timestamp_ms;
        true
    }

    /// The row's id has settled with other content, which may differ only in the spelling of the reference.
    fn record_respelled_payment(
        &mut self,
        status: &PaymentStatus,
        matches: &[ReferenceMatch],
        has_from_height: bool,
    ) -> Result<(), String> {
        let is_row = |transfer: &ReferenceMatch| {
            Some(transfer.transaction_id) == status.transaction_id
                && transfer.payment_id.is_none_or(|id| id == self.id)
                && transfer.amount == self.transfer.amount
        };
        if matches.is_empty() && !self.has_key && !has_from_height {
            let source = status.transaction_id.map(|id| format!(", in transaction {id}")).unwrap_or_default();
            return Err(format!("its id belongs to a different payment{source}; give the row an idempotency_key"));
        }
        if matches.is_empty() && !self.has_key {
            return Err(
                "this row was paid below from_height, with another amount or spelling; restore or remove it".into()
            );
        }
        if !matches.iter().any(is_row) {
            return Err(self.describe_reuse(status.transaction_id));
        }
        self.result =
            RowResult::new(RowStatus::AlreadyPaid, status.transaction_id, status.position, status.risk.as_ref());
        self.settlement_time_ms = status.timestamp_ms;
        Ok(())
    }

    /// `matches` have the row's recipient, asset and reference, and ids that no row has.
    fn record_other_transfers(&mut self, matches: &[ReferenceMatch]) -> Result<(), String> {
        let settled = matches.iter().filter(|transfer| transfer.position.is_some());
        let Some(first) = settled.clone().next() else { return Ok(()) };
        if self.has_key {
            return Err(format!(
                "reference {:?} was paid to this recipient without this {}, in transaction {}; if that is \
                 this row, restore or clear its key, and otherwise pass --allow-repeated-references",
                self.transfer.reference, self.key_name, first.transaction_id
            ));
        }
        let mut equal_transfers = settled.filter(|transfer| transfer.amount == self.transfer.amount);
        // If any has settled after the value date, the last one has.
        let transfer = if self.value_time.is_some() { equal_transfers.next_back() } else { equal_transfers.next() };
        let transfer = transfer.ok_or_else(|| self.describe_reuse(Some(first.transaction_id)))?;
        (self.reported_id, self.settlement_time_ms) = (transfer.payment_id, transfer.timestamp_ms);
        self.result = RowResult::new(RowStatus::AlreadyPaid, Some(transfer.transaction_id), transfer.position, None);
        Ok(())
    }

    /// Refuses a row that may be a copy of one of `matches` in another text encoding. It may as well be another payment.
    fn check_lossy_matches(&self, matches: &[ReferenceMatch]) -> Result<(), String> {
        let Some(transfer) = matches.iter().find(|transfer| transfer.amount == self.transfer.amount) else {
            return Ok(());
        };
        Err(format!(
            "reference {:?} may have lost non-ASCII characters, since transaction {} pays this recipient and amount with \
             them; restore the reference, or give the row an idempotency_key and pass --allow-repeated-references",
            self.transfer.reference, transfer.transaction_id
        ))
    }

    /// Refuses a row that may be a spreadsheet's copy, or the complete form, of one that an earlier release has paid.
    fn check_unstable_transfers(&self, transfers: &UnstableTransfers) -> Result<(), String> {
        let Transfer { recipient, asset, amount, reference } = &self.transfer;
        let mut candidates = transfers.get(&(*recipient, asset.clone(), *amount)).into_iter().flatten();
        let may_be_row = |UnstableTransfer { reference: original, is_truncated, .. }: &&UnstableTransfer| {
            if *is_truncated {
                list_truncations(reference).any(|prefix| unquote_reference(prefix) == unquote_reference(original))
            } else {
                may_rewrite(original, reference)
            }
        };
        let Some(UnstableTransfer { reference: original, transaction_id, is_truncated, .. }) =
            candidates.find(may_be_row)
        else {
            return Ok(());
        };
        let (relation, remedy) = if *is_truncated {
            ("complete the truncated", "remove the row")
        } else {
            ("be a rewritten", "restore the reference")
        };
        Err(format!(
            "reference {reference:?} may {relation} {original:?}, with which an earlier release has paid this recipient and \
             amount in transaction {transaction_id}; {remedy}, or give the row an idempotency_key and pass \
             --allow-repeated-references"
        ))
    }

    /// Describes the transaction that has the row's identity and other content.
    pub(crate) fn describe_reuse(&self, transaction_id: Option<TransactionId>) -> String {
        let source = transaction_id.map(|id| format!(", in transaction {id}")).unwrap_or_default();
        if self.has_key {
            format!("its {} belongs to a different payment{source}; restore the row, or use a new key", self.key_name)
        } else {
            format!(
                "reference {:?} was paid to this recipient with another amount{source}; restore the row, or use a new \
                 reference for an additional payment",
                self.transfer.reference
            )
        }
    }
}
