use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_client::Receipt;
use nilvara_consensus::{SIGNING_STATE_VERSION, decode_signing_state, signing::DurableState};
use nilvara_fuzz::{Format, decode_canonical, fuzz_decoder};
use nilvara_ledger::{BlockContext, Ledger, MempoolLimits, Origin, Selection, SnapshotImporter, SnapshotManifest};
use nilvara_types::*;
use serde_json::Value;

use crate::{read_genesis_vector, read_vector};

fn fuzz_type<T: BorshSerialize + BorshDeserialize>(samples: &[T], mut check_value: impl FnMut(T) -> bool) {
    let samples: Vec<_> = samples.iter().map(encode).collect();
    let name = std::any::type_name::<T>();
    fuzz_decoder(name, Format::Binary, &samples, |bytes| decode_canonical(bytes).is_some_and(&mut check_value));
}

fn list_transactions() -> Vec<Transaction> {
    let texts = read_vector::<Vec<Value>>("/transactions").into_iter().map(|vector| vector["encoding"].clone());
    let decode_text = |text: Value| decode_canonical(&hex::decode(text.as_str().unwrap()).unwrap()).unwrap();
    texts
        .chain([read_vector("/acceptance")])
        .map(decode_text)
        .chain(sign_version_3_samples())
        .chain(sign_batch_samples())
        .collect()
}

/// Returns an issue of a currency and a change of the signing policy.
fn sign_version_3_samples() -> [Transaction; 2] {
    let (genesis, [key, other]) =
        (read_genesis_vector(), [0, 1].map(|index| SecretKey::derive_insecure("fuzz", index)));
    let asset = IssuedCurrency::new("USD", key.address()).unwrap().into();
    let issue = Transfer { recipient: other.address(), asset, amount: 5, reference: String::new() };
    let operations = [
        (0, Operation::Transfer(issue)),
        (1, Operation::SetPolicy(SigningPolicy::new(1, vec![key.address(), other.address()]).unwrap())),
    ];
    operations.map(|(lane, operation)| {
        let body = TransactionBody::create_cancellation(key.address(), lane, 0, genesis.operation_fee);
        TransactionBody { operations: vec![operation], ..body }.sign(&genesis.compute_network_id(), &key).unwrap()
    })
}

/// Returns batches with every action, a fee payer and each flag. Their senders are each other's counterparties.
fn sign_batch_samples() -> Vec<Transaction> {
    let (genesis, keys) = (read_genesis_vector(), [2, 3].map(|index| SecretKey::derive_insecure("fuzz", index)));
    let (network_id, [first, second]) = (genesis.compute_network_id(), keys.each_ref().map(SecretKey::address));
    let transfer = Action::Transfer(Transfer { recipient: first, asset: 1.into(), amount: 5, reference: "A-1".into() });
    let (maker_asset, taker_asset) = (IssuedCurrency::new("USD", first).unwrap().into(), Asset::NATIVE);
    let trade =
        Trade { maker_asset, maker_amount: 7, taker: second, taker_asset, taker_amount: 9, reference: String::new() };
    let retention = Retention { account: first, id: PaymentId([3; 16]), duration_seconds: 60 };
    let decision = Action::Decide(Decision { sender: second, payment_id: PaymentId([4; 16]), posted_amount: 1 });
    let queued_trade = Action::Queue(Instruction { not_before_ms: 5, terms: Terms::Trade(trade.clone()) }.into());
    let samples = [
        (0, None, vec![transfer.clone(), Action::Cancel, Action::Close, Action::Retain(retention), decision]),
        (0, Some(Role::Taker), vec![queued_trade]),
        (1, Some(Role::FeePayer), vec![transfer.clone(), transfer]),
        (0, Some(Role::Taker), vec![Action::Exchange(trade.into())]),
        (1, None, vec![Action::SetPolicy(SigningPolicy::new(1, vec![first, second]).unwrap())]),
    ];
    let mut ids = (0..).map(|byte| PaymentId([byte; 16]));
    let sign_sample = |(index, role, actions): (usize, Option<Role>, Vec<Action>)| {
        let create_payment = |(action, id)| Payment::new(id, role.map(|_| 1_000), action);
        let mut batch = Batch {
            sender: keys[index].address(),
            fee_payer: role.map(|_| keys[1 - index].address()),
            checked_height: 0,
            fee: 0,
            nonce: 1,
            is_atomic: role == Some(Role::FeePayer),
            is_long_lived: role == Some(Role::Taker),
            payments: actions.into_iter().zip(&mut ids).map(create_payment).collect(),
        };
        batch.fee = genesis.operation_fee * batch.count_fee_units(2);
        let mut signed = SignedBatch::from(batch);
        signed.add_signature(&network_id, Role::Sender, &keys[index]);
        role.into_iter().for_each(|role| signed.add_signature(&network_id, role, &keys[1 - index]));
        Transaction::from_batch(signed).unwrap()
    };
    samples.map(sign_sample).into()
}

