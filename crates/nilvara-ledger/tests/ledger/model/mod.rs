//! Compares the ledger, on random block trees, with a model that copies the whole state for every transaction.

mod batches;
mod state;

use std::collections::{BTreeMap, HashSet};

use nilvara_ledger::*;
use nilvara_types::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use self::state::{ISSUER, ModelState};
use crate::fixture::*;

const ACCOUNT_COUNT: u32 = 12;
const LANE_COUNT: u16 = 6;
/// Few enough for attempts to share ids.
const PAYMENT_ID_COUNT: u32 = 6;
const W: u64 = PAYMENT_WINDOW_HEIGHTS;

#[derive(Clone)]
struct ModelBlock {
    block: Block,
    payload: ExecutedPayload,
    state: ModelState,
}

#[derive(Clone, Copy)]
struct Workload {
    /// The block version above height 20.
    last_version: u8,
    has_long_lived_secondary_ids: bool,
    /// Whether every secondary id is a lock.
    has_locks: bool,
}

struct Simulation {
    rng: ChaCha8Rng,
    workload: Workload,
    /// Builds every block.
    leader: Chain,
    /// Checks every block.
    validator: Ledger,
    /// Sees only the final blocks, and restarts from every snapshot.
    follower: Ledger,
    /// The final block, then its descendants, parents first.
    blocks: Vec<ModelBlock>,
    admitted: Vec<Transaction>,
    rotating_senders: HashSet<PublicKey>,
    outcomes: HashSet<Option<RejectionReason>>,
    /// Each outcome with whether only a retention record allowed it.
    payment_outcomes: HashSet<(Option<Outcome>, bool)>,
}

fn generate_asset(rng: &mut ChaCha8Rng) -> Asset {
    if rng.random_bool(0.3) { create_currency(ISSUER).into() } else { Asset::Genesis(rng.random_range(0..3)) }
}

