//! The engine, and what it exchanges with the peer-to-peer protocol.

use std::{collections::BTreeSet, time::Duration};

use nilvara_consensus::{Effect, Engine, Input, LaterBlocks, Now};
use nilvara_network::{Command, Event};
use nilvara_types::PeerId;

/// Work for the driver of a [`Core`], to be started in order.
#[derive(Debug)]
pub enum Output {
    /// For [`nilvara_network::Protocol`].
    Command(Command),
    /// For the miner, the ledger or the store. Never `Broadcast`, `Send`, `RequestBlock`, `Penalize` or
    /// `ThrottleTransactions`.
    Effect(Effect),
}

/// Routes between the protocol and an engine, which may start late and is replaced after a snapshot is installed.
pub struct Core<E: ?Sized = dyn Engine> {
    engine: Option<Box<E>>,
    peers: BTreeSet<PeerId>,
    is_syncing: bool,
    later_blocks: LaterBlocks,
    /// A reused buffer.
    effects: Vec<Effect>,
}

impl<E: ?Sized> Default for Core<E> {
    fn default() -> Self {
        Self {
            engine: None,
            peers: BTreeSet::new(),
            is_syncing: false,
            later_blocks: LaterBlocks::default(),
            effects: Vec::new(),
        }
    }
}

impl<E: Engine + ?Sized> Core<E> {
    /// Replaces the engine, and tells the new one the peers and the sync state.
    pub fn start_engine(&mut self, now: Now, mut engine: Box<E>) {
        engine.handle_input(now, Input::Syncing(self.is_syncing));
        engine.handle_input(now, Input::LaterBlocks(self.later_blocks));
        self.peers.iter().for_each(|peer| engine.handle_input(now, Input::PeerConnected(*peer)));
        self.engine = Some(engine);
    }

    pub fn engine(&self) -> Option<&E> {
        self.engine.as_deref()
    }

    pub fn engine_mut(&mut self) -> Option<&mut E> {
        self.engine.as_deref_mut()
    }

    /// Without an engine, keeps only the peers and the sync state.
    pub fn handle_input(&mut self, now: Now, input: Input) {
        match input {
            Input::PeerConnected(peer) => drop(self.peers.insert(peer)),
            Input::PeerDisconnected(peer) => drop(self.peers.remove(&peer)),
            Input::Syncing(is_syncing) => self.is_syncing = is_syncing,
            Input::LaterBlocks(later_blocks) => self.later_blocks = later_blocks,
            _ => {}
        }
        if let Some(engine) = &mut self.engine {
            engine.handle_input(now, input);
        }
    }

    /// Takes the engine's part of `event`, and returns the event if the ledger or sync needs it.
    pub fn handle_event(&mut self, now: Now, event: Event) -> Option<Event> {
        match event {
            Event::Messages(messages) => {
                for (source, message) in messages {
                    self.handle_input(now, Input::Message { source, message });
                }
                return None;
            }
            Event::PeerConnected(peer) => self.handle_input(now, Input::PeerConnected(peer)),
            Event::PeerDisconnected(peer) => self.handle_input(now, Input::PeerDisconnected(peer)),
            Event::Lagging => {
                self.handle_input(now, Input::Lagging);
                return None;
            }
            _ => {}
        }
        Some(event)
    }

    /// Like [`Engine::poll_effects`]. Returns `Duration::MAX` without an engine.
    pub fn poll_outputs(&mut self, now: Now, outputs: &mut Vec<Output>) -> Duration {
        let Some(engine) = &mut self.engine else { return Duration::MAX };
        let deadline = engine.poll_effects(now, &mut self.effects);
        for effect in self.effects.drain(..) {
            let (command, effect) = match effect {
                Effect::Broadcast { message, source } => (Some(Command::Broadcast { message, source }), None),
                Effect::Send { peer, message } => (Some(Command::Send { peer, message }), None),
                Effect::RequestBlock { hash, peer } => (Some(Command::RequestBlock { hash, peer }), None),
                Effect::Penalize { peer, reason } => (Some(Command::Penalize { peer, reason }), None),
                Effect::ThrottleTransactions(duration) => (Some(Command::ThrottleTransactions(duration)), None),
                Effect::SetSigners { epoch, table } => (Some(Command::SetSigners { epoch, table }), None),
                // The fetch also relays the manifest, so it must not wait for the ledger.
                Effect::CheckPayload { ref block, source } => {
                    (Some(Command::FetchPayload { block: block.clone(), source }), Some(effect))
                }
                Effect::DiscardBlocks(ref hashes) => (Some(Command::DiscardBlocks(hashes.clone())), Some(effect)),
                _ => (None, Some(effect)),
            };
            outputs.extend(effect.map(Output::Effect));
            outputs.extend(command.map(Output::Command));
        }
        deadline
    }
}
