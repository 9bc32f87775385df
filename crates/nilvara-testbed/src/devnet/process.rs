//! One node process.

use std::{
    fs::File,
    process::{Command, ExitStatus, Stdio},
    sync::{Arc, mpsc},
    time::Instant,
};

use anyhow::{Context, Result, bail};
use parking_lot::{Condvar, Mutex};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

use crate::NodeEntry;

#[derive(Default)]
struct Exit {
    status: Mutex<Option<ExitStatus>>,
    changed: Condvar,
}

/// Dropping it kills the process.
pub(super) struct NodeProcess {
    pid: Pid,
    exit: Arc<Exit>,
}

impl NodeProcess {
    pub fn spawn(node: &NodeEntry, wrapper: &[&str]) -> Result<Self> {
        let log = File::options().create(true).append(true).open(&node.log_file);
        let log = log.with_context(|| format!("cannot open {}", node.log_file.display()))?;
        let arguments: Vec<_> = wrapper.iter().copied().chain(node.command.iter().map(String::as_str)).collect();
        let mut command = Command::new(arguments[0]);
        command.args(&arguments[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        #[cfg(target_os = "linux")]
        set_parent_death_signal(&mut command);

        // The parent death signal follows the spawning thread, so that thread lives as long as the child.
        let exit = Arc::new(Exit::default());
        let (reaper_exit, (pid_sender, pid_receiver)) = (exit.clone(), mpsc::sync_channel(1));
        std::thread::Builder::new().name(format!("reaper-{}", node.index)).spawn(move || -> Option<()> {
            let mut child = command.spawn().map_err(|error| pid_sender.send(Err(error))).ok()?;
            let pid = Pid::from_child(&child);
            pid_sender.send(Ok(pid)).ok()?;
            // The pid is released only under the lock, so `send_signal` never reaches a process that reuses it.
            rustix::io::retry_on_intr(|| waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT)).ok();
            let mut status = reaper_exit.status.lock();
            *status = Some(child.wait().unwrap_or_default());
            reaper_exit.changed.notify_all();
            Some(())
        })?;
        let pid = pid_receiver.recv()?.with_context(|| format!("cannot run {}", arguments[0]))?;
        Ok(Self { pid, exit })
    }

    pub fn get_pid(&self) -> u32 {
        self.pid.as_raw_pid().unsigned_abs()
    }

    pub fn get_exit_status(&self) -> Option<ExitStatus> {
        *self.exit.status.lock()
    }

    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        match *self.exit.status.lock() {
            Some(status) => bail!("process {} has already ended ({status})", self.get_pid()),
            None => Ok(kill_process(self.pid, signal)?),
        }
    }

    pub fn wait_for_exit(&self, deadline: Instant) {
        self.exit.changed.wait_while_until(&mut self.exit.status.lock(), |status| status.is_none(), deadline);
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        if self.send_signal(Signal::KILL).is_ok() {
            self.exit.changed.wait_while(&mut self.exit.status.lock(), |status| status.is_none());
        }
    }
}

/// Makes the kernel kill the child when this process dies, even by SIGKILL.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "the standard library has no safe way to call prctl in a child")]
fn set_parent_death_signal(command: &mut Command) {
    use std::os::unix::process::CommandExt;

    use rustix::process::{getpid, getppid, set_parent_process_death_signal};

    let parent_pid = getpid();
    // SAFETY: the closure makes only async-signal-safe system calls, and neither allocates nor takes a lock.
    unsafe {
        command.pre_exec(move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() == Some(parent_pid) { Ok(()) } else { Err(rustix::io::Errno::SRCH.into()) }
        });
    }
}
