//! A signer that sends mutated, correctly signed messages to simulated honest nodes.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use nilvara_consensus::*;
use nilvara_fuzz::{Format, Mutator, decode_canonical, fuzz_decoder, get_iteration_count};
use nilvara_sim::{Attacker, AttackerOptions, Report, SimulationOptions, run_simulation};
use nilvara_types::*;

const BLOCK_COUNT: u64 = 24;
/// Votes are nearly all of the traffic, so only one in this many is mutated.
const VOTE_SAMPLING_INTERVAL: usize = 32;

type SnapshotSample = Arc<OnceLock<(Arc<Genesis>, ChainSnapshot)>>;

/// Follows the protocol, and also broadcasts mutations of what it sends and receives.
struct MutatingSigner {
    consensus: Consensus,
    setup: EngineSetup,
    mutator: Mutator,
    samples: Vec<ConsensusMessage>,
    mutation_count: u64,
    snapshot: SnapshotSample,
}

impl MutatingSigner {
    fn mutate_value<T: BorshSerialize + BorshDeserialize>(&mut self, value: &T) -> Option<T> {
        decode_canonical(&self.mutator.mutate_input(Format::Binary, &encode(value)))
    }

    fn mutate_block(&mut self, block: &Block) -> Option<Arc<Block>> {
        let (mut header, mut body) = (block.header().clone(), block.body().clone());
        match self.mutator.choose_index(6) {
            0 => body.votes = self.mutate_value(&body.votes)?,
            1 => body.late_votes = self.mutate_value(&body.late_votes)?,
            2 => body.certificates = self.mutate_value(&body.certificates)?,
            3 => body.uncle_headers.push(self.mutate_value(&self.consensus.tree().stored().block.header().clone())?),
            _ => header = self.mutate_value(&header)?,
        }
        header.body_hash = if header.version < MIN_ENGINE_BLOCK_VERSION {
            Hash::compute(Domain::BlockBody, &body)
        } else {
            body.compute_hash()
        };
        let signature = self.setup.keyring.sign(&header.compute_signing_hash());
        Some(Arc::new(Block::new(header, body, signature).unwrap()))
    }

    fn mutate_message(&mut self, sample: &ConsensusMessage) -> Option<ConsensusMessage> {
        let (mut message, keyring) = (self.mutate_value(sample)?, &self.setup.keyring);
        let checkpoint = self.consensus.pool().checkpoint();
        match &mut message {
            ConsensusMessage::Attestation(attestation) => {
                attestation.signer_index = checkpoint.table.find_index(&keyring.public_key())?;
                attestation.signature = keyring.sign(&attestation.statement.compute_signing_hash());
            }
            ConsensusMessage::Heartbeat(heartbeat) => {
                let heartbeat = Arc::make_mut(heartbeat);
                heartbeat.key = keyring.public_key();
                heartbeat.signature = keyring.sign(&heartbeat.compute_signing_hash(&checkpoint.network_id));
            }
            ConsensusMessage::ReportRequest(request) => {
                request.key = keyring.public_key();
                request.signature = keyring.sign(&request.compute_signing_hash(&checkpoint.network_id));
            }
            _ => {}
        }
        // A second mutation usually leaves the signature or the signer invalid.
        if self.mutator.choose_index(16) == 0 { self.mutate_value(&message) } else { Some(message) }
    }

    /// Adds the kinds of message that a healthy network does not send.
    fn add_rare_samples(&mut self, block: &Block) {
        let (key, signature, tip_height) = (block.header().leader, block.signature(), block.height().saturating_sub(1));
        self.samples.extend(block.body().certificates.iter().cloned().map(ConsensusMessage::Certificate));
        self.samples.extend([
            ConsensusMessage::ReportRequest(ReportRequest {
                key,
                timestamp_ms: tip_height,
                nonce: tip_height,
                signature,
            }),
            ConsensusMessage::Progress(Progress { tip_height, tip_hash: block.parent(), ..Progress::default() }.into()),
        ]);
    }
}

