//! When to sign. This policy decides liveness, latency and the vote bound; [`SafetyRules`] alone decides safety.

use std::{cmp::Reverse, sync::Arc};

use nilvara_types::{Attestation, Block, ConsensusMessage, Heartbeat, Phase, Signature, Statement, is_quorum};

use super::{
    BlockId, ChainView, Finality, SafetyRules, SafetyView, SigningRecord, SigningState,
    chain_view::{is_compatible, is_descendant, is_validated, list_ancestors, resolve_block},
    pool::AttestationPool,
    stall::ForkChoice,
    verification::{Received, SignedMessage},
};
use crate::{Effect, LOCAL_PEER, Now};

/// When many blocks qualify at once, only this many of the highest are signed per rule.
const MAX_SIGNED_AT_ONCE: usize = 4;

pub(super) const UNSIGNED: Signature = Signature([0; 64]);

struct EpochView<'a, C> {
    epoch: u64,
    chain: &'a C,
    pool: &'a AttestationPool,
}

impl<C: ChainView> SafetyView for EpochView<'_, C> {
    fn get_epoch(&self) -> u64 {
        self.epoch
    }

    fn get_final_block(&self) -> BlockId {
        self.chain.get_final_block().into()
    }

    fn is_descendant(&self, block: BlockId, ancestor: BlockId) -> bool {
        is_descendant(self.chain, block, ancestor)
    }

    fn list_certified_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.pool.list_certified_blocks()
    }
}

impl Finality {
    /// Returns the rules to sign under, or `None` if the key has no weight or the node's own state forbids signing.
    ///
    /// A resumption from the stored state takes effect only with a signature. Until then any advance of finality
    /// restarts the timeout.
    pub(super) fn find_resumed_rules(&self, now: Now) -> Option<SafetyRules> {
        let mut rules = self.rules;
        let weights = self.monitor.get_weights();
        let is_founding = self.history.get_height() == 0 && rules.get_state() == SigningState::default();
        let timeout = if self.has_quorum_waited { self.timeouts.quorum_restart } else { self.timeouts.restart };
        let has_timed_out = now.monotonic >= self.advanced_at.max(self.synced_at).saturating_add(timeout);
        if (is_founding || has_timed_out) && is_quorum(weights.not_ahead, weights.total) {
            rules.resume_from_stored_state();
        }
        (rules.is_resumed() && self.own_index.is_some() && !self.is_syncing && !self.is_halted).then_some(rules)
    }

    pub(super) fn sign_blocks(&mut self, now: Now, chain: &impl ChainView, effects: &mut Vec<Effect>) {
        let [root, confirmed, tip] =
            [self.find_root(chain), chain.get_confirmed_tip(), chain.get_tip()].map(|hash| resolve_block(chain, hash));
        let fork_choice = ForkChoice { root, confirmed, tip };
        let is_stalled = self.update_stall(now, chain, fork_choice);
        self.update_turns(now, chain, root);
        self.update_provisional_root(now, chain, fork_choice);
        let is_timely = self.monitor.find_suspension_reason().is_none();
        let Some(rules) = self.find_resumed_rules(now).filter(|_| is_timely) else {
            self.suspended_at = now.monotonic;
            return;
        };
        let Some(state) = rules.get_state().find_for_epoch(self.checkpoint.epoch) else { return };
        let awaits_block = self.await_missing_block(now, chain, root);
        let takes_turns = is_stalled && !awaits_block;
        if takes_turns {
            self.name_tie_break(now, chain, fork_choice, effects);
        }

        // During a stall, preparing the own tip would use up the height that the tie-break needs.
        let prepare_tip = if self.sign_without_margin && !is_stalled { tip } else { confirmed };
        let commit_tip = if self.sign_without_margin { root } else { confirmed };
        let is_unprepared = |block: &BlockId| block.height > state.prepared.height.max(self.history.get_height());
        let supported_blocks = self.pool.list_supported_blocks().take_while(is_unprepared);
        let tie_break_block = takes_turns.then(|| self.select_named_block(now, chain, fork_choice)).flatten();
        let previous_root = (self.previous_root.filter(is_unprepared))
            .filter(|&block| is_descendant(chain, block, root) && is_compatible(chain, block, confirmed));
        // A skipped height gets no certificate, so its block would wait for the confirmation of a higher one.
        let list_unprepared_ancestors = |block: BlockId| {
            list_ancestors(chain, block.hash).map(BlockId::from).take_while(is_unprepared).take(MAX_SIGNED_AT_ONCE)
        };
        let selected_blocks = [Some(prepare_tip), tie_break_block, previous_root].into_iter().flatten();
        let prepares = (supported_blocks.filter(|&block| is_validated(chain, block)).take(MAX_SIGNED_AT_ONCE))
            .chain(
                selected_blocks
                    .filter(|_| !awaits_block && !self.is_stall_limit_reached)
                    .flat_map(list_unprepared_ancestors),
            )
            .map(|block| self.build_statement(block, Phase::Prepare));
        // A boundary discards the root, and with it the confirmation on which a commit above the boundary relied.
        let commits = (self.pool.list_certified_blocks().take_while(|block| block.height > state.commit_height))
            .filter(|&block| {
                self.last_commit.into_iter().chain([commit_tip]).any(|end| is_descendant(chain, end, block))
            })
            .take(MAX_SIGNED_AT_ONCE)
            .map(|block| self.build_statement(block, Phase::Commit));
        let mut statements: Vec<_> =
            prepares.chain(commits).filter(|statement| !self.pool.is_certified(statement)).collect();
        // Preparing a rival below an own prepare would help certify a root that this signer cannot commit. Within one
        // height, the block that over a third has prepared comes first and wins.
        let view = EpochView { epoch: self.checkpoint.epoch, chain, pool: &self.pool };
        let is_prepare = |statement: &&Statement| statement.phase == Phase::Prepare;
        let allowed = statements
            .iter()
            .filter(is_prepare)
            .filter(|statement| { rules }.authorize_statement(statement, &view).is_ok());
        if let Some(highest) = allowed.map(BlockId::from).min_by_key(|block| Reverse(block.height)) {
            if is_stalled {
                self.record_stalled_prepare(now, highest, Some(highest) == tie_break_block);
            }
            statements.retain(|statement| !is_prepare(&statement) || is_descendant(chain, highest, statement.into()));
        }
        statements.sort_by_key(|statement| statement.height);
        self.sign_statements(rules, &statements, chain, effects);
    }

