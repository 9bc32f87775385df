//! Decides whom to dial, accept and disconnect.
//!
//! Outbound peers are drawn at random from the address book. Four rules replace an outbound peer of a node whose
//! slots are full:
//!
//! - A peer drawn from a much smaller book is drawn again, which removes the bias towards the first nodes to start.
//! - A peer is drawn again after about an hour, or after a minute without gossip.
//! - A few further addresses are tried until `nearby_peer_count` peers have about the shortest round trip.
//!   Distant peers can all look alike, so a node without a short round trip tries further ones, once.
//! - The addresses that failed most recently are probed, which rejoins the sides of a partition. One that answers may be
//!   far behind, so it gets a further link, and displaces another peer only a minute or two later.
//!
//! A small network is a full mesh, because one further hop can exceed the delay bound. See `journal/message-delay.md`.
//!
//! Links are anonymous, so a node with full inbound slots accepts a few more peers on trial. One that is the first to deliver
//! a signer's message then replaces the inbound peer that has not done so for the longest time.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use nilvara_config::NetworkConfig;
use nilvara_types::PeerId;
use rand::{RngExt, seq::IteratorRandom};

use super::address_book::{AddressBook, AddressRecord};
use crate::{
    address_scope::AddressScope,
    context::{Action, Context, Link, MAX_PEERS, Slot},
    interface::NodeKey,
    wire::frame::{ControlFrame, Frame},
};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// A dial that has taken this long no longer reserves an outbound slot.
const DIAL_RESERVATION: Duration = Duration::from_millis(1500);
/// An address is dialed again after this time even if the earlier dial is pending, which a partition may have lost.
const REDIAL_INTERVAL: Duration = Duration::from_secs(4);
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const REFUSAL_BACKOFF: Duration = Duration::from_secs(5);
/// A node with this many outbound peers doubles that backoff with each refusal, which leaves the trials to nodes with fewer.
const SUFFICIENT_PEER_COUNT: usize = 2;
const MAX_BACKOFF_EXPONENT: u32 = 5;
/// Outlasts two heartbeats at a delay bound of 5 s.
const TRIAL_DURATION: Duration = Duration::from_secs(20);
const INBOUND_SLOTS_PER_TRIAL: usize = 6;
const MAX_BOOTSTRAP_INTERVAL: Duration = Duration::from_secs(600);
const MIN_BOOTSTRAP_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Keeps the unanswered probes within the transport's limit on their sockets.
const FAILED_BOOTSTRAP_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const ACCEPTANCE_TIMEOUT: Duration = Duration::from_secs(15);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How many of the most recently failed addresses are probed.
const PROBED_ADDRESS_COUNT: usize = 12;
/// The links to recovered addresses beyond the outbound limit, and the shortest time until one displaces another peer.
const MAX_SURPLUS_LINKS: usize = 2;
const MIN_SURPLUS_DURATION: Duration = Duration::from_secs(60);
const REDRAW_INTERVAL: Duration = Duration::from_millis(200);
/// A peer with a shorter dial is always nearby.
const NEARBY_DIAL_DURATION: Duration = Duration::from_millis(100);
/// The limit on the rounds of dials of one search for nearby peers.
const MAX_SEARCH_DIALS: usize = 32;
/// Most dials of a search take long or are refused, so it has this many at a time.
const CONCURRENT_SEARCH_DIALS: usize = 4;
/// The mean lifetime of an outbound link. Rotation gives inbound peers to nodes that joined late.
const LINK_LIFETIME: Duration = Duration::from_secs(3600);
/// An outbound peer whose last gossip is this much older than that of another peer is replaced.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(60);
const PING_INTERVAL: Duration = Duration::from_secs(2);
const BAN_DURATION: Duration = Duration::from_secs(60);
const MAX_BANS: usize = 1024;
/// The limit on the new inbound links of one public IP address, or IPv6 /64 prefix, within `ACCEPT_WINDOW`.
const MAX_ACCEPTS_PER_ADDRESS: usize = 8;
const ACCEPT_WINDOW: Duration = Duration::from_secs(60);
const MAX_RECENT_ACCEPTS: usize = 1024;
const MAX_DEFERRED_KEYS: usize = 1024;

