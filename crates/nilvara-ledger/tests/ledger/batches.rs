//! The execution of batches.

use nilvara_ledger::*;
use nilvara_types::{Outcome::*, RejectionReason::*, *};

use crate::fixture::*;

const W: u64 = PAYMENT_WINDOW_HEIGHTS;

/// Finalizes a block with only `transaction`, and returns its outcomes.
fn settle_batch(chain: &mut Chain, transaction: &Transaction) -> Vec<Option<Outcome>> {
    let executed = chain.append_final(&[], Selection::Given(std::slice::from_ref(transaction)));
    assert_eq!(executed.transactions.len(), 1, "the batch is invalid");
    executed.rejections.list_outcomes(0, transaction.as_batch().unwrap()).map(|entry| entry.1).collect()
}

/// Returns why a child of the final block cannot contain `transaction`.
fn find_inclusion_error(chain: &mut Chain, transaction: &Transaction) -> InclusionError {
    match chain.check_settlement(chain.version, std::slice::from_ref(transaction)) {
        Err(PayloadError::Transaction { cause, .. }) => cause,
        result => panic!("expected an invalid transaction, found {result:?}"),
    }
}

fn create_outdated_error(checked_height: u64, min_checked_height: u64) -> InclusionError {
    WindowError::Outdated { checked_height, min_checked_height }.into()
}

fn add_deadline(payment: Payment, deadline_ms: u64) -> Payment {
    Payment { deadline_ms: Some(deadline_ms), ..payment }
}

#[test]
fn each_payment_has_its_own_outcome_and_extends_the_hash_chain() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let payments = [
        add_deadline(create_transfer_payment(1, 1, USD, 60), 1_000),
        create_transfer_payment(2, 1, USD, 60),
        add_deadline(create_transfer_payment(3, 1, USD, 1), 999),
        add_deadline(create_payment(4, Action::Cancel), 999),
        create_payment(5, Action::Close),
    ];
    let expected = [Settled, Rejected(InsufficientFunds), Rejected(Expired), Cancelled, Rejected(Expired)];
    let batch = create_batch(0, 0, &payments);
    assert_eq!(settle_batch(&mut chain, &batch), expected.map(Some));
    assert_eq!(chain.get_account(0).balances, [(NATIVE_ASSET, 1_000_000 - 5 * FEE), (USD, 40)]);
    let mut outcome_chain = OutcomeChain::default();
    let rejections = [(1, InsufficientFunds), (2, Expired), (4, Expired)].map(|(payment_index, reason)| Rejection {
        transaction_index: 0,
        payment_index,
        reason,
    });
    outcome_chain.append_batch(1, 0, &batch, &rejections);
    assert_eq!(outcome_chain.count, 5);
    let expected = OutcomeState { final_height: 1, chain: outcome_chain, last_legacy_height: Some(0) };
    assert_eq!(chain.ledger.reader().get_outcome_state(&derive_key(0)), expected);
}

#[test]
fn a_settled_secondary_id_rejects_the_payments_that_were_checked_before_it() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let secondary_id = Some(create_payment(100, Action::Cancel).id);
    for (id, checked_height, amount, expected) in [
        (1, 0, 1_000, Rejected(InsufficientFunds)),
        (2, 0, 1, Settled),
        (3, 1, 1, Rejected(Conflict)),
        (4, 2, 1, Settled),
    ] {
        let payment = Payment { secondary_id, ..create_transfer_payment(id, 1, USD, amount) };
        assert_eq!(settle_batch(&mut chain, &create_batch(0, checked_height, &[payment])), [Some(expected)], "id {id}");
    }
}

