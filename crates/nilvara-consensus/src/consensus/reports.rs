//! Sends and receives heartbeats and report requests, and resumes signing after a start (section R).

use std::sync::Arc;

use nilvara_risk::compute_moved_share;
use nilvara_types::{
    ConsensusMessage, Domain, Hash, Heartbeat, MAX_HEARTBEAT_NONCES, PeerId, PendingReason, PublicKey, ReportRequest,
    Signature, SignatureClaim, TableBounds, is_quorum,
};

use super::Consensus;
use crate::{
    LOCAL_PEER, Round,
    reporter::MIN_FULL_RATE_SHARE,
    restart::{is_reduced_quorum, sum_reporting_weight},
    signing::Term,
};

impl Consensus {
    fn get_instance(&self) -> u32 {
        Hash::compute(Domain::Nonce, &self.entropy.0).get_prefix() as u32
    }

    pub(super) fn send_heartbeat(&mut self) {
        let is_signer = self.is_signing(&self.key) && self.find_signer_index().is_some() && !self.is_key_in_use;
        let is_signing = is_signer && !self.is_next_height_locked();
        let position = self.get_signing_position().max(self.signing.get_report_position());
        let needs_waiver = self.needs_waiver();
        self.reporter.record_waiver(needs_waiver.then_some(position));
        let is_lagging = self.monitor.is_lagging(self.now.monotonic, &self.key);
        let Some((sequence, nonces)) = self.reporter.poll_heartbeat(self.now.monotonic, [is_signing, is_lagging])
        else {
            return;
        };
        if self.find_signer_index().is_none() {
            return;
        }
        let (has_waiver, (Term(epoch), height)) = (needs_waiver && self.signing.try_waive(position), position);
        let mut heartbeat = Heartbeat {
            key: self.key,
            instance: self.get_instance(),
            sequence,
            timestamp_ms: self.now.wall_ms,
            epoch,
            height,
            // No node may resume, and then finalize, on the reports of halted ones.
            is_trusted: self.signing.has_trusted_report() && self.finality.conflict.is_none(),
            is_signing,
            is_lagging,
            has_waiver,
            nonces,
            approval: self.sign_approval(),
            signature: Signature([0; 64]),
        };
        heartbeat.signature = self.keyring.sign(&heartbeat.compute_signing_hash(&self.pool.checkpoint().network_id));
        self.record_operation_parts(&heartbeat);
        let message = ConsensusMessage::Heartbeat(Arc::new(heartbeat));
        match has_waiver {
            true => self.persist_state([], vec![message]),
            false => self.broadcast_message(LOCAL_PEER, message),
        }
    }

    fn is_next_height_locked(&self) -> bool {
        self.signing.locked_height() == Some(self.tree.tip().height() + 1)
    }

    /// Returns whether the height above the tip may need the prepare of a restarted signer (rule R3). A waiver postpones
    /// the commit by one height.
    fn needs_waiver(&self) -> bool {
        let weights = self.monitor.weights();
        let is_overdue = |round: &Round| self.now.monotonic >= round.start_time + self.timing.waiver_timeout;
        let is_stalled = !is_quorum(weights.signing, weights.total) || self.round().is_some_and(is_overdue);
        let is_signer = self.signing.is_resumed() && !self.is_key_in_use && self.finality.conflict.is_none();
        is_signer && (is_stalled || self.is_next_height_locked())
    }

    /// Rule R3.
    pub(super) fn count_waivers(&mut self) {
        if !self.is_next_height_locked() {
            return;
        }
        let (position, is_trusted) = (self.get_signing_position(), self.signing.state().is_trusted);
        let has_waiver = |key: &PublicKey| match *key == self.key {
            true => is_trusted,
            false => self.report_collector.has_waiver(key, position),
        };
        let (weight, share) =
            (sum_reporting_weight(self.table(), has_waiver), self.get_required_report_share(has_waiver));
        if self.report_collector.is_sufficient(self.now.monotonic, weight, self.table(), share, is_trusted) {
            self.signing.remove_lock();
        }
    }

