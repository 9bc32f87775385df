//! Spreads prepares and commits with few copies.
//!
//! A node asks the peers that have been fastest for a signer to push its signatures. All other peers only announce them,
//! in one byte each, and the node requests those that no push has brought. See `journal/signature-gossip.md`.
//! The echoes of a signer's votes follow the pushes of its prepares. They only save time, so a lost one is not requested.

mod parents;
pub mod table;

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use nilvara_types::{
    Attestation, ConsensusMessage, MAX_SIGNERS, PeerId, Phase, PublicKey, Signature, SignerIndex, SignerTable,
    Statement, VoteEcho,
};
use parents::Parents;
use table::{TableId, Tables};

use crate::{
    context::{Context, Slot, SlotSet, create_slot_table},
    gossip::Gossip,
    pulls::Pulls,
    wire::{
        batch::ItemId,
        dictionary::Dictionary,
        frame::{ControlFrame, Frame},
        signature_batch::{PushFilter, SignatureBatch, SignerList},
        small_message::SmallMessage,
    },
};

/// How long an announced signature waits for its push.
const PREPARE_DEFERRAL: Duration = Duration::from_millis(40);
const COMMIT_DEFERRAL: Duration = Duration::from_millis(120);
const PULL_TIMEOUT_MARGIN: Duration = Duration::from_millis(100);
/// The shortest time between two filters for one peer.
const FILTER_INTERVAL: Duration = Duration::from_millis(250);
/// These keep a frame below the limit of its stream.
const MAX_BATCH_SIGNATURES: usize = 4096;
const MAX_BATCH_ECHOES: usize = 48;

#[derive(Default)]
struct PeerState {
    statements: Dictionary<Statement, 64>,
    received_filter: PushFilter,
    sent_filter: Option<PushFilter>,
}

#[derive(Default)]
struct UnsentBatch {
    signatures: Vec<(SignerIndex, Signature)>,
    announcements: Vec<SignerIndex>,
    requests: Vec<SignerIndex>,
    echoes: Vec<Arc<VoteEcho>>,
}

pub struct SignatureGossip {
    pub tables: Tables,
    /// With its epoch.
    pub signer_table: Option<(u64, Arc<SignerTable>)>,
    peers: Vec<PeerState>,
    parents: Parents,
    pulls: Pulls,
    /// The signatures that were verified since the last flush, each with whether it is the node's own.
    unsent_signers: BTreeMap<TableId, Vec<(SignerIndex, bool)>>,
    /// With the peer that delivered each.
    unsent_echoes: Vec<(TableId, Arc<VoteEcho>, Option<PeerId>)>,
    pub echo_deliveries: Vec<(PeerId, ConsensusMessage)>,
    outbox: BTreeMap<(Slot, TableId), UnsentBatch>,
    filter_time: Duration,
}

fn compute_item_id(table: TableId, signer: SignerIndex) -> ItemId {
    table << SignerIndex::BITS | ItemId::from(signer)
}

fn split_item_id(id: ItemId) -> (TableId, SignerIndex) {
    (id >> SignerIndex::BITS, id as SignerIndex)
}

fn create_signer_list(mut signers: Vec<SignerIndex>) -> SignerList {
    signers.sort_unstable();
    signers.dedup();
    SignerList(signers)
}

impl SignatureGossip {
    pub fn new(parent_count: usize) -> Self {
        let (tables, unsent_signers, unsent_echoes, echo_deliveries, outbox, filter_time) = Default::default();
        let (parents, pulls) = (Parents::new(parent_count), Pulls::new(PULL_TIMEOUT_MARGIN));
        Self {
            tables,
            signer_table: None,
            peers: create_slot_table(),
            parents,
            pulls,
            unsent_signers,
            unsent_echoes,
            echo_deliveries,
            outbox,
            filter_time,
        }
    }

    /// Queues a verified attestation for the next flush. `source` is `None` for the node's own.
    pub fn publish_attestation(&mut self, context: &Context, attestation: &Attestation, source: Option<PeerId>) {
        let Attestation { statement, signer_index: signer, signature } = *attestation;
        let Some(table) = self.tables.obtain_table(context.now, statement, None) else { return };
        if usize::from(signer) >= MAX_SIGNERS || table.signatures.contains_key(&signer) {
            return;
        }
        table.signatures.insert(signer, signature);
        table.received.insert(signer.into());
        self.unsent_signers.entry(table.id).or_default().push((signer, source.is_none()));
        if let Some(slot) =
            source.filter(|_| statement.phase == Phase::Prepare).and_then(|peer| context.find_slot(peer))
        {
            self.parents.record_first_sender(statement.epoch, signer, slot);
        }
    }

