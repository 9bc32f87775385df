//! A payment id pays at most once, whichever wallets and nodes repeat the call.

use std::time::Duration;

use futures::{StreamExt, future::join_all};
use nilvara_client::{
    Client, Error, PaymentError, PaymentFailure, PaymentOptions, SettlementFailure, WaitOptions, Wallet,
    api::{ErrorCode, PaymentState, Reason, Status},
    get_clock_ms,
    types::{Action, PAYMENT_WINDOW_HEIGHTS, Payment, PendingReason, SigningPolicy},
};
use nilvara_http::{SubmitError, test_node::*};

use crate::{
    SHORT_WAIT, WAIT, create_client, create_payment, create_pruned_node, create_wallet, get_balance_change,
    record_submissions, start_node,
};

fn get_failure<T: std::fmt::Debug>(result: Result<T, PaymentError>) -> PaymentFailure {
    result.unwrap_err().cause
}

#[tokio::test]
async fn key_holds_across_wallets_and_a_partitioned_node() {
    let [node, partitioned] = [(); 2].map(|()| start_node());
    let (wallet, partitioned_wallet) = (create_wallet(&[&node]), create_wallet(&[&partitioned]));
    let mut submissions = record_submissions(&partitioned, true);
    let pay_elsewhere = async {
        submissions.recv().await.unwrap();
        let outcome = node.finalize_until(wallet.send_transfer_once(create_transfer(1, 5), "a", WAIT)).await.unwrap();
        let source = nilvara_client::NodeClient::new(&node.url()).unwrap();
        for height in 2..=outcome.position.unwrap().height {
            partitioned.finalize_block(&source.get_executed_block(height).await.unwrap());
        }
        outcome
    };
    let (repeated, first) =
        tokio::join!(partitioned_wallet.send_transfer_once(create_transfer(1, 5), "a", WAIT), pay_elsewhere);
    let repeated = repeated.unwrap();
    assert_eq!((repeated.id, repeated.is_repeated, first.is_repeated), (first.id, true, false));
    assert_eq!(first.status, Status::Final);
    assert!(partitioned.finalize_mempool().payload.is_empty());
    assert_eq!(get_balance_change(&create_client(&[&partitioned]), 1, "USD").await, 5);
}

#[tokio::test]
async fn key_holds_beyond_the_window() {
    let node = start_node();
    let send_payment =
        async || node.finalize_until(create_wallet(&[&node]).send_payment(create_payment("a", 5), WAIT.into())).await;
    let first = send_payment().await.unwrap();
    (0..=PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(node.finalize_mempool()));
    assert_eq!(send_payment().await.unwrap().position, first.position);
}

#[tokio::test]
async fn concurrent_calls_share_transactions_and_have_their_own_outcomes() {
    let node = start_node();
    let wallet = create_wallet(&[&node]);
    let mut payments = Vec::from_iter((0..5_000).map(|index| create_payment(&index.to_string(), 1)));
    payments.splice(0..0, [create_payment("7", 1), create_payment("zero", 0), create_payment("large", u64::MAX / 2)]);
    let calls = payments.into_iter().map(|payment| wallet.send_payment(payment, WAIT.into()));
    let results = node.finalize_until(join_all(calls)).await;
    let (first, repeated) = (results[0].clone().unwrap(), results[10].clone().unwrap());
    assert!(!first.is_repeated);
    assert_eq!(repeated, nilvara_client::PaymentOutcome { is_repeated: true, ..first });
    assert!(matches!(get_failure(results[1].clone()), PaymentFailure::Invalid(_)));
    assert_eq!(results[2].as_ref().unwrap().reason, Some(Reason::InsufficientFunds));
    let ids = std::collections::HashSet::<_>::from_iter(results[3..].iter().map(|result| result.as_ref().unwrap().id));
    assert!(ids.len() < 100, "{} transactions", ids.len());
    assert_eq!(get_balance_change(&create_client(&[&node]), 1, "USD").await, 5_000);
}

