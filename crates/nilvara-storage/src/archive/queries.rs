//! The part of each [`StoreReader`] query that continues in the archive.
//!
//! A block enters the catalog before its local copy goes. So a query reads the local disk first, and then the catalog.

use std::{
    ops::{Range, RangeInclusive},
    sync::{Arc, atomic::Ordering},
};

use nilvara_types::{
    Block, BlockHeader, BlockRisk, ExecutedBlock, FinalityProof, Hash, LaneKey, PublicKey, Rejections, TransactionId,
    encode,
};

use super::{
    Archive,
    format::{IndexKey, PackEntry, PackedTransaction},
    pack_reader::PackReader,
    search::SearchScope,
};
use crate::{
    AccountSet, AccountTransactions, BlockSummary, ExecutedTransaction, FinalTransaction, Lookup, Result, StorageError,
    StoreReader, index::names_any_account,
};

/// One height of a pack.
pub struct ArchivedBlock<'a> {
    archive: &'a Archive,
    entry: &'a PackEntry,
    height: u64,
}

impl ArchivedBlock<'_> {
    /// `find` must succeed in a whole pack.
    fn require_value<T>(&self, find: impl Fn(&PackReader) -> Result<Option<T>>) -> Result<T> {
        let create_error = || StorageError::Archive(format!("the pack of height {} is incomplete", self.height));
        self.archive.find_value(self.entry, find)?.ok_or_else(create_error)
    }

    pub fn read_summary(&self) -> Result<BlockSummary> {
        Ok(self.require_value(|reader| reader.find_summary(self.height))?.0)
    }

    pub fn read_header(&self) -> Result<BlockHeader> {
        Ok(self.require_value(|reader| reader.find_summary(self.height))?.1)
    }

    pub fn read_block(&self) -> Result<Arc<Block>> {
        self.archive.read_pack(self.entry, |reader| reader.read_block(self.height))
    }

    pub fn read_finality_proof(&self) -> Result<FinalityProof> {
        self.archive.read_pack(self.entry, |reader| reader.read_finality_proof(self.height))
    }

    pub fn read_transactions(&self, indexes: Range<u32>) -> Result<Vec<ExecutedTransaction>> {
        let indexes = indexes.start..indexes.end.min(self.read_summary()?.transaction_count);
        let transactions = self.require_value(|reader| {
            let transactions = reader.read_transactions(self.height, indexes.clone(), |_| true)?;
            Ok((transactions.len() == indexes.len()).then_some(transactions))
        })?;
        Ok(transactions.into_iter().map(|packed| (packed.transaction, packed.rejections)).collect())
    }

    pub fn read_executed_block(&self) -> Result<(ExecutedBlock, BlockRisk)> {
        let (transactions, rejections): (Vec<_>, Vec<_>) = self.read_transactions(0..u32::MAX)?.into_iter().unzip();
        let (block, rejections) = (self.read_block()?, Rejections(rejections.concat()));
        Ok((ExecutedBlock { block, payload: transactions.into(), rejections }, self.read_summary()?.risk))
    }

    /// Caches the result, because a large block is read in many pieces.
    pub fn read_encoding(&self) -> Result<Arc<Vec<u8>>> {
        self.archive.cache.get_or_load((self.entry.last_hash, (self.height - self.entry.first_height) as u32), || {
            let bytes = encode(&self.read_executed_block()?.0);
            let byte_count = bytes.capacity();
            Ok((bytes, byte_count))
        })
    }

    pub fn read_account_transactions(&self, accounts: &AccountSet, indexes: Range<u32>) -> Result<AccountTransactions> {
        let is_covered = accounts.iter().all(|account| self.archive.catalog.covers_account(self.entry, account));
        let transactions = self.archive.read_covered(self.entry, is_covered, |reader| {
            let mut buffer = Vec::new();
            let is_named = |packed: &PackedTransaction| names_any_account(&packed.transaction, accounts, &mut buffer);
            reader.read_transactions(self.height, indexes.clone(), is_named)
        })?;
        let convert = |packed: PackedTransaction| (packed.position.1, (packed.transaction, packed.rejections));
        Ok((self.read_summary()?, transactions.into_iter().map(convert).collect()))
    }
}

