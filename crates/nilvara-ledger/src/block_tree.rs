//! The validated descendants of the last final block, and the branch whose deltas are applied to the state.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use foldhash::HashMap;
use nilvara_types::{
    BlockHeader, Content, Hash, Payload, PlainTransaction, Rejections, SignedBatch, Transaction, split_payload,
};

use crate::{
    BlockContext, PayloadError,
    account::Field,
    execution::BATCH_RULES_VERSION,
    prefetch::{BATCH_OPERATION_COUNT, prefetch_senders, split_batches},
    records::StateReader,
    snapshot::StateSummary,
    state::{Delta, State},
};

/// The transactions of a validated block, and their results.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExecutedPayload {
    pub transactions: Payload,
    pub rejections: Arc<Rejections>,
}

impl ExecutedPayload {
    /// Returns the transactions without the resolutions, which no mempool holds.
    pub fn get_signed_transactions(&self) -> &[Transaction] {
        split_payload(&self.transactions).0
    }
}

pub struct TentativeBlock {
    pub hash: Hash,
    pub parent: Hash,
    pub height: u64,
    pub version: u8,
    pub timestamp_ms: u64,
    pub payload: ExecutedPayload,
    pub delta: Arc<Delta>,
    /// Present at snapshot heights.
    pub summary: Option<StateSummary>,
}

/// What lets a search for candidates skip a rival block without reading its transactions.
struct RivalFilter {
    /// The arrival time of the block's oldest transaction.
    first_arrival: Duration,
    /// A block in whose state every slot of this block is consumed.
    superseded_by: Option<Hash>,
}

#[derive(Default)]
pub struct BlockTree {
    pub final_hash: Hash,
    pub final_height: u64,
    final_version: u8,
    blocks: HashMap<Hash, TentativeBlock>,
    children: HashMap<Hash, Vec<Hash>>,
    /// The blocks that have transactions. A stall adds thousands of blocks that have none.
    nonempty_blocks: HashMap<Hash, RivalFilter>,
    /// By ascending height, starting at a child of the final block.
    active_branch: VecDeque<Hash>,
    /// The delta of a built payload, which stays applied above the active branch until that changes.
    pub unbound_delta: Option<Arc<Delta>>,
}

impl BlockTree {
    pub fn new(final_header: &BlockHeader) -> Self {
        let (final_height, final_version) = (final_header.height, final_header.version);
        Self { final_hash: final_header.compute_hash(), final_height, final_version, ..Self::default() }
    }

    pub fn get_block(&self, hash: &Hash) -> Result<&TentativeBlock, PayloadError> {
        self.blocks.get(hash).ok_or(PayloadError::UnknownBlock(*hash))
    }

    /// Checks that a block with `context` can follow its parent, and returns the parent's version.
    pub fn check_context(&self, context: BlockContext) -> Result<u8, PayloadError> {
        let BlockContext { parent, height, version, .. } = context;
        self.check_parent(&parent, height)?;
        let parent_version =
            if parent == self.final_hash { self.final_version } else { self.get_block(&parent)?.version };
        if version < BATCH_RULES_VERSION && parent_version >= BATCH_RULES_VERSION {
            return Err(PayloadError::Version { version, parent_version });
        }
        Ok(parent_version)
    }

    /// Checks that `parent` is known and that its children have `height`.
    fn check_parent(&self, parent: &Hash, height: u64) -> Result<(), PayloadError> {
        let expected = 1 + if *parent == self.final_hash { self.final_height } else { self.get_block(parent)?.height };
        if height == expected { Ok(()) } else { Err(PayloadError::Height { height, expected }) }
    }

    /// Makes `tip`, a tentative block or the final block, the tip of the active branch.
    pub fn activate_branch(&mut self, state: &mut State, tip: &Hash) -> Result<(), PayloadError> {
        let (mut hash, mut common_length, mut inactive_ancestors) = (*tip, 0, Vec::new());
        while hash != self.final_hash {
            let block = self.get_block(&hash)?;
            if self.is_active(block) {
                common_length = (block.height - self.final_height) as usize;
                break;
            }
            inactive_ancestors.push(hash);
            hash = block.parent;
        }
        if let Some(delta) = self.unbound_delta.take() {
            state.revert_delta(&delta);
        }
        for hash in self.active_branch.drain(common_length..).rev() {
            state.revert_delta(&self.blocks[&hash].delta);
        }
        for hash in inactive_ancestors.into_iter().rev() {
            state.apply_delta(&self.blocks[&hash].delta);
            self.active_branch.push_back(hash);
        }
        Ok(())
    }

    /// Empties the active branch.
    pub fn revert_to_final(&mut self, state: &mut State) {
        let final_hash = self.final_hash;
        self.activate_branch(state, &final_hash).expect("the final block is the tree's root");
    }

    /// Adds a block whose delta is `unbound_delta` or not applied. None of its transactions arrived before `first_arrival`.
    pub fn insert_block(&mut self, block: TentativeBlock, first_arrival: Duration) {
        if self.unbound_delta.take_if(|delta| Arc::ptr_eq(delta, &block.delta)).is_some() {
            self.active_branch.push_back(block.hash);
        }
        self.children.entry(block.parent).or_default().push(block.hash);
        if !block.payload.get_signed_transactions().is_empty() {
            self.nonempty_blocks.insert(block.hash, RivalFilter { first_arrival, superseded_by: None });
        }
        self.blocks.insert(block.hash, block);
    }

