//! What every strategy can do: observe the network, hide votes and blocks, and send anything to chosen peers.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use nilvara_consensus::{
    BlockTree, Consensus, Effect, Engine, EngineSetup, Input, Keyring, LOCAL_PEER, MiningJob, Now, Omission,
    PayloadContent, PayloadRequest, PayloadVerdict, SetupError, TreeBlock, finality::draw_tie_break_signer,
};
use nilvara_types::{
    Attestation, Block, BlockBody, BlockHeader, ConsensusMessage, Hash, Heartbeat, NetworkId, Parameters,
    PayloadCommitment, PeerId, Phase, PublicKey, Signature, SignerIndex, Statement, TieBreak, Vote, Work,
};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    ChunkDelays,
    triggers::{Trigger, TriggerMonitor},
};

/// The recipients of a message.
#[derive(Clone, Copy)]
pub enum Audience<'a> {
    All,
    /// The peers for which [`get_side`] returns this index.
    Side(usize),
    Peers(&'a [PeerId]),
}

/// Divides the peers into two halves.
pub fn get_side(peer: PeerId) -> usize {
    (peer.0 % 2) as usize
}

/// The part of a payload that peers cannot fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withholding {
    Nothing,
    /// The first chunk is never served.
    Chunk,
    /// The first chunk is served `Δ` after its request.
    LateChunk,
    /// The driver never gets the payload, so it serves no manifest either.
    Payload,
}

/// How a block deviates from an honest one.
pub struct BlockPlan {
    pub content: PayloadContent,
    /// Includes only as many honest votes as the quorum needs.
    pub omits_votes: bool,
    pub omits_certificates: bool,
    /// Has the same leader as the first own sibling.
    pub reuses_leader: bool,
    pub withholding: Withholding,
}

impl BlockPlan {
    pub fn new(content: PayloadContent) -> Self {
        Self {
            content,
            omits_votes: false,
            omits_certificates: false,
            reuses_leader: false,
            withholding: Withholding::Nothing,
        }
    }

    pub fn without_transactions() -> Self {
        Self::new(PayloadContent::Given(Default::default()))
    }
}

/// Names a requested block.
pub type DraftId = u64;

struct Draft {
    parent: Hash,
    withholding: Withholding,
    /// Present until the payload is built.
    body: Option<BlockBody>,
    block: Option<Arc<Block>>,
}

pub struct Participant {
    /// Neither proposes nor signs. Its fork choice counts only what is public.
    pub consensus: Consensus,
    pub now: Now,
    pub effects: Vec<Effect>,
    pub counters: BTreeMap<&'static str, u64>,
    /// The parent of the latest vote that each connected peer has delivered.
    pub peer_tips: BTreeMap<PeerId, Hash>,
    pub triggers: TriggerMonitor,
    /// Every own block omits votes and certificates, whatever its plan says.
    pub censors_all_blocks: bool,
    /// Keeps `consensus` from combining the attestations of separate sides into certificates that no honest node has.
    pub ignores_attestations: bool,
    /// Whether a simulated fault prevents finality. A real process is not told.
    pub is_fault_active: bool,
    /// The side of each honest node in a simulated partition, or empty. A real process is not told.
    pub partition_sides: Vec<usize>,
    pub chunk_delays: ChunkDelays,
    pub keyrings: BTreeMap<PublicKey, Arc<dyn Keyring>>,
    network_id: NetworkId,
    /// By the height and hash of their parent.
    hidden_votes: BTreeMap<(u64, Hash), Vec<Vote>>,
    drafts: BTreeMap<DraftId, Draft>,
    next_draft_id: DraftId,
    mining_parent: Option<Hash>,
}

impl Participant {
    pub fn new(setup: EngineSetup, now: Now) -> Result<Self, SetupError> {
        let (keyring, network_id) = (setup.keyring.clone(), setup.genesis.compute_network_id());
        let mut consensus = Consensus::new(setup, now)?;
        consensus.handle_input(now, Input::Syncing(true));
        Ok(Self {
            consensus,
            now,
            effects: Vec::new(),
            counters: BTreeMap::new(),
            peer_tips: BTreeMap::new(),
            triggers: TriggerMonitor::default(),
            chunk_delays: ChunkDelays::default(),
            keyrings: BTreeMap::from([(keyring.public_key(), keyring)]),
            network_id,
            censors_all_blocks: false,
            ignores_attestations: false,
            is_fault_active: false,
            partition_sides: Vec::new(),
            hidden_votes: BTreeMap::new(),
            drafts: BTreeMap::new(),
            next_draft_id: 0,
            mining_parent: None,
        })
    }

