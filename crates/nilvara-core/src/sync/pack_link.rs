//! Proves the hash of an archived block below blocks that no source has, from the headers that peers keep of pruned blocks.

use std::{task::Poll, time::Duration};

use super::{SyncSetup, ancestor_hashes::AncestorHashes, downloader::Downloader, history::History};

const RETRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct PackLink {
    /// The requested height, and the blocks that lead there.
    job: Option<(u64, AncestorHashes)>,
    retry_time: Duration,
}

impl PackLink {
    pub fn poll_hash(&mut self, setup: &SyncSetup, history: &dyn History, downloader: &mut Downloader) {
        if self.job.is_none() && downloader.now >= self.retry_time {
            let request = history.find_unlinked_pack();
            self.job = request.map(|(height, descendant)| (height, AncestorHashes([descendant].into())));
        }
        let Some((height, hashes)) = &mut self.job else { return };
        let Poll::Ready(hash) = hashes.poll_hash(setup, downloader, *height) else { return };
        match hash {
            Some(hash) => history.link_pack(*height, hash),
            None => self.retry_time = downloader.now + RETRY_INTERVAL,
        }
        self.job = None;
    }
}
