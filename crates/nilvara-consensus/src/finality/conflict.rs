//! Detects conflicting commit certificates, which prove that a third of the weight has broken the safety rules.

use std::collections::VecDeque;

use nilvara_types::{Certificate, ConsensusMessage, Phase, Statement};

use super::{
    BlockId, ChainView, Finality,
    chain_view::{is_descendant, is_validated},
};
use crate::Effect;

/// How many final blocks a commit certificate is compared with.
const MAX_FINAL_BLOCKS: usize = 4096;

/// The latest final blocks, highest first. Never empty.
pub(super) struct FinalHistory(VecDeque<BlockId>);

impl FinalHistory {
    pub fn new(final_block: BlockId) -> Self {
        Self([final_block].into())
    }

    pub fn get_height(&self) -> u64 {
        self.0[0].height
    }

    /// Appends `block`, unless it is final already.
    pub fn append_block(&mut self, block: BlockId) {
        if block.height > self.get_height() {
            self.0.truncate(MAX_FINAL_BLOCKS - 1);
            self.0.push_front(block);
        }
    }

    pub fn find_block(&self, height: u64) -> Option<BlockId> {
        let index = usize::try_from(self.get_height().checked_sub(height)?).ok()?;
        self.0.get(index).copied().filter(|block| block.height == height)
    }
}

impl Finality {
    /// Returns the final block's certificate if a certificate for `statement` would contradict it.
    pub(super) fn find_contradicted_certificate(&self, statement: &Statement) -> Option<&Certificate> {
        // Above its closing boundary, an epoch's certificates finalize nothing.
        let end_height = statement.epoch.saturating_add(1).saturating_mul(self.checkpoint.epoch_length);
        let is_contradiction = statement.phase == Phase::Commit
            && statement.height <= end_height
            && self.history.find_block(statement.height)? != statement.into();
        self.final_certificate.as_ref().filter(|certificate| {
            is_contradiction
                && (certificate.statement.epoch, certificate.statement.height) >= (statement.epoch, statement.height)
        })
    }

    /// Halts finality if the verified `certificate` contradicts a final block.
    pub(super) fn check_against_history(&mut self, certificate: &Certificate) {
        if let Some(contradicted) = self.find_contradicted_certificate(&certificate.statement) {
            self.halt_finality([contradicted.clone(), certificate.clone()]);
        }
    }

    /// Halts finality because the verified `certificate` finalizes a branch that does not contain the final block.
    pub fn handle_conflicting_branch(&mut self, certificate: Option<&Certificate>) {
        match self.final_certificate.clone().zip(certificate.cloned()) {
            Some(evidence) => self.halt_finality(evidence.into()),
            None => self.is_halted = true,
        }
    }

    /// Halts finality if two commit certificates above the final block are known to conflict.
    pub(super) fn check_open_certificates(&mut self, chain: &impl ChainView) {
        if let Some(evidence) = self.find_open_conflict(chain) {
            self.halt_finality(evidence);
        }
    }

    fn find_open_conflict(&self, chain: &impl ChainView) -> Option<[Certificate; 2]> {
        let get_block = |certificate: &Certificate| BlockId::from(&certificate.statement);
        let commits = self.list_open_commit_certificates();
        let validated = commits.clone().filter(|certificate| is_validated(chain, get_block(certificate)));
        let same_height = commits
            .clone()
            .zip(commits.skip(1))
            .filter(|(upper, lower)| upper.statement.height == lower.statement.height);
        let forked = validated
            .clone()
            .zip(validated.skip(1))
            .filter(|(upper, lower)| !is_descendant(chain, get_block(upper), get_block(lower)));
        same_height.chain(forked).next().map(|(upper, lower)| [lower.clone(), upper.clone()])
    }

    fn halt_finality(&mut self, evidence: [Certificate; 2]) {
        if std::mem::replace(&mut self.is_halted, true) {
            return;
        }
        self.queued_effects.push(Effect::Halt { evidence: Box::new(evidence.clone()) });
        let messages = evidence.map(ConsensusMessage::Certificate);
        self.queued_effects.extend(messages.map(|message| Effect::Broadcast { message, source: None }));
    }
}
