//! Balances until the tie-break starts, and then makes every turn fail with a hidden certificate.
//!
//! Names and prepares are delayed by `Δ`, and the attacker forwards them earlier to chosen signers. At each height:
//!
//! 1. A name reaches just enough signers for a quorum with the attacker, which hides that certificate.
//! 2. The attacker releases the previous hidden certificate, on a lower rival, so the root leaves the named branch.
//! 3. With the attacker's votes and no delays, the root's branch reaches the named height within `Δ`. The other signers
//!    prepare its name before they receive the prepares of step 1, so by P1 they never complete the hidden certificate.
//!
//! The signers of step 1 have prepared a higher rival of the new root, so by C2 it gets no commit certificate.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use nilvara_consensus::finality::BlockId;
use nilvara_types::{ConsensusMessage, PeerId, PublicKey, Statement, TieBreak, Vote, is_quorum};

use super::{
    Delivery, Strategy,
    balance::Balancer,
    participant::{Audience, Participant},
    prepare_tallies::{PrepareTallies, Tally},
};

/// A signer that has not prepared a forwarded name after `Δ` divided by this is replaced by another one.
const RESPONSE_TIMEOUT_DIVISOR: u32 = 2;

#[derive(Default)]
pub struct Preempt {
    balancer: Balancer,
    /// The honest prepares above the root.
    tallies: PrepareTallies,
    /// The honest tie-breaks above the final block.
    names: BTreeMap<BlockId, TieBreak>,
    /// The miner of each peer's latest vote.
    peer_keys: BTreeMap<PeerId, PublicKey>,
    /// When the name of a block was sent to a peer.
    sent_names: BTreeMap<(BlockId, PeerId), Duration>,
    forwarded_blocks: BTreeSet<BlockId>,
    /// The own unpublished votes for step 3.
    reserved_votes: Vec<Vote>,
    /// In a stall, the statements above the root that the attacker's signatures would certify, by descending height.
    hidden_statements: Vec<Statement>,
}

fn is_lower_rival(participant: &Participant, rival: BlockId, block: BlockId) -> bool {
    rival.height < block.height && !participant.tree().is_ancestor(&rival.hash, &block.hash)
}

impl Preempt {
    fn update_state(&mut self, participant: &Participant) {
        let (tree, boundary) = (participant.tree(), participant.consensus.checkpoint().boundary);
        let (final_height, root_height) = (tree.final_block().height(), tree.root().height());
        self.tallies.0.retain(|statement, _| statement.boundary == boundary && statement.height > root_height);
        self.names.retain(|block, name| name.boundary == boundary && block.height > final_height);
        self.sent_names.retain(|(block, _), _| block.height > root_height);
        self.forwarded_blocks.retain(|block| block.height > final_height);
        self.reserved_votes
            .retain(|vote| tree.get_block(&vote.parent()).is_some_and(|parent| parent.height() >= root_height));
        let completable = self.tallies.0.iter().rev().filter(|(_, tally)| tally.is_completable(participant));
        self.hidden_statements =
            completable.filter(|_| !self.names.is_empty()).map(|(statement, _)| *statement).collect();
    }

    /// Returns the root's descendants that have an honest name or that the attacker may name, by descending height.
    fn list_candidates(&self, participant: &Participant) -> Vec<BlockId> {
        let (mut blocks, mut pending) = (Vec::new(), participant.rank_children(participant.tree().root()));
        while let Some(block) = pending.pop() {
            blocks.push(BlockId::from(block.block()));
            pending.extend(participant.rank_children(block));
        }
        blocks.retain(|block| self.names.contains_key(block) || participant.has_tie_break_turn(block.height));
        blocks.sort_unstable_by(|first, second| second.cmp(first));
        blocks
    }

    /// Returns the further peers whose prepares make `block` completable, or `None` if too few can prepare it.
    fn select_signers(&self, participant: &Participant, block: BlockId) -> Option<Vec<PeerId>> {
        let table = &participant.consensus.checkpoint().table;
        let tallies = || self.tallies.0.iter().filter(|(statement, _)| statement.height >= block.height);
        let tally: Option<&Tally> = tallies().find(|(statement, _)| statement.block == block.hash).map(|entry| entry.1);
        let timeout = participant.delay_bound() / RESPONSE_TIMEOUT_DIVISOR;
        let mut signers = Vec::from_iter(self.peer_keys.iter().filter_map(|(&peer, key)| {
            let index = table.find_index(key)?;
            let sent_at = self.sent_names.get(&(block, peer));
            let has_timed_out = sent_at.is_some_and(|time| participant.now.monotonic > *time + timeout);
            let can_prepare = tallies().all(|(_, tally)| !tally.signatures.contains_key(&index));
            can_prepare.then_some((has_timed_out, sent_at.is_none(), peer, table.signers[usize::from(index)].weight))
        }));
        signers.sort_unstable();
        let mut weight = participant.compute_own_weight() + tally.map_or(0, |tally| tally.weight);
        let mut peers = Vec::new();
        while !is_quorum(weight, table.compute_total_weight()) {
            let &(_, _, peer, signer_weight) = signers.get(peers.len())?;
            weight += u128::from(signer_weight);
            peers.push(peer);
        }
        Some(peers)
    }

    /// Sends `block` and its ancestors to all peers, because the balancer's delays may still hold them.
    fn forward_branch(&mut self, participant: &mut Participant, block: BlockId) {
        let tree = participant.tree();
        let ancestors = (tree.get_block(&block.hash).into_iter().flat_map(|end| tree.list_ancestors(end)))
            .map(|ancestor| ancestor.block().clone())
            .take_while(|ancestor| ancestor.height() > tree.final_block().height())
            .take_while(|ancestor| self.forwarded_blocks.insert(ancestor.into()));
        for ancestor in Vec::from_iter(ancestors).into_iter().rev() {
            participant.publish_message(ConsensusMessage::Block(ancestor), Audience::All);
        }
    }

