use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use nilvara_config::NodeConfig;
use nilvara_consensus::{InsecureKeyring, Keyring};
use nilvara_fuzz::{Format, fuzz_decoder};
use nilvara_storage::{Recovered, Store};
use nilvara_types::{Block, BlockHeader, Certificate, Checkpoint, Genesis, Hash, Profile, PublicKey, Signer, encode};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{
    agreement::{Agreement, Ballot, Ballots, Base, Step},
    has_retired_log,
    legacy::LegacyRecord,
    open_store,
    worker::select_candidate,
};

const ATTACKER: u16 = 3;
const ROUND_TIMEOUT: Duration = Duration::from_secs(2);

/// Extracts files that a released build has written.
pub fn extract_archive(name: &str) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let archive = format!("{}/../nilvara/tests/releases/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    assert!(Command::new("tar").args(["-xJf", &archive]).current_dir(&directory).status().unwrap().success());
    directory
}

/// Returns the key state directories of a `config` that sets none.
pub fn list_default_directories(config: &NodeConfig) -> [PathBuf; 1] {
    [config.key_file.with_file_name("key-state")]
}

fn create_checkpoint() -> Checkpoint {
    let founders = (0..4).map(|index| Signer { key: InsecureKeyring::from_index(index).0, weight: 1 }).collect();
    Checkpoint::from_genesis(&Genesis::new("upgrade", 0, Profile::Fast.to_parameters(), &[], founders, &[]))
}

fn create_agreement(ballots: Ballots) -> Agreement {
    Agreement::new(create_checkpoint(), ballots, ROUND_TIMEOUT)
}

fn get_keyring(checkpoint: &Checkpoint, index: usize) -> InsecureKeyring {
    InsecureKeyring(checkpoint.table.signers[index].key)
}

fn create_base(height: u64) -> Base {
    Base { height, hash: Hash([height as u8; 32]) }
}

fn sign_ballot(checkpoint: &Checkpoint, index: u16, ballot: Ballot) -> Ballots {
    let signature = get_keyring(checkpoint, index.into()).sign(&ballot.to_statement(checkpoint).compute_signing_hash());
    Ballots { by_signer: [((index, ballot.step), (ballot, signature))].into(), ..Ballots::default() }
}

/// Runs three honest signers with changing candidates, restarts and partial deliveries, beside one that signs anything.
/// Then the attacker is silent, and the others have one candidate and all ballots. Returns every base that a quorum accepted.
fn run_schedule(seed: u64, forgets_ballots: bool) -> BTreeSet<Base> {
    let (mut rng, checkpoint) = (StdRng::seed_from_u64(seed), create_checkpoint());
    let mut nodes = [(); 3].map(|()| create_agreement(Ballots::default()));
    let mut acceptances = BTreeSet::new();
    for tick in 0..600 {
        let (index, is_faulty) = (rng.random_range(0..3), tick < 150);
        let (keyring, mut received) = (get_keyring(&checkpoint, index), nodes[rng.random_range(0..3)].ballots.clone());
        let node = &mut nodes[index];
        if is_faulty {
            received.by_signer.retain(|(_, step), _| rng.random_bool(if *step == Step::Propose { 0.5 } else { 0.05 }));
            received.quorums.retain(|_, _| rng.random_bool(0.05));
            if let Some((ballot, _)) = node.ballots.by_signer.values().nth(rng.random_range(0..12)) {
                received = sign_ballot(&checkpoint, ATTACKER, *ballot);
            }
            if rng.random_bool(0.1) {
                *node = create_agreement(if forgets_ballots { Ballots::default() } else { node.ballots.clone() });
            }
        }
        node.merge_ballots(&keyring, received).unwrap();
        let candidate = create_base(if is_faulty { rng.random_range(1..4) } else { 4 });
        node.sign_ballots(Duration::from_secs(tick), &keyring, Some(candidate));
        acceptances
            .extend(node.ballots.by_signer.get(&(index as u16, Step::Accept)).map(|(ballot, _)| (*ballot, index)));
    }
    for node in nodes.iter().filter(|_| !forgets_ballots) {
        let statement = node.find_commit_certificate().unwrap_or_else(|| panic!("seed {seed} is undecided")).statement;
        assert_eq!(
            (statement.boundary, Some(statement.block)),
            (checkpoint.boundary, node.find_decision().map(|base| base.hash))
        );
    }
    // With the attacker's signature, two honest ones are a quorum.
    let acceptances = Vec::from_iter(acceptances);
    acceptances.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| pair[0].0.base).collect()
}

#[test]
fn signers_with_different_candidates_decide_one_base() {
    for seed in 0..1_000 {
        assert_eq!(run_schedule(seed, false).len(), 1, "seed {seed}");
    }
}