struct OutboundPeer {
    connection_time: Duration,
    rotation_time: Duration,
    /// The time from the dial to the first frame, about two round trips.
    dial_duration: Duration,
    /// The size of the address book when the peer was drawn.
    book_size: usize,
    /// Since when the address had failed before this link.
    failure_time: Option<Duration>,
    /// Present while the link exceeds the outbound limit.
    surplus_end_time: Option<Duration>,
    /// If so, the end of the link is no failure, which would have the address probed at once.
    is_evicted: bool,
}

struct InboundPeer {
    /// Present while the peer exceeds `max_inbound_peer_count`.
    trial_end_time: Option<Duration>,
    /// When it was last the first to deliver a valid message of a signer.
    delivery_time: Option<Duration>,
}

#[derive(Default)]
pub struct PeerManager {
    pub book: AddressBook,
    /// The slots that were freed since the caller last drained this list.
    pub freed_slots: Vec<Slot>,
    config: NetworkConfig,
    node_key: NodeKey,
    outbound_peers: BTreeMap<Slot, OutboundPeer>,
    inbound_peers: BTreeMap<Slot, InboundPeer>,
    /// The start time of the latest dial of each address, until its result.
    dials: BTreeMap<String, Duration>,
    /// Outbound links that the acceptor has neither accepted nor refused, with their deadlines.
    pending_links: BTreeMap<PeerId, (Link, Duration)>,
    bans: VecDeque<(NodeKey, Duration)>,
    recent_accepts: VecDeque<(IpAddr, Duration)>,
    /// The dialers that `check_inbound_share` or `admit_trial` has refused once.
    deferred_keys: VecDeque<NodeKey>,
    search_dial_count: usize,
    /// The rounds in search of a first peer within [`NEARBY_DIAL_DURATION`].
    first_search_dial_count: usize,
    bootstrap_dial_count: usize,
    bootstrap_time: Duration,
    bootstrap_probe_time: Duration,
    bootstrap_probe_interval: Duration,
    maintenance_time: Duration,
    probe_time: Duration,
    redraw_time: Duration,
    ping_time: Duration,
    address_gossip_time: Duration,
}

/// Returns whether `timer` has expired, and if so restarts it.
fn restart_if_due(timer: &mut Duration, now: Duration, interval: Duration) -> bool {
    let is_due = now >= *timer;
    if is_due {
        *timer = now + interval;
    }
    is_due
}

fn send_ping(context: &mut Context, slot: Slot) {
    context.send_frame(slot, Frame::Control(ControlFrame::Ping(context.now.as_micros() as u64)));
}

impl PeerManager {
    pub fn new(config: NetworkConfig, node_key: NodeKey) -> Self {
        let mut book = AddressBook::default();
        for address in &config.bootstrap_addresses {
            let record = AddressRecord { is_confirmed: true, is_bootstrap: true, ..AddressRecord::default() };
            book.records.insert(address.clone(), record);
        }
        Self { book, config, node_key, ..Self::default() }
    }

    /// Adds the addresses that the peer at `source` has named.
    pub fn add_addresses(
        &mut self,
        context: &mut Context,
        source: IpAddr,
        addresses: impl IntoIterator<Item = String>,
    ) {
        for address in addresses {
            self.book.add_address(&mut context.rng, address, AddressScope::from_peer(source));
        }
    }

    /// Returns whether the dial of `address` has led to a peer, and if so ends it.
    pub fn end_duplicate_dial(&mut self, context: &Context, address: &str, node_key: NodeKey) -> bool {
        let is_duplicate = context.list_links().any(|(_, link)| link.node_key == node_key);
        if is_duplicate && let Some(record) = self.book.records.get_mut(address) {
            (record.node_key, record.is_confirmed, record.failure_time) = (Some(node_key), true, None);
            self.dials.remove(address);
        }
        is_duplicate
    }

    pub fn record_signer_delivery(&mut self, context: &Context, source: PeerId) {
        if let Some(peer) = context.find_slot(source).and_then(|slot| self.inbound_peers.get_mut(&slot)) {
            peer.delivery_time = Some(context.now);
        }
    }

