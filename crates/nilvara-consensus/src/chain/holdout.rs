//! When a block with a valid payload enters the fork choice.

use std::{collections::VecDeque, time::Duration};

use nilvara_types::{ConsensusMessage, Hash, Statement, Vote};

use super::{Chain, admission::is_refusable, validation::has_late_vote_capacity};
use crate::{Effect, Omission, PayloadVerdict, TreeBlock};

/// A block may omit `k` divided by this many overdue votes, so that a few lost messages cause no hold-out.
const OMISSION_TOLERANCE_DIVISOR: usize = 16;

/// Appends `entry`, and keeps only the newest of the entries that are at least `max_age` older.
fn push_recent_entry<T>(entries: &mut VecDeque<(Duration, T)>, entry: (Duration, T), max_age: Duration) {
    while entries.get(1).is_some_and(|(time, _)| *time + max_age <= entry.0) {
        entries.pop_front();
    }
    entries.push_back(entry);
}

impl Chain {
    /// Validates the block, and those of its descendants whose verdicts arrived first.
    pub(crate) fn handle_payload_verdict(&mut self, now: Duration, hash: Hash, verdict: PayloadVerdict) {
        let omission = match verdict {
            PayloadVerdict::Valid { omission } => Some(omission),
            PayloadVerdict::Invalid => None,
        };
        self.tree.set_payload_result(&hash, omission);
        self.validate_subtree(now, hash);
    }

    pub(super) fn validate_subtree(&mut self, now: Duration, hash: Hash) {
        let mut stack = vec![hash];
        while let Some(hash) = stack.pop() {
            if let Some(block) = self.tree.get_block(&hash).filter(|block| self.tree.is_ready_for_validation(block)) {
                let children = Vec::from_iter(self.tree.list_children(block).map(TreeBlock::hash));
                if !self.defer_block(hash) {
                    stack.extend(children);
                    self.start_holdout(now, hash);
                }
            }
        }
    }

    fn start_holdout(&mut self, now: Duration, hash: Hash) {
        let block = self.tree.get_block(&hash).expect("the tree holds a block that is ready for validation");
        let parent = self.tree.get_parent(block).expect("such a block has a validated parent");
        let has_capacity = has_late_vote_capacity(self.parameters(), block.block().body());
        let tolerance = self.quorum_size() / OMISSION_TOLERANCE_DIVISOR;
        let vote_omission = Omission::classify_block(self.parameters(), now, |arrived_by| {
            has_capacity && self.list_omitted_votes(block, arrived_by).nth(tolerance).is_some()
        });
        let needs_payload = self.expects_transactions(&parent.hash());
        let omission = if needs_payload { vote_omission.max(block.omission()) } else { vote_omission };
        let omission = omission.max(Omission::classify_block(self.parameters(), now, |arrived_by| {
            self.omits_certificate(block, arrived_by)
        }));
        let omission = omission.max(self.classify_root_omission(now, block));

        // A block that may have been refused is validated late. Its hold-out starts at its first vote, but not before a
        // whole child has shown the quorum to the honest leaders.
        let first_vote_at = block.vote_times().first().copied().filter(|_| is_refusable(&self.tree, block));
        let first_child_at = self.tree.list_children(parent).map(TreeBlock::received_at).min();
        let start = first_vote_at.zip(first_child_at).map_or(now, |(vote_at, child_at)| vote_at.max(child_at));
        let end = if omission == Omission::Overdue {
            start + omission.get_longest_holdout(self.parameters())
        } else {
            // The hold-out of a leader of a later rank ends early if the timeouts of all earlier ranks expire.
            let turn_at = self.compute_leader_turn_time(parent, block);
            turn_at.unwrap_or(now).min(start + Duration::from_millis(self.parameters().holdout_ms))
        };
        if vote_omission != Omission::None {
            // The omitted votes may have been lost in a partition. Each miner resends its own.
            let omitted = self.list_omitted_votes(block, now.saturating_sub(self.delay_bound()));
            let own_votes: Vec<Vote> = omitted.filter(|vote| vote.miner() == self.own_key).copied().collect();
            let messages = own_votes.into_iter().map(ConsensusMessage::Vote);
            self.effects.extend(messages.map(|message| Effect::Broadcast { message, source: None }));
        }
        // An overdue block also needs the support of its siblings, even if its time has passed.
        let is_held_out = end > now || omission == Omission::Overdue;
        if is_held_out {
            self.holdouts.insert((end, hash));
        }
        self.tree.mark_validated(&hash, now, omission, is_held_out);
    }

