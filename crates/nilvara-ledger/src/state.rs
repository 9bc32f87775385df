//! The final state, and the state at the tip of the active branch.
//!
//! A block's [`Delta`] lists its changes. Extending the branch applies them to the [`Tip`], leaving it reverts them, and
//! finalizing moves them to the final records.

use std::sync::Arc;

use foldhash::HashSet;
use nilvara_state::{ChangeList, Overlay, RecordSet};
use nilvara_types::{Amount, BlockHeader, Demand, Genesis, OpeningBalances, PAYMENT_WINDOW_HEIGHTS, PublicKey};
use parking_lot::RwLock;

use crate::{
    SnapshotError,
    account::Field,
    delta_writer::DeltaWriter,
    execution::BATCH_RULES_VERSION,
    globals::Globals,
    instructions::InstructionChanges,
    legacy::{LegacyDelta, LegacyRows},
    loaded_accounts::AddressFilter,
    loaded_accounts::LoadedAccounts,
    opening_state::build_opening_rows,
    payment_window::{PaymentWindow, Segment},
    pricing::{RowKind, can_reward_create_account},
    recent_outcomes::RecentOutcomes,
    records::{
        StateReader, create_account_key, create_cell_key, create_globals_key, decode_account, decode_cell, decode_value,
    },
    tables::Tables,
};

/// The effect of one block on the state of its parent.
pub struct Delta {
    /// A second list has the rewards, if they were added afterwards.
    pub changes: Vec<Arc<ChangeList>>,
    pub parent_globals: Globals,
    pub globals: Globals,
    pub segment: Option<Arc<Segment>>,
    /// Present before block version 4.
    pub legacy: Option<LegacyDelta>,
    /// Includes every account whose signing policy has changed.
    pub policy_changes: Vec<PublicKey>,
    /// Includes every account whose native balance the block has created.
    pub first_native_credits: HashSet<PublicKey>,
    pub instruction_changes: Arc<InstructionChanges>,
}

/// What only the ledger's thread reads.
#[derive(Default)]
pub struct Tip {
    pub overlay: Overlay,
    pub globals: Globals,
    pub window: PaymentWindow,
    /// Present from the first block before version 4 until one of that version is final.
    pub legacy: Option<LegacyRows>,
    /// Empty between blocks.
    pub account_buffer: LoadedAccounts,
}

impl Tip {
    /// Returns the native balance of `address`, or `None` if its account is absent or unchanged.
    #[inline]
    pub fn find_changed_balance(&self, tables: &Tables, address: &PublicKey) -> Option<Amount> {
        let state = tables.view_state(Some(self));
        let Some(record) = self.overlay.find_record(&create_account_key(address)) else {
            return decode_cell(
                &self.overlay.find_record(&create_cell_key(address, Field::NATIVE_BALANCE))?.to_record(),
            )
            .map(|cell| cell.1);
        };
        let account = Some(decode_account(&record)).filter(|account| account.is_open)?;
        Some(state.find_cell_value(address, &account, Field::NATIVE_BALANCE).unwrap_or(0))
    }
}

/// A final state that no reader can see yet.
pub struct InitialState {
    pub records: RecordSet,
    pub legacy: Option<LegacyRows>,
    /// Present at height 0.
    pub opening_balances: Option<Arc<dyn OpeningBalances>>,
}

pub struct State {
    pub tables: Arc<RwLock<Tables>>,
    pub tip: Tip,
    pub records: RecordSet,
    /// Present while the final height is 0. They yield the [`LegacyRows`], which a new network never needs.
    opening_balances: Option<Arc<dyn OpeningBalances>>,
}

impl State {
    /// `initial` is the state after the block with `header`.
    pub fn new(initial: InitialState, header: &BlockHeader) -> Result<Self, SnapshotError> {
        let InitialState { records, legacy, opening_balances } = initial;
        let globals = decode_value(&records.cache().read_record(&create_globals_key()))
            .ok_or(SnapshotError::Malformed("the record of the global values is missing"))?;
        let (final_height, final_time_ms) = (header.height, header.timestamp_ms);
        let tables = Tables {
            records: records.cache().clone(),
            globals,
            final_height,
            final_time_ms,
            final_version: header.version,
            recent_outcomes: RecentOutcomes::new(final_height).into(),
        };
        let tip = Tip { globals, window: PaymentWindow::read_final(&tables), legacy, ..Tip::default() };
        Ok(Self { tables: Arc::new(RwLock::new(tables)), tip, records, opening_balances })
    }

