//! Hides all votes, and releases them in one burst, which raises the margin that every unconfirmed block needs.

use nilvara_consensus::TreeBlock;

use super::{
    Strategy,
    participant::{Audience, BlockPlan, DraftId, Participant},
};

/// The last votes go to a hidden rival block from this many heights before the oldest vote leaves the honest trees.
const RIVAL_HEIGHT_COUNT: u64 = 8;

#[derive(Default)]
pub struct Withhold {
    rival: Option<DraftId>,
}

/// Returns whether the public sibling of the rival is about to become confirmable. Later votes would not delay it.
fn is_rival_due(participant: &Participant, id: DraftId) -> bool {
    let (tree, delay_bound) = (participant.tree(), participant.delay_bound());
    let sibling = participant.find_block(id).and_then(|rival| tree.get_best_block(rival.height()));
    let due_at = sibling.and_then(TreeBlock::validated_at).map(|time| time + delay_bound * 11 / 4);
    participant.is_obsolete(id) || due_at.is_some_and(|time| time <= participant.now.monotonic)
}

impl Strategy for Withhold {
    fn run_step(&mut self, participant: &mut Participant) {
        let (tip, base) = (participant.tree().tip(), participant.tree().base());
        let (tip_hash, can_extend) = (tip.hash(), participant.can_extend(tip));
        let is_large = participant.count_hidden_votes(&base.hash()) >= 2 * participant.quorum_size();
        let expiry_height = participant.tree().final_block().height() + RIVAL_HEIGHT_COUNT;
        let lowest_height = participant.find_lowest_hidden_height();
        let is_expiring =
            lowest_height.is_some_and(|height| height + participant.parameters().late_vote_heights <= expiry_height);
        if self.rival.is_none() && is_expiring && can_extend {
            self.rival = participant.request_block(tip_hash, BlockPlan::without_transactions());
        }
        if self.rival.is_some_and(|id| is_rival_due(participant, id))
            || (is_large && participant.take_trigger().is_some())
        {
            if let Some(id) = self.rival.take() {
                participant.release_block(id, Audience::All);
            }
            let vote_count = participant.release_all_votes();
            participant.add_count("vote_bursts", 1);
            tracing::info!(vote_count, "released withheld votes");
        }
        let rival = self.rival.and_then(|id| participant.find_block(id));
        participant.mine_on(rival.map_or(tip_hash, |rival| rival.hash()));
    }
}
