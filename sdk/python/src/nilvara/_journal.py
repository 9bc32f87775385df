"""Keeps each signed payment on disk until a caller has received its outcome. The Rust SDK shares the files.

A running call holds the lock of its entry. An unlocked entry was abandoned, and an identical payment resumes it.
"""

import os
import secrets
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from ._attempt import PaymentTerms, decode_attempt
from ._encoding import FORMAT_VERSION, Domain, compute_hash, convert_errors, format_json, parse_versioned_json
from .errors import InvalidInputError, UnresolvedError
from .genesis import Genesis
from .transaction import Transaction

if sys.platform == "win32":
    import msvcrt
else:
    import fcntl

LOCK_POLL_INTERVAL = 0.01


@contextmanager
def _lock_file(path: Path, is_blocking: bool) -> Iterator[BinaryIO | None]:
    """Creates the file if it is missing. Yields None if it is locked and `is_blocking` is false."""
    with open(path, "a+b", buffering=0) as file:
        file.seek(0)
        while not (is_locked := _try_lock(file, is_blocking)) and is_blocking:
            time.sleep(LOCK_POLL_INTERVAL)
        try:
            yield file if is_locked else None
        finally:
            # Closing alone would keep the lock while a forked process holds a copy of the descriptor.
            if sys.platform != "win32":
                fcntl.flock(file, fcntl.LOCK_UN)


def _try_lock(file: BinaryIO, is_blocking: bool) -> bool:
    try:
        if sys.platform == "win32":
            msvcrt.locking(file.fileno(), msvcrt.LK_NBLCK, 1)
        else:
            fcntl.flock(file, fcntl.LOCK_EX | (0 if is_blocking else fcntl.LOCK_NB))
    except (BlockingIOError, PermissionError):
        return False
    return True


def _format_prefix(sender_key: bytes, terms: PaymentTerms) -> str:
    return compute_hash(Domain.PAYMENT_JOURNAL, sender_key + terms.key)[:16].hex()


@dataclass
class JournalEntry:
    """The locked file of one running payment."""

    path: Path
    file: BinaryIO
    lock: ExitStack
    # What an earlier call or this one has saved.
    transaction: Transaction | None
    # What an identical call that still runs has saved, if this one is its retry.
    running_transaction: Transaction | None


class PaymentJournal:
    def __init__(self, state_directory: str | os.PathLike[str] | None, genesis: Genesis) -> None:
        state_home = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        state_directory = state_directory or os.environ.get("NILVARA_STATE_DIRECTORY") or Path(state_home, "nilvara")
        self._directory, self._genesis = Path(state_directory, "payments-v1").absolute(), genesis

    def has_foreign_entry(self, sender_key: bytes, terms: PaymentTerms) -> bool:
        """Returns whether a payment with this recipient and reference is unresolved on another network."""
        paths = self._directory.glob(f"{_format_prefix(sender_key, terms)}-*.json")
        return any(path.name.split("-")[1] != self._genesis.network_id[:8].hex() for path in paths)

    @contextmanager
    def claim_entry(self, sender_key: bytes, terms: PaymentTerms, is_retry: bool) -> Iterator[JournalEntry]:
        """Locks the entry of an abandoned payment with `terms`, or else a new entry.

        With `is_retry`, raises `UnresolvedError` instead if a running call may be about to sign that payment.
        """
        asset = (
            terms.asset.replace(":", "_") if ":" in terms.asset else self._genesis.get_currency(terms.asset).asset_id
        )
        with ExitStack() as lock:
            with self._convert_errors(), self._lock_directory():
                prefix = f"{_format_prefix(sender_key, terms)}-{self._genesis.network_id[:8].hex()}-{asset}-"
                entry = self._select_entry(prefix, terms, is_retry, lock)
            try:
                yield entry
            finally:
                if entry.transaction is None:
                    # The next claim removes an empty entry that remains.
                    with suppress(OSError):
                        self.remove_entry(entry)

    def save_transaction(self, entry: JournalEntry, transaction: Transaction) -> None:
        """Saves only the first transaction of a payment. Its nonce locates any later one."""
        if entry.transaction:
            return
        with self._convert_errors():
            content = format_json({"version": FORMAT_VERSION, "transaction": transaction.to_hex()}).encode()
            while content:
                content = content[entry.file.write(content) :]
            os.fsync(entry.file)
            if os.name == "posix":
                descriptor = os.open(self._directory, os.O_RDONLY)
                try:
                    os.fsync(descriptor)
                finally:
                    os.close(descriptor)
        entry.transaction = transaction

    def remove_entry(self, entry: JournalEntry) -> None:
        with self._lock_directory():
            entry.lock.close()
            entry.path.unlink(missing_ok=True)

    def remove_resolved_entries(self, is_resolved: Callable[[Transaction], bool]) -> None:
        """Removes the abandoned entries whose outcome a caller has received in another way."""
        if not any(self._directory.glob("*.json")):
            return
        with self._lock_directory():
            for path in list(self._directory.glob("*.json")):
                with _lock_file(path, is_blocking=False) as file:
                    attempt = self._read_attempt(file) if file else None
                if attempt and is_resolved(attempt[0]):
                    path.unlink()

    def _select_entry(self, prefix: str, terms: PaymentTerms, is_retry: bool, lock: ExitStack) -> JournalEntry:
        running = []
        selected_path, transaction = self._directory / f"{prefix}{secrets.token_hex(8)}.json", None
        for path in [self._directory / name for name in os.listdir(self._directory) if name.startswith(prefix)]:
            with _lock_file(path, is_blocking=False) as file:
                attempt = self._read_attempt(file) if file else None
            if not file:
                if is_retry:
                    with path.open("rb") as running_file:
                        running.append(self._read_attempt(running_file))
                continue
            if not attempt:
                # The write did not complete, so nothing was sent.
                path.unlink()
            elif attempt[1] == [terms]:
                selected_path, transaction = path, attempt[0]
                break
        running_transaction = next((saved[0] for saved in running if saved and saved[1] == [terms]), None)
        if not (transaction or running_transaction) and None in running:
            cause = "a running call with this recipient, asset and reference is about to sign; wait for its result"
            raise UnresolvedError(f"the outcome of the payment is unknown: {cause}", [], [])
        file = lock.enter_context(_lock_file(selected_path, is_blocking=True))
        assert file
        return JournalEntry(selected_path, file, lock, transaction, running_transaction)

    def _read_attempt(self, file: BinaryIO) -> tuple[Transaction, list[PaymentTerms]] | None:
        content = file.read()
        with suppress(InvalidInputError), convert_errors("journal entry"):
            return decode_attempt(parse_versioned_json(content)["transaction"], self._genesis)
        return None

    @contextmanager
    def _lock_directory(self) -> Iterator[None]:
        """Keeps a call that only inspects an entry from looking like its owner."""
        self._directory.mkdir(parents=True, exist_ok=True)
        with _lock_file(self._directory / "lock", is_blocking=True):
            yield

    @contextmanager
    def _convert_errors(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            advice = "set NILVARA_STATE_DIRECTORY, or pass an idempotency key"
            raise InvalidInputError(
                f"cannot use the payment journal in {self._directory}: {error}; {advice}"
            ) from error
