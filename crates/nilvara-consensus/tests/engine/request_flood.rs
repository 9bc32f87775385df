//! Report requests of a key without weight, while a flood has exhausted the budget of each relay.

use nilvara_consensus::Input;
use nilvara_types::{ConsensusMessage, Parameters, PeerId, Profile, ReportRequest, SecretKey, Signature};

use crate::cluster::Cluster;

#[test]
fn a_node_without_weight_or_hash_rate_resumes_during_a_flood_of_report_requests() {
    let parameters = Parameters { initial_vote_work: 1, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_weights(&[1, 1, 1, 0], parameters);
    let key = SecretKey::derive_insecure("flood", 0);
    let network_id = cluster.nodes[0].engine.pool().checkpoint().network_id;
    let mut nonces = 0..;
    // The flood arrives over the same link as the requests of node 3.
    let mut send_requests = |cluster: &mut Cluster, request_count| {
        for nonce in nonces.by_ref().take(request_count) {
            let mut request =
                ReportRequest { key: key.public_key(), timestamp_ms: 0, nonce, signature: Signature([0; 64]) };
            request.signature = key.sign(&request.compute_signing_hash(&network_id));
            for node in &mut cluster.nodes[..3] {
                node.inputs
                    .insert(0, Input::Message { source: PeerId(3), message: ConsensusMessage::ReportRequest(request) });
            }
        }
    };
    cluster.nodes[3].votes_per_step = 0;
    send_requests(&mut cluster, 300);
    for _ in 0..480 {
        send_requests(&mut cluster, 1);
        cluster.run_steps(1);
    }
    let status = cluster.get_status(3);
    assert!(status.final_height > 0 && status.withheld_reason.is_none(), "{status:?}");
}
