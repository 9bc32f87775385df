//! Payment files, genesis tables, statements and look-ups, as a clerk provides and reads them.

use std::fs;

use nilvara_backoffice::PaymentFile;
use nilvara_http::test_node::{TestNode, create_transfer, derive_address};
use nilvara_types::{Genesis, PendingReason, PublicKey, Transfer};
use serde_json::json;

use crate::{
    retries::{create_key_directory, run_with_blocks},
    run_command,
};

#[tokio::test]
async fn payment_files_are_read_exactly_or_refused_with_the_cause() {
    let (directory, node, address) = (create_key_directory(), TestNode::start(), derive_address(10));
    node.finalize_mempool();
    let run_pay = async |content: &str, options: &str| {
        let latin_bytes: Vec<_> =
            content.replace('@', &address.to_string()).chars().map(|character| character as u8).collect();
        fs::write(directory.path().join("rows.csv"), latin_bytes).unwrap();
        run_with_blocks(&directory, &node, &format!("pay rows.csv --key 0.key --dry-run{options}")).await
    };
    let german = "recipient;asset;amount;reference;idempotency_key\r\n@;EUR;2.400,75;Gebühr;fee-1\r\n";
    for (content, options, expected) in [
        (german, " --encoding windows-1252", json!({ "EUR": "240075" })),
        (
            "Address,Currency,Amount,Memo\n@,USD,\"$2,400.75\",a\n@,EUR,3,a\n",
            "",
            json!({ "USD": "240075", "EUR": "300" }),
        ),
        ("recipient,asset,reference,amount\n@,USD,a,24.00", " --total USD=24", json!({ "USD": "2400" })),
    ] {
        assert_eq!(run_pay(content, options).await.parse_json(0)["unpaid_totals"], expected);
    }
    for (content, expected) in [
        (german, "--encoding windows-1252"),
        ("recipient,asset,reference,amount,note\n@,USD,a,2,400.75,\n", "6 cells, but the header has 5"),
        ("recipient,asset,reference,amount,note\n@,USD,a,$2,400.75\n", "$2,400.75 may be one amount"),
        ("recipient,asset,amount,reference,note\n@,USD,1,250,INV-2\n", "1,250 may be one amount"),
        ("recipient,asset,amount,reference,note\n@,NIL,12,3450,INV-1\n", "12,3450 may be one amount"),
        ("recipient,asset,reference,amount,idempotency_key\n@,NIL,a,12,3450\n", "12,3450 may be one amount"),
        ("recipient,asset,reference,amount,note\n@,USD,a,1,250.00$\n", "1,250.00$ may be one amount"),
        ("recipient,asset,reference,amount,note\n@,NIL,a,12,500000\n", "12,500000 may be one amount"),
        ("recipient,asset,reference,amount,note\n@,USD,a,12,50USD\n", "12,50USD may be one amount"),
        ("recipient,asset,reference,amount\n@,USD,a,\"24", "quotation mark is not closed"),
        ("recipient,asset,reference,amount\n@,USD,a,24", "may be truncated"),
        ("recipient,asset,amount,reference,idempotency_key\n@,USD,1,a,order-1", "may be truncated"),
        ("recipient,asset,reference,amount,note\n@,USD,a,1,\"\n@,USD,b,1,\"\n", "contains the next rows"),
        (&format!("recipient,asset,reference,amount\n{},USD,a,1\n", PublicKey([0; 32])), "small order"),
    ] {
        run_pay(content, "").await.assert_failure(expected);
    }
}

/// Returns the amounts of the payment file `content`, in which `@` stands for an address.
fn read_amounts(node: &TestNode, content: &str) -> Result<Vec<i128>, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, content.replace('@', &derive_address(10).to_string())).unwrap();
    let file =
        PaymentFile::read(file.path(), &Default::default(), node.genesis()).map_err(|error| format!("{error:#}"))?;
    Ok(file.rows().iter().map(|row| row.transfer.amount.into()).collect())
}

fn list_permutations<'a>(columns: &[&'a str]) -> Vec<Vec<&'a str>> {
    let Some((first, rest)) = columns.split_first() else { return vec![Vec::new()] };
    let insert_first = |order: Vec<&'a str>| {
        (0..=order.len()).map(move |index| [&order[..index], &[*first], &order[index..]].concat())
    };
    list_permutations(rest).into_iter().flat_map(insert_first).collect()
}

