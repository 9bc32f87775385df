//! A QUIC congestion controller that reacts to queueing delay and heavy loss, and ignores random loss.
//!
//! See `journal/transport.md` for the comparison with CUBIC and BBR.

use std::{
    any::Any,
    sync::Arc,
    time::{Duration, Instant},
};

use quinn_proto::{
    RttEstimator,
    congestion::{Controller, ControllerFactory},
};

use super::socket::MAX_WRITE_BYTES;
use crate::{base_delay::BaseDelay, context::compute_path_factor};

/// An uncongested connection always returns to this window, so a block needs no slow start. QUIC spreads a window over
/// one round trip, so this and the minimum grow with a long path. Otherwise the pacer would be the link's bottleneck.
const INITIAL_WINDOW_BYTES: u64 = 384 << 10;
/// On a path up to [`MAX_BURST_ROUND_TRIP`], the initial window also carries this many bytes per second, which is a burst of
/// 30,000 transfers/s from one origin. The send window would take a wait for the pacer for a queue of the link.
const BURST_RATE: f64 = 5e6;
const MAX_BURST_ROUND_TRIP: Duration = Duration::from_millis(300);
const MIN_WINDOW_BYTES: u64 = 12 << 10;
const MAX_WINDOW_BYTES: u64 = 8 << 20;
const MIN_ROUND_DURATION: Duration = Duration::from_millis(50);
/// A longer round gives several delay samples, so that a longer path is recognized within seconds.
const MAX_SAMPLE_DURATION: Duration = Duration::from_millis(300);
/// A shorter delay may come from the poll intervals and from delayed acknowledgements.
const LOW_QUEUEING_DELAY: Duration = Duration::from_millis(50);
const HIGH_QUEUEING_DELAY: Duration = Duration::from_millis(120);
/// For this long after congestion, the window grows by an eighth per round instead of doubling.
const CONGESTION_AVOIDANCE_TIME: Duration = Duration::from_secs(5);
/// Fewer lost bytes in a round are no evidence of a high loss rate.
const MIN_SIGNIFICANT_LOSS_BYTES: u64 = 6000;

/// An uncongested link may send this much at once, if it has not used its rate before. QUIC's pacer saves the rate of only 2 ms,
/// so it would take a wake-up for every ten packets, and limit a thread that is late to ten packets per iteration.
const MAX_UNPACED_BYTES: f64 = 64e3;
/// QUIC paces no window above 32 bits.
const UNPACED_WINDOW_BYTES: u64 = 1 << 32;

pub struct DelayControllerFactory;

impl ControllerFactory for DelayControllerFactory {
    fn build(self: Arc<Self>, now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::new(DelayController {
            window_bytes: INITIAL_WINDOW_BYTES,
            creation_time: now,
            base_delay: BaseDelay::default(),
            round_start_time: now,
            round: Round::default(),
            sample: None,
            slow_start_time: now,
            in_flight_bytes: 0,
            round_trip: Duration::MAX,
            unpaced_bytes: 0.0,
            send_time: now,
        })
    }
}

/// The samples of about one round trip.
#[derive(Clone, Default)]
struct Round {
    acknowledged_bytes: u64,
    lost_bytes: u64,
    /// Of the round's earlier samples.
    min_queueing_delay: Option<Duration>,
}

impl Round {
    fn is_congested(&self, queueing_delay: Duration) -> bool {
        let max_loss_percent = if queueing_delay > LOW_QUEUEING_DELAY { 3 } else { 20 };
        let max_lost_bytes = (self.acknowledged_bytes + self.lost_bytes) * max_loss_percent / 100;
        queueing_delay > HIGH_QUEUEING_DELAY || self.lost_bytes > max_lost_bytes.max(MIN_SIGNIFICANT_LOSS_BYTES)
    }
}

#[derive(Clone)]
struct DelayController {
    window_bytes: u64,
    creation_time: Instant,
    base_delay: BaseDelay,
    round_start_time: Instant,
    round: Round,
    /// The start time and the lowest round trip of the current sample.
    sample: Option<(Instant, Duration)>,
    slow_start_time: Instant,
    /// An upper bound.
    in_flight_bytes: u64,
    /// Smoothed.
    round_trip: Duration,
    /// A token bucket that fills at the pacer's rate, as of `send_time`.
    unpaced_bytes: f64,
    send_time: Instant,
}

impl DelayController {
    fn finish_round(&mut self, now: Instant, queueing_delay: Duration) {
        let (window_bytes, acknowledged_bytes) = (self.window_bytes, self.round.acknowledged_bytes);
        let path_factor = compute_path_factor(self.base_delay.get_base());
        let [min_bytes, initial_bytes] =
            [MIN_WINDOW_BYTES, INITIAL_WINDOW_BYTES].map(|byte_count| (byte_count as f64 * path_factor) as u64);
        let burst_bytes = BURST_RATE * self.base_delay.get_base().min(MAX_BURST_ROUND_TRIP).as_secs_f64();
        let initial_bytes = initial_bytes.max(burst_bytes as u64);
        let next_bytes = if std::mem::take(&mut self.base_delay.has_jumped) && self.round.lost_bytes == 0 {
            window_bytes.max(initial_bytes)
        } else if self.round.is_congested(queueing_delay) {
            self.slow_start_time = now + CONGESTION_AVOIDANCE_TIME;
            window_bytes * 7 / 10
        } else if queueing_delay > LOW_QUEUEING_DELAY {
            window_bytes + min_bytes / 4
        } else if now < self.slow_start_time {
            window_bytes * 9 / 8 + min_bytes / 4
        } else {
            2 * window_bytes
        };
        let max_bytes = (4 * acknowledged_bytes).clamp(initial_bytes, MAX_WINDOW_BYTES);
        self.window_bytes = next_bytes.clamp(min_bytes, max_bytes);
        (self.round, self.round_start_time) = (Round::default(), now);
    }