    pub fn tree(&self) -> &BlockTree {
        self.consensus.tree()
    }

    pub fn parameters(&self) -> &Parameters {
        self.consensus.chain().parameters()
    }

    pub fn delay_bound(&self) -> Duration {
        Duration::from_millis(self.parameters().delay_bound_ms)
    }

    pub fn quorum_size(&self) -> usize {
        self.parameters().votes_per_block as usize
    }

    pub fn owns_key(&self, key: &PublicKey) -> bool {
        self.keyrings.contains_key(key)
    }

    pub fn owns_signer(&self, index: SignerIndex) -> bool {
        let signer = self.consensus.checkpoint().table.signers.get(usize::from(index));
        signer.is_some_and(|signer| self.owns_key(&signer.key))
    }

    pub fn compute_own_weight(&self) -> u128 {
        let signers = self.consensus.checkpoint().table.signers.iter();
        signers.filter(|signer| self.owns_key(&signer.key)).map(|signer| u128::from(signer.weight)).sum()
    }

    pub fn add_count(&mut self, name: &'static str, count: usize) {
        *self.counters.entry(name).or_default() += count as u64;
    }

    pub fn handle_input(&mut self, input: Input) {
        match &input {
            Input::VoteMined(vote) => return self.hide_vote(*vote),
            Input::PayloadBuilt { request_id, commitment } => return self.complete_draft(*request_id, *commitment),
            Input::Syncing(_) => return,
            Input::Message { message: ConsensusMessage::Attestation(_), .. } if self.ignores_attestations => return,
            Input::Message { source, message: ConsensusMessage::Vote(vote) } if !self.owns_key(&vote.miner()) => {
                self.peer_tips.entry(*source).and_modify(|tip| *tip = vote.parent());
                self.triggers.record_vote(vote);
            }
            Input::PeerConnected(peer) => drop(self.peer_tips.insert(*peer, self.tree().tip().hash())),
            Input::PeerDisconnected(peer) => drop(self.peer_tips.remove(peer)),
            _ => {}
        }
        self.consensus.handle_input(self.now, input);
    }

    /// Polls the observing engine, and keeps those of its effects that help no honest node. Returns its deadline.
    pub fn update_view(&mut self, sends_heartbeats: bool) -> Duration {
        let mut effects = Vec::new();
        let deadline = self.consensus.poll_effects(self.now, &mut effects);
        for effect in effects {
            let is_kept = match &effect {
                Effect::Broadcast { message: ConsensusMessage::Heartbeat(heartbeat), source: None }
                    if sends_heartbeats =>
                {
                    self.broadcast_heartbeats(*heartbeat);
                    false
                }
                Effect::Send { message, .. } => matches!(message, ConsensusMessage::BranchRequest(_)),
                Effect::CheckPayload { source: peer, .. } | Effect::RequestBlock { peer, .. } => {
                    *peer != Some(LOCAL_PEER)
                }
                Effect::Finalize(_) | Effect::Snapshot(_) | Effect::DiscardBlocks(_) => true,
                _ => false,
            };
            self.effects.extend(is_kept.then_some(effect));
        }
        let (tree, delay_bound) = (self.consensus.tree(), self.delay_bound());
        self.hidden_votes.retain(|(_, parent), votes| !votes.is_empty() && tree.get_block(parent).is_some());
        self.drafts.retain(|_, draft| tree.get_block(&draft.parent).is_some());
        let is_own_tip = self.owns_key(&tree.tip().block().header().leader);
        self.triggers.update_triggers(self.now.monotonic, delay_bound, tree, is_own_tip);
        deadline
    }

    pub fn broadcast_heartbeats(&mut self, heartbeat: Heartbeat) {
        self.send_heartbeats(heartbeat, Audience::All);
    }

    pub fn send_heartbeats(&mut self, heartbeat: Heartbeat, audience: Audience) {
        for (key, keyring) in self.keyrings.clone() {
            let signature = keyring.sign(&heartbeat.compute_signing_hash(&self.network_id));
            self.send_message(ConsensusMessage::Heartbeat(Heartbeat { key, signature, ..heartbeat }), audience);
        }
    }

    /// Returns the event of this step at which a release does the most damage, and counts it.
    pub fn take_trigger(&mut self) -> Option<Trigger> {
        self.triggers.trigger.take().inspect(|trigger| self.add_count(trigger.get_counter_name(), 1))
    }

    pub fn mine_on(&mut self, parent: Hash) {
        if let Some(work) = self.tree().get_block(&parent).map(TreeBlock::vote_work)
            && self.mining_parent.replace(parent) != Some(parent)
        {
            self.effects.push(Effect::Mine(MiningJob { parent, work }));
        }
    }

