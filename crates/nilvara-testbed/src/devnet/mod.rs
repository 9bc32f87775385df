//! A network of node processes.

mod files;
mod options;
mod ports;
mod process;
mod release;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    process::ExitStatus,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use nilvara_client::NodeClient;
use nilvara_config::NodeConfig;
use nilvara_types::OpeningBalances;
pub use options::{Assignment, DevnetOptions, apply_assignments, override_parameters};
use process::NodeProcess;
use rayon::prelude::*;
use rustix::process::Signal;

use crate::{
    Fault, Manifest, NetworkState,
    manifest::{FAULT_LOG_FILE, GENESIS_FILE, LOCK_FILE, MANIFEST_FILE, MANIFEST_VERSION},
    proxy::{Proxy, Route},
};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(180);
const STARTUP_TIMEOUT_PER_BALANCE: Duration = Duration::from_micros(10);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A devnet without a quorum of intact disks never catches up, and is announced after this time.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(30);
/// Short, because a node whose peers run on other machines may have none yet.
const DEPLOYMENT_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_TAIL_BYTES: u64 = 1_500;

/// A running devnet. Dropping it kills its nodes.
pub struct Devnet {
    directory: PathBuf,
    manifest: Manifest,
    /// By node index.
    processes: BTreeMap<usize, NodeProcess>,
    proxy: Option<Proxy>,
    /// Reserves the ports if no proxy does.
    _routes: Vec<Route>,
    _lock: File,
}

impl Devnet {
    /// Creates or resumes a devnet whose nodes run `binary`. Returns once all nodes of this machine answer.
    pub async fn start(binary: &Path, options: &DevnetOptions) -> Result<Self> {
        let mut devnet = Self::prepare(binary, options)?;
        for index in options.list_local_nodes() {
            devnet.spawn_node(index, &[])?;
        }
        for index in options.list_local_nodes() {
            devnet.wait_until_ready(index).await?;
        }
        let timeout = if options.hosts.is_empty() { CATCH_UP_TIMEOUT } else { DEPLOYMENT_CATCH_UP_TIMEOUT };
        tokio::time::timeout(timeout, devnet.wait_for_catch_up(options)).await.unwrap_or(Ok(()))?;
        devnet.manifest.write(&devnet.directory)?;
        Ok(devnet)
    }

