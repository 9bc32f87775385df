//! Strategies that keep the reports of rule R1 from a restarted node. None of them reports or signs.

use std::{mem, sync::Arc, time::Duration};

use nilvara_consensus::{InsecureKeyring, Keyring};
use nilvara_types::{Block, ConsensusMessage, MAX_HEARTBEAT_NONCES, PeerId, PublicKey, ReportRequest, Signature};
use rand::RngExt;

use crate::{
    Delivery,
    attack::{
        engine::{Policy, Strategy},
        participant::{Audience, Participant},
    },
};

const POLICY: Policy = Policy { sends_heartbeats: false, ..Policy::DEFAULT };
/// Tells the attacker's nonces from the honest ones, which are uniform.
const MAX_OWN_NONCE: u64 = 1 << 40;
/// The strategies leave the first start of the nodes alone.
const START_TIME: Duration = Duration::from_secs(10);
/// A younger request may be one that its node still waits for.
const MIN_REPLAY_AGE_MS: u64 = 120_000;
const WEIGHTLESS_KEYRING: InsecureKeyring = InsecureKeyring(PublicKey([7; 32]));

/// Lets the next heartbeat of a signer overtake each one that answers an honest request.
pub fn delay_reports(delivery: &Delivery) -> Option<bool> {
    let ConsensusMessage::Heartbeat(heartbeat) = delivery.message else { return Some(false) };
    Some(heartbeat.nonces.iter().any(|echo| echo.nonce > MAX_OWN_NONCE))
}

pub fn delay_requests(delivery: &Delivery) -> Option<bool> {
    Some(matches!(delivery.message, ConsensusMessage::ReportRequest(_)))
}

/// Without a `nonce`, draws an own one.
fn send_request(participant: &mut Participant, keyring: &dyn Keyring, nonce: Option<u64>) {
    let nonce = nonce.unwrap_or_else(|| participant.random.random_range(0..MAX_OWN_NONCE));
    let (key, timestamp_ms) = (keyring.public_key(), participant.now.wall_ms);
    let mut request = ReportRequest { key, timestamp_ms, nonce, signature: Signature([0; 64]) };
    request.signature =
        keyring.sign(&request.compute_signing_hash(&participant.consensus.pool().checkpoint().network_id));
    participant.add_count("report_requests", 1);
    participant.send_message(&Audience::All, ConsensusMessage::ReportRequest(request));
}

/// Keeps the heartbeats of all signers `Δ/2` apart, for [`delay_reports`].
#[derive(Default)]
pub struct ReportReordering {
    request_count: usize,
}

impl Strategy for ReportReordering {
    fn get_policy(&self) -> Policy {
        POLICY
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        if participant.now.monotonic >= START_TIME + participant.delay_bound() / 2 * self.request_count as u32 {
            self.request_count += 1;
            let keyring = participant.keyrings.values().nth(self.request_count % participant.keyrings.len())?.clone();
            send_request(participant, &*keyring, None);
        }
        None
    }
}

/// Fills the heartbeat that would answer an honest request with the nonces of its signers.
#[derive(Default)]
pub struct RequestFlood {
    has_honest_request: bool,
    flood_time: Option<Duration>,
}

impl Strategy for RequestFlood {
    fn get_policy(&self) -> Policy {
        POLICY
    }

    fn observe_message(&mut self, _source: PeerId, message: &ConsensusMessage) -> bool {
        self.has_honest_request |= matches!(message, ConsensusMessage::ReportRequest(_));
        true
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let now = participant.now.monotonic;
        if mem::take(&mut self.has_honest_request) && now >= START_TIME && self.flood_time.is_none() {
            self.flood_time = Some(now + participant.delay_bound() * 9 / 10);
        }
        let keyrings = Vec::from_iter(participant.keyrings.values().cloned());
        if self.flood_time.take_if(|time| *time <= now).is_some() {
            keyrings.iter().take(MAX_HEARTBEAT_NONCES).for_each(|keyring| send_request(participant, &**keyring, None));
        } else if self.flood_time.is_some_and(|time| time <= now + participant.delay_bound() / 8) {
            // The heartbeat that answers this request defers the next one until after the honest request.
            send_request(participant, &WEIGHTLESS_KEYRING, None);
        }
        None
    }
}

/// Like [`RequestFlood`] with half as many keys. It then requests each honest nonce first, with a key without weight.
#[derive(Default)]
pub struct NonceCopy {
    flood: RequestFlood,
    nonces: Vec<u64>,
}

impl Strategy for NonceCopy {
    fn get_policy(&self) -> Policy {
        POLICY
    }

    fn observe_message(&mut self, source: PeerId, message: &ConsensusMessage) -> bool {
        if let ConsensusMessage::ReportRequest(request) = message {
            self.nonces.push(request.nonce);
        }
        self.flood.observe_message(source, message)
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        self.flood.run_step(participant);
        if self.flood.flood_time.is_none() {
            self.nonces.drain(..).for_each(|nonce| send_request(participant, &WEIGHTLESS_KEYRING, Some(nonce)));
        }
        None
    }
}

/// Records the honest requests, and replays them in their order to the nodes that have forgotten them in a restart.
#[derive(Default)]
pub struct RequestReplay {
    requests: Vec<ReportRequest>,
    next_replay_time: Duration,
}

impl Strategy for RequestReplay {
    fn get_policy(&self) -> Policy {
        POLICY
    }

    fn observe_message(&mut self, _source: PeerId, message: &ConsensusMessage) -> bool {
        if let ConsensusMessage::ReportRequest(request) = message {
            self.requests.push(*request);
        }
        true
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        if participant.now.monotonic >= self.next_replay_time {
            self.next_replay_time = participant.now.monotonic + participant.delay_bound() / 20;
            let newest_timestamp_ms = participant.now.wall_ms - MIN_REPLAY_AGE_MS;
            for request in self.requests.iter().filter(|request| request.timestamp_ms <= newest_timestamp_ms) {
                participant.add_count("report_requests", 1);
                participant.send_message(&Audience::All, ConsensusMessage::ReportRequest(*request));
            }
        }
        None
    }
}
