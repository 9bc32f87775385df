//! The traffic of consensus without its rules: each height has one honest leader, and every node has the same weight.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use nilvara_network::{Command, Event, Priority};
use nilvara_types::{
    Attestation, Block, BlockBody, BlockHeader, Certificate, ConsensusMessage, Hash, Payload, PeerId, Phase, Signature,
    SignerIndex, Statement, Transaction,
};

use crate::{
    fixtures::{create_attestation, create_block},
    processor::Processor,
    recorder::{Kind, Recorder, get_transaction_key},
    simulation::create_signer_key,
};

#[derive(Default)]
pub struct Signer {
    /// Only such a node keeps a mempool.
    pub is_leader: bool,
    pub processor: Processor,
    /// In order of arrival.
    pub mempool: VecDeque<(Duration, Transaction)>,
    /// The witness hashes of the transactions that entered here.
    pub local_hashes: HashSet<Hash>,
    /// The local transactions of this age or less have not been sent.
    pub backlog: Duration,
    /// By height, when this node first held the prepare certificate.
    pub prepare_times: BTreeMap<u64, Duration>,
    signatures: HashMap<Statement, BTreeMap<SignerIndex, Signature>>,
    certified_statements: HashSet<Statement>,
}

pub struct Chain {
    pub signers: Vec<Signer>,
    pub recorder: Recorder,
    pub height: u64,
    pub priority: Priority,
    /// By witness hash.
    pub inclusion_heights: HashMap<Hash, u64>,
    /// Each with the index of the node that issues it.
    pub commands: Vec<(usize, Command)>,
    block_heights: HashMap<Hash, u64>,
    /// By height, starting at 1.
    payloads: Vec<Payload>,
    /// By the time at which a node's processor finishes each, and then by creation.
    tasks: BTreeMap<(Duration, u64), (usize, Task)>,
    task_count: u64,
}

enum Task {
    Verify(Vec<(PeerId, ConsensusMessage)>),
    Admit(Option<PeerId>, Vec<Transaction>),
    Propose(Arc<Block>),
    Prepare(u64),
}

impl Chain {
    pub fn new(recorder: Recorder, priority: Priority) -> Self {
        let signers = recorder.is_measured.iter().map(|_| Signer::default()).collect();
        let (height, inclusion_heights, commands, block_heights, payloads, tasks, task_count) = Default::default();
        Self {
            signers,
            recorder,
            height,
            priority,
            inclusion_heights,
            commands,
            block_heights,
            payloads,
            tasks,
            task_count,
        }
    }

    fn schedule_task(&mut self, end_time: Duration, node_index: usize, task: Task) {
        self.task_count += 1;
        self.tasks.insert((end_time, self.task_count), (node_index, task));
    }

    /// `source` is `None` for a client.
    pub fn submit_transactions(
        &mut self,
        now: Duration,
        node_index: usize,
        source: Option<PeerId>,
        transactions: Vec<Transaction>,
    ) {
        let end_time = self.signers[node_index].processor.schedule_admission(now, transactions.len());
        self.schedule_task(end_time, node_index, Task::Admit(source, transactions));
    }

    /// Finishes the tasks that end by `now`.
    pub fn finish_tasks(&mut self, now: Duration) {
        while let Some(entry) = self.tasks.first_entry().filter(|entry| entry.key().0 <= now) {
            match entry.remove() {
                (node_index, Task::Verify(messages)) => {
                    messages.into_iter().for_each(|(peer, message)| self.relay_message(now, node_index, peer, message));
                }
                (node_index, Task::Admit(source, transactions)) => {
                    transactions.iter().for_each(|transaction| self.add_transaction(now, node_index, transaction));
                    let priority = self.priority;
                    self.commands.push((node_index, Command::PublishTransactions { transactions, source, priority }));
                }
                (leader, Task::Propose(block)) => {
                    for kind in [Kind::Block, Kind::Payload, Kind::Signed, Kind::Prepared, Kind::Committed] {
                        self.recorder.record_creation(now, (kind, block.height()));
                    }
                    let payload = self.payloads[block.height() as usize - 1].clone();
                    self.commands.push((leader, Command::PublishPayload { block: block.clone(), payload }));
                    self.recorder.record_arrival(now, leader, (Kind::Payload, block.height()));
                    self.schedule_task(now, leader, Task::Prepare(block.height()));
                    self.broadcast_message(now, leader, ConsensusMessage::Block(block));
                }
                (node_index, Task::Prepare(height)) => {
                    self.recorder.record_arrival(now, node_index, (Kind::Signed, height));
                    self.recorder.record_creation(now, (Kind::Signature, height << 16 | node_index as u64));
                    self.sign_statement(now, node_index, height, Phase::Prepare);
                }
            }
        }
    }

    fn relay_message(&mut self, now: Duration, node_index: usize, peer: PeerId, message: ConsensusMessage) {
        self.handle_message(now, node_index, &message);
        if let ConsensusMessage::Block(block) = &message {
            self.commands.push((node_index, Command::FetchPayload { block: block.clone(), source: Some(peer) }));
        }
        if !matches!(message, ConsensusMessage::Certificate(_)) {
            self.commands.push((node_index, Command::Broadcast { message, source: Some(peer) }));
        }
    }

    pub fn broadcast_message(&mut self, now: Duration, node_index: usize, message: ConsensusMessage) {
        self.commands.push((node_index, Command::Broadcast { message: message.clone(), source: None }));
        self.handle_message(now, node_index, &message);
    }

