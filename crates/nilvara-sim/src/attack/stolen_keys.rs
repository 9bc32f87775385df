//! Attackers that hold the key of every signer. They forge signatures, so they run only in the simulator.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, bail};
use nilvara_consensus::{
    InsecureKeyring, Keyring, Now, TreeBlock,
    chain::{BlockDraft, ChainState, VoteSource, check_transition},
};
use nilvara_types::{
    Block, Certificate, ConsensusMessage, Heartbeat, PayloadCommitment, PeerId, Phase, Rejections, Signature,
    SignerIndex, Statement, VACANT_KEY, Vote, compute_transactions_root,
};
use rand::RngExt;

use super::{
    AttackEngine, AttackKind, ChunkDelays,
    engine::{Policy, Signing, Strategy},
    participant::{Audience, Participant},
};
use crate::{AttackerFactory, Conditions, workload::LEDGER_MANIFEST};

/// The node that `private-fork` feeds once a partition cuts it off. Its key is never forged.
const VICTIM: PeerId = PeerId(0);
/// `equivocate` starts here, after the wait that follows the start of the nodes.
const FORK_HEIGHT: u64 = 3;

pub(crate) fn create_stolen_keys_factory(attack: AttackKind) -> Result<AttackerFactory> {
    let create_strategy: fn() -> Box<dyn Strategy> = match attack {
        AttackKind::Equivocate => || Box::<RivalHistories>::default(),
        AttackKind::PrivateFork => || Box::<SecretHistory>::default(),
        _ => bail!("--attack is {attack}, expected equivocate or private-fork with --stolen-keys"),
    };
    Ok(Arc::new(move |setup, now, _| {
        Box::new(
            AttackEngine::from_strategy(setup, now, create_strategy(), ChunkDelays::default())
                .expect("the genesis and the disk are valid"),
        )
    }))
}

fn list_stolen_keys(participant: &Participant) -> Vec<(SignerIndex, InsecureKeyring)> {
    let victim_key = InsecureKeyring::from_index(VICTIM.0 as usize).0;
    let signers = (0..).zip(&participant.consensus.pool().checkpoint().table.signers);
    signers
        .filter(|(_, signer)| ![victim_key, VACANT_KEY].contains(&signer.key))
        .map(|(index, signer)| (index, InsecureKeyring(signer.key)))
        .collect()
}

/// A block of a forged branch, or the public block at which the branch starts.
#[derive(Clone)]
struct BranchBlock {
    block: Arc<Block>,
    state: ChainState,
    honest_votes: Vec<Vote>,
    victim_prepare: Option<(SignerIndex, Signature)>,
    /// The parent and the honest votes on it.
    parent: Option<(Arc<Block>, Vec<Vote>)>,
}

impl BranchBlock {
    fn from_tree(participant: &Participant, entry: &TreeBlock) -> Self {
        let parent = participant.tree().find_block(&entry.block.parent());
        Self {
            parent: parent.map(|parent| (parent.block.clone(), parent.votes().to_vec())),
            block: entry.block.clone(),
            state: entry.state.clone(),
            honest_votes: entry.votes().to_vec(),
            victim_prepare: None,
        }
    }

    /// Returns the parent and the block, each with all votes on it.
    fn list_votes(&self, participant: &Participant) -> Vec<(&Arc<Block>, Vec<Vote>)> {
        let parent = self.parent.iter().map(|(block, votes)| (block, votes));
        let blocks = parent.chain([(&self.block, &self.honest_votes)]);
        blocks.map(|(block, votes)| (block, [votes, participant.list_own_votes(block)].concat())).collect()
    }

    /// Returns the block that lacks the votes for a child, or else this block if it has too few to become final.
    fn find_unfilled_block(&self, participant: &Participant) -> Option<Arc<Block>> {
        let quorum_block = self.state.get_quorum_block(participant.parameters());
        let get_required_count = |block: &Block| match block.hash() == quorum_block.hash {
            true => quorum_block.required_count,
            false => participant.parameters().votes_per_block as usize * usize::from(block.hash() == self.block.hash()),
        };
        let mut blocks = self.list_votes(participant).into_iter();
        blocks.find(|(block, votes)| votes.len() < get_required_count(block)).map(|(block, _)| block.clone())
    }

