//! Replaces a network that has permanently lost a third of its signer weight. See `journal/successor-network.md`.
//!
//! A lost node may have reported blocks final that no survivor has. But any set with a third of the weight contains a
//! signer of each commit certificate, and that signer has stored a certified block at or above it. The highest
//! certified block among the survivors therefore extends every final block, and the successor starts from it.

mod founders;
mod old_history;
mod report;
mod restart;
mod retirement;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use founders::Reporters;
use nilvara_config::{NetworkConfig, NodeConfig, read_genesis, read_key_file};
use nilvara_network::is_valid_address;
use nilvara_risk::{GenesisError, MAX_WINDOW_EPOCHS, check_parameters};
use nilvara_storage::{Recovered, Store};
use nilvara_types::{
    BlockHeader, Checkpoint, ExecutedBlock, Genesis, OpeningBalance, PublicKey, SecretKey, Signer, SignerTable, Work,
    compute_opening_balances_hash,
};
use report::Rank;
pub use report::{CertifiedRange, RetirementReport};
pub use restart::{RestartRequest, wait_for_restart};

use crate::{
    boundary_table::compute_next_table, key_state::list_key_state_directories, runtime::build_store_options,
    state_loading::recover_state, stored_history::read_stored_checkpoint, upgrade::open_store,
};

/// The stored blocks that a report carries, for survivors that are behind.
const RECENT_HEIGHT_COUNT: u64 = 128;

pub struct Successor {
    pub genesis: Genesis,
    pub balances: Vec<OpeningBalance>,
    /// The block of the old network whose state the successor starts from.
    pub last_header: BlockHeader,
    /// The last blocks up to `last_header`, which some survivor never reports as final.
    pub adopted_blocks: Vec<ExecutedBlock>,
    /// The founders' share of the old network's signer weight.
    pub weight_share: f64,
    /// The reporters that have no weight, and so are no founders.
    pub weightless_reporters: Vec<PublicKey>,
    /// Why a block that some node has reported final may be missing.
    pub finality_risks: Vec<String>,
    /// The name of a successor of the same network on which the key has already run.
    pub started_successor_name: Option<String>,
}

impl Successor {
    /// Checks that the reports are those of `existing`. Its network id differs if another release has created it.
    fn check_same_reports(&self, existing: &Genesis) -> Result<()> {
        let (name, expected) = (&self.genesis.name, &existing.name);
        ensure!(name == expected, "the reports lead to the network {name:?}, expected {expected:?}");
        for Signer { key, .. } in &existing.founders {
            let has_report = self.genesis.founders.iter().any(|founder| founder.key == *key);
            ensure!(has_report, "the report of the founder {key} is missing, so outcomes.csv could lack rows");
        }
        Ok(())
    }
}

/// The verified blocks of a report that extend this node's stored block.
#[derive(Default)]
struct Branch<'a> {
    rank: Option<Rank>,
    blocks: Vec<&'a ExecutedBlock>,
}

