//! Sections F and V.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{Engine, Input, Now, PayloadVerdict};
use nilvara_types::{ConsensusMessage, FinalityLevel, Hash, Parameters, PeerId, PendingReason, Phase, Profile};

use crate::{
    cluster::{Cluster, Disk},
    parameters::approve_rate,
};

const RIVAL: Hash = Hash([7; 32]);

fn start_cluster(node_count: usize) -> Cluster {
    let mut cluster = Cluster::new(node_count);
    cluster.run_seconds(8.0);
    cluster.assert_progress();
    cluster
}

/// Returns the seconds from the next prepared block until it is final. `is_contested` gives it a rival.
fn measure_age(level: FinalityLevel, is_contested: bool) -> f64 {
    let mut cluster = Cluster::new(4);
    cluster.options.finality_level = level;
    cluster.restart_node(0, None);
    cluster.run_seconds(8.0);
    cluster.assert_progress();
    let height = cluster.get_status(0).tip_height + 2;
    // After a restart the signers commit only higher blocks, so the rival's certificate is no conflict.
    (1..4).filter(|_| is_contested).for_each(|index| cluster.restart_node(index, None));
    cluster.wait_until(10, |cluster| cluster.get_status(0).tip_height >= height);
    if is_contested {
        cluster
            .inject_message(0, ConsensusMessage::Certificate(cluster.forge_certificate(height, RIVAL, Phase::Prepare)));
    }
    let step_count = (1..80).find(|_| {
        cluster.run_seconds(0.125);
        cluster.get_status(0).final_height >= height
    });
    f64::from(step_count.unwrap()) * 0.125
}

#[test]
fn a_block_is_final_at_the_age_of_one_delay_bound_and_of_two_if_contested() {
    assert_eq!(measure_age(FinalityLevel::DelayBound, false), 2.0);
    assert!(measure_age(FinalityLevel::DelayBound, true) >= 4.0);
}

#[test]
fn the_lower_levels_wait_for_an_age_only_at_a_contested_height() {
    let levels = [FinalityLevel::Certificate, FinalityLevel::VoteBound];
    let [certificate_seconds, vote_bound_seconds] = levels.map(|level| measure_age(level, false));
    assert!(certificate_seconds < vote_bound_seconds && vote_bound_seconds < 2.0);
    assert!(levels.into_iter().all(|level| measure_age(level, true) >= 4.0));
}

#[test]
fn earlier_blocks_that_become_final_during_a_stall_do_not_delay_its_report() {
    let mut cluster = start_cluster(4);
    cluster.nodes[2..].iter_mut().for_each(|node| node.side = 1);
    let final_height = cluster.get_status(0).final_height;
    cluster.run_seconds(nilvara_consensus::compute_withheld_timeout(&cluster.genesis.parameters).as_secs_f64() + 0.5);
    let status = cluster.get_status(0);
    assert!(status.final_height > final_height && status.withheld_reason.is_some(), "{status:?}");
}

#[test]
fn a_node_that_waits_for_no_vote_bound_keeps_the_age() {
    let mut cluster = Cluster::new(3);
    cluster.options.finality_level = FinalityLevel::VoteBound;
    cluster.restart_node(0, None);
    cluster.run_seconds(10.0);
    let status = cluster.get_status(0);
    assert!(status.final_height > 0 && status.final_level == FinalityLevel::DelayBound, "{status:?}");
}

#[test]
fn a_restarted_node_states_a_stronger_level_only_once_a_block_has_met_it() {
    let mut cluster = start_cluster(4);
    let mut stated_level = FinalityLevel::DelayBound;
    for level in [FinalityLevel::Certificate, FinalityLevel::DelayBound, FinalityLevel::VoteBound] {
        cluster.options.finality_level = level;
        cluster.restart_node(0, None);
        assert_eq!(cluster.get_status(0).final_level, stated_level);
        cluster.run_seconds(10.0);
        stated_level = cluster.get_status(0).final_level;
        assert_eq!(stated_level, level);
    }
}

#[test]
fn any_certificate_on_a_rival_of_a_committed_block_halts_every_node() {
    for (phase, depth) in [(Phase::Prepare, 0), (Phase::Commit, 0), (Phase::Commit, 6)] {
        let mut cluster = start_cluster(4);
        let height = cluster.get_status(0).committed_height - depth;
        cluster.inject_message(0, ConsensusMessage::Certificate(cluster.forge_certificate(height, RIVAL, phase)));
        cluster.run_seconds(0.25);
        let final_height = cluster.get_status(3).final_height;
        assert!(depth > 0 || final_height < height);
        cluster.run_seconds(10.0);
        let status = cluster.get_status(3);
        assert_eq!((status.withheld_reason, status.final_height), (Some(PendingReason::Halted), final_height));
        assert!(status.conflict_height.unwrap() <= height && !status.signing.is_signing);
    }
}

