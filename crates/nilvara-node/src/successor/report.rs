//! The signed file in which a retired signer passes the end of its chain to the other survivors.

use anyhow::{Context as _, Result, bail, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_types::{
    BlockHeader, Certificate, Checkpoint, Domain, ExecutedBlock, Hash, MIN_ENGINE_BLOCK_VERSION, NetworkId, PublicKey,
    SecretKey, Signature, SignatureClaim, SignerTable, encode,
};

use crate::upgrade::verify_legacy_certificate;

const REPORT_VERSION: u8 = 3;
/// Has only the fields up to `ranges`, and one signature.
const PREVIOUS_REPORT_VERSION: u8 = 2;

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
    /// The key that `signer` replaces. It signs the report too, and its weight goes to `signer`.
    pub previous_signer: Option<PublicKey>,
    /// Whether the node holds two conflicting certificates.
    pub is_halted: bool,
    pub advertised_address: Option<String>,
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
    /// `keys` are those of `signer` and then of `previous_signer`.
    pub fn encode_signed<'a>(&self, keys: impl IntoIterator<Item = &'a SecretKey>) -> Vec<u8> {
        let message = Hash::compute(Domain::RetirementReport, self);
        encode(&(REPORT_VERSION, self, Vec::from_iter(keys.into_iter().map(|key| key.sign(&message)))))
    }

    pub fn decode_signed(bytes: &[u8]) -> Result<Self> {
        let (report, message, signatures) = match bytes {
            [REPORT_VERSION, content @ ..] => borsh::from_slice(content).map(|(report, signatures)| {
                let message = Hash::compute(Domain::RetirementReport, &report);
                (report, message, signatures)
            }),
            [PREVIOUS_REPORT_VERSION, content @ ..] => Self::decode_previous_version(content),
            _ => bail!("not a retirement report of version {PREVIOUS_REPORT_VERSION} or {REPORT_VERSION}"),
        }
        .context("the report is corrupt")?;
        let mut claims =
            report.list_keys().zip(&signatures).map(|(key, &signature)| SignatureClaim { key, message, signature });
        let is_valid = report.list_keys().count() == signatures.len() && claims.all(|claim| claim.is_valid());
        ensure!(is_valid, "the signature is invalid");
        Ok(report)
    }

    fn decode_previous_version(content: &[u8]) -> std::io::Result<(Self, Hash, Vec<Signature>)> {
        let (fields, signature) = borsh::from_slice(content)?;
        let message = Hash::compute(Domain::RetirementReport, &fields);
        let (network_id, signer, is_disk_trusted, final_height, final_hash, ranges) = fields;
        let report = Self {
            network_id,
            signer,
            is_disk_trusted,
            final_height,
            final_hash,
            ranges,
            previous_signer: None,
            is_halted: false,
            advertised_address: None,
        };
        Ok((report, message, vec![signature]))
    }

    pub fn list_keys(&self) -> impl Iterator<Item = PublicKey> + use<> {
        [self.signer].into_iter().chain(self.previous_signer)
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
            ..MIN_ENGINE_BLOCK_VERSION => verify_legacy_certificate(&checkpoint, &self.certificate)?,
            _ => self.certificate.verify(&checkpoint.table)?,
        }
        let Some(table) = self.next_table.clone() else { return Ok(checkpoint) };
        let is_committed_table = last.header().next_table_hash == Some(table.compute_hash());
        ensure!(is_committed_table, "the signer table does not match the block at height {}", last.height());
        Ok(Checkpoint { epoch: epoch + 1, boundary: last.hash(), table, ..checkpoint })
    }
}
