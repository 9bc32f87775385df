//! Sends and receives heartbeats and report requests, and resumes signing after a start (section R).

use std::sync::Arc;

use nilvara_types::{
    ConsensusMessage, Domain, Hash, Heartbeat, MAX_HEARTBEAT_NONCES, PeerId, PendingReason, PublicKey, ReportRequest,
    Signature, SignatureClaim, is_quorum,
};

use super::Consensus;
use crate::{
    LOCAL_PEER, Round,
    halt_notices::add_notice,
    local_signer::ReportContext,
    restart::{is_reduced_quorum, sum_reporting_weight},
    signing::Term,
};

impl Consensus {
    fn get_first_instance(&self) -> u32 {
        Hash::compute(Domain::Nonce, &self.entropy.0).get_prefix() as u32
    }

    pub(super) fn send_heartbeat(&mut self) {
        let is_signer = self.is_signing(&self.key) && self.find_signer_index().is_some() && !self.signer.is_key_in_use;
        let is_signing = is_signer && !self.signer.is_next_height_locked(&self.chain);
        let position = self.get_signing_position().max(self.signer.rules.get_report_position());
        let needs_waiver = self.needs_waiver();
        self.signer.reporter.record_waiver(needs_waiver.then_some(position));
        let is_lagging = self.monitor.is_lagging(self.now.monotonic, &self.key);
        let Some((sequence, mut nonces)) =
            self.signer.reporter.poll_heartbeat(self.now.monotonic, [is_signing, is_lagging])
        else {
            return;
        };
        if self.find_signer_index().is_none() {
            return;
        }
        if let Some(conflict) = &self.finality.conflict {
            add_notice(&mut nonces, conflict.height);
        }
        let (has_waiver, (Term(epoch), height)) = (needs_waiver && self.signer.rules.try_waive(position), position);
        let mut heartbeat = Heartbeat {
            key: self.key,
            instance: self.get_first_instance().wrapping_add(self.signer.reporter.get_step_sum_ms()),
            sequence,
            timestamp_ms: self.now.wall_ms,
            epoch,
            height,
            // No node may resume, and then finalize, on the reports of halted ones.
            is_trusted: self.signer.rules.has_trusted_report() && self.finality.conflict.is_none(),
            is_signing,
            is_lagging,
            has_waiver,
            nonces,
            operation_parts: self.sign_operation_parts(),
            signature: Signature([0; 64]),
        };
        heartbeat.signature =
            self.keyring.sign(&heartbeat.compute_signing_hash(&self.chain.pool.checkpoint().network_id));
        self.record_operation_parts(&heartbeat);
        let message = ConsensusMessage::Heartbeat(Arc::new(heartbeat));
        match has_waiver {
            true => self.persist_state([], vec![message]),
            false => self.broadcast_message(LOCAL_PEER, message),
        }
    }

    /// Returns whether the height above the tip may need the prepare of a restarted signer (rule R3). A waiver postpones
    /// the commit by one height.
    fn needs_waiver(&self) -> bool {
        let weights = self.monitor.weights();
        let is_overdue = |round: &Round| self.now.monotonic >= round.start_time + self.timing.waiver_timeout;
        // The round of a suspended node starts again when it resumes.
        let round = self.round().filter(|_| self.monitor.find_suspension_reason().is_none());
        let is_stalled = !is_quorum(weights.resumed, weights.total) || round.is_some_and(is_overdue);
        let is_signer =
            self.signer.rules.is_resumed() && !self.signer.is_key_in_use && self.finality.conflict.is_none();
        is_signer && (is_stalled || self.signer.is_next_height_locked(&self.chain))
    }

    pub(super) fn find_heartbeat_claim(&self, heartbeat: &Heartbeat) -> Option<SignatureClaim> {
        let is_useful = heartbeat.nonces.len() <= MAX_HEARTBEAT_NONCES
            && self.table().find_index(&heartbeat.key).is_some()
            && self.monitor.is_useful(self.now, heartbeat)
            && (heartbeat.key != self.key
                || !self.signer.reporter.has_had_step_sum(heartbeat.instance.wrapping_sub(self.get_first_instance())));
        is_useful.then(|| SignatureClaim {
            key: heartbeat.key,
            message: heartbeat.compute_signing_hash(&self.chain.pool.checkpoint().network_id),
            signature: heartbeat.signature,
        })
    }

    pub(super) fn record_heartbeat(&mut self, source: PeerId, heartbeat: Arc<Heartbeat>) {
        let now = self.now.monotonic;
        let round_trip = self.signer.report_collector.record_heartbeat(now, &heartbeat);
        if !self.monitor.is_useful(self.now, &heartbeat) {
            return;
        }
        if heartbeat.key == self.key {
            self.signer.record_own_heartbeat(now, &heartbeat, round_trip.is_some());
        }
        self.record_operation_parts(&heartbeat);
        self.finality.halt_notices.record_heartbeat(self.chain.table(), &heartbeat, self.chain.pool.highest_height());
        self.monitor.record_heartbeat(self.now, &heartbeat, round_trip);
        self.broadcast_message(source, ConsensusMessage::Heartbeat(heartbeat));
    }

