use nilvara_risk::{EPOCH_WEIGHT, SecurityBits};

use super::{recent_votes::VoteGroup, *};
use crate::chain::weights::WeightWindow;

struct Window {
    parameters: Parameters,
    weights: WeightWindow,
}

impl Window {
    fn new(window_epochs: u64) -> Self {
        let genesis = create_genesis(Parameters { window_epochs, ..Profile::Fast.to_parameters() });
        Self { weights: WeightWindow::new(&genesis.build_signer_table()), parameters: genesis.parameters }
    }

    /// Adds (key index, vote count) pairs. The current epoch starts above height 1.
    fn add_votes(&mut self, height: u64, vote_work: Work, vote_counts: impl IntoIterator<Item = (u32, usize)>) {
        let create_vote = |(index, count)| (Vote::new(Hash::ZERO, create_key(index), 0, 0), count);
        let distinct: Vec<_> = vote_counts.into_iter().map(create_vote).collect();
        let votes: Vec<_> = distinct.iter().flat_map(|(vote, count)| std::iter::repeat_n(vote, *count)).collect();
        for votes in votes.chunks(self.parameters.get_vote_limit()) {
            self.weights.add_votes(1, &VoteGroup { height, vote_work, votes: votes.into() }, |_| true);
        }
    }

    fn add_epoch(&mut self, vote_counts: impl IntoIterator<Item = (u32, usize)>) -> Option<SignerTable> {
        self.add_votes(1, 1, vote_counts);
        self.weights.close_epoch(&self.parameters)
    }
}

#[track_caller]
fn assert_percentages(table: Option<SignerTable>, expected: &[(u32, u128)]) {
    let table = table.unwrap();
    let to_percentage = |signer: &Signer| (signer.key, u128::from(signer.weight) * 100 / table.compute_total_weight());
    let expected = Vec::from_iter(expected.iter().map(|(index, percentage)| (create_key(*index), *percentage)));
    assert_eq!(Vec::from_iter(table.signers.iter().map(to_percentage)), expected);
}

#[test]
fn founders_and_old_work_age_out() {
    let mut window = Window::new(4);
    assert_percentages(window.add_epoch([(1, 4_096)]), &[(0, 75), (1, 25)]);
    assert_percentages(window.add_epoch([(2, 4_096)]), &[(0, 50), (1, 25), (2, 25)]);
    window.add_epoch([(2, 4_096)]);
    assert_percentages(window.add_epoch([(2, 4_096)]), &[(1, 25), (2, 75)]);
    assert_percentages(window.add_epoch([(2, 4_096)]), &[(2, 100)]);
}

#[test]
fn epochs_count_equally_at_any_work() {
    let mut window = Window::new(4);
    window.add_epoch([(1, 4_096)]);
    window.add_votes(1, Work::MAX, [(2, 8_192)]);
    assert_percentages(window.add_epoch([]), &[(0, 50), (1, 25), (2, 25)]);
}

#[test]
fn a_late_vote_counts_its_work_in_the_epoch_of_its_height() {
    let mut window = Window::new(2);
    window.add_epoch([(1, 8_192)]);
    window.add_votes(0, 2, [(2, 4_096)]);
    assert_percentages(window.add_epoch([(3, 8_192)]), &[(1, 25), (2, 25), (3, 50)]);
    assert_percentages(window.add_epoch([(3, 8_192)]), &[(3, 100)]);
}

#[test]
fn keys_below_the_floor_have_no_weight() {
    assert_percentages(Window::new(1).add_epoch([(1, 19_996), (2, 3), (3, 1)]), &[(1, 99), (2, 0)]);
}

#[test]
fn too_few_votes_yield_no_table() {
    assert_eq!(Window::new(4).add_epoch([(1, 128)]), None);
}

/// Returns the table of a window in which two new miners have all work except `percentage`, which is below the floor.
fn build_table_with_small_keys(attacker_share: f64, percentage: u32) -> Option<SignerTable> {
    let (mut window, vote_count) = (Window::new(1), (100 - percentage as usize) * 2_000);
    window.parameters.attacker_share = attacker_share;
    window.add_epoch((0..percentage * 200).map(|index| (3 + index, 20)).chain([(1, vote_count), (2, vote_count)]))
}

