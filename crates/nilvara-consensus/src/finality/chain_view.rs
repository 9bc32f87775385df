//! What finality reads from the block tree.

use std::{iter, sync::Arc};

use nilvara_types::{Block, Hash, Statement};

/// A block's hash with its height, which a signed message may state falsely.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub struct BlockId {
    pub height: u64,
    pub hash: Hash,
}

impl From<&Arc<Block>> for BlockId {
    fn from(block: &Arc<Block>) -> Self {
        Self { height: block.height(), hash: block.hash() }
    }
}

impl From<&Statement> for BlockId {
    fn from(statement: &Statement) -> Self {
        Self { height: statement.height, hash: statement.block }
    }
}

pub trait ChainView {
    fn get_final_block(&self) -> &Arc<Block>;
    /// Finds the final block, or a descendant whose payload and ancestors are valid. Held-out blocks count.
    fn find_validated_block(&self, hash: &Hash) -> Option<&Arc<Block>>;
    /// Returns the validated block `hash` and its validated descendants.
    fn list_validated_descendants(&self, hash: Hash) -> impl Iterator<Item = BlockId>;
    /// Returns whether the node has received the block, validated or not.
    fn contains_block(&self, hash: &Hash) -> bool;
    /// Returns whether the block omits an overdue vote, transaction or certificate.
    fn is_overdue(&self, _hash: &Hash) -> bool {
        false
    }
    /// Returns the limit on the height of validated blocks, if one applies.
    fn find_height_limit(&self) -> Option<u64> {
        None
    }
    /// Returns the highest height that a validated block has had, on any branch.
    fn get_max_validated_height(&self) -> u64;
    fn get_tip(&self) -> Hash;
    /// Returns the highest block that is confirmed now, or the final block if no higher block is.
    fn get_confirmed_tip(&self) -> Hash;
}

/// Returns the validated block `hash` and its ancestors down to the final block, or nothing if it is not validated.
pub(super) fn list_ancestors(chain: &impl ChainView, hash: Hash) -> impl Iterator<Item = &Arc<Block>> {
    let final_height = chain.get_final_block().height();
    iter::successors(chain.find_validated_block(&hash), |block| chain.find_validated_block(&block.parent()))
        .take_while(move |block| block.height() >= final_height)
}

/// Returns whether `block` is validated, has the stated height, and is `ancestor` or one of its descendants.
pub(super) fn is_descendant(chain: &impl ChainView, block: BlockId, ancestor: BlockId) -> bool {
    is_validated(chain, block)
        && (ancestor == chain.get_final_block().into()
            || list_ancestors(chain, block.hash).map(BlockId::from).find(|found| found.height <= ancestor.height)
                == Some(ancestor))
}

/// Returns whether one of the two blocks extends the other.
pub(super) fn is_compatible(chain: &impl ChainView, left: BlockId, right: BlockId) -> bool {
    is_descendant(chain, left, right) || is_descendant(chain, right, left)
}

pub(super) fn is_validated(chain: &impl ChainView, block: BlockId) -> bool {
    block.height >= chain.get_final_block().height()
        && chain.find_validated_block(&block.hash).is_some_and(|found| found.height() == block.height)
}

/// Returns the validated block `hash`, or the final block if finalization has pruned `hash`.
pub(super) fn resolve_block(chain: &impl ChainView, hash: Hash) -> BlockId {
    chain.find_validated_block(&hash).unwrap_or(chain.get_final_block()).into()
}
