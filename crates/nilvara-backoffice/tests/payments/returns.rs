//! Returns of received payments.

use nilvara_backoffice::{IsoNames, prepare_return, return_payment};
use nilvara_client::Wallet;
use nilvara_types::{BLOCK_VERSION, Domain, Hash, Instruction, Operation, RETIRED_LANES, Terms, TransactionBody};

use super::{
    iso20022::{format_statement, list_texts},
    statements::{list_cells, read_statement},
    *,
};

/// Account 0 pays account 1.
async fn finalize_payment(node: &TestNode, id: PaymentId) {
    let transfer = Transfer { reference: "INV-1".into(), ..create_transfer(1, 500) };
    node.finalize_transactions(&[sign_action(node, id, Action::Transfer(transfer)).await]);
}

async fn prepare_payment(node: &TestNode, account_index: u64, id: PaymentId, reason: &str) -> Result<Payment> {
    let (client, recipient) = (create_client(&[node]), derive_address(account_index));
    prepare_return(&client, &recipient, &derive_address(0), id, &reason.parse().unwrap()).await
}

async fn send_payment(node: &TestNode, payment: Payment) -> bool {
    let wallet = Wallet::new(create_client(&[node]), derive_account_key(1));
    node.finalize_until(wallet.send_payment(payment, WaitOptions::default().into())).await.is_ok()
}

async fn list_kinds(node: &TestNode, account_index: u64) -> Vec<String> {
    let statement = read_statement(&create_client(&[node]), derive_address(account_index), 1..=u64::MAX).await;
    let rows = list_cells(statement, &["kind", "change", "returned_payment_id"]);
    rows.into_iter().filter(|row| !row.starts_with("fee")).map(|row| row.trim().into()).collect()
}

#[tokio::test]
async fn payment_is_returned_once_and_linked_in_both_statements() {
    let (node, id) = (start_node(), PaymentId::from_idempotency_key("INV-1").unwrap());
    assert!(prepare_payment(&node, 1, id, "AC04").await.is_err());
    finalize_payment(&node, id).await;
    assert!(prepare_payment(&node, 2, id, "AC04").await.is_err());
    let concurrent_payment = prepare_payment(&node, 1, id, "AM05").await.unwrap();
    for reason in ["AC04", "AC04", "MS02"] {
        assert!(send_payment(&node, prepare_payment(&node, 1, id, reason).await.unwrap()).await);
    }
    assert!(!send_payment(&node, concurrent_payment).await);
    assert_eq!(list_kinds(&node, 0).await, ["outgoing -5.00".into(), format!("return_incoming 5.00 {id}")]);
    assert_eq!(list_kinds(&node, 1).await, ["incoming 5.00".into(), format!("return_outgoing -5.00 {id}")]);
    // The opening balances of test accounts exceed the digits of camt.053.
    let transfer = Transfer { reference: "order-2".into(), ..create_transfer(RECIPIENT, 500) };
    let id = PaymentId::from_idempotency_key("order-2").unwrap();
    node.finalize_transactions(&[sign_action(&node, id, Action::Transfer(transfer)).await]);
    let wallet =
        Wallet::new(create_client(&[&node]), derive_account_key(RECIPIENT)).with_fee_payer(derive_account_key(1));
    let payment = prepare_payment(&node, RECIPIENT, id, "AC04").await.unwrap();
    node.finalize_until(wallet.send_payment(payment, WaitOptions::default().into())).await.unwrap();
    let statement = format_statement(&node, RECIPIENT, IsoNames::default()).await;
    assert_eq!(list_texts(&statement, "RtrInf"), [format!("<Rsn><Cd>AC04</Cd></Rsn><AddtlInf>{id}</AddtlInf>")]);
    assert_eq!(list_texts(&statement, "SubFmlyCd"), ["BOOK", "RRTN"]);
    assert_eq!(list_texts(&statement, "EndToEndId"), ["order-2"; 2]);
}

#[tokio::test]
async fn concurrent_returns_with_different_reasons_report_one_transfer() {
    let (node, id) = (start_node(), PaymentId([1; 16]));
    finalize_payment(&node, id).await;
    let send_return = async |reason: &str| {
        let (wallet, reason) = (Wallet::new(create_client(&[&node]), derive_account_key(1)), reason.parse().unwrap());
        return_payment(&wallet, &derive_address(0), id, &reason, WaitOptions::default()).await.unwrap().unwrap()
    };
    let (first, second) = node.finalize_until(futures::future::join(send_return("AC04"), send_return("AM05"))).await;
    assert_eq!((first.status, first.id), (nilvara_api::PaymentState::Final, second.id));
    assert_eq!(list_kinds(&node, 0).await, ["outgoing -5.00".into(), format!("return_incoming 5.00 {id}")]);
}

