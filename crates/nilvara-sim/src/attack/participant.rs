//! What every strategy can do: follow the chain, hide votes, sign with its keys, and send anything to chosen peers.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use nilvara_consensus::{
    BlockTree, Consensus, Effect, Engine, EngineSetup, Input, Keyring, LOCAL_PEER, MiningJob, Now, SetupError,
    TreeBlock,
    chain::{BlockDraft, VoteSource},
};
use nilvara_types::{
    Attestation, Block, Certificate, ConsensusMessage, Hash, Heartbeat, Parameters, PeerId, Phase, PublicKey,
    SignerIndex, Statement, Vote, is_quorum,
};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

/// The recipients of a message.
#[derive(Clone, Debug, PartialEq)]
pub enum Audience {
    All,
    /// This range of the peers, as fractions of their count, by ascending id.
    Share(Range<f64>),
    Peer(PeerId),
    /// Every peer that is not known to have one of these keys.
    Except(Vec<PublicKey>),
}

/// The attacker's votes on one block.
#[derive(Default)]
pub struct OwnVotes {
    pub votes: Vec<Vote>,
    published_count: usize,
}

pub struct Participant {
    /// An honest engine whose messages never leave. It receives only what is public.
    pub consensus: Consensus,
    pub now: Now,
    pub random: ChaCha8Rng,
    pub effects: Vec<Effect>,
    pub counters: BTreeMap<&'static str, u64>,
    pub keyrings: BTreeMap<PublicKey, Arc<dyn Keyring>>,
    /// The parent of the latest vote that each connected peer has delivered.
    pub peer_tips: BTreeMap<PeerId, Hash>,
    /// Known only to an attacker that chooses the delays.
    pub peer_keys: BTreeMap<PeerId, PublicKey>,
    /// By the height and hash of their parent.
    pub own_votes: BTreeMap<(u64, Hash), OwnVotes>,
    /// Whether its blocks have the votes for which signers delay them (rule C7).
    pub includes_expired_votes: bool,
    /// Whether its prepares approve its own blocks and complain about all others (rule L7), instead of either at random.
    pub states_opinions: bool,
    /// With the height of its parent.
    job: Option<(u64, MiningJob)>,
}

impl Participant {
    pub fn new(setup: EngineSetup, now: Now) -> Result<Self, SetupError> {
        Ok(Self {
            now,
            random: ChaCha8Rng::from_seed(setup.seed),
            effects: Vec::new(),
            counters: BTreeMap::new(),
            keyrings: BTreeMap::from([(setup.keyring.public_key(), setup.keyring.clone())]),
            peer_tips: BTreeMap::new(),
            peer_keys: BTreeMap::new(),
            own_votes: BTreeMap::new(),
            includes_expired_votes: false,
            states_opinions: false,
            job: None,
            consensus: Consensus::new(setup, now)?,
        })
    }

    pub fn tree(&self) -> &BlockTree {
        self.consensus.tree()
    }

    pub fn parameters(&self) -> &Parameters {
        &self.consensus.genesis().parameters
    }

    pub fn delay_bound(&self) -> Duration {
        Duration::from_millis(self.parameters().delay_bound_ms)
    }

    pub fn add_count(&mut self, name: &'static str, count: usize) {
        if count > 0 {
            *self.counters.entry(name).or_default() += count as u64;
        }
    }

    pub fn is_own_block(&self, block: &Block) -> bool {
        self.keyrings.contains_key(&block.header().leader)
    }

    /// Sends `message` without showing it to [`Self::consensus`].
    pub fn send_message(&mut self, audience: &Audience, message: ConsensusMessage) {
        match audience {
            Audience::Except(keys) if !self.peer_keys.is_empty() => {
                let peers = self.peer_keys.iter().filter(|(_, key)| !keys.contains(key));
                self.effects.extend(peers.map(|(&peer, _)| Effect::Send { peer, message: message.clone() }));
            }
            Audience::All | Audience::Except(_) => self.effects.push(Effect::Broadcast { message, source: None }),
            Audience::Peer(peer) => self.effects.push(Effect::Send { peer: *peer, message }),
            Audience::Share(range) => {
                let [start, end] =
                    [range.start, range.end].map(|share| (share * self.peer_tips.len() as f64).ceil() as usize);
                let peers = self.peer_tips.keys().take(end).skip(start);
                self.effects.extend(peers.map(|&peer| Effect::Send { peer, message: message.clone() }));
            }
        }
    }

    pub fn publish_message(&mut self, audience: &Audience, message: ConsensusMessage) {
        self.consensus.handle_input(self.now, Input::Message { source: LOCAL_PEER, message: message.clone() });
        self.send_message(audience, message);
    }