#[test]
fn signers_that_forget_their_ballots_can_decide_two_bases() {
    assert!((0..1_000).any(|seed| run_schedule(seed, true).len() > 1));
}

#[test]
fn replayed_commits_on_an_earlier_block_do_not_count() {
    let (checkpoint, mut node) = (create_checkpoint(), create_agreement(Ballots::default()));
    for (step, height, expected) in
        [(Step::Commit, 1, None), (Step::Accept, 2, None), (Step::Commit, 1, None), (Step::Commit, 2, Some(2))]
    {
        for index in 0..3 {
            let ballots = sign_ballot(&checkpoint, index, Ballot { step, round: 0, base: create_base(height) });
            node.merge_ballots(&get_keyring(&checkpoint, 0), ballots).unwrap();
        }
        assert_eq!(node.find_commit_certificate().map(|certificate| certificate.statement.height), expected);
    }
}

#[test]
fn a_mutated_record_decides_no_other_base() {
    let (checkpoint, mut node) = (create_checkpoint(), create_agreement(Ballots::default()));
    let (keyring, base) = (get_keyring(&checkpoint, 0), create_base(2));
    for index in 0..3 {
        node.merge_ballots(&keyring, sign_ballot(&checkpoint, index, Ballot { step: Step::Accept, round: 1, base }))
            .unwrap();
    }
    fuzz_decoder("upgrade ballots", Format::Binary, &[encode(&node.ballots)], |bytes| {
        let mut receiver = create_agreement(Ballots::default());
        let is_valid = borsh::from_slice(bytes).is_ok_and(|ballots| receiver.merge_ballots(&keyring, ballots).is_ok());
        assert!(receiver.find_decision().is_none_or(|decision| decision == base));
        is_valid
    });
}

#[test]
fn a_candidate_covers_the_own_commits_and_stays_within_the_epoch() {
    let create_block = |height, parent| Block::from_header(BlockHeader { height, parent, ..BlockHeader::default() });
    let first_block = Some(create_block(0, Hash::ZERO));
    let chain = std::iter::successors(first_block, |parent| Some(create_block(parent.height() + 1, parent.hash())));
    let blocks: Vec<_> = chain.take(6).collect();
    for (commit_height, end_height, expected) in [
        (0, 9, Some(5)),
        (5, 9, Some(5)),
        (6, 9, None),
        (3, 4, Some(4)),
        (4, 4, Some(4)),
        (5, 4, Some(4)),
        (6, 4, None),
    ] {
        let candidate = select_candidate(&blocks[1], blocks[2..].iter(), commit_height, end_height);
        assert_eq!(candidate.map(|base| base.height), expected);
    }
    assert_eq!(select_candidate(&create_block(1, Hash::ZERO), blocks[2..].iter(), 0, 9), None);
}

#[test]
fn a_commit_above_a_boundary_does_not_limit_the_next_epoch() {
    let bytes = encode(&(0_u64, 3_u64, (65_u64, Hash::ZERO), 0_u64, 65_u64, None::<Certificate>));
    let record: LegacyRecord = borsh::from_slice(&bytes).unwrap();
    assert_eq!([2, 3, 4].map(|epoch| record.find_commit_height(epoch)), [None, Some(65), Some(0)]);
}

#[test]
fn trusted_disks_report_only_if_the_quorum_needs_copies_which_must_reach_their_height() {
    for (copy_count, expected_counts) in [(0, [4, 4]), (1, [3, 3]), (2, [2, 0]), (4, [0, 0])] {
        let (checkpoint, mut node) = (create_checkpoint(), create_agreement(Ballots::default()));
        for index in 0..4 {
            let is_copy = index < copy_count;
            node.sign_report(
                &get_keyring(&checkpoint, index),
                create_base(if is_copy { 1 } else { 2 }),
                is_copy,
                Duration::ZERO,
            );
        }
        assert_eq!([1, 2].map(|height| node.list_unreported_signers(height, Duration::ZERO).count()), expected_counts);
        assert_eq!(node.compute_participating_share(), 0.0);
    }
}

#[test]
fn reports_from_before_the_start_do_not_count_and_none_follows_the_decision() {
    let (checkpoint, mut node) = (create_checkpoint(), create_agreement(Ballots::default()));
    let count_after_reports = |node: &mut Agreement, report_seconds, start_seconds| {
        for keyring in (0..4).map(|index| get_keyring(&checkpoint, index)) {
            node.sign_report(&keyring, create_base(1), true, Duration::from_secs(report_seconds));
        }
        node.list_unreported_signers(1, Duration::from_secs(start_seconds)).count()
    };
    assert_eq!(count_after_reports(&mut node, 1_000, 2_000), 4);
    assert_eq!(count_after_reports(&mut node, 1_991, 1_992), 4);
    assert_eq!(count_after_reports(&mut node, 2_000, 1_992), 0);
    for index in 0..3 {
        let ballots = sign_ballot(&checkpoint, index, Ballot { step: Step::Accept, round: 0, base: create_base(1) });
        node.merge_ballots(&get_keyring(&checkpoint, 0), ballots).unwrap();
    }
    assert_eq!(count_after_reports(&mut node, 3_000, 3_000), 4);
    assert_eq!(node.get_signed_height(&get_keyring(&checkpoint, 3).0), u64::MAX);
}

