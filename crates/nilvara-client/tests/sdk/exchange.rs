use std::time::Duration;

use nilvara_client::{
    Client, Draft, Error, Offer, OfferError, OfferRequest, VersionedFile, WaitOptions, Wallet,
    api::{Encoded, PaymentState},
    types::{Action, Amount, ApprovalList, Batch, PAYMENT_WINDOW_HEIGHTS, PaymentId, Role},
};
use nilvara_http::test_node::*;

use crate::{
    WAIT, create_client, create_payment, create_wallet, get_balance_change, receipt::list_alterations, start_node,
};

const SHORT_VALIDITY: Duration = Duration::from_secs(100);
const LONG_VALIDITY: Duration = Duration::from_secs(3_600);

/// Account 0 offers 100 minor units of USD to account 1.
fn create_request(taker_amount: Amount, validity: Duration) -> OfferRequest {
    let (maker_pays, taker_pays) = ((USD.into(), 100), (EUR.into(), taker_amount));
    OfferRequest { taker: derive_address(1), maker_pays, taker_pays, reference: "deal 7".into(), validity }
}

async fn sign_offer(node: &TestNode, key: Option<&str>, request: OfferRequest) -> Result<Offer, Error> {
    let id = key.map(|key| PaymentId::from_idempotency_key(key).unwrap());
    node.finalize_until(create_wallet(&[node]).sign_offer(id, request, WAIT)).await
}

async fn accept_offer(node: &TestNode, offer: &Offer) -> String {
    let client = create_client(&[node]);
    let transaction = client.sign_acceptance(&derive_account_key(1), offer).await.unwrap();
    assert_eq!(*transaction.id(), offer.verify(node.genesis()).unwrap().compute_id());
    node.finalize_until(client.settle_transaction(&transaction, WAIT)).await.unwrap().describe_state()
}

/// Returns the changes of the maker's USD and EUR, and then of the taker's.
async fn list_balance_changes(client: &Client) -> Vec<i64> {
    let balances = [(0, "USD"), (0, "EUR"), (1, "USD"), (1, "EUR")];
    futures::future::join_all(balances.map(|(index, code)| get_balance_change(client, index, code))).await
}

/// Signs `offer` again after `change`, as a dishonest maker could.
fn forge_offer(node: &TestNode, offer: Offer, change: impl FnOnce(Batch) -> Batch) -> Offer {
    let (batch, mut approvals) = (change(offer.verify(node.genesis()).unwrap()), ApprovalList::default());
    approvals.add_signature(
        &derive_account_key(0),
        &Role::Sender.compute_signing_hash(&offer.network_id, &batch.compute_id()),
    );
    Offer { fee: batch.fee, checked_height: batch.checked_height, maker_approvals: Encoded(approvals), ..offer }
}

#[tokio::test]
async fn both_legs_settle_exactly_once_even_after_the_window() {
    let node = start_node();
    let offer = sign_offer(&node, None, create_request(92, LONG_VALIDITY)).await.unwrap();
    let offer = Offer::from_json(offer.to_json().as_bytes()).unwrap();
    (0..=PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(node.finalize_mempool()));
    for _ in 0..2 {
        assert_eq!(accept_offer(&node, &offer).await, "final");
        node.advance_ledger_time(LONG_VALIDITY);
        node.finalize_mempool();
    }
    assert_eq!(list_balance_changes(&create_client(&[&node])).await, [-100, 92, 100, -92]);
}

#[tokio::test]
async fn offers_with_one_key_settle_once_in_total() {
    let node = start_node();
    let sign_deal = async || sign_offer(&node, Some("deal-7"), create_request(92, SHORT_VALIDITY)).await;
    let (first, second) = (sign_deal().await.unwrap(), sign_deal().await.unwrap());
    let other = sign_offer(&node, Some("deal-7"), create_request(93, SHORT_VALIDITY)).await.unwrap();
    assert_eq!(accept_offer(&node, &second).await, "final");
    assert_eq!(accept_offer(&node, &other).await, "rejected (duplicate)");
    assert_eq!(accept_offer(&node, &first).await, "rejected (duplicate)");
    assert!(matches!(sign_deal().await, Err(Error::ClosedPayment(_, PaymentState::Final))));
    let client = create_client(&[&node]);
    assert!(!client.withdraw_offer(&derive_account_key(0), &first, WAIT).await.unwrap().is_cancelled);
    assert_eq!(list_balance_changes(&client).await, [-100, 92, 100, -92]);
}

