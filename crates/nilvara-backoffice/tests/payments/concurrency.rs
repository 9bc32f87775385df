//! A run beside other runs and transfers, and after its own interruption.

use nilvara_backoffice::{RowErrors, UncertainRows};
use nilvara_types::{PAYMENT_WINDOW_HEIGHTS, PendingReason};
use rand::{RngExt, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::*;

/// Ends `run` once it has signed every unpaid row, and returns its transactions, which `node` has lost.
async fn kill_run(node: &TestNode, mut run: PaymentRun) -> Vec<Transaction> {
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    node.set_submit_hook(move |transaction| sender.send(transaction.clone()).is_ok().then_some(Ok(())));
    let mut unsigned_ids =
        std::collections::HashSet::<_>::from_iter(run.file().list_rows(RowStatus::Unpaid).map(|row| row.id));
    let (mut transactions, mut settlement) = (Vec::new(), std::pin::pin!(run.settle_rows(|_| {})));
    while !unsigned_ids.is_empty() {
        tokio::select! {
            result = &mut settlement => panic!("the run has ended without a block: {result:?}"),
            Some(transaction) = receiver.recv() => {
                for payment in &transaction.as_batch().unwrap().payments {
                    unsigned_ids.remove(&payment.id);
                }
                transactions.push(transaction);
            }
        }
    }
    transactions
}

/// Each run signs a different subset of the rows and is killed. Any of its transactions arrives at any later time.
#[tokio::test]
async fn delayed_transactions_of_killed_runs_pay_no_row_twice() {
    const ROW_COUNT: u64 = 600;
    for seed in 0..3 {
        let (node, mut random, mut signed) = (start_node(), ChaCha8Rng::seed_from_u64(seed), Vec::new());
        let mut indexes: Vec<_> = (0..ROW_COUNT).collect();
        let deliver_transactions = async |transactions: &[Transaction]| {
            submit_transactions(&node, transactions).await;
            node.finalize_mempool();
        };
        for _ in 0..8 {
            indexes.shuffle(&mut random);
            let rows = format_rows(indexes[..random.random_range(1..indexes.len())].to_vec());
            signed.extend(kill_run(&node, prepare_run(&node, &rows).await.unwrap()).await);
            signed.shuffle(&mut random);
            deliver_transactions(&signed[..signed.len() / 10]).await;
        }
        let mut run = prepare_run(&node, &format_rows(indexes)).await.unwrap();
        deliver_transactions(&signed[..signed.len() / 3]).await;
        let [paid_count, already_paid_count, _] = settle_run(&node, &mut run).await;
        assert!(paid_count > 0 && already_paid_count > 0 && paid_count + already_paid_count == ROW_COUNT as usize);
        deliver_transactions(&signed).await;
        assert_paid_once(&node, ROW_COUNT).await;
    }
}

#[tokio::test]
async fn rerun_after_a_timeout_pays_only_the_added_rows() {
    let node = start_node();
    let mut run = prepare_run_with(&[&node], &format_rows(0..5), create_options_with_timeout(500)).await.unwrap();
    assert!(run.settle_rows(|_| {}).await.is_err());
    assert_eq!(run.file().count_rows(RowStatus::Pending), 5);
    pay_rows(&node, &format_rows((0..5).rev())).await;
    assert_eq!(pay_rows(&node, &format_rows(0..7)).await, [2, 5, 0]);
    assert_paid_once(&node, 7).await;
}

#[tokio::test]
async fn lagging_and_pruned_nodes_hide_no_payment() {
    let (node, lagging_node, rows) = (start_node(), start_node(), format_rows(0..3));
    node.finalize_transactions(&kill_run(&node, prepare_run(&node, &rows).await.unwrap()).await);
    submit_transactions(&node, &kill_run(&lagging_node, prepare_run(&lagging_node, &rows).await.unwrap()).await).await;
    for _ in 2..EPOCH_LENGTH {
        node.finalize_mempool();
    }
    assert_paid_once(&node, 3).await;

    lagging_node.install_snapshot(&node);
    assert_refused(prepare_run(&lagging_node, &rows).await, "--from-height");
    let run = prepare_run_with(&[&lagging_node, &node], &rows, create_options()).await.unwrap();
    assert_eq!(run.file().count_rows(RowStatus::AlreadyPaid), 3);
    let options = RunOptions { from_height: Some(EPOCH_LENGTH + 1), ..create_options() };
    for expected in [[1, 0, 0], [0, 1, 0]] {
        let mut run = prepare_run_with(&[&lagging_node], &format_rows(3..4), options).await.unwrap();
        assert_eq!(settle_run(&lagging_node, &mut run).await, expected);
    }
}

#[tokio::test]
async fn pending_transfers_are_awaited() {
    let node = start_node();
    // Row 0 settles, and row 1 is rejected.
    let transfers = [create_row_transfer(0), Transfer { amount: u64::MAX, ..create_row_transfer(1) }];
    let transactions =
        Vec::from_iter((0..).zip(transfers).map(|(index, transfer)| node.sign_transfer(0, index, transfer)));
    submit_transactions(&node, &transactions).await;
    let run = prepare_run_with(&[&node], &format_rows(0..2), create_options_with_timeout(300)).await;
    assert!(run.is_err_and(|error| error.is::<UncertainRows>()));
    let finalize_transfers = async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        node.finalize_transactions(&transactions);
    };
    let rows = format_rows(0..2);
    let mut run = tokio::join!(prepare_run(&node, &rows), finalize_transfers).0.unwrap();
    assert_eq!(settle_run(&node, &mut run).await, [1, 1, 0]);
    assert!(run.file().rows().iter().all(|row| row.result.risk.is_some()));
    assert_paid_once(&node, 2).await;
}