#[test]
fn an_id_is_skipped_until_the_window_outdates_the_batch_also_after_a_snapshot() {
    let setup = Setup::with_two_accounts();
    let mut chain = setup.create_chain();
    let pay = |id| create_transfer_payment(id, 1, USD, 1);
    chain.advance_to(1);
    settle_batch(&mut chain, &create_batch(0, 1, &[pay(1)]));
    let atomic = approve_batch(Batch { is_atomic: true, ..draft_batch(0, 1, &[pay(1), pay(2)]) }, &[0], &[]);
    chain.advance_to(W);
    chain.restart_from_snapshot(&setup);
    for invalid in [create_batch(0, 1, &[pay(1)]), atomic] {
        assert_eq!(find_inclusion_error(&mut chain, &invalid), WindowError::Decided { checked_height: 1 }.into());
    }
    assert_eq!(find_inclusion_error(&mut chain, &create_batch(0, 0, &[pay(2)])), create_outdated_error(0, 1));
    let ahead = create_batch(0, W + 1, &[pay(2)]);
    assert_eq!(find_inclusion_error(&mut chain, &ahead), InclusionError::CheckedHeightAhead(W + 1));
    assert_eq!(settle_batch(&mut chain, &create_batch(0, 1, &[pay(1), pay(2)])), [None, Some(Settled)]);
    assert_eq!(find_inclusion_error(&mut chain, &create_batch(0, 1, &[pay(1)])), create_outdated_error(1, 2));
    // Ids are scoped to the sender.
    assert_eq!(settle_batch(&mut chain, &create_batch(1, 3, &[pay(2)])), [Some(Settled)]);
}

#[test]
fn one_failure_rejects_every_payment_of_an_atomic_batch() {
    let mut chain = Setup::with_two_accounts().create_chain();
    for (second, reason) in [
        (create_transfer_payment(2, 1, USD, 60), InsufficientFunds),
        (add_deadline(create_transfer_payment(2, 1, USD, 60), 0), Expired),
    ] {
        let batch = draft_batch(0, chain.ledger.final_height(), &[create_transfer_payment(1, 9, USD, 60), second]);
        let outcomes = settle_batch(&mut chain, &approve_batch(Batch { is_atomic: true, ..batch }, &[0], &[]));
        assert_eq!(outcomes, [Some(Rejected(reason)); 2]);
    }
    assert_eq!(chain.get_account(0).balances, [(NATIVE_ASSET, 1_000_000 - 4 * FEE), (USD, 100)]);
    assert_eq!(chain.get_account(0).reserve, 0);
}

#[test]
fn a_fee_payer_pays_the_fee_and_the_reserves_under_its_own_policy() {
    let mut chain = Setup::with_two_accounts().create_chain();
    settle_batch(&mut chain, &create_batch(1, 0, &[create_payment(1, Action::SetPolicy(create_policy(1, &[0])))]));
    let before = chain.get_account(1);
    let batch = draft_batch(7, 1, &[create_payment(1, Action::Cancel), create_payment(2, Action::Cancel)]);
    let batch = Batch { fee_payer: Some(derive_key(1)), ..batch };
    for (signer, fee_payer_signer) in [(7, 1), (0, 0)] {
        let transaction = approve_batch(batch.clone(), &[signer], &[fee_payer_signer]);
        assert_eq!(find_inclusion_error(&mut chain, &transaction), InclusionError::Unauthorized);
        assert_eq!(chain.admit_one(&transaction), Err(AdmissionError::Unauthorized));
    }
    let transaction = approve_batch(batch, &[7], &[0]);
    assert_eq!(chain.admit_one(&transaction), Ok(Admission::Admitted));
    assert_eq!(settle_batch(&mut chain, &transaction), [Some(Cancelled); 2]);
    let after = chain.get_account(1);
    assert_eq!((before.balances[0].1 - after.balances[0].1, after.reserve - before.reserve), (3 * FEE, 400 * FEE));
    assert_eq!(chain.ledger.reader().get_outcome_state(&derive_key(7)).chain.count, 2);
}

