//! A leader that gives each node its own variant of a block, and delays every honest message by the delay bound.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{Consensus, ConsensusStatus, Effect, Engine, Input, Now};
use nilvara_sim::{Attacker, AttackerFactory, AttackerOptions, Cluster, DelayMode, SimulationOptions};
use nilvara_types::{ConsensusMessage, Hash, PayloadCommitment, PeerId, Profile};

/// Over twice as many as the siblings that a node admits with few votes.
const HONEST_COUNT: u8 = 23;

struct VariantLeader(Consensus);

impl Engine for VariantLeader {
    fn handle_input(&mut self, now: Now, input: Input) {
        self.0.handle_input(now, input);
    }

    fn poll_effects(&mut self, now: Now, effects: &mut Vec<Effect>) -> Duration {
        let mut honest_effects = Vec::new();
        let deadline = self.0.poll_effects(now, &mut honest_effects);
        for effect in honest_effects {
            let Effect::Broadcast { message: ConsensusMessage::Block(block), source: None } = effect else {
                effects.push(effect);
                continue;
            };
            for index in 0..HONEST_COUNT {
                let payload = PayloadCommitment { rejections_hash: Hash([index; 32]), ..block.header().payload };
                let variant = self.0.chain().assemble_block(&block.parent(), block.body().clone(), payload).unwrap();
                effects.push(Effect::BlockProposed { request_id: 0, block: variant.clone() });
                effects.push(Effect::Send { peer: PeerId(index.into()), message: ConsensusMessage::Block(variant) });
            }
        }
        deadline
    }

    fn get_status(&self, now: Now) -> ConsensusStatus {
        self.0.get_status(now)
    }
}

impl Attacker for VariantLeader {}

#[test]
fn every_node_counts_the_votes_on_variants_that_it_refuses() {
    let factory: AttackerFactory =
        Arc::new(|setup, now, _| Box::new(VariantLeader(Consensus::new(setup, now).unwrap())));
    let options = SimulationOptions {
        attacker: Some(AttackerOptions { share: 0.25, factory }),
        delay_mode: DelayMode::Maximal,
        ..SimulationOptions::new(Profile::Fast, usize::from(HONEST_COUNT) + 1, 1, 1)
    };
    let mut simulation = Cluster::new(options).unwrap();
    simulation.run_for(Duration::from_secs(30));
    // The attacker's votes of 30 s, and the honest votes of 28 s.
    let expected_count = 128.0 * 30.0 + 384.0 * 28.0;
    for index in 0..HONEST_COUNT.into() {
        let vote_count = simulation.get_consensus(index).tree().get_received_work() as f64;
        assert!(vote_count > 0.97 * expected_count, "node {index} counts {vote_count} of {expected_count} votes");
    }
    let report = simulation.build_report();
    assert!(report.published_block_count > 3 * u64::from(HONEST_COUNT) && report.final_block_count > 0, "{report:?}");
    assert_eq!(report.honest_penalty_count, 0);
}
