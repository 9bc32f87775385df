//! The node's side of `nilvara recovery`: passes commands to the engine, and stores the operator's confirmations.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::AtomicUsize},
    time::Duration,
};

use anyhow::{Context as _, Result, bail, ensure};
use crossbeam_channel::{Sender, bounded};
use foldhash::HashMap;
use nilvara_consensus::{
    ConsensusStatus, Input, LOCAL_PEER, ProposalStatus, RecoveryCommand, RecoveryRefusal, RecoveryStatus, RivalVerdict,
};
use nilvara_types::{
    ConfirmedRecoveries, ConsensusMessage, Hash, PendingReason, PublicKey, RecoveryCertificate, RecoveryMessage,
    RecoveryProposal,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{context::Context, key_recoveries::KeyRecoveries, storage_worker::StorageTask};

/// A node without an engine never answers.
const ENGINE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct RecoveryState {
    /// By request id.
    reply_senders: Mutex<HashMap<u64, Sender<Result<(), RecoveryRefusal>>>>,
    /// The recovery at which sync has stopped. The engine cannot verify one of a later epoch.
    unconfirmed_proposal: Mutex<Option<RecoveryProposal>>,
    pub key_files: Mutex<KeyRecoveries>,
    /// The connected peers that have proven another history.
    pub rival_peer_count: AtomicUsize,
    /// The result of `Synchronizer::poll_disputed_height`.
    disputed_height: Mutex<Option<u64>>,
}

/// The result of `nilvara recovery status`.
#[derive(Debug, Serialize, Deserialize)]
pub struct RecoverySummary {
    pub recovery_count: u32,
    /// The proposals that this node's operator has approved with `--confirm-lost-signers`, and not abandoned.
    pub confirmed_recovery_hashes: ConfirmedRecoveries,
    #[serde(default)]
    pub abandoned_recovery_hashes: BTreeSet<Hash>,
    /// A recovery that the key has followed or approved with another data directory, and for which it signs nothing.
    #[serde(default)]
    pub promised_recovery_hash: Option<Hash>,
    /// While the node reports: the highest final block above its own that a peer claims or a client has proven.
    #[serde(default)]
    pub claimed_height: Option<u64>,
    /// The keys whose pledges the proposal lists, or would list.
    #[serde(default)]
    pub reporters: Vec<PublicKey>,
    pub is_reporting: bool,
    pub reported_weight_share: f64,
    pub trusted_weight_share: f64,
    pub unreported_signers: Vec<PublicKey>,
    pub ahead_reporters: Vec<PublicKey>,
    pub wait_reason: Option<String>,
    pub proposal_hash: Option<Hash>,
    pub base_height: Option<u64>,
    pub needs_confirmation: bool,
    pub approved_weight_share: f64,
    pub has_own_approval: bool,
    pub is_complete: bool,
    /// The largest attacker that the genesis assumes.
    pub attacker_share: f64,
}

/// Stores the confirmation. Sync learns of it from the engine's status.
fn confirm_recovery(context: &Context, hash: Hash) -> Result<()> {
    context.recovery.key_files.lock().store_confirmation(hash)?;
    context.send_input(Input::ConfirmRecovery(hash));
    Ok(())
}

/// Returns the recovery at which sync has stopped, while it still awaits the operator's decision.
fn find_unconfirmed_proposal(context: &Context, status: &RecoveryStatus) -> Option<RecoveryProposal> {
    let proposal = context.recovery.unconfirmed_proposal.lock().clone()?;
    let is_open = status.trust.judge_recovery(&proposal) == RivalVerdict::Unconfirmed
        && !context.recovery.key_files.lock().confirmed_hashes.contains(&proposal.compute_hash());
    is_open.then_some(proposal)
}

impl RecoveryState {
    /// Withdraws the disputed blocks as a halt does that is not stored yet. The engine does not learn of it, and goes on.
    pub fn apply_dispute(&self, status: Arc<ConsensusStatus>) -> Arc<ConsensusStatus> {
        let heights = (*self.disputed_height.lock()).into_iter().chain(status.disputed_height);
        let conflict_height = heights.min().filter(|_| status.conflict_height.is_none());
        if conflict_height.is_none() {
            return status;
        }
        let withheld_reason = Some(PendingReason::Syncing);
        ConsensusStatus { conflict_height, withheld_reason, ..Arc::unwrap_or_clone(status) }.into()
    }

    pub fn send_reply(&self, request_id: u64, result: Result<(), RecoveryRefusal>) {
        self.reply_senders.lock().remove(&request_id).map(|sender| sender.send(result));
    }
}

pub fn record_disputed_height(context: &Context, height: Option<u64>) {
    if std::mem::replace(&mut *context.recovery.disputed_height.lock(), height) == height {
        return;
    }
    publish_dispute(context, height);
}

/// Wakes the requests that wait, after a disputed height has changed to `height`.
pub fn publish_dispute(context: &Context, height: Option<u64>) {
    context.finality.send_modify(|_| {});
    if let Some(height) = height {
        tracing::warn!(
            height,
            "another final history forks at this height, and finality has stalled; the node withholds the outcomes from \
             there on until it finalizes a block. Abandoning that history ends this sooner only if no third of the weight has \
             announced a halt"
        );
    }
}

/// Records a verified recovery that sync may not pass. The engine stops signing if it is of the current epoch.
pub fn record_unconfirmed_recovery(context: &Context, certificate: RecoveryCertificate) {
    let proposal = certificate.proposal.clone();
    if context.recovery.unconfirmed_proposal.lock().replace(proposal.clone()).as_ref() != Some(&proposal) {
        log_unfollowed_recovery(&proposal);
    }
    let message = RecoveryMessage { certificates: vec![certificate], ..RecoveryMessage::default() };
    context.send_input(Input::Message { source: LOCAL_PEER, message: ConsensusMessage::Recovery(message.into()) });
}

fn log_unfollowed_recovery(proposal: &RecoveryProposal) {
    tracing::warn!(
        hash = %proposal.compute_hash(),
        base_height = proposal.base_height,
        "other signers have recovered the network, and this node finalizes nothing until it follows them; see `nilvara \
         recovery status`"
    );
}

pub fn log_recovery_changes(previous: &RecoveryStatus, status: &RecoveryStatus) {
    let find_complete = |status: &RecoveryStatus| status.proposal.clone().filter(|found| found.is_complete);
    if let (None, Some(found)) = (find_complete(previous), find_complete(status)) {
        log_unfollowed_recovery(&found.proposal);
    }
    if let Some(proposal) = status.followed_proposals.last().filter(|_| status.recovery_count > previous.recovery_count)
    {
        tracing::info!(hash = %proposal.compute_hash(), "the node follows recovery {}", status.recovery_count);
    }
}

fn execute_in_engine(context: &Context, command: RecoveryCommand) -> Result<()> {
    let (request_id, (sender, receiver)) = (rand::random(), bounded(1));
    context.recovery.reply_senders.lock().insert(request_id, sender);
    context.send_input(Input::RecoveryCommand { request_id, command });
    receiver
        .recv_timeout(ENGINE_TIMEOUT)
        .context("the node has not reached its checkpoint or finished its upgrade")??;
    let (sender, receiver) = bounded(1);
    context.send_to_storage(StorageTask::RenewMarkers(sender));
    receiver.recv().context("the node has stopped before the command was stored; repeat it")
}

/// Returns once the command's effect is durable, and shows in the status.
pub fn execute_command(context: &Context, command: RecoveryCommand) -> Result<()> {
    if let RecoveryCommand::Approve { hash, confirms_lost_signers } = command {
        let status = context.consensus_status.read().recovery.clone();
        let own = status.proposal.as_ref().filter(|own| own.proposal.compute_hash() == hash);
        match find_unconfirmed_proposal(context, &status).map(|found| found.compute_hash()) {
            Some(found_hash) if found_hash != hash && !own.is_some_and(|own| own.is_complete) => {
                bail!(RecoveryRefusal::OtherCertificate(found_hash))
            }
            // Only sync has verified this recovery.
            Some(_) if own.is_none() => ensure!(confirms_lost_signers, RecoveryRefusal::Unconfirmed),
            _ => execute_in_engine(context, command)?,
        }
        if confirms_lost_signers {
            confirm_recovery(context, hash)?;
        }
    } else {
        execute_in_engine(context, command)?;
    }
    context.wait_for_status();
    Ok(())
}

/// Only such a proposal of the engine may hide the recovery at which sync has stopped. The engine can need sync to reach
/// the base of one that is confirmed.
fn awaits_confirmation(status: &ProposalStatus, confirmed: &ConfirmedRecoveries) -> bool {
    status.is_complete && status.proposal.needs_confirmation && !confirmed.contains(&status.proposal.compute_hash())
}

pub fn build_summary(context: &Context) -> Result<RecoverySummary> {
    let status = context.consensus_status.read().recovery.clone();
    let unconfirmed = find_unconfirmed_proposal(context, &status);
    let mut confirmed_recovery_hashes = context.recovery.key_files.lock().confirmed_hashes.clone();
    confirmed_recovery_hashes.extend(status.trust.confirmed_bases.values().map(|(hash, _)| hash));
    confirmed_recovery_hashes.retain(|hash| !status.trust.abandoned_hashes.contains(hash));
    let claimed_height = status.later_blocks.claimed_height.max(status.later_blocks.unavailable_height);
    let own = status
        .proposal
        .as_ref()
        .filter(|own| unconfirmed.is_none() || awaits_confirmation(own, &confirmed_recovery_hashes));
    let proposal = own.map(|own| &own.proposal).or(unconfirmed.as_ref());
    Ok(RecoverySummary {
        recovery_count: status.recovery_count,
        confirmed_recovery_hashes,
        abandoned_recovery_hashes: status.trust.abandoned_hashes.clone(),
        promised_recovery_hash: status.promised_hash,
        claimed_height: (status.is_reporting && claimed_height > 0).then_some(claimed_height),
        reporters: status.reporters.clone(),
        is_reporting: status.is_reporting,
        reported_weight_share: status.reported_weight_share,
        trusted_weight_share: status.trusted_weight_share,
        wait_reason: status.wait_reason.filter(|_| proposal.is_none()).map(|reason| reason.to_string()),
        proposal_hash: proposal.map(RecoveryProposal::compute_hash),
        base_height: proposal.map(|proposal| proposal.base_height),
        needs_confirmation: proposal.is_some_and(|proposal| proposal.needs_confirmation),
        approved_weight_share: own.map_or(0.0, |own| own.approved_weight_share),
        has_own_approval: own.is_some_and(|own| own.has_own_approval),
        is_complete: own.map_or(unconfirmed.is_some(), |own| own.is_complete),
        attacker_share: context.genesis.parameters.attacker_share,
        unreported_signers: status.unreported_signers,
        ahead_reporters: status.ahead_reporters,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_confirmed_or_automatic_recovery_of_the_engine_does_not_hide_the_next_one() {
        for (needs_confirmation, is_confirmed, expected) in
            [(true, false, true), (true, true, false), (false, false, false)]
        {
            let proposal = RecoveryProposal { needs_confirmation, ..RecoveryProposal::default() };
            let confirmed = ConfirmedRecoveries::from_iter(is_confirmed.then(|| proposal.compute_hash()));
            let status =
                ProposalStatus { proposal, approved_weight_share: 0.6, has_own_approval: false, is_complete: true };
            assert_eq!(awaits_confirmation(&status, &confirmed), expected);
        }
    }
}
