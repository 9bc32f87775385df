//! The consensus state after one block: all that the validation of its descendants depends on.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_risk::SignerSample;
use nilvara_types::{
    Block, BlockBody, Certificate, ChainOperation, Checkpoint, ClockProof, ClockReading, Domain, Genesis, Hash,
    LEDGER_TIME_BLOCK_VERSION, MIN_ENGINE_BLOCK_VERSION, Parameters, PublicKey, SignerTable, Work, encode,
};

use super::{
    error::{BlockError, ensure},
    leader_draw::LeaderDraw,
    ledger_time::LedgerTime,
    recent_votes::RecentVotes,
    reference_rate::ReferenceRate,
    retarget::Retarget,
    weights::WeightWindow,
};
use crate::{ChainSnapshot, SetupError};

/// The first byte of the encoded state after a block of version 3. Receipts contain that encoding, which
/// `nilvara_risk::WindowWork` reads.
const STATE_VERSION: u8 = 4;
/// The first byte after a block of version 4. The [`StateExtension`] follows the other fields.
const EXTENDED_STATE_VERSION: u8 = 5;

/// The fields that block version 4 adds. Its first block initializes them from the genesis and the other fields alone, so
/// that nodes that start from different snapshots of version 3 agree.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct StateExtension {
    ledger_time: LedgerTime,
}

/// Clones share everything large, so each tentative block holds its own state.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ChainState {
    pub(super) recent_votes: RecentVotes,
    /// The epoch in which the block can be prepared. `None` for a block below [`MIN_ENGINE_BLOCK_VERSION`].
    block_epoch: Option<u64>,
    /// The hash of the last block at a multiple of `epoch_length`, and the table that follows it.
    boundary: Hash,
    table: Arc<SignerTable>,
    leader_draw: Arc<LeaderDraw>,
    /// The smallest hash of the votes included since the boundary.
    next_leader_seed: Option<Hash>,
    retarget: Retarget,
    reference_rate: ReferenceRate,
    weights: WeightWindow,
    /// `None` before the first block of version 4.
    #[borsh(skip)]
    extension: Option<StateExtension>,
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
            reference_rate: ReferenceRate::new(parameters, vote_work),
            weights: WeightWindow::new(&table),
            table: Arc::new(table),
            extension: None,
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
            true => {
                borsh::from_slice(bytes).map(|(state, extension)| Self { extension: Some(extension), ..state }).ok()
            }
            false => borsh::from_slice::<Self>(bytes).ok(),
        });
        let mut state = state.filter(|state| state.recent_votes.find_ancestor(height).is_some()).ok_or(format_error)?;
        state.set_block_hash(&genesis.parameters, block.hash());
        Ok(state)
    }

    /// Returns the encoding that `chain_state_hash` commits to. It has zeros for the block's own hash.
    pub fn encode_snapshot(&self, parameters: &Parameters) -> Vec<u8> {
        let mut state = self.clone();
        state.set_block_hash(parameters, Hash::ZERO);
        match &self.extension {
            Some(extension) => encode(&(EXTENDED_STATE_VERSION, state, extension)),
            None => encode(&(STATE_VERSION, state)),
        }
    }

    /// Returns the checkpoint of the epoch that the block's children belong to, unless they extend a boundary.
    pub fn build_checkpoint(&self, genesis: &Genesis) -> Checkpoint {
        Checkpoint {
            network_id: genesis.compute_network_id(),
            epoch_length: genesis.parameters.epoch_length,
            epoch: self.height() / genesis.parameters.epoch_length,
            boundary: self.boundary,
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

    /// Returns the reference hash rate of rule V, in attempts per second.
    pub fn get_reference_hash_rate(&self, genesis: &Genesis) -> f64 {
        self.reference_rate.compute_hash_rate(&genesis.parameters)
    }

    /// Returns the hash rate that rule C6 estimated in each epoch of the window, oldest first.
    pub(crate) fn list_epoch_hash_rates(&self, genesis: &Genesis) -> Vec<f64> {
        self.reference_rate.list_hash_rates(&genesis.parameters)
    }

    /// Returns the work that the chain has included for the epoch before that of [`Self::build_checkpoint`].
    pub(crate) fn get_previous_epoch_work(&self) -> u128 {
        self.weights.get_previous_epoch_work()
    }

    /// Returns the votes behind [`Self::table`].
    pub(crate) fn build_signer_sample(&self) -> SignerSample {
        let table_weight = self.table.compute_total_weight().try_into().unwrap_or(u64::MAX);
        SignerSample { vote_counts: self.weights.list_vote_counts(), table_weight }
    }

    pub fn height(&self) -> u64 {
        self.recent_votes.tip().height
    }

    pub fn block_hash(&self) -> Hash {
        self.recent_votes.tip().hash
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

    /// Returns the state after a child with `body`. It lacks the child's hash until [`Self::set_block_hash`].
    pub(super) fn apply_body(&self, genesis: &Genesis, version: u8, body: &BlockBody) -> Result<Self, BlockError> {
        let parameters = &genesis.parameters;
        ensure!(version >= LEDGER_TIME_BLOCK_VERSION || self.extension.is_none(), BlockError::VersionDecrease(version));
        let (count, expected) = (body.votes.len(), parameters.votes_per_block as usize);
        ensure!(count == expected, BlockError::QuorumSize { count, expected });
        let (mut state, height, epoch) = (self.clone(), self.height() + 1, self.height() / parameters.epoch_length);
        let groups = state.recent_votes.add_votes(parameters, body)?;
        state.recent_votes.add_block(parameters, height, Hash::ZERO, self.get_child_vote_work());
        state.block_epoch = Some(body.certificates.first().map_or(epoch, |certificate| certificate.statement.epoch));
        state.reference_rate.add_estimate(state.retarget.add_votes(parameters, self.height(), &groups));
        groups.iter().for_each(|group| state.weights.add_votes(epoch * parameters.epoch_length, group));
        // Ignoring keys without weight bounds the number of handovers.
        if let Some(handover) = body.handover.filter(|handover| self.table.find_index(&handover.previous_key).is_some())
        {
            state.weights.add_handover(handover);
        }
        if version >= LEDGER_TIME_BLOCK_VERSION {
            let has_clock_proof =
                body.operations.iter().any(|operation| matches!(operation, ChainOperation::ClockProof(_)));
            ensure!(has_clock_proof || !self.needs_clock_proof(), BlockError::MissingClockProof);
            let extension =
                state.extension.get_or_insert_with(|| StateExtension { ledger_time: self.get_ledger_time(genesis) });
            for operation in &body.operations {
                match operation {
                    ChainOperation::ClockProof(proof) => {
                        extension.ledger_time.add_proof(parameters, self.height(), &self.table, proof)?
                    }
                }
            }
            extension.ledger_time.add_block(parameters, body.compute_vote_time_ms());
        }
        let smallest_votes = body.votes.first().into_iter().chain(body.late_votes.first());
        state.next_leader_seed = smallest_votes.map(|vote| vote.hash()).chain(self.next_leader_seed).min();
        if parameters.is_epoch_boundary(height) {
            state.reference_rate.close_epoch(parameters);
            if let Some(table) = state.weights.close_epoch(parameters) {
                state.table = Arc::new(table);
            }
            let seed = state.next_leader_seed.take().expect("a block has votes");
            state.leader_draw = Arc::new(LeaderDraw::new(seed, &self.table, &state.table));
        }
        Ok(state)
    }
}