impl StoreReader {
    /// Returns `local_result`, unless the local disk lacks the block or has it damaged, and a pack has it.
    pub(crate) fn continue_in_archive<T>(
        &self,
        height: u64,
        local_result: Result<Lookup<T>>,
        read: impl FnOnce(ArchivedBlock) -> Result<T>,
    ) -> Result<Lookup<T>> {
        let is_missing =
            local_result.as_ref().map_or_else(StorageError::is_damage, |lookup| matches!(lookup, Lookup::NotHeld));
        match self.archive.as_deref().filter(|_| is_missing) {
            Some(archive) if let Some(entry) = archive.catalog.find_pack(height) => {
                read(ArchivedBlock { archive, entry: &entry, height }).map(Lookup::Found)
            }
            _ => local_result,
        }
    }

    /// Like [`Self::continue_in_archive`], and then in an extract without a pack that has the history of all `accounts`.
    pub(crate) fn continue_in_extracts<T>(
        &self,
        height: u64,
        accounts: &AccountSet,
        local_result: Result<Lookup<T>>,
        read: impl Fn(ArchivedBlock) -> Result<T>,
    ) -> Result<Lookup<T>> {
        let result = self.continue_in_archive(height, local_result, &read);
        if !matches!(result, Ok(Lookup::NotHeld)) {
            return result;
        }
        for archive in [&self.served_history, &self.earlier_extracts].into_iter().flatten() {
            if let Some(entry) = archive.find_covering_entry(height, accounts)
                && archive.read_covered(&entry, true, |reader| reader.find_summary(height))?.is_some()
            {
                return read(ArchivedBlock { archive, entry: &entry, height }).map(Lookup::Found);
            }
        }
        result
    }

    /// Returns the hash at `height` if a pack ends there, or starts above it. Reads nothing.
    pub fn find_cataloged_hash(&self, height: u64) -> Option<Hash> {
        let catalog = &self.archive.as_ref()?.catalog;
        let ending = catalog.find_pack(height).filter(|entry| entry.last_height == height);
        let following = || catalog.find_pack(height.checked_add(1)?).filter(|entry| entry.first_height > height);
        ending.map(|entry| entry.last_hash).or_else(|| Some(following()?.parent_hash))
    }

    /// Returns whether the missing blocks are being copied from an archive, so that peers need not send them.
    pub fn is_importing(&self) -> bool {
        self.archive.as_ref().is_some_and(|archive| archive.is_importing.load(Ordering::SeqCst))
    }

    /// Returns whether the last use of the node's own archive has failed, or a pack in it awaits its repair.
    pub fn is_archive_failing(&self) -> bool {
        self.archive.as_ref().is_some_and(|archive| archive.is_failing.load(Ordering::SeqCst))
            || !self.history.view.read().damaged_pack_heights.is_empty()
    }

    /// Returns the highest height in the archive, or 0.
    pub fn get_archived_height(&self) -> u64 {
        self.history.view.read().packed_heights.last().map_or(0, |heights| heights.end - 1)
    }

    /// Returns the lowest height from which no read needs the archive.
    pub fn get_first_local_height(&self) -> u64 {
        self.get_first_recent_height().min(self.get_archived_height() + 1)
    }

