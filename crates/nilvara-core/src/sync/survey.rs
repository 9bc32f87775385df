//! Queries the peers' statuses in turn, and classifies each peer as level, ahead or on another history.

use std::{collections::BTreeMap, task::Poll, time::Duration};

use nilvara_types::PeerId;

use super::{
    SyncSetup,
    downloader::Downloader,
    fork::{ForkSearch, poll_status},
    history::{History, Rival, read_hash},
    protocol::PeerStatus,
};

/// The engine fetches blocks up to 32 heights behind a peer's tip, which is several heights above its stored height.
pub const MAX_ENGINE_LAG: u64 = 24;
/// How long the engine may stay below a peer's stored height without a commit. While it advances, sync would only download
/// the same transactions a second time.
pub const ENGINE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a recovery waits for blocks that a peer claims or a client proves, while the node makes no progress.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
enum Query {
    #[default]
    None,
    Status {
        height: u64,
    },
    Fork(ForkSearch),
}

#[derive(Default)]
struct SurveyedPeer {
    query: Query,
    query_time: Duration,
    /// A claimed height that the node lacks, and the time of the claim.
    claim: Option<(u64, Duration)>,
}

#[derive(Default)]
pub struct Survey {
    peers: BTreeMap<PeerId, SurveyedPeer>,
    own_height: u64,
    /// When `own_height` last rose.
    progress_time: Duration,
}

impl Survey {
    /// Queries the peer whose status is oldest.
    pub fn start_query(&mut self, now: Duration, stored_height: u64) {
        let idle_peers = self.peers.values_mut().filter(|peer| matches!(peer.query, Query::None));
        if let Some(peer) = idle_peers.min_by_key(|peer| peer.query_time) {
            (peer.query, peer.query_time) = (Query::Status { height: stored_height }, now);
        }
    }

    /// Queries each new peer, and advances the open queries. Returns the peers that have proven another history,
    /// each with a height at which that differs.
    pub fn poll_queries(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &mut Downloader,
    ) -> Vec<(PeerId, u64, Rival)> {
        self.peers.retain(|peer, _| downloader.sources.contains_key(peer));
        for &peer in downloader.sources.keys() {
            self.peers.entry(peer).or_insert_with(|| SurveyedPeer {
                query: Query::Status { height: history.get_stored_height() },
                query_time: downloader.now,
                claim: None,
            });
        }
        let mut conflicts = Vec::new();
        for (&id, peer) in &mut self.peers {
            if let Query::Status { height } = peer.query
                && let Poll::Ready(status) = poll_status(downloader, id, height)
            {
                peer.query = Query::None;
                let Some(mut status) = status else { continue };
                let height = height.min(status.stored_height);
                let hashes = status.hash.zip(read_hash(&setup.genesis, history, height));
                if hashes.is_some_and(|(hash, own_hash)| hash != own_hash) {
                    (peer.query, status) = (Query::Fork(ForkSearch::new(height)), PeerStatus::default());
                }
                // A missing hash is no agreement, and both sides hold that of the last boundary.
                let boundary_height = height - height % setup.genesis.parameters.epoch_length;
                if hashes.is_none() && (1..height).contains(&boundary_height) {
                    peer.query = Query::Status { height: boundary_height };
                }
                downloader.sources.entry(id).and_modify(|source| source.status = status);
            }
            if let Query::Fork(search) = &mut peer.query
                && let Poll::Ready(conflict) = search.poll_conflict(setup, history, downloader, id)
            {
                conflicts.extend(conflict.map(|rival| (id, search.differing_height, rival)));
                peer.query = Query::None;
            }
        }
        conflicts
    }

    /// Returns whether a lag that began at `time` may still end, because less than [`CLAIM_TIMEOUT`] has passed without progress.
    pub fn is_recent(&self, now: Duration, time: Duration) -> bool {
        now < time.max(self.progress_time) + CLAIM_TIMEOUT
    }

    /// Returns the unrefuted heights above the node's own that peers claim, and whether each claim is recent.
    pub fn list_claims(&self, downloader: &Downloader) -> impl Iterator<Item = (u64, bool)> {
        self.peers.iter().filter_map(|(id, peer)| {
            let source = downloader.sources.get(id).filter(|source| !source.is_refuted)?;
            Some((source.status.stored_height, self.is_recent(downloader.now, peer.claim?.1)))
        })
    }

    /// Sets `Source::is_ahead`, which then lasts until `own_height` has reached the claim that caused it.
    pub fn compare_heights(&mut self, downloader: &mut Downloader, own_height: u64) {
        let now = downloader.now;
        if own_height > self.own_height {
            (self.own_height, self.progress_time) = (own_height, now);
            downloader.sources.values_mut().for_each(|source| source.is_refuted = false);
        }
        for (peer, source) in self.peers.values_mut().zip(downloader.sources.values_mut()) {
            let lag = source.status.stored_height.saturating_sub(own_height);
            if peer.claim.is_none_or(|(height, _)| height <= own_height || lag == 0) {
                (peer.claim, source.is_ahead) = ((lag > 0).then_some((source.status.stored_height, now)), false);
            }
            source.is_ahead |= lag > MAX_ENGINE_LAG
                || peer.claim.is_some_and(|(_, time)| now >= time.max(self.progress_time) + ENGINE_TIMEOUT);
        }
    }
}
