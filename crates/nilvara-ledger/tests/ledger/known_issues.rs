//! Open bugs. Each test asserts the right behaviour, and is expected to fail at that assertion.

use std::num::NonZeroU32;

use nilvara_types::*;

use crate::fixture::*;

#[test]
#[should_panic(expected = "known issue")]
fn one_account_cannot_use_up_the_capacity_for_new_accounts() {
    let mut setup = Setup::new(&[(0, NATIVE_ASSET, 1 << 63), (1, NATIVE_ASSET, 1 << 40)]);
    setup.genesis.account_capacity = NonZeroU32::new(96);
    let mut chain = setup.create_chain();
    for sequence in 0..96 {
        chain.settle_all(&[create_transaction(
            0,
            0,
            sequence,
            &[create_transfer(2 + sequence as u32, NATIVE_ASSET, 1)],
        )]);
    }
    let payment = create_transaction(1, 0, 0, &[create_transfer(1_000, NATIVE_ASSET, 1)]);
    assert_eq!(chain.settle_all(&[payment]), [], "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn one_balance_cannot_use_up_the_capacity_through_the_accounts_that_it_creates() {
    let mut setup = Setup::new(&[(0, NATIVE_ASSET, 1 << 40), (1, NATIVE_ASSET, 1 << 63)]);
    setup.genesis.account_capacity = NonZeroU32::new(96);
    let mut chain = setup.create_chain();
    for sender in 1..96 {
        let transfer = create_transfer(sender + 1, NATIVE_ASSET, u64::from(100 - sender) << 40);
        chain.settle_all(&[create_transaction(sender, 0, 0, &[transfer])]);
    }
    let payment = create_transaction(0, 0, 0, &[create_transfer(1_000, NATIVE_ASSET, 1)]);
    assert_eq!(chain.settle_all(&[payment]), [], "known issue");
}

#[test]
#[should_panic(expected = "known issue")]
fn one_account_cannot_use_up_the_retention_records() {
    let mut setup = Setup::with_two_accounts();
    setup.genesis.account_capacity = NonZeroU32::new(96);
    let mut chain = setup.create_chain();
    let create_retention = |account, id| {
        let retention = Retention { account: derive_key(account), id: PaymentId([id; 16]), duration_seconds: 60 };
        create_payment(id.into(), Action::Retain(retention))
    };
    chain.settle_all(&[create_batch(0, 0, &Vec::from_iter((0..96).map(|id| create_retention(0, id))))]);
    assert_eq!(chain.settle_all(&[create_batch(1, 1, &[create_retention(1, 0)])]), [], "known issue");
}
