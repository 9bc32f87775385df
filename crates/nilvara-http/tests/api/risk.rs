//! The node reports no figure that it has not established.

use std::time::Duration;

use nilvara_api::WaitQuery;
use nilvara_config::ApiConfig;
use nilvara_http::test_node::*;
use nilvara_types::{BlockRisk, Signer};
use serde_json::{Value, json};

use crate::{get_json, start_node};

#[tokio::test]
async fn vote_risk_is_null_until_established_and_a_caller_can_wait_for_it() {
    let (node, client) = start_node();
    node.set_block_risk(BlockRisk { vote_risk: None, signer_risk: 1e-20 });
    let id = *node.finalize_transactions(&create_unsigned_transfers(1)).payload[0].id();
    let (_, body) = get_json(&node, &format!("/v1/transactions/{id}?max_risk=0.5")).await;
    assert_eq!(body.get("vote_risk"), Some(&Value::Null));
    assert_eq!(
        json!([body["status"], body["risk"], body["meets_max_risk"]]),
        json!(["final", node.genesis().parameters.risk_bound, false])
    );

    let query = WaitQuery { wait: Some(Duration::from_secs(100)), max_risk: Some(0.5) };
    let mut request = std::pin::pin!(client.get_transaction(&id, query));
    assert!(tokio::time::timeout(Duration::from_millis(100), &mut request).await.is_err());
    node.lower_risk(1, 1e-9);
    let status = request.await.unwrap();
    let risk = status.risk.unwrap();
    assert_eq!((risk.vote_risk, risk.risk, status.meets_max_risk), (Some(1e-9), 1e-9, Some(true)));
    assert_eq!(risk.risk_per_day, 1e-9 * (86_400_000 / node.genesis().parameters.block_interval_ms) as f64);
}

#[tokio::test]
async fn a_final_block_states_the_largest_key_share_beside_its_stored_signer_risk() {
    let founders = (0..4).map(|index| Signer { key: derive_address(index), weight: 1 }).collect();
    let node = TestNode::start_with_founders("test", ApiConfig::default(), founders);
    (0..=EPOCH_LENGTH).for_each(|_| drop(node.finalize_mempool()));
    for (height, expected) in [(EPOCH_LENGTH, [0.25, 1e-8, 1e-5]), (EPOCH_LENGTH + 1, [1.0, 1e-8, 1e-5])] {
        let (_, body) = get_json(&node, &format!("/v1/blocks/{height}")).await;
        assert_eq!(json!([body["largest_key_share"], body["signer_risk"], body["risk"]]), json!(expected));
    }
}
