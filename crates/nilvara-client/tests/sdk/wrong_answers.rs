//! Answers that must not read as paid, as not paid, or as an empty history.

use nilvara_client::{
    Error, OfferRequest, SettlementFailure, WaitOptions,
    api::{Cursor, ErrorCode, Reason, Status},
    types::{PublicKey, Transfer},
};
use nilvara_http::test_node::*;

use crate::{
    WAIT, create_client, open_wallet,
    proxy::{Proxy, ProxyMode},
};

#[tokio::test]
async fn unspendable_and_unprotected_recipients_are_refused() {
    let node = crate::start_node();
    let client = create_client(&[&node]);
    let wallet = open_wallet(&client).await;
    for recipient in [PublicKey([0; 32]), PublicKey([2; 32])] {
        let transfer = Transfer { recipient, ..create_transfer(1, 1) };
        let request = OfferRequest {
            taker: recipient,
            maker_pays: (USD.into(), 1),
            taker_pays: (EUR.into(), 1),
            reference: String::new(),
            validity: WAIT.timeout,
        };
        assert!(matches!(wallet.send_transfer(transfer.clone(), WAIT).await, Err(Error::InvalidAddress(_))));
        assert!(matches!(wallet.sign_transfers(&[transfer], 1).await, Err(Error::InvalidAddress(_))));
        assert!(matches!(client.sign_offer(&derive_account_key(0), request).await, Err(Error::InvalidAddress(_))));
    }
}

#[tokio::test]
async fn halt_withdraws_an_outcome_even_if_another_node_still_reports_it() {
    let [node, other_node] = [(); 2].map(|()| TestNode::start());
    let (client, transactions) =
        (create_client(&[&node, &other_node]), [node.sign_transfer(0, 0, create_transfer(1, 1))]);
    other_node.finalize_block(&node.finalize_transactions(&transactions));
    other_node.lower_risk(1, 1e-7);
    let options = WaitOptions { max_risk: Some(1e-7), ..WAIT };
    let error = client.settle_transactions(&transactions, options, |_| node.halt_finality(1)).await.unwrap_err();
    assert_eq!((error.cause, error.statuses[0].status), (SettlementFailure::Halted, Status::Pending));
    assert_eq!(client.get_transaction(transactions[0].id()).await.unwrap().reason, Some(Reason::Halted));
    assert_eq!(client.get_account(&derive_address(1)).await.unwrap_err().get_code(), Some(ErrorCode::Halted));
}

#[tokio::test]
async fn mistyped_id_is_an_error() {
    let node = TestNode::start();
    let (client, mut id) =
        (create_client(&[&node]), *node.finalize_transactions(&create_unsigned_transfers(1)).payload[0].id());
    id.digest.0[9] ^= 1;
    assert_eq!(client.get_transaction(&id).await.unwrap_err().get_code(), Some(ErrorCode::MistypedId));
    assert!(matches!(client.wait_for_outcomes(&[id], WAIT).await.unwrap_err().cause, SettlementFailure::MistypedId(_)));
}

#[tokio::test]
async fn cursor_of_another_network_is_an_error() {
    let (node, other_node) = (TestNode::start(), TestNode::start_with("other", Default::default()));
    let foreign_cursor = create_client(&[&other_node]).get_latest_cursor().await.unwrap();
    for cursor in [foreign_cursor, Cursor::from_height(1 << 60)] {
        let error = create_client(&[&node]).follow_events(&[], cursor).receive_event().await.unwrap_err();
        assert_eq!(error.get_code(), Some(ErrorCode::InvalidCursor));
    }
}

#[tokio::test]
async fn url_that_starts_to_serve_another_network_is_refused() {
    let (node, other_node) = (TestNode::start(), TestNode::start_with("other", Default::default()));
    let (proxy, block) = (Proxy::start(&node).await, node.finalize_transactions(&create_unsigned_transfers(1)));
    assert_eq!(proxy.client.get_transaction(block.payload[0].id()).await.unwrap().status, Status::Final);
    other_node.finalize_transactions(&[other_node.sign_transfer(0, 0, create_transfer(2, 1))]);
    proxy.set_mode(ProxyMode::Forward(other_node.url()));
    let error = proxy.client.get_transaction(block.payload[0].id()).await.unwrap_err();
    assert!(error.to_string().contains("serves network"), "{error}");
}

#[tokio::test]
async fn response_to_another_request_is_refused() {
    let node = TestNode::start();
    let proxy = Proxy::start(&node).await;
    let account = proxy.client.get_account(&derive_address(0)).await.unwrap();
    proxy.set_mode(ProxyMode::Respond(200, serde_json::to_string(&account).unwrap()));
    let error = proxy.client.get_account(&derive_address(1)).await.unwrap_err();
    assert!(error.to_string().contains("does not match"), "{error}");
}
