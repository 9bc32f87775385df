//! When to sign. This policy decides liveness, latency and the vote bound; [`SafetyRules`] alone decides safety.

use std::{sync::Arc, time::Duration};

use nilvara_types::{
    Attestation, Block, ConsensusMessage, Heartbeat, Phase, Signature, Statement, TieBreak, is_quorum,
};

use super::{
    BlockId, ChainView, Finality, SafetyRules, SafetyView, SigningRecord, SigningState,
    chain_view::{is_descendant, is_validated, list_ancestors, resolve_block},
    draw_tie_break_signer,
    pool::AttestationPool,
    verification::{Received, SignedMessage},
};
use crate::{Effect, LOCAL_PEER, Now};

/// When many blocks qualify at once, only this many of the highest are signed per rule.
const MAX_SIGNED_AT_ONCE: usize = 4;

const UNSIGNED: Signature = Signature([0; 64]);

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

/// The highest root and confirmed block of the epoch so far, and when either last rose.
pub(super) struct Progress {
    heights: (u64, u64),
    /// `None` if the previous epoch ended in a stall, and nothing has risen since.
    advanced_at: Option<Duration>,
    stalled_at: Option<Duration>,
    /// The last tie-break that this signer followed, and when its certificate is overdue.
    followed_tie_break: Option<(BlockId, Duration)>,
}

impl Progress {
    pub fn new(now: Now) -> Self {
        Self { heights: (0, 0), advanced_at: Some(now.monotonic), stalled_at: None, followed_tie_break: None }
    }

    /// A stall within the last `timeout` continues, because the new epoch discards the root that ended it.
    pub fn start_epoch(&mut self, now: Now, boundary_height: u64, timeout: Duration) {
        self.heights = (boundary_height, boundary_height);
        self.advanced_at = self.stalled_at.is_none_or(|time| time + timeout < now.monotonic).then_some(now.monotonic);
    }

    /// Records the current heights, and returns whether neither has risen for `timeout`.
    fn detect_stall(&mut self, now: Now, root_height: u64, confirmed_height: u64, timeout: Duration) -> bool {
        let heights = (self.heights.0.max(root_height), self.heights.1.max(confirmed_height));
        if heights != self.heights {
            (self.heights, self.advanced_at) = (heights, Some(now.monotonic));
        }
        let is_stalled = self.advanced_at.is_none_or(|time| time + timeout <= now.monotonic);
        if is_stalled {
            self.stalled_at = Some(now.monotonic);
        }
        is_stalled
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
        let has_timed_out = now.monotonic >= self.advanced_at.max(self.synced_at).saturating_add(self.timeouts.restart);
        if (is_founding || has_timed_out) && is_quorum(weights.not_ahead, weights.total) {
            rules.resume_from_stored_state();
        }
        (rules.is_resumed() && self.own_index.is_some() && !self.is_syncing && !self.is_halted).then_some(rules)
    }

    /// Returns whether a stall of the last 2Δ continues, because a tie-break names a higher rival of the root. Signers
    /// that have prepared the rival can commit nothing until the root passes its height. See `journal/tie-break.md`.
    fn extend_stall(&mut self, now: Now, chain: &impl ChainView, root: BlockId) -> bool {
        let is_recent = |time| now.monotonic <= time + 2 * self.timeouts.delay_bound;
        let mut higher_blocks = self.tie_breaks.list_blocks().take_while(|block| block.height > root.height);
        let is_stalled = self.progress.stalled_at.is_some_and(is_recent)
            && higher_blocks.any(|block| is_validated(chain, block) && !is_descendant(chain, block, root));
        if is_stalled {
            self.progress.stalled_at = Some(now.monotonic);
        }
        is_stalled
    }

