//! Creates an engine and brings it to the stored block: at start-up, after an installed snapshot, or after an upgrade.

use nilvara_consensus::{
    ChainSnapshot, Conflict, Engine, EngineSetup, Input, MAX_AMBIGUOUS_TABLES, Now, list_unmeasured_epochs,
};
use nilvara_types::{BLOCK_VERSION, BlockHeader, Genesis, SignerTable};

use crate::{EngineFactory, context::Context, stored_history::read_stored_block};

/// Returns whether the engine's rules apply from `snapshot` on, or from the genesis block if it is `None`.
pub fn has_current_rules(genesis: &Genesis, snapshot: Option<&ChainSnapshot>) -> bool {
    snapshot.map_or(genesis.version1_parameters.is_none(), |snapshot| snapshot.block.header().version == BLOCK_VERSION)
}

/// What each engine inherits from the previous one, or from the disk.
pub struct EngineLauncher {
    pub create_engine: EngineFactory,
    /// Without a snapshot.
    pub setup: EngineSetup,
    pub conflict: Option<Conflict>,
}

impl EngineLauncher {
    /// Returns [`EngineSetup::previous_tables`] for a snapshot at `height`. They begin after the last unreadable one.
    fn read_previous_tables(&self, context: &Context, height: u64) -> Vec<SignerTable> {
        let epoch_length = context.genesis.parameters.epoch_length;
        let epochs = self.setup.final_block.map_or(0, |block| block.0) / epoch_length..height / epoch_length;
        let read_table = |epoch: u64| match epoch.checked_sub(1) {
            None => Some(context.genesis.build_signer_table()),
            Some(previous_epoch) => Some(context.store.read_epoch_proof(previous_epoch).ok()??.next_table),
        };
        let mut tables = Vec::from_iter(epochs.rev().take(MAX_AMBIGUOUS_TABLES as usize).map_while(read_table));
        tables.reverse();
        tables
    }

    /// Returns [`EngineSetup::boundary_headers`] for a snapshot at `height`.
    fn read_boundary_headers(&self, context: &Context, height: u64) -> Vec<BlockHeader> {
        let read_header = |epoch| context.store.read_epoch_proof(epoch).ok()??.finality.headers.into_iter().next();
        let epochs = list_unmeasured_epochs(&context.genesis.parameters, self.setup.signing_state.as_deref(), height);
        epochs.map(|epoch| read_header(epoch).unwrap_or_default()).collect()
    }

    /// Returns an engine that has replayed the stored blocks from `snapshot` up to `last_height`.
    pub fn launch_engine(
        &self,
        context: &Context,
        now: Now,
        snapshot: Option<ChainSnapshot>,
        last_height: u64,
    ) -> anyhow::Result<Box<dyn Engine>> {
        let mut first_height = snapshot.as_ref().map_or(0, |snapshot| snapshot.block.height()) + 1;
        let previous_tables = self.read_previous_tables(context, first_height - 1);
        let boundary_headers = self.read_boundary_headers(context, first_height - 1);
        let mut engine = (self.create_engine)(
            EngineSetup { snapshot, previous_tables, boundary_headers, seed: rand::random(), ..self.setup.clone() },
            now,
        )?;
        while first_height <= last_height {
            let end_height = last_height.min(first_height.next_multiple_of(context.genesis.parameters.epoch_length));
            let read_block = |height| read_stored_block(&context.genesis, &context.store, height);
            let blocks = (first_height..=end_height).map(read_block).collect::<anyhow::Result<_>>()?;
            let certificate =
                context.store.read_finality_proof(end_height)?.into_option().map(|proof| proof.certificate);
            engine.handle_input(now, Input::CommittedBlocks { blocks, certificate });
            first_height = end_height + 1;
        }
        if let Some(conflict) = &self.conflict {
            engine.handle_input(now, Input::Conflict(conflict.clone()));
        }
        Ok(engine)
    }
}
