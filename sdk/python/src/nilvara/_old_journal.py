"""Resolves the entries that earlier releases and `nilvara transfer --lane` leave in `payments-v1`.

Each holds one signed plain transaction.
"""

import sys
import unicodedata
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from ._address import format_address
from ._batch import PAYMENT_ID_LENGTH
from ._encoding import Json, Reader, convert_errors, decode_hex, parse_versioned_json
from ._http import Node
from ._lanes import RETIRED_LANES, fetch_account
from ._nodes import NodePool
from ._operations import read_operation
from ._payment_engine import look_up_payments
from ._proofs import FinalityProof
from ._state import lock_file
from .errors import InvalidInputError, RequestError, UnresolvedError
from .genesis import Genesis
from .status import PaymentStatus, Position, TransactionStatus
from .transaction import VERSION_3_PREFIX, Body, Transaction, hash_body

PAYMENT_ID_BLOCK_VERSION = 4
# A call has removed the entry, or on Windows holds its lock.
UNREADABLE_ERRORS = [FileNotFoundError, PermissionError] if sys.platform == "win32" else [FileNotFoundError]


class OldEntry(NamedTuple):
    path: Path
    transaction_id: str
    body: Body

    @property
    def can_settle(self) -> bool:
        """No block of version 4 contains a guard or a retired lane."""
        return self.body.operations[-1].read_height is None and self.body.lane not in RETIRED_LANES

    @property
    def payment_id(self) -> bytes:
        """The id under which the payment continues if its transaction cannot settle, from any copy of the entry."""
        return bytes.fromhex(self.transaction_id[-64:])[:PAYMENT_ID_LENGTH]

    @property
    def from_height(self) -> int:
        """No attempt of the payment has an outcome below this height."""
        return (self.body.operations[-1].read_height or 0) + 1

    def create_error(self, cause: object) -> UnresolvedError:
        message = (
            f"the outcome of transaction {self.transaction_id}, which an earlier release has signed for this payment, "
            f"is unknown: {cause}. Retry, or look the payment up in your statements and then delete {self.path}"
        )
        return UnresolvedError(message, [TransactionStatus(self.transaction_id, "unknown", "not_seen")], [])


def _list_terms(leg: Json) -> list[object]:
    """Those releases also ignored the letter case, the spacing and the leading zeros of a reference."""
    text = " ".join(unicodedata.normalize("NFKC", leg["reference"]).casefold().lstrip("' ").split())
    return [leg["sender"], leg["recipient"], leg["asset"], leg["amount"], int(text) if text.isdecimal() else text]


def _is_reported(path: Path) -> bool:
    """A reported entry of `9d47542` stays open for each retry that has not learnt its outcome."""
    call_id = path.stem.rpartition("-")[2]
    return path.with_name(f"{call_id}.reported").exists() and not any(path.parent.glob(f"{call_id}.*.retry"))


def find_old_entry(
    state_directory: Path, genesis: Genesis, sender: bytes, action: bytes, stack: ExitStack, *, is_exclusive: bool
) -> OldEntry | None:
    """Returns an abandoned entry for the transfer `action`, also one of a network that this one has replaced."""
    for path in sorted(state_directory.glob("payments-v1/*.json")):
        # An entry without a complete transaction belongs to a call that has sent nothing.
        with ExitStack() as lock, suppress(InvalidInputError, *UNREADABLE_ERRORS), convert_errors("journal entry"):
            text = parse_versioned_json(path.read_bytes())["transaction"]
            encoding = bytes.fromhex(text)
            body = Body.from_reader(Reader(encoding.removeprefix(VERSION_3_PREFIX)), genesis)
            [expected_leg] = read_operation(Reader(action), genesis, sender, 0).legs
            # A lock on another payment's entry would make that look like a running call's, and so hide it.
            if (
                list(map(_list_terms, body.list_legs())) == [_list_terms(expected_leg)]
                and lock.enter_context(lock_file(path, is_exclusive=is_exclusive))
                and not _is_reported(path)
            ):
                entry = OldEntry(path, hash_body(genesis, body.encoding)[0], body)
                stack.push(lock.pop_all())
                break
    else:
        return None
    try:
        Transaction.from_hex(text, genesis)
    except InvalidInputError as error:
        raise entry.create_error("it was signed for another network, which this one may have replaced") from error
    return entry


