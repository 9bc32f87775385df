//! The node's handle to the network thread.

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc, thread, time::Duration};

use crossbeam_channel::Sender;
use nilvara_config::NetworkConfig;
use nilvara_types::{Block, ConsensusMessage, Hash, NetworkId, Payload, PeerId, Transaction};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{
    Action, Command, Event, PeerInfo, Priority, Protocol, RequestError, RequestId, Statistics,
    context::MAX_PEERS,
    event_loop::{EventLoop, Instruction, Status},
    is_valid_address,
    peers::{address_file::AddressFile, bootstrap_resolver::BootstrapResolver},
    transport::{Identity, Transport},
};

const MAX_QUEUED_INSTRUCTIONS: usize = 8192;
const MAX_FLUSH_INTERVAL: Duration = Duration::from_millis(250);

/// Edits the actions of each iteration of the network thread before they are executed. It must not block.
pub type ActionHook = Box<dyn FnMut(&mut Vec<Action>) + Send>;

#[derive(Clone, Debug)]
pub struct NetworkSetup {
    pub config: NetworkConfig,
    pub network_id: NetworkId,
    /// The genesis parameter of that name. A longer payload is never fetched to its end.
    pub max_payload_bytes: u64,
    /// Stores known addresses, so that a restarted node needs no bootstrap node.
    pub address_file: Option<PathBuf>,
}

/// Binds the listen address and starts the network thread, which runs until [`Network::stop`] or until the last handle
/// is dropped.
///
/// `handle_event` runs on that thread and must not block. It returns `false` if it dropped the event at a full queue.
/// Dropped `Messages` and `Transactions` are delivered again if they arrive again, and a dropped `PayloadComplete` if
/// the node repeats `fetch_payload`.
pub fn start(setup: NetworkSetup, handle_event: impl FnMut(Event) -> bool + Send + 'static) -> io::Result<Network> {
    let NetworkSetup { config, network_id, max_payload_bytes, address_file } = setup;
    check_config(&config).map_err(|cause| io::Error::new(io::ErrorKind::InvalidInput, cause))?;
    let identity = Identity::generate(network_id)?;
    let mut protocol = Protocol::new(&config, max_payload_bytes, identity.node_key, rand::random());
    let (address_file, addresses) = address_file.map(AddressFile::open).unzip();
    protocol.add_addresses(addresses.unwrap_or_default());
    let transport =
        Transport::bind(config.listen_address, identity, config.advertised_address.clone()).map_err(|error| {
            io::Error::new(
                error.kind(),
                format!("cannot bind network.listen_address {}: {error}", config.listen_address),
            )
        })?;
    let (sender, instructions) = crossbeam_channel::bounded(MAX_QUEUED_INSTRUCTIONS);
    let (listen_address, shared_status) = (transport.sockets.get_listen_address(), Arc::default());
    let (status, responders) = (Arc::downgrade(&shared_status), Default::default());
    let event_loop = EventLoop {
        protocol,
        transport,
        address_file,
        bootstrap_resolver: BootstrapResolver::start(&config.bootstrap_addresses)?,
        instructions,
        status,
        handle_event,
        action_hook: None,
        responders,
    };
    let thread = thread::Builder::new().name("network".into()).spawn(move || event_loop.run())?.thread().clone();
    Ok(Network { listen_address, sender, status: shared_status, thread })
}

/// Returns a message that names the first invalid field.
pub fn check_config(config: &NetworkConfig) -> Result<(), String> {
    let peer_count = config.outbound_peer_count.saturating_add(config.max_inbound_peer_count);
    if peer_count > MAX_PEERS {
        return Err(format!(
            "network.outbound_peer_count plus network.max_inbound_peer_count is {peer_count}, the limit is {MAX_PEERS}"
        ));
    }
    if config.prepare_copy_count == 0 {
        return Err("network.prepare_copy_count is 0, expected at least 1".into());
    }
    let advertised = config.advertised_address.iter().map(|address| ("advertised_address", address));
    let bootstrap = config.bootstrap_addresses.iter().map(|address| ("bootstrap_addresses", address));
    if let Some((field, address)) = advertised.chain(bootstrap).find(|(_, address)| !is_valid_address(address)) {
        return Err(format!("network.{field} has {address:?}, expected host:port with a host that peers can dial"));
    }
    for (kind, interval) in [("vote", config.vote_flush_interval), ("transaction", config.transaction_flush_interval)] {
        if interval > MAX_FLUSH_INTERVAL {
            return Err(format!("network.{kind}_flush_interval is {interval:?}, the limit is {MAX_FLUSH_INTERVAL:?}"));
        }
    }
    Ok(())
}

/// A cloneable handle, which needs no async runtime. A method blocks only while 8,192 calls wait for the network
/// thread.
#[derive(Clone)]
pub struct Network {
    listen_address: SocketAddr,
    sender: Sender<Instruction>,
    thread: thread::Thread,
    status: Arc<Mutex<Status>>,
}

impl Network {
    /// Gossips a verified message. `source` is the peer that delivered it.
    pub fn broadcast_message(&self, message: ConsensusMessage, source: Option<PeerId>) {
        self.submit_command(Command::Broadcast { message, source });
    }

    pub fn send(&self, peer: PeerId, message: ConsensusMessage) {
        self.submit_command(Command::Send { peer, message });
    }

