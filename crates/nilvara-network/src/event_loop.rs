//! The network thread, which connects the protocol to the transport and to the node.
//!
//! No packet wakes the thread, and only an urgent command does. It sleeps until the protocol's next poll and then
//! handles all that has arrived, so the number of wake-ups does not grow with the traffic. It sleeps for less while the
//! socket's buffer could fill, and waits on the sockets only during a handshake.

use std::{sync::Weak, thread, time::Duration};

use crossbeam_channel::Receiver;
use foldhash::HashMap;
use nilvara_types::PeerId;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{
    Action, ActionHook, Command, Event, POLL_INTERVAL, PeerInfo, Priority, Protocol, Rate, RequestError, RequestId,
    Statistics, TokenBucket,
    peers::{address_file::AddressFile, bootstrap_resolver::BootstrapResolver},
    transport::Transport,
    utilization::Utilization,
};

/// More sent and received bytes indicate a large transfer, during which polls are frequent.
const LARGE_TRANSFER_RATE: Rate = Rate { token_interval: Duration::from_nanos(125), capacity: 128 << 10 };
/// A shorter sleep would cost more than the read that it saves.
const MIN_READ_INTERVAL: Duration = Duration::from_micros(250);
const PEER_LIST_INTERVAL: Duration = Duration::from_secs(1);

pub type Responder = oneshot::Sender<Result<Vec<u8>, RequestError>>;

pub enum Instruction {
    Command(Command),
    Request { peer: PeerId, body: Vec<u8>, timeout: Duration, responder: Responder },
    SetActionHook(ActionHook),
    Stop,
}

/// What the thread publishes to the handles.
#[derive(Default)]
pub struct Status {
    pub peers: Vec<PeerInfo>,
    /// Of the peers that have answered a request, at their last response.
    pub packet_round_trips: HashMap<PeerId, Duration>,
    pub statistics: Statistics,
    /// This and the next field are by priority.
    pub backlogs: [Duration; 2],
    pub admission_limits: [Option<usize>; 2],
    pub is_congested: bool,
    pub utilization: Utilization,
}

pub struct EventLoop<F> {
    pub protocol: Protocol,
    pub transport: Transport,
    pub address_file: Option<AddressFile>,
    pub bootstrap_resolver: BootstrapResolver,
    pub instructions: Receiver<Instruction>,
    /// Dead once the last handle is dropped.
    pub status: Weak<Mutex<Status>>,
    pub handle_event: F,
    pub action_hook: Option<ActionHook>,
    pub responders: HashMap<RequestId, (PeerId, Responder)>,
}

/// Returns the time in which `max_unread_bytes` arrive, if `received_bytes` have taken `previous_interval`.
fn compute_read_interval(previous_interval: Duration, received_bytes: u64, max_unread_bytes: u64) -> Duration {
    let factor = max_unread_bytes as f64 / received_bytes.max(1) as f64;
    previous_interval.mul_f64(factor).clamp(MIN_READ_INTERVAL, POLL_INTERVAL)
}

