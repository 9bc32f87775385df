//! Payment files that two of three keys approve.

use nilvara_api::Encoded;
use nilvara_backoffice::{FileDraft, Payer};
use nilvara_client::VersionedFile;
use nilvara_types::{PAYMENT_WINDOW_HEIGHTS, SignedBatch, SigningPolicy};

use super::{
    scheduling::{DATED_HEADER, DAY, advance_time, list_statuses, start_node_in_2100},
    *,
};

/// Account 0 needs two of the keys 0, 1 and 2.
async fn start_node_with_policy() -> TestNode {
    let (node, policy) = (start_node_in_2100(), SigningPolicy::new(2, [0, 1, 2].map(derive_address).into()).unwrap());
    node.finalize_transactions(&[sign_action(&node, PaymentId([0; 16]), Action::SetPolicy(policy)).await]);
    node
}

async fn prepare_with_payer(node: &TestNode, rows: &str, payer: Payer) -> Result<PaymentRun> {
    let file = read_file(node, &format!("{DATED_HEADER}{rows}"), &FileOptions::default())?;
    let options = RunOptions { queue_duration: Some(DAY), ..create_options() };
    PaymentRun::prepare(create_client(&[node]), payer, file, options).await
}

async fn prepare_submission(node: &TestNode, rows: &str, draft: &FileDraft) -> Result<PaymentRun> {
    prepare_with_payer(node, rows, Payer::Draft(draft.clone().into())).await
}

async fn create_draft(node: &TestNode, rows: &str, has_retention: bool) -> FileDraft {
    let mut run = prepare_with_payer(node, rows, Payer::Account(derive_address(0))).await.unwrap();
    let retention_payer = has_retention.then(|| derive_account_key(3).into());
    node.finalize_until(run.create_draft(retention_payer, DAY, |_| {})).await.unwrap()
}

async fn sign_draft(mut draft: FileDraft, key_indexes: &[u64]) -> FileDraft {
    for &index in key_indexes {
        draft.collect_signatures(&derive_account_key(index).into()).await.unwrap();
    }
    FileDraft::from_json(draft.to_json().as_bytes()).unwrap()
}

async fn create_signed_draft(node: &TestNode, rows: &str, has_retention: bool) -> FileDraft {
    sign_draft(create_draft(node, rows, has_retention).await, &[0, 2]).await
}

async fn submit_draft(node: &TestNode, rows: &str, draft: &FileDraft) -> [usize; 3] {
    settle_run(node, &mut prepare_submission(node, rows, draft).await.unwrap()).await
}

fn list_signed_batches(draft: &FileDraft) -> Vec<SignedBatch> {
    let batches: Vec<Encoded<_>> = serde_json::from_value(serde_json::json!(draft)["batches"].take()).unwrap();
    batches.into_iter().map(|Encoded(signed)| signed).collect()
}

fn list_transactions(draft: &FileDraft) -> Vec<Transaction> {
    list_signed_batches(draft).into_iter().map(|signed| Transaction::from_batch(signed).unwrap()).collect()
}

fn edit_first_batch(draft: &FileDraft, edit_batch: impl FnOnce(&mut Batch)) -> FileDraft {
    let (mut signed, mut value) = (list_signed_batches(draft).remove(0), serde_json::json!(draft));
    edit_batch(&mut signed.batch);
    value["batches"][0] = serde_json::json!(Encoded(signed));
    serde_json::from_value(value).unwrap()
}

fn finalize_window(node: &TestNode) {
    (0..=PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(node.finalize_transactions(&[])));
}

#[tokio::test]
async fn drafts_of_one_file_outlive_the_window_and_pay_each_row_once() {
    let (node, rows) = (start_node_with_policy().await, format_rows(0..300));
    let (draft, other_draft) = (create_draft(&node, &rows, true).await, create_signed_draft(&node, &rows, true).await);
    let mut first_copy = sign_draft(draft.clone(), &[2, 2]).await;
    let error = prepare_submission(&node, &rows, &first_copy).await.unwrap().check_signatures().unwrap_err();
    assert!(error.to_string().contains("needs 2 signatures, but the draft has 1"), "{error}");
    assert!(first_copy.collect_signatures(&derive_account_key(3).into()).await.is_err());
    assert!(first_copy.merge_signatures(other_draft.clone()).is_err());
    first_copy.merge_signatures(sign_draft(draft.clone(), &[0, 1]).await).unwrap();
    assert_eq!((first_copy.verify_signers().unwrap().len(), first_copy.compute_digest()), (3, draft.compute_digest()));
    finalize_window(&node);
    // An interrupted submission has delivered one batch.
    node.finalize_transactions(&list_transactions(&other_draft)[..1]);
    assert_eq!(submit_draft(&node, &rows, &first_copy).await, [44, 256, 0]);
    finalize_window(&node);
    assert_eq!(submit_draft(&node, &rows, &other_draft).await, [0, 300, 0]);
    submit_transactions(&node, &list_transactions(&other_draft)).await;
    assert!(node.finalize_mempool().payload.is_empty());
    assert_paid_once(&node, 300).await;
}

