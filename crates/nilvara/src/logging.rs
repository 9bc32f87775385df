//! The log of a long-running command.

use std::io::IsTerminal;

use tracing::Level;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::{filter::Targets, prelude::*};

/// Further lines are dropped while standard error is blocked, so that a full pipe cannot stop the process.
const MAX_BUFFERED_LINES: usize = 16_384;

#[derive(clap::Args)]
pub struct LogArguments {
    /// One of error, warn, info, debug and trace.
    #[arg(long, env = "NILVARA_LOG_LEVEL", default_value = "info")]
    log_level: Level,
    /// Logs when each block and a sample of the transactions pass each phase, for `scripts/time_breakdown.py`.
    #[arg(long, env = "NILVARA_LOG_PHASES")]
    log_phases: bool,
}

impl LogArguments {
    /// Returns the log's writer, and a guard that flushes it when dropped.
    pub fn start_logging(&self) -> (NonBlocking, WorkerGuard) {
        let (writer, flush_guard) = NonBlockingBuilder::default()
            .buffered_lines_limit(MAX_BUFFERED_LINES)
            .lossy(true)
            .finish(std::io::stderr());
        tracing_subscriber::fmt()
            .with_max_level(Level::TRACE)
            .with_writer(writer.clone())
            .with_ansi(std::io::stderr().is_terminal())
            .finish()
            // The payment index's database logs each flush, and warns about cache sizes that do not affect it.
            .with(
                Targets::new()
                    .with_default(self.log_level)
                    .with_target("phase", self.log_phases.then_some(Level::TRACE))
                    .with_targets(["fjall", "lsm_tree"].map(|name| (name, Level::ERROR))),
            )
            .init();
        (writer, flush_guard)
    }
}
