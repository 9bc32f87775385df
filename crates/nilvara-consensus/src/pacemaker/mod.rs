//! Who proposes a height, and when (section L). All of this is policy: no safety rule reads a rank.

mod backoff;
mod order;
mod payload_limit;
mod round;
mod throttle;

use std::{sync::Arc, time::Duration};

use nilvara_types::{Hash, Parameters, PayloadCommitment, SignerTable};
pub(crate) use order::{append_undrawn_signers, list_ticket_order};
pub use round::{MAX_PAYLOAD_RANK, Round};

use self::{backoff::Backoff, payload_limit::PayloadLimit, throttle::Throttle};
use crate::{
    BlockTree, PayloadContent,
    chain::{BlockDraft, LeaderDraw},
    delay_monitor::DelayMonitor,
    timing::Timing,
};

/// What the pacemaker reads from the other components.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub now: Duration,
    pub timing: &'a Timing,
    pub parameters: &'a Parameters,
    pub table: &'a SignerTable,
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
    pub leader_draw: Arc<LeaderDraw>,
    pub round: Option<Round>,
    /// The best validated block of the round that is due.
    pub candidate: Option<Hash>,
    pub proposal: Option<Proposal>,
    /// The last tip for which the node has decided on [`crate::Effect::ExpectProposal`].
    pub predicted_parent: Hash,
    pub backoff: Backoff,
    payload_limit: PayloadLimit,
    throttle: Throttle,
}

impl Pacemaker {
    pub fn new(leader_draw: Arc<LeaderDraw>) -> Self {
        Self {
            leader_draw,
            round: None,
            candidate: None,
            proposal: None,
            predicted_parent: Hash::ZERO,
            backoff: Backoff::default(),
            payload_limit: PayloadLimit::default(),
            throttle: Throttle::default(),
        }
    }

    pub fn cancel_round(&mut self) {
        (self.round, self.proposal, self.candidate) = (None, None, None);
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
        let rivals = tree.list_blocks(first_height..=tip.height());
        let rivals =
            Vec::from_iter(rivals.filter(|block| block.epoch == tip.epoch && block.get_prepare_time().is_none()));
        let leaders = self.round.iter().flat_map(|round| round.leaders()).map(|(key, _)| *key);
        let has_losing_payload = leaders
            .take_while(|key| *key != tip.block.header().leader)
            .any(|key| rivals.iter().any(|block| block.block.header().leader == key && block.has_transactions()));
        let is_in_backoff = self.round.as_ref().is_some_and(|round| round.is_in_backoff);
        self.payload_limit.record_winner(timing, tip, has_losing_payload, is_in_backoff);
        if let Some(round) = self.round.as_ref().filter(|round| round.position == (tip.epoch, tip.height()))
            && let Some(start_time) = tree.find_block(&tip.block.parent()).and_then(|parent| parent.get_prepare_time())
        {
            let winner = round.leaders().iter().find(|(key, _)| *key == tip.block.header().leader);
            let rank = winner.map_or(usize::MAX, |(_, rank)| *rank);
            // A minority cannot raise the median delay. Clock offsets can, but not the two delays that a round takes.
            let median_delay = context.monitor.measure_median_delay(now, context.table).unwrap_or_default();
            let link_delay = median_delay.min(now.saturating_sub(round.start_time) / 2);
            self.backoff.record_height(timing, now - start_time, rank, link_delay);
        }
    }
}
