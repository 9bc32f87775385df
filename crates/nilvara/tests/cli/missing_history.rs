//! Repeated transfers whose earlier attempt is outside the history that the nodes serve.

use nilvara_http::test_node::{EPOCH_LENGTH, TestNode};

use crate::retries::{create_key_directory, format_transfer_arguments, run_on_node, start_node};

#[tokio::test]
async fn keyed_transfer_sends_nothing_while_from_height_is_above_the_next_height() {
    let (directory, node) = (create_key_directory(), start_node());
    let arguments = format!("{} --idempotency-key a --from-height 3 --no-wait", format_transfer_arguments());
    for (timeout, exit_code, transaction_count) in [("1s", 3, 0), ("1m", 0, 1), ("1m", 0, 0)] {
        assert_eq!(
            run_on_node(&directory, &node, &format!("{arguments} --timeout {timeout}")).await.exit_code,
            exit_code
        );
        assert_eq!(node.finalize_mempool().payload.len(), transaction_count);
    }
}

#[tokio::test]
async fn transfer_whose_block_is_missing_stays_until_a_node_has_its_outcome() {
    for options in ["", " --lane 0"] {
        let (directory, node, pruned_node) = (create_key_directory(), start_node(), TestNode::start());
        let arguments = format!("{}{options}", format_transfer_arguments());
        let mut retry_option = "";
        while run_on_node(&directory, &node, &format!("{arguments}{retry_option} --timeout 1s")).await.parse_json(3)["status"]
            != "pending"
        {
            retry_option = " --retry";
        }
        (1..EPOCH_LENGTH).for_each(|_| drop(node.finalize_mempool()));
        pruned_node.install_snapshot(&node);
        assert_eq!(
            run_on_node(&directory, &pruned_node, &format!("{arguments} --retry --timeout 1s")).await.exit_code,
            3
        );
        let output = run_on_node(&directory, &pruned_node, &arguments).await;
        let path = output.stderr.split_whitespace().last().unwrap();
        assert!(output.exit_code == 4 && directory.path().join(path).is_file(), "{}", output.stderr);
        let arguments = format!("{arguments} --retry --node {},{}", pruned_node.url(), node.url());
        assert_eq!(crate::run_command(directory.path(), &arguments).await.exit_code, 0);
        assert!(node.finalize_mempool().payload.is_empty() && pruned_node.finalize_mempool().payload.is_empty());
    }
}
