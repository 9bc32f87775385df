//! What no node can prevent. Each test violates an assumption of `docs/security.md`, and fails at the assertion that needs it.

use std::time::Duration;

use nilvara_consensus::VoteRequirement;

use crate::{
    cluster::Cluster,
    finality::run_without_last_founder,
    signer_bound::{
        create_parameters, get_attacker_share, restore_node_after_departure, resumes_on_stale_reports, run_epochs,
        start_cluster,
    },
};

#[test]
#[should_panic(expected = "assumption")]
fn an_attacker_with_a_quarter_of_the_hash_rate_stays_below_a_third_during_an_outage() {
    let mut cluster = start_cluster();
    cluster.nodes[5..].iter_mut().for_each(|node| node.votes_per_step = 0);
    run_epochs(&mut cluster, 4);
    assert!(get_attacker_share(&cluster) < 1.0 / 3.0, "assumption: the attacker can stop finality");
}

#[test]
#[should_panic(expected = "assumption")]
fn signer_risk_shows_a_miner_with_a_third_of_the_hash_rate_in_two_keys() {
    let mut cluster = start_cluster();
    cluster.nodes[..2].iter_mut().for_each(|node| node.votes_per_step = 14);
    run_epochs(&mut cluster, 4);
    assert!(get_attacker_share(&cluster) > 1.0 / 3.0);
    assert_eq!(cluster.get_status(2).signing.signer_risk, 1.0, "assumption: keys do not reveal their owner");
}

#[test]
#[should_panic(expected = "assumption")]
fn copied_keys_that_never_see_their_originals_finalize_no_second_history() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    for index in 0..2 {
        let duplicate = cluster.create_node(cluster.nodes[index].key.clone(), cluster.nodes[index].disk.clone(), true);
        cluster.nodes.push(duplicate);
    }
    cluster.nodes[3..].iter_mut().for_each(|node| node.side = 1);
    cluster.connect_nodes();
    cluster.run_steps(8 * 30);
    let height = [2, 3].map(|index| cluster.get_status(index).final_height).into_iter().min().unwrap() as usize;
    let [first, second] = [2, 3].map(|index| cluster.nodes[index].disk.stored_blocks[height - 1].0.hash());
    assert_eq!(first, second, "assumption: half of the weight signs on both sides of a partition");
}

#[test]
#[should_panic(expected = "assumption")]
fn a_restored_node_resumes_by_itself_after_a_quarter_of_the_hash_rate_has_left() {
    let cluster = restore_node_after_departure([17, 16, 16], 0, false);
    assert!(cluster.get_status(0).signing.is_signing, "assumption: it takes an earlier proposal, or a recovery");
}

#[test]
#[should_panic(expected = "assumption")]
fn a_signer_finalizes_with_a_quorum_that_mines_less_than_its_weight() {
    let final_height = run_without_last_founder([1; 4], [23, 9, 9, 23], 0.2);
    assert!(final_height > 0, "assumption: the other miners have 28% of the reference rate");
}

#[test]
#[should_panic(expected = "assumption")]
fn two_keys_with_28_percent_hide_no_final_block_from_restored_nodes() {
    let has_resumed = resumes_on_stale_reports(&[12, 13, 10, 11, 9, 9], 2);
    assert!(!has_resumed, "assumption: reports of 60% tolerate only 26.6% of faulty weight in several keys");
}

/// Node 1 is faulty. Node 2 stops in an epoch in which node 0 has 34%.
#[test]
#[should_panic(expected = "assumption")]
fn one_key_below_a_third_hides_no_final_block_from_a_restored_node_with_a_third() {
    let mut cluster = Cluster::with_parameters(4, create_parameters());
    cluster.nodes[3].is_paused = true;
    cluster.nodes.iter_mut().zip([22, 21, 21]).for_each(|(node, vote_count)| node.votes_per_step = vote_count);
    run_epochs(&mut cluster, 4);
    let copies = Vec::from_iter(cluster.nodes[..3].iter().map(|node| node.disk.clone()));
    cluster.nodes[2].is_paused = true;
    cluster.nodes[..2].iter_mut().for_each(|node| node.votes_per_step = 32);
    run_epochs(&mut cluster, 4);
    assert!(cluster.get_status(0).final_height > cluster.get_status(2).tip_height + 2);
    for (index, copy) in copies.into_iter().enumerate() {
        cluster.nodes[index].disk = copy.clone();
        cluster.restart_node(index, (index == 0).then_some(copy));
    }
    cluster.run_seconds(10.0);
    let signed_height = cluster.get_status(0).signing.last_signed_height;
    assert_eq!(signed_height, None, "assumption: the honest reporter has under a third of the weight");
}

/// The founders have 37.5%, 31.25% and 31.25%. Node 1 is faulty, and node 2 is down within epoch 0.
#[test]
#[should_panic(expected = "assumption")]
fn one_key_below_a_third_hides_no_final_block_of_the_same_epoch_from_a_restored_founder() {
    let weights = [24, 20, 20];
    let mut cluster = Cluster::with_weights(&weights, create_parameters());
    cluster.nodes.iter_mut().zip(weights).for_each(|(node, weight)| node.votes_per_step = weight as usize);
    cluster.run_seconds(2.0);
    let copies = Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.clone()));
    cluster.nodes[2].is_paused = true;
    cluster.run_seconds(7.0);
    let status = cluster.get_status(0);
    assert_eq!(status.signing.epoch, 0);
    let has_hidden_blocks = status.final_height > cluster.get_status(2).tip_height + 2;
    for (index, copy) in copies.into_iter().enumerate() {
        cluster.nodes[index].disk = copy.clone();
        cluster.restart_node(index, (index == 0).then_some(copy));
    }
    cluster.run_seconds(10.0);
    let is_signing = cluster.get_status(0).signing.is_signing;
    assert!(!(has_hidden_blocks && is_signing), "assumption: the honest reporter has under a third of the weight");
}

#[test]
#[should_panic(expected = "assumption")]
fn a_one_way_delay_that_predates_the_start_withholds_finality() {
    let mut cluster = Cluster::new(7);
    cluster.nodes[0].receive_delay = Duration::from_secs(3);
    cluster.run_seconds(40.0);
    assert_eq!(cluster.get_status(0).final_height, 0, "assumption: the delay looks like a wrong clock");
}

#[test]
#[should_panic(expected = "known issue")]
fn nodes_without_weight_or_with_over_a_tenth_wait_for_the_full_vote_bound() {
    let mut cluster = Cluster::with_weights(&[0, 1, 1, 1, 1], create_parameters());
    cluster.wait_until(20, |cluster| cluster.get_status(0).final_height > 0);
    let requirements = [0, 1].map(|index| cluster.get_status(index).vote_requirement);
    assert_eq!(requirements, [VoteRequirement::HiddenAttacker; 2], "known issue: only `max_risk` waits for it");
}
