use nilvara_ledger::Selection;
use nilvara_types::*;
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

/// Opens 20 lanes and 4,864 accounts, beyond both the reserve that the sender can afford and the growth limit.
fn create_transactions() -> Vec<Transaction> {
    let create_payments = |lane: u16| {
        let transfers = (0..256).map(|index| create_transfer(2 + u32::from(lane) * 256 + index, NATIVE_ASSET, 190));
        create_transaction(0, lane, 0, &Vec::from_iter(transfers))
    };
    (0..20).map(create_payments).chain([create_exchange((0, 30), (1, 20), 0, 9)]).collect()
}

/// The expected results are those of release 9b2e6f3.
#[test]
fn version_2_block_replays_to_its_rejections_and_state_root() {
    let (mut chain, transactions) = (Setup::with_two_accounts().create_chain(), Payload::new(create_transactions()));
    chain.version = 2;
    chain.advance_to(SNAPSHOT_INTERVAL - 1);
    let commitment = PayloadCommitment {
        transaction_count: 21,
        transactions_root: compute_transactions_root(&transactions),
        rejections_hash: Rejections(vec![nilvara_types::Rejection::new(19, RejectionReason::InsufficientFunds)])
            .compute_hash(),
        state_root: Some("13383849abbb310c942e4b252f0bb593333ace5bcff8a33cb06f46bbd65288d7".parse().unwrap()),
        base_fee: 0,
    };
    let block = create_child(&chain.final_block, &[derive_key(9_999)], commitment);
    assert!(chain.ledger.apply_final(&block, transactions.clone()).unwrap_err().is_invalid_block());
    let header = BlockHeader { version: 2, ..*block.header() };
    chain
        .ledger
        .apply_final(&Block::new(header, block.body().clone(), Signature::ZERO).unwrap(), transactions)
        .unwrap();
}

/// Finalizes random blocks with guards, retired lanes, exchanges, an issued currency and a signing policy.
fn settle_version_3_blocks(chain: &mut Chain) -> (Hash, Option<Hash>) {
    let (mut rng, mut rejections) = (rand_chacha::ChaCha8Rng::seed_from_u64(1), Vec::new());
    for sequence in 0..4 * SNAPSHOT_INTERVAL {
        let locks = vec![Lock::new(rng.random_range(0..2), rng.random())];
        let guard =
            Operation::Guard(Guard { read_height: sequence.saturating_sub(3), owner: 0, locks, link: Link::First });
        let issue = create_transfer(rng.random_range(0..9), create_currency(0), 7);
        let policy = Operation::SetPolicy(create_policy(1, &[0, rng.random_range(0..9)]));
        let transactions = [
            create_transaction(0, 31_744, sequence, &[issue, guard]),
            create_exchange((0, rng.random_range(1..30)), (1, 1), sequence, 14),
            create_transaction(0, 1, sequence, &[policy]),
        ];
        let executed = chain.append_final(&[derive_key(rng.random_range(0..20))], Selection::Given(&transactions));
        assert_eq!(*executed.transactions, transactions);
        rejections.extend(encode(&*executed.rejections));
    }
    (Hash::compute_raw(Domain::Rejections, &rejections), chain.final_block.header().payload.state_root)
}

/// The expected results are those of release 9d47542. The state root also fixes the bytes of that release's snapshot.
#[test]
fn version_3_blocks_replay_to_their_rejections_and_state_root() {
    let setup = Setup::with_two_accounts();
    let mut chain = Chain { version: 3, ..setup.create_chain() };
    let [rejections_hash, state_root] = [
        "158de62689f86f7e31f3b829b0354515ade7690734e01f88b21b145c73e9c2e0",
        "81c9e4cc12f958c396b1b9f49c3068a63feabbedef728d06e23be573bcb16a43",
    ]
    .map(|text| text.parse().unwrap());
    assert_eq!(settle_version_3_blocks(&mut chain), (rejections_hash, Some(state_root)));
    chain.restart_from_snapshot(&setup);
    chain.version = BLOCK_VERSION;
    assert_eq!(chain.settle_all(&[create_batch(0, 16, &[create_transfer_payment(1, 1, NATIVE_ASSET, 1)])]), []);
}
