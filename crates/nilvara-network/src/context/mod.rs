//! The state that all parts of the protocol share: the time, the peers and the output.

mod send_window;
mod slot_set;

use std::{net::IpAddr, time::Duration};

use nilvara_types::{PeerId, Transaction};
use rand::rngs::StdRng;
use send_window::{MarkReceiver, SendWindow, TOLERATED_DELAY};
pub use slot_set::{Slot, SlotSet};

use crate::{
    address_scope::AddressScope,
    interface::{Event, NodeKey, Priority, RequestError, RequestId, Statistics},
    rate_limit::PeerLimits,
    wire::{
        batch::{Acknowledgement, Batch, ItemId},
        frame::{ControlFrame, Frame},
        small_message::SmallMessage,
        vote_codec::VoteCodec,
    },
};

/// The size of the peer table.
pub const MAX_PEERS: usize = 64;
/// Timeouts assume at most this round-trip time, because a peer can inflate its own. If most peers have a longer one,
/// the limit follows their median, up to the second value.
pub const USUAL_ROUND_TRIP_LIMIT: Duration = Duration::from_millis(400);
const MAX_ROUND_TRIP_LIMIT: Duration = Duration::from_secs(5);
/// The same for the queueing delay of one direction.
const MAX_ASSUMED_QUEUEING_DELAY: Duration = Duration::from_millis(200);
/// The round trip of a path without a queue is the lowest of this many pings.
const PATH_SAMPLE_COUNT: usize = 3;
/// An overloaded node multiplies the margins of its timeouts by this. Its items are then late and not lost, so each
/// repair would only add load. See `journal/fault-suite.md`.
const OVERLOAD_TIMEOUT_FACTOR: u32 = 10;
/// The limit on the time that a full downlink adds to a timeout.
const MAX_DOWNLINK_ALLOWANCE: Duration = Duration::from_secs(3);
const QUEUE_AVERAGING_TIME: Duration = Duration::from_secs(1);
const MIN_STANDING_SHARE: f64 = 0.4;
/// The sample after a pause of this node's thread counts for no longer than this.
const MAX_QUEUE_SAMPLE_TIME: Duration = Duration::from_millis(20);
/// How long a node counts as limited by bandwidth after congestion. It outlasts the gaps between the episodes of an overload.
const BANDWIDTH_LIMIT_TIME: Duration = Duration::from_secs(10);

/// How long a node counts as starved after a full link has delayed a payload. It outlasts the gap to the next payload.
const STARVATION_TIME: Duration = Duration::from_secs(2);
/// How long its link then counts as slow. It outlasts a stall, in which no transactions measure the link and blocks grow.
const SLOW_LINK_TIME: Duration = Duration::from_secs(60);
/// The links that find a longer path within this time have found the same one.
const PATH_JUMP_TIME: Duration = Duration::from_secs(3);
/// A peer that owes an acknowledgement is silent once its last frame is this much older than that of another peer.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(200);

/// Work for the driver of a [`Protocol`](crate::Protocol).
#[derive(Debug)]
pub enum Action {
    Send(PeerId, Frame),
    /// Answered by `handle_link` or `handle_dial_failure`.
    Dial(String, AddressScope),
    /// Closes the link after one attempt to write its queued frames.
    Close(PeerId),
    /// If the node drops the event, the driver passes the receipt to `handle_dropped_event`.
    Deliver(Event, Receipt),
    Resolve(RequestId, Result<Vec<u8>, RequestError>),
}

/// Names the gossip items of an event.
#[derive(Debug)]
pub enum Receipt {
    None,
    Messages(Vec<ItemId>),
    Transactions(Vec<ItemId>),
}

/// The result of a handshake.
#[derive(Clone, Debug)]
pub struct Link {
    pub peer: PeerId,
    pub node_key: NodeKey,
    pub ip_address: IpAddr,
    /// The dialed address of an outbound link, or the advertised address of an inbound one.
    pub address: Option<String>,
    pub is_outbound: bool,
}

