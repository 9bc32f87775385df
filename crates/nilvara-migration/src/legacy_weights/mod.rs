//! Recomputes the signer table that a boundary of block version 2 commits to. The first release stored that table only once
//! the boundary was final. Nothing here decides validity: the caller compares the result with the certified header.
//!
//! The order of the fields is that of a version 2 snapshot.

mod window;

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context as _, Result, ensure};
use borsh::BorshDeserialize;
use nilvara_consensus::ChainSnapshot;
use nilvara_types::{Block, Genesis, Hash, Phase, SignerTable, Version1Parameters, Work};
use window::{EpochWork, WeightWindow};

const STATE_VERSION: u8 = 3;
/// Work enters the window this many segments after its own, unless mining was interrupted meanwhile.
const PENDING_SEGMENT_COUNT: u64 = 2;
/// The table of a shorter window also counts the pending work.
const MIN_WINDOW_SEGMENT_COUNT: u64 = 8;

#[derive(Default, BorshDeserialize)]
struct Ancestor {
    hash: Hash,
    vote_work: Work,
    _timestamp_quantiles: [u64; 8],
    height: u64,
    _cumulative_works: [u128; 2],
}

#[derive(BorshDeserialize)]
struct Epoch {
    _number: u64,
    _boundary: Hash,
    table: SignerTable,
}

#[derive(Default, BorshDeserialize)]
struct Retarget {
    _vote_work: Work,
    _step_height: u64,
    _interval_start: Option<(u64, u128, u64)>,
}

/// The votes whose timestamps lie in one slot, which is half of a segment's target time.
#[derive(Clone, Copy, Default, BorshDeserialize)]
struct SlotCount {
    total: u64,
    /// The votes whose parent's children are in the segment that includes them.
    internal: u64,
}

#[derive(Default, BorshDeserialize)]
struct Segment {
    /// One map per block.
    slot_counts: Vec<BTreeMap<u64, SlotCount>>,
    work_by_epoch: BTreeMap<u64, EpochWork>,
}

impl Segment {
    fn list_slot_counts(&self) -> impl Iterator<Item = (&u64, &SlotCount)> {
        self.slot_counts.iter().flatten()
    }

    fn find_median_slot(&self) -> Option<u64> {
        let mut counts = Vec::from_iter(self.list_slot_counts().map(|(slot, count)| (*slot, count.internal)));
        counts.sort_unstable();
        let (half, mut sum) = (counts.iter().map(|(_, count)| count).sum::<u64>().div_ceil(2), 0);
        counts.into_iter().find_map(|(slot, count)| {
            sum += count;
            (sum >= half).then_some(slot)
        })
    }

    fn add_to_window(&self, window: &mut WeightWindow, current_epoch: u64) {
        self.work_by_epoch.iter().for_each(|(epoch, work)| window.add_work(current_epoch - epoch, work));
    }
}

#[derive(Default, BorshDeserialize)]
struct State {
    /// The last block and its recent ancestors, oldest first.
    ancestors: VecDeque<Ancestor>,
    _vote_fingerprints: Vec<Vec<(Hash, Vec<u64>)>>,
    /// The highest block with an included certificate. Only its height is kept current.
    certified: Ancestor,
    committed_height: u64,
    epochs: Vec<Epoch>,
    _retarget: Retarget,
    window: WeightWindow,
    /// Oldest first.
    pending_segments: VecDeque<Segment>,
    open_segment: Segment,
    /// Votes on lower blocks earn no weight.
    min_parent_height: u64,
}

pub struct LegacyWeights<'a> {
    genesis: &'a Genesis,
    parameters: &'a Version1Parameters,
    /// In heights.
    segment_length: u64,
    state: State,
    /// That of the last block's children.
    table: SignerTable,
}

impl<'a> LegacyWeights<'a> {
    /// Starts at `snapshot`, or else at the genesis block.
    pub fn new(genesis: &'a Genesis, snapshot: Option<&ChainSnapshot>) -> Result<Self> {
        let parameters = genesis.version1_parameters.as_ref().context("the genesis has no blocks of version 2")?;
        let segment_length =
            parameters.late_vote_heights.max((16 * parameters.delay_bound_ms).div_ceil(parameters.block_interval_ms));
        let decoded = snapshot.map(|snapshot| borsh::from_slice(&snapshot.chain_state)).transpose()?;
        let (version, mut state) = decoded.unwrap_or((STATE_VERSION, State::default()));
        ensure!(version == STATE_VERSION, "the snapshot's chain state has version {version}, expected {STATE_VERSION}");
        let table = state.epochs.pop().map_or_else(|| genesis.build_signer_table(), |epoch| epoch.table);
        // A snapshot has zeros for the hash of its own block.
        state.ancestors.pop_back();
        let mut weights = Self { genesis, parameters, segment_length, state, table };
        weights.add_ancestor(&snapshot.map_or_else(|| genesis.build_block().into(), |snapshot| snapshot.block.clone()));
        Ok(weights)
    }

    pub fn into_table(self) -> SignerTable {
        self.table
    }