/// The files of a node that is not running. Holds the lock of its data directory.
pub struct StoppedNode {
    pub config: NodeConfig,
    pub key: SecretKey,
    pub previous_key: Option<SecretKey>,
    pub genesis: Arc<Genesis>,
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
        let options = build_store_options(&config, previous_key.as_ref());
        let (store, recovered) = open_store(&config, &genesis, &key.public_key(), options)?;
        Ok(Self { config, key, previous_key, genesis, store, recovered })
    }

    fn read_header(&self, height: u64) -> Result<Option<BlockHeader>> {
        Ok(match height {
            0 => Some(self.genesis.build_block().header().clone()),
            _ => {
                let lookup = self.store.create_reader().read_header(height);
                lookup.with_context(|| format_repair_advice(height))?.into_option()
            }
        })
    }

    fn read_checkpoint(&self, epoch: u64) -> Result<Checkpoint> {
        read_stored_checkpoint(&self.genesis, &self.store.create_reader(), epoch)
    }

    /// Returns the stored blocks above `height`, as far down as the store holds them without a gap.
    fn read_blocks_above(&self, height: u64) -> Result<Vec<ExecutedBlock>> {
        let (reader, mut blocks) = (self.store.create_reader(), Vec::new());
        for height in (height + 1..=self.recovered.stored_height).rev() {
            let lookup = reader.read_executed_block(height).with_context(|| format_repair_advice(height))?;
            let Some((executed, _)) = lookup.into_option() else { break };
            blocks.push(executed);
        }
        blocks.reverse();
        Ok(blocks)
    }

    fn verify_report<'a>(&self, report: &'a RetirementReport, stored: &BlockHeader) -> Result<Branch<'a>> {
        ensure!(report.network_id == self.genesis.compute_network_id(), "it is of network {}", report.network_id);
        let height = report.final_height;
        let is_same_block = self.read_header(height)?.is_none_or(|header| header.compute_hash() == report.final_hash);
        ensure!(is_same_block, "its final block at height {height} conflicts with this node's");

        let is_new = |executed: &&ExecutedBlock| {
            executed.block.height() > stored.height && executed.block.header().version >= stored.version
        };
        let mut checkpoint = self.read_checkpoint(stored.height / self.genesis.parameters.epoch_length)?;
        let (mut rank, mut blocks, mut parent) = (None, Vec::new(), stored.compute_hash());
        for range in &report.ranges {
            let Some(first) = range.blocks.iter().find(is_new).map(|executed| &executed.block) else { continue };
            let (height, own_height) = (first.height() - 1, stored.height);
            ensure!(
                !blocks.is_empty() || height == own_height,
                "its blocks start above height {height}, and this node has stored up to {own_height}; start both nodes \
                 with their old configurations, and stop them once this node's tip_height has reached {}",
                report.final_height
            );
            ensure!(first.parent() == parent, "its block at height {height} conflicts with this node's");
            checkpoint = range.verify_blocks(checkpoint)?;
            blocks.extend(range.blocks.iter().filter(is_new).inspect(|executed| parent = executed.block.hash()));
            rank = range.find_rank();
        }
        Ok(Branch { rank, blocks })
    }

    /// Returns the blocks from the child of `stored` to the highest certified block of `reports`.
    fn select_branch(&self, reports: &[RetirementReport], stored: &BlockHeader) -> Result<Vec<ExecutedBlock>> {
        let mut highest = Branch::default();
        for report in reports {
            let branch =
                self.verify_report(report, stored).with_context(|| format!("the report of {}", report.signer))?;
            highest = std::cmp::max_by_key(branch, highest, |branch| branch.rank);
        }
        for RetirementReport { signer, final_height, final_hash, .. } in reports {
            ensure!(
                *final_height <= stored.height
                    || highest.blocks.iter().any(|executed| executed.block.hash() == *final_hash),
                "the report of {signer} has a final block at height {final_height} that the highest certified chain lacks"
            );
        }
        Ok(highest.blocks.into_iter().cloned().collect())
    }

    /// Returns the same successor on every node, for the same `reports` in any order.
    pub fn derive_successor(&self, reports: &[RetirementReport]) -> Result<Successor> {
        self.derive_successor_with_heights(reports, None)
    }

    /// Derives the successor `existing` again. A repeated `retire` can report a higher final height, so the adopted blocks
    /// include those that an earlier `create` has recorded.
    pub fn derive_existing_successor(&self, reports: &[RetirementReport], existing: &Genesis) -> Result<Successor> {
        let successor = self.derive_successor_with_heights(reports, self.store.read_adopted_heights()?.next())?;
        successor.check_same_reports(existing)?;
        Ok(successor)
    }

    /// Fails if the key has run on the network of `successor`, on which a new data directory would be untrusted.
    pub fn check_new_network(&self, successor: &Successor) -> Result<()> {
        ensure!(
            !self.store.has_run_on_successor(&successor.genesis)?,
            "these reports lead to the network {}, on which this key has already run, so it cannot start again from its \
             genesis; continue it with its node.toml, or create another network from another set of founders",
            successor.genesis.compute_network_id()
        );
        Ok(())
    }

    fn derive_successor_with_heights(
        &self,
        reports: &[RetirementReport],
        first_adopted_height: Option<u64>,
    ) -> Result<Successor> {
        let mut last_header =
            self.read_header(self.recovered.stored_height)?.context("the store lacks its last block")?;
        let branch = self.select_branch(reports, &last_header)?;
        let final_heights = reports.iter().map(|report| report.final_height);
        let (min_height, max_height) = (final_heights.clone().min().unwrap_or(0), final_heights.max().unwrap_or(0));
        let min_height = first_adopted_height.map_or(min_height, |height| min_height.min(height.saturating_sub(1)));
        let listed_height = min_height.max(max_height.saturating_sub(RECENT_HEIGHT_COUNT));
        let mut adopted_blocks = self.read_blocks_above(listed_height)?;
        ensure!(
            last_header.height - adopted_blocks.len() as u64 <= max_height,
            "this node lacks blocks above the highest final height {max_height}; start it until it has fetched them"
        );
        let mut ledger =
            recover_state(&self.config, &self.genesis, &self.store.create_reader(), &self.recovered)?.ledger;
        for ExecutedBlock { block, payload, .. } in branch {
            let executed = (ledger.apply_final(&block, payload))
                .with_context(|| format!("the reported block at height {} does not execute", block.height()))?;
            last_header = block.header().clone();
            let (payload, rejections) = (executed.transactions, Arc::unwrap_or_clone(executed.rejections));
            adopted_blocks.push(ExecutedBlock { block, payload, rejections });
        }
        let balances = ledger.reader().list_balances();
        let boundaries = self.list_window_boundaries(last_header.height, &adopted_blocks)?;
        let tables = self.list_last_tables(last_header.height, &adopted_blocks, reports)?;
        let mut finality_risks = self.list_finality_risks(reports, &tables)?;
        if let Some(height) = self.store.get_retirement_height().filter(|height| *height > last_header.height) {
            finality_risks.push(format!(
                "this key's node has reported height {height} final with another data_directory, but the reports end at \
                 height {}; add reports, or use that directory",
                last_header.height
            ));
        }
        let reporters = Reporters::new(reports.iter())?;
        let (weight_share, founders) = (reporters.compute_share(&tables[0]), reporters.list_founders(&tables[0]));
        ensure!(!founders.is_empty(), "no reporter has signer weight");
        // The founders then reach the target vote rate with unchanged hash rates.
        let vote_work = (self.compute_median_work(&boundaries) as f64 * weight_share).ceil() as Work;
        let genesis = build_genesis(&self.genesis, &last_header, founders, vote_work, &balances);
        nilvara_risk::check_genesis(&genesis)?;
        let weightless_reporters = (reports.iter().map(|report| report.signer))
            .filter(|key| genesis.founders.iter().all(|founder| founder.key != *key))
            .collect();
        Ok(Successor {
            genesis,
            balances,
            last_header,
            adopted_blocks,
            weight_share,
            weightless_reporters,
            finality_risks,
            started_successor_name: self.store.find_successor_name(&self.genesis)?,
        })
    }

    fn list_finality_risks(&self, reports: &[RetirementReport], tables: &[SignerTable]) -> Result<Vec<String>> {
        let mut risks = Vec::new();
        if self.recovered.conflict.is_some() || reports.iter().any(|report| report.is_halted) {
            risks.push("a survivor has halted on conflicting certificates, and only one history can continue".into());
        }
        let reporters = Reporters::new(reports.iter())?;
        let trusted_reporters = Reporters::new(reports.iter().filter(|report| report.is_disk_trusted))?;
        let epoch_names = ["", " of the epoch that the last block ends"];
        if let Some((table, epoch_name)) =
            tables.iter().zip(epoch_names).find(|entry| !trusted_reporters.has_third(entry.0))
        {
            risks.push(format!(
                "the reports have {:.1}% of the signer weight{epoch_name}, and those from trusted disks {:.1}%, expected \
                 at least a third; add reports",
                reporters.compute_share(table) * 100.0,
                trusted_reporters.compute_share(table) * 100.0
            ));
        }
        Ok(risks)
    }

    /// Returns this node's configuration for a successor, with paths relative to the successor's directory.
    pub fn build_successor_config(&self, reports: &[RetirementReport]) -> Result<NodeConfig> {
        let mut config = NodeConfig {
            genesis_file: "genesis.json".into(),
            key_file: self.config.key_file.canonicalize()?,
            previous_key_file: None,
            key_state_directory: list_key_state_directories(&self.config)?.into_iter().next(),
            data_directory: "data".into(),
            ..self.config.clone()
        };
        config.consensus.checkpoint = None;
        let NetworkConfig { advertised_address, bootstrap_addresses, .. } = &mut config.network;
        for address in reports.iter().flat_map(|report| &report.advertised_address) {
            if is_valid_address(address)
                && advertised_address.as_ref() != Some(address)
                && !bootstrap_addresses.contains(address)
            {
                bootstrap_addresses.push(address.clone());
            }
        }
        Ok(config)
    }

    /// Returns the headers of the last `window_epochs` boundaries up to `last_height`, newest first.
    fn list_window_boundaries(&self, last_height: u64, adopted_blocks: &[ExecutedBlock]) -> Result<Vec<BlockHeader>> {
        let (parameters, reader) = (&self.genesis.parameters, self.store.create_reader());
        let read_boundary = |epoch: u64| {
            let mut headers = adopted_blocks.iter().map(|executed| executed.block.header());
            if let Some(header) = headers.find(|header| header.height == (epoch + 1) * parameters.epoch_length) {
                return Ok(header.clone());
            }
            let proof = reader.read_epoch_proof(epoch)?;
            Ok(proof.with_context(|| format!("the store lacks the proof of epoch {epoch}"))?.finality.headers.remove(0))
        };
        (0..last_height / parameters.epoch_length)
            .rev()
            .take(parameters.window_epochs as usize)
            .map(read_boundary)
            .collect()
    }

    /// Returns the tables that may have committed a block above `last_height`: that of its children, and then its own if it
    /// is a boundary. Lost nodes may have entered the next epoch although no reporter has.
    fn list_last_tables(
        &self,
        last_height: u64,
        adopted_blocks: &[ExecutedBlock],
        reports: &[RetirementReport],
    ) -> Result<Vec<SignerTable>> {
        let (epoch_length, stored_height) = (self.genesis.parameters.epoch_length, self.recovered.stored_height);
        let find_table = |epoch: u64| {
            let heights = stored_height + 1..=epoch * epoch_length;
            let branch =
                Vec::from_iter(adopted_blocks.iter().filter(|executed| heights.contains(&executed.block.height())));
            let Some(boundary) = branch.last() else { return Ok(self.read_checkpoint(epoch)?.table) };
            let mut tables = reports.iter().flat_map(|report| &report.ranges).flat_map(|range| &range.next_table);
            match tables.find(|table| boundary.block.header().next_table_hash == Some(table.compute_hash())) {
                Some(table) => Ok(table.clone()),
                None => compute_next_table(&self.genesis, &self.store.create_reader(), &branch)?
                    .with_context(|| format!("the block at height {} names no signer table", heights.end())),
            }
        };
        (last_height.saturating_sub(1) / epoch_length..=last_height / epoch_length).rev().map(find_table).collect()
    }

    /// Returns the median `vote_work` at the starts of the signer window's epochs. That of the last block may reflect a
    /// strong miner that has left.
    fn compute_median_work(&self, boundaries: &[BlockHeader]) -> Work {
        let parameters = &self.genesis.parameters;
        let mut works = Vec::from_iter(boundaries.iter().map(|header| header.vote_work));
        works.resize(parameters.window_epochs as usize, parameters.initial_vote_work);
        works.sort_unstable();
        works[(works.len() - 1) / 2]
    }
}

fn format_repair_advice(height: u64) -> String {
    format!(
        "cannot read the block at height {height}; restore its file, or run this node and a peer with their old \
         configurations until this node serves /v1/blocks/{height}/raw, and repeat this command"
    )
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
