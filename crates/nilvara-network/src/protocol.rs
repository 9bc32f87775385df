//! The whole peer-to-peer protocol as one state machine without I/O or a clock.

use std::{
    collections::BTreeMap,
    mem,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use nilvara_config::NetworkConfig;
use nilvara_types::{Block, ConsensusMessage, PeerId, Transaction};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    address_scope::AddressScope,
    context::{Action, Context, Link, Receipt, Slot, SlotSet},
    gossip::{Gossip, is_network_congested, item_cache::PREFETCH_COUNT},
    interface::{Command, Event, MAX_RESPONSE_BYTES, NodeKey, PeerInfo, Priority, RequestId, Statistics},
    peers::peer_manager::PeerManager,
    relay::{block_relay::BlockRelay, compression::GossipView, payload_relay::PayloadRelay},
    requests::Requests,
    schedule::{Schedule, TRANSFER_TIME, is_economical},
    signatures::SignatureGossip,
    wire::{
        batch::{Item, RECEIVER_TREE},
        frame::{ControlFrame, Frame, PayloadFrame, SyncFrame},
        small_message::SmallMessage,
    },
};

/// Blocks this far below the final height are still served, to peers that lag too little to need sync.
const RETAINED_FINAL_HEIGHTS: u64 = 32;
/// This many new transactions go to the node without waiting for a cycle.
const FULL_DELIVERY_COUNT: usize = 1024;
/// This many verified transactions fill about one packet per link, so they need not wait for a cycle either.
const FULL_FLUSH_COUNT: usize = 96;
const LAG_EVENT_INTERVAL: Duration = Duration::from_millis(250);
const MESSAGE_CACHE_BYTES: usize = 32 << 20;

/// The driver sets the time, passes the inputs, calls [`Protocol::poll`], and executes [`Protocol::take_actions`].
pub struct Protocol {
    context: Context,
    peer_manager: PeerManager,
    messages: Gossip<SmallMessage>,
    transactions: Gossip<Transaction>,
    signatures: SignatureGossip,
    blocks: BlockRelay,
    payloads: PayloadRelay,
    requests: Requests,
    /// The peers that the node has penalized since the last poll.
    penalized_slots: SlotSet,
    schedule: Schedule,
    poll_time: Duration,
    /// Whether the node's own attestation or heartbeat waits, which needs no cycle.
    has_own_signature: bool,
    lag_event_time: Duration,
    congestion_log_time: Duration,
}

impl Protocol {
    /// `config` has passed [`check_config`](crate::check_config). The time starts at zero.
    pub fn new(config: &NetworkConfig, max_payload_bytes: u64, node_key: NodeKey, seed: u64) -> Self {
        let mut context = Context::new(StdRng::seed_from_u64(seed));
        let NetworkConfig { vote_gossip, transaction_gossip, transaction_cache_bytes, .. } = *config;
        let own_tree = context.rng.random_range(1..RECEIVER_TREE);
        Self {
            peer_manager: PeerManager::new(config.clone(), node_key),
            messages: Gossip::new(own_tree, vote_gossip, MESSAGE_CACHE_BYTES, Context::send_messages),
            transactions: Gossip::new(
                own_tree,
                transaction_gossip,
                transaction_cache_bytes,
                Context::send_transactions,
            ),
            signatures: SignatureGossip::new(config.prepare_copy_count),
            blocks: BlockRelay::default(),
            payloads: PayloadRelay::new(config.payload_encoding, max_payload_bytes),
            requests: Requests::default(),
            penalized_slots: SlotSet::default(),
            schedule: Schedule::new(config),
            poll_time: Duration::ZERO,
            has_own_signature: false,
            lag_event_time: Duration::ZERO,
            congestion_log_time: Duration::ZERO,
            context,
        }
    }

    /// `now` is monotonic.
    pub fn set_time(&mut self, now: Duration) {
        self.context.now = now;
    }

