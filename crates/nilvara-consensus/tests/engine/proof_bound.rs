//! The thresholds of a receipt's verifier, on the engine's own epoch proofs and chain states.

use nilvara_risk::{ProofHistory, WindowWork};
use nilvara_types::{Checkpoint, Parameters};

use crate::{
    cluster::Cluster,
    signer_bound::{create_parameters, get_attacker_share, run_epochs, start_cluster},
};

/// Returns `f` of the current table without and with the latest chain state, after `modify_window` has changed its window.
fn compute_attacker_shares(cluster: &Cluster, modify_window: fn(&mut WindowWork)) -> [f64; 2] {
    let (genesis, node) = (&cluster.genesis, &cluster.nodes[0]);
    let (mut history, mut checkpoint) = (ProofHistory::from_genesis(genesis), Checkpoint::from_genesis(genesis));
    for proof in node.disk.epoch_proofs.values() {
        history.add_epoch(&genesis.parameters, &proof.finality.headers[0]);
        checkpoint = checkpoint.verify_epoch(proof).unwrap();
    }
    let snapshot = node.latest_snapshot.as_ref().unwrap();
    assert_eq!(snapshot.block.height() / checkpoint.epoch_length, checkpoint.epoch);
    let mut window = WindowWork::from_chain_state(checkpoint.epoch, &snapshot.chain_state).unwrap();
    assert_eq!((window.mean_works.len(), window.vote_counts.len()), (3, 3));
    modify_window(&mut window);
    // As in a table of block version 3.
    checkpoint.table.bounds = None;
    [vec![], vec![window]].map(|windows| {
        ProofHistory { windows, ..history.clone() }.compute_thresholds(genesis, &checkpoint, None).0 - 1.0 / 3.0
    })
}

#[test]
fn epoch_proofs_show_an_outage_that_ends_before_each_boundary() {
    let parameters = Parameters { initial_vote_work: 4, epoch_length: 320, ..create_parameters() };
    // The attacker has a quarter of the founding weight. Four founders do not mine, so the moved weight does not limit `f`.
    let mut cluster = Cluster::with_parameters(8, parameters);
    for boundary_height in [320, 640, 960] {
        for (honest_count, end_height) in [(40, boundary_height - 50), (96, boundary_height + 16)] {
            let attempt_counts = [32, 32, honest_count, honest_count, 0, 0, 0, 0];
            cluster.nodes.iter_mut().zip(attempt_counts).for_each(|(node, count)| node.votes_per_step = count);
            assert!((0..4_000).any(|_| {
                cluster.run_steps(1);
                cluster.get_status(0).tip_height >= end_height
            }));
        }
    }
    assert!(get_attacker_share(&cluster) > 1.0 / 3.0);
    let shares = compute_attacker_shares(&cluster, |_| ());
    assert!(shares.iter().all(|share| *share > get_attacker_share(&cluster)), "{shares:?}");
}

#[test]
fn a_chain_state_shows_that_weight_has_moved_without_lost_work() {
    let mut cluster = start_cluster();
    cluster.nodes[2].votes_per_step += std::mem::take(&mut cluster.nodes[3].votes_per_step);
    run_epochs(&mut cluster, 4);
    cluster.run_seconds(4.0);
    let [unproven_share, proven_share] = compute_attacker_shares(&cluster, |_| ());
    assert!(unproven_share > 0.36 && proven_share < 0.34, "{unproven_share}, {proven_share}");
}

#[test]
#[should_panic(expected = "known issue")]
fn the_blocks_before_an_upgrade_within_its_epoch_are_no_lost_work() {
    let mut cluster = start_cluster();
    cluster.nodes[2].votes_per_step += std::mem::take(&mut cluster.nodes[3].votes_per_step);
    run_epochs(&mut cluster, 4);
    cluster.run_seconds(4.0);
    // `vote_counts` after an upgrade from block version 2 in the last tenth of the window's second epoch.
    let [_, proven_share] = compute_attacker_shares(&cluster, |window| {
        window.vote_counts.remove(0);
        window.vote_counts[0] /= 10;
    });
    assert!(proven_share < 0.34, "known issue: proven_share is {proven_share}");
}
