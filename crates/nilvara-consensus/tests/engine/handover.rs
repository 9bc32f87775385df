//! Key replacement.

use nilvara_types::{Parameters, Profile, SecretKey};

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

#[test]
fn a_signer_that_never_leads_hands_its_weight_over_within_seconds() {
    let parameters = Parameters { initial_vote_work: 1, epoch_length: 64, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_weights(&[1, 300, 300, 300], parameters);
    let (old_key, new_key) = (cluster.nodes[0].key.clone(), SecretKey::derive_insecure("handover", 0));
    (cluster.nodes[0].key, cluster.nodes[0].disk.previous_key) = (new_key.clone(), Some(old_key.clone()));
    cluster.restart_node(0, None);
    cluster.nodes[0].votes_per_step = 0;
    cluster.wait_until(15, |cluster| {
        cluster.nodes[1].engine.tree().stored().state.get_next_key(old_key.public_key()) == new_key.public_key()
    });
    assert!(cluster.nodes[1].disk.stored_blocks.iter().all(|(block, _)| block.header().leader != old_key.public_key()));
    cluster.wait_until(60, |cluster| !cluster.get_status(0).signing.is_handover_pending);
    assert!(cluster.get_status(0).signing.own_weight_share > 0.001);
    cluster.assert_progress();
}

#[test]
fn going_back_returns_the_weight_that_the_abandoned_key_has_mined() {
    let mut cluster = Cluster::with_epoch_length(4, 64);
    let (old_key, new_key) = (cluster.nodes[0].key.clone(), SecretKey::derive_insecure("handover", 0));
    for (key, previous_key) in [(&new_key, &old_key), (&old_key, &new_key)] {
        cluster.run_seconds(8.0);
        assert_eq!(cluster.get_status(1).signing.epoch, 0);
        (cluster.nodes[0].key, cluster.nodes[0].disk.previous_key) = (key.clone(), Some(previous_key.clone()));
        cluster.restart_node(0, None);
    }
    cluster.wait_until(120, |cluster| {
        let signing = cluster.get_status(0).signing;
        signing.is_signing && !signing.is_handover_pending
    });
    cluster.nodes[0].disk.previous_key = None;
    cluster.restart_node(0, None);
    cluster.wait_until(120, |cluster| cluster.get_status(1).signing.epoch >= 2);
    assert_eq!(cluster.get_status(1).signing.signer_count, 4);
}
