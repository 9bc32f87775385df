//! `nilvara currency`.

use anyhow::{Result, ensure};
use nilvara_api::{CurrencySupply, HolderQuery};
use nilvara_types::IssuedCurrency;
use serde_json::json;

use crate::{
    client_arguments::NodeArguments,
    output::{Output, format_fields, list_freshness_fields},
};

#[derive(clap::Args)]
#[command(after_help = "The issuer creates and issues a currency with `nilvara transfer --asset CODE:ITS_ADDRESS`. \
    A holder redeems it with a transfer to the issuer.")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Prints the final supply and up to 4096 holders.
    Show {
        #[command(flatten)]
        target: TargetArguments,
        /// The index of the first holder.
        #[arg(long, default_value_t = 0)]
        from_index: u32,
    },
    /// Checks that the supply equals all issues less all redemptions in the issuer's history.
    Audit(TargetArguments),
}

#[derive(clap::Args)]
struct TargetArguments {
    /// The currency, such as USD:nv1...
    #[arg(value_name = "CODE:ISSUER")]
    currency: IssuedCurrency,
    #[command(flatten)]
    nodes: NodeArguments,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(Arguments { command, output }: Arguments) -> Result<()> {
    let (Command::Show { target, .. } | Command::Audit(target)) = &command;
    let (client, currency) = (target.nodes.connect_client().await?, target.currency.to_currency());
    if let Command::Show { from_index, .. } = command {
        let state = client.get_supply(&target.currency, HolderQuery { from_index }).await?;
        let mut fields = list_supply_fields(&state);
        for holder in &state.holders {
            fields.push(("Holder", format!("{} {}", holder.address, currency.format_amount(holder.balance))));
        }
        return output.print_result(&state, &format_fields(&fields));
    }
    let audit = client.audit_supply(&target.currency).await?;
    let (mut fields, mut result, opening_supply) =
        (list_supply_fields(&audit.state), json!(audit.state), audit.compute_opening_supply());
    for (label, name, total) in [
        ("Opening supply", "opening_supply", opening_supply),
        ("Issued", "issued", audit.issued),
        ("Redeemed", "redeemed", audit.redeemed),
    ] {
        fields.push((label, currency.format_total(total)));
        result[name] = total.to_string().into();
    }
    output.print_result(&result, &format_fields(&fields))?;
    let is_inherited = opening_supply > 0 && client.genesis().find_predecessor_hash().is_some();
    ensure!(
        opening_supply == 0 || is_inherited,
        "the supply differs from the history by {}",
        currency.format_total(opening_supply)
    );
    Ok(())
}

fn list_supply_fields(state: &CurrencySupply) -> Vec<(&'static str, String)> {
    let mut fields = vec![("Currency", state.name.to_string())];
    fields.extend(list_freshness_fields(&state.freshness));
    fields.push(("Supply", state.name.to_currency().format_amount(state.supply)));
    fields.push(("Holder count", state.holder_count.to_string()));
    fields
}
