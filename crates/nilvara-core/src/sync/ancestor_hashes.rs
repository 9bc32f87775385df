//! Follows headers down from trusted blocks. Unlike a certificate, that cannot be forged with the leaked keys of an old epoch.

use std::{
    collections::BTreeMap,
    task::{Poll, ready},
};

use anyhow::ensure;
use nilvara_types::{BlockHeader, Hash};

use super::{
    SyncSetup,
    downloader::{Downloader, Source},
    protocol::{Item, MAX_PROOF_HEIGHTS},
};

/// By height, the trusted blocks and those of their ancestors that end an epoch or a range of [`MAX_PROOF_HEIGHTS`] in it.
#[derive(Clone, Default)]
pub struct AncestorHashes(pub BTreeMap<u64, Hash>);

impl AncestorHashes {
    /// Yields the hash of the ancestor at `height`, or `None` if no peer serves the headers. A later call resumes.
    pub fn poll_hash(&mut self, setup: &SyncSetup, downloader: &mut Downloader, height: u64) -> Poll<Option<Hash>> {
        let epoch_length = setup.genesis.parameters.epoch_length;
        while let Some((&last_height, &last_hash)) = self.0.range(height..).next()
            && last_height > height
        {
            let first_height = (last_height - (last_height - 1) % epoch_length % MAX_PROOF_HEIGHTS).max(height + 1);
            let get_priority = |Source { status, .. }: &Source| {
                (status.stored_height >= last_height).then_some(status.holds_block(first_height))
            };
            let polled = downloader.poll_item(Item::Headers { first_height, last_height }, get_priority, |bytes, _| {
                let headers = borsh::from_slice::<Vec<BlockHeader>>(bytes)?;
                (first_height..=last_height).try_rfold(last_hash, |hash, height| {
                    let index = (height - first_height) as usize;
                    let has_block = headers.get(index).is_some_and(|header| header.compute_hash() == hash);
                    ensure!(has_block, "the headers lack block {hash} at height {height}");
                    Ok(headers[index].parent)
                })
            });
            let Some(parent) = ready!(polled) else { break };
            self.0.insert(first_height - 1, parent);
        }
        Poll::Ready(self.0.get(&height).copied())
    }
}
