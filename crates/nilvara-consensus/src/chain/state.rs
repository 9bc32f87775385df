//! The consensus state after one block: all that the validation of its descendants depends on.

use std::{borrow::Cow, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_risk::SignerSample;
use nilvara_types::{
    BLOCK_VERSION, Block, BlockBody, Certificate, ChainOperation, Checkpoint, ClockProof, ClockReading, Domain,
    Genesis, Hash, HashRate, LEDGER_TIME_BLOCK_VERSION, MIN_ENGINE_BLOCK_VERSION, Parameters, PublicKey, SignerTable,
    TableBounds, UpgradeHistory, Vote, Work, encode,
};

use super::{
    count_closing_heights,
    error::{BlockError, ensure},
    leader_draw::LeaderDraw,
    ledger_time::{LedgerTime, check_clock_proof},
    lost_work::{EpochSummary, LostWork},
    recent_votes::{QuorumBlock, RecentVotes, VoteHeights},
    retarget::Retarget,
    schedule::Schedules,
    weights::WeightWindow,
    work_estimates::WorkEstimates,
};
use crate::{ChainSnapshot, SetupError};

/// The first byte of the encoded state after a block of version 3. Receipts contain that encoding, which
/// `nilvara_risk::WindowWork` reads.
const STATE_VERSION: u8 = 4;
/// The first byte after a block of version 4. The [`StateExtension`] follows the other fields.
const EXTENDED_STATE_VERSION: u8 = 5;

/// The fields that block version 4 adds. Its first block initializes them from its own content and the other fields, so
/// that nodes that start from different snapshots of version 3 agree.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct StateExtension {
    ledger_time: LedgerTime,
    lost_work: LostWork,
    /// The number of parameter proposals that the chain has recorded.
    proposal_count: u64,
    schedules: Schedules,
}

/// Clones share everything large, so each tentative block holds its own state.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ChainState {
    pub(super) recent_votes: RecentVotes,
    /// The epoch in which the block can be prepared. `None` for a block below [`MIN_ENGINE_BLOCK_VERSION`].
    block_epoch: Option<u64>,
    /// The hash of the last block at a multiple of `epoch_length`, and the table that follows it.
    boundary: Hash,
    pub(super) table: Arc<SignerTable>,
    pub(super) leader_draw: Arc<LeaderDraw>,
    /// The smallest hash of the votes included since the boundary.
    next_leader_seed: Option<Hash>,
    retarget: Retarget,
    work_estimates: WorkEstimates,
    pub(super) weights: WeightWindow,
    /// `None` before the first block of version 4.
    #[borsh(skip)]
    extension: Option<StateExtension>,
    /// Encoded after `extension`.
    #[borsh(skip)]
    pub(super) recoveries: super::RecoveryLog,
    /// Only in the result of [`Self::with_upgrade_history`].
    #[borsh(skip)]
    upgrade_history: UpgradeHistory,
}

impl ChainSnapshot {
    /// Returns the snapshot of the last block before an upgrade. No header commits to it, so the caller must have
    /// verified `checkpoint`, that of the epoch of the block's children.
    pub fn from_upgrade_base(block: Arc<Block>, checkpoint: &Checkpoint) -> Self {
        Self { block, chain_state: encode(&(STATE_VERSION, checkpoint.boundary, &checkpoint.table)) }
    }
}

impl ChainState {
    /// Starts at `block`, with the signers of `table` as the founders.
    fn new(parameters: &Parameters, block: &Block, boundary: Hash, table: SignerTable) -> Self {
        let vote_work = block.header().vote_work;
        let mut recent_votes = RecentVotes::default();
        recent_votes.add_block(parameters, block.height(), block.hash(), vote_work);
        Self {
            recent_votes,
            block_epoch: None,
            boundary,
            leader_draw: Arc::new(LeaderDraw::new(block.hash(), &table, &table)),
            next_leader_seed: None,
            retarget: Retarget::new(vote_work),
            work_estimates: WorkEstimates::new(parameters, vote_work),
            weights: WeightWindow::new(&table),
            table: Arc::new(table),
            extension: None,
            recoveries: Default::default(),
            upgrade_history: Default::default(),
        }
    }

