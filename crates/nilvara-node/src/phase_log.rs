//! Events of the tracing target `phase`, which `--log-phases` enables and `scripts/time_breakdown.py` reads.
//!
//! An event names a `block` by the prefix of its hash, a sampled `transaction`, or a `height`.

use nilvara_consensus::Effect;
use nilvara_types::{ConsensusMessage, Hash, Phase, Transaction};
use tracing::{Level, enabled, trace};

pub fn log_block(event: &str, block: Hash) {
    trace!(target: "phase", block = block.get_prefix(), "{event}");
}

pub fn log_height(event: &str, height: u64) {
    trace!(target: "phase", height, "{event}");
}

pub fn log_transactions(event: &str, transactions: &[Transaction], block: Option<Hash>) {
    if enabled!(target: "phase", Level::TRACE) {
        for transaction in transactions.iter().filter_map(|transaction| transaction.id().get_sample_id()) {
            trace!(target: "phase", transaction, block = block.map(|hash| hash.get_prefix()), "{event}");
        }
    }
}

pub fn log_signatures(prepare_event: &str, commit_event: &str, messages: &[ConsensusMessage]) {
    for message in messages {
        if let ConsensusMessage::Attestation(attestation) = message {
            let event = if attestation.statement.phase == Phase::Prepare { prepare_event } else { commit_event };
            log_block(event, attestation.statement.block);
        }
    }
}

pub fn log_effect(effect: &Effect) {
    match effect {
        Effect::BuildPayload(request) => log_height("build_requested", request.height),
        Effect::BlockProposed { block, .. } => {
            let (height, count) = (block.height(), block.header().payload.transaction_count);
            trace!(target: "phase", block = block.hash().get_prefix(), height, count, "proposed");
        }
        Effect::CheckPayload { block, .. } => log_block("received", block.hash()),
        Effect::Persist { messages, .. } => log_signatures("prepare_signed", "commit_signed", messages),
        Effect::Finalize(finalization) if finalization.is_final => {
            log_height("decided", finalization.proof.headers[0].height)
        }
        _ => {}
    }
}
