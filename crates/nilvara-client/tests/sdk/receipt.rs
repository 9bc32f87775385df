use nilvara_client::{
    Client, Error, NodeClient, Receipt, ReceiptError, ReceiptSummary, TrustAnchor, VersionedFile,
    api::{Encoded, Reason},
    types::{
        BlockHeader, Certificate, Checkpoint, Domain, EpochProof, FinalityProof, Genesis, Hash, HashRate, Phase,
        SecretKey, Signer, SignerTable, StateProof, Statement, TableBounds, TransactionId, encode,
    },
};
use nilvara_http::test_node::*;
use nilvara_risk::{EPOCH_WEIGHT, ProofHistory};
use serde_json::{Value, json};

use crate::create_client;

const LARGE_AMOUNT: u64 = (1 << 53) + 1;

/// A node whose block at height 9, in epoch 2, has a settled and a rejected transfer.
struct Fixture {
    node: TestNode,
    client: Client,
    anchor: TrustAnchor,
    settled_id: TransactionId,
    rejected_id: TransactionId,
}

fn create_fixture(first_block_length: u64) -> Fixture {
    let node = TestNode::start();
    for _ in 0..2 * EPOCH_LENGTH {
        node.finalize_transactions(&create_unsigned_transfers(first_block_length));
    }
    let transactions = [(0, 1), (1, LARGE_AMOUNT), (2, u64::MAX)]
        .map(|(sequence, amount)| node.sign_transfer(2, sequence, create_transfer(1, amount)));
    node.finalize_transactions(&transactions);
    let (client, anchor) = (create_client(&[&node]), TrustAnchor::from_genesis(node.genesis().clone()));
    Fixture { node, client, anchor, settled_id: *transactions[1].id(), rejected_id: *transactions[2].id() }
}

/// Returns copies of `value` with one change each: any character, number, list entry or field.
pub fn list_alterations(value: &Value) -> Vec<Value> {
    let mut alterations = Vec::new();
    match value {
        Value::Number(number) => {
            alterations.push(number.as_u64().map_or(json!(1e-12), |integer| json!(integer ^ 1)));
        }
        Value::String(text) => {
            alterations.push(json!(format!("{text}00")));
            for (index, character) in text.char_indices() {
                let replacement = if character == '1' { '2' } else { '1' };
                alterations.push(json!(format!("{}{replacement}{}", &text[..index], &text[index + 1..])));
            }
        }
        Value::Array(entries) => {
            for (index, entry) in entries.iter().enumerate() {
                let replacements = list_alterations(entry).into_iter().map(|altered| vec![altered]);
                for replacement in replacements.chain([vec![], vec![entry.clone(); 2]]) {
                    alterations.push(json!([&entries[..index], &replacement, &entries[index + 1..]].concat()));
                }
            }
        }
        Value::Object(fields) => {
            let changes = fields.iter().flat_map(|(name, field)| {
                list_alterations(field).into_iter().map(Some).chain([None]).map(|altered| (name.as_str(), altered))
            });
            for (name, altered) in changes.chain([("note", Some(json!("paid in full")))]) {
                let mut fields = fields.clone();
                fields.remove(name);
                fields.extend(altered.map(|altered| (name.to_owned(), altered)));
                alterations.push(fields.into());
            }
        }
        other => panic!("no alteration is defined for {other}"),
    }
    alterations
}

fn verify_text(text: &str, anchor: &TrustAnchor) -> Result<(), Error> {
    Ok(Receipt::from_json(text.as_bytes())?.verify(anchor).map(drop)?)
}

#[tokio::test]
async fn receipt_verifies_offline_and_every_alteration_fails() {
    let Fixture { node, client, anchor, settled_id, .. } = create_fixture(0);
    let text = client.get_receipt(&settled_id, &anchor).await.unwrap().to_json();
    drop(node);
    let value: Value = text.parse().unwrap();
    assert_eq!(value["summary"]["transfers"][0]["amount"], "9007199254740993");
    verify_text(&value.to_string(), &anchor).unwrap();
    verify_text(&format!("\u{feff}{}", text.replace('\n', "\r\n")), &anchor).unwrap();

    let mut alterations: Vec<_> = list_alterations(&value).iter().map(Value::to_string).collect();
    assert!(alterations.len() > 3_000);
    alterations.push(text.replace("\"amount\": \"", "\"amount\": \"+"));
    alterations.push(text.replace("\"amount\":", "\"amount\": \"1\", \"amount\":"));
    for altered in alterations {
        assert!(verify_text(&altered, &anchor).is_err(), "{altered}");
    }
    let other_network = TrustAnchor::from_genesis(Genesis { name: "other".into(), ..anchor.genesis().clone() });
    assert!(verify_text(&text, &other_network).unwrap_err().to_string().contains("is for network"));
}

