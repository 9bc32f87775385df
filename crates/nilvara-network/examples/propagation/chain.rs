//! The traffic of consensus without its rules: each height has one honest leader, and every node has the same weight.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use nilvara_network::{Command, Event};
use nilvara_types::{
    Attestation, BlockBody, Certificate, ConsensusMessage, Hash, Phase, Signature, SignerIndex, Statement, Transaction,
};

use crate::{
    fixtures::{create_attestation, create_block},
    recorder::{Kind, Recorder},
};

#[derive(Default)]
pub struct Signer {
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
    /// By witness hash.
    pub inclusion_heights: HashMap<Hash, u64>,
    /// Each with the index of the node that issues it.
    pub commands: Vec<(usize, Command)>,
    block_heights: HashMap<Hash, u64>,
}

impl Chain {
    pub fn new(recorder: Recorder) -> Self {
        let signers = recorder.is_measured.iter().map(|_| Signer::default()).collect();
        let (height, inclusion_heights, commands, block_heights) = Default::default();
        Self { signers, recorder, height, inclusion_heights, commands, block_heights }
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
        self.block_heights.insert(block.hash(), self.height);
        for kind in [Kind::Block, Kind::Payload, Kind::Prepared, Kind::Committed] {
            self.recorder.record_creation(now, (kind, self.height));
        }
        let payload = Arc::new(transactions);
        self.commands.push((leader, Command::PublishPayload { block: block.clone(), payload: payload.clone() }));
        self.broadcast_message(now, leader, ConsensusMessage::Block(block.clone()));
        self.handle_event(now, leader, &Event::PayloadComplete { block: block.hash(), payload });
    }

    pub fn handle_event(&mut self, now: Duration, node_index: usize, event: &Event) {
        match event {
            Event::Messages(messages) => {
                messages.iter().for_each(|(_, message)| self.handle_message(now, node_index, message))
            }
            Event::Transactions { transactions, .. } | Event::PayloadChunk { transactions, .. } => {
                transactions.iter().for_each(|transaction| self.add_transaction(now, node_index, transaction));
            }
            Event::PayloadComplete { block, .. } => {
                let height = self.block_heights[block];
                self.recorder.record_arrival(now, node_index, (Kind::Payload, height));
                self.sign_statement(now, node_index, height, Phase::Prepare);
            }
            _ => {}
        }
    }

    pub fn add_transaction(&mut self, now: Duration, node_index: usize, transaction: &Transaction) {
        self.recorder.record_arrival(now, node_index, (Kind::Transaction, transaction.witness_hash().get_prefix()));
        self.signers[node_index].mempool.push_back((now, transaction.clone()));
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
