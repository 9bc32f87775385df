//! `nilvara receipt`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use nilvara_client::{Receipt, ReceiptError, TrustAnchor};
use nilvara_config::read_genesis;
use nilvara_types::{Hash, TransactionId};
use serde_json::json;

use crate::{
    client_arguments::{NodeArguments, PaymentArguments},
    files::{create_versioned_file, read_versioned_file},
    outcome::UnresolvedOutcome,
    output::{Output, format_amount, format_fields},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Trusts this genesis file. `get` and `checkpoint` default to the node's genesis.
    #[arg(long = "genesis", value_name = "FILE", global = true)]
    genesis_file: Option<PathBuf>,
    /// Trusts this checkpoint file instead of a genesis file.
    #[arg(long = "checkpoint", value_name = "FILE", global = true, conflicts_with = "genesis_file")]
    checkpoint_file: Option<PathBuf>,
    /// Trusts the operators of this recovery that the other signers were lost. Proofs that pass it fail without that.
    #[arg(long = "confirm-recovery", value_name = "HASH", global = true)]
    confirmed_recoveries: Vec<Hash>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Writes a file that proves that a transaction settled.
    Get {
        /// The id of a final transaction. If it has several payments, also select one.
        id: TransactionId,
        #[command(flatten)]
        payment: PaymentArguments,
        #[command(flatten)]
        download: Download,
    },
    /// Verifies a receipt offline, against --genesis or --checkpoint. Exits with 3 if its certificates do not exclude a rival block.
    Verify {
        /// The receipt file.
        file: PathBuf,
    },
    /// Writes a verified checkpoint. Receipts that start from a recent one are small.
    Checkpoint {
        /// The epoch of the checkpoint. Default: the current epoch.
        #[arg(long)]
        epoch: Option<u64>,
        #[command(flatten)]
        download: Download,
    },
}

#[derive(clap::Args)]
struct Download {
    /// The file to create.
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
    #[command(flatten)]
    nodes: NodeArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let anchor = match (&arguments.checkpoint_file, &arguments.genesis_file) {
        (Some(path), _) => Some(read_versioned_file(path)?),
        (_, Some(path)) => Some(TrustAnchor::from_genesis(read_genesis(path)?)),
        (None, None) => None,
    };
    let add_confirmations =
        |anchor: TrustAnchor| anchor.with_confirmed_recoveries(arguments.confirmed_recoveries.clone());
    let connect_with_anchor = async |nodes: &NodeArguments, anchor: Option<TrustAnchor>| {
        let client = nodes.connect_client().await?;
        let anchor = add_confirmations(anchor.unwrap_or_else(|| TrustAnchor::from_genesis(client.genesis().clone())));
        anyhow::Ok((client, anchor))
    };
    match arguments.command {
        Command::Get { id, payment, download } => {
            let (client, anchor) = connect_with_anchor(&download.nodes, anchor).await?;
            let receipt = client.get_payment_receipt(&id, payment.get_id(), &anchor).await?;
            create_versioned_file(&download.output_file, &receipt)?;
            verify_and_print(arguments.output, &receipt, &anchor)
        }
        Command::Verify { file } => {
            let anchor = add_confirmations(anchor.context("verification needs --genesis or --checkpoint")?);
            verify_and_print(arguments.output, &read_versioned_file(&file)?, &anchor)
        }
        Command::Checkpoint { epoch, download } => {
            let (client, anchor) = connect_with_anchor(&download.nodes, anchor).await?;
            let anchor = client.advance_anchor(&anchor, epoch).await?;
            create_versioned_file(&download.output_file, &anchor)?;
            let (checkpoint, hash) = (anchor.checkpoint(), anchor.checkpoint().compute_hash());
            let text = format_fields(&[
                ("Epoch", checkpoint.epoch.to_string()),
                ("Boundary hash (consensus.checkpoint)", checkpoint.boundary.to_string()),
                ("Fingerprint", hash.to_string()),
            ]);
            let result =
                json!({ "epoch": checkpoint.epoch, "boundary_hash": checkpoint.boundary, "checkpoint_hash": hash });
            arguments.output.print_result(&result, &text)
        }
    }
}

fn verify_and_print(output: Output, receipt: &Receipt, anchor: &TrustAnchor) -> Result<()> {
    let result = receipt.verify(anchor);
    let (summary, verdict) = match &result {
        Ok(summary) => (summary, "valid"),
        Err(ReceiptError::UnboundedRisk { summary, .. }) => (&**summary, "inconclusive"),
        Err(error) => return Err(error.clone()).context("the receipt is not valid"),
    };
    let mut fields = vec![
        ("Receipt", verdict.into()),
        ("Network", format!("{} ({})", summary.network_name.escape_debug(), receipt.network_id)),
        ("Transaction", summary.transaction_id.to_string()),
        ("Final block", format!("height {} ({})", summary.height, summary.block_hash)),
        ("Signer risk", format!("{:.1e}", summary.signer_risk)),
    ];
    for transfer in &summary.transfers {
        fields.extend([
            ("Amount", format_amount(anchor.genesis(), &transfer.asset, transfer.amount)?),
            ("  From", transfer.sender.to_string()),
            ("  To", transfer.recipient.to_string()),
            ("  Reference", format!("{:?}", transfer.reference)),
        ]);
    }
    output.print_result(summary, &format_fields(&fields))?;
    result.map(drop).map_err(|error| UnresolvedOutcome(error.into()).into())
}
