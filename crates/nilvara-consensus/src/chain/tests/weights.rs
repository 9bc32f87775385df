//! Which votes earn signer weight around an interruption, and chains that start with version 1 blocks.

use std::ops::RangeInclusive;

use super::*;
use crate::chain::validation::check_transition;

const EPOCH_LENGTH: u64 = 400;
const BLOCK_INTERVAL: Duration = Duration::from_secs(15);

/// Returns `block` as a build that knew only block version 1 would have assembled it.
pub(super) fn convert_to_first_version(fixture: &Fixture, block: &Block) -> Arc<Block> {
    let (genesis, parent) = (&fixture.chain.genesis, &fixture.chain.states[&block.parent()]);
    let state = parent.apply_versioned_body(genesis, FIRST_BLOCK_VERSION, block.body()).unwrap();
    modify_block(block, |header, _| {
        header.version = FIRST_BLOCK_VERSION;
        header.chain_state_hash = state.compute_snapshot_hash(&genesis.parameters);
        header.next_table_hash = state.compute_next_table_hash(&genesis.parameters);
    })
}

/// A final chain with segments of four heights. Each block has votes whose key index is 1,000 plus its parent's height.
struct FinalChain {
    fixture: Fixture,
    setup: EngineSetup,
    /// By height.
    blocks: Vec<Arc<Block>>,
    version: u8,
    /// For the next block.
    late_votes: Vec<Vote>,
}

impl FinalChain {
    fn new(version: u8) -> Self {
        let (mut fixture, mut setup) = (Fixture::new(), create_setup(None));
        let parameters = &mut Arc::make_mut(&mut setup.genesis).parameters;
        (parameters.epoch_length, parameters.window_epochs) = (EPOCH_LENGTH, 1);
        fixture.chain = Chain::new(&setup, Duration::ZERO).unwrap();
        Self { blocks: vec![fixture.get_tip()], fixture, setup, version, late_votes: Vec::new() }
    }

    /// Returns the next block, with a certificate of its parent if there is a `phase`.
    fn build_block(&mut self, phase: Option<Phase>) -> Arc<Block> {
        let (fixture, parent) = (&mut self.fixture, self.blocks.last().unwrap());
        fixture.now += BLOCK_INTERVAL;
        self.late_votes.extend(fixture.mine_votes(parent, 1_000 + parent.height() as usize, 4));
        let certificates = Vec::from_iter(phase.map(|phase| fixture.create_certificate(parent, phase)));
        let block = fixture.build_block(parent, &mem::take(&mut self.late_votes), certificates);
        if self.version == FIRST_BLOCK_VERSION { convert_to_first_version(fixture, &block) } else { block }
    }

    fn extend_chain(&mut self, end_height: u64, phase: Option<Phase>) {
        while self.blocks.len() as u64 <= end_height {
            let block = self.build_block(phase);
            self.fixture.chain.handle_final_block(self.fixture.now, &block, &mut self.fixture.layer);
            self.blocks.push(block);
        }
    }

    /// Completes the epoch, and asserts which parents' votes have no weight, apart from the two pending segments.
    fn assert_weightless_heights(mut self, expected: &[RangeInclusive<u64>]) -> SignerTable {
        self.extend_chain(EPOCH_LENGTH, Some(Phase::Commit));
        let table = self.fixture.chain.get_next_table().unwrap();
        let is_weightless =
            |height: &u64| table.find_index(&InsecureKeyring::from_index(1_000 + *height as usize).0).is_none();
        let expected = expected.iter().cloned().flatten().chain(EPOCH_LENGTH - 8..EPOCH_LENGTH);
        assert_eq!(Vec::from_iter((0..EPOCH_LENGTH).filter(is_weightless)), Vec::from_iter(expected));
        table.clone()
    }
}

fn create_committed_chain(height: u64) -> FinalChain {
    let mut chain = FinalChain::new(BLOCK_VERSION);
    chain.extend_chain(1, None);
    chain.extend_chain(height, Some(Phase::Commit));
    chain
}

#[test]
fn a_block_over_one_segment_above_its_last_certificate_discards_the_pending_work() {
    for (end_height, expected) in [(45, vec![]), (46, vec![36..=46])] {
        let mut chain = create_committed_chain(42);
        chain.extend_chain(end_height, None);
        chain.assert_weightless_heights(&expected);
    }
}

#[test]
fn votes_on_a_stalled_block_earn_no_weight_in_a_block_that_is_not_stalled() {
    let mut chain = create_committed_chain(42);
    chain.extend_chain(59, Some(Phase::Prepare));
    chain.assert_weightless_heights(&[44..=60]);
}

#[test]
fn a_time_gap_discards_two_segments_on_either_side() {
    let mut chain = create_committed_chain(40);
    chain.fixture.now += 8 * BLOCK_INTERVAL;
    chain.assert_weightless_heights(&[32..=51]);
}

