"""Empty files beside the entries of the payment journal. The Rust SDK shares them. All need the directory's lock.

`CALL.AMOUNT.RETRY.retry` states that the retry with the id `RETRY` has started while call `CALL` ran, and has not
reported the payment. The caller then no longer listens to `CALL`, whose entry must outlast its own report. `AMOUNT` is
in minor units. Until the retry has the genesis, it is `x` and the amount's significant digits.

`RETRY` is `ambiguous` if a retry could belong to either `CALL` or another call. No retry withdraws that marker.
It is `cancel` if a cancellation has reported the payment as final, so that the call's own retry may still follow.

`CALL.reported` states that the call has reported the payment, or that a retry has taken it over. The entry then counts
only while it has a `retry` marker.
"""

import os
from pathlib import Path


def _get_call_id(path: Path) -> str:
    return path.name.partition(".")[0].rpartition("-")[2]


class Markers:
    """The markers that concern the entry at `path`. Amounts are in minor units."""

    def __init__(self, path: Path) -> None:
        self._directory, self._call_id = path.parent, _get_call_id(path)
        self._report_path = self._directory / f"{self._call_id}.reported"

    def add_retry(self, amount: int, retry_path: Path) -> None:
        (self._directory / f"{self._call_id}.{amount}.{_get_call_id(retry_path)}.retry").touch()

    def mark_ambiguous(self, amount: int) -> None:
        self._format_ambiguity_path(amount).touch()

    def is_ambiguous(self, amount: int) -> bool:
        return self._format_ambiguity_path(amount).exists()

    def _format_ambiguity_path(self, amount: int) -> Path:
        return self._directory / f"{self._call_id}.{amount}.ambiguous.retry"

    def mark_superseded(self) -> None:
        """Makes the entry of a running call obsolete, because a retry's entry holds its transaction."""
        self.remove_all()
        self.mark_reported()

    def has_retry(self, amount: int) -> bool:
        spellings = (amount, "x" + str(amount).strip("0"))
        return any(self._list_paths(f"{self._call_id}.{spelling}.", ".retry") for spelling in spellings)

    def withdraw_retry(self) -> None:
        """Removes the markers that this call, as a retry, has added to other entries."""
        for path in self._list_paths("", f".{self._call_id}.retry"):
            path.unlink()

    def mark_reported(self) -> None:
        self._report_path.touch()

    def is_reported(self) -> bool:
        return self._report_path.exists()

    def is_resolved(self, amount: int) -> bool:
        return self.is_reported() and not self.has_retry(amount)

    def remove_all(self) -> None:
        for path in self._list_paths(self._call_id, ".retry", ".reported"):
            path.unlink()

    def _list_paths(self, prefix: str, *suffixes: str) -> list[Path]:
        names = os.listdir(self._directory)
        return [self._directory / name for name in names if name.startswith(prefix) and name.endswith(suffixes)]
