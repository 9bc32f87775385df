//! Recovery in place (section G).

use std::{collections::BTreeMap, time::Duration};

use nilvara_consensus::{
    Conflict, Input, LaterBlocks, RecoveryCommand, RecoveryPromise, RecoveryRefusal, RecoveryWait, RivalVerdict,
};
use nilvara_types::{
    Checkpoint, ConfirmedRecoveries, ConsensusMessage, FinalityProof, Hash, Parameters, PendingReason, Phase, Pledge,
    Profile, ProofError, RecoveryCertificate, RecoveryError, RecoveryMessage, RecoveryProposal, SecretKey,
    verify_batch,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    cluster::{Cluster, Disk},
    signer_bound::restore_node_after_departure,
};

const BEGIN: RecoveryCommand = build_begin_command(false, Vec::new());

const fn build_begin_command(is_restart: bool, abandoned_hashes: Vec<Hash>) -> RecoveryCommand {
    RecoveryCommand::Begin { is_restart, excluded_keys: Vec::new(), abandoned_hashes }
}

impl Cluster {
    fn run_command(&mut self, index: usize, command: RecoveryCommand) -> Result<(), RecoveryRefusal> {
        self.nodes[index].inputs.push(Input::RecoveryCommand { request_id: 0, command });
        self.run_steps(1);
        self.nodes[index].recovery_result.take().unwrap()
    }

    fn approve_proposal(&mut self, index: usize, hash: Hash, is_confirmed: bool) -> Result<(), RecoveryRefusal> {
        self.run_command(index, RecoveryCommand::Approve { hash, confirms_lost_signers: is_confirmed })
    }

    /// Steps without comparing the chains of the nodes.
    #[track_caller]
    pub fn wait_until(&mut self, max_seconds: usize, condition: impl Fn(&Self) -> bool) {
        for _ in 0..8 * max_seconds {
            if condition(self) {
                return;
            }
            self.run_steps(1);
        }
        panic!("timeout: {:#?}", Vec::from_iter((0..self.nodes.len()).map(|index| self.get_status(index))));
    }

    fn find_proposal(&self, index: usize) -> Option<RecoveryProposal> {
        self.get_status(index).recovery.proposal.map(|status| status.proposal)
    }

    /// Returns the proposal on which the nodes agree once all of them have begun.
    #[track_caller]
    fn begin_recovery(&mut self, indexes: &[usize]) -> RecoveryProposal {
        indexes.iter().for_each(|&index| self.run_command(index, BEGIN).unwrap());
        self.wait_for_proposal(indexes)
    }

    #[track_caller]
    fn wait_for_proposal(&mut self, indexes: &[usize]) -> RecoveryProposal {
        self.wait_until(40, |cluster| {
            let first = cluster.find_proposal(indexes[0]);
            first.is_some() && indexes.iter().all(|&index| cluster.find_proposal(index) == first)
        });
        self.find_proposal(indexes[0]).unwrap()
    }

    /// Expects the nodes to finalize `height_count` blocks above all that they have prepared.
    #[track_caller]
    fn expect_finality(&mut self, indexes: &[usize], height_count: u64) {
        let height = indexes.iter().map(|&index| self.get_status(index).tip_height).max().unwrap() + height_count;
        self.wait_until(60, |cluster| indexes.iter().all(|&index| cluster.get_status(index).final_height >= height));
        // This compares the stored chains, including those of lost nodes.
        self.run_seconds(0.0);
        assert_eq!(self.penalty_count, 0);
    }

    #[track_caller]
    fn recover_network(&mut self, indexes: &[usize], height_count: u64) -> RecoveryProposal {
        let proposal = self.begin_recovery(indexes);
        for &index in indexes {
            self.approve_proposal(index, proposal.compute_hash(), proposal.needs_confirmation).unwrap();
        }
        self.expect_finality(indexes, height_count);
        proposal
    }

    /// Restarts a node from `copy`, beside what its driver has stored with the key.
    fn restore_node(&mut self, index: usize, copy: Disk) {
        self.options.recovery_promise = self.nodes[index].promise.clone().unwrap();
        self.restart_node(index, Some(copy));
        self.options.recovery_promise = RecoveryPromise::default();
    }

    /// Restarts a node from `copy`, on a machine that lacks what its driver has stored with the key.
    fn restore_node_without_promise(&mut self, index: usize, copy: Disk) {
        self.nodes[index].promise = Some(RecoveryPromise { is_incomplete: true, ..RecoveryPromise::default() });
        self.restore_node(index, copy);
    }

    fn lose_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            (self.nodes[index].is_paused, self.nodes[index].side) = (true, 9);
        }
    }

    fn return_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.nodes[index].side = 0;
            self.restart_node(index, None);
        }
    }

    fn verify_epoch_proofs(&self, index: usize, confirmed: &ConfirmedRecoveries) -> Result<Checkpoint, ProofError> {
        let mut proofs = self.nodes[index].disk.epoch_proofs.values();
        proofs.try_fold(Checkpoint::from_genesis(&self.genesis), |checkpoint, proof| {
            checkpoint.verify_signatures(&proof.finality, confirmed, verify_batch)?;
            checkpoint.check_epoch_headers(proof)
        })
    }

    /// Returns a recovery at node 0's tip that the keys of the nodes at `indexes` have approved.
    fn forge_recovery(&self, indexes: &[usize], nonce: u64) -> RecoveryCertificate {
        let (status, keys) = (self.get_status(0), indexes.iter().map(|&index| &self.nodes[index].key));
        let proposal = RecoveryProposal {
            network_id: self.genesis.compute_network_id(),
            number: 1,
            base_height: status.tip_height,
            base_hash: status.tip_hash,
            needs_confirmation: false,
            attacker_share: 0,
            bounds: Default::default(),
            reporters: keys.clone().map(|key| (key.public_key(), Pledge { nonce, is_binding: true })).collect(),
        };
        let approvals = BTreeMap::from_iter(keys.map(|key| (key.public_key(), key.sign(&proposal.compute_hash()))));
        RecoveryCertificate { proposal, approvals }
    }

    fn inject_recovery(&mut self, index: usize, certificate: RecoveryCertificate) {
        let message = RecoveryMessage { certificates: vec![certificate], ..RecoveryMessage::default() };
        self.inject_message(index, ConsensusMessage::Recovery(message.into()));
        self.run_steps(2);
    }
}

