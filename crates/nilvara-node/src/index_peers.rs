//! The network as the payment index sees it.

use std::time::Duration;

use nilvara_network::Network;
use nilvara_types::PeerId;
use tokio::runtime::Handle;

pub struct IndexPeers {
    pub network: Network,
    pub runtime: Handle,
}

impl nilvara_index::Peers for IndexPeers {
    fn list_peers(&self) -> Vec<PeerId> {
        self.network.list_peers().into_iter().map(|peer| peer.id).collect()
    }

    fn send_request(&self, peer: PeerId, body: Vec<u8>, timeout: Duration) -> Option<Vec<u8>> {
        // A task ends when the runtime shuts down, so a stop never waits for the response.
        futures::executor::block_on(self.runtime.spawn(self.network.send_request(peer, body, timeout))).ok()?.ok()
    }
}
