//! Measures by how much each peer's announcements in one tree precede the parent's pushes.
//!
//! A single late push says little, because a busy relay or a lost packet delays one flush. See `journal/burst-gossip.md`.

use std::{mem, time::Duration};

use crate::context::{Slot, SlotSet};

/// A sample counts as at most this many seconds in either direction.
pub const MAX_LEAD: f32 = 0.1;
const AVERAGING_TIME: Duration = Duration::from_millis(500);
/// The weight of a sample in a tree with few items.
const MAX_WEIGHT: f32 = 0.25;

struct Lead {
    slot: Slot,
    mean_seconds: f32,
    sample_time: Duration,
}

#[derive(Default)]
pub struct LeadMeter {
    leads: Vec<Lead>,
}

impl LeadMeter {
    /// Returns the peer's new mean lead in seconds. The further samples of one poll have no weight.
    pub fn add_sample(&mut self, now: Duration, slot: Slot, lead_seconds: f32) -> f32 {
        let index = self.leads.iter().position(|lead| lead.slot == slot).unwrap_or_else(|| {
            self.leads.push(Lead { slot, mean_seconds: 0.0, sample_time: Duration::ZERO });
            self.leads.len() - 1
        });
        let lead = &mut self.leads[index];
        let weight = (now - mem::replace(&mut lead.sample_time, now)).div_duration_f32(AVERAGING_TIME).min(MAX_WEIGHT);
        lead.mean_seconds += weight * (lead_seconds.clamp(-MAX_LEAD, MAX_LEAD) - lead.mean_seconds);
        lead.mean_seconds
    }

    pub fn find_earliest_slot(&self, candidates: SlotSet) -> Option<Slot> {
        let leads = self.leads.iter().filter(|lead| candidates.contains(lead.slot));
        Some(leads.max_by(|first, second| first.mean_seconds.total_cmp(&second.mean_seconds))?.slot)
    }

    /// A lead over the former parent says nothing about the new one.
    pub fn clear_leads(&mut self) {
        self.leads.iter_mut().for_each(|lead| lead.mean_seconds = lead.mean_seconds.min(0.0));
    }

    pub fn remove_peer(&mut self, slot: Slot) {
        self.leads.retain(|lead| lead.slot != slot);
    }
}