#[tokio::test]
async fn pending_row_with_another_key_is_awaited_and_an_unrelated_one_is_not() {
    for [first_key, second_key] in [["a", ""], ["", "a"], ["a", "b"]] {
        let node = start_node();
        let run = prepare_run(&node, &format!("@,USD,1,INV-1,{first_key}\n")).await.unwrap();
        submit_transactions(&node, &kill_run(&node, run).await).await;
        let prepare_row = async |reference| {
            prepare_run_with(&[&node], &format!("@,USD,1,{reference},{second_key}\n"), create_options_with_timeout(0))
                .await
        };
        assert_refused(prepare_row("INV-1").await, "no outcome yet");
        assert!(prepare_row("INV-2").await.is_ok());
    }
}

#[tokio::test]
async fn transfer_that_is_still_propagating_is_recognized_by_default() {
    let (node, rows) = (start_node(), format_rows(0..1));
    let deliver_transfer = async {
        tokio::time::sleep(Duration::from_millis(node.genesis().parameters.delay_bound_ms / 2)).await;
        node.finalize_transactions(&[node.sign_transfer(0, 0, create_row_transfer(0))]);
    };
    let nodes = [&node];
    let preparation = node.finalize_until(prepare_run_with(&nodes, &rows, RunOptions::default()));
    let run = tokio::join!(deliver_transfer, preparation).1.unwrap();
    assert_eq!(run.file().count_rows(RowStatus::AlreadyPaid), 1);
}

#[tokio::test]
async fn state_of_a_partitioned_node_is_not_trusted() {
    let (node, rows) = (start_node(), format_rows(0..1));
    let options = RunOptions { skips_propagation: false, ..create_options_with_timeout(300) };
    assert!(prepare_run_with(&[&node], &rows, options).await.is_err_and(|error| error.is::<UncertainRows>()));
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    let run = prepare_run_with(&[&node], &rows, create_options_with_timeout(300)).await;
    assert!(run.is_err_and(|error| error.is::<UncertainRows>()));
}

#[tokio::test]
async fn blocks_from_before_a_partition_do_not_show_that_a_node_is_connected() {
    let (node, rows) = (start_node(), format_rows(0..1));
    let delay_bound_ms = node.genesis().parameters.delay_bound_ms;
    node.update_consensus(|status| status.tip_height = node.store().get_stored_height() + 2);
    let finalize_committed_blocks = async {
        tokio::time::sleep(Duration::from_millis(delay_bound_ms + 500)).await;
        (0..2).for_each(|_| drop(node.finalize_mempool()));
    };
    let options = RunOptions { skips_propagation: false, ..create_options_with_timeout(delay_bound_ms + 1_500) };
    let nodes = [&node];
    let run = tokio::join!(finalize_committed_blocks, prepare_run_with(&nodes, &rows, options)).1;
    assert!(run.is_err_and(|error| error.is::<UncertainRows>()));
}

