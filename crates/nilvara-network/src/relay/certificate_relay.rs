//! Announces each certificate to every peer, and fetches those that the node does not assemble itself.
//!
//! A fetch takes three trips instead of one, and rule F2 needs certificates in time. So a certificate is pushed over a
//! slow link, and to every peer if this node has not gossiped most of its signatures.

use std::{collections::VecDeque, mem, time::Duration};

use nilvara_types::{Certificate, Hash, Statement};

use super::compression::{AmbiguousSigners, GossipView, compute_certificate_hash};
use crate::{
    context::{Context, Slot, SlotSet},
    wire::{
        bitmap::Bitmap,
        compact::CompactCertificate,
        frame::{BlockFrame, Frame},
    },
};

const MAX_STORED_CERTIFICATES: usize = 256;
/// The limit on the missing certificates that one peer has announced.
const MAX_FETCHES_PER_PEER: usize = 256;
/// The time before the first request, in which gossip usually completes the certificate, and between two requests.
/// A request does not wait for the previous response, so each peer that withholds adds only this time.
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// The time that the node gets to verify and broadcast a delivered certificate.
const VERIFICATION_TIME: Duration = Duration::from_millis(100);
const MAX_FETCH_ROUND_TRIP: Duration = Duration::from_millis(500);
/// A fetch ends this long after its last request.
const FETCH_LIFETIME: Duration = Duration::from_secs(12);

struct Fetch {
    statement: Statement,
    untried_slots: SlotSet,
    requested_slots: SlotSet,
    request_time: Duration,
    has_response: bool,
}

#[derive(Default)]
pub struct CertificateRelay {
    pub ambiguous_signers: AmbiguousSigners,
    /// The certificates that the node has broadcast, each with its hash once a peer has requested it.
    certificates: VecDeque<(Certificate, Option<Hash>)>,
    /// Each with the peers that have announced it.
    unsent_statements: Vec<(Statement, SlotSet)>,
    fetches: Vec<Fetch>,
}

impl CertificateRelay {
    pub fn broadcast_certificate(&mut self, certificate: Certificate) {
        let fetch = self.fetches.extract_if(.., |fetch| fetch.statement == certificate.statement).next();
        let holders = fetch.map(|fetch| fetch.untried_slots.union(fetch.requested_slots));
        self.unsent_statements.push((certificate.statement, holders.unwrap_or_default()));
        self.certificates.push_front((certificate, None));
        self.certificates.truncate(MAX_STORED_CERTIFICATES);
    }

    pub fn has_unsent_announcements(&self) -> bool {
        !self.unsent_statements.is_empty()
    }

    pub fn handle_announcement(&mut self, context: &Context, slot: Slot, statement: Statement) {
        if self.certificates.iter().any(|(certificate, _)| certificate.statement == statement) {
            return;
        }
        if let Some(fetch) = self.fetches.iter_mut().find(|fetch| fetch.statement == statement) {
            // A repeated announcement must not keep a peer ahead of the untried ones.
            if !fetch.requested_slots.contains(slot) {
                fetch.untried_slots.insert(slot);
            }
        } else if self
            .fetches
            .iter()
            .filter(|fetch| fetch.untried_slots.union(fetch.requested_slots).contains(slot))
            .count()
            < MAX_FETCHES_PER_PEER
        {
            let (untried_slots, request_time) = (SlotSet::from_iter([slot]), context.now + compute_interval(context));
            self.fetches.push(Fetch {
                statement,
                untried_slots,
                requested_slots: SlotSet::default(),
                request_time,
                has_response: false,
            });
        }
    }

    pub fn send_certificate(
        &mut self,
        context: &mut Context,
        gossip: GossipView,
        slot: Slot,
        statement: Statement,
        held_signers: &Bitmap,
    ) {
        let Some((certificate, hash)) = self.certificates.iter_mut().find(|entry| entry.0.statement == statement)
        else {
            return;
        };
        let hash = *hash.get_or_insert_with(|| {
            self.ambiguous_signers.record_certificate(gossip.tables, certificate);
            compute_certificate_hash(certificate)
        });
        let compact = self.ambiguous_signers.compress_certificate(certificate, hash, held_signers);
        context.send_frame(slot, Frame::Block(BlockFrame::CompactCertificate(compact.into())));
    }