    pub fn from_genesis(genesis: &Genesis) -> Self {
        let block = genesis.build_block();
        Self::new(&genesis.parameters, &block, block.hash(), genesis.build_signer_table())
    }

    /// A `snapshot` whose block is below [`MIN_ENGINE_BLOCK_VERSION`] must come from [`ChainSnapshot::from_upgrade_base`], never from a peer.
    pub fn from_snapshot(genesis: &Genesis, snapshot: &ChainSnapshot) -> Result<Self, SetupError> {
        let (block, height) = (&snapshot.block, snapshot.block.height());
        let is_extended = block.header().version >= LEDGER_TIME_BLOCK_VERSION;
        let expected_version = if is_extended { EXTENDED_STATE_VERSION } else { STATE_VERSION };
        let format_error = SetupError::SnapshotFormat { height, expected_version };
        let bytes = snapshot.chain_state.strip_prefix(&[expected_version]);
        if block.header().version < MIN_ENGINE_BLOCK_VERSION {
            let (boundary, table) = bytes.and_then(|bytes| borsh::from_slice(bytes).ok()).ok_or(format_error)?;
            return Ok(Self::new(&genesis.parameters, block, boundary, table));
        }
        let hash = Hash::compute_raw(Domain::ChainState, &snapshot.chain_state);
        ensure!(block.header().chain_state_hash == Some(hash), SetupError::SnapshotHash(height));
        let state = bytes.and_then(|bytes| match is_extended {
            true => borsh::from_slice(bytes)
                .map(|(state, extension, recoveries)| Self { extension: Some(extension), recoveries, ..state })
                .ok(),
            false => borsh::from_slice::<Self>(bytes).ok(),
        });
        let has_ancestors = |state: &Self| {
            let find_ancestor = |height| state.recent_votes.find_ancestor(height);
            let get_heights = || state.get_vote_heights(&genesis.parameters, block.header().version);
            find_ancestor(height).and_then(|_| find_ancestor(get_heights().quorum_height)).is_some()
        };
        let mut state = state.filter(has_ancestors).ok_or(format_error)?;
        state.set_block_hash(&genesis.parameters, block.hash());
        Ok(state)
    }

    /// Returns the encoding that `chain_state_hash` commits to. It has zeros for the block's own hash.
    pub fn encode_snapshot(&self, parameters: &Parameters) -> Vec<u8> {
        let mut state = self.clone();
        state.set_block_hash(parameters, Hash::ZERO);
        match &self.extension {
            Some(extension) => encode(&(EXTENDED_STATE_VERSION, state, extension, &self.recoveries)),
            None => encode(&(STATE_VERSION, state)),
        }
    }

    /// Returns the checkpoint of the epoch that the block's children belong to, unless they extend a boundary.
    pub fn build_checkpoint(&self, genesis: &Genesis) -> Checkpoint {
        Checkpoint {
            network_id: genesis.compute_network_id(),
            epoch_length: genesis.parameters.epoch_length,
            epoch: self.height() / genesis.parameters.epoch_length,
            boundary: self.recoveries.derive_boundary(self.boundary),
            table: SignerTable::clone(&self.table),
        }
    }

    /// Returns the table of the epoch of [`Self::build_checkpoint`].
    pub fn table(&self) -> &SignerTable {
        &self.table
    }

    /// Returns the draw of the epoch of [`Self::build_checkpoint`].
    pub fn leader_draw(&self) -> &Arc<LeaderDraw> {
        &self.leader_draw
    }

    /// Returns whether the block has version 3, so that a child of version 4 must carry an [`UpgradeHistory`].
    pub fn needs_upgrade_history(&self) -> bool {
        self.extension.is_none() && self.block_epoch.is_some()
    }

