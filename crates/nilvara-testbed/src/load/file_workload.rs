//! A workload from a CSV file.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use nilvara_config::{TableRow, read_table};
use nilvara_types::{MAX_REFERENCE_BYTES, TransactionFormatError, Transfer};

use super::plan::{Delivery, Environment, Kind, Plan, Slot};

const COLUMNS: [&str; 7] = ["time_ms", "sender_index", "recipient_index", "asset", "amount", "reference", "kind"];

struct Row {
    number: usize,
    sender_offset: usize,
    transfer: Transfer,
    delivery: Delivery,
}

/// Returns the plans by ascending send time. Plain transactions of a sender use one lane, so they execute in that order.
pub(super) fn read_workload(path: &Path, environment: &Environment) -> Result<Vec<Plan>> {
    let mut rows = read_table(path, &COLUMNS, &[], |row| parse_row(row, environment))?;
    ensure!(!rows.is_empty(), "{}: the file has no transfer rows", path.display());
    rows.sort_by_key(|row| (row.delivery.send_time, row.delivery.kind == Kind::RetrySame));
    let mut planner = Planner::default();
    for row in rows {
        let number = row.number;
        planner.add_row(row, environment).with_context(|| format!("{}: row {number}", path.display()))?;
    }
    if let Some((stem, (number, _))) = planner.open_pairs.first_key_value() {
        bail!("{}: row {number}: the conflict pair {stem:?} has no second row", path.display());
    }
    Ok(planner.plans)
}

fn parse_row(row: &TableRow, environment: &Environment) -> Result<Row, String> {
    let find_offset = |column| -> Result<usize, String> {
        let index = row.parse_cell(column)?;
        environment.account_set.find_offset(index).ok_or_else(|| format!("{column} {index} is not a devnet account"))
    };
    let send_time = Duration::from_millis(row.parse_cell("time_ms")?);
    environment.options.check_send_time(send_time).map_err(|error| error.to_string())?;
    let (accounts, sender_offset) = (&environment.account_set, find_offset("sender_index")?);
    let (sender, recipient) =
        (&accounts.get_account(sender_offset), &accounts.get_account(find_offset("recipient_index")?));
    let code = row.get_text("asset");
    let transfer = Transfer {
        recipient: recipient.address,
        asset: environment
            .genesis
            .find_asset(code)
            .ok_or_else(|| format!("asset {code:?} is not in the genesis"))?
            .into(),
        amount: row.parse_cell("amount").map_err(|cause| cause + "; expected an integer in minor units")?,
        reference: row.get_text("reference").to_owned(),
    };
    if transfer.amount == 0 {
        return Err(TransactionFormatError::ZeroAmount.to_string());
    }
    if transfer.reference.len() > MAX_REFERENCE_BYTES {
        return Err(TransactionFormatError::ReferenceLength(transfer.reference.len()).to_string());
    }
    let kind = match row.get_text("kind").to_ascii_lowercase().as_str() {
        "normal" => Kind::Normal,
        "retry_same" => Kind::RetrySame,
        "conflict_pair" => Kind::ConflictPair,
        "overdraft" => Kind::Overdraft,
        other => return Err(format!("kind is {other:?}, expected normal, retry_same, conflict_pair or overdraft")),
    };
    let (sender_nodes, recipient_nodes) = (environment.get_node_group(sender), environment.get_node_group(recipient));
    let delivery = Delivery { kind, send_time, sender_nodes, recipient_nodes, chain_start_time: None };
    Ok(Row { number: row.number, sender_offset, transfer, delivery })
}

/// A map names a plan by its index in `plans`.
#[derive(Default)]
struct Planner {
    plans: Vec<Plan>,
    /// By sender offset: its latest plan.
    latest_plans: HashMap<usize, usize>,
    /// By sender offset.
    next_sequences: HashMap<usize, u64>,
    plans_by_reference: HashMap<String, usize>,
    /// By the reference without its suffix: the row number and the plan of a pair's first half.
    open_pairs: BTreeMap<String, (usize, usize)>,
}

