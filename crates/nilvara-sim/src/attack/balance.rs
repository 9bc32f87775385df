//! Keeps two branches level, with one half of the honest nodes voting on each, so that neither is confirmed.

use std::{collections::BTreeMap, time::Duration};

use nilvara_consensus::TreeBlock;
use nilvara_types::{ConsensusMessage, Hash, PeerId};

use super::{
    Delivery, Strategy,
    participant::{Audience, BlockPlan, DraftId, Participant, get_side},
};

/// Creates forks and levels them. Side `i` of the peers is meant to vote on `branches[i]`.
#[derive(Default)]
pub struct Balancer {
    branches: Option<[Hash; 2]>,
    /// A hidden block that waits for an honest sibling.
    rival: Option<DraftId>,
    /// The side that first had each recent block, by height and hash.
    block_sides: BTreeMap<(u64, Hash), usize>,
    next_push_at: Duration,
    /// The highest height whose tie-break turn has been considered.
    turn_height: u64,
}

/// Returns whether hidden votes, and the honest votes that are in transit, can still close the gap between `branches`.
fn can_level(participant: &Participant, branches: [Hash; 2]) -> bool {
    let transit_count = participant.parameters().get_vote_rate() * participant.delay_bound().as_secs_f64() * 0.75;
    let root = participant.tree().root().hash();
    (0..2).all(|side| {
        let (own, other) = (&branches[side], &branches[1 - side]);
        let reachable = participant.count_support(own) + participant.count_hidden_votes(own) + transit_count as usize;
        participant.tree().is_ancestor(&root, own) && reachable >= participant.count_support(other)
    })
}

impl Balancer {
    pub fn observe_message(&mut self, source: PeerId, message: &ConsensusMessage) {
        if let ConsensusMessage::Block(block) = message {
            self.block_sides.entry((block.height(), block.hash())).or_insert(get_side(source));
        }
    }

    pub fn find_fork_height(&self, participant: &Participant) -> Option<u64> {
        participant.tree().get_block(&self.branches?[0]).map(TreeBlock::height)
    }

    pub fn run_step(&mut self, participant: &mut Participant) {
        let heights = participant.tree().final_block().height()..participant.tree().tip().height() + 8;
        self.block_sides.retain(|(height, _), _| heights.contains(height));
        if self.branches.take_if(|branches| !can_level(participant, *branches)).is_some() {
            participant.release_all_votes();
        }
        if self.branches.is_none() {
            self.branches = self.find_open_fork(participant).or_else(|| self.create_fork(participant));
            participant.add_count("balanced_forks", self.branches.is_some().into());
        }
        if let Some(branches) = self.branches {
            self.balance_branches(participant, branches);
        }
    }

    /// Orders `heavier` and `lighter` so that `heavier` belongs to the side that had it first.
    fn assign_sides(&self, heavier: &TreeBlock, lighter: Hash) -> [Hash; 2] {
        match self.block_sides.get(&(heavier.height(), heavier.hash())) {
            Some(1) => [lighter, heavier.hash()],
            _ => [heavier.hash(), lighter],
        }
    }

    /// Returns the lowest fork above the root that honest votes have left nearly level, as a partition does.
    fn find_open_fork(&self, participant: &Participant) -> Option<[Hash; 2]> {
        let tree = participant.tree();
        (tree.root().height()..tree.tip().height()).find_map(|height| {
            let [heavier, lighter] = *participant.rank_children(tree.get_best_block(height)?).first_chunk()?;
            let branches = self.assign_sides(heavier, lighter.hash());
            let is_level = tree.get_support(lighter) * 2 > tree.get_support(heavier);
            (is_level && can_level(participant, branches)).then_some(branches)
        })
    }

