use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::{ChainSnapshot, SetupError};

const VOTE_LIMIT: usize = 32;

fn create_tip(height: usize) -> Tip {
    let parameters = Parameters {
        votes_per_block: 4,
        initial_vote_work: 4,
        late_vote_heights: 4,
        epoch_length: 10,
        snapshot_interval: 5,
        ..Profile::K51.to_parameters()
    };
    assert_eq!(parameters.get_vote_limit(), VOTE_LIMIT);
    Tip::new(parameters).extend_chain(1, height)
}

#[track_caller]
fn assert_refused(parent: &Tip, expected: &str, change: impl FnOnce(&mut BlockHeader, &mut BlockBody)) {
    let block = alter_block(&parent.assemble_child(1, &[]), change);
    let message = parent.apply_block(block).err().expect("the block is valid").to_string();
    assert!(message.contains(expected), "{message:?} lacks {expected:?}");
}

fn sort_votes(mut votes: Vec<Vote>) -> Vec<Vote> {
    votes.sort_by_key(Vote::hash);
    votes
}

#[test]
fn each_header_field_is_checked() {
    let tip = &create_tip(6);
    assert_refused(tip, "version is 2", |header, body| (header.version, body.certificates) = (2, Vec::new()));
    assert_refused(tip, "timestamp_ms", |header, _| header.timestamp_ms += 1);
    assert_refused(tip, "vote_work is 5", |header, _| header.vote_work += 1);
    assert_refused(tip, "signature", |header, _| header.leader = create_key(1));
    assert_refused(tip, "state_root", |header, _| header.payload.state_root = Some(Hash::ZERO));
    assert_refused(&create_tip(0), "height is 2", |header, _| header.height = 2);
    for tip in [tip, &create_tip(9)] {
        assert_refused(tip, "next_table_hash", |header, _| header.next_table_hash = Some(Hash::ZERO));
        assert_refused(tip, "chain_state_hash", |header, _| header.chain_state_hash = Some(Hash::ZERO));
    }
    let cousin = create_tip(5).extend_chain(2, 2).block;
    assert!(matches!(tip.apply_block(cousin), Err(BlockError::Parent { .. })));
}

#[test]
fn each_vote_is_recent_new_and_sufficient() {
    let (tip, oldest) = (&create_tip(6), create_tip(3));
    let mut attempts = (0..).map(|nonce| Vote::new(tip.block.hash(), create_key(1), 0, nonce));
    let weak_vote = attempts.find(|vote| !vote.meets_work(4)).unwrap();
    assert_refused(tip, "3 quorum votes", |_, body| body.votes.truncate(3));
    assert_refused(tip, "ascending", |_, body| body.votes[1] = body.votes[0]);
    assert_refused(tip, "ascending", |_, body| body.late_votes = tip.mine_votes(2, 1).repeat(2));
    assert_refused(tip, "not on the quorum block", |_, body| body.votes = sort_votes(oldest.mine_votes(2, 4)));
    assert_refused(tip, "meet work", |_, body| body.votes = sort_votes([&body.votes[1..], &[weak_vote]].concat()));
    for (expected, votes) in [
        ("meet work", vec![weak_vote]),
        ("already included", tip.mine_votes(1, 1)),
        ("already included", oldest.mine_votes(1, 1)),
        ("neither a recent ancestor", create_tip(2).mine_votes(2, 1)),
        ("33 late votes", tip.mine_votes(2, VOTE_LIMIT + 1)),
        ("33 votes on blocks of height 3", oldest.mine_votes(2, VOTE_LIMIT - 3)),
    ] {
        assert_refused(tip, expected, |_, body| body.late_votes = sort_votes(votes));
    }
}

#[test]
fn pipelined_votes_are_on_the_grandparent_and_never_on_the_parents_height() {
    let root = Tip::new(Parameters { block_interval_ms: 1_000, ..create_tip(0).genesis.parameters });
    let chain = Vec::from_iter((0..7).map(|height| root.extend_chain(1, height)));
    for (tip, quorum_height) in chain[1..].iter().zip([0, 0, 1, 2, 3, 4]) {
        assert!(tip.block.body().votes.iter().all(|vote| vote.parent() == chain[quorum_height].block.hash()));
    }
    let (tip, uncle) = (&chain[6], chain[5].extend_chain(2, 1));
    assert_refused(tip, "not on the quorum block", |_, body| body.votes = sort_votes(tip.mine_votes(2, 4)));
    assert_refused(&chain[1], "already included", |_, body| body.votes = chain[1].block.body().votes.clone());
    for (parent, voted) in [(tip, tip), (tip, &uncle), (&root, &root)] {
        assert_refused(parent, "on the parent's height", |_, body| {
            body.uncle_headers.extend((voted.block != parent.block).then(|| voted.block.header().clone()));
            body.late_votes = voted.mine_votes(3, 1);
        });
    }
}