impl Planner {
    fn add_row(&mut self, row: Row, environment: &Environment) -> Result<()> {
        let (reference, mut delivery) = (row.transfer.reference.clone(), row.delivery);
        if delivery.kind == Kind::RetrySame {
            let index = self.plans_by_reference.get(&reference);
            let original =
                &self.plans[*index.with_context(|| format!("no earlier row has the reference {reference:?}"))?];
            delivery.sender_nodes = original.delivery.sender_nodes.rotate_preference(1);
            self.plans.push(Plan { delivery, ..original.clone() });
            return Ok(());
        }

        if let Some(&index) = self.latest_plans.get(&row.sender_offset)
            && let latest = &mut self.plans[index]
            && [latest.delivery.kind, delivery.kind] == [Kind::Normal; 2]
            && latest.delivery.send_time == delivery.send_time
            && latest.transfers.len() < environment.options.transfers_per_transaction
        {
            latest.transfers.push(row.transfer);
            self.plans_by_reference.insert(reference, index);
            return Ok(());
        }
        let is_pair = delivery.kind == Kind::ConflictPair;
        let slot = if let Some(rival) = if is_pair { self.match_pair(&reference, row.number)? } else { None } {
            ensure!(rival.sender_offset == row.sender_offset, "the two rows of a conflict pair have different senders");
            delivery.sender_nodes = delivery.sender_nodes.get_opposite_group(environment.node_count);
            rival.slot
        } else {
            self.latest_plans.insert(row.sender_offset, self.plans.len());
            environment.needs_slot(delivery.kind).then(|| {
                let next_sequence = self.next_sequences.entry(row.sender_offset).or_default();
                Slot { lane_offset: 0, sequence: std::mem::replace(next_sequence, *next_sequence + 1) }
            })
        };
        self.plans_by_reference.insert(reference, self.plans.len());
        self.plans.push(Plan::new(row.sender_offset, slot, vec![row.transfer], delivery));
        Ok(())
    }

    /// Returns the first half of the pair, or registers the next plan as that half.
    fn match_pair(&mut self, reference: &str, row_number: usize) -> Result<Option<&Plan>> {
        let Some((stem, "0" | "1")) = reference.rsplit_once('.') else {
            bail!("reference is {reference:?}, but that of a conflict_pair must end in .0 or .1");
        };
        ensure!(!self.plans_by_reference.contains_key(reference), "an earlier row has the reference {reference:?}");
        if let Some((_, index)) = self.open_pairs.remove(stem) {
            return Ok(Some(&self.plans[index]));
        }
        self.open_pairs.insert(stem.to_owned(), (row_number, self.plans.len()));
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{LoadOptions, plan::tests::create_environment};

    fn plan_rows(rows: &[&str]) -> Result<Vec<Plan>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("{}\n{}", COLUMNS.join(","), rows.join("\n"))).unwrap();
        let options =
            LoadOptions { transfers_per_transaction: 2, is_plain: true, ..LoadOptions::new("", 1.0, Duration::ZERO) };
        read_workload(file.path(), &create_environment(options, 4))
    }

    #[test]
    fn rows_get_sequence_numbers_in_time_order() {
        let plans = plan_rows(&[
            "50,1,2,USD,5,a,retry_same",
            "0,1,2,USD,5,a,normal",
            "0,1,3,eur,6,b,normal",
            "10,1,2,USD,7,c.0,conflict_pair",
            "20,1,2,USD,8,d,overdraft",
            "30,1,3,USD,7,c.1,conflict_pair",
            "40,1,2,USD,9,e,normal",
        ])
        .unwrap();
        assert_eq!(plans.iter().map(|plan| plan.slot.unwrap().sequence).collect::<Vec<_>>(), [0, 1, 2, 1, 3, 0]);
        assert_eq!(plans[0].transfers.len(), 2);
        assert!(std::sync::Arc::ptr_eq(&plans[5].signed, &plans[0].signed));
        let get_node = |index: usize| plans[index].delivery.sender_nodes.list_candidates(4).next();
        assert!(get_node(0) != get_node(5) && get_node(1) != get_node(3));
    }

    #[test]
    fn invalid_rows_are_refused_with_their_number() {
        for (row, expected) in [
            ("0,1,600,USD,5,a,normal", "recipient_index 600 is not"),
            ("0,1,2,XXX,5,a,normal", "asset \"XXX\""),
            ("0,1,2,USD,0,a,normal", "amount is 0"),
            ("0,1,2,USD,5,a,other", "kind is"),
            ("0,1,2,USD,5,a,retry_same", "no earlier row"),
            ("0,1,2,USD,5,a.0,conflict_pair", "the conflict pair \"a\" has no second row"),
        ] {
            let error = format!("{:#}", plan_rows(&[row]).unwrap_err());
            assert!(error.contains(&format!("row 2: {expected}")), "{error}");
        }
    }
}
