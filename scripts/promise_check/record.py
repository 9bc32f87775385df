"""The record of what clients sent and got back, as one JSON object per line."""

import json
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import Any, TextIO

RECORD_VERSION = 5

Json = dict[str, Any]
# The entries of each type, in time order.
Record = dict[str, list[Json]]


class Recorder:
    def __init__(self, file: TextIO) -> None:
        self._file, self._lock = file, threading.Lock()

    def write_entry(self, entry_type: str, **fields: Any) -> None:
        with self._lock:
            entry = {"type": entry_type, "time": time.monotonic(), **fields}
            print(json.dumps(entry, default=str), file=self._file, flush=True)


def read_record(path: Path) -> Record:
    record: Record = defaultdict(list)
    for entry in map(json.loads, path.read_text().splitlines()):
        record[entry["type"]].append(entry)
    if (versions := [header["version"] for header in record["header"]]) != [RECORD_VERSION]:
        raise ValueError(f"{path} has the header versions {versions}, expected [{RECORD_VERSION}]")
    return record