    /// Returns the certificate to deliver. If its references fail, requests it without any.
    pub fn handle_certificate(
        &mut self,
        context: &mut Context,
        gossip: GossipView,
        slot: Slot,
        compact: &CompactCertificate,
    ) -> Option<Certificate> {
        self.handle_announcement(context, slot, compact.statement);
        let fetch = self.fetches.iter_mut().find(|fetch| fetch.statement == compact.statement)?;
        fetch.untried_slots.remove(slot);
        fetch.requested_slots.insert(slot);
        let certificate = gossip.resolve_certificate(compact);
        if certificate.is_none() && compact.referenced_signers.count_ones() > 0 {
            context.send_frame(slot, Frame::Block(BlockFrame::GetCertificate(compact.statement, Bitmap::default())));
        } else if !mem::replace(&mut fetch.has_response, true) {
            fetch.request_time = context.now + VERIFICATION_TIME;
        }
        certificate
    }

    /// Repeats the requests whose responses the node may have dropped.
    pub fn handle_dropped_messages(&mut self) {
        for fetch in self.fetches.iter_mut().filter(|fetch| fetch.has_response) {
            (fetch.untried_slots, fetch.has_response) = (fetch.untried_slots.union(fetch.requested_slots), false);
        }
    }

    pub fn remove_peer(&mut self, slot: Slot) {
        for fetch in &mut self.fetches {
            fetch.untried_slots.remove(slot);
            fetch.requested_slots.remove(slot);
        }
        self.fetches.retain(|fetch| !fetch.untried_slots.union(fetch.requested_slots).is_empty());
    }

    pub fn announce_certificates(&mut self, context: &mut Context, gossip: GossipView) {
        for (statement, holders) in mem::take(&mut self.unsent_statements) {
            let Some((certificate, _)) = self.certificates.iter().find(|entry| entry.0.statement == statement) else {
                continue;
            };
            let table = gossip.find_recent_table(&statement);
            let is_gossiped = table.is_some_and(|table| 2 * table.signatures.len() >= certificate.signatures.len());
            for slot in context.get_slots().difference(holders).iter() {
                if is_gossiped && context.get_peer(slot).round_trip_time <= MAX_FETCH_ROUND_TRIP {
                    context.send_frame(slot, Frame::Block(BlockFrame::HaveCertificate(statement)));
                } else {
                    let held_signers = table.and_then(|table| table.get_view(slot)).map(|view| view.held.clone());
                    self.send_certificate(context, gossip, slot, statement, &held_signers.unwrap_or_default());
                }
            }
        }
    }

    pub fn send_requests(&mut self, context: &mut Context, gossip: GossipView) {
        let now = context.now;
        for fetch in self.fetches.iter_mut().filter(|fetch| now >= fetch.request_time) {
            let Some(slot) = fetch.untried_slots.iter().min_by_key(|&slot| context.estimate_response_time(slot)) else {
                continue;
            };
            fetch.untried_slots.remove(slot);
            fetch.requested_slots.insert(slot);
            fetch.request_time = now + compute_interval(context);
            let held_signers = gossip.find_recent_table(&fetch.statement).map(|table| table.received.clone());
            context.send_frame(
                slot,
                Frame::Block(BlockFrame::GetCertificate(fetch.statement, held_signers.unwrap_or_default())),
            );
        }
        self.fetches.retain(|fetch| now < fetch.request_time + FETCH_LIFETIME);
    }
}

/// Unlike other timeouts, this one has a low limit under congestion, because rule F2 needs certificates in time.
fn compute_interval(context: &Context) -> Duration {
    context.compute_deferral(REQUEST_INTERVAL).min(3 * REQUEST_INTERVAL)
}
