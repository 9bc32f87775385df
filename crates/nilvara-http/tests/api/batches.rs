//! Batches in the routes that are not about payment ids.

use nilvara_api::{ErrorCode, PaymentState, Reason, Status, WaitQuery};
use nilvara_http::test_node::*;
use nilvara_types::*;
use serde_json::{Value, json};

use crate::{
    get_json,
    payments::{create_payment, derive_id, pay},
    start_node,
};

/// `batch` is of account 0.
pub fn sign_with_payer(node: &TestNode, batch: Batch, payer_index: u64, role: Role) -> Transaction {
    let (batch, network_id) =
        (Batch { fee_payer: Some(derive_address(payer_index)), ..batch }, node.genesis().compute_network_id());
    let mut signed = SignedBatch::from(Batch { fee: batch.count_fee_units(2) * node.genesis().operation_fee, ..batch });
    signed.add_signature(&network_id, Role::Sender, &derive_account_key(0));
    signed.add_signature(&network_id, role, &derive_account_key(payer_index));
    Transaction::from_batch(signed).unwrap()
}

/// Finalizes at height 2 a partly settled batch that account 2 sponsors, a rejected batch, and an exchange with account 3.
fn finalize_batches(node: &TestNode) -> (ExecutedBlock, [Transaction; 3]) {
    node.finalize_mempool();
    let partial = node.build_batch(0, 1, vec![pay(0, u64::MAX), pay(1, 5), create_payment(2, Action::Cancel)]);
    let trade = Trade {
        maker_asset: USD.into(),
        maker_amount: 20,
        taker: derive_address(3),
        taker_asset: EUR.into(),
        taker_amount: 30,
        reference: String::new(),
    };
    let offer = node.build_batch(0, 1, vec![create_payment(4, Action::Exchange(trade.into()))]);
    let transactions = [
        sign_with_payer(node, partial, 2, Role::FeePayer),
        node.sign_batch(0, 1, vec![pay(1, 6), pay(3, u64::MAX)]),
        sign_with_payer(node, offer, 3, Role::Taker),
    ];
    (node.finalize_transactions(&transactions), transactions)
}

#[tokio::test]
async fn a_status_lists_the_outcomes_and_a_resend_returns_it() {
    let (node, client) = start_node();
    let (executed, transactions) = finalize_batches(&node);
    let ids = transactions.each_ref().map(|transaction| *transaction.id());
    let statuses = client.get_transactions(&ids, WaitQuery::default()).await.unwrap();
    let list_payments = |index: usize| {
        Vec::from_iter(statuses[index].payments.iter().map(|payment| (payment.payment_id, payment.status)))
    };
    assert_eq!((statuses[0].status, statuses[0].reason), (Status::Final, None));
    let expected = [(0, PaymentState::Rejected), (1, PaymentState::Final), (2, PaymentState::Cancelled)];
    assert_eq!(list_payments(0), expected.map(|(index, state)| (derive_id(index), state)));
    assert_eq!((statuses[1].status, statuses[1].reason), (Status::Rejected, Some(Reason::InsufficientFunds)));
    assert_eq!(list_payments(1), [(derive_id(3), PaymentState::Rejected)]);
    assert_eq!(client.submit_transactions(&transactions).await.unwrap(), statuses);

    let results = client
        .submit_transactions(&[node.sign_batch(0, 1, vec![pay(1, 7)]), node.sign_batch(0, 2, vec![pay(9, 7)])])
        .await
        .unwrap();
    let results = results.into_iter().map(|result| (result.status, result.error.map(|error| error.code)));
    assert_eq!(Vec::from_iter(results), [(Status::Unknown, Some(ErrorCode::OutdatedBatch)), (Status::Pending, None)]);

    assert_eq!(client.get_transaction_proof(&ids[2]).await.unwrap().rejections.0, executed.rejections);
    let content = client.get_transaction_content(&ids[0]).await.unwrap();
    assert_eq!(
        (content.fee_payer, content.checked_height, content.expiry_height),
        (Some(derive_address(2)), Some(1), Some(257))
    );
    assert_eq!((content.transfers.len(), content.payments.len()), (2, 3));
}

