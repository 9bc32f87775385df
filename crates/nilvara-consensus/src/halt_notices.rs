//! Tells a stalled node that its signers have halted on evidence which it cannot verify (section H).

use foldhash::HashMap;
use nilvara_types::{EchoedNonce, Heartbeat, MAX_HEARTBEAT_NONCES, PublicKey, SignerTable};

/// A notice is an entry of [`Heartbeat::nonces`] with this `hold_ms`, which earlier releases relay and ignore.
pub const NOTICE_HOLD_MS: u16 = u16::MAX;

/// Adds to the `nonces` of a heartbeat that its signer has halted on a conflict at `height`.
pub(crate) fn add_notice(nonces: &mut Vec<EchoedNonce>, height: u64) {
    nonces.truncate(MAX_HEARTBEAT_NONCES - 1);
    nonces.push(EchoedNonce { nonce: height, hold_ms: NOTICE_HOLD_MS });
}

#[derive(Default)]
pub(crate) struct HaltNotices {
    /// The conflict height in each signer's latest heartbeat.
    heights: HashMap<PublicKey, u64>,
    /// The lowest height that a third of the weight has withdrawn. It outlasts the notices, since halted nodes get erased.
    disputed_height: Option<u64>,
    /// The highest certified height at the last notice. The halted signers may have signed up to there.
    certified_height: u64,
    /// Whether such blocks have become final after a stall, which shows no progress.
    has_stalled: bool,
}

impl HaltNotices {
    /// Records a verified heartbeat of a signer of `table`.
    pub fn record_heartbeat(&mut self, table: &SignerTable, heartbeat: &Heartbeat, certified_height: u64) {
        let notice = heartbeat.nonces.last().filter(|entry| entry.hold_ms == NOTICE_HOLD_MS && !heartbeat.is_trusted);
        let Some(&EchoedNonce { nonce: height, .. }) = notice else {
            self.heights.remove(&heartbeat.key);
            return;
        };
        if self.heights.insert(heartbeat.key, height) == Some(height) {
            return;
        }
        let notices =
            table.signers.iter().filter_map(|signer| Some((*self.heights.get(&signer.key)?, signer.weight.into())));
        let total_weight = table.compute_total_weight();
        let height =
            crate::delay_monitor::find_weighted_quantile(notices.collect(), |weight| 3 * weight >= total_weight);
        self.disputed_height = self.disputed_height.into_iter().chain(height).min();
        self.certified_height = certified_height;
    }

    /// Only a block that was certified after the notices ends the dispute. `was_advancing` applies to the time before `height`.
    pub fn record_final_height(&mut self, height: u64, was_advancing: bool) {
        if self.disputed_height.is_some() && height <= self.certified_height {
            self.has_stalled |= !was_advancing;
        } else {
            *self = Self::default();
        }
    }

    pub fn find_disputed_height(&self, is_advancing: bool) -> Option<u64> {
        self.disputed_height.filter(|_| self.has_stalled || !is_advancing)
    }
}