    fn add_ancestor(&mut self, block: &Block) {
        let (ancestors, vote_work) = (&mut self.state.ancestors, block.header().vote_work);
        ancestors.push_back(Ancestor { hash: block.hash(), vote_work, height: block.height(), ..Ancestor::default() });
        ancestors.drain(..ancestors.len().saturating_sub(self.parameters.late_vote_heights.max(1) as usize));
    }

    /// Applies the child of the last block.
    pub fn add_block(&mut self, block: &Block) -> Result<()> {
        let (state, height) = (&mut self.state, block.height());
        let is_stalled = height - state.committed_height > self.parameters.stall_heights;
        for statement in block.body().certificates.iter().map(|certificate| certificate.statement) {
            state.certified.height = state.certified.height.max(statement.height);
            if statement.phase == Phase::Commit {
                state.committed_height = statement.height;
            }
        }
        if is_stalled || height - state.certified.height > self.segment_length {
            self.discard_pending_work(height + 1);
        }
        self.add_votes(block)?;
        if height.is_multiple_of(self.segment_length) {
            self.close_segment(height);
        }
        self.add_ancestor(block);
        if height.is_multiple_of(self.parameters.epoch_length) {
            self.close_epoch(height);
        }
        Ok(())
    }

    fn add_votes(&mut self, block: &Block) -> Result<()> {
        let (state, body, height) = (&mut self.state, block.body(), block.height());
        let ancestors = state.ancestors.iter().map(|ancestor| (ancestor.hash, (ancestor.height, ancestor.vote_work)));
        let uncles = body.uncle_headers.iter().map(|uncle| (uncle.compute_hash(), (uncle.height, uncle.vote_work)));
        let parents: BTreeMap<_, _> = ancestors.chain(uncles).collect();
        let slot_ms = self.segment_length * self.parameters.block_interval_ms / 2;
        let (mut slot_counts, mut work_by_epoch) = (BTreeMap::<_, SlotCount>::new(), BTreeMap::<_, EpochWork>::new());
        for vote in body.votes.iter().chain(&body.late_votes) {
            let &(parent_height, vote_work) = (parents.get(&vote.parent()))
                .with_context(|| format!("a vote at height {height} has an unknown parent"))?;
            let count = slot_counts.entry(vote.timestamp_ms() / slot_ms).or_default();
            count.total += 1;
            count.internal += u64::from(parent_height / self.segment_length == (height - 1) / self.segment_length);
            if parent_height >= state.min_parent_height {
                let epoch = parent_height / self.parameters.epoch_length;
                work_by_epoch.entry(epoch).or_default().add_vote(vote.miner(), vote_work);
            }
        }
        state.open_segment.slot_counts.push(slot_counts);
        for (epoch, work) in work_by_epoch {
            state.open_segment.work_by_epoch.entry(epoch).or_default().add_work(&work);
        }
        Ok(())
    }

    fn discard_pending_work(&mut self, min_parent_height: u64) {
        let state = &mut self.state;
        state.min_parent_height = state.min_parent_height.max(min_parent_height);
        for segment in state.pending_segments.iter_mut().chain([&mut state.open_segment]) {
            let lost_work = std::mem::take(&mut segment.work_by_epoch).values().map(|work| work.total_work).sum();
            state.window.add_lost_work(self.parameters, lost_work);
        }
    }

    /// Returns whether a slot between the medians of the last two segments has under half of its target vote count.
    fn has_time_gap(&self) -> bool {
        let (Some(previous), open) = (self.state.pending_segments.back(), &self.state.open_segment) else {
            return false;
        };
        let min_count = (self.segment_length * u64::from(self.parameters.votes_per_block)).div_ceil(4);
        let count_votes = |slot: u64| -> u64 {
            let counts = previous.list_slot_counts().chain(open.list_slot_counts());
            counts.filter(|(other, _)| **other == slot).map(|(_, count)| count.total).sum()
        };
        let medians = previous.find_median_slot().zip(open.find_median_slot());
        medians.is_some_and(|(start, end)| (start + 1..end).any(|slot| count_votes(slot) < min_count))
    }

    fn close_segment(&mut self, height: u64) {
        if self.has_time_gap() {
            self.discard_pending_work(height + PENDING_SEGMENT_COUNT * self.segment_length);
        }
        let state = &mut self.state;
        state.pending_segments.push_back(std::mem::take(&mut state.open_segment));
        let excess_count = state.pending_segments.len().saturating_sub(PENDING_SEGMENT_COUNT as usize);
        for segment in state.pending_segments.drain(..excess_count) {
            segment.add_to_window(&mut state.window, (height - 1) / self.parameters.epoch_length);
        }
    }

    fn close_epoch(&mut self, height: u64) {
        let (state, Version1Parameters { epoch_length, window_epochs, .. }) = (&mut self.state, self.parameters);
        state.window.close_epoch(*window_epochs);
        let mut window = state.window.clone();
        if epoch_length * window_epochs < MIN_WINDOW_SEGMENT_COUNT * self.segment_length {
            let segments = state.pending_segments.iter().chain([&state.open_segment]);
            segments.for_each(|segment| segment.add_to_window(&mut window, height / epoch_length));
        }
        if let Some(table) = window.build_table(self.parameters, &self.genesis.founders) {
            self.table = table;
        }
    }
}
