"""Stops a devnet's node, and runs nodes outside the devnet's control."""

import os
import select
import signal
import subprocess
from contextlib import ExitStack


def stop_process(pid: int) -> None:
    """Returns once the process has ended. It need not be a child of this one."""
    descriptor = os.pidfd_open(pid)
    os.kill(pid, signal.SIGTERM)
    select.select([descriptor], [], [])
    os.close(descriptor)


def start_process(stack: ExitStack, command: list[str]) -> subprocess.Popen[bytes]:
    """Runs `command` until `stack` closes."""
    process = stack.enter_context(subprocess.Popen(command))
    stack.callback(process.terminate)
    return process
