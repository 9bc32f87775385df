//! Rule W: the sliding window of mined work, and the signer table that it yields. See `journal/chain-state.md`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    mem,
    ops::AddAssign,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use nilvara_risk::{EPOCH_WEIGHT, MAX_WINDOW_EPOCHS, SecurityBits, SignerSample};
use nilvara_types::{KeyHandover, MAX_SIGNERS, Parameters, PublicKey, Signer, SignerTable, VACANT_KEY, Work};

use super::{push_bounded, recent_votes::VoteGroup};

/// An open epoch with more keys keeps half this many, those with the most work. The others' work earns no weight.
const MAX_OPEN_KEYS: usize = 8_192;

/// The closed epochs of a window divide this many entries equally.
const MAX_CLOSED_KEYS: u64 = 65_536;

/// A closed epoch drops the keys below a quarter of the weight that a signer needs on average.
const MIN_CLOSED_WEIGHT: u32 = (EPOCH_WEIGHT / (4 * MAX_SIGNERS as u64)) as u32;

/// The vacant weight is at most the total divided by this, so that the signers can still form a quorum.
const MAX_VACANT_SHARE_DIVISOR: u64 = 8;

/// An epoch that can still gain votes.
#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct OpenEpoch {
    /// By ascending key.
    work_by_miner: Arc<Vec<(PublicKey, u128)>>,
    total_work: u128,
    largest_vote_work: Work,
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
struct ClosedEpoch {
    /// Shares of `EPOCH_WEIGHT`, by ascending key.
    weights: Vec<(PublicKey, u32)>,
    /// The total work, in units of the largest work of one vote.
    vote_count: u64,
}

/// Keeps the `count` entries with the largest values, in their order.
fn retain_largest<T: Ord + Copy>(entries: &mut Vec<(PublicKey, T)>, count: usize) {
    if entries.len() > count {
        let mut ranking: Vec<_> = entries.iter().map(|(key, value)| (Reverse(*value), *key)).collect();
        let first_dropped = *ranking.select_nth_unstable(count).1;
        entries.retain(|(key, value)| (Reverse(*value), *key) < first_dropped);
    }
}

/// Sorts `entries` by key, and sums the values of each key.
pub(super) fn merge_equal_keys<T: AddAssign + Copy>(entries: &mut Vec<(PublicKey, T)>) {
    entries.sort_by_key(|entry| entry.0);
    entries.dedup_by(|next, first| (next.0 == first.0).then(|| first.1 += next.1).is_some());
}

fn replace_keys<T: AddAssign + Copy>(entries: &mut Vec<(PublicKey, T)>, next_keys: &BTreeMap<PublicKey, PublicKey>) {
    entries.iter_mut().for_each(|(key, _)| *key = *next_keys.get(key).unwrap_or(key));
    merge_equal_keys(entries);
}

/// `entries` are ordered by key.
fn find_value<T: Copy>(entries: &[(PublicKey, T)], key: &PublicKey) -> Option<T> {
    entries.binary_search_by(|entry| entry.0.cmp(key)).ok().map(|index| entries[index].1)
}

fn get_min_signer_weight(parameters: &Parameters) -> u64 {
    EPOCH_WEIGHT / MAX_SIGNERS as u64 * parameters.window_epochs
}

/// Returns `part / total` of `EPOCH_WEIGHT`, rounded down.
fn to_epoch_weight(part: u128, total: u128) -> u32 {
    let shift = u32::BITS.saturating_sub(total.leading_zeros());
    ((part >> shift) * u128::from(EPOCH_WEIGHT) / (total >> shift).max(1)) as u32
}

