//! Random blocks, look-ups, merges and crashes against a model: wherever a view claims an account, it has all its payments.

use std::{collections::HashMap, fs, sync::Arc};

use nilvara_api::TransactionResult;
use nilvara_storage::{BlockSummary, StoreOptions};
use nilvara_types::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    AccountView, IndexDatabase, IndexOptions, Location, TableBuilder,
    database::Merge,
    keys::{Item, KeyHasher},
    manifest::{AccountMark, Version1Manifest},
    record::{Record, StoredRecord},
    table::{TableWriter, get_table_path},
};

const ACCOUNT_COUNT: u8 = 6;
const RECENT_HEIGHT_COUNT: u64 = 5;

fn derive_address(account: u8) -> PublicKey {
    PublicKey(Hash::compute(Domain::KeyDerivation, &account).0)
}

fn derive_id(height: u64) -> PaymentId {
    Hash::compute(Domain::KeyDerivation, &height).into()
}

/// Returns the batch of `account` in the block at `height`, which cancels one id.
fn create_batch(account: u8, height: u64) -> (Location, Transaction) {
    let (sender, payments) = (derive_address(account), vec![Payment::new(derive_id(height), None, Action::Cancel)]);
    let batch = Batch {
        sender,
        fee_payer: None,
        checked_height: 0,
        fee: 0,
        nonce: 0,
        is_atomic: false,
        is_long_lived: false,
        payments,
    };
    let sender_approvals = ApprovalList(vec![Approval { key: sender, signature: Signature::ZERO }]);
    let transaction = Transaction::from_batch(SignedBatch { sender_approvals, ..batch.into() }).unwrap();
    (Location { height, transaction_index: account.into() }, transaction)
}

fn build_table(database: &IndexDatabase, batches: impl Iterator<Item = (Location, Transaction)>) -> TableBuilder {
    let mut builder = database.create_builder();
    for (location, transaction) in batches {
        builder.add_transaction(
            location,
            TransactionResult { transaction: &transaction, rejections: &[] },
            false,
            true,
        );
    }
    builder
}

fn add_block(database: &IndexDatabase, height: u64) {
    let risk = BlockRisk { vote_risk: None, signer_risk: 0.0 };
    let block = BlockSummary {
        height,
        hash: Hash::ZERO,
        timestamp_ms: 0,
        transaction_count: 1,
        encoded_length: None,
        risk,
        ends_finalization: true,
    };
    let builder = build_table(database, (0..ACCOUNT_COUNT).map(|account| create_batch(account, height)));
    database.add_block(&block, Some(builder)).unwrap();
}

fn open_database(directory: &tempfile::TempDir, served_account: u8) -> IndexDatabase {
    let served_accounts = Arc::new([derive_address(served_account)].into_iter().collect());
    let options = IndexOptions::new(directory.path(), &StoreOptions::default());
    IndexDatabase::open(IndexOptions { served_accounts, stores_bodies: true, ..options }).unwrap()
}

/// Returns for each height whether the view claims the batch of `account`, and whether it has it.
fn compare_claims(database: &IndexDatabase, account: u8) -> Vec<(bool, bool)> {
    compare_view(&database.create_view(derive_address(account)))
}

/// Also looks up the id of the next block, so that its absence is cached.
fn compare_view(view: &AccountView) -> Vec<(bool, bool)> {
    let ids = Vec::from_iter((1..=view.height() + 1).map(derive_id));
    let entries = view.create_reader(None, view.height()).find_outcomes(&ids).unwrap();
    (1..=view.height())
        .zip(entries)
        .map(|(height, entry)| (view.find_batch_gap(height..=height).is_none(), entry.is_some()))
        .collect()
}

