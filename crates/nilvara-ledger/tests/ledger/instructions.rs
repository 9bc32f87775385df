//! Queued transfers, trades, holds and netting. A follower executes every block from its outlines.

use std::collections::BTreeMap;

use nilvara_ledger::*;
use nilvara_types::{InstructionResult::*, *};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const NATIVE_FUNDS: Amount = 1_000_000_000_000;
const DEPOSIT: Amount = 400 * FEE;
const FAR_DEADLINE_MS: u64 = 1_000_000;
const ALL: InstructionFilter = InstructionFilter {
    max_deadline_ms: u64::MAX,
    payment: None,
    first_number: 0,
    max_count: usize::MAX,
    is_page_only: false,
};

/// The ledger time of a block is 1,000 ms times its height.
struct Network {
    setup: Setup,
    leader: Chain,
    follower: Chain,
    finder: SetFinder,
}

/// The reasons of a block's signed payments, and the payment id and result of each resolved instruction.
#[derive(Debug, Default, PartialEq)]
struct Results {
    reasons: Vec<RejectionReason>,
    resolved: Vec<(u32, InstructionResult)>,
}

fn expect_resolved(resolved: &[(u32, InstructionResult)]) -> Results {
    Results { reasons: Vec::new(), resolved: resolved.to_vec() }
}

fn expect_reasons(reasons: &[RejectionReason]) -> Results {
    Results { reasons: reasons.to_vec(), resolved: Vec::new() }
}

fn list_resolutions(payload: &ExecutedPayload) -> impl Iterator<Item = (&Batch, &Payment, &Resolution)> {
    let batches = split_payload(&payload.transactions).1.iter().filter_map(Transaction::as_batch);
    batches.flat_map(|batch| {
        batch.payments.iter().map(move |payment| match &payment.action {
            Action::Resolve(resolution) => (batch, payment, &**resolution),
            action => panic!("an executed resolution has {action:?}"),
        })
    })
}

impl Network {
    /// Accounts 0 to `account_count` − 1 have native funds besides `balances`.
    fn new(account_count: u32, balances: &[(u32, AssetId, Amount)]) -> Self {
        let native_balances = (0..account_count).map(|account| (account, NATIVE_ASSET, NATIVE_FUNDS));
        let setup = Setup::new(&Vec::from_iter(native_balances.chain(balances.iter().copied())));
        let (leader, follower) = (setup.create_chain(), setup.create_chain());
        Self { finder: SetFinder::new(leader.ledger.reader()), setup, leader, follower }
    }

    fn get_height(&self) -> u64 {
        self.leader.final_block.height()
    }

    fn append_payload(&mut self, transactions: &[Transaction]) -> ExecutedPayload {
        let selection = if transactions.is_empty() { WHOLE_MEMPOOL } else { Selection::Given(transactions) };
        let (block, executed) = self.leader.propose_block(selection);
        let outlined: Payload = borsh::from_slice(&encode(&build_outlined_payload(&executed.transactions))).unwrap();
        let expanded = self.follower.ledger.check_payload(&block, outlined, START).unwrap();
        assert!(encode(&expanded.transactions) == encode(&executed.transactions), "the follower has other bytes");
        self.follower.finalize_block(&block);
        self.leader.finalize_block(&block)
    }

    /// Appends a block with all of `transactions`, after the solver has run.
    fn append_block(&mut self, transactions: &[Transaction]) -> Results {
        self.finder.update_proposal();
        let executed = self.append_payload(transactions);
        assert_eq!(executed.get_signed_transactions(), transactions);
        let rejections =
            executed.rejections.0.iter().filter(|entry| (entry.transaction_index as usize) < transactions.len());
        let mut resolved = Vec::from_iter(
            list_resolutions(&executed)
                .map(|(_, payment, resolution)| (u128::from_le_bytes(payment.id.0) as u32, resolution.result)),
        );
        resolved.sort_by_key(|entry| entry.0);
        Results { reasons: rejections.map(|entry| entry.reason).collect(), resolved }
    }

    fn create_batch(&self, sender: u32, payment: Payment) -> Transaction {
        let taker =
            payment.action.find_trade().map(|trade| (0..).find(|&index| derive_key(index) == trade.taker).unwrap());
        let batch = Batch { fee_payer: taker.map(derive_key), ..draft_batch(sender, self.get_height(), &[payment]) };
        approve_batch(batch, &[sender], taker.as_slice())
    }

    /// Appends a block with one batch for each (sender, payment).
    fn send_payments<const N: usize>(&mut self, payments: [(u32, Payment); N]) -> Results {
        let transactions = payments.map(|(sender, payment)| self.create_batch(sender, payment));
        self.append_block(&transactions)
    }

    fn queue_payments(&mut self, sender: u32, payments: impl Iterator<Item = Payment>) {
        for payments in Vec::from_iter(payments).chunks(10_000) {
            let batches = payments.chunks(MAX_OPERATIONS).map(|chunk| create_batch(sender, self.get_height(), chunk));
            assert_eq!(self.append_block(&Vec::from_iter(batches)), Results::default());
        }
    }

    fn advance_to_height(&mut self, height: u64) {
        (self.get_height()..height).for_each(|_| drop(self.append_block(&[])));
    }

    fn get_balance(&self, account: u32, asset: AssetId) -> Amount {
        self.follower.get_account(account).balances.iter().find(|entry| entry.0 == asset).map_or(0, |entry| entry.1)
    }

    fn list_instructions(&self, account: u32) -> AccountInstructions {
        self.follower.ledger.reader().list_instructions(&derive_key(account), ALL)
    }

    /// Returns the error of a block that has only `resolutions`.
    fn check_resolutions(&mut self, resolutions: &[Transaction]) -> PayloadError {
        self.follower.check_settlement(BLOCK_VERSION, resolutions).unwrap_err()
    }

    fn create_outline(&self, sender: u32, numbers: &[u64]) -> Transaction {
        let outline = Outline { digest: Hash::ZERO, numbers: numbers.to_vec() };
        let payments = vec![create_payment(0, Action::Outline(outline.into()))];
        Transaction::from_batch(Batch::from_resolutions(derive_key(sender), self.get_height() + 1, payments).into())
            .unwrap()
    }
}

