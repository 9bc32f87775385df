//! Well-formed blocks whose parents are unknown.

use std::{collections::BTreeMap, sync::Arc};

use nilvara_types::{Block, Hash, PeerId};

/// The limit on one peer's orphans without a certificate. The lowest is evicted.
const MAX_UNCERTIFIED_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct Orphans {
    /// By height and hash.
    blocks: BTreeMap<(u64, Hash), (PeerId, Arc<Block>)>,
}

impl Orphans {
    pub fn contains_block(&self, height: u64, hash: Hash) -> bool {
        self.blocks.contains_key(&(height, hash))
    }

    /// `is_required` tells whether a block is exempt from eviction.
    pub fn insert_block(&mut self, source: PeerId, block: Arc<Block>, is_required: impl Fn(&Block) -> bool) {
        self.blocks.insert((block.height(), block.hash()), (source, block));
        let mut uncertified = self.blocks.iter().filter(|(_, entry)| entry.0 == source && !is_required(&entry.1));
        if let Some((&key, _)) = uncertified.nth_back(MAX_UNCERTIFIED_COUNT) {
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