#[tokio::test]
async fn split_amount_is_refused_in_every_column_order() {
    let node = TestNode::start();
    let columns = ["idempotency_key", "recipient", "asset", "amount", "reference", "note"];
    for order in [&columns[1..5], &columns[..5], &columns[1..], &columns].into_iter().flat_map(list_permutations) {
        let required_count = order.iter().rposition(|column| columns[1..5].contains(column)).unwrap() + 1;
        for cell_count in required_count..=order.len() {
            let create_content = |asset: &str, amount: &str| {
                let row = order[..cell_count].join(",").replace("recipient", "@");
                format!("{}\n{}\n", order.join(","), row.replace("asset", asset).replace("amount", amount))
            };
            let expected = if cell_count < order.len() { "may be one amount" } else { "cells, but the header has" };
            let usd_amounts = ["12,50", "12,5000", "12,50USD", "1,250", "1,250USD", "$1,250", "1,250.00$", "1.250,50"];
            let nil_cases = ["12,3450", "12,345NIL", "12,500000"].map(|amount| ("NIL", amount));
            for (asset, amount) in usd_amounts.map(|amount| ("USD", amount)).into_iter().chain(nil_cases) {
                let content = create_content(asset, amount);
                let result = read_amounts(&node, &content);
                assert!(result.as_ref().is_err_and(|error| error.contains(expected)), "{content}{result:?}");
            }
            for (amount, expected) in [("\"12,3450\"", 12_345_000), ("12.3450", 12_345_000), ("12", 12_000_000)] {
                let content = create_content("NIL", amount);
                assert_eq!(read_amounts(&node, &content), Ok(vec![expected]), "{content}");
            }
        }
    }
    for content in [
        "recipient,asset,amount,reference,idempotency_key\n@,NIL,12,3450,\n",
        "recipient,asset,amount,idempotency_key,reference\n@,NIL,12,3450,INV-1\n",
        "asset,amount,reference,recipient,note\nNIL,12,3450,@,a\n",
        "recipient,amount,reference,asset,note\n@,12,3450,NIL,a\n",
    ] {
        assert_eq!(read_amounts(&node, content), Ok(vec![12_000_000]), "{content}");
    }
}

#[tokio::test]
async fn split_amount_is_refused_before_an_ignored_column_in_a_row_without_a_reference() {
    let result = read_amounts(&TestNode::start(), "recipient,asset,amount,note,reference\n@,NIL,12,3450,rent\n");
    assert!(result.as_ref().is_err_and(|error| error.contains("may be one amount")), "{result:?}");
}

#[tokio::test]
async fn split_amount_is_refused_before_an_ignored_numeric_column() {
    let content = "recipient,asset,reference,amount,branch\n@,USD,a,3.00,7\n@,USD,b,12,50\n";
    let result = read_amounts(&TestNode::start(), content);
    assert!(result.as_ref().is_err_and(|error| error.contains("row 3: 12,50 may be one amount")), "{result:?}");
}

#[tokio::test]
async fn genesis_refuses_a_misnamed_weight_and_prints_weights_and_supplies() {
    let (directory, [first, second]) = (create_key_directory(), [0, 1].map(derive_address));
    fs::write(directory.path().join("funds.csv"), format!("address,asset,amount\n{first},USD,1.5\n{second},USD,2\n"))
        .unwrap();
    let run_genesis = async |content: String| {
        fs::write(directory.path().join("keys.csv"), content).unwrap();
        run_command(directory.path(), "genesis --name a --currency USD:2 --founders keys.csv --balances funds.csv")
            .await
    };
    run_genesis(format!("address,stake\n{first},75%\n")).await.assert_failure("unknown column \"stake\"");
    run_genesis(format!("address,weight\n{first},3\n{second},\n")).await.assert_failure("row 3: weight");
    run_genesis(format!("address\n{}\n", PublicKey([2; 32]))).await.assert_failure("not a point");
    fs::write(directory.path().join("empty.csv"), "address,asset,amount\n").unwrap();
    run_command(directory.path(), &format!("genesis --name a --founder {first} --balances empty.csv"))
        .await
        .assert_failure("no row");
    fs::write(directory.path().join("split.csv"), format!("address,asset,amount,note\n{first},NIL,12,3450\n")).unwrap();
    run_command(directory.path(), &format!("genesis --name a --founder {first} --balances split.csv"))
        .await
        .assert_failure("12,3450 may be one amount");
    let output = run_genesis(format!("address,weight,name\n{first},3.0,a\n{second},1,b\n")).await;
    assert!(output.stdout.contains(&format!("{first} weight 3 (75.00%)")), "{}", output.stderr);
    assert!(output.stdout.contains(" 3.50 USD"), "{}", output.stdout);
}

