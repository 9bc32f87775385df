use nilvara_types::*;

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
    };
    let block = create_child(&chain.final_block, &[derive_key(9_999)], commitment);
    assert!(chain.ledger.apply_final(&block, transactions.clone()).unwrap_err().is_invalid_block());
    let header = BlockHeader { version: 2, ..*block.header() };
    chain
        .ledger
        .apply_final(&Block::new(header, block.body().clone(), Signature::ZERO).unwrap(), transactions)
        .unwrap();
}
