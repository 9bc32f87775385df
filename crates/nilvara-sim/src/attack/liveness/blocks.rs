//! Blocks whose bodies a strategy edits.

use std::sync::Arc;

use nilvara_consensus::{Effect, chain::BlockDraft};
use nilvara_types::{
    Block, BlockBody, BlockHeader, ConsensusMessage, PayloadCommitment, Phase, PublicKey, compute_transactions_root,
};

use crate::{
    attack::participant::{Audience, Participant},
    workload::LEDGER_MANIFEST,
};

/// Returns a child of the tip without transactions, late votes or hidden votes. Each `variant` has another hash.
pub fn sign_block_variant(participant: &Participant, key: PublicKey, variant: u64) -> Option<Arc<Block>> {
    let tip = Some(participant.tree().tip()).filter(|tip| tip.height() > 0)?;
    let uncle_headers = vec![BlockHeader { timestamp_ms: variant, ..tip.block.header().clone() }];
    let body = participant.consensus.assemble_draft(tip)?.body().clone();
    Some(sign_empty_block(participant, key, BlockBody { late_votes: Vec::new(), uncle_headers, ..body }))
}

/// Returns a child of the tip without transactions. Panics unless `body` is valid and `key` is an own key.
pub fn sign_empty_block(participant: &Participant, key: PublicKey, body: BlockBody) -> Arc<Block> {
    let (tip, genesis) = (participant.tree().tip(), participant.consensus.genesis());
    let payload = PayloadCommitment {
        transactions_root: compute_transactions_root(&[]),
        state_root: genesis.parameters.is_snapshot_height(tip.height() + 1).then(|| LEDGER_MANIFEST.compute_root()),
        // The workload identifies a payload by this hash, so the block adds no transfer to those of its parent.
        rejections_hash: tip.block.header().payload.rejections_hash,
        transaction_count: 0,
        base_fee: 0,
    };
    let draft = BlockDraft::from_body(genesis, &tip.state, body).expect("the body is valid");
    Arc::new(draft.sign_block(&*participant.keyrings[&key], payload))
}

/// Makes the simulator serve the payload of a block from [`sign_empty_block`], and returns the block's message.
pub fn release_payload(participant: &mut Participant, block: Arc<Block>) -> ConsensusMessage {
    participant.effects.push(Effect::BlockProposed { request_id: 0, block: block.clone() });
    ConsensusMessage::Block(block)
}

/// Sends `block` and the attacker's prepares on it to every peer.
pub fn publish_block(participant: &mut Participant, counter_name: &'static str, block: Arc<Block>) {
    participant.add_count(counter_name, 1);
    let message = release_payload(participant, block.clone());
    participant.publish_message(&Audience::All, message);
    participant.publish_signatures(participant.build_statement(&block, Phase::Prepare));
}
