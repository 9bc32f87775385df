//! Votes and blocks whose parent is missing, and the schedule of requests for those parents.

use std::{sync::Arc, time::Duration};

use foldhash::{HashMap, HashSet};
use nilvara_types::{Block, Hash, PeerId, Vote, Work};

/// Each peer has its own limit, so one peer's flood never displaces another peer's orphans.
const MAX_BYTES_PER_PEER: usize = 8 << 20;

/// The nominal size of one missing parent, which limits the requests that a peer can cause.
const MISSING_BLOCK_BYTES: usize = 16 << 10;

/// Orphans expire after this many requests for their parent.
const MAX_REQUEST_COUNT: usize = 8;

/// Orphans whose parent is itself an orphan need no request, and expire after this many retry intervals. If they
/// expired during the fetch of their branch, the node would stay behind by the duration of a fetch.
const MAX_POLL_COUNT: usize = 32;

/// The orphans of one missing block.
#[derive(Debug, Default)]
pub(super) struct Orphans {
    pub votes: Vec<(Vote, PeerId)>,
    pub blocks: Vec<(Arc<Block>, PeerId)>,
    fingerprints: HashSet<u64>,
    /// The bytes charged to each source, in order of first arrival.
    charges: Vec<(PeerId, usize)>,
    request_count: usize,
    poll_count: usize,
    next_request_at: Duration,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) struct DueRequest {
    pub hash: Hash,
    pub peer: PeerId,
    /// Whether two generations of orphans wait for the block, so that more of its ancestors are probably missing.
    pub is_branch: bool,
}

#[derive(Debug, Default)]
pub(super) struct OrphanPool {
    by_parent: HashMap<Hash, Orphans>,
    block_hashes: HashSet<Hash>,
    bytes_by_peer: HashMap<PeerId, usize>,
    retry_interval: Duration,
    /// No request is due before this time.
    next_request_at: Duration,
}

impl OrphanPool {
    pub fn new(retry_interval: Duration) -> Self {
        Self { retry_interval, next_request_at: Duration::MAX, ..Self::default() }
    }

    pub fn contains_block(&self, hash: &Hash) -> bool {
        self.block_hashes.contains(hash)
    }

    pub fn next_request_at(&self) -> Duration {
        self.next_request_at
    }

    /// Returns the orphans of `parent` after charging `source`, or `None` if that would exceed its limit.
    fn reserve_bytes(&mut self, now: Duration, parent: Hash, source: PeerId, bytes: usize) -> Option<&mut Orphans> {
        let used_bytes = self.bytes_by_peer.entry(source).or_default();
        if *used_bytes + bytes + MISSING_BLOCK_BYTES > MAX_BYTES_PER_PEER {
            return None;
        }
        // Votes often overtake their block in gossip, so the first request waits.
        let next_request_at = now + self.retry_interval / 2;
        let orphans = self.by_parent.entry(parent).or_insert_with(|| Orphans { next_request_at, ..Orphans::default() });
        self.next_request_at = self.next_request_at.min(orphans.next_request_at);
        *used_bytes += bytes;
        match orphans.charges.iter_mut().find(|charge| charge.0 == source) {
            Some(charge) => charge.1 += bytes,
            None => {
                orphans.charges.push((source, bytes + MISSING_BLOCK_BYTES));
                *used_bytes += MISSING_BLOCK_BYTES;
            }
        }
        Some(orphans)
    }

    pub fn insert_vote(&mut self, now: Duration, vote: Vote, source: PeerId) {
        if let Some(orphans) = self.reserve_bytes(now, vote.parent(), source, size_of::<(Vote, PeerId)>())
            && orphans.fingerprints.insert(vote.get_fingerprint())
        {
            orphans.votes.push((vote, source));
        }
    }

    /// A duplicate only adds `source` to the peers that are queried for the parent.
    pub fn insert_block(&mut self, now: Duration, block: Arc<Block>, source: PeerId) {
        let (hash, is_new) = (block.hash(), !self.contains_block(&block.hash()));
        let bytes = if is_new { borsh::object_length(&*block).expect("a block has an encoding") } else { 0 };
        if let Some(orphans) = self.reserve_bytes(now, block.parent(), source, bytes)
            && is_new
        {
            orphans.blocks.push((block, source));
            self.block_hashes.insert(hash);
        }
    }

