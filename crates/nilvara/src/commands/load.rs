//! `nilvara load`.

use anyhow::{Result, ensure};
use nilvara_testbed::{LoadOptions, run_load};
use tracing::Level;
use tracing_subscriber::{filter::Targets, prelude::*};

use crate::shutdown::listen_for_shutdown;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: LoadOptions,
    /// Prints the full report as one JSON object.
    #[arg(long)]
    json: bool,
    /// Logs the times of a sample of the transfers to standard error, for `scripts/time_breakdown.py`.
    #[arg(long, env = "NILVARA_LOG_PHASES")]
    log_phases: bool,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    if arguments.log_phases {
        let layer = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_ansi(false);
        tracing_subscriber::registry().with(layer).with(Targets::new().with_target("phase", Level::TRACE)).init();
    }
    let report = run_load(&arguments.options, listen_for_shutdown()?).await?;
    let text = if arguments.json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    print!("{text}");
    let conflict_count = report.conflicting_block_count;
    ensure!(conflict_count == 0, "honest nodes reported {conflict_count} conflicting final blocks");
    Ok(())
}
