//! What earlier releases have left open pays nothing again. Their last blocks have version 3, and their transfers have guards.

use std::{fs, slice::from_ref};

use nilvara_api::Encoded;
use nilvara_client::{TransactionFile, VersionedFile};
use nilvara_http::test_node::{TestNode, USD, derive_account_key, derive_address};
use nilvara_types::{Guard, Lock, Operation, Transaction, TransactionBody, Transfer};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::retries::{
    create_key_directory, format_transfer_arguments, get_recipient_balance, run_on_node, run_with_blocks,
};

const CALL_ID: &str = "0123456789abcdef";

fn start_old_node() -> TestNode {
    let node = TestNode::start();
    node.set_block_version(3);
    node.finalize_mempool();
    node
}

fn upgrade_node(node: &TestNode) {
    node.set_block_version(4);
    node.finalize_mempool();
}

/// Signs the payment of [`format_transfer_arguments`] in `lane`, with a guard if there is a `lock`.
fn sign_transfer(node: &TestNode, lane: u16, lock: Option<Lock>) -> Transaction {
    let transfer =
        Transfer { recipient: derive_address(10), asset: USD.into(), amount: 100, reference: "inv-1".into() };
    let mut body =
        TransactionBody { lane, nonce: Some(7), ..node.sign_transfer(0, 0, transfer).as_plain().unwrap().body.clone() };
    body.operations
        .extend(lock.map(|lock| Operation::Guard(Guard { read_height: 1, locks: vec![lock], ..Guard::default() })));
    body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()
}

fn write_journal_entry(transaction: &Transaction) -> TempDir {
    let directory = create_key_directory();
    let journal_directory = directory.path().join("payments-v1");
    fs::create_dir(&journal_directory).unwrap();
    for path in [journal_directory.join(format!("prefix-m100-{CALL_ID}.json")), directory.path().join("1.json")] {
        fs::write(path, TransactionFile::new(transaction).to_json()).unwrap();
    }
    directory
}

/// Returns the result of the retry.
async fn check_journal_entry_pays_once(directory: &TempDir, node: &TestNode) -> Value {
    let arguments = format_transfer_arguments();
    assert_eq!(run_with_blocks(directory, node, &arguments).await.exit_code, 4);
    let outcome = run_with_blocks(directory, node, &format!("{arguments} --retry")).await.parse_json(0);
    assert_eq!(run_with_blocks(directory, node, &format!("{arguments} --retry")).await.exit_code, 4);
    assert_eq!(get_recipient_balance(directory, node).await, "100");
    outcome
}

#[tokio::test]
async fn journal_entry_pays_once_whether_or_not_it_has_settled_before_the_upgrade() {
    for (lock, is_settled) in
        [(None, false), (None, true), (Some(Lock::new(1, false)), false), (Some(Lock::new(1, false)), true)]
    {
        let node = start_old_node();
        let transaction = sign_transfer(&node, 0, lock);
        if is_settled {
            node.finalize_transactions(from_ref(&transaction));
        }
        upgrade_node(&node);
        let directory = write_journal_entry(&transaction);
        let outcome = check_journal_entry_pays_once(&directory, &node).await;
        let is_retired = lock.is_some() && !is_settled;
        assert_eq!(outcome["id"] == json!(transaction.id()), !is_retired);
        assert!(node.finalize_transactions(&[transaction]).payload.is_empty());
        let output =
            run_with_blocks(&directory, &node, &format!("{} --transaction-file 1.json", format_transfer_arguments()))
                .await;
        assert_eq!(output.exit_code, i32::from(is_retired), "{}", output.stderr);
        assert_eq!(get_recipient_balance(&directory, &node).await, "100");
    }
}

