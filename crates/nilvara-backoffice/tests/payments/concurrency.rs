//! A run beside transactions that it has not read.

use nilvara_api::Reason;
use nilvara_backoffice::ContradictionError;
use nilvara_client::Wallet;
use nilvara_types::{Guard, Operation};

use super::*;

#[tokio::test]
async fn row_and_an_unseen_batch_or_draft_settle_once_in_either_order() {
    for (is_draft, is_row_first) in [(false, false), (false, true), (true, false), (true, true)] {
        let (node, key) = (TestNode::start(), derive_account_key(0));
        let client = create_client(&[&node]);
        let transfers =
            [create_transfer(1, 1), Transfer { reference: "inv-0".into(), ..create_transfer(FIRST_RECIPIENT, 100) }];
        let unseen = if is_draft {
            let operations = transfers.map(Operation::Transfer).into();
            let mut draft = client.prepare_draft(key.address(), operations, Duration::from_secs(9_999)).await.unwrap();
            draft.add_signature(&key).unwrap();
            vec![draft.to_transaction().unwrap()]
        } else {
            Wallet::open(client.clone(), key, 0).await.unwrap().sign_transfers(&transfers, 2).await.unwrap()
        };
        let mut run = prepare_run(&[&node], &format_rows(0..2)).await.unwrap();
        if !is_row_first {
            node.finalize_transactions(&unseen);
        }
        assert_eq!(settle_run(&node, &mut run).await, if is_row_first { [2, 0, 0] } else { [1, 1, 0] });
        let outcomes = node.finalize_until(client.settle_transactions(&unseen, WaitOptions::default(), |_| {})).await;
        assert_eq!(outcomes.unwrap()[0].reason, is_row_first.then_some(Reason::GuardConflict));
        assert_paid_once(&node, 2).await;
    }
}

#[tokio::test]
async fn clean_and_damaged_copies_that_run_together_pay_once() {
    let pairs = [["März", "Mrz"], ["März", "M‰rz"], ["счёт 7", "СЃС‡С‘С‚ 7"]];
    for [first, second] in pairs.into_iter().flat_map(|[clean, damaged]| [[clean, damaged], [damaged, clean]]) {
        let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
        let mut run = prepare_run(&[&node], &format!("{recipient},USD,1,{second}")).await.unwrap();
        assert_eq!(pay_rows(&node, &format!("{recipient},USD,1,{first}")).await, [1, 0, 0]);
        let error = node.finalize_until(run.settle_payments(WaitOptions::default(), |_, _| {})).await.unwrap_err();
        assert!(error.is::<ContradictionError>() && error.to_string().contains("text encoding"), "{error}");
        assert_paid_once(&node, 1).await;
    }
}

#[tokio::test]
async fn rows_of_one_run_with_one_exclusive_lock_settle_in_one_block() {
    let (node, recipient) = (TestNode::start(), derive_address(FIRST_RECIPIENT));
    let rows: String = (0..50).map(|index| format!("{recipient},USD,0.02,März {index}\n")).collect();
    node.finalize_transactions(&prepare_run(&[&node], &rows).await.unwrap().sign_round().await.unwrap().0);
    assert_paid_once(&node, 1).await;
}

#[tokio::test]
async fn run_does_not_sign_a_cancelled_row_again() {
    let (node, key) = (TestNode::start(), derive_account_key(0));
    let mut run = prepare_run(&[&node], &format_rows(0..2)).await.unwrap();
    let lane = nilvara_client::PaymentKey::from_transfer(&run.file().payments()[1].transfer).compute_lane();
    let body = TransactionBody::create_cancellation(key.address(), lane, 0, node.genesis().operation_fee);
    node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &key).unwrap()]);
    assert_eq!(settle_run(&node, &mut run).await, [1, 0, 0]);
    assert_eq!(run.file().payments()[1].result.status, PaymentStatus::Cancelled);
    let account = create_client(&[&node]).get_account(&derive_address(FIRST_RECIPIENT + 1)).await.unwrap();
    assert_eq!(account.balances["USD"], 0);
}

#[tokio::test]
async fn row_is_not_rejected_while_a_copy_of_its_file_pays_it() {
    for (is_copy_final, has_further_blocks, expected) in [
        (true, true, PaymentStatus::AlreadyPaid),
        (false, true, PaymentStatus::AlreadyPaid),
        (false, false, PaymentStatus::Pending),
    ] {
        let node = TestNode::start();
        let (client, mut run) = (create_client(&[&node]), prepare_run(&[&node], &format_rows(0..1)).await.unwrap());
        node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, OPENING_BALANCE))]);
        let timeout = Duration::from_secs(if has_further_blocks { 300 } else { 5 });
        let mut settlement = Box::pin(run.settle_payments(WaitOptions { timeout, max_risk: None }, |_, _| {}));
        let wait_for_submission =
            async { while client.get_account(&derive_address(0)).await.unwrap().lanes.len() < 2 {} };
        tokio::select! {
            result = &mut settlement => panic!("the run has ended before its transaction's block: {result:?}"),
            () = wait_for_submission => {}
        }
        // The run is suspended while its transaction is rejected, the funds return, and the copy starts.
        node.finalize_mempool();
        node.finalize_transactions(&[node.sign_transfer(1, 0, create_transfer(0, 100))]);
        let copy = prepare_run(&[&node], &format_rows(0..1)).await.unwrap().sign_round().await.unwrap().0;
        assert_eq!(copy[0].body().sequence, 1);
        client.submit_transactions(&copy, Duration::from_secs(60)).await.unwrap();
        if is_copy_final {
            node.finalize_mempool();
        }
        let result = if has_further_blocks { node.finalize_until(settlement).await } else { settlement.await };
        assert_eq!((run.file().payments()[0].result.status, result.is_ok()), (expected, has_further_blocks));
    }
}

#[tokio::test]
async fn row_that_reaches_the_limit_of_guard_conflicts_stays_pending() {
    let (node, key) = (TestNode::start(), derive_account_key(0));
    let mut run = prepare_run(&[&node], &format_rows(0..1)).await.unwrap();
    let lock = nilvara_client::PaymentKey::from_transfer(&run.file().payments()[0].transfer).compute_lock(false);
    let finalize_rivals = async {
        for sequence in 0.. {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let mut body = node.sign_transfer(0, sequence, create_transfer(1, 1)).body().clone();
            body.operations.push(Operation::Guard(Guard { locks: vec![lock], ..Guard::default() }));
            node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &key).unwrap()]);
            node.finalize_mempool();
        }
    };
    let result = tokio::select! {
        result = run.settle_payments(WaitOptions::default(), |_, _| {}) => result,
        () = finalize_rivals => unreachable!(),
    };
    assert_eq!(run.file().payments()[0].result.status, PaymentStatus::Pending);
    assert!(result.unwrap_err().to_string().contains("16 guard conflicts"));
}
