//! Compares the incremental support and fork choice with their definitions, on random trees.

use nilvara_types::{BlockBody, BlockHeader, PublicKey, Signature};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::*;

const NOW: Duration = Duration::ZERO;

fn create_block(parent: Hash, height: u64, nonce: u64) -> Arc<Block> {
    let body = BlockBody { votes: vec![Vote::new(parent, PublicKey::default(), 0, nonce)], ..BlockBody::default() };
    let header =
        BlockHeader { parent, height, vote_work: 1 + nonce % 3, body_hash: body.compute_hash(), ..Default::default() };
    Arc::new(Block::new(header, body, Signature([0; 64])).unwrap())
}

fn compute_expected_support(tree: &BlockTree, block: &TreeBlock) -> u128 {
    let children = tree.list_children(block).chain(tree.list_absent_children(block));
    let child_support: u128 = children.map(|child| compute_expected_support(tree, child)).sum();
    block.votes.len() as u128 * u128::from(block.vote_work()) + child_support
}

fn find_expected_tip(tree: &BlockTree, block: &TreeBlock) -> Hash {
    (tree.list_children(block))
        .filter(|child| child.validated_at.is_some() && !child.is_held_out)
        .min_by_key(|child| (Reverse(compute_expected_support(tree, child)), child.block.body().votes[0].hash()))
        .map_or(block.hash(), |child| find_expected_tip(tree, child))
}

#[test]
fn support_and_fork_choice_match_their_definitions() {
    let mut reorganization_count = 0;
    for seed in 0..40 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut tree = BlockTree::new(create_block(Hash::ZERO, 7, 0), NOW);
        for step in 1..400 {
            let blocks: Vec<&TreeBlock> = tree.list_blocks().collect();
            let block = *blocks.choose(&mut random).unwrap();
            let (hash, old_tip, mut root) = (block.hash(), tree.tip().hash(), None);
            let is_candidate = block.validated_at.is_some() && block.extends_final_block;
            match random.random_range(0..100) {
                0..15 => tree.insert_block(create_block(hash, block.height() + 1, step), NOW, None),
                15..50 if block.validated_at.is_none() && tree.get_validated(&block.parent()).is_some() => {
                    tree.mark_validated(&hash, NOW, Omission::None, random.random_bool(0.3));
                }
                15..50 if block.is_held_out => tree.end_holdout(&hash),
                50..54 if is_candidate => root = Some(hash),
                54 if is_candidate && block.height() > tree.final_height => drop(tree.finalize_block(&hash, 1)),
                55 if !tree.is_on_best_chain(block) && block.side_support == 0 && block.children.is_empty() => {
                    tree.evict_leaf(&hash)
                }
                56..62 => {
                    let child = create_block(hash, block.height() + 1, step);
                    tree.insert_absent_block(child.header().clone(), NOW);
                    tree.insert_votes(&child.hash(), &[Vote::new(child.hash(), PublicKey::default(), 1, step)], NOW);
                    if random.random_bool(0.5) {
                        tree.insert_block(child, NOW, None);
                    }
                }
                _ => {
                    let vote = Vote::new(hash, PublicKey::default(), 1, step);
                    assert_eq!(tree.insert_votes(&hash, &[vote, vote], NOW), 1);
                }
            }
            let root = root.unwrap_or(tree.root().hash());
            tree.update_fork_choice(&root);
            assert_eq!(tree.tip().hash(), find_expected_tip(&tree, &tree.blocks[&root]), "seed {seed}, step {step}");
            assert_eq!(tree.list_blocks().count(), tree.blocks.len());
            assert_eq!(tree.list_blocks().flat_map(|block| &block.absent_children).count(), tree.absent_blocks.len());
            for block in tree.list_blocks() {
                assert_eq!(tree.get_support(block), compute_expected_support(&tree, block));
                assert_eq!(block.extends_final_block, tree.is_ancestor(&tree.final_block().hash(), &block.hash()));
            }
            reorganization_count += usize::from(!tree.is_ancestor(&old_tip, &tree.tip().hash()));
        }
    }
    assert!(reorganization_count > 100, "only {reorganization_count} reorganizations were tested");
}