    /// Existing readers see `other` from now on.
    pub fn replace_state(&mut self, other: Self) {
        let old_tables = std::mem::replace(&mut *self.tables.write(), other.tables.read().clone());
        *self = Self { tables: self.tables.clone(), ..other };
        drop(old_tables);
    }

    /// Starts the delta of a child of the tip.
    pub fn begin_delta(&mut self, genesis: &Genesis, version: u8) -> DeltaWriter<'_> {
        let is_legacy = version < BATCH_RULES_VERSION;
        if is_legacy && let Some(balances) = self.opening_balances.take() {
            let rows = build_opening_rows(genesis, &*balances);
            self.tip.legacy =
                Some(rows.unwrap_or_else(|error| panic!("cannot replay a block of version {version}: {error}")));
        }
        DeltaWriter::new(Some(self.records.cache().clone()), &mut self.tip, is_legacy)
    }

    /// Adds one `reward` per miner to the tip and to its `delta`. Returns `false`, and changes nothing, unless the parent's
    /// state has a supply to which all rewards can be added, and the native balance of each miner among `loaded_addresses`,
    /// which are those of `delta`. `demand` replaces that of `delta`.
    pub fn append_rewards(
        &mut self,
        delta: &mut Delta,
        loaded_addresses: &AddressFilter,
        miners: &[PublicKey],
        reward: Amount,
        demand: Demand,
    ) -> bool {
        if delta.legacy.is_some()
            || !delta.parent_globals.has_supply_for(reward, miners.len())
            || miners.iter().any(|miner| delta.first_native_credits.contains(miner))
        {
            return false;
        }
        let mut writer = DeltaWriter::new(Some(self.records.cache().clone()), &mut self.tip, false);
        if miners
            .iter()
            .any(|miner| loaded_addresses.may_contain(miner) && !writer.has_cell(miner, Field::NATIVE_BALANCE))
        {
            return false;
        }
        for miner in miners {
            let account_count = delta.parent_globals.counts[RowKind::Account] + writer.growth.counts[RowKind::Account];
            if can_reward_create_account(account_count, &writer.growth) || writer.has_account(miner) {
                writer.mint_reward(miner, reward);
            }
        }
        writer.globals.demand = demand;
        let rewards = writer.into_delta();
        delta.changes.extend(rewards.changes);
        delta.globals = rewards.globals;
        true
    }

    /// Moves the tip to the child that `delta` belongs to.
    pub fn apply_delta(&mut self, delta: &Delta) {
        delta.changes.iter().for_each(|list| self.tip.overlay.apply_changes(list));
        self.tip.globals = delta.globals;
        if let Some(segment) = &delta.segment {
            self.tip.window.push_segment(segment.clone());
        }
        if let (Some(rows), Some(delta)) = (&mut self.tip.legacy, &delta.legacy) {
            rows.apply_delta(delta);
        }
    }

    /// Moves the tip, which `delta` belongs to, to its parent.
    pub fn revert_delta(&mut self, delta: &Delta) {
        delta.changes.iter().rev().for_each(|list| self.tip.overlay.revert_changes(list));
        self.tip.globals = delta.parent_globals;
        if delta.segment.is_some() {
            self.tip.window.pop_segment();
        }
        if let (Some(rows), Some(delta)) = (&mut self.tip.legacy, &delta.legacy) {
            rows.revert_delta(delta);
        }
    }

    /// Moves the lowest delta of the active branch to the final state, atomically for readers. [`Self::release_delta`] must follow.
    pub fn publish_delta(&mut self, delta: &Delta, time_ms: u64, version: u8) {
        let height = self.tables.read().final_height + 1;
        self.records.apply_changes(&delta.changes, |write_records| {
            let mut tables = self.tables.write();
            write_records();
            (tables.globals, tables.final_height, tables.final_time_ms) = (delta.globals, height, time_ms);
            tables.final_version = version;
            if let Some(segment) = &delta.segment {
                tables.recent_outcomes = tables.recent_outcomes.with_segment(segment.clone()).into();
            }
        });
    }

    /// Removes `delta`, which has just been published, from the tip's changes.
    pub fn release_delta(&mut self, delta: &Delta) {
        let height = self.tables.read().final_height;
        delta.changes.iter().for_each(|list| self.tip.overlay.finalize_changes(list));
        if let Some(segment) = &delta.segment {
            self.tip.window.finalize_segment(segment);
        }
        self.tip.window.prune_segments(height.saturating_sub(PAYMENT_WINDOW_HEIGHTS));
        self.tip.legacy.take_if(|_| delta.legacy.is_none());
        self.opening_balances = None;
    }
}