pub struct Peer {
    pub link: Link,
    pub round_trip_time: Duration,
    /// The latest round trips, newest first.
    path_samples: Vec<Duration>,
    pub last_frame_time: Duration,
    /// When the peer last gossiped a vote, an attestation or a heartbeat.
    pub last_gossip_time: Duration,
    /// Whether the peer's last keys, and its last chunk, were overdue. A request to it then does not delay one to another peer.
    pub has_withheld_keys: bool,
    pub has_withheld_chunk: bool,
    /// When the peer last said that it is starved.
    starvation_time: Option<Duration>,
    pub limits: PeerLimits,
    pub send_window: SendWindow,
    pub mark_receiver: MarkReceiver,
    pub vote_codec: VoteCodec,
}

impl Peer {
    fn get_path_round_trip(&self) -> Option<Duration> {
        self.path_samples.iter().min().copied()
    }
}

/// Returns by how much a window must exceed its usual size to carry the same rate over `round_trip`.
pub fn compute_path_factor(round_trip: Duration) -> f64 {
    round_trip.clamp(USUAL_ROUND_TRIP_LIMIT, MAX_ROUND_TRIP_LIMIT).div_duration_f64(USUAL_ROUND_TRIP_LIMIT)
}

pub struct Context {
    pub now: Duration,
    pub is_overloaded: bool,
    /// The current time between two cycles that include transactions.
    pub transaction_interval: Duration,
    bandwidth_limit_end_time: Duration,
    starvation_time: Option<Duration>,
    /// When the apparent congestion of most links last turned out to be a longer path.
    pub path_jump_time: Duration,
    /// The end of the last `Command::ThrottleTransactions`.
    pub throttle_end_time: Duration,
    pub rng: StdRng,
    pub actions: Vec<Action>,
    pub statistics: Statistics,
    peers: Vec<Option<Peer>>,
    slots: SlotSet,
    silent_slots: SlotSet,
    /// The median queueing delay of the data from all peers, which no minority of them can raise.
    downlink_delay: Duration,
    /// The moving average of [`Self::has_queued_links`] up to `queue_sample_time`.
    queued_share: f64,
    queue_sample_time: Duration,
    round_trip_limit: Duration,
    /// The median over the peers, without queues.
    path_round_trip: Duration,
}

impl Context {
    pub fn new(rng: StdRng) -> Self {
        Self {
            now: Duration::ZERO,
            is_overloaded: false,
            transaction_interval: Duration::ZERO,
            bandwidth_limit_end_time: Duration::ZERO,
            starvation_time: None,
            path_jump_time: Duration::ZERO,
            throttle_end_time: Duration::ZERO,
            rng,
            actions: Vec::new(),
            statistics: Statistics::default(),
            peers: create_slot_table(),
            slots: SlotSet::default(),
            silent_slots: SlotSet::default(),
            downlink_delay: Duration::ZERO,
            queued_share: 0.0,
            queue_sample_time: Duration::ZERO,
            round_trip_limit: USUAL_ROUND_TRIP_LIMIT,
            path_round_trip: Duration::ZERO,
        }
    }

    pub fn add_peer(&mut self, link: Link) -> Slot {
        let slot = self.peers.iter().position(Option::is_none).expect("the peer counts fit the peer table");
        self.deliver_event(Event::PeerConnected(link.peer));
        self.peers[slot] = Some(Peer {
            link,
            round_trip_time: USUAL_ROUND_TRIP_LIMIT,
            path_samples: Vec::new(),
            last_frame_time: self.now,
            last_gossip_time: Duration::ZERO,
            has_withheld_keys: false,
            has_withheld_chunk: false,
            starvation_time: None,
            limits: PeerLimits::default(),
            send_window: SendWindow::default(),
            mark_receiver: MarkReceiver::default(),
            vote_codec: VoteCodec::default(),
        });
        self.slots.insert(slot);
        slot
    }

