//! The test vectors that the Python SDK also checks, which keep the two byte-compatible.

use nilvara_client::{Offer, Receipt, TrustAnchor, VersionedFile, api::Encoded, types::*};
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
    let body = parse_file::<Offer>(&offer).verify(&genesis).unwrap();
    assert_eq!(body.sign(&network_id, &SecretKey::from_seed(seed.0)).unwrap(), acceptance.0);
    for receipt in receipts.iter().map(parse_file::<Receipt>) {
        assert_eq!(receipt.verify(&parse_file(&checkpoint)), Ok(receipt.summary.clone()));
        assert_eq!(receipt.verify(&TrustAnchor::from_genesis(genesis.clone())).is_ok(), receipt.first_epoch == 0);
    }
}
