//! A keyed transfer beside the rows of `nilvara pay` that have no key.

use nilvara_client::{
    Error, PaymentFailure,
    api::PaymentState,
    compute_row_id, list_retired_lanes,
    types::{Action, BLOCK_VERSION, Payment, TransactionBody, Transfer},
};
use nilvara_http::test_node::*;

use crate::{SHORT_WAIT, WAIT, create_wallet, get_balance_change};

fn create_invoice_transfer(reference: &str) -> Transfer {
    Transfer { reference: reference.into(), ..create_transfer(1, 5) }
}

#[tokio::test]
async fn keyed_transfer_waits_for_a_pending_row_and_refuses_a_paid_one_of_any_release() {
    let node = TestNode::start();
    let sign_legacy_transfer = |reference, nonce| {
        let transfer = create_invoice_transfer(reference);
        let lane = list_retired_lanes(&transfer, None).next().unwrap();
        let body =
            TransactionBody { lane, nonce, ..node.sign_transfer(0, 0, transfer).as_plain().unwrap().body.clone() };
        body.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()
    };
    let (legacy_row, legacy_keyed) = (sign_legacy_transfer("INV-1", None), sign_legacy_transfer("INV-2", Some(7)));
    node.set_block_version(3);
    node.finalize_transactions(&[legacy_row.clone(), legacy_keyed]);
    node.set_block_version(BLOCK_VERSION);
    node.finalize_mempool();
    let (wallet, transfer) = (create_wallet(&[&node]), create_invoice_transfer("INV-3"));
    let row =
        node.sign_batch(0, 2, vec![Payment::new(compute_row_id(&transfer), None, Action::Transfer(transfer.clone()))]);
    wallet.client().submit_transactions(std::slice::from_ref(&row), WAIT.timeout).await.unwrap();
    assert!(wallet.send_transfer_once(transfer, "a", SHORT_WAIT).await.unwrap_err().is_unresolved(true));

    let send_transfer = async |reference| {
        node.finalize_until(wallet.send_transfer_once(create_invoice_transfer(reference), "a", WAIT)).await
    };
    for (reference, row) in [("inv-1", &legacy_row), (" inv-3", &row)] {
        let result = send_transfer(reference).await;
        let expected = PaymentFailure::PaidRow(*row.id());
        assert!(matches!(&result, Err(Error::Payment(error)) if error.cause == expected), "{result:?}");
        let (id, action) = (crate::create_payment("a", 5).id, Action::Transfer(create_invoice_transfer(reference)));
        let batch = node.build_batch(0, 2, vec![Payment::new(id, None, action.clone())]);
        let preparation = wallet.client().prepare_payment(derive_address(0), Some(id), action, None).await;
        for result in [preparation.map(drop), wallet.client().check_batch(&batch).await] {
            assert!(matches!(&result, Err(Error::Payment(error)) if error.cause == expected), "{result:?}");
        }
    }
    assert_eq!(send_transfer("INV-2").await.unwrap().status, PaymentState::Final);
    assert_eq!(get_balance_change(wallet.client(), 1, "USD").await, 20);
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn keyed_transfer_yields_to_a_row_that_settles_after_its_signature() {
    let (node, transfer) = (crate::start_node(), create_invoice_transfer("INV-1"));
    let (wallet, mut submissions) = (create_wallet(&[&node]), crate::record_submissions(&node, false));
    let row = Payment::new(compute_row_id(&transfer), None, Action::Transfer(transfer.clone()));
    let settle_row_first = async {
        let attempt = submissions.recv().await.unwrap();
        node.finalize_transactions(&[node.sign_batch(0, 1, vec![row])]);
        node.finalize_transactions(&[attempt]);
    };
    let _ = tokio::join!(wallet.send_transfer_once(transfer, "a", WAIT), settle_row_first);
    assert_eq!(get_balance_change(wallet.client(), 1, "USD").await, 5, "known issue: no ledger rule excludes the two");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn keyed_transfer_refuses_a_row_that_only_its_second_node_has() {
    let ([cut_off, healthy], transfer) = ([(); 2].map(|()| crate::start_node()), create_invoice_transfer("INV-1"));
    let row = Payment::new(compute_row_id(&transfer), None, Action::Transfer(transfer.clone()));
    healthy.finalize_transactions(&[healthy.sign_batch(0, 1, vec![row])]);
    let client = crate::create_client(&[&cut_off, &healthy])
        .with_extra_hedge_delay(WAIT.timeout)
        .with_failover_timeout(SHORT_WAIT.timeout);
    let wallet = nilvara_client::Wallet::new(client, derive_account_key(0));
    let result = healthy.finalize_until(wallet.send_transfer_once(transfer, "a", WAIT)).await;
    assert!(result.is_err(), "known issue: a node that was just cut off hides the row");
}