#[tokio::test]
async fn closed_statement_never_changes_and_an_open_one_shows_withheld_finality() {
    let (directory, node) = (create_key_directory(), TestNode::start());
    let (miner, url) = (node.genesis().founders[0].key, node.url());
    let run = async |command: &str| run_command(directory.path(), &format!("{command} {miner} --node {url}")).await;
    node.finalize_mempool();
    node.finalize_transactions(&[node.sign_transfer(0, 0, Transfer { recipient: miner, ..create_transfer(1, 5) })]);
    let closed = run("statement --from-height 2 --to-height 2").await.stdout;
    assert!(closed.contains(r#""vote_rewards","","","NIL","",0.001000,0.002000,"#), "{closed}");

    node.finalize_mempool();
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    assert_eq!(run("statement --from-height 2 --to-height 2").await.stdout, closed);
    let (statement, balance) = (run("statement").await, run("balance").await);
    assert!(statement.stdout.contains(r#"3,"","closing_balance","","insufficient_signers""#));
    for text in [statement.stderr, balance.stdout] {
        assert!(
            ["Final height: 3", "Age:", "withheld (insufficient_signers)"].iter().all(|part| text.contains(part)),
            "{text}"
        );
    }
}

#[tokio::test]
async fn a_statement_lists_blocks_that_precede_the_genesis_timestamp() {
    let (directory, founders) = (create_key_directory(), TestNode::start().genesis().build_signer_table().signers);
    let postpone_genesis = |genesis| Genesis { timestamp_ms: 2 * 86_400_000, ..genesis };
    let node = TestNode::start_with_genesis("future", Default::default(), founders, &[], postpone_genesis);
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, 5))]);
    let command = format!("statement --from-date 1970-01-01 --to-date 1970-01-01 --key 1.key --node {}", node.url());
    let output = run_command(directory.path(), &command).await;
    assert_eq!((output.exit_code, output.stdout.matches("incoming").count()), (0, 1), "{}", output.stderr);
}

#[tokio::test]
async fn transfers_are_selected_by_date_and_by_reference() {
    let (directory, node) = (create_key_directory(), TestNode::start());
    for (sequence, reference) in (0..).zip(["Gebühr", "other"]) {
        let transfer = Transfer { reference: reference.into(), ..create_transfer(1, 5) };
        node.finalize_transactions(&[node.sign_transfer(0, sequence, transfer)]);
    }
    let run = async |command: &str| {
        run_command(directory.path(), &format!("{command} --key 1.key --node {}", node.url())).await
    };
    // The blocks are from the first seconds of 1970 in UTC.
    for (options, expected_count) in [
        ("--from-date 1970-01-01 --to-date 1970-01-01", 2),
        ("--from-date 1970-01-02", 0),
        ("--to-date 1969-12-31 --time-zone America/New_York", 2),
    ] {
        let output = run(&format!("statement {options}")).await;
        assert_eq!(
            (output.exit_code, output.stdout.matches("incoming").count()),
            (0, expected_count),
            "{}",
            output.stderr
        );
    }
    run("statement --to-date 1969-12-31").await.assert_failure("before this network's start");
    run("statement --from-date 9000-01-01").await.assert_failure("in the future");
    let successor = TestNode::start_with(
        &format!("{} after {}", node.genesis().name, nilvara_types::Hash::ZERO),
        Default::default(),
    );
    let command = format!("statement --from-date 1969-12-31 --key 1.key --node {}", successor.url());
    run_command(directory.path(), &command).await.assert_failure("replaced another");
    run("statement --from-date 01/02/1970").await.assert_failure("expected a date");
    let events = &run("find --json --reference GEBU\u{308}HR").await.parse_json(0)["events"];
    assert_eq!((events.as_array().unwrap().len(), &events[0]["transfers"][0]["reference"]), (1, &json!("Gebühr")));
    node.finalize_until(run("find --reference missing")).await.assert_failure("no transfer");
}