#[test]
fn a_certificate_with_an_invalid_signature_halts_nothing() {
    let mut cluster = start_cluster(4);
    let mut certificate = cluster.forge_certificate(cluster.get_status(0).committed_height, RIVAL, Phase::Commit);
    Arc::make_mut(&mut certificate.signatures)[0].1.0[40] ^= 1;
    cluster.inject_message(0, ConsensusMessage::Certificate(certificate));
    cluster.run_seconds(1.0);
    assert_eq!(std::mem::take(&mut cluster.penalty_count), 1);
    cluster.assert_progress();
}

#[test]
fn a_paused_node_waits_for_its_peers_before_it_finalizes() {
    let mut cluster = start_cluster(4);
    let status = cluster.get_status(0);
    assert!(status.committed_height > status.final_height);
    cluster.nodes[0].is_paused = true;
    cluster.run_seconds(3.0);
    cluster.nodes[0].is_paused = false;
    cluster.run_seconds(3.75);
    assert_eq!(cluster.get_status(0).final_height, status.final_height);
    cluster.assert_progress();
}

#[test]
fn finality_is_withheld_while_the_hash_rate_is_low() {
    let mut cluster = start_cluster(16);
    assert!(cluster.nodes[0].disk.stored_blocks.iter().all(|(_, risk)| risk.vote_risk.unwrap() <= 1e-9));
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 1);
    cluster.run_seconds(15.0);
    let final_height = cluster.get_status(0).final_height;
    cluster.run_seconds(15.0);
    let status = cluster.get_status(0);
    assert_eq!((status.withheld_reason, status.final_height), (Some(PendingReason::LowHashRate), final_height));
    assert!(status.committed_height > final_height + 10);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 4);
    cluster.run_seconds(3.0);
    cluster.assert_progress();
}

#[test]
fn a_long_sync_does_not_lower_the_measured_hash_rate() {
    let mut cluster = start_cluster(16);
    cluster.nodes[0].is_paused = true;
    cluster.run_seconds(5.0);
    cluster.restart_node(0, None);
    cluster.nodes[0].inputs.push(Input::Syncing(true));
    cluster.run_seconds(13.0);
    let Disk { stored_blocks, certificate, .. } = cluster.nodes[1].disk.clone();
    let missing_blocks = &stored_blocks[cluster.nodes[0].disk.stored_blocks.len()..];
    let blocks = missing_blocks.iter().map(|(block, _)| block.clone()).collect();
    cluster.nodes[0].disk.stored_blocks.extend_from_slice(missing_blocks);
    cluster.nodes[0].inputs.extend([Input::CommittedBlocks { blocks, certificate }, Input::Syncing(false)]);
    for step in 0..64 {
        cluster.run_steps(1);
        let status = cluster.get_status(0);
        let rate_share = status.measured_vote_rate / cluster.get_status(1).measured_vote_rate;
        assert!(!status.is_hash_rate_low && rate_share > 0.5, "rate_share is {rate_share} at step {step}: {status:?}");
    }
    cluster.assert_progress();
}

#[test]
fn a_node_that_catches_up_after_a_partition_reports_no_low_hash_rate() {
    let mut cluster = start_cluster(16);
    cluster.nodes[0].side = 1;
    cluster.run_seconds(20.0);
    cluster.nodes[0].side = 0;
    cluster.nodes[0].inputs.push(Input::Syncing(true));
    cluster.run_seconds(5.0);
    let Disk { stored_blocks, certificate, .. } = cluster.nodes[1].disk.clone();
    let missing_blocks = &stored_blocks[cluster.nodes[0].disk.stored_blocks.len()..];
    let blocks = missing_blocks.iter().map(|(block, _)| block.clone()).collect();
    cluster.nodes[0].disk.stored_blocks.extend_from_slice(missing_blocks);
    cluster.nodes[0].inputs.extend([Input::CommittedBlocks { blocks, certificate }, Input::Syncing(false)]);
    for step in 0..96 {
        cluster.run_steps(1);
        let status = cluster.get_status(0);
        let has_reason = status.withheld_reason == Some(PendingReason::LowHashRate);
        assert!(!status.is_hash_rate_low && !has_reason, "step {step}: {status:?}");
    }
    cluster.assert_progress();
}

#[test]
fn a_status_without_a_reason_states_when_it_gets_one() {
    let mut cluster = start_cluster(4);
    cluster.nodes[0].side = 1;
    cluster.run_seconds(3.0);
    let (status, now) = (cluster.get_status(0), cluster.read_clocks(0));
    let (stall_time, reason) = status.next_withheld_reason.unwrap();
    let get_reason = |monotonic| cluster.nodes[0].engine.get_status(Now { monotonic, ..now }).withheld_reason;
    assert_eq!([stall_time - Duration::from_millis(1), stall_time].map(get_reason), [None, Some(reason)]);
}