    /// Returns a copy of `heartbeat` in which the key of `keyring` says that it signs, and has not halted.
    pub fn sign_heartbeat(&self, heartbeat: &Heartbeat, keyring: &dyn Keyring) -> ConsensusMessage {
        let mut heartbeat =
            Heartbeat { key: keyring.public_key(), is_signing: true, is_lagging: false, ..heartbeat.clone() };
        heartbeat.nonces.retain(|entry| entry.hold_ms != nilvara_consensus::NOTICE_HOLD_MS);
        heartbeat.signature =
            keyring.sign(&heartbeat.compute_signing_hash(&self.consensus.pool().checkpoint().network_id));
        ConsensusMessage::Heartbeat(Arc::new(heartbeat))
    }

    pub fn mine_on(&mut self, parent: &Block) {
        let job = MiningJob {
            parent: parent.hash(),
            work: parent.header().vote_work,
            needs_anchor: false,
            digest_hash: None,
        };
        if self.job.replace((parent.height(), job)) != Some((parent.height(), job)) {
            self.effects.push(Effect::Mine(Some(job)));
        }
    }

    /// Keeps `vote` hidden. The driver mines for one key, so an attacker with several solves the puzzle again for a
    /// random one, and discards the first solution.
    pub fn record_vote(&mut self, mut vote: Vote) {
        let Some((height, job)) = self.job.filter(|(_, job)| job.parent == vote.parent()) else { return };
        let key = *self.keyrings.keys().choose(&mut self.random).expect("an attacker has a key");
        while vote.miner() != key || !vote.meets_work(job.work) {
            vote = Vote::new(job.parent, key, vote.timestamp_ms(), self.random.random());
        }
        self.own_votes.entry((height, job.parent)).or_default().votes.push(vote);
        let lowest_height =
            self.tree().get_lowest_height().min(height.saturating_sub(self.parameters().late_vote_heights));
        while let Some(entry) = self.own_votes.first_entry().filter(|entry| entry.key().0 < lowest_height) {
            entry.remove();
        }
    }

    pub fn list_own_votes(&self, block: &Block) -> &[Vote] {
        self.own_votes.get(&(block.height(), block.hash())).map_or(&[], |own| &own.votes)
    }

    /// Returns up to `max_count` unpublished votes on each block for which `is_selected` holds, and marks them published.
    pub fn take_votes(&mut self, max_count: usize, is_selected: impl Fn(u64, &Hash) -> bool) -> Vec<ConsensusMessage> {
        let mut messages = Vec::new();
        for (_, own) in self.own_votes.iter_mut().filter(|((height, hash), _)| is_selected(*height, hash)) {
            let votes = own.votes[own.published_count..].iter().take(max_count);
            own.published_count += votes.len();
            messages.extend(votes.copied().map(ConsensusMessage::Vote));
        }
        messages
    }

    /// Publishes the result of [`Self::take_votes`], and returns its length.
    pub fn publish_votes(&mut self, max_count: usize, is_selected: impl Fn(u64, &Hash) -> bool) -> usize {
        let messages = self.take_votes(max_count, is_selected);
        let vote_count = messages.len();
        messages.into_iter().for_each(|message| self.publish_message(&Audience::All, message));
        vote_count
    }

    pub fn build_statement(&self, block: &Block, phase: Phase) -> Statement {
        let epoch = block.get_epoch(self.parameters().epoch_length);
        self.consensus.pool().build_statement(epoch, block.height(), block.hash(), phase)
    }

    /// Returns the signature of each own key that has weight. The indexes are those of the current table. They also hold in
    /// another epoch or on another side of a fork, until a key enters or leaves.
    fn sign_statement(&self, statement: Statement) -> Vec<Attestation> {
        let (checkpoint, message) = (self.consensus.pool().checkpoint(), statement.compute_signing_hash());
        let signers =
            self.keyrings.iter().filter_map(|(key, keyring)| Some((checkpoint.table.find_index(key)?, keyring)));
        let is_own = self.tree().find_block(&statement.block).is_none_or(|entry| self.is_own_block(&entry.block));
        let sign = |keyring: &Arc<dyn Keyring>| match self.states_opinions {
            true => (0..=u8::MAX)
                .map(|entropy| keyring.sign_randomized(&message, &Hash([entropy; 32])))
                .find(|signature| nilvara_consensus::is_approval(signature) == is_own)
                .expect("half of the nonces state each opinion"),
            false => keyring.sign(&message),
        };
        signers
            .map(|(signer_index, keyring)| Attestation { statement, signer_index, signature: sign(keyring) })
            .collect()
    }

    pub fn is_current_epoch(&self, statement: &Statement) -> bool {
        statement.boundary == self.consensus.pool().checkpoint().boundary
    }

    /// Does nothing unless `statement` is of the current epoch.
    pub fn publish_signatures(&mut self, statement: Statement) {
        if self.is_current_epoch(&statement) {
            for attestation in self.sign_statement(statement) {
                self.publish_message(&Audience::All, ConsensusMessage::Attestation(attestation));
            }
        }
    }

