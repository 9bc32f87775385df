//! Continues a network of block version 2. Its signers agree on the *base*, a block that extends every final one, and the
//! engine starts from it. A node that comes later finds the base below the first version 3 block that sync delivers.
//! See `journal/upgrade.md`.

use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use nilvara_config::NodeConfig;
use nilvara_consensus::ChainSnapshot;
use nilvara_core::sync::{SyncSetup, verify_block};
use nilvara_network::Network;
use nilvara_storage::{Recovered, read_optional_value_file, write_value_file};
use nilvara_types::{
    Block, BlockRisk, Certificate, Checkpoint, CommittedBatch, ExecutedBlock, FinalityProof, Hash,
    MIN_ENGINE_BLOCK_VERSION, encode,
};
use rand::seq::IndexedRandom;
use tokio::runtime::Handle;

use crate::{
    UpgradeHost,
    agreement::{Agreement, Base},
    boundary_table::compute_next_table,
    exchange::{PeerClient, ServedItems, UpgradeRecord},
    legacy::{LegacyRecord, verify_legacy_certificate},
    legacy_disk::UpgradeMarker,
};

/// Enough for a ballot to reach every node of a large network.
const PULLS_PER_ROUND: u32 = 20;
const MAX_LOGGED_SIGNERS: usize = 8;
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// A record has up to 650 bytes per signer, so a larger network pulls less often.
fn get_pull_interval(checkpoint: &Checkpoint) -> Duration {
    Duration::from_millis(100 + checkpoint.table.signers.len() as u64)
}

fn read_wall_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub struct UpgradeWorker {
    host: Arc<dyn UpgradeHost>,
    served_items: ServedItems,
    setup: SyncSetup,
    marker: UpgradeMarker,
    /// `None` if the disk is empty, or the key has upgraded with another one. It then signs no ballot.
    legacy_record: Option<LegacyRecord>,
    /// Otherwise the key signs only a report.
    is_disk_trusted: bool,
    /// Since the Unix epoch.
    start_time: Duration,
    started_at: Instant,
    /// The stored and the fetched blocks of version 2 that were not committed.
    old_blocks: HashMap<Hash, ExecutedBlock>,
    /// The stored tentative blocks of version 3. `None` once the engine has them.
    new_blocks: Option<Vec<Arc<Block>>>,
}

/// The agreement within the epoch that follows the stored block.
struct EpochState {
    agreement: Agreement,
    /// The highest known certificate of block version 2.
    certificate: Option<Certificate>,
    has_requested_storage: bool,
}

impl EpochState {
    fn add_certificate(&mut self, certificate: Certificate) -> Result<()> {
        let (statement, checkpoint) = (certificate.statement, &self.agreement.checkpoint);
        if statement.epoch == checkpoint.epoch
            && self.certificate.as_ref().is_none_or(|known| known.statement.height < statement.height)
        {
            verify_legacy_certificate(checkpoint, &certificate)?;
            self.certificate = Some(certificate);
        }
        Ok(())
    }

    /// Returns the block that the node must hold with its ancestors.
    fn get_target(&self) -> Base {
        let checkpoint = &self.agreement.checkpoint;
        let certified = self.certificate.as_ref().map(|found| found.statement);
        (self.agreement.find_decision())
            .or(certified.map(|statement| Base { height: statement.height, hash: statement.block }))
            .unwrap_or(Base { height: checkpoint.epoch * checkpoint.epoch_length, hash: checkpoint.boundary })
    }
}

