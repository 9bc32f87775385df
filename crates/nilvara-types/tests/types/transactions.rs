use nilvara_types::*;

const NETWORK_ID: NetworkId = Hash([9; 32]);
const OPERATION_COUNT_OFFSET: usize = 59;
const REFERENCE_LENGTH_OFFSET: usize = 106;

fn create_key(seed_byte: u8) -> SecretKey {
    SecretKey::from_seed([seed_byte; 32])
}

fn create_transfer(amount: Amount, reference: &str) -> Operation {
    Operation::Transfer(Transfer {
        recipient: PublicKey([2; 32]),
        asset: 1.into(),
        amount,
        reference: reference.into(),
    })
}

fn create_body(operations: Vec<Operation>) -> TransactionBody {
    TransactionBody {
        sender: create_key(1).public_key(),
        lane: 3,
        sequence: 4,
        expiry_height: 5,
        fee: 10,
        operations,
        nonce: None,
    }
}

fn create_transaction(operation: Operation) -> Transaction {
    create_body(vec![operation]).sign(&NETWORK_ID, &create_key(1)).unwrap()
}

/// Returns an exchange whose maker has the seed byte 2.
fn create_exchange(taker_sequence: u64, signer: &SecretKey) -> Operation {
    let terms = ExchangeTerms {
        maker: create_key(2).public_key(),
        maker_asset: 1.into(),
        maker_amount: 6,
        taker: create_key(1).public_key(),
        taker_asset: 2.into(),
        taker_amount: 7,
        taker_lane: 3,
        taker_sequence,
        expiry_height: 8,
        reference: "FX".into(),
    };
    let maker_signature = signer.sign(&terms.compute_signing_hash(&NETWORK_ID));
    Operation::Exchange(Box::new(Exchange { terms, maker_signature }))
}

/// The expected values were computed from the tables in `docs/ledger.md` with Python's hashlib and OpenSSL.
#[test]
fn encodings_and_hashes_are_pinned() {
    for (operation, length, digest, witness_hash) in [
        (
            create_transfer((1 << 53) + 1, "é1"),
            177,
            "9855553ed0600574e73775d5f6fb66a81b4f051f1b540398c0a17e5c992fd59c",
            "ae64530ea849c2d914903eeba8d7fe6f2480aa28bc89e6be7b4adf84431d99f4",
        ),
        (
            create_exchange(4, &create_key(2)),
            300,
            "fbcac00dcb325e9eea45b4de7761f1f0c10ceb6a0526f3d3eda7caf33a7b7bfe",
            "19ef8ecf7195c96145e52f65730d656d1048aac01ce8ad3105133fb6d1ed2da7",
        ),
        (
            Operation::Noop,
            128,
            "1a1a2bec7e7814e16782708c4ecb5c86189c4b96abe83eb09f76d6de9ee7b7b8",
            "158cefbfa2bf44de4bedbb4100be2e8d01a76ff75f6132dc09af8a1c35427db4",
        ),
    ] {
        let transaction = create_transaction(operation);
        let (bytes, id) = (encode(&transaction), format!("e6e7310f9e68385cbe65e8e1bf370e630400000000000000{digest}"));
        assert_eq!((bytes.len(), transaction.encoded_length()), (length, length));
        assert_eq!(Hash::compute_raw(Domain::TransactionBody, &bytes[..length - 64]).to_string(), digest);
        assert_eq!(bytes[length - 64..], encode(&transaction.as_plain().unwrap().authorization));
        assert_eq!(id.parse(), Ok(*transaction.id()));
        assert_eq!(transaction.id().to_string(), id);
        assert_eq!(transaction.witness_hash().to_string(), witness_hash);
        assert_eq!(borsh::from_slice::<Transaction>(&bytes).unwrap(), transaction);
    }
}

#[test]
fn no_truncated_or_altered_encoding_verifies() {
    let (transfer, exchange) = (create_transfer(1, "reference"), create_exchange(4, &create_key(2)));
    for (operation, nonce) in [(transfer.clone(), None), (transfer, Some(0)), (exchange, None)] {
        let body = TransactionBody { nonce, ..create_body(vec![operation]) };
        let bytes = encode(&body.sign(&NETWORK_ID, &create_key(1)).unwrap());
        let is_accepted =
            |bytes: &[u8]| borsh::from_slice(bytes).is_ok_and(|decoded| verify_transactions(&NETWORK_ID, &[decoded]));
        assert!(is_accepted(&bytes));
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1 << (index % 8);
            assert!(!is_accepted(&altered) && !is_accepted(&bytes[..index]), "byte {index}");
        }
    }
}

#[test]
fn verification_covers_the_network_and_the_maker_and_marks_only_valid_batches() {
    let batch = [2, 3].map(|seed_byte| create_transaction(create_exchange(4, &create_key(seed_byte))));
    assert!(!verify_transactions(&NETWORK_ID, &batch));
    assert!(!batch.iter().any(|transaction| transaction.is_verified(&NETWORK_ID)));
    assert!(verify_transactions(&NETWORK_ID, &batch[..1]) && batch[0].is_verified(&NETWORK_ID));
    assert!(!verify_transactions(&Hash::ZERO, &batch[..1]));
}

#[test]
fn decoder_refuses_an_oversized_length_before_reading_further() {
    let bytes = encode(&create_transaction(create_transfer(1, "")));
    for (offset, length, expected) in [
        (OPERATION_COUNT_OFFSET, 258, TransactionFormatError::OperationCount(258)),
        (OPERATION_COUNT_OFFSET, u32::MAX, TransactionFormatError::OperationCount(u32::MAX as usize)),
        (REFERENCE_LENGTH_OFFSET, 141, TransactionFormatError::ReferenceLength(141)),
    ] {
        let error = borsh::from_slice::<Transaction>(&[&bytes[..offset], &length.to_le_bytes()].concat()).unwrap_err();
        assert_eq!(error.to_string(), expected.to_string());
    }
    let largest = create_body(vec![create_transfer(1, &"x".repeat(MAX_REFERENCE_BYTES)); MAX_OPERATIONS]);
    let bytes = encode(&largest.sign(&NETWORK_ID, &create_key(1)).unwrap());
    assert_eq!(borsh::from_slice::<Transaction>(&bytes).unwrap().encoded_length(), 47_999);
}

#[test]
fn each_format_rule_has_its_error() {
    for (operations, expected) in [
        (vec![], TransactionFormatError::OperationCount(0)),
        (vec![Operation::Noop; 257], TransactionFormatError::OperationCount(257)),
        (vec![create_transfer(1, &"é".repeat(71))], TransactionFormatError::ReferenceLength(142)),
        (vec![create_transfer(0, "")], TransactionFormatError::ZeroAmount),
        (vec![Operation::Noop, create_exchange(4, &create_key(2))], TransactionFormatError::ExchangeNotAlone),
        (vec![create_exchange(5, &create_key(2))], TransactionFormatError::ExchangeSlotMismatch),
    ] {
        assert_eq!(Transaction::new(create_body(operations), Signature([0; 64])), Err(expected));
    }
    let body = TransactionBody { nonce: Some(0), ..create_body(vec![create_exchange(4, &create_key(2))]) };
    assert_eq!(body.check_format(), Err(TransactionFormatError::ExchangeWithNonce));
}
