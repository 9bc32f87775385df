use nilvara_client::{api::Status, types::SigningPolicy};
use nilvara_http::test_node::*;

use crate::{WAIT, create_client};

#[tokio::test]
async fn policy_changes_from_one_state_of_the_account_conflict() {
    let (node, key) = (TestNode::start(), derive_account_key(0));
    let client = create_client(&[&node]);
    let account = client.get_account(&key.address()).await.unwrap();
    let mut statuses = Vec::new();
    for index in [1, 2] {
        let policy = SigningPolicy::new(1, vec![key.address(), derive_address(index)]).unwrap();
        statuses.push(node.finalize_until(client.replace_policy(&key, &account, policy, WAIT)).await.unwrap().status);
    }
    assert_eq!(statuses, [Status::Final, Status::Rejected]);
}