impl UpgradeWorker {
    /// `key_state_directories` are those that [`open_store`](crate::open_store) has received.
    pub fn new(
        host: Arc<dyn UpgradeHost>,
        served_items: ServedItems,
        config: &NodeConfig,
        key_state_directories: &[PathBuf],
        setup: SyncSetup,
        recovered: &Recovered,
    ) -> Result<Self> {
        let marker = UpgradeMarker::new(config, key_state_directories, &setup.genesis)?;
        let is_disk_trusted = recovered.is_disk_trusted;
        let is_covered = marker.covers_stored_block(host.get_store(), recovered.stored_height)?;
        let is_superseded = !is_disk_trusted && (is_covered || recovered.signing_state.is_some());
        let legacy_record = LegacyRecord::from_recovered(recovered)?.filter(|_| !is_superseded);
        let legacy_record = legacy_record.or(is_disk_trusted.then(Default::default));
        if is_superseded {
            tracing::warn!(marker = %marker.paths[0].display(), "this key has upgraded with another data_directory; the node waits for upgraded peers");
        }
        let (old_blocks, new_blocks): (Vec<_>, Vec<_>) = recovered
            .tentative_blocks
            .iter()
            .partition(|executed| executed.block.header().version < MIN_ENGINE_BLOCK_VERSION);
        let new_blocks = Some(new_blocks.into_iter().map(|executed| executed.block.clone()).collect());
        let mut worker = Self {
            host,
            served_items,
            setup,
            marker,
            legacy_record,
            is_disk_trusted,
            start_time: read_wall_time(),
            started_at: Instant::now(),
            old_blocks: HashMap::default(),
            new_blocks,
        };
        old_blocks.into_iter().for_each(|executed| worker.add_block(executed.clone()));
        Ok(worker)
    }

    fn add_block(&mut self, executed: ExecutedBlock) {
        self.served_items.0.write().blocks.insert(executed.block.hash(), encode(&executed));
        self.old_blocks.insert(executed.block.hash(), executed);
    }

    /// Returns the checkpoint of the children of the stored block at `height`.
    fn read_child_checkpoint(&self, height: u64) -> Result<Checkpoint> {
        self.host.read_checkpoint(height / self.setup.genesis.parameters.epoch_length)
    }

    /// Returns the path of the stored [`UpgradeRecord`]. The name carries its version.
    fn get_record_path(&self) -> PathBuf {
        self.host.get_store().get_epoch_directory().join("upgrade-3.record")
    }

    fn load_epoch(&self, stored_height: u64) -> Result<EpochState> {
        let checkpoint = self.read_child_checkpoint(stored_height)?;
        let record = read_optional_value_file::<UpgradeRecord>(&self.get_record_path())?;
        let record = record.filter(|record| record.epoch == checkpoint.epoch).unwrap_or_default();
        let round_timeout = get_pull_interval(&checkpoint) * PULLS_PER_ROUND;
        let agreement = Agreement::new(checkpoint, record.ballots, round_timeout);
        Ok(EpochState { agreement, certificate: record.certificate, has_requested_storage: false })
    }

    /// Returns once the store has a block of version 3.
    pub fn run_upgrade(mut self, network: &Network, runtime: &Handle) -> Result<()> {
        let (host, mut log_time) = (self.host.clone(), LOG_INTERVAL);
        while !host.has_required_boundary(&self.setup) {
            std::thread::sleep(Duration::from_secs(1));
        }
        let mut state = self.load_epoch(host.get_store().get_stored_height())?;
        loop {
            let stored = self.host.read_block(host.get_store().get_stored_height())?;
            if stored.header().version >= MIN_ENGINE_BLOCK_VERSION {
                self.marker.raise_height(u64::MAX)?;
                *self.served_items.0.write() = Default::default();
                return self.start_below_stored_blocks();
            }
            if stored.height() >= state.agreement.checkpoint.get_end_height() {
                state = self.load_epoch(stored.height())?;
            }
            state.agreement.set_stored_height(stored.height());
            if let Some(peer) = network.list_peers().choose(&mut rand::rng()).map(|info| info.id)
                && let Err(error) = self.pull_items(&mut state, &stored, &PeerClient { network, runtime, peer })
            {
                network.penalize_peer(peer, format!("invalid upgrade response: {error}"));
            }
            self.sign_ballots(&mut state, &stored)?;
            if let Some(base) = state.agreement.find_decision() {
                self.apply_decision(&mut state, &stored, base)?;
            } else if self.started_at.elapsed() >= log_time {
                log_time = self.started_at.elapsed() + LOG_INTERVAL;
                self.log_wait(&state.agreement);
            }
            std::thread::sleep(get_pull_interval(&state.agreement.checkpoint));
        }
    }

