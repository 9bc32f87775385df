//! Rule T.

use std::sync::Arc;

use nilvara_consensus::chain::BlockDraft;
use nilvara_types::{
    BlockBody, ChainOperation, ClockProof, ClockReading, ConsensusMessage, Hash, Parameters, PayloadCommitment, Phase,
    Profile, Signature, Vote,
};

use crate::cluster::Cluster;

const YEAR_MS: i64 = 365 * 86_400_000;

/// Restarts the nodes at `indexes` with wrong clocks.
fn set_clock_offsets(cluster: &mut Cluster, indexes: std::ops::Range<usize>, offset_ms: i64) {
    for index in indexes {
        cluster.nodes[index].clock_offset_ms = offset_ms;
        cluster.restart_node(index, None);
    }
}

/// Returns how far the time of the last node's tip is ahead of the true time.
fn measure_lead_ms(cluster: &Cluster) -> i64 {
    let tip = cluster.nodes.last().unwrap().engine.tree().tip();
    tip.block.header().timestamp_ms as i64 - cluster.read_clocks(0).wall_ms as i64
}

/// Runs the cluster, and returns the lowest and the highest result of [`measure_lead_ms`].
fn measure_lead_range(cluster: &mut Cluster, seconds: usize) -> (i64, i64) {
    let leads = Vec::from_iter((0..8 * seconds).map(|_| {
        cluster.run_steps(1);
        measure_lead_ms(cluster)
    }));
    let blocks = &cluster.nodes.last().unwrap().disk.stored_blocks;
    assert!(blocks.is_sorted_by_key(|(block, _)| block.header().timestamp_ms));
    (*leads.iter().min().unwrap(), *leads.iter().max().unwrap())
}

#[test]
fn wrong_clocks_on_under_a_third_of_the_weight_neither_move_the_time_nor_stop_finality() {
    for offset_ms in [-YEAR_MS, -240_000, 240_000, YEAR_MS] {
        let mut cluster = Cluster::new(7);
        set_clock_offsets(&mut cluster, 0..2, offset_ms);
        cluster.run_seconds(10.0);
        let (min_lead_ms, max_lead_ms) = measure_lead_range(&mut cluster, 15);
        assert!(min_lead_ms > -2_000 && max_lead_ms <= 0, "offset_ms {offset_ms}: {min_lead_ms} to {max_lead_ms}");
        cluster.assert_progress();
    }
}

#[test]
fn clocks_that_are_corrected_after_each_start_do_not_move_the_time() {
    for offset_ms in [7_200_000, -7_200_000] {
        let mut cluster = Cluster::new(5);
        cluster.run_seconds(8.0);
        for index in 0..3 {
            set_clock_offsets(&mut cluster, index..index + 1, offset_ms);
            cluster.run_seconds(2.0);
            cluster.nodes[index].clock_offset_ms = 0;
            cluster.run_seconds(8.0);
        }
        let (min_lead_ms, max_lead_ms) = measure_lead_range(&mut cluster, 20);
        assert!(min_lead_ms > -2_000 && max_lead_ms <= 0, "offset_ms {offset_ms}: {min_lead_ms} to {max_lead_ms}");
        cluster.assert_progress();
    }
}

#[test]
fn the_first_block_waits_for_the_timestamp_of_the_genesis() {
    let parameters = Parameters { initial_vote_work: 1, ..Profile::Fast.to_parameters() };
    let start_ms = Cluster::new(1).read_clocks(0).wall_ms;
    let mut cluster = Cluster::with_genesis_time(&[1; 4], parameters, start_ms + 60_000);
    set_clock_offsets(&mut cluster, 0..1, YEAR_MS);
    for index in 1..4 {
        for (offset_ms, seconds) in [(YEAR_MS, 4.0), (0, 6.0)] {
            cluster.nodes[index].clock_offset_ms = offset_ms;
            cluster.run_seconds(seconds);
        }
    }
    cluster.run_seconds(29.0);
    assert_eq!(cluster.get_status(3).tip_height, 0);
    cluster.run_seconds(14.0);
    assert!((-2_000..=0).contains(&measure_lead_ms(&cluster)), "{}", measure_lead_ms(&cluster));
    // Once the chain has blocks, a clock before the genesis stops nothing.
    set_clock_offsets(&mut cluster, 0..4, -YEAR_MS);
    cluster.run_seconds(15.0);
    cluster.assert_progress();
}

#[test]
fn votes_with_false_timestamps_in_every_block_move_the_time_by_at_most_four_delay_bounds() {
    for offset_ms in [-YEAR_MS, YEAR_MS] {
        let mut cluster = Cluster::new(4);
        cluster.run_seconds(8.0);
        cluster.nodes.iter_mut().for_each(|node| node.vote_time_offset_ms = offset_ms);
        let (min_lead_ms, max_lead_ms) = measure_lead_range(&mut cluster, 30);
        assert!(min_lead_ms >= -8_000 && max_lead_ms <= 8_000, "offset_ms {offset_ms}: {min_lead_ms} to {max_lead_ms}");
    }
}

