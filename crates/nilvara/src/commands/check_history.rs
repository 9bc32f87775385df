//! `nilvara check-history`.

use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use nilvara_history::{CheckOptions, Verdict, check_history};

use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// A file written by `nilvara load --history`.
    file: PathBuf,
    /// States that no disk was replaced, so a node that restarts below its final height is a violation, not a warning.
    #[arg(long)]
    intact_disks: bool,
    /// The nodes that restarted with an old or empty disk, such as 3,7. All other disks count as intact.
    #[arg(long, value_name = "INDEXES", value_delimiter = ',', conflicts_with = "intact_disks")]
    replaced_disks: Option<Vec<usize>>,
    /// States that nodes lost power or rebooted, after which they withhold their outcomes until they have caught up.
    #[arg(long = "power-losses")]
    has_power_losses: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let replaced_disks = arguments.replaced_disks.or(arguments.intact_disks.then(Vec::new));
    let options = CheckOptions { replaced_disks, has_power_losses: arguments.has_power_losses };
    let describe_error = || format!("cannot read the history {}", arguments.file.display());
    let file = File::open(&arguments.file).with_context(describe_error)?;
    let report = check_history(BufReader::new(file), &options).with_context(describe_error)?;
    arguments.output.print_result(&report, &report.to_string())?;
    match report.verdict {
        Verdict::Passed => Ok(()),
        Verdict::Failed => bail!("the history has {} violations", report.violation_count),
        Verdict::Inconclusive => bail!("the history is inconclusive: none of its transfers reached a final block"),
    }
}