impl<F: FnMut(Event) -> bool> EventLoop<F> {
    pub fn run(mut self) {
        let start_time = self.transport.start_time;
        let mut transfer_budget = TokenBucket::default();
        let [mut peer_list_time, mut transfer_end_time, mut read_time] = [Duration::ZERO; 3];
        while let Some(status) = self.status.upgrade() {
            let now = start_time.elapsed();
            let previous = self.transport.get_statistics();
            self.protocol.set_time(now);
            self.protocol.set_overloaded(status.lock().utilization.is_overloaded);
            self.protocol.add_bootstrap_addresses(self.bootstrap_resolver.take_addresses());
            self.transport.read_sockets(now, &mut self.protocol);
            for instruction in self.instructions.try_iter().take(self.instructions.len()) {
                match instruction {
                    Instruction::Command(command) => self.protocol.handle_command(command),
                    Instruction::Request { peer, body, timeout, responder } => {
                        self.responders.insert(self.protocol.send_request(peer, body, timeout), (peer, responder));
                    }
                    Instruction::SetActionHook(hook) => self.action_hook = Some(hook),
                    Instruction::Stop => return,
                }
            }
            // The inputs take milliseconds, which would count as a queue of the links, and shorten the node's part of a cycle.
            self.protocol.set_time(start_time.elapsed());
            self.protocol.poll();
            self.execute_actions(now, &status);
            if let Some(address) = self.protocol.poll_bootstrap_probe() {
                self.transport.probe_address(now, &mut self.protocol, address);
            }
            self.transport.write_sockets(start_time.elapsed(), &mut self.protocol);

            let statistics = self.merge_statistics();
            status.lock().statistics = statistics;
            status.lock().is_congested = self.protocol.is_congested();
            status.lock().backlogs = self.protocol.get_backlogs();
            status.lock().admission_limits =
                [Priority::Normal, Priority::Excess].map(|priority| self.protocol.get_admission_limit(priority));
            if now >= peer_list_time {
                peer_list_time = now + PEER_LIST_INTERVAL;
                status.lock().peers = self.protocol.list_peers();
            }
            if let Some(address_file) = &mut self.address_file {
                address_file.save_if_due(now, self.protocol.list_addresses());
            }

            let wait_start = start_time.elapsed();
            let byte_count =
                statistics.sent_bytes + statistics.received_bytes - previous.sent_bytes - previous.received_bytes;
            if !transfer_budget.take_tokens(now, &LARGE_TRANSFER_RATE, byte_count as usize) {
                transfer_end_time = now + 2 * POLL_INTERVAL;
            }
            let read_interval = now - std::mem::replace(&mut read_time, now);
            let mut wake_time =
                self.protocol.get_poll_time().min(self.transport.get_pacing_time().unwrap_or(Duration::MAX));
            if now < transfer_end_time {
                let received_bytes = statistics.received_bytes - previous.received_bytes;
                let max_unread_bytes = self.transport.sockets.max_unread_bytes;
                wake_time = wake_time.min(now + compute_read_interval(read_interval, received_bytes, max_unread_bytes));
            }
            let mut idle_time = wake_time.saturating_sub(wait_start);
            if self.transport.sockets.has_unread_datagrams {
                idle_time = Duration::ZERO;
            } else if self.transport.has_recent_handshake(now) {
                self.transport.sockets.wait_for_datagram(idle_time.min(POLL_INTERVAL));
            } else {
                thread::park_timeout(idle_time);
            }
            let end = start_time.elapsed();
            status.lock().utilization.record_iteration(end - now, idle_time.min(end - wait_start));
        }
    }

    fn execute_actions(&mut self, now: Duration, status: &Mutex<Status>) {
        let mut actions = self.protocol.take_actions();
        if let Some(edit_actions) = &mut self.action_hook {
            edit_actions(&mut actions);
        }
        for action in actions {
            match action {
                Action::Send(peer, frame) => self.transport.queue_frame(now, &mut self.protocol, peer, &frame),
                Action::Dial(address, scope) => self.transport.dial_address(now, &mut self.protocol, address, scope),
                Action::Close(peer) => self.transport.close_link(now, peer),
                Action::Deliver(event, receipt) => {
                    if matches!(event, Event::PeerConnected(_) | Event::PeerDisconnected(_)) {
                        status.lock().peers = self.protocol.list_peers();
                    }
                    if let Event::PeerDisconnected(peer) = event {
                        status.lock().packet_round_trips.remove(&peer);
                    }
                    if !(self.handle_event)(event) {
                        self.protocol.handle_dropped_event(receipt);
                    }
                }
                Action::Resolve(request_id, result) => {
                    let (peer, responder) = self.responders.remove(&request_id).expect("a request is resolved once");
                    let round_trip = self.transport.find_round_trip(peer).filter(|_| result.is_ok());
                    status.lock().packet_round_trips.extend(round_trip.map(|round_trip| (peer, round_trip)));
                    // The caller may have dropped its future.
                    responder.send(result).ok();
                }
            }
        }
    }

    fn merge_statistics(&self) -> Statistics {
        let Statistics { sent_bytes, received_bytes, socket_write_count, queue_drop_count, .. } =
            self.transport.get_statistics();
        let statistics = self.protocol.get_statistics();
        let queue_drop_count = queue_drop_count + statistics.queue_drop_count;
        Statistics { sent_bytes, received_bytes, socket_write_count, queue_drop_count, ..statistics }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_are_as_frequent_as_the_buffer_needs() {
        for (received_bytes, expected_us) in [(0, 5000), (40_000, 5000), (100_000, 2000), (10_000_000, 250)] {
            let interval = compute_read_interval(Duration::from_millis(4), received_bytes, 50_000);
            assert_eq!(interval.as_micros(), expected_us, "after {received_bytes} bytes");
        }
    }
}