    pub(super) fn find_request_claim(&self, source: PeerId, request: &ReportRequest) -> Option<SignatureClaim> {
        self.signer.reporter.is_useful(self.now, source, request, self.chain.get_weight_share(&request.key)).then(
            || {
                let message = request.compute_signing_hash(&self.chain.pool.checkpoint().network_id);
                SignatureClaim { key: request.key, message, signature: request.signature }
            },
        )
    }

    pub(super) fn record_request(&mut self, source: PeerId, request: ReportRequest) {
        if self.signer.reporter.record_request(self.now, source, &request, self.chain.get_weight_share(&request.key)) {
            self.broadcast_message(source, ConsensusMessage::ReportRequest(request));
        }
    }

    /// Rule R1. A node also asks while heartbeats seem late, since a round trip reveals a wrong clock. Unless blocks are
    /// being prepared meanwhile, congestion is the likelier cause, and it asks rarely or once that has eased. It also asks
    /// while clock offsets that are in doubt decide if its quorum is timely.
    pub(super) fn request_reports(&mut self) {
        let (now, table) = (self.now.monotonic, &self.chain.pool.checkpoint().table);
        let tip_age = now - self.chain.tree.tip().get_prepare_time().expect("the tip is prepared");
        let is_delay_exceeded = self.monitor.find_suspension_reason() == Some(PendingReason::DelayExceeded);
        let is_rare =
            tip_age.min(self.signer.report_collector.get_request_age(now)) >= self.timing.max_request_interval;
        let excess_delay = is_delay_exceeded.then(|| self.monitor.measure_quorum_delay(now, table)).flatten();
        let has_delay_fallen = self.signer.report_collector.record_excess_delay(excess_delay);
        let suspects_clock = self.monitor.needs_round_trip()
            || (is_delay_exceeded && (tip_age < self.timing.delay_bound / 2 || is_rare || has_delay_fallen));
        let is_needed =
            (suspects_clock || !self.signer.rules.is_resumed()) && !self.is_syncing && self.repair.has_peers();
        let is_trusted = |key: &PublicKey| *key == self.key || self.monitor.is_trusted(now, key);
        let can_succeed = || suspects_clock || is_reduced_quorum(sum_reporting_weight(table, is_trusted), table);
        if self.signer.report_collector.poll_request(now, is_needed, can_succeed) {
            let nonce = self.draw_entropy().get_prefix();
            self.signer.report_collector.record_request(now, nonce);
            self.signer.reporter.remove_credits(&self.key);
            // Peers take a request from a clock that has stepped back for a replay.
            let timestamp_ms =
                self.monitor.estimate_network_time_ms(self.now, self.table(), self.timing.max_request_age);
            let key = self.key;
            let mut request = ReportRequest { key, timestamp_ms, nonce, signature: Signature([0; 64]) };
            request.signature =
                self.keyring.sign(&request.compute_signing_hash(&self.chain.pool.checkpoint().network_id));
            self.broadcast_message(LOCAL_PEER, ConsensusMessage::ReportRequest(request));
        }
    }

    /// Returns whether the node must mine a vote that pays for its next request.
    pub(super) fn needs_request_credit(&self) -> bool {
        !self.signer.rules.is_resumed()
            && self.signer.report_collector.lacks_answers(self.table())
            && !self.signer.reporter.has_credit(&self.miner)
    }

    pub(super) fn build_report_context(&self) -> ReportContext<'_> {
        ReportContext {
            now: self.now.monotonic,
            key: self.key,
            genesis: &self.genesis,
            chain: &self.chain,
            position: self.get_signing_position(),
            mined_share: self.finality.get_table_bounds().mined_share,
            is_promise_incomplete: self.recovery.is_promise_incomplete(),
        }
    }

    pub(super) fn record_resumption(&mut self) {
        self.finality.catch_up_height.get_or_insert(self.chain.tree.tip().height());
        self.signer.resume_position.get_or_insert(self.get_signing_position());
        self.chain.vote_expiry.record_resumption(self.now.wall_ms, &self.chain.tree, self.chain.tree.tip());
    }

    /// Rules R2 and R3, with this node's tip as `H`.
    pub(super) fn try_resume(&mut self) {
        if !self.is_syncing && !self.is_before_genesis() && self.signer.can_resume(&self.build_report_context()) {
            self.resume_signing();
        }
        if self.signer.can_remove_lock(&self.build_report_context()) {
            self.signer.rules.remove_lock();
        }
    }

    fn resume_signing(&mut self) {
        let (epoch, height) = self.chain.get_position();
        self.signer.rules.resume_signing(height, self.chain.pool.checkpoint().get_end_height());
        self.record_resumption();
        let tip_hash = self.chain.tree.tip().hash();
        let certificate = self
            .chain
            .pool
            .list_certificates(epoch, height..=height)
            .find(|certificate| certificate.statement.block == tip_hash);
        self.persist_evidence(certificate.cloned());
    }
}
