use nilvara_types::{Domain, Hash, merkle::*};

fn create_leaves(leaf_count: usize) -> Vec<Hash> {
    (0..leaf_count).map(|index| Hash::compute(Domain::TransactionWitness, &index)).collect()
}

#[test]
fn unpaired_node_moves_up_unchanged() {
    let leaves = create_leaves(3);
    let hash_pair = |left: Hash, right: Hash| Hash::compute_raw(Domain::MerkleNode, &[left.0, right.0].concat());
    assert_eq!((compute_root([]), compute_root([leaves[0]])), (Hash::ZERO, leaves[0]));
    assert_eq!(compute_root(leaves.clone()), hash_pair(hash_pair(leaves[0], leaves[1]), leaves[2]));
}

#[test]
fn path_proves_only_its_own_leaf_and_index() {
    for leaf_count in 1..=33 {
        let leaves = create_leaves(leaf_count);
        let root = compute_root(leaves.clone());
        for (index, &leaf) in leaves.iter().enumerate() {
            let path = build_path(leaves.clone(), index);
            for other_index in 0..=leaf_count {
                assert_eq!(verify_path(&root, leaf, other_index, leaf_count, &path), other_index == index);
            }
            assert!(!verify_path(&root, Hash::ZERO, index, leaf_count, &path));
            assert!(!verify_path(&root, leaf, index, leaf_count, &[&path[..], &[root]].concat()));
            for level in 0..path.len() {
                let mut altered = path.clone();
                altered[level].0[0] ^= 1;
                assert!(!verify_path(&root, leaf, index, leaf_count, &altered));
                assert!(!verify_path(&root, leaf, index, leaf_count, &path[..level]));
            }
        }
    }
}

#[test]
fn roots_of_aligned_chunks_combine_into_the_root() {
    for leaves in (0..70).map(create_leaves) {
        for chunk_size in [1, 2, 8, 32] {
            let chunk_roots = leaves.chunks(chunk_size).map(|chunk| compute_root(chunk.to_vec()));
            assert_eq!(compute_root(chunk_roots), compute_root(leaves.clone()));
        }
    }
}

/// A path is verified one pair at a time, so it does not depend on how the root's hashes are grouped.
#[test]
fn the_root_of_a_large_tree_matches_its_paths() {
    for leaf_count in [1_023, 1_024, 1_025, 2_048, 3_073, 5_500] {
        let leaves = create_leaves(leaf_count);
        let root = compute_root(leaves.clone());
        for index in [0, 1_022, leaf_count - 1] {
            assert!(verify_path(&root, leaves[index], index, leaf_count, &build_path(leaves.clone(), index)));
        }
    }
}
