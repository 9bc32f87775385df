//! Hands an operator's approval of a parameter change to the engine.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nilvara_consensus::Input;
use nilvara_risk::check_reference_hash_rate;
use nilvara_types::ParameterChange;
use serde::{Deserialize, Serialize};

use crate::{consensus_worker::ConsensusTask, context::Context, storage_worker::StorageTask};

const ENGINE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, Serialize, Deserialize)]
pub struct ApprovalReport {
    /// `NAME=VALUE`.
    pub change: String,
    /// Whether the node's committed block has this value.
    pub is_in_force: bool,
    /// The share of the weight whose approvals the node holds, with its own.
    pub approved_weight_share: f64,
    /// A block records the change once `approved_weight_share` exceeds this.
    pub required_weight_share: f64,
    /// The approval expires after this epoch.
    pub last_epoch: u64,
}

/// Returns once the approval is durable. Refuses a change that the node's measurements show to be unsafe.
pub fn approve_parameter_change(context: &Context, change: ParameterChange) -> Result<ApprovalReport> {
    let (ParameterChange::ReferenceHashRate(rate), status) = (change, context.consensus_status.read().clone());
    let measured_rate = status.measured_vote_rate * status.vote_work as f64;
    check_reference_hash_rate(&context.genesis.parameters, rate.to_attempts_per_second(), measured_rate)?;
    context.send_to_consensus(ConsensusTask::Input(Input::ApproveParameterChange(change)));
    let deadline = Instant::now() + ENGINE_TIMEOUT;
    loop {
        std::thread::sleep(POLL_INTERVAL);
        let status = context.consensus_status.read().clone();
        if let Some(approval) = status.approval.filter(|approval| approval.change == change) {
            let (sender, receiver) = crossbeam_channel::bounded(1);
            context.send_to_storage(StorageTask::RenewMarkers(sender));
            receiver.recv()?;
            return Ok(ApprovalReport {
                change: change.to_string(),
                is_in_force: status.reference_hash_rate == rate,
                approved_weight_share: approval.approved_weight_share,
                required_weight_share: approval.required_weight_share,
                last_epoch: approval.last_epoch,
            });
        }
        ensure!(
            Instant::now() < deadline,
            "the node has not taken the approval; repeat the command once it is in sync"
        );
    }
}