#[tokio::test]
async fn neither_leg_settles_without_funds_after_expiry_or_after_a_withdrawal() {
    let node = start_node();
    let client = create_client(&[&node]);
    let unfunded = sign_offer(&node, None, create_request(OPENING_BALANCE + 1, SHORT_VALIDITY)).await.unwrap();
    assert_eq!(accept_offer(&node, &unfunded).await, "rejected (taker_insufficient_funds)");
    let mut request = create_request(OPENING_BALANCE + 1, SHORT_VALIDITY);
    request.maker_pays.1 = OPENING_BALANCE + 1;
    let unfunded = sign_offer(&node, None, request).await.unwrap();
    assert_eq!(accept_offer(&node, &unfunded).await, "rejected (insufficient_funds)");

    let withdrawn = sign_offer(&node, None, create_request(92, SHORT_VALIDITY)).await.unwrap();
    for _ in 0..2 {
        assert!(
            node.finalize_until(client.withdraw_offer(&derive_account_key(0), &withdrawn, WAIT))
                .await
                .unwrap()
                .is_cancelled
        );
    }
    assert_eq!(accept_offer(&node, &withdrawn).await, "cancelled");

    let late = sign_offer(&node, None, create_request(92, SHORT_VALIDITY)).await.unwrap();
    node.advance_ledger_time(SHORT_VALIDITY);
    for _ in ["included", "repeated"] {
        assert_eq!(accept_offer(&node, &late).await, "expired (expired)");
    }
    assert_eq!(list_balance_changes(&client).await, [0; 4]);
}

#[tokio::test]
async fn altered_misdirected_or_dishonest_offers_are_refused() {
    let node = start_node();
    let client = create_client(&[&node]).with_failover_timeout(Duration::from_millis(300));
    let offer = sign_offer(&node, None, create_request(92, SHORT_VALIDITY)).await.unwrap();
    for altered in list_alterations(&serde_json::to_value(&offer).unwrap()) {
        let result = Offer::from_json(altered.to_string().as_bytes());
        assert!(!result.is_ok_and(|offer| offer.verify(node.genesis()).is_ok()), "{altered}");
    }
    let result = client.sign_acceptance(&derive_account_key(2), &offer).await;
    assert!(matches!(result, Err(Error::Offer(OfferError::WrongTaker(_)))));

    let sign_forgery = async |change: &dyn Fn(Batch) -> Batch| {
        client.sign_acceptance(&derive_account_key(1), &forge_offer(&node, offer.clone(), change)).await.unwrap_err()
    };
    assert!(
        sign_forgery(&|batch| Batch { checked_height: 1_000, ..batch }).await.to_string().contains("is below 1000")
    );
    assert_eq!(accept_offer(&node, &offer).await, "final");
    let checked_height = node.finalize_mempool().block.height();
    assert!(matches!(sign_forgery(&|batch| Batch { checked_height, ..batch }).await, Error::ClosedPayment(..)));
}

#[tokio::test]
async fn acceptance_is_unresolved_until_its_deadline_is_final() {
    let node = start_node();
    let client = create_client(&[&node]);
    let offer = sign_offer(&node, None, create_request(92, SHORT_VALIDITY)).await.unwrap();
    let transaction = client.sign_acceptance(&derive_account_key(1), &offer).await.unwrap();
    node.set_submit_hook(|_| Some(Ok(())));
    node.advance_ledger_time(SHORT_VALIDITY);
    let options = WaitOptions { timeout: Duration::from_secs(1), ..WAIT };
    assert!(client.settle_transaction(&transaction, options).await.unwrap_err().is_unresolved(true));
    node.finalize_mempool();
    assert_eq!(
        node.finalize_until(client.settle_transaction(&transaction, WAIT)).await.unwrap().status,
        PaymentState::Expired
    );
}

#[tokio::test]
async fn draft_without_a_retention_record_expires_after_the_window() {
    let (node, payment) = (start_node(), create_payment("a", 5));
    let client = create_client(&[&node]);
    let mut draft =
        client.prepare_payment(derive_address(0), Some(payment.id), payment.action, Some(LONG_VALIDITY)).await.unwrap();
    draft.add_signature(&derive_account_key(0)).unwrap();
    (0..PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(node.finalize_mempool()));
    let outcome = node.finalize_until(client.settle_transaction(&draft.to_transaction().unwrap(), WAIT)).await.unwrap();
    assert_eq!(outcome.status, PaymentState::Expired);
    assert!(nilvara_client::NodeClient::new(&node.url()).unwrap().get_status().await.unwrap().final_height < 1_000);
}