    /// Adds addresses that no peer has named, such as the result of [`Self::list_addresses`].
    pub fn add_addresses(&mut self, addresses: Vec<(String, AddressScope)>) {
        for (address, scope) in addresses {
            self.peer_manager.book.add_address(&mut self.context.rng, address, scope);
        }
    }

    /// Adds the IP addresses of bootstrap host names.
    pub fn add_bootstrap_addresses(&mut self, addresses: Vec<(String, AddressScope)>) {
        let book = &mut self.peer_manager.book;
        for (address, scope) in addresses {
            book.add_address(&mut self.context.rng, address.clone(), scope);
            book.records.entry(address).and_modify(|record| record.is_bootstrap = true);
        }
    }

    pub fn handle_command(&mut self, command: Command) {
        if command.is_urgent() {
            self.poll_time = self.context.now;
        }
        if let Command::Broadcast { message: ConsensusMessage::Block(block), .. }
        | Command::Send { message: ConsensusMessage::Block(block), .. }
        | Command::FetchPayload { block, .. }
        | Command::PublishPayload { block, .. } = &command
        {
            self.store_block(block);
        }
        if let Command::Broadcast {
            message: ConsensusMessage::Attestation(_) | ConsensusMessage::Heartbeat(_),
            source: Some(peer),
        } = &command
        {
            self.peer_manager.record_signer_delivery(&self.context, *peer);
        }
        let context = &mut self.context;
        match command {
            Command::Broadcast { message: ConsensusMessage::Attestation(attestation), source } => {
                self.signatures.publish_attestation(context, &attestation, source);
                self.has_own_signature |= source.is_none();
            }
            Command::Broadcast { message: ConsensusMessage::Echo(statement, echo), source } => {
                self.signatures.publish_echo(context, statement, echo, source);
            }
            Command::Broadcast { message, source } => {
                // One vote in 256, the same on every node, for `scripts/block_spread.py`.
                if let ConsensusMessage::Vote(vote) = &message
                    && vote.hash().0.ends_with(&[0])
                {
                    tracing::debug!(hash = %vote.hash(), "validated vote");
                }
                if let Some(small_message) = SmallMessage::from_message(&message) {
                    self.messages.publish_item(context, &small_message, source.is_none(), Priority::Normal);
                    self.has_own_signature |= source.is_none() && matches!(message, ConsensusMessage::Heartbeat(_));
                    // An origin's heartbeats prepare the tree of its transactions, so that the first ones are pushed too.
                    if let ConsensusMessage::Heartbeat(_) = message
                        && let Some((tree, parent)) = self.messages.find_parent(&small_message)
                    {
                        self.transactions.trees.set_idle_parent(context.now, tree, parent);
                    }
                    return;
                }
                if let ConsensusMessage::Block(block) = &message {
                    let children = self.signatures.find_children(context, &block.header().leader, source);
                    self.payloads.announce_block(context, block, children);
                }
                self.blocks.broadcast_message(message, source);
            }
            Command::Send { peer, message: ConsensusMessage::Block(block) } => {
                let gossip = GossipView { now: context.now, messages: &self.messages, tables: &self.signatures.tables };
                if let Some(slot) = context.find_slot(peer) {
                    BlockRelay::announce_block(context, gossip, slot, &block);
                }
            }
            Command::Send { peer, message } => self.send_frame(peer, Frame::from_message(message)),
            Command::RequestBlock { hash, peer } => self.blocks.request_block(context, hash, peer),
            Command::FetchPayload { block, source } => {
                self.schedule.record_transfer(context.now);
                self.payloads.fetch_payload(context, &block, source);
            }
            Command::PublishPayload { block, payload } => self.payloads.publish_payload(context, &block, payload),
            Command::PublishTransactions { transactions, source, priority } => {
                for chunk in transactions.chunks(PREFETCH_COUNT) {
                    self.transactions.cache.prefetch_items(chunk);
                    for transaction in chunk {
                        self.transactions.publish_item(context, transaction, source.is_none(), priority);
                    }
                }
            }
            Command::ReleaseTransactions(payload) => self.transactions.cache.mark_final(&payload),
            Command::ForgetTransactions(transactions) => self.transactions.cache.mark_evicted(&transactions),
            Command::ThrottleTransactions(duration) => {
                if context.now > context.throttle_end_time {
                    tracing::info!("the quorum waits for slow signers, so new transactions are held back");
                }
                context.throttle_end_time = context.now + duration;
            }
            Command::SetSigners { epoch, table } => self.signatures.signer_table = Some((epoch, table)),
            Command::Prune { final_height } => {
                let retained_height = final_height.saturating_sub(RETAINED_FINAL_HEIGHTS);
                self.blocks.remove_blocks_below(retained_height);
                self.payloads.prune(final_height, retained_height);
            }
            Command::DiscardBlocks(hashes) => {
                for hash in &hashes {
                    self.blocks.remove_block(hash);
                    self.payloads.remove_block(hash);
                }
            }
            Command::Respond { body, .. } if body.len() > MAX_RESPONSE_BYTES => {
                tracing::warn!("dropped a response of {} bytes, the limit is {MAX_RESPONSE_BYTES}", body.len());
            }
            Command::Respond { peer, request_id, body } => {
                self.send_frame(peer, Frame::Sync(SyncFrame::Response(request_id, body)));
            }
            Command::Penalize { peer, reason } => {
                if let Some(slot) = context.find_slot(peer) {
                    context.penalize_peer(slot, &reason);
                    self.penalized_slots.insert(slot);
                }
            }
        }
    }

