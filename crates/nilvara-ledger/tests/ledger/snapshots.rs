use nilvara_ledger::*;
use nilvara_types::*;

use crate::fixture::*;

/// Enough accounts for several chunks.
const ACCOUNT_COUNT: u32 = 140_000;

fn advance_to_snapshot(chain: &mut Chain) {
    for _ in 0..SNAPSHOT_INTERVAL {
        let sequence = chain.ledger.final_height();
        let recipients = [ACCOUNT_COUNT - 1, ACCOUNT_COUNT + sequence as u32];
        let operations = recipients.map(|recipient| create_transfer(recipient, NATIVE_ASSET, 1));
        chain.settle_all(&[create_transaction(0, 0, sequence, &operations)]);
    }
}

#[test]
fn export_outlives_later_blocks_and_each_chunk_verifies_alone() {
    let setup = Setup::new(&(0..ACCOUNT_COUNT).map(|account| (account, NATIVE_ASSET, 100_000)).collect::<Vec<_>>());
    let mut chain = setup.create_chain();
    advance_to_snapshot(&mut chain);
    let (export, final_block) = (chain.ledger.export_snapshot(), chain.final_block.clone());
    advance_to_snapshot(&mut chain);

    let mut importer = SnapshotImporter::new(final_block.header(), export.manifest().clone()).unwrap();
    let chunks: Vec<_> = export.read_chunks().unwrap();
    assert_eq!(chunks.len(), 4);
    for (index, chunk) in chunks.iter().enumerate().rev() {
        let mut corrupt_chunk = chunk.clone();
        corrupt_chunk[0] ^= 1;
        assert_eq!(importer.add_chunk(index, &corrupt_chunk), Err(SnapshotError::ChunkMismatch(index)));
        assert_eq!(importer.add_chunk(index + 1, chunk), Err(SnapshotError::ChunkMismatch(index + 1)));
        importer.add_chunk(index, chunk).unwrap();
        assert!(importer.list_missing_chunks().into_iter().eq(0..index));
    }
    let ledger = Ledger::from_snapshot(setup.genesis.into(), importer, setup.limits).unwrap();
    let mut restored = Chain { ledger, final_block, version: BLOCK_VERSION };
    assert_eq!(restored.get_account(ACCOUNT_COUNT - 1).balances, [(NATIVE_ASSET, 100_004)]);
    advance_to_snapshot(&mut restored);
    assert_eq!(restored.final_block, chain.final_block);
}

#[test]
fn export_outlives_many_changes_and_an_installation() {
    let setup = Setup::with_two_accounts();
    let (mut source, mut lagging) = (setup.create_chain(), setup.create_chain());
    let expected: Vec<_> = source.ledger.export_snapshot().read_chunks().unwrap();
    let exports = [source.ledger.export_snapshot(), lagging.ledger.export_snapshot()];
    let operations = vec![create_transfer(2, NATIVE_ASSET, 1); MAX_OPERATIONS];
    let transactions: Vec<_> = (0..100).map(|sequence| create_transaction(0, 0, sequence, &operations)).collect();
    for block in transactions.chunks(25) {
        source.settle_all(block);
    }
    lagging.settle_all(&transactions[..25]);
    lagging.ledger.install_snapshot(source.copy_snapshot()).unwrap();
    for export in exports {
        assert_eq!(export.read_chunks().unwrap(), expected);
    }
}

#[test]
fn installation_keeps_readers_and_unconsumed_transactions() {
    let setup = Setup::with_two_accounts();
    let (mut source, mut lagging) = (setup.create_chain(), setup.create_chain());
    advance_to_snapshot(&mut source);
    let outdated = source.copy_snapshot();
    advance_to_snapshot(&mut source);
    let reader = lagging.ledger.reader();
    lagging.ledger.admit_transactions(&[create_noop(0, 0), create_noop(1, 0)], Origin::Local, START);
    lagging.propose_block(WHOLE_MEMPOOL);

    let manifest = source.ledger.export_snapshot().manifest().clone();
    let altered = SnapshotManifest::EMPTY;
    assert_eq!(SnapshotImporter::new(source.final_block.header(), altered).err(), Some(SnapshotError::ManifestRoot));
    let incomplete = SnapshotImporter::new(source.final_block.header(), manifest).unwrap();
    assert_eq!(lagging.ledger.install_snapshot(incomplete), Err(SnapshotError::MissingChunk(0)));

    lagging.ledger.install_snapshot(source.copy_snapshot()).unwrap();
    assert_eq!(lagging.ledger.install_snapshot(outdated), Err(SnapshotError::Outdated { height: 4, final_height: 8 }));
    assert_eq!(reader.get_account(&derive_key(0)), source.get_account(0));
    assert_eq!(lagging.ledger.final_hash(), source.final_block.hash());
    assert_eq!(lagging.ledger.list_local_waiting(START, 10), [create_noop(1, 0)]);
}