#[test]
fn a_sole_miner_finalizes_without_claiming_a_vote_risk() {
    let cluster = start_cluster(1);
    assert!(cluster.nodes[0].disk.stored_blocks.iter().all(|(_, risk)| risk.vote_risk.is_none()));
}

#[test]
fn a_block_is_not_prepared_before_its_parent() {
    let mut cluster = Cluster::new(4);
    let mut engine = cluster.create_node(cluster.nodes[0].key.clone(), Disk::default(), false).engine;
    cluster.run_seconds(8.0);
    let blocks = Vec::from_iter(cluster.nodes[0].disk.stored_blocks[..3].iter().map(|(block, _)| block.clone()));
    let mut apply_input = |input| {
        engine.handle_input(Now::default(), input);
        engine.poll_effects(Now::default(), &mut Vec::new());
        engine.tree().tip().height()
    };
    blocks.iter().for_each(|block| assert_eq!(apply_input(Input::StoredBlock(block.clone())), 0));
    let tip_heights = [1, 0].map(|index| {
        apply_input(Input::PayloadChecked { block: blocks[index].hash(), verdict: PayloadVerdict::Valid })
    });
    assert_eq!(tip_heights, [0, 2]);
}

#[test]
fn blocks_that_are_not_final_do_not_lower_the_reference_rate_even_after_a_restart() {
    let parameters = Parameters {
        initial_vote_work: 1,
        epoch_length: 40,
        window_epochs: 3,
        snapshot_interval: 20,
        ..Profile::Fast.to_parameters()
    };
    let mut cluster = Cluster::with_parameters(12, parameters);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 2);
    cluster.run_seconds(450.0);
    assert!(cluster.nodes[0].disk.stored_blocks.len() > 140);
    cluster.nodes[0].disk.snapshot = cluster.nodes[0].latest_snapshot.clone();
    cluster.restart_node(0, None);
    cluster.run_seconds(12.0);
    for status in [0, 1].map(|index| cluster.get_status(index)) {
        assert_eq!((status.final_height, status.reference_vote_rate), (0, 512.0));
    }
}

#[test]
fn a_node_without_peers_finalizes_nothing() {
    let mut cluster = start_cluster(4);
    let final_height = cluster.get_status(0).final_height;
    cluster.nodes[0].side = 1;
    cluster.nodes[0].inputs.extend((1..4).map(|peer| Input::PeerDisconnected(PeerId(peer))));
    cluster.run_seconds(3.0);
    let status = cluster.get_status(0);
    assert_eq!((status.withheld_reason, status.final_height), (Some(PendingReason::InsufficientSigners), final_height));
}

#[test]
fn a_signer_without_hash_rate_finalizes_after_its_weight_has_aged_out_during_its_absence() {
    let parameters =
        Parameters { initial_vote_work: 1, epoch_length: 20, window_epochs: 3, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_parameters(12, parameters);
    cluster.run_seconds(8.0);
    cluster.nodes[0].is_paused = true;
    cluster.run_seconds(120.0);
    cluster.nodes[0].disk.stored_blocks = cluster.nodes[1].disk.stored_blocks.clone();
    cluster.nodes[0].disk.certificate = None;
    cluster.restart_node(0, None);
    cluster.nodes[0].votes_per_step = 0;
    cluster.run_seconds(20.0);
    let status = cluster.get_status(0);
    assert_eq!(status.withheld_reason, None, "{status:?}");
    assert!(status.signing.own_weight_share < 1.0 / 2_000.0);
}

#[test]
fn a_first_snapshot_sets_neither_a_lower_reference_rate_nor_an_exemption_from_the_vote_bound() {
    let parameters = Parameters {
        initial_vote_work: 4,
        epoch_length: 40,
        window_epochs: 2,
        snapshot_interval: 20,
        ..Profile::Fast.to_parameters()
    };
    let mut cluster = Cluster::with_parameters(12, parameters);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 4);
    cluster.nodes[0].votes_per_step = 16;
    cluster.run_seconds(320.0);
    assert!(cluster.get_status(0).signing.own_weight_share > 0.2);
    let mut disk = Disk::default();
    disk.snapshot = cluster.nodes[0].latest_snapshot.clone();
    disk.stored_blocks = cluster.nodes[0].disk.stored_blocks.clone();
    assert!(disk.snapshot.as_ref().unwrap().block.height() > 120);
    cluster.restart_node(0, Some(disk));
    cluster.run_seconds(40.0);
    let status = cluster.get_status(0);
    assert!(status.reference_vote_rate * status.vote_work as f64 > 0.9 * 2_048.0, "{status:?}");
    assert!(status.final_height == 0 && status.is_hash_rate_low, "{status:?}");
}