    /// Reaches a quorum first with hidden votes, mines on the hidden block, and releases it beside its honest sibling.
    fn create_fork(&mut self, participant: &mut Participant) -> Option<[Hash; 2]> {
        let tree = participant.tree();
        let rival = self.rival.and_then(|id| participant.find_block(id));
        let is_abandoned = rival.as_ref().is_some_and(|rival| !tree.is_ancestor(&rival.parent(), &tree.tip().hash()));
        self.rival.take_if(|id| is_abandoned || participant.is_obsolete(*id));
        let Some(id) = self.rival else {
            let (tip, can_extend) = (tree.tip().hash(), participant.can_extend(tree.tip()));
            participant.mine_on(tip);
            self.rival =
                can_extend.then(|| participant.request_block(tip, BlockPlan::without_transactions())).flatten();
            return None;
        };
        let rival = rival?;
        let sibling = tree.get_best_block(rival.height());
        let branches = sibling.map(|sibling| self.assign_sides(sibling, rival.hash()));
        participant.mine_on(rival.hash());
        participant.release_block(id, Audience::Side(usize::from(branches?[1] == rival.hash())));
        self.rival = None;
        branches
    }

    fn balance_branches(&mut self, participant: &mut Participant, branches: [Hash; 2]) {
        let supports = branches.map(|branch| participant.count_support(&branch));
        let mut target = supports[0].max(supports[1]);
        // Extra votes on both branches, each to its own side, separate sides that vote on the same branch.
        if participant.now.monotonic >= self.next_push_at && has_defecting_side(participant, branches) {
            self.next_push_at = participant.now.monotonic + participant.delay_bound() / 8;
            target += participant.quorum_size() / 8;
        }
        for side in 0..2 {
            let count = participant.release_votes(&branches[side], target - supports[side], Audience::Side(side));
            participant.add_count("levelling_votes", count);
        }
        let count_total = |branch: &&Hash| participant.count_support(branch) + participant.count_hidden_votes(branch);
        let weaker = branches.iter().min_by_key(count_total).and_then(|branch| participant.tree().get_block(branch));
        if let Some(tip) = weaker.map(|branch| participant.find_branch_tip(branch).hash()) {
            participant.mine_on(tip);
        }
    }

    /// Returns a new height at which the attacker names the tie-break, with the block of each branch at that height.
    pub fn poll_tie_break_turn(&mut self, participant: &Participant) -> Option<(u64, [Hash; 2])> {
        let tree = participant.tree();
        let [first, second] = self.branches?.map(|branch| Some(participant.find_branch_tip(tree.get_block(&branch)?)));
        let tips = [first?, second?];
        let height = tips[0].height().min(tips[1].height());
        let is_new = std::mem::replace(&mut self.turn_height, height) != height;
        let [first, second] = tips.map(|tip| tree.get_ancestor(tip, height).map(TreeBlock::hash));
        (is_new && participant.has_tie_break_turn(height)).then_some((height, [first?, second?]))
    }

    /// Votes and blocks cross between the sides after `Δ`, so each side sees its own branch ahead.
    pub fn is_delayed(delivery: Delivery) -> bool {
        let is_chain_message = matches!(delivery.message, ConsensusMessage::Vote(_) | ConsensusMessage::Block(_));
        !is_chain_message || get_side(delivery.sender) != get_side(delivery.recipient)
    }
}

fn has_defecting_side(participant: &Participant, branches: [Hash; 2]) -> bool {
    let tips = participant.peer_tips.iter();
    let switched_peers =
        tips.filter(|(peer, tip)| participant.tree().is_ancestor(&branches[1 - get_side(**peer)], tip));
    switched_peers.count() * 4 > participant.peer_tips.len()
}

/// Balances, and names a different block to each side in its own tie-break turns.
#[derive(Default)]
pub struct Balance(Balancer);

impl Strategy for Balance {
    fn observe_message(&mut self, _participant: &Participant, source: PeerId, message: &ConsensusMessage) {
        self.0.observe_message(source, message);
    }

    fn run_step(&mut self, participant: &mut Participant) {
        self.0.run_step(participant);
        if let Some((height, blocks)) = self.0.poll_tie_break_turn(participant) {
            (0..2).for_each(|side| participant.publish_tie_break(height, blocks[side], Audience::Side(side)));
        }
    }

    fn is_delayed(&self, delivery: Delivery) -> bool {
        Balancer::is_delayed(delivery)
    }
}