    pub(super) fn find_heartbeat_claim(&self, _source: PeerId, heartbeat: &Arc<Heartbeat>) -> Option<SignatureClaim> {
        let is_useful = heartbeat.nonces.len() <= MAX_HEARTBEAT_NONCES
            && self.table().find_index(&heartbeat.key).is_some()
            && self.monitor.is_useful(self.now, heartbeat)
            && (heartbeat.key != self.key || heartbeat.instance != self.get_instance());
        is_useful.then(|| SignatureClaim {
            key: heartbeat.key,
            message: heartbeat.compute_signing_hash(&self.pool.checkpoint().network_id),
            signature: heartbeat.signature,
        })
    }

    pub(super) fn record_heartbeat(&mut self, source: PeerId, heartbeat: Arc<Heartbeat>) {
        let now = self.now.monotonic;
        let round_trip = self.report_collector.record_heartbeat(now, &heartbeat);
        if !self.monitor.is_useful(self.now, &heartbeat) {
            return;
        }
        // This engine's predecessor cannot have known its nonces, or a certificate above `H + 1` of rule R2.
        let is_later = |(term, height)| Term(heartbeat.epoch) >= term && heartbeat.height > height + 2;
        if heartbeat.key == self.key && (round_trip.is_some() || self.resume_position.is_some_and(is_later)) {
            self.duplicate_key_time = Some(now);
            // The two could not see each other across a later partition, so the pause must outlast the heartbeats.
            self.is_key_in_use |= round_trip.is_some() || heartbeat.is_signing;
        }
        self.record_operation_parts(&heartbeat);
        self.monitor.record_heartbeat(self.now, &heartbeat, round_trip);
        self.broadcast_message(source, ConsensusMessage::Heartbeat(heartbeat));
    }

    pub(super) fn find_request_claim(&self, source: PeerId, request: &ReportRequest) -> Option<SignatureClaim> {
        self.reporter.is_useful(self.now, source, request, self.get_weight_share(&request.key)).then(|| {
            let message = request.compute_signing_hash(&self.pool.checkpoint().network_id);
            SignatureClaim { key: request.key, message, signature: request.signature }
        })
    }

    pub(super) fn record_request(&mut self, source: PeerId, request: ReportRequest) {
        if self.reporter.record_request(self.now, source, &request, self.get_weight_share(&request.key)) {
            self.broadcast_message(source, ConsensusMessage::ReportRequest(request));
        }
    }

    /// Rule R1. A node also asks while heartbeats seem late, since a round trip reveals a wrong clock. Unless blocks are
    /// being prepared meanwhile, congestion is the likelier cause, and it asks rarely or once that has eased. It also asks
    /// while clock offsets that are in doubt decide if its quorum is timely.
    pub(super) fn request_reports(&mut self) {
        let (now, table) = (self.now.monotonic, &self.pool.checkpoint().table);
        let tip_age = now - self.tree.tip().get_prepare_time().expect("the tip is prepared");
        let is_delay_exceeded = self.monitor.find_suspension_reason() == Some(PendingReason::DelayExceeded);
        let is_rare = tip_age.min(self.report_collector.get_request_age(now)) >= self.timing.max_request_interval;
        let excess_delay = is_delay_exceeded.then(|| self.monitor.measure_quorum_delay(now, table)).flatten();
        let has_delay_fallen = self.report_collector.record_excess_delay(excess_delay);
        let suspects_clock = self.monitor.needs_round_trip()
            || (is_delay_exceeded && (tip_age < self.timing.delay_bound / 2 || is_rare || has_delay_fallen));
        let is_needed = (suspects_clock || !self.signing.is_resumed()) && !self.is_syncing && self.repair.has_peers();
        let is_trusted = |key: &PublicKey| *key == self.key || self.monitor.is_trusted(now, key);
        let can_succeed = || suspects_clock || is_reduced_quorum(sum_reporting_weight(table, is_trusted), table);
        if self.report_collector.poll_request(now, is_needed, can_succeed) {
            let nonce = self.draw_entropy().get_prefix();
            self.report_collector.record_request(now, nonce);
            self.reporter.remove_credits(&self.key);
            // Peers take a request from a clock that has stepped back for a replay.
            let timestamp_ms =
                self.monitor.estimate_network_time_ms(self.now, self.table(), self.timing.max_request_age);
            let key = self.key;
            let mut request = ReportRequest { key, timestamp_ms, nonce, signature: Signature([0; 64]) };
            request.signature = self.keyring.sign(&request.compute_signing_hash(&self.pool.checkpoint().network_id));
            self.broadcast_message(LOCAL_PEER, ConsensusMessage::ReportRequest(request));
        }
    }

