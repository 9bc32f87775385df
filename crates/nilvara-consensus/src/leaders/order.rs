//! The order of the leaders of one height (rule L1).

use foldhash::HashSet;
use nilvara_types::{Checkpoint, Domain, Hash, PublicKey, VACANT_KEY};

use crate::BlockTree;

/// With two thirds of the weight honest, all draws miss it with a probability under 1e-15.
const DRAW_COUNT: u64 = 32;
/// A vote is a ticket for one of `TICKET_HEIGHTS` heights, the first of which is `TICKET_DELAY` above its block.
const TICKET_DELAY: u64 = 3;
const TICKET_HEIGHTS: u64 = 16;

/// Returns distinct signers drawn by weight. The seed is the boundary's hash, which commits to the table, so nobody
/// can choose keys to fit the draws.
pub fn draw_table_order(checkpoint: &Checkpoint, height: u64) -> Vec<PublicKey> {
    let mut total_weight = 0;
    let sum_weights = |signer: &nilvara_types::Signer| {
        total_weight += u128::from(signer.weight) * u128::from(signer.key != VACANT_KEY);
        total_weight
    };
    let cumulative_weights: Vec<u128> = checkpoint.table.signers.iter().map(sum_weights).collect();
    let mut order = Vec::new();
    for draw_index in 0..DRAW_COUNT {
        let seed = Hash::compute(Domain::LeaderDraw, &(checkpoint.boundary, height, draw_index));
        let target = (u128::from(seed.get_prefix() >> 32) * total_weight) >> 32;
        let key = checkpoint.table.signers[cumulative_weights.partition_point(|weight| *weight <= target)].key;
        if !order.contains(&key) {
            order.push(key);
        }
    }
    order
}

/// Returns `order` followed by all other signers, so that no draw can leave a height without an honest leader.
pub(crate) fn append_undrawn_signers(checkpoint: &Checkpoint, order: Vec<PublicKey>) -> Vec<PublicKey> {
    let keys = checkpoint.table.signers.iter().map(|signer| signer.key);
    order.iter().copied().chain(keys.filter(|key| !order.contains(key))).collect()
}

/// Returns the miners with a ticket for the height above the tip, by their smallest ticket, and then `table_order`.
pub(crate) fn list_ticket_order(tree: &BlockTree, table_order: Vec<PublicKey>) -> Vec<PublicKey> {
    let ancestors = tree.list_ancestors(tree.tip().hash()).skip(TICKET_DELAY as usize - 1);
    let votes = ancestors.zip(0..TICKET_HEIGHTS).flat_map(|(block, offset)| {
        block.votes().iter().filter(move |vote| vote.get_fingerprint() % TICKET_HEIGHTS == offset)
    });
    let mut tickets: Vec<_> = votes.map(|vote| (vote.get_fingerprint(), vote.miner())).collect();
    tickets.sort_unstable();
    let mut seen_keys = HashSet::default();
    tickets.into_iter().map(|(_, miner)| miner).chain(table_order).filter(|key| seen_keys.insert(*key)).collect()
}
