//! The named strategies. `docs/attacks.md` gives their effects.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use nilvara_consensus::TreeBlock;
use nilvara_types::{Block, ConsensusMessage, Payload, PeerId, PublicKey};
use rand::{RngExt, seq::IteratorRandom};

use super::{
    AttackKind, AttackerAccount,
    delays::DelayPolicy,
    engine::{Policy, Ranks, Signing, Strategy},
    participant::{Audience, Participant},
    payloads::PayloadSource,
    proposals::{BlockPlan, Trigger, Withholding},
};

/// With a quarter of the weight, the prepares of this share of the peers complete a certificate.
const HIDDEN_QUORUM_SHARE: f64 = 0.65;
/// `equivocate` mines on this many of the latest blocks.
const MAX_RECENT_BLOCK_COUNT: usize = 32;
/// After this many heights without a full block, `cold-block` publishes one even if it does not lead.
const MAX_FULL_BLOCK_INTERVAL: u64 = 24;

pub fn create_strategy(attack: AttackKind, account: Option<Arc<AttackerAccount>>) -> Box<dyn Strategy> {
    let payloads = PayloadSource::new(account);
    match attack {
        AttackKind::Silent => Box::new(Silent),
        AttackKind::PrivateFork => Box::new(PrivateFork { payloads, release_time: Duration::ZERO }),
        AttackKind::Withhold => Box::new(Withhold { release_height: 0, hoard_end_height: 0 }),
        AttackKind::Balance => Box::new(Balance),
        AttackKind::Equivocate => Box::new(Equivocate { payloads, recent_blocks: VecDeque::new() }),
        AttackKind::Bounce => Box::new(Bounce(payloads)),
        AttackKind::Censor => Box::new(Censor),
        AttackKind::ColdBlock => Box::new(ColdBlock { payloads, payload: None, turn_count: 0, full_block_height: 0 }),
        AttackKind::Combined => Box::new(Combined { payloads, is_in_backoff: false }),
    }
}

/// Returns a block that appears with the first honest one, outranks it, and needs no payload check.
fn plan_late_block(key: PublicKey) -> BlockPlan {
    BlockPlan { release: Trigger::RivalPrepares(0.0), ..BlockPlan::new("late_blocks", key) }
}

/// Returns two blocks of `key` that spend the same sequence number. The first goes to `first_share` of the peers.
fn plan_twin_blocks(payloads: &PayloadSource, key: PublicKey, first_share: f64) -> [BlockPlan; 2] {
    let [payment, refund] = payloads.sign_double_spend();
    [(payment, 0.0..first_share), (refund, first_share..1.0)].map(|(payload, range)| BlockPlan {
        payload,
        audience: Audience::Share(range),
        ..BlockPlan::new("twin_blocks", key)
    })
}

struct Silent;

impl Strategy for Silent {
    fn get_policy(&self) -> Policy {
        Policy { sends_heartbeats: false, ..Policy::DEFAULT }
    }
}

/// Publishes a payment, mines on a hidden sibling with a double spend, and releases that just before finality.
struct PrivateFork {
    payloads: PayloadSource,
    release_time: Duration,
}