    fn forge_certificate(&self, participant: &Participant, phase: Phase) -> Certificate {
        let statement = participant.build_statement(&self.block, phase);
        let message = statement.compute_signing_hash();
        let forged = list_stolen_keys(participant).into_iter().map(|(index, keyring)| (index, keyring.sign(&message)));
        let signatures = BTreeMap::from_iter(forged.chain(self.victim_prepare.filter(|_| phase == Phase::Prepare)));
        Certificate { statement, signatures: Arc::new(Vec::from_iter(signatures)) }
    }

    /// Returns an empty child whose leader is the stolen key at `key_index`. It holds the victim's newest anchors.
    fn forge_child(&self, participant: &Participant, key_index: usize) -> Self {
        let (genesis, votes) = (participant.consensus.genesis(), self.list_votes(participant));
        let sources = Vec::from_iter(votes.iter().map(|(block, votes)| VoteSource { block, votes }));
        let quorum_hash = self.state.get_quorum_block(&genesis.parameters).hash;
        let quorum = sources.iter().find(|source| source.block.hash() == quorum_hash).expect("the parent is known");
        let is_first = self.block.hash() == participant.consensus.pool().checkpoint().boundary;
        let certificate = (!is_first).then(|| self.forge_certificate(participant, Phase::Prepare));
        let draft = BlockDraft::assemble(genesis, &self.state, quorum.votes, &sources, certificate);
        let state_root =
            genesis.parameters.is_snapshot_height(self.block.height() + 1).then(|| LEDGER_MANIFEST.compute_root());
        let payload = PayloadCommitment {
            transactions_root: compute_transactions_root(&[]),
            state_root,
            rejections_hash: Rejections::default().compute_hash(),
            transaction_count: 0,
            base_fee: 0,
        };
        let block = Arc::new(draft.sign_block(&InsecureKeyring::from_index(1 + key_index), payload));
        let state = check_transition(genesis, &self.state, &block).expect("an assembled block is valid");
        let parent = Some((self.block.clone(), self.honest_votes.clone()));
        Self { block, state, honest_votes: Vec::new(), victim_prepare: None, parent }
    }

    /// Returns the block, its prepare certificate, and the attacker's votes on it.
    fn list_messages(&self, participant: &Participant) -> Vec<ConsensusMessage> {
        let votes = participant.list_own_votes(&self.block).iter().copied().map(ConsensusMessage::Vote);
        let certificate = ConsensusMessage::Certificate(self.forge_certificate(participant, Phase::Prepare));
        [certificate, ConsensusMessage::Block(self.block.clone())].into_iter().chain(votes).collect()
    }
}

/// Attacks rule F2. Mines two branches of one or two blocks, and sends each half of the nodes one branch and later its
/// commit certificate, at random times within `2Δ`.
#[derive(Default)]
struct RivalHistories {
    branches: Vec<Vec<BranchBlock>>,
    /// `None` while the branches are being mined.
    schedule: Option<Vec<(Duration, Audience, Vec<ConsensusMessage>)>>,
}

impl RivalHistories {
    fn draw_schedule(&mut self, participant: &mut Participant) {
        let schedule = self.schedule.insert(Vec::new());
        for (branch, range) in self.branches.iter().zip([0.0..0.5, 0.5..1.0]) {
            let commit = branch.last().expect("a branch has a block").forge_certificate(participant, Phase::Commit);
            let mut steps = Vec::from_iter(branch.iter().map(|block| block.list_messages(participant)));
            steps.push(vec![ConsensusMessage::Certificate(commit)]);
            let mut time = participant.now.monotonic;
            for messages in steps {
                // Half of the gaps are zero.
                time += participant.delay_bound().mul_f64(participant.random.random_range(-1.1..1.1_f64).max(0.0));
                schedule.push((time, Audience::Share(range.clone()), messages));
            }
        }
    }
}

