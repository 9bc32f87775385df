//! The test vectors that the Python SDK also checks, which keep the two byte-compatible.

use nilvara_client::{Offer, PlainOffer, Receipt, TrustAnchor, VersionedFile, api::Encoded, types::*};
use serde::Deserialize;
use serde_json::Value;

#[derive(Deserialize)]
struct Vectors {
    genesis: Genesis,
    network_id: NetworkId,
    genesis_versions: [Value; 2],
    seed: Hash,
    address: PublicKey,
    invalid_addresses: Vec<String>,
    transactions: Vec<TransactionVector>,
    signatures: Vec<SignatureVector>,
    offer: Value,
    acceptance: Encoded<Transaction>,
    checkpoint: Value,
    receipts: Vec<Value>,
    fee_payer_seed: Hash,
    payment_ids: Vec<PaymentIdVector>,
    invalid_idempotency_keys: Vec<String>,
    batches: Vec<BatchVector>,
    offer_v2: Value,
    offer_v2_acceptance: Encoded<Transaction>,
}

#[derive(Deserialize)]
struct PaymentIdVector {
    key: String,
    id: PaymentId,
}

#[derive(Deserialize)]
struct BatchVector {
    name: String,
    body: Encoded<Batch>,
    id: TransactionId,
    content_hashes: Vec<ContentHash>,
    sender_message: Hash,
    fee_payer_message: Option<Hash>,
    encoding: Encoded<Transaction>,
}

#[derive(Deserialize)]
struct TransactionVector {
    lane: u16,
    sequence: u64,
    expiry_height: u64,
    /// The recipient, asset, amount and reference of a transfer, or null for a no-op.
    operations: Vec<Option<(PublicKey, String, String, String)>>,
    nonce: Option<u64>,
    id: TransactionId,
    encoding: Encoded<Transaction>,
}

#[derive(Deserialize)]
struct SignatureVector {
    name: String,
    key: Encoded<PublicKey>,
    message: Hash,
    signature: Encoded<Signature>,
    is_valid: bool,
}

fn read_vectors() -> Vectors {
    serde_json::from_str(include_str!("../../../sdk/test-vectors.json")).unwrap()
}

fn parse_file<T: VersionedFile>(document: &Value) -> T {
    T::from_json(document.to_string().as_bytes()).unwrap()
}

#[test]
fn addresses_and_transactions_match() {
    let Vectors { genesis, network_id, seed, address, invalid_addresses, transactions, .. } = read_vectors();
    let key = SecretKey::from_seed(seed.0);
    assert_eq!((genesis.compute_network_id(), key.public_key()), (network_id, address));
    assert!(invalid_addresses.iter().all(|text| text.parse::<PublicKey>().is_err()));
    let create_transfer = |(recipient, code, amount, reference): (_, String, String, _)| {
        let (asset, amount) = genesis.parse_amount(&code, &amount).unwrap();
        Operation::Transfer(Transfer { recipient, asset, amount, reference })
    };
    for TransactionVector { lane, sequence, expiry_height, operations, nonce, id, encoding } in transactions {
        let fee = genesis.operation_fee * operations.len() as u64;
        let operations = operations.into_iter().map(|fields| fields.map_or(Operation::Noop, create_transfer)).collect();
        let body = TransactionBody { sender: address, lane, sequence, expiry_height, fee, operations, nonce };
        assert_eq!(body.compute_id(), id);
        assert_eq!(body.sign(&network_id, &key).unwrap(), encoding.0);
    }
}

#[test]
fn each_genesis_version_keeps_its_json_and_its_network_id() {
    for (vector, other_version) in read_vectors().genesis_versions.into_iter().zip([2, 1]) {
        let mut document = vector["genesis"].clone();
        let genesis = Genesis::deserialize(&document).unwrap();
        assert_eq!(genesis.compute_network_id().to_string(), vector["network_id"]);
        assert_eq!(serde_json::to_value(&genesis).unwrap(), document);
        let Parameters { epoch_length, snapshot_interval, .. } = genesis.parameters;
        assert_eq!(genesis.parameters, Parameters { epoch_length, snapshot_interval, ..Profile::Fast.to_parameters() });
        for (version, expected) in [(other_version, "unknown field"), (3, "version is 3, expected 1 or 2")] {
            document["version"] = version.into();
            assert!(Genesis::deserialize(&document).unwrap_err().to_string().contains(expected));
        }
    }
}

#[test]
fn signature_rules_match() {
    for SignatureVector { name, key, message, signature, is_valid } in read_vectors().signatures {
        assert_eq!(SignatureClaim { key: key.0, message, signature: signature.0 }.is_valid(), is_valid, "{name}");
    }
}

#[test]
fn offer_and_receipts_match() {
    let Vectors { genesis, network_id, seed, offer, acceptance, checkpoint, receipts, .. } = read_vectors();
    let body = parse_file::<PlainOffer>(&offer).verify(&genesis).unwrap();
    assert_eq!(body.sign(&network_id, &SecretKey::from_seed(seed.0)).unwrap(), acceptance.0);
    for receipt in receipts.iter().map(parse_file::<Receipt>) {
        assert_eq!(receipt.verify(&parse_file(&checkpoint)), Ok(receipt.summary.clone()));
        assert_eq!(receipt.verify(&TrustAnchor::from_genesis(genesis.clone())).is_ok(), receipt.first_epoch == 0);
    }
}

#[test]
fn payment_ids_and_batches_match() {
    let Vectors { genesis, network_id, seed, fee_payer_seed, payment_ids, invalid_idempotency_keys, batches, .. } =
        read_vectors();
    assert!(payment_ids.iter().all(|vector| PaymentId::from_idempotency_key(&vector.key).unwrap() == vector.id));
    assert!(invalid_idempotency_keys.iter().all(|key| PaymentId::from_idempotency_key(key).is_err()));
    for BatchVector { name, body: Encoded(batch), id, content_hashes, sender_message, fee_payer_message, encoding } in
        batches
    {
        assert_eq!(batch.compute_id(), id, "{name}");
        assert!(
            batch.payments.iter().map(|payment| payment.action.compute_content_hash()).eq(content_hashes),
            "{name}"
        );
        assert_eq!(Role::Sender.compute_signing_hash(&network_id, &id), sender_message, "{name}");
        let mut signed = SignedBatch::from(batch.clone());
        signed.add_signature(&network_id, Role::Sender, &SecretKey::from_seed(seed.0));
        if batch.fee_payer.is_some() {
            let role = if batch.find_trade().is_some() { Role::Taker } else { Role::FeePayer };
            assert_eq!(Some(role.compute_signing_hash(&network_id, &id)), fee_payer_message, "{name}");
            signed.add_signature(&network_id, role, &SecretKey::from_seed(fee_payer_seed.0));
        }
        assert_eq!(batch.fee, genesis.operation_fee * batch.count_fee_units(signed.count_signatures()), "{name}");
        assert_eq!(Transaction::from_batch(signed).unwrap(), encoding.0, "{name}");
    }
}

#[test]
fn offer_of_version_2_matches() {
    let Vectors { genesis, network_id, offer_v2, offer_v2_acceptance: Encoded(acceptance), .. } = read_vectors();
    assert_eq!(acceptance.as_batch(), Some(&parse_file::<Offer>(&offer_v2).verify(&genesis).unwrap()));
    assert!(verify_transactions(&network_id, &[acceptance]));
}
