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
    pub disputed_height: Option<u64>,
}

impl HaltNotices {
    /// Records a verified heartbeat of a signer of `table`.
    pub fn record_heartbeat(&mut self, table: &SignerTable, heartbeat: &Heartbeat) {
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
    }
}
