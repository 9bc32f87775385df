//! `nilvara find`.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use nilvara_backoffice::{format_timestamp, wait_for_pending_transactions};

use crate::{
    client_arguments::{AccountArguments, NodeArguments},
    outcome::UnresolvedOutcome,
    output::{Output, format_amount, format_fields, list_freshness_fields},
};

const PENDING_TIMEOUT: Duration = Duration::from_secs(20);
/// The wait spans two finality latencies: that of a new block, and that of the transactions that are pending then.
const TIMEOUT_BLOCK_COUNT: u32 = 20;

#[derive(clap::Args)]
#[command(after_help = "Lists final and rejected transfers. If none is final, first waits for a new block to become \
    final and for the account's own pending transactions, up to the longer of 20 s and 20 block intervals. \
    Exit codes: 0 found, 1 none is final or rejected, 3 not known, as while a transaction is pending or finality is withheld.")]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    /// The payment reference. Letter case, spacing and invisible characters make no difference.
    #[arg(long)]
    reference: String,
    /// Ignores the history below this height, and that of any replaced network.
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<u64>,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let reference = &arguments.reference;
    let read_matches = async {
        let (address, client) = (arguments.account.read_address()?, arguments.nodes.connect_client().await?);
        let client = if arguments.from_height.is_some() { client.ignore_predecessor() } else { client };
        let (account, from_height) = (client.get_account(&address).await?, arguments.from_height.unwrap_or(1));
        let (mut matches, mut wait_result) = (client.scan_transfers(&account, reference, from_height).await?, Ok(()));
        if !matches.has_final_event() && matches.freshness.withheld_reason.is_none() {
            let timeout = compute_timeout(client.genesis().parameters.block_interval_ms);
            // The search must reach the height at which the wait has ended, even after a failover to a lagging node.
            let account = match wait_for_pending_transactions(&client, address, account.height, timeout).await {
                Ok(account) => account,
                Err(error) => {
                    wait_result = Err(error);
                    client.get_account(&address).await?
                }
            };
            matches = client.scan_transfers(&account, reference, from_height).await?;
        }
        anyhow::Ok((matches, wait_result, client))
    };
    let (matches, wait_result, client) = read_matches.await.map_err(UnresolvedOutcome)?;
    let mut fields = list_freshness_fields(&matches.freshness);
    for event in &matches.events {
        let reason = event.reason.map(|reason| format!(" ({reason})")).unwrap_or_default();
        let (height, time) = (event.position.height, format_timestamp(event.timestamp_ms));
        fields.push(("Transaction", event.id.to_string()));
        fields.push(("  Status", format!("{}{reason} at height {height}, {time}", event.status)));
        for transfer in &event.transfers {
            fields.extend([
                ("  Amount", format_amount(client.genesis(), &transfer.asset, transfer.amount)?),
                ("  From", transfer.sender.to_string()),
                ("  To", transfer.recipient.to_string()),
                ("  Reference", format!("{:?}", transfer.reference)),
            ]);
        }
    }
    arguments.output.print_result(&matches, &format_fields(&fields)).map_err(UnresolvedOutcome)?;
    let is_any_final = matches.has_final_event();
    if !is_any_final {
        wait_result.map_err(|error| UnresolvedOutcome(error.into()))?;
    }
    client.check_predecessor(&matches).map_err(|error| UnresolvedOutcome(error.into()))?;
    if let Some(reason) = matches.freshness.withheld_reason {
        ensure!(
            is_any_final,
            UnresolvedOutcome(anyhow!("finality is withheld ({reason}), so the nodes may lack the transfer"))
        );
    }
    ensure!(
        !matches.events.is_empty(),
        "no transfer with reference {reference:?} has an outcome; an incoming one may be pending"
    );
    Ok(())
}

fn compute_timeout(block_interval_ms: u64) -> Duration {
    PENDING_TIMEOUT.max(Duration::from_millis(block_interval_ms) * TIMEOUT_BLOCK_COUNT)
}

#[cfg(test)]
mod tests {
    use nilvara_types::Profile;

    use super::*;

    #[test]
    fn timeout_scales_with_the_block_interval() {
        let timeouts = Profile::ALL.map(|profile| compute_timeout(profile.to_parameters().block_interval_ms).as_secs());
        assert_eq!(timeouts, [20, 300, 300]);
    }
}
