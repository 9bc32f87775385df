//! Nodes that run the real peer protocol and one [`Design`] on the simulator's links, without consensus.

use std::time::Duration;

use nilvara_config::NetworkConfig;
use nilvara_network::{Action, Command, Event, Frame, POLL_INTERVAL, PayloadFrame, Priority, Protocol};
use nilvara_sim::transport::{Transport, format_address};
use nilvara_types::{ConsensusMessage, Hash, Payload, Transaction};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::design::{Design, Message};

const MAX_PAYLOAD_BYTES: u64 = 24 << 20;

pub struct Node {
    pub protocol: Protocol,
    pub design: Box<dyn Design>,
    /// The items that the node has published or received by gossip.
    pub mempool: Vec<Transaction>,
    /// Whether the node announces payloads, but sends no key, chunk or shard.
    pub is_withholding: bool,
}

pub enum Arrival {
    Vote(Hash),
    /// A block's hash and transactions.
    Payload(Hash, Payload),
}

pub struct Mesh {
    pub now: Duration,
    pub nodes: Vec<Node>,
    pub transport: Transport<Message>,
    pub random: ChaCha8Rng,
    /// The bytes of all manifests, keys, requests, chunks and shards.
    pub payload_bytes: u64,
}

impl Mesh {
    pub fn new(designs: Vec<Box<dyn Design>>, bandwidth: u32, loss: f64, mut random: ChaCha8Rng) -> Self {
        let mut transport = Transport::new(designs.len(), bandwidth);
        let start_node = |(index, design)| {
            let (advertised_address, bootstrap_addresses) = (Some(format_address(index)), vec![format_address(0)]);
            let config = NetworkConfig { advertised_address, bootstrap_addresses, ..NetworkConfig::default() };
            let key = random.random();
            transport.set_key(index, Some(key));
            transport.hosts[index].loss = loss;
            let protocol = Protocol::new(&config, MAX_PAYLOAD_BYTES, key, random.random());
            Node { protocol, design, mempool: Vec::new(), is_withholding: false }
        };
        let nodes = designs.into_iter().enumerate().map(start_node).collect();
        Self { now: Duration::ZERO, nodes, transport, random, payload_bytes: 0 }
    }

    /// Returns what has reached the nodes that do not withhold.
    pub fn run_tick(&mut self) -> Vec<Arrival> {
        self.now += POLL_INTERVAL;
        let (now, transport, mut arrivals) = (self.now, &mut self.transport, Vec::new());
        for (index, node) in self.nodes.iter_mut().enumerate() {
            node.protocol.set_time(now);
            while node.protocol.get_poll_time() <= now {
                let decode_message = |peer, message| node.design.decode_message(peer, message);
                transport.deliver_events(now, index, &mut node.protocol, decode_message);
                node.protocol.poll();
            }
            let payload = node.design.poll_payload();
            let mut events = Vec::from_iter(payload.map(|(block, payload)| Event::PayloadComplete { block, payload }));
            let mut messages = node.design.poll_messages(transport, index);
            for action in node.protocol.take_actions() {
                match action {
                    Action::Send(peer, frame) => messages.push((peer, node.design.encode_frame(frame))),
                    Action::Dial(address, _) if node.protocol.has_peer_address(&address) => {}
                    Action::Dial(address, _) => transport.dial_address(now, index, address, |_| true),
                    Action::Close(peer) => transport.close_connection(now, index, peer),
                    Action::Deliver(event, _) => events.push(event),
                    Action::Resolve(..) => {}
                }
            }
            for (peer, message) in messages {
                if let Frame::Payload(_, frame) = &message.frame {
                    if node.is_withholding && matches!(frame, PayloadFrame::Keys { .. } | PayloadFrame::Chunk { .. }) {
                        continue;
                    }
                    self.payload_bytes += borsh::object_length(&message).expect("a message has an encoding") as u64;
                }
                transport.queue_frame(index, peer, message);
            }
            let node_arrivals = Vec::from_iter(events.into_iter().flat_map(|event| node.handle_event(event)));
            arrivals.extend(node_arrivals.into_iter().filter(|_| !node.is_withholding));
        }
        transport.send_packets(now, &mut self.random);
        arrivals
    }
}

impl Node {
    pub fn submit_transactions(&mut self, now: Duration, transactions: Vec<Transaction>) {
        let items = self.design.build_items(now, transactions);
        self.mempool.extend_from_slice(&items);
        self.protocol.handle_command(Command::PublishTransactions {
            transactions: items,
            source: None,
            priority: Priority::Excess,
        });
    }

    fn handle_event(&mut self, event: Event) -> Vec<Arrival> {
        let mut arrivals = Vec::new();
        match event {
            Event::Messages(messages) => {
                for (peer, message) in messages {
                    match &message {
                        ConsensusMessage::Block(block) => {
                            self.design.fetch_payload(&mut self.protocol, block.clone(), peer)
                        }
                        ConsensusMessage::Vote(vote) => arrivals.push(Arrival::Vote(vote.hash())),
                        _ => {}
                    }
                    self.protocol.handle_command(Command::Broadcast { message, source: Some(peer) });
                }
            }
            Event::Transactions { source, transactions } => {
                self.mempool.extend_from_slice(&transactions);
                self.protocol.handle_command(Command::PublishTransactions {
                    transactions,
                    source: Some(source),
                    priority: Priority::Excess,
                });
            }
            Event::PayloadComplete { block, payload } => {
                arrivals.push(Arrival::Payload(block, self.design.list_transactions(payload)));
            }
            _ => {}
        }
        arrivals
    }
}
