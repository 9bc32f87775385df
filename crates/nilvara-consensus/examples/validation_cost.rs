//! Times the assembly and the validation of blocks with 600 votes by 800 miners, for `journal/chain-state.md`.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use nilvara_consensus::{InsecureKeyring, chain::*};
use nilvara_types::*;

const VOTES_PER_HEIGHT: u64 = 600;

fn main() {
    let miners: Vec<_> = (0..800).map(InsecureKeyring::from_index).collect();
    let parameters = Parameters { initial_vote_work: 1, epoch_length: 200, ..Profile::Fast.to_parameters() };
    let founders = miners.iter().map(|miner| Signer { key: miner.0, weight: 1 }).collect();
    let genesis = Genesis::new("cost", 0, parameters.clone(), &[], founders, &[]);
    let (mut parent, mut state) = (genesis.build_block(), ChainState::from_genesis(&genesis));
    let (mut recent, mut times) = (VecDeque::new(), [const { Vec::<Duration>::new() }; 2]);
    for height in 0..6_000 {
        let create_vote = |nonce: u64| Vote::new(parent.hash(), miners[nonce as usize % 800].0, nonce * 2, nonce);
        let votes: Vec<_> = (height * VOTES_PER_HEIGHT..(height + 1) * VOTES_PER_HEIGHT).map(create_vote).collect();
        let (epoch, block) = (parent.get_epoch(parameters.epoch_length), parent.hash());
        let statement = Statement { epoch, boundary: Hash::ZERO, height, block, phase: Phase::Prepare };
        let certificate =
            (height % parameters.epoch_length > 0).then(|| Certificate { statement, signatures: Default::default() });
        recent.drain(..recent.len().saturating_sub(parameters.late_vote_heights as usize));
        recent.push_back((parent, votes));
        let mut sources: Vec<_> = recent.iter().map(|(block, votes)| VoteSource { block, votes }).collect();
        let quorum_block = state.get_quorum_block(&parameters);
        let quorum = sources.iter_mut().find(|source| source.block.hash() == quorum_block.hash).unwrap();
        quorum.votes = &quorum.votes[..quorum_block.required_count + 22];
        let quorum_votes = quorum.votes;

        let start = Instant::now();
        let draft = BlockDraft::assemble(&genesis, &state, quorum_votes, &sources, certificate);
        times[0].push(start.elapsed());
        let state_root = parameters.is_snapshot_height(height + 1).then_some(Hash::ZERO);
        parent = draft.sign_block(&miners[0], PayloadCommitment { state_root, ..PayloadCommitment::default() });
        let start = Instant::now();
        check_format(&parameters, &miners[0], &parent).unwrap();
        state = check_transition(&genesis, &state, &parent).unwrap();
        times[1].push(start.elapsed());
    }
    for (name, mut times) in ["assembly", "validation"].into_iter().zip(times) {
        times.sort();
        let [median, p99, max] = [50, 99, 100].map(|percentile| times[(times.len() - 1) * percentile / 100]);
        println!("{name}: median {median:.0?}, p99 {p99:.0?}, max {max:.0?}");
    }
    println!("encoded state: {} bytes", state.encode_snapshot(&parameters).len());
}