    /// Publishes prepares on blocks that do not exist, so that honest nodes wait for the keys that may lead soon (rule L2).
    pub fn publish_decoy_prepares(&mut self) {
        let (tip, pool) = (self.tree().tip(), self.consensus.pool());
        let draws = (1..=3).flat_map(|offset| self.consensus.leader_draw().list_leaders(tip.height() + offset));
        let incumbents = self.tree().list_ancestors(tip.hash()).take(2).map(|entry| entry.block.header().leader);
        let sign_decoy = |key: PublicKey| {
            let (keyring, signer_index) = (self.keyrings.get(&key)?, pool.checkpoint().table.find_index(&key)?);
            let statement =
                pool.build_statement(pool.checkpoint().epoch, tip.height() + 1, Hash(key.0), Phase::Prepare);
            Some(Attestation { statement, signer_index, signature: keyring.sign(&statement.compute_signing_hash()) })
        };
        let keys = std::collections::BTreeSet::from_iter(draws.chain(incumbents));
        for attestation in Vec::from_iter(keys.into_iter().filter_map(sign_decoy)) {
            self.publish_message(&Audience::All, ConsensusMessage::Attestation(attestation));
        }
    }

    /// Signs for a side of a fork whose epoch [`Self::consensus`] has left or cannot follow.
    pub fn send_signatures(&mut self, statement: Statement) {
        for attestation in self.sign_statement(statement) {
            self.send_message(&Audience::All, ConsensusMessage::Attestation(attestation));
        }
    }

    fn get_weight(&self, index: SignerIndex) -> u128 {
        self.consensus.pool().checkpoint().table.signers[usize::from(index)].weight.into()
    }

    /// Returns the share of the weight that has published a prepare on `block`.
    pub fn compute_prepared_share(&self, block: &Block) -> f64 {
        let pool = self.consensus.pool();
        let attestations = pool.list_attestations(self.build_statement(block, Phase::Prepare));
        let weight: u128 = attestations.map(|attestation| self.get_weight(attestation.signer_index)).sum();
        weight as f64 / pool.checkpoint().table.compute_total_weight() as f64
    }

    /// Returns a prepare certificate on `block` with every own signature, and as few public ones as a quorum needs.
    pub fn complete_certificate(&self, block: &Block) -> Option<Certificate> {
        let (pool, statement) = (self.consensus.pool(), self.build_statement(block, Phase::Prepare));
        let table = &pool.checkpoint().table;
        let total_weight = table.compute_total_weight();
        let is_own = |index: SignerIndex| self.keyrings.contains_key(&table.signers[usize::from(index)].key);
        let mut public =
            pool.list_attestations(statement).filter(|attestation| !is_own(attestation.signer_index)).peekable();
        public.peek()?;
        let mut weight: u128 =
            self.keyrings.keys().filter_map(|key| Some(self.get_weight(table.find_index(key)?))).sum();
        let mut attestations = Vec::new();
        while !is_quorum(weight, total_weight) {
            let attestation = public.next()?;
            weight += self.get_weight(attestation.signer_index);
            attestations.push(attestation);
        }
        attestations.extend(self.sign_statement(statement));
        attestations.sort_unstable_by_key(|attestation| attestation.signer_index);
        let signatures = attestations.iter().map(|attestation| (attestation.signer_index, attestation.signature));
        Some(Certificate { statement, signatures: Arc::new(signatures.collect()) })
    }

    /// Returns a child of `parent` with every own vote, and only those honest votes and prepares that make it valid.
    pub fn assemble_draft(&self, parent: &TreeBlock) -> Option<BlockDraft> {
        let (pool, quorum_block) = (self.consensus.pool(), parent.state.get_quorum_block(self.parameters()));
        let find_public = || pool.find_certificate(&self.build_statement(&parent.block, Phase::Prepare)).cloned();
        let certificate = match parent.hash() == pool.checkpoint().boundary {
            true => None,
            false => Some(self.complete_certificate(&parent.block).or_else(find_public)?),
        };
        let own_votes = self.own_votes.get(&(quorum_block.height, quorum_block.hash));
        let mut votes = own_votes.map_or(Vec::new(), |own| own.votes.clone());
        let public_votes = self.tree().list_votes(&quorum_block.hash).iter();
        votes.extend(public_votes.filter(|vote| !self.keyrings.contains_key(&vote.miner())));
        let vote_parents = self.consensus.collect_vote_parents(parent);
        let is_included = |block: &&Block| self.includes_expired_votes || vote_parents.contains(&block.hash());
        let blocks = self.tree().list_blocks(..=parent.height()).map(|entry| &*entry.block).filter(is_included);
        let sources = Vec::from_iter(blocks.map(|block| VoteSource { block, votes: self.list_own_votes(block) }));
        (votes.len() >= quorum_block.required_count)
            .then(|| BlockDraft::assemble(self.consensus.genesis(), &parent.state, &votes, &sources, certificate))
    }

    /// Returns the block whose votes a child of the tip needs.
    pub fn find_quorum_block(&self) -> Option<&TreeBlock> {
        self.tree().find_block(&self.tree().tip().state.get_quorum_block(self.parameters()).hash)
    }
}