impl Simulation {
    fn new(seed: u64, workload: Workload) -> Self {
        let balances =
            (0..4).flat_map(|account| [(account, NATIVE_ASSET, 6_000), (account, USD, 1_000), (account, EUR, 1_000)]);
        let balances = balances.chain([(ISSUER, NATIVE_ASSET, 1_000_000)]);
        let setup = Setup::new(&balances.collect::<Vec<_>>());
        let mut state = ModelState::default();
        for balance in &setup.balances {
            *state.open_account(balance.account).balances.entry(balance.asset.into()).or_default() += balance.amount;
        }
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            workload,
            leader: setup.create_chain(),
            validator: setup.create_ledger().unwrap(),
            follower: setup.create_ledger().unwrap(),
            blocks: vec![ModelBlock { block: setup.genesis.build_block(), payload: ExecutedPayload::default(), state }],
            admitted: Vec::new(),
            rotating_senders: HashSet::new(),
            outcomes: HashSet::new(),
            payment_outcomes: HashSet::new(),
        }
    }

    fn generate_payment(&mut self, id: u32, is_atomic: bool) -> Payment {
        let rng = &mut self.rng;
        match if is_atomic { 0 } else { rng.random_range(0..10) } {
            0..8 => create_transfer_payment(
                id,
                rng.random_range(0..ACCOUNT_COUNT),
                generate_asset(rng),
                rng.random_range(1..400),
            ),
            8 => create_payment(id, Action::Cancel),
            _ => create_payment(id, Action::Close),
        }
    }

    /// Prefers the checked heights and deadlines at which the rules for a child of `self.blocks[base_index]` change.
    fn generate_batch(&mut self, base_index: usize) -> Transaction {
        let (height, is_atomic) = (self.blocks[base_index].block.height() + 1, self.rng.random_bool(0.2));
        let sender = if self.rng.random_bool(0.8) {
            self.rng.random_range(0..3)
        } else {
            self.rng.random_range(0..ACCOUNT_COUNT)
        };
        let (first_id, payment_count) = (self.rng.random_range(0..PAYMENT_ID_COUNT), self.rng.random_range(1..4));
        let payments =
            (first_id..first_id + payment_count).map(|id| self.generate_payment(id % PAYMENT_ID_COUNT, is_atomic));
        let mut batch = Batch { is_atomic, ..draft_batch(sender, 0, &payments.collect::<Vec<_>>()) };
        let (rng, state) = (&mut self.rng, &self.blocks[base_index].state);
        let mut fee_payer = Some(rng.random_range(0..4)).filter(|&account| account != sender && rng.random_bool(0.3));
        match (is_atomic, rng.random_range(0..20), fee_payer) {
            (false, 0, _) => {
                self.rotating_senders.insert(batch.sender);
                let policy = create_policy(1, &[sender + rng.random_range(0..2)]);
                batch.payments = vec![create_payment(first_id, Action::SetPolicy(policy))];
            }
            (false, 1..5, _) => {
                let (account, id) = (derive_key(rng.random_range(0..3)), batch.payments[0].id);
                let lock = PaymentLock { name: [0; 7], mode: LockMode::Shared };
                let id = match self.workload.has_locks.then(|| rng.random_range(0..6)) {
                    Some(0) => lock.to_outcome_id(LockMode::Shared),
                    Some(1) => lock.to_outcome_id(LockMode::Exclusive),
                    _ => id,
                };
                let retention = Retention { account, id, duration_seconds: rng.random_range(1..3 * W as u32) };
                batch.payments[0] =
                    create_payment(rng.random_range(PAYMENT_ID_COUNT..u32::MAX), Action::Retain(retention));
                fee_payer = (sender != ISSUER).then_some(ISSUER);
            }
            (false, 5..10, Some(taker)) => {
                let [maker_amount, taker_amount] = [(); 2].map(|()| rng.random_range(1..300));
                let (maker_asset, taker_asset, reference) = (USD.into(), EUR.into(), String::new());
                let trade =
                    Trade { maker_asset, maker_amount, taker: derive_key(taker), taker_asset, taker_amount, reference };
                batch.payments = vec![create_payment(first_id, Action::Exchange(trade.into()))];
            }
            _ => {}
        }
        let key = (batch.sender, batch.payments[0].id);
        let boundaries = [
            Some(height - 1),
            Some(height - 1),
            height.checked_sub(W),
            state.last_legacy_height,
            state.outcome_heights.get(&key).copied(),
            state.retentions.get(&key).map(|retention| retention.0.saturating_sub(W)),
        ];
        let boundary = boundaries.choose(rng).unwrap().unwrap_or(height - 1);
        batch.checked_height = (boundary + rng.random_range(0..3)).saturating_sub(1);
        (batch.fee_payer, batch.is_long_lived) = (fee_payer.map(derive_key), rng.random());
        for payment in batch.payments.iter_mut().filter(|_| batch.is_long_lived) {
            payment.deadline_ms = Some(1_000 * (height + rng.random_range(0..5) - 1));
        }
        // Secondary ids are also the ids of other batches.
        if (!batch.is_long_lived || self.workload.has_long_lived_secondary_ids) && rng.random_bool(0.3) {
            batch.payments[0].secondary_id = Some(create_payment((first_id + 3) % PAYMENT_ID_COUNT, Action::Cancel).id);
            if self.workload.has_locks {
                let mode = if rng.random() { LockMode::Shared } else { LockMode::Exclusive };
                let lock = PaymentLock { name: [rng.random_range(0..2); 7], mode };
                batch.payments[0].secondary_id = Some(lock.to_secondary_id(PaymentId([1; 16])));
            }
        }
        let fee_payer_signers = Vec::from_iter(fee_payer.map(|account| state.find_signer_index(account)));
        approve_batch(batch, &[state.find_signer_index(sender)], &fee_payer_signers)
    }

    fn generate_transaction(&mut self) -> Transaction {
        if self.rng.random() {
            let base_index = self.rng.random_range(0..self.blocks.len());
            return self.generate_batch(base_index);
        }
        let rng = &mut self.rng;
        let base = self.blocks.choose(rng).unwrap();
        let (sender, lane) = (rng.random_range(0..ACCOUNT_COUNT), rng.random_range(0..LANE_COUNT));
        let sequence = base.state.get_sequence(derive_key(sender), lane) + u64::from(rng.random_bool(0.3));
        let expiry_height = base.block.height() + rng.random_range(0..10);
        let transaction = if lane == 0 && rng.random() {
            let maker = (rng.random_range(0..ACCOUNT_COUNT), rng.random_range(1..300));
            create_exchange(maker, (sender, rng.random_range(1..300)), sequence, expiry_height)
        } else if rng.random_bool(0.1) {
            self.rotating_senders.insert(derive_key(sender));
            let policy = create_policy(1, &[sender + rng.random_range(0..2)]);
            create_transaction(sender, lane, sequence, &[Operation::SetPolicy(policy)])
        } else {
            let operations = (0..rng.random_range(1..4)).map(|_| {
                let asset = generate_asset(rng);
                create_transfer(rng.random_range(0..ACCOUNT_COUNT), asset, rng.random_range(1..300))
            });
            create_transaction(sender, lane, sequence, &operations.collect::<Vec<_>>())
        };
        let is_rotated = base.state.get_signer(derive_key(sender)) != derive_key(sender);
        let transaction = if is_rotated { replace_signers(transaction, &[sender + 1]) } else { transaction };
        edit_transaction(transaction, |body| body.expiry_height = expiry_height)
    }

    fn admit_transaction(&mut self) {
        let transaction = self.generate_transaction();
        // The ledger repeats every check of the state for a duplicate, so it confirms the result of the reader.
        let (reader, transactions) = (self.leader.ledger.reader(), std::slice::from_ref(&transaction));
        let reader_result = reader.try_admit_transactions(transactions, Origin::Local, START)[0];
        let result = self.leader.admit_one(&transaction);
        assert!(reader_result.is_none_or(|expected| result == expected.map(|_| Admission::Duplicate)), "{result:?}");
        if result.is_ok() {
            self.admitted.push(transaction);
        }
    }

    /// Checks that a block can contain a batch exactly if the model says so.
    fn probe_batch(&mut self) {
        let base_index = self.rng.random_range(0..self.blocks.len());
        let transactions = [self.generate_batch(base_index)];
        let ModelBlock { block: parent, mut state, .. } = self.blocks[base_index].clone();
        let built =
            self.validator.build_payload(create_context(&parent), &[], Selection::Given(&transactions)).unwrap();
        let block = create_child(&parent, &[], built.commitment());
        state.begin_block(block.header());
        assert_eq!(built.transactions().len() == 1, state.execute_batch(&transactions[0], block.header()).is_some());
    }

    fn add_random_block(&mut self) {
        let given: Vec<_> = (0..12).map(|_| self.generate_transaction()).collect();
        let selection = if self.rng.random() { WHOLE_MEMPOOL } else { Selection::Given(&given) };
        let parent_index = self.rng.random_range(0..self.blocks.len());
        let miners = [(); 6].map(|()| derive_key(self.rng.random_range(0..4 * ACCOUNT_COUNT)));
        self.add_block(parent_index, &miners, selection);
    }

    /// Finalizes empty blocks until the latest outcomes are about to leave the window.
    fn skip_heights(&mut self) {
        for _ in 0..W - self.rng.random_range(2..8) {
            self.blocks.truncate(1);
            self.add_block(0, &[], Selection::Given(&[]));
            self.finalize_block();
        }
    }

    fn add_block(&mut self, parent_index: usize, miners: &[PublicKey], selection: Selection) {
        let ModelBlock { block: parent, mut state, .. } = self.blocks[parent_index].clone();
        self.leader.version = match parent.header().version {
            4.. if parent.height() >= 20 => self.workload.last_version,
            4.. => 4,
            _ => 3 + u8::from(self.rng.random_bool(0.3)),
        };
        let (block, payload) = self.leader.propose_on(&parent, miners, selection);
        assert_eq!(self.validator.check_payload(&block, payload.transactions.clone(), START).unwrap(), payload);

        state.begin_block(block.header());
        for &miner in miners {
            *state.open_account(miner).balances.entry(Asset::NATIVE).or_default() += REWARD;
        }
        for (transaction, index) in payload.transactions.iter().zip(0..) {
            if let Some(batch) = transaction.as_batch() {
                let outcomes =
                    state.execute_batch(transaction, block.header()).expect("the batch is valid in the model");
                assert_eq!(
                    Vec::from_iter(payload.rejections.list_outcomes(index, batch).map(|entry| entry.1)),
                    outcomes
                );
                let chain = &mut state.open_account(batch.sender).chain;
                chain.append_batch(block.height(), index, transaction, payload.rejections.select_transaction(index));
                let is_retained = block.height() > batch.get_last_window_height();
                self.payment_outcomes.extend(outcomes.into_iter().map(|outcome| (outcome, is_retained)));
                continue;
            }
            let outcome = state.execute_transaction(transaction, block.height()).err();
            assert_eq!(payload.rejections.find_reason(index), outcome);
            self.outcomes.insert(outcome);
        }
        if self.blocks.iter().all(|entry| entry.block.hash() != block.hash()) {
            self.blocks.push(ModelBlock { block, payload, state });
        }
    }

    fn finalize_block(&mut self) {
        let final_hash = self.blocks[0].block.hash();
        let children: Vec<_> = self.blocks.iter().filter(|entry| entry.block.parent() == final_hash).collect();
        let Some(&child) = children.choose(&mut self.rng) else { return };
        let ModelBlock { block, payload, .. } = child;
        assert_eq!(self.leader.finalize_block(block), *payload);
        assert_eq!(self.validator.finalize_block(&block.hash()).unwrap(), *payload);
        assert_eq!(self.follower.apply_final(block, payload.transactions.clone()).unwrap(), *payload);
        if block.height().is_multiple_of(SNAPSHOT_INTERVAL) {
            self.follower.install_snapshot(self.leader.copy_snapshot()).unwrap();
        }
        self.blocks[0] = child.clone();
    }

    fn discard_block(&mut self) {
        if self.blocks.len() > 1 {
            let hashes = [self.blocks.remove(self.rng.random_range(1..self.blocks.len())).block.hash()];
            self.leader.ledger.discard_blocks(&hashes);
            self.validator.discard_blocks(&hashes);
        }
    }

    /// Removes the blocks that do not descend from the final block, and the transactions that no block can contain.
    fn prune_model(&mut self) {
        // `policies.rs` tests which transactions a change of policy evicts. The retention records at the tip decide when a
        // long-lived batch leaves.
        let (reader, height) = (self.leader.ledger.reader(), self.blocks[0].block.height() + 1);
        self.admitted.retain(|entry| {
            let may_leave = [entry.sender(), entry.get_paying_account()]
                .iter()
                .any(|key| self.rotating_senders.contains(key))
                || entry.as_batch().is_some_and(|batch| batch.is_long_lived && height > batch.get_last_window_height());
            !may_leave || reader.find_pending(entry.id()).is_some()
        });
        let mut hashes = HashSet::new();
        self.blocks.retain(|ModelBlock { block, .. }| {
            (hashes.is_empty() || hashes.contains(&block.parent())) && hashes.insert(block.hash())
        });
        let state = &self.blocks[0].state;
        self.admitted.retain(|transaction| match transaction.content() {
            Content::Plain(PlainTransaction { body, .. }) => {
                body.sequence >= state.get_sequence(body.sender, body.lane)
            }
            Content::Batch(SignedBatch { batch, .. }) => {
                (batch.is_long_lived && height > batch.get_last_window_height()) || !state.is_obsolete(batch, height)
            }
        });
    }

    fn check_final_state(&self) {
        let ModelBlock { block, state, .. } = &self.blocks[0];
        for reader in [&self.leader.ledger, &self.validator, &self.follower].map(Ledger::reader) {
            for key in (0..ACCOUNT_COUNT).map(derive_key) {
                assert_eq!(reader.get_account(&key), state.get_account(key, block.height()));
                let chain = state.accounts.get(&key).map(|account| account.chain).unwrap_or_default();
                let (final_height, last_legacy_height) = (block.height(), state.last_legacy_height);
                assert_eq!(reader.get_outcome_state(&key), OutcomeState { final_height, chain, last_legacy_height });
                for lane in 0..LANE_COUNT {
                    assert_eq!(reader.get_next_sequence(&LaneKey::new(&key, lane)), state.get_sequence(key, lane));
                }
            }
        }
    }

    fn check_mempool(&self) {
        let mut expected: BTreeMap<_, _> = self.admitted.iter().map(|entry| (entry.id(), Vec::new())).collect();
        for ModelBlock { block, payload, .. } in &self.blocks[1..] {
            for transaction in payload.transactions.iter() {
                expected.entry(transaction.id()).or_default().push((block.height(), block.hash()));
            }
        }
        let reader = self.leader.ledger.reader();
        let usage = reader.get_mempool_usage();
        assert_eq!(usage.pending_count, expected.len());
        assert_eq!(usage.waiting_count, expected.values().filter(|blocks| blocks.is_empty()).count());
        assert_eq!(usage.waiting_count == 0, usage.waiting_bytes == 0);
        for (id, blocks) in expected {
            let pending = reader.find_pending(id).unwrap();
            assert_eq!(pending.blocks, blocks);
            assert!(reader.list_pending_of_sender(pending.transaction.sender()).contains(&pending));
            if let Some(batch) = pending.transaction.as_batch() {
                let ids = Vec::from_iter(batch.payments.iter().map(|payment| payment.id));
                assert!(reader.list_pending_attempts(&batch.sender, &ids).iter().all(|list| list.contains(&pending)));
                continue;
            }
            let body = pending.transaction.get_body();
            let runs = reader.list_pending_sequences(&body.sender);
            assert!(runs.iter().any(|(lane, run)| *lane == body.lane && run.contains(&body.sequence)));
        }
    }
}

