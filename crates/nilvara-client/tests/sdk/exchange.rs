use std::time::Duration;

use nilvara_client::{
    Client, Error, Offer, OfferError, OfferRequest, VersionedFile,
    api::Encoded,
    types::{Amount, Operation, Transaction, TransactionBody, TransactionFormatError},
};
use nilvara_http::test_node::*;

use crate::{WAIT, create_client, get_balance_change, receipt::list_alterations};

/// Account 0 offers 100 minor units of USD to account 1, for `height_count` heights.
async fn sign_offer(client: &Client, taker_amount: Amount, height_count: u64) -> Offer {
    let request = OfferRequest {
        taker: derive_address(1),
        maker_pays: (USD.into(), 100),
        taker_pays: (EUR.into(), taker_amount),
        reference: "deal 7".into(),
        validity: Duration::from_millis(client.genesis().parameters.block_interval_ms * height_count),
    };
    client.sign_offer(&derive_account_key(0), request).await.unwrap()
}

async fn settle_transaction(node: &TestNode, client: &Client, transaction: Transaction) -> String {
    node.finalize_until(client.settle_transactions(&[transaction], WAIT, |_| {})).await.unwrap()[0].describe_state()
}

/// Returns the changes of the maker's USD and EUR, and then of the taker's.
async fn list_balance_changes(client: &Client) -> Vec<i64> {
    let balances = [(0, "USD"), (0, "EUR"), (1, "USD"), (1, "EUR")];
    futures::future::join_all(balances.map(|(index, code)| get_balance_change(client, index, code))).await
}

#[tokio::test]
async fn both_legs_settle_exactly_once() {
    let (node, taker_key) = (TestNode::start(), derive_account_key(1));
    let client = create_client(&[&node]);
    let offer = Offer::from_json(sign_offer(&client, 92, 100_000).await.to_json().as_bytes()).unwrap();
    let body = offer.verify(node.genesis()).unwrap();
    for variant in
        [TransactionBody { fee: 11, ..body.clone() }, TransactionBody { expiry_height: u64::MAX, ..body.clone() }]
    {
        let variant = variant.sign(client.network_id(), &taker_key).unwrap();
        let error = client.submit_transactions(&[variant], WAIT.timeout).await.unwrap_err();
        assert!(error.to_string().contains("an exchange must have"), "{error}");
    }
    for _ in 0..2 {
        let transaction = client.sign_acceptance(&taker_key, &offer).await.unwrap();
        assert_eq!(transaction.id(), &body.compute_id());
        assert_eq!(settle_transaction(&node, &client, transaction).await, "final");
    }
    let other_sequence = TransactionBody { sequence: 1, ..body }.sign(client.network_id(), &taker_key);
    assert_eq!(other_sequence, Err(TransactionFormatError::ExchangeSlotMismatch));
    assert_eq!(list_balance_changes(&client).await, [-100, 92, 100, -92]);
}

#[tokio::test]
async fn neither_leg_settles_without_funds_or_after_expiry() {
    let (node, taker_key) = (TestNode::start(), derive_account_key(1));
    let client = create_client(&[&node]);
    let unfunded = client.sign_acceptance(&taker_key, &sign_offer(&client, OPENING_BALANCE + 1, 100_000).await).await;
    assert_eq!(settle_transaction(&node, &client, unfunded.unwrap()).await, "rejected (insufficient_funds)");

    let offer = sign_offer(&client, 92, 1).await;
    node.finalize_mempool();
    assert!(matches!(client.sign_acceptance(&taker_key, &offer).await, Err(Error::Offer(OfferError::Expired { .. }))));
    let late = offer.verify(node.genesis()).unwrap().sign(client.network_id(), &taker_key).unwrap();
    assert_eq!(settle_transaction(&node, &client, late).await, "rejected (expired)");
    assert_eq!(list_balance_changes(&client).await, [0; 4]);
}

#[tokio::test]
async fn altered_or_misdirected_offers_are_refused() {
    let node = TestNode::start();
    let client = create_client(&[&node]);
    let offer = sign_offer(&client, 92, 100).await;
    for altered in list_alterations(&serde_json::to_value(&offer).unwrap()) {
        let result = Offer::from_json(altered.to_string().as_bytes());
        assert!(!result.is_ok_and(|offer| offer.verify(node.genesis()).is_ok()), "{altered}");
    }
    let result = client.sign_acceptance(&derive_account_key(2), &offer).await;
    assert!(matches!(result, Err(Error::Offer(OfferError::WrongTaker(_)))));

    let Operation::Exchange(mut exchange) = offer.verify(node.genesis()).unwrap().operations.remove(0) else {
        panic!()
    };
    exchange.terms.taker_lane = 0;
    let maker_signature =
        Encoded(derive_account_key(0).sign(&exchange.terms.compute_signing_hash(client.network_id())));
    let result = Offer { taker_lane: 0, maker_signature, ..offer }.verify(node.genesis());
    assert!(matches!(result, Err(Error::Offer(OfferError::PaymentLane(0)))));
}

#[tokio::test]
async fn acceptance_is_unresolved_while_an_earlier_one_may_settle() {
    let (node, taker_key) = (TestNode::start(), derive_account_key(1));
    let client = create_client(&[&node]);
    let offer = sign_offer(&client, 92, 1).await;
    let assert_unresolved = async |expected_text| {
        let error = client.sign_acceptance(&taker_key, &offer).await.unwrap_err();
        assert!(
            matches!(error, Error::UnresolvedAcceptance { .. }) && error.to_string().contains(expected_text),
            "{error}"
        );
    };
    node.update_consensus(|status| status.tip_height = offer.expiry_height);
    assert_unresolved("not final yet").await;
    node.stop_server();
    assert_unresolved("no valid response").await;
}
