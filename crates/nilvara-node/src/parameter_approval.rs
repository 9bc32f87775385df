//! Hands an operator's approval of a parameter change to the engine.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nilvara_consensus::{ConsensusStatus, Input};
use nilvara_risk::{check_proposed_parameters, check_reference_hash_rate};
use nilvara_types::{BLOCK_VERSION, MIN_APPROVED_TARGET_RATE, ParameterChange, check_fee_change};
use serde::{Deserialize, Serialize};

use crate::{consensus_worker::ConsensusTask, context::Context, storage_worker::StorageTask};

const ENGINE_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug, Serialize, Deserialize)]
pub struct ApprovalReport {
    /// Each `NAME=VALUE`.
    pub change: String,
    /// Whether the node's committed block has these values.
    pub is_recorded: bool,
    /// The share of the weight whose approvals the node holds, with its own.
    pub approved_weight_share: f64,
    /// A block records the change once `approved_weight_share` exceeds this.
    pub required_weight_share: f64,
    /// The approval expires after this epoch.
    pub last_epoch: u64,
}

/// Refuses a change that the node cannot follow, or that its measurements show to be unsafe.
fn check_change(context: &Context, change: ParameterChange) -> Result<()> {
    let status = context.consensus_status.read().clone();
    if let Some(rate) = change.reference_hash_rate {
        let measured_rate = status.measured_vote_rate * status.vote_work as f64;
        check_reference_hash_rate(&context.genesis.parameters, rate.to_attempts_per_second(), measured_rate)?;
    }
    let genesis = &context.genesis.parameters;
    let [current, latest] =
        [status.signing.epoch, u64::MAX].map(|epoch| status.schedules.get_parameters(genesis, epoch));
    if let Some(proposed) = change.apply_vote_rate(&latest) {
        // Either can be in force when a block records the proposal.
        [current, latest].iter().try_for_each(|current| check_proposed_parameters(genesis, current, &proposed))?;
    }
    if let Some(fee) = change.operation_fee {
        check_fee_change(context.ledger.get_operation_fee(), fee)?;
    }
    if let Some(rate) = change.target_rate {
        ensure!(
            rate.get() >= MIN_APPROVED_TARGET_RATE,
            "target_rate is {rate}, expected at least {MIN_APPROVED_TARGET_RATE}"
        );
    }
    if let Some(version) = change.block_version {
        let max_version = status.max_block_version.max(BLOCK_VERSION);
        ensure!(
            version <= max_version,
            "block_version is {version}, but this node has only the versions up to {max_version}; upgrade it first"
        );
        let min_version = status.schedules.version.get_value(status.signing.epoch);
        ensure!(
            version >= min_version,
            "block_version is {version}, expected at least {min_version}, which is in force"
        );
    }
    Ok(())
}

/// Warns once the chain has scheduled a block version that this build lacks, and fails once that version is in force.
pub fn check_block_version(status: &ConsensusStatus, previous: &ConsensusStatus) -> Result<()> {
    let (schedule, max_version) = (status.schedules.version, status.max_block_version.max(BLOCK_VERSION));
    let format_message = || {
        format!(
            "the network has block version {} from epoch {} on, but this node has only the versions up to {max_version}; \
             upgrade it, and start it with the same data directory",
            schedule.latest, schedule.first_epoch
        )
    };
    ensure!(!status.lacks_block_version, format_message());
    if schedule.latest > max_version && schedule != previous.schedules.version {
        tracing::warn!("{}", format_message());
    }
    Ok(())
}

/// Returns once the approval is durable.
pub fn approve_parameter_change(context: &Context, change: ParameterChange) -> Result<ApprovalReport> {
    check_change(context, change)?;
    context.send_to_consensus(ConsensusTask::Input(Input::ApproveParameterChange(change)));
    let deadline = Instant::now() + ENGINE_TIMEOUT;
    loop {
        std::thread::sleep(POLL_INTERVAL);
        let status = context.consensus_status.read().clone();
        if let Some(approval) = status.approval.filter(|approval| approval.change == change) {
            let (sender, receiver) = crossbeam_channel::bounded(1);
            context.send_to_storage(StorageTask::RenewMarkers(sender));
            receiver.recv()?;
            let latest = status.schedules.get_parameters(&context.genesis.parameters, u64::MAX);
            return Ok(ApprovalReport {
                change: change.to_string(),
                is_recorded: change.reference_hash_rate.is_none_or(|rate| status.reference_hash_rate == rate)
                    && change.block_version.is_none_or(|version| status.schedules.version.latest == version)
                    && change.apply_vote_rate(&latest).is_none_or(|proposed| proposed == latest)
                    && change.operation_fee.is_none_or(|fee| context.ledger.get_fee_schedule().fee == fee)
                    && change.target_rate.is_none_or(|rate| context.ledger.get_target_rate() == rate.get()),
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
