//! Fetches an epoch proof that the history holds damaged. Without its signer table, sync cannot verify the next epoch.

use std::{collections::BTreeMap, task::Poll, time::Duration};

use nilvara_types::{Checkpoint, EpochProof, Genesis, Hash};

use super::{
    SyncSetup,
    downloader::{Downloader, Source},
    history::{History, read_checkpoint, read_hash},
    protocol::Item,
    verification::verify_epoch,
};

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

struct Job {
    /// The checkpoint of the damaged epoch.
    checkpoint: Checkpoint,
    /// The hash of the block that closes it in this node's history. If that is unknown, the job continues with the next epoch.
    boundary: Option<Hash>,
    /// The closing boundaries of the epochs that the job has passed in that way.
    unconfirmed_boundaries: Vec<(u64, Hash)>,
}

#[derive(Default)]
pub struct EpochRepair {
    job: Option<Job>,
    /// By epoch, the closing boundaries from which verified proofs lead to one in this node's history.
    confirmed_boundaries: BTreeMap<u64, Hash>,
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
                let checkpoint = (0..=epoch).rev().find_map(|epoch| read_checkpoint(&setup.genesis, history, epoch))?;
                self.create_job(&setup.genesis, history, checkpoint)
            });
        }
        let Job { checkpoint, boundary, .. } = self.job.as_ref()?;
        let get_priority = |source: &Source| (source.status.stored_height >= checkpoint.get_end_height()).then_some(());
        let polled = downloader.poll_item(Item::EpochProof { epoch: checkpoint.epoch }, get_priority, |bytes, _| {
            let (proof, next_checkpoint) = verify_epoch(setup, checkpoint, bytes)?;
            anyhow::ensure!(
                boundary.is_none_or(|hash| hash == next_checkpoint.boundary),
                "the epoch proof names another boundary"
            );
            Ok((proof, next_checkpoint))
        });
        let Poll::Ready(verified) = polled else { return None };
        let Job { checkpoint, boundary, mut unconfirmed_boundaries } = self.job.take()?;
        let (proof, next_checkpoint) = verified?;
        if boundary.is_some() {
            self.confirmed_boundaries.extend(unconfirmed_boundaries);
            // Only a failure waits for `RETRY_INTERVAL`. The request for the next proof leaves at once.
            if history.read_epoch_proof(next_checkpoint.epoch).is_none() {
                self.job = self.create_job(&setup.genesis, history, next_checkpoint);
                self.job.is_some().then(|| self.poll_proof(setup, history, downloader));
            }
            return Some(proof);
        }
        unconfirmed_boundaries.push((checkpoint.epoch, next_checkpoint.boundary));
        self.job = Some(Job { unconfirmed_boundaries, ..self.create_job(&setup.genesis, history, next_checkpoint)? });
        // Requests the next proof, which cannot have arrived yet.
        self.poll_proof(setup, history, downloader)
    }

    fn create_job(&self, genesis: &Genesis, history: &dyn History, checkpoint: Checkpoint) -> Option<Job> {
        let boundary = self.confirmed_boundaries.get(&checkpoint.epoch).copied();
        let boundary = read_boundary(genesis, history, &checkpoint).or(boundary);
        let is_closed = checkpoint.get_end_height() <= history.get_stored_height();
        is_closed.then_some(Job { checkpoint, boundary, unconfirmed_boundaries: Vec::new() })
    }
}

/// Returns the hash of the block that closes the epoch of `checkpoint`, from its header or a certificate of the next epoch.
fn read_boundary(genesis: &Genesis, history: &dyn History, checkpoint: &Checkpoint) -> Option<Hash> {
    read_hash(genesis, history, checkpoint.get_end_height()).or_else(|| {
        let proof = history.read_epoch_proof(checkpoint.epoch + 1).map(|proof| proof.finality);
        let proof = proof.or_else(|| history.read_finality_proof(history.get_stored_height()))?;
        let statement = proof.certificate.statement;
        (statement.epoch == checkpoint.epoch + 1 && proof.recoveries.is_empty()).then_some(statement.boundary)
    })
}
