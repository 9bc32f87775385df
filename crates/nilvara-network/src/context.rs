//! The state that all parts of the protocol share: the time, the peers and the output.

use std::{net::IpAddr, time::Duration};

use nilvara_types::PeerId;
use rand::rngs::StdRng;

use crate::{
    AddressScope, Event, RequestError, RequestId, Statistics, frame::Frame, item_cache::ItemId, rate_limit::PeerLimits,
};

/// The size of the peer table.
pub const MAX_PEERS: usize = 64;
/// Timeouts assume at most this round-trip time, because a peer can inflate its own.
const MAX_ASSUMED_ROUND_TRIP: Duration = Duration::from_millis(400);

/// The public key of a process in the handshake. A node draws a new one at every start.
pub type NodeKey = [u8; 32];

/// An index into the peer table. A later peer reuses it.
pub type Slot = usize;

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
    /// When the peer last gossiped a vote, an attestation or a heartbeat.
    pub last_gossip_time: Duration,
    pub limits: PeerLimits,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SlotSet(u64);

impl SlotSet {
    pub fn insert(&mut self, slot: Slot) {
        self.0 |= 1 << slot;
    }

    pub fn remove(&mut self, slot: Slot) {
        self.0 &= !(1 << slot);
    }

    pub fn contains(self, slot: Slot) -> bool {
        self.0 >> slot & 1 == 1
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn union(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    pub fn intersection(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    pub fn difference(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    pub fn iter(mut self) -> impl Iterator<Item = Slot> + Clone {
        std::iter::from_fn(move || {
            let slot = (!self.is_empty()).then_some(self.0.trailing_zeros() as Slot)?;
            self.remove(slot);
            Some(slot)
        })
    }
}

impl FromIterator<Slot> for SlotSet {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        Self(slots.into_iter().fold(0, |bits, slot| bits | 1 << slot))
    }
}

pub struct Context {
    pub now: Duration,
    pub is_overloaded: bool,
    pub rng: StdRng,
    pub actions: Vec<Action>,
    pub statistics: Statistics,
    peers: Vec<Option<Peer>>,
    slots: SlotSet,
}

impl Context {
    pub fn new(rng: StdRng) -> Self {
        Self {
            now: Duration::ZERO,
            is_overloaded: false,
            rng,
            actions: Vec::new(),
            statistics: Statistics::default(),
            peers: create_slot_table(),
            slots: SlotSet::default(),
        }
    }

    pub fn add_peer(&mut self, link: Link) -> Slot {
        let slot = self.peers.iter().position(Option::is_none).expect("the peer counts fit the peer table");
        self.deliver_event(Event::PeerConnected(link.peer));
        self.peers[slot] = Some(Peer {
            link,
            round_trip_time: MAX_ASSUMED_ROUND_TRIP,
            last_gossip_time: Duration::ZERO,
            limits: PeerLimits::default(),
        });
        self.slots.insert(slot);
        slot
    }

    pub fn remove_peer(&mut self, slot: Slot) -> Link {
        let link = self.peers[slot].take().expect("the slot is occupied").link;
        self.slots.remove(slot);
        self.deliver_event(Event::PeerDisconnected(link.peer));
        link
    }

    /// Returns the occupied slots.
    pub fn get_slots(&self) -> SlotSet {
        self.slots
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

    /// Returns the round-trip time that timeouts assume for the peer.
    pub fn get_round_trip(&self, slot: Slot) -> Duration {
        self.get_peer(slot).round_trip_time.min(MAX_ASSUMED_ROUND_TRIP)
    }

    pub fn send_frame(&mut self, slot: Slot, frame: Frame) {
        self.actions.push(Action::Send(self.get_peer(slot).link.peer, frame));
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

/// Returns one default value per slot.
pub fn create_slot_table<T: Default>() -> Vec<T> {
    std::iter::repeat_with(T::default).take(MAX_PEERS).collect()
}
