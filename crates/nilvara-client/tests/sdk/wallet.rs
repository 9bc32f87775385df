use std::time::Duration;

use nilvara_client::{
    Client, Error, SettlementFailure, SettlementProgress, WaitOptions, Wallet,
    api::{ErrorCode, Reason, Status, TransactionStatus},
    types::Transfer,
};
use nilvara_http::{SubmitError, test_node::*};

use crate::{TestWallet, WAIT, create_client, get_balance_change, open_wallet};

async fn send_plain_transfer(
    wallet: &Wallet,
    transfer: Transfer,
    options: WaitOptions,
) -> Result<TransactionStatus, Error> {
    Ok(wallet.settle_transactions(&wallet.sign_transfers(&[transfer], 1).await?, options, |_| {}).await?.remove(0))
}

#[tokio::test]
async fn plain_transfer_with_a_reference_has_no_guard() {
    let node = TestNode::start();
    let transactions = crate::create_wallet(&[&node]).sign_transfers(&[create_transfer(1, 5)], 1).await.unwrap();
    assert_eq!(transactions[0].as_plain().unwrap().body.operations.len(), 1);
}

#[tokio::test]
async fn lost_transaction_of_a_burst_is_resent() {
    let node = TestNode::start();
    let mut loss_count = 0;
    node.set_submit_hook(move |transaction| {
        (transaction.id().sequence == 3 && loss_count < 2).then(|| {
            loss_count += 1;
            Ok(())
        })
    });
    let client = create_client(&[&node]);
    let wallet = open_wallet(&client).await;
    let transactions =
        wallet.sign_transfers(&Vec::from_iter((1..=20).map(|amount| create_transfer(1, amount))), 1).await.unwrap();
    let outcomes = node.finalize_until(wallet.settle_transactions(&transactions, WAIT, |_| {})).await.unwrap();
    assert!(outcomes.iter().all(|outcome| outcome.status == Status::Final), "{outcomes:?}");
    assert_eq!(get_balance_change(&client, 1, "USD").await, 210);
}

#[tokio::test]
async fn gap_left_by_a_crash_is_filled_and_its_transaction_cancelled() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    let mut signed = open_wallet(&client)
        .await
        .sign_transfers(&[1, 2, 4].map(|amount| create_transfer(1, amount)), 1)
        .await
        .unwrap();
    let lost = signed.remove(1);
    client.submit_transactions(&signed, WAIT.timeout).await.unwrap();

    let wallet = open_wallet(&client).await;
    let transfer = Transfer { reference: String::new(), ..create_transfer(1, 8) };
    let outcome = node.finalize_until(send_plain_transfer(&wallet, transfer, WAIT)).await.unwrap();
    assert_eq!((outcome.status, outcome.id.sequence), (Status::Final, 3));
    let outcomes = wallet.settle_transactions(&[lost], WAIT, |_| {}).await.unwrap();
    assert_eq!(outcomes[0].reason, Some(Reason::Conflict));
    assert_eq!(get_balance_change(&client, 1, "USD").await, 1 + 4 + 8);
}

#[tokio::test]
async fn settlement_passes_over_dead_foreign_overloaded_and_isolated_nodes() {
    let [dead, overloaded, isolated, healthy] = [(); 4].map(|()| TestNode::start());
    dead.stop_server();
    overloaded.set_submit_hook(|_| Some(Err(SubmitError::Overloaded)));
    // This node would report a conflict for sequence number 0.
    let foreign = TestNode::start_with("other", Default::default());
    foreign.finalize_transactions(&create_unsigned_transfers(1));
    let client = create_client(&[&foreign, &dead, &overloaded, &isolated, &healthy])
        .with_failover_timeout(Duration::from_secs(1));

    let wallet = open_wallet(&client).await;
    let outcome = healthy.finalize_until(send_plain_transfer(&wallet, create_transfer(1, 5), WAIT)).await.unwrap();
    assert_eq!((outcome.status, outcome.id.sequence), (Status::Final, 0));
    assert_eq!(get_balance_change(&client, 1, "USD").await, 5);
    assert_eq!(isolated.finalize_mempool().payload[0].id(), &outcome.id);
}

