//! `nilvara fault`.

use std::path::PathBuf;

use anyhow::Result;
use nilvara_testbed::{Fault, send_fault};

#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of a running devnet.
    #[arg(long, value_name = "DIR")]
    devnet: PathBuf,
    /// Prints the resulting network state as JSON.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    fault: Fault,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let state = send_fault(&arguments.devnet, &arguments.fault)?;
    if arguments.json {
        println!("{}", serde_json::to_string(&state)?);
    } else if state.sides.is_empty() {
        println!("no partition, added delay {} ms", state.delay_ms);
    } else {
        let kind = if state.one_way { "one-way partition" } else { "partition" };
        println!("{kind} {:?}, added delay {} ms", state.sides, state.delay_ms);
    }
    Ok(())
}