#[tokio::test]
async fn only_a_settled_transaction_has_a_receipt() {
    let Fixture { node, client, anchor, settled_id, rejected_id } = create_fixture(0);
    let result = client.get_receipt(&rejected_id, &anchor).await;
    assert!(matches!(result, Err(Error::Receipt(ReceiptError::Rejected(Reason::InsufficientFunds)))));

    let mut forged = client.get_receipt(&settled_id, &anchor).await.unwrap();
    forged.proof = NodeClient::new(&node.url()).unwrap().get_transaction_proof(&rejected_id).await.unwrap();
    forged.proof.rejections.0.0.clear();
    assert_eq!(forged.verify(&anchor), Err(ReceiptError::RejectionsMismatch));

    let pending = [node.sign_transfer(3, 0, create_transfer(1, 1))];
    client.submit_transactions(&pending, crate::WAIT.timeout).await.unwrap();
    assert!(client.get_receipt(pending[0].id(), &anchor).await.unwrap_err().to_string().contains("is pending"));
}

#[tokio::test]
async fn checkpoint_shortens_receipts_and_excludes_other_histories() {
    let Fixture { node, client, anchor, settled_id, .. } = create_fixture(0);
    let checkpoint = client.advance_anchor(&anchor, None).await.unwrap();
    let checkpoint = TrustAnchor::from_json(checkpoint.to_json().as_bytes()).unwrap();
    let full = client.get_receipt(&settled_id, &anchor).await.unwrap();
    let short = client.get_receipt(&settled_id, &checkpoint).await.unwrap();
    assert_eq!((full.epoch_proofs.len(), short.epoch_proofs.len()), (2, 0));
    assert_eq!(short.verify(&checkpoint).unwrap(), full.verify(&checkpoint).unwrap());
    assert_eq!(short.verify(&anchor), Err(ReceiptError::MissingCheckpoint(2)));

    // The same signer keys certify another history, as stolen keys of past epochs could.
    let fork = create_fixture(1);
    let fork_receipt = fork.client.get_receipt(&settled_id, &anchor).await.unwrap();
    assert_eq!(fork_receipt.verify(&checkpoint), Err(ReceiptError::CheckpointMismatch(2)));

    for _ in 0..EPOCH_LENGTH {
        node.finalize_mempool();
    }
    let later = client.advance_anchor(&checkpoint, None).await.unwrap();
    assert_eq!(full.verify(&later), Err(ReceiptError::BeforeCheckpoint { epoch: 2, checkpoint_epoch: 3 }));
}

const TABLE_RISK: f64 = 1e-12;

/// Returns a chain state that has only the mean vote work and the vote count of each of `epochs`.
fn encode_chain_state(epochs: &[(u64, u64)]) -> Vec<u8> {
    let mean_works = Vec::from_iter(epochs.iter().map(|epoch| 256 * u128::from(epoch.0)));
    let vote_counts = Vec::from_iter(epochs.iter().map(|epoch| (0u32, epoch.1)));
    encode(&(4u8, [0u8; 98], mean_works, [0u8; 28], vote_counts, 0u8))
}