#[test]
fn ledger_matches_the_model_on_random_block_trees() {
    for last_version in [4, 5] {
        let removal_count =
            compare_with_model(Workload { last_version, has_long_lived_secondary_ids: false, has_locks: false });
        assert!(removal_count > 0, "last_version {last_version}");
    }
}

#[test]
fn ledger_matches_the_model_with_secondary_ids_in_long_lived_batches() {
    for has_locks in [false, true] {
        compare_with_model(Workload { last_version: 5, has_long_lived_secondary_ids: true, has_locks });
    }
}

/// Returns the number of removed balance cells.
fn compare_with_model(workload: Workload) -> u64 {
    let (mut outcomes, mut payment_outcomes, mut issuing_seed_count) = (HashSet::new(), HashSet::new(), 0);
    let mut removal_count = 0;
    for seed in 0..30 {
        let mut simulation = Simulation::new(seed, workload);
        for step in 1..500 {
            (0..4).for_each(|_| simulation.probe_batch());
            match simulation.rng.random_range(0..20) {
                _ if step % 170 == 0 => simulation.skip_heights(),
                0..10 => simulation.admit_transaction(),
                10..17 => simulation.add_random_block(),
                17..19 => simulation.finalize_block(),
                _ => simulation.discard_block(),
            }
            simulation.prune_model();
            simulation.check_final_state();
            simulation.check_mempool();
        }
        assert!(simulation.follower.final_height() > SNAPSHOT_INTERVAL);
        issuing_seed_count += simulation.leader.get_account(ISSUER).supplies.len();
        removal_count += simulation.blocks[0].state.removed_cell_count;
        outcomes.extend(simulation.outcomes);
        payment_outcomes.extend(simulation.payment_outcomes);
    }
    assert_eq!(outcomes.len(), 5, "expected settlement and four rejection reasons in {outcomes:?}");
    let rejections = [RejectionReason::InsufficientFunds, RejectionReason::Expired].map(Outcome::Rejected);
    for outcome in [Outcome::Settled, Outcome::Cancelled].into_iter().chain(rejections).map(Some).chain([None]) {
        assert!(
            [false, true].iter().all(|&is_retained| payment_outcomes.contains(&(outcome, is_retained))),
            "{outcome:?}"
        );
    }
    assert!(issuing_seed_count >= 10);
    removal_count
}
