//! The `nilvara` binary. Each subcommand is one module under `commands`.

mod commands {
    pub mod demo;
    pub mod devnet;
    pub mod fault;
    pub mod load;
    pub mod node;
    pub mod risk;
}
mod shutdown;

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
enum Command {
    /// Runs one node until SIGTERM or Ctrl-C.
    Node(commands::node::Arguments),
    /// Starts a small devnet, shows transfers turn final with their risk, and stops.
    Demo(commands::demo::Arguments),
    /// Runs a network of node processes until SIGTERM or Ctrl-C.
    Devnet(nilvara_testbed::DevnetOptions),
    /// Partitions, delays or heals the network of a running devnet.
    Fault(commands::fault::Arguments),
    /// Sends an open-loop load to a devnet, and reports outcomes and latency.
    Load(commands::load::Arguments),
    /// Computes a failure bound and the expected latency.
    Risk(commands::risk::Arguments),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Node(arguments) => commands::node::run(arguments, Box::new(nilvara_node::create_honest_engine)),
        Command::Demo(arguments) => commands::demo::run(arguments),
        Command::Devnet(options) => commands::devnet::run(options),
        Command::Fault(arguments) => commands::fault::run(arguments),
        Command::Load(arguments) => commands::load::run(arguments),
        Command::Risk(arguments) => commands::risk::run(arguments),
    }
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
