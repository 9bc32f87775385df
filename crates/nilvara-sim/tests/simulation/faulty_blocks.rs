//! What a single block of a faulty leader or peer must not achieve. See `journal/liveness-check.md`.

use std::{sync::Arc, time::Duration};

use nilvara_consensus::{
    Consensus, Engine, EngineSetup, Input, InsecureKeyring, Keyring, Now,
    chain::{BlockDraft, ChainState, check_transition},
};
use nilvara_types::*;

const EPOCH_LENGTH: u64 = 8;

fn create_genesis() -> Genesis {
    let parameters = Parameters { initial_vote_work: 1, epoch_length: EPOCH_LENGTH, ..Profile::Fast.to_parameters() };
    let founders = (0..8).map(|index| Signer { key: InsecureKeyring::from_index(index).0, weight: 1 });
    Genesis::new("test", 0, parameters, &[], founders.collect(), &[])
}

/// Returns the block at `height` of the first epoch, which carries `handover`, and its state. Founder 0 leads.
fn build_chain(genesis: &Genesis, height: u64, handover: Option<KeyHandover>) -> (Block, ChainState) {
    let (mut block, mut state) = (genesis.build_block(), ChainState::from_genesis(genesis));
    let (checkpoint, leader) = (state.build_checkpoint(genesis), InsecureKeyring::from_index(0));
    for parent_height in 0..height {
        let statement = Statement {
            epoch: 0,
            boundary: checkpoint.boundary,
            height: parent_height,
            block: block.hash(),
            phase: Phase::Prepare,
        };
        let signatures = checkpoint
            .table
            .signers
            .iter()
            .map(|signer| InsecureKeyring(signer.key).sign(&statement.compute_signing_hash()));
        let certificate = (parent_height > 0)
            .then(|| Certificate { statement, signatures: Arc::new((0..).zip(signatures).collect()) });
        let quorum_block = state.get_quorum_block(&genesis.parameters);
        let nonces = 0..quorum_block.required_count as u64;
        let votes =
            Vec::from_iter(nonces.map(|nonce| Vote::new(quorum_block.hash, leader.0, 250 * parent_height, nonce)));
        let draft = BlockDraft::assemble(genesis, &state, &votes, &[], certificate);
        let body = BlockBody { handover: handover.filter(|_| parent_height + 1 == height), ..draft.body().clone() };
        block = BlockDraft::from_body(genesis, &state, body).unwrap().sign_block(&leader, PayloadCommitment::default());
        state = check_transition(genesis, &state, &block).unwrap();
    }
    (block, state)
}

#[test]
fn a_handover_in_the_boundary_changes_no_draw_of_another_key() {
    let (genesis, previous_key) = (create_genesis(), InsecureKeyring::from_index(0).0);
    let handover = KeyHandover { previous_key, next_key: InsecureKeyring::from_index(8).0 };
    let [state, rival_state] = [None, Some(handover)].map(|handover| build_chain(&genesis, EPOCH_LENGTH, handover).1);
    for height in EPOCH_LENGTH + 1..=2 * EPOCH_LENGTH {
        let mut expected = state.leader_draw().list_leaders(height);
        expected.retain(|key| *key != previous_key);
        assert_eq!(rival_state.leader_draw().list_leaders(height), expected, "height {height}");
    }
}

#[test]
fn a_disconnection_frees_the_orphans_of_its_peer() {
    let genesis = Arc::new(create_genesis());
    let orphan = Arc::new(build_chain(&genesis, 5, None).0);
    let setup = EngineSetup::new(genesis, Arc::new(InsecureKeyring::from_index(1)), [0; 32]);
    let now = Now { monotonic: Duration::ZERO, wall_ms: 0 };
    let mut engine = Consensus::new(setup, now).unwrap();
    engine.handle_input(now, Input::Message { source: PeerId(1), message: ConsensusMessage::Block(orphan.clone()) });
    engine.poll_effects(now, &mut Vec::new());
    assert_eq!(Arc::strong_count(&orphan), 2);
    engine.handle_input(now, Input::PeerDisconnected(PeerId(1)));
    assert_eq!(Arc::strong_count(&orphan), 1);
}
