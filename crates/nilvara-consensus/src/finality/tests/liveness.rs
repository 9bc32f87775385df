//! When signers sign: latency, epochs and the tie-break.

use std::sync::Arc;

use nilvara_types::*;

use super::{cluster::Cluster, node::*};
use crate::{
    Effect, EngineOptions, Now,
    finality::{BlockId, ChainView, draw_tie_break_signer},
};

fn get_max_latency(cluster: &Cluster) -> u64 {
    *cluster.latencies_ms.iter().max().unwrap()
}

#[test]
fn every_height_is_final_two_message_delays_after_confirmation() {
    let mut cluster = Cluster::new(4);
    cluster.run_for(30_500);
    assert_eq!(cluster.latencies_ms, [7_200; 23]);
    assert_eq!(cluster.certificate_broadcast_count, 0);
}

#[test]
fn staggered_signers_finalize_one_message_delay_after_a_quorum_confirms() {
    let mut cluster = Cluster::new(7);
    for (index, conditions) in cluster.conditions.iter_mut().enumerate() {
        conditions.confirmation_ms = Some(6_000 + 700 * index as u64);
    }
    cluster.run_for(30_000);
    assert_eq!(cluster.latencies_ms, [6_000 + 700 * 4 + 100; 21]);
}

#[test]
fn prepare_certificate_alone_finalizes_no_unconfirmed_block() {
    let mut cluster = Cluster::new(4);
    cluster.conditions[2..].iter_mut().for_each(|conditions| conditions.confirmation_ms = None);
    cluster.run_for(60_000);
    assert!(cluster.signed.iter().any(|&(index, statement)| index == 3 && statement.phase == Phase::Prepare));
    assert!(cluster.signed.iter().all(|&(index, statement)| index < 2 || statement.phase == Phase::Prepare));
    assert_eq!(cluster.latencies_ms, []);
}

#[test]
fn signing_without_margin_skips_the_confirmation_time() {
    let options = EngineOptions { sign_without_margin: true, ..EngineOptions::default() };
    let mut cluster = Cluster::with_options(build_genesis(4, 10_000), 4, options);
    cluster.run_for(20_500);
    assert_eq!(cluster.latencies_ms[5..], [200; 15]);
}

#[test]
fn epoch_change_to_other_signers_adds_no_latency() {
    let mut cluster = Cluster::with_options(build_genesis(4, 5), 7, EngineOptions::default());
    let signers: Vec<_> = (3..7).map(|index| Signer { key: derive_key(index), weight: 1 }).collect();
    cluster.nodes.iter_mut().for_each(|node| node.next_table.signers = signers.clone());
    cluster.run_for(40_500);
    assert_eq!(cluster.latencies_ms, [7_200; 33]);
    assert!(cluster.signed.iter().all(|&(index, statement)| index == 3 || (index < 3) == (statement.epoch == 0)));
}

#[test]
fn blocks_signed_beyond_a_boundary_are_signed_again_in_the_next_epoch() {
    let mut cluster = Cluster::with_options(build_genesis(4, 5), 4, EngineOptions::default());
    cluster.delay_ms = 1_500;
    cluster.run_for(45_000);
    assert!(cluster.signed.iter().any(|(_, statement)| (statement.epoch, statement.height) == (0, 6)));
    assert!(cluster.latencies_ms.len() > 30);
    assert!(get_max_latency(&cluster) <= 7_000 + 4 * 1_500);
}

fn build_balanced_cluster(node_count: usize, options: EngineOptions) -> Cluster {
    let mut cluster = Cluster::with_options(build_genesis(node_count, 10_000), node_count, options);
    cluster.branch_tips.push(cluster.branch_tips[0].clone());
    cluster
}

#[test]
fn tie_break_resolves_level_branches_only_after_the_stall_timeout() {
    let mut cluster = build_balanced_cluster(4, EngineOptions::default());
    cluster.run_for(11_000);
    assert_eq!(cluster.signed, []);
    cluster.run_until_finality_advances(10_000);
}