#[test]
fn a_view_has_every_payment_that_it_claims() {
    for seed in 0..6 {
        let (directory, mut random, mut served_account) =
            (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed), 0);
        let (mut database, mut merge) = (open_database(&directory, served_account), None::<Merge>);
        let mut old_view = database.create_view(derive_address(0));
        for step in 0..250 {
            if step % 25 == 0 {
                old_view = database.create_view(derive_address(random.random_range(0..ACCOUNT_COUNT)));
            }
            let (height, account) =
                (database.read_coverage(|coverage| coverage.height), random.random_range(0..ACCOUNT_COUNT));
            match random.random_range(0..100) {
                0..45 => add_block(&database, height + 1 + u64::from(random.random_bool(0.03))),
                45..60 => database.flush_tables(1..height.saturating_sub(RECENT_HEIGHT_COUNT)).unwrap(),
                // Other steps run between the selection of a merge and its end.
                60..90 => match merge.take() {
                    Some(merge) => database.run_merge(&merge).unwrap(),
                    None => merge = database.select_merge(&Default::default()),
                },
                90..92 => database.record_use(derive_address(account), 1),
                92..94 => {
                    let mut builder =
                        build_table(&database, (1..=height / 2).map(|height| create_batch(account, height)));
                    let tables = Vec::from_iter(builder.take_table(TableWriter::create(None, 0).unwrap()).unwrap());
                    let mark = AccountMark { batch_height: height / 2, ..AccountMark::default() };
                    assert!(database.add_account(&database.create_view(derive_address(account)), tables, mark));
                }
                94..96 => database.discard_unstored_tables(),
                _ => {
                    served_account = if random.random() { account } else { served_account };
                    drop((merge.take(), database));
                    database = open_database(&directory, served_account);
                }
            }
            for account in 0..ACCOUNT_COUNT {
                let index = compare_claims(&database, account).iter().position(|&claim| claim == (true, false));
                assert_eq!(index, None, "seed {seed}, step {step}, account {account}");
            }
            assert!(!compare_view(&old_view).contains(&(true, false)), "seed {seed}, step {step}");
        }
    }
}

#[test]
fn only_served_and_used_accounts_keep_their_old_payments_also_after_the_served_ones_change() {
    let directory = tempfile::tempdir().unwrap();
    let database = open_database(&directory, 0);
    database.record_use(derive_address(1), 1);
    for height in 1..=100 {
        add_block(&database, height);
        database.flush_tables(3..height.saturating_sub(RECENT_HEIGHT_COUNT)).unwrap();
        database.merge_tables().unwrap();
    }
    assert_eq!([0, 1].map(|account| compare_claims(&database, account)), [[(true, true); 100]; 2]);
    let claims = compare_claims(&database, 2);
    assert_eq!(
        (&claims[..2], &claims[2..85], &claims[94..]),
        (&[(true, true); 2][..], &[(false, false); 83][..], &[(true, true); 6][..])
    );
    drop(database);
    let database = open_database(&directory, 2);
    assert_eq!((compare_claims(&database, 1), compare_claims(&database, 2)), (vec![(true, true); 100], claims));
}

#[test]
fn ids_with_equal_keys_are_told_apart_without_a_read_of_their_transactions() {
    let (hasher, mut ids) = (KeyHasher([0; 16]), HashMap::new());
    let account_hash = hasher.hash_account(&derive_address(0));
    let find_collision = |height| {
        let prefix = hasher.hash_item(account_hash, &Item::Payment(&derive_id(height))).0;
        Some([ids.insert(prefix.0, height)?, height])
    };
    let heights = (0..).find_map(find_collision).unwrap();
    let (location, single) = create_batch(0, heights[0]);
    let Content::Batch(mut signed) = single.content().clone() else { unreachable!() };
    signed.batch.payments.push(Payment::new(derive_id(heights[1]), None, Action::Cancel));
    let (pair, directory) = (Transaction::from_batch(signed).unwrap(), tempfile::tempdir().unwrap());
    for (transaction, stores_body, looked_up, expected) in [
        (&single, false, &heights[1..], &[false][..]),
        (&single, true, &[heights[1], heights[0]], &[false, true]),
        (&pair, true, &heights, &[true, true]),
    ] {
        let mut builder = TableBuilder::new(hasher);
        builder.add_transaction(location, TransactionResult { transaction, rejections: &[] }, false, stores_body);
        let tables = Vec::from_iter(builder.take_table(TableWriter::create(None, 0).unwrap()).unwrap()).into();
        let view = AccountView { hasher, tables, ..open_database(&directory, 0).create_view(derive_address(0)) };
        let is_found = |height: &u64| {
            view.create_reader(None, u64::MAX).find_outcomes(&[derive_id(*height)]).unwrap()[0].is_some()
        };
        assert_eq!(Vec::from_iter(looked_up.iter().map(is_found)), expected);
    }
}

#[test]
fn a_record_has_at_most_one_reason_per_payment() {
    let (location, transaction) = create_batch(0, 1);
    for (indexes, is_valid) in [(&[0][..], true), (&[0, 0], false), (&[0, 1], false)] {
        let reasons = indexes.iter().map(|&index| (index, RejectionReason::Expired)).collect();
        let stored = StoredRecord::Batch(transaction.as_batch().unwrap().clone(), reasons);
        assert_eq!(Record::from_stored(location, stored).is_some(), is_valid, "{indexes:?}");
    }
}

/// Returns an outline whose id is that of `transaction`, and whose record is longer.
fn forge_outline(transaction: &Transaction) -> Transaction {
    let outline = Outline { digest: transaction.id().digest, numbers: (0..100).collect() };
    let payment = Payment::new(PaymentId([0; 16]), None, Action::Outline(outline.into()));
    Transaction::from_batch(Batch::from_resolutions(*transaction.sender(), 1, vec![payment]).into()).unwrap()
}

