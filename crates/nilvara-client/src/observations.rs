//! What a client has learnt from the responses of one node.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use nilvara_api::Reason;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The shortest time between the starts of two probes of one node.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How long an outcome waits for the probe of a node. A new payment takes about as long to become final.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// No outcome waits for a node that has answered within this time, so a busy client loses no time when a node fails.
const RECENT_ANSWER_DURATION: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct Observations {
    final_height: AtomicU64,
    /// The lowest withdrawn height, or 0 until a status has stated it, and when the node last reported its halt.
    halt: Mutex<Option<(u64, Instant)>>,
    /// When the last response of the node itself arrived, as opposed to one of its proxy.
    response_time: Mutex<Option<Instant>>,
    /// When the last status or look-up arrived, which would have shown a halt.
    answer_time: Mutex<Option<Instant>>,
    probe: Mutex<Option<Probe>>,
}

/// A status request whose only purpose is to learn of a halt.
#[derive(Debug)]
struct Probe {
    start_time: Instant,
    is_running: bool,
    /// Whether the node had no recent answer, and had answered since the previous probe.
    is_awaited: bool,
}

impl Observations {
    /// Records the answer to a request that was sent at `start_time`. An earlier request cannot end a halt.
    pub fn record_answer(&self, start_time: Instant, final_height: u64, withheld_reason: Option<Reason>) {
        self.final_height.fetch_max(final_height, Ordering::Relaxed);
        *self.answer_time.lock() = Some(Instant::now());
        match withheld_reason {
            Some(Reason::Halted) => self.record_halt(None),
            // A restarted node states its halt only once it has caught up.
            Some(Reason::Syncing) => {}
            _ => drop(self.halt.lock().take_if(|(_, time)| *time <= start_time)),
        }
    }

    pub fn record_halt(&self, conflict_height: Option<u64>) {
        let mut halt = self.halt.lock();
        *halt = Some((conflict_height.or(halt.map(|(height, _)| height)).unwrap_or(0), Instant::now()));
    }

    pub fn record_response(&self) {
        *self.response_time.lock() = Some(Instant::now());
    }

    pub fn has_responded_within(&self, duration: Duration) -> bool {
        self.response_time.lock().is_some_and(|time| time.elapsed() < duration)
    }

    pub fn get_final_height(&self) -> u64 {
        self.final_height.load(Ordering::Relaxed)
    }

    pub fn get_conflict_height(&self) -> Option<u64> {
        self.halt.lock().map(|(height, _)| height)
    }

    pub fn is_probe_due(&self) -> bool {
        self.answer_time.lock().is_none_or(|time| time.elapsed() >= PROBE_INTERVAL)
    }

    /// Returns whether the caller is to send a probe, and then call [`Self::finish_probe`].
    pub fn try_start_probe(&self) -> bool {
        let mut probe = self.probe.lock();
        let may_start =
            probe.as_ref().is_none_or(|probe| !probe.is_running && probe.start_time.elapsed() >= PROBE_INTERVAL);
        if may_start {
            let answer_time = *self.answer_time.lock();
            let is_awaited = answer_time.is_none_or(|time| time.elapsed() > RECENT_ANSWER_DURATION)
                && probe.as_ref().is_none_or(|probe| answer_time >= Some(probe.start_time));
            *probe = Some(Probe { start_time: Instant::now(), is_running: true, is_awaited });
        }
        may_start
    }

    pub fn finish_probe(&self) {
        self.probe.lock().iter_mut().for_each(|probe| probe.is_running = false);
    }

    pub fn is_awaiting_probe(&self) -> bool {
        let is_awaited =
            |probe: &Probe| probe.is_awaited && probe.is_running && probe.start_time.elapsed() < PROBE_TIMEOUT;
        self.probe.lock().as_ref().is_some_and(is_awaited)
    }
}
