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
use nilvara_storage::{Recovered, Store, StoreOptions};
use nilvara_types::{
    BlockHeader, Certificate, Checkpoint, Domain, ExecutedBlock, Genesis, Hash, NetworkId, OpeningBalance, PublicKey,
    SecretKey, Signature, SignatureClaim, Signer, compute_opening_balances_hash, encode,
};

use crate::{recovery::recover_state, stored_history::StoredHistory};

const REPORT_VERSION: u8 = 1;

/// What one signer knew when it stopped signing permanently.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RetirementReport {
    pub network_id: NetworkId,
    pub signer: PublicKey,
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
        certificate.verify(&checkpoint.table)?;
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
        let (store, recovered) = Store::open(directory, &genesis, &key.public_key(), StoreOptions::default())?;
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
        let (state, evidence) = decode_signing_state(self.recovered.signing_state.as_deref())?;
        ensure!(
            self.recovered.is_disk_trusted && state.is_none_or(|state| state.is_trusted),
            "the data directory is new, moved, copied or restored, so it has no signing state that tells all that the \
             key has signed"
        );
        self.store.retire_key()?;
        self.store.commit()?;

        let find_block = |hash| self.recovered.tentative_blocks.iter().find(|executed| executed.block.hash() == hash);
        let carried = self.recovered.tentative_blocks.iter().flat_map(|executed| &executed.block.body().certificates);
        let certificates = carried.chain(&evidence).filter(|found| find_block(found.statement.block).is_some());
        let certificate = certificates.max_by_key(|found| found.statement.height).cloned();
        let certified_block = certificate.as_ref().and_then(|found| find_block(found.statement.block));
        let mut blocks: Vec<_> =
            std::iter::successors(certified_block, |executed| find_block(executed.block.parent())).cloned().collect();
        blocks.reverse();
        Ok(RetirementReport {
            network_id: self.genesis.compute_network_id(),
            signer: self.key.public_key(),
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
        let highest_branch = branches.into_iter().max_by_key(|blocks| blocks.last().map(|last| last.block.height()));
        // A certificate has no effect above the end of its epoch.
        let heights = self.recovered.stored_height + 1..=checkpoint.get_end_height();
        let mut adopted_blocks = highest_branch.unwrap_or_default().to_vec();
        adopted_blocks.retain(|executed| heights.contains(&executed.block.height()));

        let mut ledger = recover_state(&self.config, &self.genesis, &reader, &self.recovered)?.ledger;
        let mut last_header = self.read_final_header()?;
        for ExecutedBlock { block, payload, rejections } in &mut adopted_blocks {
            let executed = (ledger.apply_final(block, payload.clone()))
                .with_context(|| format!("the reported block at height {} does not execute", block.height()))?;
            (*payload, *rejections) = (executed.transactions, Arc::unwrap_or_clone(executed.rejections));
            last_header = block.header().clone();
        }
        let balances = ledger.reader().list_balances();

        let reporters: BTreeSet<_> = reports.iter().map(|report| report.signer).collect();
        let mut founders = checkpoint.table.clone();
        founders.signers.retain(|signer| reporters.contains(&signer.key));
        let weight_share = founders.compute_total_weight() as f64 / checkpoint.table.compute_total_weight() as f64;
        let genesis = build_genesis(&self.genesis, &last_header, founders.signers, weight_share, &balances);
        nilvara_risk::check_genesis(&genesis)?;
        Ok(Successor { genesis, balances, last_header, adopted_blocks, weight_share })
    }
}

/// The name contains the last block's hash, so the network id is new and no old signature is valid under it.
fn build_genesis(
    predecessor: &Genesis,
    last_header: &BlockHeader,
    founders: Vec<Signer>,
    weight_share: f64,
    balances: &[OpeningBalance],
) -> Genesis {
    let mut genesis = Genesis {
        name: predecessor.format_successor_name(&last_header.compute_hash()),
        timestamp_ms: last_header.timestamp_ms,
        founders,
        opening_balances_hash: compute_opening_balances_hash(balances),
        ..predecessor.clone()
    };
    // The founders then reach the target vote rate with unchanged hash rates.
    genesis.parameters.initial_vote_work = (last_header.vote_work as f64 * weight_share).ceil() as u64;
    genesis
}

#[cfg(test)]
mod tests {
    use nilvara_config::{write_genesis, write_key_file};
    use nilvara_fuzz::{Format, fuzz_decoder};
    use nilvara_types::{Phase, Statement};

    use super::*;
    use crate::sync::tests::{Fixture, create_fixture};

    /// Opens an empty node with the key of the fixture's only signer.
    fn open_empty_node(fixture: &Fixture, directory: &std::path::Path) -> StoppedNode {
        let (genesis_file, key_file) = (directory.join("genesis.json"), directory.join("node.key"));
        let key = SecretKey::derive_insecure("sync", 0);
        let balances = [OpeningBalance { account: key.public_key(), asset: 0, amount: 1_000 }];
        write_genesis(&genesis_file, &fixture.genesis, &balances).unwrap();
        write_key_file(&key_file, &key).unwrap();
        let config = NodeConfig { genesis_file, key_file, data_directory: directory.into(), ..NodeConfig::default() };
        StoppedNode::open(config).unwrap()
    }

    fn create_report(fixture: &Fixture, key: &SecretKey, height: u64) -> RetirementReport {
        let Checkpoint { network_id, boundary, .. } = Checkpoint::from_genesis(&fixture.genesis);
        let blocks = fixture.blocks[..height as usize].to_vec();
        let block = blocks.last().unwrap().block.hash();
        let statement = Statement { epoch: 0, boundary, height, block, phase: Phase::Prepare };
        let signatures = vec![(0, key.sign(&statement.compute_signing_hash()))].into();
        let (signer, certificate) = (key.public_key(), Some(Certificate { statement, signatures }));
        RetirementReport { network_id, signer, final_height: 0, final_hash: boundary, certificate, blocks }
    }

    #[test]
    fn the_highest_certificate_applies_up_to_the_end_of_its_epoch() {
        let (fixture, directory) = (create_fixture(), tempfile::tempdir().unwrap());
        let mut node = open_empty_node(&fixture, directory.path());
        for (heights, expected_height) in [([1, 2], 2), ([2, 1], 2), ([1, 4], 3)] {
            let reports = heights.map(|height| create_report(&fixture, &node.key, height));
            assert_eq!(node.derive_successor(&reports).unwrap().adopted_blocks, fixture.blocks[..expected_height]);
        }
        assert!(node.retire_key().unwrap_err().to_string().contains("no signing state"));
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
