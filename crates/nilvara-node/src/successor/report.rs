//! The signed file in which a retired signer passes the end of its chain to the other survivors.

use anyhow::{Context as _, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{
    BLOCK_VERSION, BlockHeader, Certificate, Checkpoint, Domain, ExecutedBlock, Hash, NetworkId, PublicKey, SecretKey,
    Signature, SignatureClaim, SignerTable, encode,
};

use crate::upgrade::verify_legacy_certificate;

const REPORT_VERSION: u8 = 2;

/// What one signer knew when it stopped signing permanently.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct RetirementReport {
    pub network_id: NetworkId,
    pub signer: PublicKey,
    /// Otherwise the report may lack blocks that the key has signed.
    pub is_disk_trusted: bool,
    /// Of the last block that the node has reported final.
    pub final_height: u64,
    pub final_hash: Hash,
    /// One chain, from the recent stored blocks to the highest certified block.
    pub ranges: Vec<CertifiedRange>,
}

/// Consecutive blocks of one epoch.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedRange {
    pub blocks: Vec<ExecutedBlock>,
    /// From the child of the last block to the block of `certificate`.
    pub later_headers: Vec<BlockHeader>,
    /// Of either phase.
    pub certificate: Certificate,
    /// Present at least if the next range starts an epoch.
    pub next_table: Option<SignerTable>,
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

    pub fn get_certified_height(&self) -> u64 {
        let last = self.ranges.last().and_then(|range| range.blocks.last());
        last.map_or(self.final_height, |executed| executed.block.height())
    }
}

/// The version and height of a range's last block, the height of its certificate, and that block's hash.
pub(super) type Rank = (u8, u64, u64, Hash);

impl CertifiedRange {
    /// Orders verified ranges. An upgrade abandons the blocks of the earlier version above its base. Of two prepared blocks
    /// of one height, only one can have a committed descendant, which then has the higher certificate.
    pub(super) fn find_rank(&self) -> Option<Rank> {
        let block = &self.blocks.last()?.block;
        Some((block.header().version, block.height(), self.certificate.statement.height, block.hash()))
    }

    /// Verifies that the blocks are certified in the epoch of `checkpoint`. Returns the checkpoint of the next range.
    pub(super) fn verify_blocks(&self, checkpoint: Checkpoint) -> Result<Checkpoint> {
        let (statement, epoch) = (self.certificate.statement, checkpoint.epoch);
        let is_of_epoch = (statement.epoch, statement.boundary) == (epoch, checkpoint.boundary);
        ensure!(is_of_epoch, "the certificate at height {} is not of epoch {epoch}", statement.height);
        let last = &self.blocks.last().context("a range has no block")?.block;
        ensure!(last.height() <= checkpoint.get_end_height(), "height {} is above epoch {epoch}", last.height());
        let mut headers = self.blocks.iter().map(|executed| executed.block.header()).chain(&self.later_headers);
        let first_parent =
            headers.try_rfold(statement.block, |hash, header| (header.compute_hash() == hash).then_some(header.parent));
        ensure!(first_parent.is_some(), "the blocks do not lead to the certified block");
        match self.later_headers.last().unwrap_or(last.header()).version {
            ..BLOCK_VERSION => verify_legacy_certificate(&checkpoint, &self.certificate)?,
            _ => self.certificate.verify(&checkpoint.table)?,
        }
        let Some(table) = self.next_table.clone() else { return Ok(checkpoint) };
        let is_committed_table = last.header().next_table_hash == Some(table.compute_hash());
        ensure!(is_committed_table, "the signer table does not match the block at height {}", last.height());
        Ok(Checkpoint { epoch: epoch + 1, boundary: last.hash(), table, ..checkpoint })
    }
}
