//! Replaces a network that has permanently lost a third of its signer weight. See `journal/successor-network.md`.
//!
//! A lost node may have reported blocks final that no survivor has. But any set with a third of the weight contains a
//! signer of each commit certificate, and that signer has stored a certified block at or above it. The highest
//! certified block among the survivors therefore extends every final block, and the successor starts from it.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context as _, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_config::{NodeConfig, read_genesis, read_key_file};
use nilvara_consensus::decode_signing_state;
use nilvara_core::sync::read_checkpoint;
use nilvara_risk::{GenesisError, MAX_WINDOW_EPOCHS, check_parameters};
use nilvara_storage::{Recovered, Store, StoreOptions};
use nilvara_types::{
    BLOCK_VERSION, BlockHeader, Certificate, Checkpoint, Domain, ExecutedBlock, Genesis, Hash, NetworkId,
    OpeningBalance, PublicKey, SecretKey, Signature, SignatureClaim, Signer, Work, compute_opening_balances_hash,
    encode,
};

use crate::{
    recovery::recover_state,
    stored_history::StoredHistory,
    upgrade::{LegacyRecord, verify_legacy_certificate},
};

const REPORT_VERSION: u8 = 2;

/// What one signer knew when it stopped signing permanently.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RetirementReport {
    pub network_id: NetworkId,
    pub signer: PublicKey,
    /// Otherwise the report may lack blocks that the key has signed.
    pub is_disk_trusted: bool,
    /// Of the last committed block in the store.
    pub final_height: u64,
    pub final_hash: Hash,
    /// The highest certificate that the signer relied on, if its block is a strict descendant of the final block.
    pub certificate: Option<Certificate>,
    /// From the child of the final block to the block of `certificate`.
    pub blocks: Vec<ExecutedBlock>,
}

impl RetirementReport {
    pub fn encode_signed(&self, key: &SecretKey) -> Vec<u8> {
        encode(&(REPORT_VERSION, self, key.sign(&Hash::compute(Domain::RetirementReport, self))))
    }

    pub fn decode_signed(bytes: &[u8]) -> Result<Self> {
        let [REPORT_VERSION, content @ ..] = bytes else {
            bail!("not a retirement report of version {REPORT_VERSION}")
        };
        let (report, signature): (Self, Signature) = borsh::from_slice(content).context("the report is corrupt")?;
        let message = Hash::compute(Domain::RetirementReport, &report);
        ensure!(SignatureClaim { key: report.signer, message, signature }.is_valid(), "the signature is invalid");
        Ok(report)
    }

    /// Returns the verified blocks, or none if the certificate is of another epoch than `checkpoint`.
    fn verify_branch(&self, checkpoint: &Checkpoint) -> Result<&[ExecutedBlock]> {
        let Some(certificate) = self.certificate.as_ref().filter(|found| found.statement.epoch == checkpoint.epoch)
        else {
            return Ok(&[]);
        };
        ensure!(certificate.statement.boundary == checkpoint.boundary, "the certificate names another epoch boundary");
        match self.blocks.last() {
            Some(last) if last.block.header().version < BLOCK_VERSION => {
                verify_legacy_certificate(checkpoint, certificate)?
            }
            _ => certificate.verify(&checkpoint.table)?,
        }
        let last_hash = (self.blocks.iter())
            .try_fold(self.final_hash, |parent, next| (next.block.parent() == parent).then(|| next.block.hash()));
        ensure!(last_hash == Some(certificate.statement.block), "the blocks do not lead to the certified block");
        Ok(&self.blocks)
    }
}

pub struct Successor {
    pub genesis: Genesis,
    pub balances: Vec<OpeningBalance>,
    /// The block of the old network whose state the successor starts from.
    pub last_header: BlockHeader,
    /// The executed blocks that the old network never finalizes on this node.
    pub adopted_blocks: Vec<ExecutedBlock>,
    /// The founders' share of the old network's signer weight.
    pub weight_share: f64,
    /// The part of `weight_share` whose reports come from trusted disks.
    pub trusted_weight_share: f64,
}

/// The files of a node that is not running. Holds the lock of its data directory.
pub struct StoppedNode {
    pub config: NodeConfig,
    pub key: SecretKey,
    genesis: Arc<Genesis>,
    store: Store,
    recovered: Recovered,
}