#[test]
fn an_exchange_costs_one_base_fee_and_neither_leg_funds_the_other() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let create_offer = |id, taker_asset: AssetId, extra_fee| {
        let (maker_asset, taker_asset, reference) = (USD.into(), taker_asset.into(), String::new());
        let trade =
            Trade { maker_asset, maker_amount: 30, taker: derive_key(1), taker_asset, taker_amount: 20, reference };
        let batch = draft_batch(0, 0, &[create_payment(id, Action::Exchange(trade.into()))]);
        approve_batch(Batch { fee_payer: Some(derive_key(1)), fee: extra_fee, ..batch }, &[0], &[1])
    };
    assert_eq!(settle_batch(&mut chain, &create_offer(1, USD, 0)), [Some(Rejected(TakerInsufficientFunds))]);
    assert_eq!(settle_batch(&mut chain, &create_offer(2, EUR, 500_000)), [Some(Settled)]);
    assert_eq!(chain.get_account(0).balances, [(NATIVE_ASSET, 1_000_000), (USD, 70), (EUR, 20)]);
    assert_eq!(chain.get_account(1).balances, [(NATIVE_ASSET, 1_000_000 - 2 * FEE), (USD, 30), (EUR, 80)]);
}

#[test]
fn a_retention_keeps_only_a_long_lived_batch_valid_until_it_expires() {
    let setup = Setup::with_two_accounts();
    let mut chain = setup.create_chain();
    let pay = |id| add_deadline(create_transfer_payment(id, 1, USD, 1), u64::MAX);
    let create_draft = |id| approve_batch(Batch { is_long_lived: true, ..draft_batch(0, 0, &[pay(id)]) }, &[0], &[]);
    let create_retention = |id, duration_seconds| {
        let retention = Retention { account: derive_key(0), id: pay(id).id, duration_seconds };
        create_payment(100 + id, Action::Retain(retention))
    };
    // Id 1 is cancelled before its record exists, and id 2 after that. A shorter repetition changes nothing.
    let cancel = |id| create_batch(0, 0, &[create_payment(id, Action::Cancel)]);
    chain.settle_all(&[cancel(1), create_batch(1, 0, &[1, 2, 3, 4].map(|id| create_retention(id, 300))), cancel(2)]);
    settle_batch(&mut chain, &create_batch(1, 1, &[create_retention(3, 1)]));
    chain.advance_to(W + 8);
    chain.restart_from_snapshot(&setup);
    let decided = WindowError::Decided { checked_height: 0 }.into();
    assert_eq!([1, 2].map(|id| find_inclusion_error(&mut chain, &create_draft(id))), [decided; 2]);
    for transaction in [create_batch(0, 0, &[pay(3)]), create_draft(5)] {
        assert_eq!(find_inclusion_error(&mut chain, &transaction), create_outdated_error(0, 9));
        assert!(matches!(chain.admit_one(&transaction), Err(AdmissionError::OutdatedBatch { .. })));
    }
    chain.advance_to(300);
    assert_eq!(chain.admit_one(&create_draft(3)), Ok(Admission::Admitted));
    assert_eq!(settle_batch(&mut chain, &create_draft(3)), [Some(Settled)]);
    // The record expires, and a new one covers only the window.
    settle_batch(&mut chain, &create_batch(1, 301, &[create_retention(4, 300)]));
    assert_eq!(find_inclusion_error(&mut chain, &create_draft(4)), create_outdated_error(0, 303 - W));
}

#[test]
fn a_long_lived_batch_needs_a_retention_of_its_secondary_id_and_then_conflicts_beyond_the_window() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let convert_id = |id| create_payment(id, Action::Cancel).id;
    let create_draft = |id, secondary_id| {
        let payment = add_deadline(create_transfer_payment(id, 1, USD, 1), u64::MAX);
        let payment = Payment { secondary_id: Some(convert_id(secondary_id)), ..payment };
        approve_batch(Batch { is_long_lived: true, ..draft_batch(0, 0, &[payment]) }, &[0], &[])
    };
    let retentions = [1, 2, 3, 10, 11].map(|id| {
        let retention = Retention { account: derive_key(0), id: convert_id(id), duration_seconds: 1_000 };
        create_payment(100 + id, Action::Retain(retention))
    });
    chain.settle_all(&[create_batch(1, 0, &retentions), create_draft(1, 10)]);
    chain.advance_to(W + 8);
    assert_eq!(find_inclusion_error(&mut chain, &create_draft(3, 12)), create_outdated_error(0, 9));
    assert_eq!(settle_batch(&mut chain, &create_draft(2, 10)), [Some(Rejected(Conflict))]);
    assert_eq!(settle_batch(&mut chain, &create_draft(3, 11)), [Some(Settled)]);
}

