//! A strategy against payload notices (rule L8). See `journal/payload-notices.md`.

use std::sync::Arc;

use nilvara_consensus::{Effect, PayloadContent};
use nilvara_types::{Block, ConsensusMessage, Hash, PayloadCommitment, PayloadDescription, PayloadNotice};

use crate::attack::{
    engine::{Policy, Ranks, Strategy},
    participant::{Audience, Participant},
    payloads::PayloadSource,
    proposals::BlockPlan,
};

/// As the best leader, announces unseen transfers as early as it can. It then proposes other unseen transfers, or nothing.
pub struct DecoyNotices {
    payloads: PayloadSource,
    last_parent: Hash,
}

impl DecoyNotices {
    pub fn new() -> Self {
        Self { payloads: PayloadSource::new(None), last_parent: Hash::ZERO }
    }
}

impl Strategy for DecoyNotices {
    fn get_policy(&self) -> Policy {
        Policy { publishes_votes: true, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        let key = ranks.find_leading_key().filter(|_| participant.tree().tip().height() % 4 < 2);
        let plan = key.zip(self.payloads.poll_cold_payload());
        Vec::from_iter(plan.map(|(key, payload)| BlockPlan { payload, ..BlockPlan::new("cold_blocks", key) }))
    }

    fn observe_early_payload(&mut self, participant: &mut Participant, parent: Hash, commitment: PayloadCommitment) {
        let Some(height) = participant.tree().find_block(&parent).map(|block| block.height() + 1) else { return };
        let leader = participant.consensus.list_likely_leaders(parent)[0];
        let Some(keyring) = participant.keyrings.get(&leader) else { return };
        let PayloadCommitment { transaction_count, transactions_root, .. } = commitment;
        let payload = PayloadDescription { height, parent, leader, transaction_count, transactions_root };
        let notice = PayloadNotice { payload, signature: keyring.sign(&payload.compute_id()) };
        participant.effects.push(Effect::CheckEarlyPayload { payload, source: None });
        participant.send_message(&Audience::All, ConsensusMessage::PayloadNotice(notice.into()));
        participant.add_count("decoy_notices", 1);
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let parent = participant.consensus.candidate().filter(|hash| *hash != self.last_parent)?;
        let height = participant.tree().tip().height() + 2;
        self.last_parent = parent;
        if participant.keyrings.contains_key(&participant.consensus.list_likely_leaders(parent)[0]) {
            let content = PayloadContent::Given(self.payloads.poll_cold_payload()?);
            participant.effects.push(Effect::ExpectProposal { parent, height, content, is_announced: true });
        }
        None
    }
}
