//! Runs a command and its descendants deterministically. See `docs/replay.md`.

#![allow(unsafe_code, reason = "namespaces and shared memory have no safe interface")]

#[cfg(target_os = "linux")]
mod namespaces;
#[cfg(target_os = "linux")]
#[expect(dead_code, reason = "the preloaded library uses the rest")]
mod scheduler;
#[cfg(target_os = "linux")]
mod supervisor;

use std::{ffi::OsString, path::PathBuf, process::ExitCode};

use clap::Parser;

/// Runs a command and its descendants on a simulated clock, scheduler and disk, without access to the network.
#[derive(Parser)]
struct Options {
    /// Determines the order of threads, all random numbers, and what each SIGKILL does to the disk.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Copies the simulated disk to this directory at the end.
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// The path of the executable, such as target/release/nilvara.
    program: PathBuf,
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    arguments: Vec<OsString>,
}

fn main() -> anyhow::Result<ExitCode> {
    let options = Options::parse();
    std::cfg_select! {
        target_os = "linux" => {
            supervisor::run_simulation(&options)
        }
        _ => anyhow::bail!("{} can be simulated only on Linux", options.program.display()),
    }
}