    fn record_acknowledgement(&mut self, now: Instant, send_time: Instant, byte_count: u64) {
        self.round.acknowledged_bytes += byte_count;
        // A sample from before a pause would hide the longer path that has caused the pause.
        self.sample.take_if(|(sample_time, _)| now >= *sample_time + 3 * MAX_SAMPLE_DURATION);
        let (sample_time, round_trip) = self.sample.get_or_insert((now, now - send_time));
        *round_trip = (now - send_time).min(*round_trip);
        let ends_round = send_time >= self.round_start_time && now >= self.round_start_time + MIN_ROUND_DURATION;
        if !ends_round && now < *sample_time + MAX_SAMPLE_DURATION {
            return;
        }
        let is_first_sample = self.base_delay.get_base().is_zero();
        let delay = self.base_delay.compute_queueing_delay(now - self.creation_time, round_trip.as_micros() as i64);
        let delay = delay.min(self.round.min_queueing_delay.unwrap_or(delay));
        (self.sample, self.round.min_queueing_delay) = (None, Some(delay));
        // The first sample sets the path's length, as a jump does.
        self.base_delay.has_jumped |= is_first_sample && compute_path_factor(self.base_delay.get_base()) > 1.0;
        if ends_round || self.base_delay.has_jumped {
            self.finish_round(now, delay);
        }
    }
}

impl Controller for DelayController {
    fn on_sent(&mut self, now: Instant, byte_count: u64, _last_packet_number: u64) {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.send_time, now));
        let new_bytes = self.window_bytes as f64 * elapsed.div_duration_f64(self.round_trip);
        let saved_bytes = (self.unpaced_bytes + new_bytes).min(MAX_UNPACED_BYTES);
        self.unpaced_bytes = (saved_bytes - byte_count as f64).max(-MAX_UNPACED_BYTES);
        self.in_flight_bytes += byte_count;
    }

    fn on_ack(&mut self, now: Instant, send_time: Instant, byte_count: u64, _app_limited: bool, rtt: &RttEstimator) {
        self.round_trip = rtt.get().max(Duration::from_micros(1));
        self.record_acknowledgement(now, send_time, byte_count);
    }

    fn on_end_acks(&mut self, _now: Instant, in_flight_bytes: u64, _app_limited: bool, _largest_number: Option<u64>) {
        self.in_flight_bytes = in_flight_bytes;
    }

    fn on_congestion_event(&mut self, _now: Instant, _send_time: Instant, is_persistent: bool, lost_bytes: u64) {
        self.round.lost_bytes += lost_bytes;
        if is_persistent {
            self.window_bytes = MIN_WINDOW_BYTES;
        }
    }

    fn on_mtu_update(&mut self, _mtu: u16) {}

    /// QUIC calls [`Self::on_sent`] after each write, so the window holds while it has space for one more.
    fn window(&self) -> u64 {
        let has_space = self.in_flight_bytes + MAX_WRITE_BYTES <= self.window_bytes;
        let is_unpaced = has_space && self.unpaced_bytes > 0.0 && self.send_time >= self.slow_start_time;
        if is_unpaced { UNPACED_WINDOW_BYTES } else { self.window_bytes }
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        INITIAL_WINDOW_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_keeps_its_rate_within_seconds_of_a_longer_path() {
        let start_time = Instant::now();
        let mut controller =
            Arc::new(DelayControllerFactory).build(start_time, 1200).into_any().downcast::<DelayController>().unwrap();
        // The round trip rises from 20 ms to 3.6 s for the packets from the fifth second on.
        for send_ms in (0..9_000).step_by(40) {
            let send_time = start_time + Duration::from_millis(send_ms);
            let round_trip = Duration::from_millis(if send_ms < 5_000 { 20 } else { 3_600 });
            controller.record_acknowledgement(send_time + round_trip, send_time, 4_000);
        }
        assert_eq!(controller.window(), 9 * INITIAL_WINDOW_BYTES);
    }

    #[test]
    fn delay_and_heavy_loss_are_congestion_and_random_loss_is_not() {
        for (lost_bytes, delay_ms, expected) in [
            (0, 0, false),
            (10_000, 0, false),
            (40_000, 0, true),
            (1000, 80, false),
            (10_000, 80, true),
            (0, 200, true),
        ] {
            let round = Round { acknowledged_bytes: 100_000, lost_bytes, min_queueing_delay: None };
            assert_eq!(
                round.is_congested(Duration::from_millis(delay_ms)),
                expected,
                "{lost_bytes} lost bytes at {delay_ms} ms"
            );
        }
    }
}