    fn log_wait(&self, agreement: &Agreement) {
        let weight_share = agreement.compute_participating_share();
        tracing::warn!(weight_share, "the upgrade waits for signers with over two thirds of the weight");
        if self.legacy_record.is_some() && !self.is_disk_trusted {
            let signers = agreement.list_missing_signers(self.start_time).take(MAX_LOGGED_SIGNERS);
            tracing::warn!(
                missing_signers = ?Vec::from_iter(signers.map(|signer| signer.key.to_string())),
                "data_directory is a copy or a restored backup, so it counts only once every signer waits for the upgrade; \
                 see docs/operations.md"
            );
        }
    }

    /// Returns the blocks from the height above `stored` up to `target`, or else the hash of the highest missing one.
    fn list_branch(&self, stored: &Block, target: Base) -> Result<Vec<&ExecutedBlock>, Hash> {
        let (mut blocks, mut hash) = (Vec::new(), target.hash);
        for _ in stored.height()..target.height {
            let executed = self.old_blocks.get(&hash).ok_or(hash)?;
            hash = executed.block.parent();
            blocks.push(executed);
        }
        blocks.reverse();
        Ok(blocks)
    }

    fn pull_items(&mut self, state: &mut EpochState, stored: &Block, client: &PeerClient) -> Result<()> {
        let Some(record) = client.fetch_record()? else { return Ok(()) };
        if record.epoch == state.agreement.checkpoint.epoch {
            record.certificate.map(|certificate| state.add_certificate(certificate)).transpose()?;
            state.agreement.merge_ballots(&*self.setup.keyring, record.ballots)?;
        }
        while let Err(hash) = self.list_branch(stored, state.get_target())
            && let Some(bytes) = client.fetch_block(hash, self.setup.genesis.parameters.max_payload_bytes)?
        {
            let header = borsh::BorshDeserialize::deserialize(&mut &bytes[..])?;
            let executed = verify_block(&*self.setup.keyring, &header, &bytes)?;
            ensure!(executed.block.hash() == hash, "the block has hash {}, expected {hash}", executed.block.hash());
            self.add_block(executed);
        }
        Ok(())
    }

    fn sign_ballots(&mut self, state: &mut EpochState, stored: &Block) -> Result<()> {
        let (host, epoch) = (&self.host, state.agreement.checkpoint.epoch);
        let stored_proof = host.get_store().read_finality_proof(stored.height())?.into_option();
        let relied_certificate = self.legacy_record.as_ref().and_then(|record| record.certificate.clone());
        for certificate in stored_proof.map(|proof| proof.certificate).into_iter().chain(relied_certificate) {
            state.add_certificate(certificate)?;
        }
        if let Some(commit_height) = self.legacy_record.as_ref().and_then(|record| record.find_commit_height(epoch))
            && host.get_consensus_status().conflict_height.is_none()
        {
            let candidate = self.list_branch(stored, state.get_target()).ok().and_then(|branch| {
                let blocks = branch.into_iter().map(|executed| &*executed.block);
                select_candidate(stored, blocks, commit_height, state.agreement.checkpoint.get_end_height())
            });
            if let Some(base) = candidate {
                state.agreement.sign_report(&*self.setup.keyring, base, !self.is_disk_trusted, read_wall_time());
                if !self.is_disk_trusted
                    && state.agreement.list_unreported_signers(base.height, self.start_time).next().is_none()
                {
                    self.marker.raise_height(base.height)?;
                    host.assign_disk_identity();
                    self.is_disk_trusted = true;
                }
            }
            if self.is_disk_trusted {
                state.agreement.sign_ballots(self.started_at.elapsed(), &*self.setup.keyring, candidate);
                self.marker.raise_height(state.agreement.get_signed_height(&self.setup.keyring.public_key()))?;
            }
        }
        let record =
            UpgradeRecord { epoch, certificate: state.certificate.clone(), ballots: state.agreement.ballots.clone() };
        let bytes = encode(&record);
        if bytes != self.served_items.0.read().record {
            write_value_file(&self.get_record_path(), &record)?;
            host.renew_markers()?;
            self.served_items.0.write().record = bytes;
        }
        Ok(())
    }