#[test]
fn the_signing_state_has_every_vote_risk_that_was_lowered() {
    let mut cluster = Cluster::new(4);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 11);
    cluster.run_seconds(30.0);
    let node = &cluster.nodes[0];
    let stored_risks = nilvara_consensus::decode_lowered_risks(node.disk.signing_state.as_ref().unwrap());
    assert!(!node.lowered_risks.is_empty() && stored_risks.len() < 16);
    for (height, vote_risk) in &node.lowered_risks {
        assert!(stored_risks.iter().any(|stored| stored.0 >= *height && stored.1 <= *vote_risk), "height {height}");
    }
}

#[test]
fn the_reference_rate_of_a_node_without_hash_rate_falls_like_that_of_the_miners() {
    let parameters =
        Parameters { initial_vote_work: 1, epoch_length: 20, window_epochs: 3, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_parameters(4, parameters);
    let observer = cluster.create_node(nilvara_types::SecretKey::derive_insecure("observer", 0), Disk::default(), true);
    cluster.nodes.push(observer);
    cluster.connect_nodes();
    cluster.nodes.iter_mut().zip([12, 12, 12, 12, 0]).for_each(|(node, vote_count)| node.votes_per_step = vote_count);
    // The observer mines an anchor once the chain's rate has fallen by the headroom of the vote bound.
    cluster.wait_until(520, |cluster| cluster.nodes[0].engine.pool().checkpoint().epoch >= 29);
    let [miner, observer] = [0, 4].map(|index| cluster.get_status(index));
    assert_eq!(miner.reference_hash_rate, observer.reference_hash_rate);
    assert!((440.0..505.0).contains(&miner.reference_vote_rate), "{miner:?}");
    assert!(
        (440.0..505.0).contains(&observer.reference_vote_rate) && observer.signing.own_weight_share == 0.0,
        "{observer:?}"
    );
}

/// Returns a cluster whose first three nodes have halted in epoch 2. Node 3 is cut off.
fn start_halted_cluster() -> Cluster {
    let parameters = nilvara_types::Profile::Fast.to_parameters();
    let parameters =
        nilvara_types::Parameters { initial_vote_work: 1, epoch_length: 16, snapshot_interval: 16, ..parameters };
    let mut cluster = Cluster::with_parameters(4, parameters);
    while cluster.get_status(0).final_height < 36 {
        cluster.run_steps(1);
    }
    cluster.nodes[3].side = 1;
    let certificate = cluster.forge_certificate(36, RIVAL, Phase::Commit);
    cluster.inject_message(0, ConsensusMessage::Certificate(certificate));
    cluster.run_seconds(1.0);
    assert_eq!(cluster.get_status(2).withheld_reason, Some(PendingReason::Halted));
    cluster
}

#[test]
fn a_conflict_with_an_unknown_block_withdraws_no_earlier_epoch() {
    assert_eq!(start_halted_cluster().get_status(2).conflict_height, Some(33));
}

#[test]
fn a_started_node_that_has_lost_the_evidence_does_not_resume_on_halted_peers_and_gets_it_again() {
    let mut cluster = start_halted_cluster();
    cluster.nodes[3].side = 0;
    cluster.restart_node(3, None);
    let final_height = cluster.get_status(3).final_height;
    // An installed snapshot replaces the engine, together with the messages that it has deferred.
    for _ in 0..80 {
        cluster.nodes[3].inputs.retain(|input| match input {
            nilvara_consensus::Input::Message { message: ConsensusMessage::Certificate(certificate), .. } => {
                certificate.statement.block != RIVAL
            }
            _ => true,
        });
        cluster.run_steps(1);
    }
    let status = cluster.get_status(3);
    assert_eq!((status.withheld_reason, status.final_height), (Some(PendingReason::Syncing), final_height));
    cluster.run_seconds(12.0);
    assert_eq!(cluster.get_status(3).withheld_reason, Some(PendingReason::Halted));
}

#[test]
fn a_node_with_over_a_tenth_of_the_weight_waits_for_more_votes_than_the_attacker_has() {
    let mut cluster = Cluster::new(4);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 4);
    cluster.run_seconds(20.0);
    assert_eq!(cluster.get_status(0).final_height, 0, "a quarter of the reference rate finalizes");
    assert!(cluster.get_status(0).is_hash_rate_low);
}