    pub fn handle_link(&mut self, context: &mut Context, link: Link) {
        if link.is_outbound {
            if let Some(record) = self.get_record(&link) {
                (record.node_key, record.is_confirmed) = (Some(link.node_key), true);
            }
            self.pending_links.insert(link.peer, (link, context.now + ACCEPTANCE_TIMEOUT));
            return;
        }
        if !self.check_accept_rate(context.now, link.ip_address) {
            return self.refuse_link(context, &link);
        }
        self.add_addresses(context, link.ip_address, link.address.clone());
        let is_acceptable = self.check_inbound_share(context, &link) && self.resolve_identity(context, &link);
        let has_slot = is_acceptable && self.free_inbound_slot(context, &link);
        if has_slot || is_acceptable && self.admit_trial(&link) {
            // No dial can clear the failure while this link lasts, and a failed address is not shared.
            if let Some(record) = self.get_record(&link) {
                record.failure_time = None;
            }
            let trial_end_time = (!has_slot).then_some(context.now + TRIAL_DURATION);
            let slot = self.activate_link(context, link);
            self.inbound_peers.insert(slot, InboundPeer { trial_end_time, delivery_time: None });
        } else {
            self.refuse_link(context, &link);
        }
    }

    fn send_refusal(&self, context: &mut Context, peer: PeerId, ip_address: IpAddr) {
        let refusal = ControlFrame::Refusal(self.book.sample_addresses(&mut context.rng, ip_address));
        context.actions.push(Action::Send(peer, Frame::Control(refusal)));
    }

    fn refuse_link(&self, context: &mut Context, link: &Link) {
        self.send_refusal(context, link.peer, link.ip_address);
        context.actions.push(Action::Close(link.peer));
    }

    /// Records the dialer, and returns whether it was new.
    fn defer_dialer(&mut self, link: &Link) -> bool {
        let is_new = !self.deferred_keys.contains(&link.node_key);
        if is_new {
            self.deferred_keys.push_front(link.node_key);
            self.deferred_keys.truncate(MAX_DEFERRED_KEYS);
        }
        is_new
    }

    fn list_established_slots(&self) -> impl Iterator<Item = Slot> {
        self.inbound_peers.iter().filter(|(_, peer)| peer.trial_end_time.is_none()).map(|(slot, _)| *slot)
    }

    /// Others can dial a node with an address, so it gets a trial only if it returns.
    fn admit_trial(&mut self, link: &Link) -> bool {
        self.inbound_peers.len() < self.get_inbound_limit() && (link.address.is_none() || !self.defer_dialer(link))
    }

    /// Includes the peers on trial.
    fn get_inbound_limit(&self) -> usize {
        let NetworkConfig { max_inbound_peer_count: slot_count, outbound_peer_count, .. } = self.config;
        (slot_count + slot_count.div_ceil(INBOUND_SLOTS_PER_TRIAL)).min(MAX_PEERS - outbound_peer_count)
    }

    /// Exceeds `outbound_peer_count` while a full mesh has no more links than the mean node of a large network.
    fn get_outbound_limit(&self) -> usize {
        let mean_peer_count = 2 * self.config.outbound_peer_count;
        if self.book.records.len() > mean_peer_count + 1 {
            return self.config.outbound_peer_count;
        }
        mean_peer_count.saturating_sub(1).min(MAX_PEERS - self.get_inbound_limit())
    }

    fn end_trials(&mut self, context: &mut Context) {
        let now = context.now;
        while let Some((&slot, peer)) =
            self.inbound_peers.iter_mut().find(|(_, peer)| peer.trial_end_time.is_some_and(|time| now >= time))
        {
            *peer = InboundPeer { trial_end_time: None, delivery_time: peer.delivery_time.map(|_| now) };
            let get_rank = |other: &Slot| {
                let delivery_time = self.inbound_peers[other].delivery_time;
                (delivery_time, (*other == slot) == delivery_time.is_some())
            };
            if self.list_established_slots().count() > self.config.max_inbound_peer_count
                && let Some(evicted_slot) = self.list_established_slots().min_by_key(get_rank)
            {
                let Link { peer, ip_address, .. } = context.get_peer(evicted_slot).link;
                self.send_refusal(context, peer, ip_address);
                self.close_link(context, evicted_slot);
            }
        }
    }

    /// Records that the peer is about to close the link for lack of a slot.
    pub fn record_eviction(&mut self, slot: Slot) {
        self.outbound_peers.entry(slot).and_modify(|peer| peer.is_evicted = true);
    }

    fn record_refusal(&mut self, now: Duration, link: &Link) {
        if let Some(record) = self.get_record(link) {
            record.next_dial_time = now + REFUSAL_BACKOFF;
            record.refusal_end_time = now + REFUSAL_BACKOFF * (1 << record.refusal_count);
            record.refusal_count = (record.refusal_count + 1).min(MAX_BACKOFF_EXPONENT);
        }
    }

