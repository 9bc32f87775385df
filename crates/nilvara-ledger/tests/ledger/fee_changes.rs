//! Changes of `operation_fee` by a proposal.

use nilvara_ledger::*;
use nilvara_types::*;

use crate::fixture::*;

/// The first height with a fee that a block of the first epoch records.
const FIRST_HEIGHT: u64 = 17;

fn create_setup() -> Setup {
    let mut setup = Setup::with_two_accounts();
    setup.genesis.parameters.epoch_length = 8;
    setup
}

fn propose_fee(chain: &mut Chain, fee: Amount) -> Block {
    let context = BlockContext {
        fee_change: FeeChange { operation_fee: Some(fee), target_rate: None },
        ..create_context(&chain.final_block)
    };
    let built = chain.ledger.build_payload(context, &[], Selection::Given(&[])).unwrap();
    let block = create_block(context, &[], built.commitment());
    chain.ledger.bind_payload(built, &block, START).unwrap();
    block
}

fn create_noop_with_fee(sender: u32, sequence: u64, fee: Amount) -> Transaction {
    edit_transaction(create_noop(sender, sequence), |body| body.fee = fee)
}

#[test]
fn leader_replay_and_snapshots_change_the_fee_at_the_same_height() {
    let setup = create_setup();
    let [mut leader, mut replica, mut early_joiner, mut late_joiner] = [(); 4].map(|()| setup.create_chain());
    for height in 1..FIRST_HEIGHT {
        // The proposal is at a snapshot height, so the block's own state root covers it.
        let block = match height {
            SNAPSHOT_INTERVAL => propose_fee(&mut leader, 30),
            _ => leader.propose_block(Selection::Given(&[create_noop(0, height - 1 - u64::from(height > 4))])).0,
        };
        let transactions = leader.finalize_block(&block).transactions;
        assert_eq!(transactions.len(), usize::from(height != SNAPSHOT_INTERVAL));
        replica.ledger.apply_final(&block, transactions.clone()).unwrap();
        if height == SNAPSHOT_INTERVAL {
            early_joiner.ledger.install_snapshot(leader.copy_snapshot()).unwrap();
        } else if height > SNAPSHOT_INTERVAL {
            early_joiner.ledger.apply_final(&block, transactions).unwrap();
        }
    }
    late_joiner.ledger =
        Ledger::from_snapshot(setup.genesis.clone().into(), leader.copy_snapshot(), setup.limits).unwrap();
    let final_block = leader.final_block.clone();
    for mut chain in [leader, replica, early_joiner, late_joiner] {
        chain.final_block = final_block.clone();
        assert_eq!(chain.ledger.reader().get_operation_fee(), 30);
        assert_eq!(chain.ledger.reader().get_state_prices().balances.price, 3_000);
        let cause = InclusionError::FeeTooLow { fee: FEE, minimum: 30 };
        let result = chain.check_settlement(BLOCK_VERSION, &[create_noop(1, 0)]);
        assert_eq!(result, Err(PayloadError::Transaction { index: 0, cause }));
        assert_eq!(chain.settle_all(&[create_noop_with_fee(1, 0, 30)]), []);
    }
}

#[test]
fn a_discarded_proposal_changes_no_fee() {
    let mut chain = create_setup().create_chain();
    propose_fee(&mut chain, 30);
    assert_eq!(chain.ledger.reader().get_fee_schedule(), FeeSchedule::new(FEE));
    chain.advance_to(FIRST_HEIGHT);
    assert_eq!(chain.settle_all(&[create_noop(0, 0)]), []);
}

#[test]
fn a_payload_without_the_proposal_does_not_fit_its_block() {
    let mut chain = create_setup().create_chain();
    let context = create_context(&chain.final_block);
    let built = chain.ledger.build_payload(context, &[], Selection::Given(&[])).unwrap();
    assert!(
        chain
            .ledger
            .add_rewards(
                built,
                BlockContext { fee_change: FeeChange { operation_fee: Some(30), target_rate: None }, ..context },
                &[]
            )
            .is_none()
    );
}

#[test]
fn the_mempool_evicts_and_refuses_outdated_fees() {
    let mut chain = create_setup().create_chain();
    let block = propose_fee(&mut chain, 30);
    chain.finalize_block(&block);
    chain.advance_to(FIRST_HEIGHT - 2);
    let payments = Vec::from_iter((0..20).map(|id| create_transfer_payment(id, 1, USD, 1)));
    let outdated = [create_noop(0, 0), create_batch(0, 0, &payments)];
    let sufficient = create_noop_with_fee(1, 0, 30);
    chain.admit_at(0, &outdated);
    chain.admit_at(0, std::slice::from_ref(&sufficient));
    chain.advance_to(FIRST_HEIGHT - 1);
    assert_eq!(chain.ledger.take_evicted(), outdated);
    assert_eq!(chain.admit_one(&outdated[0]), Err(AdmissionError::OutdatedFee { fee: FEE, operation_fee: 30 }));
    assert_eq!(*chain.append_final(&[], WHOLE_MEMPOOL).transactions, [sufficient]);
}

#[test]
fn a_lower_fee_outdates_only_exchanges() {
    let mut chain = create_setup().create_chain();
    let block = propose_fee(&mut chain, 2);
    chain.finalize_block(&block);
    let exchange = create_exchange((0, 5), (1, 5), 0, 100);
    chain.admit_at(0, &[create_noop(0, 0), exchange.clone()]);
    chain.advance_to(FIRST_HEIGHT - 1);
    assert_eq!(chain.ledger.take_evicted(), [exchange]);
    assert_eq!(chain.settle_all(&[create_noop(0, 0), create_noop_with_fee(0, 1, 2)]), []);
}
