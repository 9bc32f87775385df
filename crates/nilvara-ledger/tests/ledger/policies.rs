use nilvara_ledger::*;
use nilvara_types::{RejectionReason::*, *};

use crate::fixture::*;

fn create_rotation(sequence: u64, threshold: u8, signers: &[u32]) -> Transaction {
    create_transaction(0, 1, sequence, &[Operation::SetPolicy(create_policy(threshold, signers))])
}

#[test]
fn only_a_threshold_of_the_policy_signs_also_after_a_snapshot_and_in_a_successor() {
    let setup = Setup::with_two_accounts();
    let mut chain = setup.create_chain();
    assert_eq!(chain.admit_one(&replace_signers(create_noop(0, 0), &[5])), Err(AdmissionError::Unauthorized));
    assert_eq!(chain.settle_all(&[create_rotation(0, 2, &[5, 6, 7])]), []);
    chain.restart_from_snapshot(&setup);
    for mut chain in [chain.create_successor(), chain] {
        assert_eq!(chain.get_account(0).policy, Some(create_policy(2, &[5, 6, 7])));
        let insufficient =
            [&[0][..], &[5], &[5, 8], &[5, 6, 8]].map(|signers| replace_signers(create_noop(0, 0), signers));
        for transactions in insufficient.chunks(1).chain([&[create_noop(0, 0)][..]]) {
            assert_eq!(chain.ledger.reader().precheck_transactions(transactions), [Err(AdmissionError::Unauthorized)]);
            assert_eq!(chain.admit_one(&transactions[0]), Err(AdmissionError::Unauthorized));
            let cause = InclusionError::Unauthorized;
            assert_eq!(
                chain.check_settlement(BLOCK_VERSION, transactions),
                Err(PayloadError::Transaction { index: 0, cause })
            );
        }
        let underpaid = approve_body(create_noop(0, 0).get_body().clone(), &[5, 7], &[]);
        assert_eq!(chain.admit_one(&underpaid), Err(AdmissionError::FeeTooLow { fee: 10, minimum: 20 }));
        assert_eq!(chain.settle_all(&[replace_signers(create_noop(0, 0), &[5, 7])]), []);
    }
}

#[test]
fn rotation_applies_from_the_next_transaction_and_only_on_its_branch() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let transactions = [
        create_rotation(0, 1, &[5, 6]),
        replace_signers(create_rotation(1, 1, &[7]), &[6]),
        replace_signers(create_noop(0, 0), &[7]),
    ];
    assert_eq!(chain.check_settlement(BLOCK_VERSION, &transactions), Ok(()));
    for signer in [0, 5, 6] {
        let transactions = [&transactions[..2], &[replace_signers(create_noop(0, 0), &[signer])]].concat();
        let cause = InclusionError::Unauthorized;
        assert_eq!(
            chain.check_settlement(BLOCK_VERSION, &transactions),
            Err(PayloadError::Transaction { index: 2, cause })
        );
    }
    assert_eq!(chain.settle_all(&[create_noop(0, 0)]), []);
    assert_eq!(chain.get_account(0).policy, None);
}

#[test]
fn rotation_evicts_what_the_old_key_signed_unless_the_new_key_signs_it_again() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let old_transactions = [create_noop(0, 0), create_noop(0, 1)];
    chain.ledger.admit_transactions(&old_transactions, Origin::Peer, START);
    let (block, _) = chain.propose_block(Selection::Given(&[create_rotation(0, 1, &[5])]));
    assert_eq!(*chain.propose_on(&block, &[], WHOLE_MEMPOOL).1.transactions, []);
    let signed_again = replace_signers(create_noop(0, 0), &[5]);
    assert_eq!(signed_again.id(), old_transactions[0].id());
    assert_eq!(chain.admit_one(&signed_again), Ok(Admission::Admitted));
    assert_eq!(chain.admit_one(&replace_signers(create_noop(0, 0), &[0])), Ok(Admission::Duplicate));
    chain.finalize_block(&block);
    assert_eq!(chain.ledger.reader().get_mempool_usage().pending_count, 1);
    assert_eq!(*chain.append_final(&[], WHOLE_MEMPOOL).transactions, [signed_again]);
}

