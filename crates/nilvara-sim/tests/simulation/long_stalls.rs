//! Stalls in which heartbeats arrive, but no block becomes final.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{Consensus, ConsensusStatus, Effect, Engine, Input, Now};
use nilvara_sim::{Attacker, AttackerFactory, AttackerOptions, DelayMode, SimulationOptions, run_simulation};
use nilvara_types::Profile;

/// Without a pause, the tree gains over 2,500 blocks in an hour.
fn assert_bounded_hour(faults: &[&str], max_block_count: u64) {
    let options = SimulationOptions {
        max_duration: Duration::from_secs(3_685),
        faults: faults.iter().chain(&["3620s heal"]).map(|fault| fault.parse().unwrap()).collect(),
        ..SimulationOptions::new(Profile::Fast, 4, u64::MAX, 1)
    };
    let report = run_simulation(&options).unwrap();
    assert!(report.longest_stall_seconds > 3_590.0 && report.largest_tree_block_count < max_block_count, "{report:?}");
    assert!(report.withheld_reasons["awaiting_certificate"] > 2_500, "{report:?}");
    assert!(report.conflict_count == 0 && report.longest_recovery_seconds < 60.0, "{report:?}");
}

#[test]
fn the_block_tree_is_bounded_through_an_hour_without_attestations() {
    assert_bounded_hour(&["20s drop-attestations"], 1_100);
}

#[test]
fn the_block_tree_is_bounded_through_an_hour_without_commits() {
    assert_bounded_hour(&["20s drop-commits"], 1_100);
}

#[test]
fn a_pause_ends_although_a_restart_has_lost_half_of_the_commits() {
    // A restart resets the stall limit, so the restarted nodes add blocks.
    assert_bounded_hour(&["20s drop-commits", "3000s restart 0-1"], 1_250);
}

/// Mines, proposes and serves its branch throughout a pause, and signs nothing. Its engine never pauses, because a wall
/// clock of 0 lies in every run.
struct UnpausedMiner(Consensus);

impl Engine for UnpausedMiner {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.0.handle_input(Now { wall_ms: 0, ..now }, input);
    }

    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        let deadline = self.0.poll_effects(Now { wall_ms: 0, ..now }, effects);
        effects.retain(|effect| !matches!(effect, Effect::Persist { .. }));
        deadline
    }

    fn get_status(&self, now: Now) -> ConsensusStatus {
        self.0.get_status(now)
    }
}

impl Attacker for UnpausedMiner {}

fn create_unpaused_miner_options(heal_second: u64) -> SimulationOptions {
    let factory: AttackerFactory =
        Arc::new(|setup, now, _| Box::new(UnpausedMiner(Consensus::new(setup, now).unwrap())));
    SimulationOptions {
        attacker: Some(AttackerOptions { share: 0.25, factory }),
        delay_mode: DelayMode::Ordinary,
        max_duration: Duration::from_secs(heal_second + 120),
        faults: ["20s drop-attestations", &format!("{heal_second}s heal")].map(|fault| fault.parse().unwrap()).into(),
        ..SimulationOptions::new(Profile::Fast, 5, u64::MAX, 1)
    }
}

#[test]
fn mining_through_a_pause_earns_blocks_but_no_signer_weight() {
    let report = run_simulation(&create_unpaused_miner_options(1_200)).unwrap();
    assert!(report.attacker_block_share.to_ratio() > 0.3, "{report:?}");
    assert!(report.attacker_weight_share.to_ratio() < 0.27, "{report:?}");
    assert!(report.final_transfer_count > 2_000_000, "{report:?}");
    assert!(report.conflict_count == 0 && report.longest_recovery_seconds < 60.0, "{report:?}");
}

#[test]
fn a_restarted_signer_that_the_quorum_needs_stays_near_the_height_of_the_paused_ones() {
    let faults = ["20s drop-commits", "290s crash 3", "617s restart 0", "2220s heal"];
    let options = SimulationOptions {
        max_duration: Duration::from_secs(2_300),
        tick: Duration::from_millis(50),
        faults: faults.map(|fault| fault.parse().unwrap()).into(),
        ..SimulationOptions::new(Profile::Fast, 4, u64::MAX, 238)
    };
    let report = run_simulation(&options).unwrap();
    assert!(report.longest_stall_seconds > 2_190.0 && report.longest_recovery_seconds < 60.0, "{report:?}");
    assert!(report.conflict_count == 0 && report.reverted_confirmation_count == 0, "{report:?}");
}
