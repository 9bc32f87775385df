//! Reads the transactions of stored blocks in chunks, because one decoded block can take over 100 MiB.
//!
//! Only the threads of the pools for scans and for the archive read, and each holds one chunk besides the cache.

use std::{num::NonZeroUsize, sync::Arc};

use lru::LruCache;
use nilvara_api::TransactionResult;
use nilvara_storage::{AccountSet, BlockSummary, ExecutedTransaction, Lookup};
use nilvara_types::{Hash, Rejections};

use crate::{context::Context, error::Result};

/// A chunk of the largest transactions takes about 10 MiB.
const CHUNK_LENGTH: u32 = 128;
/// About 65,000 single transfers, so the streams that follow the final height decode a block once.
const MAX_CACHED_BYTES: usize = 32 << 20;
pub const CACHED_DIGEST_COUNT: NonZeroUsize = NonZeroUsize::new(4).expect("4 is not zero");

/// What a transaction's proof needs of the rest of its block: 32 bytes per transaction, and 8 per rejection.
#[derive(Default)]
pub struct PayloadDigest {
    pub leaves: Vec<Hash>,
    pub rejections: Rejections,
}

type Chunk = Arc<[ExecutedTransaction]>;

fn estimate_chunk_memory(chunk: &Chunk) -> usize {
    chunk.iter().map(|(transaction, _)| transaction.estimate_memory_bytes()).sum()
}

pub struct ChunkCache {
    /// By the height and the index of the first transaction.
    chunks: LruCache<(u64, u32), Chunk>,
    byte_count: usize,
}

impl Default for ChunkCache {
    fn default() -> Self {
        Self { chunks: LruCache::unbounded(), byte_count: 0 }
    }
}

impl ChunkCache {
    fn insert_chunk(&mut self, key: (u64, u32), chunk: Chunk) {
        self.byte_count += estimate_chunk_memory(&chunk);
        self.byte_count -= self.chunks.put(key, chunk).as_ref().map_or(0, estimate_chunk_memory);
        while self.byte_count > MAX_CACHED_BYTES
            && let Some((_, evicted_chunk)) = self.chunks.pop_lru()
        {
            self.byte_count -= estimate_chunk_memory(&evicted_chunk);
        }
    }
}

pub struct PayloadReader<'a> {
    context: &'a Context,
    pub summary: BlockSummary,
    pub base_fee: u64,
    /// Whether the log has the block.
    is_recent: bool,
    /// The current chunk, and the index of its first transaction.
    chunk: Option<(u32, Chunk)>,
    /// Like `chunk`, with only the transactions of some accounts.
    filtered_chunk: Option<(u32, Vec<(u32, ExecutedTransaction)>)>,
}

impl<'a> PayloadReader<'a> {
    /// Also opens a block that is not reported final yet.
    pub fn open_block(context: &'a Context, height: u64) -> Result<Self> {
        let lookup = match context.backend.store().read_payload_summary(height)? {
            // An extract may have the transactions of some accounts.
            Lookup::NotHeld => context.backend.store().read_summary(height)?,
            lookup => lookup,
        };
        let is_recent = height >= context.backend.store().get_first_local_height();
        Ok(Self {
            context,
            is_recent,
            summary: context.require_held(height, lookup)?,
            base_fee: context.read_base_fee(height)?,
            chunk: None,
            filtered_chunk: None,
        })
    }

    /// `index` must be below the block's `transaction_count`.
    pub fn read_transaction(&mut self, index: u32) -> Result<TransactionResult<'_>> {
        let first_index = index - index % CHUNK_LENGTH;
        let chunk = match self.chunk.take().filter(|chunk| chunk.0 == first_index) {
            Some(chunk) => chunk,
            None => (first_index, self.read_chunk(first_index)?),
        };
        let (transaction, rejections) = &self.chunk.insert(chunk).1[(index - first_index) as usize];
        Ok(TransactionResult { transaction, rejections })
    }

    /// Like [`Self::read_transaction`], but may return `None` if the transaction names none of `accounts`, which must not change
    /// between calls. So the history of served accounts needs no archive. An empty set selects all accounts.
    pub fn read_account_transaction(
        &mut self,
        accounts: &AccountSet,
        index: u32,
    ) -> Result<Option<TransactionResult<'_>>> {
        let (store, height) = (self.context.backend.store(), self.summary.height);
        self.is_recent = self.is_recent && (accounts.is_empty() || self.read_transaction(index).is_ok());
        if accounts.is_empty() || self.is_recent {
            return self.read_transaction(index).map(Some);
        }
        let first_index = index - index % CHUNK_LENGTH;
        if self.filtered_chunk.as_ref().is_none_or(|chunk| chunk.0 != first_index) {
            let lookup = store.read_account_transactions(accounts, height, first_index..first_index + CHUNK_LENGTH)?;
            self.filtered_chunk = Some((first_index, self.context.require_held(height, lookup)?.1));
        }
        let transactions = self.filtered_chunk.as_ref().map_or(&[][..], |chunk| &chunk.1);
        let found = transactions.binary_search_by_key(&index, |entry| entry.0).ok().map(|found| &transactions[found].1);
        Ok(found.map(|(transaction, rejections)| TransactionResult { transaction, rejections }))
    }

    /// Has its own cache, because a scan of more than `MAX_CACHED_BYTES` misses on every chunk.
    pub fn read_digest(&mut self) -> Result<Arc<PayloadDigest>> {
        if let Some(digest) = self.context.digest_cache.lock().get(&self.summary.height) {
            return Ok(digest.clone());
        }
        let mut digest = PayloadDigest::default();
        for index in 0..self.summary.transaction_count {
            let TransactionResult { transaction, rejections } = self.read_transaction(index)?;
            digest.leaves.push(transaction.witness_hash());
            digest.rejections.0.extend(rejections);
        }
        Ok(self.context.digest_cache.lock().get_or_insert(self.summary.height, || digest.into()).clone())
    }

    fn read_chunk(&self, first_index: u32) -> Result<Chunk> {
        let (context, height) = (self.context, self.summary.height);
        if let Some(chunk) = context.chunk_cache.lock().chunks.get(&(height, first_index)) {
            return Ok(chunk.clone());
        }
        let lookup = context.backend.store().read_transactions(height, first_index..first_index + CHUNK_LENGTH)?;
        let chunk = Chunk::from(context.require_held(height, lookup)?);
        context.chunk_cache.lock().insert_chunk((height, first_index), chunk.clone());
        Ok(chunk)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_node::{TestNode, create_unsigned_transfers};

    #[tokio::test]
    async fn a_repeated_digest_decodes_no_evicted_chunk() {
        let node = TestNode::start();
        node.finalize_transactions(&create_unsigned_transfers(3));
        let context = node.create_context();
        for expected_chunk_count in [1, 0] {
            let digest = PayloadReader::open_block(&context, 1).and_then(|mut payload| payload.read_digest());
            assert_eq!(digest.ok().map(|digest| digest.leaves.len()), Some(3));
            assert_eq!(std::mem::take(&mut *context.chunk_cache.lock()).chunks.len(), expected_chunk_count);
        }
    }
}
