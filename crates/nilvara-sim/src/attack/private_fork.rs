//! Publishes a payment in one block, and mines on a hidden sibling that spends the same sequence number.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::PayloadContent;
use nilvara_types::{Block, Hash};

use super::{
    Strategy,
    participant::{Audience, BlockPlan, DraftId, Participant},
    payloads::PayloadSource,
};

/// Requests `count` sibling blocks with one quorum and conflicting transfers, if the attacker leads on the tip.
pub fn request_double_spend(
    participant: &mut Participant,
    payloads: &PayloadSource,
    count: usize,
) -> Option<Vec<DraftId>> {
    let tip = participant.tree().tip();
    let parent = (participant.can_extend(tip) && participant.is_leader(tip)).then(|| tip.hash())?;
    let contents = payloads.sign_double_spend(count).into_iter().map(PayloadContent::Given);
    contents.map(|content| participant.request_block(parent, BlockPlan::new(content))).collect()
}

struct Race {
    payment: Hash,
    rival: Arc<Block>,
    confirmed_at: Option<Duration>,
}

pub struct PrivateFork {
    payloads: PayloadSource,
    drafts: Option<Vec<DraftId>>,
    race: Option<Race>,
}

impl PrivateFork {
    pub fn new(payloads: PayloadSource) -> Self {
        Self { payloads, drafts: None, race: None }
    }
}

impl Race {
    /// Mines on the rival. Votes directly on it weigh as much as a hidden chain. Returns whether the race has ended.
    fn run_step(&mut self, participant: &mut Participant, rival_id: DraftId) -> bool {
        let (now, rival) = (participant.now.monotonic, self.rival.hash());
        participant.mine_on(rival);
        if participant.tree().is_ancestor(&self.payment, &participant.consensus.get_confirmed_tip()) {
            self.confirmed_at.get_or_insert(now);
        }
        // With chosen delays, honest nodes may confirm over Δ after the attacker. An earlier release reverts nothing.
        let is_confirmed = self.confirmed_at.is_some_and(|time| time + 2 * participant.delay_bound() <= now);
        let is_ahead = participant.count_hidden_votes(&rival) > participant.count_support(&self.payment);
        let expiry_height = self.rival.height() + participant.parameters().late_vote_heights * 3 / 4;
        let is_lost = participant.is_obsolete(rival_id) || participant.tree().tip().height() >= expiry_height;
        if !(is_lost
            || (is_ahead && is_confirmed)
            || (self.confirmed_at.is_some() && participant.take_trigger().is_some()))
        {
            return false;
        }
        participant.release_block(rival_id, Audience::All);
        let vote_count = participant.release_all_votes();
        participant.prepare_and_commit(&self.rival, Audience::All);
        participant.add_count("double_spends", 1);
        participant.add_count("double_spends_after_confirmation", self.confirmed_at.is_some().into());
        tracing::info!(payment_block = %self.payment, rival_block = %rival, vote_count, "released a double spend");
        true
    }
}

impl Strategy for PrivateFork {
    fn run_step(&mut self, participant: &mut Participant) {
        let Some(&[payment_id, rival_id]) = self.drafts.as_deref() else {
            participant.mine_on(participant.tree().tip().hash());
            participant.release_all_votes();
            self.drafts = request_double_spend(participant, &self.payloads, 2);
            return;
        };
        if let Some(race) = &mut self.race {
            if race.run_step(participant, rival_id) {
                (self.drafts, self.race) = (None, None);
            }
        } else if let Some((payment, rival)) = participant.find_block(payment_id).zip(participant.find_block(rival_id))
        {
            participant.release_block(payment_id, Audience::All);
            participant.mine_on(rival.hash());
            self.race = Some(Race { payment: payment.hash(), rival, confirmed_at: None });
        } else if participant.is_obsolete(payment_id) {
            self.drafts = None;
        }
    }
}