    fn hide_vote(&mut self, vote: Vote) {
        self.add_count("mined_votes", 1);
        if let Some(parent) = self.tree().get_block(&vote.parent()) {
            let (height, vote) = (parent.height(), self.reassign_vote(vote, parent.vote_work()));
            self.hidden_votes.entry((height, vote.parent())).or_default().push(vote);
        }
    }

    /// The driver mines with one key. This replaces `vote` by one solution for a random own key, so the rate is unchanged.
    fn reassign_vote(&self, vote: Vote, work: Work) -> Vote {
        if self.keyrings.len() == 1 {
            return vote;
        }
        let mut random = ChaCha8Rng::from_seed(vote.hash().0);
        let key = *self.keyrings.keys().choose(&mut random).expect("the attacker has a key");
        let mut attempts =
            std::iter::repeat_with(|| Vote::new(vote.parent(), key, vote.timestamp_ms(), random.random()));
        attempts.find(|vote| vote.meets_work(work)).expect("the attempts are unlimited")
    }

    /// Returns the public support of `block`, in votes.
    pub fn count_support(&self, block: &Hash) -> usize {
        let block = self.tree().get_block(block);
        block.map_or(0, |block| (self.tree().get_support(block) / u128::from(block.vote_work())) as usize)
    }

    /// Returns the number of hidden votes on `branch` and its descendants.
    pub fn count_hidden_votes(&self, branch: &Hash) -> usize {
        let groups = self.hidden_votes.iter().filter(|((_, parent), _)| self.tree().is_ancestor(branch, parent));
        groups.map(|(_, votes)| votes.len()).sum()
    }

    pub fn take_hidden_votes(&mut self) -> impl Iterator<Item = Vote> + use<> {
        std::mem::take(&mut self.hidden_votes).into_values().flatten()
    }

    pub fn find_lowest_hidden_height(&self) -> Option<u64> {
        self.hidden_votes.keys().next().map(|(height, _)| *height)
    }

    /// Publishes up to `max_count` hidden votes on `branch` and its descendants, oldest first. Returns their number.
    pub fn release_votes(&mut self, branch: &Hash, max_count: usize, audience: Audience) -> usize {
        let mut released = Vec::new();
        for ((_, parent), votes) in &mut self.hidden_votes {
            if self.consensus.tree().is_ancestor(branch, parent) {
                released.extend(votes.drain(..votes.len().min(max_count - released.len())));
            }
        }
        released.iter().for_each(|vote| self.publish_message(ConsensusMessage::Vote(*vote), audience));
        self.add_count("released_votes", released.len());
        released.len()
    }

    /// Publishes the `max_count` smallest hidden votes directly on `parent`.
    pub fn release_smallest_votes(&mut self, parent: &Block, max_count: usize, audience: Audience) {
        let Some(votes) = self.hidden_votes.get_mut(&(parent.height(), parent.hash())) else { return };
        votes.sort_unstable_by_key(Vote::hash);
        let released = Vec::from_iter(votes.drain(..votes.len().min(max_count)));
        released.iter().for_each(|vote| self.publish_message(ConsensusMessage::Vote(*vote), audience));
        self.add_count("released_votes", released.len());
    }

    pub fn release_all_votes(&mut self) -> usize {
        self.release_votes(&self.tree().base().hash(), usize::MAX, Audience::All)
    }

    pub fn publish_message(&mut self, message: ConsensusMessage, audience: Audience) {
        self.consensus.handle_input(self.now, Input::Message { source: LOCAL_PEER, message: message.clone() });
        self.send_message(message, audience);
    }

    fn send_message(&mut self, message: ConsensusMessage, audience: Audience) {
        let send = |peer: &PeerId| Effect::Send { peer: *peer, message: message.clone() };
        match audience {
            Audience::All => self.effects.push(Effect::Broadcast { message, source: None }),
            Audience::Side(side) => {
                self.effects.extend(self.peer_tips.keys().filter(|peer| get_side(**peer) == side).map(send))
            }
            Audience::Peers(peers) => self.effects.extend(peers.iter().map(send)),
        }
    }

    /// Returns whether the attacker mined the smallest vote on `parent`, so that its child is not held out.
    pub fn is_leader(&self, parent: &TreeBlock) -> bool {
        let hidden_votes = self.hidden_votes.get(&(parent.height(), parent.hash())).into_iter().flatten();
        let smallest =
            hidden_votes.chain(parent.leading_votes().first().map(|entry| &entry.vote)).min_by_key(|vote| vote.hash());
        smallest.is_some_and(|vote| self.owns_key(&vote.miner()))
    }

