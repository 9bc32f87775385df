//! The vote bounds that the only node of a network reports, with and without the vote margin.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{
    Consensus, Effect, Engine, EngineOptions, EngineSetup, Input, InsecureKeyring, LOCAL_PEER, Now,
};
use nilvara_types::{Genesis, Parameters, Profile, Signer, Vote};

/// Mines for 20 s, and returns each `vote_risk` that the engine reports for a final block, at first or later.
fn collect_vote_risks(sign_without_margin: bool) -> Vec<f64> {
    let keyring = Arc::new(InsecureKeyring::from_index(0));
    let key = keyring.0;
    let parameters = Parameters { initial_vote_work: 1, ..Profile::Fast.to_parameters() };
    let genesis = Arc::new(Genesis::new("test", 0, parameters, &[], vec![Signer { key, weight: 1 }], &[]));
    let mut parent = genesis.build_block().hash();
    let options = EngineOptions { sign_without_margin, ..Default::default() };
    let setup = EngineSetup { options, ..EngineSetup::new(genesis, keyring, Some(Vec::new())) };
    let read_clocks = |wall_ms| Now { monotonic: Duration::from_millis(wall_ms), wall_ms };
    let mut engine = Consensus::new(setup, read_clocks(0)).unwrap();
    let (mut effects, mut vote_risks) = (Vec::new(), Vec::new());
    for now in (0..20_000).step_by(2).map(read_clocks) {
        engine.handle_input(now, Input::VoteMined(Vote::new(parent, key, now.wall_ms, 0)));
        engine.poll_effects(now, &mut effects);
        for effect in effects.drain(..) {
            match effect {
                Effect::Mine(job) => parent = job.parent,
                Effect::BuildPayload(request) => {
                    let input = Input::PayloadBuilt { request_id: request.request_id, commitment: Default::default() };
                    engine.handle_input(now, input);
                }
                Effect::Persist { messages, .. } => {
                    for message in messages {
                        engine.handle_input(now, Input::Message { source: LOCAL_PEER, message });
                    }
                }
                Effect::Finalize(finalization) => {
                    vote_risks.extend(finalization.blocks.iter().map(|(_, risk)| risk.vote_risk));
                }
                Effect::RiskLowered { vote_risk, .. } => vote_risks.push(vote_risk),
                _ => {}
            }
        }
    }
    vote_risks
}

#[test]
fn a_node_that_signs_without_the_margin_never_reports_a_vote_bound() {
    for (sign_without_margin, expected_minimum) in [(false, 1e-9), (true, 1.0)] {
        assert_eq!(collect_vote_risks(sign_without_margin).into_iter().reduce(f64::min), Some(expected_minimum));
    }
}
