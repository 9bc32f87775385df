//! The start, signals and exit of processes.

use libc::{c_char, c_int, c_void, pid_t};

use crate::{
    scheduler::{EXIT_KEY, NEVER, SharedMemory},
    turn::Turn,
};

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = join_simulation;

extern "C" fn join_simulation() {
    let Some(memory) = SharedMemory::map_descriptor() else { return };
    let (turn, process_id) = (Turn(memory), unsafe { libc::getpid() });
    turn.wait_for_turn(process_id);
    // An `exec` has ended the other threads.
    turn.get_scheduler().remove_threads(|thread| thread.process_id == process_id && thread.thread_id != process_id);
    unsafe { libc::atexit(crate::disk::handle_exit) };
}

/// The child runs first, so that it has closed the parent's descriptors when the parent continues.
fn run_child(turn: &Turn, process_id: pid_t) {
    turn.switch_to_thread(turn.get_scheduler().add_thread(process_id, process_id, 0));
}

fn fork_process(turn: &Turn) -> pid_t {
    let process_id = unsafe { fork() };
    match process_id {
        0 => turn.wait_for_turn(unsafe { libc::getpid() }),
        1.. => run_child(turn, process_id),
        _ => {}
    }
    process_id
}

/// Repeats `poll_child`, which returns `None` while no child has exited.
fn wait_for_child(turn: &Turn, options: c_int, mut poll_child: impl FnMut(c_int) -> Option<c_int>) -> c_int {
    loop {
        match poll_child(options | libc::WNOHANG) {
            None if options & libc::WNOHANG == 0 => turn.block_thread(EXIT_KEY, NEVER),
            result => return result.unwrap_or(0),
        }
    }
}

intercept! {
    fn fork(turn) -> pid_t {
        fork_process(turn)
    }

    fn vfork(turn) -> pid_t {
        fork_process(turn)
    }

    fn posix_spawnp(turn, process_id: *mut pid_t, file: *const c_char, actions: *const c_void, attributes: *const c_void, arguments: *const c_void, environment: *const c_void) -> c_int {
        let result = posix_spawnp(process_id, file, actions, attributes, arguments, environment);
        if result == 0 {
            run_child(turn, *process_id);
        }
        result
    }

    fn waitpid(turn, process_id: pid_t, status: *mut c_int, options: c_int) -> pid_t {
        wait_for_child(turn, options, |options| Some(waitpid(process_id, status, options)).filter(|&result| result != 0))
    }

    fn waitid(turn, kind: libc::idtype_t, id: libc::id_t, info: *mut libc::siginfo_t, options: c_int) -> c_int {
        wait_for_child(turn, options, |options| Some(waitid(kind, id, info, options)).filter(|&result| result != 0 || (*info).si_pid() != 0))
    }

    fn kill(turn, process_id: pid_t, signal: c_int) -> c_int {
        for thread in turn.get_scheduler().list_threads().iter_mut().filter(|thread| thread.process_id == process_id) {
            if matches!(signal, libc::SIGSTOP | libc::SIGCONT | libc::SIGKILL) {
                thread.is_paused = signal == libc::SIGSTOP;
            }
            if thread.thread_id == process_id && !matches!(signal, 0 | libc::SIGSTOP | libc::SIGCONT) {
                (thread.signal, thread.signal_time) = (signal, 0);
            }
        }
        kill(process_id, 0)
    }
}
