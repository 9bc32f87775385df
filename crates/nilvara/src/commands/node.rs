//! `nilvara node`.

use std::{
    io::{self, Write},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use nilvara_config::NodeConfig;
use nilvara_node::{ActionHook, EngineFactory};
use nilvara_storage::{StorageError, read_available_bytes};
use tokio::signal::unix::{SignalKind, signal};

use crate::logging::LogArguments;

const RESTART_FREE_BYTES: u64 = 32 << 20;
const PRUNING_RESTART_SECONDS: u64 = 5;
/// The allocator returns its free memory at four times this interval, so most blocks reuse memory instead of faulting it in.
const PURGE_DELAY_MS: std::ffi::c_long = 20_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration file (TOML).
    #[arg(long)]
    pub config: PathBuf,
    #[command(flatten)]
    log: LogArguments,
}

pub fn run(
    arguments: Arguments,
    edit_config: fn(NodeConfig) -> NodeConfig,
    create_engine: EngineFactory,
    action_hook: Option<ActionHook>,
) -> anyhow::Result<()> {
    nilvara_http::check_descriptor_limit()?;
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    }
    let (mut writer, flush_guard) = arguments.log.start_logging();
    ignore_hangup()?;
    let config = edit_config(NodeConfig::read(&arguments.config)?);
    if let Err(error) = nilvara_node::run_node(config.clone(), create_engine, action_hook) {
        // A direct write to a full pipe would keep the failed process alive.
        writer.write_all(format!("error: {error:#}\n").as_bytes())?;
        let required_bytes = find_restart_bytes(&error, &config);
        if let Some(required_bytes) = required_bytes {
            tracing::error!("the node has stopped, and restarts once data_directory has {required_bytes} bytes free");
        }
        drop(flush_guard);
        if let Some(required_bytes) = required_bytes {
            return restart_with_space(&config, required_bytes);
        }
        std::process::exit(1);
    }
    Ok(())
}

/// Returns the free space for a restart, if a full disk has caused `error`.
fn find_restart_bytes(error: &anyhow::Error, config: &NodeConfig) -> Option<u64> {
    if nilvara_node::is_state_out_of_space(error) {
        // The state's unwritten changes take up to half of its cache.
        return Some(RESTART_FREE_BYTES + config.ledger.state_cache_bytes as u64 / 2);
    }
    let get_kind = |cause: &(dyn std::error::Error + 'static)| {
        cause.downcast_ref().and_then(StorageError::get_io_kind).or(cause.downcast_ref().map(io::Error::kind))
    };
    // Space can return while the node stops, so the free bytes only decide about other errors, such as a quota's.
    let is_disk_full = |kind| match kind {
        io::ErrorKind::QuotaExceeded | io::ErrorKind::FileTooLarge => {
            read_available_bytes(&config.data_directory).is_ok_and(|byte_count| byte_count < RESTART_FREE_BYTES)
        }
        kind => kind == io::ErrorKind::StorageFull,
    };
    error.chain().filter_map(get_kind).any(is_disk_full).then_some(RESTART_FREE_BYTES)
}

pub fn run_with_next_version(arguments: Arguments) -> anyhow::Result<()> {
    let create_engine: EngineFactory = Box::new(|mut setup, now| {
        setup.options.variant = Some(nilvara_consensus::Variant::NextBlockVersion);
        nilvara_node::create_honest_engine(setup, now)
    });
    run(arguments, std::convert::identity, create_engine, None)
}

/// A node has nothing to reload, and a service manager would count its death by SIGHUP as a clean exit.
#[tokio::main(flavor = "current_thread")]
async fn ignore_hangup() -> std::io::Result<()> {
    // Tokio keeps the handler for the life of the process.
    signal(SignalKind::hangup()).map(drop)
}

/// Replaces the process with a new one once the disk has space. Returns at SIGTERM or SIGINT.
#[tokio::main(flavor = "current_thread")]
async fn restart_with_space(config: &NodeConfig, required_bytes: u64) -> anyhow::Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    // The first wait paces the restarts if the disk has free bytes and lacks something else, such as inodes.
    for attempt_count in 1_u64.. {
        tokio::select! {
            _ = terminate.recv() => return Ok(()),
            _ = interrupt.recv() => return Ok(()),
            () = tokio::time::sleep(Duration::from_secs(1)) => {}
        }
        // A node that prunes for space frees it only while it runs.
        let may_prune = config.storage.min_free_bytes > Some(0) && attempt_count >= PRUNING_RESTART_SECONDS;
        if may_prune || read_available_bytes(&config.data_directory)? >= required_bytes {
            break;
        }
    }
    restart_process()
}

fn restart_process() -> anyhow::Result<()> {
    let path = std::env::current_exe()?;
    // If the file has been replaced, Linux appends " (deleted)". The new one must not start an unplanned upgrade.
    let program = if path.exists() { &path } else { Path::new("/proc/self/exe") };
    let mut arguments = std::env::args_os();
    Err(Command::new(program).arg0(arguments.next().unwrap_or_default()).args(arguments).exec().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_error_of_a_full_disk_restarts_the_node_although_the_space_has_returned() {
        let config = NodeConfig { data_directory: std::env::temp_dir(), ..NodeConfig::default() };
        let restarts = |error: anyhow::Error| find_restart_bytes(&error.context("a thread failed"), &config).is_some();
        assert!(restarts(nilvara_state::StoreError::OutOfSpace.into()));
        for (kind, expected) in [(io::ErrorKind::StorageFull, true), (io::ErrorKind::PermissionDenied, false)] {
            assert_eq!(restarts(io::Error::from(kind).into()), expected);
            assert_eq!(restarts(StorageError::Io { path: "a".into(), cause: kind.into() }.into()), expected);
            assert_eq!(restarts(StorageError::Poisoned(kind.into()).into()), expected);
        }
    }
}
