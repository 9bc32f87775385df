//! Each validation rule, stalled blocks, retargeting and snapshots.

use super::{weights::convert_to_first_version, *};
use crate::chain::validation::{check_certificate_signatures, check_format, check_transition};
use crate::{Consensus, Engine, Input, Now};

fn validate_block(fixture: &mut Fixture, block: &Block) -> Result<(), BlockError> {
    let (chain, parent) = (&fixture.chain, &fixture.chain.states[&block.parent()]);
    check_format(chain.parameters(), &*chain.keyring, block)?;
    check_transition(&chain.genesis, parent, block, false)?;
    check_certificate_signatures(parent, block, &mut fixture.layer)
}

/// Asserts that `block` is valid, and that `change` makes it fail with `error`.
macro_rules! assert_error {
    ($fixture:expr, $block:expr, $error:pat, $change:expr) => {
        assert_eq!(validate_block(&mut $fixture, &$block), Ok(()));
        let result = validate_block(&mut $fixture, &modify_block(&$block, $change));
        assert!(matches!(result, Err($error)), "unexpected result {result:?}");
    };
}

#[test]
fn format_rules_are_enforced() {
    let mut fixture = Fixture::new();
    let block = fixture.extend_tip(1).remove(0);
    let foreign_vote = fixture.find_vote(Hash::ZERO, OTHER, |vote| vote.hash() > block.body().votes[30].hash());
    let certificate = fixture.create_certificate(&block, Phase::Commit);
    assert_error!(fixture, block, BlockError::Version(3), |header, _| header.version = 3);
    assert_error!(fixture, block, BlockError::Version(0), |header, _| header.version = 0);
    assert_error!(fixture, block, BlockError::QuorumSize { count: 0, .. }, |_, body| body.votes.clear());
    assert_error!(fixture, block, BlockError::LateVoteCount { .. }, |_, body| body.late_votes = body.votes.repeat(9));
    assert_error!(fixture, block, BlockError::UncleCount { .. }, |_, body| body
        .uncle_headers
        .resize(2_049, Default::default()));
    assert_error!(fixture, block, BlockError::CertificateOrder, |_, body| body.certificates = vec![certificate; 2]);
    assert_error!(fixture, block, BlockError::StateRootPresence, |header, _| header.payload.state_root =
        Some(Hash::ZERO));
    assert_error!(fixture, block, BlockError::VoteOrder, |_, body| body.votes[2] = body.votes[1]);
    assert_error!(fixture, block, BlockError::VoteOrder, |_, body| body.late_votes = vec![foreign_vote; 2]);
    assert_error!(fixture, block, BlockError::QuorumVoteParent(_), |_, body| body.votes[31] = foreign_vote);
    assert_error!(fixture, block, BlockError::Leader, |header, _| header.leader = PublicKey::default());
    assert_error!(fixture, block, BlockError::Timestamp { .. }, |header, _| header.timestamp_ms += 1);
    let unsigned = Block::new(block.header().clone(), block.body().clone(), Signature([0; 64])).unwrap();
    assert_eq!(validate_block(&mut fixture, &unsigned), Err(BlockError::LeaderSignature));
}

#[test]
fn header_fields_must_match_the_state() {
    let mut fixture = Fixture::new();
    let blocks = fixture.extend_tip(8);
    let (plain, snapshot, boundary) = (&blocks[0], &blocks[4], &blocks[7]);
    let easy_vote = fixture.find_vote(plain.parent(), OTHER, |vote| !vote.meets_work(WORK));
    assert_error!(fixture, plain, BlockError::Height { .. }, |header, _| header.height = 2);
    assert_error!(fixture, plain, BlockError::VoteWork { .. }, |header, _| header.vote_work = 1);
    assert_error!(fixture, plain, BlockError::InsufficientWork { .. }, |_, body| body.votes[31] = easy_vote);
    for (block, value) in [(plain, Some(Hash::ZERO)), (snapshot, Some(Hash::ZERO)), (snapshot, None)] {
        assert_error!(fixture, block, BlockError::ChainStateHash, |header, _| header.chain_state_hash = value);
    }
    for (block, value) in [(plain, Some(Hash::ZERO)), (boundary, Some(Hash::ZERO)), (boundary, None)] {
        assert_error!(fixture, block, BlockError::NextTableHash, |header, _| header.next_table_hash = value);
    }
}

