"""Keeps each signed payment on disk until a caller has received its outcome. The Rust SDK shares the files.

A running call holds the lock of its entry. An unlocked entry was abandoned, and an identical payment resumes it.
An empty entry belongs to a call that has not signed, and has the extension `call` until its network is known.
The part of an entry's name before the call id is its amount: `m` and minor units, or `x` and significant digits.
A name can have `tCODE_WHOLE_FRACTION` before that: the currency and the amount in major units.
The `CODE` of an issued currency ends with the last characters of its issuer.

Identical calls are interchangeable, so a retry may resume any abandoned payment. It takes a payment that another call
holds or has reported only if it can belong to no other call.
"""

import os
import secrets
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from io import BytesIO
from pathlib import Path
from typing import BinaryIO

from ._attempt import PaymentTerms, decode_attempt, decode_unverified_terms
from ._encoding import FORMAT_VERSION, Domain, compute_hash, convert_errors, format_json, parse_versioned_json
from ._fork import register_fork_handler
from ._journal_markers import Markers
from ._returned_payments import list_records, release_record, retain_record
from .errors import AmbiguousRetryError, InvalidInputError, NilvaraError, UnresolvedError
from .genesis import Currency, Genesis
from .transaction import Transaction

if sys.platform == "win32":
    import msvcrt
else:
    import fcntl

LOCK_POLL_INTERVAL = 0.01
ISSUER_SUFFIX_LENGTH = 16


@contextmanager
def _lock_file(path: Path, is_blocking: bool) -> Iterator[BinaryIO | None]:
    """Creates the file if it is missing. Yields None if it is locked and `is_blocking` is false."""
    with open(path, "a+b", buffering=0) as file:
        # A child's copy of the descriptor would keep the lock after a crash of this process.
        register_fork_handler(file, lambda inherited: inherited.close())
        file.seek(0)
        while not (is_locked := _try_lock(file, is_blocking)) and is_blocking:
            time.sleep(LOCK_POLL_INTERVAL)
        try:
            yield file if is_locked else None
        finally:
            # Closing alone would keep the lock while a forked process holds a copy of the descriptor.
            if sys.platform != "win32" and not file.closed:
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
    return compute_hash(Domain.PAYMENT_JOURNAL, sender_key + terms.journal_key)[:16].hex()


def _format_second_call_id(transaction: Transaction) -> str:
    return transaction.id[-64:][:16]


def _remove_call_files(path: Path) -> None:
    """Removes the entry at `path` and its markers. Needs the directory's lock."""
    path.unlink(missing_ok=True)
    Markers(path).remove_all()


def _is_unclaimed_retry(path: Path) -> bool:
    """Returns whether `path` belongs to a retry that has selected no entry, and so stands for no payment of its own."""
    return "-retry-" in path.name


def _may_have_amount(path: Path, amount: int) -> bool:
    """The name of an earlier release's entry has no amount, and matches any."""
    part = path.name.split("-")[-2]
    return not part.startswith(("m", "x")) or part in (f"m{amount}", "x" + str(amount).strip("0"))


def _has_other_terms(path: Path, terms_tag: str) -> bool:
    """Returns whether the name of `path` states another currency or amount."""
    return any(part.startswith("t") and part != terms_tag for part in path.name.split("-")[-3:-2])


def _format_terms_tag(currency: Currency, amount: int) -> str:
    whole, fraction = divmod(amount, 10**currency.decimals)
    code, _, issuer = currency.code.upper().partition(":")
    code += issuer[-ISSUER_SUFFIX_LENGTH:]
    return f"t{code}_{whole or ''}_{str(fraction).zfill(currency.decimals).rstrip('0')}"


def _is_permanent(path: Path, default_amount: int) -> bool:
    """Returns whether the entry is reported and ambiguous. `default_amount` applies if its name has no minor units."""
    part, markers = path.name.split("-")[-2], Markers(path)
    amount = int(part[1:]) if part.startswith("m") and part[1:].isdecimal() else default_amount
    return markers.is_reported() and markers.is_ambiguous(amount)


@dataclass
class _Candidate:
    """The entry of another call that may be identical."""

    path: Path
    transaction: Transaction | None
    is_running: bool
    is_reported: bool
    is_ambiguous: bool
    # Whether a retry has taken over the transaction of this running call.
    is_superseded: bool

    @property
    def transaction_id(self) -> str | None:
        return self.transaction.id if self.transaction else None


