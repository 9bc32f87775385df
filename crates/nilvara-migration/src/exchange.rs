//! The requests with which nodes pull each other's ballots and uncommitted blocks.

use std::{io, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use nilvara_core::sync::{Item, Piece};
use nilvara_network::Network;
use nilvara_types::{Certificate, Hash, PeerId, encode};
use parking_lot::RwLock;
use tokio::runtime::Handle;

use crate::agreement::Ballots;

/// The first byte of a request. No sync request starts with it.
const REQUEST_TAG: u8 = u8::MAX;
const PIECE_BYTES: u64 = 256 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(BorshSerialize, BorshDeserialize)]
enum Request {
    Record,
    Block { hash: Hash, offset: u64 },
}

/// A node's state in the agreement.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct UpgradeRecord {
    pub epoch: u64,
    /// The highest known certificate of block version 2 in `epoch`.
    pub certificate: Option<Certificate>,
    pub ballots: Ballots,
}

#[derive(Default)]
pub struct EncodedItems {
    pub record: Vec<u8>,
    pub blocks: HashMap<Hash, Vec<u8>>,
}

/// What the node serves, shared between clones. It is empty unless an upgrade is in progress.
#[derive(Clone, Default)]
pub struct ServedItems(pub(crate) Arc<RwLock<EncodedItems>>);

impl ServedItems {
    /// Returns `None` if `body` is not a request of the upgrade. The response is empty if the node lacks the item.
    pub fn answer_request(&self, body: &[u8]) -> Option<io::Result<Vec<u8>>> {
        body.strip_prefix(&[REQUEST_TAG]).map(|body| self.0.read().answer_request(body))
    }
}

impl EncodedItems {
    fn answer_request(&self, body: &[u8]) -> io::Result<Vec<u8>> {
        Ok(match borsh::from_slice(body)? {
            Request::Record => self.record.clone(),
            Request::Block { hash, offset } => {
                let range = offset..offset.saturating_add(PIECE_BYTES);
                self.blocks.get(&hash).map(|bytes| encode(&Piece::from_item(bytes, range))).unwrap_or_default()
            }
        })
    }
}

/// Each method returns `None` if the peer lacks the item or does not respond, and an error for an invalid response.
pub struct PeerClient<'a> {
    pub network: &'a Network,
    pub runtime: &'a Handle,
    pub peer: PeerId,
}

impl PeerClient<'_> {
    fn send_request<T: BorshDeserialize>(&self, request: &Request) -> Result<Option<T>> {
        let response = self.network.send_request(self.peer, encode(&(REQUEST_TAG, request)), REQUEST_TIMEOUT);
        // Unlike `block_on`, a task ends without a panic when the runtime shuts down.
        let body = futures::executor::block_on(self.runtime.spawn(response)).ok().and_then(Result::ok);
        Ok(body.filter(|body| !body.is_empty()).map(|body| borsh::from_slice(&body)).transpose()?)
    }

    pub fn fetch_record(&self) -> Result<Option<UpgradeRecord>> {
        self.send_request(&Request::Record)
    }

    /// Returns the unverified encoding of an `ExecutedBlock`.
    pub fn fetch_block(&self, hash: Hash, max_payload_bytes: u64) -> Result<Option<Vec<u8>>> {
        let (mut bytes, limit) = (Vec::new(), Item::Block { height: 0 }.get_max_length(max_payload_bytes));
        while let Some(piece) = self.send_request::<Piece>(&Request::Block { hash, offset: bytes.len() as u64 })? {
            bytes.extend(&piece.bytes);
            ensure!(bytes.len() as u64 <= limit, "block {hash} exceeds the limit of {limit} bytes");
            if (piece.bytes.len() as u64) < PIECE_BYTES {
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }
}