    /// Returns whether the public and hidden votes on `parent` number `k`, and the attacker has no child of it yet.
    pub fn can_extend(&self, parent: &TreeBlock) -> bool {
        let hidden_count = self.hidden_votes.get(&(parent.height(), parent.hash())).map_or(0, Vec::len);
        parent.votes().len() + hidden_count >= self.quorum_size()
            && parent.extends_final_block()
            && parent.validated_at().is_some()
            && self.drafts.values().all(|draft| draft.parent != parent.hash())
    }

    /// Starts to build a hidden child of `parent`. Returns `None` if no quorum starts at an own vote.
    pub fn request_block(&mut self, parent: Hash, plan: BlockPlan) -> Option<DraftId> {
        let (chain, height) = (self.consensus.chain(), self.tree().get_block(&parent)?.height());
        let mut votes = chain.list_includable_votes(&parent);
        votes.extend(self.hidden_votes.get(&(height, parent)).into_iter().flatten());
        if plan.omits_votes || self.censors_all_blocks {
            self.remove_honest_votes(&parent, &mut votes);
        }
        // Siblings get distinct leaders where possible, which evades the limit of two children per leader.
        let leaders = self.rank_own_leaders(&parent, &votes);
        let sibling_count = self.drafts.values().filter(|draft| draft.parent == parent).count();
        let mut candidates =
            leaders.get(sibling_count).filter(|_| !plan.reuses_leader).into_iter().chain(leaders.first());
        let mut body = candidates.find_map(|leader| chain.assemble_body_for_leader(*leader, &parent, votes.clone()))?;
        if !(plan.omits_certificates || self.censors_all_blocks) {
            body.certificates = self.consensus.select_certificates(&parent);
        }
        let content =
            if chain.is_child_stalled(&parent) { BlockPlan::without_transactions().content } else { plan.content };
        let (request_id, rewarded_miners) = (self.next_draft_id, body.list_rewarded_miners());
        let request = PayloadRequest { request_id, parent, height: height + 1, rewarded_miners, content };
        self.effects.push(Effect::BuildPayload(request));
        let draft = Draft { parent, withholding: plan.withholding, body: Some(body), block: None };
        self.drafts.insert(request_id, draft);
        self.next_draft_id += 1;
        Some(request_id)
    }

    /// Returns the own keys among the `votes` on `parent`, ordered by their smallest vote.
    fn rank_own_leaders(&self, parent: &Hash, votes: &[Vote]) -> Vec<PublicKey> {
        let mut own_votes =
            Vec::from_iter(votes.iter().filter(|vote| vote.parent() == *parent && self.owns_key(&vote.miner())));
        own_votes.sort_unstable_by_key(|vote| vote.hash());
        let mut listed_keys = BTreeSet::new();
        own_votes.iter().map(|vote| vote.miner()).filter(|key| listed_keys.insert(*key)).collect()
    }

    fn remove_honest_votes(&self, parent: &Hash, votes: &mut Vec<Vote>) {
        let mut honest_votes: Vec<Vote> = votes.extract_if(.., |vote| !self.owns_key(&vote.miner())).collect();
        honest_votes.retain(|vote| vote.parent() == *parent);
        honest_votes.sort_unstable_by_key(Vote::hash);
        let own_count = votes.iter().filter(|vote| vote.parent() == *parent).count();
        votes.extend(honest_votes.iter().rev().take(self.quorum_size().saturating_sub(own_count)));
    }

    fn complete_draft(&mut self, request_id: DraftId, commitment: PayloadCommitment) {
        let delay_bound = self.delay_bound();
        let Some(draft) = self.drafts.get_mut(&request_id) else { return };
        let assemble = |body| self.consensus.chain().assemble_block(&draft.parent, body, commitment).ok();
        let Some(block) = draft.body.take().and_then(assemble) else { return };
        let header = BlockHeader { leader: block.body().votes[0].miner(), ..block.header().clone() };
        let signature = self.keyrings[&header.leader].sign(&header.compute_signing_hash());
        let block = Arc::new(Block::new(header, block.body().clone(), signature).expect("the body is unchanged"));
        draft.block = Some(block.clone());
        match draft.withholding {
            Withholding::Chunk => self.chunk_delays.set_delay(block.hash(), Duration::MAX),
            Withholding::LateChunk => self.chunk_delays.set_delay(block.hash(), delay_bound),
            Withholding::Nothing | Withholding::Payload => {}
        }
        if draft.withholding != Withholding::Payload {
            self.effects.push(Effect::BlockProposed { request_id, block: block.clone() });
        }
        let message = ConsensusMessage::Block(block);
        self.consensus.handle_input(self.now, Input::Message { source: LOCAL_PEER, message });
    }

