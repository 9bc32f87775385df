//! Builders for ledgers, transactions and blocks. The ledger verifies no signatures, so all signatures are zero.

use std::{sync::Arc, time::Duration};

use nilvara_ledger::*;
use nilvara_types::*;

pub const USD: AssetId = 1;
pub const EUR: AssetId = 2;
pub const FEE: Amount = 10;
pub const REWARD: Amount = 25;
pub const SNAPSHOT_INTERVAL: u64 = 4;
pub const START: Duration = Duration::ZERO;
pub const WHOLE_MEMPOOL: Selection = Selection::Mempool { arrived_by: Duration::MAX, max_bytes: u64::MAX };

pub trait PlainBody {
    fn get_body(&self) -> &TransactionBody;
}

impl PlainBody for Transaction {
    fn get_body(&self) -> &TransactionBody {
        &self.as_plain().unwrap().body
    }
}

pub fn derive_key(account: u32) -> PublicKey {
    PublicKey(Hash::compute(Domain::KeyDerivation, &account).0)
}

pub fn create_transfer(recipient: u32, asset: impl Into<Asset>, amount: Amount) -> Operation {
    Operation::Transfer(Transfer {
        recipient: derive_key(recipient),
        asset: asset.into(),
        amount,
        reference: String::new(),
    })
}

pub fn create_transaction(index: u32, lane: u16, sequence: u64, operations: &[Operation]) -> Transaction {
    let (sender, fee, operations) = (derive_key(index), FEE * operations.len() as u64, operations.to_vec());
    let body = TransactionBody { sender, lane, sequence, expiry_height: u64::MAX, fee, operations, nonce: None };
    Transaction::new(body.clone(), Signature::ZERO).unwrap_or_else(|_| approve_body(body, &[index], &[]))
}

/// Returns a version 3 transaction with the approvals of the given accounts' keys.
pub fn approve_body(body: TransactionBody, signers: &[u32], maker_signers: &[u32]) -> Transaction {
    let [sender, maker] = [signers, maker_signers].map(create_approvals);
    Transaction::new(body, Approvals { sender, maker }).unwrap()
}

fn create_approvals(signers: &[u32]) -> ApprovalList {
    ApprovalList(sort_keys(signers).into_iter().map(|key| Approval { key, signature: Signature::ZERO }).collect())
}

pub fn create_payment(id: u32, action: Action) -> Payment {
    Payment::new(PaymentId(u128::from(id).to_le_bytes()), None, action)
}

pub fn create_transfer_payment(id: u32, recipient: u32, asset: impl Into<Asset>, amount: Amount) -> Payment {
    let Operation::Transfer(transfer) = create_transfer(recipient, asset, amount) else { unreachable!() };
    create_payment(id, Action::Transfer(transfer))
}

/// Returns a batch without a fee, which [`approve_batch`] sets.
pub fn draft_batch(sender: u32, checked_height: u64, payments: &[Payment]) -> Batch {
    let (sender, payments) = (derive_key(sender), payments.to_vec());
    Batch {
        sender,
        fee_payer: None,
        checked_height,
        fee: 0,
        nonce: 0,
        is_atomic: false,
        is_long_lived: false,
        payments,
    }
}

/// Adds the approvals of the given accounts' keys, and the minimum fee for them to that of `batch`.
pub fn approve_batch(mut batch: Batch, signers: &[u32], fee_payer_signers: &[u32]) -> Transaction {
    batch.fee += FEE * batch.count_fee_units(signers.len() + fee_payer_signers.len());
    let [sender_approvals, fee_payer_approvals] = [signers, fee_payer_signers].map(create_approvals);
    Transaction::from_batch(SignedBatch { batch, sender_approvals, fee_payer_approvals }).unwrap()
}

pub fn create_batch(sender: u32, checked_height: u64, payments: &[Payment]) -> Transaction {
    approve_batch(draft_batch(sender, checked_height, payments), &[sender], &[])
}

/// Replaces the sender's signers, and sets the minimum fee for them.
pub fn replace_signers(transaction: Transaction, signers: &[u32]) -> Transaction {
    let body = transaction.get_body().clone();
    approve_body(TransactionBody { fee: FEE * body.count_fee_units(signers.len()), ..body }, signers, &[])
}

fn sort_keys(accounts: &[u32]) -> Vec<PublicKey> {
    std::collections::BTreeSet::from_iter(accounts.iter().copied().map(derive_key)).into_iter().collect()
}

pub fn create_policy(threshold: u8, signers: &[u32]) -> SigningPolicy {
    SigningPolicy { threshold, keys: sort_keys(signers) }
}

pub fn create_currency(issuer: u32) -> IssuedCurrency {
    IssuedCurrency::new("USD", derive_key(issuer)).unwrap()
}

pub fn create_noop(sender: u32, sequence: u64) -> Transaction {
    create_transaction(sender, 0, sequence, &[Operation::Noop])
}

