//! Retargeting in a model of `fast` with Poisson votes. `--nocapture` prints the figures of `journal/retargeting.md`.

use nilvara_types::HashRate;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{recent_votes::VoteGroup, work_estimates::WorkEstimates, *};
use crate::chain::retarget::Retarget;

const WORK: f64 = 1024.0;

/// Maps a height and the true time to the attacker's timestamp.
type FalseClock = fn(u64, f64) -> f64;

struct Model {
    reference_rate: HashRate,
    parameters: Parameters,
    retarget: Retarget,
    estimates: WorkEstimates,
    rng: ChaCha8Rng,
    height: u64,
    now_ms: f64,
    /// As a multiple of the genesis rate.
    hash_rate: f64,
    /// From the `k`-th vote on a block to the next prepared block.
    spread_ms: f64,
    /// Of an attacker that has `attacker_share` of the votes and leads that share of the blocks, with as few honest votes as it can.
    false_clock: Option<FalseClock>,
    attacker_share: f64,
    omitted_votes: Vec<(u64, Work, Vec<Vote>)>,
}

impl Model {
    fn new(spread_ms: f64) -> Self {
        Self::from_profile(Profile::Fast, spread_ms)
    }

    fn from_profile(profile: Profile, spread_ms: f64) -> Self {
        let parameters = Parameters { epoch_length: 100, ..profile.to_parameters() };
        let mut model = Self {
            reference_rate: HashRate::from_attempts_per_second(WORK * parameters.get_vote_rate()),
            retarget: Retarget::new(parameters.initial_vote_work),
            estimates: WorkEstimates::new(&parameters, parameters.initial_vote_work),
            parameters,
            rng: ChaCha8Rng::seed_from_u64(1),
            height: 0,
            now_ms: 1e12,
            hash_rate: 1.0,
            spread_ms,
            false_clock: None,
            attacker_share: 0.25,
            omitted_votes: Vec::new(),
        };
        model.mine_heights(40);
        model
    }

    /// Returns the vote work as a multiple of the ideal one.
    fn mine_height(&mut self) -> f64 {
        let (work, quorum_size) = (self.retarget.vote_work, self.parameters.votes_per_block as usize);
        let mean_gap_ms = 1e3 * work as f64 / (self.hash_rate * WORK * self.parameters.get_vote_rate());
        let (mut honest_votes, mut votes, mut end_ms) = (Vec::new(), Vec::new(), f64::INFINITY);
        for count in 1..=self.parameters.get_vote_limit() {
            self.now_ms -= mean_gap_ms * self.rng.random::<f64>().ln();
            if self.now_ms > end_ms {
                break;
            }
            let create_vote = |timestamp_ms: f64| Vote::new(Hash::ZERO, create_key(0), timestamp_ms as u64, 0);
            match self.false_clock.filter(|_| self.rng.random_bool(self.attacker_share)) {
                Some(read_clock) => votes.push(create_vote(read_clock(self.height, self.now_ms))),
                None => honest_votes.push(create_vote(self.now_ms)),
            }
            if count == quorum_size {
                end_ms = self.now_ms + self.spread_ms * self.rng.random_range(0.7..1.3);
            }
        }
        let is_attacker_leader = self.false_clock.is_some() && self.rng.random_bool(self.attacker_share);
        votes.extend(honest_votes.drain(..quorum_size.saturating_sub(votes.len())));
        self.omitted_votes.push((self.height, work, honest_votes));
        let mut included = vec![(self.height, work, votes)];
        if !is_attacker_leader {
            included.append(&mut self.omitted_votes);
        }
        let groups: Vec<_> = (included.iter())
            .map(|(height, work, votes)| VoteGroup { height: *height, vote_work: *work, votes: votes.iter().collect() })
            .collect();
        self.estimates.add_estimate(self.retarget.add_votes(&self.parameters, self.height, &groups));
        // The heartbeats of a clock proof are up to `3Δ` old, and it gains at least `1.5Δ`.
        let proven_time_ms = end_ms as u64 - self.parameters.delay_bound_ms * 9 / 2;
        self.retarget.revert_to_reference(&self.parameters, self.reference_rate, proven_time_ms);
        (self.height, self.now_ms) = (self.height + 1, end_ms);
        if self.parameters.is_epoch_boundary(self.height) {
            self.estimates.close_epoch(&self.parameters);
            self.reference_rate = self.compute_reference_rate();
        }
        self.retarget.vote_work as f64 / (self.hash_rate * WORK)
    }

