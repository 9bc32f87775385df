//! Mines a private branch that gains height on delayed honest miners, and makes a minority of signers prepare its end.
//!
//! By P1 that minority can prepare nothing lower, and the honest quorum needs it. The name is a tie-break in an own
//! turn, and otherwise an own prepare far above the tip. The other signers never accept it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use nilvara_consensus::{PayloadContent, TreeBlock, finality::draw_tie_break_signer};
use nilvara_types::{Block, ConsensusMessage, Hash, PeerId, Phase, PublicKey, Statement};

use super::{
    Strategy,
    participant::{Audience, BlockPlan, DraftId, Participant},
};

/// A prepare this many heights above a node's tip can become its provisional root.
const NAMING_LEAD_HEIGHTS: u64 = 3;

#[derive(Default)]
pub struct Outrun {
    signer_peers: BTreeMap<PublicKey, PeerId>,
    /// The own branch by height, with the draft of each block.
    branch: BTreeMap<u64, (DraftId, Arc<Block>)>,
    draft: Option<DraftId>,
    /// The height of the highest honest block.
    honest_height: u64,
    /// The last moment before that block reaches the other honest nodes.
    block_deadline: Option<Duration>,
    /// The height of the highest honest prepare.
    prepared_height: u64,
    /// The last moment before that prepare reaches the other honest nodes.
    prepare_deadline: Option<Duration>,
    /// The height of the last block that was named to the minority.
    named_height: u64,
}

/// Returns whether an honest node is about to have `k` votes on `parent`, and to time out on the smaller own votes.
fn is_proposal_due(participant: &Participant, parent: &TreeBlock) -> bool {
    let leaders = parent.leading_votes().iter().map(|entry| entry.vote.miner());
    let timeout_count = BTreeSet::from_iter(leaders.take_while(|key| participant.owns_key(key))).len() as u64;
    let wait =
        participant.delay_bound() + Duration::from_millis(timeout_count * participant.parameters().leader_timeout_ms);
    let votes = parent.list_votes_arrived_by(participant.now.monotonic.saturating_sub(wait));
    // A node's own votes reach it without delay, and supply the rest.
    votes.iter().filter(|vote| !participant.owns_key(&vote.miner())).count() >= participant.quorum_size() * 9 / 16
}

impl Outrun {
    fn extend_branch(&mut self, participant: &mut Participant) {
        if let Some((id, block)) = self.draft.and_then(|id| Some((id, participant.find_block(id)?))) {
            self.branch.insert(block.height(), (id, block));
            self.draft = None;
        }
        let tree = participant.tree();
        self.branch.retain(|height, _| *height > tree.final_block().height());
        let is_viable = |end: &&TreeBlock| end.height() >= self.honest_height && end.extends_final_block();
        let end = self.branch.values().next_back().and_then(|(_, block)| tree.get_block(&block.hash()));
        let parent = end.filter(is_viable).unwrap_or(tree.tip());
        let (hash, can_extend) = (parent.hash(), participant.can_extend(parent));
        if end.filter(is_viable).is_none() && !std::mem::take(&mut self.branch).is_empty() {
            self.draft = None;
            participant.add_count("abandoned_branches", 1);
        }
        participant.mine_on(hash);
        if can_extend {
            self.draft = participant.request_block(hash, BlockPlan::new(PayloadContent::Mempool));
        }
    }

    fn release_blocks(&self, participant: &mut Participant, max_height: u64, audience: Audience) {
        for (id, block) in self.branch.range(..=max_height).map(|(_, entry)| entry) {
            if participant.tree().get_validated(&block.hash()).is_none() {
                participant.release_block(*id, audience);
            }
        }
    }

