use nilvara_ledger::*;
use nilvara_types::*;

use crate::fixture::*;

const ZERO_KEY: PublicKey = PublicKey([0; 32]);

#[test]
fn precheck_refuses_a_recipient_that_no_secret_key_controls() {
    let mut chain = Setup::with_two_accounts().create_chain();
    let create_payment = |recipient| {
        let Operation::Transfer(transfer) = create_transfer(1, USD, 1) else { unreachable!() };
        create_transaction(0, 0, 0, &[Operation::Transfer(Transfer { recipient, ..transfer })])
    };
    let (off_curve, unreduced) =
        (PublicKey(std::array::from_fn(|index| 2 * u8::from(index == 0))), PublicKey([255; 32]));
    for (recipient, expected) in [
        (ZERO_KEY, Err(InvalidKey::SmallOrder(ZERO_KEY).into())),
        (off_curve, Err(InvalidKey::OffCurve(off_curve).into())),
        (unreduced, Err(InvalidKey::Noncanonical(unreduced).into())),
        (SecretKey::derive_insecure("recipient", 0).public_key(), Ok(Admission::Admitted)),
    ] {
        assert_eq!(chain.ledger.reader().precheck_transactions(&[create_payment(recipient)]), [expected]);
    }
    assert_eq!(chain.admit_one(&create_payment(ZERO_KEY)), Err(InvalidKey::SmallOrder(ZERO_KEY).into()));
}

#[test]
fn small_order_sender_or_maker_is_valid_only_before_block_version_3() {
    let mut setup = Setup::with_two_accounts();
    setup.balances[..2].iter_mut().for_each(|balance| balance.account = ZERO_KEY);
    setup.genesis.opening_balances_hash = compute_opening_balances_hash(&setup.balances);
    let exchange = edit_transaction(create_exchange((0, 1), (1, 1), 0, 9), |body| {
        let Operation::Exchange(exchange) = &mut body.operations[0] else { unreachable!() };
        exchange.terms.maker = ZERO_KEY;
    });
    let error = InvalidKey::SmallOrder(ZERO_KEY);
    for transaction in [edit_transaction(create_noop(0, 0), |body| body.sender = ZERO_KEY), exchange] {
        let mut chain = setup.create_chain();
        assert_eq!(chain.admit_one(&transaction), Err(error.into()));
        let payload = [transaction];
        assert_eq!(
            chain.check_settlement(3, &payload),
            Err(PayloadError::Transaction { index: 0, cause: error.into() })
        );
        assert_eq!(chain.check_settlement(2, &payload), Ok(()));
    }
}