def _select_candidate(candidates: list[_Candidate], amount: int, own_path: Path, is_retry: bool) -> _Candidate | None:
    """Returns the entry that the call at `own_path` takes over. A retry marks the calls to which it can belong."""
    held_ids = {other.transaction_id for other in candidates if other.is_running and not other.is_superseded}
    signed = [other for other in candidates if other.transaction]
    abandoned = [
        other
        for other in signed
        if other.transaction_id not in held_ids and not (other.is_reported and (is_retry or other.is_ambiguous))
    ]
    selected = min(abandoned, key=lambda other: other.is_reported, default=None)
    if not is_retry:
        return selected
    payments = {other.transaction_id or other.path for other in candidates if not _is_unclaimed_retry(other.path)}
    is_ambiguous = len(payments) > 1 or any(other.is_ambiguous for other in candidates)
    awaited = (other for other in candidates if (other.is_running or other.is_reported) and not other.is_superseded)
    for markers in (Markers(other.path) for other in awaited):
        if is_ambiguous:
            markers.mark_ambiguous(amount)
        else:
            markers.add_retry(amount, own_path)
    if selected:
        return selected
    if signed:
        if is_ambiguous:
            raise AmbiguousRetryError(str(signed[0].transaction_id))
        return signed[0]
    if any(other.is_running for other in candidates):
        cause = "a running call with this recipient, asset and reference is about to sign; wait for its result"
        raise UnresolvedError(f"the outcome of the payment is unknown: {cause}", [], [])
    # Significant digits do not prove that a `call` file belongs to an identical call.
    return next((other for other in candidates if other.path.suffix == ".json"), None)


@dataclass
class JournalEntry:
    """The locked file of one running payment."""

    path: Path
    file: BinaryIO
    lock: ExitStack
    # What an earlier call or this one has saved.
    transaction: Transaction | None
    is_resumed: bool
    # In minor units.
    amount: int
    # Whether another call has reported the outcome of `transaction`.
    is_reported: bool = False
    # Whether this call has begun to remove the last record of `transaction`.
    is_removed: bool = False


