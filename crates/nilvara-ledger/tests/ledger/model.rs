//! Compares the ledger, on random block trees, with a model that copies the whole state for every transaction.

use std::collections::{BTreeMap, HashSet};

use nilvara_ledger::*;
use nilvara_types::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const ACCOUNT_COUNT: u32 = 12;
const LANE_COUNT: u16 = 5;

#[derive(Clone, Default)]
struct ModelState {
    balances: BTreeMap<(PublicKey, AssetId), Amount>,
    sequences: BTreeMap<(PublicKey, u16), u64>,
}

impl ModelState {
    fn get_sequence(&self, sender: PublicKey, lane: u16) -> u64 {
        self.sequences.get(&(sender, lane)).copied().unwrap_or(0)
    }

    fn is_includable(&self, body: &TransactionBody) -> bool {
        self.get_sequence(body.sender, body.lane) == body.sequence
            && self.balances.get(&(body.sender, NATIVE_ASSET)).is_some_and(|&balance| balance >= body.fee)
    }

    fn move_funds(
        &mut self,
        from: PublicKey,
        to: PublicKey,
        asset: AssetId,
        amount: Amount,
    ) -> Result<(), RejectionReason> {
        let balance = self.balances.entry((from, asset)).or_default();
        *balance = balance.checked_sub(amount).ok_or(RejectionReason::InsufficientFunds)?;
        *self.balances.entry((to, asset)).or_default() += amount;
        Ok(())
    }

    fn execute_transaction(&mut self, body: &TransactionBody, height: u64) -> Result<(), RejectionReason> {
        assert!(self.is_includable(body));
        *self.balances.get_mut(&(body.sender, NATIVE_ASSET)).unwrap() -= body.fee;
        self.sequences.insert((body.sender, body.lane), body.sequence + 1);
        let mut next = self.clone();
        for operation in &body.operations {
            match operation {
                _ if height > body.expiry_height => return Err(RejectionReason::Expired),
                Operation::Exchange(exchange) if height > exchange.terms.expiry_height => {
                    return Err(RejectionReason::Expired);
                }
                Operation::Exchange(exchange) => {
                    let terms = &exchange.terms;
                    next.move_funds(terms.maker, terms.taker, terms.maker_asset, terms.maker_amount)?;
                    next.move_funds(terms.taker, terms.maker, terms.taker_asset, terms.taker_amount)?;
                }
                Operation::Transfer(transfer) => {
                    next.move_funds(body.sender, transfer.recipient, transfer.asset, transfer.amount)?
                }
                Operation::Noop => {}
            }
        }
        *self = next;
        Ok(())
    }

    fn get_account(&self, key: PublicKey, final_height: u64) -> AccountState {
        let [balances, next_sequences] = [&self.balances, &self.sequences].map(|values| {
            let entries = values.iter().filter(|&(field, &value)| field.0 == key && value > 0);
            entries.map(|(field, &value)| (field.1, value)).collect()
        });
        AccountState { final_height, balances, next_sequences }
    }
}

#[derive(Clone)]
struct ModelBlock {
    block: Block,
    payload: ExecutedPayload,
    state: ModelState,
}

