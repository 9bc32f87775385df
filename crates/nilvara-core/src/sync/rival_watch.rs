//! Follows the headers of the peers with a superseded history, and tests one of them at a time for [fresh work](super::fresh_work).
//!
//! The headers must lead from the fork. Old keys can certify anything, also the blocks of an unrelated network with its own miners.

use std::{
    collections::BTreeMap,
    task::{Poll, ready},
    time::Duration,
};

use anyhow::ensure;
use nilvara_consensus::RivalVerdict;
use nilvara_types::{BlockHeader, Hash, PeerId};

use super::{
    SyncSetup,
    downloader::Downloader,
    fork::poll_status,
    fresh_work::{FreshWorkTest, compute_stall_timeout},
    history::{History, Rival, read_hash},
    protocol::{Item, MAX_PROOF_HEIGHTS},
};

/// The intervals between two status queries, while the peer's history grows and while it does not.
const ACTIVE_QUERY_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_QUERY_INTERVAL: Duration = Duration::from_secs(3);
/// The pause between two tests. It limits their cost, and the number of chances for a false result.
const TEST_INTERVAL: Duration = Duration::from_secs(5);

/// A peer's history, as far as its headers lead from a block of this node.
struct RivalChain {
    rival: Rival,
    /// A height, and this node's block there, which the peer's must not be.
    excluded_block: (u64, Hash),
    last_block: (u64, Hash),
    /// The stored height in the peer's last status.
    claimed_height: u64,
    query_time: Duration,
    /// The peer's stored block, and when it arrived.
    newest_header: Option<(BlockHeader, Duration)>,
    test_time: Duration,
}

impl RivalChain {
    fn is_growing(&self, setup: &SyncSetup, now: Duration) -> bool {
        let timeout = compute_stall_timeout(&setup.genesis.parameters);
        self.newest_header.as_ref().is_some_and(|(_, time)| now < *time + timeout)
    }

    /// Is ready after each response, and pending once it waits.
    fn poll_headers(&mut self, setup: &SyncSetup, downloader: &mut Downloader, peer: PeerId) -> Poll<()> {
        let (now, (height, hash)) = (downloader.now, self.last_block);
        if now < self.query_time {
            return Poll::Pending;
        }
        if self.claimed_height <= height {
            // The survey queries other heights, so the two do not share a request.
            self.claimed_height = ready!(poll_status(downloader, peer, 0)).map_or(0, |status| status.stored_height);
        } else {
            let last_height = self.claimed_height.min(height + MAX_PROOF_HEIGHTS);
            let item = Item::Headers { first_height: height + 1, last_height };
            let polled = downloader.poll_peer_item(peer, item, |bytes| {
                let (mut headers, mut block) = (borsh::from_slice::<Vec<BlockHeader>>(bytes)?, (height, hash));
                for header in &headers {
                    ensure!((header.height, header.parent) == (block.0 + 1, block.1), "the headers form no chain");
                    block = (header.height, header.compute_hash());
                    ensure!(block != self.excluded_block, "the headers contradict the peer's proof");
                }
                ensure!(block.0 == last_height, "the headers end at height {}, expected {last_height}", block.0);
                Ok(headers.pop())
            });
            let Some(header) = ready!(polled).flatten() else {
                (self.claimed_height, self.query_time) = (0, now + IDLE_QUERY_INTERVAL);
                return Poll::Pending;
            };
            self.last_block = (last_height, header.compute_hash());
            if last_height == self.claimed_height && last_height >= self.excluded_block.0 {
                self.newest_header = Some((header, now));
            }
        }
        if self.claimed_height <= self.last_block.0 {
            self.query_time =
                now + if self.is_growing(setup, now) { ACTIVE_QUERY_INTERVAL } else { IDLE_QUERY_INTERVAL };
        }
        Poll::Ready(())
    }
}

#[derive(Default)]
pub struct RivalWatch {
    /// The chain is present if that history is superseded.
    peers: BTreeMap<PeerId, Option<RivalChain>>,
    test: Option<(PeerId, FreshWorkTest)>,
    next_test_time: Duration,
    test_count: u64,
}

impl RivalWatch {
    pub fn count_peers(&self) -> usize {
        self.peers.len()
    }

    pub fn is_mining(&self) -> bool {
        self.test.as_ref().is_some_and(|(_, test)| test.is_mining())
    }

    /// Records that `peer` has proven `rival`, whose block at `differing_height` is not that of `history`.
    pub fn record_rival(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        peer: PeerId,
        differing_height: u64,
        rival: &Rival,
        verdict: RivalVerdict,
    ) {
        let read_block = |height| Some((height, read_hash(&setup.genesis, history, height)?));
        let create_chain = || {
            Some(RivalChain {
                rival: rival.clone(),
                excluded_block: read_block(differing_height)?,
                last_block: read_block(rival.conflict.height - 1)?,
                claimed_height: 0,
                query_time: Duration::ZERO,
                newest_header: None,
                test_time: Duration::ZERO,
            })
        };
        let chain = self.peers.entry(peer).or_default();
        *chain = chain.take().or_else(create_chain).filter(|_| verdict == RivalVerdict::Superseded);
    }

    /// Returns a history that has gained more work than an attacker can mine. `hash_rate` is the reference hash rate, or 0.
    pub fn poll_live_rival(&mut self, setup: &SyncSetup, downloader: &mut Downloader, hash_rate: f64) -> Option<Rival> {
        self.peers.retain(|peer, _| downloader.sources.contains_key(peer));
        let (now, is_enabled) = (downloader.now, hash_rate > 0.0 && !setup.is_halted);
        let chains = self.peers.iter_mut().filter_map(|(peer, chain)| Some((*peer, chain.as_mut()?)));
        let mut chains = Vec::from_iter(chains.filter(|_| is_enabled));
        for (peer, chain) in &mut chains {
            while chain.poll_headers(setup, downloader, *peer).is_ready() {}
        }
        // The peers take turns, so that faulty ones cannot keep an honest one from its test.
        let growing_chains = chains.iter_mut().filter(|(_, chain)| chain.is_growing(setup, now));
        if self.test.is_none()
            && now >= self.next_test_time
            && let Some((peer, chain)) = growing_chains.min_by_key(|(_, chain)| chain.test_time)
            && let Some((header, _)) = &chain.newest_header
        {
            (chain.test_time, self.test_count, self.next_test_time) = (now, self.test_count + 1, now + TEST_INTERVAL);
            self.test = FreshWorkTest::new(setup, now, header, hash_rate, self.test_count).map(|test| (*peer, test));
        }
        let (peer, mut test) = self.test.take()?;
        let (_, chain) = chains.iter().find(|(other, _)| *other == peer)?;
        let Poll::Ready(is_live) = test.poll_result(setup, downloader, peer, chain.last_block.0) else {
            self.test = Some((peer, test));
            return None;
        };
        self.next_test_time = now + TEST_INTERVAL;
        is_live.then(|| chain.rival.clone())
    }
}