    /// Returns `false` for a dialer's first link while this node has more inbound than outbound peers. The dialer then
    /// draws another address, which evens out the peer counts, and returns only if few nodes have a free slot.
    fn check_inbound_share(&mut self, context: &Context, link: &Link) -> bool {
        let inbound_count = context.get_slots().len() - self.outbound_peers.len();
        inbound_count <= self.config.outbound_peer_count
            || !self.is_large_network()
            || context.list_links().any(|(_, other)| other.node_key == link.node_key)
            || !self.defer_dialer(link)
    }

    /// Counts an inbound link if it is within the limit. A new link has full token buckets, and a new key has no ban.
    fn check_accept_rate(&mut self, now: Duration, ip_address: IpAddr) -> bool {
        let source = match ip_address.to_canonical() {
            ip if !AddressScope::Public.contains_ip(ip) => return true,
            IpAddr::V6(ip) => IpAddr::V6((ip.to_bits() >> 64 << 64).into()),
            ip => ip,
        };
        let accepts =
            self.recent_accepts.iter().filter(|&&(other, time)| other == source && now < time + ACCEPT_WINDOW);
        let is_allowed = accepts.count() < MAX_ACCEPTS_PER_ADDRESS;
        if is_allowed {
            self.recent_accepts.push_front((source, now));
            self.recent_accepts.truncate(MAX_RECENT_ACCEPTS);
        }
        is_allowed
    }

    /// Handles the first frame of an outbound link. Returns the peer's slot if the link has become active.
    pub fn handle_first_frame(&mut self, context: &mut Context, peer: PeerId, frame: &Frame) -> Option<Slot> {
        let (link, _) = self.pending_links.remove(&peer)?;
        let now = context.now;
        let dial_duration = self.dials.remove(link.address.as_ref()?).map_or(ACCEPTANCE_TIMEOUT, |time| now - time);
        let failure_time = self.get_record(&link).and_then(|record| {
            record.next_dial_time = now + REFUSAL_BACKOFF;
            record.failure_time.take()
        });
        if let Frame::Control(ControlFrame::Refusal(addresses)) = frame {
            self.add_addresses(context, link.ip_address, addresses.iter().cloned());
            self.record_refusal(now, &link);
        } else if (failure_time.is_some()
            || self.leads_to_other_group(&link, frame)
            || self.needs_peer(now, dial_duration))
            && self.resolve_identity(context, &link)
        {
            let is_surplus = failure_time.is_some() && self.free_surplus_slot(context);
            if !is_surplus {
                self.free_outbound_slot(context, failure_time);
            }
            let slot = self.activate_link(context, link);
            let outbound_peer = OutboundPeer {
                connection_time: now,
                rotation_time: now + LINK_LIFETIME.mul_f64(context.rng.random_range(0.5..1.5)),
                dial_duration,
                book_size: self.book.records.len(),
                failure_time,
                // Many nodes that return together must not change all links at once.
                surplus_end_time: is_surplus
                    .then(|| now + MIN_SURPLUS_DURATION.mul_f64(context.rng.random_range(1.0..2.0))),
                is_evicted: false,
            };
            self.outbound_peers.insert(slot, outbound_peer);
            return Some(slot);
        }
        context.actions.push(Action::Close(peer));
        None
    }

    /// Returns whether a bootstrap address has led to a node that names mostly unknown addresses.
    fn leads_to_other_group(&self, link: &Link, first_frame: &Frame) -> bool {
        let Frame::Control(ControlFrame::Addresses(addresses)) = first_frame else { return false };
        self.are_mostly_unknown(addresses)
            && link.address.as_ref().is_some_and(|address| self.config.bootstrap_addresses.contains(address))
    }

    fn are_mostly_unknown(&self, addresses: &[String]) -> bool {
        2 * addresses.iter().filter(|address| self.book.records.contains_key(*address)).count() < addresses.len()
    }

    fn get_record(&mut self, link: &Link) -> Option<&mut AddressRecord> {
        self.book.records.get_mut(link.address.as_ref()?)
    }

    /// Returns whether the node behind `link` is acceptable, and closes the link that `link` replaces. Of two links in
    /// opposite directions, both ends keep the one that the smaller key dialed.
    fn resolve_identity(&mut self, context: &mut Context, link: &Link) -> bool {
        let is_banned = self.bans.iter().any(|&(key, end_time)| key == link.node_key && context.now < end_time);
        if is_banned || link.node_key == self.node_key {
            return false;
        }
        let Some((slot, other)) = context.list_links().find(|(_, other)| other.node_key == link.node_key) else {
            return true;
        };
        let replaces = other.is_outbound == link.is_outbound || link.is_outbound == (self.node_key < link.node_key);
        if replaces {
            self.close_link(context, slot);
        }
        replaces
    }

