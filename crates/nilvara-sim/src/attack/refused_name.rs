//! Divides the honest miners among variants of each block, and extends a hidden variant before they can fetch each other's.
//!
//! A node admits two children per leader. It gets a third only by request, `3Δ` after the first vote or name. At each height:
//!
//! 1. Each group of peers gets its own variant, and none reaches a quorum on it. The drawn signer names its variant.
//! 2. Most peers have that one as their second variant, and prepare it. A minority that the quorum needs refuses it.
//! 3. The attacker releases the hidden variant, which has the most votes, with the next variants as its children.
//!
//! The minority prepares the next name first. By P1, neither the named nor the hidden variant then gets a certificate.
//!
//! In the mode `distant-block`, only the drawn signer and the minority get the named variant. Their peers fetch and prepare
//! it. At the other nodes the turn times out first, and those form the next minority. This needs a sparse peer graph.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use nilvara_consensus::{Effect, PayloadContent, finality::draw_tie_break_signer};
use nilvara_types::{Block, ConsensusMessage, Hash, PeerId, PublicKey, TieBreak};

use super::{
    Delivery, Strategy,
    participant::{Audience, BlockPlan, DraftId, Participant},
};

/// One group has less hash rate than the attacker, and over a third of the weight together with it.
const GROUP_COUNT: usize = 8;
/// One per group, the hidden one, the named one, and one that replaces the named one at the minority.
const VARIANT_COUNT: usize = GROUP_COUNT + 3;
/// Without a 25% attacker, the quorum lacks weight if more than the honest weight divided by this is missing.
const MINORITY_DIVISOR: usize = 9;
/// An honest name counts as evidence of a stall for this many heights.
const STALL_EVIDENCE_HEIGHTS: u64 = 8;

#[derive(Default)]
pub struct RefusedName {
    /// The peer that first delivered a vote of each honest miner.
    miner_peers: BTreeMap<PublicKey, PeerId>,
    /// The variants of the next height. The first stays hidden.
    drafts: Vec<DraftId>,
    hidden_block: Option<Arc<Block>>,
    /// The peers that refuse the variant of the drawn signer, and those that admit it.
    minority: Vec<PeerId>,
    majority: Vec<PeerId>,
    released_at: Duration,
    /// Whether the peers are still relaying the last variants.
    is_relaying: bool,
    /// The height of the highest honest name.
    named_height: Option<u64>,
    unforwarded_name: Option<TieBreak>,
    /// Selects the mode `distant-block`, which alone uses the fields below.
    has_few_holders: bool,
    /// The named variants above the final block.
    named_variants: BTreeMap<Hash, Arc<Block>>,
    /// The height of the highest attestation that each peer has delivered.
    signed_heights: BTreeMap<PeerId, u64>,
}

impl RefusedName {
    pub fn with_few_holders() -> Self {
        Self { has_few_holders: true, ..Self::default() }
    }

    /// Returns the peers except the drawn signer of `height`, which would name no rival of a pending prepare.
    fn list_undrawn_peers(&self, participant: &Participant, height: u64) -> Vec<PeerId> {
        let signer = draw_tie_break_signer(participant.consensus.checkpoint(), height);
        self.miner_peers.iter().filter(|(key, _)| Some(**key) != signer).map(|(_, peer)| *peer).collect()
    }

    /// Forwards the name once block responses are delayed again, which starts the timeout of its turn early.
    fn forward_name(&mut self, participant: &mut Participant) {
        let final_height = participant.tree().final_block().height();
        self.named_variants.retain(|_, block| block.height() > final_height);
        // The attacker's node would serve a variant that it has fetched.
        participant.effects.retain(
            |effect| !matches!(effect, Effect::RequestBlock { hash, .. } if self.named_variants.contains_key(hash)),
        );
        if let Some(name) = self.unforwarded_name.take_if(|_| !self.is_relaying) {
            let peers = self.list_undrawn_peers(participant, name.height + 1);
            participant.publish_message(ConsensusMessage::TieBreak(name), Audience::Peers(&peers));
        }
    }

    fn request_variants(&mut self, participant: &mut Participant, parent: Hash) {
        // A peer validates an empty variant before it can mine a leading vote on the parent.
        let empty_plans = std::iter::repeat_with(BlockPlan::without_transactions);
        let plans = [BlockPlan::new(PayloadContent::Mempool)].into_iter().chain(empty_plans).take(VARIANT_COUNT);
        self.drafts = plans
            .filter_map(|plan| participant.request_block(parent, BlockPlan { reuses_leader: true, ..plan }))
            .collect();
    }