    pub fn remove_peer(&mut self, slot: Slot) -> Link {
        let link = self.peers[slot].take().expect("the slot is occupied").link;
        self.slots.remove(slot);
        self.silent_slots.remove(slot);
        self.deliver_event(Event::PeerDisconnected(link.peer));
        link
    }

    /// Returns the occupied slots.
    pub fn get_slots(&self) -> SlotSet {
        self.slots
    }

    /// Returns the peers that have probably failed, which the transport reports only seconds later. They still get their gossip.
    pub fn get_silent_slots(&self) -> SlotSet {
        self.silent_slots
    }

    pub fn get_responsive_slots(&self) -> SlotSet {
        self.slots.difference(self.silent_slots)
    }

    /// Returns the peers that have become silent since the last call. Behind a full link, frames are late and not missing.
    pub fn update_silent_slots(&mut self) -> SlotSet {
        let newest_time = self.slots.iter().map(|slot| self.get_peer(slot).last_frame_time).max().unwrap_or_default();
        let timeout = self.compute_deferral(Duration::ZERO) + SILENCE_TIMEOUT + self.get_path_excess();
        let is_silent = |&slot: &Slot| {
            let peer = self.get_peer(slot);
            peer.last_frame_time + timeout < newest_time
                && peer.send_window.is_acknowledgement_overdue(self.now, self.estimate_response_time(slot))
        };
        let silent_slots: SlotSet = self.slots.iter().filter(is_silent).collect();
        silent_slots.difference(std::mem::replace(&mut self.silent_slots, silent_slots))
    }

    pub fn get_peer(&self, slot: Slot) -> &Peer {
        self.peers[slot].as_ref().expect("the slot is occupied")
    }

    pub fn get_peer_mut(&mut self, slot: Slot) -> &mut Peer {
        self.peers[slot].as_mut().expect("the slot is occupied")
    }

    pub fn list_links(&self) -> impl Iterator<Item = (Slot, &Link)> + Clone {
        self.slots.iter().map(|slot| (slot, &self.get_peer(slot).link))
    }

    pub fn find_slot(&self, peer: PeerId) -> Option<Slot> {
        self.list_links().find(|(_, link)| link.peer == peer).map(|(slot, _)| slot)
    }

    pub fn record_round_trip(&mut self, slot: Slot, round_trip_time: Duration) {
        let peer = self.get_peer_mut(slot);
        peer.round_trip_time = round_trip_time;
        peer.path_samples.insert(0, round_trip_time);
        self.update_path(slot, PATH_SAMPLE_COUNT);
    }

    pub fn handle_acknowledgement(&mut self, slot: Slot, acknowledgement: Acknowledgement) {
        let (now, round_trip) = (self.now, self.get_round_trip(slot));
        let Peer { send_window: window, starvation_time, .. } = self.get_peer_mut(slot);
        if acknowledgement.is_starved {
            *starvation_time = Some(now);
        }
        window.handle_acknowledgement(now, round_trip, acknowledgement);
        if window.path_jump_time == Some(now) {
            self.update_path(slot, 1);
            let jump_times = self.slots.iter().filter_map(|slot| self.get_peer(slot).send_window.path_jump_time);
            if 2 * jump_times.filter(|&time| now < time + PATH_JUMP_TIME).count() > self.slots.len() {
                self.path_jump_time = now;
            }
        }
    }

    /// Keeps the newest `sample_count` round trips of the peer.
    fn update_path(&mut self, slot: Slot, sample_count: usize) {
        let peer = self.get_peer_mut(slot);
        peer.path_samples.truncate(sample_count);
        let path_factor = peer.get_path_round_trip().map_or(1.0, compute_path_factor);
        peer.send_window.set_path_factor(path_factor);
        peer.mark_receiver.delay.set_path_factor(path_factor);
        let round_trips = self.slots.iter().filter_map(|slot| self.get_peer(slot).get_path_round_trip());
        self.path_round_trip = compute_median(round_trips.collect()).min(MAX_ROUND_TRIP_LIMIT);
        let median = compute_median(self.slots.iter().map(|slot| self.get_peer(slot).round_trip_time).collect());
        self.round_trip_limit = (median * 5 / 4).clamp(USUAL_ROUND_TRIP_LIMIT, MAX_ROUND_TRIP_LIMIT);
    }