    /// Gives the next own block to the signer whose turn it is, just before any honest sibling exists. That signer names
    /// it, so the root follows the own branch at the honest pace while the lead grows.
    fn release_next_block(&self, participant: &mut Participant) -> Option<()> {
        let tree = participant.tree();
        let (_, block) = self.branch.values().find(|(_, block)| tree.get_validated(&block.hash()).is_none())?;
        let is_due =
            block.height() <= self.honest_height || is_proposal_due(participant, tree.get_block(&block.parent())?);
        let lead_vote_count = participant.count_hidden_votes(&block.hash());
        let has_lead = lead_vote_count + participant.quorum_size() * 3 / 8
            >= (NAMING_LEAD_HEIGHTS as usize - 1) * participant.quorum_size();
        if !is_due || has_lead {
            return None;
        }
        let signer = draw_tie_break_signer(participant.consensus.checkpoint(), block.height())?;
        let peers = [*self.signer_peers.get(&signer).or(participant.peer_tips.keys().next())?];
        self.release_blocks(participant, block.height(), Audience::Peers(&peers));
        participant.publish_tie_break(block.height(), block.hash(), Audience::Peers(&peers));
        // The smallest votes cost the honest leaders timeouts.
        participant.release_smallest_votes(block, participant.quorum_size() * 3 / 16, Audience::Peers(&peers));
        Some(())
    }

    /// Names the own block at `height` to a quarter of the peers, by a tie-break in an own turn and else by a prepare.
    fn name_block(&mut self, participant: &mut Participant, height: u64) -> Option<()> {
        let (_, block) = self.branch.get(&height)?;
        let mut peers = Vec::from_iter(participant.peer_tips.keys().copied());
        peers.sort_by_key(|peer| participant.tree().get_block(&participant.peer_tips[peer]).map(TreeBlock::height));
        let (minority, majority) = peers.split_at(peers.len().div_ceil(4));
        self.release_blocks(participant, height, Audience::Peers(minority));
        // Messages that name no block fill the majority's limits for `height`, so that it drops the relayed name.
        if participant.has_tie_break_turn(height) {
            participant.publish_exclusive_tie_break(block, minority);
            for byte in [0, 1] {
                participant.publish_tie_break(height, Hash([byte; 32]), Audience::Peers(majority));
            }
        } else {
            let statement = participant.build_statement(block, Phase::Prepare);
            participant
                .publish_attestation(Statement { block: Hash::default(), ..statement }, Audience::Peers(majority));
            participant.publish_attestation(statement, Audience::Peers(minority));
            participant.add_count("naming_prepares", 1);
        }
        participant.add_count("named_blocks", 1);
        self.named_height = height;
        Some(())
    }
}

impl Strategy for Outrun {
    fn observe_message(&mut self, participant: &Participant, source: PeerId, message: &ConsensusMessage) {
        let deadline = Some(participant.now.monotonic + participant.delay_bound() * 7 / 8);
        match message {
            ConsensusMessage::Block(block)
                if block.height() > self.honest_height && !participant.owns_key(&block.header().leader) =>
            {
                (self.honest_height, self.block_deadline) = (block.height(), deadline);
            }
            ConsensusMessage::Attestation(attestation)
                if attestation.statement.height > self.prepared_height
                    && !participant.owns_signer(attestation.signer_index) =>
            {
                (self.prepared_height, self.prepare_deadline) = (attestation.statement.height, deadline);
            }
            ConsensusMessage::Heartbeat(heartbeat) => drop(self.signer_peers.entry(heartbeat.key).or_insert(source)),
            _ => {}
        }
    }

    fn run_step(&mut self, participant: &mut Participant) {
        self.extend_branch(participant);
        self.release_next_block(participant);
        let now = participant.now.monotonic;
        let max_height = self.honest_height + NAMING_LEAD_HEIGHTS - 1;
        if self.block_deadline.take_if(|deadline| *deadline <= now).is_some() {
            let is_blocked = self.honest_height <= self.named_height.min(self.prepared_height);
            if !is_blocked {
                self.name_block(participant, max_height);
            }
        }
        if self.prepare_deadline.take_if(|deadline| *deadline <= now).is_some()
            && self.prepared_height > self.named_height
            && let Some(height) = (self.prepared_height..=max_height)
                .rfind(|height| self.branch.contains_key(height) && participant.has_tie_break_turn(*height))
        {
            self.name_block(participant, height);
        }
    }
}
