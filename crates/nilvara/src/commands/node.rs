//! `nilvara node`.

use std::{io::IsTerminal, path::PathBuf};

use nilvara_config::NodeConfig;
use nilvara_node::{ActionHook, EngineFactory};

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration file (TOML).
    #[arg(long)]
    pub config: PathBuf,
    /// One of error, warn, info, debug and trace.
    #[arg(long, env = "NILVARA_LOG_LEVEL", default_value = "info")]
    log_level: tracing::Level,
}

pub fn run(arguments: Arguments, create_engine: EngineFactory, action_hook: Option<ActionHook>) -> anyhow::Result<()> {
    tracing_subscriber::fmt()
        .with_max_level(arguments.log_level)
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        // A log that cannot be written must not stop the node.
        .log_internal_errors(false)
        .init();
    nilvara_node::run_node(NodeConfig::read(&arguments.config)?, create_engine, action_hook)
}
