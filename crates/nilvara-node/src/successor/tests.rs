use std::{ops::RangeInclusive, path::Path};

use nilvara_config::{write_genesis, write_key_file};
use nilvara_consensus::{
    SIGNING_STATE_VERSION,
    chain::{BlockDraft, ChainState, VoteSource, check_transition},
    signing::DurableState,
};
use nilvara_core::sync::test_history::{TestHistory, create_key};
use nilvara_fuzz::{Format, fuzz_decoder};
use nilvara_ledger::{BlockContext, Ledger, MempoolLimits, Selection};
use nilvara_storage::initialize_signing_state;
use nilvara_types::{Block, BlockRisk, Certificate, Domain, Hash, Phase, Statement, Vote, encode};
use tempfile::TempDir;

use super::*;

fn create_fixture() -> TestHistory {
    TestHistory::new(3, 4, 1).with_blocks(4, None)
}

fn write_config(fixture: &TestHistory, directory: &Path) -> NodeConfig {
    let (genesis_file, key_file) = (directory.join("genesis.json"), directory.join("node.key"));
    write_genesis(&genesis_file, &fixture.genesis, &fixture.balances).unwrap();
    write_key_file(&key_file, &create_key()).unwrap();
    NodeConfig { genesis_file, key_file, data_directory: directory.into(), ..NodeConfig::default() }
}

/// Opens a node with the key of the fixture's only signer. It has reported all but its last stored block as final.
fn open_node(fixture: &TestHistory, stored_height: u64) -> (StoppedNode, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    let StoppedNode { config, mut store, .. } = StoppedNode::open(write_config(fixture, directory.path())).unwrap();
    for height in 1..=stored_height {
        let blocks = [(fixture.blocks[&height].clone(), BlockRisk { vote_risk: None, signer_risk: 0.0 })];
        store
            .append_finalization(&blocks, &fixture.proofs[&height], Some(&fixture.genesis.build_signer_table()))
            .unwrap();
        store.append_reported_block(height - 1, blocks[0].0.block.parent()).unwrap();
    }
    store.commit().unwrap();
    drop(store);
    (StoppedNode::open(config).unwrap(), directory)
}

fn sign_certificate(checkpoint: &Checkpoint, block: &Block, phase: Phase) -> Certificate {
    let Checkpoint { epoch, boundary, .. } = *checkpoint;
    let statement = Statement { epoch, boundary, height: block.height(), block: block.hash(), phase };
    Certificate { statement, signatures: vec![(0, create_key().sign(&statement.compute_signing_hash()))].into() }
}

/// The first epoch has prepared the block at the end of `heights`. The report has the blocks up to their start.
fn create_report(fixture: &TestHistory, heights: RangeInclusive<usize>) -> RetirementReport {
    let checkpoint = Checkpoint::from_genesis(&fixture.genesis);
    let mut blocks = Vec::from_iter(fixture.blocks.values().take(*heights.end()).cloned());
    let certificate = sign_certificate(&checkpoint, &blocks.last().unwrap().block, Phase::Prepare);
    let later_headers = blocks.drain(heights.start()..).map(|executed| executed.block.header().clone()).collect();
    let next_table = blocks.last().unwrap().block.header().next_table_hash.map(|_| checkpoint.table.clone());
    RetirementReport {
        network_id: checkpoint.network_id,
        signer: create_key().public_key(),
        is_disk_trusted: true,
        final_height: 0,
        final_hash: checkpoint.boundary,
        ranges: vec![CertifiedRange { blocks, later_headers, certificate, next_table }],
        previous_signer: None,
        is_halted: false,
        advertised_address: None,
    }
}

fn format_refusal(node: &StoppedNode, report: RetirementReport) -> String {
    format!("{:#}", node.derive_successor(&[report]).err().unwrap())
}