#[test]
fn a_batch_needs_version_4_and_a_checked_height_that_covers_the_earlier_versions() {
    let setup = Setup::with_two_accounts();
    let mut chain = Chain { version: 3, ..setup.create_chain() };
    let payment = add_deadline(create_transfer_payment(1, 1, USD, 1), u64::MAX);
    let batch = Batch { is_long_lived: true, ..draft_batch(0, 1, std::slice::from_ref(&payment)) };
    let early = approve_batch(batch, &[0], &[]);
    chain.advance_to(2);
    assert_eq!(find_inclusion_error(&mut chain, &early), InclusionError::TransactionVersion);
    assert_eq!(chain.admit_one(&early), Ok(Admission::Admitted));
    assert_eq!(chain.ledger.reader().get_last_legacy_height(), None);
    chain.version = 4;
    let retention = Retention { account: derive_key(0), id: payment.id, duration_seconds: 999 };
    settle_batch(&mut chain, &create_batch(1, 2, &[create_payment(9, Action::Retain(retention))]));
    assert_eq!(chain.ledger.reader().find_pending(early.id()), None);
    chain.restart_from_snapshot(&setup);
    assert_eq!(chain.ledger.reader().get_last_legacy_height(), Some(2));
    assert_eq!(find_inclusion_error(&mut chain, &early), create_outdated_error(1, 2));
    assert_eq!(chain.check_settlement(3, &[]), Err(PayloadError::Version { version: 3, parent_version: 4 }));
}

#[test]
fn an_early_payload_is_reused_only_at_a_time_with_the_same_results() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let payments = [(1, 500), (2, 2_000)].map(|(id, time)| add_deadline(create_transfer_payment(id, 1, USD, 1), time));
    let (context, transactions) = (create_context(&chain.final_block), [create_batch(0, 0, &payments)]);
    for (timestamp_ms, expected) in [(500, false), (501, true), (2_000, true), (2_001, false)] {
        let built = chain.ledger.build_payload(context, &[], Selection::Given(&transactions)).unwrap();
        assert_eq!(chain.ledger.add_rewards(built, BlockContext { timestamp_ms, ..context }, &[]).is_some(), expected);
    }
}

#[test]
fn a_block_has_a_limit_on_payments() {
    let mut setup = Setup::with_two_accounts();
    setup.genesis.parameters.max_payload_bytes = 512 * 256;
    let cancel = |ids: std::ops::Range<u32>| {
        create_batch(0, 0, &Vec::from_iter(ids.map(|id| create_payment(id, Action::Cancel))))
    };
    let result = setup.create_chain().check_settlement(4, &[cancel(0..256), cancel(256..512), cancel(512..513)]);
    assert_eq!(result, Err(PayloadError::Transaction { index: 2, cause: InclusionError::OperationLimit }));
}

/// `mode` selects a lock with the name 7, or without one a secondary id that is no lock.
fn create_locking_payment(id: u64, mode: Option<LockMode>) -> Payment {
    let payment = add_deadline(create_transfer_payment(id as _, 1, USD, 1), u64::MAX);
    let own_id = PaymentId([id as u8; 16]);
    let secondary_id = mode.map_or(own_id, |mode| PaymentLock { name: [7; 7], mode }.to_secondary_id(own_id));
    Payment { secondary_id: Some(secondary_id), ..payment }
}