#[test]
fn tie_break_resolves_level_branches_without_margin() {
    let options = EngineOptions { sign_without_margin: true, ..EngineOptions::default() };
    assert!(build_balanced_cluster(4, options).run_until_finality_advances(15_000) > 10_000);
}

/// Returns the tie-break of the signer that is drawn for `height`.
pub(super) fn build_tie_break(checkpoint: &Checkpoint, BlockId { height, hash }: BlockId) -> ConsensusMessage {
    let mut tie_break = TieBreak { boundary: checkpoint.boundary, height, block: hash, signature: Signature([0; 64]) };
    tie_break.signature =
        sign_as(draw_tie_break_signer(checkpoint, height).unwrap(), &tie_break.compute_signing_hash());
    ConsensusMessage::TieBreak(tie_break)
}

#[test]
fn tie_break_far_below_the_tip_is_ignored() {
    for (height, is_expected) in [(7, false), (8, true)] {
        let mut cluster = build_balanced_cluster(4, EngineOptions::default());
        cluster.run_for(height * 1_000);
        let tie_break = build_tie_break(&Checkpoint::from_genesis(&cluster.genesis), (&cluster.branch_tips[0]).into());
        (0..4).for_each(|index| cluster.inject_message(index, tie_break.clone()));
        cluster.run_for(12_050 - height * 1_000);
        assert_eq!(cluster.signed.iter().any(|signed| signed.1.height == height), is_expected);
    }
}

#[test]
fn attacker_that_equivocates_in_its_tie_break_turns_costs_only_those_turns() {
    let mut cluster = build_balanced_cluster(4, EngineOptions::default());
    let checkpoint = Checkpoint::from_genesis(&cluster.genesis);
    let attacker_key = draw_tie_break_signer(&checkpoint, 12).unwrap();
    cluster.conditions[usize::from(checkpoint.table.find_index(&attacker_key).unwrap())].is_online = false;
    cluster.run_for(12_000);
    while draw_tie_break_signer(&checkpoint, cluster.branch_tips[0].height()) == Some(attacker_key) {
        for index in 0..4 {
            cluster.inject_message(index, build_tie_break(&checkpoint, (&cluster.branch_tips[index % 2]).into()));
        }
        cluster.run_for(1_000);
    }
    let first_round = || cluster.signed.iter().map(|signed| signed.1).filter(|statement| statement.height == 12);
    assert_ne!(first_round().min(), first_round().max(), "the attacker must have split the honest signers");
    cluster.run_until_finality_advances(7_500);
}

#[test]
fn tie_breaks_continue_until_the_blocks_from_before_the_first_advance_are_final() {
    let mut cluster = build_balanced_cluster(4, EngineOptions::default());
    let find_root = |cluster: &Cluster| cluster.nodes[0].finality.find_root(&cluster.nodes[0].chain);
    // The tie-break of height 12 moves the root.
    cluster.run_for(13_000);
    let first_root = find_root(&cluster);
    cluster.run_for(3_000);
    assert_ne!(find_root(&cluster), first_root);
    cluster.run_until_finality_advances(7_500);
    let tip_height = cluster.branch_tips[0].height();
    cluster.run_until(7_500, |cluster| cluster.nodes.iter().all(|node| node.finality.stall.is_none()));
    assert_eq!(cluster.nodes[0].get_final_height(), tip_height);
}

#[test]
fn tie_break_never_overrides_a_confirmed_block() {
    let mut cluster = build_balanced_cluster(7, EngineOptions::default());
    let checkpoint = Checkpoint::from_genesis(&cluster.genesis);
    let drawn_index =
        usize::from(checkpoint.table.find_index(&draw_tie_break_signer(&checkpoint, 12).unwrap()).unwrap());
    cluster.run_for(2_000);
    for (index, node) in cluster.nodes.iter_mut().enumerate() {
        node.chain.confirmed_tip = cluster.branch_tips[index % 2].hash();
    }
    // Until the prepares arrive, the tie-break is the only reason to sign at its height.
    cluster.run_for(10_150);
    let signer_indexes: Vec<_> =
        cluster.signed.iter().filter(|signed| signed.1.height == 12).map(|signed| signed.0).collect();
    assert!(signer_indexes.len() >= 3 && signer_indexes.iter().all(|index| index % 2 == drawn_index % 2));
}