    /// Sends the honest name of `block`, or else an own one, to those of `peers` that have not been sent it.
    fn send_name(&mut self, participant: &mut Participant, block: BlockId, mut peers: Vec<PeerId>) {
        peers.retain(|peer| !self.sent_names.contains_key(&(block, *peer)));
        if peers.is_empty() {
            return;
        }
        self.sent_names.extend(peers.iter().map(|peer| ((block, *peer), participant.now.monotonic)));
        self.forward_branch(participant, block);
        match self.names.get(&block) {
            Some(name) => participant.publish_message(ConsensusMessage::TieBreak(*name), Audience::Peers(&peers)),
            None => participant.publish_tie_break(block.height, block.hash, Audience::Peers(&peers)),
        }
    }

    /// Steps 1 and 3. Without a hidden certificate on a lower rival, step 1 first collects one.
    fn distribute_names(&mut self, participant: &mut Participant) -> Option<()> {
        // The first honest name shows that the signers are stalled.
        let named_height = self.names.last_key_value()?.0.height;
        let candidates = self.list_candidates(participant);
        let hidden_blocks = Vec::from_iter(self.hidden_statements.iter().map(BlockId::from));
        let highest = *candidates.first()?;
        if let Some(hidden) = hidden_blocks.first().filter(|hidden| hidden.height >= highest.height) {
            let rival = candidates.iter().find(|block| block.height == hidden.height && *block != hidden)?;
            self.send_name(participant, *rival, self.peer_keys.keys().copied().collect());
            return Some(());
        }
        let (block, peers) = candidates.iter().take_while(|block| block.height >= named_height).find_map(|&block| {
            let peers = self.select_signers(participant, block)?;
            let (rival, rival_peers) = (hidden_blocks.iter().chain(&candidates))
                .filter(|rival| is_lower_rival(participant, **rival, block))
                .find_map(|&rival| Some((rival, self.select_signers(participant, rival)?)))?;
            Some(if rival_peers.is_empty() { (block, peers) } else { (rival, rival_peers) })
        })?;
        self.send_name(participant, block, peers);
        Some(())
    }

    /// Mines on the branch of `hidden`, which is the next root, and publishes votes while the tip is lower than it.
    fn accelerate_root_branch(&mut self, participant: &mut Participant, hidden: BlockId) {
        self.reserved_votes.extend(participant.take_hidden_votes());
        let (tree, tip) = (participant.tree(), participant.tree().tip());
        if tip.height() >= hidden.height {
            let branch = tree.get_block(&hidden.hash).unwrap_or(tip);
            return participant.mine_on(participant.find_branch_tip(branch).hash());
        }
        // An own smallest vote would cost the honest leader a timeout.
        let (parent, smallest_hash) = (tip.hash(), tip.leading_votes().first().map(|entry| entry.vote.hash()));
        let is_useful =
            |vote: &mut Vote| vote.parent() == parent && smallest_hash.is_some_and(|hash| hash < vote.hash());
        for vote in self.reserved_votes.extract_if(.., is_useful) {
            participant.publish_message(ConsensusMessage::Vote(vote), Audience::All);
            participant.add_count("released_votes", 1);
        }
        participant.mine_on(parent);
    }

    /// Step 2: moves the root off the branch of the highest hidden certificate.
    fn release_rival_certificate(&mut self, participant: &mut Participant) -> Option<()> {
        let (tree, highest) = (participant.tree(), BlockId::from(self.hidden_statements.first()?));
        let rival = *(self.hidden_statements.iter())
            .find(|rival| is_lower_rival(participant, BlockId::from(*rival), highest))
            .filter(|_| tree.is_ancestor(&tree.root().hash(), &highest.hash))?;
        let rival_tip = participant.find_branch_tip(tree.get_block(&rival.block)?).block().into();
        self.forward_branch(participant, rival_tip);
        self.tallies.release_certificate(participant, rival, Audience::All);
        self.tallies.0.retain(|statement, _| statement.height > rival.height);
        Some(())
    }
}

impl Strategy for Preempt {
    fn observe_message(&mut self, participant: &Participant, source: PeerId, message: &ConsensusMessage) {
        self.balancer.observe_message(source, message);
        self.tallies.observe_message(participant, message);
        match message {
            ConsensusMessage::TieBreak(name) if !participant.has_tie_break_turn(name.height) => {
                self.names.insert(name.into(), *name);
            }
            ConsensusMessage::Vote(vote) if !participant.owns_key(&vote.miner()) => {
                self.peer_keys.insert(source, vote.miner());
            }
            _ => {}
        }
    }

    fn run_step(&mut self, participant: &mut Participant) {
        self.update_state(participant);
        match self.hidden_statements.first() {
            Some(hidden) => self.accelerate_root_branch(participant, hidden.into()),
            None => self.balancer.run_step(participant),
        }
        // A forwarded message would join the sides of a partition.
        if !participant.is_fault_active && self.release_rival_certificate(participant).is_none() {
            self.distribute_names(participant);
        }
    }

    fn is_delayed(&self, delivery: Delivery) -> bool {
        let is_chain_message = matches!(delivery.message, ConsensusMessage::Vote(_) | ConsensusMessage::Block(_));
        if self.hidden_statements.is_empty() { Balancer::is_delayed(delivery) } else { !is_chain_message }
    }
}
