//! Compares the ledger, on random block trees, with a model that copies the whole state for every transaction.

use std::collections::{BTreeMap, HashSet};

use nilvara_ledger::*;
use nilvara_types::*;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const ACCOUNT_COUNT: u32 = 12;
const LANE_COUNT: u16 = 6;
const CELL_PRICE: Amount = 100 * FEE;
const ISSUER: u32 = 0;

#[derive(Clone, Default)]
struct ModelAccount {
    /// An issuer's entry for its own currency is always 0.
    balances: BTreeMap<Asset, Amount>,
    sequences: BTreeMap<u16, u64>,
    reserve: Amount,
    policy: Option<SigningPolicy>,
}

impl ModelAccount {
    fn count_units(&self) -> u64 {
        let attribute_count = usize::from(self.reserve > 0) + 2 * usize::from(self.policy.is_some());
        4 + (self.balances.len() + self.sequences.len() + attribute_count).saturating_sub(8) as u64
    }

    fn check_reserve(&self) -> Result<(), RejectionReason> {
        if self.balances[&Asset::NATIVE] < self.reserve { Err(RejectionReason::InsufficientReserve) } else { Ok(()) }
    }
}

#[derive(Clone, Default)]
struct ModelState(BTreeMap<PublicKey, ModelAccount>);

impl ModelState {
    fn open_account(&mut self, key: PublicKey) -> &mut ModelAccount {
        self.0.entry(key).or_default()
    }

    fn get_sequence(&self, sender: PublicKey, lane: u16) -> u64 {
        self.0.get(&sender).and_then(|account| account.sequences.get(&lane)).copied().unwrap_or(0)
    }

    fn get_signer(&self, address: PublicKey) -> PublicKey {
        self.0.get(&address).and_then(|account| account.policy.as_ref()).map_or(address, |policy| policy.keys[0])
    }

    /// Returns the price of the whole state.
    fn compute_price(&self) -> Amount {
        let has_currency = self.0[&derive_key(ISSUER)].balances.contains_key(&create_currency(ISSUER).into());
        CELL_PRICE * (self.0.values().map(ModelAccount::count_units).sum::<u64>() + 256 * u64::from(has_currency))
    }

    fn charge_growth(
        &mut self,
        sender: PublicKey,
        previous: &Self,
        byte_reserve: Amount,
    ) -> Result<(), RejectionReason> {
        let price = self.compute_price() - previous.compute_price() + byte_reserve;
        self.open_account(sender).reserve += price;
        if price > 0 { self.open_account(sender).check_reserve() } else { Ok(()) }
    }

    /// Returns `None` if no block can contain `transaction` here.
    fn consume_slot(&self, transaction: &Transaction) -> Option<Self> {
        let body = transaction.get_body();
        let signer =
            transaction.as_plain().unwrap().approvals().map_or(body.sender, |approvals| approvals.sender.0[0].key);
        let is_next = self.get_sequence(body.sender, body.lane) == body.sequence;
        let mut next = (is_next && signer == self.get_signer(body.sender)).then(|| self.clone())?;
        let balance = next.open_account(body.sender).balances.get_mut(&Asset::NATIVE)?;
        *balance = balance.checked_sub(body.fee)?;
        next.open_account(body.sender).sequences.insert(body.lane, body.sequence + 1);
        let byte_price = FEE * (208..transaction.encoded_length()).step_by(96).count() as u64;
        next.charge_growth(body.sender, self, byte_price.saturating_sub(body.fee)).ok().map(|()| next)
    }

    fn move_funds(
        &mut self,
        from: PublicKey,
        to: PublicKey,
        asset: &Asset,
        amount: Amount,
    ) -> Result<(), RejectionReason> {
        let [debit, credit] = [from, to].map(|key| if asset.is_issued_by(&key) { 0 } else { amount });
        let balance = self.open_account(from).balances.entry(asset.clone()).or_default();
        *balance = balance.checked_sub(debit).ok_or(RejectionReason::InsufficientFunds)?;
        if *asset == Asset::NATIVE {
            self.open_account(from).check_reserve()?;
        }
        *self.open_account(to).balances.entry(asset.clone()).or_default() += credit;
        Ok(())
    }

    fn execute_transaction(&mut self, transaction: &Transaction, height: u64) -> Result<(), RejectionReason> {
        *self = self.consume_slot(transaction).unwrap();
        let (body, mut next) = (transaction.get_body(), self.clone());
        for operation in &body.operations {
            match operation {
                _ if height > body.expiry_height => return Err(RejectionReason::Expired),
                Operation::Exchange(exchange) if self.get_signer(exchange.terms.maker) != exchange.terms.maker => {
                    return Err(RejectionReason::OfferUnauthorized);
                }
                Operation::Exchange(exchange) => {
                    let terms = &exchange.terms;
                    next.move_funds(terms.maker, terms.taker, &terms.maker_asset, terms.maker_amount)?;
                    next.move_funds(terms.taker, terms.maker, &terms.taker_asset, terms.taker_amount)?;
                }
                Operation::Transfer(transfer) => {
                    next.move_funds(body.sender, transfer.recipient, &transfer.asset, transfer.amount)?
                }
                Operation::Guard(_) => unreachable!("`guards.rs` has the model of guards"),
                Operation::SetPolicy(policy) => {
                    next.open_account(policy.keys[0]);
                    next.open_account(body.sender).policy = Some(policy.clone());
                }
                Operation::Noop | Operation::WithdrawOffer(_) => unreachable!("the simulation generates neither"),
            }
        }
        next.charge_growth(body.sender, self, 0)?;
        *self = next;
        Ok(())
    }

