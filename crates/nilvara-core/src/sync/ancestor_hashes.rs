//! Follows headers down from trusted blocks. Unlike a certificate, that cannot be forged with the leaked keys of an old epoch.

use std::{collections::BTreeMap, task::Poll};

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

/// Headers that were fetched before their successor: by last height, the first height's parent and the last hash. `None` if no
/// peer has served them.
#[derive(Default)]
pub struct HeaderPrefetch(BTreeMap<u64, Option<[Hash; 2]>>);

/// 128 headers take about 25 KB, so this many ranges fill 100 Mbit/s at a round trip of 100 ms.
const MAX_PREFETCHED_RANGE_COUNT: usize = 48;

fn compute_range_start(setup: &SyncSetup, min_height: u64, last_height: u64) -> u64 {
    (last_height - (last_height - 1) % setup.genesis.parameters.epoch_length % MAX_PROOF_HEIGHTS).max(min_height)
}

/// Yields the parent of the first header, and the hash of the last, which must be `expected_hash` if that is known.
fn poll_headers(
    downloader: &mut Downloader,
    first_height: u64,
    last_height: u64,
    expected_hash: Option<Hash>,
) -> Poll<Option<[Hash; 2]>> {
    let get_priority = |Source { status, .. }: &Source| {
        (status.stored_height >= last_height).then_some(status.holds_block(first_height))
    };
    downloader.poll_item(Item::Headers { first_height, last_height }, get_priority, |bytes, _| {
        let headers = borsh::from_slice::<Vec<BlockHeader>>(bytes)?;
        let last_hash = expected_hash.or(headers.last().map(BlockHeader::compute_hash)).unwrap_or_default();
        let parent = (first_height..=last_height).try_rfold(last_hash, |hash, height| {
            let index = (height - first_height) as usize;
            let has_block = headers.get(index).is_some_and(|header| header.compute_hash() == hash);
            ensure!(has_block, "the headers lack block {hash} at height {height}");
            Ok(headers[index].parent)
        })?;
        Ok([parent, last_hash])
    })
}

impl HeaderPrefetch {
    fn poll_ranges(&mut self, setup: &SyncSetup, downloader: &mut Downloader, min_height: u64, mut last_height: u64) {
        for _ in 0..MAX_PREFETCHED_RANGE_COUNT {
            if last_height < min_height {
                break;
            }
            let first_height = compute_range_start(setup, min_height, last_height);
            if !self.0.contains_key(&last_height)
                && let Poll::Ready(hashes) = poll_headers(downloader, first_height, last_height, None)
            {
                self.0.insert(last_height, hashes);
            }
            last_height = first_height - 1;
        }
    }
}

impl AncestorHashes {
    /// Yields the hash of the ancestor at `height`, or `None` if no peer serves the headers. A later call resumes.
    pub fn poll_hash(&mut self, setup: &SyncSetup, downloader: &mut Downloader, height: u64) -> Poll<Option<Hash>> {
        self.poll_distant_hash(setup, downloader, None, height)
    }

    /// Like [`Self::poll_hash`]. With `prefetch`, it fetches many ranges at once, and one of another chain again.
    pub fn poll_distant_hash(
        &mut self,
        setup: &SyncSetup,
        downloader: &mut Downloader,
        mut prefetch: Option<&mut HeaderPrefetch>,
        height: u64,
    ) -> Poll<Option<Hash>> {
        while let Some((&last_height, &last_hash)) = self.0.range(height..).next()
            && last_height > height
        {
            let first_height = compute_range_start(setup, height + 1, last_height);
            let prefetched = prefetch.as_mut().and_then(|prefetch| prefetch.0.remove(&last_height)?);
            let hashes = match prefetched.filter(|hashes| hashes[1] == last_hash) {
                Some(hashes) => Poll::Ready(Some(hashes)),
                None => poll_headers(downloader, first_height, last_height, Some(last_hash)),
            };
            match hashes {
                Poll::Ready(Some([parent, _])) => drop(self.0.insert(first_height - 1, parent)),
                Poll::Ready(None) => break,
                Poll::Pending => {
                    if let Some(prefetch) = prefetch {
                        prefetch.poll_ranges(setup, downloader, height + 1, first_height - 1);
                    }
                    return Poll::Pending;
                }
            }
        }
        prefetch.into_iter().for_each(|prefetch| prefetch.0.clear());
        Poll::Ready(self.0.get(&height).copied())
    }
}