impl StoppedNode {
    pub fn open(config: NodeConfig) -> Result<Self> {
        let (genesis, key) = (Arc::new(read_genesis(&config.genesis_file)?), read_key_file(&config.key_file)?);
        nilvara_risk::check_genesis(&genesis)?;
        let directory = &config.data_directory;
        ensure!(directory.is_dir(), "data_directory {} does not exist", directory.display());
        let previous_key = config.previous_key_file.as_deref().map(read_key_file).transpose()?;
        let options =
            StoreOptions { previous_key: previous_key.map(|key| key.public_key()), ..StoreOptions::default() };
        let (store, recovered) = Store::open(directory, &genesis, &key.public_key(), options)?;
        Ok(Self { config, key, genesis, store, recovered })
    }

    fn read_header(&self, height: u64) -> Result<Option<BlockHeader>> {
        Ok(match height {
            0 => Some(self.genesis.build_block().header().clone()),
            _ => self.store.create_reader().read_header(height)?.into_option(),
        })
    }

    fn read_final_header(&self) -> Result<BlockHeader> {
        self.read_header(self.recovered.stored_height)?.context("the store lacks its final block")
    }

    /// Durably ends this key's signing in this data directory, and returns its report. A second call changes nothing.
    pub fn retire_key(&mut self) -> Result<RetirementReport> {
        let (state, mut evidence) = decode_signing_state(self.recovered.signing_state.as_deref())?;
        let legacy_record = LegacyRecord::from_recovered(&self.recovered)?.filter(|_| state.is_none());
        evidence.extend(legacy_record.as_ref().and_then(|record| record.certificate.clone()));
        let is_upgrading = legacy_record.is_some() && self.read_final_header()?.version < BLOCK_VERSION;
        self.store.retire_key()?;
        self.store.commit()?;

        let find_block = |hash| self.recovered.tentative_blocks.iter().find(|executed| executed.block.hash() == hash);
        let carried = self.recovered.tentative_blocks.iter().flat_map(|executed| &executed.block.body().certificates);
        let find_rank = |found: &Certificate| find_block(found.statement.block).map(get_block_rank);
        let certificates = carried.chain(&evidence).filter(|found| find_rank(found).is_some());
        let certificate = certificates.max_by_key(|found| find_rank(found)).cloned();
        let certified_block = certificate.as_ref().and_then(|found| find_block(found.statement.block));
        let mut blocks: Vec<_> =
            std::iter::successors(certified_block, |executed| find_block(executed.block.parent())).cloned().collect();
        blocks.reverse();
        Ok(RetirementReport {
            network_id: self.genesis.compute_network_id(),
            signer: self.key.public_key(),
            is_disk_trusted: is_upgrading
                || self.recovered.is_disk_trusted && state.is_none_or(|state| state.is_trusted),
            final_height: self.recovered.stored_height,
            final_hash: self.read_final_header()?.compute_hash(),
            certificate: certificate.filter(|_| !blocks.is_empty()),
            blocks,
        })
    }

    fn check_final_block(&self, report: &RetirementReport) -> Result<()> {
        let (height, own_height) = (report.final_height, self.recovered.stored_height);
        ensure!(report.network_id == self.genesis.compute_network_id(), "it is of network {}", report.network_id);
        ensure!(
            height <= own_height,
            "its final height is {height} and this node's is {own_height}; run both nodes until this one has caught up"
        );
        let is_same_block = self.read_header(height)?.is_none_or(|header| header.compute_hash() == report.final_hash);
        ensure!(is_same_block, "its final block at height {height} conflicts with this node's");
        Ok(())
    }

