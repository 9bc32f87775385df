//! Hands an operator's approval of a parameter change to the engine.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context as _, Result, ensure};
use nilvara_consensus::{ApprovalStatus, ConsensusStatus, Input, compute_withheld_timeout};
use nilvara_risk::{check_proposed_parameters, check_reference_hash_rate};
use nilvara_types::{
    BLOCK_VERSION, LEDGER_TIME_BLOCK_VERSION, MIN_APPROVED_TARGET_RATE, ParameterChange, ParameterProposal,
    check_fee_change,
};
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
    /// `None` if the change was recorded before, so that the node has approved nothing.
    #[serde(flatten)]
    pub approval: Option<ApprovalProgress>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ApprovalProgress {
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
        let (rate, current_rate) = (rate.to_attempts_per_second(), get_accepted_rate(&status));
        check_reference_hash_rate(&context.genesis.parameters, rate, current_rate, measured_rate)?;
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

/// Warns if a block has recorded another proposal in place of the one that the operator has approved.
pub fn log_voided_approval(context: &Context, status: &ConsensusStatus, previous: &ConsensusStatus) {
    if let Some(ApprovalStatus { change, sequence, .. }) = status.approval
        && (previous.proposal_count..status.proposal_count).contains(&sequence)
        && previous.approval.is_some()
        && !is_recorded(context, status, change)
    {
        tracing::warn!(%change, "the chain has recorded another proposal, which voids this node's approval; repeat it");
    }
}

/// Returns whether the committed block of `status` has the values of `change`.
fn is_recorded(context: &Context, status: &ConsensusStatus, change: ParameterChange) -> bool {
    remove_recorded_values(context, status, change) == ParameterChange::default()
}

/// Returns the part of `change` that differs from the committed block of `status`.
fn remove_recorded_values(context: &Context, status: &ConsensusStatus, change: ParameterChange) -> ParameterChange {
    // The ledger has only final values. A block leaves the tentative ones after the ledger has applied it.
    let blocks = context.tentative_blocks.read();
    let ancestors = std::iter::successors(blocks.get(&status.tip_hash), |child| blocks.get(&child.block.parent()));
    let committed = ancestors.filter(|executed| executed.block.height() <= status.committed_height);
    let changes = Vec::from_iter(committed.map(|executed| executed.block.body().get_fee_change()));
    drop(blocks);
    let get_fee =
        || changes.iter().find_map(|change| change.operation_fee).unwrap_or(context.ledger.get_fee_schedule().fee);
    let get_target_rate =
        || changes.iter().find_map(|change| change.target_rate).map_or(context.ledger.get_target_rate(), u32::from);
    let latest = status.schedules.get_parameters(&context.genesis.parameters, u64::MAX);
    let is_vote_rate_new = change.apply_vote_rate(&latest).is_some_and(|proposed| proposed != latest);
    ParameterChange {
        reference_hash_rate: change.reference_hash_rate.filter(|rate| status.reference_hash_rate != *rate),
        block_version: change.block_version.filter(|version| status.schedules.version.latest != *version),
        operation_fee: change.operation_fee.filter(|fee| get_fee() != *fee),
        votes_per_block: change.votes_per_block.filter(|_| is_vote_rate_new),
        block_interval_ms: change.block_interval_ms.filter(|_| is_vote_rate_new),
        target_rate: change.target_rate.filter(|rate| get_target_rate() != rate.get()),
    }
}

fn have_common_parameter(left: ParameterChange, right: ParameterChange) -> bool {
    let list_presence = |change: ParameterChange| {
        let ParameterChange {
            reference_hash_rate,
            block_version,
            operation_fee,
            votes_per_block,
            block_interval_ms,
            target_rate,
        } = change;
        [
            reference_hash_rate.is_some(),
            block_version.is_some(),
            operation_fee.is_some(),
            votes_per_block.is_some(),
            block_interval_ms.is_some(),
            target_rate.is_some(),
        ]
    };
    std::iter::zip(list_presence(left), list_presence(right)).any(|(is_left, is_right)| is_left && is_right)
}

fn get_accepted_rate(status: &ConsensusStatus) -> f64 {
    status.reference_vote_rate * status.vote_work as f64
}

fn lowers_accepted_rate(status: &ConsensusStatus, change: ParameterChange) -> bool {
    change.reference_hash_rate.is_some_and(|rate| rate.to_attempts_per_second() < get_accepted_rate(status))
}

/// Returns the first status that satisfies `is_expected`, or `None` after [`ENGINE_TIMEOUT`].
fn wait_for_status(context: &Context, is_expected: impl Fn(&ConsensusStatus) -> bool) -> Option<Arc<ConsensusStatus>> {
    let deadline = Instant::now() + ENGINE_TIMEOUT;
    while Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
        let status = context.consensus_status.read().clone();
        if is_expected(&status) {
            return Some(status);
        }
    }
    None
}

