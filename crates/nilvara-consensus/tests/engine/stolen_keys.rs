//! Open bugs with stolen keys. Each test asserts the right behaviour, and is expected to fail at that assertion.

use nilvara_types::SecretKey;

use crate::signer_bound::{run_epochs, start_cluster};

#[test]
#[should_panic(expected = "known issue")]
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
    run_epochs(&mut cluster, 2);
    assert_eq!(cluster.get_status(8).signing.own_weight_share, 0.0, "known issue: the key alone proves ownership");
}
