"""Keeps the record of a payment from the removal of its journal entry until its caller provably has the outcome.

That is when the calling thread begins or ends another payment, or exits. The Rust SDK shares the files. The thread
holds the record's lock. An unlocked record is from a process that was killed, before or after the return.
"""

import os
import threading
from contextlib import suppress
from multiprocessing.util import Finalize
from pathlib import Path
from typing import BinaryIO

from ._fork import register_fork_handler

DIRECTORY_NAME = "returned-v1"
# With this prefix and without an extension, no release takes a record for a journal entry.
RECORD_PREFIX = "returned-"

_thread_state = threading.local()


class _Record:
    def __init__(self, path: Path) -> None:
        self.file = path.open("r+b", buffering=0)
        register_fork_handler(self.file, lambda inherited: inherited.close())
        # Unlike `weakref.finalize`, this also runs at the exit of a worker process, and never in a forked child.
        # Any other thread may still run at that point, so its record stays until the thread ends.
        exit_priority = 0 if threading.current_thread() is threading.main_thread() else None
        Finalize(self, _remove_record, (path, self.file), exitpriority=exit_priority)


def _remove_record(path: Path, file: BinaryIO) -> None:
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