#[test]
fn no_form_of_a_record_accepts_an_outline() {
    let (location, transaction) = create_batch(0, 1);
    let outline = forge_outline(&transaction);
    assert_eq!(outline.id(), transaction.id());
    let batch = outline.as_batch().unwrap().clone();
    for stored in [StoredRecord::Batch(batch, Vec::new()), StoredRecord::Plain(outline, Vec::new())] {
        assert!(Record::from_stored(location, stored).is_none());
    }
}

#[test]
fn an_index_of_release_1e56fed8_keeps_its_entries_but_claims_no_fetched_batch() {
    let directory = tempfile::tempdir().unwrap();
    let add_batches = |database: &IndexDatabase, batches: Vec<(Location, Transaction)>| {
        let table = build_table(database, batches.into_iter()).take_table(TableWriter::create(None, 0).unwrap());
        let mark = AccountMark { batch_height: 2, ..AccountMark::default() };
        assert!(database.add_account(&database.create_view(derive_address(0)), Vec::from_iter(table.unwrap()), mark));
    };
    let (database, (location, hidden_batch)) = (open_database(&directory, 0), create_batch(0, 2));
    add_block(&database, 3);
    add_batches(&database, vec![create_batch(0, 1), (location, forge_outline(&hidden_batch))]);
    database.flush_tables(0..0).unwrap();
    assert_eq!(compare_claims(&database, 0), [(true, true), (true, false), (true, true)]);
    let path = database.options.directory.clone();
    drop(database);
    // That release deletes these files, and needs a manifest that has this flag.
    ["manifest-2", "manifest-2-copy"].iter().for_each(|name| fs::remove_file(path.join(name)).unwrap());
    let old: Option<Version1Manifest> = nilvara_storage::read_optional_value_file(&path.join("manifest-1")).unwrap();
    assert!(old.unwrap().stores_bodies);

    let database = open_database(&directory, 0);
    assert_eq!(compare_claims(&database, 0), [(false, true), (false, false), (true, true)]);
    add_batches(&database, vec![(location, hidden_batch.clone())]);
    assert_eq!(compare_claims(&database, 0), [(true, true); 3]);
    let (view, mut ids) = (database.create_view(derive_address(0)), Vec::new());
    let add_id = |record: Record| {
        ids.push(*record.transaction.id());
        Ok(true)
    };
    view.create_reader(None, 3).scan_batches(Location::default(), add_id).unwrap();
    assert_eq!(ids, [1, 2, 3].map(|height| *create_batch(0, height).1.id()));
}

/// Returns a database whose only table has 400 blocks, and that table's path.
fn create_large_table(directory: &tempfile::TempDir) -> (IndexDatabase, std::path::PathBuf) {
    let options = IndexOptions::new(directory.path(), &StoreOptions::default());
    let database = IndexDatabase::open(IndexOptions { stores_bodies: true, ..options }).unwrap();
    (1..=400).for_each(|height| add_block(&database, height));
    database.flush_tables(0..0).unwrap();
    let path =
        get_table_path(&database.options.directory, database.create_view(derive_address(0)).tables[0].info.number);
    (database, path)
}

/// Reads every page, and returns whether that fails.
fn detect_failed_read(database: &IndexDatabase) -> bool {
    let tables = database.create_view(derive_address(0)).tables;
    crate::table::scan_tables(&tables, crate::keys::Key(0), |_, _| Ok(true)).is_err()
}

#[test]
fn a_read_that_fails_once_discards_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let (database, path) = create_large_table(&directory);
    let content = fs::read(&path).unwrap();
    fs::write(&path, "").unwrap();
    assert!(detect_failed_read(&database));
    fs::write(&path, content).unwrap();
    assert!(!database.exclude_damaged_tables());
    assert_eq!(compare_claims(&database, 0), [(true, true); 400]);
}