#[test]
fn the_highest_certificate_applies_up_to_the_end_of_its_epoch() {
    let fixture = create_fixture();
    let (node, _directory) = open_node(&fixture, 0);
    for (heights, expected_height) in
        [([1..=1, 2..=2], 2), ([2..=2, 1..=1], 2), ([1..=1, 3..=4], 3), ([1..=4, 2..=2], 2)]
    {
        let reports = heights.map(|heights| create_report(&fixture, heights));
        let expected = fixture.blocks.values().take(expected_height);
        assert!(node.derive_successor(&reports).unwrap().adopted_blocks.iter().eq(expected));
    }
    assert!(format_refusal(&node, create_report(&fixture, 4..=4)).contains("height 4 is above epoch 0"));
}

#[test]
fn an_unverified_range_does_not_raise_the_rank_of_a_shorter_chain() {
    let fixture = create_fixture();
    let (node, _directory) = open_node(&fixture, 0);
    let mut report = create_report(&fixture, 1..=1);
    let mut range = report.ranges[0].clone();
    range.blocks[0].block = Block::from_header(BlockHeader { version: u8::MAX, ..BlockHeader::default() }).into();
    report.ranges.push(range);
    assert_eq!(node.derive_successor(&[report, create_report(&fixture, 2..=2)]).unwrap().last_header.height, 2);
}

#[test]
fn rivals_of_one_height_are_ordered_by_their_certificates_and_not_by_the_reports() {
    let fixtures = [create_fixture(), TestHistory::new(3, 4, 1).with_blocks(4, Some(3))];
    let (node, _directory) = open_node(&fixtures[0], 0);
    let derive_header = |first: usize, heights| {
        let reports = [create_report(&fixtures[first], 3..=3), create_report(&fixtures[1 - first], heights)];
        node.derive_successor(&reports).unwrap().last_header
    };
    assert_eq!(derive_header(0, 3..=3), derive_header(1, 3..=3));
    for first in 0..2 {
        assert_eq!(&derive_header(first, 3..=4), fixtures[1 - first].blocks[&3].block.header());
    }
}

#[test]
fn survivors_at_any_recent_height_derive_the_same_successor() {
    let fixture = TestHistory::new(50, 1_000, 1).with_blocks(150, None);
    let mut nodes = [22, 50, 99, 149, 150].map(|height| open_node(&fixture, height));
    let reports = Vec::from_iter(nodes.iter_mut().map(|(node, _)| node.retire_key().unwrap()));
    let expected_genesis = nodes[4].0.derive_successor(&reports).unwrap().genesis;
    for (node, _) in &nodes {
        let successor = node.derive_successor(&reports).unwrap();
        assert_eq!(successor.genesis, expected_genesis);
        assert!(successor.adopted_blocks.iter().eq(fixture.blocks.values().skip(21)));
    }
    let refusal = format_refusal(&open_node(&fixture, 21).0, reports[4].clone());
    assert!(refusal.contains("its blocks start above height 22, and this node has stored up to 21"), "{refusal}");
}

#[test]
fn a_final_block_outside_the_adopted_chain_is_refused() {
    let fixture = create_fixture();
    let (node, _directory) = open_node(&fixture, 1);
    for final_height in 1..=4 {
        let report = RetirementReport { final_height, final_hash: Hash::ZERO, ..create_report(&fixture, 3..=3) };
        assert!(format_refusal(&node, report).contains(&format!("final block at height {final_height}")));
    }
}