/// Returns the final height of the first of four founders after a minute without the last one.
pub fn run_without_last_founder(weights: [u64; 4], vote_counts: [usize; 4], vote_theta: f64) -> u64 {
    let parameters = Parameters { initial_vote_work: 1, vote_theta, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_weights(&weights, parameters);
    cluster.nodes.iter_mut().zip(vote_counts).for_each(|(node, vote_count)| node.votes_per_step = vote_count);
    cluster.nodes[3].is_paused = true;
    cluster.run_seconds(60.0);
    cluster.get_status(0).final_height
}

#[test]
fn a_signer_with_under_a_third_of_the_weight_finalizes_with_the_smallest_quorum() {
    let vote_theta = Profile::Fast.to_parameters().vote_theta;
    assert!(run_without_last_founder([21, 11, 11, 21], [21, 11, 11, 21], vote_theta) > 20);
}

/// Returns the final height and the requirement of a node with `weight` beside 5,000 of others, at a quarter of the reference hash rate.
fn run_small_node_at_low_hash_rate(weight: u64) -> (u64, nilvara_consensus::VoteRequirement) {
    let parameters = Parameters { initial_vote_work: 1, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_weights(&[weight, 2_500, 2_500], parameters);
    cluster.nodes.iter_mut().zip([0, 8, 8]).for_each(|(node, vote_count)| node.votes_per_step = vote_count);
    cluster.run_seconds(20.0);
    let final_height = cluster.get_status(0).final_height;
    cluster.nodes[1..].iter_mut().for_each(|node| node.votes_per_step = 32);
    cluster.run_seconds(5.0);
    assert!(cluster.get_status(0).final_height > final_height);
    (final_height, cluster.get_status(0).vote_requirement)
}

#[test]
fn the_smallest_signer_waits_for_its_vote_risk() {
    assert_eq!(run_small_node_at_low_hash_rate(1), (0, nilvara_consensus::VoteRequirement::HiddenAttacker));
}

#[test]
fn a_node_without_weight_states_that_it_waits_for_no_vote_bound() {
    let (final_height, requirement) = run_small_node_at_low_hash_rate(0);
    assert!(
        final_height > 0 && requirement == nilvara_consensus::VoteRequirement::None,
        "{final_height}, {requirement:?}"
    );
}

#[test]
fn only_a_conflict_above_the_trusted_boundary_halts() {
    let mut cluster = Cluster::with_epoch_length(4, 16);
    let old_rivals = [Phase::Prepare, Phase::Commit].map(|phase| cluster.forge_certificate(16, RIVAL, phase));
    while cluster.get_status(0).final_height < 16 {
        cluster.run_steps(1);
    }
    cluster.options.trusted_boundary = Some(cluster.nodes[0].disk.stored_blocks[15].0.hash());
    cluster.restart_node(0, None);
    old_rivals.into_iter().for_each(|rival| cluster.inject_message(0, ConsensusMessage::Certificate(rival)));
    cluster.run_seconds(10.0);
    cluster.assert_progress();
    let height = cluster.get_status(0).tip_height + 1;
    cluster.inject_message(0, ConsensusMessage::Certificate(cluster.forge_certificate(height, RIVAL, Phase::Commit)));
    cluster.run_seconds(2.0);
    assert_eq!(cluster.get_status(0).withheld_reason, Some(PendingReason::Halted));
}

#[test]
fn the_smallest_quorum_meets_the_vote_requirement_with_the_vote_theta_of_k51() {
    let vote_theta = Profile::K51.to_parameters().vote_theta;
    assert!(run_without_last_founder([21, 11, 11, 21], [21, 11, 11, 21], vote_theta) > 20);
}

/// Returns a cluster whose last node has joined without weight or hash rate. The others mine and approve `vote_count` of
/// the genesis rate's 64 votes per step.
fn run_joiner(founder_count: usize, vote_count: usize) -> Cluster {
    let mut cluster = Cluster::new(founder_count);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = vote_count / founder_count);
    approve_rate(&mut cluster, 0..founder_count, 8.0 * vote_count as f64);
    cluster.run_seconds(20.0);
    assert!(cluster.get_status(0).final_height > 0);
    let mut disk = Disk::default();
    disk.stored_blocks = cluster.nodes[0].disk.stored_blocks.clone();
    disk.certificate = cluster.nodes[0].disk.certificate.clone();
    let mut joiner = cluster.create_node(nilvara_types::SecretKey::derive_insecure("joiner", 0), disk, false);
    joiner.votes_per_step = 0;
    cluster.nodes.push(joiner);
    cluster.connect_nodes();
    cluster.run_seconds(40.0);
    cluster
}

#[test]
fn a_joiner_finalizes_no_history_that_the_attacker_can_mine() {
    let mut cluster = run_joiner(4, 16);
    for _ in 0..2 {
        let status = cluster.get_status(4);
        assert!(status.final_height == 0 && status.committed_height > 20 && status.is_hash_rate_low, "{status:?}");
        // Sync delivers the blocks that the peers' engines no longer hold.
        cluster.nodes[4].disk.stored_blocks = cluster.nodes[0].disk.stored_blocks.clone();
        cluster.nodes[4].disk.certificate = cluster.nodes[0].disk.certificate.clone();
        cluster.restart_node(4, None);
        cluster.nodes[4].votes_per_step = 0;
        cluster.run_seconds(40.0);
    }
}

#[test]
fn a_joiner_mines_only_until_its_first_final_block() {
    let cluster = run_joiner(4, 64);
    assert_eq!(cluster.get_status(4).withheld_reason, None);
    let bodies = cluster.nodes[0].disk.stored_blocks.iter().map(|(block, _)| block.body());
    let votes = bodies.flat_map(|body| body.votes.iter().chain(&body.late_votes));
    let vote_count = votes.filter(|vote| vote.miner() == cluster.nodes[4].key.public_key()).count();
    assert!((1..=3).contains(&vote_count), "vote_count is {vote_count}");
}

#[test]
fn a_joiner_of_a_small_network_finalizes_at_a_quarter_of_the_genesis_rate() {
    assert_eq!(run_joiner(2, 16).get_status(2).withheld_reason, None);
}

/// Returns the final height of a new node, a minute after its start from the latest snapshot of node 0.
fn join_from_snapshot(cluster: &mut Cluster) -> u64 {
    let index = cluster.nodes.len();
    let mut disk = Disk::default();
    disk.snapshot = cluster.nodes[0].latest_snapshot.clone();
    disk.stored_blocks = cluster.nodes[0].disk.stored_blocks.clone();
    if cluster.options.trusted_boundary.is_some() {
        disk.epoch_proofs = cluster.nodes[0].disk.epoch_proofs.clone();
    }
    let mut joiner =
        cluster.create_node(nilvara_types::SecretKey::derive_insecure("joiner", index as u64 - 4), disk, false);
    joiner.votes_per_step = 0;
    cluster.nodes.push(joiner);
    cluster.connect_nodes();
    cluster.run_seconds(60.0);
    cluster.get_status(index).final_height
}

#[test]
fn a_joiner_of_an_old_network_finalizes_no_history_with_a_quarter_of_the_genesis_rate() {
    join_old_network(20, true);
}

#[test]
fn a_joiner_whose_anchors_earn_no_weight_keeps_the_rate_of_its_checkpoint() {
    join_old_network(36, false);
}

/// `anchors_earn_weight` tells whether epochs are so short that two anchors give a joiner weight for a while.
fn join_old_network(epoch_length: u64, anchors_earn_weight: bool) {
    let parameters = Parameters {
        initial_vote_work: 4,
        epoch_length,
        window_epochs: 2,
        snapshot_interval: 20,
        ..Profile::Fast.to_parameters()
    };
    let mut cluster = Cluster::with_parameters(4, parameters);
    cluster.run_seconds(1_000.0);
    assert_eq!(join_from_snapshot(&mut cluster), 0);
    assert!(cluster.get_status(4).is_hash_rate_low);
    let last_epoch = *cluster.nodes[0].disk.epoch_proofs.keys().next_back().unwrap();
    for (epoch, is_final_expected) in [(0, false), (last_epoch, true)] {
        let boundary = &cluster.nodes[0].disk.epoch_proofs[&epoch].finality.headers[0];
        cluster.options.trusted_boundary = Some(boundary.compute_hash());
        assert_eq!(join_from_snapshot(&mut cluster) > 0, is_final_expected, "checkpoint of epoch {epoch}");
    }

    // A joiner that replays the history from the genesis block follows the same rule.
    for max_epoch in [None, Some(last_epoch), Some(u64::MAX)] {
        let proof = max_epoch.and_then(|epoch| cluster.nodes[0].disk.epoch_proofs.range(..=epoch).next_back());
        let trusted_boundary = proof.map(|(_, proof)| proof.finality.headers[0].compute_hash());
        let trusted_rate = proof.map_or(2_048.0, |(_, proof)| {
            proof.next_table.bounds.unwrap().reference_hash_rate.to_attempts_per_second()
        });
        cluster.options.trusted_boundary = trusted_boundary;
        let (index, mut disk) = (cluster.nodes.len(), Disk::default());
        disk.stored_blocks = cluster.nodes[0].disk.stored_blocks.clone();
        let key = nilvara_types::SecretKey::derive_insecure("replay", index as u64);
        let mut joiner = cluster.create_node(key, disk, false);
        joiner.votes_per_step = 0;
        cluster.nodes.push(joiner);
        cluster.connect_nodes();
        cluster.run_seconds(60.0);
        let status = cluster.get_status(index);
        assert_eq!(status.final_height > 0, trusted_boundary.is_some());
        // The joiner takes the rate of its checkpoint, and the votes do not suffice for the lower one of the chain.
        let accepted_rate = status.reference_vote_rate * status.vote_work as f64;
        let chain_rate = status.reference_hash_rate.to_attempts_per_second();
        // Only a joiner whose anchors have earned weight goes on to the full bound, which needs 41% of that rate.
        let meets_full_bound = (anchors_earn_weight
            || status.vote_requirement == nilvara_consensus::VoteRequirement::HiddenAttacker)
            && status.measured_vote_rate * status.vote_work as f64 > 0.41 * trusted_rate;
        let min_rate = if meets_full_bound { chain_rate } else { trusted_rate };
        assert!(chain_rate < 0.99 * trusted_rate, "{status:?}");
        assert!((min_rate - 1e-3..trusted_rate + 1e-3).contains(&accepted_rate), "{status:?}");
    }
}

#[test]
fn a_waiting_joiner_keeps_its_reference_rate_above_its_checkpoint() {
    let parameters = Parameters {
        initial_vote_work: 2,
        epoch_length: 10,
        window_epochs: 2,
        snapshot_interval: 10,
        ..Profile::Fast.to_parameters()
    };
    let mut cluster = Cluster::with_parameters(4, parameters);
    // The hash rate is twice the genesis rate, and then a quarter of that peak.
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 64);
    cluster.run_seconds(60.0);
    let proof = cluster.nodes[0].disk.epoch_proofs.values().next_back().unwrap();
    let boundary_hash = proof.finality.headers[0].compute_hash();
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 16);
    cluster.run_seconds(20.0);
    cluster.restart_node(0, None);
    cluster.run_seconds(40.0);
    for (trusted_boundary, has_snapshot) in
        [(None, false), (None, true), (Some(boundary_hash), false), (Some(boundary_hash), true)]
    {
        cluster.options.trusted_boundary = trusted_boundary;
        let mut disk = Disk::default();
        disk.stored_blocks = cluster.nodes[0].disk.stored_blocks.clone();
        if has_snapshot {
            disk.snapshot = cluster.nodes[0].latest_snapshot.clone();
            disk.epoch_proofs = cluster.nodes[0].disk.epoch_proofs.clone();
        }
        let key = nilvara_types::SecretKey::derive_insecure("joiner", cluster.nodes.len() as u64);
        let mut joiner = cluster.create_node(key, disk, false);
        joiner.votes_per_step = 0;
        cluster.nodes.push(joiner);
    }
    cluster.connect_nodes();
    let start_height = cluster.get_status(0).committed_height;
    cluster.run_seconds(1_000.0);
    let statuses = [4, 5, 6, 7].map(|index| cluster.get_status(index));
    assert!(statuses.iter().all(|status| status.committed_height > start_height + 30 * 20), "{statuses:?}");
    assert_eq!(statuses.map(|status| status.final_height), [0; 4]);
}

