use super::*;
use crate::ChainSnapshot;

const FUTURE_MS: u64 = 1 << 50;

fn create_tip() -> Tip {
    let parameters = Parameters { initial_vote_work: 1, snapshot_interval: 4, ..Profile::K51.to_parameters() };
    let founders = (0..4).map(|index| Signer { key: create_key(index), weight: 1 }).collect();
    let genesis = Genesis::new("test", 0, parameters, &[], founders, &[]);
    Tip { block: genesis.build_block(), state: ChainState::from_genesis(&genesis), genesis }
}

/// Each of `readings` is a signer index, a timestamp and a height.
fn create_proof(timestamp_ms: u64, readings: &[(SignerIndex, u64, u64)]) -> Vec<ChainOperation> {
    let readings = readings.iter().map(|&(index, timestamp_ms, height)| {
        (index, ClockReading { timestamp_ms, height, details_hash: Hash::ZERO, signature: Signature([0; 64]) })
    });
    vec![ChainOperation::ClockProof(ClockProof { timestamp_ms, readings: readings.collect() })]
}

fn create_valid_proof(tip: &Tip, timestamp_ms: u64) -> Vec<ChainOperation> {
    create_proof(timestamp_ms, &[0, 1, 2].map(|index| (index, timestamp_ms, tip.block.height())))
}

fn add_block(tip: &Tip, version: u8, vote_time_ms: u64, operations: Vec<ChainOperation>) -> Result<Tip, BlockError> {
    let mut votes =
        Vec::from_iter((0..51).map(|nonce| Vote::new(tip.block.hash(), create_key(0), vote_time_ms, nonce)));
    votes.sort_by_key(Vote::hash);
    let certificates = Vec::from_iter((tip.block.height() > 0).then(|| tip.create_certificate()));
    let needs_history = version >= LEDGER_TIME_BLOCK_VERSION && tip.state.needs_upgrade_history();
    let operations = operations
        .into_iter()
        .chain(needs_history.then(|| ChainOperation::UpgradeHistory(UpgradeHistory::default())))
        .collect();
    let body = BlockBody { votes, certificates, operations, ..BlockBody::default() };
    let block = tip.sign_draft(&BlockDraft::from_versioned_body(&tip.genesis, &tip.state, version, body)?);
    tip.apply_block(borsh::from_slice(&encode(&block)).unwrap())
}

#[test]
fn votes_move_the_time_only_within_four_delay_bounds_above_the_proven_time() {
    let mut tip = create_tip();
    for (vote_time_ms, proven_time_ms, expected) in [
        (5_000, None, 5_000),
        (4_000, None, 5_000),
        (FUTURE_MS, None, 8_000),
        (FUTURE_MS, None, 8_000),
        (0, Some(100_000), 100_000),
        (101_000, Some(50_000), 101_000),
        (FUTURE_MS, Some(102_000), 110_000),
    ] {
        let operations = proven_time_ms.map(|time_ms| create_valid_proof(&tip, time_ms)).unwrap_or_default();
        tip = add_block(&tip, LEDGER_TIME_BLOCK_VERSION, vote_time_ms, operations).unwrap();
        assert_eq!(tip.block.header().timestamp_ms, expected);
    }
}

#[test]
fn a_clock_proof_needs_recent_readings_of_over_half_of_the_weight() {
    let tip = (0..80).fold(create_tip(), |tip, height| {
        add_block(&tip, LEDGER_TIME_BLOCK_VERSION, height * 15_000, Vec::new()).unwrap()
    });
    for (last_reading, expected) in [
        (Some((3, 9, 70)), None),
        (None, Some(BlockError::ClockProof(9))),
        (Some((3, 8, 80)), Some(BlockError::ClockProof(9))),
        (Some((3, 9, 1)), Some(BlockError::ClockProof(9))),
        (Some((1, 9, 80)), Some(BlockError::OperationSigners)),
        (Some((4, 9, 80)), Some(BlockError::OperationSigners)),
    ] {
        let readings = Vec::from_iter([(0, 9, 80), (1, 10, 80)].into_iter().chain(last_reading));
        assert_eq!(
            add_block(&tip, LEDGER_TIME_BLOCK_VERSION, 0, create_proof(9, &readings)).err(),
            expected,
            "{last_reading:?}"
        );
    }
}

#[test]
fn the_first_block_of_version_4_proves_its_time_and_ignores_that_of_its_parent() {
    let parent = add_block(&create_tip(), 3, FUTURE_MS, Vec::new()).unwrap();
    assert_eq!(parent.block.header().timestamp_ms, FUTURE_MS);
    assert_eq!(add_block(&parent, LEDGER_TIME_BLOCK_VERSION, 0, Vec::new()).err(), Some(BlockError::MissingClockProof));
    let tip = add_block(&parent, LEDGER_TIME_BLOCK_VERSION, 61_000, create_valid_proof(&parent, 60_000)).unwrap();
    assert_eq!(tip.block.header().timestamp_ms, 61_000);
    assert_eq!(add_block(&tip, 3, 62_000, Vec::new()).err(), Some(BlockError::VersionDecrease(3)));
}

#[test]
fn nodes_that_start_from_any_snapshot_agree_after_the_upgrade() {
    let mut tips = vec![create_tip()];
    for height in 1..=20 {
        let (version, time_ms) = (if height < 10 { 3 } else { LEDGER_TIME_BLOCK_VERSION }, height * 15_000);
        let operations = if height < 10 { Vec::new() } else { create_valid_proof(&tips[0], time_ms) };
        let tip = add_block(&tips[0], version, time_ms, operations).unwrap();
        tips = tips.iter().map(|other| other.apply_block(tip.block.clone()).unwrap()).collect();
        if tip.genesis.parameters.is_snapshot_height(height) {
            let chain_state = tip.state.encode_snapshot(&tip.genesis.parameters);
            let snapshot = ChainSnapshot { block: tip.block.clone().into(), chain_state };
            tips.push(Tip { state: ChainState::from_snapshot(&tip.genesis, &snapshot).unwrap(), ..tip });
        }
    }
    assert!(tips.len() == 6 && tips.iter().all(|tip| tip.state == tips[0].state));
}

#[test]
fn a_block_without_its_clock_readings_yields_the_same_state_and_is_valid_only_by_a_commit() {
    let parent = add_block(&create_tip(), LEDGER_TIME_BLOCK_VERSION, 0, Vec::new()).unwrap();
    let tip = add_block(&parent, LEDGER_TIME_BLOCK_VERSION, 0, create_valid_proof(&parent, 60_000)).unwrap();
    let pruned = tip.block.prune_signatures();
    assert_eq!(check_transition(&tip.genesis, &parent.state, &pruned), Ok(tip.state));
    assert_eq!(parent.apply_block(pruned).err(), Some(BlockError::PrunedSignatures));
}

#[test]
fn the_first_block_selects_the_version_of_its_network() {
    let create_error = |actual, expected| Some(BlockError::ScheduledVersion { actual, expected });
    for (version, other) in [(4, 5), (5, 4)] {
        let tip = add_block(&create_tip(), version, 0, Vec::new()).unwrap();
        assert_eq!(add_block(&tip, version, 0, Vec::new()).err(), None);
        assert_eq!(add_block(&tip, other, 0, Vec::new()).err(), create_error(other, version));
    }
    let latest = nilvara_types::BLOCK_VERSION;
    assert_eq!(add_block(&create_tip(), latest + 1, 0, Vec::new()).err(), create_error(latest + 1, latest));
}