/// Opens a node whose tentative blocks up to `last_height` have one own vote in `vote_divisor`. It has committed each
/// boundary below the last block.
fn open_tentative_node(last_height: u64, vote_divisor: u64) -> (StoppedNode, Arc<Block>, TempDir) {
    let (mut fixture, directory, key) = (TestHistory::new(3, 4, 1), tempfile::tempdir().unwrap(), create_key());
    Arc::make_mut(&mut fixture.genesis).parameters.initial_vote_work = 1;
    initialize_signing_state(directory.path(), &key.public_key()).unwrap();
    let StoppedNode { config, mut store, genesis, .. } =
        StoppedNode::open(write_config(&fixture, directory.path())).unwrap();
    let mut ledger = Ledger::from_genesis(genesis.clone(), &fixture.balances, MempoolLimits::default()).unwrap();
    let (mut block, mut state) = (Arc::new(genesis.build_block()), ChainState::from_genesis(&genesis));
    let (mut certificate, mut evidence) = (None, Vec::new());
    for height in 1..=last_height {
        let get_miner = |nonce| if nonce % vote_divisor == 0 { key.public_key() } else { PublicKey([7; 32]) };
        let vote_count = genesis.parameters.votes_per_block.into();
        let votes = Vec::from_iter((0..vote_count).map(|nonce| Vote::new(block.hash(), get_miner(nonce), 0, nonce)));
        let draft = BlockDraft::assemble(&genesis, &state, &[VoteSource { block: &block, votes: &votes }], certificate);
        let miners = Vec::from_iter((0..vote_count).map(get_miner));
        let built =
            ledger.build_payload(BlockContext::new(block.hash(), height, 0), &miners, Selection::Given(&[])).unwrap();
        let checkpoint = state.build_checkpoint(&genesis);
        block = Arc::new(draft.sign_block(&key, built.commitment()));
        state = check_transition(&genesis, &state, &block).unwrap();
        let results = ledger.apply_final(&block, built.transactions().clone()).unwrap();
        let (payload, rejections) = (results.transactions, Arc::unwrap_or_clone(results.rejections));
        store.append_block(&ExecutedBlock { block: block.clone(), payload, rejections }).unwrap();
        let is_boundary = genesis.parameters.is_epoch_boundary(height);
        certificate = (!is_boundary).then(|| sign_certificate(&checkpoint, &block, Phase::Prepare));
        let phase = if height < last_height { Phase::Commit } else { Phase::Prepare };
        evidence.extend(is_boundary.then(|| sign_certificate(&checkpoint, &block, phase)));
    }
    let state = DurableState { is_trusted: true, ..DurableState::default() };
    store.append_signing_state(&encode(&(SIGNING_STATE_VERSION, state, evidence))).unwrap();
    store.commit().unwrap();
    drop(store);
    (StoppedNode::open(config).unwrap(), block, directory)
}

#[test]
fn the_blocks_above_a_committed_boundary_that_is_not_stored_are_adopted() {
    let (mut node, block, _directory) = open_tentative_node(8, 1);
    let successor = node.retire_key().and_then(|report| node.derive_successor(&[report])).unwrap();
    assert_eq!((successor.last_header.compute_hash(), successor.adopted_blocks.len()), (block.parent(), 7));
}

#[test]
fn a_successor_has_a_valid_signer_window_even_if_its_predecessor_lacks_one() {
    let mut predecessor = Genesis::clone(&create_fixture().genesis);
    (predecessor.parameters.epoch_length, predecessor.parameters.window_epochs) = (1, 100);
    let genesis = build_genesis(&predecessor, &BlockHeader::default(), predecessor.founders.clone(), 1, &[]);
    assert_eq!(nilvara_risk::check_genesis(&genesis), Ok(()));
}

#[test]
fn the_report_of_an_untrusted_disk_makes_a_founder_and_adds_no_trusted_weight() {
    let directory = tempfile::tempdir().unwrap();
    let config = write_config(&create_fixture(), directory.path());
    for _ in 0..2 {
        let mut node = StoppedNode::open(config.clone()).unwrap();
        let successor = node.retire_key().and_then(|report| node.derive_successor(&[report])).unwrap();
        assert_eq!(successor.weight_share, 1.0);
        assert!(successor.finality_risks[0].contains("those from trusted disks 0.0%"));
    }
}

