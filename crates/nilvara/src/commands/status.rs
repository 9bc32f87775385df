//! `nilvara status`.

use anyhow::{Result, anyhow, bail};
use nilvara_api::{AwaitedVoteBound, ConsensusView};
use nilvara_types::TransactionId;

use crate::{
    client_arguments::{NodeArguments, WaitArguments},
    outcome::{UnresolvedOutcome, check_payment, print_status, report_outcome},
    output::{Output, format_fields, list_status_fields},
};

#[derive(clap::Args)]
#[command(mut_arg("max_risk", |argument| argument.requires("wait")))]
pub struct Arguments {
    /// A transaction id. Without one, prints the status of the node.
    id: Option<TransactionId>,
    /// Waits for the outcome, and exits with 0 if it is final, 1 if rejected, and 3 if unknown, if its payments differ in
    /// their outcomes, or if another transaction may make the same payment.
    #[arg(long, requires = "id")]
    wait: bool,
    #[command(flatten)]
    wait_arguments: WaitArguments,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let convert_error = |error| if arguments.wait { UnresolvedOutcome(error).into() } else { error };
    let (client, output) = (arguments.nodes.connect_client().await.map_err(convert_error)?, arguments.output);
    match arguments.id {
        Some(id) if arguments.wait => {
            let result = client.wait_for_outcomes(&[id], arguments.wait_arguments.to_options()).await;
            let status = match result {
                Ok(mut statuses) => statuses.remove(0),
                Err(error) => return report_outcome(output, Err(error.into())),
            };
            print_status(output, &status);
            if status.payments.iter().any(|payment| payment.status != status.status) {
                bail!(UnresolvedOutcome(anyhow!(
                    "the transaction's payments differ in their outcomes; use `nilvara find`"
                )));
            }
            if client.may_have_other_id(&status).await.map_err(|error| UnresolvedOutcome(error.into()))? {
                bail!(UnresolvedOutcome(anyhow!(
                    "the transaction moved no funds, but its payment can be made under another id; repeat the command \
                     that signed it, or use `nilvara find`"
                )));
            }
            check_payment(&status.into())
        }
        Some(id) => {
            let status = client.get_transaction(&id).await?;
            output.print_result(&status, &format_fields(&list_status_fields(&status)))
        }
        None => {
            let status = client.get_status().await?;
            // A node of an earlier release has another view.
            let consensus = client.call_any_node(|node| async move { node.get_consensus().await }).await.ok();
            let signing = match &consensus {
                _ if status.is_signing => "yes",
                Some(consensus) if is_waiting_for_quorum(consensus) => "ready, once enough signers are reachable",
                _ => "no",
            };
            let mut fields = vec![
                ("Network", format!("{} ({})", client.genesis().name.escape_debug(), status.network_id)),
                ("Final block", format!("height {} ({})", status.final_height, status.final_hash)),
                ("Tip height", status.tip_height.to_string()),
                (
                    "Finality",
                    status.withheld_reason.map_or("advancing".into(), |reason| format!("withheld ({reason})")),
                ),
                ("Signing", signing.into()),
            ];
            fields.extend(consensus.map(|consensus| ("Vote bound", describe_vote_bound(&consensus).into())));
            fields.extend(
                status.conflict_height.map(|height| ("Conflict", format!("no block from height {height} on is final"))),
            );
            output.print_result(&status, &format_fields(&fields))
        }
    }
}

/// `is_signing` is also false on a healthy signer that only lacks a quorum. Such a node is not among its missing signers.
fn is_waiting_for_quorum(ConsensusView { signing, miner, .. }: &ConsensusView) -> bool {
    signing.own_weight_share > 0.0
        && signing.participating_weight_share <= 2.0 / 3.0
        && signing.reported_weight_share.is_none()
        && !signing.is_key_duplicated
        && !signing.is_handover_pending
        && signing.missing_signers.iter().all(|signer| signer.address != *miner)
}

fn describe_vote_bound(consensus: &ConsensusView) -> &'static str {
    match consensus.awaited_vote_bound {
        AwaitedVoteBound::Full => "full",
        AwaitedVoteBound::Reduced => "reduced; --max-risk waits for the full one",
        AwaitedVoteBound::None if consensus.signing.own_weight_share >= 1.0 / 3.0 => {
            "none, since every certificate needs this node"
        }
        AwaitedVoteBound::None => {
            "none, so stolen keys can mislead this node while it is cut off; --max-risk waits for one"
        }
    }
}
