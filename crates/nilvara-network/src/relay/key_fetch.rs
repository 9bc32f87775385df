//! Chooses the peers from which one payload's keys are requested.

use std::time::Duration;

use crate::context::{Context, Slot, SlotSet};

/// A further peer is asked if it should answer this much earlier.
const MIN_HEDGE_GAIN: Duration = Duration::from_millis(20);
/// Added to the expected time of the next segment to give the time at which a further peer is asked.
const OVERDUE_MARGIN: Duration = Duration::from_millis(60);
/// The same while bandwidth is limited.
const LIMITED_OVERDUE_MARGIN: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct KeyFetch {
    /// The peers that have the manifest.
    offering_slots: SlotSet,
    /// The peers that push the keys, or were asked for them.
    sending_slots: SlotSet,
    /// Those of them that have not sent a segment.
    silent_slots: SlotSet,
    /// When the next segment should arrive.
    expected_time: Option<Duration>,
}

/// While bandwidth is limited, a second copy would cost more than the wait.
fn is_reliable(context: &Context, slot: Slot) -> bool {
    !context.get_peer(slot).has_withheld_keys || context.is_bandwidth_limited()
}

impl KeyFetch {
    pub fn handle_offer(&mut self, context: &Context, slot: Slot, has_pushed_keys: bool) {
        self.offering_slots.insert(slot);
        if has_pushed_keys {
            self.sending_slots.insert(slot);
            self.silent_slots.insert(slot);
            if is_reliable(context, slot) {
                self.expected_time.get_or_insert(context.now);
            }
        }
    }

    pub fn handle_segment(&mut self, now: Duration, slot: Slot, is_new: bool) {
        self.silent_slots.remove(slot);
        if is_new {
            self.expected_time = Some(now);
        }
    }

    pub fn remove_peer(&mut self, slot: Slot) {
        self.offering_slots.remove(slot);
        self.sending_slots.remove(slot);
        self.silent_slots.remove(slot);
    }

    /// Returns the peers that may still send keys, if several were sending. All segments have arrived.
    pub fn take_redundant_senders(&mut self) -> SlotSet {
        Some(std::mem::take(&mut self.sending_slots)).filter(|slots| slots.len() > 1).unwrap_or_default()
    }

    /// Returns the peer to ask now. Some segment is missing.
    pub fn poll(&mut self, context: &mut Context) -> Option<Slot> {
        if self.expected_time.is_some_and(|time| context.now >= time + context.compute_deferral(OVERDUE_MARGIN)) {
            for slot in std::mem::take(&mut self.silent_slots).iter() {
                context.get_peer_mut(slot).has_withheld_keys = true;
            }
        }
        let candidates = self.offering_slots.difference(self.sending_slots.union(context.get_silent_slots())).iter();
        let (response_time, slot) =
            candidates.map(|slot| (context.now + context.estimate_response_time(slot), slot)).min()?;
        let is_due = self.expected_time.is_none_or(|time| {
            if context.is_bandwidth_limited() {
                return context.now >= time + context.compute_deferral(LIMITED_OVERDUE_MARGIN);
            }
            response_time + MIN_HEDGE_GAIN < time || context.now >= time + context.compute_deferral(OVERDUE_MARGIN)
        });
        is_due.then(|| {
            self.sending_slots.insert(slot);
            self.silent_slots.insert(slot);
            if is_reliable(context, slot) {
                self.expected_time = Some(response_time);
            }
            slot
        })
    }
}