#[test]
fn vacant_weight_keeps_the_attacker_below_a_third_and_the_honest_signers_a_quorum() {
    for percentage in [0, 20, 25, 28, 31, 34, 40] {
        let table = build_table_with_small_keys(0.25, percentage);
        assert_eq!(table.is_some(), percentage <= 31, "{percentage}%");
        let Some(table) = table else { continue };
        assert_eq!(table.find_index(&VACANT_KEY).is_some(), percentage >= 25);
        // At 31% the vacant weight is at its limit, which meets only `risk_bound`.
        assert!(table.signer_risk <= if percentage < 31 { SecurityBits::MAX.to_probability() } else { 1e-9 });
        let (window_weight, total_weight) = (u128::from(EPOCH_WEIGHT), table.compute_total_weight());
        assert!(window_weight / 4 * 3 < total_weight, "{percentage}%");
        // Of the honest 75% of the window, 22% may be below the floor.
        assert!(percentage < 25 || is_quorum(window_weight * 53 / 100, total_weight), "{percentage}%");
    }
}

/// Key 1 is honest with half of the work, key 2 is the attacker's, and `key_count` honest keys divide the last quarter.
#[test]
#[should_panic(expected = "assumption")]
fn honest_signers_are_a_quorum_beside_a_silent_quarter_if_another_quarter_is_below_the_floor() {
    for key_count in [5_000, 12_500] {
        let small_miners = (0..key_count).map(|index| (3 + index, 100_000 / key_count as usize));
        let table = Window::new(1).add_epoch(small_miners.chain([(1, 200_000), (2, 100_000)])).unwrap();
        let honest_signers = table.signers.iter().filter(|signer| ![create_key(2), VACANT_KEY].contains(&signer.key));
        let honest_weight = honest_signers.map(|signer| u128::from(signer.weight)).sum();
        let total_weight = table.compute_total_weight();
        assert!(
            is_quorum(honest_weight, total_weight),
            "assumption: honest_weight is {honest_weight} of {total_weight} with key_count {key_count}"
        );
    }
}

#[test]
#[should_panic(expected = "assumption")]
fn the_table_is_updated_if_a_third_of_the_work_is_below_the_floor() {
    assert!(build_table_with_small_keys(0.25, 34).is_some(), "assumption");
}

#[test]
fn the_vacant_weight_is_limited_even_if_the_risk_is_low() {
    assert!(build_table_with_small_keys(0.15, 55).is_some());
    assert_eq!(build_table_with_small_keys(0.15, 60), None);
}

#[test]
fn the_signature_that_any_key_of_small_order_accepts_is_invalid_for_the_vacant_key() {
    for (key, is_valid) in [(PublicKey::default(), true), (VACANT_KEY, false)] {
        let claim = SignatureClaim { key, message: Hash::ZERO, signature: Signature([0; 64]) };
        assert_eq!([claim.is_valid(), verify_batch(&[claim; 64])], [is_valid; 2]);
    }
}

#[test]
fn short_lived_keys_neither_bloat_the_state_nor_displace_800_miners() {
    for (votes_per_key, size_limit) in [(1, 1_500_000), (4, 3_100_000)] {
        let (mut window, key_count) = (Window::new(24), 16_000 / votes_per_key as u32);
        for epoch in 1..=26 {
            let short_lived = (0..key_count).map(|index| (epoch * key_count + index, votes_per_key));
            let table = window.add_epoch((1..=800).map(|index| (index, 60)).chain(short_lived)).unwrap();
            assert!(epoch < 3 || (1..=800).all(|index| table.find_index(&create_key(index)).is_some()));
        }
        let size = encode(&window.weights).len();
        println!("{votes_per_key} votes per key: {size} bytes");
        assert!(size < size_limit);
    }
}

#[test]
fn late_votes_of_a_key_that_has_handed_over_announce_its_return_to_the_table() {
    for (late_vote_count, expected) in [(1, false), (64, true)] {
        let (mut window, previous_key) = (Window::new(2), create_key(1));
        window.weights.add_handover(KeyHandover { previous_key, next_key: create_key(2) });
        window.add_epoch([(1, 8_192)]);
        window.add_votes(0, 1, [(1, late_vote_count)]);
        assert_eq!(window.weights.may_enter_table(&window.parameters, &previous_key), expected);
        assert_eq!(window.add_epoch([(2, 8_192)]).unwrap().find_index(&previous_key).is_some(), expected);
    }
}