def look_up_old_entry(pool: NodePool, entry: OldEntry) -> PaymentStatus:
    """Returns the outcome, or `not_found` if no block contains the transaction so far. Sends nothing."""
    min_height = 0
    try:
        if not entry.can_settle:
            # After a conflict, a release signed again in the retired lane that the nonce selects. This id names both.
            ids = [entry.body.encoding[-8:][::-1] * 2, entry.payment_id]
            # Only a node that has finalized the upgrade answers, so the transaction has no later outcome.
            head, attempts = look_up_payments(pool, format_address(entry.body.sender), ids, entry.from_height)
            if attempt := next((attempt for attempt in attempts if attempt.is_permanent), None):
                return attempt
            min_height = head.checked_height
        body = {"ids": [entry.transaction_id], "are_computed": True}
        statuses = pool.call_all_nodes(partial(_fetch_status, body, min_height))
        status = max(statuses, key=lambda status: status.is_outcome)
        if not entry.can_settle and not status.is_outcome:
            _check_unused_sequence(pool, entry, min_height)
        if not entry.can_settle and not status.is_final:
            _check_rows(pool, entry)
            # The upgrade has retired the transaction, so a later use of its sequence number decides nothing.
            if status.position and status.conflicting_id and _is_after_upgrade(pool, status.position.height):
                status = TransactionStatus(status.id, "unknown", "not_seen")
    except RequestError as error:
        with suppress(RequestError):
            for match in _list_matches(pool, entry) if error.code == "history_unavailable" else []:
                if match["transaction_id"] == entry.transaction_id and match["position"]:
                    return PaymentStatus("", "final", None, entry.transaction_id, Position.from_json(match["position"]))
        raise entry.create_error(error) from error
    return convert_status(status) if status.is_outcome else PaymentStatus("", "not_found", None, status.id)


def _check_unused_sequence(pool: NodePool, entry: OldEntry, min_height: int) -> None:
    """A status states no height, and behind a load balancer it can come from any node. The account states its own."""
    account, body = fetch_account(pool, format_address(entry.body.sender)), entry.body
    is_used = any(view["lane"] == body.lane and body.sequence < view["next_sequence"] for view in account["lanes"])
    if is_used or account["height"] < min_height:
        raise RequestError(f"a node that has answered is below height {min_height}", "syncing")


def _is_after_upgrade(pool: NodePool, height: int) -> bool:
    proof = decode_hex(pool.fetch_from_any(f"blocks/{height}/proof")["proof"], FinalityProof.from_reader)
    return proof.headers[0].version >= PAYMENT_ID_BLOCK_VERSION


def _list_matches(pool: NodePool, entry: OldEntry) -> list[Json]:
    """Returns the transfers with the entry's reference. The index has them also without their blocks."""
    [leg], from_height = entry.body.list_legs(), entry.from_height
    query = {name: leg[name] for name in ("recipient", "asset", "reference")}
    path, body = f"accounts/{leg['sender']}/references/lookup", {"queries": [query], "from_height": from_height}
    answers = pool.call_all_nodes(lambda node, timeout: node.fetch_json(path, None, body, timeout))
    pool.check_halts()
    return [match for answer in answers for match in answer["results"][0]]


def _check_rows(pool: NodePool, entry: OldEntry) -> None:
    """Fails if a transfer that the guard would have excluded, such as a row of `nilvara pay`, has made the payment."""
    for match in _list_matches(pool, entry):
        if match["transaction_id"] != entry.transaction_id and match["payment_id"] != entry.payment_id.hex():
            raise entry.create_error(f"it moves no funds, but transaction {match['transaction_id']} has its reference")


def _fetch_status(body: Json, min_height: int, node: Node, timeout: float) -> TransactionStatus:
    if node.fetch_json("status", timeout=timeout)["final_height"] < min_height:
        raise RequestError(f"the final height of {node.url} is below {min_height}", "syncing")
    status = TransactionStatus.from_json(node.fetch_json("transactions/lookup", None, body, timeout)["results"][0])
    if status.reason in ("history_unavailable", "halted", "syncing"):
        raise RequestError(f"{node.url} answers {status}", status.reason, status.reason != "history_unavailable")
    return status


def convert_status(status: TransactionStatus) -> PaymentStatus:
    return PaymentStatus("", status.status, status.reason, status.id, status.position, status.risk)