#[tokio::test]
async fn concurrent_runs_with_one_identity_pay_it_once() {
    for ([first, second], is_same_payment) in [
        (["1,INV-1", "1,inv-1"], true),
        (["1,INV-1,a", "1,INV-1,a"], true),
        (["1,INV-1", "2,INV-1"], false),
        (["1,INV-1,a", "1,INV-2,a"], false),
    ] {
        let node = start_node();
        let mut run = prepare_run(&node, &format!("@,USD,{second}\n")).await.unwrap();
        assert_eq!(pay_rows(&node, &format!("@,USD,{first}\n")).await, [1, 0, 0]);
        let result = node.finalize_until(run.settle_rows(|_| {})).await;
        assert_eq!(result.err().map(|error| error.is::<RowErrors>()), (!is_same_payment).then_some(true), "{second}");
        assert_eq!(run.file().count_rows(RowStatus::AlreadyPaid), usize::from(is_same_payment));
        assert_paid_once(&node, 1).await;
    }
}

#[tokio::test]
async fn concurrent_runs_with_different_keys_pay_a_row_once() {
    for [first_key, second_key] in [["a", "b"], ["a", ""], ["", "b"]] {
        let node = start_node();
        let mut run = prepare_run(&node, &format!("@,USD,1,INV-1,{second_key}\n")).await.unwrap();
        assert_eq!(pay_rows(&node, &format!("@,USD,1,inv-1,{first_key}\n")).await, [1, 0, 0]);
        let result = node.finalize_until(run.settle_rows(|_| {})).await;
        assert_eq!(result.err().map(|error| error.is::<RowErrors>()), (!second_key.is_empty()).then_some(true));
        assert_eq!(run.file().count_rows(RowStatus::AlreadyPaid), usize::from(second_key.is_empty()));
        assert_paid_once(&node, 1).await;
    }
}

#[tokio::test]
async fn row_that_settles_between_the_two_look_ups_takes_no_further_secondary_id() {
    let (node, format_keys) = (start_node(), |key| format!("@,USD,1,rent,a\n@,USD,1,rent,{key}\n"));
    let transactions = kill_run(&node, prepare_run(&node, "@,USD,1,rent,a\n").await.unwrap()).await;
    node.set_submit_hook(|_| None);
    let settle_first_row = async {
        tokio::time::sleep(Duration::from_millis(node.genesis().parameters.delay_bound_ms / 2)).await;
        node.finalize_transactions(&transactions);
    };
    let (nodes, rows) = ([&node], format_keys("b"));
    let preparation = node.finalize_until(prepare_run_with(&nodes, &rows, RunOptions::default()));
    let mut run = tokio::join!(settle_first_row, preparation).1.unwrap();
    assert_eq!(pay_rows(&node, &format_keys("c")).await, [1, 1, 0]);
    assert!(node.finalize_until(run.settle_rows(|_| {})).await.is_err_and(|error| error.is::<RowErrors>()));
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 200);
}

/// Each payment of the killed runs arrives alone, at any later time.
#[tokio::test]
async fn runs_with_changing_keys_pay_no_more_equal_rows_than_one_file_has_without_locks() {
    for seed in 0..12 {
        let (node, mut random, mut signed) = (start_node_at_version(4), ChaCha8Rng::seed_from_u64(seed), Vec::new());
        let mut keys = ["a", "b", "c", "d"];
        for _ in 0..12 {
            keys.shuffle(&mut random);
            let rows = String::from_iter(keys[..3].iter().map(|key| format!("@,USD,1,rent,{key}\n")));
            if let Ok(run) = prepare_run(&node, &rows).await {
                for batch in kill_run(&node, run).await.iter().filter_map(Transaction::as_batch) {
                    let payments = batch.payments.iter().cloned();
                    signed.extend(payments.map(|payment| node.sign_batch(0, batch.checked_height, vec![payment])));
                }
            }
            signed.shuffle(&mut random);
            node.finalize_transactions(&signed[..1]);
        }
        node.finalize_transactions(&signed);
        assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 300, "seed {seed}");
    }
}

