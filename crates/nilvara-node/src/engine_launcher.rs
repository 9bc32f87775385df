//! Creates an engine and brings it to the stored block: at start-up, after an installed snapshot, or after an upgrade.

use nilvara_consensus::{ChainSnapshot, Conflict, Engine, EngineSetup, Input, Now};
use nilvara_storage::StoreReader;
use nilvara_types::{Certificate, Genesis, MIN_ENGINE_BLOCK_VERSION};

use crate::{EngineFactory, context::Context, stored_history::read_stored_block};

/// Returns whether the engine's rules apply from `snapshot` on, or from the genesis block if it is `None`.
pub fn has_current_rules(genesis: &Genesis, snapshot: Option<&ChainSnapshot>) -> bool {
    snapshot.map_or(genesis.version1_parameters.is_none(), |snapshot| {
        snapshot.block.header().version >= MIN_ENGINE_BLOCK_VERSION
    })
}

/// Returns the certificate that commits the stored block at `height`. That of an epoch boundary has a second copy.
pub fn read_commit_certificate(
    genesis: &Genesis,
    store: &StoreReader,
    height: u64,
) -> nilvara_storage::Result<Option<Certificate>> {
    let (result, epoch_length) = (store.read_finality_proof(height), genesis.parameters.epoch_length);
    if result.is_err()
        && height.is_multiple_of(epoch_length)
        && let Ok(Some(proof)) = store.read_epoch_proof(height / epoch_length - 1)
    {
        return Ok(Some(proof.finality.certificate));
    }
    Ok(result?.into_option().map(|proof| proof.certificate))
}

/// What each engine inherits from the previous one, or from the disk.
pub struct EngineLauncher {
    pub create_engine: EngineFactory,
    /// Without a snapshot.
    pub setup: EngineSetup,
    pub conflict: Option<Conflict>,
}

impl EngineLauncher {
    /// Returns an engine that has replayed the stored blocks from `snapshot` up to `last_height`.
    pub fn launch_engine(
        &self,
        context: &Context,
        now: Now,
        snapshot: Option<ChainSnapshot>,
        last_height: u64,
    ) -> anyhow::Result<Box<dyn Engine>> {
        let mut first_height = snapshot.as_ref().map_or(0, |snapshot| snapshot.block.height()) + 1;
        let setup = EngineSetup { snapshot, seed: rand::random(), ..self.setup.clone() }
            .with_epoch_proofs(|epoch| context.store.read_epoch_proof(epoch).ok()?);
        let mut engine = (self.create_engine)(setup, now)?;
        while first_height <= last_height {
            let end_height = last_height.min(first_height.next_multiple_of(context.genesis.parameters.epoch_length));
            let read_block = |height| read_stored_block(&context.genesis, &context.store, height);
            // Without a snapshot, these blocks can be in the archive. No engine runs yet that the wait would delay.
            let (blocks, certificate) = nilvara_storage::allow_archive_reads(|| {
                let blocks = (first_height..=end_height).map(read_block).collect::<anyhow::Result<_>>()?;
                anyhow::Ok((blocks, read_commit_certificate(&context.genesis, &context.store, end_height)?))
            })?;
            engine.handle_input(now, Input::CommittedBlocks { blocks, certificate });
            first_height = end_height + 1;
        }
        if let Some(conflict) = &self.conflict {
            engine.handle_input(now, Input::Conflict(conflict.clone()));
        }
        Ok(engine)
    }
}