#[tokio::test]
async fn entry_that_was_signed_again_after_a_guard_conflict_reports_that_payment() {
    let node = start_old_node();
    let [winner, loser] = [(31_744, true), (0, false)]
        .map(|(lane, is_exclusive)| sign_transfer(&node, lane, Some(Lock::new(1, is_exclusive))));
    for transaction in [&winner, &loser] {
        node.finalize_transactions(from_ref(transaction));
    }
    upgrade_node(&node);
    let directory = write_journal_entry(&loser);
    assert_eq!(check_journal_entry_pays_once(&directory, &node).await["id"], json!(winner.id()));
    assert_eq!(
        run_on_node(&directory, &node, &format!("status --wait {}", loser.id())).await.parse_json(3)["reason"],
        "guard_conflict"
    );
    assert_eq!(run_with_blocks(&directory, &node, &format!("cancel {} --key 0.key", loser.id())).await.exit_code, 3);
}

#[tokio::test]
async fn unsent_entry_whose_guard_yields_to_a_row_reports_that_row() {
    let node = start_old_node();
    let row = sign_transfer(&node, 31_744, Some(Lock::new(1, true)));
    node.finalize_transactions(from_ref(&row));
    upgrade_node(&node);
    let directory = write_journal_entry(&sign_transfer(&node, 0, Some(Lock::new(1, false))));
    assert_eq!(check_journal_entry_pays_once(&directory, &node).await["id"], json!(row.id()));
}

#[tokio::test]
async fn copies_of_a_guarded_entry_pay_once_in_total() {
    let node = start_old_node();
    upgrade_node(&node);
    let transaction = sign_transfer(&node, 0, Some(Lock::new(1, false)));
    for _ in 0..2 {
        check_journal_entry_pays_once(&write_journal_entry(&transaction), &node).await;
        node.finalize_transactions(&[node.sign_transfer(0, 0, nilvara_http::test_node::create_transfer(1, 5))]);
    }
    let arguments = format!("cancel {} --key 0.key", transaction.id());
    assert_eq!(run_with_blocks(&write_journal_entry(&transaction), &node, &arguments).await.exit_code, 1);
}

#[tokio::test]
async fn guarded_entry_that_is_cancelled_before_or_after_the_upgrade_stays_unpaid() {
    for is_cancelled_before in [false, true] {
        let node = start_old_node();
        let transaction = sign_transfer(&node, 0, Some(Lock::new(1, false)));
        if is_cancelled_before {
            let body = TransactionBody::create_cancellation(derive_address(0), 0, 0, node.genesis().operation_fee);
            node.finalize_transactions(&[body
                .sign(&node.genesis().compute_network_id(), &derive_account_key(0))
                .unwrap()]);
        }
        upgrade_node(&node);
        let directory = write_journal_entry(&transaction);
        run_with_blocks(&directory, &node, &format!("cancel {} --key 0.key", transaction.id())).await.parse_json(0);
        run_with_blocks(&directory, &node, &format!("{} --retry", format_transfer_arguments())).await.parse_json(1);
    }
}

#[tokio::test]
async fn guarded_entry_stays_open_on_a_node_that_has_not_reached_the_upgrade() {
    let node = start_old_node();
    let directory = write_journal_entry(&sign_transfer(&node, 0, Some(Lock::new(1, false))));
    let output =
        run_with_blocks(&directory, &node, &format!("{} --retry --timeout 2s", format_transfer_arguments())).await;
    assert_eq!(output.exit_code, 3, "{}", output.stderr);
    upgrade_node(&node);
    check_journal_entry_pays_once(&directory, &node).await;
}

#[tokio::test]
async fn reported_entry_does_not_block_a_new_payment() {
    let node = start_old_node();
    upgrade_node(&node);
    let directory = write_journal_entry(&sign_transfer(&node, 0, None));
    fs::write(directory.path().join(format!("payments-v1/{CALL_ID}.reported")), "").unwrap();
    assert_eq!(
        run_with_blocks(&directory, &node, &format!("{} --retry", format_transfer_arguments())).await.exit_code,
        4
    );
    run_with_blocks(&directory, &node, &format_transfer_arguments()).await.parse_json(0);
}

