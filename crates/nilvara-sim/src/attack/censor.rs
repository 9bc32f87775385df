//! Tries to lead every block, and to keep honest transfers, votes and certificates out of the chain.

use std::time::Duration;

use nilvara_consensus::PayloadContent;
use nilvara_types::Hash;

use super::{
    Strategy,
    participant::{Audience, BlockPlan, DraftId, Participant},
};

/// A tactic lasts this long, and then for as long as the attacker leads every block.
const TACTIC_DURATION: Duration = Duration::from_secs(60);
/// The number of consecutive own blocks that counts as leading every block.
const STREAK_LENGTH: usize = 4;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Tactic {
    /// Proposes early and omits only certificates. After `stall_heights` such blocks the chain is stalled, and its
    /// blocks are empty by rule.
    #[default]
    OmitCertificates,
    /// Proposes early, without honest transfers, and with the fewest honest votes.
    OmitEverything,
    /// Publishes its votes and never proposes, so that honest nodes wait for the leader timeout.
    SkipTurns,
}

#[derive(Default)]
pub struct Censor {
    tactic: Tactic,
    tactic_started_at: Option<Duration>,
    draft: Option<DraftId>,
    /// The latest own block, which the attacker votes on while honest nodes hold it out.
    own_tip: Option<Hash>,
}

/// Returns whether `block` extends the root, and no ancestor trails a sibling by over half a quorum.
fn is_competitive(participant: &Participant, block: &Hash) -> bool {
    let tree = participant.tree();
    let Some(block) = tree.get_block(block).filter(|_| tree.is_ancestor(&tree.root().hash(), block)) else {
        return false;
    };
    tree.list_ancestors(block).take_while(|block| !tree.is_on_best_chain(block)).all(|block| {
        let tolerance = participant.quorum_size() as u128 / 2 * u128::from(block.vote_work());
        tree.list_siblings(block).all(|sibling| tree.get_support(block) + tolerance >= tree.get_support(sibling))
    })
}

impl Censor {
    fn update_tactic(&mut self, participant: &Participant) {
        let (tree, now) = (participant.tree(), participant.now.monotonic);
        let mut recent_blocks = tree.list_ancestors(tree.root()).take(STREAK_LENGTH);
        if now >= *self.tactic_started_at.get_or_insert(now) + TACTIC_DURATION
            && recent_blocks.any(|block| !participant.owns_key(&block.block().header().leader))
        {
            self.tactic_started_at = Some(now);
            self.tactic = match self.tactic {
                Tactic::OmitCertificates => Tactic::OmitEverything,
                Tactic::OmitEverything => Tactic::SkipTurns,
                Tactic::SkipTurns => Tactic::OmitCertificates,
            };
        }
    }
}

impl Strategy for Censor {
    fn run_step(&mut self, participant: &mut Participant) {
        self.update_tactic(participant);
        self.draft.take_if(|id| participant.is_obsolete(*id));
        if let Some(block) = self.draft.and_then(|id| participant.release_block(id, Audience::All)) {
            let is_stalled = participant.consensus.chain().is_child_stalled(&block.parent());
            participant.add_count("stalled_blocks", is_stalled.into());
            participant.release_all_votes();
            // A tie-break certificate would move the root to the block in spite of its hold-out.
            if participant.has_tie_break_turn(block.height()) {
                participant.publish_tie_break(block.height(), block.hash(), Audience::All);
            }
            (self.draft, self.own_tip) = (None, Some(block.hash()));
        }
        let tree = participant.tree();
        self.own_tip.take_if(|tip| tree.is_ancestor(tip, &tree.tip().hash()) || !is_competitive(participant, tip));
        let parent = self.own_tip.and_then(|tip| tree.get_block(&tip)).unwrap_or(tree.tip());
        let (parent, can_extend) = (parent.hash(), participant.can_extend(parent));
        participant.mine_on(parent);

        let plan = match self.tactic {
            Tactic::OmitCertificates => BlockPlan::new(PayloadContent::Mempool),
            Tactic::OmitEverything => BlockPlan { omits_votes: true, ..BlockPlan::without_transactions() },
            Tactic::SkipTurns => {
                participant.release_all_votes();
                return;
            }
        };
        // Votes on a contested own block are needed as support. Others stay hidden, so the attacker has a quorum first.
        if self.own_tip.is_some() {
            participant.release_all_votes();
        }
        if can_extend && self.draft.is_none() {
            self.draft = participant.request_block(parent, BlockPlan { omits_certificates: true, ..plan });
        }
    }
}