    /// Ends the expired hold-outs. That of an overdue block lasts until it has the support of its other siblings
    /// combined, because an attacker that sets delays can split the honest votes among many. See
    /// `journal/censorship.md`.
    pub(super) fn end_holdouts(&mut self, now: Duration) {
        let is_overdue = |block: &&TreeBlock| block.omission() == Omission::Overdue;
        let is_outvoted = |block: &TreeBlock| {
            let rivals = self.tree.list_siblings(block).filter(|sibling| !is_overdue(sibling));
            block.extends_final_block()
                && self.tree.get_support(block) < rivals.map(|rival| self.tree.get_support(rival)).sum()
        };
        let expired = ..=(now, Hash([u8::MAX; 32]));
        let can_end = |(_, hash): &(_, Hash)| !self.tree.get_block(hash).filter(is_overdue).is_some_and(is_outvoted);
        for (_, hash) in Vec::from_iter(self.holdouts.extract_if(expired, can_end)) {
            self.tree.end_holdout(&hash);
        }
    }

    /// Records that a commit certificate over `statement` has made a block final.
    pub(crate) fn record_commit(&mut self, now: Duration, statement: Statement) {
        let max_age = 4 * self.delay_bound();
        push_recent_entry(&mut self.recent_commits, (now, statement), max_age);
    }

    /// Returns whether the block could have carried the latest commit certificate that the node had by `arrived_by`,
    /// and carries neither that nor a higher one. Such blocks stall the chain. See `journal/censorship.md`.
    fn omits_certificate(&self, block: &TreeBlock, arrived_by: Duration) -> bool {
        self.recent_commits.iter().rfind(|(time, _)| *time <= arrived_by).is_some_and(|(_, statement)| {
            [block.parent(), block.hash()].iter().all(|hash| self.states[hash].check_statement(statement).is_ok())
        })
    }

    /// Returns the height of the certified root, which differs from the tree's root while that is provisional.
    pub(crate) fn get_root_height(&self) -> u64 {
        self.root_height.max(self.tree.final_block().height())
    }

    pub(super) fn record_root_height(&mut self, now: Duration, root: &Hash) {
        self.root_height = self.tree.get_block(root).expect("the tree holds the root").height();
        let (height, max_age) = (self.root_height, 4 * self.delay_bound());
        let recorded_height = self.recent_root_heights.back().map_or(0, |(_, height)| *height);
        if height > recorded_height.max(self.tree.final_block().height()) {
            push_recent_entry(&mut self.recent_root_heights, (now, height), max_age);
        }
    }

    /// Classifies the block by the age of a root that is over `stall_heights` above every certificate in its chain. A
    /// branch that was mined during a pause includes no later certificate. See `journal/pause-mining.md`.
    fn classify_root_omission(&self, now: Duration, block: &TreeBlock) -> Omission {
        let stall_heights = self.parameters().stall_heights;
        let max_height = self.states[&block.hash()].get_certified_height() + stall_heights;
        let omission = Omission::classify_block(self.parameters(), now, |arrived_by| {
            self.recent_root_heights.iter().any(|(time, height)| *time <= arrived_by && *height > max_height)
        });
        // An honest leader cannot include the certificate of a root that is far below its tip.
        let is_includable = self.tree.tip().height() <= self.get_root_height() + stall_heights;
        if is_includable { omission } else { omission.min(Omission::Suspected) }
    }

    /// Returns the turn of `child`'s leader among the first `3k/4` arrivals on `parent`. Nodes disagree on the latest
    /// ones, which would split them for the whole hold-out. If `2k` votes arrived before `child`, the network is slow
    /// enough for many proposals, and ranking all of those reunites it. See `journal/holdout.md`.
    pub(super) fn compute_leader_turn_time(&self, parent: &TreeBlock, child: &TreeBlock) -> Option<Duration> {
        let vote_count = parent.vote_times().partition_point(|time| *time <= child.received_at());
        let ranked_count = if vote_count < 2 * self.quorum_size() { self.quorum_size() * 3 / 4 } else { vote_count };
        self.compute_turn_time(parent, &child.block().body().votes[0], ranked_count)
    }

    /// Returns the votes that the block could have included, and that had arrived by `arrived_by` on blocks that had
    /// been validated by then, or on their absent children.
    fn list_omitted_votes(&self, block: &TreeBlock, arrived_by: Duration) -> impl Iterator<Item = &Vote> {
        let hash = block.hash();
        self.list_vote_parents(&block.parent())
            .into_iter()
            .filter(move |parent| {
                let is_absent = self.tree.get_absent_block(&parent.hash()).is_some();
                let block = if is_absent { self.tree.get_parent(parent) } else { Some(*parent) };
                block.and_then(TreeBlock::validated_at).is_some_and(|time| time <= arrived_by)
            })
            .flat_map(move |parent| self.list_votes_outside_chain(&hash, parent, arrived_by))
    }
}
