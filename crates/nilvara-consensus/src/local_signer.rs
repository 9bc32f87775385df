//! What this node's key signs, and when it resumes after a start (sections S and R). The limits are in [`crate::signing`].

use std::time::Duration;

use nilvara_risk::compute_moved_share;
use nilvara_types::{Certificate, Genesis, Hash, Heartbeat, Phase, PublicKey, TableBounds};

use crate::{
    local_chain::LocalChain,
    reporter::Reporter,
    restart::{ReportCollector, is_reduced_quorum, sum_reporting_weight},
    signing::{Position, SigningRules, Term},
    timing::Timing,
};

pub(crate) struct LocalSigner {
    pub rules: SigningRules,
    /// The certificates that `rules` rely on and that no stored block carries.
    evidence: Vec<Certificate>,
    pub last_signed_height: Option<u64>,
    /// Answers the requests of other nodes.
    pub reporter: Reporter,
    pub report_collector: ReportCollector,
    /// Where this engine first resumed (rule R2).
    pub resume_position: Option<Position>,
    /// When a heartbeat of another process with this key last arrived.
    pub duplicate_key_time: Option<Duration>,
    /// Whether another process with this key signs, or has answered a request of this one. This one then signs nothing
    /// until a restart.
    pub is_key_in_use: bool,
}

/// What the counting of reports and waivers reads.
pub(crate) struct ReportContext<'a> {
    pub now: Duration,
    pub key: PublicKey,
    pub genesis: &'a Genesis,
    pub chain: &'a LocalChain,
    /// Of the tip.
    pub position: Position,
    /// [`TableBounds::mined_share`] of the current table.
    pub mined_share: u32,
    /// [`crate::RecoveryPromise::is_incomplete`].
    pub is_promise_incomplete: bool,
}

impl ReportContext<'_> {
    /// Returns the share of the weight that the reports to an untrusted disk must exceed. Only a reporter can hide a
    /// certificate. A faulty one selects the table with its height, so the largest reporter counts at any share.
    fn compute_required_share(&self, is_reporter: impl Fn(&PublicKey) -> bool) -> f64 {
        let table = self.chain.table();
        let is_reporter = |key: &PublicKey| *key != self.key && is_reporter(key);
        let total_weight = table.compute_total_weight() as f64;
        // As in rule F1, a key with a third counts as honest if the genesis gave a founder that much.
        let is_third_suspect = table.compute_reported_risk(self.genesis) >= 1.0;
        let reporters = table.signers.iter().filter(|signer| is_reporter(&signer.key));
        let shares = reporters.map(|signer| signer.weight as f64 / total_weight);
        let key_share = shares.filter(|share| is_third_suspect || *share < 1.0 / 3.0).fold(0.0, f64::max);
        let founders = self.chain.tree.committed().state.get_founders(self.genesis);
        let founding_share = founders
            .bounds
            .map_or(self.genesis.parameters.attacker_share, |bounds| TableBounds::to_fraction(bounds.mined_share));
        let max_mined_share =
            founding_share + TableBounds::to_fraction(compute_moved_share(&founders, table, is_reporter));
        // Without this allowance the largest of three signers could never be restored. With it, a faulty key above `f` can hide
        // final blocks. See `journal/bugs/consensus-restored-nodes-fork-with-28-percent.md`.
        let own_excess = (self.chain.get_weight_share(&self.key) - 1.0 / 3.0).max(0.0);
        1.0 / 3.0 + TableBounds::to_fraction(self.mined_share).min(max_mined_share).max(key_share - own_excess)
    }
}

impl LocalSigner {
    pub fn new(timing: Timing, rules: SigningRules, evidence: Vec<Certificate>, is_key_in_use: bool) -> Self {
        Self {
            rules,
            evidence,
            last_signed_height: None,
            reporter: Reporter::new(timing),
            report_collector: ReportCollector::new(timing),
            resume_position: None,
            duplicate_key_time: None,
            is_key_in_use,
        }
    }

    /// Rules S1 and S2. Records and returns the height, the block and the phase of each new signature.
    pub fn select_statements(&mut self, chain: &mut LocalChain, candidate: Option<Hash>) -> Vec<(u64, Hash, Phase)> {
        let (tip_height, tip_hash) = (chain.tree.tip().height(), chain.tree.tip().hash());
        // A node that is catching up would only sign what already has a certificate, which helps only a raised threshold.
        if chain.pool.highest_height() > tip_height + 2 && !chain.pool.needs_late_commits() {
            return Vec::new();
        }
        let mut signed = Vec::new();
        // A signer that got the certificate before the block still prepares it, since that prepare is its anchor.
        if self.rules.state().prepared_height < tip_height && self.rules.try_prepare(tip_height, tip_hash) {
            signed.push((tip_height, tip_hash, Phase::Prepare));
        }
        let statement = chain.pool.build_statement(chain.epoch(), tip_height, tip_hash, Phase::Prepare);
        if let Some(certificate) = chain.pool.find_certificate(&statement)
            && self.rules.try_commit(tip_height, tip_hash)
        {
            // No stored block carries this certificate yet.
            self.evidence.push(certificate.clone());
            signed.push((tip_height, tip_hash, Phase::Commit));
        }
        if let Some(candidate) = candidate.map(|hash| chain.tree.get_block_mut(&hash))
            && !candidate.is_signed
            && self.rules.try_prepare(tip_height + 1, candidate.hash())
        {
            candidate.is_signed = true;
            signed.push((tip_height + 1, candidate.hash(), Phase::Prepare));
        }
        self.last_signed_height = self.last_signed_height.max(signed.last().map(|entry| entry.0));
        signed
    }