impl OpenEpoch {
    fn add_votes(&mut self, group: &VoteGroup, earns_weight: impl Fn(&PublicKey) -> bool) {
        let work = u128::from(group.vote_work);
        self.total_work += work * group.votes.len() as u128;
        self.largest_vote_work = self.largest_vote_work.max(group.vote_work);
        let entries = Arc::make_mut(&mut self.work_by_miner);
        let known_count = entries.len();
        for miner in group.votes.iter().map(|vote| vote.miner()).filter(earns_weight) {
            match entries[..known_count].binary_search_by(|entry| entry.0.cmp(&miner)) {
                Ok(index) => entries[index].1 += work,
                Err(_) => entries.push((miner, work)),
            }
        }
        if entries.len() > known_count {
            merge_equal_keys(entries);
        }
        if entries.len() > MAX_OPEN_KEYS {
            retain_largest(entries, MAX_OPEN_KEYS / 2);
        }
    }

    fn to_closed(&self, parameters: &Parameters) -> ClosedEpoch {
        let weights = self.work_by_miner.iter().map(|(key, work)| (*key, to_epoch_weight(*work, self.total_work)));
        let mut weights: Vec<_> = weights.filter(|(_, weight)| *weight >= MIN_CLOSED_WEIGHT).collect();
        retain_largest(&mut weights, (MAX_CLOSED_KEYS / parameters.window_epochs.min(MAX_WINDOW_EPOCHS)) as usize);
        ClosedEpoch { weights, vote_count: self.count_votes() }
    }

    fn count_votes(&self) -> u64 {
        (self.total_work / u128::from(self.largest_vote_work.max(1))) as u64
    }
}

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct WeightWindow {
    /// The founders' shares of `EPOCH_WEIGHT` in each epoch of the window that precedes the first block.
    founder_weights: Arc<Vec<(PublicKey, u32)>>,
    /// The epochs of the window before `previous`, oldest first.
    closed: Arc<VecDeque<Arc<ClosedEpoch>>>,
    previous: Option<OpenEpoch>,
    current: OpenEpoch,
    /// The handovers of the current epoch, by previous key.
    next_keys: Arc<BTreeMap<PublicKey, PublicKey>>,
}

impl WeightWindow {
    pub fn new(founders: &SignerTable) -> Self {
        let total_weight = founders.compute_total_weight();
        let to_entry = |signer: &Signer| (signer.key, to_epoch_weight(signer.weight.into(), total_weight));
        let founder_weights = Arc::new(founders.signers.iter().map(to_entry).collect());
        Self {
            founder_weights,
            closed: Arc::default(),
            previous: None,
            current: OpenEpoch::default(),
            next_keys: Arc::default(),
        }
    }

    /// A vote belongs to the epoch of the block with the quorum on its parent, so withholding cannot move it into a later
    /// window. The current epoch has the votes from `first_vote_height` on.
    pub fn add_votes(&mut self, first_vote_height: u64, group: &VoteGroup, earns_weight: impl Fn(&PublicKey) -> bool) {
        let previous = self.previous.as_mut().filter(|_| group.height < first_vote_height);
        previous.unwrap_or(&mut self.current).add_votes(group, earns_weight);
    }

    /// Returns whether `key` has work in the current epoch, or a signer's weight with the late votes of the previous one.
    pub fn may_enter_table(&self, parameters: &Parameters, key: &PublicKey) -> bool {
        let previous_weight = self.previous.as_ref().and_then(|epoch| {
            find_value(&epoch.work_by_miner, key).map(|work| to_epoch_weight(work, epoch.total_work))
        });
        let closed_weights = self.closed.iter().filter_map(|epoch| find_value(&epoch.weights, key));
        find_value(&self.current.work_by_miner, key).is_some()
            || closed_weights.chain(previous_weight).map(u64::from).sum::<u64>() >= get_min_signer_weight(parameters)
    }

    pub fn get_previous_epoch_work(&self) -> u128 {
        self.previous.as_ref().map_or(0, |epoch| epoch.total_work)
    }

    /// Returns [`SignerSample::vote_counts`] of the window that ends at the last boundary.
    pub fn list_vote_counts(&self) -> Vec<u64> {
        self.closed
            .iter()
            .map(|epoch| epoch.vote_count)
            .chain(self.previous.iter().map(OpenEpoch::count_votes))
            .collect()
    }