#[tokio::test]
async fn timeout_names_the_transaction_and_a_rerun_pays_once() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    let transactions = open_wallet(&client).await.sign_transfers(&[create_transfer(1, 5)], 1).await.unwrap();
    client.submit_transactions(&transactions, WAIT.timeout).await.unwrap();
    node.stop_server();
    let options = WaitOptions { timeout: Duration::from_millis(300), ..WAIT };
    let error = client.settle_transactions(&transactions, options, |_| {}).await.unwrap_err();
    assert!(matches!(error.cause, SettlementFailure::Timeout { .. }));
    assert!(error.to_string().contains(&transactions[0].id().to_string()));

    node.finalize_mempool();
    node.start_server();
    assert_eq!(client.settle_transactions(&transactions, WAIT, |_| {}).await.unwrap()[0].status, Status::Final);
    assert_eq!(get_balance_change(&client, 1, "USD").await, 5);
}

#[tokio::test]
async fn a_lost_transfer_can_be_resent_from_its_timeout_error() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    let wallet = open_wallet(&client).await;
    node.set_submit_hook(|_| Some(Ok(())));
    let options = WaitOptions { timeout: Duration::from_millis(300), ..WAIT };
    let result = send_plain_transfer(&wallet, create_transfer(1, 5), options).await;
    let Err(nilvara_client::Error::Settlement(error)) = result else { panic!("expected a timeout: {result:?}") };

    node.set_submit_hook(|_| None);
    let outcomes = node.finalize_until(wallet.settle_transactions(&error.transactions, WAIT, |_| {})).await.unwrap();
    assert_eq!((outcomes[0].id, outcomes[0].status), (error.statuses[0].id, Status::Final));
    assert_eq!(get_balance_change(&client, 1, "USD").await, 5);
}

#[tokio::test]
async fn batches_above_the_body_limit_are_split() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    let wallet = open_wallet(&client).await;
    let transfers = vec![Transfer { reference: "x".repeat(140), ..create_transfer(1, 1) }; 25_601];
    let transactions = wallet.sign_transfers(&transfers, 256).await.unwrap();
    let mut last_progress = SettlementProgress::default();
    let settlement = wallet.settle_transactions(&transactions, WAIT, |progress| last_progress = progress);
    node.finalize_until(settlement).await.unwrap();
    assert_eq!(last_progress, SettlementProgress { accepted_count: 101, outcome_count: 101 });
    assert_eq!(get_balance_change(&client, 1, "USD").await, 25_601);
}

#[tokio::test]
async fn invalid_input_fails_without_using_a_sequence_number() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    let wallet = open_wallet(&client).await;
    assert!(wallet.sign_transfers(&[create_transfer(1, 1), create_transfer(1, 0)], 1).await.is_err());
    assert!(wallet.sign_transfers(&[create_transfer(1, 1)], 0).await.is_err());
    assert_eq!(wallet.sign_transfers(&[create_transfer(1, 1)], 1).await.unwrap()[0].id().sequence, 0);

    let unfunded = TestWallet::open(&client, 9, tempfile::tempdir().unwrap()).await;
    let Err(Error::Settlement(error)) = send_plain_transfer(&unfunded, create_transfer(1, 1), WAIT).await else {
        panic!()
    };
    assert!(matches!(error.cause, SettlementFailure::Refused(refusal) if refusal.code == ErrorCode::UnfundedFee));

    client.submit_transactions(&[node.sign_transfer(2, 1 << 20, create_transfer(1, 1))], WAIT.timeout).await.unwrap();
    assert!(matches!(Wallet::open(client, derive_account_key(2), 0).await, Err(Error::GapTooLong { .. })));
}

#[tokio::test]
async fn stricter_risk_is_awaited_unless_it_is_unreachable() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    let ids = [*node.finalize_transactions(&create_unsigned_transfers(1)).payload[0].id()];
    let wait_for_risk = |max_risk| client.wait_for_outcomes(&ids, WaitOptions { max_risk: Some(max_risk), ..WAIT });
    let expected = SettlementFailure::UnreachableRisk { max_risk: 1e-9, smallest_risk: BLOCK_RISK.signer_risk };
    assert_eq!(wait_for_risk(1e-9).await.unwrap_err().cause, expected);

    let lower_risk = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        node.lower_risk(1, 1e-7);
    };
    let (outcomes, ()) = tokio::join!(wait_for_risk(1e-7), lower_risk);
    assert_eq!(outcomes.unwrap()[0].risk.as_ref().unwrap().risk, 1e-7);
}

