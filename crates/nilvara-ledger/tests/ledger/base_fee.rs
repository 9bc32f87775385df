//! The base fee in execution and in the mempool.

use std::{num::NonZeroU32, time::Duration};

use nilvara_ledger::*;
use nilvara_types::*;

use crate::fixture::*;

/// Each payment beyond the elapsed time adds a second of excess, so 40 double the fee.
fn create_setup() -> Setup {
    let mut setup = Setup::with_two_accounts();
    setup.genesis.target_rate = Some(NonZeroU32::MIN);
    setup
}

fn create_batch_with_fee(sender: u32, ids: std::ops::Range<u32>, unit_price: Amount) -> Transaction {
    let payments = Vec::from_iter(ids.map(|id| create_transfer_payment(id, 1 - sender, NATIVE_ASSET, 1)));
    let batch = Batch { fee: unit_price * payments.len() as u64, ..draft_batch(sender, 0, &payments) };
    let mut signed = SignedBatch::from(batch);
    signed.sender_approvals = ApprovalList(vec![Approval { key: derive_key(sender), signature: Signature::ZERO }]);
    Transaction::from_batch(signed).unwrap()
}

fn append_block_at(chain: &mut Chain, seconds: u64, fee_change: FeeChange, transactions: &[Transaction]) -> Block {
    let context = BlockContext { timestamp_ms: 1_000 * seconds, fee_change, ..create_context(&chain.final_block) };
    let built = chain.ledger.build_payload(context, &[], Selection::Given(transactions)).unwrap();
    let block = create_block(context, &[], built.commitment());
    chain.ledger.bind_payload(built, &block, START).unwrap();
    assert_eq!(*chain.finalize_block(&block).transactions, transactions);
    block
}

/// Returns a chain whose next block has four times the fee of the genesis.
fn create_busy_chain() -> Chain {
    let mut chain = create_setup().create_chain();
    append_block_at(&mut chain, 0, FeeChange::default(), &[create_batch_with_fee(0, 100..160, FEE)]);
    assert_eq!(chain.ledger.reader().get_fees(), Fees { operation_fee: FEE, base_fee: 4 * FEE });
    chain
}

fn get_native_balance(chain: &Chain, account: u32) -> Amount {
    chain.get_account(account).balances[0].1
}

#[test]
fn a_batch_pays_the_base_fee_and_a_plain_transaction_its_whole_fee() {
    let mut chain = create_busy_chain();
    let balance = get_native_balance(&chain, 1);
    // The maximum exceeds the balance, which only the charge must fit.
    let batch = create_batch_with_fee(1, 0..2, 1_000_000);
    let plain = edit_transaction(create_noop(1, 0), |body| body.fee = 6 * FEE);
    chain.admit_at(0, &[batch.clone(), plain.clone()]);
    let block = append_block_at(&mut chain, 0, FeeChange::default(), &[batch, plain]);
    assert_eq!(block.header().payload.base_fee, 4 * FEE);
    assert_eq!(balance - get_native_balance(&chain, 1), 2 + 2 * 4 * FEE + 6 * FEE);
}

#[test]
fn a_transaction_below_the_base_fee_is_refused_until_the_fee_has_fallen() {
    let mut chain = create_setup().create_chain();
    let transactions = [create_batch_with_fee(1, 0..1, FEE), create_noop(1, 0)];
    chain.admit_at(0, &transactions);
    append_block_at(&mut chain, 0, FeeChange::default(), &[create_batch_with_fee(0, 100..160, FEE)]);
    assert_eq!(chain.ledger.take_evicted(), transactions);
    for transaction in &transactions {
        let cause = InclusionError::FeeTooLow { fee: FEE, minimum: 40 };
        let result = chain.check_settlement(BLOCK_VERSION, std::slice::from_ref(transaction));
        assert_eq!(result, Err(PayloadError::Transaction { index: 0, cause }));
        let error = chain.admit_one(transaction).unwrap_err();
        assert!(matches!(error, AdmissionError::BaseFeeTooHigh { base_fee: 40, .. }) && error.is_retryable());
    }
    append_block_at(&mut chain, 40, FeeChange::default(), &[]);
    chain.admit_at(0, &transactions);
    append_block_at(&mut chain, 40, FeeChange::default(), &transactions);
}

#[test]
fn excess_traffic_needs_a_margin_above_the_base_fee() {
    for (origin, required) in [(Origin::Local, 70), (Origin::Peer, 55)] {
        let transactions = [required - 1, required].map(|fee| create_batch_with_fee(1, 0..1, fee));
        let results = create_busy_chain().ledger.admit_transactions(&transactions, origin, Duration::ZERO);
        let error = AdmissionError::BaseFeeTooHigh { fee: required - 1, base_fee: 40, required: required.into() };
        assert_eq!(results, [Err(error), Ok(Admission::Admitted)]);
    }
}

#[test]
fn a_header_with_another_base_fee_is_invalid() {
    let mut chain = create_busy_chain();
    let mut header = chain.create_settling_block(BLOCK_VERSION, &[]).header().clone();
    header.payload.base_fee = FEE;
    let result = chain.ledger.check_payload(&Block::from_header(header), Vec::new().into(), START);
    assert_eq!(result, Err(PayloadError::BaseFee { stated: FEE, expected: 4 * FEE }));
}