#[test]
fn a_waiting_joiner_finalizes_after_a_restart_with_a_recent_checkpoint() {
    let parameters = Parameters {
        initial_vote_work: 4,
        epoch_length: 10,
        window_epochs: 2,
        snapshot_interval: 10,
        ..Profile::Fast.to_parameters()
    };
    let mut cluster = Cluster::with_parameters(4, parameters);
    cluster.run_seconds(30.0);
    assert_eq!(join_from_snapshot(&mut cluster), 0);
    cluster.run_seconds(700.0);
    let proofs = cluster.nodes[0].disk.epoch_proofs.clone();
    let [first_hash, last_hash] = [proofs.first_key_value(), proofs.last_key_value()]
        .map(|entry| entry.unwrap().1.finality.headers[0].compute_hash());
    for (trusted_boundary, is_final_expected) in [(None, false), (Some(first_hash), false), (Some(last_hash), true)] {
        let node = &cluster.nodes[0];
        let (snapshot, Disk { stored_blocks, epoch_proofs, .. }) = (node.latest_snapshot.clone(), node.disk.clone());
        let disk = &mut cluster.nodes[4].disk;
        (disk.snapshot, disk.stored_blocks, disk.epoch_proofs) = (snapshot, stored_blocks, epoch_proofs);
        cluster.options.trusted_boundary = trusted_boundary;
        cluster.restart_node(4, None);
        cluster.nodes[4].votes_per_step = 0;
        cluster.run_seconds(60.0);
        let status = cluster.get_status(4);
        assert_eq!(status.final_height > 0, is_final_expected, "{status:?}");
    }
}

