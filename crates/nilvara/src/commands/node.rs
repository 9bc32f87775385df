//! `nilvara node`.

use std::{
    io::{IsTerminal, Write},
    path::PathBuf,
};

use nilvara_config::NodeConfig;
use nilvara_node::{ActionHook, EngineFactory};
use tracing_appender::non_blocking::NonBlockingBuilder;

/// Further lines are dropped while standard error is blocked, so that a full pipe cannot stop the node.
const MAX_BUFFERED_LINES: usize = 16_384;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration file (TOML).
    #[arg(long)]
    pub config: PathBuf,
    /// One of error, warn, info, debug and trace.
    #[arg(long, env = "NILVARA_LOG_LEVEL", default_value = "info")]
    log_level: tracing::Level,
}

pub fn run(
    arguments: Arguments,
    edit_config: fn(NodeConfig) -> NodeConfig,
    create_engine: EngineFactory,
    action_hook: Option<ActionHook>,
) -> anyhow::Result<()> {
    nilvara_http::check_descriptor_limit()?;
    let (mut writer, flush_guard) =
        NonBlockingBuilder::default().buffered_lines_limit(MAX_BUFFERED_LINES).lossy(true).finish(std::io::stderr());
    tracing_subscriber::fmt()
        .with_max_level(arguments.log_level)
        .with_writer(writer.clone())
        .with_ansi(std::io::stderr().is_terminal())
        .init();
    if let Err(error) =
        nilvara_node::run_node(edit_config(NodeConfig::read(&arguments.config)?), create_engine, action_hook)
    {
        // A direct write to a full pipe would keep the failed process alive.
        writer.write_all(format!("error: {error:#}\n").as_bytes())?;
        drop(flush_guard);
        std::process::exit(1);
    }
    Ok(())
}