    /// The block has up to `max_count` of the transactions that the leader has held for `min_age`.
    pub fn propose_block(
        &mut self,
        now: Duration,
        leader: usize,
        mut body: BlockBody,
        min_age: Duration,
        max_count: usize,
    ) {
        let (signer, statement) = (&self.signers[leader], create_attestation(self.height, 0).statement);
        body.certificates.extend(signer.build_certificate(statement));
        self.height += 1;
        let mut transactions = Vec::new();
        for (time, transaction) in signer.mempool.iter().take_while(|(time, _)| *time + min_age <= now) {
            let is_unsent = *time + signer.backlog > now && signer.local_hashes.contains(&transaction.witness_hash());
            if !is_unsent
                && transactions.len() < max_count
                && !self.inclusion_heights.contains_key(&transaction.witness_hash())
            {
                self.inclusion_heights.insert(transaction.witness_hash(), self.height);
                transactions.push(transaction.clone());
            }
        }
        for signer in &mut self.signers {
            while signer
                .mempool
                .pop_front_if(|entry| self.inclusion_heights.contains_key(&entry.1.witness_hash()))
                .is_some()
            {}
        }
        let block = create_block(self.height, body, &transactions);
        let header = BlockHeader { leader: create_signer_key(leader), ..block.header().clone() };
        let block = Arc::new(Block::new(header, block.body().clone(), block.signature()).unwrap());
        self.block_heights.insert(block.hash(), self.height);
        let end_time = self.signers[leader].processor.schedule_execution(now, transactions.len());
        self.payloads.push(Arc::new(transactions));
        self.schedule_task(end_time, leader, Task::Propose(block));
    }

    pub fn handle_event(&mut self, now: Duration, node_index: usize, event: &Event) {
        match event {
            Event::Messages(messages) => {
                let end_time = self.signers[node_index].processor.schedule_verification(now, messages.len());
                self.schedule_task(end_time, node_index, Task::Verify(messages.clone()));
            }
            Event::Transactions { source, transactions } => {
                self.submit_transactions(now, node_index, Some(*source), transactions.clone());
            }
            Event::PayloadComplete { block, payload } => {
                let height = self.block_heights[block];
                self.recorder.record_arrival(now, node_index, (Kind::Payload, height));
                let processor = &mut self.signers[node_index].processor;
                let end_time =
                    processor.schedule_execution(now, payload.len()) + processor.compute_fsync_time(payload.len());
                self.schedule_task(end_time, node_index, Task::Prepare(height));
            }
            _ => {}
        }
    }

    fn add_transaction(&mut self, now: Duration, node_index: usize, transaction: &Transaction) {
        if let Some(key) = get_transaction_key(transaction) {
            self.recorder.record_arrival(now, node_index, key);
        }
        if self.signers[node_index].is_leader {
            self.signers[node_index].mempool.push_back((now, transaction.clone()));
        }
    }

    fn sign_statement(&mut self, now: Duration, node_index: usize, height: u64, phase: Phase) {
        let mut attestation = create_attestation(height, node_index as SignerIndex);
        attestation.statement.phase = phase;
        attestation.signature.0[..8]
            .copy_from_slice(&(height << 32 | (phase as u64) << 16 | node_index as u64).to_le_bytes());
        self.broadcast_message(now, node_index, ConsensusMessage::Attestation(attestation));
    }

    fn handle_message(&mut self, now: Duration, node_index: usize, message: &ConsensusMessage) {
        match message {
            ConsensusMessage::Vote(vote) => self.recorder.record_arrival(now, node_index, (Kind::Vote, vote.nonce())),
            ConsensusMessage::Block(block) => {
                self.recorder.record_arrival(now, node_index, (Kind::Block, block.height()))
            }
            &ConsensusMessage::Attestation(Attestation { statement, signer_index, signature }) => {
                if statement.phase == Phase::Prepare {
                    let key = (Kind::Signature, statement.height << 16 | u64::from(signer_index));
                    self.recorder.record_arrival(now, node_index, key);
                }
                self.add_signatures(now, node_index, statement, &[(signer_index, signature)]);
            }
            ConsensusMessage::Certificate(Certificate { statement, signatures }) => {
                self.add_signatures(now, node_index, *statement, signatures);
            }
            _ => {}
        }
    }

    fn add_signatures(
        &mut self,
        now: Duration,
        node_index: usize,
        statement: Statement,
        added: &[(SignerIndex, Signature)],
    ) {
        let (signer_count, signer) = (self.signers.len(), &mut self.signers[node_index]);
        let signatures = signer.signatures.entry(statement).or_default();
        signatures.extend(added.iter().copied());
        if 3 * signatures.len() <= 2 * signer_count || !signer.certified_statements.insert(statement) {
            return;
        }
        let message = ConsensusMessage::Certificate(signer.build_certificate(statement).unwrap());
        self.commands.push((node_index, Command::Broadcast { message, source: None }));
        if statement.phase == Phase::Commit {
            if let Some(payload) = statement.height.checked_sub(1).map(|index| self.payloads[index as usize].clone()) {
                signer.processor.schedule_execution(now, payload.len() / 2);
                self.commands.push((node_index, Command::ReleaseTransactions(payload)));
            }
            return self.recorder.record_arrival(now, node_index, (Kind::Committed, statement.height));
        }
        signer.prepare_times.insert(statement.height, now);
        self.recorder.record_arrival(now, node_index, (Kind::Prepared, statement.height));
        self.sign_statement(now, node_index, statement.height - 1, Phase::Commit);
    }
}

impl Signer {
    fn build_certificate(&self, statement: Statement) -> Option<Certificate> {
        Some(Certificate {
            statement,
            signatures: Arc::new(self.signatures.get(&statement)?.clone().into_iter().collect()),
        })
    }
}