#[tokio::test]
async fn drafts_and_calls_with_one_key_pay_once_and_any_account_can_retain_a_draft() {
    let (node, payment) = (start_node(), create_payment("a", 5));
    let client = create_client(&[&node]);
    let prepare_draft = async |action: Action| {
        let draft = client.prepare_payment(derive_address(0), Some(payment.id), action, Some(LONG_VALIDITY)).await?;
        let mut draft = Draft::from_json(draft.to_json().as_bytes()).unwrap();
        draft.add_signature(&derive_account_key(0)).map(|()| draft)
    };
    let drafts =
        [prepare_draft(payment.action.clone()).await.unwrap(), prepare_draft(payment.action.clone()).await.unwrap()];
    let other = prepare_draft(create_payment("a", 7).action).await.unwrap();
    let payer = Wallet::new(client.clone(), derive_account_key(2));
    node.finalize_until(payer.retain_draft(&drafts[0], LONG_VALIDITY, WAIT)).await.unwrap();
    (0..=PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(node.finalize_mempool()));
    for draft in &drafts {
        let outcome =
            node.finalize_until(client.settle_transaction(&draft.to_transaction().unwrap(), WAIT)).await.unwrap();
        assert_eq!((outcome.status, outcome.id), (PaymentState::Final, drafts[0].body().compute_id()));
    }
    assert!(!client.settle_transaction(&other.to_transaction().unwrap(), WAIT).await.unwrap_err().is_unresolved(true));
    assert!(create_wallet(&[&node]).send_payment(payment.clone(), WAIT.into()).await.unwrap().is_repeated);
    assert!(matches!(prepare_draft(payment.action.clone()).await, Err(Error::ClosedPayment(..))));
    assert_eq!(get_balance_change(&client, 1, "USD").await, 5);
}

#[tokio::test]
async fn the_taker_pays_the_fee_in_force_whatever_maximum_the_maker_has_signed() {
    let node = start_node();
    let client = create_client(&[&node]);
    let settled = sign_offer(&node, None, create_request(92, SHORT_VALIDITY)).await.unwrap();
    let forged = forge_offer(&node, settled, |batch| Batch { fee: OPENING_BALANCE, ..batch });
    assert_eq!(accept_offer(&node, &forged).await, "final");
    assert_eq!(get_balance_change(&client, 1, "NIL").await, -10);
    let open = sign_offer(&node, None, create_request(92, LONG_VALIDITY)).await.unwrap();
    node.change_operation_fee(30);
    for offer in [forged, open] {
        assert_eq!(accept_offer(&node, &offer).await, "final");
    }
    assert_eq!(get_balance_change(&client, 1, "NIL").await, -40);
    assert_eq!(list_balance_changes(&client).await, [-200, 184, 200, -184]);
}

#[tokio::test]
async fn an_offer_below_the_fee_in_force_is_unresolved_and_settles_once_the_fee_has_fallen() {
    let node = start_node();
    let client = create_client(&[&node]);
    let offer = sign_offer(&node, None, create_request(92, LONG_VALIDITY)).await.unwrap();
    node.change_operation_fee(offer.fee + 1);
    let acceptance = client.sign_acceptance(&derive_account_key(1), &offer).await.unwrap();
    let error = node.finalize_until(client.settle_transaction(&acceptance, WAIT)).await.unwrap_err();
    assert!(error.is_unresolved(true) && error.to_string().contains("operation_fee"), "{error}");
    node.change_operation_fee(offer.fee);
    assert_eq!(accept_offer(&node, &offer).await, "final");
}

#[tokio::test]
async fn a_plain_offer_cannot_name_the_takers_policy_lane() {
    use nilvara_client::{PlainOffer, VersionedFile, api::Encoded, types::*};
    let (genesis, maker, taker) = (TestNode::start().genesis().clone(), derive_address(0), derive_address(1));
    for (taker_lane, is_valid) in [(POLICY_LANE - 1, true), (POLICY_LANE, false)] {
        let (maker_asset, taker_asset, reference) = (USD.into(), EUR.into(), String::new());
        let terms = ExchangeTerms {
            maker,
            maker_asset,
            maker_amount: 1,
            taker,
            taker_asset,
            taker_amount: 1,
            taker_lane,
            taker_sequence: 0,
            expiry_height: 9,
            reference,
        };
        let network_id = genesis.compute_network_id();
        let signature = derive_account_key(0).sign(&Hash::compute(Domain::ExchangeAuthorization, &(network_id, terms)));
        let offer = serde_json::json!({
            "version": 1, "network_id": network_id, "reference": "", "expiry_height": "9", "taker_lane": taker_lane,
            "maker": {"address": maker, "pays_asset": "USD", "pays_amount": "1"}, "taker_sequence": 0,
            "taker": {"address": taker, "pays_asset": "EUR", "pays_amount": "1"}, "maker_signature": Encoded(signature),
        });
        assert_eq!(PlainOffer::from_json(offer.to_string().as_bytes()).unwrap().verify(&genesis).is_ok(), is_valid);
    }
}
