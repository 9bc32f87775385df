//! Decides when and from whom an announced item is requested.
//!
//! An item has one request at a time. Each peer has a limit on its unanswered requests, which timely responses raise
//! and timeouts halve, so requests go to the peers that have capacity, and a peer that withholds soon gets almost none.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use foldhash::HashMap;

use crate::{
    context::{Context, Slot, SlotSet, create_slot_table},
    wire::batch::ItemId,
};

/// The limit on the missing items that one peer was the first to announce.
const MAX_PULLS_PER_PEER: usize = 65_536;
/// A pull that has waited this long for a peer with capacity ends.
const MAX_WAIT_TIME: Duration = Duration::from_secs(15);
/// All limits but [`MAX_REQUEST_LIMIT`] are multiplied by [`Context::get_path_factor`].
const PAUSED_REQUEST_LIMIT: usize = 32;
const INITIAL_REQUEST_LIMIT: usize = 256;
pub const MAX_REQUEST_LIMIT: usize = 16_384;

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// A push is expected.
    Deferred,
    Ready,
    Requested {
        slot: Slot,
        request_time: Duration,
    },
}

pub struct Pull {
    pub announcers: SlotSet,
    pub requested_slots: SlotSet,
    pub creation_time: Duration,
    pub first_announcer: Slot,
    first_request_time: Option<Duration>,
    state: State,
    /// When the deferral or the request ends.
    due_time: Duration,
}

impl Pull {
    /// Returns the peer whose request has not timed out.
    pub fn get_requested_slot(&self) -> Option<Slot> {
        if let State::Requested { slot, .. } = self.state { Some(slot) } else { None }
    }
}

struct Provider {
    /// The ready pulls that the peer has announced, and some that have since left that state.
    ready_ids: VecDeque<ItemId>,
    first_announcement_count: usize,
    request_count: usize,
    request_limit: usize,
    response_time: Duration,
}

impl Default for Provider {
    fn default() -> Self {
        let (ready_ids, first_announcement_count, request_count, response_time) = Default::default();
        Self { ready_ids, first_announcement_count, request_count, request_limit: INITIAL_REQUEST_LIMIT, response_time }
    }
}

impl Provider {
    fn queue_id(&mut self, id: ItemId, is_retry: bool) {
        if self.ready_ids.len() < 2 * MAX_PULLS_PER_PEER {
            self.ready_ids.insert(if is_retry { 0 } else { self.ready_ids.len() }, id);
        }
    }
}

pub struct Pulls {
    pulls: HashMap<ItemId, Pull>,
    providers: Vec<Provider>,
    /// By due time, which all pulls of one batch share.
    timers: BTreeMap<Duration, Vec<ItemId>>,
    /// Added to the round trip and the queueing delays to give the timeout of a request.
    timeout_margin: Duration,
    expiry_time: Duration,
}

impl Pulls {
    pub fn new(timeout_margin: Duration) -> Self {
        let (pulls, timers, expiry_time) = Default::default();
        Self { pulls, providers: create_slot_table(), timers, timeout_margin, expiry_time }
    }

    /// The first announcement of an item waits `deferral` for a push. A later one with no deferral ends that wait.
    pub fn handle_announcement(&mut self, now: Duration, slot: Slot, id: ItemId, deferral: Duration) {
        let provider = &mut self.providers[slot];
        if let Some(pull) = self.pulls.get_mut(&id) {
            if pull.state == State::Ready && !pull.announcers.contains(slot) {
                provider.queue_id(id, false);
            }
            pull.announcers.insert(slot);
            if pull.state != State::Deferred || !deferral.is_zero() || pull.due_time <= now {
                return;
            }
            pull.due_time = now;
        } else if provider.first_announcement_count < MAX_PULLS_PER_PEER {
            provider.first_announcement_count += 1;
            let (announcers, requested_slots) = (SlotSet::from_iter([slot]), SlotSet::default());
            let (state, due_time) = (State::Deferred, now + deferral);
            self.pulls.insert(
                id,
                Pull {
                    announcers,
                    requested_slots,
                    creation_time: now,
                    first_announcer: slot,
                    first_request_time: None,
                    state,
                    due_time,
                },
            );
        } else {
            return;
        }
        self.timers.entry(now + deferral).or_default().push(id);
    }

    /// Ends and returns the pull of an item that `sender` has sent.
    pub fn handle_arrival(&mut self, context: &Context, sender: Slot, id: ItemId) -> Option<Pull> {
        let pull = self.remove_pull(id)?;
        let provider = &mut self.providers[sender];
        if pull.requested_slots.contains(sender) {
            provider.response_time = context.now;
            let max_time = context.get_round_trip(sender) + self.timeout_margin;
            let request_time = match pull.state {
                State::Requested { slot, request_time } if slot == sender => Some(request_time),
                _ => pull.first_request_time,
            };
            let is_timely = request_time.is_some_and(|time| context.now <= time + max_time);
            let request_limit = if is_timely { provider.request_limit + 1 } else { provider.request_limit - 1 };
            provider.request_limit = request_limit.clamp(1, MAX_REQUEST_LIMIT);
        }
        Some(pull)
    }

