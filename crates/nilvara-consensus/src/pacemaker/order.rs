//! Extends the [drawn order](crate::chain::LeaderDraw) of one height's leaders (rule L1).

use foldhash::HashSet;
use nilvara_types::{PublicKey, SignerTable};

use crate::BlockTree;

/// A vote is a ticket for one of `TICKET_HEIGHTS` heights, the first of which is `TICKET_DELAY` above its block.
const TICKET_DELAY: u64 = 3;
const TICKET_HEIGHTS: u64 = 16;

/// Returns the keys of `order` followed by all other signers, each once. So no draw can leave a height without an honest
/// leader.
pub(super) fn append_other_signers(table: &SignerTable, order: impl Iterator<Item = PublicKey>) -> Vec<PublicKey> {
    let mut seen_keys = HashSet::default();
    order.chain(table.signers.iter().map(|signer| signer.key)).filter(|key| seen_keys.insert(*key)).collect()
}

/// Returns the miners with a ticket for the height above the tip, by their smallest ticket.
pub(super) fn list_ticket_holders(tree: &BlockTree) -> Vec<PublicKey> {
    let ancestors = tree.list_ancestors(tree.tip().hash()).skip(TICKET_DELAY as usize - 1);
    let votes = ancestors.zip(0..TICKET_HEIGHTS).flat_map(|(block, offset)| {
        block.votes().iter().filter(move |vote| vote.get_fingerprint() % TICKET_HEIGHTS == offset)
    });
    let mut tickets: Vec<_> = votes.map(|vote| (vote.get_fingerprint(), vote.miner())).collect();
    tickets.sort_unstable();
    tickets.into_iter().map(|(_, miner)| miner).collect()
}