#[tokio::test]
async fn bulk_call_yields_each_index_once_also_at_its_timeout() {
    let node = start_node();
    let wallet = create_wallet(&[&node]);
    let payments = Vec::from_iter((0..5_000).map(|index| create_payment(&index.to_string(), 1)));
    let first_results = wallet.send_payments(payments[..300].to_vec(), WAIT.into()).count();
    assert_eq!(node.finalize_until(first_results).await, 300);
    let options = WaitOptions { timeout: Duration::from_secs(10), ..WAIT };
    let mut results: Vec<_> = wallet.send_payments(payments, options.into()).collect().await;
    results.sort_by_key(|(index, _)| *index);
    assert!(results.iter().map(|(index, _)| *index).eq(0..5_000));
    assert!(results[..300].iter().all(|(_, result)| result.as_ref().unwrap().is_repeated));
    assert!(results[300..].iter().all(|(_, result)| result.as_ref().unwrap_err().is_unresolved()));
}

#[tokio::test]
async fn other_content_under_one_key_is_an_error_once_it_is_final() {
    let node = start_node();
    let wallet = create_wallet(&[&node]);
    let id = wallet
        .send_payment(create_payment("a", 5), PaymentOptions { skips_outcome: true, ..WAIT.into() })
        .await
        .unwrap()
        .id;
    assert!(wallet.send_payment(create_payment("a", 7), SHORT_WAIT.into()).await.unwrap_err().is_unresolved());
    assert_eq!(node.finalize_mempool().payload.len(), 1);
    assert_eq!(
        get_failure(wallet.send_payment(create_payment("a", 7), WAIT.into()).await),
        PaymentFailure::KeyReuse(id)
    );

    // Both calls sign before either attempt reaches the mempool.
    let mut submissions = record_submissions(&node, false);
    let wallets = [(); 2].map(|()| create_wallet(&[&node]));
    let calls = wallets
        .iter()
        .zip([10, 20])
        .map(|(wallet, amount)| wallet.send_payment(create_payment("b", amount), WAIT.into()));
    let finalize_first = async {
        let first = submissions.recv().await.unwrap();
        while submissions.recv().await.unwrap() == first {}
        node.finalize_transactions(&[first]);
    };
    let (mut results, ()) = tokio::join!(join_all(calls), finalize_first);
    results.sort_by_key(Result::is_err);
    assert_eq!(get_failure(results[1].clone()), PaymentFailure::KeyReuse(results[0].as_ref().unwrap().id));
}

#[tokio::test]
async fn rejection_decides_only_the_call_that_has_signed_it() {
    let node = start_node();
    let wallet = create_wallet(&[&node]);
    let rejected =
        node.finalize_until(wallet.send_payment(create_payment("a", u64::MAX / 2), WAIT.into())).await.unwrap();
    assert_eq!(rejected.describe_state(), "rejected (insufficient_funds)");

    let mut submissions = record_submissions(&node, false);
    let reject_other_attempt = async {
        let own = submissions.recv().await.unwrap();
        let other = node.sign_batch(0, own.as_batch().unwrap().checked_height, vec![create_payment("a", u64::MAX / 2)]);
        node.finalize_transactions(&[other]);
        node.set_submit_hook(|_| None);
        node.finalize_until(std::future::pending::<()>()).await
    };
    tokio::select! {
        result = wallet.send_payment(create_payment("a", 5), WAIT.into()) => assert_eq!(result.unwrap().status, PaymentState::Final),
        () = reject_other_attempt => {}
    }
    assert_eq!(get_balance_change(&create_client(&[&node]), 1, "USD").await, 5);
}

#[tokio::test]
async fn lost_attempt_is_resent_and_signed_again_only_after_its_window() {
    let node = start_node();
    let (wallet, mut submissions) = (create_wallet(&[&node]), record_submissions(&node, false));
    let lose_attempts = async {
        let first = submissions.recv().await.unwrap();
        (1..PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(node.finalize_mempool()));
        for _ in 0..2 {
            assert_eq!(submissions.recv().await.unwrap(), first);
        }
        node.finalize_mempool();
        let second = loop {
            match submissions.recv().await.unwrap() {
                transaction if transaction == first => {}
                transaction => break transaction,
            }
        };
        *node.finalize_transactions(&[second]).payload[0].id()
    };
    let (outcome, id) = tokio::join!(wallet.send_payment(create_payment("a", 5), WAIT.into()), lose_attempts);
    assert_eq!(outcome.unwrap().id, id);
}