#[test]
fn a_lock_conflicts_with_other_batches_unless_both_share_it_from_version_5() {
    let (shared, exclusive) = (Some(LockMode::Shared), Some(LockMode::Exclusive));
    for (first, second, is_conflict) in [
        (shared, shared, false),
        (shared, exclusive, true),
        (exclusive, shared, true),
        (exclusive, exclusive, true),
        (exclusive, None, true),
        (None, exclusive, true),
        (shared, None, false),
        (None, shared, false),
        (None, None, false),
    ] {
        for version in [4, 5] {
            let mut chain = Chain { version, ..Setup::with_two_accounts().create_chain() };
            let payments = [1, 2].map(|id| create_locking_payment(id, first));
            assert_eq!(settle_batch(&mut chain, &create_batch(0, 0, &payments)), [Some(Settled); 2]);
            let expected = if is_conflict && version == 5 { Rejected(Conflict) } else { Settled };
            for (id, checked_height, expected) in [(3, 0, expected), (4, 2, Settled)] {
                let batch = create_batch(0, checked_height, &[create_locking_payment(id, second)]);
                assert_eq!(settle_batch(&mut chain, &batch), [Some(expected)], "{first:?} {second:?} {version}");
            }
        }
    }
}

#[test]
fn a_long_lived_lock_needs_a_retention_of_each_mode_that_it_conflicts_with() {
    let (shared, exclusive) = (LockMode::Shared, LockMode::Exclusive);
    for (first, second, expected) in [
        (exclusive, shared, Rejected(Conflict)),
        (exclusive, exclusive, Rejected(Conflict)),
        (shared, exclusive, Rejected(Conflict)),
        (shared, shared, Settled),
    ] {
        let payment = create_locking_payment(2, Some(second));
        let retentions =
            Vec::from_iter((100..).zip(payment.list_ids().flat_map(list_conflicting_ids)).map(|(index, id)| {
                create_payment(index, Action::Retain(Retention { account: derive_key(0), id, duration_seconds: 1_000 }))
            }));
        let draft = approve_batch(Batch { is_long_lived: true, ..draft_batch(0, 0, &[payment]) }, &[0], &[]);
        let create_chain = |retentions| {
            let mut chain = Chain { version: 5, ..Setup::with_two_accounts().create_chain() };
            chain.settle_all(&[
                create_batch(1, 0, retentions),
                create_batch(0, 0, &[create_locking_payment(1, Some(first))]),
            ]);
            chain.advance_to(W + 8);
            chain
        };
        assert_eq!(settle_batch(&mut create_chain(&retentions), &draft), [Some(expected)], "{first:?} {second:?}");
        let error = find_inclusion_error(&mut create_chain(&retentions[..retentions.len() - 1]), &draft);
        assert_eq!(error, create_outdated_error(0, 9));
    }
}

#[test]
fn a_long_lived_batch_conflicts_with_the_other_kind_of_secondary_id_also_after_a_snapshot() {
    let (setup, exclusive) = (Setup::with_two_accounts(), Some(LockMode::Exclusive));
    for (first, second) in [(exclusive, None), (None, exclusive)] {
        let (mut chain, payment) = (Chain { version: 5, ..setup.create_chain() }, create_locking_payment(2, second));
        let retentions =
            Vec::from_iter((100..).zip(payment.list_ids().flat_map(list_conflicting_ids)).map(|(index, id)| {
                create_payment(index, Action::Retain(Retention { account: derive_key(0), id, duration_seconds: 1_000 }))
            }));
        chain.settle_all(&[create_batch(1, 0, &retentions), create_batch(0, 0, &[create_locking_payment(1, first)])]);
        chain.advance_to(W + 8);
        chain.restart_from_snapshot(&setup);
        let draft = approve_batch(Batch { is_long_lived: true, ..draft_batch(0, 0, &[payment]) }, &[0], &[]);
        assert_eq!(settle_batch(&mut chain, &draft), [Some(Rejected(Conflict))], "{first:?}");
    }
}
