//! `nilvara load`.

use anyhow::{Result, ensure};
use nilvara_testbed::{LoadOptions, run_load};

use crate::{logging::LogArguments, shutdown::listen_for_shutdown};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: LoadOptions,
    /// Prints the full report as one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    log: LogArguments,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    let _log = arguments.log.start_logging();
    let report = run_load(&arguments.options, listen_for_shutdown()?).await?;
    let text = if arguments.json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    print!("{text}");
    let conflict_count = report.conflicting_block_count;
    ensure!(conflict_count == 0, "honest nodes reported {conflict_count} conflicting final blocks");
    Ok(())
}
