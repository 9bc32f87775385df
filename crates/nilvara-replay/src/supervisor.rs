//! Starts the command, and passes the turn on when a thread or a process has exited in it.

use std::{
    env,
    fs::{self, File},
    io,
    os::{
        fd::{AsRawFd, FromRawFd, OwnedFd},
        unix::fs::OpenOptionsExt,
    },
    path::Path,
    process::{Command, ExitCode, Stdio},
    sync::atomic::Ordering,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use libc::pid_t;

use crate::{
    Options,
    namespaces::{check_result, enter_namespaces},
    scheduler::{DISK_DIRECTORY, EPOLL_DESCRIPTOR, MEMORY_DESCRIPTOR, SharedMemory, wait_on_futex},
};

const LIBRARY_NAME: &str = "libnilvara_preload.so";
const LIBRARY_PATH: &str = "/dev/shm/preload.so";
const PROGRAM_PATH: &str = "/dev/shm/program";
const POLL_INTERVAL: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 2_000_000 };

fn create_shared_memory() -> Result<&'static SharedMemory> {
    unsafe {
        let file = File::from_raw_fd(check_result(libc::memfd_create(c"scheduler".as_ptr(), libc::MFD_CLOEXEC))?);
        file.set_len(size_of::<SharedMemory>() as u64)?;
        check_result(libc::dup2(file.as_raw_fd(), MEMORY_DESCRIPTOR))?;
        check_result(libc::dup2(check_result(libc::epoll_create1(libc::EPOLL_CLOEXEC))?, EPOLL_DESCRIPTOR))?;
    }
    SharedMemory::map_descriptor().context("cannot map the shared memory")
}

/// Returns whether every thread of the process has ended.
fn has_process_exited(process_id: pid_t) -> bool {
    let Ok(descriptor) = check_result(unsafe { libc::syscall(libc::SYS_pidfd_open, process_id, 0) } as _) else {
        return true;
    };
    let descriptor = unsafe { OwnedFd::from_raw_fd(descriptor) };
    unsafe { libc::poll(&mut libc::pollfd { fd: descriptor.as_raw_fd(), events: libc::POLLIN, revents: 0 }, 1, 0) > 0 }
}

/// Returns once the process `root_id` has exited.
fn supervise_exits(memory: &SharedMemory, root_id: pid_t) {
    loop {
        wait_on_futex(&memory.exiting_thread_id, 0, Some(&POLL_INTERVAL));
        let process_id = memory.current_process_id.load(Ordering::SeqCst);
        let thread_id = memory.exiting_thread_id.load(Ordering::SeqCst) as pid_t;
        if has_process_exited(process_id) && memory.current_process_id.load(Ordering::SeqCst) == process_id {
            if process_id == root_id {
                return;
            }
            memory.get_scheduler().remove_threads(|thread| thread.process_id == process_id);
        } else if thread_id != 0 && unsafe { libc::kill(thread_id, 0) } != 0 {
            memory.get_scheduler().remove_threads(|thread| thread.thread_id == thread_id);
        } else {
            std::thread::yield_now();
            continue;
        }
        memory.pass_turn(0, memory.get_scheduler().draw_thread());
    }
}

pub fn run_simulation(options: &Options) -> Result<ExitCode> {
    let (library, start_time) = (env::current_exe()?.with_file_name(LIBRARY_NAME), Instant::now());
    ensure!(library.exists(), "{} is missing; run `cargo build -p nilvara-replay`", library.display());
    let open_file = |path: &Path| File::open(path).with_context(|| format!("cannot read {}", path.display()));
    let sources = [(open_file(&options.program)?, PROGRAM_PATH), (open_file(&library)?, LIBRARY_PATH)];
    enter_namespaces()?;
    for (mut source, path) in sources {
        io::copy(&mut source, &mut File::options().write(true).create(true).truncate(true).mode(0o755).open(path)?)?;
    }
    let memory = create_shared_memory()?;
    // Other paths or variables would change the addresses on the stack.
    let mut child = Command::new(PROGRAM_PATH)
        .args(&options.arguments)
        .env_clear()
        .envs([("PATH", "/usr/bin:/bin"), ("HOME", DISK_DIRECTORY), ("TMPDIR", DISK_DIRECTORY)])
        .envs(env::var_os("RUST_LOG").map(|filter| ("RUST_LOG", filter)))
        .env("LD_PRELOAD", LIBRARY_PATH)
        .stdin(Stdio::null())
        .spawn()
        .with_context(|| format!("cannot run {}", options.program.display()))?;
    let (scheduler, root_id) = (memory.get_scheduler(), child.id() as pid_t);
    scheduler.random.seed(options.seed);
    memory.pass_turn(0, scheduler.add_thread(root_id, root_id, 0));
    supervise_exits(memory, root_id);

    let scheduler = memory.get_scheduler();
    eprintln!(
        "seed {}: {:.1} s simulated in {:.1} s, {} switches, {} power losses, {} failed syncs, {} failed reads, transcript {:016x}",
        options.seed,
        scheduler.now as f64 / 1e9,
        start_time.elapsed().as_secs_f64(),
        scheduler.switch_count,
        scheduler.power_loss_count,
        scheduler.failed_sync_count,
        scheduler.failed_read_count,
        scheduler.transcript_hash
    );
    if let Some(directory) = &options.output_directory {
        fs::create_dir_all(directory)?;
        let status = Command::new("cp").arg("-a").arg(format!("{DISK_DIRECTORY}/.")).arg(directory).status()?;
        ensure!(status.success(), "cannot copy the disk to {}", directory.display());
    }
    Ok(child.wait()?.code().map_or(ExitCode::FAILURE, |code| ExitCode::from(code as u8)))
}
