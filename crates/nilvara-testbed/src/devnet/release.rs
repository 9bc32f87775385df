//! A devnet whose nodes start with an earlier release, and change to another build.

use std::{collections::BTreeMap, path::Path, process::Stdio, time::Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;

use super::{Devnet, DevnetOptions, STARTUP_POLL_INTERVAL, STARTUP_TIMEOUT, lock_directory};
use crate::{Manifest, manifest::MANIFEST_FILE};

impl Devnet {
    /// Lets the `devnet` command of `release_binary` write all files, since a release reads only its own formats. Then runs
    /// its nodes, without a proxy. Only the directory, the node count, the seed and the parameters of `options` apply.
    pub(crate) async fn start_release(release_binary: &Path, options: &DevnetOptions) -> Result<Self> {
        let directory = options.directory.canonicalize()?;
        let mut command = Command::new(release_binary);
        command.args(["devnet", "--no-proxy", "--data-directory"]).arg(&directory);
        command.args([format!("--nodes={}", options.node_count), format!("--seed={}", options.seed)]);
        command.args(options.parameter_overrides.iter().map(|assignment| format!("--parameter={assignment}")));
        let child = command.stdout(Stdio::null()).kill_on_drop(true).spawn();
        let mut child = child.with_context(|| format!("cannot run {}", release_binary.display()))?;
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        while !directory.join(MANIFEST_FILE).exists() {
            let is_starting = child.try_wait()?.is_none() && Instant::now() < deadline;
            ensure!(is_starting, "{} has not started a devnet within {STARTUP_TIMEOUT:?}", release_binary.display());
            tokio::time::sleep(STARTUP_POLL_INTERVAL).await;
        }
        let manifest = Manifest::read(&directory)?;
        let pid = child.id().and_then(|id| Pid::from_raw(id as i32)).context("the release's devnet has ended")?;
        kill_process(pid, Signal::TERM)?;
        child.wait().await?;

        let (lock, processes) = (lock_directory(&directory)?, BTreeMap::new());
        let mut devnet = Self { directory, manifest, processes, proxy: None, _routes: Vec::new(), _lock: lock };
        devnet.restart_nodes(&Vec::from_iter(0..options.node_count), &[]).await?;
        Ok(devnet)
    }

    /// Takes effect at the next start of node `index`.
    pub(crate) fn set_program(&mut self, index: usize, binary: &Path, subcommand: &str) {
        self.manifest.nodes[index].command.splice(..2, [binary.to_string_lossy().into(), subcommand.into()]);
    }
}
