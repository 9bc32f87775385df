//! Random blocks, look-ups, merges and crashes against a model: wherever a view claims an account, it has all its payments.

use std::{collections::HashMap, sync::Arc};

use nilvara_api::TransactionResult;
use nilvara_storage::{BlockSummary, StoreOptions};
use nilvara_types::*;
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    AccountView, IndexDatabase, IndexOptions, Location, TableBuilder,
    database::Merge,
    keys::{Item, KeyHasher},
    manifest::AccountMark,
    record::{Record, StoredRecord},
    table::TableWriter,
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