    pub fn evidence(&self) -> &[Certificate] {
        &self.evidence
    }

    pub fn add_evidence(&mut self, certificates: impl IntoIterator<Item = Certificate>) {
        for certificate in certificates {
            self.evidence.retain(|known| known.statement != certificate.statement);
            self.evidence.push(certificate);
        }
    }

    /// Removes the certificates that the limits have passed, and the commits before `stored_epoch`.
    pub fn prune_evidence(&mut self, stored_epoch: u64) {
        let state = self.rules.state();
        let position = (state.term.get_epoch(), state.prepared_height.max(state.committed_height));
        self.evidence.retain(|Certificate { statement, .. }| match statement.phase {
            Phase::Commit => statement.epoch >= stored_epoch,
            Phase::Prepare => (statement.epoch, statement.height) >= position,
        });
    }

    /// Records a heartbeat of this key from another process. `is_answer` tells whether it has a nonce of this one.
    pub fn record_own_heartbeat(&mut self, now: Duration, heartbeat: &Heartbeat, is_answer: bool) {
        // This engine's predecessor cannot have known its nonces, or a certificate above `H + 1` of rule R2.
        let is_later = |(term, height)| Term(heartbeat.epoch) >= term && heartbeat.height > height + 2;
        if is_answer || self.resume_position.is_some_and(is_later) {
            self.duplicate_key_time = Some(now);
            // The two could not see each other across a later partition, so the pause must outlast the heartbeats.
            self.is_key_in_use |= is_answer || heartbeat.is_signing;
        }
    }

    /// Returns the weight of this key if it is trusted, and of the others for which `is_counted` holds, and the share that
    /// an untrusted disk needs of them.
    fn count_signers(&self, context: &ReportContext, is_counted: impl Fn(&PublicKey) -> bool) -> (u128, f64) {
        let is_counted =
            |key: &PublicKey| if *key == context.key { self.rules.state().is_trusted } else { is_counted(key) };
        (sum_reporting_weight(context.chain.table(), is_counted), context.compute_required_share(is_counted))
    }

    fn count_reports(&self, context: &ReportContext) -> (u128, f64) {
        self.count_signers(context, |key| self.report_collector.has_report(key, context.position))
    }

    fn is_sufficient(&self, context: &ReportContext, (weight, share): (u128, f64)) -> bool {
        let is_trusted = self.rules.state().is_trusted;
        self.report_collector.is_sufficient(context.now, weight, context.chain.table(), share, is_trusted)
    }

    pub fn sum_reported_weight(&self, context: &ReportContext) -> u128 {
        self.count_reports(context).0
    }

    /// Returns the share that an untrusted disk needs, if only that keeps it from resuming.
    pub fn find_unmet_report_share(&self, context: &ReportContext) -> Option<f64> {
        if self.rules.is_resumed() || self.rules.state().is_trusted {
            return None;
        }
        let ((weight, share), table) = (self.count_reports(context), context.chain.table());
        let is_unmet = weight as f64 <= share * table.compute_total_weight() as f64;
        let promise_share = self.may_have_lost_recovery(context, weight).then_some(2.0 / 3.0);
        let shares = is_unmet.then_some(share).into_iter().chain(promise_share);
        shares.reduce(f64::max).filter(|_| is_reduced_quorum(weight, table))
    }

    /// Rule G8. Returns whether the signers that are not among the reporters of `weight` may have completed a recovery that
    /// this key has forgotten. Its honest approvers have over a third of the weight, and give no trusted report.
    fn may_have_lost_recovery(&self, context: &ReportContext, weight: u128) -> bool {
        context.is_promise_incomplete
            && !self.rules.state().is_trusted
            && 3 * weight < 2 * context.chain.table().compute_total_weight()
    }

    /// Rule R2.
    pub fn can_resume(&self, context: &ReportContext) -> bool {
        if self.rules.is_resumed() || context.position < self.rules.get_report_position() {
            return false;
        }
        let reports @ (weight, _) = self.count_reports(context);
        self.is_sufficient(context, reports) && !self.may_have_lost_recovery(context, weight)
    }

    pub fn is_next_height_locked(&self, chain: &LocalChain) -> bool {
        self.rules.locked_height() == Some(chain.tree.tip().height() + 1)
    }

    /// Rule R3.
    pub fn can_remove_lock(&self, context: &ReportContext) -> bool {
        let has_waiver = |key: &PublicKey| self.report_collector.has_waiver(key, context.position);
        self.is_next_height_locked(context.chain)
            && self.is_sufficient(context, self.count_signers(context, has_waiver))
    }
}
