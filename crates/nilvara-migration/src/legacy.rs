//! Decodes the signing state and verifies the certificates of block version 2.

use anyhow::{Context as _, Result, bail, ensure};
use borsh::BorshDeserialize;
use nilvara_storage::Recovered;
use nilvara_types::{Certificate, CertificateError, Checkpoint, Domain, Hash, verify_batch};

const RECORD_VERSION: u8 = 1;

/// What a key signed before the upgrade.
#[derive(Clone, Debug, Default, BorshDeserialize)]
pub struct LegacyRecord {
    _anchor_height: u64,
    /// The epoch that `commit_height` belongs to.
    epoch: u64,
    _prepared_block: (u64, Hash),
    _fork_height: u64,
    commit_height: u64,
    /// The highest certificate that a signature relied on.
    pub certificate: Option<Certificate>,
}

impl LegacyRecord {
    pub fn from_recovered(recovered: &Recovered) -> Result<Option<Self>> {
        Ok(match recovered.legacy_signing_state.as_deref() {
            None => None,
            Some([]) => Some(Self::default()),
            Some([RECORD_VERSION, content @ ..]) => {
                Some(borsh::from_slice(content).context("the signing state of storage format 1 is corrupt")?)
            }
            Some([version, ..]) => {
                bail!("the signing state of storage format 1 has version {version}, expected {RECORD_VERSION}")
            }
        })
    }

    /// Returns the height of the key's highest commit in `epoch`, or `None` if it has signed in a later one.
    pub fn find_commit_height(&self, epoch: u64) -> Option<u64> {
        (self.epoch <= epoch).then_some(if self.epoch == epoch { self.commit_height } else { 0 })
    }

    pub fn is_retired(&self) -> bool {
        self.epoch == u64::MAX
    }
}

/// Block version 2 signed both phases under [`Domain::Statement`].
pub fn verify_legacy_certificate(checkpoint: &Checkpoint, certificate: &Certificate) -> Result<()> {
    let statement = &certificate.statement;
    let is_of_epoch = (statement.epoch, statement.boundary) == (checkpoint.epoch, checkpoint.boundary);
    ensure!(is_of_epoch, "the certificate is not of epoch {}", checkpoint.epoch);
    let (mut claims, message) =
        (certificate.list_claims(&checkpoint.table)?, Hash::compute(Domain::Statement, statement));
    claims.iter_mut().for_each(|claim| claim.message = message);
    ensure!(verify_batch(&claims), CertificateError::InvalidSignature);
    Ok(())
}