    /// A node refuses submissions and account queries until it has compared its final height with a peer's.
    async fn wait_for_catch_up(&self, options: &DevnetOptions) -> Result<()> {
        for index in options.list_local_nodes().filter(|&index| self.manifest.nodes[index].honest) {
            let client = self.create_client(index)?;
            while client.get_status().await?.withheld_reason == Some(nilvara_api::Reason::Syncing) {
                tokio::time::sleep(STARTUP_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    fn prepare(binary: &Path, options: &DevnetOptions) -> Result<Self> {
        options.check_ranges()?;
        options::apply_assignments(NodeConfig::default(), &options.config_overrides)?;
        let directory = fs::create_dir_all(&options.directory)
            .and_then(|()| options.directory.canonicalize())
            .with_context(|| format!("cannot create the directory {}", options.directory.display()))?;
        let lock = lock_directory(&directory)?;
        let genesis = files::prepare_genesis(options, &directory)?;

        // The presence of the manifest tells scripts that all nodes answer.
        let previous_manifest = Manifest::read(&directory).ok();
        if previous_manifest.is_some() {
            fs::remove_file(directory.join(MANIFEST_FILE))?;
        }
        let (addresses, mut routes) = ports::assign_addresses(options, previous_manifest.as_ref())?;
        let describe_node = |index| files::describe_node(options, &directory, binary, index, &addresses[index]);
        let nodes: Vec<_> = (0..options.node_count).map(describe_node).collect();
        nodes[options.list_local_nodes()].par_iter().try_for_each(|node| {
            files::prepare_node(options, &genesis, node, &addresses)
                .with_context(|| format!("cannot prepare {}", node.config_file.display()))
        })?;

        let mut proxy = None;
        if options.has_proxy() {
            let (routes, fault_log) = (std::mem::take(&mut routes), File::create(directory.join(FAULT_LOG_FILE))?);
            proxy = Some(Proxy::start(routes, options.count_honest_nodes(), options.region_count, fault_log)?);
        }
        let manifest = Manifest {
            version: MANIFEST_VERSION,
            genesis_file: directory.join(GENESIS_FILE),
            control_address: proxy.as_ref().map(|proxy| proxy.control_address),
            nodes,
        };
        Ok(Self { directory, manifest, processes: BTreeMap::new(), proxy, _routes: routes, _lock: lock })
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn create_client(&self, index: usize) -> Result<NodeClient> {
        let node = self.manifest.nodes.get(index).with_context(|| format!("node {index} does not exist"))?;
        Ok(NodeClient::new(&node.api_url)?)
    }

    pub fn apply_fault(&self, fault: &Fault) -> Result<NetworkState> {
        self.proxy.as_ref().context("the devnet has no proxy")?.apply_fault(fault)
    }

    /// Sends SIGKILL, and returns once the process has ended.
    pub fn kill_node(&mut self, index: usize) -> Result<()> {
        self.get_process(index)?.send_signal(Signal::KILL)?;
        self.processes.remove(&index);
        Ok(())
    }

    pub fn pause_node(&self, index: usize) -> Result<()> {
        self.get_process(index)?.send_signal(Signal::STOP)
    }

    pub fn resume_node(&self, index: usize) -> Result<()> {
        self.get_process(index)?.send_signal(Signal::CONT)
    }

    /// Starts a node that has ended, and returns once it answers.
    pub async fn restart_node(&mut self, index: usize) -> Result<()> {
        self.restart_nodes(&[index], &[]).await
    }

    /// Starts nodes that have ended, all at once. `wrapper` precedes their command, and must `exec` it.
    pub async fn restart_nodes(&mut self, indexes: &[usize], wrapper: &[&str]) -> Result<()> {
        for &index in indexes {
            let is_running = self.processes.get(&index).is_some_and(|process| process.get_exit_status().is_none());
            ensure!(!is_running, "node {index} is still running");
            self.spawn_node(index, wrapper)?;
        }
        for &index in indexes {
            self.wait_until_ready(index).await?;
        }
        self.manifest.write(&self.directory)
    }

    /// Returns the nodes that have ended since the last call, other than through [`Self::kill_node`].
    pub fn take_exited_nodes(&mut self) -> Vec<(usize, ExitStatus)> {
        let exited = self.processes.extract_if(.., |_, process| process.get_exit_status().is_some());
        exited.filter_map(|(index, process)| Some((index, process.get_exit_status()?))).collect()
    }

    /// Sends SIGTERM to all nodes, and SIGKILL to those that remain after a timeout.
    pub fn stop(self) {
        let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
        // A paused process handles SIGTERM only after SIGCONT.
        let request_exit = |process: &&NodeProcess| {
            [Signal::TERM, Signal::CONT].into_iter().all(|signal| process.send_signal(signal).is_ok())
        };
        let signalled: Vec<_> = self.processes.values().filter(request_exit).collect();
        signalled.iter().for_each(|process| process.wait_for_exit(deadline));
    }

    fn get_process(&self, index: usize) -> Result<&NodeProcess> {
        self.processes.get(&index).with_context(|| format!("node {index} is not running"))
    }

    pub(crate) fn spawn_node(&mut self, index: usize, wrapper: &[&str]) -> Result<()> {
        let node = self.manifest.nodes.get_mut(index).with_context(|| format!("node {index} does not exist"))?;
        let process = NodeProcess::spawn(node, wrapper)?;
        node.pid = Some(process.get_pid());
        self.processes.insert(index, process);
        Ok(())
    }

    async fn wait_until_ready(&self, index: usize) -> Result<()> {
        let entry_count = nilvara_config::BalancesFile::new(&self.manifest.genesis_file).count_entries()?;
        let timeout = STARTUP_TIMEOUT + STARTUP_TIMEOUT_PER_BALANCE * entry_count;
        let (client, deadline) = (self.create_client(index)?, Instant::now() + timeout);
        let cause = loop {
            let Err(error) = client.get_status().await else { return Ok(()) };
            if let Some(status) = self.get_process(index)?.get_exit_status() {
                break format!("ended during start-up ({status})");
            }
            if Instant::now() > deadline {
                break format!("does not answer after {timeout:?} ({error})");
            }
            tokio::time::sleep(STARTUP_POLL_INTERVAL).await;
        };
        let log_file = &self.manifest.nodes[index].log_file;
        bail!("node {index} {cause}; {} ends with:\n{}", log_file.display(), read_log_tail(log_file)?)
    }
}

fn lock_directory(directory: &Path) -> Result<File> {
    let lock =
        File::create(directory.join(LOCK_FILE)).with_context(|| format!("cannot write in {}", directory.display()))?;
    lock.try_lock().with_context(|| format!("a devnet is already running in {}", directory.display()))?;
    Ok(lock)
}

pub(crate) fn read_log_tail(path: &Path) -> Result<String> {
    let (mut file, mut tail) = (File::open(path)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    file.read_to_end(&mut tail)?;
    Ok(String::from_utf8_lossy(&tail).trim_end().to_owned())
}