/// Returns a receipt that `signer_count` of ten equal signers certify, and the checkpoint file of its epoch. Each of
/// `windows` has percentages of the genesis hash rate, of the target height rate and of `k` included votes per height, and the
/// signer count of its boundaries.
async fn build_receipt_after(windows: &[(u64, u64, u64, usize)], signer_count: usize) -> (Receipt, Value) {
    let Fixture { node: _node, client, anchor, settled_id, .. } = create_fixture(0);
    let mut receipt = client.get_receipt(&settled_id, &anchor).await.unwrap();
    let (parameters, original) = (&anchor.genesis().parameters, receipt.proof.finality.0.headers[0].clone());
    let mut keys = Vec::from_iter((0..10).map(|index| SecretKey::derive_insecure("test-signer", index)));
    keys.sort_by_key(SecretKey::public_key);
    let weight = EPOCH_WEIGHT * parameters.window_epochs / 10;
    let signers = keys.iter().map(|key| Signer { key: key.public_key(), weight }).collect();
    let table = SignerTable { signers, signer_risk: TABLE_RISK, bounds: None };
    let certify_boundary = |checkpoint: &Checkpoint, vote_work, timestamp_ms, signer_count, state: &[u8]| {
        let (height, next_table_hash) = (checkpoint.get_end_height(), Some(table.compute_hash()));
        let chain_state_hash = Some(Hash::compute_raw(Domain::ChainState, state));
        let header =
            BlockHeader { height, chain_state_hash, vote_work, timestamp_ms, next_table_hash, ..original.clone() };
        let Checkpoint { epoch, boundary, .. } = *checkpoint;
        let statement = Statement { epoch, boundary, height, block: header.compute_hash(), phase: Phase::Commit };
        let signatures = keys.iter().filter_map(|key| {
            Some((checkpoint.table.find_index(&key.public_key())?, key.sign(&statement.compute_signing_hash())))
        });
        let signatures = Vec::from_iter(signatures.take(signer_count)).into();
        FinalityProof::new(vec![header], Certificate { statement, signatures })
    };
    let (mut checkpoint, mut history) = (anchor.checkpoint().clone(), ProofHistory::from_genesis(anchor.genesis()));
    receipt.epoch_proofs.clear();
    let mut epochs = Vec::new();
    for (percentage, height_percentage, vote_percentage, signer_count) in
        windows.iter().flat_map(|window| vec![*window; parameters.window_epochs as usize])
    {
        let vote_work = parameters.initial_vote_work * percentage / 100;
        let duration_ms = parameters.epoch_length * parameters.block_interval_ms * 100 / height_percentage;
        let timestamp_ms = history.timestamps_ms.last().unwrap() + duration_ms;
        epochs
            .push((vote_work, parameters.epoch_length * u64::from(parameters.votes_per_block) * vote_percentage / 100));
        let chain_state = encode_chain_state(&epochs[epochs.len().saturating_sub(parameters.window_epochs as usize)..]);
        let proof = EpochProof {
            finality: certify_boundary(&checkpoint, vote_work, timestamp_ms, signer_count, &chain_state),
            next_table: table.clone(),
        };
        checkpoint = checkpoint.verify_epoch(&proof).unwrap();
        history.add_epoch(parameters, &proof.finality.headers[0]);
        receipt.state_proofs.push(Encoded(StateProof {
            header: proof.finality.headers[0].clone(),
            chain_state,
            finality: None,
        }));
        receipt.epoch_proofs.push(Encoded(proof));
    }
    receipt.version = 3;
    let finality = certify_boundary(&checkpoint, 1, original.timestamp_ms, signer_count, &[]);
    let (summary, statement) = (&mut receipt.summary, finality.certificate.statement);
    (summary.height, summary.block_hash, summary.signer_risk) = (statement.height, statement.block, TABLE_RISK);
    receipt.proof.finality = Encoded(finality);
    let genesis = anchor.genesis();
    let file = json!({
        "version": 2,
        "genesis": genesis,
        "checkpoint": Encoded(checkpoint),
        "work_history": history.works.0,
        "boundary_timestamps_ms": history.timestamps_ms,
    });
    (receipt, file)
}

/// Returns `receipt` with the states that a client selects from a node that has those from `first_epoch` on.
async fn fetch_states(receipt: &Receipt, anchor: &TrustAnchor, first_epoch: u64) -> Receipt {
    let find_state = |epoch| (epoch >= first_epoch).then(|| receipt.state_proofs[epoch as usize - 1].0.clone());
    let mut fetched = receipt.clone();
    fetched.select_states(anchor, |epoch| std::future::ready(Ok(find_state(epoch)))).await.unwrap();
    fetched
}

/// Returns the `signer_risk` of an accepted receipt, and 1 for one that is refused because of its risk.
fn verify_risk(receipt: &Receipt, anchor: &TrustAnchor) -> Result<f64, ReceiptError> {
    match receipt.verify(anchor) {
        Err(ReceiptError::UnboundedRisk { epoch, summary }) => {
            assert_eq!(*summary, ReceiptSummary { signer_risk: 1.0, ..receipt.summary.clone() });
            assert_eq!(epoch, receipt.proof.finality.0.certificate.statement.epoch);
            Ok(1.0)
        }
        result => result.map(|summary| summary.signer_risk).inspect(|signer_risk| assert!(*signer_risk < 1.0)),
    }
}