#[test]
fn a_late_vote_is_recent_valid_and_included_once() {
    let mut fixture = Fixture::new();
    let blocks = fixture.extend_tip(LATE_VOTE_HEIGHTS);
    let included = fixture.mine_votes(&blocks[1], OTHER, 1);
    let parent = fixture.build_block(&fixture.get_tip(), &included, Vec::new());
    fixture.receive_block(&parent);

    let oldest_allowed = fixture.mine_votes(&blocks[1], OTHER, 1);
    let too_old = fixture.mine_votes(&blocks[0], OTHER, 1);
    let easy = vec![fixture.find_vote(blocks[1].hash(), OTHER, |vote| !vote.meets_work(WORK))];
    let block = fixture.build_block(&parent, &[&oldest_allowed[..], &too_old, &easy, &included].concat(), Vec::new());
    assert_eq!(block.body().late_votes, oldest_allowed);
    assert_error!(fixture, block, BlockError::LateVoteParent(_), |_, body| body.late_votes = too_old);
    assert_error!(fixture, block, BlockError::InsufficientWork { .. }, |_, body| body.late_votes = easy);
    for duplicate in [included[0], blocks[2].body().votes[0], block.body().votes[0]] {
        assert_error!(fixture, block, BlockError::DuplicateVote(_), |_, body| body.late_votes = vec![duplicate]);
    }
}

#[test]
fn votes_on_a_losing_branch_are_verified_from_uncle_headers() {
    let (mut fixture, mut verifier) = (Fixture::new(), Fixture::new());
    let blocks = fixture.extend_tip(5);
    let uncles = fixture.add_branch(&blocks[1], 2);
    let votes = fixture.mine_votes(&uncles[1], OTHER, 3);
    fixture.receive_votes(&votes);
    let block = fixture.build_block(&blocks[4], &votes, Vec::new());
    assert_eq!(block.body().uncle_headers, [uncles[0].header().clone(), uncles[1].header().clone()]);
    assert_eq!(block.body().late_votes.len(), 3);

    blocks.iter().for_each(|block| drop(verifier.receive_block(block)));
    let [too_old, too_high] = [&blocks[1], &block].map(|block| create_variant(block, 1).header().clone());
    assert_error!(verifier, block, BlockError::LateVoteParent(_), |_, body| body.uncle_headers.truncate(1));
    assert_error!(verifier, block, BlockError::UncleLink(_), |_, body| body.uncle_headers.reverse());
    assert_error!(verifier, block, BlockError::UncleLink(_), |_, body| body.uncle_headers[1].height += 1);
    assert_error!(verifier, block, BlockError::UncleLink(_), |_, body| body.uncle_headers.push(too_old));
    assert_error!(verifier, block, BlockError::UncleLink(_), |_, body| body.uncle_headers.push(too_high));
    assert_error!(verifier, block, BlockError::UncleWork(_), |_, body| body.uncle_headers[1].vote_work = 1);
    assert_error!(verifier, block, BlockError::UncleWork(_), |_, body| body.uncle_headers[1].vote_work = 1 << 20);
    let ancestor = blocks[3].header().clone();
    assert_error!(verifier, block, BlockError::DuplicateUncle(_), |_, body| body.uncle_headers.push(ancestor));
}

#[test]
fn a_carried_certificate_is_new_valid_and_names_an_ancestor() {
    let mut fixture = Fixture::new();
    let first = fixture.extend_tip(1).remove(0);
    let second = fixture.extend_with_certificate(Phase::Commit);
    let block = fixture.extend_with_certificate(Phase::Commit);
    let rival = fixture.create_certificate(&create_variant(&second, 1), Phase::Commit);
    assert_error!(fixture, block, BlockError::CertificateTarget(2), |_, body| body.certificates[0] = rival);
    for phase in [Phase::Prepare, Phase::Commit] {
        let stale = fixture.create_certificate(&first, phase);
        assert_error!(fixture, block, BlockError::StaleCertificate(1), |_, body| body.certificates[0] = stale);
    }
    assert_error!(fixture, block, BlockError::CertificateEpoch(1), |_, body| body.certificates[0].statement.epoch = 1);
    assert_error!(fixture, block, BlockError::Certificate(CertificateError::InvalidSignature), |_, body| {
        body.certificates[0].statement.phase = Phase::Prepare;
    });
}

#[test]
fn blocks_are_stalled_until_an_ancestor_carries_a_recent_commit_certificate() {
    let mut fixture = Fixture::new();
    let blocks = fixture.extend_tip(STALL_HEIGHTS + 1);
    let add_transaction = |header: &mut BlockHeader, _: &mut BlockBody| header.payload.transaction_count = 1;
    assert_eq!(validate_block(&mut fixture, &modify_block(&blocks[STALL_HEIGHTS - 1], add_transaction)), Ok(()));
    assert_error!(fixture, blocks[STALL_HEIGHTS], BlockError::StalledPayload(1), add_transaction);
    for (phase, is_stalled) in [(Phase::Prepare, true), (Phase::Commit, false)] {
        let block = fixture.extend_with_certificate(phase);
        assert_eq!(fixture.chain.is_child_stalled(&block.hash()), is_stalled);
    }
}

#[test]
fn only_certified_blocks_change_the_vote_work() {
    let (mut certified, mut uncertified) = (Fixture::new(), Fixture::new());
    certified.extend_tip(1);
    for _ in 0..70 {
        certified.extend_with_certificate(Phase::Prepare);
        uncertified.extend_tip(1);
    }
    assert_eq!(certified.get_tip().header().vote_work, WORK * 9 / 8);
    assert_eq!(uncertified.get_tip().header().vote_work, WORK);
}

