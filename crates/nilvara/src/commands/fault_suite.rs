//! `nilvara fault-suite`.

use anyhow::{Result, bail, ensure};
use nilvara_testbed::{SuiteOptions, run_fault_suite};
use serde_json::json;

use crate::output::Output;
use crate::shutdown::listen_for_shutdown;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: SuiteOptions,
    #[command(flatten)]
    output: Output,
}

#[tokio::main]
pub async fn run(arguments: Arguments) -> Result<()> {
    let (binary, mut reports) = (std::env::current_exe()?, Vec::new());
    let suite = run_fault_suite(&binary, &arguments.options, |report| {
        println!("{report}");
        reports.push(report);
    });
    tokio::select! {
        result = suite => result?,
        () = listen_for_shutdown()? => bail!("interrupted before the last scenario ended"),
    }
    let failed_count = reports.iter().filter(|report| !report.failures.is_empty()).count();
    let passed_count = reports.len() - failed_count;
    let summary = json!({"passed_count": passed_count, "failed_count": failed_count, "scenarios": reports});
    arguments.output.print_result(&summary, &format!("{passed_count} of {} scenarios passed", reports.len()))?;
    ensure!(failed_count == 0, "{failed_count} scenarios failed");
    Ok(())
}