#[test]
fn a_mutated_and_signed_report_cannot_change_the_successor() {
    let fixture = create_fixture();
    let (node, _directory) = open_node(&fixture, 0);
    let (mut reporter, _reporter_directory) = open_node(&fixture, 4);
    let ranges = reporter.retire_key().unwrap().ranges;
    let honest_report = RetirementReport { ranges, ..create_report(&fixture, 3..=3) };
    let expected = node.derive_successor(std::slice::from_ref(&honest_report)).unwrap();
    fuzz_decoder("retirement report", Format::Binary, &[encode(&honest_report)], |bytes| {
        let Some(report) = nilvara_fuzz::decode_canonical(bytes) else { return false };
        let Ok(successor) = node.derive_successor(&[report, honest_report.clone()]) else { return false };
        let list_outcomes = |successor: &Successor| {
            Vec::from_iter(successor.adopted_blocks.iter().map(|block| encode(&(&block.payload, &block.rejections))))
        };
        assert_eq!((&successor.genesis, list_outcomes(&successor)), (&expected.genesis, list_outcomes(&expected)));
        true
    });
}

fn derive_own_successor(node: &mut StoppedNode) -> Successor {
    node.retire_key().and_then(|report| node.derive_successor(&[report])).unwrap()
}

#[test]
fn a_prepared_boundary_needs_a_third_of_the_next_table() {
    let (mut node, boundary, _directory) = open_tentative_node(3, 8);
    let successor = derive_own_successor(&mut node);
    assert_eq!(&successor.last_header, boundary.header());
    assert!(successor.weight_share < 1.0 && successor.finality_risks.is_empty());

    let reports = [node.retire_key().unwrap()];
    let tables = node.list_last_tables(3, &successor.adopted_blocks, &reports).unwrap();
    assert_eq!(Some(tables[0].compute_hash()), boundary.header().next_table_hash);
    assert_eq!(tables[1..], [node.genesis.build_signer_table()]);
    let build_table = |other_weight| {
        let signers = vec![
            Signer { key: reports[0].signer, weight: 10 },
            Signer { key: PublicKey([7; 32]), weight: other_weight },
        ];
        SignerTable { signers, signer_risk: 0.0, bounds: None }
    };
    for (other_weights, expected_count) in [([20, 20], 0), ([21, 20], 1), ([20, 21], 1)] {
        assert_eq!(node.list_finality_risks(&reports, &other_weights.map(build_table)).unwrap().len(), expected_count);
    }
}

#[test]
fn a_halt_of_any_reporter_is_a_risk() {
    let fixture = create_fixture();
    let (StoppedNode { config, mut store, .. }, _directory) = open_node(&fixture, 1);
    store.append_conflict(&[1, 2].map(|height| fixture.proofs[&height].certificate.clone()), 1).unwrap();
    store.commit().unwrap();
    drop(store);
    let reports = [StoppedNode::open(config).unwrap().retire_key().unwrap(), create_report(&fixture, 1..=1)];
    let (node, _other_directory) = open_node(&fixture, 1);
    assert!(node.derive_successor(&reports).unwrap().finality_risks[0].contains("has halted"));
    assert_eq!(node.derive_successor(&reports[1..]).unwrap().finality_risks, [""; 0]);
}

#[test]
fn a_network_is_not_continued_again_once_the_key_has_run_on_its_successor() {
    let (mut node, _, directory) = open_tentative_node(2, 1);
    let successor = derive_own_successor(&mut node);
    let derive_refusals = |node: &mut StoppedNode| {
        let successor = derive_own_successor(node);
        (successor.finality_risks, successor.started_successor_name)
    };
    assert_eq!(derive_refusals(&mut node), (Vec::new(), None));

    let mut config = node.build_successor_config(&[]).unwrap();
    (config.genesis_file, config.data_directory) = (directory.path().join("next.json"), directory.path().join("next"));
    write_genesis(&config.genesis_file, &successor.genesis, &successor.balances).unwrap();
    initialize_signing_state(&config.data_directory, &node.key.public_key()).unwrap();
    let mut next_node = StoppedNode::open(config.clone()).unwrap();
    assert!(next_node.recovered.is_disk_trusted);
    assert_eq!(derive_refusals(&mut node), (Vec::new(), Some(successor.genesis.name)));
    assert_eq!(derive_refusals(&mut next_node), (Vec::new(), None));

    // What a repeated `create` with `--abandon-successor` writes.
    config.data_directory = directory.path().join("repeated");
    initialize_signing_state(&config.data_directory, &node.key.public_key()).unwrap();
    assert!(!StoppedNode::open(config).unwrap().recovered.is_disk_trusted);
}