fn queue_terms(id: u32, terms: Terms) -> Payment {
    let action = Action::Queue(Instruction { not_before_ms: 0, terms }.into());
    Payment { deadline_ms: Some(FAR_DEADLINE_MS), ..create_payment(id, action) }
}

fn build_transfer(recipient: u32, asset: impl Into<Asset>, amount: Amount) -> Transfer {
    Transfer { recipient: derive_key(recipient), asset: asset.into(), amount, reference: String::new() }
}

fn queue_transfer(id: u32, recipient: u32, amount: Amount) -> Payment {
    queue_terms(id, Terms::Transfer(build_transfer(recipient, USD, amount)))
}

fn queue_hold(id: u32, recipient: u32, amount: Amount) -> Payment {
    queue_terms(id, Terms::Hold(build_transfer(recipient, USD, amount)))
}

/// The maker pays USD, and the taker EUR.
fn queue_trade(id: u32, taker: u32, maker_amount: Amount, taker_amount: Amount) -> Payment {
    let (maker_asset, taker, taker_asset, reference) = (USD.into(), derive_key(taker), EUR.into(), String::new());
    queue_terms(id, Terms::Trade(Trade { maker_asset, maker_amount, taker, taker_asset, taker_amount, reference }))
}

fn set_times(mut payment: Payment, not_before_ms: u64, deadline_ms: u64) -> Payment {
    if let Action::Queue(instruction) = &mut payment.action {
        instruction.not_before_ms = not_before_ms;
    }
    Payment { deadline_ms: Some(deadline_ms), ..payment }
}

/// `target` is the sender and the id of the instruction.
fn create_decision(id: u32, target: (u32, u32), posted_amount: Amount) -> Payment {
    let (sender, payment_id) = (derive_key(target.0), create_payment(target.1, Action::Cancel).id);
    create_payment(id, Action::Decide(Decision { sender, payment_id, posted_amount }))
}

#[test]
fn an_unfunded_cycle_settles_once_it_closes_and_returns_its_reserves() {
    let mut network = Network::new(3, &[]);
    assert_eq!(
        network.send_payments([(0, queue_transfer(1, 1, 50)), (1, queue_transfer(2, 2, 50))]),
        Results::default()
    );
    assert_eq!(network.follower.get_account(0).reserve, DEPOSIT);
    let totals = network.list_instructions(1).totals[&USD.into()];
    assert_eq!((totals.outgoing, totals.incoming, totals.deadline_ms), (50, 0, Some(FAR_DEADLINE_MS)));
    assert_eq!(network.send_payments([(2, queue_transfer(3, 0, 50))]), Results::default());
    assert_eq!(network.append_block(&[]), expect_resolved(&[(1, Settled), (2, Settled), (3, Settled)]));
    for account in 0..3 {
        let state = network.follower.get_account(account);
        assert_eq!((state.balances, state.reserve), (vec![(NATIVE_ASSET, NATIVE_FUNDS - FEE)], 0));
        assert_eq!(network.list_instructions(account).instruction_count, 0);
    }
}

#[test]
fn an_instruction_settles_only_from_its_earliest_time_to_its_deadline() {
    let mut network = Network::new(2, &[(0, USD, 11)]);
    // The window of instruction 2 contains no block, and that of instruction 4 one.
    let payments = [
        (0, queue_transfer(1, 1, 4)),
        (0, set_times(queue_transfer(2, 1, 6), 3_001, 3_999)),
        (1, set_times(queue_transfer(3, 0, 100), 0, 3_999)),
        (0, set_times(queue_transfer(4, 1, 1), 3_000, 3_000)),
    ];
    assert_eq!(network.send_payments(payments), expect_resolved(&[(1, Settled)]));
    let reader = network.leader.ledger.reader();
    assert_eq!(network.append_block(&[]), Results::default());
    assert_eq!(reader.offer_settlement_set(vec![1]), Err(SetError::NotDue(1)));
    assert_eq!(network.append_block(&[]), expect_resolved(&[(4, Settled)]));
    assert_eq!(network.append_block(&[]), Results::default());
    assert_eq!(network.append_block(&[]), expect_resolved(&[(2, Expired), (3, Expired)]));
    assert_eq!([0, 1].map(|account| network.get_balance(account, USD)), [6, 5]);
    assert_eq!(network.send_payments([(0, queue_transfer(2, 1, 6))]), expect_resolved(&[(2, Settled)]));
}

#[test]
fn a_trade_binds_until_both_parties_void_it() {
    let mut network = Network::new(3, &[(0, USD, 100), (2, EUR, 90)]);
    let trades = [(0, queue_trade(1, 1, 100, 90)), (0, queue_trade(2, 1, 100, 900))];
    assert_eq!(network.send_payments(trades), Results::default());
    let cancellation = network.create_batch(0, create_payment(1, Action::Cancel));
    assert_eq!(network.leader.admit_one(&cancellation), Err(AdmissionError::PaymentsDecided { checked_height: 1 }));
    let decisions = [
        (0, create_decision(10, (0, 1), 0)),
        (0, create_decision(11, (0, 1), 0)),
        (2, create_decision(12, (0, 1), 0)),
        (1, create_decision(13, (0, 1), 1)),
    ];
    assert_eq!(network.send_payments(decisions), expect_reasons(&[RejectionReason::InstructionUnavailable; 2]));
    let decisions = [(1, create_decision(14, (0, 2), 0)), (0, create_decision(15, (0, 2), 0))];
    assert_eq!(network.send_payments(decisions), expect_resolved(&[(2, Cancelled)]));
    assert_eq!(network.get_balance(0, USD), 100);
    network.send_payments([(2, create_transfer_payment(16, 1, EUR, 90))]);
    assert_eq!(network.append_block(&[]), expect_resolved(&[(1, Settled)]));
    assert_eq!([network.get_balance(0, EUR), network.get_balance(1, USD)], [90, 100]);
}