#[test]
fn a_new_target_rate_keeps_the_fee_and_both_survive_a_snapshot() {
    let mut chain = create_busy_chain();
    append_block_at(&mut chain, 0, FeeChange { operation_fee: None, target_rate: NonZeroU32::new(10) }, &[]);
    append_block_at(&mut chain, 0, FeeChange::default(), &[create_batch_with_fee(0, 200..400, 4 * FEE)]);
    append_block_at(&mut chain, 0, FeeChange::default(), &[]);
    chain.restart_from_snapshot(&create_setup());
    assert_eq!((chain.ledger.reader().get_fees().base_fee, chain.ledger.reader().get_target_rate()), (8 * FEE, 10));
}

#[test]
fn an_early_payload_gets_the_demand_of_its_final_time() {
    let [mut leader, mut replica] = [(); 2].map(|()| create_busy_chain());
    let context = BlockContext { timestamp_ms: 0, ..create_context(&leader.final_block) };
    let built = leader.ledger.build_payload(context, &[], Selection::Given(&[])).unwrap();
    let context = BlockContext { timestamp_ms: 20_000, ..context };
    let built = leader.ledger.add_rewards(built, context, &[]).unwrap();
    let block = create_block(context, &[], built.commitment());
    leader.ledger.bind_payload(built, &block, START).unwrap();
    replica.ledger.apply_final(&block, leader.finalize_block(&block).transactions).unwrap();
    assert_eq!([leader, replica].map(|chain| chain.ledger.reader().get_fees().base_fee), [2 * FEE; 2]);
}

#[test]
fn a_block_at_its_limit_on_use_is_shared_among_payers() {
    let mut chain = create_setup().create_chain();
    let flood = Vec::from_iter((0..16).map(|index| create_batch_with_fee(0, 128 * index..128 * (index + 1), FEE)));
    chain.admit_at(0, &flood);
    let later = create_batch_with_fee(1, 0..128, FEE);
    chain.admit_at(1, std::slice::from_ref(&later));
    let cause = InclusionError::OperationLimit;
    assert_eq!(chain.check_settlement(BLOCK_VERSION, &flood), Err(PayloadError::Transaction { index: 8, cause }));
    assert_eq!(*chain.append_final(&[], WHOLE_MEMPOOL).transactions, [&flood[..7], &[later]].concat());
}

#[test]
fn a_flood_with_the_default_maximum_leaves_the_base_fee_below_that_maximum() {
    const MAX_FEE: Amount = 1_024 * FEE;
    let mut setup = Setup::new(&[0, 1].map(|account| (account, NATIVE_ASSET, 1 << 50)));
    setup.genesis.target_rate = NonZeroU32::new(100);
    let (mut chain, mut max_base_fee, mut first_ids) = (setup.create_chain(), 0, (0..).step_by(250));
    // A height takes a second. The default mempool also holds about 35 s of the default target rate in batches.
    for second in 0..100 {
        if chain.ledger.reader().get_mempool_usage().pending_count == 0 {
            let first_ids = first_ids.by_ref().take(14);
            let flood = Vec::from_iter(first_ids.map(|id| create_batch_with_fee(0, id..id + 250, MAX_FEE)));
            chain.ledger.admit_transactions(&flood, Origin::Local, Duration::from_secs(second));
        }
        chain.append_final(&[], WHOLE_MEMPOOL);
        max_base_fee = max_base_fee.max(chain.ledger.reader().get_fees().base_fee);
    }
    assert!(max_base_fee <= MAX_FEE, "the base fee has reached {max_base_fee}");
}

#[test]
fn a_lasting_flood_shares_the_target_rate_with_any_sender_that_signs_the_default_maximum() {
    const MAX_FEE: Amount = DEFAULT_MAX_FEE_FACTOR * FEE;
    let mut setup = Setup::new(&[0, 1].map(|account| (account, NATIVE_ASSET, 1 << 50)));
    setup.genesis.target_rate = NonZeroU32::new(1_000);
    let (mut chain, mut flood_ids, mut use_counts) = (setup.create_chain(), (0..).step_by(250), Vec::new());
    for second in 0..40 {
        let flood = flood_ids.by_ref().take(40).map(|id| create_batch_with_fee(0, id..id + 250, 64 * MAX_FEE));
        chain.admit_at(1_000 * u64::from(second), &Vec::from_iter(flood));
        let batch = create_batch_with_fee(1, 100 * second..100 * (second + 1), MAX_FEE);
        assert_eq!(chain.admit_one(&batch), Ok(Admission::Admitted), "second {second}");
        let executed = chain.append_final(&[], WHOLE_MEMPOOL);
        assert!(executed.transactions.contains(&batch), "second {second}");
        use_counts.push(executed.transactions.iter().map(Transaction::count_use_units).sum::<u64>());
    }
    assert!((9_500..=10_500).contains(&use_counts[30..].iter().sum::<u64>()), "{use_counts:?}");
}