#[test]
fn a_repetition_needs_the_last_block_and_every_founder_of_the_existing_successor() {
    let fixture = create_fixture();
    let (node, _directory) = open_node(&fixture, 1);
    let [shorter, successor] =
        [1..=1, 2..=2].map(|heights| node.derive_successor(&[create_report(&fixture, heights)]).unwrap());
    // Another release derives other parameters.
    let mut existing = successor.genesis.clone();
    existing.parameters.initial_vote_work += 1;
    successor.check_same_reports(&existing).unwrap();
    assert!(shorter.check_same_reports(&existing).unwrap_err().to_string().contains("lead to the network"));
    existing.founders.push(Signer { key: PublicKey([7; 32]), weight: 1 });
    assert!(successor.check_same_reports(&existing).unwrap_err().to_string().contains("is missing"));
}

#[test]
fn the_weight_of_a_previous_key_goes_to_the_key_that_replaces_it() {
    let (StoppedNode { mut config, .. }, _, directory) = open_tentative_node(2, 1);
    let new_key = SecretKey::derive_insecure("replacement", 0);
    config.previous_key_file = Some(std::mem::replace(&mut config.key_file, directory.path().join("new.key")));
    write_key_file(&config.key_file, &new_key).unwrap();
    let mut node = StoppedNode::open(config).unwrap();
    let report = node.retire_key().unwrap();
    assert!(RetirementReport::decode_signed(&report.encode_signed([&new_key])).is_err());
    assert!(RetirementReport::decode_signed(&report.encode_signed([&new_key, &new_key])).is_err());
    let report = RetirementReport::decode_signed(&report.encode_signed([&new_key, &create_key()])).unwrap();
    let successor = node.derive_successor(&[report]).unwrap();
    assert_eq!(successor.genesis.founders, [Signer { key: new_key.public_key(), weight: 1 }]);
    assert_eq!(successor.finality_risks, [""; 0]);
}

#[test]
fn a_report_of_the_previous_version_is_read() {
    let report = create_report(&create_fixture(), 2..=2);
    let fields = (report.network_id, report.signer, true, report.final_height, report.final_hash, &report.ranges);
    let bytes = encode(&(2_u8, fields, create_key().sign(&Hash::compute(Domain::RetirementReport, &fields))));
    assert_eq!(RetirementReport::decode_signed(&bytes).unwrap(), report);
}

#[test]
fn the_successor_dials_the_other_reporters() {
    let fixture = create_fixture();
    let (mut node, _directory) = open_node(&fixture, 0);
    node.config.network.bootstrap_addresses = vec!["lost:1".into()];
    let reports = ["other:1", "no port", "other:1", "own:1"].map(|address| {
        node.config.network.advertised_address = Some(address.into());
        node.retire_key().unwrap()
    });
    let config = node.build_successor_config(&reports).unwrap();
    assert_eq!(config.network.bootstrap_addresses, ["lost:1", "other:1"]);
}