    /// Returns the requested block once it is built.
    pub fn find_block(&self, id: DraftId) -> Option<Arc<Block>> {
        self.drafts.get(&id)?.block.clone()
    }

    /// Returns whether a certificate has moved the root off or past the parent of the requested block.
    pub fn is_obsolete(&self, id: DraftId) -> bool {
        !self.drafts.get(&id).is_some_and(|draft| self.tree().is_ancestor(&self.tree().root().hash(), &draft.parent))
    }

    /// Publishes the requested block, if it is built.
    pub fn release_block(&mut self, id: DraftId, audience: Audience) -> Option<Arc<Block>> {
        let block = self.find_block(id)?;
        self.publish_message(ConsensusMessage::Block(block.clone()), audience);
        if matches!(self.drafts[&id].withholding, Withholding::Nothing | Withholding::LateChunk) {
            let verdict = PayloadVerdict::Valid { omission: Omission::None };
            self.consensus.handle_input(self.now, Input::PayloadChecked { block: block.hash(), verdict });
        }
        self.add_count("released_blocks", 1);
        Some(block)
    }

    /// Returns the public children of `block`, held-out ones included, by descending support.
    pub fn rank_children<'a>(&'a self, block: &'a TreeBlock) -> Vec<&'a TreeBlock> {
        let mut children: Vec<_> =
            self.tree().list_children(block).filter(|child| child.validated_at().is_some()).collect();
        children.sort_by_key(|child| std::cmp::Reverse(self.tree().get_support(child)));
        children
    }

    /// Returns the block at which the fork choice ends if it starts at `branch`.
    pub fn find_branch_tip<'a>(&'a self, branch: &'a TreeBlock) -> &'a TreeBlock {
        let blocks = std::iter::successors(Some(branch), |block| self.rank_children(block).first().copied());
        blocks.last().unwrap_or(branch)
    }

    pub fn build_statement(&self, block: &Block, phase: Phase) -> Statement {
        let checkpoint = self.consensus.checkpoint();
        let (epoch, boundary) = (checkpoint.epoch, checkpoint.boundary);
        Statement { epoch, boundary, height: block.height(), block: block.hash(), phase }
    }

    /// Signs without any safety rule. Returns one attestation per key with weight, and none for another epoch.
    pub fn sign_statement(&self, statement: Statement) -> Vec<Attestation> {
        let checkpoint = self.consensus.checkpoint();
        let hash = statement.compute_signing_hash();
        let attestations = self.keyrings.iter().filter_map(|(key, keyring)| {
            let signer_index =
                checkpoint.table.find_index(key).filter(|_| statement.boundary == checkpoint.boundary)?;
            Some(Attestation { statement, signer_index, signature: keyring.sign(&hash) })
        });
        attestations.collect()
    }

    pub fn publish_attestation(&mut self, statement: Statement, audience: Audience) {
        for attestation in self.sign_statement(statement) {
            self.publish_message(ConsensusMessage::Attestation(attestation), audience);
            self.add_count("attestations", 1);
        }
    }

    pub fn prepare_and_commit(&mut self, block: &Block, audience: Audience) {
        for phase in [Phase::Prepare, Phase::Commit] {
            self.publish_attestation(self.build_statement(block, phase), audience);
        }
    }

    pub fn has_tie_break_turn(&self, height: u64) -> bool {
        self.find_tie_break_keyring(height).is_some()
    }

    fn find_tie_break_keyring(&self, height: u64) -> Option<&Arc<dyn Keyring>> {
        self.keyrings.get(&draw_tie_break_signer(self.consensus.checkpoint(), height)?)
    }

    /// Names `block`, and fills the limit of `peers` for its height with a name of no block, so they drop relayed names.
    pub fn publish_exclusive_tie_break(&mut self, block: &Block, peers: &[PeerId]) {
        for hash in [block.hash(), Hash::default()] {
            self.publish_tie_break(block.height(), hash, Audience::Peers(peers));
        }
    }

    pub fn publish_tie_break(&mut self, height: u64, block: Hash, audience: Audience) {
        let Some(keyring) = self.find_tie_break_keyring(height) else { return };
        let boundary = self.consensus.checkpoint().boundary;
        let mut tie_break = TieBreak { boundary, height, block, signature: Signature([0; 64]) };
        tie_break.signature = keyring.sign(&tie_break.compute_signing_hash());
        self.publish_message(ConsensusMessage::TieBreak(tie_break), audience);
        self.add_count("tie_breaks", 1);
    }
}