#[test]
fn gossip_under_other_keys_is_retained_only_during_a_tentative_rotation() {
    let is_retained = |chain: &Chain, signer| {
        let mut gossip = vec![replace_signers(create_noop(0, 0), &[signer])];
        chain.ledger.reader().retain_fitting_transactions(&mut gossip);
        !gossip.is_empty()
    };
    for is_finalized in [false, true] {
        let mut chain = Setup::with_two_accounts().create_chain();
        chain.ledger.admit_transactions(&[create_noop(0, 0)], Origin::Peer, START);
        assert!(!is_retained(&chain, 5));
        let (block, _) = chain.propose_block(Selection::Given(&[create_rotation(0, 1, &[5])]));
        assert!(is_retained(&chain, 5));
        assert_eq!(chain.admit_one(&replace_signers(create_noop(0, 0), &[5])), Ok(Admission::Admitted));
        assert!(!is_retained(&chain, 5));
        if is_finalized {
            chain.finalize_block(&block);
        } else {
            chain.ledger.discard_blocks(&[block.hash()]);
        }
        assert!(!is_retained(&chain, 6));
    }
}

#[test]
fn rotation_in_a_snapshot_evicts_what_the_old_key_signed() {
    let setup = Setup::with_two_accounts();
    let (mut source, mut lagging) = (setup.create_chain(), setup.create_chain());
    lagging.ledger.admit_transactions(&[create_noop(0, 0), create_noop(1, 0)], Origin::Local, START);
    source.settle_all(&[create_rotation(0, 1, &[5])]);
    source.restart_from_snapshot(&setup);
    lagging.ledger.install_snapshot(source.copy_snapshot()).unwrap();
    assert_eq!(lagging.ledger.list_local_waiting(START, 10), [create_noop(1, 0)]);
}

#[test]
fn exchange_needs_the_current_policy_of_its_maker() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let create_acceptance = |sequence, maker_signers| {
        approve_body(create_exchange((0, 1), (1, 1), sequence, 9).get_body().clone(), &[1], maker_signers)
    };
    let rejections = chain.settle_all(&[
        create_acceptance(0, &[1]),
        create_rotation(0, 2, &[0, 5]),
        create_acceptance(1, &[]),
        create_acceptance(2, &[5]),
        create_acceptance(3, &[0, 5]),
    ]);
    assert_eq!(rejections, [0, 2, 3].map(|index| (index, OfferUnauthorized)));
    assert_eq!(chain.get_account(0).balances[1..], [(USD, 99), (EUR, 1)]);
}

#[test]
fn a_policy_change_fails_after_one_above_its_checked_height_from_version_5_on() {
    let create_change = |is_batch, signer, checked_height| {
        let policy = create_policy(1, &[0, signer]);
        if is_batch {
            return create_batch(0, checked_height, &[create_payment(signer, Action::SetPolicy(policy))]);
        }
        let transaction = create_transaction(0, signer as u16, 0, &[Operation::SetPolicy(policy)]);
        edit_transaction(transaction, |body| (body.expiry_height, body.nonce) = (u64::MAX - 1, Some(checked_height)))
    };
    for (version, expected) in [(4, &[][..]), (5, &[(0, KeysChanged)])] {
        for [is_first_batch, is_second_batch] in [[false, true], [true, false], [true, true]] {
            let setup = Setup::with_two_accounts();
            let mut chain = Chain { version, ..setup.create_chain() };
            assert_eq!(chain.settle_all(&[create_change(is_first_batch, 5, 0)]), []);
            chain.restart_from_snapshot(&setup);
            assert_eq!(chain.settle_all(&[create_change(is_second_batch, 6, 0)]), expected);
            assert_eq!(chain.settle_all(&[create_change(is_second_batch, 7, 2)]), []);
        }
    }
}