class PaymentJournal:
    def __init__(self, state_directory: str | os.PathLike[str] | None, genesis: Genesis) -> None:
        state_home = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
        state_directory = state_directory or os.environ.get("NILVARA_STATE_DIRECTORY") or Path(state_home, "nilvara")
        self._directory, self._genesis = Path(state_directory, "payments-v1").absolute(), genesis

    def find_foreign_entry(self, sender_key: bytes, terms: PaymentTerms, reference: str, is_retry: bool) -> Path | None:
        """Returns the file of a payment with `terms` that is running or was abandoned on another network.

        A permanent entry or the record of a killed process counts only if `is_retry`.
        """
        key_prefix, own_infix = _format_prefix(sender_key, terms), f"-{self._genesis.network_id[:8].hex()}-"
        # An earlier release derived the prefix of a non-ASCII reference from its runtime's Unicode version.
        prefix, expected = key_prefix if reference.isascii() else "", (sender_key, [terms])
        with self._convert_errors(), self._lock_directory():
            for path in self._directory.glob(f"{prefix}*.json"):
                if own_infix in path.name or (not is_retry and _is_permanent(path, terms.amount)):
                    continue
                saved = None
                # Windows refuses to read a locked file.
                with path.open("rb") as reader, suppress(PermissionError):
                    saved = self._read_unverified_terms(reader)
                has_matching_name = path.name.startswith(key_prefix) and _may_have_amount(path, terms.amount)
                # An empty entry counts only while its call runs.
                is_match = saved == expected if saved else has_matching_name and not self._inspect_entry(path)[0]
                if is_match and not Markers(path).is_resolved(terms.amount):
                    return path
            for path, file in self._open_abandoned_records(prefix) if is_retry else []:
                if own_infix not in path.name and self._read_unverified_terms(file) == expected:
                    return path
        return None

    @contextmanager
    def claim_entry(
        self, sender_key: bytes, terms: PaymentTerms, reference: str, is_retry: bool
    ) -> Iterator[JournalEntry]:
        """Locks the entry of an abandoned payment with `terms`, or else a new entry.

        With `is_retry`, raises `UnresolvedError` instead if a running call may be about to sign that payment.
        """
        release_record()
        asset = (
            terms.asset.replace(":", "_") if ":" in terms.asset else self._genesis.get_currency(terms.asset).asset_id
        )
        with ExitStack() as lock:
            with self._convert_errors(), self._lock_directory():
                infix = f"-{self._genesis.network_id[:8].hex()}-{asset}-"
                entry = self._select_entry(sender_key, infix, terms, reference, is_retry, lock)
            try:
                yield entry
            except NilvaraError:
                # Only this error of a plain call tells its caller that nothing was paid. Any other caller may retry.
                if entry.transaction is None and not is_retry:
                    with suppress(OSError):
                        self.remove_entry(entry)
                raise

    def save_transaction(self, entry: JournalEntry, transaction: Transaction) -> None:
        """Saves only the first transaction of a payment. Its nonce locates any later one."""
        if entry.transaction:
            return
        with self._convert_errors():
            self._write_durably(entry.file, transaction)
        entry.transaction = transaction

    def _write_durably(self, file: BinaryIO, transaction: Transaction) -> None:
        content = format_json({"version": FORMAT_VERSION, "transaction": transaction.to_hex()}).encode()
        while content:
            content = content[file.write(content) :]
        os.fsync(file)
        if os.name == "posix":
            descriptor = os.open(self._directory, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)

    def remove_entry(self, entry: JournalEntry) -> None:
        """Records that the payment of `entry` is reported. The entry stays for a retry that has started later."""
        markers = Markers(entry.path)
        with self._lock_directory():
            entry.lock.close()
            markers.withdraw_retry()
            if not markers.has_retry(entry.amount):
                entry.is_removed = not markers.is_reported()
                if entry.transaction:
                    self._remove_second_call(entry.transaction)
                    _try_lock(retain_record(entry.path), is_blocking=False)
                _remove_call_files(entry.path)
            elif entry.transaction:
                markers.mark_reported()

    def restore_entry(self, entry: JournalEntry) -> None:
        """Undoes `remove_entry`. Renames a complete file, because the interrupted call may still hold the lock."""
        if entry.is_removed and entry.transaction:
            temporary_path = entry.path.with_suffix(".restored")
            with temporary_path.open("wb", buffering=0) as file:
                self._write_durably(file, entry.transaction)
            temporary_path.replace(entry.path)

    def find_attempt(self, transaction_id: str) -> tuple[Transaction, list[PaymentTerms]] | None:
        """Returns the saved transaction of this network with the digest of this id. Skips unreadable entries."""
        with suppress(OSError):
            for path in self._directory.glob("*.json"):
                with suppress(OSError, InvalidInputError), path.open("rb") as file:
                    if (attempt := self._read_attempt(file)) and attempt[0].id[-64:] == transaction_id[-64:]:
                        return Transaction.from_hex(attempt[0].to_hex(), self._genesis), attempt[1]
        return None

    def mark_settled_entry(self, transaction_id: str) -> None:
        """Records that a cancellation has reported an abandoned transaction as final. Its entry stays for a retry."""
        for path in list(self._directory.glob("*.json")):
            with suppress(OSError), self._lock_directory():
                # Inspecting an entry that another call has removed would create it again.
                attempt = self._inspect_entry(path, includes_running=False)[1] if path.exists() else None
                markers = Markers(path)
                if attempt and attempt[0].id == transaction_id and not markers.is_reported():
                    markers.add_retry(attempt[1][0].amount, Path("cancel"))
                    markers.mark_reported()

    def remove_resolved_entries(self, is_resolved: Callable[[Transaction], bool]) -> None:
        """Removes the abandoned entries whose outcome a caller has received in another way."""
        if not any(self._directory.glob("*.json")):
            return
        with self._lock_directory():
            # The loop removes unsigned entries, so it must not open them.
            for path in [path for path in self._directory.glob("*.json") if path.stat().st_size]:
                with _lock_file(path, is_blocking=False) as file:
                    attempt = self._read_attempt(file) if file else None
                if attempt and is_resolved(attempt[0]):
                    self._remove_second_call(attempt[0])
                    _remove_call_files(path)

    def _remove_second_call(self, transaction: Transaction) -> None:
        """Removes the unsigned entry of a plain call that resumed `transaction`, unless a retry has yet to count it."""
        for path in list(self._directory.glob(f"*-{_format_second_call_id(transaction)}.json")):
            if not any(self._directory.glob(f"{path.name.partition('-')[0]}-retry-*.call")):
                _remove_call_files(path)

    def _list_candidates(self, key_prefix: str, infix: str, reference: str) -> Iterator[Path]:
        # An earlier release derived the prefix of a non-ASCII reference from its runtime's Unicode version.
        for name in os.listdir(self._directory):
            has_prefix = name.startswith(key_prefix)
            is_entry = name.endswith(".json") and infix in name and (has_prefix or not reference.isascii())
            if is_entry or (has_prefix and name.endswith(".call")):
                yield self._directory / name

    def _select_entry(
        self, sender_key: bytes, infix: str, terms: PaymentTerms, reference: str, is_retry: bool, lock: ExitStack
    ) -> JournalEntry:
        key_prefix, candidates = _format_prefix(sender_key, terms), []
        terms_tag = _format_terms_tag(self._genesis.get_currency(terms.asset), terms.amount)
        for path in self._list_candidates(key_prefix, infix, reference):
            if _has_other_terms(path, terms_tag) or (not is_retry and _is_permanent(path, terms.amount)):
                continue
            is_abandoned, attempt = self._inspect_entry(path, includes_running=is_retry)
            if attempt:
                is_match = (attempt[0].sender_key, attempt[1]) == (sender_key, [terms])
            else:
                is_match = is_retry and path.name.startswith(key_prefix) and _may_have_amount(path, terms.amount)
            if not is_match:
                continue
            markers, saved = Markers(path), attempt[0] if attempt else None
            is_resolved = markers.is_resolved(terms.amount)
            if is_abandoned and (is_resolved or _is_unclaimed_retry(path)):
                _remove_call_files(path)
                continue
            is_reported, is_ambiguous = markers.is_reported(), markers.is_ambiguous(terms.amount)
            candidates.append(_Candidate(path, saved, not is_abandoned, is_reported, is_ambiguous, is_resolved))
        stem = f"{key_prefix}{infix}{terms_tag}-m{terms.amount}"
        own_path = self._directory / f"{stem}-{secrets.token_hex(8)}.json"
        selected = _select_candidate(candidates, terms.amount, own_path, is_retry)
        if is_retry and not (selected and selected.transaction):
            self._check_returned_payments(key_prefix + infix, sender_key, terms)
        if selected and selected.transaction and not is_retry:
            # This call may be meant as a second payment, so a retry must count two callers.
            (self._directory / f"{stem}-{_format_second_call_id(selected.transaction)}.json").touch()
        if selected and not selected.is_running:
            selected.path.rename(own_path)
            Markers(selected.path).remove_all()
        file = lock.enter_context(_lock_file(own_path, is_blocking=True))
        assert file
        if not (selected and selected.transaction):
            # A crash can have left part of a transaction.
            file.truncate(0)
            return JournalEntry(own_path, file, lock, None, False, terms.amount)
        if selected.is_running:
            self._write_durably(file, selected.transaction)
        # One entry per transaction counts: that of the latest call.
        for other in (other for other in candidates if other.transaction_id == selected.transaction_id):
            if other.is_running:
                Markers(other.path).mark_superseded()
            else:
                _remove_call_files(other.path)
        return JournalEntry(own_path, file, lock, selected.transaction, True, terms.amount, selected.is_reported)

    def _check_returned_payments(self, prefix: str, sender_key: bytes, terms: PaymentTerms) -> None:
        """Raises `AmbiguousRetryError` if a killed process has left the record of an identical payment."""
        for _, file in self._open_abandoned_records(prefix):
            if (attempt := self._read_attempt(file)) and (attempt[0].sender_key, attempt[1]) == (sender_key, [terms]):
                raise AmbiguousRetryError(attempt[0].id)

    def _open_abandoned_records(self, prefix: str) -> Iterator[tuple[Path, BinaryIO]]:
        """Yields the path and an in-memory copy of each record of a killed process. Needs the directory's lock."""
        for path in list_records(self._directory, prefix):
            content = None
            # A buffered file has a lock, for which `close` would wait forever in a child forked during the read.
            with suppress(FileNotFoundError), path.open("r+b", buffering=0) as file:
                register_fork_handler(file, lambda inherited: inherited.close())
                # The owner removes a record before it releases the lock.
                content = file.read() if _try_lock(file, is_blocking=False) and path.exists() else None
            if content:
                yield path, BytesIO(content)

    def _inspect_entry(
        self, path: Path, includes_running: bool = True
    ) -> tuple[bool, tuple[Transaction, list[PaymentTerms]] | None]:
        """Returns whether the entry is abandoned, and its content. Needs the directory's lock."""
        with _lock_file(path, is_blocking=False) as file:
            is_abandoned = file is not None
        if is_abandoned or includes_running:
            # Windows refuses to read a locked file.
            with suppress(PermissionError), path.open("rb") as reader:
                return is_abandoned, self._read_attempt(reader)
        return is_abandoned, None

    def _read_attempt(self, file: BinaryIO) -> tuple[Transaction, list[PaymentTerms]] | None:
        content = file.read()
        with suppress(InvalidInputError), convert_errors("journal entry"):
            return decode_attempt(parse_versioned_json(content)["transaction"], self._genesis)
        return None

    def _read_unverified_terms(self, file: BinaryIO) -> tuple[bytes, list[PaymentTerms]] | None:
        content = file.read()
        with suppress(InvalidInputError), convert_errors("journal entry"):
            return decode_unverified_terms(parse_versioned_json(content)["transaction"], self._genesis)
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
