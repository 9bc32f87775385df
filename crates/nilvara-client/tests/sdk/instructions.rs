use std::time::Duration;

use nilvara_client::{
    CancellationError, Client, DecisionError, Error, Offer, OfferError, OfferRequest, PaymentFailure, PaymentOptions,
    PaymentOutcome, ReceiptError, TrustAnchor, VersionedFile, Wallet,
    api::{Cursor, InstructionQuery, PaymentState},
    create_instruction, get_clock_ms,
    types::{Action, Amount, Asset, Decision, PaymentId, Terms, Transaction, Transfer},
};
use nilvara_http::test_node::*;
use nilvara_ledger::SetFinder;

use crate::{WAIT, create_client, create_wallet, get_balance_change, record_submissions, start_node};

const DURATION: Duration = Duration::from_secs(3_600);
const KEY: &str = "deal-7";
/// Exceeds an opening balance by 5.
const UNFUNDED_AMOUNT: Amount = OPENING_BALANCE + 5;

fn get_id() -> PaymentId {
    PaymentId::from_idempotency_key(KEY).unwrap()
}

fn open_wallet(node: &TestNode, account_index: u64) -> Wallet {
    Wallet::new(create_client(&[node]), derive_account_key(account_index))
}

/// Finalizes blocks with the solver's sets until `future` completes.
async fn resolve_until<T>(node: &TestNode, future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    loop {
        if let Ok(value) = tokio::time::timeout(Duration::from_millis(50), &mut future).await {
            return value;
        }
        SetFinder::new(node.ledger().clone()).update_proposal();
        node.finalize_mempool();
    }
}