    fn release_variants(&mut self, participant: &mut Participant) -> Option<()> {
        let (&hidden_id, public_ids) = self.drafts.split_first()?;
        let variants = public_ids.iter().map(|&id| Some((participant.find_block(id)?.hash(), id)));
        let (mut variants, block) = (variants.collect::<Option<BTreeMap<_, _>>>()?, participant.find_block(hidden_id)?);
        // The largest hashes lose a tie in the fork choice.
        let ((_, filler_id), (named_hash, named_id)) = (variants.pop_last()?, variants.pop_last()?);
        let height = block.height();
        let signer = self.miner_peers.get(&draw_tie_break_signer(participant.consensus.checkpoint(), height)?);
        self.majority = self.miner_peers.values().copied().collect();
        self.majority.sort_by_key(|peer| Some(peer) == signer || self.minority.contains(peer));
        self.minority = self.majority.drain(..self.miner_peers.len().div_ceil(GROUP_COUNT)).collect();
        if self.has_few_holders {
            self.minority = self.list_undrawn_peers(participant, height + 1);
            self.minority.sort_by_key(|peer| (Some(peer) == signer, self.signed_heights.get(peer)));
            self.minority.truncate(self.miner_peers.len() / MINORITY_DIVISOR + 2);
            self.minority.extend(signer);
            self.named_variants.insert(named_hash, participant.find_block(named_id)?);
        }

        if let Some(parent) = self.hidden_block.replace(block) {
            // The waiting votes get the parent admitted as a third variant.
            participant.release_smallest_votes(&parent, usize::MAX, Audience::All);
            participant.publish_message(ConsensusMessage::Block(parent), Audience::All);
        }
        participant.release_block(hidden_id, Audience::Peers(&[]));
        for (index, id) in variants.into_values().enumerate() {
            let group = self.miner_peers.values().skip(index).step_by(GROUP_COUNT).filter(|peer| Some(*peer) != signer);
            participant.release_block(id, Audience::Peers(&Vec::from_iter(group.copied())));
        }
        let holders = if self.has_few_holders { &self.minority } else { &self.majority };
        participant.release_block(named_id, Audience::Peers(holders));
        participant.release_block(filler_id, Audience::All);
        if self.named_height.is_some_and(|named_height| height <= named_height + STALL_EVIDENCE_HEIGHTS) {
            participant.publish_tie_break(height, named_hash, Audience::Peers(holders));
        }
        (self.drafts, self.released_at) = (Vec::new(), participant.now.monotonic);
        Some(())
    }
}

impl Strategy for RefusedName {
    fn observe_message(&mut self, participant: &Participant, source: PeerId, message: &ConsensusMessage) {
        match message {
            ConsensusMessage::Vote(vote) if !participant.owns_key(&vote.miner()) => {
                self.miner_peers.entry(vote.miner()).or_insert(source);
            }
            ConsensusMessage::TieBreak(name)
                if Some(name.height) > self.named_height
                    && (self.has_few_holders || !participant.has_tie_break_turn(name.height)) =>
            {
                (self.named_height, self.unforwarded_name) = (Some(name.height), Some(*name));
            }
            ConsensusMessage::Attestation(attestation) => {
                let height = self.signed_heights.entry(source).or_default();
                *height = attestation.statement.height.max(*height);
            }
            _ => {}
        }
    }

    fn run_step(&mut self, participant: &mut Participant) {
        if self.has_few_holders {
            self.forward_name(participant);
        } else if let Some(name) = self.unforwarded_name.take() {
            participant.publish_message(ConsensusMessage::TieBreak(name), Audience::Peers(&self.majority));
        }
        self.release_variants(participant);
        let (tree, delay_bound) = (participant.tree(), participant.delay_bound());
        let elapsed = participant.now.monotonic - self.released_at;
        self.is_relaying = elapsed < delay_bound / 4;
        let hidden = self.hidden_block.as_ref().and_then(|block| tree.get_block(&block.hash())).filter(|block| {
            tree.is_ancestor(&tree.root().hash(), &block.hash())
                && tree.is_ancestor(&block.block().parent(), &tree.tip().hash())
                && block.height() >= tree.tip().height()
        });
        self.hidden_block.take_if(|_| hidden.is_none());
        let parent = hidden.unwrap_or(tree.tip());
        // A signer follows no rival name for `9Δ/4` in its first turn.
        let is_due = (hidden.is_none() || elapsed >= delay_bound * 12 / 5) && participant.can_extend(parent);
        let parent = parent.hash();
        participant.mine_on(parent);
        if is_due {
            self.request_variants(participant, parent);
        }
    }

    /// A relayed variant must precede its votes and its name to be refused.
    fn is_delayed(&self, delivery: Delivery) -> bool {
        let is_variant = |block: &Block| {
            self.hidden_block.as_ref().is_some_and(|own| {
                own.header().leader == block.header().leader
                    && (!self.has_few_holders || own.height() == block.height())
            })
        };
        !(self.is_relaying && matches!(delivery.message, ConsensusMessage::Block(block) if is_variant(block)))
    }
}
