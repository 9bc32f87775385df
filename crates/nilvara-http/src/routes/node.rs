//! The state of the node.

use axum::{Json, extract::State, http::header::CONTENT_TYPE, response::IntoResponse};
use nilvara_api::{
    AwaitedVoteBound, ConsensusView, ErrorCode, ErrorResponse, MissingSigner, NetworkInfo, NodeStatus, ParametersView,
    ReadinessQuery, ScheduledFee, ScheduledVersion, ScheduledVoteRate, SigningView, TentativeBlockView,
};
use nilvara_consensus::{ConsensusStatus, TentativeBlockStatus, VoteRequirement};
use nilvara_storage::EXPECTED_HEIGHTS_FILE;
use nilvara_types::{BackfillState, PendingReason};

use super::SharedContext;

use crate::{
    context::Context,
    error::{HttpError, Result},
    extract::Query,
};

/// The durable final block, and why finality is withheld if it is.
#[utoipa::path(get, path = "/v1/status", responses((status = OK, body = NodeStatus)))]
pub async fn get_status(State(context): SharedContext) -> Json<NodeStatus> {
    Json(build_status(&context, &context.backend.get_consensus_status()))
}

/// Succeeds while finality advances on this node.
#[utoipa::path(get, path = "/v1/ready", params(ReadinessQuery), responses(
    (status = OK, body = NodeStatus),
    (status = SERVICE_UNAVAILABLE, body = ErrorResponse),
))]
pub async fn check_readiness(
    State(context): SharedContext,
    Query(query): Query<ReadinessQuery>,
) -> Result<Json<NodeStatus>> {
    let consensus = context.backend.get_consensus_status();
    let status = build_status(&context, &consensus);
    match status.withheld_reason {
        Some(reason) => Err(HttpError::new(ErrorCode::NotReady, format!("finality is withheld: {reason}"))),
        None if consensus.signing.own_weight_share > 0.0 && !status.is_signing => {
            Err(HttpError::new(ErrorCode::NotReady, "the node has signer weight and does not sign"))
        }
        // Other nodes cannot resume on its reports yet, so a rolling restore must wait.
        None if consensus.signing.own_weight_share > 0.0 && !consensus.signing.is_disk_trusted => {
            Err(HttpError::new(ErrorCode::NotReady, "the node has signer weight and its disk is not trusted yet"))
        }
        None if query.ignore_history => Ok(Json(status)),
        // A rolling disk replacement would otherwise erase the last copy of those blocks.
        None if status.first_stored_height > 1 && context.backend.get_backfill_state() == BackfillState::Fetching => {
            let message = format!("the node is fetching the blocks below height {}", status.first_stored_height);
            Err(HttpError::new(ErrorCode::NotReady, message))
        }
        None if context.backend.get_backfill_state() == BackfillState::NoSpace => {
            let message = format!(
                "data_directory has no space for the blocks below height {}; add space, or let the node prune with \
                 storage.min_free_bytes or storage.retained_heights",
                status.first_stored_height
            );
            Err(HttpError::new(ErrorCode::NotReady, message))
        }
        None if context.backend.store().has_lost_history(status.first_stored_height) => {
            let message = format!(
                "the node has lost blocks below height {}, and no peer has replaced them; connect one that has them, or \
                 restore them, or accept the loss by deleting {EXPECTED_HEIGHTS_FILE} in the key's directory in key-state",
                status.first_stored_height
            );
            Err(HttpError::new(ErrorCode::NotReady, message))
        }
        None => Ok(Json(status)),
    }
}

/// The network's id and genesis: its currencies, fee and consensus parameters.
#[utoipa::path(get, path = "/v1/network", responses((status = OK, body = NetworkInfo)))]
pub async fn get_network(State(context): SharedContext) -> Json<NetworkInfo> {
    let status = context.backend.get_consensus_status();
    let (genesis, versions) = (context.backend.genesis(), status.schedules.version);
    // A node has no rate before its engine has started.
    let reference_hash_rate = Some(status.reference_hash_rate).filter(|rate| rate.0 > 0);
    let block_version = versions.get_value(status.signing.epoch);
    let next_block_version = (versions.latest != block_version).then_some(ScheduledVersion {
        block_version: versions.latest,
        first_height: versions.first_epoch * genesis.parameters.epoch_length + 1,
    });
    let [consensus, latest] =
        [status.signing.epoch, u64::MAX].map(|epoch| status.schedules.get_parameters(&genesis.parameters, epoch));
    let next_vote_rate = (latest != consensus).then_some(ScheduledVoteRate {
        votes_per_block: latest.votes_per_block,
        block_interval_ms: latest.block_interval_ms,
        first_height: status.schedules.vote_rate.first_epoch * consensus.epoch_length + 1,
    });
    let (schedule, operation_fee) =
        (context.backend.ledger().get_fee_schedule(), context.backend.ledger().get_operation_fee());
    let next_operation_fee = (schedule.fee != operation_fee)
        .then_some(ScheduledFee { operation_fee: schedule.fee, first_height: schedule.first_height });
    Json(NetworkInfo {
        base_fee: Some(context.backend.ledger().get_fees().base_fee),
        network_id: context.network_id,
        software_version: env!("CARGO_PKG_VERSION").into(),
        genesis: context.backend.genesis().clone(),
        parameters: Some(ParametersView {
            reference_hash_rate: reference_hash_rate.map(|rate| rate.to_attempts_per_second()),
            operation_fee: Some(operation_fee),
            vote_reward: Some(genesis.vote_reward),
            target_rate: Some(context.backend.ledger().get_target_rate()),
            block_version: Some(block_version),
            next_block_version,
            next_operation_fee,
            next_vote_rate,
            consensus,
        }),
    })
}