#[test]
fn a_snapshot_and_a_replay_yield_the_same_state() {
    let (mut fixture, mut replayed) = (Fixture::new(), Fixture::new());
    let mut blocks = fixture.extend_tip(1);
    blocks.extend((0..44).map(|_| fixture.extend_with_certificate(Phase::Commit)));
    blocks.iter().for_each(|block| replayed.chain.handle_final_block(replayed.now, block, &mut replayed.layer));
    assert_eq!(replayed.chain.states.len(), LATE_VOTE_HEIGHTS + 1);

    let (last_hash, mut snapshot_count) = (blocks[44].hash(), 0);
    for effect in replayed.poll_effects() {
        let Effect::Snapshot(mut snapshot) = effect else { continue };
        snapshot_count += 1;
        let mut restored = Fixture::from_snapshot(Some(snapshot.clone())).unwrap();
        blocks[snapshot.block.height() as usize..].iter().for_each(|block| drop(restored.receive_block(block)));
        assert_eq!(restored.chain.states[&last_hash], fixture.chain.states[&last_hash]);
        assert_eq!(restored.chain.build_checkpoint().epoch, snapshot.block.height() / 8);

        snapshot.chain_state[9] ^= 1;
        assert!(matches!(Fixture::from_snapshot(Some(snapshot)), Err(SetupError::SnapshotHash(_))));
    }
    assert_eq!(snapshot_count, 9);
}

#[test]
fn only_a_stored_boundary_may_keep_the_table_in_place_of_one_with_vacant_weight() {
    let mut fixture = Fixture::new();
    let mut setup = create_setup(None);
    let parameters = &mut Arc::make_mut(&mut setup.genesis).parameters;
    (parameters.epoch_length, parameters.window_epochs) = (101, 1);
    fixture.chain = Chain::new(&setup, Duration::ZERO).unwrap();
    let first = fixture.build_block(&fixture.get_tip(), &[], Vec::new());
    let mut blocks = vec![convert_to_first_version(&fixture, &first)];
    fixture.receive_block(&blocks[0]);
    for height in 2..=101 {
        // A quarter of the votes have single-use keys.
        let parent = fixture.get_tip();
        let mut late_votes = fixture.mine_votes(&parent, OTHER, 5 * QUORUM_SIZE);
        late_votes.extend((0..2 * QUORUM_SIZE).flat_map(|index| fixture.mine_votes(&parent, 100 * height + index, 1)));
        let block = fixture.build_block(&parent, &late_votes, vec![fixture.create_certificate(&parent, Phase::Commit)]);
        let block = convert_to_first_version(&fixture, &block);
        fixture.receive_block(&block);
        fixture.advance_clock(2_000);
        blocks.push(block);
    }
    let (boundary, old_table) = (blocks.pop().unwrap(), setup.genesis.build_signer_table());
    assert_ne!(boundary.header().next_table_hash, Some(old_table.compute_hash()));
    let old_boundary = modify_block(&boundary, |header, _| {
        header.next_table_hash = Some(old_table.compute_hash());
    });
    // The hash of the boundary that the code without vacant weight built.
    assert_eq!(old_boundary.hash().to_string(), "af764f9fdb65c4e30649afec1a6244c1a4cfb03658363ffa031e563cfa4d9e21");
    assert_eq!(validate_block(&mut fixture, &old_boundary), Err(BlockError::NextTableHash));
    fixture.chain.handle_block(fixture.now, old_boundary.clone(), BlockSource::Disk, &mut fixture.layer);
    assert!(fixture.find_block(&old_boundary).is_some());

    for (boundary, keeps_table) in [(boundary, false), (old_boundary, true)] {
        let mut chain = Chain::new(&setup, Duration::ZERO).unwrap();
        blocks
            .iter()
            .chain([&boundary])
            .for_each(|block| chain.handle_final_block(fixture.now, block, &mut fixture.layer));
        assert_eq!(chain.get_next_table() == Some(&old_table), keeps_table);
    }
}

#[test]
fn synced_blocks_on_a_rival_of_the_final_block_halt_finality() {
    let mut fixture = Fixture::new();
    let genesis_block = fixture.get_tip();
    let branches = [1, 2].map(|length| fixture.add_branch(&genesis_block, length));
    let now = Now { monotonic: Duration::ZERO, wall_ms: 0 };
    let mut engine = Consensus::new(create_setup(None), now).unwrap();
    for blocks in branches.clone() {
        let certificate = blocks.last().map(|block| fixture.create_certificate(block, Phase::Commit));
        engine.handle_input(now, Input::FinalBlocks { blocks, certificate });
    }
    let mut effects = Vec::new();
    engine.poll_effects(now, &mut effects);
    assert!(effects.iter().any(|effect| matches!(effect, Effect::Halt { .. })));
    assert_eq!(engine.get_status(now).final_hash, branches[0][0].hash());
}
