//! The attacker's own transfers, which no honest node sees before the block that holds them.

use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU16, Ordering},
        mpsc::{Receiver, sync_channel},
    },
    thread,
};

use nilvara_types::{
    Amount, Genesis, NATIVE_ASSET, NetworkId, Operation, Payload, PublicKey, SecretKey, Signature, Transaction,
    TransactionBody, Transfer,
};

/// The number of transfers in a cold block.
pub const COLD_TRANSFER_COUNT: usize = 60_000;

/// A funded devnet account. Each payload takes a new lane, so it is executable on any branch.
pub struct AttackerAccount {
    key: SecretKey,
    recipient: PublicKey,
    network_id: NetworkId,
    fee: Amount,
    next_lane: AtomicU16,
}

impl AttackerAccount {
    pub fn new(genesis: &Genesis, key: SecretKey, recipient: PublicKey, first_lane: u16) -> Self {
        let (network_id, fee) = (genesis.compute_network_id(), genesis.operation_fee);
        Self { key, recipient, network_id, fee, next_lane: first_lane.into() }
    }

    fn sign_transfer(&self, lane: u16, sequence: u64, recipient: PublicKey, amount: Amount) -> Transaction {
        let body = TransactionBody {
            sender: self.key.public_key(),
            lane,
            sequence,
            fee: self.fee,
            ..build_body(recipient, amount)
        };
        body.sign(&self.network_id, &self.key).expect("one transfer of a positive amount is well-formed")
    }

    fn reserve_lane(&self) -> u16 {
        self.next_lane.fetch_add(1, Ordering::Relaxed)
    }

    fn sign_cold_payload(&self) -> Payload {
        let lane = self.reserve_lane();
        Arc::new(
            (0..COLD_TRANSFER_COUNT as u64).map(|index| self.sign_transfer(lane, index, self.recipient, 1)).collect(),
        )
    }
}

fn build_body(recipient: PublicKey, amount: Amount) -> TransactionBody {
    let transfer = Transfer { recipient, asset: NATIVE_ASSET.into(), amount, reference: "attacker".into() };
    let operations = vec![Operation::Transfer(transfer)];
    TransactionBody {
        sender: PublicKey::default(),
        lane: 0,
        sequence: 0,
        expiry_height: u64::MAX,
        fee: 0,
        operations,
        nonce: None,
    }
}

fn build_placeholder(transaction_count: usize) -> Payload {
    let transaction = Transaction::new(build_body(PublicKey::default(), 1), Signature([0; 64]));
    Arc::new(vec![transaction.expect("one transfer of a positive amount is well-formed"); transaction_count])
}

pub(super) struct PayloadSource {
    account: Option<Arc<AttackerAccount>>,
    cold_payloads: Option<Receiver<Payload>>,
}

impl PayloadSource {
    pub fn new(account: Option<Arc<AttackerAccount>>) -> Self {
        Self { account, cold_payloads: None }
    }

    /// Returns two payloads that spend one sequence number: a payment, and a transfer back to the sender.
    pub fn sign_double_spend(&self) -> [Payload; 2] {
        let Some(account) = &self.account else { return [1, 1].map(build_placeholder) };
        let lane = account.reserve_lane();
        [account.recipient, account.key.public_key()]
            .map(|recipient| Arc::new(vec![account.sign_transfer(lane, 0, recipient, 1)]))
    }

    /// Returns [`COLD_TRANSFER_COUNT`] transfers, or `None` while a background thread signs them.
    pub fn poll_cold_payload(&mut self) -> Option<Payload> {
        static PLACEHOLDER: LazyLock<Payload> = LazyLock::new(|| build_placeholder(COLD_TRANSFER_COUNT));
        let Some(account) = self.account.clone() else { return Some(PLACEHOLDER.clone()) };
        let receiver = self.cold_payloads.get_or_insert_with(|| {
            let (sender, receiver) = sync_channel(0);
            thread::spawn(move || while sender.send(account.sign_cold_payload()).is_ok() {});
            receiver
        });
        receiver.try_recv().ok()
    }
}