#[test]
fn every_old_node_reports_the_adopted_blocks_that_are_committed() {
    let fixture = TestHistory::new(3, 1_000, 1).with_blocks(8, None);
    let mut nodes = [2, 7].map(|height| open_node(&fixture, height));
    let mut reports = Vec::from_iter(nodes.iter_mut().map(|(node, _)| node.retire_key().unwrap()));
    let last_block = &fixture.blocks[&8];
    let checkpoint = nodes[1].0.read_checkpoint(2).unwrap();
    let certificate = sign_certificate(&checkpoint, &last_block.block, Phase::Prepare);
    reports[1].ranges.push(CertifiedRange {
        blocks: vec![last_block.clone()],
        later_headers: Vec::new(),
        certificate,
        next_table: None,
    });
    for (node, _directory) in nodes {
        let (config, successor) = (node.config.clone(), node.derive_successor(&reports).unwrap());
        node.finalize_adopted_blocks(&successor, &reports).unwrap();
        let node = StoppedNode::open(config).unwrap();
        assert_eq!((node.recovered.stored_height, node.recovered.final_block), (7, (7, last_block.block.parent())));
        let repeated = node.derive_successor(&reports).unwrap();
        assert_eq!((repeated.genesis, repeated.adopted_blocks), (successor.genesis, successor.adopted_blocks));
    }
}

#[test]
fn old_nodes_that_adopt_rival_prepared_blocks_report_the_same_final_block() {
    let fixtures = [create_fixture(), TestHistory::new(3, 4, 1).with_blocks(4, Some(2))];
    let [(first_header, first_final_block), (second_header, second_final_block)] = fixtures.each_ref().map(|fixture| {
        let ((node, _directory), reports) = (open_node(&fixtures[0], 1), [create_report(fixture, 2..=2)]);
        let (config, successor) = (node.config.clone(), node.derive_successor(&reports).unwrap());
        assert_eq!(successor.finality_risks, Vec::<String>::new());
        node.finalize_adopted_blocks(&successor, &reports).unwrap();
        (successor.last_header, StoppedNode::open(config).unwrap().recovered.final_block)
    });
    assert_ne!(first_header, second_header);
    assert_eq!(first_final_block, second_final_block);
}