/// Each side is (account, amount). The maker pays USD, and the taker pays EUR from its lane 0.
pub fn create_exchange(maker: (u32, Amount), taker: (u32, Amount), sequence: u64, expiry_height: u64) -> Transaction {
    let terms = ExchangeTerms {
        maker: derive_key(maker.0),
        maker_asset: USD.into(),
        maker_amount: maker.1,
        taker: derive_key(taker.0),
        taker_asset: EUR.into(),
        taker_amount: taker.1,
        taker_lane: 0,
        taker_sequence: sequence,
        expiry_height,
        reference: String::new(),
    };
    let exchange = Exchange { terms, maker_signature: Signature([0; 64]) };
    let transaction = create_transaction(taker.0, 0, sequence, &[Operation::Exchange(Box::new(exchange))]);
    edit_transaction(transaction, |body| body.expiry_height = expiry_height)
}

pub fn edit_transaction(transaction: Transaction, edit: impl FnOnce(&mut TransactionBody)) -> Transaction {
    let mut body = transaction.get_body().clone();
    edit(&mut body);
    Transaction::new(body, transaction.as_plain().unwrap().authorization.clone()).unwrap()
}

/// Returns the context of a child of `parent`. Its ledger time is one second per height.
pub fn create_context(parent: &Block) -> BlockContext {
    BlockContext::new(parent.hash(), parent.height() + 1, 1_000 * (parent.height() + 1))
}

pub fn create_child(parent: &Block, miners: &[PublicKey], payload: PayloadCommitment) -> Block {
    create_block(create_context(parent), miners, payload)
}

fn create_fee_operation(FeeChange { operation_fee, target_rate }: FeeChange) -> ChainOperation {
    let change = ParameterChange { operation_fee, target_rate, ..Default::default() };
    let proposal = ParameterProposal { sequence: 0, change };
    ChainOperation::Parameters(ParameterCertificate { proposal, approvals: Vec::new() })
}

pub fn create_block(context: BlockContext, miners: &[PublicKey], payload: PayloadCommitment) -> Block {
    let BlockContext { parent, height, version, timestamp_ms, fee_change } = context;
    let votes = miners.iter().map(|&miner| Vote::new(parent, miner, 0, 0)).collect();
    let operations = Vec::from_iter((fee_change != FeeChange::default()).then(|| create_fee_operation(fee_change)));
    let body = BlockBody { votes, operations, ..BlockBody::default() };
    let body_hash = body.compute_hash();
    let header = BlockHeader { version, height, parent, timestamp_ms, body_hash, payload, ..BlockHeader::default() };
    Block::new(header, body, Signature::ZERO).unwrap()
}

pub struct Setup {
    pub genesis: Genesis,
    pub balances: Vec<OpeningBalance>,
    pub limits: MempoolLimits,
}

impl Setup {
    /// Each balance is (account, asset, amount).
    pub fn new(balances: &[(u32, AssetId, Amount)]) -> Self {
        let convert_balance =
            |&(account, asset, amount)| OpeningBalance { account: derive_key(account), asset, amount };
        let balances: Vec<_> = balances.iter().map(convert_balance).collect();
        let parameters = Parameters { snapshot_interval: SNAPSHOT_INTERVAL, ..Profile::Fast.to_parameters() };
        let currencies = ["USD", "EUR"].map(|code| Currency { code: code.into(), decimals: 2 });
        let genesis = Genesis::new("test", 0, parameters, &currencies, Vec::new(), &balances);
        let genesis = Genesis { operation_fee: FEE, vote_reward: REWARD, ..genesis };
        Self { genesis, balances, limits: MempoolLimits::default() }
    }

    /// Accounts 0 and 1 have 1,000,000 native units each. Account 0 has 100 USD, and account 1 has 100 EUR.
    pub fn with_two_accounts() -> Self {
        Self::new(&[(0, NATIVE_ASSET, 1_000_000), (0, USD, 100), (1, NATIVE_ASSET, 1_000_000), (1, EUR, 100)])
    }

    pub fn create_ledger(&self) -> Result<Ledger, GenesisError> {
        Ledger::from_genesis(Arc::new(self.genesis.clone()), &self.balances, self.limits)
    }

    pub fn create_chain(&self) -> Chain {
        Chain { ledger: self.create_ledger().unwrap(), final_block: self.genesis.build_block(), version: BLOCK_VERSION }
    }
}

pub struct Chain {
    pub ledger: Ledger,
    pub final_block: Block,
    /// The version of the blocks that it proposes.
    pub version: u8,
}

impl Chain {
    pub fn admit_one(&mut self, transaction: &Transaction) -> Result<Admission, AdmissionError> {
        self.ledger.admit_transactions(std::slice::from_ref(transaction), Origin::Local, START)[0]
    }

    pub fn admit_at(&mut self, time_ms: u64, transactions: &[Transaction]) {
        let results = self.ledger.admit_transactions(transactions, Origin::Peer, Duration::from_millis(time_ms));
        assert!(results.iter().all(Result::is_ok), "{results:?}");
    }

    /// Finalizes a block with the transactions that arrived by `time_ms`.
    pub fn append_block(&mut self, time_ms: u64, max_bytes: u64) -> ExecutedPayload {
        self.append_final(&[], Selection::Mempool { arrived_by: Duration::from_millis(time_ms), max_bytes })
    }