    fn remove_pull(&mut self, id: ItemId) -> Option<Pull> {
        let pull = self.pulls.remove(&id)?;
        self.providers[pull.first_announcer].first_announcement_count -= 1;
        if let State::Requested { slot, .. } = pull.state {
            self.providers[slot].request_count -= 1;
        }
        Some(pull)
    }

    pub fn remove_peer(&mut self, slot: Slot) {
        (self.providers[slot].ready_ids, self.providers[slot].request_limit) = (VecDeque::new(), INITIAL_REQUEST_LIMIT);
        for pull in self.pulls.values_mut() {
            pull.announcers.remove(slot);
            pull.requested_slots.remove(slot);
        }
    }

    /// Ends the wait for the responses of the silent `slot`.
    pub fn expire_requests(&mut self, now: Duration, slot: Slot) {
        for (&id, pull) in self.pulls.iter_mut().filter(|(_, pull)| pull.get_requested_slot() == Some(slot)) {
            pull.due_time = now;
            self.timers.entry(now).or_default().push(id);
        }
    }

    /// Returns the requests to send. `is_missing` tells whether an item is still needed. With `is_paused`, each peer
    /// has at most [`PAUSED_REQUEST_LIMIT`] unanswered requests.
    pub fn poll(
        &mut self,
        context: &Context,
        is_paused: bool,
        is_missing: impl Fn(ItemId) -> bool,
    ) -> Vec<(Slot, ItemId)> {
        let now = context.now;
        while let Some(timer) = self.timers.first_entry().filter(|timer| *timer.key() <= now) {
            let (due_time, mut ids) = timer.remove_entry();
            ids.sort_unstable();
            ids.into_iter().for_each(|id| self.handle_timer(context, id, due_time));
        }
        if now >= self.expiry_time {
            self.expiry_time = now + MAX_WAIT_TIME / 4;
            let max_wait_time = MAX_WAIT_TIME + 3 * context.get_path_excess();
            let is_expired =
                |_: &_, pull: &mut Pull| pull.state == State::Ready && now >= pull.creation_time + max_wait_time;
            for (_, pull) in self.pulls.extract_if(is_expired) {
                self.providers[pull.first_announcer].first_announcement_count -= 1;
            }
        }
        let mut slots = Vec::from_iter(
            context.get_responsive_slots().iter().filter(|&slot| !self.providers[slot].ready_ids.is_empty()),
        );
        slots.sort_by_key(|&slot| context.estimate_response_time(slot));
        let max_request_count = if is_paused { PAUSED_REQUEST_LIMIT } else { MAX_REQUEST_LIMIT };
        let (path_factor, mut requests) = (context.get_path_factor(), Vec::new());
        for slot in slots {
            let due_time = now + context.compute_timeout(slot, self.timeout_margin);
            let provider = &mut self.providers[slot];
            // A limit that was not in use says nothing about the peer's capacity.
            provider.request_limit = provider.request_limit.min(
                INITIAL_REQUEST_LIMIT
                    .max(provider.request_limit * 15 / 16)
                    .max(2 * provider.request_count / path_factor),
            );
            let request_limit = (provider.request_limit.min(max_request_count) * path_factor).min(MAX_REQUEST_LIMIT);
            while self.providers[slot].request_count < request_limit
                && let Some(id) = self.providers[slot].ready_ids.pop_front()
            {
                let Some(pull) = self.pulls.get_mut(&id).filter(|pull| pull.state == State::Ready) else { continue };
                if !is_missing(id) {
                    self.remove_pull(id);
                } else if !pull.requested_slots.contains(slot) {
                    pull.requested_slots.insert(slot);
                    pull.first_request_time.get_or_insert(now);
                    (pull.state, pull.due_time) = (State::Requested { slot, request_time: now }, due_time);
                    self.timers.entry(due_time).or_default().push(id);
                    self.providers[slot].request_count += 1;
                    requests.push((slot, id));
                }
            }
        }
        requests
    }

    fn handle_timer(&mut self, context: &Context, id: ItemId, due_time: Duration) {
        let Some(pull) = self.pulls.get_mut(&id).filter(|pull| pull.due_time == due_time) else { return };
        if let State::Requested { slot, request_time } = pull.state {
            let provider = &mut self.providers[slot];
            if pull.requested_slots.contains(slot) && !context.get_silent_slots().contains(slot) {
                // A peer that still answers earlier requests is slow, and a second request would only add load.
                let timeout = context.compute_timeout(slot, self.timeout_margin);
                pull.due_time = provider.response_time.clamp(request_time, request_time + timeout) + timeout;
                if pull.due_time > context.now {
                    return self.timers.entry(pull.due_time).or_default().push(id);
                }
                provider.request_limit = provider.request_limit.div_ceil(2);
            }
            provider.request_count -= 1;
        }
        for slot in pull.announcers.difference(pull.requested_slots).iter() {
            self.providers[slot].queue_id(id, pull.state != State::Deferred);
        }
        pull.state = State::Ready;
    }
}
