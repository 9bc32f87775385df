//! The sliding window of mined work, and the signer table that it yields.

mod segments;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use nilvara_risk::{MIN_VOTE_RISK, SignerSample, compute_signer_risk};
use nilvara_types::{Genesis, MAX_SIGNERS, Parameters, PublicKey, Signer, SignerTable, Work};
pub(super) use segments::{ParentVotes, PendingWork};

/// One epoch tracks the keys with the most work, up to this many. The work of the others earns no weight.
const MAX_TRACKED_KEYS: usize = 2 * MAX_SIGNERS;

/// The weight that one epoch of the window distributes.
const EPOCH_WEIGHT: u128 = 1 << 32;

/// Holds the *vacant weight*, which raises the quorum and never signs: no curve point has the coordinate `y = 2`. See
/// `journal/weight-floor.md`.
const VACANT_KEY: PublicKey = {
    let mut bytes = [0; 32];
    bytes[0] = 2;
    PublicKey(bytes)
};

/// The vacant weight is at most the total divided by this, so that the signers can still form a quorum.
const MAX_VACANT_SHARE_DIVISOR: u128 = 8;

/// The votes of one block, summed by miner.
#[derive(Debug, Default)]
struct MinedWork {
    by_miner: HashMap<PublicKey, u128>,
    largest_vote_work: Work,
}

impl MinedWork {
    fn add_vote(&mut self, miner: PublicKey, work: Work) {
        *self.by_miner.entry(miner).or_default() += u128::from(work);
        self.largest_vote_work = self.largest_vote_work.max(work);
    }
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
struct EpochWork {
    by_miner: Arc<BTreeMap<PublicKey, u128>>,
    total_work: u128,
    /// The attacker's expected work during the mining of the honest work that the window may lack.
    contested_work: u128,
    largest_vote_work: Work,
}

impl EpochWork {
    fn add_mined_work(&mut self, mined: &MinedWork) {
        self.add_work(mined.by_miner.iter(), mined.by_miner.values().sum(), mined.largest_vote_work);
    }

