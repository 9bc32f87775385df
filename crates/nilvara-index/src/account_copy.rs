//! Tables of transactions that no reader sees yet. Dropping them removes their files.

use std::sync::Arc;

use nilvara_types::OutcomeChain;

use crate::{
    IndexDatabase, Result, TableBuilder,
    database::{FLUSH_BYTES, Merge, select_similar_tables},
    record::Record,
    table::{Table, TableWriter},
};

/// A copy leaves its own size to the log, up to this limit.
const MAX_FREE_SPACE_MARGIN: u64 = 1 << 30;

pub(crate) fn append_batch(chain: &mut OutcomeChain, Record { location, transaction, rejections }: &Record) {
    chain.append_batch(location.height, location.transaction_index, transaction, rejections);
}

pub(crate) struct AccountCopy<'a> {
    database: &'a IndexDatabase,
    last_legacy_height: u64,
    pub builder: TableBuilder,
    pub tables: Vec<Arc<Table>>,
    pub chain: OutcomeChain,
    pub plain_count: u64,
}

impl<'a> AccountCopy<'a> {
    pub fn new(database: &'a IndexDatabase, last_legacy_height: Option<u64>) -> Self {
        Self {
            database,
            last_legacy_height: last_legacy_height.unwrap_or(u64::MAX),
            builder: database.create_builder(),
            tables: Vec::new(),
            chain: OutcomeChain::default(),
            plain_count: 0,
        }
    }

    /// A node that prunes for space never has much more than `storage.min_free_bytes`, so a copy may use what the index may.
    fn check_free_space(&self, byte_count: u64) -> std::io::Result<()> {
        let copied_bytes: u64 = self.tables.iter().map(|table| table.byte_count).sum();
        self.database.check_free_space(byte_count + copied_bytes.min(MAX_FREE_SPACE_MARGIN))
    }

    pub fn add_record(&mut self, record: &Record) -> Result<()> {
        self.database.check_open()?;
        match record.transaction.as_batch() {
            Some(_) => append_batch(&mut self.chain, record),
            None => self.plain_count += 1,
        }
        let is_legacy = record.location.height <= self.last_legacy_height;
        self.builder.add_transaction(record.location, record.get_result(), is_legacy, true);
        if self.builder.count_bytes() >= FLUSH_BYTES { self.write_tables() } else { Ok(()) }
    }

    /// Moves the entries of `builder` to a file.
    pub fn write_tables(&mut self) -> Result<()> {
        self.check_free_space(self.builder.count_bytes())?;
        self.tables.extend(self.builder.take_table(TableWriter::create(Some(&self.database.options.directory), 0)?)?);
        while let Some(merge) = select_similar_tables(self.tables.iter()).map(Merge::new) {
            self.check_free_space(merge.tables.iter().map(|table| table.byte_count).sum())?;
            self.tables.retain(|table| !merge.tables.iter().any(|input| Arc::ptr_eq(input, table)));
            self.tables.push(self.database.write_table(&merge)?);
        }
        Ok(())
    }
}