    /// Returns whether the node must mine a vote that pays for its next request.
    pub(super) fn needs_request_credit(&self) -> bool {
        !self.signing.is_resumed()
            && self.get_weight_share(&self.key) < MIN_FULL_RATE_SHARE
            && self.report_collector.lacks_answers(self.table())
            && !self.reporter.has_credit(&self.miner)
    }

    fn has_report(&self, key: &PublicKey) -> bool {
        match *key == self.key {
            true => self.signing.state().is_trusted,
            false => self.report_collector.has_report(key, self.get_signing_position()),
        }
    }

    pub(super) fn sum_reported_weight(&self) -> u128 {
        sum_reporting_weight(self.table(), |key| self.has_report(key))
    }

    /// Returns the share of the weight that the reports to an untrusted disk must exceed. Only a reporter can hide a
    /// certificate. A faulty one selects the table with its height, so the largest reporter counts at any share.
    fn get_required_report_share(&self, is_reporter: impl Fn(&PublicKey) -> bool) -> f64 {
        let table = self.table();
        let is_reporter = |key: &PublicKey| *key != self.key && is_reporter(key);
        let total_weight = table.compute_total_weight() as f64;
        // As in rule F1, a key with a third counts as honest if the genesis gave a founder that much.
        let is_third_suspect = table.compute_reported_risk(&self.genesis) >= 1.0;
        let reporters = table.signers.iter().filter(|signer| is_reporter(&signer.key));
        let shares = reporters.map(|signer| signer.weight as f64 / total_weight);
        let key_share = shares.filter(|share| is_third_suspect || *share < 1.0 / 3.0).fold(0.0, f64::max);
        let founders = self.tree.committed().state.get_founders(&self.genesis);
        let founding_share = founders
            .bounds
            .map_or(self.parameters().attacker_share, |bounds| TableBounds::to_fraction(bounds.mined_share));
        let max_mined_share =
            founding_share + TableBounds::to_fraction(compute_moved_share(&founders, table, is_reporter));
        // Without this allowance the largest of three signers could never be restored. With it, a faulty key above `f` can hide
        // final blocks. See `journal/bug-consensus-restored-nodes-fork-with-28-percent.md`.
        let own_excess = (self.get_weight_share(&self.key) - 1.0 / 3.0).max(0.0);
        1.0 / 3.0
            + TableBounds::to_fraction(self.table_bounds().mined_share).min(max_mined_share).max(key_share - own_excess)
    }

    pub(super) fn find_unmet_report_share(&self) -> Option<f64> {
        if self.signing.is_resumed() || self.signing.state().is_trusted {
            return None;
        }
        let (weight, share) = (self.sum_reported_weight(), self.get_required_report_share(|key| self.has_report(key)));
        let is_unmet = weight as f64 <= share * self.table().compute_total_weight() as f64;
        (is_unmet && is_reduced_quorum(weight, self.table())).then_some(share)
    }

    pub(super) fn record_resumption(&mut self) {
        self.finality.catch_up_height.get_or_insert(self.tree.tip().height());
        self.resume_position.get_or_insert(self.get_signing_position());
        self.vote_expiry.record_resumption(self.now.wall_ms, &self.tree);
    }

    /// Rule R2, with this node's tip as `H`.
    pub(super) fn try_resume(&mut self) {
        let (epoch, height) = self.get_position();
        if self.signing.is_resumed()
            || self.is_syncing
            || self.get_signing_position() < self.signing.get_report_position()
            || !self.report_collector.is_sufficient(
                self.now.monotonic,
                self.sum_reported_weight(),
                self.table(),
                self.get_required_report_share(|key| self.has_report(key)),
                self.signing.state().is_trusted,
            )
        {
            return;
        }
        self.signing.resume_signing(height, self.pool.checkpoint().get_end_height());
        self.record_resumption();
        let tip_hash = self.tree.tip().hash();
        let certificate = self
            .pool
            .list_certificates(epoch, height..=height)
            .find(|certificate| certificate.statement.block == tip_hash);
        self.persist_evidence(certificate.cloned());
    }
}