#[test]
fn a_trade_is_accepted_only_until_its_acceptance_deadline_and_settles_after_it() {
    let mut network = Network::new(2, &[(0, USD, 100), (1, EUR, 90)]);
    let create_trade =
        |id| Payment { acceptance_deadline_ms: Some(1_000), ..set_times(queue_trade(id, 1, 10, 9), 3_000, 9_000) };
    assert_eq!(network.send_payments([(0, create_trade(1))]), Results::default());
    assert_eq!(network.send_payments([(0, create_trade(2))]), expect_reasons(&[RejectionReason::Expired]));
    assert_eq!(network.append_block(&[]), Results::default());
    assert_eq!(network.append_block(&[]), expect_resolved(&[(1, Settled)]));
}

#[test]
fn an_open_id_is_a_duplicate_beyond_the_window_and_its_resolution_voids_earlier_attempts() {
    let mut network = Network::new(2, &[(0, USD, 5), (1, USD, 50)]);
    network.send_payments([(0, queue_transfer(1, 1, 50)), (0, queue_transfer(2, 1, 500))]);
    (0..=PAYMENT_WINDOW_HEIGHTS).for_each(|_| drop(network.append_block(&[])));
    let with_secondary_id =
        Payment { secondary_id: Some(queue_transfer(1, 1, 1).id), ..create_transfer_payment(4, 1, USD, 1) };
    let payments = [
        create_transfer_payment(1, 1, USD, 1),
        create_payment(2, Action::Close),
        create_transfer_payment(3, 1, USD, 1),
    ];
    let batches = [&payments[..], &[with_secondary_id]].map(|payments| create_batch(0, network.get_height(), payments));
    let reasons = [RejectionReason::Duplicate, RejectionReason::Duplicate, RejectionReason::Conflict];
    assert_eq!(network.append_block(&batches), expect_reasons(&reasons));

    let cancellations = [1, 2].map(|id| network.create_batch(0, create_payment(id, Action::Cancel)));
    assert_eq!(network.append_block(&cancellations[1..]), expect_resolved(&[(2, Cancelled)]));
    network.send_payments([(1, create_transfer_payment(5, 0, USD, 50))]);
    assert_eq!(network.append_block(&[]), expect_resolved(&[(1, Settled)]));
    for cancellation in cancellations {
        assert!(matches!(network.leader.admit_one(&cancellation), Err(AdmissionError::PaymentsDecided { .. })));
    }
}

#[test]
fn a_hold_locks_funds_until_it_is_posted_voided_or_expired() {
    use RejectionReason::{InstructionUnavailable, InsufficientFunds};

    let mut network = Network::new(2, &[(0, USD, 100)]);
    let holds = [(0, queue_hold(1, 1, 60)), (0, queue_hold(2, 1, 20)), (0, set_times(queue_hold(3, 1, 15), 0, 4_000))];
    assert_eq!(network.send_payments(holds), Results::default());
    let totals = network.list_instructions(0).totals[&USD.into()];
    assert_eq!((totals.held, totals.available), (95, 5));
    let payments = [
        (0, queue_hold(4, 1, 6)),
        (0, create_transfer_payment(5, 1, USD, 6)),
        (0, queue_transfer(6, 1, 6)),
        (0, create_decision(7, (0, 1), 0)),
        (0, create_decision(8, (0, 1), 59)),
        (1, create_decision(9, (0, 1), 61)),
    ];
    let reasons =
        [InsufficientFunds, InsufficientFunds, InstructionUnavailable, InstructionUnavailable, InstructionUnavailable];
    assert_eq!(network.send_payments(payments), expect_reasons(&reasons));
    let decisions = [
        (1, create_decision(10, (0, 1), 45)),
        (1, create_decision(11, (0, 1), 0)),
        (1, create_decision(12, (0, 2), 0)),
    ];
    let expected = Results { reasons: vec![InstructionUnavailable], resolved: vec![(1, Posted(45)), (2, Cancelled)] };
    assert_eq!(network.send_payments(decisions), expected);
    assert_eq!(network.append_block(&[]), expect_resolved(&[(6, Settled)]));
    assert_eq!(
        network.send_payments([(1, create_decision(13, (0, 3), 15))]),
        expect_reasons(&[InstructionUnavailable])
    );
    assert_eq!(network.append_block(&[]), expect_resolved(&[(3, Expired)]));
    assert_eq!(network.send_payments([(0, create_transfer_payment(14, 1, USD, 49))]), Results::default());
    assert_eq!([0, 1].map(|account| network.get_balance(account, USD)), [0, 100]);
}

#[test]
fn a_late_decision_does_not_affect_an_instruction_that_reuses_the_id() {
    let mut network = Network::new(2, &[(0, USD, 100)]);
    network.send_payments([(0, set_times(queue_hold(1, 1, 5), 0, 1_000))]);
    let late_void = network.create_batch(1, create_decision(2, (0, 1), 0));
    network.append_block(&[]);
    assert_eq!(network.append_block(&[]), expect_resolved(&[(1, Expired)]));
    network.send_payments([(0, queue_hold(1, 1, 100))]);
    assert_eq!(network.append_block(&[late_void]), expect_reasons(&[RejectionReason::InstructionUnavailable]));
}

#[test]
fn a_change_of_keys_voids_transfers_and_trades_but_no_hold() {
    let mut network = Network::new(2, &[(1, USD, 10)]);
    let payments = [
        (0, queue_trade(1, 1, 5, 5)),
        (1, queue_transfer(2, 0, 50)),
        (1, queue_hold(3, 0, 10)),
        (0, queue_transfer(4, 1, 500)),
    ];
    network.send_payments(payments);
    // The account ends with its first key again.
    let change = create_batch(1, 1, &[create_payment(5, Action::SetPolicy(create_policy(1, &[7])))]);
    let reversal = create_transaction(1, 0, 0, &[Operation::SetPolicy(create_policy(1, &[1]))]);
    network.append_block(&[change, replace_signers(reversal, &[7])]);
    assert_eq!(
        network.send_payments([(1, queue_transfer(7, 0, 50))]),
        expect_resolved(&[(1, KeysChanged), (2, KeysChanged)])
    );
    assert_eq!(network.append_block(&[]), Results::default());
    assert_eq!(network.list_instructions(1).instruction_count, 3);
}

