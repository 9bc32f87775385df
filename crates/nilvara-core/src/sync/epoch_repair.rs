//! Fetches an epoch proof that the history holds damaged. Without its signer table, sync cannot verify the next epoch.

use std::{task::Poll, time::Duration};

use nilvara_types::{Checkpoint, EpochProof, Genesis, Hash};

use super::{
    SyncSetup,
    downloader::{Downloader, Source},
    history::{History, read_checkpoint, read_hash},
    protocol::Item,
    verification::verify_epoch,
};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct EpochRepair {
    /// The checkpoint of the damaged epoch, and the hash of the block that closes it in this node's history.
    job: Option<(Checkpoint, Hash)>,
    retry_time: Duration,
}

impl EpochRepair {
    /// Returns a verified replacement once it has arrived.
    pub fn poll_proof(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &mut Downloader,
    ) -> Option<EpochProof> {
        if self.job.is_none() && downloader.now >= self.retry_time {
            self.retry_time = downloader.now + RETRY_INTERVAL;
            self.job = history.list_damaged_epochs().into_iter().find_map(|epoch| {
                let checkpoint = read_checkpoint(&setup.genesis, history, epoch)?;
                let boundary = read_boundary(&setup.genesis, history, &checkpoint)?;
                Some((checkpoint, boundary))
            });
        }
        let (checkpoint, boundary) = self.job.as_ref()?;
        let get_priority = |source: &Source| (source.status.stored_height >= checkpoint.get_end_height()).then_some(());
        let polled = downloader.poll_item(Item::EpochProof { epoch: checkpoint.epoch }, get_priority, |bytes, _| {
            let (proof, next_checkpoint) = verify_epoch(&*setup.keyring, checkpoint, bytes)?;
            anyhow::ensure!(next_checkpoint.boundary == *boundary, "the epoch proof names another boundary");
            Ok(proof)
        });
        let Poll::Ready(proof) = polled else { return None };
        self.job = None;
        proof
    }
}

/// Returns the hash of the block that closes the epoch of `checkpoint`, from its header or a certificate of the next epoch.
fn read_boundary(genesis: &Genesis, history: &dyn History, checkpoint: &Checkpoint) -> Option<Hash> {
    read_hash(genesis, history, checkpoint.get_end_height()).or_else(|| {
        let proof = history.read_epoch_proof(checkpoint.epoch + 1).map(|proof| proof.finality);
        let statement =
            proof.or_else(|| history.read_finality_proof(history.get_stored_height()))?.certificate.statement;
        (statement.epoch == checkpoint.epoch + 1).then_some(statement.boundary)
    })
}
