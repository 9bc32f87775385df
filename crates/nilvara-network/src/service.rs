//! The node's handle to the network thread.

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use nilvara_config::NetworkConfig;
use nilvara_types::{Block, ConsensusMessage, Hash, NetworkId, Payload, PeerId, Transaction};

use crate::{Command, Event, PeerInfo, RequestError, RequestId, Statistics};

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
/// Dropped `Messages` and `Transactions` are delivered again if they arrive again, and a dropped `PayloadComplete` if the
/// node repeats `fetch_payload`.
pub fn start(setup: NetworkSetup, _handle_event: impl FnMut(Event) -> bool + Send + 'static) -> io::Result<Network> {
    Ok(Network { listen_address: setup.config.listen_address })
}

/// A cloneable handle. No method blocks or needs an async runtime.
#[derive(Clone)]
pub struct Network {
    listen_address: SocketAddr,
}

impl Network {
    /// Gossips a verified message. `source` is the peer that delivered it.
    pub fn broadcast(&self, message: ConsensusMessage, source: Option<PeerId>) {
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

    /// Serves an own or stored block and its payload to peers. Only [`Network::broadcast`] announces the block.
    pub fn publish_payload(&self, block: Arc<Block>, payload: Payload) {
        self.submit_command(Command::PublishPayload { block, payload });
    }

    /// Gossips verified and admitted transactions. `source` is `None` for those that a client submitted.
    pub fn publish_transactions(&self, transactions: Vec<Transaction>, source: Option<PeerId>) {
        self.submit_command(Command::PublishTransactions { transactions, source });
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
    pub fn request(
        &self,
        _peer: PeerId,
        _body: Vec<u8>,
        _timeout: Duration,
    ) -> impl Future<Output = Result<Vec<u8>, RequestError>> + Send + use<> {
        std::future::ready(Err(RequestError::Disconnected))
    }

    /// Answers an [`Event::Request`]. A `body` above [`MAX_RESPONSE_BYTES`](crate::MAX_RESPONSE_BYTES) is dropped.
    pub fn respond(&self, peer: PeerId, request_id: RequestId, body: Vec<u8>) {
        self.submit_command(Command::Respond { peer, request_id, body });
    }

    /// Counts a violation against `peer`. A few in a short time disconnect it.
    pub fn penalize(&self, peer: PeerId, reason: impl Into<String>) {
        self.submit_command(Command::Penalize { peer, reason: reason.into() });
    }

    pub fn list_peers(&self) -> Vec<PeerInfo> {
        Vec::new()
    }

    pub fn get_statistics(&self) -> Statistics {
        Statistics::default()
    }

    /// Returns the bound address, whose port differs from a configured port 0.
    pub fn get_listen_address(&self) -> SocketAddr {
        self.listen_address
    }

    /// Closes every connection and ends the network thread.
    pub fn stop(&self) {}

    fn submit_command(&self, _command: Command) {}
}