#[test]
fn an_invalid_set_is_refused_with_its_cause() {
    let mut network = Network::new(2, &[(0, USD, 10)]);
    let payments = [(0, queue_transfer(1, 1, 50)), (1, queue_transfer(2, 0, 39)), (0, queue_hold(3, 1, 1))];
    network.send_payments(payments);
    let overdraft = |shortfall| SetError::Overdraft { account: derive_key(0), asset: USD.into(), shortfall };
    let cases: [(&[(u32, u64)], _); 5] = [
        (&[(0, 0)], overdraft(41)),
        (&[(0, 0), (1, 1)], overdraft(2)),
        (&[(0, 0), (1, 1), (1, 1)], SetError::Repeated(1)),
        (&[(0, 2)], SetError::NotDue(2)),
        (&[(0, 3)], SetError::NotOpen(3)),
    ];
    for (entries, error) in cases {
        let outlines =
            Vec::from_iter(entries.iter().map(|&(sender, number)| network.create_outline(sender, &[number])));
        assert_eq!(network.check_resolutions(&outlines), error.clone().into());
        let numbers = entries.iter().map(|entry| entry.1).collect();
        assert_eq!(network.leader.ledger.reader().offer_settlement_set(numbers), Err(error));
    }
    assert_eq!(network.check_resolutions(&[network.create_outline(1, &[0])]), SetError::Mismatch(0).into());
    network.send_payments([(1, queue_transfer(4, 0, 2))]);
    let wrong_digests = [network.create_outline(0, &[0]), network.create_outline(1, &[1, 3])];
    assert_eq!(network.check_resolutions(&wrong_digests), SetError::Mismatch(0).into());

    assert_eq!(network.leader.ledger.reader().offer_settlement_set(vec![3, 0, 1]), Ok(2));
    assert_eq!(list_resolutions(&network.append_payload(&[])).count(), 3);
}

#[test]
fn a_resolution_is_neither_admitted_nor_valid_before_a_signed_transaction() {
    let mut network = Network::new(2, &[(0, USD, 10)]);
    let queueing = network.create_batch(0, queue_transfer(1, 1, 5));
    let resolution =
        network.leader.propose_block(Selection::Given(std::slice::from_ref(&queueing))).1.transactions[1].clone();
    let outline = resolution.to_outline();
    assert_eq!((outline.id(), outline.encoded_length()), (resolution.id(), 126 + 8));
    for transaction in [resolution, outline] {
        assert_eq!(network.leader.admit_one(&transaction), Err(AdmissionError::Resolution));
        let error = network.check_resolutions(&[transaction, queueing.clone()]);
        assert_eq!(error, PayloadError::Transaction { index: 0, cause: InclusionError::Unauthorized });
    }
}

#[test]
fn a_party_that_spends_its_funds_delays_only_what_depends_on_it() {
    let mut network = Network::new(5, &[(0, USD, 10)]);
    network.send_payments([(0, queue_transfer(1, 1, 30)), (2, queue_transfer(2, 3, 70))]);
    network.send_payments([(1, queue_transfer(3, 0, 20)), (3, queue_transfer(4, 2, 70))]);
    assert_eq!(network.finder.update_proposal().unwrap().set_length, 4);
    assert_eq!(
        network.send_payments([(0, create_transfer_payment(5, 4, USD, 1))]),
        expect_resolved(&[(2, Settled), (4, Settled)])
    );
}

#[test]
fn an_issuer_settles_up_to_the_limit_of_its_supply() {
    let (mut network, currency) = (Network::new(2, &[]), create_currency(0));
    let issue = |id| (0, queue_terms(id, Terms::Transfer(build_transfer(7, currency, 1 << 63))));
    assert_eq!(network.send_payments([issue(1), issue(2)]).resolved.len(), 1);
    assert_eq!(network.append_block(&[]), Results::default());
    assert_eq!(network.follower.get_account(0).supplies, [(currency, 1 << 63)]);
    assert_eq!(network.follower.get_account(7).issued_balances, [(currency, 1 << 63)]);
}

#[test]
fn a_backlog_costs_a_reserve_and_expires_in_bounded_steps_behind_other_senders() {
    let mut network = Network::new(2, &[(2, NATIVE_ASSET, DEPOSIT + FEE - 1)]);
    assert_eq!(
        network.send_payments([(2, queue_transfer(1, 0, 1))]),
        expect_reasons(&[RejectionReason::InsufficientReserve])
    );
    let create_expiring = |id| set_times(queue_transfer(id, 7, 1), 0, 2_000);
    let payments = Vec::from_iter((1..=10_240).map(create_expiring));
    let mut batches = Vec::from_iter(payments.chunks(MAX_OPERATIONS).map(|payments| create_batch(0, 1, payments)));
    batches.push(network.create_batch(1, create_expiring(0)));
    network.append_block(&batches);
    assert!(network.follower.get_account(0).reserve >= 10_240 * DEPOSIT);
    network.append_block(&[]);
    let resolved = network.append_block(&[]).resolved;
    assert_eq!((resolved.len(), resolved[0]), (8_192, (0, Expired)));
    assert_eq!(network.append_block(&[]).resolved.len(), 10_241 - 8_192);
    assert!(network.follower.get_account(0).reserve < 2 * DEPOSIT);
}

#[test]
fn a_set_fits_the_payload_and_stays_out_of_an_empty_one() {
    let mut network = Network::new(40, &[]);
    network.setup.genesis.parameters.max_payload_bytes = 2_000;
    (network.leader, network.follower) = (network.setup.create_chain(), network.setup.create_chain());
    for account in 0..40 {
        network.send_payments([(account, set_times(queue_transfer(account, account ^ 1, 5), 41_000, FAR_DEADLINE_MS))]);
    }
    network.append_block(&[]);
    network.finder = SetFinder::new(network.leader.ledger.reader());
    network.finder.update_proposal();
    let limit_bytes = |max_bytes| Selection::Mempool { arrived_by: START, max_bytes };
    for selection in [Selection::Given(&[]), limit_bytes(0)] {
        assert!(network.leader.propose_block(selection).1.transactions.is_empty());
    }
    assert_eq!([(); 3].map(|()| network.append_block(&[]).resolved.len()), [14, 14, 12]);
}