fn start_cluster(node_count: usize, epoch_length: u64) -> Cluster {
    let mut cluster = Cluster::with_epoch_length(node_count, epoch_length);
    cluster.wait_until(30, |cluster| cluster.get_status(0).final_height > 0);
    cluster
}

/// Loses two of five nodes `step_count` steps after `tip_height`, and recovers. Returns the epoch and the height of the base,
/// and the lost keys' share of the weight after the next boundary.
fn recover_near_boundary(tip_height: u64, step_count: usize, is_extended: bool) -> ((u64, u64), f64) {
    const EPOCH_LENGTH: u64 = 12;
    let mut cluster = start_cluster(5, EPOCH_LENGTH);
    if is_extended {
        // Restarted signers do not commit the next two heights, so the boundary stays open.
        cluster.wait_until(30, |cluster| cluster.get_status(0).tip_height >= 23);
        [3, 4].into_iter().for_each(|index| cluster.restart_node(index, None));
    }
    cluster.wait_until(30, |cluster| cluster.get_status(0).tip_height >= tip_height);
    cluster.run_steps(step_count);
    cluster.lose_nodes([3, 4]);
    let proposal = cluster.begin_recovery(&[0, 1, 2]);
    let position = (cluster.get_status(0).signing.epoch, proposal.base_height);
    cluster.recover_network(&[0, 1, 2], EPOCH_LENGTH + 2);

    let result = cluster.verify_epoch_proofs(0, &ConfirmedRecoveries::new());
    assert!(matches!(result, Err(ProofError::Recovery(RecoveryError::Unconfirmed(_)))), "{result:?}");
    let table = cluster.verify_epoch_proofs(0, &[proposal.compute_hash()].into()).unwrap().table;
    let lost_weight = table.sum_weight(|key| !proposal.reporters.contains_key(key));
    (position, lost_weight as f64 / table.compute_total_weight() as f64)
}

#[test]
fn the_survivors_recover_at_every_offset_from_a_boundary() {
    let mut positions = std::collections::BTreeSet::new();
    let offsets = [(23, 0), (24, 0), (25, 0), (25, 1), (25, 2), (25, 6), (26, 0)].map(|offset| (offset, false));
    for ((tip_height, step_count), is_extended) in offsets.into_iter().chain([((24, 0), true), ((25, 0), true)]) {
        let (position, lost_share) = recover_near_boundary(tip_height, step_count, is_extended);
        positions.insert(position);
        assert!(lost_share < 0.01, "a share of {lost_share} from {position:?}");
    }
    assert!(positions.is_superset(&[(1, 23), (1, 24), (2, 24), (2, 25)].into()), "{positions:?}");
}

/// That block is the whole epoch. It cannot carry the survivors' votes from the stall, which are on its parent.
#[test]
fn lost_keys_keep_under_a_hundredth_of_the_weight_if_the_first_new_block_ends_the_epoch() {
    let (position, lost_share) = recover_near_boundary(23, 0, false);
    assert_eq!(position, (1, 23));
    assert!(lost_share < 0.01, "a share of {lost_share}");
}

#[test]
fn two_thirds_recover_without_a_confirmation_and_a_returning_node_follows_by_itself() {
    let mut cluster = start_cluster(3, 1_024);
    cluster.nodes[2].side = 1;
    let proposal = cluster.recover_network(&[0, 1], 4);
    assert!(!proposal.needs_confirmation);
    cluster.nodes[2].side = 0;
    cluster.connect_nodes();
    cluster.expect_finality(&[0, 1, 2], 4);
    assert_eq!(cluster.get_status(2).signing.own_weight_share, 0.0);
}

#[test]
fn no_side_of_a_partition_recovers_without_a_confirmation() {
    let mut cluster = start_cluster(4, 1_024);
    (cluster.nodes[2].side, cluster.nodes[3].side) = (1, 1);
    for side in [[0, 1], [2, 3]] {
        let hash = cluster.begin_recovery(&side).compute_hash();
        assert_eq!(cluster.approve_proposal(side[0], hash, false), Err(RecoveryRefusal::Unconfirmed));
    }
    (cluster.nodes[2].side, cluster.nodes[3].side) = (0, 0);
    cluster.connect_nodes();
    (0..4).for_each(|index| cluster.run_command(index, RecoveryCommand::Abort).unwrap());
    cluster.expect_finality(&[0, 1, 2, 3], 4);
    let status = cluster.get_status(0).recovery;
    assert_eq!((status.recovery_count, status.reported_weight_share), (0, 0.0));
}

#[test]
fn a_third_gets_no_proposal() {
    let mut cluster = start_cluster(3, 1_024);
    cluster.lose_nodes([1, 2]);
    cluster.run_command(0, BEGIN).unwrap();
    cluster.run_seconds(40.0);
    assert_eq!(cluster.get_status(0).recovery.wait_reason, Some(RecoveryWait::InsufficientWeight));
}

#[test]
fn a_node_that_has_not_confirmed_stops_until_it_does() {
    let mut cluster = start_cluster(5, 1_024);
    (cluster.nodes[3].side, cluster.nodes[4].side) = (1, 1);
    let hash = cluster.recover_network(&[0, 1, 2], 4).compute_hash();
    cluster.nodes[3].side = 0;
    cluster.connect_nodes();
    cluster.run_seconds(5.0);
    cluster.restart_node(3, None);
    cluster.run_seconds(5.0);
    let status = cluster.get_status(3);
    assert!(status.withheld_reason.is_some() && !status.signing.is_signing && !status.recovery.is_reporting);
    assert_eq!(cluster.find_proposal(3).unwrap().compute_hash(), hash);
    assert_eq!(cluster.approve_proposal(3, hash, false), Err(RecoveryRefusal::Unconfirmed));
    cluster.approve_proposal(3, hash, true).unwrap();
    cluster.expect_finality(&[0, 1, 2, 3], 4);
}

