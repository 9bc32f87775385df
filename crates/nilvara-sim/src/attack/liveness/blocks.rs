//! Blocks whose bodies a strategy edits.

use std::sync::Arc;

use nilvara_consensus::chain::BlockDraft;
use nilvara_types::{
    Block, BlockBody, ConsensusMessage, PayloadCommitment, Phase, PublicKey, compute_transactions_root,
};

use crate::{
    attack::participant::{Audience, Participant},
    workload::LEDGER_MANIFEST,
};

/// Returns a child of the tip without transactions. Panics unless `body` is valid and `key` is an own key.
pub fn sign_empty_block(participant: &Participant, key: PublicKey, body: BlockBody) -> Arc<Block> {
    let (tip, genesis) = (participant.tree().tip(), participant.consensus.genesis());
    let payload = PayloadCommitment {
        transactions_root: compute_transactions_root(&[]),
        state_root: genesis.parameters.is_snapshot_height(tip.height() + 1).then(|| LEDGER_MANIFEST.compute_root()),
        // The workload identifies a payload by this hash, so the block adds no transfer to those of its parent.
        rejections_hash: tip.block.header().payload.rejections_hash,
        transaction_count: 0,
    };
    let draft = BlockDraft::from_body(genesis, &tip.state, body).expect("the body is valid");
    Arc::new(draft.sign_block(&*participant.keyrings[&key], payload))
}

/// Sends `block` and the attacker's prepares on it to every peer.
pub fn publish_block(participant: &mut Participant, counter_name: &'static str, block: Arc<Block>) {
    participant.add_count(counter_name, 1);
    participant.publish_message(&Audience::All, ConsensusMessage::Block(block.clone()));
    participant.publish_signatures(participant.build_statement(&block, Phase::Prepare));
}