#[tokio::test]
async fn deadline_closes_a_lost_attempt_for_good() {
    let node = start_node();
    let (wallet, mut submissions) = (create_wallet(&[&node]), record_submissions(&node, false));
    let payment = Payment { deadline_ms: Some(get_clock_ms() + 2_000), ..create_payment("a", 5) };
    let finalize_close = async {
        let attempt = submissions.recv().await.unwrap();
        loop {
            let transaction = submissions.recv().await.unwrap();
            if transaction.as_batch().unwrap().payments[0].action == Action::Close {
                node.finalize_transactions(&[transaction]);
                return attempt;
            }
        }
    };
    let (outcome, attempt) = tokio::join!(wallet.send_payment(payment, WAIT.into()), finalize_close);
    assert_eq!(outcome.unwrap().status, PaymentState::Expired);
    // The test node's ledger time is far below the deadline, so only the close voids the attempt.
    assert!(node.finalize_transactions(&[attempt]).payload.is_empty());
}

#[tokio::test]
async fn incomplete_index_signs_nothing_unless_from_height_waives_it() {
    let archive = start_node();
    let first = archive.finalize_transactions(&[archive.sign_batch(0, 1, vec![create_payment("a", 5)])]);
    let pruned = create_pruned_node(&archive);
    let wallet = create_wallet(&[&pruned]);
    for (from_height, wait) in [(None, WAIT), (Some(100), WaitOptions { timeout: Duration::from_secs(3), ..WAIT })] {
        let error = wallet
            .send_payment(create_payment("a", 5), PaymentOptions { from_height, ..wait.into() })
            .await
            .unwrap_err();
        assert!(error.is_unresolved() && error.to_string().contains("from_height"), "{error}");
    }
    let outcome = create_wallet(&[&pruned, &archive]).send_payment(create_payment("a", 5), WAIT.into()).await;
    assert_eq!(outcome.unwrap().id, *first.payload[0].id());
    assert!(pruned.finalize_mempool().payload.is_empty());
    let wallet = wallet.with_from_height(EPOCH_LENGTH + 1);
    assert_eq!(
        pruned.finalize_until(wallet.send_payment(create_payment("b", 5), WAIT.into())).await.unwrap().reason,
        None
    );
}

#[tokio::test]
async fn max_checked_height_refuses_an_id_with_a_later_outcome() {
    let node = start_node();
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![create_payment("a", u64::MAX / 2)])]);
    let (wallet, options) = (create_wallet(&[&node]), PaymentOptions { max_checked_height: Some(1), ..WAIT.into() });
    assert_eq!(
        get_failure(wallet.send_payment(create_payment("a", 5), options).await),
        PaymentFailure::OutdatedCheck(1)
    );
    assert_eq!(node.finalize_until(wallet.send_payment(create_payment("b", 5), options)).await.unwrap().id.sequence, 1);
}

#[tokio::test]
async fn fee_payer_pays_for_an_account_without_native_funds() {
    let node = start_node();
    let client = create_client(&[&node]);
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(9, 5))]);
    let wallet = Wallet::new(client.clone(), derive_account_key(9));
    let failure = get_failure(wallet.send_payment(create_payment("a", 5), WAIT.into()).await);
    assert!(
        matches!(failure, PaymentFailure::Unresolved(SettlementFailure::Refused(error)) if error.code == ErrorCode::UnfundedFee)
    );
    let wallet = wallet.with_fee_payer(derive_account_key(2));
    node.finalize_until(wallet.send_payment(create_payment("a", 5), WAIT.into())).await.unwrap();
    assert_eq!(get_balance_change(&client, 1, "USD").await, 5);
    assert_eq!(get_balance_change(&client, 2, "NIL").await, -2 * node.genesis().operation_fee as i64);
}