#[test]
fn a_stale_checkpoint_lowers_a_stored_reference_rate_only_by_the_epochs_that_it_covers() {
    let parameters = Parameters {
        initial_vote_work: 1,
        epoch_length: 10,
        window_epochs: 2,
        snapshot_interval: 10,
        ..Profile::Fast.to_parameters()
    };
    let mut cluster = Cluster::with_parameters(4, parameters);
    // The hash rate rises to 4 times the genesis rate, many windows above the joiner's first height, and falls back.
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 16);
    cluster.run_seconds(300.0);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 64);
    cluster.run_seconds(60.0);
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 16);
    cluster.run_seconds(20.0);
    cluster.restart_node(0, None);
    cluster.run_seconds(40.0);
    let restart_joiner = |cluster: &mut Cluster, trusted_boundary| {
        let node = &cluster.nodes[0];
        let (snapshot, Disk { stored_blocks, epoch_proofs, .. }) = (node.latest_snapshot.clone(), node.disk.clone());
        let disk = &mut cluster.nodes[4].disk;
        (disk.snapshot, disk.stored_blocks, disk.epoch_proofs) = (snapshot, stored_blocks, epoch_proofs);
        cluster.options.trusted_boundary = trusted_boundary;
        cluster.restart_node(4, None);
        cluster.nodes[4].votes_per_step = 0;
        cluster.run_seconds(60.0);
        cluster.get_status(4)
    };
    let get_last_boundary = |cluster: &Cluster| {
        cluster.nodes[0].disk.epoch_proofs.values().next_back().map(|proof| proof.finality.headers[0].compute_hash())
    };
    let key = nilvara_types::SecretKey::derive_insecure("joiner", 4);
    let mut disk = Disk::default();
    disk.stored_blocks = cluster.nodes[0].disk.stored_blocks.clone();
    let mut joiner = cluster.create_node(key, disk, false);
    joiner.votes_per_step = 0;
    cluster.nodes.push(joiner);
    cluster.connect_nodes();
    cluster.run_seconds(20.0);
    let stale_boundary = get_last_boundary(&cluster);
    cluster.run_seconds(700.0);
    let stored_rate = cluster.get_status(4).reference_vote_rate;
    for _ in 0..2 {
        let status = restart_joiner(&mut cluster, stale_boundary);
        assert_eq!(status.final_height, 0, "{status:?}");
        // The checkpoint is only a few windows above the peak, whose `vote_work` of 4 counts as 3.5.
        assert!(status.reference_vote_rate > 0.9 * 3.5 / 4.0 * stored_rate, "{stored_rate} {status:?}");
    }
    let recent_boundary = get_last_boundary(&cluster);
    let status = restart_joiner(&mut cluster, recent_boundary);
    assert!(status.final_height > 0, "{status:?}");
}