    /// Replaces any earlier handover of the same key in this epoch.
    pub fn add_handover(&mut self, handover: KeyHandover) {
        Arc::make_mut(&mut self.next_keys).insert(handover.previous_key, handover.next_key);
    }

    pub fn list_handovers(&self) -> impl Iterator<Item = KeyHandover> {
        self.next_keys.iter().map(|(&previous_key, &next_key)| KeyHandover { previous_key, next_key })
    }

    pub fn get_next_key(&self, key: PublicKey) -> PublicKey {
        *self.next_keys.get(&key).unwrap_or(&key)
    }

    fn apply_handovers(&mut self) {
        let next_keys = mem::take(&mut self.next_keys);
        replace_keys(Arc::make_mut(&mut self.founder_weights), &next_keys);
        for epoch in Arc::make_mut(&mut self.closed) {
            replace_keys(&mut Arc::make_mut(epoch).weights, &next_keys);
        }
        for epoch in self.previous.iter_mut().chain([&mut self.current]) {
            replace_keys(Arc::make_mut(&mut epoch.work_by_miner), &next_keys);
        }
    }

    /// Ends the current epoch. Returns the table of the window, or `None` if its `signer_risk` exceeds `risk_bound` even
    /// with vacant weight.
    pub fn close_epoch(&mut self, parameters: &Parameters) -> Option<SignerTable> {
        if !self.next_keys.is_empty() {
            self.apply_handovers();
        }
        let newest = self.current.to_closed(parameters);
        if let Some(epoch) = self.previous.replace(mem::take(&mut self.current)) {
            let epoch = Arc::new(epoch.to_closed(parameters));
            push_bounded(Arc::make_mut(&mut self.closed), epoch, parameters.window_epochs - 1);
        }
        let epochs: Vec<&ClosedEpoch> = self.closed.iter().map(Arc::as_ref).chain([&newest]).collect();
        let founder_epochs = parameters.window_epochs - epochs.len() as u64;
        if founder_epochs == 0 {
            self.founder_weights = Arc::default();
        }

        let mut weights: HashMap<PublicKey, u64> =
            self.founder_weights.iter().map(|(key, weight)| (*key, u64::from(*weight) * founder_epochs)).collect();
        for (key, weight) in epochs.iter().flat_map(|epoch| &epoch.weights) {
            *weights.entry(*key).or_default() += u64::from(*weight);
        }
        weights.retain(|_, weight| *weight >= get_min_signer_weight(parameters));

        let signer_weight = weights.values().sum();
        let vote_counts = epochs.iter().map(|epoch| epoch.vote_count).collect();
        let mut sample = SignerSample { vote_counts, table_weight: signer_weight };
        let required_bits = SecurityBits::from_risk_bound(parameters.risk_bound);
        if sample.compute_risk(parameters) < required_bits {
            add_vacant_weight(parameters, &mut sample);
            *weights.entry(VACANT_KEY).or_default() += sample.table_weight - signer_weight;
        }
        let mut signers: Vec<_> = weights.into_iter().map(|(key, weight)| Signer { key, weight }).collect();
        signers.sort_unstable_by_key(|signer| signer.key);
        let bits = sample.compute_risk(parameters);
        (bits >= required_bits).then(|| SignerTable { signers, signer_risk: bits.to_probability(), bounds: None })
    }
}

/// Raises `table_weight` by the least that minimizes the risk, since more would let a silent attacker block the quorum.
/// See `journal/weight-floor.md`.
fn add_vacant_weight(parameters: &Parameters, sample: &mut SignerSample) {
    let mut low = sample.table_weight;
    let mut high = (low + low / (MAX_VACANT_SHARE_DIVISOR - 1)).min(EPOCH_WEIGHT * parameters.window_epochs);
    while low < high {
        sample.table_weight = low.midpoint(high);
        if sample.compute_risk(parameters) == SecurityBits::MAX {
            high = sample.table_weight;
        } else {
            low = sample.table_weight + 1;
        }
    }
    sample.table_weight = low;
}