    /// Returns whether `link` fits. If the slots are full, an IP address with more links than others loses one. Otherwise
    /// peers without an address yield those above two thirds, so that they cannot lock out a restarted signer.
    fn free_inbound_slot(&mut self, context: &mut Context, link: &Link) -> bool {
        let inbound = || self.list_established_slots().map(|slot| (slot, &context.get_peer(slot).link));
        if inbound().count() < self.config.max_inbound_peer_count {
            return true;
        }
        let count_links = |link: &Link| inbound().filter(|(_, other)| other.ip_address == link.ip_address).count();
        let min_count = (count_links(link) + 2).max(self.config.max_inbound_peer_count / 3);
        let largest = inbound().map(|(slot, other)| (count_links(other), slot)).max();
        let unaddressed = inbound().filter(|(_, other)| link.address.is_some() && other.address.is_none());
        let excess_slot = unaddressed.map(|(slot, _)| slot).nth(self.config.max_inbound_peer_count * 2 / 3);
        let evicted_slot = largest.filter(|&(count, _)| count >= min_count).map(|(_, slot)| slot).or(excess_slot);
        evicted_slot.map(|slot| self.close_link(context, slot)).is_some()
    }

    /// Returns the outbound peers that count toward the outbound limit.
    fn list_regular_peers(&self) -> impl Iterator<Item = (&Slot, &OutboundPeer)> {
        self.outbound_peers.iter().filter(|(_, peer)| peer.surplus_end_time.is_none())
    }

    /// Returns whether a recovered address gets a surplus link. At their limit, the oldest one closes.
    fn free_surplus_slot(&mut self, context: &mut Context) -> bool {
        let max_count = MAX_SURPLUS_LINKS.min(MAX_PEERS - self.get_inbound_limit() - self.get_outbound_limit());
        if max_count == 0 || self.list_regular_peers().count() < self.get_outbound_limit() {
            return false;
        }
        let surplus_peers = self.outbound_peers.iter().filter(|(_, peer)| peer.surplus_end_time.is_some());
        if surplus_peers.clone().count() >= max_count
            && let Some((&slot, _)) = surplus_peers.min_by_key(|(_, peer)| peer.connection_time)
        {
            self.close_link(context, slot);
        }
        true
    }

    fn end_surplus_links(&mut self, context: &mut Context) {
        let now = context.now;
        let is_due = |peer: &OutboundPeer| peer.surplus_end_time.is_some_and(|time| now >= time);
        while let Some((&slot, peer)) = self.outbound_peers.iter().find(|(_, peer)| is_due(peer)) {
            self.free_outbound_slot(context, peer.failure_time);
            self.outbound_peers.entry(slot).and_modify(|peer| peer.surplus_end_time = None);
        }
    }

    /// Makes space for an address that has been unreachable since `failure_time`, or for a newly drawn one.
    fn free_outbound_slot(&mut self, context: &mut Context, failure_time: Option<Duration>) {
        let evicted = self.list_regular_peers().max_by_key(|(_, peer)| {
            let is_substitute =
                peer.failure_time.is_none() && failure_time.is_some_and(|time| peer.connection_time >= time);
            (
                self.needs_redraw(context.now, peer),
                is_substitute,
                !self.is_nearby(peer.dial_duration),
                peer.connection_time,
            )
        });
        if let Some((&slot, _)) = evicted.filter(|_| self.list_regular_peers().count() >= self.get_outbound_limit()) {
            self.close_link(context, slot);
        }
    }

    /// Returns whether a newly drawn peer has a use.
    fn needs_peer(&self, now: Duration, dial_duration: Duration) -> bool {
        self.list_regular_peers().count() < self.get_outbound_limit()
            || self.list_regular_peers().any(|(_, peer)| self.needs_redraw(now, peer))
            || self.lacks_nearby_peers() && self.is_nearby(dial_duration)
            || self.has_only_distant_peers()
                && self.outbound_peers.values().all(|peer| peer.dial_duration > dial_duration * 3 / 2)
    }

    fn needs_redraw(&self, now: Duration, peer: &OutboundPeer) -> bool {
        now >= peer.rotation_time || self.is_large_network() && self.book.records.len() > 2 * peer.book_size
    }

