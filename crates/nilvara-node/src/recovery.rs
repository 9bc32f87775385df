//! The node's side of `nilvara recovery`: passes commands to the engine, and stores the operator's confirmations.

use std::{fs::File, path::PathBuf, time::Duration};

use anyhow::{Context as _, Result, bail, ensure};
use crossbeam_channel::{Sender, bounded};
use foldhash::HashMap;
use nilvara_config::{NodeConfig, read_key_file};
use nilvara_consensus::{Input, LOCAL_PEER, ProposalStatus, RecoveryCommand, RecoveryRefusal, RecoveryStatus};
use nilvara_core::sync::SyncInput;
use nilvara_types::{
    ConfirmedRecoveries, ConsensusMessage, Hash, PublicKey, RecoveryCertificate, RecoveryMessage, RecoveryProposal,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{context::Context, key_state::list_key_state_directories, storage_worker::StorageTask};

/// A node without an engine never answers.
const ENGINE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct RecoveryState {
    /// By request id.
    reply_senders: Mutex<HashMap<u64, Sender<Result<(), RecoveryRefusal>>>>,
    /// The recovery at which sync has stopped. The engine cannot verify one of a later epoch.
    unconfirmed_proposal: Mutex<Option<RecoveryProposal>>,
}

/// The result of `nilvara recovery status`.
#[derive(Debug, Serialize, Deserialize)]
pub struct RecoverySummary {
    pub recovery_count: u32,
    /// The proposals that this node's operator has approved with `--confirm-lost-signers`.
    pub confirmed_recovery_hashes: ConfirmedRecoveries,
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

/// Lies beside the key's markers, so that a confirmation outlasts the data directory. It has one empty file per hash.
fn get_confirmation_directory(config: &NodeConfig) -> Result<PathBuf> {
    let key = read_key_file(&config.key_file)?.public_key();
    Ok(list_key_state_directories(config)?[0].join(format!("{key}.confirmed-recoveries")))
}

pub fn read_confirmed_recoveries(config: &NodeConfig) -> Result<ConfirmedRecoveries> {
    let directory = get_confirmation_directory(config)?;
    if !directory.exists() {
        return Ok(ConfirmedRecoveries::new());
    }
    let entries = directory.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.with_context(|| format!("cannot read {}", directory.display()))?;
    Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
}

/// Stores the confirmation, and lets sync pass the recovery.
fn confirm_recovery(context: &Context, hash: Hash) -> Result<()> {
    let directory = get_confirmation_directory(&context.config)?;
    let write_file = || {
        std::fs::create_dir_all(&directory)?;
        File::create(directory.join(hash.to_string()))?;
        directory.ancestors().take(2).try_for_each(|path| File::open(path)?.sync_all())
    };
    write_file().with_context(|| format!("cannot write to {}", directory.display()))?;
    context.send_to_sync(SyncInput::ConfirmRecovery(hash));
    context.send_input(Input::ConfirmRecovery(hash));
    Ok(())
}

impl RecoveryState {
    /// Returns the recovery at which sync has stopped, unless the operator has abandoned it.
    fn find_unconfirmed_proposal(&self, status: &RecoveryStatus) -> Option<RecoveryProposal> {
        self.unconfirmed_proposal
            .lock()
            .clone()
            .filter(|found| !status.abandoned_hashes.contains(&found.compute_hash()))
    }

    pub fn send_reply(&self, request_id: u64, result: Result<(), RecoveryRefusal>) {
        self.reply_senders.lock().remove(&request_id).map(|sender| sender.send(result));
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

/// Returns once the command's effect is durable.
pub fn execute_command(context: &Context, command: RecoveryCommand) -> Result<()> {
    if let RecoveryCommand::Approve { hash, .. } = command {
        let status = context.consensus_status.read().recovery.clone();
        let found_hash = context.recovery.find_unconfirmed_proposal(&status).map(|found| found.compute_hash());
        let is_complete = status.proposal.is_some_and(|own| own.is_complete && own.proposal.compute_hash() == hash);
        if let Some(found_hash) = found_hash.filter(|found_hash| *found_hash != hash && !is_complete) {
            bail!(RecoveryRefusal::OtherCertificate(found_hash));
        }
    }
    if let RecoveryCommand::Approve { hash, confirms_lost_signers } = command
        && context
            .consensus_status
            .read()
            .recovery
            .proposal
            .as_ref()
            .is_none_or(|own| own.proposal.compute_hash() != hash)
        && context.recovery.unconfirmed_proposal.lock().as_ref().is_some_and(|found| found.compute_hash() == hash)
    {
        ensure!(confirms_lost_signers, RecoveryRefusal::Unconfirmed);
    } else {
        let (request_id, (sender, receiver)) = (rand::random(), bounded(1));
        context.recovery.reply_senders.lock().insert(request_id, sender);
        context.send_input(Input::RecoveryCommand { request_id, command: command.clone() });
        receiver
            .recv_timeout(ENGINE_TIMEOUT)
            .context("the node has not reached its checkpoint or finished its upgrade")??;
        let (sender, receiver) = bounded(1);
        context.send_to_storage(StorageTask::RenewMarkers(sender));
        receiver.recv().context("the node has stopped before the command was stored; repeat it")?;
    }
    if let RecoveryCommand::Approve { hash, confirms_lost_signers: true } = command {
        confirm_recovery(context, hash)?;
        context.recovery.unconfirmed_proposal.lock().take_if(|found| found.compute_hash() == hash);
    }
    Ok(())
}

/// Only such a proposal of the engine may hide the recovery at which sync has stopped. The engine can need sync to reach
/// the base of one that is confirmed.
fn awaits_confirmation(status: &ProposalStatus, confirmed: &ConfirmedRecoveries) -> bool {
    status.is_complete && status.proposal.needs_confirmation && !confirmed.contains(&status.proposal.compute_hash())
}

pub fn build_summary(context: &Context) -> Result<RecoverySummary> {
    let status = context.consensus_status.read().recovery.clone();
    let unconfirmed = context.recovery.find_unconfirmed_proposal(&status);
    let confirmed_recovery_hashes = read_confirmed_recoveries(&context.config)?;
    let own = status
        .proposal
        .as_ref()
        .filter(|own| unconfirmed.is_none() || awaits_confirmation(own, &confirmed_recovery_hashes));
    let proposal = own.map(|own| &own.proposal).or(unconfirmed.as_ref());
    Ok(RecoverySummary {
        recovery_count: status.recovery_count,
        confirmed_recovery_hashes,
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