    fn store_block(&mut self, block: &Arc<Block>) {
        if let Some(evicted_hash) = self.blocks.store_block(block) {
            self.payloads.remove_block(&evicted_hash);
        }
    }

    fn send_frame(&mut self, peer: PeerId, frame: Frame) {
        if let Some(slot) = self.context.find_slot(peer) {
            self.context.send_frame(slot, frame);
        }
    }

    /// Exactly one [`Action::Resolve`] with the returned id follows.
    pub fn send_request(&mut self, peer: PeerId, body: Vec<u8>, timeout: Duration) -> RequestId {
        self.requests.send_request(&mut self.context, peer, body, timeout)
    }

    pub fn handle_link(&mut self, link: Link) {
        self.peer_manager.handle_link(&mut self.context, link);
        self.clear_freed_slots();
    }

    /// Returns whether the handshake with `address` has led to a peer. The driver then sends no `Hello`, at which that peer
    /// would close the existing link.
    pub fn end_duplicate_dial(&mut self, address: &str, node_key: NodeKey) -> bool {
        self.peer_manager.end_duplicate_dial(&self.context, address, node_key)
    }

    /// Tells a simulated driver, in which an address stands for one node, that a dial would be a duplicate.
    pub fn has_peer_address(&self, address: &str) -> bool {
        self.context.list_links().any(|(_, link)| link.address.as_deref() == Some(address))
    }

    /// Returns a bootstrap address whose probe from a new source port is due.
    pub fn poll_bootstrap_probe(&mut self) -> Option<SocketAddr> {
        self.peer_manager.poll_bootstrap_probe(&mut self.context)
    }

    pub(crate) fn is_linked_or_own_key(&self, node_key: NodeKey) -> bool {
        self.peer_manager.is_linked_or_own_key(&self.context, node_key)
    }

    /// Handles the `addresses` that a probed node at `source` has named.
    pub fn handle_probe_result(&mut self, source: IpAddr, addresses: Vec<String>) {
        self.peer_manager.handle_probe_result(&mut self.context, source, addresses);
    }

    pub fn handle_dial_failure(&mut self, address: &str) {
        self.peer_manager.handle_dial_failure(&self.context, address);
    }

    pub fn handle_disconnect(&mut self, peer: PeerId) {
        self.peer_manager.handle_disconnect(&mut self.context, peer);
        self.clear_freed_slots();
    }

    fn clear_freed_slots(&mut self) {
        for slot in self.peer_manager.freed_slots.drain(..) {
            self.messages.remove_peer(&self.context, slot);
            self.transactions.remove_peer(&self.context, slot);
            self.signatures.remove_peer(&self.context, slot);
            self.blocks.certificates.remove_peer(slot);
            self.payloads.remove_peer(slot);
        }
    }

