//! Repeated transfers whose earlier attempt is outside the history that the nodes serve.

use std::{fs, path::PathBuf};

use nilvara_client::{TransactionFile, VersionedFile};
use nilvara_http::test_node::{EPOCH_LENGTH, TestNode};
use tempfile::TempDir;

use crate::retries::{create_key_directory, format_transfer_arguments, run_on_node, run_with_blocks};

fn start_successor(node: &TestNode) -> TestNode {
    let name = node.genesis().format_successor_name(&node.finalize_mempool().block.hash());
    TestNode::start_with(&name, Default::default())
}

async fn abandon_transfer(directory: &TempDir, node: &TestNode) {
    let output = run_on_node(directory, node, &format!("{} --timeout 0s", format_transfer_arguments())).await;
    assert_eq!(output.exit_code, 3, "{}", output.stderr);
}

/// Expects an unknown outcome, and returns the state file that the error names.
async fn get_blocking_file(directory: &TempDir, node: &TestNode, options: &str) -> PathBuf {
    let output = run_with_blocks(directory, node, &format!("{} {options}", format_transfer_arguments())).await;
    assert_eq!(output.exit_code, 3, "{options}: {}", output.stderr);
    let path = output.stderr.split_whitespace().find(|word| word.contains("payments-v1"));
    directory.path().join(path.unwrap_or_else(|| panic!("no path in {:?}", output.stderr)))
}

#[tokio::test]
async fn keyed_transfer_sends_nothing_while_from_height_is_above_the_next_height() {
    let (directory, node) = (create_key_directory(), TestNode::start());
    let arguments = format!("{} --idempotency-key a --from-height 2 --no-wait", format_transfer_arguments());
    for (exit_code, transaction_count) in [(3, 0), (0, 1), (0, 0)] {
        assert_eq!(run_on_node(&directory, &node, &arguments).await.exit_code, exit_code);
        assert_eq!(node.finalize_mempool().payload.len(), transaction_count);
    }
}

#[tokio::test]
async fn entry_of_the_predecessor_blocks_only_identical_transfers_until_it_is_deleted() {
    let (directory, node, arguments) = (create_key_directory(), TestNode::start(), format_transfer_arguments());
    abandon_transfer(&directory, &node).await;
    let successor = start_successor(&node);
    let path = get_blocking_file(&directory, &successor, "--from-height 1 --retry").await;
    assert_eq!(get_blocking_file(&directory, &successor, "--from-height 1").await, path);
    let other_arguments = arguments.replace("--amount 1", "--amount 2");
    assert_eq!(run_with_blocks(&directory, &successor, &other_arguments).await.exit_code, 0);
    fs::remove_file(path).unwrap();
    assert_eq!(run_with_blocks(&directory, &successor, &arguments).await.exit_code, 0);
}

#[tokio::test]
async fn returned_record_of_the_predecessor_blocks_only_retries() {
    let (directory, node) = (create_key_directory(), TestNode::start());
    abandon_transfer(&directory, &node).await;
    let successor = start_successor(&node);
    let path = get_blocking_file(&directory, &successor, "--retry").await;
    // An SDK process that is killed as its call returns leaves the entry under this name.
    let record_path = path.with_file_name(format!("returned-{}", path.file_stem().unwrap().display()));
    fs::rename(path, &record_path).unwrap();
    assert_eq!(get_blocking_file(&directory, &successor, "--retry").await, record_path);
    assert_eq!(run_with_blocks(&directory, &successor, &format_transfer_arguments()).await.exit_code, 0);
}

#[tokio::test]
async fn entry_whose_block_is_pruned_stays_until_a_node_has_that_block() {
    let (directory, [node, pruned_node]) = (create_key_directory(), [(); 2].map(|()| TestNode::start()));
    abandon_transfer(&directory, &node).await;
    let mut entries = fs::read_dir(directory.path().join("payments-v1")).unwrap().flatten();
    let saved = entries.find_map(|entry| TransactionFile::from_json(&fs::read(entry.path()).unwrap()).ok());
    node.finalize_transactions(&[saved.unwrap().transaction.0]);
    (1..EPOCH_LENGTH).for_each(|_| drop(node.finalize_mempool()));
    pruned_node.install_snapshot(&node);
    for options in ["--timeout 60s --retry", "--timeout 60s"] {
        assert!(get_blocking_file(&directory, &pruned_node, options).await.is_file());
    }
    let arguments = format!("{} --retry --node {},{}", format_transfer_arguments(), pruned_node.url(), node.url());
    assert_eq!(crate::run_command(directory.path(), &arguments).await.exit_code, 0);
    assert!(node.finalize_mempool().payload.is_empty());
}