/// A run is killed after its first batch, or after that has settled and it has signed the next.
#[tokio::test]
async fn runs_with_changing_keys_pay_no_more_equal_rows_than_one_file_has_with_locks() {
    for seed in 0..12 {
        let (node, mut random, mut signed) = (start_node(), ChaCha8Rng::seed_from_u64(seed), Vec::new());
        let mut keys = ["a", "b", "c", "d"];
        for _ in 0..12 {
            keys.shuffle(&mut random);
            let rows = String::from_iter(keys[..3].iter().map(|key| format!("@,USD,1,rent,{key}\n")));
            let settles_first_batch = random.random_bool(0.5);
            if let Ok(mut run) = prepare_run(&node, &rows).await {
                let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
                node.set_submit_hook(move |transaction| sender.send(transaction.clone()).is_ok().then_some(Ok(())));
                let record_batches = async {
                    let mut transaction = receiver.recv().await.unwrap();
                    if settles_first_batch {
                        let first = transaction.clone();
                        node.finalize_transactions(std::slice::from_ref(&first));
                        while transaction == first {
                            transaction = node.finalize_until(receiver.recv()).await.unwrap();
                        }
                    }
                    let batch = transaction.as_batch().unwrap();
                    let payments = batch.payments.iter().cloned();
                    signed.extend(payments.map(|payment| node.sign_batch(0, batch.checked_height, vec![payment])));
                };
                tokio::select! {
                    _ = run.settle_rows(|_| {}) => {}
                    () = record_batches => {}
                }
            }
            signed.shuffle(&mut random);
            node.finalize_transactions(&signed[..1]);
        }
        node.finalize_transactions(&signed);
        assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 300, "seed {seed}");
    }
}

#[tokio::test]
async fn run_that_was_suspended_beyond_the_window_checks_its_references_again() {
    let node = start_node();
    let mut run = prepare_run(&node, &format_rows(0..2)).await.unwrap();
    node.finalize_transactions(&[node.sign_transfer(0, 0, create_row_transfer(0))]);
    for _ in 0..PAYMENT_WINDOW_HEIGHTS {
        node.finalize_mempool();
    }
    assert_eq!(settle_run(&node, &mut run).await, [1, 1, 0]);
    assert_paid_once(&node, 2).await;
}

#[tokio::test]
async fn cancelled_row_stays_unpaid_in_a_running_run_and_in_every_copy_of_its_file() {
    let node = start_node();
    let mut run = prepare_run(&node, &format_rows(0..2)).await.unwrap();
    node.finalize_transactions(&[sign_action(&node, run.file().rows()[1].id, Action::Cancel).await]);
    assert_eq!(settle_run(&node, &mut run).await, [1, 0, 0]);
    assert_eq!(run.file().rows()[1].result.status, RowStatus::Cancelled);
    let from_height = Some(node.finalize_mempool().block.height());
    let options = RunOptions { ignores_cancellations: true, from_height, ..create_options() };
    let mut copy = prepare_run_with(&[&node], &format_rows(0..3).replace("INV-1", "inv-1"), options).await.unwrap();
    node.finalize_until(copy.settle_rows(|_| {})).await.unwrap();
    let statuses = Vec::from_iter(copy.file().rows().iter().map(|row| row.result.status));
    assert_eq!(statuses, [RowStatus::AlreadyPaid, RowStatus::Cancelled, RowStatus::Paid]);
    assert_eq!(get_dollar_balance(&node, RECIPIENT + 1).await, 0);
}