    pub fn handle_frame(&mut self, peer: PeerId, frame: Frame) {
        self.handle_buffered_frame(peer, frame, self.context.now);
    }

    /// Handles a frame that has waited for the driver since `arrival_time`.
    pub fn handle_buffered_frame(&mut self, peer: PeerId, frame: Frame, arrival_time: Duration) {
        let slot = self.context.find_slot(peer);
        let slot = slot.or_else(|| self.peer_manager.handle_first_frame(&mut self.context, peer, &frame));
        self.clear_freed_slots();
        let Some(slot) = slot else { return };
        let context = &mut self.context;
        let now = context.now;
        context.get_peer_mut(slot).last_frame_time = now;
        let limits = &mut context.get_peer_mut(slot).limits;
        if limits.has_too_many_violations || !limits.admit_frame(now, &frame) {
            context.statistics.queue_drop_count += 1;
            return;
        }
        // Behind a full downlink, frequent polls would gain little.
        if advances_download(&frame) && context.compute_deferral(Duration::ZERO) < TRANSFER_TIME {
            self.schedule.record_transfer(now);
        }
        match frame {
            Frame::Control(frame) => self.handle_control_frame(slot, frame),
            Frame::Block(frame) => {
                let gossip = GossipView { now, messages: &self.messages, tables: &self.signatures.tables };
                self.blocks.handle_frame(context, gossip, slot, frame);
            }
            Frame::Payload(block, frame) => {
                self.payloads.handle_frame(context, &mut self.transactions, slot, block, frame);
            }
            Frame::Transactions(batch) => {
                if let Some(mark) = batch.mark {
                    context.get_peer_mut(slot).mark_receiver.handle_mark(now, mark, arrival_time);
                }
                let item_ids = batch.items.iter().map(|(_, item)| item.compute_item_id());
                self.transactions.cache.prefetch_entries(item_ids.chain(batch.announcements.iter().map(|&(_, id)| id)));
                self.transactions.handle_batch(context, slot, batch);
            }
            Frame::Sync(frame) => self.requests.handle_frame(context, slot, frame),
        }
    }

    fn handle_control_frame(&mut self, slot: Slot, frame: ControlFrame) {
        let context = &mut self.context;
        let now = context.now;
        match frame {
            ControlFrame::Refusal(_) => self.peer_manager.record_eviction(slot),
            ControlFrame::Hello(_) => context.penalize_peer(slot, "a handshake frame arrived on an active link"),
            ControlFrame::Addresses(addresses) => {
                if context.get_peer_mut(slot).limits.admit_addresses(now, addresses.len()) {
                    let source = context.get_peer(slot).link.ip_address;
                    self.peer_manager.add_addresses(context, source, addresses);
                }
            }
            ControlFrame::Ping(time) => context.send_frame(slot, Frame::Control(ControlFrame::Pong(time))),
            ControlFrame::Pong(time) => {
                context.record_round_trip(slot, now.saturating_sub(Duration::from_micros(time)));
            }
            ControlFrame::Gossip(batch) => {
                context.get_peer_mut(slot).last_gossip_time = now;
                self.messages.handle_batch(context, slot, batch);
            }
            ControlFrame::Votes(groups) => {
                let peer = context.get_peer_mut(slot);
                peer.last_gossip_time = now;
                match peer.vote_codec.decode_votes(&groups) {
                    Some(votes) => votes.iter().for_each(|vote| self.messages.handle_item(context, slot, 0, vote)),
                    None => context.penalize_peer(slot, "the index of a vote's parent or miner is undefined"),
                }
            }
            ControlFrame::Signatures(batch) => self.signatures.handle_batch(context, &mut self.messages, slot, *batch),
            ControlFrame::PushFilter(filter) => self.signatures.handle_filter(slot, filter),
            ControlFrame::Acknowledgement(acknowledgement) => context.handle_acknowledgement(slot, acknowledgement),
        }
    }