#[test]
fn signer_follows_a_third_of_the_weight_off_its_root() {
    let mut cluster = build_balanced_cluster(4, EngineOptions::default());
    cluster.run_for(5_000);
    let root = cluster.nodes[0].finality.build_statement((&cluster.branch_tips[0]).into(), Phase::Prepare);
    cluster.inject_message(0, ConsensusMessage::Certificate(build_certificate(root, 1..4)));
    cluster.run_for(1_000);
    let rival = cluster.nodes[0].finality.build_statement((&cluster.branch_tips[1]).into(), Phase::Prepare);
    for signer_index in [2, 3] {
        assert!(!cluster.signed.contains(&(0, rival)));
        cluster.inject_message(0, ConsensusMessage::Attestation(build_attestation(rival, signer_index)));
        cluster.run_for(50);
    }
    assert!(cluster.signed.contains(&(0, rival)));
}

/// Returns the node with the turn at `turn_height`, and a block at height 1 that it lacks. Its tip is at height 11, and
/// it stalls at 12 s.
pub(super) fn build_stalled_node(turn_height: u64) -> (TestNode, Arc<Block>) {
    let genesis = build_genesis(4, 10_000);
    let checkpoint = Checkpoint::from_genesis(&genesis);
    let index = checkpoint.table.find_index(&draw_tie_break_signer(&checkpoint, turn_height).unwrap()).unwrap();
    let mut cluster = Cluster::new(4);
    cluster.conditions.iter_mut().for_each(|conditions| conditions.confirmation_ms = None);
    cluster.run_for(11_950);
    (cluster.nodes.remove(index.into()), build_block(&genesis.build_block(), 7, Vec::new()))
}

pub(super) fn certify_block(node: &mut TestNode, now: Now, block: &Arc<Block>) {
    let other_indexes = (0..4).filter(|index| node.finality.own_index != Some(*index)).map(usize::from);
    let certificate = build_certificate(node.finality.build_statement(block.into(), Phase::Prepare), other_indexes);
    node.handle_message(now, PeerId(1), ConsensusMessage::Certificate(certificate));
}

pub(super) fn poll_named_blocks(node: &mut TestNode, now: Now) -> Vec<Hash> {
    let get_block = |effect| match effect {
        Effect::Broadcast { message: ConsensusMessage::TieBreak(tie_break), .. } => Some(tie_break.block),
        _ => None,
    };
    node.poll_effects(now).into_iter().filter_map(get_block).collect()
}

#[test]
fn stalled_signer_names_nothing_for_one_stall_timeout_while_it_lacks_a_certified_block() {
    for (is_certified, expected_ms) in [(false, 12_000), (true, 24_000)] {
        let ((mut node, rival), now) = (build_stalled_node(11), build_now(12_000));
        if is_certified {
            certify_block(&mut node, now, &rival);
        }
        let named_at_ms = (12_000..30_000).step_by(1_000).find(|&time_ms| {
            let now = build_now(time_ms);
            node.record_heartbeats(now, 0, 0, true);
            !poll_named_blocks(&mut node, now).is_empty()
        });
        assert_eq!(named_at_ms, Some(expected_ms));
    }
}

#[test]
fn heights_below_an_abandoned_tip_have_tie_breaks_again() {
    let ((mut node, rival), now) = (build_stalled_node(2), build_now(12_000));
    node.poll_effects(now);
    let child = build_block(&rival, 0, Vec::new());
    [&rival, &child].into_iter().for_each(|block| node.chain.insert_block(block));
    certify_block(&mut node, now, &rival);
    assert_eq!(poll_named_blocks(&mut node, now), [child.hash()]);
}