    /// Fetches a block, from `peer` first and then from each other peer. The block arrives in [`Event::Messages`].
    pub fn request_block(&self, hash: Hash, peer: Option<PeerId>) {
        self.submit_command(Command::RequestBlock { hash, peer });
    }

    /// Fetches the payload until [`Event::PayloadComplete`], or until the block is pruned or discarded.
    pub fn fetch_payload(&self, block: Arc<Block>, source: Option<PeerId>) {
        self.submit_command(Command::FetchPayload { block, source });
    }

    /// Serves an own or stored block and its payload to peers. Only [`Network::broadcast_message`] announces the block.
    pub fn publish_payload(&self, block: Arc<Block>, payload: Payload) {
        self.submit_command(Command::PublishPayload { block, payload });
    }

    /// Gossips verified and admitted transactions. `source` is `None` for those that a client submitted.
    pub fn publish_transactions(&self, transactions: Vec<Transaction>, source: Option<PeerId>, priority: Priority) {
        self.submit_command(Command::PublishTransactions { transactions, source, priority });
    }

    /// Lets the transactions of a final block expire from the cache.
    pub fn release_transactions(&self, payload: Payload) {
        self.submit_command(Command::ReleaseTransactions(payload));
    }

    /// Reports that the mempool has evicted `transactions`, so that their next announcement delivers them again.
    pub fn forget_transactions(&self, transactions: Vec<Transaction>) {
        self.submit_command(Command::ForgetTransactions(transactions));
    }

    /// Stops fetching payloads up to `final_height`, and evicts the blocks that lie several heights below it.
    pub fn prune(&self, final_height: u64) {
        self.submit_command(Command::Prune { final_height });
    }

    /// Stops fetching and serving the blocks.
    pub fn discard_blocks(&self, hashes: Vec<Hash>) {
        self.submit_command(Command::DiscardBlocks(hashes));
    }

    /// Sends `body` at once, at the lowest priority, and resolves to the response. Any executor can poll the future.
    pub fn send_request(
        &self,
        peer: PeerId,
        body: Vec<u8>,
        timeout: Duration,
    ) -> impl Future<Output = Result<Vec<u8>, RequestError>> + Send + use<> {
        let (responder, response) = oneshot::channel();
        self.submit_instruction(Instruction::Request { peer, body, timeout, responder });
        async { response.await.unwrap_or(Err(RequestError::Disconnected)) }
    }

    /// Answers an [`Event::Request`]. A `body` above [`MAX_RESPONSE_BYTES`](crate::MAX_RESPONSE_BYTES) is dropped.
    pub fn send_response(&self, peer: PeerId, request_id: RequestId, body: Vec<u8>) {
        self.submit_command(Command::Respond { peer, request_id, body });
    }

    /// Counts a violation against `peer`. A few in a short time disconnect it.
    pub fn penalize_peer(&self, peer: PeerId, reason: impl Into<String>) {
        self.submit_command(Command::Penalize { peer, reason: reason.into() });
    }

    pub fn set_action_hook(&self, hook: ActionHook) {
        self.submit_instruction(Instruction::SetActionHook(hook));
    }

    pub fn list_peers(&self) -> Vec<PeerInfo> {
        self.status.lock().peers.clone()
    }

    /// Returns the smoothed round trip of packets at the last response from `peer`. It includes the path's queues, but no
    /// retransmission, and no time that the peer took to answer.
    pub fn get_packet_round_trip(&self, peer: PeerId) -> Option<Duration> {
        self.status.lock().packet_round_trips.get(&peer).copied()
    }

    pub fn get_statistics(&self) -> Statistics {
        self.status.lock().statistics
    }

    /// Returns whether the network thread has been busy for most of the last seconds.
    pub fn is_overloaded(&self) -> bool {
        self.status.lock().utilization.is_overloaded
    }

    /// Returns how long the oldest local transaction of each priority has waited for capacity, or zero if none waits.
    pub fn get_backlogs(&self) -> [Duration; 2] {
        self.status.lock().backlogs
    }

    /// Returns how many bytes of `priority` the node accepts from a client's request, if that backlog has recently been full.
    /// The limit is 0 while the backlog needs over about 5 s at the recent rate.
    pub fn get_admission_limit(&self, priority: Priority) -> Option<usize> {
        self.status.lock().admission_limits[priority as usize]
    }

    /// Returns whether the admission limit of some priority is 0.
    pub fn is_backlog_full(&self) -> bool {
        self.status.lock().admission_limits.contains(&Some(0))
    }

    /// Returns whether transactions wait for capacity on their way from or to this node, or to most of its peers.
    pub fn is_congested(&self) -> bool {
        self.status.lock().is_congested
    }

    /// Returns the bound address, whose port differs from a configured port 0.
    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    /// Closes every connection and ends the network thread.
    pub fn stop(&self) {
        self.submit_instruction(Instruction::Stop);
    }

    pub fn submit_command(&self, command: Command) {
        self.submit_instruction(Instruction::Command(command));
    }

    fn submit_instruction(&self, instruction: Instruction) {
        let can_wait = matches!(&instruction, Instruction::Command(command) if !command.is_urgent());
        // A call after `stop` has no effect.
        self.sender.send(instruction).ok();
        if !can_wait || self.sender.is_full() {
            self.thread.unpark();
        }
    }
}
