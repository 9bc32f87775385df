//! The fixed block tree, and the certificates that a set of signatures forms on it.

use std::iter;

use nilvara_consensus::finality::BlockId;
use nilvara_types::{Hash, Phase, Statement};

use crate::{ConfigError, ModelConfig, Weakening};

/// A set of block indexes, or of slots. A slot is an epoch with a block: `epoch * block_count + block_index`.
pub type BitSet = u64;

pub fn list_bits(set: BitSet) -> impl Iterator<Item = usize> {
    iter::successors(Some(set), |rest| Some(rest & rest.wrapping_sub(1)))
        .take_while(|&rest| rest != 0)
        .map(|rest| rest.trailing_zeros() as usize)
}

/// Slots by phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct StatementSet {
    pub prepares: BitSet,
    pub commits: BitSet,
}

/// Block 0 is genesis.
pub struct BlockTree {
    /// By block index: the block and its ancestors.
    ancestors: Vec<BitSet>,
    epoch_length: u64,
    finalizes_past_boundary: bool,
}

impl BlockTree {
    pub fn new(config: &ModelConfig) -> Result<Self, ConfigError> {
        let epoch_length = config.epoch_length.map_or(u64::from(u32::MAX), u64::from);
        let epoch_count = (config.fan_out.len() as u64).div_ceil(epoch_length) as usize;
        let mut ancestors: Vec<BitSet> = vec![1];
        let mut parents = 0..1;
        for &child_count in &config.fan_out {
            for parent in parents.clone().flat_map(|parent| iter::repeat_n(parent, child_count)) {
                if (ancestors.len() + 1) * epoch_count > BitSet::BITS as usize {
                    return Err(ConfigError);
                }
                ancestors.push(ancestors[parent] | 1 << ancestors.len());
            }
            parents = parents.end..ancestors.len();
        }
        let finalizes_past_boundary = config.weakening == Some(Weakening::FinalizePastBoundary);
        Ok(Self { ancestors, epoch_length, finalizes_past_boundary })
    }

    pub fn count_blocks(&self) -> usize {
        self.ancestors.len()
    }

    pub fn get_block_id(&self, slot: usize) -> BlockId {
        let index = slot % self.count_blocks();
        BlockId { height: u64::from(self.ancestors[index].count_ones()) - 1, hash: Hash([index as u8; 32]) }
    }

    /// Returns the epoch of a node whose final block is `final_block`.
    pub fn get_epoch(&self, final_block: BlockId) -> u64 {
        final_block.height / self.epoch_length
    }

    /// The safety rules do not read `boundary`, and the block implies it.
    pub fn build_statement(&self, slot: usize, phase: Phase) -> Statement {
        let BlockId { height, hash } = self.get_block_id(slot);
        Statement { epoch: (slot / self.count_blocks()) as u64, boundary: Hash::ZERO, height, block: hash, phase }
    }

    pub fn is_descendant(&self, block: BlockId, ancestor: BlockId) -> bool {
        self.ancestors[usize::from(block.hash.0[0])] >> ancestor.hash.0[0] & 1 == 1
    }

    /// Returns the blocks of `slots` with their ancestors.
    pub fn collect_ancestors(&self, slots: BitSet) -> BitSet {
        list_bits(slots).fold(1, |blocks, slot| blocks | self.ancestors[slot % self.count_blocks()])
    }

    pub fn collect_final_blocks(&self, certificates: StatementSet) -> BitSet {
        let list_finalized = |slot: usize| {
            let end_height = (self.build_statement(slot, Phase::Commit).epoch + 1) * self.epoch_length;
            list_bits(self.collect_ancestors(1 << slot))
                .filter(move |&index| self.finalizes_past_boundary || self.get_block_id(index).height <= end_height)
        };
        list_bits(certificates.commits).flat_map(list_finalized).fold(1, |blocks, index| blocks | 1 << index)
    }

    /// Returns whether `blocks` are one block and its ancestors.
    pub fn is_chain(&self, blocks: BitSet) -> bool {
        self.ancestors.contains(&blocks)
    }
}