    pub fn propose_on(
        &mut self,
        parent: &Block,
        miners: &[PublicKey],
        selection: Selection,
    ) -> (Block, ExecutedPayload) {
        let context = BlockContext { version: self.version, ..create_context(parent) };
        let built = self.ledger.build_payload(context, miners, selection).unwrap();
        let block = create_block(context, miners, built.commitment());
        let executed = self.ledger.bind_payload(built, &block, START).unwrap();
        (block, executed)
    }

    /// Proposes a child of the final block.
    pub fn propose_block(&mut self, selection: Selection) -> (Block, ExecutedPayload) {
        self.propose_on(&self.final_block.clone(), &[], selection)
    }

    pub fn finalize_block(&mut self, block: &Block) -> ExecutedPayload {
        self.final_block = block.clone();
        self.ledger.finalize_block(&block.hash()).unwrap()
    }

    pub fn append_final(&mut self, miners: &[PublicKey], selection: Selection) -> ExecutedPayload {
        let (block, _) = self.propose_on(&self.final_block.clone(), miners, selection);
        self.finalize_block(&block)
    }

    /// Finalizes a block with exactly `transactions`, and returns its rejections.
    pub fn settle_all(&mut self, transactions: &[Transaction]) -> Vec<(u32, RejectionReason)> {
        let executed = self.append_final(&[], Selection::Given(transactions));
        assert_eq!(*executed.transactions, transactions);
        executed.rejections.0.iter().map(|entry| (entry.transaction_index, entry.reason)).collect()
    }

    /// Finalizes empty blocks up to `height`.
    pub fn advance_to(&mut self, height: u64) {
        (self.final_block.height()..height).for_each(|_| drop(self.settle_all(&[])));
    }

    /// Checks a child of the final block with `version`, whose header states that all of `transactions` settle.
    pub fn check_settlement(&mut self, version: u8, transactions: &[Transaction]) -> Result<(), PayloadError> {
        let block = self.create_settling_block(version, transactions);
        self.ledger.check_payload(&block, transactions.to_vec().into(), START).map(drop)
    }

    pub fn create_settling_block(&self, version: u8, transactions: &[Transaction]) -> Block {
        let commitment = PayloadCommitment {
            transaction_count: transactions.len() as u32,
            transactions_root: compute_transactions_root(transactions),
            rejections_hash: Rejections::default().compute_hash(),
            state_root: None,
            base_fee: if version < 4 { 0 } else { self.ledger.reader().get_fees().base_fee },
        };
        let header = BlockHeader { version, ..*create_child(&self.final_block, &[], commitment).header() };
        Block::from_header(header)
    }

    pub fn get_account(&self, account: u32) -> AccountState {
        self.ledger.reader().get_account(&derive_key(account))
    }

    /// Advances to a snapshot height, and replaces the ledger by one that has imported the snapshot.
    pub fn restart_from_snapshot(&mut self, setup: &Setup) {
        while !setup.genesis.parameters.is_snapshot_height(self.final_block.height()) {
            self.settle_all(&[]);
        }
        self.ledger = Ledger::from_snapshot(setup.genesis.clone().into(), self.copy_snapshot(), setup.limits).unwrap();
    }

    /// Returns a network that continues the final state of accounts 0 to 15, with a genesis as release 9d47542 wrote it.
    pub fn create_successor(&self) -> Chain {
        let (mut setup, mut issued_balances, mut policies) = (Setup::new(&[]), Vec::new(), Vec::new());
        for (account, state) in (0..16).map(|index| (derive_key(index), self.get_account(index))) {
            setup.balances.extend(state.balances.iter().map(|&(asset, amount)| OpeningBalance {
                account,
                asset,
                amount,
            }));
            issued_balances.extend(state.issued_balances.iter().map(|&(currency, amount)| (account, currency, amount)));
            policies.extend(state.policy.map(|policy| (account, policy)));
        }
        let mut bytes = encode(&(1_u8, issued_balances, policies));
        bytes.resize(bytes.len().next_multiple_of(8), 0);
        let (account, amounts) = (PublicKey::default(), bytes.as_chunks().0.iter().copied().map(Amount::from_le_bytes));
        setup.balances.extend(amounts.map(|amount| OpeningBalance { account, asset: ISSUED_ASSET_TAG, amount }));
        setup.genesis.opening_balances_hash = compute_opening_balances_hash(&setup.balances);
        setup.create_chain()
    }

    /// Returns an importer with every chunk of the final state, which must be at a snapshot height.
    pub fn copy_snapshot(&mut self) -> SnapshotImporter {
        let export = self.ledger.export_snapshot();
        let mut importer = SnapshotImporter::new(self.final_block.header(), export.manifest().clone()).unwrap();
        export
            .read_chunks()
            .unwrap()
            .into_iter()
            .enumerate()
            .for_each(|(index, chunk)| importer.add_chunk(index, &chunk).unwrap());
        importer
    }
}
