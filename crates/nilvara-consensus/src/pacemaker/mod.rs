//! Who proposes a height, and when (section L). All of this is policy: no safety rule reads a rank.

mod backoff;
mod order;
mod payload_limit;
mod reelection;
mod round;
mod throttle;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use foldhash::HashSet;
use nilvara_types::{Hash, Parameters, PayloadCommitment, PublicKey, SignerTable};
pub use reelection::{is_approval, is_term_start};
pub(crate) use round::is_payload_rank;
pub use round::{MAX_PAYLOAD_RANK, Round};

use self::{
    backoff::{Backoff, MAX_PENALTY},
    order::{append_other_signers, list_ticket_holders},
    payload_limit::PayloadLimit,
    throttle::Throttle,
};
use crate::{
    BlockTree, CertificatePool, PayloadContent, TreeBlock, Variant,
    chain::{BlockDraft, LeaderDraw},
    delay_monitor::DelayMonitor,
    timing::Timing,
};

/// More prepared heights above the committed block count toward backoff.
const MAX_COMMIT_LAG: u64 = 8;

/// What the pacemaker reads from the other components.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub now: Duration,
    pub timing: &'a Timing,
    pub parameters: &'a Parameters,
    pub table: &'a SignerTable,
    pub pool: &'a CertificatePool,
    pub tree: &'a BlockTree,
    pub monitor: &'a DelayMonitor,
}

/// This node's block of the current round, until it is published.
pub(crate) struct Proposal {
    pub request_id: u64,
    pub draft: BlockDraft,
    pub commitment: Option<PayloadCommitment>,
}

pub(crate) struct Pacemaker {
    variant: Option<Variant>,
    pub leader_draw: Arc<LeaderDraw>,
    pub round: Option<Round>,
    /// The leaders that precede the draw in `round`.
    preferred_leaders: Vec<PublicKey>,
    /// The best validated block of the round that is due.
    pub candidate: Option<Hash>,
    /// Until then, a prepare on `candidate` can approve it.
    pub approval_deadline: Duration,
    /// For the last two rounds: the height, and the number of votes on each block when it started.
    held_vote_counts: VecDeque<(u64, Vec<(Hash, usize)>)>,
    /// The latest blocks that omit a transaction.
    omitting_blocks: VecDeque<Hash>,
    pub proposal: Option<Proposal>,
    /// When this node replaces its last block by an empty one, if that height still has no certificate.
    pub replacement_time: Option<Duration>,
    /// The last tip for which the node has decided on [`crate::Effect::ExpectProposal`].
    pub predicted_parent: Hash,
    last_round_duration: Duration,
    /// How long a leader may need for its payload: twice the longest recent task of the local ledger, since the leader's can
    /// be busy with another. See `journal/lost-region.md`.
    pub ledger_time: Duration,
    /// Of the largest recent payload. It decays like `ledger_time`.
    recent_transaction_count: u32,
    pub backoff: Backoff,
    payload_limit: PayloadLimit,
    throttle: Throttle,
}

impl Pacemaker {
    pub fn new(leader_draw: Arc<LeaderDraw>, variant: Option<Variant>) -> Self {
        Self {
            variant,
            preferred_leaders: Vec::new(),
            leader_draw,
            round: None,
            candidate: None,
            approval_deadline: Duration::ZERO,
            held_vote_counts: VecDeque::new(),
            omitting_blocks: VecDeque::new(),
            proposal: None,
            replacement_time: None,
            predicted_parent: Hash::ZERO,
            last_round_duration: Duration::MAX,
            ledger_time: Duration::ZERO,
            recent_transaction_count: 0,
            backoff: Backoff::default(),
            payload_limit: PayloadLimit::default(),
            throttle: Throttle::default(),
        }
    }

    pub fn cancel_round(&mut self) {
        (self.round, self.proposal, self.candidate) = (None, None, None);
    }

    /// The limit bounds what an attacker gains from an expensive block.
    pub fn record_ledger_time(&mut self, timing: &Timing, duration: Duration) {
        self.ledger_time = self.ledger_time.max((2 * duration).min(timing.delay_bound / 2));
    }

