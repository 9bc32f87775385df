//! `nilvara prices`.

use anyhow::Result;
use nilvara_api::PoolUsage;
use nilvara_types::Asset;

use crate::{
    client_arguments::NodeArguments,
    output::{Output, format_fields},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    nodes: NodeArguments,
    #[command(flatten)]
    output: Output,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.nodes.connect_client().await?;
    let (prices, native) = (client.get_prices().await?, client.genesis().get_currency(&Asset::NATIVE));
    let format_price = |amount| format!("{} {}", native.format_amount(amount), native.code);
    let format_reserve = |amount| format!("a new one reserves {}", format_price(amount));
    let format_pool =
        |PoolUsage { count, reserve, .. }| format!("{count}; {}", reserve.map_or("full".into(), format_reserve));
    let fields = [
        ("Base fee", format_price(prices.base_fee.unwrap_or(prices.operation_fee))),
        ("Operation fee", format_price(prices.operation_fee)),
        ("Accounts", format_pool(prices.accounts)),
        ("Further balances", format_pool(prices.balances)),
        ("Further sender cells", format_pool(prices.sender_cells)),
        ("Currencies", format_reserve(prices.currency_reserve)),
    ];
    arguments.output.print_result(&prices, &format_fields(&fields))
}
