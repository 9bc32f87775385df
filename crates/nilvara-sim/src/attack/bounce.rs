//! Balances until the tie-break starts, and then moves the root between the branches with hidden certificates.
//!
//! A signer that has prepared a higher rival may not commit the root. With a silent 25% attacker, 9% of the weight in
//! that state prevents the commit certificate, and the attacker's signature can later lift the rival over a third.

use std::time::Duration;

use nilvara_types::{ConsensusMessage, Hash, PeerId, Statement};

use super::{
    Delivery, Strategy,
    balance::Balancer,
    participant::{Audience, Participant},
    prepare_tallies::PrepareTallies,
};

#[derive(Default)]
pub struct Bounce {
    balancer: Balancer,
    /// The prepared blocks above the root that the attacker has not signed.
    tallies: PrepareTallies,
    /// The highest released statement. No lower one can move the root.
    released: Option<Statement>,
    /// The block that the last honest tie-break has named.
    named_block: Option<(u64, Hash)>,
    /// The root, and since when.
    root: (Hash, Duration),
}

impl Bounce {
    fn use_tie_break_turn(&mut self, participant: &mut Participant) {
        let Some((height, blocks)) = self.balancer.poll_tie_break_turn(participant) else { return };
        // Two thirds of the honest nodes form a quorum with the attacker's signature, and not without it.
        let peers: Vec<PeerId> = participant.peer_tips.keys().copied().collect();
        let (minority, majority) = peers.split_at(peers.len() / 3);
        let open_heights = participant.tree().root().height() + 1..height;
        let prepared_block = self.tallies.0.iter().max_by_key(|(_, tally)| tally.weight);
        let pending_block = (self.named_block.into_iter())
            .chain(prepared_block.map(|(statement, _)| (statement.height, statement.block)))
            .find(|(height, _)| open_heights.contains(height));
        let Some((_, pending_block)) = pending_block else {
            participant.publish_tie_break(height, blocks[0], Audience::Peers(minority));
            return participant.publish_tie_break(height, blocks[1], Audience::Peers(majority));
        };
        // Two names of no block fill the majority's limit for this height, so that it never learns of the rival.
        let rival = blocks[usize::from(participant.tree().is_ancestor(&pending_block, &blocks[0]))];
        participant.publish_tie_break(height, rival, Audience::Peers(minority));
        [0, 1]
            .into_iter()
            .for_each(|byte| participant.publish_tie_break(height, Hash([byte; 32]), Audience::Peers(majority)));
        participant.add_count("hidden_rivals", 1);
    }

    pub fn prune_tallies(&mut self, participant: &Participant) {
        let (root, epoch) = (participant.tree().root(), participant.consensus.checkpoint().epoch);
        if self.root.0 != root.hash() {
            self.root = (root.hash(), participant.now.monotonic);
        }
        self.tallies.0.retain(|statement, _| {
            statement.epoch == epoch && statement.height >= root.height() && Some(*statement) > self.released
        });
    }

    pub fn release_signatures(&mut self, participant: &mut Participant) -> Option<()> {
        let (tree, table) = (participant.tree(), &participant.consensus.checkpoint().table);
        let own_weight = participant.compute_own_weight();
        let total_weight = table.compute_total_weight();
        // Honest nodes follow such a rival once the attacker signs it, and not before.
        let find_rival = |height: u64, block: &Hash| {
            let mut higher = self.tallies.0.iter().rev().take_while(|(rival, _)| rival.height > height);
            let rival = higher.find(|(rival, tally)| {
                (tally.weight * 3..(tally.weight + own_weight) * 3).contains(&total_weight)
                    && !tree.is_ancestor(block, &rival.block)
            });
            rival.map(|(rival, _)| *rival)
        };

        let hidden = self.tallies.0.iter().rev().find(|(statement, tally)| {
            tally.is_completable(participant) && find_rival(statement.height, &statement.block).is_some()
        });
        if let Some((&statement, _)) = hidden {
            self.tallies.release_certificate(participant, statement, Audience::All);
            self.released = Some(statement);
            return Some(());
        }

        // No signer commits the root in its first 2Δ. A balanced fork directly above the rival's height blocks
        // finality for longer than a second move of the root would.
        let rival = find_rival(tree.root().height(), &tree.root().hash())?;
        let is_blocked = self.balancer.find_fork_height(participant).is_some_and(|height| height <= rival.height + 1);
        if !is_blocked && participant.now.monotonic >= self.root.1 + participant.delay_bound() * 7 / 4 {
            participant.publish_attestation(rival, Audience::All);
            participant.add_count("bounces", 1);
            self.released = Some(rival);
        }
        Some(())
    }
}

impl Strategy for Bounce {
    fn observe_message(&mut self, participant: &Participant, source: PeerId, message: &ConsensusMessage) {
        self.balancer.observe_message(source, message);
        if let ConsensusMessage::TieBreak(tie_break) = message
            && !participant.has_tie_break_turn(tie_break.height)
        {
            self.named_block = Some((tie_break.height, tie_break.block));
        }
        self.tallies.observe_message(participant, message);
    }

    fn run_step(&mut self, participant: &mut Participant) {
        self.prune_tallies(participant);
        self.balancer.run_step(participant);
        self.use_tie_break_turn(participant);
        self.release_signatures(participant);
    }

    /// An honest tie-break reaches a fifth of the nodes at once, which then prepare it `Δ` before the others.
    fn is_delayed(&self, delivery: Delivery) -> bool {
        let is_early = matches!(delivery.message, ConsensusMessage::TieBreak(_)) && delivery.recipient.0 % 5 == 2;
        !is_early && Balancer::is_delayed(delivery)
    }
}
