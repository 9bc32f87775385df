//! Strategies against rule C7. The first two use a partition whose larger side needs the attacker's prepares for a certificate.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::Now;
use nilvara_types::{Block, ConsensusMessage, PeerId, PublicKey, Vote};

use super::blocks::{publish_block, release_payload, sign_block_variant, sign_empty_block};
use crate::{
    Conditions,
    attack::{
        engine::{Policy, Ranks, Signing, Strategy},
        participant::{Audience, Participant},
        proposals::{BlockPlan, Trigger},
    },
};

/// Returns the duration of a height after which leaders omit its late votes.
fn get_omission_timeout(participant: &Participant) -> Duration {
    (10 * participant.delay_bound()).max(8 * Duration::from_millis(participant.parameters().block_interval_ms))
}

/// Returns a height whose votes only the next three blocks can include.
fn get_old_height(participant: &Participant) -> u64 {
    (participant.tree().tip().height() + 3).saturating_sub(participant.parameters().late_vote_heights)
}

/// Once the tip is `height_duration` old, completes a certificate above it for the largest of `sides`.
pub fn complete_height(participant: &mut Participant, sides: &[usize], height_duration: Duration) -> Option<()> {
    let largest_side = sides.iter().max_by_key(|side| sides.iter().filter(|other| other == side).count());
    let tree = participant.tree();
    tree.tip().get_prepare_time().filter(|time| *time + height_duration <= participant.now.monotonic)?;
    let certificate =
        tree.list_blocks(tree.tip().height() + 1..).find_map(|entry| participant.complete_certificate(&entry.block))?;
    let peer = PeerId(sides.iter().position(|side| Some(side) == largest_side).unwrap_or(0) as u64);
    if participant.consensus.pool().find_certificate(&certificate.statement).is_none() {
        participant.add_count("timed_certificates", 1);
        participant.publish_message(&Audience::Peer(peer), ConsensusMessage::Certificate(certificate));
    }
    Some(())
}

/// Lets the votes expire only on the smaller side. After the heal it publishes one of them per height, so that this side
/// delays the other's blocks, prepares a rival, and cannot commit.
#[derive(Default)]
pub struct PartialExpiry {
    sides: Vec<usize>,
    last_vote_height: u64,
}

impl Strategy for PartialExpiry {
    fn get_policy(&self) -> Policy {
        Policy::DEFAULT
    }

    fn observe_conditions(&mut self, _now: Now, conditions: &Conditions) {
        self.sides.clone_from(&conditions.sides);
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        if let Some(key) = ranks.keys.get(ranks.leading_count).filter(|_| self.sides.is_empty())
            && let Some(block) = sign_block_variant(participant, *key, 0)
        {
            let message = release_payload(participant, block);
            participant.publish_message(&Audience::All, message);
        }
        Vec::new()
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        complete_height(participant, &self.sides, get_omission_timeout(participant) * 9 / 10);
        let tip_height = participant.tree().tip().height();
        if self.sides.is_empty() && std::mem::replace(&mut self.last_vote_height, tip_height) != tip_height {
            let old_height = get_old_height(participant);
            let vote_count = participant.publish_votes(1, |height, _| height == old_height);
            participant.add_count("old_votes", vote_count);
        }
        None
    }
}

/// Ends each height after the leaders' timeout and before the signers', so that only its own late votes are included.
#[derive(Default)]
pub struct VoteOmission {
    sides: Vec<usize>,
}

impl Strategy for VoteOmission {
    fn get_policy(&self) -> Policy {
        Policy { signing: Signing::OwnCommits, ..Policy::DEFAULT }
    }

    fn observe_conditions(&mut self, _now: Now, conditions: &Conditions) {
        self.sides.clone_from(&conditions.sides);
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        participant.includes_expired_votes = true;
        let prepare = self.sides.is_empty().then_some(Trigger::IMMEDIATE);
        Vec::from_iter(ranks.keys.first().map(|key| BlockPlan { prepare, ..BlockPlan::new("early_blocks", *key) }))
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        complete_height(participant, &self.sides, get_omission_timeout(participant) + participant.delay_bound());
        None
    }
}

/// About this many of the blocks that a restarted node reads are the attacker's.
const FUTURE_TIMESTAMP_COUNT: u32 = 6;