#[tokio::test]
async fn policy_change_with_a_key_settles_alone_and_once() {
    let node = start_node();
    let wallet = create_wallet(&[&node]);
    let action = Action::SetPolicy(SigningPolicy::new(1, vec![derive_address(0), derive_address(1)]).unwrap());
    let payments = vec![create_payment("a", 5), Payment { action, ..create_payment("rotation", 1) }];
    for is_repeated in [false, true] {
        let results: Vec<_> = node.finalize_until(wallet.send_payments(payments.clone(), WAIT.into()).collect()).await;
        for (_, result) in results {
            assert_eq!(
                result.map(|outcome| (outcome.status, outcome.is_repeated)),
                Ok((PaymentState::Final, is_repeated))
            );
        }
    }
}

/// Keeps a late answer on a busy machine from changing the order in which the client uses `nodes`.
fn create_unhedged_client(nodes: &[&TestNode]) -> Client {
    create_client(nodes).with_extra_hedge_delay(Duration::from_secs(600))
}

#[tokio::test]
async fn payment_passes_over_dead_foreign_overloaded_and_stalled_nodes() {
    let [dead, overloaded, stalled, isolated, healthy] = [(); 5].map(|()| start_node());
    let foreign = TestNode::start_with("other", Default::default());
    dead.stop_server();
    overloaded.set_submit_hook(|_| Some(Err(SubmitError::Overloaded)));
    stalled.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    let client = create_unhedged_client(&[&foreign, &dead, &overloaded, &stalled, &isolated, &healthy]);
    let wallet = Wallet::new(client.with_failover_timeout(Duration::from_secs(1)), derive_account_key(0));
    let outcome = healthy.finalize_until(wallet.send_payment(create_payment("a", 5), WAIT.into())).await.unwrap();
    assert_eq!(isolated.finalize_mempool().payload[0].id(), &outcome.id);
}

#[tokio::test]
async fn halt_and_unreachable_risk_are_unresolved() {
    let [node, other_node] = [(); 2].map(|()| start_node());
    other_node.finalize_block(&node.finalize_transactions(&[node.sign_batch(0, 1, vec![create_payment("a", 5)])]));
    let wallet = Wallet::new(create_unhedged_client(&[&node, &other_node]), derive_account_key(0));
    let send_payment = |max_risk| wallet.send_payment(create_payment("a", 5), WaitOptions { max_risk, ..WAIT }.into());
    let expected = SettlementFailure::UnreachableRisk { max_risk: 1e-9, smallest_risk: BLOCK_RISK.signer_risk };
    assert_eq!(get_failure(send_payment(Some(1e-9)).await), expected.into());
    let lower_risk = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        node.lower_risk(2, 1e-7);
    };
    assert_eq!(tokio::join!(send_payment(Some(1e-7)), lower_risk).0.unwrap().risk.unwrap().risk, 1e-7);
    node.halt_finality(1);
    assert_eq!(get_failure(send_payment(None).await), SettlementFailure::Halted.into());
}

#[tokio::test]
async fn node_without_the_last_final_block_gets_no_signature() {
    let ([node, restored], directory) = ([(); 2].map(|()| start_node()), tempfile::tempdir().unwrap());
    let create_wallet = |node| {
        Wallet::new(create_client(&[node]).with_last_block_directory(directory.path()).unwrap(), derive_account_key(0))
    };
    node.finalize_until(create_wallet(&node).send_payment(create_payment("a", 5), WAIT.into())).await.unwrap();
    let options = WaitOptions { timeout: Duration::from_secs(2), ..WAIT };
    let error = create_wallet(&restored).send_payment(create_payment("a", 5), options.into()).await.unwrap_err();
    assert!(error.to_string().contains("has not reached"), "{error}");
    assert!(restored.finalize_mempool().payload.is_empty());
}