#[test]
fn a_returning_node_lowers_a_recent_peak_rate_only_by_the_epochs_since_that_peak() {
    let parameters = Parameters {
        initial_vote_work: 1,
        epoch_length: 10,
        window_epochs: 2,
        snapshot_interval: 10,
        ..Profile::Fast.to_parameters()
    };
    let mut cluster = Cluster::with_weights(&[10, 10, 10, 10, 1], parameters);
    let run_with_votes = |cluster: &mut Cluster, vote_count, seconds| {
        cluster.nodes[..4].iter_mut().for_each(|node| node.votes_per_step = vote_count);
        cluster.run_seconds(seconds);
    };
    cluster.nodes[4].votes_per_step = 2;
    run_with_votes(&mut cluster, 16, 20.0);
    cluster.nodes[4].is_paused = true;
    run_with_votes(&mut cluster, 16, 300.0);
    run_with_votes(&mut cluster, 64, 60.0);
    run_with_votes(&mut cluster, 48, 20.0);
    let peak_height = cluster.get_status(0).final_height;
    cluster.nodes[4].is_paused = false;
    cluster.nodes[4].disk.stored_blocks = cluster.nodes[0].disk.stored_blocks.clone();
    cluster.restart_node(4, None);
    cluster.nodes[4].votes_per_step = 2;
    cluster.run_seconds(40.0);
    let [online, returned] = [0, 4].map(|index| cluster.get_status(index));
    assert!(returned.final_height > peak_height, "{returned:?}");
    assert!(returned.reference_vote_rate > 0.95 * online.reference_vote_rate, "{returned:?} {online:?}");
}

#[test]
fn a_node_that_neither_signs_nor_mines_bounds_the_vote_risk_for_a_waiting_client() {
    let parameters = Parameters { initial_vote_work: 1, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_weights(&[0, 1, 1, 1, 1], parameters);
    cluster.nodes[0].votes_per_step = 0;
    cluster.run_seconds(60.0);
    let height = cluster.get_status(0).final_height;
    cluster.nodes[0].inputs.push(nilvara_consensus::Input::VoteRiskAwaited);
    cluster.run_seconds(5.0);
    let has_bound = |index: usize| cluster.nodes[index].lowered_risks.iter().any(|entry| entry.0 >= height);
    assert!(height > 100 && has_bound(1), "{:?}", cluster.get_status(0));
    assert!(has_bound(0), "the block at height {height} has no vote_risk after 5 s");
}