    /// Returns [`compute_path_factor`] of most peers, rounded down.
    pub fn get_path_factor(&self) -> usize {
        compute_path_factor(self.path_round_trip) as usize
    }

    /// Returns by how much the round trip to most peers exceeds the usual one, for which fixed timeouts are sized.
    pub fn get_path_excess(&self) -> Duration {
        self.path_round_trip.saturating_sub(USUAL_ROUND_TRIP_LIMIT)
    }

    /// Returns the round-trip time that timeouts assume for the peer.
    pub fn get_round_trip(&self, slot: Slot) -> Duration {
        self.get_peer(slot).round_trip_time.min(self.round_trip_limit)
    }

    /// Returns the time from a request to its response.
    pub fn estimate_response_time(&self, slot: Slot) -> Duration {
        let peer = self.get_peer(slot);
        let delays = [&peer.send_window.delay, &peer.mark_receiver.delay];
        self.get_round_trip(slot)
            + delays.iter().map(|delay| delay.get_queueing_delay(self.now).min(MAX_ASSUMED_QUEUEING_DELAY)).sum()
    }

    /// Returns `margin`, extended while this node's thread or downlink is congested.
    pub fn compute_deferral(&self, margin: Duration) -> Duration {
        let factor = if self.is_overloaded { OVERLOAD_TIMEOUT_FACTOR } else { 1 };
        factor * margin + (2 * self.downlink_delay.saturating_sub(TOLERATED_DELAY / 2)).min(MAX_DOWNLINK_ALLOWANCE)
    }

    pub fn compute_timeout(&self, slot: Slot, margin: Duration) -> Duration {
        self.estimate_response_time(slot) + self.compute_deferral(margin)
    }

    pub fn is_congested(&self, slot: Slot) -> bool {
        self.is_overloaded || self.get_peer(slot).send_window.delay.get_queueing_delay(self.now) > TOLERATED_DELAY
    }

    /// Returns whether at least half of the links have had a queue for much of the last [`QUEUE_AVERAGING_TIME`]. A thread that
    /// pauses, or that then sends all at once, causes shorter queues on a link of any capacity.
    pub fn has_standing_queues(&self) -> bool {
        self.queued_share > MIN_STANDING_SHARE
    }

    /// Returns whether at least half of the links have a queue in either direction.
    pub fn has_queued_links(&self) -> bool {
        let has_queue = |slot: &Slot| {
            let delays = [&self.get_peer(*slot).send_window.delay, &self.get_peer(*slot).mark_receiver.delay];
            delays.iter().any(|delay| delay.get_queueing_delay(self.now) > TOLERATED_DELAY)
        };
        2 * self.get_slots().iter().filter(has_queue).count() >= self.get_slots().len().max(1)
    }

    /// Returns whether this node's downlink is full while most peers keep up. If all links are full, the origins slow down.
    pub fn has_slow_downlink(&self) -> bool {
        let count_lagging_peers =
            || self.slots.iter().filter(|&slot| self.get_peer(slot).send_window.is_peer_lagging).count();
        self.downlink_delay > 2 * TOLERATED_DELAY && 2 * count_lagging_peers() < self.slots.len()
    }

    pub fn record_congestion(&mut self) {
        self.bandwidth_limit_end_time = self.now + BANDWIDTH_LIMIT_TIME;
    }

    /// Returns whether redundant pushes and requests would now cost more time than they save. See `journal/overload.md`.
    pub fn is_bandwidth_limited(&self) -> bool {
        self.now < self.bandwidth_limit_end_time
    }

    pub fn record_starvation(&mut self) {
        self.starvation_time = Some(self.now);
    }

    /// Returns whether a full link has just delayed a payload of this node.
    pub fn is_self_starved(&self) -> bool {
        self.starvation_time.is_some_and(|time| self.now < time + STARVATION_TIME)
    }

