//! Transactions of version 4, and the rejections of their payments.

use std::slice;

use nilvara_types::*;

fn derive_key(index: u64) -> SecretKey {
    SecretKey::derive_insecure("batches", index)
}

fn create_batch(actions: impl IntoIterator<Item = Action>) -> Batch {
    let create_payment = |(action, byte)| Payment::new(PaymentId([byte; 16]), None, action);
    Batch {
        sender: derive_key(0).address(),
        fee_payer: None,
        checked_height: 7,
        fee: 10,
        nonce: 3,
        is_atomic: false,
        is_long_lived: false,
        payments: actions.into_iter().zip(0..=u8::MAX).map(create_payment).collect(),
    }
}

fn create_exchange() -> Action {
    let (maker_asset, taker_asset, taker) = (Asset::NATIVE, Asset::NATIVE, derive_key(1).address());
    Action::Exchange(
        Trade { maker_asset, maker_amount: 1, taker, taker_asset, taker_amount: 9, reference: "".into() }.into(),
    )
}

#[test]
fn each_format_rule_refuses_its_violation() {
    let (base, sender) = (create_batch([Action::Cancel]), derive_key(0).address());
    let retention = Retention { account: sender, id: PaymentId([0; 16]), duration_seconds: MAX_RETENTION_SECONDS + 1 };
    for (batch, expected) in [
        (create_batch([]), "has 0 operations"),
        (Batch { payments: [&base.payments[..], &base.payments].concat(), ..base.clone() }, "occurs twice"),
        (Batch { fee_payer: Some(sender), ..base.clone() }, "fee_payer equals sender"),
        (Batch { fee_payer: Some(derive_key(1).address()), ..base.clone() }, "fee payer's approvals"),
        (Batch { is_atomic: true, ..base.clone() }, "only transfers"),
        (Batch { is_long_lived: true, ..base.clone() }, "needs a deadline_ms"),
        (create_batch([create_exchange()]), "must be its taker"),
        (create_batch([create_exchange(), Action::Close]), "only operation"),
        (create_batch([Action::Retain(retention)]), "duration_seconds is"),
    ] {
        let error = batch.sign(&Hash::ZERO, &derive_key(0)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    let transaction = base.sign(&Hash::ZERO, &derive_key(0)).unwrap();
    assert!(transaction.id().is_batch());
    assert_eq!(borsh::from_slice::<Transaction>(&encode(&transaction)).unwrap(), transaction);
}

#[test]
fn signature_of_a_fee_payer_does_not_accept_an_exchange() {
    for (role, expected) in [(Role::Taker, true), (Role::FeePayer, false)] {
        let mut signed =
            SignedBatch::from(Batch { fee_payer: Some(derive_key(1).address()), ..create_batch([create_exchange()]) });
        signed.add_signature(&Hash::ZERO, Role::Sender, &derive_key(0));
        signed.add_signature(&Hash::ZERO, role, &derive_key(1));
        assert_eq!(
            verify_transactions(&Hash::ZERO, slice::from_ref(&Transaction::from_batch(signed).unwrap())),
            expected
        );
    }
}

#[test]
fn rejection_of_a_plain_transaction_keeps_its_encoding() {
    let reason = RejectionReason::Expired;
    assert_eq!(encode(&Rejection::new(70_000, reason)), encode(&(70_000_u32, reason)));
    let last = Rejection { transaction_index: MAX_BLOCK_TRANSACTION_COUNT - 2, payment_index: 255, reason };
    assert_eq!(borsh::from_slice::<Rejection>(&encode(&last)).unwrap(), last);
}