    fn apply_decision(&mut self, state: &mut EpochState, stored: &Arc<Block>, base: Base) -> Result<()> {
        if stored.height() >= base.height {
            let height = base.height;
            ensure!(
                stored.hash() == base.hash,
                "the upgrade's base at height {height} omits a committed block of this node"
            );
            if self.host.get_consensus_status().committed_height >= height {
                self.start_engine(stored.clone(), self.is_disk_trusted)?;
            }
        } else if let Some(certificate) = state.agreement.find_commit_certificate()
            && let Ok(branch) = self.list_branch(stored, base)
            && !std::mem::replace(&mut state.has_requested_storage, true)
        {
            let signer_risk = state.agreement.checkpoint.table.compute_reported_risk(&self.setup.genesis);
            let risk = BlockRisk { vote_risk: None, signer_risk };
            let proof = FinalityProof::new(vec![self.old_blocks[&base.hash].block.header().clone()], certificate);
            let next_table = compute_next_table(&self.setup.genesis, self.host.get_store(), &branch)?;
            let blocks = branch.into_iter().map(|executed| (executed.clone(), risk)).collect();
            self.host.store_batch(CommittedBatch { blocks, proof, next_table });
        }
        Ok(())
    }

    /// Starts at the last stored block of version 2, unless a later snapshot has started the engine. A disk that has missed
    /// the agreement may be a restored backup, so it gains no trust.
    fn start_below_stored_blocks(&mut self) -> Result<()> {
        let mut base = self
            .host
            .read_block(self.host.get_store().get_latest_snapshot().map_or(0, |snapshot| snapshot.height()))?;
        while base.header().version < MIN_ENGINE_BLOCK_VERSION && self.new_blocks.is_some() {
            let child = self.host.read_block(base.height() + 1)?;
            if child.header().version < MIN_ENGINE_BLOCK_VERSION {
                base = child;
            } else if self.host.get_consensus_status().committed_height >= base.height() {
                self.start_engine(base.clone(), false)?;
            } else {
                std::thread::sleep(Duration::from_millis(100));
            }
        }
        Ok(())
    }

    /// The ledger must have applied `base`.
    fn start_engine(&mut self, base: Arc<Block>, is_disk_trusted: bool) -> Result<()> {
        let Some(stored_blocks) = self.new_blocks.take() else { return Ok(()) };
        tracing::info!(height = base.height(), hash = %base.hash(), "the current block version starts above this block");
        let checkpoint = self.read_child_checkpoint(base.height())?;
        let snapshot = ChainSnapshot::from_upgrade_base(base, &checkpoint);
        self.host.start_engine(snapshot, stored_blocks, is_disk_trusted);
        Ok(())
    }
}

/// Returns the highest block up to the epoch's `end_height`, of `stored` and of a certified `branch` that extends it. The
/// branch must reach the signer's highest commit, which may be final elsewhere.
pub fn select_candidate<'a>(
    stored: &'a Block,
    branch: impl Iterator<Item = &'a Block>,
    commit_height: u64,
    end_height: u64,
) -> Option<Base> {
    let blocks = Vec::from_iter([stored].into_iter().chain(branch));
    let is_valid = blocks.is_sorted_by(|parent, child| child.parent() == parent.hash())
        && blocks.last()?.height() >= commit_height;
    let candidate = blocks.iter().rfind(|block| block.height() <= end_height).filter(|_| is_valid)?;
    Some(Base { height: candidate.height(), hash: candidate.hash() })
}