#[test]
fn the_proposals_of_an_aborted_upgrade_are_not_accepted_below_a_committed_block() {
    let (checkpoint, mut node) = (create_checkpoint(), create_agreement(Ballots::default()));
    let keyring = get_keyring(&checkpoint, 0);
    for index in 0..3 {
        let ballots = sign_ballot(&checkpoint, index, Ballot { step: Step::Propose, round: 0, base: create_base(2) });
        node.merge_ballots(&keyring, ballots).unwrap();
    }
    let replayed = node.ballots.clone();
    node.set_stored_height(3);
    node.merge_ballots(&keyring, replayed).unwrap();
    [Duration::ZERO, ROUND_TIMEOUT].into_iter().for_each(|now| node.sign_ballots(now, &keyring, Some(create_base(3))));
    assert!(!node.ballots.by_signer.contains_key(&(0, Step::Accept)));
    assert_eq!(node.get_signed_height(&keyring.0), 3);
}

#[test]
#[should_panic(expected = "known issue")]
fn copies_with_a_quorum_count_while_one_signer_is_absent() {
    let (checkpoint, mut node) = (create_checkpoint(), create_agreement(Ballots::default()));
    (0..3).for_each(|index| node.sign_report(&get_keyring(&checkpoint, index), create_base(1), true, Duration::ZERO));
    assert_eq!(node.list_unreported_signers(1, Duration::ZERO).count(), 0, "known issue: they look like old backups");
}

#[test]
fn reports_that_are_replayed_to_a_backup_soon_after_the_decision_do_not_count() {
    let (checkpoint, mut node) = (create_checkpoint(), create_agreement(Ballots::default()));
    let (keyring, base) = (get_keyring(&checkpoint, 0), create_base(1));
    (0..4).for_each(|index| node.sign_report(&get_keyring(&checkpoint, index), base, true, Duration::from_secs(1_000)));
    let reports = node.ballots.clone();
    for index in 0..3 {
        node.merge_ballots(&keyring, sign_ballot(&checkpoint, index, Ballot { step: Step::Accept, round: 0, base }))
            .unwrap();
    }
    assert_eq!(node.find_decision(), Some(base));

    let mut backup = create_agreement(Ballots::default());
    backup.merge_ballots(&keyring, reports).unwrap();
    let unreported_count = backup.list_unreported_signers(base.height, Duration::from_secs(1_030)).count();
    assert_ne!(unreported_count, 0);
}

#[test]
fn a_copy_with_a_retirement_of_9b2e6f3_may_lack_reported_blocks() {
    let directory = extract_archive("9b2e6f3-boundary");
    let config = NodeConfig::read(&directory.path().join("devnet/nodes/0/node.toml")).unwrap();
    let genesis = nilvara_config::read_genesis(&config.genesis_file).unwrap();
    let key = nilvara_config::read_key_file(&config.key_file).unwrap().public_key();
    let (mut store, mut recovered) =
        open_store(&config, &list_default_directories(&config), &genesis, &key, Default::default()).unwrap();
    recovered.legacy_signing_state =
        Some(encode(&(1_u8, 0_u64, u64::MAX, (0_u64, Hash::ZERO), 0_u64, 0_u64, None::<Certificate>)));
    store.retire_key().unwrap();
    assert!(!has_retired_log(&store, &recovered));
    store.record_last_block().unwrap();
    assert!(has_retired_log(&store, &recovered));
}

/// Opens the data directory `name` below `root` for the network `network_name`. All networks share one key and its `key-state`.
fn open_network(root: &Path, name: &str, network_name: &str, timestamp_ms: u64) -> anyhow::Result<(Store, Recovered)> {
    let genesis = Genesis::new(network_name, timestamp_ms, Profile::Fast.to_parameters(), &[], Vec::new(), &[]);
    let text =
        format!("genesis_file = 'genesis.json'\nkey_file = 'node.key'\ndata_directory = '{name}'\nhash_rate = 0.0");
    std::fs::write(root.join("node.toml"), text)?;
    let config = NodeConfig::read(&root.join("node.toml"))?;
    open_store(&config, &list_default_directories(&config), &genesis, &PublicKey([1; 32]), Default::default())
}