/// Returns the `signer_risk` of `receipt` without its epoch proofs.
fn verify_from_checkpoint(receipt: &Receipt, checkpoint_file: &Value) -> f64 {
    let anchor = TrustAnchor::from_json(checkpoint_file.to_string().as_bytes()).unwrap();
    let state_proofs = Vec::from_iter(receipt.state_proofs.last().cloned());
    let receipt =
        Receipt { first_epoch: anchor.checkpoint().epoch, epoch_proofs: Vec::new(), state_proofs, ..receipt.clone() };
    verify_risk(&receipt, &anchor).unwrap()
}

/// The Python SDK's `test_receipt_risk.py` has the same cases.
#[tokio::test]
async fn a_receipt_is_refused_unless_the_certificates_cover_the_lost_work() {
    for (windows, signer_count, expected_risk) in [
        (&[(100, 100, 100, 7), (100, 100, 100, 7)][..], 7, TABLE_RISK),
        (&[(100, 100, 100, 7), (300, 100, 100, 7)], 7, TABLE_RISK),
        (&[(60, 100, 100, 10)], 7, 1.0),
        (&[(60, 100, 100, 10)], 9, TABLE_RISK),
        (&[(300, 100, 100, 10), (180, 100, 100, 10), (180, 100, 100, 10)], 7, 1.0),
        (&[(100, 100, 100, 7), (100, 60, 100, 10)], 7, 1.0),
        (&[(100, 100, 100, 7), (100, 60, 100, 10), (100, 60, 100, 10)], 7, 1.0),
        (&[(100, 100, 100, 7), (100, 60, 100, 10)], 9, TABLE_RISK),
        (&[(100, 60, 100, 10); 2], 7, 1.0),
        (&[(100, 60, 100, 10)], 9, TABLE_RISK),
        (&[(100, 31, 323, 7), (100, 31, 323, 7)], 7, TABLE_RISK),
        (&[(100, 31, 323, 7), (100, 20, 323, 10)], 7, 1.0),
        (&[(100, 12, 100, 10), (100, 12, 100, 10)], 7, 1.0),
        (&[(60, 100, 100, 7)], 9, 1.0),
        (&[(60, 100, 100, 7), (100, 100, 100, 8)], 7, TABLE_RISK),
    ] {
        let (receipt, checkpoint_file) = build_receipt_after(windows, signer_count).await;
        let anchor = TrustAnchor::from_genesis(serde_json::from_value(checkpoint_file["genesis"].clone()).unwrap());
        assert_eq!(verify_risk(&receipt, &anchor).unwrap(), expected_risk, "{windows:?}, {signer_count}");
        let fetched = fetch_states(&receipt, &anchor, 1).await;
        assert_eq!(verify_risk(&fetched, &anchor).unwrap(), expected_risk, "{windows:?}, {signer_count}");
        // A checkpoint keeps the lost work, and is trusted whatever the weight of its boundaries was.
        let expected_risk = if signer_count == 9 { TABLE_RISK } else { expected_risk };
        let checkpoint = TrustAnchor::from_json(checkpoint_file.to_string().as_bytes()).unwrap();
        assert_eq!(verify_risk(&fetched, &checkpoint).unwrap(), expected_risk, "{windows:?}, {signer_count}");
        assert_eq!(fetched.state_proofs.is_empty(), expected_risk == 1.0);
        assert_eq!(verify_from_checkpoint(&receipt, &checkpoint_file), expected_risk, "{windows:?}, {signer_count}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_node_that_joined_by_a_later_snapshot_proves_the_risk_of_a_healthy_network() {
    let (receipt, file) = build_receipt_after(&[(100, 100, 100, 7); 2], 7).await;
    let anchor = TrustAnchor::from_genesis(serde_json::from_value(file["genesis"].clone()).unwrap());
    let signer_risk = verify_risk(&fetch_states(&receipt, &anchor, u64::MAX).await, &anchor).unwrap();
    assert_eq!(signer_risk, TABLE_RISK, "known issue: the node has no chain state of those epochs");
}

#[tokio::test]
async fn a_checkpoint_of_version_1_does_not_hide_lost_work() {
    let (receipt, file) = build_receipt_after(&[(60, 100, 100, 10)], 7).await;
    let file = json!({"version": 1, "genesis": file["genesis"], "checkpoint": file["checkpoint"]});
    assert_eq!(verify_from_checkpoint(&receipt, &file), 1.0, "the file has no work_history");
}

#[tokio::test]
async fn stalls_that_have_lasted_for_weeks_count_as_lost_work() {
    let windows = [&[(100, 100, 100, 10)][..], &[(100, 70, 100, 10); 24]].concat();
    for windows in [&windows[..], &windows[1..]] {
        let (receipt, file) = build_receipt_after(windows, 7).await;
        assert_eq!(verify_from_checkpoint(&receipt, &file), 1.0, "{} windows", windows.len());
    }
}

#[tokio::test]
async fn stalls_since_the_first_epoch_count_as_lost_work() {
    let (receipt, file) = build_receipt_after(&[(100, 60, 100, 10); 2], 7).await;
    assert_eq!(verify_from_checkpoint(&receipt, &file), 1.0);
}

#[tokio::test]
async fn removed_or_altered_states_do_not_hide_lost_work() {
    let (receipt, file) = build_receipt_after(&[(100, 60, 100, 10); 2], 7).await;
    let anchor = TrustAnchor::from_genesis(serde_json::from_value(file["genesis"].clone()).unwrap());
    let verify_states = |version, state_proofs: &[Encoded<StateProof>]| {
        let receipt = Receipt { version, state_proofs: state_proofs.to_vec(), ..receipt.clone() };
        verify_risk(&receipt, &anchor)
    };
    assert_eq!(verify_states(1, &[]), Ok(1.0));
    assert_eq!(verify_states(3, &[]), Err(ReceiptError::Version(3)));
    assert_eq!(verify_states(1, &receipt.state_proofs), Err(ReceiptError::Version(1)));

    let (other_receipt, _) = build_receipt_after(&[(100, 60, 167, 10); 2], 7).await;
    assert_eq!(verify_risk(&other_receipt, &anchor).unwrap(), TABLE_RISK);
    let (Encoded(original), Encoded(other)) =
        (receipt.state_proofs.last().unwrap(), other_receipt.state_proofs.last().unwrap());
    let later_header = BlockHeader { height: other.header.height + EPOCH_LENGTH, ..other.header.clone() };
    for states in [
        vec![other.clone()],
        vec![original.clone(), other.clone()],
        vec![StateProof { chain_state: other.chain_state.clone(), ..original.clone() }],
        vec![StateProof { header: later_header, ..other.clone() }],
        vec![StateProof { finality: Some(receipt.proof.finality.0.clone()), ..other.clone() }],
    ] {
        assert!(verify_states(3, &Vec::from_iter(states.into_iter().map(Encoded))).is_err());
    }
}

#[tokio::test]
async fn a_boundary_that_all_signers_have_certified_needs_no_state() {
    for (boundary_signer_count, expected_risk) in [(10, TABLE_RISK), (9, 1.0)] {
        let (mut receipt, file) = build_receipt_after(&[(100, 60, 100, boundary_signer_count); 2], 9).await;
        let anchor = TrustAnchor::from_genesis(serde_json::from_value(file["genesis"].clone()).unwrap());
        receipt.state_proofs.drain(..receipt.state_proofs.len() - 1);
        assert_eq!(verify_risk(&receipt, &anchor).unwrap(), expected_risk);
    }
}

/// Each epoch has a reference hash rate, percentages of `f` and `majority`, and a signer count.
#[tokio::test]
async fn a_table_states_its_thresholds() {
    let Fixture { node: _node, client, anchor, settled_id, .. } = create_fixture(0);
    let original = client.get_receipt(&settled_id, &anchor).await.unwrap();
    let mut keys = Vec::from_iter((0..10).map(|index| SecretKey::derive_insecure("test-signer", index)));
    keys.sort_by_key(SecretKey::public_key);
    let build_table = |&(rate, attacker_percentage, majority_percentage, _): &(u128, u32, u32, u16)| SignerTable {
        signers: keys.iter().map(|key| Signer { key: key.public_key(), weight: 1 }).collect(),
        signer_risk: TABLE_RISK,
        bounds: Some(TableBounds {
            reference_hash_rate: HashRate(rate),
            mined_share: 0,
            attacker_share: attacker_percentage * 10_000,
            majority_share: majority_percentage * 10_000,
        }),
    };
    for (epochs, expected) in [
        (&[(100, 26, 64, 7), (100, 26, 64, 7)][..], TABLE_RISK),
        (&[(100, 26, 64, 7), (100, 42, 104, 7)], 1.0),
        (&[(100, 26, 64, 7), (100, 42, 104, 8)], TABLE_RISK),
        (&[(100, 42, 104, 7), (100, 42, 104, 10)], 1.0),
        (&[(100, 42, 104, 7), (100, 26, 64, 7)], TABLE_RISK),
        (&[(100, 42, 104, 8), (60, 26, 64, 7)], TABLE_RISK),
        // A history that may have a rival has lowered the rate.
        (&[(100, 42, 104, 7), (60, 26, 64, 10), (60, 26, 64, 10)], 1.0),
    ] {
        let mut checkpoint = Checkpoint { epoch: 1, table: build_table(&epochs[0]), ..anchor.checkpoint().clone() };
        let file = json!({"version": 1, "genesis": anchor.genesis(), "checkpoint": Encoded(checkpoint.clone())});
        let mut receipt = Receipt { first_epoch: 1, epoch_proofs: Vec::new(), ..original.clone() };
        for (index, epoch_figures) in epochs.iter().enumerate() {
            let (height, next_table) = (checkpoint.get_end_height(), build_table(&epochs[(index + 1) % epochs.len()]));
            let header = BlockHeader {
                height,
                next_table_hash: Some(next_table.compute_hash()),
                ..original.proof.finality.0.headers[0].clone()
            };
            let Checkpoint { epoch, boundary, .. } = checkpoint;
            let statement = Statement { epoch, boundary, height, block: header.compute_hash(), phase: Phase::Commit };
            let signatures = (0..epoch_figures.3)
                .zip(&keys)
                .map(|(index, key)| (index, key.sign(&statement.compute_signing_hash())));
            let finality = FinalityProof::new(
                vec![header],
                Certificate { statement, signatures: Vec::from_iter(signatures).into() },
            );
            (receipt.summary.height, receipt.summary.block_hash, receipt.summary.signer_risk) =
                (height, statement.block, TABLE_RISK);
            receipt.proof.finality = Encoded(finality.clone());
            let proof = EpochProof { finality, next_table };
            checkpoint = checkpoint.verify_epoch(&proof).unwrap();
            receipt.epoch_proofs.push(Encoded(proof));
        }
        receipt.epoch_proofs.pop();
        let anchor = TrustAnchor::from_json(file.to_string().as_bytes()).unwrap();
        assert_eq!(verify_risk(&receipt, &anchor).unwrap(), expected, "{epochs:?}");
    }
}

#[tokio::test]
async fn receipt_of_a_batch_proves_only_a_settled_payment() {
    let node = crate::start_node();
    let (client, anchor) = (create_client(&[&node]), TrustAnchor::from_genesis(node.genesis().clone()));
    let payments = [("skipped", 1), ("rejected", u64::MAX / 2), ("settled", 3)]
        .map(|(key, amount)| crate::create_payment(key, amount));
    node.finalize_transactions(&[node.sign_batch(0, 1, payments[..1].to_vec())]);
    let transaction = node.sign_batch(0, 1, payments.to_vec());
    node.finalize_transactions(std::slice::from_ref(&transaction));
    let receipt = client.get_payment_receipt(transaction.id(), Some(payments[2].id), &anchor).await.unwrap();
    assert_eq!(Vec::from_iter(receipt.verify(&anchor).unwrap().transfers.iter().map(|transfer| transfer.amount)), [3]);
    let result = client.get_receipt(transaction.id(), &anchor).await;
    assert!(matches!(result, Err(Error::Receipt(ReceiptError::SeveralPayments))));
    let legs = nilvara_client::api::list_legs(&transaction);
    for (leg, reason) in legs.zip([Reason::Duplicate, Reason::InsufficientFunds]) {
        let result = client.get_payment_receipt(transaction.id(), leg.payment_id, &anchor).await;
        assert!(matches!(result, Err(Error::Receipt(ReceiptError::Rejected(actual))) if actual == reason));
        let view = leg.to_view(node.genesis()).unwrap();
        for transfers in [vec![view.clone()], vec![receipt.summary.transfers[0].clone(), view], Vec::new()] {
            let mut forged = receipt.clone();
            forged.summary.transfers = transfers;
            assert!(forged.verify(&anchor).is_err());
        }
    }
}
