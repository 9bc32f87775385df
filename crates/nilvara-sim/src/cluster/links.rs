//! `--network links`: each node runs the real peer-to-peer protocol on the simulated [`Transport`].

use std::time::Duration;

use nilvara_config::NetworkConfig;
use nilvara_core::sync::SyncInput;
use nilvara_network::{Action, Command, Event, Priority, Protocol};
use rand::RngExt;

use super::{Cluster, Process};
use crate::{
    attack::find_first_chunk_block,
    transport::{Transport, format_address},
};

/// A node announces its own pending transfers again at this age, and with this period while it has no backlog.
const REGOSSIP_INTERVAL: Duration = Duration::from_secs(5);
const MAX_REGOSSIP_COUNT: usize = 16_384;
/// The time in which a node verifies and admits a batch of transactions.
const ADMISSION_TIME: Duration = Duration::from_millis(10);

/// The network thread of one process.
pub(super) struct PeerStack {
    protocol: Protocol,
    started_at: Duration,
    regossip_at: Duration,
}

impl Cluster {
    pub(super) fn get_transport(&mut self) -> &mut Transport {
        self.transport.as_mut().expect("the network model is links")
    }

    pub(super) fn get_protocol(&mut self, index: usize) -> &mut Protocol {
        let now = self.now;
        let stack = self.get_process(index).stack.as_mut().expect("the network model is links");
        stack.protocol.set_time(now - stack.started_at);
        &mut stack.protocol
    }

    /// A node knows the addresses of node 0 and of its successor.
    pub(super) fn start_protocol(&mut self, index: usize) {
        let bootstrap_indexes = [0, (index + 1) % self.honest_count].into_iter().filter(|other| *other != index);
        let config = NetworkConfig {
            advertised_address: Some(format_address(index)),
            bootstrap_addresses: bootstrap_indexes.map(format_address).collect(),
            ..NetworkConfig::default()
        };
        let key = self.random.random();
        let protocol = Protocol::new(&config, self.options.parameters.max_payload_bytes, key, self.random.random());
        let stack = PeerStack { protocol, started_at: self.now, regossip_at: self.now };
        self.get_process(index).stack = Some(Box::new(stack));
        self.get_transport().set_key(index, Some(key));
    }

    /// Does nothing in the other network model.
    pub(super) fn poll_protocol(&mut self, index: usize) {
        let Some(Process { stack: Some(stack), mempool, .. }) = &mut self.nodes[index].process else { return };
        let transport = self.transport.as_mut().expect("the network model is links");
        let time = self.now - stack.started_at;
        stack.protocol.set_time(time);
        while stack.protocol.get_poll_time() <= time {
            transport.deliver_events(self.now, index, &mut stack.protocol, |_, frame| Some(frame));
            stack.protocol.poll();
        }
        let actions = stack.protocol.take_actions();
        let backlog = stack.protocol.get_backlog();
        mempool.backlog = backlog;
        if !backlog.is_zero() {
            stack.regossip_at = self.now + REGOSSIP_INTERVAL;
        } else if stack.regossip_at <= self.now {
            stack.regossip_at = self.now + REGOSSIP_INTERVAL;
            self.regossip_transactions(index);
        }
        actions.into_iter().for_each(|action| self.execute_action(index, action));
    }

    fn regossip_transactions(&mut self, index: usize) {
        let min_age = REGOSSIP_INTERVAL + Duration::from_millis(self.options.parameters.block_interval_ms);
        let last_hash = self.nodes[index].disk.get_last_block().map(|block| block.hash()).unwrap_or_default();
        let transactions = self.workload.list_pending_transactions(index, &last_hash, self.now.saturating_sub(min_age));
        let transactions = transactions.take(MAX_REGOSSIP_COUNT).collect();
        self.get_protocol(index).handle_command(Command::PublishTransactions {
            transactions,
            source: None,
            priority: Priority::Excess,
        });
    }

    fn execute_action(&mut self, index: usize, action: Action) {
        let now = self.now;
        match action {
            Action::Send(peer, frame) => {
                let withheld_block = find_first_chunk_block(&frame).zip(self.nodes[index].get_attacker());
                match withheld_block.map_or(Duration::ZERO, |(block, attacker)| attacker.get_chunk_delay(&block)) {
                    Duration::ZERO => self.get_transport().queue_frame(index, peer, frame),
                    Duration::MAX => {}
                    delay => self.schedule_event(index, delay, super::LocalEvent::Frame(peer, frame)),
                }
            }
            Action::Dial(address, _) if self.get_protocol(index).has_peer_address(&address) => {}
            Action::Dial(address, _) => {
                let transport = self.transport.as_mut().expect("the network model is links");
                transport.dial_address(now, index, address, |target| self.conditions.is_connected(index, target));
            }
            Action::Close(peer) => self.get_transport().close_connection(now, index, peer),
            Action::Deliver(event, _) => self.deliver_event(index, event),
            Action::Resolve(request_id, result) => self.resolve_request(index, request_id, result.ok()),
        }
    }

    /// Does nothing if the node is down.
    pub(super) fn deliver_event(&mut self, index: usize, event: Event) {
        let now = self.nodes[index].read_clocks(self.now);
        let Some(process) = &mut self.nodes[index].process else { return };
        if !matches!(event, Event::Transactions { .. }) {
            process.poll_at = self.now;
        }
        match process.core.handle_event(now, event) {
            Some(Event::Transactions { source, mut transactions }) => {
                self.workload.admit_transactions(self.now, &mut process.mempool, &mut transactions);
                let command =
                    Command::PublishTransactions { transactions, source: Some(source), priority: Priority::Excess };
                self.schedule_event(index, ADMISSION_TIME, super::LocalEvent::Command(command));
            }
            Some(Event::PeerConnected(peer)) => self.handle_sync_input(index, SyncInput::PeerConnected(peer)),
            Some(Event::PeerDisconnected(peer)) => self.handle_sync_input(index, SyncInput::PeerDisconnected(peer)),
            Some(Event::Request { peer, request_id, body }) => {
                let Some(body) = self.answer_sync_request(index, &body) else { return };
                self.execute_command(index, Command::Respond { peer, request_id, body });
            }
            Some(Event::PayloadComplete { block, .. }) => {
                let checked_at = self.now + self.workload.get_payload(&block).compute_check_time();
                self.schedule_verdict(index, block, checked_at);
            }
            _ => {}
        }
    }
}