    fn is_large_network(&self) -> bool {
        self.book.records.len() > 2 * (self.config.outbound_peer_count + self.config.max_inbound_peer_count)
    }

    fn is_nearby(&self, dial_duration: Duration) -> bool {
        self.outbound_peers.values().all(|peer| dial_duration <= (peer.dial_duration * 3 / 2).max(NEARBY_DIAL_DURATION))
    }

    fn lacks_nearby_peers(&self) -> bool {
        let nearby_count = self.outbound_peers.values().filter(|peer| self.is_nearby(peer.dial_duration)).count();
        self.is_large_network() && nearby_count < self.config.nearby_peer_count.min(self.config.outbound_peer_count / 2)
    }

    fn has_only_distant_peers(&self) -> bool {
        self.is_large_network()
            && self.config.nearby_peer_count.min(self.config.outbound_peer_count / 2) > 0
            && self.outbound_peers.values().all(|peer| peer.dial_duration > NEARBY_DIAL_DURATION)
    }

    fn activate_link(&mut self, context: &mut Context, link: Link) -> Slot {
        let slot = context.add_peer(link);
        self.send_addresses(context, slot);
        send_ping(context, slot);
        slot
    }

    fn send_addresses(&self, context: &mut Context, slot: Slot) {
        let recipient = context.get_peer(slot).link.ip_address;
        let addresses = self.book.sample_addresses(&mut context.rng, recipient);
        context.send_frame(slot, Frame::Control(ControlFrame::Addresses(addresses)));
    }

    fn close_link(&mut self, context: &mut Context, slot: Slot) -> Link {
        let link = context.remove_peer(slot);
        context.actions.push(Action::Close(link.peer));
        self.outbound_peers.remove(&slot);
        self.inbound_peers.remove(&slot);
        self.freed_slots.push(slot);
        link
    }

    pub fn handle_disconnect(&mut self, context: &mut Context, peer: PeerId) {
        if let Some(slot) = context.find_slot(peer)
            && self.outbound_peers.get(&slot).is_some_and(|peer| peer.is_evicted)
        {
            let link = self.close_link(context, slot);
            return self.record_refusal(context.now, &link);
        }
        let active_link = context.find_slot(peer).map(|slot| self.close_link(context, slot));
        let link = active_link.or_else(|| Some(self.pending_links.remove(&peer)?.0));
        if let Some(Link { is_outbound: true, address: Some(address), .. }) = link {
            self.handle_dial_failure(context, &address);
        }
    }

