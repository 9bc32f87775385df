//! `nilvara parameters`.

use std::path::PathBuf;

use anyhow::Result;
use nilvara_config::NodeConfig;
use nilvara_node::{ApprovalReport, ControlRequest, send_control_request};
use nilvara_types::ParameterChange;

use crate::output::{Output, format_fields};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Signs a change with a running node's key. A block records it once enough of the signer weight has approved it.
    Approve {
        /// The configuration file of the running node.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// `operation_fee=N`: in minor units, within a factor of 10 of the fee in force. It starts after the next whole epoch.
        /// `reference_hash_rate=N`: the attempts per second of all remaining miners. Approve it only if the others have
        /// left for good. If they are only cut off from this node, both sides can finalize.
        /// `votes_per_block=N` and `block_interval_ms=N`: they must pass the risk check of a genesis, and start like a fee.
        /// `block_version=N`: a later block version, which this node must have.
        /// Several values form one proposal, and every signer must approve the same ones.
        #[arg(value_name = "NAME=VALUE", required = true)]
        assignments: Vec<String>,
    },
}

pub fn run(arguments: Arguments) -> Result<()> {
    let Command::Approve { config, assignments } = arguments.command;
    let change: ParameterChange = assignments.join(" ").parse()?;
    let request = ControlRequest::ApproveParameterChange(change);
    let report: ApprovalReport = send_control_request(&NodeConfig::read(&config)?, &request)?;
    let mut fields = vec![("Change", report.change.clone())];
    match report.approval.as_ref().filter(|_| !report.is_recorded) {
        None => fields.push(("State", "recorded".into())),
        Some(approval) => {
            let [approved, required] =
                [approval.approved_weight_share, approval.required_weight_share].map(|share| 100.0 * share);
            fields.push(("State", format!("approved by {approved:.1}% of the weight, and needs over {required:.1}%")));
            fields.push(("Expires", format!("after epoch {}", approval.last_epoch)));
        }
    }
    arguments.output.print_result(&report, &format_fields(&fields))
}
