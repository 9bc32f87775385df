//! Builds the blocks that a strategy plans, and releases each block and its prepares at the planned moment.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use nilvara_consensus::{Effect, PayloadContent, PayloadRequest, chain::BlockDraft};
use nilvara_types::{Block, ConsensusMessage, Hash, Payload, PayloadCommitment, Phase, PublicKey};

use super::{
    ChunkDelays,
    participant::{Audience, Participant},
};

/// The part of a payload that peers cannot fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withholding {
    Nothing,
    /// The first chunk is never served.
    Chunk,
    /// The first chunk is served this long after its request.
    LateChunk(Duration),
    /// The driver never gets the payload, so it serves no manifest either.
    Payload,
}

/// When a block or its prepares leave.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trigger {
    Time(Duration),
    /// Once an honest block of the height has prepares from this share of the weight.
    RivalPrepares(f64),
    /// This long after the arrival of an honest block of the height.
    RivalAge(Duration),
    /// Once over two thirds of the peers vote on the parent, so that its certificate crosses no partition.
    SharedParent,
}

impl Trigger {
    pub const IMMEDIATE: Self = Self::Time(Duration::ZERO);

    fn has_occurred(self, participant: &Participant, block: &Block) -> bool {
        let (height, peer_tips) = (block.height(), &participant.peer_tips);
        match self {
            Self::SharedParent => {
                3 * peer_tips.values().filter(|tip| **tip == block.parent()).count() > 2 * peer_tips.len()
            }
            Self::Time(time) => time <= participant.now.monotonic,
            Self::RivalAge(age) => participant.tree().list_blocks(height..=height).any(|rival| {
                !participant.is_own_block(&rival.block) && rival.arrival_time + age <= participant.now.monotonic
            }),
            Self::RivalPrepares(share) => participant.tree().list_blocks(height..=height).any(|rival| {
                !participant.is_own_block(&rival.block) && participant.compute_prepared_share(&rival.block) >= share
            }),
        }
    }
}

#[derive(Clone)]
pub struct BlockPlan {
    /// Counts the releases.
    pub counter_name: &'static str,
    pub key: PublicKey,
    pub payload: Payload,
    /// Replaces `payload`.
    pub content: Option<PayloadContent>,
    /// Replaces the body of [`Participant::assemble_draft`].
    pub draft: Option<BlockDraft>,
    pub withholding: Withholding,
    pub audience: Audience,
    pub release: Trigger,
    /// `None` leaves the block without the attacker's prepares.
    pub prepare: Option<Trigger>,
}

impl BlockPlan {
    /// Returns a plan to send a block without transactions and its prepares to every peer at once.
    pub fn new(counter_name: &'static str, key: PublicKey) -> Self {
        let (payload, withholding, audience) = (Payload::default(), Withholding::Nothing, Audience::All);
        Self {
            counter_name,
            key,
            payload,
            content: None,
            draft: None,
            withholding,
            audience,
            release: Trigger::IMMEDIATE,
            prepare: Some(Trigger::IMMEDIATE),
        }
    }
}

struct Proposal {
    plan: BlockPlan,
    block: Arc<Block>,
    is_released: bool,
}

pub struct Proposals {
    chunk_delays: ChunkDelays,
    /// The blocks of the current round whose payloads are being built, by request id.
    drafts: BTreeMap<u64, (BlockPlan, BlockDraft)>,
    request_count: u64,
    /// The signed blocks above the stored height, oldest first.
    proposals: Vec<Proposal>,
}

impl Proposals {
    pub fn new(chunk_delays: ChunkDelays) -> Self {
        Self { chunk_delays, drafts: BTreeMap::new(), request_count: 0, proposals: Vec::new() }
    }

