//! Strategies against the re-election of rule L7. Their prepares approve their own blocks and complain about all others.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{
    PayloadContent,
    chain::{BlockDraft, VoteSource},
    is_approval, is_term_start,
};
use nilvara_types::{Block, Certificate, ConsensusMessage, Hash, Phase, is_quorum};

use crate::{
    Delivery,
    attack::{
        engine::{Policy, Ranks, Strategy},
        participant::Participant,
        proposals::{BlockPlan, Trigger},
    },
};

/// How an incumbent uses its position.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Abuse {
    /// Its blocks are as late and as empty as the signers approve. It lets the last heights of its term time out.
    Delay,
    /// Its blocks are timely and have no transfers.
    Censorship,
    /// Its blocks omit the honest votes that [`delay_votes_and_blocks`] has kept from the signers that approve it.
    VoteOmission,
}

pub struct Incumbent {
    abuse: Abuse,
    /// The honest blocks above the tip about which it has complained.
    complained_blocks: Vec<Hash>,
}

/// Keeps the view timeouts short and makes honest leaders miss them, and keeps the votes from two signers in five.
pub fn delay_votes_and_blocks(delivery: &Delivery) -> Option<bool> {
    Some(match delivery.message {
        ConsensusMessage::Block(_) => delivery.recipient.0 % 5 >= 2,
        ConsensusMessage::Vote(_) => delivery.recipient.0 % 5 < 2,
        _ => false,
    })
}

/// Returns the quorum of the prepares on `block` that most favours an own leader, or most harms an honest one.
fn select_certificate(participant: &Participant, block: &Block) -> Option<Certificate> {
    let (pool, is_own) = (participant.consensus.pool(), participant.is_own_block(block));
    let statement = participant.build_statement(block, Phase::Prepare);
    let (table, mut signatures) =
        (&pool.checkpoint().table, pool.build_full_certificate(statement)?.signatures.to_vec());
    signatures.sort_by_key(|(_, signature)| is_approval(signature) != is_own);
    let mut weight = 0;
    signatures.retain(|(index, signature)| {
        let is_kept = is_approval(signature) == is_own || !is_quorum(weight, table.compute_total_weight());
        weight += u128::from(table.signers[usize::from(*index)].weight);
        is_kept
    });
    signatures.sort_unstable_by_key(|(index, _)| *index);
    Some(Certificate { statement, signatures: Arc::new(signatures) })
}

/// Returns a child of the tip with every own vote, and the honest late votes that are at least `min_vote_age` old.
fn assemble_draft(participant: &Participant, min_vote_age: Duration) -> Option<BlockDraft> {
    let (consensus, tree, tip) = (&participant.consensus, participant.tree(), participant.tree().tip());
    let mut body = consensus.assemble_draft(tip)?.body().clone();
    if !body.certificates.is_empty() {
        body.certificates = vec![select_certificate(participant, &tip.block)?];
    }
    let latest_ms = participant.now.wall_ms - min_vote_age.as_millis() as u64;
    let vote_parents = consensus.collect_vote_parents(tip);
    let blocks = tree.list_blocks(..=tip.height()).filter(|entry| vote_parents.contains(&entry.hash()));
    let votes = Vec::from_iter(blocks.map(|entry| {
        let votes = entry.votes().iter().copied();
        let votes =
            votes.filter(|vote| vote.timestamp_ms() <= latest_ms || participant.keyrings.contains_key(&vote.miner()));
        (&*entry.block, Vec::from_iter(votes))
    }));
    let sources = Vec::from_iter(votes.iter().map(|(block, votes)| VoteSource { block, votes }));
    let quorum_votes = tree.list_votes(&participant.find_quorum_block()?.hash());
    (body.votes, body.late_votes, body.uncle_headers) = Default::default();
    Some(BlockDraft::complete_body(consensus.genesis(), &tip.state, quorum_votes, &sources, body))
}

impl Incumbent {
    pub fn new(abuse: Abuse) -> Self {
        Self { abuse, complained_blocks: Vec::new() }
    }
}

impl Strategy for Incumbent {
    fn get_policy(&self) -> Policy {
        Policy { publishes_votes: self.abuse != Abuse::Delay, contests_heights: true, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        participant.states_opinions = true;
        let round = participant.consensus.round().expect("a height has started");
        let (start_time, delay, tip) = (round.start_time, round.delay, participant.tree().tip());
        let height = tip.height() + 1;
        let previous = participant.tree().find_block(&tip.block.parent()).map(|entry| entry.block.header().leader);
        let Some(key) = ranks.find_leading_key() else { return Vec::new() };
        participant.add_count("reelections", usize::from(previous == Some(key)));
        // A failure counts only against the leader's next block, so the last two of a term are free.
        let is_last = is_term_start(height + 2);
        let omits_transfers = is_last || is_term_start(height + 4) || self.abuse == Abuse::Censorship;
        let (release, min_vote_age, extra_age) = match self.abuse {
            Abuse::Delay if is_last => (Trigger::RivalPrepares(0.1), Duration::ZERO, Duration::ZERO),
            Abuse::Delay => (Trigger::Time(start_time + delay / 2), Duration::ZERO, delay),
            Abuse::Censorship => (Trigger::IMMEDIATE, Duration::ZERO, Duration::ZERO),
            Abuse::VoteOmission if is_last => (Trigger::IMMEDIATE, Duration::from_secs(3_600), Duration::ZERO),
            Abuse::VoteOmission => (Trigger::IMMEDIATE, participant.delay_bound(), delay),
        };
        let content = (!omits_transfers).then_some(PayloadContent::Mempool { max_bytes: u64::MAX, extra_age });
        let draft = assemble_draft(participant, min_vote_age);
        vec![BlockPlan { release, content, draft, ..BlockPlan::new("incumbent_blocks", key) }]
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let (tree, height) = (participant.tree(), participant.tree().tip().height() + 1);
        self.complained_blocks.retain(|hash| tree.find_block(hash).is_some_and(|entry| entry.height() == height));
        let has_own_block = tree.list_blocks(height..=height).any(|entry| participant.is_own_block(&entry.block));
        let blocks = tree.list_blocks(height..=height).filter(|entry| !self.complained_blocks.contains(&entry.hash()));
        for block in Vec::from_iter(blocks.filter(|_| !has_own_block).map(|entry| entry.block.clone())) {
            self.complained_blocks.push(block.hash());
            participant.publish_signatures(participant.build_statement(&block, Phase::Prepare));
        }
        None
    }
}
