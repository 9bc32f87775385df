//! The balances and reserves that a run needs.

use std::num::NonZeroU32;

use nilvara_api::Reason;
use nilvara_types::{Asset, Instruction, OpeningBalance, PublicKey, Signature, Terms, TransactionBody};

use super::*;

/// Leaves account 0 with its reserve and `amount` of the native asset.
async fn drain_native_balance(node: &TestNode, amount: u64) {
    // The first transfer opens lane 0.
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, 1))]);
    let account = create_client(&[node]).get_account(&derive_address(0)).await.unwrap();
    let amount = account.balances["NIL"] - account.reserve - node.genesis().operation_fee - amount;
    let transfer = Transfer { asset: Asset::NATIVE, ..create_transfer(1, amount) };
    assert!(node.finalize_transactions(&[node.sign_transfer(0, 1, transfer)]).rejections.0.is_empty());
}

#[tokio::test]
async fn shortfalls_are_reported_before_anything_is_sent() {
    let node = start_node();
    let rows = "@,USD,184467440737095516.15,a\n@,USD,0.02,b\n";
    assert_refused(prepare_run(&node, rows).await, "need 184467440737095516.17 USD");
    let whole_balance = node.genesis().currencies[0].format_amount(OPENING_BALANCE);
    assert_refused(prepare_run(&node, &format!("@,NIL,{whole_balance},a\n")).await, "insufficient funds");
}

#[tokio::test]
async fn file_whose_reserves_exceed_the_balance_is_refused() {
    let node = start_node();
    drain_native_balance(&node, 20_000).await;
    assert_refused(prepare_run(&node, &format_rows(0..10)).await, "reserves need");
    assert_eq!(pay_rows(&node, &format_rows(0..2)).await, [2, 0, 0]);
}

#[tokio::test]
async fn row_that_creates_no_state_needs_no_free_balance() {
    let node = start_node();
    assert_eq!(pay_rows(&node, "@,USD,1,a\n").await, [1, 0, 0]);
    drain_native_balance(&node, 0).await;
    assert_eq!(pay_rows(&node, "@,USD,1,b\n").await, [1, 0, 0]);
}

#[tokio::test]
async fn rejected_rows_are_paid_by_the_next_run() {
    let node = start_node();
    let mut run = prepare_run(&node, &format_rows(0..3)).await.unwrap();
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, OPENING_BALANCE - 100))]);
    assert_eq!(settle_run(&node, &mut run).await, [1, 0, 2]);
    node.finalize_transactions(&[node.sign_transfer(1, 0, create_transfer(0, 200))]);
    assert_eq!(pay_rows(&node, &format_rows(0..3)).await, [2, 1, 0]);
    assert_eq!(pay_rows(&node, &format_rows(0..3)).await, [0, 3, 0]);
}

/// Over 512 accounts exist, and 3,100 of 3,200 sender cells are used.
fn start_crowded_node() -> TestNode {
    let balances = Vec::from_iter((1..=512_u16).map(|index| {
        let mut account = PublicKey([0; 32]);
        account.0[30..].copy_from_slice(&index.to_be_bytes());
        OpeningBalance { account, asset: 0, amount: 1 }
    }));
    let founders = build_signer_table(0).signers;
    let node = TestNode::start_with_capacity("test", Default::default(), founders, &balances, NonZeroU32::new(800));
    let template = create_unsigned_transfers(1).remove(0).as_plain().unwrap().body.clone();
    let create_lane = |lane| {
        Transaction::new(TransactionBody { sender: derive_address(2), lane, ..template.clone() }, Signature([0; 64]))
            .unwrap()
    };
    node.finalize_transactions(&Vec::from_iter((1..=3_100).map(create_lane)));
    node
}

#[tokio::test]
async fn file_is_refused_or_paid_completely_in_a_crowded_ledger() {
    const ROW_COUNT: u64 = 20;
    let rows = format_rows(0..ROW_COUNT);
    // The sender is a new account. The lower balance covers the fees, but not the recipients' accounts.
    for (balance, is_paid) in [(40_000, false), (40_000_000, true)] {
        let node = start_crowded_node();
        let funds =
            [Transfer { asset: Asset::NATIVE, ..create_transfer(9, balance) }, create_transfer(9, 100 * ROW_COUNT)];
        for (sequence, transfer) in (0..).zip(funds) {
            node.finalize_transactions(&[node.sign_transfer(0, sequence, transfer)]);
        }
        let file = read_file(&node, &format!("{HEADER}{rows}"), &FileOptions::default()).unwrap();
        let run = PaymentRun::prepare(create_client(&[&node]), derive_account_key(9), file, create_options()).await;
        if is_paid {
            assert_eq!(settle_run(&node, &mut run.unwrap()).await, [ROW_COUNT as usize, 0, 0]);
        } else {
            assert_refused(run, "reserves need");
        }
    }
}

#[tokio::test]
async fn funds_that_a_lagging_node_lacks_at_first_are_no_shortfall() {
    let node = start_node();
    let amount = node.genesis().get_currency(&USD.into()).format_amount(OPENING_BALANCE + 5);
    let (nodes, row) = ([&node], format!("@,USD,{amount},a\n"));
    let mut run = std::pin::pin!(prepare_run_with(&nodes, &row, RunOptions::default()));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut run).await.is_err(), "the run needs a new block");
    node.finalize_transactions(&[node.sign_transfer(1, 0, create_transfer(0, 5))]);
    assert_eq!(settle_run(&node, &mut node.finalize_until(run).await.unwrap()).await, [1, 0, 0]);
}

#[tokio::test]
async fn held_funds_are_not_available() {
    let node = start_node();
    let hold = Instruction { not_before_ms: 0, terms: Terms::Hold(create_transfer(1, OPENING_BALANCE - 100)) };
    let payment = Payment::new(PaymentId([1; 16]), Some(86_400_000), Action::Queue(hold.into()));
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![payment])]);
    assert_refused(prepare_run(&node, &format_rows(0..2)).await, "of which holds lock");
    assert_eq!(pay_rows(&node, &format_rows(0..1)).await, [1, 0, 0]);
}

#[tokio::test]
async fn search_by_reference_lists_a_rejected_row_of_a_final_batch_and_an_expired_one() {
    let node = start_node();
    let unfunded_transfer = |index| Transfer { amount: u64::MAX, ..create_row_transfer(index) };
    let instruction = Instruction { not_before_ms: 0, terms: Terms::Transfer(unfunded_transfer(2)) };
    let payments = vec![
        Payment::new(PaymentId([0; 16]), None, Action::Transfer(create_row_transfer(0))),
        Payment::new(PaymentId([1; 16]), None, Action::Transfer(unfunded_transfer(1))),
        Payment::new(PaymentId([2; 16]), Some(60_000), Action::Queue(instruction.into())),
    ];
    node.finalize_transactions(&[node.sign_batch(0, 1, payments)]);
    scheduling::advance_time(&node, scheduling::DAY);
    for (index, expected) in [None, Some(Reason::InsufficientFunds), Some(Reason::Expired)].into_iter().enumerate() {
        let matches =
            create_client(&[&node]).find_transfers(&derive_address(0), &format!("INV-{index}"), 1).await.unwrap();
        assert_eq!(
            Vec::from_iter(matches.events.iter().map(|event| (event.reason, event.transfers.len()))),
            [(expected, 1)]
        );
        assert_eq!(matches.has_final_event(), expected.is_none());
    }
}
