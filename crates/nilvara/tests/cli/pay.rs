//! The exit codes, options and results file of `pay`.

use std::{fs, os::unix::fs::PermissionsExt, time::Duration};

use nilvara_client::NodeClient;
use nilvara_http::test_node::{EPOCH_LENGTH, TestNode, create_transfer, derive_account_key, derive_address};
use nilvara_types::{Operation, SigningPolicy, Transaction, TransactionBody, Transfer};
use tempfile::TempDir;

use crate::{
    retries::{create_key_directory, run_on_node, run_with_blocks},
    run_command,
};

const COMMAND: &str = "pay rows.csv --key 0.key";

/// Writes `rows.csv` with one row, whose reference and key are `cells`.
fn write_row(directory: &TempDir, cells: &str) {
    let content = format!("recipient,asset,amount,reference,idempotency_key\n{},USD,1,{cells}\n", derive_address(10));
    fs::write(directory.path().join("rows.csv"), content).unwrap();
}

fn create_fixture() -> (TempDir, TestNode) {
    let (directory, node) = (create_key_directory(), TestNode::start());
    write_row(&directory, "INV-1");
    node.finalize_mempool();
    (directory, node)
}

/// Returns a plain transaction with the payment of [`create_fixture`].
fn sign_row(node: &TestNode) -> Transaction {
    node.sign_transfer(0, 0, Transfer { reference: "INV-1".into(), ..create_transfer(10, 100) })
}

async fn get_recipient_balance(node: &TestNode) -> u64 {
    let account = NodeClient::new(&node.url()).unwrap().get_account(&derive_address(10)).await.unwrap();
    account.balances.get("USD").copied().unwrap_or_default()
}