#[test]
fn a_node_that_knows_a_certificate_approves_no_rival_until_its_operator_abandons_it() {
    let mut cluster = start_cluster(5, 1_024);
    (cluster.nodes[3].side, cluster.nodes[4].side) = (1, 1);
    let rival_hash = cluster.begin_recovery(&[3, 4]).compute_hash();
    let hash = cluster.recover_network(&[0, 1, 2], 4).compute_hash();
    (cluster.nodes[3].side, cluster.nodes[4].side) = (0, 0);
    cluster.connect_nodes();
    cluster.run_seconds(30.0);
    assert_eq!(cluster.wait_for_proposal(&[3, 4]).compute_hash(), hash);
    assert_eq!(cluster.approve_proposal(3, rival_hash, true), Err(RecoveryRefusal::OtherCertificate(hash)));

    cluster.lose_nodes(0..3);
    for index in [3, 4] {
        cluster.run_command(index, build_begin_command(false, vec![hash])).unwrap();
        cluster.restart_node(index, None);
    }
    cluster.wait_until(40, |cluster| {
        [3, 4].iter().all(|&index| cluster.find_proposal(index).is_some_and(|found| found.compute_hash() != hash))
    });
    let rival = cluster.wait_for_proposal(&[3, 4]);
    [3, 4].into_iter().for_each(|index| cluster.approve_proposal(index, rival.compute_hash(), true).unwrap());
    cluster.wait_until(60, |cluster| cluster.get_status(3).final_height > rival.base_height);
}

#[test]
fn a_recovery_survives_a_restart_of_all_nodes_after_each_step() {
    let survivors = [0, 1, 2];
    for step_count in [1, 6, 12, 24] {
        let mut cluster = start_cluster(5, 16);
        cluster.wait_until(30, |cluster| cluster.get_status(0).tip_height.is_multiple_of(16));
        cluster.lose_nodes([3, 4]);
        let restart_nodes =
            |cluster: &mut Cluster| survivors.iter().for_each(|&index| cluster.restart_node(index, None));
        let proposal = cluster.begin_recovery(&survivors);
        restart_nodes(&mut cluster);
        assert_eq!(cluster.wait_for_proposal(&survivors), proposal);
        let hash = proposal.compute_hash();
        cluster.approve_proposal(0, hash, true).unwrap();
        restart_nodes(&mut cluster);
        assert_eq!(cluster.run_command(0, RecoveryCommand::Abort), Err(RecoveryRefusal::AlreadyApproved(hash)));
        assert_eq!(cluster.wait_for_proposal(&survivors), proposal);
        [1, 2].into_iter().for_each(|index| cluster.approve_proposal(index, hash, true).unwrap());
        cluster.run_steps(step_count);
        restart_nodes(&mut cluster);
        cluster.expect_finality(&survivors, 4);
    }
}

#[test]
fn a_second_recovery_follows_the_first_with_or_without_a_block_between() {
    for has_block_between in [false, true] {
        let mut cluster = start_cluster(5, 16);
        cluster.wait_until(30, |cluster| cluster.get_status(0).tip_height.is_multiple_of(16));
        cluster.lose_nodes([3, 4]);
        let first = cluster.begin_recovery(&[0, 1, 2]);
        [2, 1, 0].into_iter().for_each(|index| cluster.approve_proposal(index, first.compute_hash(), true).unwrap());
        if has_block_between {
            cluster.expect_finality(&[0, 1, 2], 2);
        }
        cluster.lose_nodes([2]);
        cluster.wait_until(10, |cluster| (0..2).all(|index| cluster.get_status(index).recovery.recovery_count == 1));
        let second = cluster.recover_network(&[0, 1], 18);
        assert_eq!((second.number, second.base_hash != first.base_hash), (2, has_block_between));
        let confirmed = [first.compute_hash(), second.compute_hash()].into();
        assert!(cluster.verify_epoch_proofs(0, &confirmed).unwrap().epoch > second.base_height / 16);
    }
}

#[test]
fn old_disks_recover_only_at_the_block_of_the_trusted_one() {
    let mut cluster = start_cluster(4, 1_024);
    let backups = Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.clone()));
    cluster.run_seconds(8.0);
    let final_height = cluster.get_status(0).final_height;
    (1..4).for_each(|index| cluster.restart_node(index, Some(backups[index].clone())));
    let proposal = cluster.recover_network(&[0, 1, 2, 3], 4);
    assert!(proposal.needs_confirmation && proposal.base_height >= final_height);
    assert!((0..4).all(|index| cluster.get_status(index).signing.is_disk_trusted));
}

#[test]
fn a_copy_of_the_disk_cannot_use_its_pledge() {
    let mut cluster = start_cluster(3, 1_024);
    cluster.lose_nodes([2]);
    let proposal = cluster.begin_recovery(&[0, 1]);
    cluster.approve_proposal(1, proposal.compute_hash(), false).unwrap();
    cluster.restart_node(0, Some(cluster.nodes[0].disk.clone()));
    cluster.run_seconds(3.0);
    assert_eq!(cluster.approve_proposal(0, proposal.compute_hash(), false), Err(RecoveryRefusal::MissingPledge));

    cluster.run_command(1, build_begin_command(true, Vec::new())).unwrap();
    assert!(cluster.recover_network(&[0, 1], 4).needs_confirmation);
}

#[test]
fn a_faulty_reporter_cannot_get_a_base_below_a_commit_approved() {
    let mut cluster = start_cluster(5, 1_024);
    let old_tip = cluster.get_status(0);
    cluster.run_seconds(2.0);
    cluster.lose_nodes([3, 4]);
    let proposal = cluster.begin_recovery(&[0, 1, 2]);
    let proposal = RecoveryProposal { base_height: old_tip.tip_height, base_hash: old_tip.tip_hash, ..proposal };
    let (key, hash) = (&cluster.nodes[2].key, proposal.compute_hash());
    cluster
        .inject_recovery(0, RecoveryCertificate { proposal, approvals: [(key.public_key(), key.sign(&hash))].into() });
    assert_eq!(cluster.approve_proposal(0, hash, true), Err(RecoveryRefusal::Base(old_tip.tip_height)));
}

