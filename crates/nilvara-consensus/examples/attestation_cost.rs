//! Measures the CPU time of collecting one certificate from 800 signers with Ed25519.
//!
//! `cargo run --release -p nilvara-consensus --example attestation_cost`

use std::{sync::Arc, time::Instant};

use nilvara_consensus::{
    EngineSetup, Now,
    finality::{BlockId, ChainView, Finality},
};
use nilvara_types::*;

const SIGNER_COUNT: u64 = 800;
/// The number of peers that deliver each attestation.
const COPY_COUNT: u64 = 8;

struct GenesisChain(Arc<Block>);

impl ChainView for GenesisChain {
    fn get_final_block(&self) -> &Arc<Block> {
        &self.0
    }

    fn find_validated_block(&self, hash: &Hash) -> Option<&Arc<Block>> {
        (*hash == self.0.hash()).then_some(&self.0)
    }

    fn list_validated_descendants(&self, _hash: Hash) -> impl Iterator<Item = BlockId> {
        std::iter::empty()
    }

    fn contains_block(&self, _: &Hash) -> bool {
        true
    }

    fn get_max_validated_height(&self) -> u64 {
        0
    }

    fn get_tip(&self) -> Hash {
        self.0.hash()
    }

    fn get_confirmed_tip(&self) -> Hash {
        self.0.hash()
    }
}

fn main() {
    let mut keys: Vec<_> = (0..SIGNER_COUNT).map(|index| SecretKey::derive_insecure("signer", index)).collect();
    keys.sort_by_key(SecretKey::public_key);
    let founders = keys.iter().map(|key| Signer { key: key.public_key(), weight: 1 }).collect();
    let genesis = Arc::new(Genesis::new("benchmark", 0, Profile::Fast.to_parameters(), &[], founders, &[]));
    let (checkpoint, chain) = (Checkpoint::from_genesis(&genesis), GenesisChain(Arc::new(genesis.build_block())));
    let keyring = Arc::new(SecretKey::generate());
    let setup = EngineSetup::new(genesis, keyring, None);
    let statement =
        Statement { epoch: 0, boundary: checkpoint.boundary, height: 1, block: Hash::ZERO, phase: Phase::Prepare };
    let message = statement.compute_signing_hash();
    let attestations: Vec<_> = (keys.iter().zip(0..))
        .map(|(key, signer_index)| Attestation { statement, signer_index, signature: key.sign(&message) })
        .collect();

    for messages_per_poll in [1, 8, 64] {
        let mut effects = Vec::new();
        let mut durations = [(); 21].map(|()| {
            effects.clear();
            let mut finality = Finality::new(&setup, checkpoint.clone(), Now::default());
            let started_at = Instant::now();
            for (chunk, peer) in
                attestations.chunks(messages_per_poll).flat_map(|chunk| (0..COPY_COUNT).map(move |peer| (chunk, peer)))
            {
                chunk
                    .iter()
                    .for_each(|&attestation| finality.handle_attestation(Now::default(), PeerId(peer), attestation));
                finality.poll_messages(Now::default(), &chain, &mut effects);
            }
            started_at.elapsed()
        });
        durations.sort();
        let [minimum, median, maximum] = [0, 10, 20].map(|index| durations[index]);
        println!(
            "{messages_per_poll} per poll: {median:.1?} ({minimum:.1?} to {maximum:.1?}), {} relayed",
            effects.len()
        );
    }
}
