//! Payloads that some nodes validate later than the delay bound, while votes and heartbeats are timely.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{Consensus, ConsensusStatus, Effect, Engine, Input, MiningJob, Now};
use nilvara_sim::{
    Attacker, AttackerFactory, AttackerOptions, Cluster, DelayMode, Fault, SimulationOptions, run_simulation,
};
use nilvara_types::{ConsensusMessage, Profile, Vote};

const SIGNER_COUNT: usize = 10;
const DELAY_BOUND: Duration = Duration::from_secs(2);
const STEP: Duration = Duration::from_millis(100);

fn create_cluster(faults: &[&str]) -> Cluster {
    let faults = faults.iter().map(|fault| fault.parse().unwrap()).collect();
    Cluster::new(SimulationOptions { faults, ..SimulationOptions::new(Profile::Fast, SIGNER_COUNT, u64::MAX, 1) })
        .unwrap()
}

#[test]
fn a_block_is_confirmed_only_a_delay_bound_after_the_last_node_has_validated_it() {
    for faults in
        [["20s payload-delay 9s 0", "22s payload-delay 0s 0"], ["20s payload-delay 9s 0-1", "22s payload-delay 0s 0-1"]]
    {
        let mut cluster = create_cluster(&faults);
        for now in (1..=600).map(|step_count| STEP * step_count) {
            cluster.run_for(STEP);
            let nodes = (0..SIGNER_COUNT).map(|index| cluster.get_consensus(index));
            for hash in nodes.clone().map(|node| node.get_confirmed_tip()).filter(|_| now > DELAY_BOUND) {
                for node in nodes.clone() {
                    let validated_at = node.tree().get_block(&hash).and_then(|block| block.validated_at());
                    let is_timely = validated_at.is_some_and(|time| time + DELAY_BOUND <= now);
                    assert!(is_timely, "{faults:?}: confirmed at {now:?}, validated at {validated_at:?}");
                }
            }
        }
        let report = cluster.build_report();
        assert!(report.final_block_count > 25 && report.longest_stall_seconds < 12.0, "{faults:?}: {report:?}");
    }
}

#[test]
fn a_minority_that_stays_behind_delays_finality_only_once() {
    let mut cluster = create_cluster(&["20s payload-delay 60s 0"]);
    cluster.run_for(Duration::from_secs(75));
    let report = cluster.build_report();
    assert!(report.final_block_count > 35, "{report:?}");
    let status = cluster.get_status(1);
    let mut best_blocks = status.blocks.iter().filter(|block| block.is_on_best_chain);
    assert!(best_blocks.all(|block| block.age < Duration::from_secs(10)), "{status:?}");
}

#[test]
fn slow_payloads_at_over_a_third_of_the_miners_withhold_finality_as_delay_exceeded() {
    let mut cluster = create_cluster(&["20s payload-delay 40s 0-3"]);
    cluster.run_for(Duration::from_secs(30));
    let final_block_count = cluster.build_report().final_block_count;
    cluster.apply_fault(&Fault::NodePayloadDelay(Vec::from_iter(0..4), Duration::ZERO));
    cluster.run_for(Duration::from_secs(29));
    let report = cluster.build_report();
    assert_eq!(report.final_block_count, final_block_count);
    assert!(report.withheld_reasons.get("delay_exceeded") >= Some(&10), "{report:?}");
    cluster.run_for(Duration::from_secs(60));
    assert!(cluster.build_report().final_block_count > final_block_count + 20);
}

/// Mines just above the confirmed tip, where votes count as lagging, and releases them once per `release_interval`.
struct LaggingMiner {
    consensus: Consensus,
    hidden_votes: Vec<Vote>,
    release_interval: Duration,
    released_at: Duration,
}

impl Engine for LaggingMiner {
    fn handle_input(&mut self, now: Now, input: Input) {
        match input {
            Input::VoteMined(vote) => self.hidden_votes.push(vote),
            _ => self.consensus.handle_input(now, input),
        }
    }

    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        let deadline = self.consensus.poll_effects(now, effects);
        effects.retain(|effect| !matches!(effect, Effect::Persist { .. } | Effect::Mine(_)));
        let tree = self.consensus.tree();
        let confirmed_tip = tree.get_block(&self.consensus.get_confirmed_tip()).unwrap();
        let parent = tree.get_best_block(confirmed_tip.height().max(tree.root().height()) + 1).unwrap_or(tree.tip());
        effects.push(Effect::Mine(MiningJob { parent: parent.hash(), work: parent.vote_work() }));
        if now.monotonic >= self.released_at + self.release_interval {
            self.released_at = now.monotonic;
            let messages = self.hidden_votes.drain(..).map(ConsensusMessage::Vote);
            effects.extend(messages.map(|message| Effect::Broadcast { message, source: None }));
        }
        deadline
    }

    fn get_status(&self, now: Now) -> ConsensusStatus {
        self.consensus.get_status(now)
    }
}

impl Attacker for LaggingMiner {}

fn create_lagging_miner_options(profile: Profile, share: f64, release_interval: Duration) -> SimulationOptions {
    let factory: AttackerFactory = Arc::new(move |setup, now, _| {
        let consensus = Consensus::new(setup, now).unwrap();
        Box::new(LaggingMiner { consensus, hidden_votes: Vec::new(), release_interval, released_at: now.monotonic })
    });
    SimulationOptions {
        attacker: Some(AttackerOptions { share, factory }),
        delay_mode: DelayMode::Ordinary,
        ..SimulationOptions::new(profile, 7, 100, 1)
    }
}

#[test]
fn an_attacker_that_imitates_lagging_miners_cannot_stall_finality() {
    for release_interval in [0, 6, 12].map(Duration::from_secs) {
        let report = run_simulation(&create_lagging_miner_options(Profile::Fast, 0.25, release_interval)).unwrap();
        assert!(report.longest_stall_seconds < 30.0 && report.latencies.compute_quantile(0.99) < 30.0, "{report:?}");
    }
}