#[tokio::test]
async fn forged_return_is_an_ordinary_transfer() {
    let (node, ids) = (start_node(), [1, 2, 3].map(|byte| PaymentId([byte; 16])));
    let create_return = |original_id: PaymentId, amount| {
        let transfer = Transfer { reference: format!("RETURN {original_id} AC04"), ..create_transfer(0, amount) };
        let id = Hash::compute(Domain::ReturnId, &(derive_address(0), original_id)).into();
        Payment::new(id, None, Action::Transfer(transfer))
    };
    finalize_payment(&node, ids[0]).await;
    assert_eq!(create_return(ids[0], 500), prepare_payment(&node, 1, ids[0], "AC04").await.unwrap());
    let other_id_return = Payment { id: ids[2], ..create_return(ids[0], 500) };
    for payment in [other_id_return, create_return(ids[0], 1), create_return(ids[1], 500)] {
        assert!(send_payment(&node, payment).await);
    }
    finalize_payment(&node, ids[1]).await;
    let expected = ["outgoing -5.00", "incoming 5.00", "incoming 0.01", "incoming 5.00", "outgoing -5.00"];
    assert_eq!(list_kinds(&node, 0).await, expected);
}

#[tokio::test]
async fn id_that_its_sender_has_reused_is_not_returned() {
    let (small_transfer, id) = (create_transfer(1, 5), PaymentId([1; 16]));
    let hold = Instruction { not_before_ms: 0, terms: Terms::Hold(small_transfer.clone()) };
    for action in [Action::Transfer(small_transfer), Action::Queue(hold.into())] {
        let (node, lagging_node) = (TestNode::start(), TestNode::start());
        let transfer = Payment::new(id, None, Action::Transfer(create_transfer(1, 500)));
        lagging_node.finalize_block(&node.finalize_mempool());
        lagging_node.finalize_block(&node.finalize_transactions(&[node.sign_batch(0, 1, vec![transfer])]));
        node.finalize_transactions(&[node.sign_batch(0, 2, vec![Payment::new(id, Some(86_400_000), action)])]);
        for nodes in [&[&node][..], &[&lagging_node, &node]] {
            let (wallet, reason) = (Wallet::new(create_client(nodes), derive_account_key(1)), "AC04".parse().unwrap());
            let options = create_options_with_timeout(2_000).wait;
            let result = node.finalize_until(return_payment(&wallet, &derive_address(0), id, &reason, options)).await;
            let error = format!("{:#}", result.unwrap_err());
            assert!(error.contains("at the heights 2 and 3"), "{error}");
        }
    }
}

#[tokio::test]
async fn payment_of_an_earlier_release_is_not_denied() {
    let (node, key, id) = (TestNode::start(), derive_account_key(0), PaymentId([0; 16]));
    node.set_block_version(3);
    let template =
        TransactionBody::create_cancellation(key.address(), RETIRED_LANES.start, 0, node.genesis().operation_fee);
    let body =
        TransactionBody { nonce: Some(0), operations: vec![Operation::Transfer(create_transfer(1, 500))], ..template };
    node.finalize_transactions(&[body.sign(&node.genesis().compute_network_id(), &key).unwrap()]);
    node.set_block_version(BLOCK_VERSION);
    node.finalize_mempool();
    let error = prepare_payment(&node, 1, id, "AC04").await.unwrap_err().to_string();
    assert!(error.contains("is final, but an earlier release"), "{error}");
}

#[tokio::test]
async fn statement_with_a_return_whose_original_is_not_stored_is_not_closed() {
    let (node, pruned_node, id) = (start_node(), TestNode::start(), PaymentId([1; 16]));
    finalize_payment(&node, id).await;
    while node.finalize_mempool().block.height() % EPOCH_LENGTH != 0 {}
    pruned_node.install_snapshot(&node);
    pruned_node.index_peers().add_node(&node, |_| {});
    let batch = node.sign_batch(1, EPOCH_LENGTH, vec![prepare_payment(&node, 1, id, "AC04").await.unwrap()]);
    pruned_node.finalize_block(&node.finalize_transactions(&[batch]));
    for (node, is_closed) in [(&node, true), (&pruned_node, false)] {
        let statement =
            read_statement(&create_client(&[node]), derive_address(0), EPOCH_LENGTH + 1..=EPOCH_LENGTH + 1).await;
        assert_eq!(statement.summary.is_closed, is_closed);
        assert_eq!(list_cells(statement, &["kind"]), [if is_closed { "return_incoming" } else { "incoming" }]);
    }
}

#[tokio::test]
async fn node_that_withholds_finality_does_not_deny_a_payment() {
    let node = start_node();
    node.update_consensus(|status| status.withheld_reason = Some(nilvara_types::PendingReason::InsufficientSigners));
    let error = prepare_payment(&node, 1, PaymentId([1; 16]), "AC04").await.unwrap_err();
    assert!(error.is::<nilvara_client::RequestError>(), "{error:#}");
}

#[tokio::test]
async fn pending_payment_is_not_denied() {
    let (node, id) = (start_node(), PaymentId([1; 16]));
    submit_transactions(&node, &[sign_action(&node, id, Action::Transfer(create_transfer(1, 5))).await]).await;
    let (client, reason) = (create_client(&[&node]), "AC04".parse().unwrap());
    let result = nilvara_backoffice::prepare_return(&client, &derive_address(1), &derive_address(0), id, &reason).await;
    assert!(result.unwrap_err().is::<nilvara_client::RequestError>());
}