    /// Returns the transaction count of `block` relative to half of `recent_transaction_count`, and at most 1.
    fn compute_size_factor(&self, block: &TreeBlock) -> f64 {
        let (count, full_count) = (block.block.header().payload.transaction_count, self.recent_transaction_count / 2);
        if count >= full_count { 1.0 } else { f64::from(count) / f64::from(full_count) }
    }

    /// Returns how much later `block` is due if a better leader is expected (rule L2). A small block is ready long before a full
    /// one of its rank, and would use that lead to displace the better leader's full block. See `journal/late-blocks.md`.
    pub fn compute_size_delay(&self, round: &Round, block: &TreeBlock) -> Duration {
        (round.get_fetch_allowance() + self.ledger_time).mul_f64(1.0 - self.compute_size_factor(block))
    }

    /// Returns the time until which a prepare approves `block`, whose header is due at `header_time` from an idle leader
    /// (rule L7). Half of `ledger_time` is for the build, and half for the execution, which only a full block needs.
    pub fn compute_approval_deadline(&self, round: &Round, block: &TreeBlock, header_time: Duration) -> Duration {
        let header_deadline = header_time + self.ledger_time / 2;
        let size_factor = if block.has_transactions() { self.compute_size_factor(block) } else { 0.0 };
        match block.arrival_time <= header_deadline {
            true => header_deadline + (round.get_fetch_allowance() + self.ledger_time / 2).mul_f64(size_factor),
            false => Duration::ZERO,
        }
    }

    fn reelects_leaders(&self) -> bool {
        !matches!(self.variant, Some(Variant::DrawnLeaders | Variant::TicketRanks | Variant::NoVoteExpiry))
    }

    pub fn is_in_backoff(&self) -> bool {
        self.backoff.is_active() && self.variant != Some(Variant::NoBackoff)
    }

    /// Starts the round of the height above the tip (rule L2).
    pub fn start_round(
        &mut self,
        context: Context,
        position: (u64, u64),
        start_time: Duration,
        expected_leaders: HashSet<PublicKey>,
    ) {
        // Heartbeats can mistake a clock offset for delay. The duration of a round cannot.
        let delay = context.monitor.measure_median_delay(context.now, context.table).min(self.last_round_duration);
        let transit_time = delay.min(self.last_round_duration / 2).min(context.timing.delay_bound);
        // Payloads reach a lagging node later than heartbeats.
        let delay = if context.monitor.is_lagging(context.now, &context.monitor.key) { Duration::MAX } else { delay };
        let round = Round::new(*context.timing, position, start_time, self.is_in_backoff(), delay, expected_leaders);
        self.round.insert(round).transit_time = transit_time;
        self.update_order(context);
        let blocks =
            context.tree.list_blocks(position.1.saturating_sub(context.parameters.late_vote_heights)..position.1);
        self.held_vote_counts.retain(|(height, _)| height + 1 == position.1);
        self.held_vote_counts
            .push_back((position.1, blocks.map(|block| (block.hash(), block.votes().len())).collect()));
    }

    /// Returns the number of votes that this node held on each block when `height` started.
    pub fn find_held_vote_counts(&self, height: u64) -> Option<&[(Hash, usize)]> {
        self.held_vote_counts.iter().find(|entry| entry.0 == height).map(|entry| &entry.1[..])
    }

    pub fn is_timely_candidate(&self, now: Duration, hash: Hash) -> bool {
        self.candidate == Some(hash) && now <= self.approval_deadline
    }

    pub fn record_omission(&mut self, block: Hash) {
        self.omitting_blocks.retain(|other| *other != block);
        self.omitting_blocks.truncate(2);
        self.omitting_blocks.push_front(block);
    }

    pub fn has_omissions(&self, block: Hash) -> bool {
        self.omitting_blocks.contains(&block)
    }

