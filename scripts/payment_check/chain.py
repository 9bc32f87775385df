"""Decodes the payments of raw final blocks as docs/ledger.md specifies them, without the SDK or the payment index."""

import hashlib
import io
import re
from collections.abc import Iterator

from promise_check.network import HTTP_POOL
from promise_check.record import Json

ACTIONS = ("transfer", "exchange", "set_policy", "cancel", "close", "retain", "queue", "decide", "resolve")
INSTRUCTION_KINDS = ("transfer", "exchange", "hold")
RESULT_STATUSES = ("final", "final", "cancelled", "expired", "rejected")
POSTED_RESULT = 1
REJECTION_STATUSES = {1: "expired", 10: "skipped"}
APPROVAL_BYTES = 96
# A payment's deadline, secondary id and acceptance deadline, by their bits in its flags.
OPTIONAL_FIELD_BYTES = (8, 16, 8)


class Reader(io.BytesIO):
    def read_integer(self, byte_count: int) -> int:
        if len(data := self.read(byte_count)) < byte_count:
            raise ValueError(f"read {len(data)} bytes, expected {byte_count}")
        return int.from_bytes(data, "little")


def derive_payment_id(idempotency_key: str) -> str:
    digest = hashlib.sha256(bytes([42]) + idempotency_key.encode()).digest()
    return (digest[-8:] + digest[:8]).hex()


def fetch_block(url: str, height: int) -> tuple[list[Json], list[str]]:
    """Returns the payments, and the hexadecimal transactions. The block must have only batches, in genesis assets."""
    events = HTTP_POOL.request("GET", f"{url}/v1/blocks/{height}/transactions").json()["events"]
    data = HTTP_POOL.request("GET", f"{url}/v1/blocks/{height}/raw").data
    # The payload ends the block, and starts with the transaction count and the first batch's version.
    for match in re.finditer(rb"(?=[^\x00].\x00\x00\x04)", data, re.DOTALL):
        try:
            return _decode_payload(data[match.start() :], height)
        except (ValueError, IndexError):
            continue
    if events:
        raise ValueError(f"the block at height {height} has {len(events)} events, but no decodable payload")
    return [], []


def _decode_payload(data: bytes, height: int) -> tuple[list[Json], list[str]]:
    reader, batches, transactions = Reader(data), [], []
    for _ in range(reader.read_integer(4)):
        start_offset = reader.tell()
        batches.append(list(_decode_batch(reader, height)))
        transactions.append(data[start_offset : reader.tell()].hex())
    for _ in range(reader.read_integer(4)):
        payment = batches[reader.read_integer(3)][reader.read_integer(1)]
        payment["status"] = REJECTION_STATUSES.get(reader.read_integer(1), "rejected")
    if reader.read(1):
        raise ValueError("the payload ends before the block")
    return [payment for batch in batches for payment in batch], transactions


def _decode_batch(reader: Reader, height: int) -> Iterator[Json]:
    if (version := reader.read_integer(1)) != 4:
        raise ValueError(f"version is {version}, expected 4")
    start_offset, sender = reader.tell(), reader.read(32).hex()
    reader.read(32 * reader.read_integer(1))
    checked_height = reader.read(8)
    reader.read(8 + 8 + 2)
    payments = [_decode_payment(reader, sender) for _ in range(reader.read_integer(4))]
    digest = hashlib.sha256(bytes([60]) + reader.getvalue()[start_offset : reader.tell()]).digest()
    for _ in range(2):
        reader.read(APPROVAL_BYTES * reader.read_integer(4))
    transaction_id = (digest[:16] + checked_height + digest).hex()
    for payment in payments:
        yield payment | {"sender": sender, "height": height, "transaction_id": transaction_id}


def _decode_payment(reader: Reader, sender: str) -> Json:
    """`legs` lists the debited account, the credited account, the asset index and the amount. They move if final."""
    payment_id = reader.read(16).hex()
    flags = reader.read_integer(1)
    reader.read(sum(byte_count for bit, byte_count in enumerate(OPTIONAL_FIELD_BYTES) if flags >> bit & 1))
    action, status, legs, reference = ACTIONS[reader.read_integer(1)], "final", [], None
    if action in ("transfer", "exchange"):
        legs, reference = _decode_legs(reader, sender, action)
    elif action in ("queue", "resolve"):
        reader.read(8 if action == "queue" else 8 + 8)
        legs, reference = _decode_legs(reader, sender, INSTRUCTION_KINDS[reader.read_integer(1)])
        result = reader.read_integer(1) if action == "resolve" else None
        status = "queued" if result is None else RESULT_STATUSES[result]
        if result == POSTED_RESULT:
            legs[0][-1] = reader.read_integer(8)
    elif action == "set_policy":
        raise ValueError("action is set_policy, which no broker sends")
    elif action == "retain":
        reader.read(32 + 16 + 4)
    elif action == "decide":
        reader.read(32 + 16 + 8)
    elif action == "cancel":
        status = "cancelled"
    payment = {"payment_id": payment_id, "action": action, "reference": reference, "status": status}
    return payment | {"amount": legs[0][-1] if legs else 0, "legs": legs}


def _decode_legs(reader: Reader, sender: str, kind: str) -> tuple[list[list[str | int]], str]:
    if kind == "exchange":
        asset, amount, taker = reader.read_integer(2), reader.read_integer(8), reader.read(32).hex()
        legs = [[sender, taker, asset, amount], [taker, sender, reader.read_integer(2), reader.read_integer(8)]]
    else:
        legs = [[sender, reader.read(32).hex(), reader.read_integer(2), reader.read_integer(8)]]
    return legs, reader.read(reader.read_integer(4)).decode()