#[test]
fn a_key_that_has_run_on_a_successor_starts_on_no_untrusted_directory_of_its_predecessor() {
    let directory = tempfile::tempdir().unwrap();
    let (root, successor_name) = (directory.path(), format!("brokers after {}", Hash::ZERO));
    nilvara_storage::initialize_signing_state(&root.join("original"), &PublicKey([1; 32])).unwrap();
    for _ in 0..2 {
        open_network(root, "successor", &successor_name, 5).unwrap();
    }
    assert!(open_network(root, "original", "brokers", 4).unwrap().1.is_disk_trusted);
    for (name, timestamp_ms) in [("brokers", 6), ("banks", 4)] {
        open_network(root, name, name, timestamp_ms).unwrap();
    }
    let errors = [0; 2].map(|_| open_network(root, "empty", "brokers", 4).err().unwrap().to_string());
    let path = errors[1].split_once("or delete ").unwrap().1.split_once(" if that").unwrap().0;
    std::fs::remove_file(path).unwrap();
    assert!(!open_network(root, "empty", "brokers", 4).unwrap().1.is_retired);
}

/// Opens the directory `name` for node `index` of a network that release c5a38ba has retired.
fn open_retired_node(root: &Path, index: usize, name: &str) -> (Store, Recovered) {
    let mut config = NodeConfig::read(&root.join(format!("devnet/nodes/{index}/node.toml"))).unwrap();
    let genesis = nilvara_config::read_genesis(&config.genesis_file).unwrap();
    let key = nilvara_config::read_key_file(&config.key_file).unwrap().public_key();
    config.data_directory.set_file_name(name);
    open_store(&config, &list_default_directories(&config), &genesis, &key, Default::default()).unwrap()
}

#[test]
fn a_retirement_of_c5a38ba_applies_to_every_directory_once_its_log_was_opened() {
    let directory = extract_archive("c5a38ba-retired");
    for (index, name, expected) in [(0, "data", true), (0, "empty", false), (1, "data", false), (1, "empty", false)] {
        let (store, recovered) = open_retired_node(directory.path(), index, name);
        assert_eq!([recovered.is_retired, has_retired_log(&store, &recovered)], [true, expected], "{index}, {name}");
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_retirement_of_c5a38ba_applies_before_its_log_or_the_successors_was_opened() {
    let directory = extract_archive("c5a38ba-retired");
    assert!(open_retired_node(directory.path(), 0, "empty").1.is_retired, "known issue: only the log records it");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_node_that_has_retired_in_a_complete_copy_serves_its_balances() {
    let directory = extract_archive("c5a38ba-retired");
    let (store, recovered) = open_retired_node(directory.path(), 1, "data");
    assert!(has_retired_log(&store, &recovered), "known issue: the copy looks like an older backup");
}

#[test]
fn a_signer_that_proposes_is_missing_only_if_its_report_is_required() {
    for (copy_count, expected_indexes) in [(1, [2]), (3, [3])] {
        let (checkpoint, mut node) = (create_checkpoint(), create_agreement(Ballots::default()));
        for index in [1, 3] {
            node.sign_ballots(Duration::ZERO, &get_keyring(&checkpoint, index), Some(create_base(1)));
        }
        for index in 0..copy_count {
            node.sign_report(&get_keyring(&checkpoint, index), create_base(1), true, Duration::ZERO);
        }
        let missing_keys = Vec::from_iter(node.list_missing_signers(Duration::ZERO).map(|signer| signer.key));
        assert_eq!(missing_keys, expected_indexes.map(|index| checkpoint.table.signers[index].key));
    }
}

#[test]
fn a_backup_beside_originals_with_60_percent_decides_no_base_below_a_final_block() {
    // Signers 0 to 2 have committed height 2. Signer 0 has restored a backup, 1 denies that block, and 2 is absent.
    let mut checkpoint = create_checkpoint();
    checkpoint.table.signers.iter_mut().zip([35, 27, 5, 33]).for_each(|(signer, weight)| signer.weight = weight);
    let mut node = Agreement::new(checkpoint.clone(), Ballots::default(), ROUND_TIMEOUT);
    for index in [0, 1, 3] {
        node.sign_report(&get_keyring(&checkpoint, index), create_base(1), index == 0, Duration::ZERO);
    }
    let is_backup_trusted = node.list_unreported_signers(1, Duration::ZERO).next().is_none();
    for index in [0, 1, 3].repeat(2).into_iter().filter(|index| *index != 0 || is_backup_trusted) {
        node.sign_ballots(Duration::ZERO, &get_keyring(&checkpoint, index), Some(create_base(1)));
    }
    assert_eq!(node.find_decision(), None);
}
