//! Mines through the pauses of a long stall, and spends that work during the recovery. See `journal/pause-mining.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use nilvara_consensus::TreeBlock;
use nilvara_types::{Block, ConsensusMessage, Hash, PeerId, Phase, Vote};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    AttackKind, AttackerAccount, Delivery, Strategy, create_strategy,
    participant::{Audience, BlockPlan, DraftId, Participant},
};

#[derive(Clone, Copy, Debug)]
pub enum BlockRelease {
    /// The blocks up to this many heights above the honest tips.
    Lead(u64),
    /// The next block and this many more.
    Batch(u64),
}

#[derive(Clone, Copy, Debug)]
pub struct HoardPlan {
    /// Runs whenever honest nodes mine, and chooses all delays. With `Silent`, the hoarding continues instead.
    pub base_attack: AttackKind,
    /// The length of the private branch. All further work becomes votes on its end.
    pub max_block_count: usize,
    /// The votes in each private block, in multiples of `k`.
    pub quorums_per_block: usize,
    pub block_release: BlockRelease,
    pub block_release_interval: Duration,
    pub votes_per_second: u32,
}

impl HoardPlan {
    pub fn from_seed(seed: Hash) -> Self {
        use AttackKind::*;
        fn choose_value<T: Copy>(random: &mut ChaCha8Rng, values: &[T]) -> T {
            *values.choose(random).expect("values is not empty")
        }
        let random = &mut ChaCha8Rng::from_seed(seed.0);
        let releases =
            [BlockRelease::Lead(random.random_range(1..=8)), BlockRelease::Batch(random.random_range(0..48))];
        Self {
            base_attack: choose_value(random, &[Silent, Equivocate, Bounce, Mixed]),
            max_block_count: choose_value(random, &[0, 4, 32, usize::MAX]),
            quorums_per_block: choose_value(random, &[1, 1, 8]),
            block_release: choose_value(random, &releases),
            block_release_interval: Duration::from_secs(random.random_range(1..=10)),
            votes_per_second: choose_value(random, &[1_000, 3_500, 10_000, 100_000]),
        }
    }
}

pub struct Hoard {
    plan: HoardPlan,
    base_strategy: Box<dyn Strategy>,
    honest_vote_at: Option<Duration>,
    stepped_at: Duration,
    next_block_release_at: Duration,
    draft: Option<DraftId>,
    private_tip: Option<Hash>,
    /// By height.
    hidden_blocks: BTreeMap<u64, DraftId>,
    released_blocks: BTreeMap<u64, Arc<Block>>,
    votes: VecDeque<Vote>,
}

impl Hoard {
    pub fn new(plan: HoardPlan, participant: &Participant, account: &Option<Arc<AttackerAccount>>) -> Self {
        tracing::info!(?plan, "selected the plan");
        Self {
            plan,
            base_strategy: create_strategy(plan.base_attack, participant, account),
            honest_vote_at: None,
            stepped_at: participant.now.monotonic,
            next_block_release_at: Duration::ZERO,
            draft: None,
            private_tip: None,
            hidden_blocks: BTreeMap::new(),
            released_blocks: BTreeMap::new(),
            votes: VecDeque::new(),
        }
    }

    fn mine_privately(&mut self, participant: &mut Participant) {
        if let Some((id, block)) = self.draft.and_then(|id| Some((id, participant.find_block(id)?))) {
            self.hidden_blocks.insert(block.height(), id);
            (self.draft, self.private_tip) = (None, Some(block.hash()));
        }
        let private_tip = self.private_tip.and_then(|hash| participant.tree().get_block(&hash));
        if !private_tip.is_some_and(TreeBlock::extends_final_block) {
            (self.draft, self.private_tip, self.hidden_blocks, self.released_blocks) = Default::default();
        }
        // Nodes that are all down have stored only the blocks that they signed.
        if participant.peer_tips.is_empty() {
            self.private_tip.get_or_insert(participant.tree().root().hash());
        }
        let parent = *self
            .private_tip
            .get_or_insert_with(|| participant.find_branch_tip(find_highest_peer_tip(participant)).hash());
        participant.mine_on(parent);
        if self.hidden_blocks.len() >= self.plan.max_block_count {
            self.votes.extend(participant.take_hidden_votes());
        } else if self.draft.is_none()
            && participant.count_hidden_votes(&parent) >= self.plan.quorums_per_block * participant.quorum_size()
        {
            self.draft = participant.request_block(parent, BlockPlan::without_transactions());
            self.votes.extend(participant.take_hidden_votes().filter(|vote| vote.parent() != parent));
        }
    }

