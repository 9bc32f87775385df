//! When one stalled signer has a provisional root.

use nilvara_types::Phase::{Commit, Prepare};

use super::{liveness::certify_block, node::*, turns::Fixture};
use crate::finality::{BlockId, ChainView};

/// Modifies the fixture, given its root.
type Change = fn(&mut Fixture, BlockId);

/// Sends one prepare at height 11, applies `change`, and moves the root to a rival at height 5, which it returns.
fn build_short_branch(change: Change) -> (Fixture, BlockId) {
    let mut fixture = Fixture::new();
    let root = fixture.add_child(fixture.blocks[4], 1);
    fixture.send_attestations(Prepare, &[fixture.blocks[11]]);
    change(&mut fixture, root);
    fixture.move_root(root);
    (fixture, root)
}

#[test]
fn single_prepare_off_the_root_moves_the_fork_choice_and_the_names_only_three_heights_above_the_tip() {
    for (tip_height, is_expected) in [(8, true), (9, false)] {
        let mut fixture = Fixture::new();
        let (root, block) = (fixture.add_child(fixture.blocks[tip_height - 1], 1), fixture.blocks[11]);
        fixture.move_root(root);
        // A root at height 9 suppresses the provisional root for 24 s.
        fixture.poll_prepare(24_000);
        fixture.send_attestations(Prepare, &[block]);
        assert_eq!(fixture.poll_provisional_root(), is_expected.then_some(block));
        fixture.node.chain.tip = block.hash;
        fixture.send_name(block);
        assert_eq!(fixture.poll_prepare(0) == block, is_expected);
        fixture.move_root(block);
        assert_eq!(fixture.poll_provisional_root(), None);
    }
}

#[test]
fn after_a_successful_turn_a_provisional_root_needs_a_third_of_the_weight_for_two_stall_timeouts() {
    for (signer_count, elapsed_ms, is_expected) in [(1, 0, false), (2, 0, true), (1, 23_500, false), (1, 23_750, true)]
    {
        let mut fixture = Fixture::new();
        fixture.follow_name(fixture.blocks[11]);
        fixture.move_root(fixture.blocks[11]);
        fixture.time_ms += elapsed_ms;
        let parent = (0..2).fold(fixture.blocks[11], |parent, _| fixture.add_child(parent, 0));
        let siblings = [0, 1].map(|variant| fixture.add_child(parent, variant));
        fixture.send_attestations(Prepare, &siblings[..signer_count]);
        assert_eq!(
            fixture.poll_provisional_root(),
            siblings.into_iter().take(signer_count).max().filter(|_| is_expected)
        );
    }
}

#[test]
fn signer_that_has_committed_the_root_selects_no_provisional_root_off_it() {
    let mut fixture = Fixture::new();
    let root = fixture.add_child(fixture.blocks[4], 1);
    fixture.node.chain.confirmed_tip = root.hash;
    fixture.move_root(root);
    assert_eq!(fixture.node.finality.get_own_state().commit_height, 5);
    fixture.node.chain.confirmed_tip = fixture.blocks[0].hash;
    fixture.send_attestations(Prepare, &[fixture.blocks[11]]);
    assert_eq!(fixture.poll_provisional_root(), None);
}

#[test]
fn provisional_root_needs_a_stall_a_timely_quorum_and_an_admissible_block() {
    let cases: [(&str, Change, bool); 7] = [
        ("no stall", |fixture, _| fixture.time_ms -= 50, false),
        ("late quorum", |fixture, _| (fixture.time_ms, fixture.heartbeat_delay_ms) = (12_250, 2_001), false),
        ("confirmed ancestor", |fixture, _| fixture.node.chain.confirmed_tip = fixture.blocks[4].hash, true),
        ("confirmed rival", |fixture, root| fixture.node.chain.confirmed_tip = root.hash, false),
        ("overdue block", |fixture, _| fixture.node.chain.is_every_block_overdue = true, false),
        ("commit of a quarter", |fixture, root| fixture.send_attestations(Commit, &[root]), true),
        ("commit of over a third", |fixture, root| fixture.send_attestations(Commit, &[root; 2]), false),
    ];
    for (name, change, is_expected) in cases {
        let (Fixture { node, blocks, .. }, _) = build_short_branch(change);
        assert_eq!(node.finality.find_provisional_root(&node.chain), is_expected.then_some(blocks[11]), "{name}");
    }
}

#[test]
fn provisional_root_lasts_beyond_three_stall_timeouts_only_if_it_extends_the_root() {
    for extends_root in [false, true] {
        let (mut fixture, _) = build_short_branch(|_, _| {});
        if extends_root {
            fixture.move_root(fixture.blocks[6]);
        }
        fixture.node.chain.tip = fixture.blocks[11].hash;
        fixture.poll_prepare(35_500);
        assert_eq!(fixture.poll_provisional_root(), Some(fixture.blocks[11]));
        assert_eq!(fixture.poll_provisional_root().is_some(), extends_root);
    }
}

#[test]
fn stored_prepare_becomes_the_provisional_root_after_a_restart() {
    let mut fixture = Fixture::new();
    fixture.follow_name(fixture.blocks[11]);
    let (index, state) = (fixture.node.finality.own_index.unwrap().into(), fixture.node.signing_state.clone());
    let node = TestNode::new(&build_genesis(4, 10_000), index, state, &Default::default(), build_now(fixture.time_ms));
    fixture.node.finality = node.finality;
    fixture.node.chain.tip = fixture.add_child(fixture.blocks[4], 1).hash;
    fixture.poll_prepare(12_000);
    assert_eq!(fixture.poll_provisional_root(), Some(fixture.blocks[11]));
}

#[test]
fn new_root_or_pruning_ends_the_provisional_root_before_the_next_evaluation() {
    for is_pruned in [false, true] {
        let ((Fixture { mut node, blocks, .. }, root), now) = (build_short_branch(|_, _| {}), build_now(12_000));
        assert_eq!(node.finality.find_provisional_root(&node.chain), Some(blocks[11]));
        let next_root = node.chain.find_validated_block(&blocks[6].hash).unwrap().clone();
        match is_pruned {
            true => node.finalize_block(now, root.hash, None),
            false => certify_block(&mut node, now, &next_root),
        }
        node.finality.poll_messages(now, &node.chain, &mut Vec::new());
        assert_eq!(node.finality.find_provisional_root(&node.chain), None);
    }
}

#[test]
fn prepare_of_a_validated_block_is_accepted_over_32_heights_above_the_tip() {
    let mut fixture = Fixture::new();
    let block = (0..33).fold(fixture.blocks[11], |parent, _| fixture.add_child(parent, 0));
    fixture.send_attestations(Prepare, &[block]);
    assert_eq!(fixture.poll_provisional_root(), Some(block));
}
