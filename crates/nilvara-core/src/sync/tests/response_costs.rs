//! The memory and the CPU time of checking the costliest false item of each kind. `journal/peer-limits.md` lists the results.

use std::{sync::Arc, time::Duration};

use nilvara_columns::FrameWriter;
use nilvara_fuzz::measure_usage;
use nilvara_types::*;

use super::build_history;
use crate::sync::{protocol::PeerStatus, run_download::verify_run, test_history::create_key, verification::*, *};

const MAX_CPU_TIME: Duration = Duration::from_secs(15);

/// Returns `prefix`, and a list of as many copies of `element` as leave 1 KiB of `max_length` for `suffix`.
fn fill_item(max_length: u64, prefix: &[u8], element: &[u8], suffix: &[u8]) -> Vec<u8> {
    let count = (max_length as usize - prefix.len() - 1024) / element.len();
    [prefix, &encode(&(count as u32)), &element.repeat(count), suffix].concat()
}

#[test]
fn the_costliest_false_item_of_each_kind_stays_within_its_memory_and_cpu_time() {
    let history = build_history(4);
    let setup = SyncSetup::new(history.genesis.clone(), Arc::new(create_key()));
    let (checkpoint, executed) = (Checkpoint::from_genesis(&history.genesis), &history.blocks[&4]);
    let (header, proof, key) = (executed.block.header(), &history.proofs[&1], create_key());
    let (first_height, last_height, height) = (4, 4, 4);
    let operations = vec![Operation::Noop; 256];
    let body = TransactionBody {
        sender: key.public_key(),
        lane: 0,
        sequence: 0,
        expiry_height: 9,
        fee: 1,
        operations,
        nonce: None,
    };
    let no_ops = encode(&Transaction::new(body, Signature([0; 64])).unwrap());
    let proposal = RecoveryProposal {
        reporters: [(key.public_key(), borsh::BorshDeserialize::deserialize(&mut &[0; 256][..]).unwrap())].into(),
        ..RecoveryProposal::default()
    };
    let recovery =
        encode(&RecoveryCertificate { proposal, approvals: [(key.public_key(), Signature([0; 64]))].into() });
    // The certified header of a full block, whose transactions the peer replaces.
    let max_block_length = Item::Block { height }.get_max_length(history.genesis.parameters.max_payload_bytes);
    let transaction_count = (max_block_length as usize - 2048) / no_ops.len();
    let payload = PayloadCommitment { transaction_count: transaction_count as u32, ..header.payload };
    let large_header = BlockHeader { payload, ..header.clone() };
    let signature = key.sign(&large_header.compute_signing_hash());
    let large_block = Arc::new(Block::new(large_header.clone(), BlockBody::default(), signature).unwrap());
    let (block, rejections) = (encode(&large_block), encode(&Rejections::default()));
    let mut violations = Vec::new();
    for (item, max_mebibytes) in [
        (Item::Status { height }, 1),
        (Item::Proof { first_height, last_height }, 32),
        (Item::EpochProof { epoch: 0 }, 16),
        (Item::Headers { first_height, last_height }, 16),
        (Item::SnapshotMetadata { height }, 192),
        (Item::SnapshotChunk { height, index: 0 }, 16),
        (Item::Block { height }, 256),
        (Item::Blocks { first_height, last_height, prunes_signatures: false }, 512),
    ] {
        let max_length = item.get_max_length(history.genesis.parameters.max_payload_bytes);
        let (metadata, _) = history.snapshot.as_ref().unwrap();
        let bytes = match item {
            Item::Status { .. } => vec![0; max_length as usize],
            Item::Proof { .. } => fill_item(max_length, &[0; 4], &recovery, &encode(proof)),
            Item::EpochProof { .. } => fill_item(max_length, &encode(proof), &[0; 40], &[0; 9]),
            Item::Headers { .. } => fill_item(max_length, &[], &encode(&BlockHeader::default()), &[]),
            Item::SnapshotMetadata { .. } => {
                let manifest = fill_item(max_length - 1024, &metadata.ledger_manifest[..1], &[0; 37], &[]);
                encode(&SnapshotMetadata { ledger_manifest: manifest, ..metadata.clone() })
            }
            Item::SnapshotChunk { .. } => vec![0; max_length as usize],
            Item::Block { .. } => {
                [&block[..], &encode(&(transaction_count as u32)), &no_ops.repeat(transaction_count), &rejections]
                    .concat()
            }
            Item::Blocks { .. } => {
                let mut writer = FrameWriter::default();
                let payload = vec![borsh::from_slice(&no_ops).unwrap(); transaction_count];
                writer.push_record(&ExecutedBlock {
                    block: large_block.clone(),
                    payload: payload.into(),
                    ..executed.clone()
                });
                writer.end_frame();
                writer.encode_frames().frames.pop().unwrap()
            }
        };
        let (_, mut importer) = verify_snapshot_metadata(&key, header, &encode(metadata)).unwrap();
        let (peak_bytes, cpu_time) = measure_usage(|| {
            let is_accepted = match item {
                Item::Status { .. } => borsh::from_slice::<PeerStatus>(&bytes).is_ok(),
                Item::Proof { .. } => verify_proof(&setup, &checkpoint, 1, &bytes).is_ok(),
                Item::EpochProof { .. } => verify_epoch(&setup, &checkpoint, &bytes).is_ok(),
                Item::Headers { .. } => borsh::from_slice::<Vec<BlockHeader>>(&bytes).unwrap().len() == 1,
                Item::SnapshotMetadata { .. } => verify_snapshot_metadata(&key, header, &bytes).is_ok(),
                Item::SnapshotChunk { .. } => importer.add_chunk(0, &bytes).is_ok(),
                Item::Block { .. } => verify_block(&key, &large_header, &bytes).is_ok(),
                Item::Blocks { .. } => verify_run(&setup, item, std::slice::from_ref(&large_header), &bytes).is_ok(),
            };
            assert!(!is_accepted, "{item:?}");
        });
        let result = format!("{item:?}: {} bytes take {} MiB and {cpu_time:.1?}", bytes.len(), peak_bytes >> 20);
        println!("{result}");
        violations.extend((peak_bytes > max_mebibytes << 20 || cpu_time > MAX_CPU_TIME).then_some(result));
    }
    assert!(violations.is_empty(), "{violations:#?}");
}
