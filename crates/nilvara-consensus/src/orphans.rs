//! Well-formed blocks whose parents are unknown.

use std::{collections::BTreeMap, sync::Arc};

use nilvara_types::{Block, Hash, PeerId};

use crate::inbox::{MAX_PEER_BYTES, estimate_memory_bytes};

#[derive(Default)]
pub(crate) struct Orphans {
    /// By height and hash.
    blocks: BTreeMap<(u64, Hash), (PeerId, Arc<Block>)>,
}

impl Orphans {
    pub fn contains_block(&self, height: u64, hash: Hash) -> bool {
        self.blocks.contains_key(&(height, hash))
    }

    pub fn insert_block(&mut self, source: PeerId, block: Arc<Block>) {
        self.blocks.insert((block.height(), block.hash()), (source, block));
    }

    /// Keeps the highest `limit` of the evictable blocks from `source`, as far as they fit into [`MAX_PEER_BYTES`].
    pub fn evict_blocks(&mut self, source: PeerId, limit: usize, is_evictable: impl Fn(&Block) -> bool) {
        let evictable = self.blocks.iter().rev().filter(|(_, entry)| entry.0 == source && is_evictable(&entry.1));
        let mut byte_count = 0;
        let excess = evictable.enumerate().filter(|(index, (_, (_, block)))| {
            byte_count += estimate_memory_bytes(block);
            *index >= limit || byte_count > MAX_PEER_BYTES
        });
        for key in Vec::from_iter(excess.map(|(_, (key, _))| *key)) {
            self.blocks.remove(&key);
        }
    }

    pub fn take_children(&mut self, parent: &Block) -> Vec<(PeerId, Arc<Block>)> {
        let keys = (parent.height() + 1, Hash::ZERO)..(parent.height() + 2, Hash::ZERO);
        self.blocks.extract_if(keys, |_, (_, block)| block.parent() == parent.hash()).map(|(_, entry)| entry).collect()
    }

    pub fn retain_heights(&mut self, is_retained: impl Fn(u64) -> bool) {
        self.blocks.retain(|(height, _), _| is_retained(*height));
    }
}
