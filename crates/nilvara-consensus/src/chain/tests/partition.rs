//! What the chain does when a partition ends.

use super::*;
use crate::chain::peers::BRANCH_BATCH_SIZE;

#[test]
fn new_peer_gets_the_chain_above_the_final_block_unless_it_exceeds_one_batch() {
    for (length, expected_count) in [(BRANCH_BATCH_SIZE, BRANCH_BATCH_SIZE), (BRANCH_BATCH_SIZE + 1, 2)] {
        let mut fixture = Fixture::without_height_limit();
        let blocks = fixture.extend_tip(length);
        fixture.chain.handle_peer_connected(PEER);
        let sent_hashes = fixture.poll_effects().into_iter().filter_map(|effect| match effect {
            Effect::Send { message: ConsensusMessage::Block(block), .. } => Some(block.hash()),
            _ => None,
        });
        let expected_hashes = blocks[length - expected_count..].iter().map(|block| block.hash());
        assert_eq!(Vec::from_iter(sent_hashes), Vec::from_iter(expected_hashes));
    }
}

#[test]
fn full_block_includes_the_recent_votes_and_then_the_oldest() {
    let mut fixture = Fixture::new();
    let [oldest_votes, newer_votes] = [4, 8].map(|quorum_count| {
        let parent = fixture.extend_tip(1).remove(0);
        fixture.mine_votes(&parent, OWN, quorum_count * QUORUM_SIZE)
    });
    let tip = fixture.extend_tip(2).remove(1);
    let recent_votes = fixture.mine_votes(&tip, OWN, 2 * QUORUM_SIZE);
    let block = fixture.build_block(&tip, &[&oldest_votes[..], &newer_votes, &recent_votes].concat(), Vec::new());
    let is_included = |vote: &&Vote| block.body().votes.contains(vote) || block.body().late_votes.contains(vote);
    let counts = [oldest_votes, newer_votes, recent_votes].map(|votes| votes.iter().filter(is_included).count());
    assert_eq!(counts, [4 * QUORUM_SIZE, 2 * QUORUM_SIZE, 2 * QUORUM_SIZE]);
}
