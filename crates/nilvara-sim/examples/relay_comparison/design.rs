//! The hooks by which a design alters the node's relay. Their defaults leave it unchanged.

use std::{borrow::Borrow, sync::Arc, time::Duration};

use borsh::BorshSerialize;
use nilvara_network::{Command, Frame, Protocol};
use nilvara_sim::transport::Transport;
use nilvara_types::{Block, Hash, Payload, PeerId, Transaction};

#[derive(BorshSerialize)]
pub struct Message {
    /// Decides the message's stream.
    pub frame: Frame,
    /// The bytes of a design's own encoding.
    pub attachment: Option<Arc<Vec<u8>>>,
}

impl From<Frame> for Message {
    fn from(frame: Frame) -> Self {
        Self { frame, attachment: None }
    }
}

impl Borrow<Frame> for Message {
    fn borrow(&self) -> &Frame {
        &self.frame
    }
}

/// One node's part of a design. An *item* is what gossip spreads and a block names.
pub trait Design {
    /// Takes the clients' transactions of one tick, and returns the items to publish.
    fn build_items(&mut self, _now: Duration, transactions: Vec<Transaction>) -> Vec<Transaction> {
        transactions
    }

    /// Returns the items for transactions that the leader proposes without publishing them.
    fn build_cold_items(&mut self, transactions: Vec<Transaction>) -> Vec<Transaction> {
        transactions
    }

    fn list_transactions(&self, items: Payload) -> Payload {
        items
    }

    /// Returns the header's `state_root`, which these designs use for a commitment of their own.
    fn commit_payload(&mut self, _items: &Payload) -> Option<Hash> {
        None
    }

    fn publish_payload(&mut self, protocol: &mut Protocol, block: Arc<Block>, payload: Payload) {
        protocol.handle_command(Command::PublishPayload { block, payload });
    }

    fn fetch_payload(&mut self, protocol: &mut Protocol, block: Arc<Block>, source: PeerId) {
        protocol.handle_command(Command::FetchPayload { block, source: Some(source) });
    }

    fn encode_frame(&self, frame: Frame) -> Message {
        frame.into()
    }

    fn decode_message(&mut self, _peer: PeerId, message: Message) -> Option<Frame> {
        Some(message.frame)
    }

    /// Returns the design's own messages from node `index`.
    fn poll_messages(&mut self, _transport: &Transport<Message>, _index: usize) -> Vec<(PeerId, Message)> {
        Vec::new()
    }

    /// Returns a block hash and the items that the design itself has downloaded for it.
    fn poll_payload(&mut self) -> Option<(Hash, Payload)> {
        None
    }
}

/// The node's relay: short ids and chunk requests.
pub struct ShortIds;

impl Design for ShortIds {}