#[test]
fn the_time_catches_up_in_the_first_block_after_a_pause() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    let (tip_height, pause_end_ms) = (cluster.get_status(0).tip_height, cluster.read_clocks(YEAR_MS).wall_ms);
    set_clock_offsets(&mut cluster, 0..4, YEAR_MS);
    cluster.run_seconds(12.0);
    // The block above the tip may predate the pause.
    let (block, _) = &cluster.nodes[0].disk.stored_blocks[tip_height as usize + 1];
    assert!(block.header().timestamp_ms >= pause_end_ms, "{:?}", block.header());
}

/// Stops mining for a minute, or restarts all nodes a year later. The best leader then sends a block without a clock proof,
/// and no payload is checked for `check_delay_seconds`.
/// Returns how far the time of the final block at that height is behind the end of the pause.
fn measure_lag_after_faulty_block(is_restarted: bool, transaction_count: u32, check_delay_seconds: f64) -> u64 {
    let mut cluster = Cluster::new(7);
    cluster.transaction_count = 1;
    cluster.run_seconds(8.0);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 0);
    cluster.run_seconds(if is_restarted { 2.0 } else { 60.0 });
    let tip = cluster.nodes[0].engine.tree().tip();
    let (height, time_ms) = (tip.height() + 1, tip.block.header().timestamp_ms);
    let leader = cluster.nodes[0].engine.list_likely_leaders(tip.hash())[0];
    let leader_index = cluster.nodes.iter().position(|node| node.key.public_key() == leader).unwrap();
    let quorum_block = tip.state.get_quorum_block(&cluster.genesis.parameters);
    let attempts = (0..).map(|nonce| Vote::new(quorum_block.hash, leader, time_ms, nonce));
    let mut votes = Vec::from_iter(attempts.filter(|vote| vote.meets_work(quorum_block.vote_work)).take(128));
    votes.sort_by_key(Vote::hash);
    let certificates = vec![cluster.forge_certificate(tip.height(), tip.hash(), Phase::Prepare)];
    let body = BlockBody { votes, certificates, ..BlockBody::default() };
    let draft = BlockDraft::from_body(&cluster.genesis, &tip.state, body).unwrap();
    let commitment = PayloadCommitment { transaction_count, ..PayloadCommitment::default() };
    let block = Arc::new(draft.sign_block(&cluster.nodes[leader_index].key, commitment));
    let offset_ms = if is_restarted { YEAR_MS } else { 0 };
    if is_restarted {
        set_clock_offsets(&mut cluster, 0..7, offset_ms);
    }
    let pause_end_ms = cluster.read_clocks(offset_ms).wall_ms;
    for index in 0..7 {
        cluster.nodes[index].votes_per_step = 9;
        cluster.nodes[index].delayed_checks = Some(Vec::new());
        cluster.inject_message(index, ConsensusMessage::Block(block.clone()));
    }
    cluster.run_seconds(check_delay_seconds);
    cluster.nodes.iter_mut().for_each(|node| node.inputs.extend(node.delayed_checks.take().unwrap()));
    cluster.run_seconds(20.0);
    assert_eq!(cluster.penalty_count, 0);
    let (final_block, _) = &cluster.nodes[leader_index].disk.stored_blocks[height as usize - 1];
    pause_end_ms.saturating_sub(final_block.header().timestamp_ms)
}

#[test]
fn a_faulty_leader_cannot_keep_the_time_from_before_a_pause() {
    for is_restarted in [false, true] {
        let lag_ms = measure_lag_after_faulty_block(is_restarted, 1, 0.0);
        assert!(lag_ms <= 8_000, "is_restarted {is_restarted}: lag_ms {lag_ms}");
        assert!(
            measure_lag_after_faulty_block(is_restarted, 0, 0.0) >= 60_000,
            "a block without transactions is not delayed"
        );
    }
}

#[test]
fn a_faulty_leader_cannot_keep_the_time_although_the_other_blocks_are_slow() {
    for (is_restarted, check_delay_seconds) in [(false, 10.0), (true, 10.0), (false, 40.0)] {
        let lag_ms = measure_lag_after_faulty_block(is_restarted, 1, check_delay_seconds);
        assert!(lag_ms <= 8_000, "is_restarted {is_restarted}, check_delay_seconds {check_delay_seconds}: {lag_ms}");
    }
}

#[test]
fn wrong_clocks_on_under_a_third_of_the_weight_delay_no_block_with_transactions() {
    let heights = [0, -YEAR_MS, YEAR_MS].map(|offset_ms| {
        let mut cluster = Cluster::new(7);
        cluster.transaction_count = 1;
        set_clock_offsets(&mut cluster, 0..2, offset_ms);
        // The quorum now needs both wrong clocks.
        cluster.run_seconds(10.0);
        cluster.nodes[2..4].iter_mut().for_each(|node| node.is_paused = true);
        cluster.run_seconds(30.0);
        let start_height = cluster.get_status(6).final_height;
        cluster.run_seconds(20.0);
        cluster.get_status(6).final_height - start_height
    });
    assert!(heights.iter().all(|height_count| *height_count >= 20), "{heights:?}");
}