#[test]
fn an_id_that_is_reused_before_its_records_are_removed_stays_open() {
    let mut network = Network::new(1, &[]);
    let payments = Vec::from_iter((0..4_096).map(|id| set_times(queue_transfer(id, 7, 1), 0, 1_000)));
    network.append_block(&Vec::from_iter(payments.chunks(MAX_OPERATIONS).map(|payments| create_batch(0, 0, payments))));
    network.append_block(&[]);
    assert_eq!(network.append_block(&[]).resolved.len(), 4_096);
    assert_eq!(network.send_payments([(0, queue_transfer(0, 7, 1))]), Results::default());
    network.follower.restart_from_snapshot(&network.setup);
    assert_eq!(network.list_instructions(0).instruction_count, 1);
    assert_eq!(network.check_resolutions(&[network.create_outline(0, &[1])]), SetError::NotOpen(1).into());
    let count_state_bytes =
        |network: &mut Network| network.follower.ledger.export_snapshot().read_chunks().unwrap().concat().len();
    let byte_count = count_state_bytes(&mut network);
    (0..4).for_each(|_| drop(network.append_block(&[])));
    assert!(count_state_bytes(&mut network) < byte_count / 2);
    let attempt = network.create_batch(0, create_transfer_payment(0, 7, NATIVE_ASSET, 1));
    assert!(matches!(network.follower.admit_one(&attempt), Err(AdmissionError::PaymentsDecided { .. })));
}

#[test]
fn a_long_set_settles_in_parts_without_a_new_search() {
    let mut network = Network::new(1, &[(0, USD, 70_000)]);
    network.queue_payments(0, (0..70_000).map(|id| set_times(queue_transfer(id, 7, 1), 20_000, FAR_DEADLINE_MS)));
    network.advance_to_height(20);
    assert_eq!(network.finder.update_proposal().unwrap().set_length, 70_000);
    // The second part follows a tentative block, and the third a final one.
    let (first_block, first) = network.leader.propose_block(WHOLE_MEMPOOL);
    let (second_block, second) = network.leader.propose_on(&first_block, &[], WHOLE_MEMPOOL);
    [first_block, second_block].iter().for_each(|block| drop(network.leader.finalize_block(block)));
    let third = network.leader.propose_block(WHOLE_MEMPOOL).1;
    assert_eq!([first, second, third].map(|payload| list_resolutions(&payload).count()), [32_768, 32_768, 4_464]);
}

/// Accounts 0 and 1 have no funds, and only all of their instructions together net to 0. Those of accounts 2 and 3 need one unit.
#[test]
fn a_party_that_makes_a_long_set_fail_does_not_shorten_another() {
    const LENGTH: u32 = 40_000;
    let mut network = Network::new(5, &[(2, USD, 1)]);
    for (sender, amount) in [(0, LENGTH), (2, LENGTH - 1)] {
        let delay_payment = |payment| set_times(payment, 30_000, FAR_DEADLINE_MS);
        network.queue_payments(sender, (0..LENGTH).map(|id| delay_payment(queue_transfer(id, sender + 1, 1))));
        network.queue_payments(sender + 1, [delay_payment(queue_transfer(0, sender, amount.into()))].into_iter());
    }
    network.advance_to_height(30);
    assert_eq!(network.finder.update_proposal().unwrap().set_length, 2 * LENGTH as usize + 2);
    let defunding = network.create_batch(2, create_transfer_payment(LENGTH, 4, USD, 1));
    let cancellation = network.create_batch(3, create_payment(0, Action::Cancel));
    let executed = network.append_payload(&[defunding, cancellation]);
    let settled = list_resolutions(&executed).filter(|entry| entry.2.result == Settled);
    assert_eq!(settled.count(), LENGTH as usize + 1);
    assert_eq!([0, 2].map(|account| network.list_instructions(account).instruction_count), [0, LENGTH.into()]);
}

#[test]
fn instructions_that_offset_exactly_settle_once_the_surplus_beside_them_has_ended() {
    for is_cancelled in [false, true] {
        let mut network = Network::new(2, &[]);
        let deadline_ms = if is_cancelled { FAR_DEADLINE_MS } else { 6_000 };
        let surplus = [(0, 553), (1, 943)].map(|(id, amount)| set_times(queue_transfer(id, 1, amount), 0, deadline_ms));
        network.queue_payments(0, surplus.into_iter().chain([queue_transfer(2, 1, 790), queue_transfer(3, 1, 205)]));
        network.send_payments([(1, queue_transfer(4, 0, 995))]);
        assert_eq!(network.append_block(&[]), Results::default(), "the heuristic misses the subset");
        if is_cancelled {
            network.send_payments([0, 1].map(|id| (0, create_payment(id, Action::Cancel))));
        }
        let resolved = Vec::from_iter((0..20).flat_map(|_| network.append_block(&[]).resolved));
        assert!((2..5).all(|id| resolved.contains(&(id, Settled))), "is_cancelled {is_cancelled}: {resolved:?}");
    }
}

#[test]
fn a_pay_in_counts_only_the_credits_that_can_settle_with_a_debit() {
    let mut network = Network::new(2, &[]);
    let list_pay_ins = |network: &Network| {
        [0, 1].map(|account| {
            Vec::from_iter(network.list_instructions(account).totals.values().map(|totals| totals.pay_in))
        })
    };
    // The two legs of a swap, of which the second starts after the deadline of the first.
    let near_leg = set_times(queue_trade(0, 1, 100, 90), 0, 5_000);
    network.send_payments([(0, near_leg), (1, set_times(queue_trade(1, 0, 100, 90), 20_000, 30_000))]);
    let expected =
        |usd_amount, eur_amount| if USD < EUR { vec![usd_amount, eur_amount] } else { vec![eur_amount, usd_amount] };
    assert_eq!(list_pay_ins(&network), [expected(100, 0), expected(0, 90)]);
    // No block has resolved the first leg yet, but it can no longer settle.
    (network.get_height()..6).for_each(|_| drop(network.append_payload(&[])));
    assert_eq!(network.list_instructions(0).instruction_count, 2);
    assert_eq!(list_pay_ins(&network), [expected(0, 90), expected(100, 0)]);
}

