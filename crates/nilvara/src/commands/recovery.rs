//! `nilvara recovery`.

use std::path::PathBuf;

use anyhow::Result;
use nilvara_config::NodeConfig;
use nilvara_consensus::RecoveryCommand;
use nilvara_node::{ControlRequest, RecoverySummary, send_control_request};
use nilvara_types::{Hash, PublicKey};

use crate::output::{Output, format_fields};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
struct Node {
    /// The configuration file of the running node.
    #[arg(long)]
    config: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Makes the node stop signing, and report that to the others.
    Begin {
        #[command(flatten)]
        node: Node,
        /// Starts over after approving a proposal that cannot complete. The next one needs --confirm-lost-signers.
        #[arg(long)]
        restart: bool,
        /// Omits a running signer from the proposal, because it does not cooperate. Every operator must name the same keys.
        #[arg(long = "exclude", value_name = "KEY")]
        excluded_keys: Vec<PublicKey>,
        /// Allows another recovery although others have completed this one. Their final blocks are then a second history.
        #[arg(long = "abandon", value_name = "HASH")]
        abandoned_hashes: Vec<Hash>,
    },
    /// Prints the proposal, whose hash the operators compare, and what it assumes.
    Status(Node),
    /// Approves the proposal with this hash, or follows that recovery if others have completed it. This cannot be undone.
    Approve {
        hash: Hash,
        #[command(flatten)]
        node: Node,
        /// States that the assumptions which `status` prints are true.
        #[arg(long)]
        confirm_lost_signers: bool,
    },
    /// Undoes `begin` and its --abandon, unless the node has approved a proposal.
    Abort(Node),
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (node, command, text) = match arguments.command {
        Command::Status(node) => {
            let summary = send_control_request(&NodeConfig::read(&node.config)?, &ControlRequest::RecoveryStatus)?;
            let assumptions = list_assumptions(&summary);
            let text = format_summary(&summary, &assumptions);
            let mut value = serde_json::to_value(summary)?;
            value["assumptions"] = assumptions.into();
            return arguments.output.print_result(&value, &text);
        }
        Command::Begin { node, restart, excluded_keys, abandoned_hashes } => {
            let text = match abandoned_hashes.is_empty() {
                true => {
                    "The node has stopped signing. Once the other survivors have too, compare `nilvara recovery status`."
                }
                false => {
                    "The node has stopped signing. If it has followed an abandoned recovery or has halted, restart it with an \
                     empty data directory. If it is below its consensus.checkpoint, it has only abandoned them, and signs once it \
                     has caught up. Otherwise compare `nilvara recovery status` with the other survivors."
                }
            };
            (node, RecoveryCommand::Begin { is_restart: restart, excluded_keys, abandoned_hashes }, text)
        }
        Command::Approve { hash, node, confirm_lost_signers } => (
            node,
            RecoveryCommand::Approve { hash, confirms_lost_signers: confirm_lost_signers },
            "Approved. Finality resumes once enough reporters have approved.",
        ),
        Command::Abort(node) => (node, RecoveryCommand::Abort, "The node has withdrawn its report."),
    };
    send_control_request::<()>(&NodeConfig::read(&node.config)?, &ControlRequest::Recovery(command))?;
    arguments.output.print_result(&serde_json::json!({ "message": text }), text)
}

fn format_share(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}

/// Returns what `--confirm-lost-signers` states.
fn list_assumptions(summary: &RecoverySummary) -> Vec<String> {
    if !summary.needs_confirmation {
        return Vec::new();
    }
    let attacker_share = format_share(summary.attacker_share);
    let mut assumptions = vec![
        "The signers that are no reporters are lost for good, not cut off, and no other recovery has completed. \
         Otherwise there will be two histories."
            .to_owned(),
        format!(
            "The attacker has at most {attacker_share} of the reporters' weight and hash rate. All later risks assume \
             that, instead of {attacker_share} of the whole network."
        ),
    ];
    if summary.trusted_weight_share <= 1.0 / 3.0 + summary.attacker_share {
        let condition = if summary.trusted_weight_share > 1.0 / 3.0 {
            "Honest reporters with trusted disks have a third of the former weight"
        } else {
            "No node, including the lost ones, has reported a block final that all reporters lack"
        };
        assumptions.push(format!("{condition}. Otherwise final blocks may be lost."));
    }
    assumptions
}

fn format_summary(summary: &RecoverySummary, assumptions: &[String]) -> String {
    let format_keys = |keys: &[PublicKey]| Vec::from_iter(keys.iter().map(PublicKey::to_string)).join(", ");
    let own_state = match (summary.has_own_approval, summary.is_complete, summary.is_reporting) {
        (true, ..) => "has approved",
        (_, true, _) => "has not followed the completed recovery, and finalizes nothing",
        (.., true) => "has stopped signing",
        _ if summary.promised_recovery_hash.is_some() => "signs nothing, because its key is bound to a recovery",
        _ => "takes part in no recovery",
    };
    let mut fields = vec![("Past recoveries", summary.recovery_count.to_string()), ("This node", own_state.into())];
    if summary.reported_weight_share > 0.0 {
        let [reported, trusted] = [summary.reported_weight_share, summary.trusted_weight_share].map(format_share);
        fields.push(("Reported weight", format!("{reported}, and {trusted} from trusted disks")));
    }
    for (name, keys) in [("Not reporting", &summary.unreported_signers), ("Ahead", &summary.ahead_reporters)] {
        fields.extend((!keys.is_empty()).then(|| (name, format_keys(keys))));
    }
    fields.extend((!summary.reporters.is_empty()).then(|| ("Reporters", format_keys(&summary.reporters))));
    fields.extend(summary.promised_recovery_hash.map(|hash| ("Key bound to", hash.to_string())));
    fields.extend(summary.abandoned_recovery_hashes.iter().map(|hash| ("Abandoned", hash.to_string())));
    if let Some(height) = summary.claimed_height.filter(|height| summary.base_height.is_some_and(|base| base < *height))
    {
        fields.push((
            "Warning",
            format!("a peer or a client claims a final block at height {height}, which the proposal omits"),
        ));
    }
    fields.extend(summary.wait_reason.iter().map(|reason| ("Proposal", format!("none, because {reason}"))));
    if let Some((hash, height)) = summary.proposal_hash.zip(summary.base_height) {
        fields.extend([
            ("Proposal", hash.to_string()),
            ("Base height", height.to_string()),
            ("Approved weight", format_share(summary.approved_weight_share)),
        ]);
    }
    let heading = assumptions.first().map(|_| "\nApproving needs --confirm-lost-signers, which states:".to_owned());
    let lines = heading.into_iter().chain(assumptions.iter().map(|assumption| format!("- {assumption}")));
    Vec::from_iter([format_fields(&fields)].into_iter().chain(lines)).join("\n")
}
