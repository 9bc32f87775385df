"""Remembers the highest block that a client has seen final, and holds every node to it.

A node cannot detect that its whole disk has been rolled back, but a client that saw a later block can.
"""

import math
import os
import secrets
import threading
import time
from contextlib import suppress
from pathlib import Path

from ._encoding import FORMAT_VERSION, Json, convert_errors, format_json, parse_versioned_json
from ._fork import register_fork_handler
from ._http import Node
from ._state import lock_file
from .errors import InvalidInputError, RequestError

# How long a node's confirmation lasts. A rollback needs a restart, which takes longer.
CONFIRMATION_DURATION = 1.0
PROBLEMS = {"conflict": "contradicts", "behind": "has not reached"}


def _has_pruned(node: Node, height: int, timeout: float) -> bool:
    """Such a node can never compare that block. It has still compared the boundary of the block's epoch."""
    status = node.fetch_json("status", timeout=timeout)
    return bool(height < status["first_stored_height"] <= status["final_height"])


class LastFinalBlock:
    """Processes share the file at `path`, also with the Rust SDK. If it is read-only, memory holds the block."""

    def __init__(self, path: Path) -> None:
        self._path, self._confirmation_times = path, dict[Node, float]()
        self._block = self._read_file()
        self._reset_lock()
        register_fork_handler(self, LastFinalBlock._reset_lock)

    def _reset_lock(self) -> None:
        self._lock = threading.Lock()

    def check_node(self, node: Node, timeout: float) -> None:
        """Hands `node` the block's proof. Raises `halted` if it has a rival block, or else `syncing` without it."""
        if time.monotonic() - self._confirmation_times.get(node, -math.inf) > CONFIRMATION_DURATION:
            self._submit_proof(node, timeout)

    def advance(self, node: Node, height: int, timeout: float) -> None:
        """Remembers the block that `node` has reported final at `height`, if it is higher and extends the last one."""
        # While another thread advances, a call does not wait for it.
        if (self._block and self._block["height"] >= height) or self._lock.locked():
            return
        with self._lock:
            self._submit_proof(node, timeout)
            # The outcome holds without the proof, which a node can lack after pruning.
            with suppress(RequestError, OSError, InvalidInputError):
                view = node.fetch_json(f"blocks/{height}/proof", timeout=timeout)
                if "proof" in view and not (self._block and self._block["height"] >= height):
                    self._block = {name: view[name] for name in ("height", "hash", "proof")}
                    self._write_file(self._block)

    def _submit_proof(self, node: Node, timeout: float) -> None:
        if not (block := self._block):
            return
        try:
            relation = node.fetch_json("finality-proofs", None, {"proof": block["proof"]}, timeout).get("relation")
        except RequestError as error:
            # A node of an earlier release lacks the route, and a halted node states its halt in every answer.
            if error.code in ("not_found", "halted"):
                return
            raise
        if relation != "contains" and not (relation == "unverifiable" and _has_pruned(node, block["height"], timeout)):
            message = (
                f"{node.url} {PROBLEMS.get(str(relation), 'cannot confirm')} block {block['hash']} at height "
                f"{block['height']}, which this client has seen final and stored in {self._path}"
            )
            raise RequestError(message, "halted" if relation == "conflict" else "syncing")
        self._confirmation_times[node] = time.monotonic()

    def _read_file(self) -> Json | None:
        with suppress(OSError), convert_errors(f"file {self._path}; delete it"):
            block = parse_versioned_json(self._path.read_bytes())["block"]
            return {"height": int(block["height"]), "hash": str(block["hash"]), "proof": str(block["proof"])}
        return None

    def _write_file(self, block: Json) -> None:
        """Replaces the file unless another process has stored a block that is as high."""
        lock_path = self._path.with_name(f"{self._path.name}.lock")
        self._path.parent.mkdir(parents=True, exist_ok=True)
        lock_path.touch()
        with lock_file(lock_path, is_exclusive=True) as lock:
            if (stored := self._read_file()) and stored["height"] >= block["height"]:
                return
            # The lock's owner may be paused. At worst, it later stores its own block, which is final too.
            suffix = "tmp" if lock else f"{secrets.token_hex(8)}.tmp"
            temporary_path = self._path.with_name(f"{self._path.name}.{suffix}")
            try:
                temporary_path.write_text(format_json({"version": FORMAT_VERSION, "block": block}))
                with temporary_path.open("r+b", buffering=0) as file:
                    os.fsync(file)
                temporary_path.replace(self._path)
            except OSError:
                temporary_path.unlink(missing_ok=True)
                raise