#[test]
fn a_search_examines_only_the_instructions_that_a_change_reaches() {
    let mut network = Network::new(4, &[(3, USD, 100)]);
    network.queue_payments(0, (0..1_000).map(|id| queue_transfer(id, 1 + id % 2, 60)));
    let mut search_after = |sender, payment| {
        network.send_payments([(sender, payment)]);
        network.finder.update_proposal().map(|report| (report.candidate_count, report.set_length))
    };
    assert_eq!(search_after(0, create_transfer_payment(1_000, 1, NATIVE_ASSET, 1)), None);
    assert_eq!(search_after(0, queue_transfer(1_001, 3, 60)), Some((1, 0)));
    assert_eq!(search_after(1, queue_transfer(1, 2, 30)), Some((1, 0)));
    assert_eq!(search_after(2, queue_transfer(1, 1, 20)), Some((2, 0)));
    assert_eq!(search_after(3, create_transfer_payment(1, 1, USD, 10)), Some((2, 2)));
    assert_eq!(search_after(3, create_transfer_payment(2, 0, USD, 60)), Some((1_001, 1)));
}

/// Returns how many instructions a search examines after a credit of 1 to an account with 1,000 debits of 60, and with an unfunded
/// credit of `queued_amount`.
fn count_candidates_after_small_credit(queued_amount: Amount) -> usize {
    let mut network = Network::new(3, &[(1, USD, 1)]);
    network.queue_payments(0, (0..1_000).map(|id| queue_transfer(id, 1, 60)));
    network.queue_payments(2, [queue_transfer(0, 0, queued_amount)].into_iter());
    network.send_payments([(1, create_transfer_payment(0, 0, USD, 1))]);
    network.finder.update_proposal().map_or(0, |report| report.candidate_count)
}

#[test]
fn a_small_credit_does_not_make_a_search_examine_all_debits() {
    assert_eq!(count_candidates_after_small_credit(58), 0);
}

#[test]
#[should_panic(expected = "known issue")]
fn an_unfunded_credit_does_not_make_a_search_examine_all_debits() {
    let candidate_count = count_candidates_after_small_credit(1_000);
    assert!(candidate_count < 1_000, "known issue: the search has examined {candidate_count} instructions");
}

#[test]
#[should_panic(expected = "known issue")]
fn the_balances_that_resolutions_create_count_toward_the_limit_on_new_state() {
    const RECIPIENT_COUNT: u32 = 5_000;
    // Each recipient has its eight prepaid cells.
    let mut network = Network::new(1, &[(0, USD, RECIPIENT_COUNT.into())]);
    let create_opening = |id: u32| {
        create_transfer_payment(
            id,
            1 + id / 8,
            IssuedCurrency::new(&format!("CU{}", id % 8), derive_key(0)).unwrap(),
            1,
        )
    };
    for payments in Vec::from_iter((0..8 * RECIPIENT_COUNT).map(create_opening)).chunks(4_096) {
        let batches = payments.chunks(MAX_OPERATIONS).map(|chunk| create_batch(0, network.get_height(), chunk));
        network.append_block(&Vec::from_iter(batches));
    }
    let create_scheduled = |index| set_times(queue_transfer(100_000 + index, 1 + index, 1), 20_000, FAR_DEADLINE_MS);
    network.queue_payments(0, (0..RECIPIENT_COUNT).map(create_scheduled));
    network.advance_to_height(20);
    network.append_block(&[]);
    let cell_count = network.leader.ledger.reader().get_state_prices().balances.row_count;
    assert!(cell_count <= 4_096, "known issue: one block has created {cell_count} cells");
}

#[test]
fn a_set_has_a_limit_on_its_payers_and_the_next_set_has_the_rest() {
    const PAYER_COUNT: u32 = 34_000;
    let mut network = Network::new(PAYER_COUNT, &Vec::from_iter((0..PAYER_COUNT).map(|account| (account, USD, 1))));
    let payment = set_times(queue_transfer(0, PAYER_COUNT, 1), 10_000, FAR_DEADLINE_MS);
    let batches = Vec::from_iter((0..PAYER_COUNT).map(|sender| network.create_batch(sender, payment.clone())));
    batches.chunks(10_000).for_each(|batches| drop(network.append_block(batches)));
    network.advance_to_height(10);
    for expected_length in [32_768, 1_232] {
        assert_eq!(network.finder.update_proposal().unwrap().set_length, expected_length);
        assert_eq!(network.append_block(&[]).resolved.len(), expected_length);
    }
}

#[test]
fn the_limit_on_payers_leaves_a_set_that_fills_a_block() {
    const PAYER_COUNT: u32 = 33_000;
    let mut network = Network::new(PAYER_COUNT, &Vec::from_iter((0..PAYER_COUNT).map(|account| (account, USD, 3))));
    let payments = [1, 2].map(|id| set_times(queue_transfer(id, PAYER_COUNT, id.into()), 10_000, FAR_DEADLINE_MS));
    let batches = Vec::from_iter((0..PAYER_COUNT).map(|sender| create_batch(sender, 0, &payments)));
    batches.chunks(5_000).for_each(|batches| assert_eq!(network.append_block(batches), Results::default()));
    network.advance_to_height(10);
    let SearchReport { candidate_count, set_length } = network.finder.update_proposal().unwrap();
    assert!(candidate_count == 2 * PAYER_COUNT as usize && set_length > 0);
    assert!(set_length >= 32_768, "the search has kept {set_length} of {candidate_count} instructions");
}

#[test]
fn a_ring_above_the_limit_on_payers_does_not_split_the_set_of_others() {
    // Each trade has two paying positions.
    const RING_LENGTH: u32 = 16_385;
    let create_trade = |id: u32| {
        let [maker_asset, taker_asset] = [id, id + 1].map(|index| create_currency(100 + index % RING_LENGTH).into());
        let (taker, reference) = (derive_key(1), String::new());
        let trade = Trade { maker_asset, maker_amount: 1, taker, taker_asset, taker_amount: 1, reference };
        queue_terms(id, Terms::Trade(trade))
    };
    let [beside_open_ring, beside_closed_ring] = [RING_LENGTH - 1, RING_LENGTH].map(|trade_count| {
        let mut network = Network::new(4, &[]);
        let batches = Vec::from_iter((0..trade_count).map(|id| network.create_batch(0, create_trade(id))));
        batches.chunks(5_000).for_each(|batches| assert_eq!(network.append_block(batches), Results::default()));
        // A leader offsets the instructions that one block queues without the solver's set.
        network.queue_payments(2, [queue_transfer(0, 3, 10_000)].into_iter());
        network.queue_payments(3, [queue_transfer(1, 2, 6_000), queue_transfer(2, 2, 4_000)].into_iter());
        Vec::from_iter((0..3).flat_map(|_| network.append_block(&[]).resolved))
    });
    let expected = [0, 1, 2].map(|id| (id, Settled));
    assert_eq!(beside_open_ring, expected);
    assert_eq!(beside_closed_ring, expected, "the transfers that offset exactly have not settled");
}

