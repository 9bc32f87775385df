"""Stores the random id of each payment without a key, from before its first attempt until its outcome is reported.

The file is `payments-v2/NETWORK_ID/SENDER/CONTENT_HASH-PAYMENT_ID.json`. A running call holds its exclusive lock, so an
unlocked file was abandoned. The Rust SDK shares the files.
"""

import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

from ._batch import generate_payment_id
from ._encoding import convert_errors, format_json, parse_versioned_json
from ._fork import register_fork_handler
from ._state import lock_file, sync_directory
from .errors import InvalidInputError
from .genesis import Genesis

JOURNAL_VERSION = 2


class JournalEntry(NamedTuple):
    path: Path
    payment_id: bytes
    # A final height from before the id existed, so the id has no outcome below it.
    from_height: int


class PaymentJournal:
    """`stack` holds the lock of each returned entry."""

    def __init__(self, state_directory: Path, genesis: Genesis, address: str) -> None:
        self._directory = state_directory / "payments-v2" / genesis.network_id.hex() / address
        # The entries that this object's calls hold. Skipping them keeps many identical calls linear in system calls.
        self._held_names: set[str] = set()
        register_fork_handler(self, lambda journal: journal._held_names.clear())

    def find_abandoned_entry(self, content_hash: str, stack: ExitStack, *, is_exclusive: bool) -> JournalEntry | None:
        with self._convert_errors():
            names = set(os.listdir(self._directory) if self._directory.exists() else []) - self._held_names
            for name in sorted(name for name in names if name.startswith(content_hash) and name.endswith(".json")):
                path = self._directory / name
                with ExitStack() as lock:
                    if not (file := lock.enter_context(lock_file(path, is_exclusive=is_exclusive))):
                        continue
                    with convert_errors(f"journal entry {path}"):
                        from_height = int(parse_versioned_json(file.read(), (JOURNAL_VERSION,))["from_height"])
                        entry = JournalEntry(path, bytes.fromhex(path.stem.partition("-")[2]), from_height)
                    stack.push(lock.pop_all())
                    return entry
        return None

    def create_entry(self, content_hash: str, from_height: int, stack: ExitStack) -> JournalEntry:
        payment_id = generate_payment_id()
        path = self._directory / f"{content_hash}-{payment_id.hex()}.json"
        temporary_path = path.with_name(f"{path.name}.tmp")
        with self._convert_errors():
            new_directories = [directory for directory in path.parents if not directory.exists()]
            self._directory.mkdir(parents=True, exist_ok=True)
            stack.callback(temporary_path.unlink, missing_ok=True)
            file = stack.enter_context(lock_file(temporary_path, is_exclusive=True, is_new=True))
            content = format_json({"version": JOURNAL_VERSION, "from_height": from_height}).encode()
            if not file or file.write(content) != len(content):
                raise OSError(f"cannot write {temporary_path}")
            os.fsync(file)
            stack.callback(self._held_names.discard, path.name)
            self._held_names.add(path.name)
            temporary_path.rename(path)
            for child in (path, *new_directories):
                sync_directory(child.parent)
        return JournalEntry(path, payment_id, from_height)

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            advice = "set NILVARA_STATE_DIRECTORY, or pass an idempotency key"
            raise InvalidInputError(
                f"cannot use the payment journal in {self._directory}: {error}; {advice}"
            ) from error