    /// Queues a new, verified echo for the next flush.
    pub fn publish_echo(
        &mut self,
        context: &Context,
        statement: Statement,
        echo: Arc<VoteEcho>,
        source: Option<PeerId>,
    ) {
        if let Some(table) = self.tables.obtain_table(context.now, statement, None) {
            self.unsent_echoes.push((table.id, echo, source));
        }
    }

    /// Passes the unverified signatures to `messages`, which filters duplicates and delivers the rest.
    pub fn handle_batch(
        &mut self,
        context: &mut Context,
        messages: &mut Gossip<SmallMessage>,
        slot: Slot,
        batch: SignatureBatch,
    ) {
        let Some(statement) = self.peers[slot].statements.decode_value(&batch.statement) else {
            return context.penalize_peer(slot, "a statement index is undefined");
        };
        let peer = context.get_peer(slot).link.peer;
        self.echo_deliveries
            .extend(batch.echoes.into_iter().map(|echo| (peer, ConsensusMessage::Echo(statement, echo))));
        let mut table = self.tables.obtain_table(context.now, statement, Some(slot));
        for (signer, signature) in batch.signatures {
            if let Some(table) = &mut table {
                table.get_view_mut(slot).held.insert(signer.into());
                table.received.insert(signer.into());
                self.pulls.handle_arrival(context, slot, compute_item_id(table.id, signer));
                if let Some(verified) = table.signatures.get(&signer) {
                    if *verified == signature {
                        self.parents.record_later_sender(statement.epoch, signer, slot);
                    }
                    messages.received_count += 1;
                    continue;
                }
            }
            let attestation = Attestation { statement, signer_index: signer, signature };
            messages.handle_item(context, slot, 0, &SmallMessage::Attestation(attestation));
        }
        let Some(table) = table else { return };
        let deferral = context.compute_deferral(if statement.phase == Phase::Prepare {
            PREPARE_DEFERRAL
        } else {
            COMMIT_DEFERRAL
        });
        for signer in batch.announcements.0 {
            table.get_view_mut(slot).held.insert(signer.into());
            if !table.received.contains(signer.into()) {
                self.pulls.handle_announcement(context.now, slot, compute_item_id(table.id, signer), deferral);
            }
        }
        for signer in batch.requests.0 {
            if let Some(&signature) = table.signatures.get(&signer)
                && table.get_view_mut(slot).served.insert(signer.into())
            {
                table.get_view_mut(slot).held.insert(signer.into());
                self.outbox.entry((slot, table.id)).or_default().signatures.push((signer, signature));
            }
        }
    }

    pub fn handle_filter(&mut self, slot: Slot, filter: PushFilter) {
        self.peers[slot].received_filter = filter;
    }

    /// Requests the signatures again that a penalized peer may have forged.
    pub fn handle_penalty(&mut self, context: &Context, slot: Slot) {
        for table in self.tables.by_id.values_mut() {
            for index in table.get_view_mut(slot).held.clone().list_members() {
                if table.signatures.contains_key(&(index as SignerIndex)) || !table.received.remove(index) {
                    continue;
                }
                let id = compute_item_id(table.id, index as SignerIndex);
                for holder in context.get_slots().iter() {
                    if holder != slot && table.get_view_mut(holder).held.contains(index) {
                        self.pulls.handle_announcement(context.now, holder, id, Duration::ZERO);
                    }
                }
            }
        }
    }

    /// The node cannot penalize a peer that has left, so its unverified signatures count as forged.
    pub fn remove_peer(&mut self, context: &Context, slot: Slot) {
        self.handle_penalty(context, slot);
        self.peers[slot] = PeerState::default();
        self.parents.remove_peer(slot);
        self.pulls.remove_peer(slot);
        self.outbox.retain(|&(recipient, _), _| recipient != slot);
        self.tables.by_id.values_mut().for_each(|table| *table.get_view_mut(slot) = Default::default());
    }

    /// Asks the other peers for the signatures that the silent `slot` was to push or to return.
    pub fn handle_silence(&mut self, context: &Context, slot: Slot) {
        self.parents.remove_peer(slot);
        self.filter_time = context.now;
        self.pulls.expire_requests(context.now, slot);
    }

    /// Returns the peers to which this node pushes the prepares of `key`, or `None` if that is no signer's. A `source` of `None` stands
    /// for the node's own key.
    pub fn find_children(&self, context: &Context, key: &PublicKey, source: Option<PeerId>) -> Option<SlotSet> {
        let (epoch, table) = self.signer_table.as_ref()?;
        let signer = table.find_index(key)?;
        let is_child = |slot: &Slot| {
            let filter = &self.peers[*slot].received_filter;
            source.is_none() || filter.epoch == *epoch && !filter.prepares.contains(signer.into())
        };
        Some(context.get_slots().iter().filter(is_child).collect())
    }

