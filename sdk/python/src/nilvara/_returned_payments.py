"""Keeps the record of a payment from the removal of its journal entry until its caller provably has the outcome.

That is when the calling thread begins or ends another payment, or exits. The Rust SDK shares the files. The thread
holds the record's lock. An unlocked record is from a process that was killed, before or after the return.
"""

import os
import threading
import weakref
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from multiprocessing.util import Finalize, is_exiting
from pathlib import Path
from typing import BinaryIO

from ._fork import register_fork_handler

DIRECTORY_NAME = "returned-v1"
# With this prefix and without an extension, no release takes a record for a journal entry.
RECORD_PREFIX = "returned-"
# Below the priorities of `multiprocessing`, so that its queues are flushed first.
_EXIT_PRIORITY = -1000
# A thread may itself join all others, which deadlocks without a timeout. The record then stays.
_JOIN_TIMEOUT_SECONDS = 5

_thread_state = threading.local()


class _Record:
    def __init__(self, path: Path) -> None:
        self.file = path.open("r+b", buffering=0)
        register_fork_handler(self.file, lambda inherited: inherited.close())
        remove_record = partial(_remove_record, path, self.file, os.getpid())
        if threading.current_thread() is threading.main_thread():
            # Unlike `weakref.finalize`, this also runs at the exit of a worker process.
            Finalize(self, _finalize_main_record, (remove_record,), exitpriority=_EXIT_PRIORITY)
        else:
            weakref.finalize(self, remove_record).atexit = False


def _finalize_main_record(remove_record: Callable[[], None]) -> None:
    def remove_after_threads() -> None:
        while thread := _find_running_thread():
            thread.join(_JOIN_TIMEOUT_SECONDS)
            if thread.is_alive():
                return
        remove_record()

    # A worker process runs its exit finalizers before it joins its threads, which may still deliver the outcome.
    if is_exiting() and _find_running_thread():
        threading.Thread(target=remove_after_threads, daemon=False).start()
    else:
        remove_record()


def _find_running_thread() -> threading.Thread | None:
    """Returns a thread that the exit waits for, other than the current and the main thread."""
    threads = set(threading.enumerate()) - {threading.current_thread(), threading.main_thread()}
    return next((thread for thread in threads if thread.is_alive() and not thread.daemon), None)


def _remove_record(path: Path, file: BinaryIO, owner_pid: int) -> None:
    if os.getpid() != owner_pid:
        return
    # Windows removes only a closed file.
    if os.name != "posix":
        file.close()
    with file, suppress(OSError):
        path.unlink()


def list_records(journal_directory: Path, prefix: str) -> list[Path]:
    """Returns the records of the entries whose names start with `prefix`."""
    directories = (journal_directory.with_name(DIRECTORY_NAME), journal_directory)
    return [path for directory in directories for path in directory.glob(f"{RECORD_PREFIX}{prefix}*")]


def retain_record(entry_path: Path) -> BinaryIO:
    """Makes the unlocked entry this thread's record, and returns its file, which the caller must lock."""
    path = entry_path.parent.with_name(DIRECTORY_NAME) / f"{RECORD_PREFIX}{entry_path.stem}"
    try:
        path.parent.mkdir(exist_ok=True)
        entry_path.replace(path)
    except OSError:
        # Only the journal's directory is known to be writable.
        path = entry_path.replace(entry_path.with_name(path.name))
    _thread_state.record = record = _Record(path)
    return record.file


def release_record() -> None:
    _thread_state.record = None
