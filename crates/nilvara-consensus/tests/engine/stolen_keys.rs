//! Each test violates the assumption Keys or Share of `docs/security.md`, and fails at the assertion that needs it.

use nilvara_types::SecretKey;

use crate::{
    cluster::Cluster,
    signer_bound::{run_epochs, start_cluster},
};

#[test]
#[should_panic(expected = "assumption")]
fn a_thief_that_does_not_mine_gains_no_weight_for_its_own_key() {
    let mut cluster = start_cluster();
    let (thief_key, owner) = (SecretKey::derive_insecure("thief", 0), &mut cluster.nodes[7]);
    owner.is_paused = true;
    let mut disk = owner.disk.clone();
    (disk.signing_state, disk.previous_key) = (None, Some(owner.key.clone()));
    let mut thief = cluster.create_node(thief_key, disk, false);
    thief.votes_per_step = 0;
    cluster.nodes.push(thief);
    cluster.connect_nodes();
    // The thief must first be drawn as a leader.
    let index = (0..8).find_map(|_| {
        run_epochs(&mut cluster, 1);
        cluster.nodes[0].engine.pool().checkpoint().table.find_index(&cluster.nodes[8].key.public_key())
    });
    assert_eq!(index, None, "assumption: the key alone proves ownership");
}

/// Nodes 0 and 1 are the attacker. It joins each side in turn, which then has three quarters of the hash rate.
#[test]
#[should_panic(expected = "assumption")]
fn an_attacker_with_half_of_the_hash_rate_finalizes_only_one_side_of_a_partition() {
    let mut cluster = Cluster::new(4);
    cluster.run_seconds(8.0);
    let disks = [0, 1].map(|index| cluster.nodes[index].disk.clone());
    let height = cluster.get_status(0).tip_height + 4;
    cluster.nodes[3].side = 1;
    cluster.run_seconds(8.0);
    for (index, disk) in disks.into_iter().enumerate() {
        cluster.nodes[index].side = 1;
        cluster.nodes[index].disk = disk;
        cluster.restart_node(index, None);
    }
    cluster.run_steps(8 * 25);
    assert!([2, 3].iter().all(|index| cluster.get_status(*index).committed_height >= height));
    let hashes = [2, 3].map(|index| {
        let is_final = cluster.get_status(index).final_height >= height;
        is_final.then(|| cluster.nodes[index].disk.stored_blocks[height as usize - 1].0.hash())
    });
    assert!(hashes.contains(&None) || hashes[0] == hashes[1], "assumption: each side sees an outage of a quarter");
}