    /// Adds a child of the tip whose delta is applied.
    pub fn push_tip(&mut self, block: TentativeBlock, first_arrival: Duration) {
        self.active_branch.push_back(block.hash);
        self.insert_block(block, first_arrival);
    }

    /// Finalizes a child of the final block. Returns it and the removed blocks that conflict with it. The caller must
    /// [release](State::release_delta) its delta.
    pub fn finalize_block(
        &mut self,
        state: &mut State,
        hash: &Hash,
    ) -> Result<(TentativeBlock, Vec<TentativeBlock>), PayloadError> {
        if self.get_block(hash)?.parent != self.final_hash {
            return Err(PayloadError::NotChildOfFinal(*hash));
        }
        if self.active_branch.front() != Some(hash) {
            self.activate_branch(state, hash)?;
        }
        self.active_branch.pop_front();
        let block = self.remove_block(hash);
        state.publish_delta(&block.delta, block.timestamp_ms, block.version);
        let mut siblings = self.children.remove(&self.final_hash).unwrap_or_default();
        siblings.retain(|sibling| sibling != hash);
        (self.final_hash, self.final_height, self.final_version) = (block.hash, block.height, block.version);
        Ok((block, self.remove_subtrees(siblings)))
    }

    /// Removes and returns the block `hash` and its descendants, if it is a tentative block.
    pub fn discard_subtree(&mut self, state: &mut State, hash: &Hash) -> Vec<TentativeBlock> {
        let Some(block) = self.blocks.get(hash) else { return Vec::new() };
        let parent = block.parent;
        if self.is_active(block) {
            self.activate_branch(state, &parent).expect("the parent of a tentative block is known");
        }
        self.children.entry(parent).or_default().retain(|child| child != hash);
        self.remove_subtrees(vec![*hash])
    }

    /// Returns whether a block off the active branch may hold a transaction that arrived by `arrived_by` and whose slot
    /// that branch has not consumed.
    pub fn has_open_rivals(&self, arrived_by: Duration) -> bool {
        self.list_open_rivals(arrived_by).next().is_some()
    }

    fn list_open_rivals(&self, arrived_by: Duration) -> impl Iterator<Item = &TentativeBlock> {
        let is_active = |hash| self.blocks.get(&hash).is_some_and(|block| self.is_active(block));
        let rivals = self.nonempty_blocks.iter().filter(move |&(&hash, filter)| {
            filter.first_arrival <= arrived_by && !is_active(hash) && !filter.superseded_by.is_some_and(is_active)
        });
        rivals.map(|(hash, _)| &self.blocks[hash])
    }

    /// Records the rival blocks whose slots and payment ids are all consumed at the tip, so that its descendants skip them.
    pub fn mark_superseded_rivals(&mut self, state: &State) {
        let tables = state.tables.read();
        let height = self.final_height + self.active_branch.len() as u64;
        let is_consumed = |transaction: &Transaction| match transaction.content() {
            Content::Plain(PlainTransaction { body, .. }) => {
                body.sequence < tables.view_state(Some(&state.tip)).get_field(&body.sender, Field::Sequence(body.lane))
            }
            Content::Batch(SignedBatch { batch, .. }) => {
                state.tip.check_batch(&tables, batch, height + 1, height).is_err()
            }
        };
        let is_batch_consumed = |batch: &[Transaction]| {
            if !batch.last().is_some_and(is_consumed) {
                return false;
            }
            split_batches(batch)
                .inspect(|batch| prefetch_senders(&tables.records, &state.tip, batch))
                .flatten()
                .all(is_consumed)
        };
        // The newest transactions are the likeliest to end the search.
        let is_superseded = |block: &&TentativeBlock| {
            block.payload.get_signed_transactions().rchunks(BATCH_OPERATION_COUNT).all(is_batch_consumed)
        };
        let hashes: Vec<_> =
            self.list_open_rivals(Duration::MAX).filter(is_superseded).map(|block| block.hash).collect();
        for hash in hashes {
            self.nonempty_blocks
                .entry(hash)
                .and_modify(|filter| filter.superseded_by = self.active_branch.back().copied());
        }
    }

    pub fn list_active_blocks(&self) -> impl Iterator<Item = &TentativeBlock> {
        self.active_branch.iter().map(|hash| &self.blocks[hash])
    }

    pub fn into_blocks(self) -> impl Iterator<Item = TentativeBlock> {
        self.blocks.into_values()
    }

    fn is_active(&self, block: &TentativeBlock) -> bool {
        self.is_active_at(block.height, &block.hash)
    }

    /// Returns whether the tentative block with `height` and `hash` is on the active branch.
    pub fn is_active_at(&self, height: u64, hash: &Hash) -> bool {
        self.active_branch.get((height - self.final_height - 1) as usize) == Some(hash)
    }

    fn remove_block(&mut self, hash: &Hash) -> TentativeBlock {
        self.nonempty_blocks.remove(hash);
        self.blocks.remove(hash).expect("the tree holds every block that it links to")
    }

    fn remove_subtrees(&mut self, mut roots: Vec<Hash>) -> Vec<TentativeBlock> {
        let mut removed_blocks = Vec::new();
        while let Some(hash) = roots.pop() {
            roots.extend(self.children.remove(&hash).unwrap_or_default());
            removed_blocks.push(self.remove_block(&hash));
        }
        removed_blocks
    }
}