#[test]
fn a_damaged_page_loses_only_its_own_transactions_until_the_file_is_restored() {
    for percentage in (5..95).step_by(8) {
        let directory = tempfile::tempdir().unwrap();
        let (database, path) = create_large_table(&directory);
        let content = fs::read(&path).unwrap();
        let mut flipped = content.clone();
        flipped[content.len() * percentage / 100] ^= 1;
        fs::write(&path, flipped).unwrap();
        assert!(detect_failed_read(&database) && database.exclude_damaged_tables());
        let count_found = |database: &IndexDatabase| {
            let info = database.read_coverage(|coverage| coverage.damaged_tables[0]);
            database.recover_table(info, Some(0), &mut Default::default()).unwrap();
            let mut found_count = 0;
            for account in 0..ACCOUNT_COUNT {
                let (view, mut record_count) = (database.create_view(derive_address(account)), 0);
                let count_record = |_| {
                    record_count += 1;
                    Ok(true)
                };
                view.create_reader(None, 400).scan_batches(Location::default(), count_record).unwrap();
                let claims = compare_view(&view);
                assert!(claims.iter().all(|claim| !claim.0));
                // A fetch verifies only the records, so each must have its entries.
                assert_eq!(claims.iter().filter(|claim| claim.1).count(), record_count);
                found_count += record_count;
            }
            found_count
        };
        // A page has about 40 records. A damaged summary costs its 64 pages.
        let found_count = count_found(&database);
        assert!(found_count >= 2_350 || percentage > 60, "{found_count} at {percentage}%");
        let options = database.options.clone();
        drop(database);
        fs::write(&path, content).unwrap();
        assert_eq!(count_found(&IndexDatabase::open(options).unwrap()), 2_400);
    }
}

#[test]
fn a_search_decodes_each_transaction_once_for_all_keys() {
    let directory = tempfile::tempdir().unwrap();
    let (database, recipient) = (open_database(&directory, 0), derive_address(1));
    let create_transfers = |height| {
        let (location, transaction) = create_batch(0, height);
        let Content::Batch(mut signed) = transaction.content().clone() else { unreachable!() };
        let create_payment = |index: u64| {
            let transfer = Transfer { recipient, asset: Asset::NATIVE, amount: height, reference: format!("a{index}") };
            Payment::new(derive_id(1_000 * height + index), None, Action::Transfer(transfer))
        };
        signed.batch.payments = (0..8).map(create_payment).collect();
        (location, Transaction::from_batch(signed).unwrap())
    };
    let table =
        build_table(&database, (1..=70).map(create_transfers)).take_table(TableWriter::create(None, 0).unwrap());
    database.add_account(
        &database.create_view(derive_address(0)),
        Vec::from_iter(table.unwrap()),
        AccountMark::default(),
    );
    let keys =
        [7, 0, 9].map(|index| crate::TransferKey::from_reference(recipient, &Asset::NATIVE, &format!("A{index}")));
    let view = database.create_view(derive_address(0));
    let start_search =
        |max_count| crate::TransferSearch::start(&view.create_reader(None, 70), &keys, 2, max_count).unwrap();
    assert!(start_search(2 * 69 - 1).is_none());
    let (mut search, mut step_count) = (start_search(2 * 69).unwrap(), 0);
    // After its deadline, a step reads one transaction.
    while !search.is_finished() {
        search.read_transactions(&mut view.create_reader(None, 70), &keys, std::time::Instant::now()).unwrap();
        step_count += 1;
    }
    let amounts = search.entries.iter().map(|entries| Vec::from_iter(entries.iter().map(|entry| entry.amount)));
    assert_eq!((step_count, Vec::from_iter(amounts)), (69, vec![(2..=70).collect(), (2..=70).collect(), Vec::new()]));
}

#[test]
fn a_copy_needs_free_space_in_proportion_to_its_size() {
    let directory = tempfile::tempdir().unwrap();
    let available_bytes = nilvara_storage::read_available_bytes(directory.path()).unwrap();
    // A node that prunes for space has about `min_free_bytes`, and may have less.
    let store_options =
        StoreOptions { min_free_bytes: available_bytes + available_bytes / 4, ..StoreOptions::default() };
    let database = IndexDatabase::open(IndexOptions::new(directory.path(), &store_options)).unwrap();
    let mut copy = crate::account_copy::AccountCopy::new(&database, Some(0));
    let (location, transaction) = create_batch(0, 1);
    copy.add_record(&Record { location, transaction, rejections: Vec::new() }).unwrap();
    copy.write_tables().unwrap();
    assert_eq!(copy.tables.len(), 1);
}

#[test]
fn an_account_is_copied_from_an_archive_whose_search_exceeds_its_timeout() {
    for (max_searched_count, expected) in [(10, Some(Vec::from_iter((3..=900).step_by(3)))), (0, None)] {
        let find_heights = |heights: std::ops::RangeInclusive<u64>, max_count| match max_count <= max_searched_count {
            true => Ok(heights.filter(|height| height % 3 == 0).take(max_count).collect()),
            false => Err(nilvara_storage::StorageError::Archive("timeout".into())),
        };
        let parts: Result<Vec<_>, _> = crate::fetcher::search_heights(901, find_heights).collect();
        assert_eq!(parts.ok().map(|parts| parts.concat()), expected);
    }
}
