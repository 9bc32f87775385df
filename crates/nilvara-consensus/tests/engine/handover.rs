//! Key replacement.

use nilvara_types::SecretKey;

use crate::cluster::Cluster;

const EPOCH_LENGTH: u64 = 256;

#[test]
fn a_handover_to_an_abandoned_key_is_revoked() {
    let mut cluster = Cluster::with_epoch_length(4, EPOCH_LENGTH);
    let (old_key, new_key) = (cluster.nodes[0].key.clone(), SecretKey::derive_insecure("handover", 0));
    let get_next_key =
        |cluster: &Cluster| cluster.nodes[1].engine.tree().stored().state.get_next_key(old_key.public_key());
    for (key, previous_key) in [(&new_key, Some(old_key.clone())), (&old_key, None)] {
        (cluster.nodes[0].key, cluster.nodes[0].disk.previous_key) = (key.clone(), previous_key);
        cluster.restart_node(0, None);
        while get_next_key(&cluster) != key.public_key() {
            cluster.run_seconds(0.125);
            let status = cluster.get_status(0);
            assert!(status.tip_height < EPOCH_LENGTH);
            assert!(status.signing.is_handover_pending || get_next_key(&cluster) == old_key.public_key());
        }
        cluster.run_seconds(2.0);
    }
    assert!(!cluster.get_status(0).signing.is_handover_pending);
    while cluster.get_status(1).signing.epoch == 0 {
        cluster.run_seconds(1.0);
    }
    assert!(cluster.get_status(0).signing.own_weight_share > 0.24);
}