#[tokio::test]
async fn sequence_and_expiry_come_from_a_node_that_has_caught_up() {
    for version in [4, 5] {
        let node = TestNode::start();
        node.set_block_version(version);
        node.update_consensus(|status| status.withheld_reason = Some(nilvara_types::PendingReason::Syncing));
        let client = nilvara_client::Client::new([node.url()], node.genesis().clone()).unwrap();
        let finish_sync = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            node.advance_ledger_time(Duration::from_secs(3_600));
            let executed = node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, 5))]);
            node.update_consensus(|status| status.withheld_reason = None);
            executed.block.header().timestamp_ms
        };
        let address = derive_address(0);
        let (account, expiry_height, time_ms) =
            tokio::join!(client.get_account(&address), client.compute_expiry_height(Duration::ZERO), finish_sync);
        let expected = if version == 4 { 1 } else { time_ms + nilvara_types::EXPIRY_TIME_FLAG };
        assert_eq!((account.unwrap().lanes.len(), expiry_height.unwrap()), (1, expected), "version {version}");
    }
}

#[tokio::test]
async fn identical_payments_through_disconnected_nodes_never_share_an_outcome() {
    let nodes = [TestNode::start(), TestNode::start()];
    let clients = nodes.each_ref().map(|node| create_client(&[node]));
    let mut transactions = Vec::new();
    for client in &clients {
        let signed = open_wallet(client).await.sign_transfers(&[create_transfer(1, 5)], 1).await.unwrap();
        client.submit_transactions(&signed, WAIT.timeout).await.unwrap();
        transactions.extend(signed);
    }
    let outcomes = nodes[0].finalize_until(clients[0].settle_transactions(&transactions, WAIT, |_| {})).await;
    let states: Vec<_> = outcomes.unwrap().iter().map(|outcome| outcome.describe_state()).collect();
    assert_eq!(states, ["final", "rejected (conflict)"]);
    assert_eq!(get_balance_change(&clients[0], 1, "USD").await, 5);
}

#[tokio::test]
async fn a_silent_node_gets_only_the_first_request_and_a_probe() {
    let node = TestNode::start();
    for has_genesis in [false, true] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = [format!("http://{}", listener.local_addr().unwrap()), node.url()];
        let client =
            if has_genesis { Client::new(&urls, node.genesis().clone()) } else { Client::connect(&urls).await }
                .unwrap();
        if has_genesis {
            client.get_status().await.unwrap();
        }
        // The first request, and the probe for a halt.
        let accept_connections = async { [listener.accept().await.unwrap(), listener.accept().await.unwrap()] };
        let _connections = tokio::time::timeout(WAIT.timeout, accept_connections).await.unwrap();
        for _ in 0..2 {
            client.get_status().await.unwrap();
        }
        assert_eq!(
            listener.into_std().unwrap().incoming().map_while(Result::ok).count(),
            0,
            "has_genesis {has_genesis}"
        );
    }
}

#[tokio::test]
async fn stored_transaction_of_the_predecessor_is_neither_rejected_nor_signed_again() {
    let predecessor = TestNode::start();
    let settled = [predecessor.sign_transfer(0, 0, create_transfer(1, 5))];
    let name =
        format!("{} after {}", predecessor.genesis().name, predecessor.finalize_transactions(&settled).block.hash());
    let [dead, successor] = [(); 2].map(|()| TestNode::start_with(&name, Default::default()));
    let client = create_client(&[&successor]);
    let wallet = open_wallet(&client).await;
    dead.stop_server();
    // The second round follows a transaction of the successor with the same sequence number.
    for sequence in 0..2 {
        let call = wallet.settle_stored_transaction(&settled[0], WAIT.into(), || {});
        let error = successor.finalize_until(call).await.unwrap_err();
        assert!(error.is_unresolved(false), "{error}");
        // After a failover, the call reads the status before it submits.
        let error = create_client(&[&dead, &successor]).settle_transactions(&settled, WAIT, |_| {}).await.unwrap_err();
        assert_eq!(error.cause, SettlementFailure::ReplacedNetwork);
        successor.finalize_transactions(&[successor.sign_transfer(0, sequence, create_transfer(2, 1))]);
    }
    assert_eq!(get_balance_change(&client, 1, "USD").await, 0);
}