#[tokio::test]
async fn row_is_not_rejected_while_a_copy_of_its_file_pays_it() {
    for (is_copy_final, has_further_blocks, expected) in [
        (true, true, RowStatus::AlreadyPaid),
        (false, true, RowStatus::AlreadyPaid),
        (false, false, RowStatus::Pending),
    ] {
        let node = start_node();
        let options = create_options_with_timeout(if has_further_blocks { 300_000 } else { 5_000 });
        let mut run = prepare_run_with(&[&node], &format_rows(0..1), options).await.unwrap();
        let (client, id) = (create_client(&[&node]), run.file().rows()[0].id);
        node.finalize_transactions(&[node.sign_transfer(0, 0, create_transfer(1, OPENING_BALANCE))]);
        let mut settlement = Box::pin(run.settle_rows(|_| {}));
        let find_attempt =
            async || client.look_up_payments(&derive_address(0), &[id], None).await.unwrap().results[0].transaction_id;
        tokio::select! {
            result = &mut settlement => panic!("the run has ended before its transaction's block: {result:?}"),
            () = async { while find_attempt().await.is_none() {} } => {}
        }
        // The run is suspended while its transaction is rejected, the funds return, and the copy starts.
        while node.finalize_mempool().payload.is_empty() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        node.finalize_transactions(&[node.sign_transfer(1, 0, create_transfer(0, 100))]);
        submit_transactions(&node, &[sign_action(&node, id, Action::Transfer(create_row_transfer(0))).await]).await;
        if is_copy_final {
            node.finalize_mempool();
        }
        let result = if has_further_blocks { node.finalize_until(settlement).await } else { settlement.await };
        assert_eq!((run.file().rows()[0].result.status, result.is_ok()), (expected, has_further_blocks));
    }
}

/// Up to `9d47542`, 2,048 locks made a file of this size reject most open transfers of its account.
#[tokio::test]
async fn rows_reject_no_unrelated_open_transfer() {
    let node = start_node();
    let create_payment =
        |index: u8| Payment::new(PaymentId([index; 16]), None, Action::Transfer(create_row_transfer(index.into())));
    let batch = node.sign_batch(0, 1, (1..=200).map(create_payment).collect());
    let rows: String = (0..2_048).map(|index| format!("@,USD,1.00,ROW-{index}\n")).collect();
    assert_eq!(pay_rows(&node, &rows).await, [2_048, 0, 0]);
    let block = node.finalize_transactions(&[batch, node.sign_transfer(0, 0, create_row_transfer(0))]);
    assert_eq!((block.payload.len(), block.rejections.0.len()), (2, 0));
}

#[tokio::test]
async fn concurrent_runs_with_another_amount_or_spelling_pay_an_invoice_once() {
    for (first_rows, second_row) in [
        ("@,USD,2,INV-1,a\n", "@,USD,1,INV-1,c\n"),
        ("@,USD,2,INV-1\n", "@,USD,1,INV-1,c\n"),
        ("@,USD,1,Geb?hr 7,a\n", "@,USD,1,Gebühr 7,c\n"),
        ("@,USD,2,Gebühr 7,a\n", "@,USD,1,Gebühr 7,c\n"),
        ("@,USD,3,INV-1,a\n@,USD,1,INV-1,b\n", "@,USD,1,INV-1,c\n"),
        ("@,USD,3,INV-1,a\n@,USD,2,INV-1,b\n", "@,USD,1,INV-1,c\n"),
    ] {
        let node = start_node();
        let mut run = prepare_run(&node, first_rows).await.unwrap();
        assert_eq!(pay_rows(&node, second_row).await, [1, 0, 0]);
        let result = node.finalize_until(run.settle_rows(|_| {})).await;
        assert!(result.is_err_and(|error| error.is::<RowErrors>()), "{first_rows}");
        assert_paid_once(&node, 1).await;
    }
}

#[tokio::test]
async fn rows_that_share_a_lock_id_are_all_paid() {
    let (node, rows) =
        (start_node(), "@,USD,1,Mägi,a\n@,USD,2,Mägi,b\n@,USD,1,Mägi,c\n@,USD,1,Mõgi,d\n@,USD,2,Mõgi,e\n");
    assert_eq!(pay_rows(&node, rows).await, [5, 0, 0]);
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 700);
}

#[tokio::test]
async fn partly_paid_file_with_one_reference_is_completed() {
    let node = start_node();
    let format_deals = |count| String::from_iter((1..=count).map(|index| format!("@,USD,{index},FX,deal-{index}\n")));
    assert_eq!(pay_rows(&node, &format_deals(300)).await, [300, 0, 0]);
    assert_eq!(pay_rows(&node, &format_deals(600)).await, [300, 300, 0]);
    let format_query = |reference: &str| nilvara_api::ReferenceQuery {
        recipient: derive_address(RECIPIENT),
        asset: "USD".into(),
        reference: reference.into(),
        amount: None,
    };
    let queries = Vec::from_iter((0..120).map(|index| format_query(if index == 0 { "other" } else { "FX" })));
    let list = create_client(&[&node]).look_up_references(&derive_address(0), &queries, None).await.unwrap();
    assert_eq!(Vec::from_iter(list.results.iter().map(Vec::len)), [&[0][..], &[600; 119]].concat());
}

