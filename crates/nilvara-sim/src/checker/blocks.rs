//! Every block that an honest node has accepted, by its parent link alone.

use std::iter;

use foldhash::HashMap;
use nilvara_types::Hash;

struct Entry {
    parent: Hash,
    height: u64,
    is_confirmed: bool,
}

pub(super) struct BlockIndex(HashMap<Hash, Entry>);

impl BlockIndex {
    pub fn new(genesis: Hash) -> Self {
        Self(HashMap::from_iter([(genesis, Entry { parent: Hash::ZERO, height: 0, is_confirmed: true })]))
    }

    /// Returns whether the block is new.
    pub fn record_block(&mut self, hash: Hash, parent: Hash, height: u64) -> bool {
        !self.0.contains_key(&hash) && self.0.insert(hash, Entry { parent, height, is_confirmed: false }).is_none()
    }

    /// Returns the height and hash of `hash` and of its ancestors, by descending height.
    pub fn list_ancestors(&self, hash: Hash) -> impl Iterator<Item = (u64, Hash)> {
        iter::successors(self.0.get_key_value(&hash), |(_, entry)| self.0.get_key_value(&entry.parent))
            .map(|(hash, entry)| (entry.height, *hash))
    }

    /// Marks `hash` and its ancestors as confirmed.
    pub fn record_confirmation(&mut self, mut hash: Hash) {
        while let Some(entry) = self.0.get_mut(&hash).filter(|entry| !entry.is_confirmed) {
            (entry.is_confirmed, hash) = (true, entry.parent);
        }
    }

    /// Excludes the genesis block.
    pub fn count_blocks(&self) -> u64 {
        self.0.len() as u64 - 1
    }

    /// Excludes the genesis block.
    pub fn count_confirmed_blocks(&self) -> u64 {
        self.0.values().filter(|entry| entry.is_confirmed).count() as u64 - 1
    }

    /// Counts the confirmed blocks that conflict with the chain that contains most of the nodes' `final_hashes`.
    pub fn count_reverted_blocks(&self, final_hashes: &[Hash]) -> u64 {
        let count_nodes = |tip: Hash| {
            let contains = |hash: &&Hash| {
                let height = self.0[*hash].height;
                self.list_ancestors(tip).find(|ancestor| ancestor.0 <= height) == Some((height, **hash))
            };
            final_hashes.iter().filter(contains).count()
        };
        let tip = final_hashes.iter().max_by_key(|tip| count_nodes(**tip)).expect("a run has an honest node");
        let mut chain = Vec::from_iter(self.list_ancestors(*tip).map(|(_, hash)| hash));
        chain.reverse();
        let is_reverted = |hash: Hash| {
            let mut ancestors = self.list_ancestors(hash);
            ancestors.find_map(|(height, hash)| Some(*chain.get(height as usize)? != hash)).unwrap_or(true)
        };
        self.0.iter().filter(|(hash, entry)| entry.is_confirmed && is_reverted(**hash)).count() as u64
    }
}
