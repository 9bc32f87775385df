//! `nilvara find`.

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use nilvara_types::PaymentId;
use serde_json::json;

use crate::{
    client_arguments::{AccountArguments, HistoryArguments, NodeArguments, PaymentArguments},
    outcome::{UnresolvedOutcome, mark_unresolved},
    output::{Output, format_amount, format_fields, format_time, list_freshness_fields, list_payment_fields},
};

const PENDING_TIMEOUT: Duration = Duration::from_secs(20);
/// The wait spans two finality latencies: that of a new block, and that of the transactions that are pending then.
const TIMEOUT_BLOCK_COUNT: u32 = 20;

#[derive(clap::Args)]
#[command(
    after_help = "With --idempotency-key or --payment-id, prints the status of that payment of the account. It prints not_found, \
    queued, rejected and expired only after a new final block. Exit codes: 0 for any status, so read it; 3 if no node can tell.\n\n\
    With --reference, lists final and rejected transfers. If none is final, first waits for a new block to become \
    final and for the account's own pending transactions, up to the longer of 20 s and 20 block intervals. \
    Exit codes: 0 found, 1 none is final or rejected, 3 not known, as while a transaction is pending or queued, or finality is withheld."
)]
#[command(group(clap::ArgGroup::new("target").required(true).args(["reference", "idempotency_key", "payment_id"])))]
pub struct Arguments {
    #[command(flatten)]
    account: AccountArguments,
    #[command(flatten)]
    payment: PaymentArguments,
    /// The payment reference. Letter case, spacing and invisible characters make no difference.
    #[arg(long)]
    reference: Option<String>,
    #[command(flatten)]
    history: HistoryArguments,
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    match arguments.payment.get_id() {
        Some(id) => find_payment(&arguments, id).await.map_err(mark_unresolved),
        None => find_reference(&arguments, arguments.reference.as_deref().expect("clap requires a target")).await,
    }
}

async fn find_payment(arguments: &Arguments, id: PaymentId) -> Result<()> {
    let (address, client) = (arguments.account.read_address()?, arguments.nodes.connect_client().await?);
    let list = client.look_up_current_payments(&address, &[id], arguments.history.from_height).await?;
    let status = &list.results[0];
    let mut result = json!(status);
    result["checked_height"] = json!(list.checked_height);
    result["withheld_reason"] = json!(list.withheld_reason);
    let fields = [list_payment_fields(status), vec![("Final height", list.checked_height.to_string())]].concat();
    arguments.output.print_result(&result, &format_fields(&fields))
}

async fn find_reference(arguments: &Arguments, reference: &str) -> Result<()> {
    let read_matches = async {
        let (address, client) = (arguments.account.read_address()?, arguments.nodes.connect_client().await?);
        let (account, from_height) = (client.get_account(&address).await?, arguments.history.from_height.unwrap_or(1));
        let (mut matches, mut wait_result) = (client.scan_transfers(&account, reference, from_height).await?, Ok(()));
        if !matches.has_final_event() && matches.freshness.withheld_reason.is_none() {
            let timeout = compute_timeout(client.genesis().parameters.block_interval_ms);
            // The search must reach the height at which the wait has ended, even after a failover to a lagging node.
            let wait = tokio::time::timeout(timeout, client.wait_for_pending_transactions(&address, account.height));
            let account = match wait.await {
                Ok(account) => account,
                Err(_) => {
                    wait_result = Err(anyhow!(
                        "within {timeout:?}, no new block has become final, or a transaction of the account has stayed pending"
                    ));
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
        let (height, time) = (event.position.height, format_time(event.timestamp_ms));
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
        wait_result.map_err(UnresolvedOutcome)?;
        if let Some(view) = matches.open_instructions.first() {
            bail!(UnresolvedOutcome(anyhow!("payment {} of {} is queued", view.payment_id, view.sender)));
        }
    }
    ensure!(
        is_any_final || arguments.history.from_height.is_some() || client.genesis().find_predecessor_hash().is_none(),
        UnresolvedOutcome(anyhow!("the transfer may have settled on a replaced network; --from-height 1 ignores that"))
    );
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