#[test]
#[should_panic(expected = "known issue")]
fn an_adopted_block_that_is_only_prepared_becomes_final_on_the_old_node() {
    let fixture = create_fixture();
    let ((node, _directory), reports) = (open_node(&fixture, 1), [create_report(&fixture, 2..=2)]);
    let (config, successor) = (node.config.clone(), node.derive_successor(&reports).unwrap());
    node.finalize_adopted_blocks(&successor, &reports).unwrap();
    let final_height = StoppedNode::open(config).unwrap().recovered.final_block.0;
    assert_eq!(final_height, successor.last_header.height, "known issue: such a block has no commit certificate");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_successor_that_needs_allow_lost_finality_has_every_final_block() {
    let fixture = create_fixture();
    // The only signer loses its disk, and retires from an older backup.
    let final_height = open_node(&fixture, 3).0.recovered.final_block.0;
    let (mut backup, _directory) = open_node(&fixture, 1);
    let successor = derive_own_successor(&mut backup);
    assert!(successor.finality_risks[0].contains("expected at least a third"));
    assert!(successor.last_header.height >= final_height, "known issue: no report has the block at {final_height}");
}

#[test]
fn the_adopted_heights_survive_the_loss_of_key_state_or_of_the_log() {
    let fixture = create_fixture();
    let ((node, _directory), reports) = (open_node(&fixture, 1), [create_report(&fixture, 3..=3)]);
    let (config, successor) = (node.config.clone(), node.derive_successor(&reports).unwrap());
    node.finalize_adopted_blocks(&successor, &reports).unwrap();
    let empty_directory = tempfile::tempdir().unwrap();
    let key_state_directory = list_key_state_directories(&config).unwrap().pop();
    for config in [
        NodeConfig { data_directory: empty_directory.path().into(), key_state_directory, ..config.clone() },
        NodeConfig { key_state_directory: Some(empty_directory.path().join("keys")), ..config },
    ] {
        assert_eq!(StoppedNode::open(config).unwrap().store.read_adopted_heights().unwrap(), 1..4);
    }
}

#[test]
fn an_old_node_keeps_the_adopted_heights_of_every_successor() {
    let fixture = create_fixture();
    let (mut node, _directory) = open_node(&fixture, 1);
    for last_height in [3, 2] {
        let reports = [create_report(&fixture, last_height..=last_height)];
        let (config, successor) = (node.config.clone(), node.derive_successor(&reports).unwrap());
        node.finalize_adopted_blocks(&successor, &reports).unwrap();
        node = StoppedNode::open(config).unwrap();
        assert_eq!(node.store.read_adopted_heights().unwrap(), 1..4);
    }
}

#[test]
fn a_backup_stays_incomplete_after_create_with_allow_lost_finality() {
    let (mut backup, _directory) = open_node(&create_fixture(), 1);
    let (config, reports) = (backup.config.clone(), [backup.retire_key().unwrap()]);
    let successor = backup.derive_successor(&reports).unwrap();
    assert!(!successor.finality_risks.is_empty() && backup.store.get_retirement_height().is_none());
    backup.finalize_adopted_blocks(&successor, &reports).unwrap();
    let node = StoppedNode::open(config).unwrap();
    assert_eq!((node.store.get_retirement_height(), node.recovered.final_block.0), (None, 1));
}

#[test]
fn the_status_has_the_weight_of_a_retired_previous_key() {
    use nilvara_consensus::{Consensus, Engine, Now};
    let (mut node, _directory) = open_node(&create_fixture(), 0);
    node.recovered.is_retired = true;
    for key in [SecretKey::derive_insecure("replacement", 0), create_key()] {
        let (genesis, previous_key) = (node.genesis.clone(), Some(create_key()));
        let setup = crate::runtime::build_engine_setup(&node.config, genesis, key, previous_key, &node.recovered);
        let signing = Consensus::new(setup, Now::default()).unwrap().get_status(Now::default()).signing;
        assert_eq!((signing.own_weight_share, signing.is_signing), (1.0, false));
    }
}

#[test]
fn a_stopped_node_opens_its_store_with_the_configured_options() {
    let directory = tempfile::tempdir().unwrap();
    let mut config = write_config(&create_fixture(), directory.path());
    config.storage.segment_bytes = Some(0);
    StoppedNode::open(config).unwrap().retire_key().unwrap();
    assert!(directory.path().join("log/0000000001-000000000001.log").exists());
}

#[test]
fn a_successor_that_lacks_the_recorded_last_block_is_a_risk() {
    let fixture = create_fixture();
    let (mut node, directory) = open_node(&fixture, 3);
    node.retire_key().unwrap();
    node.store.record_last_block().unwrap();
    let key_state_directory = list_key_state_directories(&node.config).unwrap().pop();
    let config =
        NodeConfig { data_directory: directory.path().join("restored"), key_state_directory, ..node.config.clone() };
    drop(node);
    std::fs::create_dir(&config.data_directory).unwrap();
    let node = StoppedNode::open(config).unwrap();
    let list_risks =
        |height| node.derive_successor(&[create_report(&fixture, height..=height)]).unwrap().finality_risks;
    assert!(list_risks(1).concat().contains("has reported height 2 final"));
    assert_eq!(list_risks(2), [""; 0]);
}

#[test]
fn a_proof_against_a_successor_genesis_does_not_exclude_a_successor_without_the_transaction() {
    let fixture = create_fixture();
    let (node, _directory) = open_node(&fixture, 1);
    let [shorter, longer] =
        [1..=1, 2..=2].map(|heights| node.derive_successor(&[create_report(&fixture, heights)]).unwrap());
    assert!(shorter.finality_risks.is_empty() && longer.finality_risks.is_empty());
    let ExecutedBlock { block, payload, .. } = longer.adopted_blocks.last().unwrap();
    let root = nilvara_types::merkle::compute_root(payload.iter().map(|transaction| transaction.witness_hash()));
    assert_eq!(
        (longer.genesis.find_predecessor_hash(), root),
        (Some(block.hash()), block.header().payload.transactions_root)
    );
    assert_eq!(shorter.genesis.find_predecessor_hash(), Some(block.parent()));
}

#[test]
fn a_report_omits_a_missing_or_damaged_segment_only_if_its_blocks_are_reported_final() {
    let fixture = create_fixture();
    for (lost_height, is_missing, expected) in
        [(2, true, Some(vec![3, 4])), (4, true, None), (2, false, Some(vec![3, 4])), (4, false, None)]
    {
        let directory = tempfile::tempdir().unwrap();
        let mut config = write_config(&fixture, directory.path());
        config.storage.segment_bytes = Some(0);
        let mut store = StoppedNode::open(config.clone()).unwrap().store;
        for (height, executed) in &fixture.blocks {
            let blocks = [(executed.clone(), BlockRisk { vote_risk: None, signer_risk: 0.0 })];
            let table = fixture.genesis.build_signer_table();
            store.append_finalization(&blocks, &fixture.proofs[height], Some(&table)).unwrap();
            store.append_reported_block(height - 1, executed.block.parent()).and_then(|()| store.commit()).unwrap();
        }
        drop(store);
        let name = format!("log/{:010}-{lost_height:012}.log", lost_height - 1);
        let path = directory.path().join(name);
        if is_missing {
            std::fs::remove_file(path).unwrap();
        } else {
            let (mut bytes, header) =
                (std::fs::read(&path).unwrap(), encode(fixture.blocks[&lost_height].block.header()));
            let offset = bytes.windows(header.len()).position(|window| window == header).unwrap();
            bytes[offset..offset + header.len()].fill(0);
            std::fs::write(path, bytes).unwrap();
        }
        let report = StoppedNode::open(config.clone()).and_then(|mut node| node.retire_key());
        if expected.is_some() {
            let (node, report) = (StoppedNode::open(config).unwrap(), create_report(&fixture, 1..=1));
            let advice = "cannot read the block at height 2; restore its file";
            let refusal = format_refusal(&node, report.clone());
            assert!(refusal.starts_with(advice), "{refusal}");
            let final_hash = fixture.blocks[&2].block.hash();
            let refusal = format_refusal(&node, RetirementReport { final_height: 2, final_hash, ..report });
            assert_eq!(refusal.matches(advice).count(), 1, "{refusal}");
        }
        let list_heights = |report: RetirementReport| {
            Vec::from_iter(report.ranges.iter().flat_map(|range| &range.blocks).map(|executed| executed.block.height()))
        };
        assert_eq!(report.map(list_heights).ok(), expected);
    }
}

/// Returns the number of adopted blocks of a repetition whose report has a higher final height than the original one.
fn count_blocks_after_renewed_report(has_recorded_heights: bool) -> usize {
    let fixture = create_fixture();
    let (mut node, _directory) = open_node(&fixture, 2);
    let (config, reports) = (node.config.clone(), [create_report(&fixture, 3..=3)]);
    let successor = node.derive_successor(&reports).unwrap();
    assert_eq!(successor.adopted_blocks.len(), 3);
    if has_recorded_heights {
        node.finalize_adopted_blocks(&successor, &reports).unwrap();
        node = StoppedNode::open(config).unwrap();
    }
    let renewed =
        RetirementReport { final_height: 2, final_hash: fixture.blocks[&2].block.hash(), ..reports[0].clone() };
    node.derive_existing_successor(&[renewed], &successor.genesis).unwrap().adopted_blocks.len()
}

#[test]
fn a_repetition_with_renewed_reports_lists_the_recorded_adopted_blocks() {
    assert_eq!(count_blocks_after_renewed_report(true), 3);
}

#[test]
#[should_panic(expected = "known issue")]
fn a_repetition_with_renewed_reports_lists_the_blocks_that_c5a38ba_adopted() {
    assert_eq!(count_blocks_after_renewed_report(false), 3, "known issue: c5a38ba records no adopted heights");
}
