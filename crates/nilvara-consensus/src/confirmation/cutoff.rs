//! Which received votes are provably older than a block.
//!
//! Those are the votes that the block or an ancestor includes, and the votes received before the *anchor*: the latest
//! of this node's own votes that the block or an ancestor includes. An anchor also proves that the node has been
//! connected since before the block existed, so that it has missed no newer vote.

use std::{collections::VecDeque, time::Duration};

use nilvara_types::{Hash, Vote};

use crate::{BlockTree, TreeBlock};

/// An older own vote is no anchor, which can only delay confirmation.
const MAX_OWN_VOTES: usize = 4_096;

#[derive(Clone, Copy, Debug)]
pub struct Cutoff {
    /// `None` on a node that has been connected since the genesis block, until a block includes one of its votes.
    pub anchor_time: Option<Duration>,
    /// The part of [`BlockTree::get_received_work`] that is older than the block.
    pub older_work: u128,
}

#[derive(Debug, Default)]
pub struct Anchors {
    /// When this node mined each of its recent votes since the last reconnection, and the work received by then.
    own_votes: VecDeque<(Duration, u128)>,
    has_reconnected: bool,
}

impl Anchors {
    pub fn record_own_vote(&mut self, now: Duration, received_work: u128) {
        if self.own_votes.len() == MAX_OWN_VOTES {
            self.own_votes.pop_front();
        }
        self.own_votes.push_back((now, received_work));
    }

    pub fn record_reconnection(&mut self) {
        self.own_votes.clear();
        self.has_reconnected = true;
    }

    /// Returns the cutoff of `block`, or `None` if the node may have missed votes that are newer than the block.
    pub fn compute_cutoff(&self, tree: &BlockTree, block: &TreeBlock, parent_cutoff: Option<Cutoff>) -> Option<Cutoff> {
        if block.height() == 0 && !self.has_reconnected {
            return Some(Cutoff { anchor_time: None, older_work: 0 });
        }
        // An own late vote may have received less work than the parent's cutoff already covers.
        let mut cutoff =
            [parent_cutoff, self.find_anchor(block)].into_iter().flatten().max_by_key(|cutoff| cutoff.older_work)?;
        cutoff.older_work += sum_included_work(tree, block, cutoff.anchor_time, |_| true);
        Some(cutoff)
    }

    fn find_anchor(&self, block: &TreeBlock) -> Option<Cutoff> {
        let mined_at = block.own_vote_mined_at()?;
        let index = self.own_votes.partition_point(|(time, _)| *time <= mined_at).checked_sub(1)?;
        let (time, older_work) = self.own_votes[index];
        Some(Cutoff { anchor_time: Some(time), older_work })
    }
}

/// Returns the work of the votes in `block` that the tree received after `time`, on the parents that `is_counted` accepts.
pub fn sum_included_work(
    tree: &BlockTree,
    block: &TreeBlock,
    time: Option<Duration>,
    is_counted: impl Fn(&Hash) -> bool,
) -> u128 {
    let body = block.block().body();
    let mut late_votes = Vec::from_iter(&body.late_votes);
    late_votes.sort_by_key(|vote| vote.parent().get_prefix());
    let lists = [Vec::from_iter(&body.votes), late_votes];
    let groups = lists.iter().flat_map(|votes| votes.chunk_by(|a, b| a.parent() == b.parent()));
    groups.filter(|votes| is_counted(&votes[0].parent())).map(|votes| sum_work_received_after(tree, votes, time)).sum()
}

/// Returns the work of those of `votes` that the tree received after `time`. They share a parent and ascend by hash.
fn sum_work_received_after(tree: &BlockTree, votes: &[&Vote], time: Option<Duration>) -> u128 {
    let Some(parent) = tree.get_block(&votes[0].parent()) else { return 0 };
    let prefixes = Vec::from_iter(votes.iter().map(|vote| vote.hash().get_prefix()));
    let is_listed = |vote: &&Vote| {
        prefixes.binary_search(&vote.hash().get_prefix()).is_ok_and(|index| votes[index].hash() == vote.hash())
    };
    let earlier_count = time.map_or(0, |time| parent.list_votes_arrived_by(time).len());
    parent.votes()[earlier_count..].iter().filter(is_listed).count() as u128 * u128::from(parent.vote_work())
}
