//! A strategy against mining on the candidate (rule C2).

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use nilvara_consensus::MAX_PAYLOAD_RANK;
use nilvara_types::{Block, ConsensusMessage, PublicKey};

use super::{
    DelayRule,
    blocks::{release_payload, sign_block_variant},
};
use crate::attack::{
    engine::{Policy, Ranks, Strategy},
    participant::{Audience, Participant},
    proposals::BlockPlan,
};

/// Sends each peer a different block. A node keeps two blocks per leader, so it drops the votes on all others.
#[derive(Default)]
pub struct VoteSplitting {
    /// Published votes earn weight. Hidden ones do not help the vote bound.
    publishes_votes: bool,
    /// The height whose blocks take `Δ`.
    delayed_height: Arc<AtomicU64>,
    /// The unused keys of that height, best first.
    keys: Vec<PublicKey>,
    /// When the last used key is disqualified.
    disqualification_time: Duration,
}

impl VoteSplitting {
    pub fn new(publishes_votes: bool) -> Self {
        Self { publishes_votes, ..Self::default() }
    }

    pub fn create_delay_rule(&self) -> DelayRule {
        let height = self.delayed_height.clone();
        Box::new(move |delivery| match delivery.message {
            ConsensusMessage::Block(block) => Some(block.height() == height.load(Ordering::Relaxed)),
            _ => Some(false),
        })
    }
}

impl Strategy for VoteSplitting {
    fn get_policy(&self) -> Policy {
        Policy { publishes_votes: self.publishes_votes, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, _participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        self.keys = ranks.keys.iter().copied().take(ranks.leading_count.clamp(1, 2)).collect();
        Vec::new()
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let (tip, now) = (participant.tree().tip(), participant.now.monotonic);
        let leaders = participant.consensus.list_likely_leaders(tip.hash());
        let is_due_early = leaders.iter().take(MAX_PAYLOAD_RANK + 1).any(|key| participant.keyrings.contains_key(key));
        if !is_due_early {
            return None;
        }
        self.delayed_height.store(tip.height() + 1, Ordering::Relaxed);
        let block_interval = Duration::from_millis(participant.parameters().block_interval_ms);
        let mining_time = tip.get_prepare_time()? + block_interval + participant.delay_bound() / 2;
        if now < mining_time.max(self.disqualification_time) || participant.consensus.round().is_none() {
            return None;
        }
        let key = self.keys.pop()?;
        self.disqualification_time = now + participant.delay_bound() * 9 / 10;
        participant.add_count("split_candidates", 1);
        for peer in Vec::from_iter(participant.peer_tips.keys().copied()) {
            let block = sign_block_variant(participant, key, peer.0)?;
            let message = release_payload(participant, block);
            participant.send_message(&Audience::Peer(peer), message);
        }
        None
    }
}