    fn add_work<'a>(
        &mut self,
        work_by_miner: impl Iterator<Item = (&'a PublicKey, &'a u128)>,
        total_work: u128,
        largest_vote_work: Work,
    ) {
        self.total_work += total_work;
        self.largest_vote_work = self.largest_vote_work.max(largest_vote_work);
        let by_miner = Arc::make_mut(&mut self.by_miner);
        for (miner, work) in work_by_miner {
            *by_miner.entry(*miner).or_default() += work;
        }
        if by_miner.len() > MAX_TRACKED_KEYS {
            let mut ranking: Vec<_> = by_miner.iter().map(|(miner, work)| (Reverse(*work), *miner)).collect();
            let first_dropped = *ranking.select_nth_unstable(MAX_TRACKED_KEYS).1;
            by_miner.retain(|miner, work| (Reverse(*work), *miner) < first_dropped);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct WeightWindow {
    /// The last `window_epochs` complete epochs, oldest first.
    complete: Arc<VecDeque<EpochWork>>,
    current: EpochWork,
}

impl WeightWindow {
    /// Returns the epoch that is `epoch_age` epochs before the current one. Votes belong to the epoch of their parent's
    /// children, so withheld votes cannot move into a later window.
    fn find_epoch(&mut self, epoch_age: usize) -> Option<&mut EpochWork> {
        match epoch_age {
            0 => Some(&mut self.current),
            _ => Arc::make_mut(&mut self.complete).iter_mut().nth_back(epoch_age - 1),
        }
    }

    /// Adds the votes of a version 1 block of `current_epoch`, which have no pending period.
    pub fn add_votes(&mut self, parameters: &Parameters, current_epoch: u64, groups: &[ParentVotes]) {
        let mut work_by_age = BTreeMap::<u64, MinedWork>::new();
        for group in groups {
            let mined = work_by_age.entry(current_epoch - group.parent_height / parameters.epoch_length).or_default();
            group.votes.iter().for_each(|vote| mined.add_vote(vote.miner(), group.vote_work));
        }
        work_by_age.iter().for_each(|(epoch_age, mined)| self.add_work(*epoch_age as usize, mined));
    }

    fn add_work(&mut self, epoch_age: usize, mined: &MinedWork) {
        if let Some(epoch) = self.find_epoch(epoch_age) {
            epoch.add_mined_work(mined);
        }
    }

    /// Adds work that earns no weight, also no vacant weight, and that `signer_risk` assumes to be honest.
    fn add_lost_work(&mut self, parameters: &Parameters, work: u128) {
        let attacker_ratio = parameters.attacker_share / (1.0 - parameters.attacker_share);
        self.add_contested_work((work as f64 * attacker_ratio).ceil() as u128);
    }

    pub fn add_contested_work(&mut self, work: u128) {
        self.current.contested_work += work;
    }

    pub fn close_epoch(&mut self, window_epochs: u64) {
        let complete = Arc::make_mut(&mut self.complete);
        complete.push_back(mem::take(&mut self.current));
        if complete.len() as u64 > window_epochs {
            complete.pop_front();
        }
    }

    /// Returns the table of the complete epochs, or `None` if its `signer_risk` exceeds the risk bound even with vacant
    /// weight. The founders hold the weight of the window's epochs that precede the genesis block.
    /// `open_contested_work` is contested work that has not been added yet.
    pub fn build_table(&self, genesis: &Genesis, open_contested_work: u128) -> Option<SignerTable> {
        let total_work: u128 = self.complete.iter().map(|epoch| epoch.total_work).sum();
        let mut mined: BTreeMap<PublicKey, u128> = BTreeMap::new();
        for (miner, work) in self.complete.iter().flat_map(|epoch| epoch.by_miner.iter()) {
            *mined.entry(*miner).or_default() += work;
        }

        let (window_epochs, mined_epochs) = (u128::from(genesis.parameters.window_epochs), self.complete.len() as u128);
        let to_weight = |work: u128| work * EPOCH_WEIGHT / total_work.max(1) * mined_epochs;
        let mut weights: BTreeMap<PublicKey, u128> =
            mined.iter().map(|(miner, work)| (*miner, to_weight(*work))).collect();
        let founding_weight: u128 = genesis.founders.iter().map(|founder| u128::from(founder.weight)).sum();
        for founder in &genesis.founders {
            *weights.entry(founder.key).or_default() +=
                u128::from(founder.weight) * EPOCH_WEIGHT / founding_weight * (window_epochs - mined_epochs);
        }
        weights.retain(|_, weight| *weight * MAX_SIGNERS as u128 >= EPOCH_WEIGHT * window_epochs);

        let weighted_work: u128 = weights.keys().filter_map(|key| mined.get(key)).sum();
        let contested_work = open_contested_work + self.complete.iter().map(|epoch| epoch.contested_work).sum::<u128>();
        // In the worst case the attacker mined all contested work, while all honest work went to a rival branch.
        let honest_ratio = (1.0 - genesis.parameters.attacker_share) / genesis.parameters.attacker_share;
        let max_vote_work = self.complete.iter().map(|epoch| epoch.largest_vote_work).max()?;
        let compute_risk = |weighted_work: u128| {
            let sample = SignerSample {
                weighted_work,
                lost_work: (total_work - weighted_work).saturating_add((contested_work as f64 * honest_ratio) as u128),
                founder_work: weighted_work * (window_epochs - mined_epochs) / mined_epochs,
                max_vote_work,
            };
            compute_signer_risk(&genesis.parameters, &sample)
        };
        let mut signer_risk = compute_risk(weighted_work);
        if signer_risk > genesis.parameters.risk_bound {
            // More vacant weight than the bound needs would let a silent attacker block the quorum.
            let max_weight = weights.values().sum::<u128>() / (MAX_VACANT_SHARE_DIVISOR - 1);
            let target_risk = MIN_VOTE_RISK.min(genesis.parameters.risk_bound);
            let vacant_work = find_smallest_work(total_work - weighted_work, |work| {
                to_weight(work + 1) > max_weight || compute_risk(weighted_work + work) <= target_risk
            });
            *weights.entry(VACANT_KEY).or_default() += to_weight(vacant_work);
            signer_risk = compute_risk(weighted_work + vacant_work);
        }
        let signers = weights.into_iter().map(|(key, weight)| Signer { key, weight: weight as u64 }).collect();
        (signer_risk <= genesis.parameters.risk_bound).then_some(SignerTable { signers, signer_risk })
    }
}

/// Returns the smallest work for which the monotonic `is_sufficient` holds, or else `max_work`.
fn find_smallest_work(max_work: u128, is_sufficient: impl Fn(u128) -> bool) -> u128 {
    let (mut low, mut high) = (0, max_work);
    while low < high {
        let middle = u128::midpoint(low, high);
        if is_sufficient(middle) { high = middle } else { low = middle + 1 }
    }
    low
}

#[cfg(test)]
mod tests {
    use nilvara_types::{Hash, Profile, Signature, SignatureClaim, is_quorum, verify_batch};

    use super::*;

    const FOUNDER: u32 = 0;

    fn create_key(index: u32) -> PublicKey {
        let mut key = PublicKey::default();
        key.0[..4].copy_from_slice(&index.to_be_bytes());
        key
    }

    fn create_genesis() -> Genesis {
        let parameters = Parameters { window_epochs: 4, ..Profile::Fast.to_parameters() };
        Genesis::new("test", 0, parameters, &[], vec![Signer { key: create_key(FOUNDER), weight: 7 }], &[])
    }

    /// Adds an epoch with the given (key index, vote count) pairs.
    fn add_epoch(window: &mut WeightWindow, vote_counts: impl IntoIterator<Item = (u32, usize)>) {
        let mut mined = MinedWork::default();
        for (index, vote_count) in vote_counts {
            (0..vote_count).for_each(|_| mined.add_vote(create_key(index), 1));
        }
        window.add_work(0, &mined);
        window.close_epoch(4);
    }

    fn list_percentages(window: &WeightWindow) -> Vec<(PublicKey, u128)> {
        let table = window.build_table(&create_genesis(), 0).unwrap();
        let total_weight = table.compute_total_weight();
        table.signers.iter().map(|signer| (signer.key, u128::from(signer.weight) * 100 / total_weight)).collect()
    }

    #[test]
    fn founders_and_old_work_age_out() {
        let mut window = WeightWindow::default();
        add_epoch(&mut window, [(1, 4_096)]);
        assert_eq!(list_percentages(&window), [(create_key(FOUNDER), 75), (create_key(1), 25)]);
        (0..3).for_each(|_| add_epoch(&mut window, [(2, 4_096)]));
        assert_eq!(list_percentages(&window), [(create_key(1), 25), (create_key(2), 75)]);
        add_epoch(&mut window, [(2, 4_096)]);
        assert_eq!(list_percentages(&window), [(create_key(2), 100)]);
    }

    #[test]
    fn keys_below_the_floor_have_no_weight() {
        let mut window = WeightWindow::default();
        (0..4).for_each(|_| add_epoch(&mut window, [(1, 19_996), (2, 3), (3, 1)]));
        assert_eq!(list_percentages(&window), [(create_key(1), 99), (create_key(2), 0)]);
    }

    #[test]
    fn too_few_votes_yield_no_table() {
        let mut window = WeightWindow::default();
        add_epoch(&mut window, []);
        assert_eq!(window.build_table(&create_genesis(), 0), None);
        add_epoch(&mut window, [(1, 100)]);
        assert_eq!(window.build_table(&create_genesis(), 0), None);
    }

    #[test]
    fn contested_work_raises_the_signer_risk() {
        let mut window = WeightWindow::default();
        (0..4).for_each(|_| add_epoch(&mut window, [(1, 10_000)]));
        let find_risk = |work| window.build_table(&create_genesis(), work).map(|table| table.signer_risk);
        assert!(find_risk(2_400).unwrap() > find_risk(0).unwrap());
        assert_eq!(find_risk(4_800), None);
    }

    /// Returns a window in which new miners 1 and 2 have all work except `percentage`, which is below the floor.
    fn create_window_with_small_keys(percentage: u32) -> WeightWindow {
        let (mut window, vote_count) = (WeightWindow::default(), (100 - percentage as usize) * 200);
        for _ in 0..4 {
            let small_keys = (0..percentage * 400).map(|index| (3 + index, 1));
            add_epoch(&mut window, small_keys.chain([(1, vote_count), (2, vote_count)]));
        }
        window
    }

    #[test]
    fn a_quarter_of_the_work_below_the_floor_does_not_block_new_miners() {
        let table = create_window_with_small_keys(25).build_table(&create_genesis(), 0).unwrap();
        assert!(table.find_index(&create_key(1)).is_some() && table.find_index(&create_key(FOUNDER)).is_none());
        assert!(table.signer_risk <= MIN_VOTE_RISK);
    }

    #[test]
    fn honest_signers_are_a_quorum_unless_honest_work_below_the_floor_nears_a_quarter() {
        for percentage in [25, 28, 30] {
            let table = create_window_with_small_keys(percentage).build_table(&create_genesis(), 0).unwrap();
            // Of the honest 75% of the window, 22% are below the floor.
            assert!(is_quorum(4 * EPOCH_WEIGHT * 53 / 100, table.compute_total_weight()), "{percentage}%");
        }
    }

    #[test]
    fn every_table_tolerates_an_attacker_that_owns_no_key_below_the_floor() {
        for percentage in (0..=40).step_by(2) {
            let table = create_window_with_small_keys(percentage).build_table(&create_genesis(), 0);
            assert_eq!(table.is_some(), percentage <= 30, "{percentage}%");
            // The attacker's quarter of the window is one epoch.
            assert!(table.is_none_or(|table| 3 * EPOCH_WEIGHT < table.compute_total_weight()), "{percentage}%");
        }
    }

    #[test]
    fn the_vacant_weight_is_limited_even_if_the_risk_is_low() {
        let mut genesis = create_genesis();
        genesis.parameters.attacker_share = 0.15;
        assert!(create_window_with_small_keys(55).build_table(&genesis, 0).is_some());
        assert_eq!(create_window_with_small_keys(60).build_table(&genesis, 0), None);
    }

    #[test]
    fn the_signature_that_any_key_of_small_order_accepts_is_invalid_for_the_vacant_key() {
        for (key, is_valid) in [(PublicKey::default(), true), (VACANT_KEY, false)] {
            let claim = SignatureClaim { key, message: Hash::ZERO, signature: Signature([0; 64]) };
            assert_eq!([claim.is_valid(), verify_batch(&[claim; 64])], [is_valid; 2]);
        }
    }

    #[test]
    fn single_use_keys_are_bounded_and_count_as_lost_work() {
        let mut window = WeightWindow::default();
        (0..4).for_each(|_| add_epoch(&mut window, (2..30_002).map(|index| (index, 1)).chain([(1, 60_000)])));
        assert_eq!(window.complete[0].by_miner.len(), MAX_TRACKED_KEYS);
        assert_eq!(window.complete[0].by_miner[&create_key(1)], 60_000);
        assert_eq!(window.build_table(&create_genesis(), 0), None);
    }
}
