"""Keeps the record of a payment from the removal of its journal entry until its caller provably has the outcome.

That is when the calling thread begins or ends another payment, or exits. The Rust SDK shares the files. The thread
holds the record's lock. An unlocked record is from a process that was killed, before or after the return.
"""

import os
import threading
import weakref
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from ._fork import register_fork_handler

_thread_state = threading.local()


class _Record:
    def __init__(self, path: Path) -> None:
        self.file = path.open("r+b", buffering=0)
        register_fork_handler(self.file, lambda inherited: inherited.close())
        finalizer = weakref.finalize(self, _remove_record, path, self.file, os.getpid())
        # The interpreter's exit stops a daemon thread at any point.
        finalizer.atexit = not threading.current_thread().daemon


def _remove_record(path: Path, file: BinaryIO, process_id: int) -> None:
    # Windows removes only a closed file.
    if os.name != "posix":
        file.close()
    with file, suppress(OSError):
        if os.getpid() == process_id:
            path.unlink()


def retain_record(path: Path) -> BinaryIO:
    """Makes `path` this thread's record, and returns its file, which the caller must lock."""
    _thread_state.record = record = _Record(path)
    return record.file


def release_record() -> None:
    _thread_state.record = None