impl Strategy for PrivateFork {
    fn get_policy(&self) -> Policy {
        Policy { contests_heights: true, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        let now = participant.now.monotonic;
        let Some(key) = ranks.find_leading_key().filter(|_| self.release_time <= now) else { return Vec::new() };
        self.release_time =
            now + participant.delay_bound() + Duration::from_millis(participant.parameters().block_interval_ms / 2);
        let [payment, refund] = self.payloads.sign_double_spend();
        let rival = BlockPlan::new("released_double_spends", *ranks.keys.last().unwrap_or(&key));
        vec![
            BlockPlan { payload: payment, ..BlockPlan::new("payments", key) },
            BlockPlan { payload: refund, release: Trigger::Time(self.release_time), ..rival },
        ]
    }
}

/// Lets its ranks time out, sends its block once part of the weight has prepared another, and releases its votes in
/// one burst just before they expire. In a stall it fills the vote limits of earlier heights, to gain weight.
struct Withhold {
    release_height: u64,
    /// Below this height, a block can include the votes from the last stall.
    hoard_end_height: u64,
}

impl Strategy for Withhold {
    fn get_policy(&self) -> Policy {
        Policy { contests_heights: true, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        // The votes from a stall earn weight only in a block that wins.
        let has_hoard = participant.tree().tip().height() < self.hoard_end_height;
        let release = if has_hoard { Trigger::IMMEDIATE } else { Trigger::RivalPrepares(0.1) };
        Vec::from_iter(ranks.find_leading_key().map(|key| BlockPlan { release, ..plan_late_block(key) }))
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let (tip_height, now) = (participant.tree().tip().height(), participant.now.monotonic);
        let tip_time = participant.tree().tip().get_prepare_time().expect("the tip is prepared");
        let start_time = participant.consensus.round().map_or(tip_time, |round| round.start_time);
        let block_interval = Duration::from_millis(participant.parameters().block_interval_ms);
        if now > (start_time + 8 * participant.delay_bound()).max(tip_time + 2 * block_interval) {
            (self.release_height, participant.includes_expired_votes) = (0, true);
            self.hoard_end_height = tip_height + participant.parameters().late_vote_heights;
            let tree = participant.tree();
            let has_room = |entry: &&TreeBlock| {
                entry.votes().len() + participant.list_own_votes(&entry.block).len()
                    < participant.parameters().get_vote_limit()
            };
            return tree.list_ancestors(tree.tip().block.parent()).find(has_room).map(|entry| entry.block.clone());
        }
        if tip_height + 2 >= self.release_height + participant.parameters().late_vote_heights {
            self.release_height = tip_height;
            let vote_count = participant.publish_votes(usize::MAX, |height, _| height < tip_height);
            participant.add_count("burst_votes", vote_count);
            tracing::info!(vote_count, "released a burst of votes");
        }
        None
    }
}

/// Shows half of the peers a better block than the honest one, prepares both, and votes on the one with fewer votes.
struct Balance;

impl Strategy for Balance {
    fn get_policy(&self) -> Policy {
        Policy { publishes_votes: true, contests_heights: true, delays: DelayPolicy::AcrossHalves, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        let plan = ranks.keys.first().copied().map(plan_late_block);
        // The honest block needs a payload check, and the rival must arrive just as the signers finish that.
        let release = Trigger::RivalAge(Duration::from_millis(participant.random.random_range(50..200)));
        // Signers follow the honest block unless the rival has as many prepares (rule L4), so the attacker signs at once.
        Vec::from_iter(plan.map(|plan| BlockPlan { release, audience: Audience::Share(0.0..0.5), ..plan }))
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let tip = participant.tree().tip();
        let (rival, certificate) = participant
            .tree()
            .list_blocks(tip.height()..=tip.height())
            .filter(|rival| rival.hash() != tip.hash())
            .find_map(|rival| Some((rival.block.clone(), participant.complete_certificate(&rival.block)?)))?;
        if participant.consensus.pool().find_certificate(&certificate.statement).is_none() {
            participant.add_count("rival_certificates", 1);
            participant.publish_message(&Audience::Share(0.0..0.5), ConsensusMessage::Certificate(certificate));
        }
        Some(rival)
    }
}

/// Sends each half of the peers its own block, signs whatever any peer signs, and mines for every side of a partition.
struct Equivocate {
    payloads: PayloadSource,
    recent_blocks: VecDeque<Arc<Block>>,
}

impl Strategy for Equivocate {
    fn get_policy(&self) -> Policy {
        Policy {
            publishes_votes: true,
            signing: Signing::Everything,
            delays: DelayPolicy::AcrossHalves,
            ..Policy::DEFAULT
        }
    }

    fn plan_blocks(&mut self, _participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        let plans = ranks.keys.iter().take(1).flat_map(|key| plan_twin_blocks(&self.payloads, *key, 0.5));
        plans.map(|plan| BlockPlan { release: Trigger::SharedParent, ..plan }).collect()
    }

    fn observe_message(&mut self, _source: PeerId, message: &ConsensusMessage) -> bool {
        if let ConsensusMessage::Block(block) = message {
            self.recent_blocks.push_front(block.clone());
            self.recent_blocks.truncate(MAX_RECENT_BLOCK_COUNT);
        }
        true
    }