#[tokio::test]
async fn calls_end_at_their_timeout_if_the_only_node_is_silent() {
    let (node, listener) = (start_node(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let client =
        nilvara_client::Client::new([format!("http://{}", listener.local_addr().unwrap())], node.genesis().clone());
    let directory = tempfile::tempdir().unwrap();
    let wallet = Wallet::new(client.unwrap(), derive_account_key(0)).with_state_directory(directory.path());
    let plain = node.sign_transfer(0, 0, create_transfer(1, 5));
    let run_calls = async {
        assert!(wallet.send_payment(create_payment("a", 5), SHORT_WAIT.into()).await.unwrap_err().is_unresolved());
        assert!(wallet.cancel_payment(create_payment("a", 5).id, SHORT_WAIT).await.unwrap_err().is_unresolved(true));
        assert!(matches!(wallet.send_transfer(create_transfer(1, 5), SHORT_WAIT).await, Err(Error::Timeout)));
        assert!(matches!(wallet.cancel_transaction(plain.id(), SHORT_WAIT).await, Err(Error::Timeout)));
    };
    tokio::time::timeout(Duration::from_secs(6), run_calls).await.unwrap();
}

#[tokio::test]
async fn node_that_has_joined_above_the_last_final_block_is_used() {
    let (node, directory) = (start_node(), tempfile::tempdir().unwrap());
    let create_wallet = |node| {
        Wallet::new(create_client(&[node]).with_last_block_directory(directory.path()).unwrap(), derive_account_key(0))
    };
    let transaction = node.sign_batch(0, 1, vec![create_payment("a", 5)]);
    node.finalize_transactions(&[transaction]);
    create_wallet(&node).send_payment(create_payment("a", 5), WAIT.into()).await.unwrap();
    while node.finalize_mempool().block.height() < 2 * EPOCH_LENGTH {}
    let joined = TestNode::start();
    joined.install_snapshot(&node);
    let wallet = create_wallet(&joined).with_from_height(2 * EPOCH_LENGTH + 1);
    let options = WaitOptions { timeout: Duration::from_secs(20), ..WAIT };
    joined.finalize_until(wallet.send_payment(create_payment("b", 5), options.into())).await.unwrap();
}

#[tokio::test]
async fn undefined_asset_fails_only_its_own_payment() {
    let node = start_node();
    let transfer = nilvara_types::Transfer { asset: 200.into(), ..create_transfer(1, 5) };
    let payments =
        vec![Payment { action: Action::Transfer(transfer), ..create_payment("a", 5) }, create_payment("b", 5)];
    let results: Vec<_> =
        node.finalize_until(create_wallet(&[&node]).send_payments(payments, WAIT.into()).collect()).await;
    assert!(matches!(&results[..], [(0, Err(error)), (1, Ok(_))] if !error.is_unresolved()), "{results:?}");
}

#[test]
fn wallet_pays_after_a_runtime_has_dropped_its_dispatcher() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let node = runtime.block_on(async { start_node() });
    let wallet = create_wallet(&[&node]);
    let other_runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    other_runtime.block_on(async { drop(wallet.send_payments(vec![create_payment("a", 5)], WAIT.into())) });
    drop(other_runtime);
    let options = nilvara_client::WaitOptions { timeout: WAIT.timeout / 4, ..WAIT };
    runtime.block_on(node.finalize_until(wallet.send_payment(create_payment("b", 5), options.into()))).unwrap();
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn key_below_from_height_pays_nothing_on_a_node_without_its_history() {
    let archive = start_node();
    archive.finalize_transactions(&[archive.sign_batch(0, 1, vec![create_payment("a", 5)])]);
    let node = crate::create_pruned_node(&archive);
    let wallet = create_wallet(&[&node]).with_from_height(EPOCH_LENGTH + 1);
    let _ = node.finalize_until(wallet.send_payment(create_payment("a", 5), WAIT.into())).await;
    assert_eq!(get_balance_change(wallet.client(), 1, "USD").await, 5, "known issue: from_height waives that history");
}