async fn wait_until_queued(client: &Client) {
    let get_state =
        async || client.look_up_payments(&derive_address(0), &[get_id()], None).await.unwrap().results[0].status;
    while get_state().await != PaymentState::Queued {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn pass_deadlines(node: &TestNode) {
    node.advance_ledger_time(Duration::from_millis(get_clock_ms()) + 2 * DURATION);
}

async fn queue_transfer(wallet: &Wallet, amount: Amount, waits_for_resolution: bool) -> Result<PaymentOutcome, Error> {
    let options = PaymentOptions { waits_for_resolution, ..WAIT.into() };
    wallet.queue_transfer(create_transfer(1, amount), KEY, 0, DURATION, options).await
}

/// Account 0 pays `UNFUNDED_AMOUNT` USD, and account 1 pays 90 EUR.
async fn offer_trade(node: &TestNode, reference: &str) -> Result<Offer, Error> {
    let (maker_pays, taker_pays) = ((USD.into(), UNFUNDED_AMOUNT), (EUR.into(), 90));
    let request = OfferRequest {
        taker: derive_address(1),
        maker_pays,
        taker_pays,
        reference: reference.into(),
        validity: DURATION,
    };
    node.finalize_until(open_wallet(node, 0).sign_terms(
        Some(get_id()),
        request,
        Some(nilvara_client::TradeSchedule::default()),
        WAIT,
    ))
    .await
}

async fn pay_in(node: &TestNode) {
    let wallet = open_wallet(node, 2);
    node.finalize_until(wallet.send_transfer_once(create_transfer(0, 5), "pay-in", WAIT)).await.unwrap();
}

#[tokio::test]
async fn a_queued_transfer_settles_once_and_has_an_event_and_a_receipt() {
    let node = start_node();
    let (wallet, client) = (open_wallet(&node, 0), create_client(&[&node]));
    let queued = node.finalize_until(queue_transfer(&wallet, UNFUNDED_AMOUNT, false)).await.unwrap();
    assert_eq!((queued.status, queued.is_repeated), (PaymentState::Queued, false));
    let result = node.finalize_until(queue_transfer(&wallet, 1, true)).await;
    assert!(matches!(result, Err(Error::Payment(error)) if matches!(error.cause, PaymentFailure::KeyReuse(_))));
    let page = client.list_instructions(&derive_address(0), &InstructionQuery::default()).await.unwrap();
    assert_eq!(page.positions[0].pay_in, 5);
    let find_transfers =
        async || client.find_transfers(&derive_address(1), &create_transfer(1, 1).reference, 1).await.unwrap();
    assert_eq!(find_transfers().await.open_instructions.len(), 1);

    pay_in(&node).await;
    let mut submissions = record_submissions(&node, true);
    let settled = resolve_until(&node, queue_transfer(&wallet, UNFUNDED_AMOUNT, true)).await.unwrap();
    assert_eq!((settled.status, settled.is_repeated), (PaymentState::Final, true));
    assert!(submissions.try_recv().is_err());
    assert_eq!(get_balance_change(&client, 1, "USD").await, UNFUNDED_AMOUNT as i64);
    assert!(find_transfers().await.open_instructions.is_empty());

    let event = client.follow_events(&[derive_address(1)], Cursor::from_height(1)).receive_payment().await.unwrap();
    assert_eq!((event.id, event.transfers[0].amount), (settled.id, UNFUNDED_AMOUNT));
    let anchor = TrustAnchor::from_genesis(node.genesis().clone());
    let receipt = client.get_receipt(&settled.id, &anchor).await.unwrap();
    assert_eq!(receipt.verify(&anchor).unwrap().transfers, event.transfers);
    assert!(matches!(client.get_receipt(&queued.id, &anchor).await, Err(Error::Receipt(ReceiptError::MissingPayment))));
}

#[tokio::test]
async fn a_funded_transfer_is_final_without_a_queued_outcome() {
    let node = start_node();
    let outcome = node.finalize_until(queue_transfer(&open_wallet(&node, 0), 7, false)).await.unwrap();
    assert_eq!((outcome.status, outcome.is_repeated), (PaymentState::Final, false));
}

#[tokio::test]
async fn a_waiting_call_reports_the_expiry_and_does_not_queue_again() {
    let node = start_node();
    let (wallet, client, mut submissions) =
        (open_wallet(&node, 0), create_client(&[&node]), record_submissions(&node, true));
    let expire_transfer = async {
        wait_until_queued(&client).await;
        pass_deadlines(&node);
    };
    let calls = async { tokio::join!(queue_transfer(&wallet, UNFUNDED_AMOUNT, true), expire_transfer).0 };
    assert_eq!(resolve_until(&node, calls).await.unwrap().status, PaymentState::Expired);
    let first_id = *submissions.try_recv().unwrap().id();
    assert!(std::iter::from_fn(|| submissions.try_recv().ok()).all(|transaction| *transaction.id() == first_id));
}

#[tokio::test]
async fn a_cancellation_ends_a_waiting_call_and_its_key() {
    let node = start_node();
    let (wallet, client) = (create_wallet(&[&node]), create_client(&[&node]));
    let cancel_transfer = async {
        wait_until_queued(&client).await;
        wallet.cancel_payment(get_id(), WAIT).await.unwrap()
    };
    let calls = async { tokio::join!(queue_transfer(&wallet, UNFUNDED_AMOUNT, true), cancel_transfer) };
    let (outcome, cancellation) = resolve_until(&node, calls).await;
    assert!(outcome.unwrap().status == PaymentState::Cancelled && cancellation.is_cancelled);
    pay_in(&node).await;
    assert_eq!(
        resolve_until(&node, queue_transfer(&wallet, UNFUNDED_AMOUNT, true)).await.unwrap().status,
        PaymentState::Cancelled
    );
    assert_eq!(get_balance_change(&client, 1, "USD").await, 0);
}

#[tokio::test]
async fn the_acceptance_deadline_ends_an_offer_but_no_accepted_trade() {
    for is_in_time in [false, true] {
        let node = start_node();
        let (client, offer) = (create_client(&[&node]), offer_trade(&node, "a").await.unwrap());
        let extended = Offer { acceptance_deadline_ms: None, ..offer.clone() };
        assert!(matches!(extended.verify(node.genesis()), Err(Error::Offer(OfferError::InvalidSignature))));
        let acceptance = client.sign_acceptance(&derive_account_key(1), &offer).await.unwrap();
        if is_in_time {
            node.finalize_until(client.queue_trade(&acceptance, WAIT)).await.unwrap();
        }
        node.advance_ledger_time(DURATION / 2);
        pay_in(&node).await;
        let expected = if is_in_time { PaymentState::Final } else { PaymentState::Expired };
        assert_eq!(resolve_until(&node, client.settle_transaction(&acceptance, WAIT)).await.unwrap().status, expected);
    }
}

#[tokio::test]
async fn a_trade_binds_its_maker_and_settles_after_the_pay_in() {
    let node = start_node();
    let (client, offer, rival) =
        (create_client(&[&node]), offer_trade(&node, "a").await.unwrap(), offer_trade(&node, "b").await.unwrap());
    assert_eq!(Offer::from_json(offer.to_json().as_bytes()).unwrap(), offer);
    for disguised in [
        Offer { version: 2, ..offer.clone() },
        Offer { version: 2, not_before_ms: None, acceptance_deadline_ms: None, ..offer.clone() },
    ] {
        assert!(matches!(disguised.verify(node.genesis()), Err(Error::Offer(OfferError::InvalidSignature))));
    }
    let acceptance = client.sign_acceptance(&derive_account_key(1), &offer).await.unwrap();
    assert_eq!(node.finalize_until(client.queue_trade(&acceptance, WAIT)).await.unwrap().status, PaymentState::Queued);
    let withdrawal = node.finalize_until(client.withdraw_offer(&derive_account_key(0), &offer, WAIT)).await;
    assert!(matches!(withdrawal, Err(Error::Cancellation(CancellationError::OpenInstruction(_)))));
    assert!(matches!(offer_trade(&node, "a").await, Err(Error::ClosedPayment(_, PaymentState::Queued))));
    let rival = client.sign_acceptance(&derive_account_key(1), &rival).await.unwrap();
    assert_eq!(
        node.finalize_until(client.settle_transaction(&rival, WAIT)).await.unwrap().describe_state(),
        "rejected (duplicate)"
    );

    let calls = async { tokio::join!(client.settle_transaction(&acceptance, WAIT), pay_in(&node)).0 };
    assert_eq!(resolve_until(&node, calls).await.unwrap().status, PaymentState::Final);
    assert_eq!(
        node.finalize_until(client.settle_transaction(&rival, WAIT)).await.unwrap().describe_state(),
        "rejected (duplicate)"
    );
    assert_eq!(get_balance_change(&client, 0, "EUR").await, 90);
    let outcome = node.finalize_until(open_wallet(&node, 1).void_instruction(derive_address(0), get_id(), WAIT)).await;
    assert_eq!(outcome.unwrap().status, PaymentState::Final);
}

#[tokio::test]
async fn a_trade_ends_unsettled_only_by_both_parties_or_its_deadline() {
    for is_voided in [true, false] {
        let node = start_node();
        let client = create_client(&[&node]);
        let acceptance =
            client.sign_acceptance(&derive_account_key(1), &offer_trade(&node, "").await.unwrap()).await.unwrap();
        node.finalize_until(client.queue_trade(&acceptance, WAIT)).await.unwrap();
        let void_trade = async |account_index| {
            let wallet = open_wallet(&node, account_index);
            node.finalize_until(wallet.void_instruction(derive_address(0), get_id(), WAIT))
                .await
                .map(|outcome| outcome.status)
        };
        assert!(matches!(void_trade(2).await, Err(Error::Cancellation(CancellationError::Rejected(_)))));
        for _ in 0..2 {
            assert_eq!(void_trade(0).await.unwrap(), PaymentState::Queued);
        }
        let expected = if is_voided {
            assert_eq!(void_trade(1).await.unwrap(), PaymentState::Cancelled);
            PaymentState::Cancelled
        } else {
            pass_deadlines(&node);
            PaymentState::Expired
        };
        assert_eq!(resolve_until(&node, client.settle_transaction(&acceptance, WAIT)).await.unwrap().status, expected);
    }
}

#[tokio::test]
async fn a_hold_is_posted_once_or_voided_by_its_recipient() {
    let node = start_node();
    let ([sender, recipient], address) = ([0, 1].map(|index| open_wallet(&node, index)), derive_address(0));
    let create_hold = async |key| {
        node.finalize_until(sender.create_hold(create_transfer(1, 100), key, DURATION, WAIT)).await.unwrap().status
    };
    let post_hold = async |wallet: &Wallet, amount| {
        node.finalize_until(wallet.post_hold(address, get_id(), (USD.into(), amount), WAIT))
            .await
            .unwrap()
            .describe_state()
    };
    assert_eq!(create_hold(KEY).await, PaymentState::Queued);
    assert!(node.finalize_until(sender.void_instruction(address, get_id(), WAIT)).await.is_err());
    assert!(recipient.post_hold(address, get_id(), (USD.into(), 0), WAIT).await.is_err());
    assert_eq!(post_hold(&sender, 60).await, "rejected (instruction_unavailable)");
    for _ in 0..2 {
        assert_eq!(post_hold(&recipient, 60).await, "final");
    }
    assert_eq!(post_hold(&recipient, 40).await, "rejected (instruction_unavailable)");
    assert_eq!(create_hold(KEY).await, PaymentState::Final);

    assert_eq!(post_hold(&sender, 60).await, "final");
    assert_eq!(post_hold(&open_wallet(&node, 2), 60).await, "rejected (instruction_unavailable)");

    assert_eq!(create_hold("other").await, PaymentState::Queued);
    let id = PaymentId::from_idempotency_key("other").unwrap();
    let outcome = node.finalize_until(recipient.void_instruction(address, id, WAIT)).await.unwrap();
    assert_eq!(outcome.status, PaymentState::Cancelled);
    assert_eq!(get_balance_change(sender.client(), 1, "USD").await, 60);
}

/// Account 0 signs a hold for account 1 without looking its id up.
fn sign_hold(node: &TestNode, asset: Asset) -> Transaction {
    let terms = Terms::Hold(Transfer { asset, ..create_transfer(1, 100) });
    node.sign_batch(0, node.finalize_mempool().block.height(), vec![create_instruction(get_id(), terms, 0, DURATION)])
}

async fn post_whole_hold(node: &TestNode, wallet: &Wallet, asset: Asset) -> Result<PaymentOutcome, Error> {
    node.finalize_until(wallet.post_hold(derive_address(0), get_id(), (asset, 100), WAIT)).await
}

#[tokio::test]
async fn each_hold_with_a_reused_id_needs_a_decision_of_its_own() {
    let node = start_node();
    let recipient = open_wallet(&node, 1);
    for expected_balance in [100, 200] {
        node.finalize_transactions(&[sign_hold(&node, USD.into())]);
        let outcome = post_whole_hold(&node, &recipient, USD.into()).await.unwrap();
        assert_eq!((outcome.status, outcome.is_repeated), (PaymentState::Final, false));
        assert_eq!(get_balance_change(recipient.client(), 1, "USD").await, expected_balance);
    }
    node.finalize_transactions(&[sign_hold(&node, USD.into())]);
    let outcome = node.finalize_until(recipient.void_instruction(derive_address(0), get_id(), WAIT)).await;
    assert_eq!(outcome.unwrap().status, PaymentState::Cancelled);
    let result = post_whole_hold(&node, &recipient, USD.into()).await;
    assert!(matches!(result, Err(Error::Decision(DecisionError::ReusedId(_)))), "{result:?}");
}

#[tokio::test]
async fn a_post_fails_for_a_hold_in_another_currency_also_after_its_sender_has_posted_it() {
    let node = start_node();
    node.finalize_transactions(&[sign_hold(&node, EUR.into())]);
    for _ in 0..2 {
        let result = post_whole_hold(&node, &open_wallet(&node, 1), USD.into()).await;
        assert!(matches!(result, Err(Error::Decision(DecisionError::OtherCurrency { .. }))), "{result:?}");
        let outcome = post_whole_hold(&node, &open_wallet(&node, 0), EUR.into()).await;
        assert_eq!(outcome.unwrap().status, PaymentState::Final);
    }
}

#[tokio::test]
async fn a_post_waits_for_a_hold_that_its_node_has_not_finalized() {
    let node = start_node();
    let (hold, recipient, mut submissions) =
        (sign_hold(&node, USD.into()), open_wallet(&node, 1), record_submissions(&node, true));
    let mut post = std::pin::pin!(recipient.post_hold(derive_address(0), get_id(), (USD.into(), 100), WAIT));
    assert!(tokio::time::timeout(Duration::from_millis(500), &mut post).await.is_err());
    assert!(submissions.try_recv().is_err());
    node.finalize_transactions(&[hold]);
    assert_eq!(node.finalize_until(post).await.unwrap().status, PaymentState::Final);
}

#[tokio::test]
async fn the_draft_of_a_post_needs_an_open_hold_in_its_currency() {
    let node = start_node();
    let (client, decision) =
        (create_client(&[&node]), Decision { sender: derive_address(0), payment_id: get_id(), posted_amount: 100 });
    let preparation = client.prepare_payment(derive_address(1), None, Action::Decide(decision), None);
    assert!(matches!(node.finalize_until(preparation).await, Err(Error::Decision(DecisionError::NotOpen(_)))));
    node.finalize_transactions(&[sign_hold(&node, EUR.into())]);
    let result = client.prepare_decision(derive_address(1), None, decision, Some(USD.into()), DURATION).await;
    assert!(matches!(result, Err(Error::Decision(DecisionError::OtherCurrency { .. }))));
}

#[tokio::test]
async fn a_second_trade_offer_with_equal_terms_is_a_duplicate() {
    let node = start_node();
    let (client, mut acceptances) = (create_client(&[&node]), Vec::new());
    for _ in 0..2 {
        let offer = offer_trade(&node, "a").await.unwrap();
        acceptances.push(client.sign_acceptance(&derive_account_key(1), &offer).await.unwrap());
    }
    node.finalize_until(client.queue_trade(&acceptances[0], WAIT)).await.unwrap();
    assert_eq!(
        node.finalize_until(client.queue_trade(&acceptances[1], WAIT)).await.unwrap().describe_state(),
        "rejected (duplicate)"
    );
    pay_in(&node).await;
    for (acceptance, expected) in acceptances.iter().zip(["final", "rejected (duplicate)"]) {
        let outcome = resolve_until(&node, client.settle_transaction(acceptance, WAIT)).await;
        assert_eq!(outcome.unwrap().describe_state(), expected);
    }
}

#[tokio::test]
async fn a_hold_lasts_its_duration_although_the_local_clock_is_wrong() {
    let node = start_node();
    // The node's clock is the local one, so only a ledger time ahead of both can differ from it.
    pass_deadlines(&node);
    let start_ms = node.finalize_mempool().block.header().timestamp_ms;
    let wallet = open_wallet(&node, 0);
    let outcome = node.finalize_until(wallet.create_hold(create_transfer(1, 5), KEY, DURATION, WAIT)).await.unwrap();
    assert_eq!(outcome.status, PaymentState::Queued);
    let page = wallet.client().list_instructions(&derive_address(0), &InstructionQuery::default()).await.unwrap();
    let duration = Duration::from_millis(page.instructions[0].deadline_ms - start_ms);
    assert!((DURATION..DURATION * 3 / 2).contains(&duration), "{duration:?}");
}

#[tokio::test]
async fn of_two_calls_that_see_only_the_resolution_one_is_repeated() {
    let (node, transfer) = (start_node(), create_transfer(1, 5));
    let (proxy, mut submissions) = (crate::proxy::Proxy::start(&node).await, record_submissions(&node, false));
    let wallets = [(); 2].map(|()| Wallet::new(proxy.client.clone(), derive_account_key(0)));
    let calls = wallets.each_ref().map(|wallet| wallet.queue_transfer(transfer.clone(), KEY, 0, DURATION, WAIT.into()));
    let resolve_attempts = async {
        let mut attempts = Vec::new();
        while attempts.len() < 2 {
            attempts.extend(submissions.recv().await.filter(|attempt| !attempts.contains(attempt)));
        }
        proxy.set_mode(crate::proxy::ProxyMode::Respond(502, String::new()));
        node.finalize_transactions(&attempts);
        let client = create_client(&[&node]);
        let get_state =
            async || client.look_up_payments(&derive_address(0), &[get_id()], None).await.unwrap().results[0].status;
        resolve_until(&node, async { while get_state().await != PaymentState::Final {} }).await;
        proxy.set_mode(crate::proxy::ProxyMode::Forward(node.url()));
    };
    let outcomes = tokio::join!(futures::future::try_join_all(calls), resolve_attempts).0.unwrap();
    assert_ne!(outcomes[0].is_repeated, outcomes[1].is_repeated);
}

#[tokio::test]
async fn validity_of_a_draft_does_not_count_from_an_old_block() {
    let (node, start_ms) = (start_node(), get_clock_ms());
    node.update_consensus(|status| status.withheld_reason = Some(nilvara_types::PendingReason::InsufficientSigners));
    let (client, action) =
        (create_client(&[&node]), Action::Transfer(Transfer { reference: String::new(), ..create_transfer(1, 5) }));
    let draft = client.prepare_payment(derive_address(0), None, action, Some(DURATION)).await.unwrap();
    let nilvara_client::DraftBody::Batch(batch) = draft.body() else { panic!("a draft with an id is a batch") };
    assert!(batch.0.payments[0].deadline_ms >= Some(start_ms + DURATION.as_millis() as u64));
}