#[test]
fn an_uncle_descends_from_a_recent_ancestor_and_shares_the_limit_of_its_height() {
    let (tip, uncle) = (&create_tip(6), create_tip(3).extend_chain(2, 1));
    for (expected, uncles) in [
        ("does not extend", vec![create_tip(2).extend_chain(2, 1)]),
        ("does not extend", vec![uncle.extend_chain(2, 1)]),
        ("does not extend", vec![tip.extend_chain(2, 1)]),
        ("repeats", vec![tip.clone()]),
        ("repeats", vec![uncle.clone(); 2]),
        ("129 uncle headers", vec![uncle.clone(); MAX_UNCLE_COUNT + 1]),
    ] {
        let headers = uncles.iter().map(|uncle| uncle.block.header().clone());
        assert_refused(tip, expected, |_, body| body.uncle_headers.extend(headers));
    }
    assert_refused(tip, "33 votes on blocks of height 4", |_, body| {
        body.uncle_headers.push(uncle.block.header().clone());
        body.late_votes = sort_votes(uncle.mine_votes(2, VOTE_LIMIT - 3));
    });
}

#[test]
fn only_the_first_block_of_an_epoch_lacks_its_parents_certificate() {
    let tip = &create_tip(6);
    assert_refused(tip, "lacks", |_, body| body.certificates.clear());
    assert_refused(tip, "are pruned", |_, body| {
        (body.certificates[0].signatures, body.pruned_signatures_hash) = (Default::default(), Some(Hash::ZERO));
    });
    assert_refused(tip, "2 certificates", |_, body| body.certificates.extend_from_within(..));
    assert_refused(tip, "not a prepare", |_, body| body.certificates[0].statement.phase = Phase::Commit);
    assert_refused(tip, "not a prepare", |_, body| body.certificates[0].statement.height = 5);
    assert_refused(tip, "not a prepare", |_, body| body.certificates[0].statement.block = Hash::ZERO);
    assert_refused(&create_tip(11), "has epoch 0", |_, body| body.certificates[0].statement.epoch = 0);
    assert_refused(&create_tip(0), "has epoch 0", |_, body| body.certificates.push(create_tip(0).create_certificate()));
}

#[test]
fn the_extension_of_a_boundary_has_no_transactions_and_starts_no_epoch() {
    let mut tip = create_tip(10);
    assert!(
        tip.apply_block(alter_block(&tip.assemble_child(1, &[]), |header, _| header.payload.transaction_count = 1))
            .is_ok()
    );
    for _ in 0..10 {
        assert_refused(&tip, "1 transactions", |header, body| {
            (header.payload.transaction_count, body.certificates) = (1, vec![tip.create_certificate()]);
        });
        let draft =
            BlockDraft::assemble(&tip.genesis, &tip.state, &tip.mine_quorum(1), &[], Some(tip.create_certificate()));
        tip = tip.apply_block(tip.sign_draft(&draft)).unwrap();
    }
    assert_refused(&tip, "lacks", |_, _| ());
}

#[test]
fn assembly_includes_the_oldest_late_votes_with_their_uncles() {
    let (ancestor, mut tip) = (create_tip(3), create_tip(6));
    let [link, unused] = [2, 3].map(|miner| create_tip(4).extend_chain(miner, 1));
    let (uncle, expired) = (link.extend_chain(2, 1), create_tip(2));
    let votes = [(&expired, 5), (&ancestor, 40), (&link, 0), (&unused, 0), (&uncle, 10)]
        .map(|(tip, count)| (&tip.block, tip.mine_votes(5, count)));
    let sources = votes.each_ref().map(|(block, votes)| VoteSource { block, votes });
    for (expected, uncle_count) in
        [([&votes[1].1[..28], &votes[4].1[..4]].concat(), 2), (votes[4].1[4..].into(), 2), (vec![], 0)]
    {
        tip = tip.apply_block(tip.assemble_child(1, &sources)).unwrap();
        assert_eq!(tip.block.body().late_votes, sort_votes(expected));
        assert_eq!(tip.block.body().uncle_headers.len(), uncle_count);
    }
}

#[test]
fn assembly_is_valid_on_random_trees() {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let root =
        Tip::new(Parameters { block_interval_ms: 100, late_vote_heights: 6, ..create_tip(0).genesis.parameters });
    let (mut tree, mut largest_uncle_count) = (vec![(root, Vec::new())], 0);
    for miner in 1..500 {
        let parent = &tree[rng.random_range(0..tree.len())].0;
        let sources = Vec::from_iter(tree.iter().map(|(tip, votes)| VoteSource { block: &tip.block, votes }));
        let sources = if rng.random_bool(0.2) { &sources[..] } else { &[] };
        let child = parent.apply_block(parent.assemble_child(miner, sources)).unwrap();
        largest_uncle_count = largest_uncle_count.max(child.block.body().uncle_headers.len());
        let votes = child.mine_votes(0, rng.random_range(0..6));
        tree.push((child, votes));
    }
    assert_eq!(largest_uncle_count, MAX_UNCLE_COUNT);
}