    fn get_account(&self, key: PublicKey, final_height: u64) -> AccountState {
        let ModelAccount { balances, sequences, reserve, policy } = self.0.get(&key).cloned().unwrap_or_default();
        let next_sequences = sequences.into_iter().collect();
        let mut state = AccountState { final_height, next_sequences, reserve, policy, ..AccountState::default() };
        for (asset, amount) in balances {
            match &asset {
                Asset::Genesis(id) => state.balances.extend((amount > 0).then_some((*id, amount))),
                Asset::Issued(currency) if *currency.issuer() == key => {
                    let supply = self.0.values().filter_map(|account| account.balances.get(&asset)).sum();
                    state.supplies.extend((supply > 0).then_some((**currency, supply)));
                }
                Asset::Issued(currency) => state.issued_balances.extend((amount > 0).then_some((**currency, amount))),
            }
        }
        state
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
    rotating_senders: HashSet<PublicKey>,
    outcomes: HashSet<Option<RejectionReason>>,
}

impl Simulation {
    fn new(seed: u64) -> Self {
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
            leader: setup.create_chain(),
            validator: setup.create_ledger().unwrap(),
            follower: setup.create_ledger().unwrap(),
            blocks: vec![ModelBlock { block: setup.genesis.build_block(), payload: ExecutedPayload::default(), state }],
            admitted: Vec::new(),
            rotating_senders: HashSet::new(),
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
        } else if rng.random_bool(0.1) {
            self.rotating_senders.insert(derive_key(sender));
            let policy = create_policy(1, &[sender + rng.random_range(0..2)]);
            create_transaction(sender, lane, sequence, &[Operation::SetPolicy(policy)])
        } else {
            let operations = (0..rng.random_range(1..4)).map(|_| {
                let asset = if rng.random_bool(0.3) {
                    create_currency(ISSUER).into()
                } else {
                    Asset::Genesis(rng.random_range(0..3))
                };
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
        if self.leader.admit_one(&transaction).is_ok() {
            self.admitted.push(transaction);
        }
    }

    fn add_block(&mut self) {
        let given: Vec<_> = (0..6).map(|_| self.generate_transaction()).collect();
        let selection = if self.rng.random() { WHOLE_MEMPOOL } else { Selection::Given(&given) };
        let ModelBlock { block: parent, mut state, .. } = self.blocks.choose(&mut self.rng).unwrap().clone();
        let miners = [(); 6].map(|()| derive_key(self.rng.random_range(0..4 * ACCOUNT_COUNT)));
        let (block, payload) = self.leader.propose_on(&parent, &miners, selection);
        assert_eq!(self.validator.check_payload(&block, payload.transactions.clone(), START).unwrap(), payload);

        for miner in miners {
            *state.open_account(miner).balances.entry(Asset::NATIVE).or_default() += REWARD;
        }
        for (transaction, index) in payload.transactions.iter().zip(0..) {
            let outcome = state.execute_transaction(transaction, block.height()).err();
            assert_eq!(payload.rejections.find_reason(index), outcome);
            self.outcomes.insert(outcome);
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
        // `policies.rs` tests which transactions a change of policy evicts.
        let (reader, rotating_senders) = (self.leader.ledger.reader(), &self.rotating_senders);
        self.admitted.retain(|entry| {
            !rotating_senders.contains(&entry.get_body().sender) || reader.find_pending(entry.id()).is_some()
        });
        let mut hashes = HashSet::new();
        self.blocks.retain(|ModelBlock { block, .. }| {
            (hashes.is_empty() || hashes.contains(&block.parent())) && hashes.insert(block.hash())
        });
        self.admitted.retain(|transaction| {
            let body = transaction.get_body();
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
            let body = pending.transaction.get_body();
            let runs = reader.list_pending_sequences(&body.sender);
            assert!(runs.iter().any(|(lane, run)| *lane == body.lane && run.contains(&body.sequence)));
        }
    }
}

#[test]
fn ledger_matches_the_model_on_random_block_trees() {
    let (mut outcomes, mut issuing_seed_count) = (HashSet::new(), 0);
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
        assert!(simulation.follower.final_height() > SNAPSHOT_INTERVAL);
        issuing_seed_count += simulation.leader.get_account(ISSUER).supplies.len();
        outcomes.extend(simulation.outcomes);
    }
    assert_eq!(outcomes.len(), 5, "expected settlement and four rejection reasons in {outcomes:?}");
    assert!(issuing_seed_count >= 10);
}