#[test]
fn stolen_keys_halt_a_node_with_a_rival_of_its_recovery() {
    for is_rival_a_commit in [false, true] {
        let mut cluster = start_cluster(4, 1_024);
        cluster.lose_nodes(1..4);
        cluster.run_seconds(1.0);
        let [first, second] = [1, 2].map(|nonce| cluster.forge_recovery(&[1, 2, 3], nonce));
        let commit = cluster.forge_certificate(first.proposal.base_height + 1, Hash([1; 32]), Phase::Commit);
        cluster.inject_recovery(0, first);
        assert_eq!((cluster.get_status(0).recovery.recovery_count, cluster.get_status(0).conflict_height), (1, None));
        match is_rival_a_commit {
            true => cluster.inject_message(0, ConsensusMessage::Certificate(commit)),
            false => cluster.inject_recovery(0, second),
        }
        cluster.run_steps(1);
        assert_eq!(cluster.get_status(0).withheld_reason, Some(PendingReason::Halted));
    }
}

#[test]
fn a_confirmation_replaces_a_recovery_that_has_committed_nothing() {
    let mut cluster = start_cluster(5, 1_024);
    cluster.lose_nodes([4]);
    cluster.nodes[2].side = 1;
    cluster.nodes[3].side = 1;
    cluster.run_seconds(3.0);
    cluster.inject_recovery(3, cluster.forge_recovery(&[0, 1, 2, 4], 1));
    cluster.nodes[2].is_paused = true;
    assert_eq!(cluster.get_status(3).recovery.recovery_count, 1);
    let hash = cluster.recover_network(&[0, 1], 4).compute_hash();
    cluster.nodes[3].side = 0;
    cluster.connect_nodes();
    assert_eq!(cluster.wait_for_proposal(&[3]).compute_hash(), hash);
    cluster.approve_proposal(3, hash, true).unwrap();
    cluster.expect_finality(&[0, 1, 3], 4);
}

#[test]
fn a_key_in_handover_recovers_with_its_weight() {
    for loss_height in [14, 16, 17] {
        let mut cluster = start_cluster(5, 16);
        let old_key = std::mem::replace(&mut cluster.nodes[0].key, SecretKey::derive_insecure("handover", 0));
        cluster.nodes[0].disk.previous_key = Some(old_key);
        cluster.restart_node(0, None);
        cluster.wait_until(60, |cluster| cluster.get_status(1).tip_height >= loss_height + 16);
        cluster.lose_nodes([3, 4]);
        cluster.recover_network(&[0, 1, 2], 18);
        assert!(cluster.get_status(0).signing.own_weight_share > 0.3);
    }
}