/// Records do not show their history. Sync refuses such a snapshot by the headers, before it reaches the ledger.
#[test]
fn snapshot_of_another_history_leaves_no_record_of_the_replaced_state() {
    let setup = Setup::with_two_accounts();
    // The first state differs in a cell key, and the second has more accounts than the snapshot.
    for recipient_count in [1, 20] {
        let [mut source, mut chain] = [(); 2].map(|()| setup.create_chain());
        advance_to_snapshot(&mut source);
        let transfers = Vec::from_iter((1..=recipient_count).map(|recipient| create_transfer(recipient, USD, 1)));
        chain.settle_all(&[create_transaction(0, 7, 0, &transfers)]);
        let payment = create_transaction(1, 0, 0, &[create_transfer(ACCOUNT_COUNT, EUR, 1)]);
        chain.propose_block(Selection::Given(&[payment]));
        chain.ledger.install_snapshot(source.copy_snapshot()).unwrap();
        chain.final_block = source.final_block.clone();
        for account in (0..=recipient_count).chain([ACCOUNT_COUNT]) {
            assert_eq!(chain.get_account(account), source.get_account(account));
        }
        [&mut source, &mut chain].into_iter().for_each(advance_to_snapshot);
        assert_eq!(chain.final_block, source.final_block);
        assert_eq!(chain.ledger.export_snapshot().read_chunks(), source.ledger.export_snapshot().read_chunks());
    }
}

#[test]
fn an_incomplete_snapshot_is_refused_and_changes_nothing() {
    let setup = Setup::with_two_accounts();
    let [mut source, mut chain] = [(); 2].map(|()| setup.create_chain());
    advance_to_snapshot(&mut source);
    let expected = chain.ledger.export_snapshot().read_chunks().unwrap();
    let payment = create_transaction(1, 0, 0, &[create_transfer(ACCOUNT_COUNT, EUR, 1)]);
    let (block, _) = chain.propose_block(Selection::Given(&[payment]));
    let importer =
        SnapshotImporter::new(source.final_block.header(), source.ledger.export_snapshot().manifest().clone());
    assert_eq!(chain.ledger.install_snapshot(importer.unwrap()), Err(SnapshotError::MissingChunk(0)));
    assert_eq!(chain.ledger.export_snapshot().read_chunks().unwrap(), expected);
    chain.finalize_block(&block);
    assert_eq!(chain.get_account(ACCOUNT_COUNT).balances, [(EUR, 1)]);
}

#[test]
fn an_earlier_state_of_version_3_is_rebuilt_from_its_values() {
    let mut chain = Chain { version: 3, ..Setup::with_two_accounts().create_chain() };
    chain.settle_all(&[create_transaction(0, 0, 0, &[create_transfer(1, create_currency(0), 7)])]);
    let (values, expected) =
        (chain.ledger.export_snapshot().read_chunks().unwrap().pop().unwrap(), chain.get_account(1));
    chain.settle_all(&[create_transaction(
        1,
        0,
        0,
        &[create_transfer(2, create_currency(0), 3), create_transfer(0, create_currency(1), 1)],
    )]);
    let values = Vec::from_iter(values.as_chunks().0.iter().copied().map(u64::from_le_bytes));
    let state = chain.ledger.capture_legacy_state(&values, &nilvara_state::MemoryBackend::default(), "").unwrap();
    assert_eq!(state.read_account(&derive_key(1)), Ok(AccountState { final_height: 0, ..expected }));
    assert_eq!(state.read_account(&derive_key(2)), Ok(AccountState::default()));
}

#[test]
fn chunk_encoding_of_version_3_is_pinned() {
    let mut chain = Chain { version: 3, ..Setup::new(&[(0, EUR, 0x0102), (1, NATIVE_ASSET, FEE + 7)]).create_chain() };
    chain.settle_all(&[create_transaction(1, 0x0304, 0, &[Operation::Noop])]);
    let expected = [
        [derive_key(0).0, derive_key(1).0].concat(),
        [[0, 0, 0, 0, 2, 0, 0, 0], [1, 0, 0, 0, 0, 0, 0, 0], [1, 0, 0, 0, 4, 3, 1, 0]].concat(),
        [0x0102, 7, 1].map(u64::to_le_bytes).concat(),
    ];
    assert_eq!(chain.ledger.export_snapshot().read_chunks().unwrap(), expected);
}

#[test]
fn record_encoding_is_pinned() {
    let mut chain = Setup::new(&[(0, EUR, 0x0102), (0, NATIVE_ASSET, FEE + 7)]).create_chain();
    chain.settle_all(&[create_transaction(0, 3, 0, &[Operation::Noop])]);
    let (address, chunk) = (derive_key(0).0, chain.ledger.export_snapshot().read_chunks().unwrap().concat());
    let account = [&[42, 0, 33, 1][..], &address, &[0x13, 8, 0x82, 2, 0, 7, 13, 1]].concat();
    let lane = [&[52, 0, 17, 2][..], &LaneKey::new(&derive_key(0), 3).0, &address, &[3, 0]].concat();
    assert!(
        [account, lane].iter().all(|record| chunk.windows(record.len()).any(|window| window == record)),
        "{chunk:?}"
    );
}