impl Engine for MutatingSigner {
    fn handle_input(&mut self, now: Now, input: Input) {
        if let Input::Message { message, .. } = &input {
            if let ConsensusMessage::Block(block) = message {
                self.add_rare_samples(block);
            }
            if !matches!(message, ConsensusMessage::Vote(_) | ConsensusMessage::Echo(..))
                || self.mutator.choose_index(VOTE_SAMPLING_INTERVAL) == 0
            {
                self.samples.push(message.clone());
            }
        }
        self.consensus.handle_input(now, input);
    }

    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        let deadline = self.consensus.poll_effects(now, effects);
        let mut messages = Vec::new();
        for effect in effects.clone() {
            match effect {
                Effect::Snapshot(snapshot) => drop(self.snapshot.set((self.setup.genesis.clone(), snapshot))),
                Effect::BlockProposed { request_id, block } => {
                    for block in (0..40).filter_map(|_| self.mutate_block(&block)) {
                        effects.push(Effect::BlockProposed { request_id, block: block.clone() });
                        messages.push(ConsensusMessage::Block(block));
                    }
                }
                _ => {}
            }
        }
        // A mutated request would replace the signer's real one, so that it would never resume and propose.
        let has_resumed = self.consensus.get_status(now).signing.reported_weight_share.is_none();
        for sample in if has_resumed { std::mem::take(&mut self.samples) } else { Vec::new() } {
            messages.extend((0..6).filter_map(|_| self.mutate_message(&sample)));
        }
        self.mutation_count += messages.len() as u64;
        effects.extend(messages.into_iter().map(|message| match message {
            ConsensusMessage::Progress(_) => Effect::Send { peer: PeerId(0), message },
            _ => Effect::Broadcast { message, source: None },
        }));
        deadline
    }

    fn get_status(&self, now: Now) -> ConsensusStatus {
        self.consensus.get_status(now)
    }
}

impl Attacker for MutatingSigner {
    fn get_counters(&self) -> BTreeMap<&'static str, u64> {
        [("mutations", self.mutation_count)].into()
    }
}

fn simulate_mutations(seed: u64, snapshot: SnapshotSample) -> Report {
    let mut options = SimulationOptions::new(Profile::Fast, 4, BLOCK_COUNT, seed);
    options.parameters = Parameters { epoch_length: 10, snapshot_interval: 4, ..options.parameters };
    options.stall_timeout = Duration::from_secs(120);
    let factory = Arc::new(move |setup: EngineSetup, now, seed| -> Box<dyn Attacker> {
        let (consensus, mutator) = (Consensus::new(setup.clone(), now).unwrap(), Mutator::new(seed));
        let (samples, snapshot) = (Vec::new(), snapshot.clone());
        Box::new(MutatingSigner { consensus, setup, mutator, samples, mutation_count: 0, snapshot })
    });
    options.attacker = Some(AttackerOptions { share: 0.25, factory });
    run_simulation(&options).unwrap()
}

/// Returns whether the engine accepts its setup. It then also handles one vote.
pub fn start_engine(genesis: Genesis, snapshot: Option<ChainSnapshot>) -> bool {
    let (keyring, now, options) = (Arc::new(InsecureKeyring::from_index(0)), Now::default(), EngineOptions::default());
    let setup = EngineSetup { snapshot, options, ..EngineSetup::new(genesis.into(), keyring, [0; 32]) };
    let Ok(mut engine) = Consensus::new(setup, now) else { return false };
    engine.handle_input(now, Input::VoteMined(Vote::new(engine.tree().tip().hash(), PublicKey::default(), 0, 0), 0));
    engine.poll_effects(now, &mut Vec::new());
    engine.get_status(now).withheld_reason.is_some()
}

#[test]
fn mutated_messages_cause_no_panic_conflict_or_stall() {
    let (mut seed, mut mutation_count) = (0, 0);
    while mutation_count < get_iteration_count() as u64 {
        let report = simulate_mutations(seed, SnapshotSample::default());
        assert_eq!((report.conflict_count, report.halt_count, report.honest_penalty_count), (0, 0, 0), "seed {seed}");
        assert!(report.final_block_count >= BLOCK_COUNT, "seed {seed}: {report:?}");
        (seed, mutation_count) = (seed + 1, mutation_count + report.attacker_counters["mutations"]);
    }
    println!("engine: {mutation_count} decodable mutations in {seed} runs");
}

/// The header's hash is recomputed after each mutation, which would otherwise never reach the decoder.
#[test]
fn mutated_chain_states_cause_no_panic() {
    let sample = SnapshotSample::default();
    simulate_mutations(0, sample.clone());
    let (genesis, ChainSnapshot { block, chain_state }) = sample.get().unwrap();
    fuzz_decoder("chain state", Format::Binary, &[chain_state], |bytes| {
        let chain_state_hash = Some(Hash::compute_raw(Domain::ChainState, bytes));
        let header = BlockHeader { chain_state_hash, ..block.header().clone() };
        let block = Arc::new(Block::new(header, block.body().clone(), block.signature()).unwrap());
        start_engine((**genesis).clone(), Some(ChainSnapshot { block, chain_state: bytes.to_vec() }))
    });
}