    /// Runs the timers and flushes what is due.
    pub fn poll(&mut self) {
        self.peer_manager.poll(&mut self.context);
        self.clear_freed_slots();
        let context = &mut self.context;
        let now = context.now;
        for slot in mem::take(&mut self.penalized_slots).iter() {
            self.messages.redeliver_items(context, slot);
            self.transactions.redeliver_items(context, slot);
            self.signatures.handle_penalty(context, slot);
        }
        for slot in context.update_silent_slots().iter() {
            self.transactions.handle_silence(context, slot);
            self.signatures.handle_silence(context, slot);
        }

        // A compact block or certificate must follow the votes and attestations to which it refers.
        let cycle_flush = self.schedule.take_flush(now);
        let is_flushing =
            cycle_flush.is_some() | self.blocks.has_unsent_blocks() | mem::take(&mut self.has_own_signature);
        self.messages.poll(context, is_flushing, is_flushing);
        let flushes_prepares = !is_economical(context) && self.signatures.has_unsent_prepares();
        self.signatures.poll(context, is_flushing || flushes_prepares);
        let gossip = GossipView { now, messages: &self.messages, tables: &self.signatures.tables };
        self.blocks.poll(context, gossip, is_flushing);

        let has_pending_work = self.payloads.poll(context, &mut self.transactions);
        let has_full_packets = self.transactions.count_unsent_items() >= FULL_FLUSH_COUNT;
        let flushes_transactions = cycle_flush == Some(true) || has_full_packets && !context.is_bandwidth_limited();
        self.transactions.yields_to_payload = self.payloads.is_downloading();
        self.transactions.poll(context, flushes_transactions, is_flushing);
        if self.transactions.is_congested(context) {
            if now >= self.congestion_log_time {
                self.congestion_log_time = now + LAG_EVENT_INTERVAL;
                self.transactions.log_congestion(context);
            }
            // Without queues, the longer cycles and timeouts would only prolong the waits that count as congestion.
            if context.has_standing_queues() || context.is_self_starved() || is_network_congested(context, false) {
                context.record_congestion();
            }
        }
        let is_lagging = self.transactions.is_lagging(context);
        if is_lagging && now >= self.lag_event_time && context.has_queued_links() && context.has_standing_queues() {
            self.lag_event_time = now + LAG_EVENT_INTERVAL;
            context.deliver_event(Event::Lagging);
        }
        context.poll_windows(is_flushing, is_lagging);
        self.requests.poll(context);

        let starts_cycle = self.schedule.is_cycle_due(now) && self.has_gossip();
        let includes_transactions = starts_cycle && self.schedule.start_cycle(&mut self.context);
        let is_urgent = |(_, message): &(PeerId, ConsensusMessage)| {
            matches!(message, ConsensusMessage::Block(_) | ConsensusMessage::Certificate(_))
        };
        let delivers_prepares = self.schedule.is_prepare_delivery_due(&self.context)
            && self.messages.deliveries.iter().any(|delivery| delivery.item.is_prepare());
        if starts_cycle || delivers_prepares || self.blocks.deliveries.iter().any(is_urgent) {
            self.schedule.record_delivery(now);
            self.deliver_messages();
        }
        if includes_transactions || self.transactions.deliveries.len() >= FULL_DELIVERY_COUNT {
            self.deliver_transactions();
        }
        self.poll_time = if has_pending_work { now } else { self.schedule.compute_poll_time(&self.context) };
    }

    /// Returns whether anything waits for a delivery or a flush.
    fn has_gossip(&self) -> bool {
        !self.messages.deliveries.is_empty()
            || !self.transactions.deliveries.is_empty()
            || !self.blocks.deliveries.is_empty()
            || !self.signatures.echo_deliveries.is_empty()
            || self.messages.has_unsent_items()
            || self.transactions.has_unsent_items()
            || self.signatures.has_unsent_items()
            || self.blocks.certificates.has_unsent_announcements()
    }

