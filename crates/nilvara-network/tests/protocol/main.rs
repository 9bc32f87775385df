//! The state machines in a seeded simulation. All times are simulated.

mod blocks;
mod congestion;
#[path = "../support/fixtures.rs"]
mod fixtures;
mod gossip;
mod heartbeats;
mod message_costs;
mod peers;
mod signatures;
#[path = "../support/simulation.rs"]
mod simulation;
mod trees;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use fixtures::{create_attestation, create_block, create_transaction, create_vote};
use nilvara_config::{GossipStrategy, NetworkConfig, PayloadEncoding};
use nilvara_fuzz::{Format, Mutator, fuzz_decoder, get_iteration_count};
use nilvara_network::{
    Action, Availability, BlockFrame, Command, Event, Frame, PayloadFrame, Priority, TransactionKeys,
};
use nilvara_types::{Block, BlockBody, Certificate, ConsensusMessage, Hash, Signature, Transaction, encode};
use simulation::{Simulation, parse_node_index};

const NETWORK_SIZE: usize = 32;
const SECOND: Duration = Duration::from_secs(1);

/// What the nodes did during a run.
struct Trace {
    /// By node index.
    events: Vec<Vec<Event>>,
    frames: Vec<Frame>,
}

impl Trace {
    fn list_messages(&self, node_index: usize) -> Vec<ConsensusMessage> {
        let batches = self.events[node_index].iter().filter_map(|event| match event {
            Event::Messages(messages) => Some(messages),
            _ => None,
        });
        batches.flatten().map(|(_, message)| message.clone()).collect()
    }

    fn count_transactions(&self, node_index: usize) -> usize {
        let counts = self.events[node_index].iter().map(|event| match event {
            Event::Transactions { transactions, .. } => transactions.len(),
            _ => 0,
        });
        counts.sum()
    }

    /// Panics if the node has completed a payload other than `expected`.
    fn has_payload(&self, node_index: usize, expected: &[Transaction]) -> bool {
        let payloads = self.events[node_index].iter().filter_map(|event| match event {
            Event::PayloadComplete { payload, .. } => Some(payload),
            _ => None,
        });
        payloads.inspect(|payload| assert!(payload.as_slice() == expected)).count() == 1
    }
}

fn trace_run(simulation: &mut Simulation, duration: Duration) -> Trace {
    let mut trace = Trace { events: vec![Vec::new(); simulation.nodes.len()], frames: Vec::new() };
    simulation.run_for(duration, |_, node_index, action| match action {
        Action::Deliver(event, _) => trace.events[node_index].push(event.clone()),
        Action::Send(_, frame) => trace.frames.push(frame.clone()),
        _ => {}
    });
    trace
}

fn connect_nodes(config: NetworkConfig, node_count: usize) -> Simulation {
    let mut simulation = Simulation::new(config, node_count, 1);
    simulation.run_for(20 * SECOND, |_, _, _| {});
    simulation
}

fn create_transactions(sequences: Range<u64>) -> Vec<Transaction> {
    sequences.map(|sequence| create_transaction(0, sequence, 1)).collect()
}

fn submit_transactions(simulation: &mut Simulation, node_index: usize, transactions: &[Transaction]) {
    let command =
        Command::PublishTransactions { transactions: transactions.to_vec(), source: None, priority: Priority::Excess };
    simulation.nodes[node_index].protocol.handle_command(command);
}

fn broadcast_message(simulation: &mut Simulation, node_index: usize, message: ConsensusMessage) {
    simulation.nodes[node_index].protocol.handle_command(Command::Broadcast { message, source: None });
}

fn publish_payload(simulation: &mut Simulation, node_index: usize, transactions: &[Transaction]) -> Arc<Block> {
    let block = create_block(1, BlockBody::default(), transactions);
    let command = Command::PublishPayload { block: block.clone(), payload: Arc::new(transactions.to_vec()) };
    simulation.nodes[node_index].protocol.handle_command(command);
    block
}

/// Node 0 proposes a block.
fn propagate_block(simulation: &mut Simulation, transactions: &[Transaction], duration: Duration) -> Trace {
    let block = publish_payload(simulation, 0, transactions);
    broadcast_message(simulation, 0, ConsensusMessage::Block(block));
    trace_run(simulation, duration)
}

fn list_neighbors(simulation: &Simulation, node_index: usize) -> Vec<usize> {
    let peers = simulation.nodes[node_index].protocol.list_peers();
    peers.iter().map(|peer| parse_node_index(peer.address.as_ref().unwrap())).collect()
}

/// Returns how many nodes have a vote of node 1 after one second.
fn count_reached_nodes(simulation: &mut Simulation) -> usize {
    broadcast_message(simulation, 1, ConsensusMessage::Vote(create_vote(simulation.now.as_secs())));
    let trace = trace_run(simulation, SECOND);
    1 + (0..simulation.nodes.len()).filter(|&index| !trace.list_messages(index).is_empty()).count()
}

fn count_received_transactions(simulation: &Simulation) -> usize {
    simulation.nodes.iter().map(|node| node.protocol.get_statistics().received_transaction_count as usize).sum()
}