    /// Returns the same successor on every node, for the same `reports` in any order.
    pub fn derive_successor(&self, reports: &[RetirementReport]) -> Result<Successor> {
        let reader = self.store.create_reader();
        let describe_report = |report: &RetirementReport| format!("the report of {}", report.signer);
        for report in reports {
            self.check_final_block(report).with_context(|| describe_report(report))?;
        }
        let reported_height = reports.iter().map(|report| report.final_height).max().unwrap_or_default();
        let epoch = reported_height / self.genesis.parameters.epoch_length;
        let checkpoint = read_checkpoint(&self.genesis, &StoredHistory(&reader), epoch)
            .with_context(|| format!("the store lacks the signer table of epoch {epoch}"))?;
        let branches: Vec<_> = (reports.iter())
            .map(|report| report.verify_branch(&checkpoint).with_context(|| describe_report(report)))
            .collect::<Result<_>>()?;
        let highest_branch = branches.into_iter().max_by_key(|blocks| blocks.last().map(get_block_rank));
        let mut last_header = self.read_final_header()?;
        let highest_branch = highest_branch
            .filter(|blocks| blocks.last().is_some_and(|last| last.block.header().version >= last_header.version));
        // A certificate has no effect above the end of its epoch.
        let heights = self.recovered.stored_height + 1..=checkpoint.get_end_height();
        let mut adopted_blocks = highest_branch.unwrap_or_default().to_vec();
        adopted_blocks.retain(|executed| heights.contains(&executed.block.height()));

        let mut ledger = recover_state(&self.config, &self.genesis, &reader, &self.recovered)?.ledger;
        for ExecutedBlock { block, payload, rejections } in &mut adopted_blocks {
            let executed = (ledger.apply_final(block, payload.clone()))
                .with_context(|| format!("the reported block at height {} does not execute", block.height()))?;
            (*payload, *rejections) = (executed.transactions, Arc::unwrap_or_clone(executed.rejections));
            last_header = block.header().clone();
        }
        let balances = ledger.reader().list_balances();

        let select_founders = |requires_trust: bool| {
            let reports = reports.iter().filter(|report| report.is_disk_trusted || !requires_trust);
            let reporters: BTreeSet<_> = reports.map(|report| report.signer).collect();
            let mut table = checkpoint.table.clone();
            table.signers.retain(|signer| reporters.contains(&signer.key));
            (table.compute_total_weight() as f64 / checkpoint.table.compute_total_weight() as f64, table.signers)
        };
        let ((weight_share, founders), (trusted_weight_share, _)) = (select_founders(false), select_founders(true));
        // The founders then reach the target vote rate with unchanged hash rates.
        let vote_work = (self.read_median_work(epoch)? as f64 * weight_share).ceil() as Work;
        let genesis = build_genesis(&self.genesis, &last_header, founders, vote_work, &balances);
        nilvara_risk::check_genesis(&genesis)?;
        Ok(Successor { genesis, balances, last_header, adopted_blocks, weight_share, trusted_weight_share })
    }

    /// Returns the median `vote_work` at the starts of the signer window's epochs up to `last_epoch`. That of the last block
    /// may reflect a strong miner that has left.
    fn read_median_work(&self, last_epoch: u64) -> Result<Work> {
        let (parameters, reader) = (&self.genesis.parameters, self.store.create_reader());
        let mut works = Vec::new();
        for age in 1..=parameters.window_epochs {
            let proof = last_epoch.checked_sub(age).map(|epoch| reader.read_epoch_proof(epoch)).transpose()?.flatten();
            works.push(proof.map_or(parameters.initial_vote_work, |proof| proof.finality.headers[0].vote_work));
        }
        works.sort_unstable();
        Ok(works[(works.len() - 1) / 2])
    }
}

/// Orders certified blocks. An upgrade abandons the blocks of the earlier version above its base.
fn get_block_rank(executed: &ExecutedBlock) -> (u8, u64) {
    (executed.block.header().version, executed.block.height())
}

/// The name contains the last block's hash, so the network id is new and no old signature is valid under it.
fn build_genesis(
    predecessor: &Genesis,
    last_header: &BlockHeader,
    founders: Vec<Signer>,
    initial_vote_work: Work,
    balances: &[OpeningBalance],
) -> Genesis {
    let mut genesis = Genesis {
        name: predecessor.format_successor_name(&last_header.compute_hash()),
        timestamp_ms: last_header.timestamp_ms,
        version1_parameters: None,
        founders,
        opening_balances_hash: compute_opening_balances_hash(balances),
        ..predecessor.clone()
    };
    let parameters = &mut genesis.parameters;
    parameters.initial_vote_work = initial_vote_work;
    // A genesis of version 1 may have a signer window that a new one cannot have.
    parameters.window_epochs = parameters.window_epochs.min(MAX_WINDOW_EPOCHS);
    while let Err(GenesisError::SignerWindow { .. }) = check_parameters(parameters) {
        parameters.epoch_length *= 2;
    }
    genesis
}

#[cfg(test)]
mod tests {
    use nilvara_config::{write_genesis, write_key_file};
    use nilvara_core::sync::test_history::{TestHistory, create_key};
    use nilvara_fuzz::{Format, fuzz_decoder};
    use nilvara_types::{Phase, Statement};

