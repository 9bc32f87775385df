//! Exit code 1 needs proof that the payment was not made.

use nilvara_http::{
    SubmitError,
    test_node::{TestNode, create_transfer, derive_address},
};
use nilvara_types::PendingReason;

use crate::{
    retries::{create_key_directory, format_transfer_arguments, run_on_node, run_with_blocks, start_node},
    run_command,
};

#[tokio::test]
async fn refusal_of_a_keyed_transfer_is_an_unknown_outcome() {
    let (directory, node, arguments) = (create_key_directory(), start_node(), format_transfer_arguments());
    node.set_submit_hook(|_| Some(Err(SubmitError::InvalidSignature)));
    assert_eq!(run_on_node(&directory, &node, &arguments).await.exit_code, 1);
    assert_eq!(run_on_node(&directory, &node, &format!("{arguments} --idempotency-key a")).await.exit_code, 3);
}

#[tokio::test]
async fn cancel_ends_at_the_timeout_if_no_node_responds_to_its_first_request() {
    let (directory, listener) = (create_key_directory(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let (target, address) = (start_node().sign_transfer(0, 0, create_transfer(1, 5)), listener.local_addr());
    let arguments = format!("cancel {} --key 0.key --timeout 1s --node http://{}", target.id(), address.unwrap());
    let output = run_command(directory.path(), &arguments).await;
    assert_eq!(output.exit_code, 3);
    assert!(output.stderr.contains("within --timeout"), "{}", output.stderr);
}

#[tokio::test]
async fn retry_that_cannot_read_its_key_file_has_an_unknown_outcome() {
    let (directory, node, arguments) = (create_key_directory(), start_node(), format_transfer_arguments());
    for (text, replacement, exit_code) in [("0.key", "missing.key", 3), ("--amount 1", "--amount x", 1)] {
        let arguments = format!("{} --retry", arguments.replace(text, replacement));
        assert_eq!(run_on_node(&directory, &node, &arguments).await.exit_code, exit_code);
    }
}

#[tokio::test]
async fn exchange_show_reports_withheld_finality() {
    let (directory, node) = (create_key_directory(), start_node());
    let terms = format!("--taker {} --pay 1 USD --receive 1 EUR", derive_address(1));
    run_with_blocks(&directory, &node, &format!("exchange offer --key 0.key {terms} --output offer.json"))
        .await
        .parse_json(0);
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    let result = run_on_node(&directory, &node, "exchange show offer.json").await.parse_json(0);
    assert_eq!(result["withheld_reason"], "insufficient_signers");
    let text =
        crate::run_command(directory.path(), &format!("exchange show offer.json --node {}", node.url())).await.stdout;
    assert!(text.contains("withheld (insufficient_signers)"), "{text}");
}

#[tokio::test]
async fn find_denies_a_payment_only_with_a_current_history_and_nothing_pending() {
    let (directory, node, find) = (create_key_directory(), start_node(), "find --key 0.key --reference INV-1");
    // A node that was just cut off finalizes nothing, but does not report withheld finality yet.
    assert_eq!(run_on_node(&directory, &node, find).await.exit_code, 3);
    assert_eq!(run_with_blocks(&directory, &node, find).await.exit_code, 1);
    node.stop_server();
    assert_eq!(run_on_node(&directory, &node, find).await.exit_code, 3);
    node.start_server();
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    assert_eq!(run_on_node(&directory, &node, find).await.exit_code, 3);
    node.update_consensus(|status| status.withheld_reason = None);
    run_on_node(&directory, &node, &format!("{} --no-wait", format_transfer_arguments())).await.parse_json(0);
    assert_eq!(run_on_node(&directory, &node, find).await.exit_code, 3);
    assert_eq!(run_with_blocks(&directory, &node, find).await.exit_code, 0);
}

#[tokio::test]
async fn find_denies_nothing_on_a_node_that_finalizes_only_blocks_up_to_its_tip() {
    let (directory, node) = (create_key_directory(), start_node());
    let mut find = std::pin::pin!(run_on_node(&directory, &node, "find --key 0.key --reference INV-1"));
    node.update_consensus(|status| status.tip_height = 2);
    let result = tokio::time::timeout(std::time::Duration::from_secs(3), &mut find).await;
    assert!(result.is_err(), "find ended without a final block above tip_height");
    node.finalize_mempool();
    assert_eq!(find.await.exit_code, 3);
}

#[tokio::test]
async fn find_denies_no_key_on_a_node_that_finalizes_nothing() {
    let output = run_on_node(&create_key_directory(), &start_node(), "find --key 0.key --idempotency-key a").await;
    assert_eq!((output.exit_code, output.stdout.as_str()), (3, ""));
}

#[tokio::test]
async fn find_denies_nothing_with_a_from_height_above_the_chain() {
    let (directory, node) = (create_key_directory(), start_node());
    let output = run_with_blocks(&directory, &node, "find --key 0.key --reference INV-1 --from-height 100000").await;
    assert_eq!(output.exit_code, 3);
}

#[tokio::test]
async fn statement_is_open_while_no_final_block_has_reached_its_first_date() {
    let (directory, node) = (create_key_directory(), TestNode::start());
    node.finalize_mempool();
    let arguments = format!("statement --key 0.key --from-date 1970-01-02 --to-height 1 --node {}", node.url());
    let output = run_command(directory.path(), &arguments).await;
    assert!(output.stderr.contains("none (open"), "{}", output.stderr);
}

#[tokio::test]
async fn attempt_that_has_lost_to_its_repetition_does_not_read_as_unpaid() {
    let (directory, nodes) = (create_key_directory(), [start_node(), start_node()]);
    let arguments = format!("{} --idempotency-key a --no-wait", format_transfer_arguments());
    let loser = run_on_node(&directory, &nodes[0], &arguments).await.parse_json(0)["id"].take();
    run_on_node(&directory, &nodes[1], &arguments).await.parse_json(0);
    nodes[0].finalize_block(&nodes[1].finalize_mempool());
    let arguments = format!("status --wait {} --timeout 1s", loser.as_str().unwrap());
    assert_eq!(run_on_node(&directory, &nodes[0], &arguments).await.exit_code, 3);
}

#[tokio::test]
async fn successor_denies_no_payment_of_its_predecessor() {
    let (directory, node) = (create_key_directory(), start_node());
    let block = node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, 5))]);
    let successor =
        TestNode::start_with(&format!("{} after {}", node.genesis().name, block.block.hash()), Default::default());
    let find = "find --key 0.key --reference INV-1";
    for (arguments, exit_code) in [
        (format!("cancel {} --key 0.key", block.payload[0].id()), 3),
        (format!("{} --idempotency-key a --timeout 1s", format_transfer_arguments()), 3),
        (format!("{} --idempotency-key a --from-height 1", format_transfer_arguments().replace("INV-1", "INV-2")), 0),
        (find.into(), 3),
        (format!("{find} --from-height 1"), 1),
    ] {
        assert_eq!(run_with_blocks(&directory, &successor, &arguments).await.exit_code, exit_code, "{arguments}");
    }
}