/// Returns a status with the network's latest proposals. A new commit shows that, also while finality is withheld.
fn wait_until_in_sync(context: &Context, change: ParameterChange) -> Result<Arc<ConsensusStatus>> {
    // The measured hash rate is an average over this window.
    let window = change.reference_hash_rate.map(|_| compute_withheld_timeout(&context.genesis.parameters));
    let tip_height = context.consensus_status.read().tip_height;
    let has_new_commit = |status: &ConsensusStatus| {
        status.committed_height > tip_height
            && status.in_sync_duration.is_some_and(|duration| duration >= window.unwrap_or_default())
    };
    if let Some(status) = wait_for_status(context, has_new_commit) {
        return Ok(status);
    }
    // Blocks can be slower than the timeout, and a lower reference hash rate is the remedy for a stall.
    let status = context.consensus_status.read().clone();
    let has_quorum = status.in_sync_duration.is_some() && status.signing.participating_weight_share > 2.0 / 3.0;
    ensure!(
        has_quorum || lowers_accepted_rate(&status, change),
        "the node may be behind, so its approval might never count; repeat the command once it is in sync"
    );
    Ok(status)
}

/// Returns once the approval is durable. A recorded value is not proposed again, which would restart its notice period.
pub fn approve_parameter_change(context: &Context, change: ParameterChange) -> Result<ApprovalReport> {
    let status = wait_until_in_sync(context, change)?;
    check_change(context, change)?;
    let was_recorded = is_recorded(context, &status, change);
    let mut report = ApprovalReport { change: change.to_string(), is_recorded: was_recorded, approval: None };
    // Approving the current values is the only way to withdraw an open approval.
    let has_open_approval = status.approval.is_some_and(|approval| {
        approval.sequence == status.proposal_count && have_common_parameter(approval.change, change)
    });
    // The node accepts a recorded rate that misses the vote bound only with its operator's approval.
    if was_recorded && !has_open_approval && !lowers_accepted_rate(&status, change) {
        return Ok(report);
    }
    let sequence = status.proposal_count.saturating_sub(was_recorded.into());
    // The chain's reference hash rate moves by itself, and the operators must sign one proposal on either side of that.
    let new_values = remove_recorded_values(context, &status, change);
    // Earlier releases sign the whole change, and can be signers until the chain has scheduled version 5.
    let change = match was_recorded || status.schedules.version.latest <= LEDGER_TIME_BLOCK_VERSION {
        true => change,
        false => ParameterChange { reference_hash_rate: change.reference_hash_rate, ..new_values },
    };
    let proposal = ParameterProposal { sequence, change };
    context.send_to_consensus(ConsensusTask::Input(Input::ApproveParameterChange(proposal)));
    let find_approval = |status: &ConsensusStatus| {
        status.approval.filter(|approval| (approval.sequence, approval.change) == (sequence, change))
    };
    let status = wait_for_status(context, |status| find_approval(status).is_some())
        .context("the node has not taken the approval; repeat the command once it is in sync")?;
    let (sender, receiver) = crossbeam_channel::bounded(1);
    context.send_to_storage(StorageTask::RenewMarkers(sender));
    receiver.recv()?;
    report.is_recorded = is_recorded(context, &status, change);
    ensure!(
        report.is_recorded || sequence == status.proposal_count,
        "the chain has just recorded another proposal, which voids this approval; repeat the command"
    );
    report.approval = find_approval(&status).map(|approval| ApprovalProgress {
        approved_weight_share: approval.approved_weight_share,
        required_weight_share: approval.required_weight_share,
        last_epoch: approval.last_epoch,
    });
    Ok(report)
}