#[test]
fn false_timestamps_on_a_private_fork_only_postpone_the_detection_of_a_time_gap() {
    let mut chain = create_committed_chain(42);
    for height in 43..=46 {
        chain.late_votes = chain.fixture.mine_votes(&chain.blocks[height - 1], OTHER, 7 * QUORUM_SIZE);
        chain.extend_chain(height as u64, (height == 43).then_some(Phase::Commit));
    }
    chain.fixture.now += 128 * BLOCK_INTERVAL;
    chain.assert_weightless_heights(&[40..=59]);
}

#[test]
fn a_majority_of_withheld_votes_with_false_timestamps_discards_nothing() {
    for false_time in [Duration::ZERO, Duration::from_secs(1 << 40)] {
        let mut chain = create_committed_chain(40);
        let now = mem::replace(&mut chain.fixture.now, false_time);
        chain.late_votes = chain.fixture.mine_votes(&chain.blocks[39], OTHER, 6 * QUORUM_SIZE);
        chain.late_votes.extend(chain.fixture.mine_votes(&chain.blocks[40], OTHER, 3 * QUORUM_SIZE / 2));
        chain.fixture.now = now;
        chain.assert_weightless_heights(&[]);
    }
}

#[test]
fn discarded_work_raises_the_signer_risk() {
    let mut chain = create_committed_chain(1);
    let expected = Vec::from_iter((1..=6).map(|index| {
        chain.extend_chain(40 * index, Some(Phase::Commit));
        chain.extend_chain(40 * index + 4, None);
        40 * index - 8..=40 * index + 4
    }));
    let baseline_risk = create_committed_chain(1).assert_weightless_heights(&[]).signer_risk;
    assert!(chain.assert_weightless_heights(&expected).signer_risk > 1e6 * baseline_risk);
}

/// Returns a version 1 chain with a contested run, a stall and a time gap.
fn create_released_chain(height: u64) -> FinalChain {
    let mut chain = FinalChain::new(FIRST_BLOCK_VERSION);
    chain.extend_chain(8, None);
    chain.extend_chain(30, Some(Phase::Commit));
    chain.extend_chain(50, None);
    chain.fixture.now += 100 * BLOCK_INTERVAL;
    chain.extend_chain(51, Some(Phase::Commit));
    chain.late_votes = chain.fixture.mine_votes(&chain.blocks[49], 2, QUORUM_SIZE);
    chain.extend_chain(height, Some(Phase::Commit));
    chain
}

#[test]
fn a_released_chain_with_a_stall_continues_from_genesis_and_from_each_snapshot() {
    let mut chain = create_released_chain(EPOCH_LENGTH + 1);
    chain.late_votes = chain.fixture.mine_votes(&chain.blocks[EPOCH_LENGTH as usize - 1], 2, QUORUM_SIZE);
    chain.extend_chain(EPOCH_LENGTH + 10, None);
    // Releases 36ba8d4 and 904a5de build this block. It commits to every earlier state hash and table.
    assert_eq!(
        chain.blocks.last().unwrap().hash().to_string(),
        "2a219ac453c1831980a9b1877fc3c8d173778654fe207d5db36958c6d5f243e0"
    );
    chain.version = BLOCK_VERSION;
    chain.extend_chain(EPOCH_LENGTH + 40, Some(Phase::Commit));

    let snapshots = chain.fixture.chain.effects.iter().filter_map(|effect| match effect {
        Effect::Snapshot(snapshot) => Some(Some(snapshot.clone())),
        _ => None,
    });
    let (snapshots, last_hash) = (Vec::from_iter(snapshots.chain([None])), chain.blocks.last().unwrap().hash());
    assert_eq!(snapshots.len(), 89);
    for snapshot in snapshots {
        chain.setup.snapshot = snapshot;
        let mut restored = Chain::new(&chain.setup, Duration::ZERO).unwrap();
        for block in &chain.blocks[restored.tree.final_block().height() as usize + 1..] {
            restored.handle_final_block(Duration::ZERO, block, &mut TestLayer::default());
        }
        assert_eq!(restored.states[&last_hash], chain.fixture.chain.states[&last_hash]);
    }
}

#[test]
fn version_1_ends_at_the_first_newer_block_or_at_the_next_boundary() {
    let check_child = |chain: &mut FinalChain, is_stored| {
        chain.version = FIRST_BLOCK_VERSION;
        let block = chain.build_block(None);
        check_transition(&chain.setup.genesis, &chain.fixture.chain.states[&block.parent()], &block, is_stored).err()
    };
    let error = Some(BlockError::ObsoleteVersion { actual: 1, minimum: 2 });
    let mut chain = create_released_chain(EPOCH_LENGTH - 2);
    assert_eq!(check_child(&mut chain, false), None);
    chain.extend_chain(EPOCH_LENGTH - 1, Some(Phase::Commit));
    assert_eq!([check_child(&mut chain, true), check_child(&mut chain, false)], [None, error.clone()]);
    assert_eq!(check_child(&mut create_committed_chain(1), true), error);
}