#[tokio::test]
async fn a_batch_in_a_missing_block_is_unknown_and_its_resend_is_not_refused() {
    let ((source, _), (node, client)) = (start_node(), start_node());
    let (_, [transaction, ..]) = finalize_batches(&source);
    (2..EPOCH_LENGTH).for_each(|_| drop(source.finalize_mempool()));
    node.install_snapshot(&source);
    let unsent = source.sign_batch(0, EPOCH_LENGTH, vec![pay(9, 1)]);
    let statuses = client.get_transactions(&[*transaction.id(), *unsent.id()], WaitQuery::default()).await.unwrap();
    assert_eq!([statuses[0].reason, statuses[1].reason], [Some(Reason::HistoryUnavailable), Some(Reason::NotSeen)]);
    let result = client.submit_transactions(&[transaction]).await.unwrap().remove(0);
    assert_eq!((result.status, result.reason, result.error), (Status::Unknown, Some(Reason::HistoryUnavailable), None));
}

#[tokio::test]
async fn a_mistyped_batch_id_is_recognized() {
    let (node, _) = start_node();
    let id = finalize_batches(&node).1[0].id().to_string();
    for index in [3, 47, 50, 111] {
        let digit = if &id[index..=index] == "0" { "1" } else { "0" };
        let (_, body) = get_json(&node, &format!("/v1/transactions/{}{digit}{}", &id[..index], &id[index + 1..])).await;
        assert_eq!(body["error"]["code"], "mistyped_id", "digit {index}: {body}");
    }
}

#[tokio::test]
async fn a_batch_id_with_several_mistyped_digits_is_recognized() {
    let (node, _) = start_node();
    let original_id = finalize_batches(&node).1[0].id().to_string();
    for indexes in [&[3, 50][..], &[3, 51], &[0, 1, 2, 33, 60, 111], &[32, 33, 90, 91], &[32, 33, 34, 45]] {
        let mut id = original_id.clone();
        for &index in indexes {
            let digit = u8::from_str_radix(&id[index..=index], 16).unwrap();
            id.replace_range(index..=index, &format!("{:x}", digit ^ (1 + index as u8 % 5)));
        }
        let (_, body) = get_json(&node, &format!("/v1/transactions/{id}")).await;
        assert_eq!(body["error"]["code"], "mistyped_id", "digits {indexes:?}: {body}");
    }
}

#[tokio::test]
async fn an_event_lists_only_the_transfers_that_share_its_status() {
    let (node, _) = start_node();
    finalize_batches(&node);
    let read_events = async |account_index| {
        let (_, page) = get_json(&node, &format!("/v1/accounts/{}/history", derive_address(account_index))).await;
        let list_field =
            |items: &Value, name: &str| Vec::from_iter(items.as_array().unwrap().iter().map(|item| item[name].clone()));
        let summarize = |event: &Value| {
            json!([
                event["status"],
                list_field(&event["transfers"], "amount"),
                list_field(&event["payments"], "status")
            ])
        };
        Value::from_iter(page["events"].as_array().unwrap().iter().map(summarize))
    };
    let (rejected, exchange) =
        (json!(["rejected", [u64::MAX.to_string()], ["rejected"]]), json!(["final", ["20", "30"], ["final"]]));
    let outcomes = ["rejected", "final", "cancelled"];
    assert_eq!(read_events(0).await, json!([["final", ["5"], outcomes], rejected, exchange]));
    assert_eq!(read_events(1).await, json!([["final", ["5"], ["final"]], rejected]));
    assert_eq!(read_events(2).await, json!([["final", [], outcomes]]));
    assert_eq!(read_events(3).await, json!([exchange]));
}

#[tokio::test]
async fn past_balances_undo_sponsored_fees_partial_batches_and_exchanges() {
    let (node, _) = start_node();
    finalize_batches(&node);
    let opening = OPENING_BALANCE.to_string();
    for address in (0..4).map(derive_address) {
        let (_, past) = get_json(&node, &format!("/v1/accounts/{address}/balances?height=1")).await;
        assert_eq!(past["balances"], json!({"NIL": opening, "USD": opening, "EUR": opening}));
        assert_ne!(get_json(&node, &format!("/v1/accounts/{address}")).await.1["balances"], past["balances"]);
    }
}