impl Strategy for RivalHistories {
    fn get_policy(&self) -> Policy {
        Policy::DEFAULT
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        if let Some(schedule) = &mut self.schedule {
            let now = participant.now.monotonic;
            for (_, audience, messages) in schedule.extract_if(.., |(time, ..)| *time <= now) {
                participant.add_count("forged_certificates", 1);
                messages.into_iter().for_each(|message| participant.send_message(&audience, message));
            }
            return None;
        }
        if self.branches.is_empty() {
            let is_ready =
                |tip: &&TreeBlock| tip.height() >= FORK_HEIGHT && participant.consensus.has_quorum_votes(tip);
            let parent = BranchBlock::from_tree(participant, Some(participant.tree().tip()).filter(is_ready)?);
            self.branches = [0, 1].map(|key_index| vec![parent.forge_child(participant, key_index)]).into();
        }
        if let Some(block) = self.branches.iter().flatten().find_map(|entry| entry.find_unfilled_block(participant)) {
            return Some(block);
        }
        if self.branches[0].len() == 1 && participant.random.random() {
            let child = self.branches[0][0].forge_child(participant, 0);
            self.branches[0].push(child);
        } else {
            self.draw_schedule(participant);
        }
        None
    }
}

/// Attacks rule F3. Feeds the cut-off victim a committed branch, and heartbeats that hide the partition from it.
#[derive(Default)]
struct SecretHistory {
    cut_time: Option<Duration>,
    /// The block of the victim's latest commit. Its miner can still be on that block's parent.
    committed_block: nilvara_types::Hash,
    tip: Option<BranchBlock>,
}

impl Strategy for SecretHistory {
    fn get_policy(&self) -> Policy {
        Policy { signing: Signing::Everything, ..Policy::DEFAULT }
    }

    fn observe_conditions(&mut self, now: Now, conditions: &Conditions) {
        (self.cut_time, self.tip) = ((!conditions.sides.is_empty()).then_some(now.monotonic), None);
    }

    fn observe_message(&mut self, source: PeerId, message: &ConsensusMessage) -> bool {
        if let ConsensusMessage::Attestation(attestation) = message
            && (source, attestation.statement.phase) == (VICTIM, Phase::Commit)
        {
            self.committed_block = attestation.statement.block;
        }
        let Some(tip) = self.tip.as_mut().filter(|_| source == VICTIM) else { return true };
        match message {
            ConsensusMessage::Vote(vote)
                if vote.parent() == tip.block.hash()
                    && vote.miner() == InsecureKeyring::from_index(VICTIM.0 as usize).0 =>
            {
                tip.honest_votes.extend(Some(*vote).filter(|vote| !tip.honest_votes.contains(vote)));
            }
            ConsensusMessage::Attestation(attestation) => {
                let Statement { block, phase, .. } = attestation.statement;
                if (block, phase) == (tip.block.hash(), Phase::Prepare) {
                    tip.victim_prepare = Some((attestation.signer_index, attestation.signature));
                }
            }
            _ => {}
        }
        false
    }

    fn observe_heartbeat(&mut self, participant: &mut Participant, heartbeat: &Heartbeat) {
        for (_, keyring) in list_stolen_keys(participant).into_iter().filter(|_| self.cut_time.is_some()) {
            participant.send_message(&Audience::Peer(VICTIM), participant.sign_heartbeat(heartbeat, &keyring));
        }
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        // A public certificate that is still in transit would halt the victim.
        if self.tip.is_none() && participant.now.monotonic >= self.cut_time? + participant.delay_bound() {
            let hashes = [*participant.peer_tips.get(&VICTIM)?, self.committed_block];
            let tip =
                hashes.iter().filter_map(|hash| participant.tree().find_block(hash)).max_by_key(|block| block.height());
            self.tip = tip.map(|tip| BranchBlock::from_tree(participant, tip));
        }
        let tip = self.tip.as_mut()?;
        let mut messages = participant.take_votes(usize::MAX, |_, hash| *hash == tip.block.hash());
        // The forged certificates are of the public chain's epoch.
        let checkpoint = participant.consensus.pool().checkpoint();
        if tip.find_unfilled_block(participant).is_none()
            && tip.block.height() / checkpoint.epoch_length == checkpoint.epoch
        {
            *tip = tip.forge_child(participant, 0);
            messages.extend(tip.list_messages(participant));
            messages.push(ConsensusMessage::Certificate(tip.forge_certificate(participant, Phase::Commit)));
            participant.add_count("secret_blocks", 1);
        }
        messages.into_iter().for_each(|message| participant.send_message(&Audience::Peer(VICTIM), message));
        tip.find_unfilled_block(participant).or_else(|| Some(tip.block.clone()))
    }
}