    /// Returns when the driver should next read its sockets and poll.
    pub fn get_poll_time(&self) -> Duration {
        self.poll_time
    }

    fn deliver_messages(&mut self) {
        let deliveries = self.messages.deliveries.drain(..);
        let (ids, mut messages): (Vec<_>, Vec<_>) =
            deliveries.map(|delivery| (delivery.id, (delivery.source, delivery.item.into_message()))).unzip();
        messages.append(&mut self.blocks.deliveries);
        messages.append(&mut self.signatures.echo_deliveries);
        if !messages.is_empty() {
            self.context.actions.push(Action::Deliver(Event::Messages(messages), Receipt::Messages(ids)));
        }
    }

    fn deliver_transactions(&mut self) {
        let mut batches: BTreeMap<PeerId, (Vec<_>, Vec<_>)> = BTreeMap::new();
        for delivery in self.transactions.deliveries.drain(..) {
            batches.entry(delivery.source).or_default().extend([(delivery.id, delivery.item)]);
        }
        for (source, (ids, transactions)) in batches {
            let event = Event::Transactions { source, transactions };
            self.context.actions.push(Action::Deliver(event, Receipt::Transactions(ids)));
        }
    }

    pub fn handle_dropped_event(&mut self, receipt: Receipt) {
        self.context.statistics.queue_drop_count += 1;
        match receipt {
            Receipt::None => {}
            Receipt::Messages(ids) => {
                self.messages.handle_dropped_items(&ids);
                self.blocks.handle_dropped_messages();
            }
            Receipt::Transactions(ids) => self.transactions.handle_dropped_items(&ids),
        }
    }

    pub fn take_actions(&mut self) -> Vec<Action> {
        mem::take(&mut self.context.actions)
    }

    pub fn list_peers(&self) -> Vec<PeerInfo> {
        let describe_peer = |(slot, link): (Slot, &Link)| PeerInfo {
            id: link.peer,
            address: link.address.clone(),
            is_outbound: link.is_outbound,
            round_trip_time: self.context.get_peer(slot).round_trip_time,
        };
        self.context.list_links().map(describe_peer).collect()
    }

    pub fn list_addresses(&self) -> impl ExactSizeIterator<Item = (&str, AddressScope)> {
        self.peer_manager.book.records.iter().map(|(address, record)| (address.as_str(), record.scope))
    }

    /// Returns how long the oldest local transaction has waited for capacity, or zero if none waits.
    pub fn get_backlog(&self) -> Duration {
        self.transactions.get_backlog(self.context.now)
    }

    /// Like [`Self::get_backlog`], by priority.
    pub fn get_backlogs(&self) -> [Duration; 2] {
        self.transactions.get_backlogs(self.context.now)
    }

    /// See [`Network::get_admission_limit`](crate::Network::get_admission_limit).
    pub fn get_admission_limit(&self, priority: Priority) -> Option<usize> {
        self.transactions.get_admission_limit(self.context.now, priority)
    }

    /// Returns whether transactions wait for capacity on their way from or to this node, or to most of its peers.
    pub fn is_congested(&self) -> bool {
        self.transactions.is_congested(&self.context)
    }

    pub(crate) fn is_bandwidth_limited(&self) -> bool {
        self.context.is_bandwidth_limited() || self.context.is_self_slow()
    }

    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.context.is_overloaded = is_overloaded;
    }

    /// Returns the counters that do not concern sockets.
    pub fn get_statistics(&self) -> Statistics {
        Statistics {
            received_transaction_count: self.transactions.received_count,
            distinct_transaction_count: self.transactions.distinct_count,
            received_message_count: self.messages.received_count,
            distinct_message_count: self.messages.distinct_count,
            ..self.context.statistics
        }
    }
}

fn advances_download(frame: &Frame) -> bool {
    match frame {
        Frame::Payload(_, frame) => !matches!(frame, PayloadFrame::Availability(_) | PayloadFrame::Query { .. }),
        _ => matches!(frame, Frame::Sync(_)),
    }
}