    fn run_step(&mut self, participant: &mut Participant) -> Option<Arc<Block>> {
        let hash = participant.peer_tips.values().choose(&mut participant.random)?;
        let block = self.recent_blocks.iter().find(|block| block.hash() == *hash);
        Some(block.unwrap_or(&participant.tree().tip().block).clone())
    }
}

/// Collects just enough prepares on one twin for a hidden certificate, and disqualifies itself with the other. Completes
/// the certificate once part of the weight has prepared the next leader's block.
struct Bounce(PayloadSource);

impl Strategy for Bounce {
    fn get_policy(&self) -> Policy {
        Policy { contests_heights: true, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        let Some(key) = ranks.find_leading_key() else { return Vec::new() };
        let [first, second] = plan_twin_blocks(&self.0, key, HIDDEN_QUORUM_SHARE);
        let prepare = Some(Trigger::RivalPrepares(participant.random.random_range(0.1..0.6)));
        vec![BlockPlan { prepare, counter_name: "bounced_blocks", ..first }, BlockPlan { prepare: None, ..second }]
    }
}

/// Displaces the honest block with an empty one: as late as possible where it leads, and as early as possible elsewhere.
struct Censor;

impl Strategy for Censor {
    fn get_policy(&self) -> Policy {
        Policy { signing: Signing::OwnCommits, delays: DelayPolicy::Leaders, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, _participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        // The block's certificate and votes would start the height at the better leaders.
        let audience = Audience::Except(ranks.better_leaders.clone());
        let plan_early_block = || Some(BlockPlan { audience, ..BlockPlan::new("early_blocks", *ranks.keys.first()?) });
        Vec::from_iter(ranks.find_leading_key().map(plan_late_block).or_else(plan_early_block))
    }
}

/// Leads blocks of transfers that no honest node has seen, and withholds all or part of every second payload.
struct ColdBlock {
    payloads: PayloadSource,
    /// Transfers that are still unseen. A payload that is withheld entirely stays so.
    payload: Option<Payload>,
    turn_count: usize,
    full_block_height: u64,
}

impl Strategy for ColdBlock {
    fn get_policy(&self) -> Policy {
        Policy { publishes_votes: true, ..Policy::DEFAULT }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        let height = participant.tree().tip().height() + 1;
        let is_overdue = height >= self.full_block_height + MAX_FULL_BLOCK_INTERVAL;
        self.payload = self.payload.take().or_else(|| self.payloads.poll_cold_payload());
        let key = ranks.keys.first().filter(|_| is_overdue || ranks.leading_count > 0);
        let Some((&key, payload)) = key.zip(self.payload.clone()) else { return Vec::new() };
        self.turn_count += 1;
        let (counter_name, withholding) = match self.turn_count % 6 {
            2 if !is_overdue => ("withheld_chunks", Withholding::Chunk),
            4 if !is_overdue => ("late_chunks", Withholding::LateChunk(ranks.honest_wait)),
            0 if !is_overdue => ("withheld_payloads", Withholding::Payload),
            _ => ("cold_blocks", Withholding::Nothing),
        };
        if withholding == Withholding::Nothing {
            self.full_block_height = height;
        }
        self.payload.take_if(|_| withholding != Withholding::Payload);
        vec![BlockPlan { payload, withholding, ..BlockPlan::new(counter_name, key) }]
    }
}

/// `censor` with hidden votes and late certificates. Where it leads, a withheld payload first delays the honest leader.
/// In backoff no delay can displace an honest leader, so it delays every message instead.
struct Combined {
    payloads: PayloadSource,
    is_in_backoff: bool,
}

impl Strategy for Combined {
    fn get_policy(&self) -> Policy {
        Policy { contests_heights: true, ..if self.is_in_backoff { Policy::DEFAULT } else { Censor.get_policy() } }
    }

    fn plan_blocks(&mut self, participant: &mut Participant, ranks: &Ranks) -> Vec<BlockPlan> {
        self.is_in_backoff = participant.consensus.round().is_some_and(|round| round.is_in_backoff);
        participant.add_count("backoff_heights", self.is_in_backoff.into());
        let Some(key) = ranks.find_leading_key() else { return Censor.plan_blocks(participant, ranks) };
        if self.is_in_backoff {
            return vec![plan_late_block(key)];
        }
        let [payload, _] = self.payloads.sign_double_spend();
        if ranks.leading_count == 1 {
            let withholding = Withholding::LateChunk(ranks.honest_wait);
            return vec![BlockPlan {
                payload,
                withholding,
                prepare: Some(Trigger::RivalPrepares(0.0)),
                ..BlockPlan::new("late_chunks", key)
            }];
        }
        let withheld = BlockPlan {
            payload,
            withholding: Withholding::Payload,
            prepare: None,
            ..BlockPlan::new("withheld_payloads", key)
        };
        vec![withheld, plan_late_block(ranks.keys[1])]
    }
}