    /// Requests one child of the tip for each of `plans`.
    pub fn request_blocks(&mut self, participant: &mut Participant, plans: Vec<BlockPlan>) {
        self.drafts.clear();
        let tip = participant.tree().tip();
        let Some(draft) = plans.first().and_then(|_| participant.assemble_draft(tip)) else { return };
        let (parent, height) = (tip.hash(), tip.height() + 1);
        for plan in plans {
            self.request_count += 1;
            let draft = plan.draft.as_ref().unwrap_or(&draft).clone();
            let rewarded_miners = draft.body().list_rewarded_miners();
            let content = plan.content.clone().unwrap_or_else(|| PayloadContent::Given(plan.payload.clone()));
            let request = PayloadRequest {
                request_id: self.request_count,
                parent,
                height,
                version: draft.version(),
                timestamp_ms: draft.timestamp_ms(),
                fee_change: draft.body().get_fee_change(),
                rewarded_miners,
                content,
            };
            participant.effects.push(Effect::BuildPayload(request));
            self.drafts.insert(self.request_count, (plan, draft));
        }
    }

    pub fn sign_block(&mut self, participant: &mut Participant, request_id: u64, commitment: PayloadCommitment) {
        let Some((plan, draft)) = self.drafts.remove(&request_id) else { return };
        let block = Arc::new(draft.sign_block(&*participant.keyrings[&plan.key], commitment));
        match plan.withholding {
            Withholding::Chunk => self.chunk_delays.set_delay(block.hash(), Duration::MAX),
            Withholding::LateChunk(delay) => self.chunk_delays.set_delay(block.hash(), delay),
            Withholding::Nothing | Withholding::Payload => {}
        }
        if plan.withholding != Withholding::Payload {
            participant.effects.push(Effect::BlockProposed { request_id, block: block.clone() });
        }
        self.proposals.push(Proposal { plan, block, is_released: false });
    }

    /// Returns `None` unless `hash` is an own block.
    pub fn find_withholding(&self, hash: &Hash) -> Option<Withholding> {
        self.proposals.iter().find(|proposal| proposal.block.hash() == *hash).map(|proposal| proposal.plan.withholding)
    }

    pub fn get_chunk_delay(&self, hash: &Hash) -> Duration {
        self.chunk_delays.get_delay(hash)
    }

    pub fn remove_blocks(&mut self, hashes: &[Hash]) {
        self.proposals.retain(|proposal| !hashes.contains(&proposal.block.hash()));
    }

    /// Returns the oldest block that is still hidden or awaits the attacker's prepares.
    pub fn find_hidden_block(&self) -> Option<&Arc<Block>> {
        let is_hidden = |proposal: &&Proposal| !proposal.is_released || proposal.plan.prepare.is_some();
        self.proposals.iter().find(is_hidden).map(|proposal| &proposal.block)
    }

    pub fn release_blocks(&mut self, participant: &mut Participant) {
        let (stored_height, tip_height) = (participant.tree().stored().height(), participant.tree().tip().height());
        self.proposals.retain(|proposal| proposal.block.height() > stored_height);
        for Proposal { plan, block, is_released } in &mut self.proposals {
            // A rival that got a certificate without visible prepares must not keep a block hidden.
            let is_due = |trigger: Trigger, participant: &Participant| {
                trigger.has_occurred(participant, block)
                    || matches!(trigger, Trigger::RivalPrepares(_) | Trigger::RivalAge(_))
                        && block.height() <= tip_height
            };
            if !*is_released && is_due(plan.release, participant) {
                *is_released = true;
                participant.add_count(plan.counter_name, 1);
                participant.publish_message(&plan.audience, ConsensusMessage::Block(block.clone()));
                tracing::info!(
                    block = %block.hash(),
                    height = block.height(),
                    transaction_count = block.header().payload.transaction_count,
                    wall_ms = participant.now.wall_ms,
                    is_withheld = plan.withholding != Withholding::Nothing,
                    counter = plan.counter_name,
                    "released a block"
                );
            }
            if *is_released && plan.prepare.take_if(|trigger| is_due(*trigger, participant)).is_some() {
                participant.publish_signatures(participant.build_statement(block, Phase::Prepare));
                // Half a quorum wins the tie of rule C2, and does not start the next height.
                let quorum_size = participant.parameters().votes_per_block as usize;
                let max_count = if block.height() < tip_height { usize::MAX } else { quorum_size / 2 };
                let vote_count = participant.publish_votes(max_count, |_, hash| *hash == block.hash());
                participant.add_count("released_hidden_votes", vote_count);
            }
        }
    }
}