/// Returns a ledger in which each sender of `transactions` holds every asset.
fn create_ledger(mut genesis: Genesis, transactions: &[Transaction]) -> Ledger {
    let list_balances = |account| (0..3).map(move |asset| OpeningBalance { account, asset, amount: 1 << 56 });
    let balances: Vec<_> = transactions.iter().flat_map(|sample| list_balances(*sample.sender())).collect();
    genesis.opening_balances_hash = compute_opening_balances_hash(&balances);
    Ledger::from_genesis(genesis.into(), &balances, MempoolLimits::default()).unwrap()
}

#[test]
fn mutated_transactions_never_verify_and_execute_without_panic() {
    let (genesis, samples) = (read_genesis_vector(), list_transactions());
    fuzz_type(&samples, |transaction| {
        let is_valid = verify_transactions(&genesis.compute_network_id(), std::slice::from_ref(&transaction));
        assert_eq!(is_valid, samples.contains(&transaction));
        // The ledger verifies no signature, so this is what a sender can do with its own key.
        let (mut ledger, transactions) = (create_ledger(genesis.clone(), &samples), [transaction]);
        ledger.admit_transactions(&transactions, Origin::Local, Default::default());
        let selections = [
            Selection::Given(&transactions),
            Selection::Mempool { arrived_by: Default::default(), max_bytes: u64::MAX },
        ];
        for selection in selections {
            ledger.build_payload(BlockContext::new(ledger.final_hash(), 1, 0), &[], selection).unwrap();
        }
        true
    });
}

#[test]
fn mutated_epoch_proofs_never_verify() {
    let receipts: Vec<Receipt> = read_vector("/receipts");
    let sample = receipts.into_iter().flat_map(|receipt| receipt.epoch_proofs).next().unwrap().0;
    let checkpoint = Checkpoint::from_genesis(&read_genesis_vector());
    fuzz_type(&[(checkpoint.clone(), sample.clone())], |(other_checkpoint, proof)| {
        assert_eq!(checkpoint.verify_epoch(&proof).is_ok(), proof == sample);
        other_checkpoint.verify_epoch(&proof).is_ok()
    });
}

#[test]
fn executed_blocks_have_one_encoding() {
    let block = Arc::new(read_genesis_vector().build_block());
    let rejections = Rejections(vec![nilvara_types::Rejection::new(1, RejectionReason::Expired)]);
    fuzz_type(&[ExecutedBlock { block, payload: list_transactions().into(), rejections }], |_| true);
}

#[test]
fn signing_records_have_one_encoding() {
    let evidence = vec![read_vector::<Receipt>("/receipts/0").proof.finality.0.certificate];
    let sample = encode(&(SIGNING_STATE_VERSION, DurableState::default(), evidence));
    // Format 6: two heights, four rates, the requirement, one epoch's rates, the last boundary, one lowered risk and a height.
    let inclusion = (vec![[512_f32; 3]], 1_u64, Some((1_000_u64, 512_u128)));
    let basis = encode(&(
        6_u8,
        [20_u64; 2],
        ([512_f64; 2], Some([512_f64; 2])),
        2_u8,
        inclusion,
        vec![(20_u64, 1e-30_f64)],
        Some(5_u64),
    ));
    assert_eq!(nilvara_consensus::decode_lowered_risks(&basis), [(20, 1e-30)]);
    // Format 7: the requirement, the accepted rate with its height, an approval, one lowered risk and the level.
    type CurrentBasis = (u8, (u64, u8), (u128, u64), Option<(ParameterProposal, u64)>, Vec<(u64, f64)>, u8);
    let proposal =
        ParameterProposal { sequence: 0, change: ParameterChange { block_version: Some(5), ..Default::default() } };
    let current_basis = encode::<CurrentBasis>(&(7, (20, 2), (512, 20), Some((proposal, 24)), vec![(20, 1e-30)], 2));
    assert_eq!(nilvara_consensus::decode_lowered_risks(&current_basis), [(20, 1e-30)]);
    let samples = [basis, current_basis, Vec::new()].map(|basis| [basis, sample.clone()].concat());
    fuzz_decoder("signing state", Format::Binary, &samples, |bytes| {
        let Ok((Some(state), evidence)) = decode_signing_state(Some(bytes)) else { return false };
        type Basis = (
            u8,
            [u64; 2],
            ([f64; 2], Option<[f64; 2]>),
            u8,
            (Vec<[f32; 3]>, u64, Option<(u64, u128)>),
            Vec<(u64, f64)>,
            Option<u64>,
        );
        let basis = match bytes[0] {
            6 => encode(&<Basis as borsh::BorshDeserialize>::deserialize(&mut &bytes[..]).unwrap()),
            7 => encode(&<CurrentBasis as borsh::BorshDeserialize>::deserialize(&mut &bytes[..]).unwrap()),
            _ => Vec::new(),
        };
        assert_eq!([basis, encode(&(SIGNING_STATE_VERSION, state, evidence))].concat(), bytes);
        true
    });
}

