"""Files in the state directory, which the command line and both SDKs share."""

import os
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

from ._fork import fork_lock, register_fork_handler

if sys.platform == "win32":
    import msvcrt
else:
    import fcntl

PathName = str | os.PathLike[str]


def find_state_directory(state_directory: PathName | None) -> Path:
    state_home = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(state_directory or os.environ.get("NILVARA_STATE_DIRECTORY") or Path(state_home, "nilvara")).absolute()


@contextmanager
def lock_file(path: Path, *, is_exclusive: bool, is_new: bool = False) -> Iterator[BinaryIO | None]:
    """Yields None if another call holds the lock or has removed the file."""
    with ExitStack() as stack:
        file = None
        # A child's copy of the descriptor would keep the lock after a crash of this process, so each child closes it.
        with fork_lock, suppress(*([] if is_new else [FileNotFoundError])):
            descriptor = os.open(path, os.O_RDWR | (os.O_CREAT | os.O_EXCL if is_new else 0), 0o600)
            # A buffered file has a lock, for which `close` could wait forever in a forked child.
            file = stack.enter_context(open(descriptor, "r+b", buffering=0))
            register_fork_handler(file, lambda inherited: inherited.close())
        if file is None:
            yield None
            return
        try:
            yield file if _try_lock(file, is_exclusive) and os.fstat(descriptor).st_nlink else None
        finally:
            # Closing alone would keep the lock while a process that is being spawned holds a copy of the descriptor.
            if sys.platform != "win32" and not file.closed:
                fcntl.flock(file, fcntl.LOCK_UN)


def _try_lock(file: BinaryIO, is_exclusive: bool) -> bool:
    try:
        if sys.platform == "win32":
            msvcrt.locking(file.fileno(), msvcrt.LK_NBLCK, 1)
        else:
            fcntl.flock(file, (fcntl.LOCK_EX if is_exclusive else fcntl.LOCK_SH) | fcntl.LOCK_NB)
    except (BlockingIOError, PermissionError):
        return False
    return True


def sync_directory(path: Path) -> None:
    if os.name == "posix":
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