    /// Returns a lower bound on the number of distinct votes on `parent` that meet `work`.
    pub fn count_votes(&self, parent: &Hash, work: Work) -> usize {
        self.by_parent.get(parent).map_or(0, |orphans| {
            let loose_count = orphans.votes.iter().filter(|(vote, _)| vote.meets_work(work)).count();
            let quorums = orphans.blocks.iter().map(|(block, _)| &block.body().votes);
            quorums.map(|votes| votes.iter().filter(|vote| vote.meets_work(work)).count()).fold(loose_count, usize::max)
        })
    }

    /// Removes the votes on `parent`. It is then requested only if blocks wait for it.
    pub fn take_votes(&mut self, parent: &Hash) -> Vec<(Vote, PeerId)> {
        match self.by_parent.get_mut(parent).filter(|orphans| !orphans.blocks.is_empty()) {
            Some(orphans) => std::mem::take(&mut orphans.votes),
            None => self.remove_orphans(parent).unwrap_or_default().votes,
        }
    }

    pub fn remove_orphans(&mut self, parent: &Hash) -> Option<Orphans> {
        let orphans = self.by_parent.remove(parent)?;
        for (peer, bytes) in &orphans.charges {
            *self.bytes_by_peer.get_mut(peer).expect("a charged peer has a total") -= bytes;
        }
        for (block, _) in &orphans.blocks {
            self.block_hashes.remove(&block.hash());
        }
        Some(orphans)
    }

    /// Drops what `peer` sent, so that reconnecting does not multiply its limit.
    pub fn remove_peer(&mut self, peer: PeerId) {
        self.bytes_by_peer.remove(&peer);
        self.by_parent.retain(|_, orphans| {
            for (vote, _) in orphans.votes.extract_if(.., |entry| entry.1 == peer) {
                orphans.fingerprints.remove(&vote.get_fingerprint());
            }
            for (block, _) in orphans.blocks.extract_if(.., |entry| entry.1 == peer) {
                self.block_hashes.remove(&block.hash());
            }
            orphans.charges.retain(|charge| charge.0 != peer);
            !orphans.charges.is_empty()
        });
    }

    /// Returns the requests that are due, each to the next of its sources, and drops expired orphans.
    pub fn poll_requests(&mut self, now: Duration) -> Vec<DueRequest> {
        let due = self.by_parent.iter().filter(|(_, orphans)| orphans.next_request_at <= now);
        let mut due_hashes: Vec<Hash> = due.map(|(hash, _)| *hash).collect();
        due_hashes.sort_unstable();
        let mut senders = Vec::from_iter(self.bytes_by_peer.iter().filter(|entry| *entry.1 > 0).map(|entry| *entry.0));
        senders.sort_unstable();
        let mut requests = Vec::new();
        for hash in due_hashes {
            let is_branch = self.by_parent[&hash].blocks.iter().any(|(child, _)| {
                self.by_parent.get(&child.hash()).is_some_and(|descendants| !descendants.blocks.is_empty())
            });
            let orphans = self.by_parent.get_mut(&hash).expect("the hash is a key");
            let is_parent_held = self.block_hashes.contains(&hash);
            if orphans.request_count == MAX_REQUEST_COUNT || (is_parent_held && orphans.poll_count >= MAX_POLL_COUNT) {
                self.remove_orphans(&hash);
                continue;
            }
            orphans.poll_count += 1;
            orphans.next_request_at = now + self.retry_interval;
            if !is_parent_held {
                // A source may withhold the branch. Peers that send other orphans probably have it too.
                let mut peers: Vec<PeerId> = orphans.charges.iter().map(|(peer, _)| *peer).collect();
                let is_source = |peer: &PeerId| orphans.charges.iter().any(|charge| charge.0 == *peer);
                peers.extend(senders.iter().filter(|peer| is_branch && !is_source(peer)));
                requests.push(DueRequest { hash, peer: peers[orphans.request_count % peers.len()], is_branch });
                orphans.request_count += 1;
            }
        }
        let request_times = self.by_parent.values().map(|orphans| orphans.next_request_at);
        self.next_request_at = request_times.min().unwrap_or(Duration::MAX);
        requests
    }
}