    pub fn has_unsent_prepares(&self) -> bool {
        let mut tables = self.unsent_signers.keys().filter_map(|id| self.tables.by_id.get(id));
        tables.any(|table| table.statement.phase == Phase::Prepare)
    }

    pub fn has_unsent_items(&self) -> bool {
        !self.unsent_signers.is_empty() || !self.unsent_echoes.is_empty()
    }

    /// Sends requests, responses and filters and, if `should_flush` is set, the published signatures.
    pub fn poll(&mut self, context: &mut Context, should_flush: bool) {
        if should_flush {
            self.route_signatures(context);
            self.route_echoes(context);
        }
        let is_missing = |id| {
            let (table, signer) = split_item_id(id);
            self.tables.by_id.get(&table).is_some_and(|table| !table.received.contains(signer.into()))
        };
        for (slot, id) in self.pulls.poll(context, false, is_missing) {
            let (table, signer) = split_item_id(id);
            self.outbox.entry((slot, table)).or_default().requests.push(signer);
        }
        for ((slot, table), batch) in mem::take(&mut self.outbox) {
            self.send_batch(context, slot, table, batch);
        }
        if context.now >= self.filter_time {
            self.filter_time = context.now + FILTER_INTERVAL;
            self.send_filters(context);
            self.tables.evict_tables(context.now);
        }
    }

    fn route_signatures(&mut self, context: &Context) {
        for (id, signers) in mem::take(&mut self.unsent_signers) {
            let Some(table) = self.tables.by_id.get_mut(&id) else { continue };
            for slot in context.get_slots().iter() {
                let filter = &self.peers[slot].received_filter;
                let filtered_signers =
                    if table.statement.phase == Phase::Prepare { &filter.prepares } else { &filter.commits };
                let batch = self.outbox.entry((slot, id)).or_default();
                for &(signer, is_own) in &signers {
                    let is_filtered =
                        !is_own && filter.epoch == table.statement.epoch && filtered_signers.contains(signer.into());
                    // A holder gets the announcement too, so that its compact blocks can refer to the signature.
                    if !is_filtered && table.get_view_mut(slot).held.insert(signer.into()) {
                        table.get_view_mut(slot).served.insert(signer.into());
                        batch.signatures.push((signer, table.signatures[&signer]));
                    } else {
                        batch.announcements.push(signer);
                    }
                }
            }
        }
    }

    /// Echoes continue during congestion, in which they save the most time. Only a link that delays payloads carries none.
    fn route_echoes(&mut self, context: &Context) {
        let slots = Vec::from_iter(context.get_slots().iter().filter(|slot| !context.is_slow_link(*slot)));
        for (id, echo, source) in mem::take(&mut self.unsent_echoes) {
            let Some(table) = self.tables.by_id.get(&id) else { continue };
            let source_slot = source.and_then(|peer| context.find_slot(peer));
            for &slot in slots.iter().filter(|slot| Some(**slot) != source_slot) {
                let filter = &self.peers[slot].received_filter;
                if filter.epoch != table.statement.epoch || !filter.prepares.contains(echo.miner_index.into()) {
                    self.outbox.entry((slot, id)).or_default().echoes.push(echo.clone());
                }
            }
        }
    }

    fn send_batch(&mut self, context: &mut Context, slot: Slot, table: TableId, mut unsent: UnsentBatch) {
        let Some(table) = self.tables.by_id.get(&table) else { return };
        unsent.signatures.sort_unstable_by_key(|&(signer, _)| signer);
        let batch_count = unsent.signatures.len().div_ceil(MAX_BATCH_SIGNATURES);
        for _ in 0..batch_count.max(unsent.echoes.len().div_ceil(MAX_BATCH_ECHOES)).max(1) {
            let batch = SignatureBatch {
                statement: self.peers[slot].statements.encode_value(table.statement),
                signatures: unsent.signatures.split_off(unsent.signatures.len().saturating_sub(MAX_BATCH_SIGNATURES)),
                announcements: create_signer_list(mem::take(&mut unsent.announcements)),
                requests: create_signer_list(mem::take(&mut unsent.requests)),
                echoes: unsent.echoes.split_off(unsent.echoes.len().saturating_sub(MAX_BATCH_ECHOES)),
            };
            context.send_frame(slot, Frame::Control(ControlFrame::Signatures(Box::new(batch))));
        }
    }

    fn send_filters(&mut self, context: &mut Context) {
        let has_new_peer = context.get_slots().iter().any(|slot| self.peers[slot].sent_filter.is_none());
        if mem::take(&mut self.parents.has_changed) || has_new_peer {
            for (slot, filter) in self.parents.build_filters(context.get_slots()) {
                if self.peers[slot].sent_filter.replace(filter.clone()).unwrap_or_default() != filter {
                    context.send_frame(slot, Frame::Control(ControlFrame::PushFilter(filter)));
                }
            }
        }
    }
}
