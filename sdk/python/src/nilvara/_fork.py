"""Keeps a forked process from using its parent's connections and locks."""

import os
import sys
import threading
from collections.abc import Callable
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

T = TypeVar("T")

_handlers: WeakKeyDictionary[Any, Callable[[Any], object]] = WeakKeyDictionary()

# No thread forks while another holds this. It is reentrant because a signal handler can fork.
fork_lock = threading.RLock()


def register_fork_handler(owner: T, handler: Callable[[T], object]) -> None:
    """Calls `handler(owner)` in each child that is forked while `owner` exists."""
    _handlers[owner] = handler


def _run_handlers() -> None:
    fork_lock.release()
    for owner, handler in list(_handlers.items()):
        handler(owner)


if sys.platform != "win32":
    os.register_at_fork(before=fork_lock.acquire, after_in_parent=fork_lock.release, after_in_child=_run_handlers)