/// The lost nodes hear the survivors for a while, so they can have final blocks that the survivors have not even committed.
fn run_random_recovery(seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let (node_count, survivor_count) = [(5, 3), (3, 2), (4, 2), (7, 4)][random.random_range(0..4)];
    let parameters =
        Parameters { initial_vote_work: 1, epoch_length: 16, snapshot_interval: 4, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_parameters(node_count, parameters);
    cluster.wait_until(30, |cluster| cluster.get_status(0).final_height > 0);
    cluster.run_steps(random.random_range(0..80));
    for node in &mut cluster.nodes[survivor_count..] {
        node.send_delay = Duration::from_millis(random.random_range(0..1_000));
    }
    cluster.run_steps(random.random_range(0..24));
    cluster.lose_nodes(survivor_count..node_count);
    // A long stall expires votes, and starts the backoff.
    cluster.run_seconds([0.0, 45.0][random.random_range(0..2)]);
    let survivors = Vec::from_iter(0..survivor_count);
    let mut disturb_nodes = |cluster: &mut Cluster| {
        cluster.run_steps(random.random_range(0..12));
        for index in survivors.iter().copied().filter(|_| random.random_bool(0.25)) {
            cluster.nodes[index].disk.snapshot = cluster.nodes[index].latest_snapshot.clone();
            cluster.restart_node(index, None);
        }
    };
    for &index in &survivors {
        disturb_nodes(&mut cluster);
        cluster.run_command(index, BEGIN).unwrap();
    }
    let proposal = cluster.wait_for_proposal(&survivors);
    for &index in &survivors {
        disturb_nodes(&mut cluster);
        let status = |cluster: &Cluster| cluster.get_status(index).recovery;
        cluster.wait_until(40, |cluster| status(cluster).proposal.is_some() || status(cluster).recovery_count == 1);
        cluster.approve_proposal(index, proposal.compute_hash(), proposal.needs_confirmation).unwrap();
    }
    (0..3).for_each(|_| disturb_nodes(&mut cluster));
    cluster.expect_finality(&survivors, 18);
    disturb_nodes(&mut cluster);
    cluster.expect_finality(&survivors, 2);
    for &index in &survivors {
        cluster.verify_epoch_proofs(index, &[proposal.compute_hash()].into()).unwrap();
    }
}

#[test]
fn random_losses_and_restarts_lose_no_final_block() {
    (0..8).for_each(run_random_recovery);
}

#[test]
fn approving_a_recovery_again_succeeds_after_any_number_of_epochs() {
    let mut cluster = start_cluster(5, 12);
    cluster.lose_nodes([3, 4]);
    let hash = cluster.recover_network(&[0, 1, 2], 4 * 12).compute_hash();
    assert!(cluster.get_status(0).recovery.followed_proposals.is_empty());
    assert_eq!(cluster.approve_proposal(0, hash, true), Ok(()));
    assert_eq!(cluster.approve_proposal(0, Hash::ZERO, true), Err(RecoveryRefusal::UnknownProposal(Hash::ZERO)));
}

#[test]
fn a_recovery_resumes_a_restored_node_beside_a_key_with_a_third() {
    let mut cluster = restore_node_after_departure([17, 16, 16], 1, true);
    assert!(!cluster.get_status(1).signing.is_signing);
    cluster.recover_network(&[0, 1, 2], 4);
    let signing = cluster.get_status(1).signing;
    assert!(signing.is_signing && signing.is_disk_trusted, "{signing:?}");
}

#[test]
fn a_restored_survivor_signs_nothing_with_the_returning_signers() {
    for is_followed in [false, true] {
        let mut cluster = start_cluster(5, 1_024);
        cluster.lose_nodes(2..5);
        let backup = cluster.nodes[0].disk.clone();
        let proposal = cluster.begin_recovery(&[0, 1]);
        for index in 0..1 + usize::from(is_followed) {
            cluster.approve_proposal(index, proposal.compute_hash(), true).unwrap();
        }
        cluster.run_seconds(8.0);
        cluster.lose_nodes([1]);
        cluster.restore_node(0, backup);
        cluster.return_nodes(2..5);
        cluster.run_steps(8 * 20);
        assert!(cluster.get_status(2).committed_height <= proposal.base_height, "is_followed: {is_followed}");
        assert_eq!(cluster.get_status(0).recovery.recovery_count, u32::from(is_followed));
    }
}

#[test]
fn an_abandoned_recovery_is_never_offered_or_approved() {
    let mut cluster = start_cluster(5, 1_024);
    (cluster.nodes[3].side, cluster.nodes[4].side) = (1, 1);
    let (backup, hash) = (cluster.nodes[3].disk.clone(), cluster.recover_network(&[3, 4], 4).compute_hash());
    (cluster.nodes[3].side, cluster.nodes[4].side) = (0, 0);
    cluster.connect_nodes();
    assert_eq!(cluster.wait_for_proposal(&[0, 1, 2]).compute_hash(), hash);
    for index in 0..4 {
        cluster.run_command(index, build_begin_command(false, vec![hash])).unwrap();
        assert_eq!(cluster.find_proposal(index), None);
        assert_eq!(cluster.approve_proposal(index, hash, true), Err(RecoveryRefusal::Abandoned(hash)));
    }
    let proposal = cluster.wait_for_proposal(&[0, 1, 2]);
    (0..3).for_each(|index| cluster.approve_proposal(index, proposal.compute_hash(), true).unwrap());

    // A former follower starts over beside a peer that still follows the abandoned recovery.
    cluster.options.confirmed_recoveries.insert(hash);
    cluster.restore_node(3, backup);
    assert_eq!(cluster.wait_for_proposal(&[3]), proposal);
    cluster.approve_proposal(3, proposal.compute_hash(), true).unwrap();
    cluster.wait_until(30, |cluster| cluster.get_status(3).final_height > proposal.base_height);
    for index in 0..4 {
        let status = cluster.get_status(index).recovery;
        assert_eq!((status.followed_proposals, status.proposal.is_none()), (vec![proposal.clone()], true));
        assert_eq!(status.trust.abandoned_hashes, [hash].into());
    }
}

#[test]
fn no_reporter_offers_or_approves_a_proposal_while_a_peer_of_one_claims_later_blocks() {
    let mut cluster = start_cluster(5, 1_024);
    cluster.lose_nodes([3, 4]);
    let hash = cluster.begin_recovery(&[0, 1, 2]).compute_hash();
    let claim = LaterBlocks { claimed_height: 900, is_awaited: true, unavailable_height: 0 };
    cluster.nodes[0].inputs.push(Input::LaterBlocks(claim));
    cluster.run_seconds(2.0);
    for (index, expected) in [(0, RecoveryWait::Claimed(900)), (1, RecoveryWait::Behind)] {
        assert_eq!(cluster.get_status(index).recovery.wait_reason, Some(expected));
        assert_eq!(cluster.approve_proposal(index, hash, true), Err(RecoveryRefusal::Behind));
    }
    cluster.nodes[0].inputs.push(Input::LaterBlocks(LaterBlocks { is_awaited: false, ..claim }));
    cluster.recover_network(&[0, 1, 2], 4);
}

#[test]
fn a_proven_block_that_no_node_has_allows_only_a_confirmed_recovery() {
    let mut cluster = start_cluster(3, 1_024);
    cluster.lose_nodes([2]);
    let later_blocks = LaterBlocks { unavailable_height: 900, ..LaterBlocks::default() };
    (0..2)
        .for_each(|index| cluster.nodes[index].inputs.extend([Input::Syncing(true), Input::LaterBlocks(later_blocks)]));
    assert!(cluster.begin_recovery(&[0, 1]).needs_confirmation);
    cluster.run_command(0, RecoveryCommand::Abort).unwrap();
    assert_eq!(cluster.get_status(0).withheld_reason, Some(PendingReason::Syncing));
}

#[test]
fn the_report_of_a_key_that_has_left_the_table_is_dropped() {
    let parameters =
        Parameters { initial_vote_work: 1, epoch_length: 32, window_epochs: 4, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_parameters(5, parameters);
    cluster.wait_until(30, |cluster| cluster.get_status(0).final_height > 0);
    cluster.run_command(4, BEGIN).unwrap();
    cluster.run_seconds(2.0);
    cluster.lose_nodes([4]);
    cluster.wait_until(120, |cluster| cluster.get_status(0).signing.signer_count == 4);
    cluster.restart_node(1, None);
    cluster.expect_finality(&[0, 1], 2);
    cluster.lose_nodes([2, 3]);
    assert_eq!(cluster.begin_recovery(&[0, 1]).reporters.len(), 2);
}

#[test]
fn a_recovery_after_lost_work_requires_an_attainable_share_of_the_commits() {
    let parameters = Parameters { window_epochs: 2, epoch_length: 80, ..crate::signer_bound::create_parameters() };
    let mut cluster = Cluster::with_weights(&[1, 1, 1, 1, 0, 0], parameters);
    cluster.nodes.iter_mut().zip([5, 4, 4, 5, 4, 4]).for_each(|(node, vote_count)| node.votes_per_step = vote_count);
    cluster.wait_until(240, |cluster| cluster.get_status(0).final_height > 245);
    cluster.lose_nodes([3]);
    cluster.run_seconds(8.0);
    let proposal = cluster.begin_recovery(&[0, 1, 2, 4, 5]);
    let required_share = proposal.bounds.get_intersection_share();
    assert!(required_share < 1.0, "a commit after the recovery needs a share of {required_share}");
    cluster.nodes.iter_mut().for_each(|node| node.votes_per_step = 12);
    cluster.recover_network(&[0, 1, 2, 4, 5], 4);
    assert!(cluster.get_status(0).final_height < proposal.base_height.next_multiple_of(80));
}

#[test]
fn a_recovery_that_only_a_snapshot_shows_binds_the_key() {
    let mut cluster = start_cluster(5, 12);
    cluster.lose_nodes(2..5);
    let backup = cluster.nodes[0].disk.clone();
    let proposal = cluster.recover_network(&[0, 1], 4 * 12);
    cluster.nodes[0].disk.snapshot = cluster.nodes[0].latest_snapshot.clone();
    // This engine starts without a promise, and neither its record nor its snapshot has the certificate.
    cluster.restart_node(0, None);
    cluster.expect_finality(&[0, 1], 2);
    assert!(cluster.get_status(0).recovery.followed_proposals.is_empty());

    cluster.lose_nodes([1]);
    cluster.restore_node(0, backup);
    cluster.return_nodes(2..5);
    cluster.run_steps(8 * 20);
    assert!(cluster.get_status(2).committed_height <= proposal.base_height);
}

#[test]
fn a_survivor_without_its_promise_signs_nothing_with_the_returning_signers() {
    let mut cluster = start_cluster(5, 12);
    cluster.lose_nodes(2..5);
    let backup = cluster.nodes[0].disk.clone();
    let base_height = cluster.recover_network(&[0, 1], 4).base_height;
    cluster.lose_nodes([1]);
    cluster.restore_node_without_promise(0, backup);
    cluster.return_nodes(2..5);
    cluster.run_steps(8 * 20);
    let status = cluster.get_status(0);
    assert!(status.final_height <= base_height && cluster.get_status(2).committed_height <= base_height, "{status:?}");
    assert_eq!(status.signing.required_report_share, Some(2.0 / 3.0));
}

#[test]
fn a_key_without_its_promise_resumes_once_the_reports_exclude_a_recovery() {
    let mut cluster = start_cluster(5, 1_024);
    let backups = [0, 1].map(|index| cluster.nodes[index].disk.clone());
    cluster.restore_node_without_promise(0, backups[0].clone());
    cluster.restart_node(1, Some(backups[1].clone()));
    cluster.expect_finality(&[0, 1, 2], 8);
    assert_eq!(cluster.nodes[0].promise, Some(RecoveryPromise::default()));
}

#[test]
fn a_restored_approver_signs_once_its_approval_has_expired() {
    let mut cluster = start_cluster(5, 1_024);
    cluster.lose_nodes(2..5);
    let backup = cluster.nodes[0].disk.clone();
    let hash = cluster.begin_recovery(&[0, 1]).compute_hash();
    cluster.approve_proposal(0, hash, true).unwrap();
    cluster.restore_node(0, backup);
    assert_eq!(cluster.get_status(0).recovery.promised_hash, Some(hash));
    cluster.run_command(1, RecoveryCommand::Abort).unwrap();
    cluster.return_nodes(2..5);
    cluster.wait_until(40, |cluster| cluster.get_status(0).signing.is_signing);
}

/// Returns a cluster whose nodes 0 and 1 have followed two confirmed recoveries, their earlier disks, and the proposals.
fn recover_network_twice() -> (Cluster, [Disk; 2], [RecoveryProposal; 2]) {
    let mut cluster = start_cluster(5, 1_024);
    let backups = [0, 1].map(|index| cluster.nodes[index].disk.clone());
    cluster.run_seconds(2.0);
    cluster.lose_nodes([3, 4]);
    let first = cluster.recover_network(&[0, 1, 2], 4);
    cluster.lose_nodes([2]);
    let second = cluster.recover_network(&[0, 1], 4);
    (cluster, backups, [first, second])
}

#[test]
fn restored_survivors_sign_after_a_recovery_with_a_lower_number_than_an_abandoned_one() {
    let (mut cluster, backups, proposals) = recover_network_twice();
    backups.into_iter().enumerate().for_each(|(index, backup)| cluster.restore_node(index, backup));
    let hashes = Vec::from_iter(proposals.iter().map(RecoveryProposal::compute_hash));
    (0..2).for_each(|index| cluster.run_command(index, build_begin_command(false, hashes.clone())).unwrap());
    let proposal = cluster.wait_for_proposal(&[0, 1]);
    (0..2).for_each(|index| cluster.approve_proposal(index, proposal.compute_hash(), true).unwrap());
    cluster.wait_until(60, |cluster| cluster.get_status(0).final_height > proposal.base_height + 2);
}

#[test]
fn a_restored_survivor_refuses_the_blocks_that_any_confirmed_recovery_omits() {
    let (mut cluster, [backup, _], [first, _]) = recover_network_twice();
    let mut certificate = Checkpoint::from_genesis(&cluster.genesis).build_base_certificate(&first);
    (certificate.statement.height, certificate.statement.phase) = (first.base_height + 1, Phase::Commit);
    let proof = FinalityProof { headers: Vec::new(), certificate, recoveries: Vec::new() };
    cluster.restore_node(0, backup);
    assert_eq!(cluster.get_status(0).recovery.trust.judge_extension(&proof, 1_024), RivalVerdict::Superseded);
}

#[test]
fn a_begin_on_a_disk_from_before_the_last_recovery_counts_for_the_next_one() {
    for uses_snapshot in [false, true] {
        let parameters = Parameters { initial_vote_work: 1, snapshot_interval: 16, ..Profile::Fast.to_parameters() };
        let mut cluster = Cluster::with_parameters(5, parameters);
        cluster.run_seconds(8.0);
        cluster.lose_nodes([3, 4]);
        let backup = cluster.nodes[0].disk.clone();
        cluster.recover_network(&[0, 1, 2], if uses_snapshot { 24 } else { 2 });
        cluster.lose_nodes([2]);
        let disk = Disk { snapshot: cluster.nodes[0].latest_snapshot.clone(), ..cluster.nodes[0].disk.clone() };
        cluster.nodes[0].side = 1;
        cluster.restore_node_without_promise(0, backup);
        cluster.run_command(0, BEGIN).unwrap();
        cluster.nodes[0].side = 0;
        if uses_snapshot {
            cluster.nodes[0].disk = Disk { signing_state: cluster.nodes[0].disk.signing_state.clone(), ..disk };
            cluster.restart_node(0, None);
        } else {
            let blocks = disk.stored_blocks.iter().map(|(block, _)| block.clone()).collect();
            cluster.nodes[0].inputs.push(Input::CommittedBlocks { blocks, certificate: disk.certificate });
        }
        cluster.run_seconds(2.0);
        let status = cluster.get_status(0).recovery;
        assert_eq!((status.recovery_count, status.is_reporting), (1, true), "uses_snapshot: {uses_snapshot}");
        cluster.wait_until(20, |cluster| !cluster.get_status(1).recovery.reporters.is_empty());
    }
}

#[test]
fn a_node_learns_from_a_third_of_the_weight_that_it_has_halted_on_unverifiable_evidence() {
    let mut cluster = start_cluster(7, 1_024);
    let mut certificate = cluster.forge_certificate(3, Hash([1; 32]), Phase::Commit);
    certificate.statement.boundary = Hash([2; 32]);
    for (index, height, expected) in [(0, 1, None), (1, 3, None), (2, 3, Some(3))] {
        let evidence = Box::new([certificate.clone(), certificate.clone()]);
        cluster.nodes[index].inputs.push(Input::Conflict(Conflict { evidence, height }));
        cluster.run_seconds(10.0);
        let status = cluster.get_status(6);
        assert_eq!((status.disputed_height, status.conflict_height), (expected, None), "{index}");
    }
    // The halted nodes return without their evidence.
    (0..3).for_each(|index| cluster.restart_node(index, None));
    cluster.run_seconds(2.0);
    assert_eq!(cluster.get_status(6).disputed_height, Some(3));
    cluster.expect_finality(&[6], 4);
    assert_eq!(cluster.get_status(6).disputed_height, None);
}

#[test]
fn an_abort_undoes_only_what_its_own_begin_has_abandoned() {
    let (mut cluster, [first, second]) = (start_cluster(4, 1_024), [1, 2].map(|id| Hash([id; 32])));
    cluster.lose_nodes([2, 3]);
    cluster.run_command(0, build_begin_command(false, vec![first])).unwrap();
    cluster.recover_network(&[0, 1], 2);
    cluster.run_command(0, build_begin_command(false, vec![first, second])).unwrap();
    cluster.run_command(0, RecoveryCommand::Abort).unwrap();
    assert_eq!(cluster.get_status(0).recovery.trust.abandoned_hashes, [first].into());
}

#[test]
fn the_only_follower_of_a_confirmed_recovery_joins_its_replacement_without_a_halt() {
    let mut cluster = start_cluster(5, 1_024);
    cluster.lose_nodes([3, 4]);
    let first_hash = cluster.begin_recovery(&[0, 1, 2]).compute_hash();
    (0..2).for_each(|index| cluster.approve_proposal(index, first_hash, true).unwrap());
    cluster.run_seconds(2.0);
    cluster.nodes[2].side = 1;
    cluster.approve_proposal(2, first_hash, true).unwrap();
    cluster.run_seconds(12.0);
    assert_eq!([0, 2].map(|index| cluster.get_status(index).recovery.recovery_count), [0, 1]);
    (0..2).for_each(|index| cluster.run_command(index, build_begin_command(true, Vec::new())).unwrap());
    cluster.run_seconds(4.0);
    let second = cluster.recover_network(&[0, 1], 2);
    cluster.nodes[2].side = 0;
    cluster.connect_nodes();
    cluster.run_seconds(4.0);
    assert_eq!(cluster.get_status(2).conflict_height, None);
    cluster.run_command(2, build_begin_command(false, vec![first_hash])).unwrap();
    cluster.run_seconds(6.0);
    cluster.approve_proposal(2, second.compute_hash(), true).unwrap();
    cluster.expect_finality(&[0, 1, 2], 2);
    let status = cluster.get_status(2).recovery;
    assert_eq!((status.followed_proposals, status.is_reporting), (vec![second], false));
    assert_eq!(status.trust.abandoned_hashes, [first_hash].into());
}

#[test]
#[should_panic(expected = "known issue")]
fn the_nodes_of_one_side_recover_after_a_halt() {
    let mut cluster = start_cluster(4, 1_024);
    let certificate = cluster.forge_certificate(cluster.get_status(0).committed_height, Hash([1; 32]), Phase::Commit);
    cluster.inject_message(0, ConsensusMessage::Certificate(certificate));
    cluster.wait_until(10, |cluster| (0..4).all(|index| cluster.get_status(index).conflict_height.is_some()));
    assert_eq!(cluster.run_command(0, BEGIN), Ok(()), "known issue: a halted node takes no part in a recovery");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_recovery_completes_beside_a_reporter_that_never_approves() {
    let mut cluster = start_cluster(5, 1_024);
    cluster.lose_nodes([3, 4]);
    let hash = cluster.begin_recovery(&[0, 1, 2]).compute_hash();
    (0..2).for_each(|index| cluster.approve_proposal(index, hash, true).unwrap());
    cluster.run_seconds(60.0);
    assert_eq!(cluster.get_status(0).recovery.recovery_count, 1, "known issue: the operators must exclude its key");
}

#[test]
#[should_panic(expected = "assumption")]
fn both_sides_of_a_partition_that_confirm_a_recovery_finalize_no_second_history() {
    let mut cluster = start_cluster(4, 1_024);
    (cluster.nodes[2].side, cluster.nodes[3].side) = (1, 1);
    let proposals = [[0, 1], [2, 3]].map(|indexes| cluster.begin_recovery(&indexes));
    (0..4).for_each(|index| cluster.approve_proposal(index, proposals[index / 2].compute_hash(), true).unwrap());
    cluster.run_steps(8 * 20);
    let is_finalizing = |index: usize| cluster.get_status(index).final_height > proposals[index / 2].base_height;
    assert!(!is_finalizing(0) || !is_finalizing(2), "assumption: the other signers are lost, not cut off");
}

#[test]
#[should_panic(expected = "assumption")]
fn a_confirmed_recovery_from_backups_keeps_every_final_block() {
    let mut cluster = start_cluster(4, 1_024);
    let backups = [0, 1].map(|index| cluster.nodes[index].disk.clone());
    cluster.run_seconds(8.0);
    let final_height = cluster.get_status(0).final_height;
    cluster.lose_nodes([2, 3]);
    backups.into_iter().enumerate().for_each(|(index, backup)| cluster.restart_node(index, Some(backup)));
    let base_height = cluster.begin_recovery(&[0, 1]).base_height;
    assert!(base_height >= final_height, "assumption: a reporter has the last final block");
}

#[test]
fn a_listed_reporter_that_returns_through_a_snapshot_signs_again() {
    let parameters = Parameters { initial_vote_work: 1, snapshot_interval: 16, ..Profile::Fast.to_parameters() };
    let mut cluster = Cluster::with_parameters(8, parameters);
    cluster.run_seconds(8.0);
    cluster.lose_nodes([7]);
    let hash = cluster.begin_recovery(&[0, 1, 2, 3, 4, 5, 6]).compute_hash();
    cluster.lose_nodes([6]);
    (0..6).for_each(|index| cluster.approve_proposal(index, hash, false).unwrap());
    cluster.expect_finality(&[0], 24);
    let (snapshot, signing_state) =
        (cluster.nodes[0].latest_snapshot.clone(), cluster.nodes[6].disk.signing_state.clone());
    cluster.nodes[6].disk = Disk { snapshot, signing_state, ..cluster.nodes[0].disk.clone() };
    cluster.return_nodes([6]);
    cluster.wait_until(20, |cluster| cluster.get_status(6).signing.is_signing);
}

#[test]
fn a_node_disputes_the_blocks_that_a_known_recovery_discards_until_it_abandons_that() {
    let mut cluster = start_cluster(5, 1_024);
    let backups = [0, 1].map(|index| cluster.nodes[index].disk.clone());
    cluster.run_seconds(8.0);
    (cluster.nodes[0].side, cluster.nodes[1].side) = (1, 1);
    backups.into_iter().enumerate().for_each(|(index, backup)| cluster.restart_node(index, Some(backup)));
    let proposal = cluster.begin_recovery(&[0, 1]);
    (0..2).for_each(|index| cluster.approve_proposal(index, proposal.compute_hash(), true).unwrap());
    cluster.run_steps(8);
    cluster.nodes[2].side = 1;
    cluster.connect_nodes();
    cluster.wait_until(20, |cluster| cluster.get_status(2).disputed_height.is_some());
    cluster.nodes[2].side = 2;
    cluster.restart_node(2, None);
    assert_eq!(cluster.get_status(2).disputed_height, Some(proposal.base_height + 1));
    cluster.run_command(2, build_begin_command(false, vec![proposal.compute_hash()])).unwrap();
    assert_eq!(cluster.get_status(2).disputed_height, None);
}

/// Halts three of seven signers on evidence that the others cannot verify.
fn halt_three_signers(cluster: &mut Cluster) {
    let mut certificate = cluster.forge_certificate(3, Hash([1; 32]), Phase::Commit);
    certificate.statement.boundary = Hash([2; 32]);
    for node in &mut cluster.nodes[..3] {
        node.inputs.push(Input::Conflict(Conflict {
            evidence: Box::new([certificate.clone(), certificate.clone()]),
            height: 3,
        }));
    }
    cluster.run_seconds(10.0);
}

#[test]
fn abandoning_a_recovery_keeps_the_dispute_of_halt_notices_which_name_no_history() {
    let mut cluster = start_cluster(7, 1_024);
    halt_three_signers(&mut cluster);
    (0..3).for_each(|index| cluster.restart_node(index, None));
    cluster.nodes[6].side = 1;
    cluster.run_command(6, build_begin_command(false, vec![Hash([3; 32])])).unwrap();
    assert_eq!(cluster.get_status(6).disputed_height, Some(3));
}

/// Node 6 is cut off until the halted signers are gone.
fn return_after_halted_signers() -> Cluster {
    let mut cluster = start_cluster(7, 1_024);
    cluster.nodes[6].side = 1;
    halt_three_signers(&mut cluster);
    (0..3).for_each(|index| cluster.nodes[index].side = 2);
    cluster.nodes[6].side = 0;
    cluster.connect_nodes();
    cluster
}

#[test]
fn blocks_that_were_committed_before_the_halt_notices_do_not_end_the_dispute() {
    let mut cluster = return_after_halted_signers();
    let final_height = cluster.get_status(5).final_height;
    for _ in 0..40 {
        cluster.run_seconds(0.5);
        assert_eq!(cluster.get_status(5).disputed_height, Some(3));
    }
    assert!(cluster.get_status(5).final_height > final_height);
}

#[test]
#[should_panic(expected = "known issue")]
fn a_node_that_was_cut_off_while_the_halted_signers_ran_disputes_their_blocks() {
    let mut cluster = return_after_halted_signers();
    cluster.run_seconds(20.0);
    assert!(cluster.get_status(6).disputed_height.is_some(), "known issue: no peer relays an old notice");
}