/// Returns a network in which account 0 has `hold_count` holds that expire at 5,000 ms.
fn create_network_with_holds(hold_count: u32) -> Network {
    let mut network = Network::new(3, &[(0, USD, hold_count.into())]);
    network.queue_payments(0, (0..hold_count).map(|id| set_times(queue_hold(id, 1, 1), 0, 5_000)));
    network
}

#[test]
fn the_expired_holds_of_one_sender_do_not_delay_the_expiry_of_another() {
    let [behind_few_holds, behind_many_holds] = [100, 10_000].map(|hold_count| {
        let mut network = create_network_with_holds(hold_count);
        network.send_payments([(1, set_times(queue_trade(hold_count, 2, 100, 90), 0, 5_000))]);
        network.advance_to_height(6);
        let resolved = network.append_block(&[]).resolved;
        assert!(resolved.contains(&(0, Expired)));
        resolved.contains(&(hold_count, Expired))
    });
    assert!(behind_few_holds);
    assert!(behind_many_holds, "the block has ended only holds");
}

#[test]
fn a_block_ends_expired_instructions_before_its_parent_is_final() {
    let mut network = create_network_with_holds(10_000);
    network.advance_to_height(6);
    network.finder.update_proposal();
    let (parent, parent_payload) = network.leader.propose_block(WHOLE_MEMPOOL);
    assert_eq!(list_resolutions(&parent_payload).count(), 8_192);
    network.finder.update_proposal();
    let (_, payload) = network.leader.propose_on(&parent, &[], WHOLE_MEMPOOL);
    assert_eq!(list_resolutions(&payload).count(), 10_000 - 8_192, "the proposal lists only the parent's");
}

#[test]
fn a_funded_transfer_settles_in_a_window_that_is_shorter_than_the_finality_latency() {
    const TENTATIVE_BLOCK_COUNT: usize = 2;
    let [in_long_window, in_short_window] = [20_000, 11_000].map(|deadline_ms| {
        let mut network = Network::new(2, &[(0, USD, 1)]);
        network.send_payments([(0, set_times(queue_transfer(1, 1, 1), 10_000, deadline_ms))]);
        let (mut blocks, mut results) = (vec![network.leader.final_block.clone()], Vec::new());
        for index in 1..30_usize {
            network.finder.update_proposal();
            let (block, payload) = network.leader.propose_on(&blocks[index - 1], &[], WHOLE_MEMPOOL);
            results.extend(list_resolutions(&payload).map(|(_, _, resolution)| resolution.result));
            blocks.push(block);
            if index > TENTATIVE_BLOCK_COUNT {
                network.leader.finalize_block(&blocks[index - TENTATIVE_BLOCK_COUNT]);
            }
        }
        assert_eq!(results.len(), 1);
        results[0]
    });
    assert_eq!(in_long_window, Settled);
    assert_eq!(in_short_window, Settled, "the solver finds it due only at the final time");
}

/// The solver has seen none of these instructions.
#[test]
fn senders_take_turns_in_the_instructions_that_a_leader_settles_itself() {
    for not_before_ms in [0, 2_000] {
        let mut network = Network::new(2, &[(1, USD, 1)]);
        let create_urgent = |id| set_times(queue_transfer(id, 7, 1), not_before_ms, not_before_ms.max(1_000));
        let unfunded = Vec::from_iter((1..10_000).map(create_urgent));
        let mut batches = Vec::from_iter(unfunded.chunks(MAX_OPERATIONS).map(|payments| create_batch(0, 0, payments)));
        batches.push(network.create_batch(1, create_urgent(0)));
        let (parent, first) = network.leader.propose_block(Selection::Given(&batches));
        let second = network.leader.propose_on(&parent, &[], WHOLE_MEMPOOL).1;
        let expected_counts = if not_before_ms == 0 { [1, 0] } else { [0, 1] };
        assert_eq!([first, second].map(|payload| list_resolutions(&payload).count()), expected_counts);
    }
}

#[test]
fn a_set_and_a_transfer_can_debit_the_same_amount() {
    let (native_amount, issued) = (NATIVE_FUNDS - 3 * FEE - DEPOSIT, Asset::from(create_currency(0)));
    for (asset, available_amount) in [(USD.into(), 70), (Asset::NATIVE, native_amount), (issued.clone(), u64::MAX - 5)]
    {
        for (is_queued, excess) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
            let mut network = Network::new(2, &[(0, USD, 100)]);
            network.send_payments([(0, queue_hold(1, 1, 30)), (0, create_transfer_payment(2, 1, issued.clone(), 5))]);
            let own_deposit = if is_queued && asset == Asset::NATIVE { DEPOSIT } else { 0 };
            let other_reserve =
                if asset == Asset::NATIVE { network.follower.get_account(0).reserve - DEPOSIT } else { 0 };
            let transfer = build_transfer(1, asset.clone(), available_amount - other_reserve - own_deposit + excess);
            let payment = if is_queued {
                queue_terms(3, Terms::Transfer(transfer))
            } else {
                create_payment(3, Action::Transfer(transfer))
            };
            let Results { reasons, resolved } = network.send_payments([(0, payment)]);
            let is_settled = if is_queued { !resolved.is_empty() } else { reasons.is_empty() };
            assert_eq!(is_settled, excess == 0, "{asset:?}, is_queued {is_queued}");
        }
    }
}

#[test]
fn a_page_without_totals_has_the_same_instructions() {
    let mut network = Network::new(1, &[]);
    network.queue_payments(0, (0..10).map(|id| queue_transfer(id, 1, 60)));
    for first_number in [0, 3, 6, 9] {
        let [page, expected] = [true, false].map(|is_page_only| {
            let filter = InstructionFilter { first_number, max_count: 4, is_page_only, ..ALL };
            network.leader.ledger.reader().list_instructions(&derive_key(0), filter)
        });
        assert_eq!((page.totals.len(), page.instruction_count), (0, expected.instructions.len() as u64));
        assert_eq!((page.instructions, page.next_number), (expected.instructions, expected.next_number));
    }
}