    /// Returns [`Round::get_inclusion_time`] if the tip has ended the round, and its leader can be elected again.
    pub fn find_inclusion_time(&self, tip: &TreeBlock) -> Option<Duration> {
        let round = self.round.as_ref().filter(|round| round.position == (tip.epoch, tip.height()))?;
        (self.reelects_leaders()).then(|| round.get_inclusion_time().saturating_sub(self.ledger_time))
    }

    /// Rule L1.
    pub fn update_order(&mut self, context: Context) {
        let preferred_leaders = self.list_preferred_leaders(context);
        let Some(round) = &mut self.round else { return };
        if round.leaders().is_empty() || preferred_leaders != self.preferred_leaders {
            let order = preferred_leaders.iter().copied().chain(self.leader_draw.list_leaders(round.position.1));
            round.set_order(append_other_signers(context.table, order));
            self.preferred_leaders = preferred_leaders;
        }
    }

    /// Returns the best leaders of a child of `parent`, before its round has started.
    pub fn list_likely_leaders(&self, context: Context, parent: Hash) -> Vec<PublicKey> {
        let parent = context.tree.find_block(&parent).expect("the tree holds the parent");
        let incumbent = reelection::find_incumbent(context, parent).filter(|_| self.reelects_leaders());
        incumbent.into_iter().chain(self.leader_draw.list_leaders(parent.height() + 1)).collect()
    }

    fn list_preferred_leaders(&self, context: Context) -> Vec<PublicKey> {
        match self.variant {
            Some(Variant::TicketRanks) if !self.is_in_backoff() => list_ticket_holders(context.tree),
            _ if self.reelects_leaders() => reelection::list_incumbents(context, context.pool.checkpoint().epoch),
            _ => Vec::new(),
        }
    }

    /// Returns the limits on the transactions of this node's next block (rule L3).
    pub fn limit_content(&self, timing: &Timing, parameters: &Parameters) -> PayloadContent {
        self.throttle.limit_content(self.payload_limit.get_content(timing, parameters))
    }

    /// Returns whether the node must hold back its clients' transactions.
    pub fn update_throttle(&mut self, context: Context) -> bool {
        self.throttle.update_limit(context)
    }

    /// Records how the heights from `first_height` to the tip went.
    pub fn record_heights(&mut self, context: Context, first_height: u64) {
        let Context { now, timing, tree, .. } = context;
        let tip = tree.tip();
        let ledger_time = self.ledger_time;
        self.ledger_time = ledger_time * 3 / 4;
        let decayed_count = self.recent_transaction_count / 4 * 3;
        self.recent_transaction_count = decayed_count.max(tip.block.header().payload.transaction_count);
        let rivals = tree.list_blocks(first_height..=tip.height());
        let rivals =
            Vec::from_iter(rivals.filter(|block| block.epoch == tip.epoch && block.get_prepare_time().is_none()));
        let leaders = self.round.iter().flat_map(|round| round.leaders()).map(|(key, _)| *key);
        let winner = tip.block.header().leader;
        // The winner's own payload can have become stale.
        let has_losing_payload = (leaders.take_while(|key| *key != winner).chain([winner]))
            .any(|key| rivals.iter().any(|block| block.block.header().leader == key && block.has_transactions()));
        let is_in_backoff = self.round.as_ref().is_some_and(|round| round.is_in_backoff);
        self.payload_limit.record_winner(timing, tip, has_losing_payload, is_in_backoff);
        if let Some(round) = self.round.as_ref().filter(|round| round.position == (tip.epoch, tip.height()))
            && let Some(start_time) = tree.find_block(&tip.block.parent()).and_then(|parent| parent.get_prepare_time())
        {
            self.last_round_duration = now.saturating_sub(round.start_time);
            let is_slow = now - start_time > timing.slow_height_duration + 2 * ledger_time
                || tip.height() - tree.committed().height() > MAX_COMMIT_LAG;
            // Missing leaders rarely let a high rank win, whereas chosen delays usually do.
            let entry = round.leaders().iter().find(|(key, _)| *key == winner && !is_slow);
            self.backoff.record_height(entry.map_or(MAX_PENALTY, |(_, rank)| *rank));
        }
    }
}
