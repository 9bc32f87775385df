//! `nilvara fault`.

use std::{collections::BTreeMap, path::PathBuf};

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
        return Ok(());
    }
    if state.sides.is_empty() {
        println!("no partition, added delay {} ms", state.delay_ms);
    } else {
        let kind = if state.one_way { "one-way partition" } else { "partition" };
        println!("{kind} {:?}, added delay {} ms", state.sides, state.delay_ms);
    }
    if state.loss_share > 0.0 {
        println!("loss {}% each way", (state.loss_share * 100.0) as f32);
    }
    let mut nodes_by_cap = BTreeMap::<_, Vec<_>>::new();
    for (index, cap) in state.bits_per_second.iter().enumerate() {
        if let Some(cap) = cap {
            nodes_by_cap.entry(cap.0.get()).or_default().push(index);
        }
    }
    for (cap, nodes) in nodes_by_cap {
        println!("{} Mbit/s each way on nodes {nodes:?}", cap as f64 / 1e6);
    }
    Ok(())
}