    pub(super) fn sign_blocks(&mut self, now: Now, chain: &impl ChainView, effects: &mut Vec<Effect>) {
        let [root, confirmed, tip] =
            [self.find_root(chain), chain.get_confirmed_tip(), chain.get_tip()].map(|hash| resolve_block(chain, hash));
        let is_stalled = self.progress.detect_stall(now, root.height, confirmed.height, self.timeouts.stall)
            || self.extend_stall(now, chain, root);
        let is_timely = self.monitor.find_suspension_reason().is_none();
        let Some(rules) = self.find_resumed_rules(now).filter(|_| is_timely) else { return };
        let Some(state) = rules.get_state().find_for_epoch(self.checkpoint.epoch) else { return };
        // Naming a rival of a tie-break whose certificate is still forming would split the signers.
        let contradicts_tip = |(block, overdue_at)| {
            now.monotonic <= overdue_at && is_descendant(chain, block, root) && !is_descendant(chain, tip, block)
        };
        if is_stalled && tip.height > root.height && !self.progress.followed_tie_break.is_some_and(contradicts_tip) {
            self.name_tie_break(now, tip, effects);
        }

        // During a stall, preparing the own tip would use up the height that the tie-break needs.
        let prepare_tip = if self.sign_without_margin && !is_stalled { tip } else { confirmed };
        let commit_tip = if self.sign_without_margin { root } else { confirmed };
        let is_unprepared = |block: &BlockId| block.height > state.prepared.height.max(self.history.get_height());
        let supported_blocks = self.pool.list_supported_blocks().take_while(is_unprepared);
        let confirmed_blocks = list_ancestors(chain, prepare_tip.hash).map(BlockId::from).take_while(is_unprepared);
        let tie_break_block = self.tie_breaks.list_blocks().take_while(is_unprepared).find(|&block| {
            is_stalled
                && block.height + self.max_tie_break_lag >= tip.height
                && is_descendant(chain, block, root)
                && (is_descendant(chain, block, confirmed) || is_descendant(chain, confirmed, block))
        });
        if let Some(block) = tie_break_block {
            self.progress.followed_tie_break = Some((block, now.monotonic + 2 * self.timeouts.delay_bound));
        }
        let prepares = (supported_blocks.filter(|&block| is_validated(chain, block)).take(MAX_SIGNED_AT_ONCE))
            .chain(confirmed_blocks.take(MAX_SIGNED_AT_ONCE))
            .chain(tie_break_block)
            .map(|block| self.build_statement(block, Phase::Prepare));
        let commits = (self.pool.list_certified_blocks().take_while(|block| block.height > state.commit_height))
            .filter(|&block| is_descendant(chain, commit_tip, block))
            .take(MAX_SIGNED_AT_ONCE)
            .map(|block| self.build_statement(block, Phase::Commit));
        let mut statements: Vec<_> =
            prepares.chain(commits).filter(|statement| !self.pool.is_certified(statement)).collect();
        // The sort is stable, so within one height the block that over a third has prepared wins.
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
            let Ok(certified_block) = rules.authorize(&statement, &view) else { continue };
            let certificate =
                self.pool.list_certificates().find(|found| Some((&found.statement).into()) == certified_block);
            self.relied_certificate =
                self.relied_certificate.iter().chain(certificate).max_by_key(|found| found.statement).cloned();
            self.last_signed_height = Some(statement.height);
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

    fn name_tie_break(&mut self, now: Now, tip: BlockId, effects: &mut Vec<Effect>) {
        let is_new_height = Some(tip.height) > self.drawn_height;
        self.drawn_height = self.drawn_height.max(Some(tip.height));
        if is_new_height
            && self.tie_breaks.is_useful(tip, tip.height)
            && draw_tie_break_signer(&self.checkpoint, tip.height) == Some(self.keyring.public_key())
        {
            let boundary = self.checkpoint.boundary;
            let mut tie_break = TieBreak { boundary, height: tip.height, block: tip.hash, signature: UNSIGNED };
            tie_break.signature = self.keyring.sign(&tie_break.compute_signing_hash());
            self.publish_message(now, SignedMessage::TieBreak(tie_break), effects);
        }
    }

    pub(super) fn send_heartbeat(&mut self, now: Now, effects: &mut Vec<Effect>) {
        if now.monotonic < self.next_heartbeat_at {
            return;
        }
        self.next_heartbeat_at = now.monotonic + self.monitor.get_heartbeat_interval();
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
    fn publish_message(&mut self, now: Now, message: SignedMessage, effects: &mut Vec<Effect>) {
        let message = self.accept_message(&Received { at: now, source: LOCAL_PEER, message });
        effects.push(Effect::Broadcast { message, source: None });
    }
}