    /// Returns the state whose reference hash rate and bounds include `history`, if it needs one.
    pub fn with_upgrade_history(&self, history: &UpgradeHistory) -> Cow<'_, Self> {
        match self.needs_upgrade_history() {
            true => Cow::Owned(Self { upgrade_history: history.clone(), ..self.clone() }),
            false => Cow::Borrowed(self),
        }
    }

    /// Before the first block of version 4, returns the value with which that block would start.
    fn get_lost_work(&self, genesis: &Genesis) -> Cow<'_, LostWork> {
        let Some(extension) = &self.extension else {
            if let Some(certificate) = self.recoveries.certificates.last() {
                return Cow::Owned(LostWork::for_recovery(&genesis.parameters, &self.table, certificate));
            }
            let estimates = self.work_estimates.list_hash_rates(&genesis.parameters);
            let epoch = self.height() / genesis.parameters.epoch_length;
            let mut lost_work = LostWork::from_estimates(genesis, epoch, &estimates);
            lost_work.apply_upgrade_history(
                &genesis.parameters,
                &self.upgrade_history,
                &self.weights.list_vote_counts(),
            );
            return Cow::Owned(lost_work);
        };
        Cow::Borrowed(&extension.lost_work)
    }

    pub(super) fn replace_lost_work(&mut self, lost_work: LostWork) {
        if let Some(extension) = &mut self.extension {
            extension.lost_work = lost_work;
        }
    }

    pub fn get_reference_hash_rate(&self, genesis: &Genesis) -> HashRate {
        self.get_lost_work(genesis).reference_hash_rate
    }

    /// Returns the bounds that [`Self::table`] states, or else those that follow from the rest of the state.
    pub fn get_table_bounds(&self, genesis: &Genesis) -> TableBounds {
        self.table.bounds.unwrap_or_else(|| {
            let parameters = &self.get_schedules().get_parameters(&genesis.parameters, self.block_epoch.unwrap_or(0));
            self.get_lost_work(genesis).compute_bounds(genesis, parameters, &self.table, self.build_signer_sample())
        })
    }

    /// Returns the table from which the moved weight `d` is measured.
    pub(crate) fn get_founders(&self, genesis: &Genesis) -> Arc<SignerTable> {
        self.get_lost_work(genesis).founders.clone()
    }

    pub fn get_schedules(&self) -> Schedules {
        self.extension.as_ref().map(|extension| extension.schedules).unwrap_or_default()
    }

    fn get_child_epoch(&self, parameters: &Parameters, body: &BlockBody) -> u64 {
        body.certificates
            .first()
            .map_or(self.height() / parameters.epoch_length, |certificate| certificate.statement.epoch)
    }

    /// Returns the parameters of the epoch of a child with `body`.
    pub(super) fn get_child_parameters(&self, genesis: &Genesis, body: &BlockBody) -> Parameters {
        self.get_schedules().get_parameters(&genesis.parameters, self.get_child_epoch(&genesis.parameters, body))
    }

    /// Returns the version of a new child with `body`. The first block can also have a later one.
    pub(super) fn get_child_version(&self, parameters: &Parameters, body: &BlockBody) -> u8 {
        self.get_schedules().version.get_value(self.get_child_epoch(parameters, body))
    }

    /// Returns the parameters to which the next proposal applies, whenever a block records it.
    pub(super) fn get_latest_parameters(&self, genesis: &Genesis) -> Parameters {
        self.get_schedules().get_parameters(&genesis.parameters, u64::MAX)
    }

    pub fn get_proposal_count(&self) -> u64 {
        self.extension.as_ref().map_or(0, |extension| extension.proposal_count)
    }

    /// Returns the votes behind [`Self::table`].
    fn build_signer_sample(&self) -> SignerSample {
        let table_weight = self.table.compute_total_weight().try_into().unwrap_or(u64::MAX);
        SignerSample { vote_counts: self.weights.list_vote_counts(), table_weight }
    }

    pub fn height(&self) -> u64 {
        self.recent_votes.tip().height
    }

    pub fn block_hash(&self) -> Hash {
        self.recent_votes.tip().hash
    }

    /// Returns the heights of the votes of a child with `version`. The first block of version 4 has no grandparent, or
    /// one whose quorum the chain already has, so the first two both have theirs on the block before them.
    pub(super) fn get_vote_heights(&self, parameters: &Parameters, version: u8) -> VoteHeights {
        let is_pipelined = version >= LEDGER_TIME_BLOCK_VERSION && parameters.has_pipelined_votes();
        VoteHeights {
            quorum_height: self.height().saturating_sub((is_pipelined && self.extension.is_some()).into()),
            late_end_height: self.height().saturating_add((!is_pipelined).into()),
        }
    }

    /// Returns the block whose votes a child needs.
    pub fn get_quorum_block(&self, parameters: &Parameters) -> QuorumBlock {
        let height = self.get_vote_heights(parameters, LEDGER_TIME_BLOCK_VERSION).quorum_height;
        let ancestor = self.recent_votes.find_ancestor(height).expect("recent_votes has the quorum height");
        let required_count = ancestor.fingerprints.len() + parameters.votes_per_block as usize;
        QuorumBlock { height, hash: ancestor.hash, vote_work: ancestor.vote_work, required_count }
    }

    /// Returns the `timestamp_ms` of the block, which has `body`.
    pub(super) fn get_timestamp_ms(&self, body: &BlockBody) -> u64 {
        self.extension.as_ref().map_or_else(|| body.compute_vote_time_ms(), |extension| extension.ledger_time.time_ms)
    }

    /// Returns the ledger time, or its initial value. An upgrade ignores the earlier timestamps, which a leader could forge.
    fn get_ledger_time(&self, genesis: &Genesis) -> LedgerTime {
        let initial_time = LedgerTime::new(if self.height() == 0 { genesis.timestamp_ms } else { 0 });
        self.extension.as_ref().map_or(initial_time, |extension| extension.ledger_time)
    }

    /// Returns whether a child of version 4 is invalid without a clock proof.
    pub fn needs_clock_proof(&self) -> bool {
        self.extension.is_none() && self.height() > 0
    }

    /// Returns the clock proof for a child, if one is due and the signers' latest readings suffice.
    pub fn build_clock_proof(
        &self,
        genesis: &Genesis,
        find_reading: impl Fn(&PublicKey) -> Option<ClockReading>,
    ) -> Option<ClockProof> {
        self.get_ledger_time(genesis).build_proof(&genesis.parameters, self.height(), &self.table, find_reading)
    }

    /// Returns whether `block` is a recent ancestor, and a child could still include one of the verified `votes` on it.
    pub fn lacks_votes(&self, parameters: &Parameters, block: &Block, votes: &[Vote]) -> bool {
        self.recent_votes.find_ancestor(block.height()).is_some_and(|ancestor| {
            ancestor.hash == block.hash()
                && ancestor.fingerprints.len() < parameters.get_vote_limit()
                && votes.iter().any(|vote| ancestor.fingerprints.binary_search(&vote.get_fingerprint()).is_err())
        })
    }

    pub fn get_child_vote_work(&self) -> Work {
        self.retarget.vote_work
    }

    pub(super) fn compute_snapshot_hash(&self, parameters: &Parameters) -> Option<Hash> {
        let is_snapshot_height = parameters.is_snapshot_height(self.height());
        is_snapshot_height.then(|| Hash::compute_raw(Domain::ChainState, &self.encode_snapshot(parameters)))
    }

    pub(super) fn compute_next_table_hash(&self, parameters: &Parameters) -> Option<Hash> {
        parameters.is_epoch_boundary(self.height()).then(|| self.table.compute_hash())
    }

    /// Completes the result of [`Self::apply_body`], once the header that commits to it exists.
    pub(super) fn set_block_hash(&mut self, parameters: &Parameters, hash: Hash) {
        self.recent_votes.tip_mut().hash = hash;
        if parameters.is_epoch_boundary(self.height()) {
            self.boundary = hash;
        }
    }

    /// Checks that a child with `certificate` stays in the block's epoch, or starts the next one at its boundary.
    pub(super) fn check_child_certificate(
        &self,
        parameters: &Parameters,
        certificate: Option<&Certificate>,
    ) -> Result<(), BlockError> {
        if let Some(epoch) = certificate.map(|certificate| certificate.statement.epoch) {
            ensure!(self.block_epoch == Some(epoch), BlockError::CertificateEpoch(epoch));
        } else if let Some(epoch) = self.block_epoch {
            ensure!(self.height() == (epoch + 1) * parameters.epoch_length, BlockError::MissingCertificate);
        }
        Ok(())
    }

    /// Returns the key that gets the weight of `key` at the next boundary.
    pub fn get_next_key(&self, key: PublicKey) -> PublicKey {
        self.weights.get_next_key(key)
    }

    /// Returns whether `key` is in the table, or may enter the next one.
    pub fn has_weight_or_new_work(&self, parameters: &Parameters, key: &PublicKey) -> bool {
        self.table.find_index(key).is_some() || self.weights.may_enter_table(parameters, key)
    }

    /// Returns the state after a child with `body`. It lacks the child's hash until [`Self::set_block_hash`].
    pub(super) fn apply_body(&self, genesis: &Genesis, version: u8, body: &BlockBody) -> Result<Self, BlockError> {
        let count = body.list_upgrade_histories().count();
        let expected = usize::from(version >= LEDGER_TIME_BLOCK_VERSION && self.needs_upgrade_history());
        ensure!(count == expected, BlockError::UpgradeHistoryCount { count, expected });
        let parent = body
            .list_upgrade_histories()
            .next()
            .map_or(Cow::Borrowed(self), |history| self.with_upgrade_history(history));
        let state = parent.apply_recoveries(genesis, body.list_recoveries())?.apply_content(genesis, version, body)?;
        Ok(Self { upgrade_history: UpgradeHistory::default(), ..state })
    }

    fn apply_content(&self, genesis: &Genesis, version: u8, body: &BlockBody) -> Result<Self, BlockError> {
        let parameters = &self.get_child_parameters(genesis, body);
        ensure!(version >= LEDGER_TIME_BLOCK_VERSION || self.extension.is_none(), BlockError::VersionDecrease(version));
        let (count, expected) = (body.votes.len(), parameters.votes_per_block as usize);
        ensure!(count == expected, BlockError::QuorumSize { count, expected });
        let (mut state, height, epoch) = (self.clone(), self.height() + 1, self.height() / parameters.epoch_length);
        let vote_heights @ VoteHeights { quorum_height, .. } = self.get_vote_heights(parameters, version);
        let groups = state.recent_votes.add_votes(parameters, vote_heights, body)?;
        state.recent_votes.add_block(parameters, height, Hash::ZERO, self.get_child_vote_work());
        state.block_epoch = Some(self.get_child_epoch(parameters, body));
        state.work_estimates.add_estimate(state.retarget.add_votes(parameters, quorum_height, &groups));
        let first_vote_height = (epoch * parameters.epoch_length).saturating_sub(self.height() - quorum_height);
        for group in &groups {
            state.weights.add_votes(first_vote_height, group, |miner| self.earns_weight(group.height, miner));
        }
        for operation in &body.operations {
            if let ChainOperation::Handover(signed) = operation {
                self.check_handover(genesis, signed)?;
                state.weights.add_handover(signed.handover);
            }
        }
        // Ignoring keys without weight bounds the number of handovers.
        if let Some(handover) = body.handover.filter(|handover| self.table.find_index(&handover.previous_key).is_some())
        {
            state.weights.add_handover(handover);
        }
        if version >= LEDGER_TIME_BLOCK_VERSION {
            // The first block selects the network's version, so a new network has the latest rules of its founders' build.
            let expected =
                if height == 1 { version.min(BLOCK_VERSION) } else { self.get_child_version(parameters, body) };
            ensure!(version == expected, BlockError::ScheduledVersion { actual: version, expected });
            let extension = state.extension.insert(self.apply_operations(genesis, version, body)?);
            let (reference, time_ms) = (extension.lost_work.reference_hash_rate, extension.ledger_time.proven_time_ms);
            state.retarget.revert_to_reference(parameters, reference, time_ms);
        }
        let smallest_votes = body.votes.first().into_iter().chain(body.late_votes.first());
        state.next_leader_seed = smallest_votes.map(|vote| vote.hash()).chain(self.next_leader_seed).min();
        if parameters.is_epoch_boundary(height) {
            state.close_epoch(genesis, parameters, self);
            state.recoveries.certificates = Arc::default();
            let seed = state.next_leader_seed.take().expect("a block has votes");
            state.leader_draw = Arc::new(LeaderDraw::new(seed, &self.table, &state.table));
        }
        Ok(state)
    }

    /// Returns the extension after a child with `body`, apart from the changes of a boundary.
    fn apply_operations(&self, genesis: &Genesis, version: u8, body: &BlockBody) -> Result<StateExtension, BlockError> {
        let has_clock_proof =
            body.operations.iter().any(|operation| matches!(operation, ChainOperation::ClockProof(_)));
        ensure!(has_clock_proof || !self.needs_clock_proof(), BlockError::MissingClockProof);
        let mut extension = StateExtension {
            ledger_time: self.get_ledger_time(genesis),
            lost_work: self.get_lost_work(genesis).into_owned(),
            proposal_count: self.get_proposal_count(),
            schedules: self.get_schedules(),
        };
        if self.height() == 0 {
            extension.lost_work.start_time_ms = Some(body.compute_vote_time_ms());
            extension.schedules = Schedules::from_version(version);
        }
        for operation in &body.operations {
            match operation {
                ChainOperation::Recovery(_) | ChainOperation::UpgradeHistory(_) | ChainOperation::Handover(_) => {}
                ChainOperation::ClockProof(proof) => {
                    // `check_format` refuses a pruned block, so a commit certificate has validated this one.
                    if body.pruned_signatures_hash.is_none() {
                        check_clock_proof(&genesis.parameters, self.height(), &self.table, proof)?;
                    }
                    extension.ledger_time.add_proof(proof);
                }
                ChainOperation::Parameters(certificate) => {
                    self.check_parameter_certificate(genesis, certificate)?;
                    ensure!(extension.proposal_count == certificate.proposal.sequence, BlockError::DuplicateProposal);
                    extension.proposal_count += 1;
                    // The ledger's state holds the fee.
                    let (change, epoch) =
                        (certificate.proposal.change, self.get_child_epoch(&genesis.parameters, body));
                    if let Some(rate) = change.reference_hash_rate {
                        extension.lost_work.set_reference_hash_rate(rate);
                    }
                    if let Some(version) = change.block_version {
                        extension.schedules.version.record_value(epoch, version);
                    }
                    if let Some(next) = change.apply_vote_rate(&self.get_latest_parameters(genesis)) {
                        let vote_rate = (next.votes_per_block, next.block_interval_ms);
                        extension.schedules.vote_rate.record_value(epoch, Some(vote_rate));
                    }
                }
            }
        }
        extension.ledger_time.add_block(&genesis.parameters, body.compute_vote_time_ms());
        Ok(extension)
    }

    /// Replaces the table, unless rule W keeps the previous one, which then also keeps its shares.
    fn close_epoch(&mut self, genesis: &Genesis, parameters: &Parameters, parent: &Self) {
        if let Some(extension) = &mut self.extension {
            extension.lost_work.replace_founder_keys(|key| self.weights.get_next_key(key));
        }
        let previous_work = self.weights.get_previous_epoch_work();
        self.work_estimates.close_epoch(parameters);
        let table = self.weights.close_epoch(parameters);
        let is_adopted = table.is_some();
        self.table = table.map_or(self.table.clone(), Arc::new);
        let Some(extension) = &mut self.extension else { return };
        let summary = EpochSummary {
            estimate: *self.work_estimates.list_hash_rates(parameters).last().expect("a window has an epoch"),
            work: self.weights.get_previous_epoch_work(),
            previous_work,
            end_time_ms: self.retarget.compute_recent_time_ms(count_closing_heights(parameters) as usize),
        };
        extension.lost_work.close_epoch(parameters, summary);
        let reference_hash_rate = extension.lost_work.reference_hash_rate;
        let bounds = if is_adopted { &*self } else { parent }.get_table_bounds(genesis);
        Arc::make_mut(&mut self.table).bounds = Some(TableBounds { reference_hash_rate, ..bounds });
    }
}