#[test]
fn clocks_that_fall_behind_on_every_node_hold_the_time_and_do_not_stop_finality() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    set_clock_offsets(&mut cluster, 0..4, -YEAR_MS);
    let (min_lead_ms, _) = measure_lead_range(&mut cluster, 15);
    assert!(min_lead_ms > -17_000, "{min_lead_ms}");
    cluster.assert_progress();
}

#[test]
fn a_clock_proof_with_forged_signatures_is_refused() {
    for is_forged in [false, true] {
        let mut cluster = Cluster::new(4);
        cluster.run_seconds(8.0);
        cluster.wait_until(1, |cluster| cluster.nodes[0].engine.round().is_some());
        let (engine, network_id) = (&cluster.nodes[0].engine, cluster.genesis.compute_network_id());
        let (tip, timestamp_ms) = (engine.tree().tip(), cluster.read_clocks(YEAR_MS).wall_ms);
        let mut readings = Vec::from_iter(cluster.nodes.iter().map(|node| {
            let mut reading = ClockReading {
                timestamp_ms,
                height: tip.height(),
                details_hash: Hash::ZERO,
                signature: Signature([0; 64]),
            };
            let key = if is_forged { &cluster.nodes[1].key } else { &node.key };
            reading.signature = key.sign(&reading.compute_signing_hash(&network_id));
            (node.engine.find_signer_index().unwrap(), reading)
        }));
        readings.sort_by_key(|entry| entry.0);
        let operations = vec![ChainOperation::ClockProof(ClockProof { timestamp_ms, readings })];
        let body = BlockBody { operations, ..engine.assemble_draft(tip).unwrap().body().clone() };
        let draft = BlockDraft::from_body(&cluster.genesis, &tip.state, body).unwrap();
        let block = Arc::new(draft.sign_block(&cluster.nodes[1].key, PayloadCommitment::default()));
        cluster.nodes[0].inputs.clear();
        cluster.inject_message(0, ConsensusMessage::Block(block.clone()));
        cluster.run_steps(1);
        assert_eq!(cluster.nodes[0].engine.tree().find_block(&block.hash()).is_none(), is_forged);
        assert_eq!(cluster.penalty_count, usize::from(is_forged));
    }
}

#[test]
fn clocks_that_are_briefly_wrong_in_turn_neither_start_the_network_nor_move_the_time() {
    let parameters = Parameters { initial_vote_work: 1, ..Profile::Fast.to_parameters() };
    let start_ms = Cluster::new(1).read_clocks(0).wall_ms;
    for (genesis_delay_ms, error_seconds) in [(7_200_000, 0.25), (7_200_000, 7.0), (0, 0.25), (0, 7.0)] {
        let mut cluster = Cluster::with_genesis_time(&[1; 5], parameters.clone(), start_ms + genesis_delay_ms);
        cluster.run_seconds(8.0);
        // Each node's heartbeat is overdue after the pause, so the errors meet one heartbeat after another.
        cluster.nodes.iter_mut().for_each(|node| node.is_paused = true);
        cluster.run_seconds(4.0);
        for index in 0..5 {
            (cluster.nodes[index].is_paused, cluster.nodes[index].clock_offset_ms) = (false, 10_800_000);
            cluster.run_seconds(error_seconds);
            cluster.nodes[index].clock_offset_ms = 0;
        }
        cluster.run_seconds(20.0);
        let (tip_height, lead_ms) = (cluster.get_status(4).tip_height, measure_lead_ms(&cluster));
        let is_correct = if genesis_delay_ms > 0 { tip_height == 0 } else { (-2_000..=0).contains(&lead_ms) };
        assert!(is_correct, "errors of {error_seconds} s: tip_height {tip_height}, lead_ms {lead_ms}");
    }
}

#[test]
fn a_corrected_clock_and_a_later_wrong_one_do_not_add_up_at_a_leader_with_a_wrong_clock() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::new(7);
        cluster.nodes[..3].iter_mut().for_each(|node| node.clock_offset_ms = 10_800_000);
        for index in [2, 3, 4, 5] {
            cluster.run_seconds(16.0);
            set_clock_offsets(&mut cluster, index..index + 1, 0);
            cluster.run_seconds(0.5);
            match is_restarted {
                true => set_clock_offsets(&mut cluster, index + 1..index + 2, 10_800_000),
                false => cluster.nodes[index + 1].clock_offset_ms = 10_800_000,
            }
        }
        let (_, max_lead_ms) = measure_lead_range(&mut cluster, 16);
        assert!(max_lead_ms <= 8_000, "is_restarted {is_restarted}: {max_lead_ms}");
    }
}
