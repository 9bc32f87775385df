//! Measures the network thread on loopback, under the traffic of 800 signers and 4,000 transactions per second.

#[path = "../tests/support/fixtures.rs"]
mod fixtures;

use std::{
    collections::VecDeque,
    fs,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use fixtures::{create_attestation, create_block, create_transaction, create_vote};
use nilvara_config::NetworkConfig;
use nilvara_network::{Event, Network, NetworkSetup, Priority};
use nilvara_types::{BlockBody, ConsensusMessage, Hash, Heartbeat, PeerId, Phase, Signature, Vote};
use rand::random_range;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MESH_SIZE: usize = 16;
const SIGNER_COUNT: usize = 800;
const TICK: Duration = Duration::from_millis(2);
const TICKS_PER_BLOCK: u64 = 400;
const WARM_UP_TICKS: u64 = 2000;
const MEASURED_TICKS: u64 = 8000;

fn start_node(config: NetworkConfig) -> Network {
    let (sender, events) = crossbeam_channel::unbounded();
    let setup = NetworkSetup { config, network_id: Hash::ZERO, max_payload_bytes: 64 << 20, address_file: None };
    let network = nilvara_network::start(setup, move |event| sender.send(event).is_ok()).unwrap();
    let handle = network.clone();
    thread::spawn(move || events.iter().for_each(|event| relay_event(&network, event)));
    handle
}

fn relay_event(network: &Network, event: Event) {
    match event {
        Event::Transactions { source, transactions } => {
            network.publish_transactions(transactions, Some(source), Priority::Excess)
        }
        Event::PayloadComplete { payload, .. } => network.release_transactions(payload),
        Event::Messages(messages) => {
            for (peer, message) in messages {
                if let ConsensusMessage::Block(block) = &message {
                    network.fetch_payload(block.clone(), Some(peer));
                }
                network.broadcast_message(message, Some(peer));
            }
        }
        _ => {}
    }
}

/// Returns the network threads' total CPU time in nanoseconds and time slices, followed by the writes and sent bytes.
fn read_counters(nodes: &[Network]) -> [u64; 4] {
    let mut totals = [0; 4];
    for task in fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path()) {
        if fs::read_to_string(task.join("comm")).unwrap() == "network\n" {
            let text = fs::read_to_string(task.join("schedstat")).unwrap();
            let fields: Vec<u64> = text.split_whitespace().map(|field| field.parse().unwrap()).collect();
            (totals[0], totals[1]) = (totals[0] + fields[0], totals[1] + fields[2]);
        }
    }
    for statistics in nodes.iter().map(Network::get_statistics) {
        (totals[2], totals[3]) = (totals[2] + statistics.socket_write_count, totals[3] + statistics.sent_bytes);
    }
    totals
}

fn main() {
    // Each argument is a line of the `[network]` table.
    let config: NetworkConfig = toml::from_str(&Vec::from_iter(std::env::args().skip(1)).join("\n")).unwrap();
    let mut nodes: Vec<Network> = Vec::new();
    for index in 0..MESH_SIZE {
        let peers = nodes.iter().enumerate().filter(|(other, _)| other % 4 != index % 4);
        let bootstrap_addresses = peers.map(|(_, node)| node.get_listen_address().to_string()).collect();
        let listen_address = ([127, 0, 0, 1], 0).into();
        nodes.push(start_node(NetworkConfig {
            listen_address,
            bootstrap_addresses,
            outbound_peer_count: 12,
            ..config.clone()
        }));
    }
    let broadcast_message = |signer: usize, message| nodes[signer % MESH_SIZE].broadcast_message(message, None);
    let (start_time, mut start_counters, mut transactions) = (Instant::now(), [0; 4], VecDeque::new());
    for tick in 0..WARM_UP_TICKS + MEASURED_TICKS {
        thread::sleep((TICK * tick as u32).saturating_sub(start_time.elapsed()));
        if tick == WARM_UP_TICKS {
            start_counters = read_counters(&nodes);
        }
        let (height, offset, signer) =
            (1 + tick / TICKS_PER_BLOCK, (tick % TICKS_PER_BLOCK) as usize, random_range(0..SIGNER_COUNT));
        let key = create_vote(signer as u64).miner();
        broadcast_message(
            signer,
            ConsensusMessage::Vote(Vote::new(Hash([height as u8; 32]), key, tick, rand::random())),
        );
        if tick % 5 < 2 {
            let ((instance, sequence, timestamp_ms, epoch, is_trusted, is_signing, nonces), signature) =
                (Default::default(), Signature(rand::random()));
            let heartbeat = Heartbeat {
                key,
                instance,
                sequence,
                timestamp_ms,
                epoch,
                height,
                is_trusted,
                is_signing,
                is_lagging: false,
                has_waiver: false,
                nonces,
                operation_parts: None,
                signature,
            };
            broadcast_message(signer, ConsensusMessage::Heartbeat(Arc::new(heartbeat)));
        }
        for index in (8 * offset..2 * SIGNER_COUNT).take(8) {
            let mut attestation = create_attestation(height, (index % SIGNER_COUNT) as u16);
            attestation.statement.phase = if index < SIGNER_COUNT { Phase::Prepare } else { Phase::Commit };
            attestation.signature = Signature(rand::random());
            // A node flushes at once for its own signature, of which it has only one.
            let source = (index % SIGNER_COUNT >= MESH_SIZE).then_some(PeerId(0));
            nodes[index % MESH_SIZE].broadcast_message(ConsensusMessage::Attestation(attestation), source);
        }
        let batch: Vec<_> = (0..8).map(|_| create_transaction(rand::random(), rand::random(), 1)).collect();
        transactions.extend(batch.iter().cloned());
        nodes[signer % MESH_SIZE].publish_transactions(batch, None, Priority::Excess);
        if offset == 0 {
            let payload = Arc::new(Vec::from_iter(transactions.drain(..transactions.len().saturating_sub(1000))));
            let block = create_block(height, BlockBody::default(), &payload);
            nodes[signer % MESH_SIZE].publish_payload(block.clone(), payload);
            broadcast_message(signer, ConsensusMessage::Block(block));
        }
    }
    let (end_counters, node_seconds) =
        (read_counters(&nodes), TICK.as_secs_f64() * (MEASURED_TICKS * MESH_SIZE as u64) as f64);
    let [nanoseconds, slices, writes, bytes] =
        [0, 1, 2, 3].map(|index| (end_counters[index] - start_counters[index]) as f64 / node_seconds);
    println!(
        "Per node: {:.4} cores, {slices:.0} time slices/s, {writes:.0} writes/s, {:.1} Mbit/s",
        nanoseconds * 1e-9,
        bytes * 8e-6
    );
}