#[tokio::test]
async fn ascii_copy_of_a_pending_row_is_refused() {
    let node = start_node();
    let transactions = kill_run(&node, prepare_run(&node, "@,USD,1,Счёт 7,a\n").await.unwrap()).await;
    node.set_submit_hook(|_| None);
    submit_transactions(&node, &transactions).await;
    assert_refused(prepare_run(&node, "@,USD,1,???? 7,b\n").await, "may have lost non-ASCII");
}

#[tokio::test]
async fn dry_run_waits_for_a_new_block_only_if_a_row_is_unpaid() {
    let (node, options) = (start_node(), RunOptions { reports_unpaid_rows: true, ..create_options() });
    pay_rows(&node, &format_rows(0..1)).await;
    let (nodes, rows) = ([&node], format_rows(0..2));
    node.update_consensus(|status| status.withheld_reason = Some(PendingReason::InsufficientSigners));
    assert!(prepare_run_with(&nodes, &format_rows(0..1), options).await.is_ok());
    let mut preparation = std::pin::pin!(prepare_run_with(&nodes, &rows, options));
    for _ in 0..2 {
        assert!(tokio::time::timeout(Duration::from_millis(500), &mut preparation).await.is_err());
        node.update_consensus(|status| status.withheld_reason = None);
    }
    assert_eq!(node.finalize_until(preparation).await.unwrap().file().count_rows(RowStatus::Unpaid), 1);
}

#[tokio::test]
async fn run_and_a_row_of_the_previous_release_with_another_key_pay_an_invoice_once() {
    for (block_version, is_release_first) in [(4, true), (4, false), (5, true), (5, false)] {
        let (node, transfer) = (start_node_at_version(block_version), create_row_transfer(0));
        let secondary_id = Some(compute_ordinal_id(&transfer));
        let payment = Payment { secondary_id, ..Payment::new(PaymentId([1; 16]), None, Action::Transfer(transfer)) };
        let transactions = [node.sign_batch(0, 1, vec![payment])];
        let mut run = prepare_run(&node, "@,USD,1,INV-0,a\n").await.unwrap();
        if is_release_first {
            node.finalize_transactions(&transactions);
        }
        assert_eq!(node.finalize_until(run.settle_rows(|_| {})).await.is_err(), is_release_first);
        node.finalize_transactions(&transactions);
        assert_paid_once(&node, 1).await;
    }
}

/// Each run sends its next rows, and any pending payment settles alone, in a random order.
#[tokio::test]
async fn concurrent_files_that_share_keys_settle_only_rows_of_one_file() {
    const FILES: [[(&str, u64); 3]; 3] =
        [[("a", 1), ("b", 2), ("c", 4)], [("a", 1), ("b", 2), ("d", 8)], [("b", 2), ("a", 1), ("e", 16)]];
    for seed in 0..6 {
        let (node, mut random, mut runs) = (start_node(), ChaCha8Rng::seed_from_u64(seed), Vec::new());
        for file in FILES {
            let rows = String::from_iter(file.map(|(key, amount)| format!("@,USD,{amount},rent,{key}\n")));
            runs.push(prepare_run(&node, &rows).await.unwrap());
        }
        let (sender, receiver) = std::sync::mpsc::channel();
        node.set_submit_hook(move |transaction| sender.send(transaction.clone()).is_ok().then_some(Ok(())));
        let mut signed = Vec::new();
        let deliver_transactions = async {
            loop {
                tokio::time::sleep(Duration::from_millis(150)).await;
                signed.extend(receiver.try_iter());
                signed.shuffle(&mut random);
                node.finalize_transactions(&signed);
            }
        };
        let results = tokio::select! {
            results = futures::future::join_all(runs.iter_mut().map(|run| run.settle_rows(|_| {}))) => results,
            () = deliver_transactions => unreachable!(),
        };
        assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1, "seed {seed}: {results:?}");
        assert!([700, 1_100, 1_900].contains(&get_dollar_balance(&node, RECIPIENT).await), "seed {seed}");
    }
}