    use super::*;

    fn create_fixture() -> TestHistory {
        TestHistory::new(3, 4, 1).with_blocks(4, None)
    }

    /// Opens an empty node with the key of the fixture's only signer.
    fn open_empty_node(fixture: &TestHistory, directory: &std::path::Path) -> StoppedNode {
        let (genesis_file, key_file) = (directory.join("genesis.json"), directory.join("node.key"));
        write_genesis(&genesis_file, &fixture.genesis, &fixture.balances).unwrap();
        write_key_file(&key_file, &create_key()).unwrap();
        let config = NodeConfig { genesis_file, key_file, data_directory: directory.into(), ..NodeConfig::default() };
        StoppedNode::open(config).unwrap()
    }

    fn create_report(fixture: &TestHistory, key: &SecretKey, height: u64) -> RetirementReport {
        let Checkpoint { network_id, boundary, .. } = Checkpoint::from_genesis(&fixture.genesis);
        let blocks = Vec::from_iter(fixture.blocks.values().take(height as usize).cloned());
        let block = blocks.last().unwrap().block.hash();
        let statement = Statement { epoch: 0, boundary, height, block, phase: Phase::Prepare };
        let signatures = vec![(0, key.sign(&statement.compute_signing_hash()))].into();
        let (signer, certificate) = (key.public_key(), Some(Certificate { statement, signatures }));
        RetirementReport {
            network_id,
            signer,
            is_disk_trusted: true,
            final_height: 0,
            final_hash: boundary,
            certificate,
            blocks,
        }
    }

    #[test]
    fn the_highest_certificate_applies_up_to_the_end_of_its_epoch() {
        let (fixture, directory) = (create_fixture(), tempfile::tempdir().unwrap());
        let node = open_empty_node(&fixture, directory.path());
        for (heights, expected_height) in [([1, 2], 2), ([2, 1], 2), ([1, 4], 3)] {
            let reports = heights.map(|height| create_report(&fixture, &node.key, height));
            let expected = fixture.blocks.values().take(expected_height);
            assert!(node.derive_successor(&reports).unwrap().adopted_blocks.iter().eq(expected));
        }
    }

    #[test]
    fn a_successor_has_a_valid_signer_window_even_if_its_predecessor_lacks_one() {
        let mut predecessor = Genesis::clone(&create_fixture().genesis);
        (predecessor.parameters.epoch_length, predecessor.parameters.window_epochs) = (1, 100);
        let genesis = build_genesis(&predecessor, &BlockHeader::default(), predecessor.founders.clone(), 1, &[]);
        assert_eq!(nilvara_risk::check_genesis(&genesis), Ok(()));
    }

    #[test]
    fn the_report_of_an_untrusted_disk_makes_a_founder_and_adds_no_trusted_weight() {
        let (fixture, directory) = (create_fixture(), tempfile::tempdir().unwrap());
        let config = open_empty_node(&fixture, directory.path()).config;
        for _ in 0..2 {
            let mut node = StoppedNode::open(config.clone()).unwrap();
            let successor = node.retire_key().and_then(|report| node.derive_successor(&[report])).unwrap();
            assert_eq!((successor.weight_share, successor.trusted_weight_share), (1.0, 0.0));
        }
    }

    #[test]
    fn a_mutated_and_signed_report_cannot_change_the_successor() {
        let (fixture, directory) = (create_fixture(), tempfile::tempdir().unwrap());
        let node = open_empty_node(&fixture, directory.path());
        let honest_report = create_report(&fixture, &node.key, 3);
        let expected = node.derive_successor(std::slice::from_ref(&honest_report)).unwrap();
        fuzz_decoder("retirement report", Format::Binary, &[encode(&honest_report)], |bytes| {
            let Some(report) = nilvara_fuzz::decode_canonical(bytes) else { return false };
            let Ok(successor) = node.derive_successor(&[honest_report.clone(), report]) else { return false };
            let list_outcomes = |successor: &Successor| {
                Vec::from_iter(
                    successor.adopted_blocks.iter().map(|block| encode(&(&block.payload, &block.rejections))),
                )
            };
            assert_eq!((&successor.genesis, list_outcomes(&successor)), (&expected.genesis, list_outcomes(&expected)));
            true
        });
    }
}