    /// Names and prepares the released blocks, to move the root before an honest block is confirmed.
    fn release_blocks(&mut self, participant: &mut Participant) {
        let tip_height = find_highest_peer_tip(participant).height();
        let max_height = match self.plan.block_release {
            BlockRelease::Lead(lead) => tip_height + lead,
            BlockRelease::Batch(count) => self.hidden_blocks.keys().next().map_or(0, |height| height + count),
        };
        let drafts = self.hidden_blocks.extract_if(..=max_height, |_, _| true);
        let blocks = Vec::from_iter(drafts.filter_map(|(_, id)| participant.release_block(id, Audience::All)));
        participant.add_count("hoarded_blocks", blocks.len());
        self.released_blocks.extend(blocks.iter().map(|block| (block.height(), block.clone())));
        for (height, block) in self.released_blocks.range(tip_height..).take(32) {
            participant.publish_tie_break(*height, block.hash(), Audience::All);
        }
        if let Some(block) = blocks.last() {
            participant.publish_attestation(participant.build_statement(block, Phase::Prepare), Audience::All);
        }
    }

    fn release_votes(&mut self, participant: &mut Participant, elapsed: Duration) {
        for _ in 0..(elapsed * self.plan.votes_per_second).as_secs() {
            let has_public_parent =
                |vote: &mut Vote| self.hidden_blocks.is_empty() || Some(vote.parent()) != self.private_tip;
            let Some(vote) = self.votes.pop_front_if(has_public_parent) else { return };
            participant.publish_message(ConsensusMessage::Vote(vote), Audience::All);
            participant.add_count("hoarded_votes", 1);
        }
    }
}

fn find_highest_peer_tip(participant: &Participant) -> &TreeBlock {
    let tips = participant.peer_tips.values().filter_map(|hash| participant.tree().get_block(hash));
    tips.max_by_key(|block| block.height()).unwrap_or(participant.tree().tip())
}

impl Strategy for Hoard {
    fn observe_message(&mut self, participant: &Participant, source: PeerId, message: &ConsensusMessage) {
        if matches!(message, ConsensusMessage::Vote(vote) if !participant.owns_key(&vote.miner())) {
            self.honest_vote_at = Some(participant.now.monotonic);
        }
        self.base_strategy.observe_message(participant, source, message);
    }

    fn run_step(&mut self, participant: &mut Participant) {
        let now = participant.now.monotonic;
        let elapsed = now - std::mem::replace(&mut self.stepped_at, now);
        if self.honest_vote_at.is_some_and(|time| time + 2 * participant.delay_bound() < now) {
            return self.mine_privately(participant);
        }
        if !participant.is_fault_active {
            if now >= self.next_block_release_at {
                self.next_block_release_at = now + self.plan.block_release_interval;
                self.release_blocks(participant);
            }
            self.release_votes(participant, elapsed);
        }
        if self.plan.base_attack == AttackKind::Silent && self.private_tip.is_some() {
            self.mine_privately(participant);
        } else {
            self.base_strategy.run_step(participant);
        }
    }

    fn is_delayed(&self, delivery: Delivery) -> bool {
        self.base_strategy.is_delayed(delivery)
    }

    fn sends_heartbeats(&self) -> bool {
        self.base_strategy.sends_heartbeats()
    }
}
