//! Proves that a snapshot extends the stored history, so that installing it replaces no committed block.
//!
//! A certificate names only the boundary that opens its epoch. So the headers from the stored block to the snapshot, or to the
//! next boundary if that is lower, must form a chain. The snapshot's epoch proofs cover the rest.

use std::task::{Poll, ready};

use anyhow::ensure;
use nilvara_types::{Checkpoint, Hash};

use super::{
    SyncSetup, VerifiedSnapshot,
    ancestor_hashes::AncestorHashes,
    downloader::{Downloader, Source},
    history::{History, Rival, find_rival, read_checkpoint, read_hash},
    protocol::{Item, MAX_PROOF_HEIGHTS},
    verification::verify_proof,
};

pub enum Ancestry {
    Proven,
    /// No peer serves the headers, or they lead to another block than the snapshot requires.
    Unproven,
    Conflict(Rival),
}

pub struct AncestryCheck {
    pub snapshot: Box<VerifiedSnapshot>,
    /// Of the epoch that follows the stored block.
    checkpoint: Checkpoint,
    /// The highest block that is proven to descend from the stored block.
    descendant: (u64, Hash),
    /// The lowest block that is proven to be the snapshot's block or an ancestor of it.
    ancestor: (u64, Hash),
    /// Present once no peer has served a proof, whose length is limited. Headers then lead down from `ancestor`.
    ancestor_hashes: Option<AncestorHashes>,
}

impl AncestryCheck {
    /// Returns `None` if `history` has reached the snapshot's height, or is unreadable.
    pub fn new(setup: &SyncSetup, history: &dyn History, mut snapshot: Box<VerifiedSnapshot>) -> Option<Self> {
        let (genesis, stored_height) = (&setup.genesis, history.get_stored_height());
        let checkpoint = read_checkpoint(genesis, history, stored_height / genesis.parameters.epoch_length)?;
        let descendant = (stored_height, read_hash(genesis, history, stored_height)?);
        let proof = match snapshot.metadata.block.height() {
            height if height <= stored_height => return None,
            height if height <= checkpoint.get_end_height() => &snapshot.proof,
            _ => {
                let mut proofs = snapshot.epoch_proofs.iter().map(|proof| &proof.finality);
                proofs.find(|proof| proof.certificate.statement.epoch == checkpoint.epoch)?
            }
        };
        let ancestor = match stored_height % checkpoint.epoch_length {
            0 if proof.starts_at_boundary(checkpoint.boundary) => descendant,
            _ => (proof.headers[0].height, proof.headers[0].compute_hash()),
        };
        snapshot.ancestor_hashes.push(descendant.1);
        Some(Self { snapshot, checkpoint, descendant, ancestor, ancestor_hashes: None })
    }

    pub fn poll_ancestry(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &mut Downloader,
    ) -> Poll<Ancestry> {
        let end_height = self.ancestor.0;
        while self.descendant.0 < end_height {
            if let Some(hashes) = &mut self.ancestor_hashes {
                let is_proven =
                    ready!(hashes.poll_hash(setup, downloader, self.descendant.0)) == Some(self.descendant.1);
                return Poll::Ready(if is_proven { Ancestry::Proven } else { Ancestry::Unproven });
            }
            let first_height = self.descendant.0 + 1;
            let last_height = end_height.min(self.descendant.0 + MAX_PROOF_HEIGHTS);
            let get_priority = |source: &Source| (source.status.stored_height >= last_height).then_some(());
            let polled = downloader.poll_item(Item::Proof { first_height, last_height }, get_priority, |bytes, _| {
                let proof = verify_proof(setup, &self.checkpoint, first_height, bytes)?;
                let height = proof.certificate.statement.height;
                ensure!(height >= last_height, "the proof ends at height {height}, expected {last_height}");
                Ok(proof)
            });
            let Some(proof) = ready!(polled) else {
                self.ancestor_hashes = Some(AncestorHashes([self.ancestor].into()));
                continue;
            };
            if proof.headers[0].parent != self.descendant.1 {
                let conflict = find_rival(&setup.genesis, history, &proof, 1);
                return Poll::Ready(conflict.map_or(Ancestry::Unproven, Ancestry::Conflict));
            }
            for header in proof.headers.iter().take_while(|header| header.height <= end_height) {
                self.descendant = (header.height, header.compute_hash());
                self.snapshot.ancestor_hashes.push(self.descendant.1);
            }
        }
        Poll::Ready(if self.descendant == self.ancestor { Ancestry::Proven } else { Ancestry::Unproven })
    }
}