/// Gives its blocks future timestamps, so that nodes resuming after an outage find the chain recent. It fills the vote
/// limits of earlier heights during the outage.
#[derive(Default)]
pub struct FutureTimestamps {
    /// The key with which it has yet to propose a child of this height.
    leading_key: Option<(u64, PublicKey)>,
    block_count: u32,
}

impl FutureTimestamps {
    fn propose_block(&mut self, participant: &mut Participant) -> Option<()> {
        let (tip_height, block) = (participant.tree().tip().height(), participant.find_quorum_block()?.block.clone());
        let sets_median =
            2 * participant.list_own_votes(&block).len() > participant.parameters().votes_per_block as usize;
        let (_, key) = self.leading_key.take_if(|(height, _)| sets_median && *height == tip_height)?;
        self.block_count += 1;
        let offset = 2 * get_omission_timeout(participant) * (1 + self.block_count % FUTURE_TIMESTAMP_COUNT);
        let timestamp_ms = participant.now.wall_ms + offset.as_millis() as u64;
        // The driver mines with the true time, so each hidden vote is replaced by one with `timestamp_ms`.
        for vote in &mut participant.own_votes.get_mut(&(block.height(), block.hash()))?.votes {
            let (first_nonce, miner) = (vote.get_fingerprint() / 2, vote.miner());
            let mut attempts = (first_nonce..).map(|nonce| Vote::new(block.hash(), miner, timestamp_ms, nonce));
            *vote = attempts.find(|attempt| attempt.meets_work(block.header().vote_work))?;
        }
        let body = participant.assemble_draft(participant.tree().tip())?.body().clone();
        publish_block(participant, "future_blocks", sign_empty_block(participant, key, body));
        Some(())
    }
}

impl Strategy for FutureTimestamps {
    fn get_policy(&self) -> Policy {
        Policy::DEFAULT
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        let tip_height = participant.tree().tip().height();
        participant.includes_expired_votes = tip_height > participant.parameters().late_vote_heights + 2;
        self.leading_key = ranks.find_leading_key().map(|key| (tip_height, key));
        Vec::new()
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        self.propose_block(participant);
        // A leader that lacks the majority of its quorum mines the rest while the honest rank is not due.
        let quorum_block = self.leading_key.and_then(|_| participant.find_quorum_block());
        quorum_block.map(|entry| entry.block.clone()).or_else(|| find_unfilled_block(participant))
    }
}

/// Returns the highest block of the chain that can take more own votes.
fn find_unfilled_block(participant: &Participant) -> Option<Arc<Block>> {
    let (tree, vote_limit) = (participant.tree(), participant.parameters().get_vote_limit());
    let mut blocks = tree.list_ancestors(tree.tip().hash()).map(|entry| &entry.block);
    blocks.find(|block| participant.list_own_votes(block).len() < vote_limit * 9 / 10).cloned()
}

/// Gives one side of a partition its hidden votes, so that the other side will delay that side's next block. The prepares on
/// that block then cancel the expiry, and the attacker's blocks include the votes that it mined in the stall.
#[derive(Default)]
pub struct ExpiryCancellation {
    is_partitioned: bool,
    /// The tip's height in the last partition.
    stall_height: Option<u64>,
}

impl Strategy for ExpiryCancellation {
    fn get_policy(&self) -> Policy {
        Policy::DEFAULT
    }

    fn observe_conditions(&mut self, _now: Now, conditions: &Conditions) {
        self.is_partitioned = !conditions.sides.is_empty();
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        participant.includes_expired_votes = true;
        let key = ranks.find_leading_key().filter(|_| self.stall_height.is_some() && !self.is_partitioned);
        Vec::from_iter(key.map(|key| BlockPlan::new("early_blocks", key)))
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let (tip_height, old_height) = (participant.tree().tip().height(), get_old_height(participant));
        self.stall_height.take_if(|height| *height < old_height);
        if self.stall_height.is_none() && self.is_partitioned {
            self.stall_height = Some(tip_height);
            for message in participant.take_votes(usize::MAX, |_, _| true) {
                participant.add_count("one_sided_votes", 1);
                participant.publish_message(&Audience::Peer(PeerId(0)), message);
            }
        } else if self.stall_height.is_none() {
            participant.publish_votes(usize::MAX, |height, _| height <= old_height);
        }
        find_unfilled_block(participant)
    }
}
