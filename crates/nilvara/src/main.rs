//! The `nilvara` binary. Each subcommand is one module under `commands`.

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A permissionless settlement ledger on parallel proof-of-work.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {}
}

fn main() -> ExitCode {
    match run_command(Arguments::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