    /// Returns the smallest and the largest result of [`Self::mine_height`].
    fn mine_heights(&mut self, count: usize) -> (f64, f64) {
        (0..count)
            .map(|_| self.mine_height())
            .fold((f64::MAX, 0.0), |(min, max), ratio| (min.min(ratio), max.max(ratio)))
    }

    fn compute_reference_rate(&self) -> HashRate {
        let hash_rates = self.estimates.list_hash_rates(&self.parameters);
        lost_work::LostWork::from_estimates(&create_genesis(self.parameters.clone()), u64::MAX, &hash_rates)
            .reference_hash_rate
    }

    fn compute_reference_ratio(&self) -> f64 {
        self.compute_reference_rate().to_attempts_per_second() / (WORK * self.parameters.get_vote_rate())
    }
}

#[track_caller]
fn assert_within(label: &str, (min, max): (f64, f64), factor: f64) {
    println!("{label}: {min:.2} to {max:.2}");
    assert!(min * factor >= 1.0 && max <= factor, "{label}: {min} to {max}");
}

#[test]
fn the_work_follows_a_tenfold_change_within_a_minute() {
    for spread_ms in [50.0, 950.0] {
        let mut model = Model::new(spread_ms);
        for hash_rate in [10.0, 1.0] {
            let start_ms = model.now_ms;
            model.hash_rate = hash_rate;
            while (model.mine_height() - 1.0).abs() > 0.25 {
                assert!(model.now_ms - start_ms < 65e3);
            }
            println!("spread {spread_ms} ms, rate {hash_rate}: {:.0} s", (model.now_ms - start_ms) / 1e3);
            model.mine_heights(20);
            assert_within("afterwards", model.mine_heights(300), 1.12);
        }
    }
}

/// Returns the seconds until the work is within 25% of the ideal one, after the hash rate has fallen by `factor`.
fn measure_retargeting_seconds(profile: Profile, factor: f64) -> f64 {
    let mut model = Model { hash_rate: factor, ..Model::from_profile(profile, 950.0) };
    model.mine_heights(100);
    assert_within("before the fall", model.mine_heights(1), 1.25);
    let start_ms = model.now_ms;
    model.hash_rate = 1.0;
    assert!((0..40).any(|_| (model.mine_height() - 1.0).abs() <= 0.25), "the work has not followed in 40 heights");
    let seconds = (model.now_ms - start_ms) / 1e3;
    println!("{profile:?}, factor {factor}: {seconds:.0} s");
    assert_within("after the fall", model.mine_heights(60), 1.3);
    seconds
}

#[test]
fn the_work_follows_a_tenfold_fall_within_ten_minutes_with_15_second_blocks() {
    let seconds = [Profile::OneBlock, Profile::K51].map(|profile| measure_retargeting_seconds(profile, 10.0));
    assert!(seconds.iter().all(|seconds| *seconds < 600.0), "retargeting takes {seconds:.0?} s");
}

#[test]
fn the_work_follows_a_hundredfold_fall_within_a_minute() {
    let seconds = measure_retargeting_seconds(Profile::Fast, 100.0);
    assert!(seconds < 65.0, "retargeting takes {seconds:.0} s");
}

