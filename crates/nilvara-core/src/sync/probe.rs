//! Tries a replay beside a snapshot job, because a snapshot leaves a gap that the few peers with those blocks may prune.
//!
//! Those peers may all be faulty. So the snapshot does not wait for them, and they must outpace the network.

use std::{task::Poll, time::Duration};

use nilvara_types::{CommittedBatch, PeerId};

use super::{
    SyncSetup,
    downloader::Downloader,
    history::History,
    replay::{Replay, ReplayOutput},
};

/// In each such period, the replay must deliver more than twice the heights that the network adds.
const PACE_PERIOD: Duration = Duration::from_secs(30);

struct Period {
    end_time: Duration,
    own_height: u64,
    network_height: u64,
}

#[derive(Default)]
pub struct ReplayProbe {
    replay: Option<Box<Replay>>,
    /// Since the start of the snapshot job.
    probed_peers: Vec<PeerId>,
    /// Present once a probe has succeeded.
    period: Option<Period>,
    is_too_slow: bool,
}

impl ReplayProbe {
    /// Ends the probe. A peer that the snapshot has overtaken is asked last from then on.
    pub fn stop_replay(&mut self, downloader: &mut Downloader) {
        self.replay
            .take()
            .and_then(|replay| replay.probed_peer)
            .into_iter()
            .for_each(|peer| downloader.demote_source(peer));
        self.probed_peers.clear();
    }

    /// Asks one peer after another for the next block. Returns the replay that has verified it, and its first batch.
    pub fn take_replay(
        &mut self,
        setup: &SyncSetup,
        history: &dyn History,
        downloader: &mut Downloader,
    ) -> Option<(Box<Replay>, CommittedBatch)> {
        let stored_height = history.get_stored_height();
        if self.replay.is_none() && !self.is_too_slow {
            let holders = downloader.sources.values().filter(|source| {
                source.is_ahead
                    && source.status.holds_block(stored_height + 1)
                    && !self.probed_peers.contains(&source.peer)
            });
            let peer = holders.min_by_key(|source| source.demoted_until)?.peer;
            self.probed_peers.push(peer);
            let mut replay = Replay::new(setup, history, stored_height)?;
            replay.probed_peer = Some(peer);
            self.replay = Some(replay.into());
        }
        let Poll::Ready(output) = self.replay.as_mut()?.poll_output(setup, history, downloader, true) else {
            return None;
        };
        let (mut replay, ReplayOutput::Batch(batch)) = (self.replay.take()?, output) else { return None };
        replay.probed_peer = None;
        self.period.get_or_insert_with(|| start_period(downloader, stored_height));
        Some((replay, batch))
    }

    /// Returns `false` once, at the end of the first period in which the replay was too slow.
    pub fn check_pace(&mut self, downloader: &Downloader, own_height: u64) -> bool {
        let Some(last) = self.period.take_if(|period| downloader.now >= period.end_time) else { return true };
        let next = start_period(downloader, own_height);
        let network_gain = next.network_height.saturating_sub(last.network_height);
        self.is_too_slow = own_height.saturating_sub(last.own_height) <= network_gain.saturating_mul(2);
        self.period = (!self.is_too_slow).then_some(next);
        !self.is_too_slow
    }
}

fn start_period(downloader: &Downloader, own_height: u64) -> Period {
    let network_height = downloader.compute_network_height();
    Period { end_time: downloader.now + PACE_PERIOD, own_height, network_height }
}
