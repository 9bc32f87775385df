//! Rule L7: a leader whose block the signers approve leads again two heights later. See `journal/re-election.md`.
//!
//! A drawn leader is the attacker's at every fourth height, and so several times in a row within each minute. With
//! re-election the attacker keeps its position only while it behaves, and otherwise leads only when a term starts.
//!
//! Approvals outweigh complaints only if they have over a third of the weight, so an honest signer has approved. A
//! complaint only restores the draw, so a signer complains whenever it is in doubt.

use nilvara_types::{Certificate, PublicKey, Signature, SignerTable};

use super::Context;
use crate::{TreeBlock, chain::count_closing_heights};

/// The odd and the even heights are each drawn anew once in this many. An attacker that is approved without reason still
/// cannot lead until honest votes expire, unless it wins four draws in a row.
const TERM_HEIGHTS: u64 = 16;

/// Returns whether a prepare with `signature` approves its block. The bit is part of the signature's random nonce, so it
/// takes no space, all signers sign one statement, and no relay can change it.
pub fn is_approval(signature: &Signature) -> bool {
    signature.0[0] & 1 == 1
}

fn is_approved(table: &SignerTable, certificate: &Certificate) -> bool {
    let weigh_opinion = |(index, signature): &(u16, Signature)| {
        i128::from(table.signers[usize::from(*index)].weight) * if is_approval(signature) { 1 } else { -1 }
    };
    certificate.signatures.iter().map(weigh_opinion).sum::<i128>() > 0
}

/// Returns whether the leaders of `height` are drawn regardless of approvals. The two parities take turns.
pub fn is_term_start(height: u64) -> bool {
    [1, TERM_HEIGHTS / 2 + 2].contains(&(height % TERM_HEIGHTS))
}

/// Returns the key that outranks the draw on `parent`. Every node that holds `parent` finds the same one.
pub(super) fn find_incumbent(context: Context, parent: &TreeBlock) -> Option<PublicKey> {
    let checkpoint = context.pool.checkpoint();
    // The median time of an epoch's last heights enters the signer bound, so no run of one leader may select it.
    let is_epoch_end = parent.height() + count_closing_heights(context.parameters) >= checkpoint.get_end_height();
    // A node that has started from a snapshot lacks the block below it.
    if is_term_start(parent.height() + 1) || is_epoch_end || context.parameters.is_snapshot_height(parent.height()) {
        return None;
    }
    let certificate = parent.block.body().certificates.first()?;
    let is_elected =
        certificate.statement.boundary == checkpoint.boundary && is_approved(&checkpoint.table, certificate);
    Some(context.tree.find_block(&parent.block.parent()).filter(|_| is_elected)?.block.header().leader)
}

/// Returns the leaders that outrank the draw at the height above the tip. A block counts by its own parent, so nodes whose
/// tips are siblings still agree on the best block.
pub(super) fn list_incumbents(context: Context, epoch: u64) -> Vec<PublicKey> {
    let (tree, tip) = (context.tree, context.tree.tip());
    let height = tip.height() + 1;
    let blocks = Vec::from_iter(tree.list_blocks(height..=height).filter(|block| block.epoch == epoch));
    let tip_incumbent = find_incumbent(context, tip);
    let find_elected_leader = |block: &&TreeBlock| {
        let parent = tree.find_block(&block.block.parent())?;
        let incumbent = if parent.hash() == tip.hash() { tip_incumbent } else { find_incumbent(context, parent) };
        incumbent.filter(|key| *key == block.block.header().leader)
    };
    let awaited = tip_incumbent.filter(|key| blocks.iter().all(|block| block.block.header().leader != *key));
    let mut keys = Vec::from_iter(blocks.iter().filter_map(find_elected_leader).chain(awaited));
    keys.sort_unstable();
    keys.dedup();
    keys
}
