//! Replaces the signer table once a recovery certificate is complete, and stops or halts on one that the node cannot follow.

use std::borrow::Cow;

use nilvara_types::{
    Block, Certificate, Checkpoint, ConsensusMessage, Phase, RecoveryCertificate, RecoveryProposal, Statement,
};

use crate::{
    Conflict, Consensus, Effect, RivalVerdict, TreeBlock,
    chain::ChainState,
    signing::{Listing, Term},
};

impl Consensus {
    /// Returns the state on which the children of `block` build, unless they extend a boundary.
    pub(in crate::consensus) fn apply_base_recoveries<'a>(&self, block: &'a TreeBlock) -> Cow<'a, ChainState> {
        (block.state.apply_recoveries(&self.genesis, self.recovery.list_base_certificates(block.hash())))
            .expect("a followed recovery is valid at its base")
    }

    /// Returns the recoveries that a child of `parent` must carry in the current epoch (rule G6).
    pub(in crate::consensus) fn list_due_recoveries(&self, parent: &TreeBlock) -> Vec<&RecoveryCertificate> {
        let is_extension = parent.height() >= self.chain.pool.checkpoint().get_end_height();
        self.recovery.list_base_certificates(parent.hash()).filter(|_| !is_extension).collect()
    }

    /// Returns whether `block` carries exactly the due recoveries of its parent, which the tree holds.
    pub(in crate::consensus) fn has_due_recoveries(&self, block: &Block) -> bool {
        let parent = self.chain.tree.find_block(&block.parent()).expect("the tree holds the parent");
        let due = self.list_due_recoveries(parent).into_iter().map(|certificate| &certificate.proposal);
        due.eq(block.body().list_recoveries().map(|certificate| &certificate.proposal))
    }

    /// Returns whether `message` can be verified only after a further recovery.
    pub(in crate::consensus) fn awaits_recovery(&self, message: &ConsensusMessage) -> bool {
        let is_unknown = |statement: &Statement| {
            statement.epoch == self.epoch() && !self.chain.pool.has_boundary(statement.epoch, statement.boundary)
        };
        match message {
            ConsensusMessage::Block(block) => {
                block.body().list_recoveries().any(|certificate| certificate.proposal.number > self.recovery.count)
                    || block.body().certificates.iter().any(|certificate| is_unknown(&certificate.statement))
            }
            ConsensusMessage::Attestation(attestation) => is_unknown(&attestation.statement),
            ConsensusMessage::Certificate(certificate) => is_unknown(&certificate.statement),
            _ => false,
        }
    }

    /// Returns the checkpoint that the last followed recovery has replaced, and that recovery.
    fn find_replaced_checkpoint(&self) -> Option<(&Checkpoint, &RecoveryProposal)> {
        let proposal = &self.recovery.list_followed().next_back()?.proposal;
        let replaced = self.chain.pool.list_replaced_checkpoints().next_back()?;
        self.chain
            .pool
            .has_boundary(replaced.epoch, proposal.derive_boundary(replaced.boundary))
            .then_some((replaced, proposal))
    }

    /// Returns whether the node still trusts the signers of the `replaced` checkpoint.
    fn trusts_replaced_signers(&self, replaced: &Checkpoint) -> bool {
        let mut recoveries = self.recovery.list_epoch_certificates(replaced.epoch, replaced.epoch_length);
        recoveries.pop();
        self.build_recovery_trust().judge_signers(replaced.epoch * replaced.epoch_length, &recoveries)
            == RivalVerdict::Binding
    }

    /// Returns whether `certificate` has the weight to be an alternative to the last followed recovery. One that needs a
    /// confirmation is an alternative only while the node has committed nothing since.
    pub(super) fn is_rival(&self, certificate: &RecoveryCertificate) -> bool {
        self.find_replaced_checkpoint().is_some_and(|(checkpoint, followed)| {
            certificate.proposal.number == followed.number
                && certificate.proposal != *followed
                && (!certificate.proposal.needs_confirmation
                    || checkpoint.epoch == self.epoch()
                        && self.chain.pool.list_commits(self.epoch(), 0).next().is_none())
                && checkpoint.apply_recovery(certificate).is_ok()
                && self.trusts_replaced_signers(checkpoint)
        })
    }

    pub(super) fn is_complete(&self, certificate: &RecoveryCertificate) -> bool {
        match certificate.proposal.number == self.recovery.count + 1 {
            true => self.chain.pool.checkpoint().apply_recovery(certificate).is_ok(),
            false => self.is_rival(certificate),
        }
    }

    /// Rule G5.
    pub(in crate::consensus) fn advance_recovery(&mut self) {
        self.recovery.target = None;
        let needs_check = std::mem::take(&mut self.recovery.needs_check) || self.recovery.is_blocked();
        if !needs_check || self.finality.conflict.is_some() {
            return;
        }
        let is_followed = |certificate: &RecoveryCertificate| {
            certificate.check_confirmation(&self.options.confirmed_recoveries).is_ok()
        };
        let complete = self.recovery.candidates.values().filter(|certificate| self.is_complete(certificate));
        // The operator's choice outranks a certificate that an attacker has completed late.
        let best = complete.max_by_key(|found| (is_followed(found), found.proposal.needs_confirmation));
        let Some(certificate) = best.cloned() else { return };
        let (proposal, is_followed) = (&certificate.proposal, is_followed(&certificate));
        if proposal.number <= self.recovery.count {
            if !is_followed || !self.resolve_rival(&certificate) {
                return;
            }
        } else if self.recovery.record.blocking.is_none() {
            self.block_signing(&certificate);
        }
        if !is_followed {
            return;
        }
        self.recovery.target = Some(proposal.base_hash);
        match self.chain.tree.find_block(&proposal.base_hash) {
            None => self.request_block(proposal.base_hash),
            Some(base) if base.get_prepare_time().is_some() && self.can_follow(&certificate) => {
                self.follow_recovery(&certificate);
            }
            Some(_) => {}
        }
    }

    fn block_signing(&mut self, certificate: &RecoveryCertificate) {
        self.recovery.record.blocking = Some(certificate.clone());
        self.signer.rules.set_stopped(true);
        self.persist_own_state();
    }

    /// Halts on two certificates that need no confirmation, since no honest key approves both. Returns whether the node has
    /// left the followed recovery for a confirmed one.
    fn resolve_rival(&mut self, rival: &RecoveryCertificate) -> bool {
        let (replaced, followed) = self.find_replaced_checkpoint().expect("a rival has a replaced checkpoint");
        if !rival.proposal.needs_confirmation {
            let checkpoint = replaced.apply_recovery(rival).expect("a rival is complete");
            self.halt_on_old_branch(checkpoint.build_base_certificate(&rival.proposal));
            self.recovery.rival = Some(rival.clone());
            return false;
        }
        let base_height = followed.base_height;
        self.store_committed_blocks();
        self.recovery.record.followed.remove(&self.recovery.count);
        self.recovery.record.lower_pledge(self.recovery.count);
        self.recovery.count -= 1;
        self.recovery.chain.pop();
        self.chain.pool.restore_checkpoint(base_height);
        self.signer.rules.leave_recovery(self.get_term());
        self.remove_blocks(|block| block.height() > base_height);
        self.block_signing(rival);
        true
    }

    fn halt_on_old_branch(&mut self, certificate: Certificate) {
        let (replaced, followed) = self.find_replaced_checkpoint().expect("the node has followed a recovery");
        let boundary = followed.derive_boundary(replaced.boundary);
        let own_certificate = Checkpoint { boundary, ..replaced.clone() }.build_base_certificate(followed);
        let height = replaced.epoch * replaced.epoch_length + 1;
        self.halt_finality(Conflict { evidence: Box::new([own_certificate, certificate]), height });
    }

    /// Halts on a commit of the replaced signers that an honest approver of a recovery without confirmation would have known.
    pub(in crate::consensus) fn check_replaced_certificate(&mut self, certificate: &Certificate) {
        let (statement, Some((replaced, followed))) = (certificate.statement, self.find_replaced_checkpoint()) else {
            return;
        };
        let is_omitted = match statement.height == followed.base_height {
            true => statement.block != followed.base_hash,
            false => statement.height > followed.base_height && followed.base_height < replaced.get_end_height(),
        };
        if is_omitted
            && (statement.phase, statement.epoch, statement.boundary)
                == (Phase::Commit, replaced.epoch, replaced.boundary)
            && self.finality.conflict.is_none()
            && self.trusts_replaced_signers(replaced)
            && self.chain.pool.verify_certificate(&*self.keyring, replaced, certificate).is_ok()
        {
            self.halt_on_old_branch(certificate.clone());
        }
    }

    fn can_follow(&self, certificate: &RecoveryCertificate) -> bool {
        let base = self.chain.tree.find_block(&certificate.proposal.base_hash);
        base.is_some_and(|base| {
            self.chain.tree.is_descendant(base.hash(), self.chain.tree.committed())
                && self.apply_base_recoveries(base).apply_recoveries(&self.genesis, [certificate]).is_ok()
                && self.chain.pool.checkpoint().apply_recovery(certificate).is_ok()
        })
    }

    /// Follows the recoveries of a committed child of the stored block. Returns whether the block agrees with this node's.
    pub(in crate::consensus) fn adopt_recoveries(&mut self, block: &Block) -> bool {
        if block.height() <= self.chain.tree.committed().height() {
            return true;
        }
        for certificate in block.body().list_recoveries() {
            if self.is_rival(certificate) && certificate.proposal.needs_confirmation {
                self.resolve_rival(certificate);
            }
            if certificate.proposal.number > self.recovery.count && self.can_follow(certificate) {
                self.follow_recovery(certificate);
            }
        }
        self.has_due_recoveries(block)
    }

    /// Removes the uncommitted blocks for which `is_removed` holds, with their descendants.
    fn remove_blocks(&mut self, is_removed: impl Fn(&TreeBlock) -> bool) {
        let blocks =
            self.chain.tree.list_blocks(self.chain.tree.committed().height() + 1..).filter(|block| is_removed(block));
        let hashes = Vec::from_iter(blocks.map(TreeBlock::hash));
        let hashes = Vec::from_iter(hashes.into_iter().flat_map(|hash| self.chain.tree.remove_subtree(hash)));
        self.effects.extend((!hashes.is_empty()).then_some(Effect::DiscardBlocks(hashes)));
        self.chain.tree.update_tip(self.epoch());
        self.pacemaker.cancel_round();
    }

    /// Rules G6 and G7.
    fn follow_recovery(&mut self, certificate: &RecoveryCertificate) {
        let (proposal, record) = (&certificate.proposal, &self.recovery.record);
        let pledges = self.list_keyrings().filter_map(|keyring| proposal.reporters.get(&keyring.public_key()));
        let listing = match pledges.map(|pledge| record.nonces.contains(&pledge.nonce)).min() {
            Some(true) => Listing::OwnPledge,
            Some(false) => Listing::OtherPledge,
            None => Listing::Absent,
        };
        // A recovery that this key has joined or followed with another disk is older than the operator's `begin`.
        let is_promised = self.recovery.find_missing_hash() == Some(proposal.compute_hash());
        let precedes_begin = listing == Listing::OtherPledge || (listing == Listing::Absent && is_promised);
        let is_new = proposal.number > self.signer.rules.state().term.get_recovery_count();
        let has_approved = record.approvals.contains(proposal);
        if is_new && !has_approved {
            self.recovery.record.bounded_height = proposal.base_height + 1;
        }
        // The pool forgets the old signers' certificates, and peers that lack one of those blocks get it by sync.
        self.store_committed_blocks();
        let branch = Vec::from_iter(self.chain.tree.list_ancestors(proposal.base_hash).map(TreeBlock::hash));
        self.remove_blocks(|block| !branch.contains(&block.hash()));

        let recovery = &mut self.recovery;
        (recovery.count, recovery.change_time) = (proposal.number, self.now.monotonic);
        recovery.chain.push(proposal.into());
        recovery.record.followed.insert(proposal.number, certificate.clone());
        if precedes_begin && !recovery.is_pledge_restored {
            recovery.record.renumber_pledge(proposal.number);
        }
        recovery.record.close_recoveries(proposal.number);
        recovery.candidates.retain(|_, other| other.proposal.number > proposal.number);
        recovery.reports.clear();

        if proposal.needs_confirmation {
            // The operator has stated that no rival history exists.
            self.finality.thresholds.ambiguous_boundaries = crate::AmbiguousBoundaries::new(0);
            self.options.confirmed_recoveries.insert(proposal.compute_hash());
        }
        let previous_table = self.table().clone();
        self.replace_checkpoint(certificate);
        let was_resumed = self.signer.rules.is_resumed();
        self.signer.rules.enter_recovery(Term::new(proposal.number, self.epoch()), proposal.base_height, listing);
        self.update_stopped();
        self.apply_table(&previous_table);
        if has_approved {
            // The operator has checked this table, so the node's new weight needs no final block (rule V).
            self.finality.basis.requirement = self.compute_vote_requirement(self.table());
            self.finality.basis.height = proposal.base_height + 1;
        }
        if self.signer.rules.is_resumed() && !was_resumed {
            self.record_resumption();
        }
        self.start_hold();
        if is_new {
            self.persist_own_state();
        }
    }

    fn replace_checkpoint(&mut self, certificate: &RecoveryCertificate) {
        let checkpoint =
            self.chain.pool.checkpoint().apply_recovery(certificate).expect("a followed recovery is complete");
        self.pacemaker.leader_draw =
            crate::chain::LeaderDraw::for_recovery(certificate.proposal.base_hash, &checkpoint.table).into();
        self.chain.pool.replace_checkpoint(checkpoint, &certificate.proposal);
    }

    /// Applies the recoveries whose base is the committed boundary to the epoch that starts there.
    pub(in crate::consensus) fn carry_recoveries_over(&mut self) {
        let certificates =
            Vec::from_iter(self.recovery.list_base_certificates(self.chain.tree.committed().hash()).cloned());
        certificates.iter().for_each(|certificate| self.replace_checkpoint(certificate));
    }
}
