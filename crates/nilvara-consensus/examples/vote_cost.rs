//! Measures the engine's time per new vote, per duplicate vote, per idle poll and per block, with 800 signers.

use std::{
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

use nilvara_consensus::{Consensus, Engine, EngineSetup, Input, InsecureKeyring, Now, Omission, PayloadVerdict};
use nilvara_types::{ConsensusMessage, Genesis, Parameters, PeerId, Profile, Signer, Vote};

const SIGNER_COUNT: usize = 800;
const ROUND_COUNT: usize = 91;

/// Returns the nanoseconds per call of `operation`.
fn measure_calls(votes: &[Vote], operation: impl FnMut(&Vote)) -> u128 {
    let start = Instant::now();
    votes.iter().for_each(operation);
    start.elapsed().as_nanos() / votes.len() as u128
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let founders = (0..SIGNER_COUNT).map(|index| Signer { key: InsecureKeyring::from_index(index).0, weight: 1 });
    let parameters = Parameters { initial_vote_work: 1, ..Profile::Fast.to_parameters() };
    let genesis = Arc::new(Genesis::new("benchmark", 0, parameters, &[], founders.collect(), &[]));
    let miners: Vec<_> = genesis.founders.iter().map(|founder| founder.key).collect();
    let keyring = Arc::new(InsecureKeyring::from_index(0));
    let setup = EngineSetup::new(genesis, keyring, Some(Vec::new()));

    let (mut now, mut effects, mut rounds) = (Now::default(), Vec::new(), Vec::new());
    let mut engine = Consensus::new(setup, now)?;
    for _ in 0..ROUND_COUNT {
        let parent = engine.tree().tip().hash();
        let mut votes: Vec<Vote> = miners.iter().map(|miner| Vote::new(parent, *miner, 0, 0)).collect();
        votes.extend((1..100).map(|nonce| Vote::new(parent, miners[0], 0, nonce)).min_by_key(Vote::hash));
        let mut deliver_vote = |vote: &Vote| {
            engine.handle_input(now, Input::Message { source: PeerId(1), message: ConsensusMessage::Vote(*vote) });
        };
        let new_time = measure_calls(&votes, &mut deliver_vote);
        let duplicate_time = measure_calls(&votes, &mut deliver_vote);
        engine.poll_effects(now, &mut effects);
        effects.clear();
        let poll_time = measure_calls(&votes, |_| _ = black_box(engine.poll_effects(now, &mut effects)));

        let body = engine.chain().assemble_body(&parent, votes).ok_or("the key leads no quorum")?;
        let block = engine.chain().assemble_block(&parent, body, Default::default())?;
        let checked =
            Input::PayloadChecked { block: block.hash(), verdict: PayloadVerdict::Valid { omission: Omission::None } };
        let start = Instant::now();
        engine.handle_input(now, Input::Message { source: PeerId(1), message: ConsensusMessage::Block(block) });
        engine.handle_input(now, checked);
        rounds.push([new_time, duplicate_time, poll_time, start.elapsed().as_nanos()]);
        now.monotonic += Duration::from_millis(engine.chain().parameters().holdout_ms);
        engine.poll_effects(now, &mut effects);
    }
    for (index, name) in
        ["new vote", "duplicate vote", "idle poll", "block without signature or payload checks"].into_iter().enumerate()
    {
        rounds.sort_unstable_by_key(|round| round[index]);
        println!("{name}: median {} ns", rounds[ROUND_COUNT / 2][index]);
    }
    Ok(())
}