/// Tentative blocks with their vote margins, the signers' participation, and the peers.
#[utoipa::path(get, path = "/v1/consensus", responses((status = OK, body = ConsensusView)))]
pub async fn get_consensus(State(context): SharedContext) -> Json<ConsensusView> {
    let consensus = context.backend.get_consensus_status();
    Json(ConsensusView {
        status: build_status(&context, &consensus),
        miner: context.backend.miner(),
        committed_height: consensus.committed_height,
        tip_hash: consensus.tip_hash,
        vote_work: consensus.vote_work,
        measured_vote_rate: consensus.measured_vote_rate,
        reference_vote_rate: consensus.reference_vote_rate,
        reference_hash_rate: consensus.reference_hash_rate.to_attempts_per_second(),
        awaited_vote_bound: match consensus.vote_requirement {
            VoteRequirement::None => AwaitedVoteBound::None,
            VoteRequirement::IncludedAttacker => AwaitedVoteBound::Reduced,
            VoteRequirement::HiddenAttacker => AwaitedVoteBound::Full,
        },
        is_in_backoff: consensus.is_in_backoff,
        pending_transaction_count: context.backend.ledger().get_mempool_usage().pending_count,
        blocks: consensus.blocks.iter().map(convert_block).collect(),
        signing: convert_signing(&consensus),
        peers: context.backend.list_peers(),
    })
}

/// Prometheus metrics.
#[utoipa::path(get, path = "/metrics", responses((status = OK, content_type = "application/openmetrics-text")))]
pub async fn get_metrics(State(context): SharedContext) -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], context.backend.encode_metrics())
}

fn build_status(context: &Context, consensus: &ConsensusStatus) -> NodeStatus {
    let first_stored_height = context.backend.store().get_first_intact_height();
    let (withheld_reason, conflict_height) = (context.get_withheld_reason(), context.get_halt_height());
    let finality = context.finality.borrow();
    NodeStatus {
        network_id: context.network_id,
        final_height: finality.height,
        final_hash: finality.hash,
        tip_height: consensus.tip_height.max(finality.height),
        withheld_reason,
        conflict_height,
        first_stored_height,
        is_signing: consensus.signing.is_signing,
    }
}

fn convert_block(block: &TentativeBlockStatus) -> TentativeBlockView {
    TentativeBlockView {
        height: block.height,
        hash: block.hash,
        parent_hash: block.parent,
        is_on_best_chain: block.is_on_best_chain,
        is_committed: block.is_committed,
        is_contested: block.is_contested,
        age_seconds: block.age.map(|age| age.as_secs_f64()),
        vote_count: block.vote_count,
        vote_risk: block.vote_risk,
    }
}

fn convert_signing(consensus: &ConsensusStatus) -> SigningView {
    let signing = &consensus.signing;
    let convert_signer = |&(address, weight_share)| MissingSigner { address, weight_share };
    SigningView {
        epoch: signing.epoch,
        signer_count: signing.signer_count,
        signer_risk: signing.signer_risk,
        max_attacker_share: signing.max_attacker_share,
        own_weight_share: signing.own_weight_share,
        largest_key_share: signing.largest_key_share,
        is_disk_trusted: signing.is_disk_trusted,
        reported_weight_share: signing.reported_weight_share,
        is_key_duplicated: signing.is_key_duplicated,
        is_handover_pending: signing.is_handover_pending,
        last_signed_height: signing.last_signed_height,
        participating_weight_share: signing.participating_weight_share,
        missing_signers: signing.missing_signers.iter().map(convert_signer).collect(),
        late_weight_share: signing.late_weight_share,
        measured_delay_seconds: signing.measured_delay.map(|duration| duration.as_secs_f64()),
        is_halted: consensus.conflict_height.is_some() && consensus.withheld_reason != Some(PendingReason::Syncing),
    }
}