#[test]
#[should_panic(expected = "known issue")]
fn false_timestamps_of_a_majority_have_a_bounded_effect() {
    let slow_clock: FalseClock = |_, now| 1e12 + (now - 1e12) / 10.0;
    let mut model = Model { false_clock: Some(slow_clock), attacker_share: 0.75, ..Model::new(50.0) };
    let (_, max_ratio) = model.mine_heights(60);
    assert!(max_ratio <= 1.25, "known issue: the work reaches {max_ratio:.1} times the ideal one");
}

#[test]
fn an_outage_leaves_the_work_unchanged() {
    for outage_ms in [2e3, 10e3, 30e3, 3_600e3] {
        let mut model = Model::new(50.0);
        model.now_ms += outage_ms;
        assert_within("all miners stopped", model.mine_heights(40), 1.0);
        (model.spread_ms, model.hash_rate) = (outage_ms, 0.5);
        model.mine_height();
        (model.spread_ms, model.hash_rate) = (50.0, 1.0);
        assert_within("partitioned", model.mine_heights(40), 1.0);
    }
}

#[test]
fn an_outage_above_the_reference_rate_lowers_the_work_only_to_that_rate_and_for_40_heights() {
    let mut model = Model { hash_rate: 10.0, ..Model::new(50.0) };
    model.mine_heights(60);
    model.now_ms += 60e3;
    let (min_ratio, _) = model.mine_heights(40);
    assert!(min_ratio >= 0.099, "{min_ratio}");
    assert_within("afterwards", model.mine_heights(40), 1.25);
}

#[test]
fn miners_that_stop_at_the_vote_limit_do_not_lower_the_work() {
    assert_within("60 s per height", Model::new(60e3).mine_heights(10), 1.0);
    let mut model = Model::new(950.0);
    model.hash_rate = 1_000.0;
    model.mine_heights(70);
    assert_within("after a 1,000-fold miner has joined", model.mine_heights(10), 1.12);
}

#[test]
fn late_votes_that_are_older_than_the_samples_raise_the_work() {
    let parameters = Profile::Fast.to_parameters();
    let mut retarget = Retarget::new(parameters.initial_vote_work);
    for height in 30..55 {
        // The quorum alone has the target rate.
        let vote = Vote::new(Hash::ZERO, create_key(0), height * parameters.block_interval_ms, 0);
        let groups = [height, height - 30].map(|height| VoteGroup {
            height,
            vote_work: parameters.initial_vote_work,
            votes: vec![&vote; parameters.votes_per_block as usize],
        });
        retarget.add_votes(&parameters, height, &groups);
    }
    assert!(retarget.vote_work > parameters.initial_vote_work * 3 / 2, "{}", retarget.vote_work);
}

#[test]
fn false_timestamps_have_a_bounded_effect() {
    let clocks: [(&str, FalseClock); 7] = [
        ("zero", |_, _| 0.0),
        ("maximum", |_, _| f64::MAX),
        ("gaining", |_, now| 1e12 + (now - 1e12) * 10.0),
        ("reversed", |_, now| 2e12 - now),
        ("alternating", |height, now| now + [-1e9, 1e9][height as usize % 2]),
        ("rising sawtooth", |height, now| now + ((height % 8) as f64 - 3.5) * 300.0),
        ("falling sawtooth", |height, now| now - ((height % 8) as f64 - 3.5) * 300.0),
    ];
    for spread_ms in [50.0, 950.0] {
        for (name, clock) in clocks {
            let mut model = Model { false_clock: Some(clock), ..Model::new(spread_ms) };
            assert_within(&format!("spread {spread_ms} ms, {name}"), model.mine_heights(2_400), 1.25);
            assert_within("reference rate", (model.compute_reference_ratio(), model.compute_reference_ratio()), 1.03);
        }
    }
}

#[test]
fn the_reference_rate_follows_only_a_change_that_lasts_half_the_window() {
    let mut model = Model::new(50.0);
    model.hash_rate = 10.0;
    for (height_count, expected) in [(1_100, 1.0), (400, 10.0)] {
        model.mine_heights(height_count);
        assert!((model.compute_reference_ratio() / expected - 1.0).abs() < 0.05);
    }
}
