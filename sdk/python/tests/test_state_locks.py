"""A journal entry looks locked only while a call for its own payment runs."""

import json
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from generate_vectors import FEE_PAYER, KEY
from nilvara import Genesis, Transfer, _old_journal
from nilvara._state import lock_file
from nilvara.transaction import sign_transaction

# Forks as soon as another thread has opened the file. Prints whether the child has kept the descriptor.
FORK_SCRIPT = """
import os, pathlib, sys, threading
from nilvara._state import lock_file
descriptors, is_open, has_forked, open_file = [], threading.Event(), threading.Event(), os.open
def open_and_pause(*arguments):
    descriptors.append(open_file(*arguments))
    is_open.set()
    has_forked.wait(1)
    return descriptors[0]
def hold_lock():
    with lock_file(pathlib.Path(sys.argv[1]), is_exclusive=True, is_new=True):
        has_forked.wait()
os.open = open_and_pause
threading.Thread(target=hold_lock).start()
is_open.wait()
if not os.fork():
    print(os.path.exists(f"/dev/fd/{descriptors[0]}"), flush=True)
    os._exit(0)
has_forked.set()
os.wait()
"""


def test_child_keeps_no_lock_that_another_thread_was_opening(tmp_path: Path) -> None:
    command = [sys.executable, "-c", FORK_SCRIPT, tmp_path / "entry.json"]
    assert subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=120).stdout == "False\n"


def test_retry_locks_no_old_entry_of_another_payment(
    genesis: Genesis, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "payments-v1").mkdir()
    actions = [Transfer(FEE_PAYER.address, "USD", 1, f"INV-{index}").to_operation(genesis) for index in range(3)]
    for index, action in enumerate(actions):
        transaction = sign_transaction(genesis, KEY, 0, index, 1_000, [action])
        (tmp_path / f"payments-v1/{index}.json").write_text(
            json.dumps({"version": 1, "transaction": transaction.to_hex()})
        )
    locked_names: list[str] = []
    monkeypatch.setattr(
        _old_journal, "lock_file", lambda path, **options: locked_names.append(path.name) or lock_file(path, **options)
    )
    with ExitStack() as locks:
        assert _old_journal.find_old_entry(tmp_path, genesis, KEY.account_key, actions[2], locks, is_exclusive=True)
    assert locked_names == ["2.json"]
