//! Adds the vote rewards to a payload that was built before its votes were known. See `journal/throughput.md`.
//!
//! A block pays its rewards first. Paying them last gives the same state if they change no result, and create only rows that no
//! transaction has read. Prices and limits follow the parent's counts. A higher balance never changes the effect of a transaction that settles, so only a rejection can depend on a reward.

use std::sync::{Arc, OnceLock};

use foldhash::HashSet;
use nilvara_types::PublicKey;

use super::{BuiltPayload, Ledger};
use crate::{BlockContext, ExecutedPayload, execution::list_authorizers};

impl Ledger {
    /// Returns `built`, which has no rewards, as the payload of a block with `context` and `rewarded_miners`. Returns `None` if
    /// it must be built again: the tip has changed, or the time or the order of the rewards and the transactions may matter.
    pub fn add_rewards(
        &mut self,
        mut built: BuiltPayload,
        context: BlockContext,
        rewarded_miners: &[PublicKey],
    ) -> Option<BuiltPayload> {
        if !built.fits_context(context)
            || !built.rewarded_miners.is_empty()
            || has_rejected_payer(built.payload(), rewarded_miners)
        {
            return None;
        }
        self.tree.unbound_delta.take_if(|delta| Arc::ptr_eq(delta, built.get_delta()))?;
        let delta = Arc::get_mut(&mut built.delta).and_then(OnceLock::get_mut).and_then(Arc::get_mut);
        let delta = delta.expect("only the tree shares the delta of a built payload");
        let demand =
            delta.parent_globals.compute_next_demand(&self.genesis, built.use_unit_count, context.timestamp_ms);
        let is_rewarded =
            self.state.append_rewards(delta, &built.addresses, rewarded_miners, self.genesis.vote_reward, demand);
        self.tree.unbound_delta = Some(built.get_delta().clone());
        is_rewarded
            .then(|| self.add_summary(BuiltPayload { rewarded_miners: rewarded_miners.to_vec(), context, ..built }))
    }
}

/// Returns whether one of `accounts` authorizes a transaction with a rejection.
fn has_rejected_payer(payload: &ExecutedPayload, accounts: &[PublicKey]) -> bool {
    let accounts = HashSet::from_iter(accounts);
    let transactions = payload.rejections.0.iter().map(|entry| &payload.transactions[entry.transaction_index as usize]);
    transactions.flat_map(list_authorizers).any(|account| accounts.contains(account))
}