#[test]
fn tie_break_also_certifies_the_three_heights_below_it() {
    let mut cluster = build_balanced_cluster(4, EngineOptions::default());
    cluster.run_for(12_500);
    let certified_blocks = cluster.nodes[0].finality.pool.list_certified_blocks();
    assert_eq!(Vec::from_iter(certified_blocks.map(|block| block.height)), [12, 11, 10, 9]);
}

#[test]
fn unconfirmed_root_is_prepared_again_after_a_boundary_but_not_committed() {
    let mut cluster = Cluster::with_options(build_genesis(4, 5), 4, EngineOptions::default());
    cluster.conditions.iter_mut().for_each(|conditions| conditions.confirmation_ms = None);
    let certificates = [(6_000, Phase::Commit), (2_000, Phase::Prepare)].map(|(duration_ms, phase)| {
        cluster.run_for(duration_ms);
        build_certificate(cluster.nodes[0].finality.build_statement((&cluster.branch_tips[0]).into(), phase), 0..3)
    });
    for certificate in certificates {
        (0..4).for_each(|index| cluster.inject_message(index, ConsensusMessage::Certificate(certificate.clone())));
    }
    cluster.run_for(500);
    let node = &cluster.nodes[0];
    assert_eq!((node.get_final_height(), node.finality.find_root(&node.chain)), (5, cluster.branch_tips[0].hash()));
    assert!(cluster.signed.iter().all(|(_, statement)| (statement.epoch, statement.phase) == (1, Phase::Prepare)));
}

#[test]
fn tie_break_signers_are_drawn_by_weight() {
    let mut checkpoint = Checkpoint::from_genesis(&build_genesis(2, 10));
    checkpoint.table.signers[1].weight = 3;
    let draw_count =
        (0..4_000).filter(|&height| draw_tie_break_signer(&checkpoint, height) == Some(derive_key(0))).count();
    assert!((850..1_150).contains(&draw_count), "a quarter of the weight won {draw_count} of 4000 draws");
}

#[test]
fn tie_break_selects_overdue_blocks_only_for_four_delay_bounds_after_signing_resumes() {
    let mut cluster = Cluster::new(4);
    cluster.conditions.iter_mut().for_each(|conditions| conditions.confirmation_ms = None);
    cluster.run_for(15_000);
    cluster.nodes.iter_mut().for_each(|node| node.chain.is_every_block_overdue = true);
    cluster.conditions[2..].iter_mut().for_each(|conditions| conditions.side = 1);
    cluster.run_for(15_000);
    cluster.conditions.iter_mut().for_each(|conditions| conditions.side = 0);
    cluster.run_until(10_000, |cluster| cluster.nodes[0].finality.monitor.find_suspension_reason().is_none());
    let resumed_height = cluster.branch_tips[0].height();
    cluster.run_for(20_000);
    let root_height = cluster.nodes[0].finality.pool.list_certified_blocks().next().unwrap().height;
    assert!((resumed_height + 7..=resumed_height + 8).contains(&root_height), "{resumed_height} {root_height}");
}

#[test]
fn signer_names_no_rival_of_a_block_that_it_prepared_with_a_third_of_the_weight() {
    for (signer_count, expected_count) in [(1, 1), (2, 0)] {
        // In its turn at height 11, the node would prepare its tip instead of `rival`.
        let draw_signer = |height| draw_tie_break_signer(&Checkpoint::from_genesis(&build_genesis(4, 10_000)), height);
        let turn_height = (12..).find(|&height| draw_signer(height) != draw_signer(11)).unwrap();
        let ((mut node, rival), now) = (build_stalled_node(turn_height), build_now(12_000));
        let mut tip = node.chain.find_validated_block(&node.chain.tip).unwrap().clone();
        node.chain.insert_block(&rival);
        node.chain.tip = tip.hash();
        let (statement, own_index) =
            (node.finality.build_statement((&rival).into(), Phase::Prepare), node.finality.own_index);
        for index in (0..4).filter(|index| own_index != Some(*index)).take(signer_count) {
            node.handle_message(
                now,
                PeerId(1),
                ConsensusMessage::Attestation(build_attestation(statement, index.into())),
            );
        }
        // The own prepare is not delivered, so no certificate forms.
        node.finality.poll_messages(now, &node.chain, &mut Vec::new());
        node.finality.poll_signing(now, &node.chain, &mut Vec::new());
        while tip.height() < turn_height {
            tip = build_block(&tip, 0, Vec::new());
            node.chain.insert_block(&tip);
        }
        assert_eq!(poll_named_blocks(&mut node, now).len(), expected_count);
    }
}