struct Simulation {
    rng: ChaCha8Rng,
    /// Builds every block.
    leader: Chain,
    /// Checks every block.
    validator: Ledger,
    /// Sees only the final blocks, and restarts from every snapshot.
    follower: Ledger,
    /// The final block, then its descendants, parents first.
    blocks: Vec<ModelBlock>,
    admitted: Vec<Transaction>,
    outcomes: HashSet<Option<RejectionReason>>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
        let balances = (0..4).flat_map(|account| [NATIVE_ASSET, USD, EUR].map(|asset| (account, asset, 1_000)));
        let setup = Setup::new(&balances.collect::<Vec<_>>());
        let balances = setup.balances.iter().map(|balance| ((balance.account, balance.asset), balance.amount));
        let state = ModelState { balances: balances.collect(), ..ModelState::default() };
        Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            leader: setup.create_chain(),
            validator: setup.create_ledger().unwrap(),
            follower: setup.create_ledger().unwrap(),
            blocks: vec![ModelBlock { block: setup.genesis.build_block(), payload: ExecutedPayload::default(), state }],
            admitted: Vec::new(),
            outcomes: HashSet::new(),
        }
    }

    fn generate_transaction(&mut self) -> Transaction {
        let rng = &mut self.rng;
        let base = self.blocks.choose(rng).unwrap();
        let (sender, lane) = (rng.random_range(0..ACCOUNT_COUNT), rng.random_range(0..LANE_COUNT));
        let sequence = base.state.get_sequence(derive_key(sender), lane) + u64::from(rng.random_bool(0.3));
        let expiry_height = base.block.height() + rng.random_range(0..10);
        let transaction = if lane == 0 && rng.random() {
            let maker = (rng.random_range(0..ACCOUNT_COUNT), rng.random_range(1..300));
            create_exchange(maker, (sender, rng.random_range(1..300)), sequence, expiry_height)
        } else {
            let operations = (0..rng.random_range(1..4)).map(|_| {
                create_transfer(rng.random_range(0..ACCOUNT_COUNT), rng.random_range(0..3), rng.random_range(1..300))
            });
            create_transaction(sender, lane, sequence, &operations.collect::<Vec<_>>())
        };
        edit_transaction(transaction, |body| body.expiry_height = expiry_height)
    }

    fn admit_transaction(&mut self) {
        let transaction = self.generate_transaction();
        if self.leader.admit_one(&transaction).is_ok() {
            self.admitted.push(transaction);
        }
    }

    fn add_block(&mut self) {
        let given: Vec<_> = (0..6).map(|_| self.generate_transaction()).collect();
        let is_honest = self.rng.random();
        let selection = if is_honest { WHOLE_MEMPOOL } else { Selection::Given(&given) };
        let ModelBlock { block: parent, mut state, .. } = self.blocks.choose(&mut self.rng).unwrap().clone();
        let miners = [(); 6].map(|()| derive_key(self.rng.random_range(0..4 * ACCOUNT_COUNT)));
        let (block, payload) = self.leader.propose_on(&parent, &miners, selection);
        assert_eq!(self.validator.check_payload(&block, payload.transactions.clone(), START).unwrap(), payload);

        for miner in miners {
            *state.balances.entry((miner, NATIVE_ASSET)).or_default() += REWARD;
        }
        for (transaction, index) in payload.transactions.iter().zip(0..) {
            let outcome = state.execute_transaction(transaction.body(), block.height()).err();
            assert_eq!(payload.rejections.find_reason(index), outcome);
            self.outcomes.insert(outcome);
        }
        if self.leader.ledger.omits_overdue(&block.hash(), START) {
            assert!(!is_honest && self.admitted.iter().any(|transaction| state.is_includable(transaction.body())));
        }
        self.blocks.push(ModelBlock { block, payload, state });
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

    /// Removes the blocks that do not descend from the final block, and the transactions whose slots are final.
    fn prune_model(&mut self) {
        let mut hashes = HashSet::new();
        self.blocks.retain(|ModelBlock { block, .. }| {
            (hashes.is_empty() || hashes.contains(&block.parent())) && hashes.insert(block.hash())
        });
        self.admitted.retain(|transaction| {
            let body = transaction.body();
            body.sequence >= self.blocks[0].state.get_sequence(body.sender, body.lane)
        });
    }

    fn check_final_state(&self) {
        let ModelBlock { block, state, .. } = &self.blocks[0];
        for reader in [&self.leader.ledger, &self.validator, &self.follower].map(Ledger::reader) {
            for key in (0..ACCOUNT_COUNT).map(derive_key) {
                assert_eq!(reader.get_account(&key), state.get_account(key, block.height()));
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
            let body = pending.transaction.body();
            let runs = reader.list_pending_sequences(&body.sender);
            assert!(runs.iter().any(|(lane, run)| *lane == body.lane && run.contains(&body.sequence)));
        }
    }
}

#[test]
fn ledger_matches_the_model_on_random_block_trees() {
    for seed in 0..30 {
        let mut simulation = Simulation::new(seed);
        for _ in 0..400 {
            match simulation.rng.random_range(0..20) {
                0..10 => simulation.admit_transaction(),
                10..17 => simulation.add_block(),
                17..19 => simulation.finalize_block(),
                _ => simulation.discard_block(),
            }
            simulation.prune_model();
            simulation.check_final_state();
            simulation.check_mempool();
        }
        assert_eq!(simulation.outcomes.len(), 3, "seed {seed} covers settlement and both rejection reasons");
        assert!(simulation.follower.final_height() > SNAPSHOT_INTERVAL);
    }
}