#[test]
fn a_leader_hands_its_own_weight_over_at_the_next_boundary() {
    let handover = Some(KeyHandover { previous_key: create_key(0), next_key: create_key(2) });
    assert_refused(&create_tip(1), "handover", |_, body| body.handover = handover);

    let parameters = Parameters { initial_vote_work: 1, epoch_length: 10, ..Profile::Fast.to_parameters() };
    let tip = Tip::new(parameters).extend_chain(1, 10).extend_chain(0, 25);
    let body = BlockBody { handover, ..tip.assemble_child(2, &[]).body().clone() };
    let draft = BlockDraft::from_body(&tip.genesis, &tip.state, body).unwrap();
    let mut bytes = encode(&draft.sign_block(&InsecureKeyring(create_key(0)), PayloadCommitment::default()));
    let next = tip.apply_block(borsh::from_slice(&bytes).unwrap()).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    assert!(borsh::from_slice::<Block>(&bytes).is_err());

    let list_signers = |tip: &Tip| tip.state.build_checkpoint(&tip.genesis).table.signers;
    assert_eq!(list_signers(&next), list_signers(&tip));
    let expected = [(1, 1), (2, 23)].map(|(key, epochs)| Signer { key: create_key(key), weight: epochs << 31 });
    assert_eq!([4, 14].map(|block_count| list_signers(&next.extend_chain(2, block_count))), [expected; 2]);
}

#[test]
fn any_leader_includes_a_signed_handover_only_soon_after_its_height_and_in_its_epoch() {
    let parameters = Parameters { initial_vote_work: 1, epoch_length: 100, ..Profile::Fast.to_parameters() };
    let first_tip = Tip::new(parameters).extend_chain(0, 60);
    let second_tip = first_tip.extend_chain(0, 41);
    let next_key = create_key(2);
    let cases =
        [(60, 0, true), (11, 0, true), (10, 0, false), (61, 0, false), (60, 9, false)].map(|case| (&first_tip, case));
    for (tip, (height, key_index, expected)) in
        cases.into_iter().chain([(&second_tip, (100, 0, true)), (&second_tip, (99, 0, false))])
    {
        let handover = KeyHandover { previous_key: create_key(key_index), next_key };
        let signed = nilvara_types::SignedHandover { handover, height, signature: nilvara_types::Signature::ZERO };
        let mut body = tip.assemble_child(1, &[]).body().clone();
        body.operations.push(nilvara_types::ChainOperation::Handover(signed));
        let draft = BlockDraft::from_body(&tip.genesis, &tip.state, body);
        assert_eq!(draft.is_ok(), expected, "key {key_index} has signed at height {height}");
        let Ok(draft) = draft else { continue };
        let block = draft.sign_block(&InsecureKeyring(create_key(1)), PayloadCommitment::default());
        let claims = crate::chain::list_operation_claims(&Hash::ZERO, tip.state.table(), &block).unwrap();
        assert_eq!(claims.last().map(|claim| claim.key), Some(handover.previous_key));
        assert_eq!(tip.apply_block(block).unwrap().state.get_next_key(handover.previous_key), next_key);
    }
}

#[test]
fn a_snapshot_restores_the_state_and_is_authenticated() {
    for Tip { genesis, block, state } in [25, 30].map(create_tip) {
        let mut snapshot =
            ChainSnapshot { block: block.into(), chain_state: state.encode_snapshot(&genesis.parameters) };
        assert_eq!(ChainState::from_snapshot(&genesis, &snapshot).as_ref(), Ok(&state));
        snapshot.chain_state[40] ^= 1;
        assert_eq!(ChainState::from_snapshot(&genesis, &snapshot), Err(SetupError::SnapshotHash(state.height())));
    }
}

#[test]
fn the_chain_continues_from_an_upgrade_base_whose_signers_age_out() {
    let parameters = Parameters { epoch_length: 10, ..Profile::Fast.to_parameters() };
    for (height, genesis) in [30, 33].map(|height| (height, create_genesis(parameters.clone()))) {
        let block = Block::from_header(BlockHeader { version: 2, height, vote_work: 3, ..BlockHeader::default() });
        let table =
            SignerTable { signers: vec![Signer { key: create_key(1), weight: 5 }], signer_risk: 1e-30, bounds: None };
        let checkpoint = Checkpoint { epoch: 3, table, ..Checkpoint::from_genesis(&genesis) };
        let snapshot = ChainSnapshot::from_upgrade_base(block.clone().into(), &checkpoint);
        let state = ChainState::from_snapshot(&genesis, &snapshot).unwrap();
        assert_eq!(state.build_checkpoint(&genesis), checkpoint);
        assert_eq!(state.get_reference_hash_rate(&genesis), nilvara_risk::compute_min_hash_rate(&parameters, 3));

        let tip = Tip { genesis, block, state }.extend_chain(2, 60 - height as usize);
        let Checkpoint { epoch, boundary, table, .. } = tip.state.build_checkpoint(&tip.genesis);
        assert_eq!((epoch, boundary), (6, tip.block.hash()));
        let expected = [(1, 21), (2, 3)].map(|(key, epochs)| Signer { key: create_key(key), weight: epochs << 31 });
        assert_eq!(table.signers, expected);
    }
}
