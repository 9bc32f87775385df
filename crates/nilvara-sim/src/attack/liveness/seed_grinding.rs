//! Varies an epoch boundary until the draws of rule L1 give the attacker many consecutive heights, and censors there.

use nilvara_consensus::chain::LeaderDraw;
use nilvara_types::{BlockHeader, Checkpoint, PublicKey};

use super::{
    blocks::{publish_block, sign_empty_block},
    ranks::ForcedBackoff,
};
use crate::attack::{
    engine::{Policy, Ranks, Strategy},
    participant::Participant,
    proposals::{BlockPlan, Trigger},
};

const ATTEMPT_COUNT: u64 = 1 << 15;

pub struct SeedGrinding;

/// Returns whether the attacker is the first leader of `length` consecutive heights of the epoch.
fn has_run(participant: &Participant, checkpoint: &Checkpoint, draw: &LeaderDraw, length: u64) -> bool {
    let is_honest = |height: &u64| !participant.keyrings.contains_key(&draw.list_leaders(*height)[0]);
    let mut start = checkpoint.epoch * checkpoint.epoch_length + 1;
    while start + length <= checkpoint.get_end_height() {
        let Some(height) = (start..start + length).rfind(is_honest) else { return true };
        start = height + 1;
    }
    false
}

fn publish_boundary(participant: &mut Participant, key: PublicKey) -> Option<()> {
    let (tip, genesis) = (participant.tree().tip(), participant.consensus.genesis());
    let (draft, mut best_block, mut best_length) = (participant.assemble_draft(tip)?, None, 0);
    for timestamp_ms in 0..ATTEMPT_COUNT {
        let mut body = draft.body().clone();
        body.uncle_headers.push(BlockHeader { timestamp_ms, ..tip.block.header().clone() });
        let block = sign_empty_block(participant, key, body);
        let state =
            nilvara_consensus::chain::check_transition(genesis, &tip.state, &block).expect("the block is valid");
        let checkpoint = state.build_checkpoint(genesis);
        while has_run(participant, &checkpoint, state.leader_draw(), best_length + 1) {
            (best_block, best_length) = (Some(block.clone()), best_length + 1);
        }
    }
    let longest_run = participant.counters.entry("longest_run").or_default();
    *longest_run = best_length.max(*longest_run);
    publish_block(participant, "selected_boundaries", best_block?);
    Some(())
}

impl Strategy for SeedGrinding {
    fn get_policy(&self) -> Policy {
        ForcedBackoff.get_policy()
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        let is_boundary =
            participant.tree().tip().height() + 1 == participant.consensus.pool().checkpoint().get_end_height();
        let round = participant.consensus.round().expect("a height has started");
        let honest_time = round.get_due_time(ranks.leading_count, false);
        let release = Trigger::Time(honest_time.saturating_sub(participant.delay_bound() / 8));
        match ranks.find_leading_key().filter(|_| is_boundary).and_then(|key| publish_boundary(participant, key)) {
            Some(()) => Vec::new(),
            None => {
                let plans = ForcedBackoff.plan_blocks(participant, ranks).into_iter();
                plans.map(|plan| BlockPlan { release, ..plan }).collect()
            }
        }
    }
}