#[test]
fn own_commit_above_a_boundary_is_repeated_without_a_new_confirmation() {
    let mut cluster = Cluster::with_options(build_genesis(4, 5), 4, EngineOptions::default());
    cluster.conditions.iter_mut().for_each(|conditions| conditions.confirmation_ms = None);
    cluster.run_for(8_000);
    cluster.nodes.iter_mut().for_each(|node| node.chain.confirmed_tip = node.chain.tip);
    let is_commit = |signed: &&(usize, Statement)| (signed.1.phase, signed.1.height) == (Phase::Commit, 8);
    cluster.run_until(500, |cluster| cluster.signed.iter().filter(is_commit).count() == 4);
    cluster.nodes.iter_mut().for_each(|node| node.chain.confirmed_tip = node.chain.final_block.hash());
    cluster.run_for(3_000);
    assert_eq!(cluster.nodes[0].get_final_height(), 8);
}

#[test]
fn commit_certificate_above_a_boundary_is_the_interim_root_until_the_next_epoch_has_a_root() {
    let mut cluster = Cluster::with_options(build_genesis(4, 5), 4, EngineOptions::default());
    cluster.conditions.iter_mut().for_each(|conditions| conditions.confirmation_ms = None);
    cluster.run_for(8_000);
    let statement = cluster.nodes[0].finality.build_statement((&cluster.branch_tips[0]).into(), Phase::Commit);
    let certificate = ConsensusMessage::Certificate(build_certificate(statement, 0..3));
    (0..4).for_each(|index| cluster.inject_message(index, certificate.clone()));
    let interim_roots = [50, 500].map(|duration_ms| {
        cluster.run_for(duration_ms);
        cluster.nodes[0].finality.find_interim_root(&cluster.nodes[0].chain)
    });
    assert_eq!(interim_roots, [Some(statement.block), None]);
}

#[test]
fn tie_break_starts_if_the_root_falls_behind_although_older_blocks_become_final() {
    let mut cluster = Cluster::new(4);
    cluster.run_for(10_000);
    // Two blocks become final in each step, so the gap between final blocks stays below the stall timeout.
    for step in 1..=5 {
        cluster.conditions.iter_mut().for_each(|conditions| conditions.confirmation_ms = Some(7_000 + 3_000 * step));
        let final_count = cluster.latencies_ms.len();
        cluster.run_for(5_000);
        assert!(step > 2 || cluster.latencies_ms.len() > final_count);
    }
    let prepared_height = cluster.signed.iter().map(|(_, statement)| statement.height).max().unwrap();
    assert!(prepared_height + 1 >= cluster.branch_tips[0].height(), "prepared_height is {prepared_height}");
}

#[test]
fn old_final_block_keeps_the_window_for_prepares_above_the_height_limit() {
    // A stall of 100 s allows 25 increments of another node's limit.
    for (height, is_expected) in [(11 + 25 + 32, true), (11 + 25 + 33, false)] {
        let ((mut node, block), now) = (build_stalled_node(12), build_now(100_000));
        node.chain.height_limit = Some(11);
        node.poll_effects(now);
        node.chain.insert_block(&block);
        node.finalize_block(now, block.hash(), None);
        let statement = node.finality.build_statement(BlockId { height, hash: Hash::ZERO }, Phase::Prepare);
        let other_index = usize::from(node.finality.own_index == Some(0));
        node.handle_message(now, PeerId(1), ConsensusMessage::Attestation(build_attestation(statement, other_index)));
        node.poll_effects(now);
        assert_eq!(node.finality.get_highest_prepared_height() == height, is_expected);
    }
}
