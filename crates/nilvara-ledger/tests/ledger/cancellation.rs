use std::time::Duration;

use nilvara_ledger::*;
use nilvara_types::{RejectionReason::*, *};

use crate::fixture::*;

fn create_withdrawal(sequence: u64, acceptance: &Transaction) -> Transaction {
    let terms = acceptance.get_body().find_exchange().unwrap().terms.clone();
    create_transaction(0, 0, sequence, &[Operation::WithdrawOffer(terms.into())])
}

#[test]
fn cancellation_precedes_older_payments_of_a_full_slot_and_a_gap_filler_does_not() {
    let payments = [1, 2, 3, 4].map(|amount| create_transaction(0, 0, 0, &[create_transfer(1, USD, amount)]));
    let cancellation =
        Transaction::new(TransactionBody::create_cancellation(derive_key(0), 0, 0, FEE), Signature::ZERO).unwrap();
    for (payment_count, rival, expected) in [(4, &cancellation, &cancellation), (3, &create_noop(0, 0), &payments[0])] {
        let mut chain = Setup::with_two_accounts().create_chain();
        chain.ledger.admit_transactions(&payments[..payment_count], Origin::Peer, Duration::from_secs(1));
        let results =
            chain.ledger.admit_transactions(std::slice::from_ref(rival), Origin::Peer, Duration::from_secs(9));
        assert_eq!(results, [Ok(Admission::Admitted)]);
        assert_eq!(*chain.append_final(&[], WHOLE_MEMPOOL).transactions, std::slice::from_ref(expected));
    }
}

#[test]
fn exactly_the_first_of_a_withdrawal_and_an_acceptance_settles() {
    let (setup, acceptance) = (Setup::with_two_accounts(), create_exchange((0, 30), (1, 20), 0, 99));
    let withdrawal = create_withdrawal(0, &acceptance);
    for (transactions, reason, maker_balance) in
        [([withdrawal.clone(), acceptance.clone()], OfferWithdrawn, 100), ([acceptance, withdrawal], OfferConsumed, 70)]
    {
        let mut chain = setup.create_chain();
        assert_eq!(chain.settle_all(&transactions[..1]), []);
        chain.restart_from_snapshot(&setup);
        assert_eq!(chain.settle_all(&transactions[1..]), [(0, reason)]);
        assert_eq!(chain.get_account(0).balances[1], (USD, maker_balance));
    }
}

#[test]
fn withdrawal_leaves_another_offer_for_the_same_slot_open() {
    let [withdrawn, replacement] = [30, 29].map(|amount| create_exchange((0, amount), (1, 20), 0, 99));
    assert_eq!(
        Setup::with_two_accounts().create_chain().settle_all(&[create_withdrawal(0, &withdrawn), replacement]),
        []
    );
}