#[tokio::test]
async fn signer_repeats_the_search_by_reference() {
    let node = start_node_with_policy().await;
    let rows = "@,USD,1.00,INV-1,order-1\n@,USD,2.00,INV-3,order-2\n@,USD,1.00,INV-2,,2100-01-09\n";
    let (draft, client) = (create_signed_draft(&node, rows, false).await, create_client(&[&node]));
    let find_error = async |draft: &FileDraft, allows_repeated_references| {
        let options = RunOptions { allows_repeated_references, ..create_options() };
        draft.check_references(&client, &options).await.err().map(|error| error.to_string()).unwrap_or_default()
    };
    assert_eq!(find_error(&draft, false).await, "");
    for secondary_id in [None, Some(PaymentId([1; 16]))] {
        let edited_draft = edit_first_batch(&draft, |batch| batch.payments[0].secondary_id = secondary_id);
        assert!(find_error(&edited_draft, false).await.contains("row 1: it lacks the secondary id"));
    }
    assert_eq!(submit_draft(&node, rows, &draft).await, [2, 0, 0]);
    assert_eq!(find_error(&draft, false).await, "");
    for (index, expected) in [(0, "was paid to this recipient"), (2, "is queued for this recipient")] {
        let copy = edit_first_batch(&draft, |batch| batch.payments[index].id = PaymentId([1; 16]));
        assert!(find_error(&copy, false).await.contains(expected), "{expected}");
        assert_eq!(find_error(&copy, true).await, "");
    }
}

#[tokio::test]
async fn drafts_with_different_keys_pay_a_row_once_also_without_a_search() {
    for has_retention in [false, true] {
        let (node, rows) =
            (start_node_with_policy().await, ["@,USD,1.00,INV-1,order-1\n", "@,USD,1.00,INV-1,order-2\n"]);
        let draft = create_signed_draft(&node, rows[0], has_retention).await;
        let other_draft = create_signed_draft(&node, rows[1], has_retention).await;
        let mut other_run = prepare_submission(&node, rows[1], &other_draft).await.unwrap();
        assert_eq!(submit_draft(&node, rows[0], &draft).await, [1, 0, 0]);
        if has_retention {
            finalize_window(&node);
        }
        assert_eq!(settle_run(&node, &mut other_run).await, [0, 0, 1], "has_retention {has_retention}");
        assert_eq!(other_run.file().rows()[0].result.reason, Some(nilvara_api::Reason::Conflict));
        assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 100);
    }
}

#[tokio::test]
async fn expired_draft_pays_nothing_and_a_new_one_pays() {
    let (node, rows) = (start_node_with_policy().await, format_rows(0..2));
    let (short_draft, long_draft) =
        (create_signed_draft(&node, &rows, false).await, create_signed_draft(&node, &rows, true).await);
    finalize_window(&node);
    assert_eq!(submit_draft(&node, &rows, &short_draft).await, [0, 0, 2]);
    advance_time(&node, DAY);
    assert_eq!(submit_draft(&node, &rows, &long_draft).await, [0, 0, 2]);
    assert_eq!(submit_draft(&node, &rows, &create_signed_draft(&node, &rows, false).await).await, [2, 0, 0]);
    assert_paid_once(&node, 2).await;
}

