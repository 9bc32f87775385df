//! Gives each simulation the same process ids, ports, addresses and empty disk.

use std::{ffi::CString, fs, io, net::UdpSocket, os::fd::AsRawFd, ptr};

use anyhow::{Context, Result};

use crate::scheduler::DISK_DIRECTORY;

/// Converts the result of a C function.
pub fn check_result(result: libc::c_int) -> io::Result<libc::c_int> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn mount_file_system(kind: &str, directory: &str) -> Result<()> {
    let (kind_name, path) = (CString::new(kind)?, CString::new(directory)?);
    check_result(unsafe { libc::mount(kind_name.as_ptr(), path.as_ptr(), kind_name.as_ptr(), 0, ptr::null()) })
        .with_context(|| format!("cannot mount {kind} on {directory}"))
        .map(drop)
}

fn enable_loopback() -> Result<()> {
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    request.ifr_name[..2].copy_from_slice(&b"lo".map(|byte| byte as _));
    request.ifr_ifru.ifru_flags = libc::IFF_UP as _;
    let socket = UdpSocket::bind("0.0.0.0:0")?;
    check_result(unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCSIFFLAGS as _, &request) })?;
    Ok(())
}

/// Returns in a child, which is the first process of its namespace. Its exit kills all others, and ends the caller with its code.
pub fn enter_namespaces() -> Result<()> {
    let (user_id, group_id) = unsafe { (libc::geteuid(), libc::getegid()) };
    let flags = libc::CLONE_NEWUSER | libc::CLONE_NEWNS | libc::CLONE_NEWNET | libc::CLONE_NEWPID;
    check_result(unsafe { libc::unshare(flags) }).context("cannot create user, mount, network and pid namespaces")?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("0 {user_id} 1"))?;
    fs::write("/proc/self/gid_map", format!("0 {group_id} 1"))?;
    let (child_id, mut status) = (check_result(unsafe { libc::fork() })?, 0);
    if child_id > 0 {
        check_result(unsafe { libc::waitpid(child_id, &mut status, 0) })?;
        std::process::exit(if libc::WIFEXITED(status) { libc::WEXITSTATUS(status) } else { 1 });
    }
    unsafe {
        check_result(libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL))?;
        // Hash tables derive their seeds from addresses.
        check_result(libc::personality(libc::ADDR_NO_RANDOMIZE as _)).context("cannot disable random addresses")?;
        // A switch between threads is several times faster on one core.
        let mut cores = std::mem::zeroed();
        libc::CPU_SET(check_result(libc::sched_getcpu())? as usize, &mut cores);
        check_result(libc::sched_setaffinity(0, size_of_val(&cores), &cores))?;
    }
    mount_file_system("proc", "/proc")?;
    mount_file_system("tmpfs", "/dev/shm")?;
    mount_file_system("tmpfs", DISK_DIRECTORY)?;
    enable_loopback().context("cannot enable the loopback interface")
}
