//! The honest engine.

use std::{sync::Arc, time::Duration};

use crate::{BlockTree, ConsensusStatus, Effect, Engine, EngineSetup, Input, Now};

#[derive(Debug, thiserror::Error)]
pub enum SetupError {}

pub struct Consensus {
    tree: BlockTree,
}

impl Consensus {
    pub fn new(setup: EngineSetup, now: Now) -> Result<Self, SetupError> {
        Ok(Self { tree: BlockTree::new(Arc::new(setup.genesis.build_block()), now.monotonic) })
    }
}

impl Engine for Consensus {
    fn handle_input(&mut self, _now: Now, _input: Input) {}

    fn poll_effects(&mut self, now: Now, _effects: &mut Vec<Effect>) -> Duration {
        now.monotonic + Duration::from_secs(1)
    }

    fn get_status(&self, _now: Now) -> ConsensusStatus {
        ConsensusStatus { tip_hash: self.tree.tip().hash(), ..ConsensusStatus::default() }
    }
}