#[tokio::test]
async fn draft_that_could_repeat_a_settled_row_fails_the_check() {
    let (node, rows) = (start_node_with_policy().await, format_rows(0..2));
    let (client, draft) = (create_client(&[&node]), create_draft(&node, &rows, false).await);
    assert_eq!(submit_draft(&node, &rows, &sign_draft(draft.clone(), &[0, 1]).await).await, [2, 0, 0]);
    draft.check_ids(&client, None).await.unwrap();
    let final_height = client.get_status().await.unwrap().final_height;
    for (height, expected) in [(final_height, "was already final"), (final_height + 1, "has reached only")] {
        let forged_draft = edit_first_batch(&draft, |batch| batch.checked_height = height);
        let error = forged_draft.check_ids(&client, None).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn draft_cannot_hide_an_action_or_change_after_a_signature() {
    let (node, rows) = (start_node_with_policy().await, format_rows(0..257));
    let draft = create_draft(&node, &rows, false).await;
    let last_id = draft.list_payments().last().unwrap().id;
    let policy = SigningPolicy::new(1, vec![derive_address(5)]).unwrap();
    let edited_drafts = [
        edit_first_batch(&draft, |batch| {
            batch.payments = vec![Payment::new(PaymentId([1; 16]), Some(1), Action::SetPolicy(policy))]
        }),
        edit_first_batch(&draft, |batch| batch.payments[0].id = last_id),
        edit_first_batch(&draft, |batch| batch.payments[0].deadline_ms = None),
        edit_first_batch(&draft, |batch| batch.payments[0].deadline_ms = Some(1)),
        edit_first_batch(&draft, |batch| batch.payments[0].secondary_id = Some(PaymentId([1; 16]))),
        edit_first_batch(&draft, |batch| batch.sender = derive_address(1)),
        edit_first_batch(&draft, |batch| batch.checked_height += 1),
        edit_first_batch(&sign_draft(draft.clone(), &[0]).await, |batch| batch.payments.truncate(1)),
    ];
    for (index, mut edited_draft) in edited_drafts.into_iter().enumerate() {
        assert_ne!(edited_draft.compute_digest(), draft.compute_digest());
        assert!(edited_draft.collect_signatures(&derive_account_key(1).into()).await.is_err(), "draft {index}");
    }
}

#[tokio::test]
async fn draft_is_sent_only_with_the_rows_that_it_pays() {
    let (node, rows) = (start_node_with_policy().await, "@,USD,1.00,INV-1\n@,USD,2.00,INV-2,order-2,2100-01-02\n");
    let draft = create_signed_draft(&node, rows, true).await;
    for (edited_rows, expected) in [
        (rows.replace("1.00", "1.50"), "row 2: the draft has other content"),
        (rows.replace("01-02", "01-03"), "row 3: the draft has other content or another date"),
        (rows.replace("INV-1", "INV-1,,2100-01-02"), "row 2: the draft has other content or another date"),
        (rows.replace("order-2", "order-3"), "which is no row of the file"),
        (format!("{rows}@,USD,1.00,INV-3\n"), "row 4: the draft lacks it"),
    ] {
        assert_refused(prepare_submission(&node, &edited_rows, &draft).await, expected);
    }
    let keyed_row = "@,USD,1.00,INV-1,order-1\n";
    assert_eq!(submit_draft(&node, keyed_row, &create_signed_draft(&node, keyed_row, false).await).await, [1, 0, 0]);
    assert_refused(prepare_submission(&node, rows, &draft).await, "row 2: another payment has paid it");
    let mut run = prepare_submission(&node, rows, &create_signed_draft(&node, rows, true).await).await.unwrap();
    settle_run(&node, &mut run).await;
    assert_eq!(list_statuses(&run), [RowStatus::AlreadyPaid, RowStatus::Queued]);
    advance_time(&node, DAY * 3 / 2);
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 300);
}

#[tokio::test]
async fn expired_draft_does_not_queue_a_scheduled_row() {
    let (node, rows) = (start_node_with_policy().await, "@,USD,2.00,INV-2,order-2,2100-01-09\n");
    let draft = create_signed_draft(&node, rows, false).await;
    advance_time(&node, DAY * 2);
    let mut run = prepare_submission(&node, rows, &draft).await.unwrap();
    assert_eq!(settle_run(&node, &mut run).await, [0, 0, 1]);
    assert!(prepare_submission(&node, rows, &draft).await.unwrap().check_expiry().is_err());
}

#[tokio::test]
async fn rows_of_one_reference_share_a_batch_and_all_conflict_with_another_run() {
    let format_deals =
        |count| String::from_iter((0..count).map(|index| format!("@,USD,{}.00,FX,deal-{index}\n", index + 1)));
    for has_other_payment in [false, true] {
        let (node, rows) = (start_node_with_policy().await, format_rows(1..256) + &format_deals(2));
        let draft = create_signed_draft(&node, &rows, true).await;
        draft.check_references(&create_client(&[&node]), &create_options()).await.unwrap();
        let mut run = prepare_submission(&node, &rows, &draft).await.unwrap();
        if has_other_payment {
            let other_row = "@,USD,2.00,FX,other\n";
            submit_draft(&node, other_row, &create_signed_draft(&node, other_row, false).await).await;
        }
        let expected = if has_other_payment { ([255, 0, 2], 200) } else { ([257, 0, 0], 300) };
        assert_eq!((settle_run(&node, &mut run).await, get_dollar_balance(&node, RECIPIENT).await), expected);
    }
    let node = start_node_with_policy().await;
    let mut run = prepare_with_payer(&node, &format_deals(257), Payer::Account(derive_address(0))).await.unwrap();
    let error = run.create_draft(None, DAY, |_| {}).await.unwrap_err();
    assert!(error.to_string().contains("row 258: 256 earlier unpaid rows"), "{error}");
}

#[tokio::test]
async fn draft_with_a_key_that_a_gateway_has_rejected_fails_the_check() {
    let (node, id) = (start_node_in_2100(), PaymentId::from_idempotency_key("a").unwrap());
    let mut batch = create_batch(&node, [(id, Action::Transfer(create_transfer(1, u64::MAX)))]).await;
    batch.mark_last_attempt();
    node.finalize_transactions(&[batch.sign(&node.genesis().compute_network_id(), &derive_account_key(0)).unwrap()]);
    let draft =
        edit_first_batch(&create_draft(&node, "@,USD,1,FX,b\n", false).await, |batch| batch.payments[0].id = id);
    assert!(draft.check_ids(&create_client(&[&node]), None).await.unwrap_err().to_string().contains("a gateway"));
}

#[tokio::test]
async fn rows_whose_ids_end_alike_share_a_batch() {
    let (node, rows) = (start_node_with_policy().await, "@,USD,1,FX,order-1038292\n@,USD,1,FX,order-1282297\n");
    assert_eq!(submit_draft(&node, rows, &create_signed_draft(&node, rows, false).await).await, [2, 0, 0]);
}

#[tokio::test]
async fn draft_of_the_previous_release_is_signed_and_paid() {
    let (node, rows) = (start_node_with_policy().await, format_rows(0..1));
    let draft = edit_first_batch(&create_draft(&node, &rows, false).await, |batch| {
        batch.payments[0].secondary_id = Some(compute_ordinal_id(&create_row_transfer(0)));
    });
    draft.check_references(&create_client(&[&node]), &create_options()).await.unwrap();
    let long_lived_draft = edit_first_batch(&draft, |batch| batch.is_long_lived = true);
    let error = long_lived_draft.check_references(&create_client(&[&node]), &create_options()).await.unwrap_err();
    assert!(error.to_string().contains("it lacks the secondary id"), "{error}");
    assert_eq!(submit_draft(&node, &rows, &sign_draft(draft, &[0, 1]).await).await, [1, 0, 0]);
}

#[tokio::test]
async fn retained_draft_yields_to_a_transfer_that_has_left_the_window() {
    let (node, rows) = (start_node_in_2100(), format_rows(0..1));
    let draft = sign_draft(create_draft(&node, &rows, true).await, &[0]).await;
    let wallet = nilvara_client::Wallet::new(create_client(&[&node]), derive_account_key(0));
    node.finalize_until(wallet.send_transfer_once(create_row_transfer(0), "a", WaitOptions::default())).await.unwrap();
    finalize_window(&node);
    assert_eq!(node.finalize_transactions(&list_transactions(&draft)).rejections.0.len(), 1);
    assert_paid_once(&node, 1).await;
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn row_that_is_paid_under_its_own_key_leaves_the_other_rows_of_its_reference() {
    let (node, rows) = (start_node_in_2100(), "@,USD,1,INV-0,a\n@,USD,2,INV-0,b\n");
    let draft = sign_draft(create_draft(&node, rows, false).await, &[0]).await;
    pay_rows(&node, "@,USD,1,INV-0,a\n").await;
    assert_eq!(submit_draft(&node, rows, &draft).await, [1, 1, 0], "known issue: a draft cannot take the lock again");
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn unrelated_row_of_the_previous_release_leaves_a_draft() {
    let (node, rows, transfer) = (start_node_in_2100(), format_rows(0..1), create_row_transfer(1));
    let draft = sign_draft(create_draft(&node, &rows, false).await, &[0]).await;
    let secondary_id = Some(compute_ordinal_id(&transfer));
    let payment = Payment { secondary_id, ..Payment::new(PaymentId([1; 16]), None, Action::Transfer(transfer)) };
    node.finalize_transactions(&[node.sign_batch(0, 1, vec![payment])]);
    assert_eq!(submit_draft(&node, &rows, &draft).await, [1, 0, 0], "known issue: all ids of the two kinds conflict");
}

#[tokio::test]
async fn signer_refuses_a_draft_whose_second_row_of_a_reference_lacks_the_lock() {
    let node = start_node_with_policy().await;
    let draft = edit_first_batch(&create_draft(&node, "@,USD,0.50,INV-1,order-1\n", false).await, |batch| {
        let mut payment = Payment { id: PaymentId([1; 16]), ..batch.payments[0].clone() };
        let Action::Transfer(transfer) = &mut payment.action else { panic!("the row is a transfer") };
        transfer.amount = 900;
        payment.secondary_id = Some(compute_ordinal_id(transfer));
        batch.payments.push(payment);
    });
    let error =
        node.finalize_until(draft.check_references(&create_client(&[&node]), &create_options())).await.unwrap_err();
    assert!(error.to_string().contains("row 2: it lacks the secondary id"), "{error}");
}