/// Returns a ledger after one block of `version`.
fn create_advanced_ledger(genesis: &Genesis, version: u8, transactions: &[Transaction]) -> Ledger {
    let mut ledger = create_ledger(genesis.clone(), &list_transactions());
    let context = BlockContext { version, ..BlockContext::new(ledger.final_hash(), 1, 0) };
    let built = ledger.build_payload(context, &[], Selection::Given(transactions)).unwrap();
    let header = BlockHeader {
        version,
        height: 1,
        parent: context.parent,
        payload: built.commitment(),
        ..BlockHeader::default()
    };
    ledger.apply_final(&Block::from_header(header), built.transactions().clone()).unwrap();
    ledger
}

/// Returns whether the snapshot is accepted, in which case it must export unchanged and execute a block.
fn import_snapshot(genesis: &Arc<Genesis>, manifest: SnapshotManifest, chunks: Vec<Vec<u8>>) -> bool {
    let mut header = BlockHeader { height: 1, ..BlockHeader::default() };
    header.payload.state_root = Some(manifest.compute_root());
    let mut importer = SnapshotImporter::new(&header, manifest).unwrap();
    if !chunks.iter().enumerate().all(|(index, chunk)| importer.add_chunk(index, chunk).is_ok()) {
        return false;
    }
    let Ok(mut ledger) = Ledger::from_snapshot(genesis.clone(), importer, MempoolLimits::default()) else {
        return false;
    };
    assert_eq!(ledger.export_snapshot().read_chunks().unwrap(), chunks);
    ledger
        .build_payload(BlockContext::new(ledger.final_hash(), 2, 0), &[], Selection::Given(&list_transactions()))
        .is_ok()
}

/// The hashes are recomputed after each mutation, which would otherwise never reach the decoder.
#[test]
fn mutated_ledger_snapshots_of_version_3_are_refused_or_usable() {
    let genesis = Arc::new(read_genesis_vector());
    let samples = [Vec::new(), list_transactions()].map(|transactions| {
        let export = create_advanced_ledger(&genesis, 3, &transactions).export_snapshot();
        let SnapshotManifest::Legacy(manifest) = export.manifest() else { panic!("{:?}", export.manifest()) };
        ([manifest.account_count, manifest.cell_count, manifest.currency_count], export.read_chunks().unwrap())
    });
    fuzz_type(&samples, |([account_count, cell_count, currency_count], chunks)| {
        let chunk_hashes = chunks.iter().map(|chunk| Hash::compute_raw(Domain::LedgerChunk, chunk)).collect();
        let manifest = nilvara_ledger::LegacyManifest { account_count, cell_count, currency_count, chunk_hashes };
        import_snapshot(&genesis, SnapshotManifest::Legacy(manifest), chunks)
    });
}

/// A chunk is decoded before it is hashed, so each mutation reaches the decoder.
#[test]
fn mutated_ledger_snapshots_are_refused_or_usable() {
    let genesis = Arc::new(read_genesis_vector());
    let export = create_advanced_ledger(&genesis, BLOCK_VERSION, sign_batch_samples().as_ref()).export_snapshot();
    fuzz_type(&[(export.manifest().clone(), export.read_chunks().unwrap())], |(manifest, chunks)| {
        import_snapshot(&genesis, manifest, chunks)
    });
}
