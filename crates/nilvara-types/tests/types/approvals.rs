use nilvara_types::*;

const NETWORK_ID: NetworkId = Hash([7; 32]);

fn create_key(index: u64) -> SecretKey {
    SecretKey::derive_insecure("approvals", index)
}

fn create_body(operation: Operation) -> TransactionBody {
    let body = TransactionBody::create_cancellation(create_key(0).public_key(), 0, 0, 10);
    TransactionBody { operations: vec![operation], nonce: None, ..body }
}

fn create_terms() -> ExchangeTerms {
    let (maker, taker) = (create_key(1).public_key(), create_key(0).public_key());
    ExchangeTerms {
        maker,
        maker_asset: IssuedCurrency::new("usd", maker).unwrap().into(),
        maker_amount: 1,
        taker,
        taker_asset: Asset::NATIVE,
        taker_amount: 2,
        taker_lane: 0,
        taker_sequence: 0,
        expiry_height: u64::MAX,
        reference: String::new(),
    }
}

/// Returns an exchange with two approvals for each party.
fn create_exchange(maker_signers: [u64; 2]) -> Transaction {
    let (terms, mut approvals) = (create_terms(), Approvals::default());
    for index in maker_signers {
        approvals.maker.add_signature(&create_key(index), &terms.compute_approval_hash(&NETWORK_ID));
    }
    let body = create_body(Operation::Exchange(Exchange { terms, maker_signature: Signature::ZERO }.into()));
    let message = approvals.compute_signing_hash(&NETWORK_ID, &body.compute_id());
    approvals.sender.add_signature(&create_key(8), &message);
    body.complete_approvals(&NETWORK_ID, approvals, &create_key(9)).unwrap()
}

fn is_valid(transaction: Transaction) -> bool {
    verify_transactions(&NETWORK_ID, &[transaction])
}

#[test]
fn version_3_round_trips_and_every_bit_is_signed() {
    let transaction = create_exchange([2, 3]);
    let bytes = encode(&transaction);
    assert_eq!((bytes[0], bytes.len()), (3, transaction.encoded_length()));
    assert!(!verify_transactions(&Hash::ZERO, &[transaction]));
    assert!(is_valid(borsh::from_slice(&bytes).unwrap()));
    for bit_index in 0..bytes.len() * 8 {
        let mut altered = bytes.clone();
        altered[bit_index / 8] ^= 1 << (bit_index % 8);
        assert!(!borsh::from_slice(&altered).is_ok_and(is_valid), "bit {bit_index}");
    }
}

#[test]
fn relay_can_neither_replace_the_maker_approvals_nor_convert_a_plain_signature() {
    let [original, other] = [[2, 3], [4, 5]].map(create_exchange);
    assert_eq!(original.id(), other.id());
    let approvals = Approvals {
        sender: original.as_plain().unwrap().approvals().unwrap().sender.clone(),
        ..other.as_plain().unwrap().approvals().unwrap().clone()
    };
    assert!(!is_valid(Transaction::new(original.as_plain().unwrap().body.clone(), approvals).unwrap()));

    let plain = create_body(Operation::Noop).sign(&NETWORK_ID, &create_key(0)).unwrap();
    let Authorization::AddressKey(signature) = plain.as_plain().unwrap().authorization else {
        panic!("expected version 1")
    };
    let sender = ApprovalList(vec![Approval { key: plain.as_plain().unwrap().body.sender, signature }]);
    assert!(!is_valid(
        Transaction::new(plain.as_plain().unwrap().body.clone(), Approvals { sender, ..Approvals::default() }).unwrap()
    ));
}

#[test]
fn malformed_policies_approvals_and_withdrawals_name_their_defect() {
    use TransactionFormatError::*;

    let (keys, zero_key): (Vec<_>, _) =
        ((0..11).map(|index| create_key(index).public_key()).collect(), PublicKey::default());
    for (threshold, keys, expected) in [
        (0, &keys[..2], Threshold { threshold: 0, key_count: 2 }),
        (3, &keys[..2], Threshold { threshold: 3, key_count: 2 }),
        (1, &keys, KeyCount(11)),
        (2, &[keys[0]; 2], KeyOrder),
        (1, &[zero_key], nilvara_types::InvalidKey::SmallOrder(zero_key).into()),
    ] {
        assert_eq!(SigningPolicy::new(threshold, keys.to_vec()), Err(expected));
    }
    let approval = Approval { key: keys[0], signature: Signature::ZERO };
    for (sender_count, maker_count, expected) in [(0, 0, KeyCount(0)), (2, 0, KeyOrder), (1, 1, UnusedMakerApprovals)] {
        let [sender, maker] = [sender_count, maker_count].map(|count| ApprovalList(vec![approval; count]));
        assert_eq!(Transaction::new(create_body(Operation::Noop), Approvals { sender, maker }), Err(expected));
    }
    let rotation = create_body(Operation::SetPolicy(SigningPolicy::from_key(keys[1])));
    assert_eq!(Transaction::new(rotation, Signature::ZERO), Err(ApprovalsRequired));
    assert_eq!(
        create_body(Operation::WithdrawOffer(create_terms().into())).check_format(),
        Err(WithdrawalSender(keys[1]))
    );
}

#[test]
fn issued_currency_has_one_spelling_and_needs_its_issuer() {
    let (genesis, issuer) =
        (Genesis::new("test", 0, Profile::Fast.to_parameters(), &[], Vec::new(), &[]), create_key(1).address());
    let (asset, amount) = genesis.parse_amount(&format!("nil:{issuer}"), "1.5").unwrap();
    assert_eq!((&genesis.get_currency(&asset).code, amount), (&format!("NIL:{issuer}"), 1_500_000));
    assert_ne!(genesis.parse_asset("NIL").unwrap(), asset);
    for code in ["", "1USD", "US D", "US\u{0414}", "ABCDEFGHIJKLM", "USD\0"] {
        assert!(genesis.parse_asset(&format!("{code}:{issuer}")).is_err(), "{code:?}");
    }
    assert!(genesis.parse_asset("USD:").is_err());
}