    pub fn handle_dial_failure(&mut self, context: &Context, address: &str) {
        let start_time = self.dials.remove(address).unwrap_or(context.now);
        if let Some(record) = self.book.records.get_mut(address)
            && !is_connected(context, address, record)
        {
            let outage = context.now - *record.failure_time.get_or_insert(start_time);
            record.next_dial_time = start_time + (outage / 4).clamp(RETRY_INTERVAL, REDIAL_INTERVAL);
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        let now = context.now;
        if !restart_if_due(&mut self.maintenance_time, now, MAINTENANCE_INTERVAL) {
            return;
        }
        self.close_faulty_links(context);
        self.end_trials(context);
        self.end_surplus_links(context);
        if self.list_regular_peers().count() > self.get_outbound_limit() {
            self.free_outbound_slot(context, None);
        }
        if restart_if_due(&mut self.bootstrap_time, now, (now / 8).clamp(RETRY_INTERVAL, MAX_BOOTSTRAP_INTERVAL)) {
            self.redial_bootstrap_address(context);
        }
        if restart_if_due(&mut self.ping_time, now, PING_INTERVAL) {
            context.get_slots().iter().for_each(|slot| send_ping(context, slot));
        }
        let gossip_interval = (now / 8).clamp(Duration::from_millis(500), Duration::from_secs(30));
        if restart_if_due(&mut self.address_gossip_time, now, gossip_interval)
            && let Some(slot) = context.get_slots().iter().choose(&mut context.rng)
        {
            self.send_addresses(context, slot);
        }
        let is_reserving = |(address, start_time): &(&String, &Duration)| {
            now < **start_time + DIAL_RESERVATION
                && self.book.records.get(*address).is_some_and(|record| record.failure_time.is_none())
        };
        let used_count = self.list_regular_peers().count() + self.dials.iter().filter(is_reserving).count();
        let extra_count = if !restart_if_due(&mut self.redraw_time, now, REDRAW_INTERVAL) {
            0
        } else if self.list_regular_peers().any(|(_, peer)| self.needs_redraw(now, peer)) {
            1
        } else if self.list_regular_peers().count() < self.get_outbound_limit() {
            // The fastest of several dials would take a slot that belongs to a random peer.
            0
        } else {
            CONCURRENT_SEARCH_DIALS * usize::from(self.advance_search())
        };
        for _ in used_count..self.get_outbound_limit() + extra_count {
            if !self.dial_random_address(context) {
                break;
            }
        }
        if restart_if_due(&mut self.probe_time, now, PROBE_INTERVAL) {
            self.probe_failed_address(context);
        }
    }

    /// Returns whether the search for nearby peers makes another dial.
    fn advance_search(&mut self) -> bool {
        self.search_dial_count = if self.lacks_nearby_peers() { self.search_dial_count + 1 } else { 0 };
        if (1..=MAX_SEARCH_DIALS).contains(&self.search_dial_count) {
            return true;
        }
        let is_searching = self.has_only_distant_peers() && self.first_search_dial_count < MAX_SEARCH_DIALS;
        self.first_search_dial_count += usize::from(is_searching);
        is_searching
    }

    fn close_faulty_links(&mut self, context: &mut Context) {
        let now = context.now;
        for slot in context.get_slots().iter() {
            if context.get_peer(slot).limits.has_too_many_violations {
                let link = self.close_link(context, slot);
                tracing::info!(address = link.address, "peer banned after repeated violations");
                self.bans.push_front((link.node_key, now + BAN_DURATION));
                self.bans.truncate(MAX_BANS);
                // The address of an inbound peer is only its claim.
                if let Some(record) = self.get_record(&link).filter(|_| link.is_outbound) {
                    record.next_dial_time = now + BAN_DURATION;
                }
            }
        }
        let newest_gossip_time = context.get_slots().iter().map(|slot| context.get_peer(slot).last_gossip_time).max();
        for (&slot, peer) in &mut self.outbound_peers {
            if Some(context.get_peer(slot).last_gossip_time.max(peer.connection_time) + SILENCE_TIMEOUT)
                < newest_gossip_time
            {
                peer.rotation_time = now;
            }
        }
        while let Some((&peer, _)) = self.pending_links.iter().find(|(_, (_, deadline))| now >= *deadline) {
            context.actions.push(Action::Close(peer));
            self.handle_disconnect(context, peer);
        }
    }

    /// A load balancer that has led to a peer, or to this node, may lead to another node next.
    fn redial_bootstrap_address(&mut self, context: &mut Context) {
        let addresses = &self.config.bootstrap_addresses;
        self.bootstrap_dial_count += 1;
        if let Some(address) = self.bootstrap_dial_count.checked_rem(addresses.len()).map(|index| &addresses[index])
            && let Some(record) = self.book.records.get(address)
            && self.leads_to_peer_or_self(context, address, record)
        {
            context.actions.push(Action::Dial(address.clone(), record.scope));
        }
    }

    fn leads_to_peer_or_self(&self, context: &Context, address: &str, record: &AddressRecord) -> bool {
        record.node_key == Some(self.node_key) || is_connected(context, address, record)
    }

    /// A load balancer that assigns flows leads to another node only from another source port. That includes a
    /// flow whose backend has stopped, which leaves this node without peers.
    pub fn poll_bootstrap_probe(&mut self, context: &mut Context) -> Option<SocketAddr> {
        let interval = self.bootstrap_probe_interval.clamp(MIN_BOOTSTRAP_PROBE_INTERVAL, MAX_BOOTSTRAP_INTERVAL);
        if !restart_if_due(&mut self.bootstrap_probe_time, context.now, interval) {
            return None;
        }
        // Nodes that probe in a fixed order could get the same backends of a round robin each time.
        self.bootstrap_probe_time -= interval.mul_f64(context.rng.random_range(0.0..0.5));
        let records = self.book.records.iter();
        let is_isolated = context.get_slots().is_empty();
        let eligible = records.filter(|(address, record)| {
            record.is_bootstrap
                && (self.leads_to_peer_or_self(context, address, record)
                    || is_isolated && record.failure_time.is_some())
        });
        let candidates = Vec::from_iter(
            eligible.filter_map(|(address, record)| Some((address.parse().ok()?, record.failure_time.is_some()))),
        );
        let (address, has_failed) = candidates.into_iter().choose(&mut context.rng)?;
        if is_isolated && has_failed {
            self.bootstrap_probe_time =
                context.now + FAILED_BOOTSTRAP_PROBE_INTERVAL.mul_f64(context.rng.random_range(1.0..1.5));
        } else {
            self.bootstrap_probe_interval = 2 * interval;
        }
        Some(address)
    }

    pub fn is_linked_or_own_key(&self, context: &Context, node_key: NodeKey) -> bool {
        node_key == self.node_key
            || context.list_links().any(|(_, link)| link.node_key == node_key)
            || self.pending_links.values().any(|(link, _)| link.node_key == node_key)
    }

    /// One address of another group counts as failed, so that it displaces a peer like the other side of a partition.
    pub fn handle_probe_result(&mut self, context: &mut Context, source: IpAddr, mut addresses: Vec<String>) {
        let is_other_group = self.are_mostly_unknown(&addresses);
        addresses.retain(|address| {
            !self.book.records.contains_key(address) && self.config.advertised_address.as_ref() != Some(address)
        });
        let chosen_address = addresses.first().filter(|_| is_other_group).cloned();
        self.add_addresses(context, source, addresses);
        if let Some(address) = chosen_address {
            self.handle_dial_failure(context, &address);
        }
    }

    fn is_dialable(&self, context: &Context, address: &str, record: &AddressRecord) -> bool {
        let may_lead_elsewhere =
            || context.get_slots().is_empty() && self.config.bootstrap_addresses.iter().any(|other| other == address);
        context.now >= record.next_dial_time
            && (context.now >= record.refusal_end_time || self.outbound_peers.len() < SUFFICIENT_PEER_COUNT)
            && (record.node_key != Some(self.node_key) || may_lead_elsewhere())
            && self.config.advertised_address.as_deref() != Some(address)
            && !is_connected(context, address, record)
    }

    /// Dials an address that has not failed, or else one that has. Returns whether the former existed.
    fn dial_random_address(&mut self, context: &mut Context) -> bool {
        // A node with few peers favors confirmed addresses, in case peers have filled its book with false ones.
        let favors_confirmed = 2 * self.outbound_peers.len() < self.config.outbound_peer_count && context.rng.random();
        let rank_record =
            |record: &AddressRecord| (record.failure_time.is_none(), favors_confirmed && record.is_confirmed);
        let records = self.book.records.iter();
        let candidates: Vec<_> =
            records.filter(|(address, record)| self.is_dialable(context, address, record)).collect();
        let Some(best_rank) = candidates.iter().map(|(_, record)| rank_record(record)).max() else { return false };
        let best = candidates.into_iter().filter(|(_, record)| rank_record(record) == best_rank);
        let (address, _) = best.choose(&mut context.rng).expect("a candidate has the best rank");
        self.dial_address(context, address.clone());
        best_rank.0
    }

    fn probe_failed_address(&mut self, context: &mut Context) {
        let mut failed: Vec<_> = self.book.records.iter().filter(|(_, record)| record.failure_time.is_some()).collect();
        failed.retain(|(address, record)| !is_connected(context, address, record));
        failed.sort_by_key(|(_, record)| Reverse((record.is_confirmed, record.failure_time)));
        // One further random address keeps a list of dead nodes from hiding the other side of a partition.
        let random_address = failed.iter().skip(PROBED_ADDRESS_COUNT).choose(&mut context.rng);
        let random_address = random_address.filter(|_| context.rng.random_ratio(1, 4));
        let candidates = failed.iter().take(PROBED_ADDRESS_COUNT).chain(random_address);
        let candidates = candidates.filter(|(address, record)| self.is_dialable(context, address, record));
        if let Some((address, _)) = candidates.min_by_key(|(_, record)| record.next_dial_time) {
            self.dial_address(context, address.to_string());
        }
    }

    fn dial_address(&mut self, context: &mut Context, address: String) {
        let record = self.book.records.get_mut(&address).expect("the address is from the book");
        record.next_dial_time = context.now + REDIAL_INTERVAL;
        self.dials.insert(address.clone(), context.now);
        context.actions.push(Action::Dial(address, record.scope));
    }
}

fn is_connected(context: &Context, address: &str, record: &AddressRecord) -> bool {
    let mut links = context.list_links();
    links.any(|(_, link)| Some(link.node_key) == record.node_key || link.address.as_deref() == Some(address))
}