    pub(super) fn build_statement(&self, block: BlockId, phase: Phase) -> Statement {
        let (epoch, boundary) = (self.checkpoint.epoch, self.checkpoint.boundary);
        Statement { epoch, boundary, height: block.height, block: block.hash, phase }
    }

    /// Signs those of `statements` that `rules` authorize, with one [`Effect::Persist`] for all of them.
    fn sign_statements(
        &mut self,
        mut rules: SafetyRules,
        statements: &[Statement],
        chain: &impl ChainView,
        effects: &mut Vec<Effect>,
    ) {
        let Some(signer_index) = self.own_index else { return };
        let view = EpochView { epoch: self.checkpoint.epoch, chain, pool: &self.pool };
        let mut messages = Vec::new();
        let mut blocks: Vec<Arc<Block>> = Vec::new();
        for &statement in statements {
            let Ok(certified_block) = rules.authorize_statement(&statement, &view) else { continue };
            let certificate =
                self.pool.list_certificates().find(|found| Some((&found.statement).into()) == certified_block);
            self.relied_certificate =
                self.relied_certificate.iter().chain(certificate).max_by_key(|found| found.statement).cloned();
            self.last_signed_height = Some(statement.height);
            if statement.phase == Phase::Commit {
                self.last_commit = Some((&statement).into());
            }
            let ancestors = list_ancestors(chain, statement.block);
            blocks.extend(ancestors.take_while(|block| block.height() > self.history.get_height()).cloned());
            let signature = self.keyring.sign(&statement.compute_signing_hash());
            messages.push(ConsensusMessage::Attestation(Attestation { statement, signer_index, signature }));
        }
        if messages.is_empty() {
            return;
        }
        self.rules = rules;
        blocks.sort_unstable_by_key(|block| BlockId::from(block));
        blocks.dedup_by_key(|block| block.hash());
        let record = SigningRecord { state: rules.get_state(), certificate: self.relied_certificate.clone() };
        effects.push(Effect::Persist { signing_state: record.encode(), blocks, messages });
    }

    pub(super) fn send_heartbeat(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if now.monotonic < self.next_heartbeat_at {
            return;
        }
        self.next_heartbeat_at = now.monotonic + self.monitor.get_heartbeat_interval();
        self.earliest_heartbeat_at = now.monotonic + self.timeouts.delay_bound;
        if self.own_index.is_some() {
            let mut heartbeat = Heartbeat {
                key: self.keyring.public_key(),
                timestamp_ms: now.wall_ms,
                final_height: self.history.get_height(),
                is_signing: self.find_resumed_rules(now).is_some(),
                signature: UNSIGNED,
            };
            heartbeat.signature = self.keyring.sign(&heartbeat.compute_signing_hash(&self.checkpoint.network_id));
            self.publish_message(now, SignedMessage::Heartbeat(heartbeat), effects);
        }
    }

    /// Sends a message that no safety rule depends on, so it needs no fsync.
    pub(super) fn publish_message(&mut self, now: Now, message: SignedMessage, effects: &mut Vec<Effect>) {
        let message = self.accept_message(&Received { at: now, source: LOCAL_PEER, message });
        effects.push(Effect::Broadcast { message, source: None });
    }
}
