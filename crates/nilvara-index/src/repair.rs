//! Recovers the entries of damaged tables, which on a node that prunes may exist nowhere else.
//!
//! A recovery adds entries, but claims nothing. A fetch verifies each account again, and the gaps are filled from the blocks.

use std::{
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering},
    thread,
    time::{Duration, Instant},
};

use foldhash::HashSet;

use crate::{
    IndexDatabase, IndexError, Result,
    account_copy::AccountCopy,
    handle::SharedState,
    keys::{AccountHash, Key},
    record::Record,
    table::{Table, TableInfo, TableWriter, get_table_path},
};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// An attempt reads each damaged table, so the interval is this minimum plus [`RETRY_FACTOR`] times the last one's duration.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_FACTOR: u32 = 1_000;

impl SharedState {
    /// Runs until `database` is closed. A disk may become readable again, and the operator may restore a file.
    pub fn recover_tables(&self, database: &IndexDatabase) {
        (self.options.initialize_thread)();
        let (mut retry_time, mut salvaged_numbers) = (Instant::now(), HashSet::default());
        while database.check_open().is_ok() {
            let start_time = Instant::now();
            if start_time < retry_time && !database.has_new_damage.load(Ordering::SeqCst) {
                thread::park_timeout(POLL_INTERVAL);
                continue;
            }
            let damaged_tables = database.read_coverage(|coverage| coverage.damaged_tables.clone());
            for &info in &damaged_tables {
                let last_legacy_height = self.ledger.get_last_legacy_height();
                if let Err(error) = database.recover_table(info, last_legacy_height, &mut salvaged_numbers) {
                    tracing::debug!(%error, "the recovery of a table of the payment index is postponed");
                }
            }
            database.read_coverage(|coverage| {
                let has_new_table = coverage.damaged_tables.iter().any(|info| !damaged_tables.contains(info));
                database.has_new_damage.store(has_new_table, Ordering::SeqCst);
            });
            retry_time = Instant::now() + MIN_RETRY_INTERVAL + start_time.elapsed() * RETRY_FACTOR;
        }
    }
}

impl IndexDatabase {
    /// Uses the damaged table `info` again if it is intact. Otherwise copies its intact entries, unless `salvaged_numbers` has it.
    pub(crate) fn recover_table(
        &self,
        info: TableInfo,
        last_legacy_height: Option<u64>,
        salvaged_numbers: &mut HashSet<u64>,
    ) -> Result<()> {
        if self.read_coverage(|coverage| coverage.is_replaced(&info)) {
            return Ok(());
        }
        let table = Table::open(&self.options.directory, info)?;
        let damaged_keys = table.scan_intact_pages(|_, _| Ok(self.check_open()?))?;
        if damaged_keys.is_empty() {
            tracing::info!("{} is intact again", get_table_path(&self.options.directory, info.number).display());
            return self.add_recovered_tables(info, vec![table.into()], true);
        }
        if !salvaged_numbers.contains(&info.number) {
            self.add_recovered_tables(info, self.salvage_table(&table, &damaged_keys, last_legacy_height)?, false)?;
            salvaged_numbers.insert(info.number);
        }
        Ok(())
    }

    /// A verified record must have all its entries. So the accounts within `damaged_keys` keep only the records that contain
    /// their transaction, and the other entries are derived from those.
    fn salvage_table(
        &self,
        table: &Table,
        damaged_keys: &[RangeInclusive<Key>],
        last_legacy_height: Option<u64>,
    ) -> Result<Vec<Arc<Table>>> {
        let is_damaged = |account: AccountHash| {
            let index = damaged_keys.partition_point(|keys| keys.end().prefix().account() < account);
            account != AccountHash::BLOCKS
                && damaged_keys.get(index).is_some_and(|keys| keys.start().prefix().account() <= account)
        };
        self.check_free_space(table.byte_count)?;
        let mut writer = TableWriter::create(Some(&self.options.directory), table.info.first_unfiltered_height)?;
        let mut copy = AccountCopy::new(self, last_legacy_height);
        let skipped_keys = table.scan_intact_pages(|key, value| {
            self.check_open()?;
            if !is_damaged(key.prefix().account()) {
                return writer.append_entry(key, value);
            }
            let stored = key.prefix().is_record().then(|| borsh::from_slice(value).ok()).flatten();
            let record = stored.and_then(|stored| Record::from_stored(key.location(), stored));
            record.map_or(Ok(()), |record| copy.add_record(&record))
        })?;
        if skipped_keys != damaged_keys {
            return Err(IndexError::Damaged("other pages are unreadable than at the previous scan".into()));
        }
        copy.write_tables()?;
        copy.tables.push(writer.finish_table()?);
        Ok(copy.tables)
    }
}