    pub(crate) fn find_archived_transaction(
        &self,
        lane_key: LaneKey,
        sequence: u64,
        id: Option<&TransactionId>,
    ) -> Result<Option<FinalTransaction>> {
        let end_height = self.get_first_recent_height();
        for (archive, scope, end_height) in [
            (&self.archive, SearchScope::Extracts, end_height),
            (&self.served_history, SearchScope::Extracts, self.get_first_contiguous_height()),
            (&self.earlier_extracts, SearchScope::Extracts, self.get_first_contiguous_height()),
            (&self.archive, SearchScope::All, end_height),
        ] {
            let Some(archive) = archive.as_deref() else { continue };
            // A batch usually follows its checked height at once, and other look-ups are mostly for recent transactions.
            let entries: Box<dyn Iterator<Item = _>> = match id.filter(|id| id.is_batch()) {
                Some(_) => Box::new(archive.catalog.list_packs(sequence.saturating_add(1)..end_height)),
                None => Box::new(archive.catalog.list_packs_below(end_height)),
            };
            let is_local = scope == SearchScope::Extracts;
            let entries =
                entries.filter(|entry| entry.may_contain_slot(sequence, id) && (!is_local || entry.extract.is_some()));
            for entry in archive.search_packs(IndexKey::Slot(lane_key, sequence), scope, entries) {
                let entry = &*entry?;
                if let Some(packed) =
                    archive.read_covered(entry, is_local, |reader| reader.find_slot(lane_key, sequence))?
                {
                    let PackedTransaction { position: (height, index), transaction, rejections } = packed;
                    let block = ArchivedBlock { archive, entry, height }.read_summary()?;
                    return Ok(Some(FinalTransaction { block, index, transaction, rejections }));
                }
            }
        }
        Ok(None)
    }

    /// If `is_extracted`, searches only the extracts that have `account`.
    pub(crate) fn find_archived_account_heights(
        &self,
        (archive, is_extracted): (&Option<Arc<Archive>>, bool),
        account: &PublicKey,
        heights: RangeInclusive<u64>,
        max_count: usize,
    ) -> Result<Vec<u64>> {
        let (Some(archive), mut found) = (archive.as_deref(), Vec::new()) else { return Ok(Vec::new()) };
        let heights = *heights.start()..=(self.get_first_recent_height() - 1).min(*heights.end());
        let entries = archive.catalog.list_packs(*heights.start()..heights.end() + 1);
        let entries = entries.filter(|entry| !is_extracted || archive.catalog.covers_account(entry, account));
        let mut matches = archive.search_packs(IndexKey::Account(*account), SearchScope::All, entries);
        while found.len() < max_count
            && let Some(entry) = matches.next().transpose()?
        {
            let find_heights =
                |reader: &PackReader| reader.find_account_heights(account, &heights, max_count - found.len());
            found.extend(archive.read_covered(
                &entry,
                archive.catalog.covers_account(&entry, account),
                find_heights,
            )?);
        }
        Ok(found)
    }

    /// Returns the first of `heights` whose block may reward `miner`. It skips the packs without a vote of that key.
    pub fn skip_heights_without_votes(&self, miner: &PublicKey, heights: RangeInclusive<u64>) -> Result<u64> {
        let (Some(archive), first_height) = (self.archive.as_deref(), *heights.start()) else {
            return Ok(*heights.start());
        };
        let packed_end = self.history.view.read().packed_heights.get(&first_height).map_or(0, |packed| packed.end);
        let end_height = packed_end.min(self.get_first_recent_height()).min(heights.end().saturating_add(1));
        let entries = archive.catalog.list_packs(first_height..end_height);
        let entry = archive.search_packs(IndexKey::Miner(*miner), SearchScope::All, entries).next().transpose()?;
        Ok(entry.map_or(end_height, |entry| entry.first_height).max(first_height))
    }

    /// Returns the content of a file of the span cache whose span ends at `height`.
    pub(crate) fn read_archived_span(&self, height: u64, name: &str) -> Option<Arc<Vec<u8>>> {
        let archive = self.archive.as_deref().filter(|_| height < self.get_first_recent_height())?;
        archive.read_pack(&*archive.catalog.find_pack(height)?, |reader| reader.find_attachment(name)).ok()?
    }
}