#[tokio::test]
async fn files_that_share_a_paid_row_do_not_both_pay_another_amount() {
    let (node, format_file) = (start_node(), |row| format!("@,USD,1,rent,a\n@,USD,{row}\n"));
    pay_rows(&node, "@,USD,1,rent,a\n").await;
    let mut run = prepare_run(&node, &format_file("2,rent,b")).await.unwrap();
    assert_eq!(pay_rows(&node, &format_file("3,rent,c")).await, [1, 1, 0]);
    assert!(node.finalize_until(run.settle_rows(|_| {})).await.is_err_and(|error| error.is::<RowErrors>()));
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 400);
}

#[tokio::test]
async fn row_yields_to_a_transfer_that_settles_after_its_search() {
    for (key, expected_error) in [("", false), ("a", true)] {
        let node = start_node();
        let mut run = prepare_run(&node, &format!("@,USD,1,INV-0,{key}\n")).await.unwrap();
        let wallet = nilvara_client::Wallet::new(create_client(&[&node]), derive_account_key(0));
        node.finalize_until(wallet.send_transfer_once(create_row_transfer(0), "b", WaitOptions::default()))
            .await
            .unwrap();
        assert_eq!(node.finalize_until(run.settle_rows(|_| {})).await.is_err(), expected_error);
        assert_paid_once(&node, 1).await;
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn concurrent_runs_with_another_amount_pay_an_invoice_once_before_block_version_5() {
    let node = start_node_at_version(4);
    let mut run = prepare_run(&node, "@,USD,2,INV-1,a\n").await.unwrap();
    pay_rows(&node, "@,USD,1,INV-1,c\n").await;
    assert!(
        node.finalize_until(run.settle_rows(|_| {})).await.is_err(),
        "known issue: the secondary id has the amount"
    );
}

#[tokio::test]
async fn run_does_not_take_the_lock_from_the_pending_followers_of_its_copy() {
    let (node, rows) = (start_node(), "@,USD,1,FX,a\n@,USD,2,FX,b\n@,USD,3,FX,c\n");
    let mut run = prepare_run(&node, rows).await.unwrap();
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    node.set_submit_hook(move |transaction| sender.send(transaction.clone()).ok().and(None));
    tokio::select! {
        result = run.settle_rows(|_| {}) => panic!("the run has ended without its followers' block: {result:?}"),
        () = async {
            let leader = receiver.recv().await.unwrap();
            node.finalize_transactions(std::slice::from_ref(&leader));
            while receiver.recv().await.unwrap() == leader {}
        } => {}
    }
    let (client, id) = (create_client(&[&node]), PaymentId::from_idempotency_key("b").unwrap());
    while client.look_up_payments(&derive_address(0), &[id], None).await.unwrap().results[0].transaction_id.is_none() {}
    let mut copy = prepare_run_with(&[&node], rows, create_options_with_timeout(500)).await.unwrap();
    assert!(copy.settle_rows(|_| {}).await.is_err_and(|error| error.is::<UncertainRows>()));
    assert_eq!(node.finalize_mempool().payload.len(), 1);
    assert_eq!(pay_rows(&node, rows).await, [0, 3, 0]);
}

#[tokio::test]
async fn keyless_row_excludes_a_transfer_also_as_a_follower() {
    let node = start_node();
    assert_eq!(pay_rows(&node, "@,USD,1,INV-0 €,a\n@,USD,1,INV-0\n").await, [2, 0, 0]);
    let (id, transfer) = (PaymentId([1; 16]), create_row_transfer(0));
    let name = nilvara_client::compute_lock_name(&transfer, nilvara_backoffice::compute_row_id(&transfer));
    let lock = nilvara_types::PaymentLock { name, mode: nilvara_types::LockMode::Shared };
    let payment =
        Payment { secondary_id: Some(lock.to_secondary_id(id)), ..Payment::new(id, None, Action::Transfer(transfer)) };
    let ids = [PaymentId::from_idempotency_key("a").unwrap()];
    let leader =
        create_client(&[&node]).look_up_payments(&derive_address(0), &ids, None).await.unwrap().results.remove(0);
    node.finalize_transactions(&[node.sign_batch(0, leader.position.unwrap().height, vec![payment])]);
    assert_eq!(get_dollar_balance(&node, RECIPIENT).await, 200);
}