#[tokio::test]
async fn nothing_is_sent_until_a_pending_transfer_has_an_outcome() {
    let (directory, node) = create_fixture();
    NodeClient::new(&node.url()).unwrap().submit_transactions(&[sign_row(&node)]).await.unwrap();
    let finalize_empty_blocks = async {
        loop {
            node.finalize_transactions(&[]);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let arguments = format!("{COMMAND} --timeout 3s");
    let output = tokio::select! {
        output = run_on_node(&directory, &node, &arguments) => output,
        output = finalize_empty_blocks => output,
    };
    assert!(output.exit_code == 3 && output.stderr.contains("has no outcome yet"), "{}", output.stderr);
    assert_eq!(run_with_blocks(&directory, &node, COMMAND).await.parse_json(0)["already_paid_count"], 1);
    assert_eq!(get_recipient_balance(&node).await, 100);
}

#[tokio::test]
async fn nothing_is_sent_through_a_node_that_lacks_a_final_transfer() {
    let ((directory, node), (_, partitioned_node)) = (create_fixture(), create_fixture());
    let block = node.finalize_transactions(&[sign_row(&node)]);
    let output = run_on_node(&directory, &partitioned_node, &format!("{COMMAND} --timeout 500ms")).await;
    assert_eq!(output.exit_code, 3, "{}", output.stderr);

    partitioned_node.finalize_block(&block);
    assert_eq!(partitioned_node.finalize_mempool().payload.len(), 0);
    assert_eq!(run_with_blocks(&directory, &partitioned_node, COMMAND).await.parse_json(0)["already_paid_count"], 1);
}

#[tokio::test]
async fn row_that_shares_only_its_key_or_only_its_reference_is_refused() {
    let (directory, node) = create_fixture();
    let run_pay = async |cells: &str, options: &str| {
        write_row(&directory, cells);
        run_with_blocks(&directory, &node, &format!("{COMMAND} --ignore-other-transfers{options}")).await
    };
    assert_eq!(run_pay("INV-1,a", "").await.parse_json(0)["paid_count"], 1);
    assert_eq!(run_pay("INV-1,a", "").await.parse_json(0)["already_paid_count"], 1);
    for (cells, expected) in [("INV-2,a", "different payment"), ("INV-1,b", "without this idempotency_key")] {
        let output = run_pay(cells, "").await;
        assert!(output.exit_code == 1 && output.stderr.contains(expected), "{}", output.stderr);
    }
    assert_eq!(run_pay("INV-1,b", " --allow-repeated-references").await.parse_json(0)["paid_count"], 1);
    assert_eq!(get_recipient_balance(&node).await, 200);
}

#[tokio::test]
async fn keyless_row_is_found_and_cancelled_by_the_id_in_the_results_file() {
    let (directory, node) = create_fixture();
    run_with_blocks(&directory, &node, &format!("{COMMAND} --dry-run --results ids.csv")).await.parse_json(0);
    let results = fs::read_to_string(directory.path().join("ids.csv")).unwrap();
    let id = results.trim_end().rsplit(',').next().unwrap().trim_matches('"');
    run_with_blocks(&directory, &node, &format!("cancel --payment-id {id} --key 0.key")).await.parse_json(0);
    let output = run_on_node(&directory, &node, &format!("find --payment-id {id} --key 0.key")).await;
    assert!(output.stdout.contains(r#""status":"cancelled""#), "{}{}", output.stdout, output.stderr);
    for options in ["", " --ignore-cancellations"] {
        assert_eq!(
            run_with_blocks(&directory, &node, &format!("{COMMAND}{options}")).await.parse_json(1)["cancelled_count"],
            1
        );
    }
    assert_eq!(get_recipient_balance(&node).await, 0);
}

#[tokio::test]
async fn results_file_keeps_its_symbolic_link_and_its_mode() {
    let (directory, node) = create_fixture();
    let [link, target] = ["rows.results.csv", "private.csv"].map(|name| directory.path().join(name));
    fs::write(&target, "").unwrap();
    fs::set_permissions(&target, fs::Permissions::from_mode(0o600)).unwrap();
    std::os::unix::fs::symlink(&target, &link).unwrap();
    run_with_blocks(&directory, &node, &format!("{COMMAND} --ignore-other-transfers")).await.parse_json(0);
    assert!(link.is_symlink() && fs::read_to_string(&target).unwrap().contains(r#"2,"paid""#));
    assert_eq!(target.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn account_with_several_signers_is_refused_with_a_known_outcome() {
    let (directory, node) = create_fixture();
    let policy = SigningPolicy::new(2, vec![derive_address(0), derive_address(1)]).unwrap();
    let template = sign_row(&node).as_plain().unwrap().body.clone();
    let body = TransactionBody { operations: vec![Operation::SetPolicy(policy)], fee: 1_000, ..template };
    node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()]);
    let output = run_with_blocks(&directory, &node, COMMAND).await;
    assert!(output.exit_code == 1 && output.stderr.contains("needs 2 of 2 signatures"), "{}", output.stderr);
    assert!(output.stderr.contains("nothing was sent") && !output.stderr.contains("may have settled"));
}

#[tokio::test]
async fn two_keys_approve_a_file_with_one_command_each() {
    let (directory, node) = create_fixture();
    let policy = SigningPolicy::new(2, vec![derive_address(0), derive_address(1)]).unwrap();
    let template = sign_row(&node).as_plain().unwrap().body.clone();
    let body = TransactionBody { operations: vec![Operation::SetPolicy(policy)], fee: 1_000, ..template };
    node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()]);
    let run_step = async |arguments: &str| run_with_blocks(&directory, &node, arguments).await;
    let command = format!("pay rows.csv --ignore-other-transfers --account {}", derive_address(0));
    run_step(&command).await.assert_failure("--prepare-draft");
    let command = format!("{command} --prepare-draft draft.json --retention-payer 1.key");
    let prepared = run_step(&command).await.parse_json(0);
    run_step(&command).await.assert_failure("draft.json exists");
    assert_eq!(prepared["totals"], serde_json::json!({ "USD": "100" }));
    let shown = run_command(directory.path(), "draft show draft.json --rows").await.stdout;
    assert!(shown.contains(&format!("{} 1.00 USD \"INV-1\"", derive_address(10))), "{shown}");

    fs::copy(directory.path().join("draft.json"), directory.path().join("copy.json")).unwrap();
    assert_eq!(run_step("draft sign draft.json --key 0.key").await.parse_json(0)["digest"], prepared["digest"]);
    run_command(directory.path(), "draft sign copy.json --key 1.key --offline --json").await.parse_json(0);
    run_step("draft submit draft.json").await.assert_failure("nilvara pay FILE --draft");
    let command = "pay rows.csv --ignore-other-transfers --draft draft.json";
    let output = run_step(command).await;
    assert!(output.exit_code == 1 && output.stderr.contains("nothing was sent: the account's"), "{}", output.stderr);
    for count_name in ["paid_count", "already_paid_count"] {
        assert_eq!(run_step(&format!("{command} --draft copy.json")).await.parse_json(0)[count_name], 1);
    }
    assert_eq!(get_recipient_balance(&node).await, 100);
}

#[tokio::test]
async fn pay_and_return_have_an_unknown_outcome_while_no_node_can_tell() {
    let ((directory, node), pruned_node) = (create_fixture(), TestNode::start());
    run_with_blocks(&directory, &node, COMMAND).await.parse_json(0);
    while node.finalize_mempool().block.height() % EPOCH_LENGTH != 0 {}
    pruned_node.install_snapshot(&node);
    node.stop_server();
    let return_command = format!("return --key 1.key --sender {} --payment-id {:032}", derive_address(0), 0);
    for arguments in [COMMAND, &return_command] {
        for node in [&node, &pruned_node] {
            let output = run_on_node(&directory, node, arguments).await;
            assert_eq!(output.exit_code, 3, "{arguments}: {}", output.stderr);
        }
    }
}