    /// Returns whether this node has been starved within [`SLOW_LINK_TIME`].
    pub fn is_self_slow(&self) -> bool {
        self.starvation_time.is_some_and(|time| self.now < time + SLOW_LINK_TIME)
    }

    /// Returns whether that holds for either end of the link.
    pub fn is_slow_link(&self, slot: Slot) -> bool {
        self.is_self_slow() || self.get_peer(slot).starvation_time.is_some_and(|time| self.now < time + SLOW_LINK_TIME)
    }

    pub fn has_open_window(&self, slot: Slot, priority: Priority) -> bool {
        self.get_peer(slot).send_window.get_free_bytes(priority) > 0
    }

    pub fn send_frame(&mut self, slot: Slot, frame: Frame) {
        self.actions.push(Action::Send(self.get_peer(slot).link.peer, frame));
    }

    /// Sends the flooded votes of `batch` in their short encoding, and the rest unchanged.
    pub fn send_messages(&mut self, slot: Slot, mut batch: Batch<SmallMessage>) {
        let (codec, mut groups) = (&mut self.get_peer_mut(slot).vote_codec, Vec::new());
        batch.items.retain(|item| {
            let (0, SmallMessage::Vote { parent, solution }) = *item else { return true };
            codec.append_vote(&mut groups, parent, solution);
            false
        });
        if !groups.is_empty() {
            self.send_frame(slot, Frame::Control(ControlFrame::Votes(groups)));
        }
        if !batch.is_empty() {
            self.send_frame(slot, Frame::Control(ControlFrame::Gossip(batch)));
        }
    }

    pub fn send_transactions(&mut self, slot: Slot, mut batch: Batch<Transaction>) {
        let now = self.now;
        batch.mark = Some(self.get_peer_mut(slot).send_window.create_mark(now));
        self.send_frame(slot, Frame::Transactions(batch));
    }

    /// Sends the due marks and acknowledgements.
    pub fn poll_windows(&mut self, is_flushing: bool, is_lagging: bool) {
        let (now, mut delays) = (self.now, Vec::with_capacity(self.slots.len()));
        let is_starved = self.is_self_starved();
        for slot in self.slots.iter() {
            if self.get_peer(slot).send_window.needs_mark(now) {
                self.send_transactions(slot, Batch::default());
            }
            let receiver = &mut self.get_peer_mut(slot).mark_receiver;
            delays.push(receiver.delay.get_queueing_delay(now));
            if let Some(acknowledgement) = receiver.take_acknowledgement(now, is_flushing, is_lagging, is_starved) {
                self.send_frame(slot, Frame::Control(ControlFrame::Acknowledgement(acknowledgement)));
            }
        }
        self.downlink_delay = compute_median(delays);
        let elapsed = now - std::mem::replace(&mut self.queue_sample_time, now);
        let weight = elapsed.min(MAX_QUEUE_SAMPLE_TIME).div_duration_f64(QUEUE_AVERAGING_TIME);
        self.queued_share += weight * (f64::from(self.has_queued_links()) - self.queued_share);
    }

    pub fn deliver_event(&mut self, event: Event) {
        self.actions.push(Action::Deliver(event, Receipt::None));
    }

    /// Counts a violation. The peer manager disconnects a peer that has exceeded its limit.
    pub fn penalize_peer(&mut self, slot: Slot, reason: &str) {
        self.statistics.penalty_count += 1;
        let now = self.now;
        let peer = self.get_peer_mut(slot);
        tracing::debug!(peer = peer.link.peer.0, address = peer.link.address, reason, "peer penalized");
        peer.limits.record_violation(now);
    }
}

fn compute_median(mut times: Vec<Duration>) -> Duration {
    times.sort_unstable();
    times.get(times.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

/// Returns one default value per slot.
pub fn create_slot_table<T: Default>() -> Vec<T> {
    std::iter::repeat_with(T::default).take(MAX_PEERS).collect()
}