#[tokio::test]
async fn reported_entry_stays_open_for_a_retry_that_has_not_learnt_its_outcome() {
    let node = start_old_node();
    let transaction = sign_transfer(&node, 0, None);
    node.finalize_transactions(from_ref(&transaction));
    upgrade_node(&node);
    let directory = write_journal_entry(&transaction);
    for suffix in ["reported", "100.cancel.retry"] {
        fs::write(directory.path().join(format!("payments-v1/{CALL_ID}.{suffix}")), "").unwrap();
    }
    assert_eq!(check_journal_entry_pays_once(&directory, &node).await["id"], json!(transaction.id()));
}

#[tokio::test]
async fn guarded_draft_reports_its_payment_or_that_it_never_settles() {
    for is_settled in [false, true] {
        let (directory, node) = (create_key_directory(), start_old_node());
        let transaction = sign_transfer(&node, 40_000, Some(Lock::new(1, false)));
        let draft = json!({
            "version": 1, "kind": "transaction", "policy": { "threshold": 1, "keys": [derive_address(0)] },
            "body": Encoded(transaction.as_plain().unwrap().body.clone()),
            "approvals": Encoded(nilvara_types::Approvals::default()), "genesis": node.genesis(),
        });
        fs::write(directory.path().join("draft.json"), draft.to_string()).unwrap();
        if is_settled {
            node.finalize_transactions(&[transaction]);
        }
        upgrade_node(&node);
        crate::run_command(directory.path(), "draft sign draft.json --key 0.key --json").await.parse_json(0);
        let output = run_with_blocks(&directory, &node, "draft submit draft.json").await;
        assert_eq!(output.exit_code, i32::from(!is_settled), "{}", output.stderr);
    }
}

#[tokio::test]
async fn stored_transactions_of_the_sdk_keep_their_outcomes() {
    let node = start_old_node();
    let transactions = [0, 1].map(|lane| sign_transfer(&node, lane, Some(Lock::new(1, false))));
    node.finalize_transactions(&transactions[..1]);
    upgrade_node(&node);
    let client = nilvara_client::Client::new([node.url()], node.genesis().clone()).unwrap();
    let error = client.settle_transactions(&transactions, Default::default(), |_| {}).await.unwrap_err();
    assert_eq!((error.index, error.statuses[0].status), (1, nilvara_api::Status::Final), "{error}");
}

#[tokio::test]
async fn entry_of_the_predecessor_blocks_only_identical_transfers_until_it_is_deleted() {
    for lock in [None, Some(Lock::new(1, false))] {
        let predecessor = start_old_node();
        let transaction = sign_transfer(&predecessor, 0, lock);
        let block = predecessor.finalize_transactions(from_ref(&transaction)).block;
        let successor =
            TestNode::start_with(&format!("{} after {}", predecessor.genesis().name, block.hash()), Default::default());
        successor.finalize_mempool();
        let (directory, arguments) = (write_journal_entry(&transaction), format_transfer_arguments());
        for options in ["", " --retry", " --retry --from-height 1", " --from-height 1"] {
            let output = run_with_blocks(&directory, &successor, &format!("{arguments}{options}")).await;
            assert!(output.exit_code == 4 && output.stderr.contains(CALL_ID), "{lock:?}{options}: {}", output.stderr);
        }
        let other_arguments = arguments.replace("--amount 1", "--amount 2");
        assert_eq!(run_with_blocks(&directory, &successor, &other_arguments).await.exit_code, 0);
        fs::remove_dir_all(directory.path().join("payments-v1")).unwrap();
        assert_eq!(run_with_blocks(&directory, &successor, &arguments).await.exit_code, 0);
        assert_eq!(get_recipient_balance(&directory, &successor).await, "300");
        // A network that has replaced none ignores the entry.
        let unrelated = TestNode::start_with("unrelated", Default::default());
        unrelated.finalize_mempool();
        assert_eq!(run_with_blocks(&write_journal_entry(&transaction), &unrelated, &arguments).await.exit_code, 0);
    }
}
