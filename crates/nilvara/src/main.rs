//! The `nilvara` binary. Each subcommand is one module under `commands`.

mod client_arguments;
mod commands {
    pub mod attacker;
    pub mod balance;
    pub mod cancel;
    pub mod check_history;
    pub mod currency;
    pub mod demo;
    pub mod devnet;
    pub mod draft;
    pub mod exchange;
    pub mod fault;
    pub mod fault_suite;
    pub mod find;
    pub mod gateway;
    pub mod genesis;
    pub mod instruction;
    pub mod key;
    pub mod load;
    pub mod node;
    pub mod parameters;
    pub mod pay;
    pub mod prices;
    pub mod receipt;
    pub mod recovery;
    pub mod return_payment;
    pub mod risk;
    pub mod simulate;
    pub mod statement;
    pub mod status;
    pub mod transfer;
}
mod draft_output;
mod file_draft_output;
mod files;
mod iso_arguments;
mod key_source;
mod lane_lock;
mod logging;
mod outcome;
mod output;
mod report_file;
mod shutdown;

use std::{io, process::ExitCode};

use clap::{Parser, Subcommand};

use crate::outcome::{AmbiguousPayment, UnresolvedOutcome};

/// Transactions are allocated and freed on different threads. See `journal/node-cpu.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The usual limit of 1,024 is below a node's connection limit, and below the sockets of a devnet with 50 nodes.
const OPEN_FILE_LIMIT: u64 = 1 << 20;
/// What a shell reports for a process that SIGPIPE has ended.
const CLOSED_PIPE_EXIT_CODE: u8 = 141;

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
    /// Runs one misbehaving node of a devnet.
    #[command(hide = true)]
    Attacker(commands::attacker::Arguments),
    /// Runs a node that also has the next block version, with unchanged rules. Only for tests of its activation.
    #[command(hide = true)]
    NextVersionNode(commands::node::Arguments),
    /// Starts a small devnet, shows transfers turn final with their risk, and stops.
    Demo(commands::demo::Arguments),
    /// Generates a key, prints its address, or replaces an account's key.
    Key(commands::key::Arguments),
    /// Creates the genesis file of a new network.
    Genesis(commands::genesis::Arguments),
    /// Approves a change of a parameter of the network.
    Parameters(commands::parameters::Arguments),
    /// Resumes finality after a third of the signer weight is lost for good.
    Recovery(commands::recovery::Arguments),
    /// Sends one transfer, and waits until it is final.
    Transfer(commands::transfer::Arguments),
    /// Pays the rows of a CSV or pain.001 file, each at most once.
    Pay(commands::pay::Arguments),
    /// Serves one account's payments over HTTP, and sends webhooks, until SIGTERM or Ctrl-C.
    Gateway(commands::gateway::Arguments),
    /// Returns a received payment to its sender, at most once.
    Return(commands::return_payment::Arguments),
    /// Exports an account's history as CSV or camt.053.
    Statement(commands::statement::Arguments),
    /// Finds a payment by its idempotency key, or an account's transfers by reference.
    Find(commands::find::Arguments),
    /// Prints the status of a node or of a transaction.
    Status(commands::status::Arguments),
    /// Prints the final balances of an account.
    Balance(commands::balance::Arguments),
    /// Prints the fee, and the reserve for each kind of state.
    Prices(commands::prices::Arguments),
    /// Fetches or verifies the proof that a transaction settled.
    Receipt(commands::receipt::Arguments),
    /// Swaps two currencies between two accounts, so that both legs settle or neither does.
    Exchange(commands::exchange::Arguments),
    /// Lists an account's queued transfers, trades and holds with its pay-in amounts, and posts or voids them.
    Instruction(commands::instruction::Arguments),
    /// Cancels a payment, and reports whether it settled first.
    Cancel(commands::cancel::Arguments),
    /// Prints or audits the supply of an issued currency.
    Currency(commands::currency::Arguments),
    /// Prepares, signs and sends a transaction that needs several keys, or a key on an offline machine.
    Draft(commands::draft::Arguments),
    /// Runs a network of node processes until SIGTERM or Ctrl-C.
    Devnet(nilvara_testbed::DevnetOptions),
    /// Partitions, delays or heals the network of a running devnet.
    Fault(commands::fault::Arguments),
    /// Sends an open-loop load to a devnet, and reports outcomes and latency.
    Load(commands::load::Arguments),
    /// Checks a recorded client history against every promise.
    CheckHistory(commands::check_history::Arguments),
    /// Injects faults into devnets under load, and checks every promise.
    FaultSuite(commands::fault_suite::Arguments),
    /// Computes a failure bound and the expected latency.
    Risk(commands::risk::Arguments),
    /// Runs the protocol on a seeded clock, network and disk, and checks its promises.
    Simulate(commands::simulate::Arguments),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(OPEN_FILE_LIMIT)?;
    match command {
        Command::Node(arguments) => {
            commands::node::run(arguments, std::convert::identity, Box::new(nilvara_node::create_honest_engine), None)
        }
        Command::NextVersionNode(arguments) => commands::node::run_with_next_version(arguments),
        Command::Attacker(arguments) => commands::attacker::run(arguments),
        Command::Demo(arguments) => commands::demo::run(arguments),
        Command::Key(arguments) => commands::key::run(arguments),
        Command::Genesis(arguments) => commands::genesis::run(arguments),
        Command::Recovery(arguments) => commands::recovery::run(arguments),
        Command::Transfer(arguments) => commands::transfer::run(arguments),
        Command::Parameters(arguments) => commands::parameters::run(arguments),
        Command::Pay(arguments) => commands::pay::run(arguments),
        Command::Gateway(arguments) => commands::gateway::run(arguments),
        Command::Return(arguments) => commands::return_payment::run(arguments),
        Command::Statement(arguments) => commands::statement::run(arguments),
        Command::Find(arguments) => commands::find::run(arguments),
        Command::Status(arguments) => commands::status::run(arguments),
        Command::Prices(arguments) => commands::prices::run(arguments),
        Command::Balance(arguments) => commands::balance::run(arguments),
        Command::Receipt(arguments) => commands::receipt::run(arguments),
        Command::Exchange(arguments) => commands::exchange::run(arguments),
        Command::Instruction(arguments) => commands::instruction::run(arguments),
        Command::Cancel(arguments) => commands::cancel::run(arguments),
        Command::Currency(arguments) => commands::currency::run(arguments),
        Command::Draft(arguments) => commands::draft::run(arguments),
        Command::Devnet(options) => commands::devnet::run(options),
        Command::Fault(arguments) => commands::fault::run(arguments),
        Command::Load(arguments) => commands::load::run(arguments),
        Command::CheckHistory(arguments) => commands::check_history::run(arguments),
        Command::FaultSuite(arguments) => commands::fault_suite::run(arguments),
        Command::Risk(arguments) => commands::risk::run(arguments),
        Command::Simulate(arguments) => commands::simulate::run(arguments),
    }
}

/// Turns the panic of `print!` or `eprint!` on a closed pipe into a quiet exit. Restoring the default action of SIGPIPE
/// would also let a closed socket end the process.
fn install_closed_pipe_hook() {
    let default_hook = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |info| {
        let message = info.payload_as_str().unwrap_or_default();
        if message.starts_with("failed printing to") && message.contains("Broken pipe") {
            std::process::exit(CLOSED_PIPE_EXIT_CODE.into());
        }
        default_hook(info);
    }));
}

fn main() -> ExitCode {
    install_closed_pipe_hook();
    match run_command(Arguments::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => {
            CLOSED_PIPE_EXIT_CODE.into()
        }
        Err(error) => {
            // The exit code must reflect a payment even if standard error is closed.
            let _ = io::Write::write_all(&mut io::stderr(), format!("error: {error:#}\n").as_bytes());
            if error.is::<UnresolvedOutcome>() {
                UnresolvedOutcome::EXIT_CODE.into()
            } else if error.is::<AmbiguousPayment>() {
                AmbiguousPayment::EXIT_CODE.into()
            } else {
                ExitCode::FAILURE
            }
        }
    }
}