/// Derives the balances from the blocks alone, as statements do, across forks, snapshots and stale proposals.
#[test]
fn random_histories_keep_the_balances_that_their_blocks_state() {
    const ACCOUNT_COUNT: u32 = 6;
    let mut result_kinds = std::collections::HashSet::new();
    for seed in 0..20 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let opening = [(0, USD, 150), (1, EUR, 150), (2, USD, 50)];
        let (mut network, mut next_id) = (Network::new(ACCOUNT_COUNT, &opening), 0);
        let mut balances = BTreeMap::from_iter(
            opening.map(|(account, asset, amount)| ((derive_key(account), asset.into()), i128::from(amount))),
        );
        let (mut targets, mut resolved_ids) = (vec![(0, 0)], std::collections::HashSet::new());
        let mut set_length = 0;
        for height in 1..=40 {
            let transactions = Vec::from_iter((0..random.random_range(0..8)).map(|_| {
                let sender = random.random_range(0..ACCOUNT_COUNT);
                let other = (sender + random.random_range(1..ACCOUNT_COUNT)) % ACCOUNT_COUNT;
                let (amount, target) = (
                    random.random_range(1..60),
                    targets[random.random_range(targets.len().saturating_sub(9)..targets.len())],
                );
                let deadline_ms = 1_000 * (height + random.random_range(0..8));
                next_id += 1;
                let payment = match random.random_range(0..20) {
                    0..5 => set_times(
                        queue_transfer(next_id, other, amount),
                        deadline_ms - 1_000 * random.random_range(0..height),
                        deadline_ms,
                    ),
                    5..9 => set_times(queue_trade(next_id, other, amount, random.random_range(1..60)), 0, deadline_ms),
                    9..12 => set_times(queue_hold(next_id, other, amount), 0, deadline_ms),
                    12..17 => create_decision(next_id, target, amount / 4 * random.random_range(0..2)),
                    17 => create_payment(next_id, Action::SetPolicy(create_policy(1, &[sender]))),
                    _ => create_transfer_payment(next_id, other, USD, amount),
                };
                targets.extend(payment.action.find_instruction().map(|_| (sender, next_id)));
                network.create_batch(sender, payment)
            }));
            if random.random_bool(0.6) {
                set_length = network.finder.update_proposal().map_or(set_length, |report| report.set_length);
                let whole_search = SetFinder::new(network.follower.ledger.reader()).update_proposal();
                let expected = whole_search.map_or(0, |report| report.set_length);
                assert!(
                    set_length > 0 || expected == 0,
                    "seed {seed}, height {height}: a search has missed {expected} instructions"
                );
            }
            if height % 3 == 0 {
                network.leader.propose_on(
                    &network.leader.final_block.clone(),
                    &[derive_key(0)],
                    Selection::Given(&transactions),
                );
            }
            let executed = network.append_payload(&transactions);
            let mut move_funds = |InstructionLeg { payer, payee, asset, amount }: InstructionLeg| {
                *balances.entry((*payer, asset.clone())).or_default() -= i128::from(amount);
                *balances.entry((*payee, asset.clone())).or_default() += i128::from(amount);
            };
            for (transaction, index) in executed.get_signed_transactions().iter().zip(0..) {
                if let Action::Transfer(Transfer { recipient, asset, amount, .. }) =
                    &transaction.as_batch().unwrap().payments[0].action
                    && executed.rejections.find_reason(index).is_none()
                {
                    move_funds(InstructionLeg {
                        payer: transaction.sender(),
                        payee: recipient,
                        asset,
                        amount: *amount,
                    });
                }
            }
            for (batch, payment, Resolution { instruction, result, .. }) in list_resolutions(&executed) {
                assert!(resolved_ids.insert(payment.id), "seed {seed}: {payment:?} is resolved twice");
                let is_in_time = (instruction.not_before_ms..=payment.deadline_ms.unwrap()).contains(&(1_000 * height));
                assert!(is_in_time || *result != Settled, "seed {seed}: {payment:?} at height {height}");
                instruction.list_legs(&batch.sender).filter_map(|leg| result.settle_leg(leg)).for_each(&mut move_funds);
                result_kinds.insert(std::mem::discriminant(result));
            }
            if height % 16 == 0 {
                network.follower.restart_from_snapshot(&network.setup);
            }
            for (account, asset) in (0..ACCOUNT_COUNT).flat_map(|account| [(account, USD), (account, EUR)]) {
                let expected = balances.get(&(derive_key(account), Asset::from(asset))).copied().unwrap_or(0);
                assert_eq!(i128::from(network.get_balance(account, asset)), expected, "seed {seed}, height {height}");
                let followed = network.leader.ledger.reader().list_instructions(&derive_key(account), ALL);
                assert_eq!(network.list_instructions(account).instructions, followed.instructions);
            }
        }
        (0..10).for_each(|_| drop(network.append_block(&[])));
        for account in 0..ACCOUNT_COUNT {
            assert_eq!(network.list_instructions(account).instruction_count, 0, "seed {seed}");
            assert!(network.follower.get_account(account).reserve < DEPOSIT, "seed {seed}");
        }
    }
    assert_eq!(result_kinds.len(), 5);
}

#[test]
fn the_acceptance_deadline_of_a_queued_transfer_needs_version_5() {
    let payment = Payment { acceptance_deadline_ms: Some(0), ..queue_transfer(1, 1, 10) };
    let (mut chain, batch) =
        (Chain { version: 4, ..Setup::with_two_accounts().create_chain() }, [create_batch(0, 1, &[payment])]);
    chain.advance_to(1);
    assert_eq!(chain.admit_one(&batch[0]), Err(AdmissionError::InactiveFormat));
    let cause = InclusionError::TransactionVersion;
    assert_eq!(chain.check_settlement(4, &batch), Err(PayloadError::Transaction { index: 0, cause }));
    chain.version = 5;
    chain.advance_to(2);
    assert_eq!(chain.settle_all(&batch), [(0, RejectionReason::Expired)]);
}
