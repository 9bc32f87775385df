"""The canonical encoding of batches: transactions of version 4, whose payments have ids."""

import re
import secrets
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import NamedTuple, Self

from ._address import format_address
from ._encoding import Domain, Json, Reader, compute_hash, encode_list, encode_option
from ._operations import MAX_OPERATIONS, TRANSFER_TAG, check_operation_count, read_exchange_legs, read_transfer_leg
from .errors import InvalidInputError, verify_condition
from .genesis import Genesis
from .policy import SigningPolicy

BATCH_PREFIX = b"\4"
EXCHANGE_TAG, SET_POLICY_TAG, CANCEL, CLOSE, RETAIN_TAG = b"\1", b"\2", b"\3", b"\4", b"\5"
QUEUE_TAG, DECIDE_TAG, RESOLVE_TAG = b"\6", b"\7", b"\x08"
# The tag of an instruction's terms follows the action tag and `not_before_ms`.
TERMS_OFFSET, HOLD_TAG = 9, b"\2"
SETTLED_RESULT, POSTED_RESULT, LAST_RESULT = 0, 1, 4
PAYMENT_ID_LENGTH = 16
LOCK_BLOCK_VERSION, LOCK_NAME_LENGTH, SHARED_LOCK_PREFIX, EXCLUSIVE_LOCK_PREFIX = 5, 7, b"SHRD", b"EXCL"
DEADLINE_FLAG, SECONDARY_ID_FLAG, ACCEPTANCE_FLAG = 1, 2, 4
# A batch that is not long-lived is valid for this many heights after its `checked_height`.
WINDOW_HEIGHTS = 256
SECONDS_PER_DAY = 86_400
MAX_TIME_MS = 253_402_300_799_000
MAX_RETENTION_SECONDS = 366 * SECONDS_PER_DAY
RETENTION_FEE_UNITS_PER_DAY = 100
# The signed maximum, and the ceiling of the base fee, in operation fees.
DEFAULT_MAX_FEE_FACTOR, MAX_BASE_FEE_FACTOR = 1_024, 65_536


def derive_payment_id(idempotency_key: str) -> bytes:
    """Accepts only ASCII, which no editor or encoding rewrites."""
    key = idempotency_key
    if not isinstance(key, str):
        raise TypeError(f"idempotency_key is the {type(key).__name__} {key!r}, expected a str")
    if not re.fullmatch("[ -~]{1,255}", key) or key != key.strip():
        raise InvalidInputError(
            f"idempotency_key is {key!r:.80}, expected 1 to 255 printable ASCII characters, with no space at either end"
        )
    digest = compute_hash(Domain.IDEMPOTENCY_KEY, key.encode())
    return digest[-8:] + digest[:8]


def generate_payment_id() -> bytes:
    return secrets.token_bytes(PAYMENT_ID_LENGTH)


def select_payment_id(idempotency_key: str | None, payment_id: str | None) -> bytes:
    if idempotency_key is not None and payment_id is None:
        return derive_payment_id(idempotency_key)
    if idempotency_key is not None or payment_id is None:
        raise InvalidInputError("expected exactly one of idempotency_key and payment_id")
    if not re.fullmatch("[0-9a-fA-F]{32}", payment_id):
        raise InvalidInputError(f"payment_id is {payment_id!r:.80}, expected 32 hexadecimal digits")
    return bytes.fromhex(payment_id)


def compute_content_hash(action: bytes) -> str:
    return compute_hash(Domain.PAYMENT_CONTENT, action)[:16].hex()


def encode_retention(account: bytes, payment_id: bytes, duration_seconds: int) -> bytes:
    return RETAIN_TAG + account + payment_id + duration_seconds.to_bytes(4, "little")


def encode_shared_lock(name: bytes, payment_id: bytes) -> bytes:
    """Returns the secondary id with which the payment shares the lock `name`."""
    prefix = SHARED_LOCK_PREFIX + name
    return prefix + payment_id[len(prefix) :]


def encode_retained_lock(name: bytes) -> bytes:
    """Returns the id that a long-lived batch with the lock `name` must retain."""
    return (EXCLUSIVE_LOCK_PREFIX + name).ljust(PAYMENT_ID_LENGTH, b"\0")


def encode_instruction(terms: bytes, not_before_ms: int) -> bytes:
    """`terms` is the action of a transfer or an exchange, or the fields of a transfer after `HOLD_TAG`."""
    return QUEUE_TAG + not_before_ms.to_bytes(8, "little") + terms


def encode_decision(sender: bytes, payment_id: bytes, posted_amount: int) -> bytes:
    return DECIDE_TAG + sender + payment_id + posted_amount.to_bytes(8, "little")


def get_not_before_ms(action: bytes) -> int | None:
    """Returns None unless `action` queues an instruction."""
    return int.from_bytes(action[1:TERMS_OFFSET], "little") if action.startswith(QUEUE_TAG) else None


def convert_time(name: str, time: datetime) -> int:
    """Returns milliseconds since the Unix epoch, at least 0."""
    if not isinstance(time, datetime) or time.utcoffset() is None:
        raise InvalidInputError(f"{name} is {time!r}, expected a datetime with a time zone")
    return max(0, int(time.timestamp() * 1000))


def convert_to_datetime(time_ms: int) -> datetime:
    """Another account can sign any 64-bit time, so one after the year 9999 becomes the end of that year."""
    return datetime.fromtimestamp(min(time_ms, MAX_TIME_MS) / 1000, UTC)


def _read_instruction_legs(reader: Reader, genesis: Genesis, sender: str, index: int) -> list[Json]:
    reader.read_integer(8)
    if (tag := reader.read_bytes(1)) == EXCHANGE_TAG:
        return read_exchange_legs(reader, genesis, sender, index)
    verify_condition(tag in (TRANSFER_TAG, HOLD_TAG), f"terms tag is {tag[0]}, expected 0 to 2")
    return [read_transfer_leg(reader, genesis, sender, index)]


def _read_resolution_legs(reader: Reader, genesis: Genesis, sender: str, index: int) -> list[Json]:
    """Returns the legs that have moved funds."""
    reader.read_integer(8)
    legs, result = _read_instruction_legs(reader, genesis, sender, index), reader.read_integer(1)
    verify_condition(result <= LAST_RESULT, f"result tag is {result}, expected 0 to {LAST_RESULT}")
    if result == POSTED_RESULT:
        return [legs[0] | {"amount": str(reader.read_integer(8))}]
    return legs if result == SETTLED_RESULT else []


def is_batch_id(transaction_id: str) -> bool:
    return transaction_id[-64:].startswith(transaction_id[:32])


class Payment(NamedTuple):
    """`action` is encoded. `legs` and `new_policy` are set by decoding. An instruction only requests its legs."""

    id: bytes
    deadline_ms: int | None
    action: bytes
    legs: tuple[Json, ...] = ()
    new_policy: SigningPolicy | None = None
    secondary_id: bytes = b""
    # Replaces `deadline_ms` until a trade is accepted.
    acceptance_deadline_ms: int | None = None

    @classmethod
    def from_reader(cls, reader: Reader, genesis: Genesis, sender: bytes, index: int) -> Self:
        id, flags = reader.read_bytes(PAYMENT_ID_LENGTH), reader.read_integer(1)
        verify_condition(flags < 2 * ACCEPTANCE_FLAG, f"flags are {flags}, expected 0 to 7")
        deadline_ms = reader.read_integer(8) if flags & DEADLINE_FLAG else None
        secondary_id = reader.read_bytes(PAYMENT_ID_LENGTH) if flags & SECONDARY_ID_FLAG else b""
        acceptance_deadline_ms = reader.read_integer(8) if flags & ACCEPTANCE_FLAG else None
        start_offset, tag, legs, policy = reader.offset, reader.read_bytes(1), list[Json](), None
        if tag == TRANSFER_TAG:
            legs = [read_transfer_leg(reader, genesis, format_address(sender), index)]
        elif tag == EXCHANGE_TAG:
            legs = read_exchange_legs(reader, genesis, format_address(sender), index)
        elif tag == SET_POLICY_TAG:
            policy = SigningPolicy.from_reader(reader)
        elif tag == RETAIN_TAG:
            reader.read_bytes(32 + PAYMENT_ID_LENGTH + 4)
        elif tag == QUEUE_TAG:
            legs = _read_instruction_legs(reader, genesis, format_address(sender), index)
        elif tag == DECIDE_TAG:
            reader.read_bytes(32 + PAYMENT_ID_LENGTH + 8)
        elif tag == RESOLVE_TAG:
            legs = _read_resolution_legs(reader, genesis, format_address(sender), index)
        else:
            verify_condition(tag in (CANCEL, CLOSE), f"action tag is {tag[0]}, expected 0 to 8")
        views = tuple(leg | {"payment_id": id.hex()} for leg in legs)
        return cls(
            id, deadline_ms, reader.get_bytes_since(start_offset), views, policy, secondary_id, acceptance_deadline_ms
        )

    def to_bytes(self) -> bytes:
        times_ms = (self.deadline_ms, self.acceptance_deadline_ms)
        deadline, acceptance = (b"" if time_ms is None else time_ms.to_bytes(8, "little") for time_ms in times_ms)
        fields = {DEADLINE_FLAG: deadline, SECONDARY_ID_FLAG: self.secondary_id, ACCEPTANCE_FLAG: acceptance}
        flags = sum(flag for flag, field in fields.items() if field)
        return b"".join([self.id, bytes([flags]), *fields.values(), self.action])

    def get_inclusion_deadline_ms(self) -> int | None:
        return self.deadline_ms if self.acceptance_deadline_ms is None else self.acceptance_deadline_ms

    def count_fee_units(self) -> int:
        if not self.action.startswith(RETAIN_TAG):
            return 1
        return RETENTION_FEE_UNITS_PER_DAY * -(-int.from_bytes(self.action[-4:], "little") // SECONDS_PER_DAY)


class Batch(NamedTuple):
    """The signed part. `checked_height` asserts that no id was settled or cancelled at that height."""

    sender: bytes
    fee_payer: bytes | None
    checked_height: int
    fee: int
    nonce: int
    is_atomic: bool
    is_long_lived: bool
    payments: Sequence[Payment]

    @classmethod
    def from_reader(cls, reader: Reader, genesis: Genesis) -> Self:
        sender, fee_payer = reader.read_bytes(32), reader.read_bytes(32) if reader.read_bool() else None
        checked_height, fee, nonce = (reader.read_integer(8) for _ in range(3))
        is_atomic, is_long_lived, payment_count = reader.read_bool(), reader.read_bool(), reader.read_integer(4)
        check_operation_count("payment_count", payment_count)
        payments = [Payment.from_reader(reader, genesis, sender, index) for index in range(payment_count)]
        return cls(sender, fee_payer, checked_height, fee, nonce, is_atomic, is_long_lived, payments)

    def to_bytes(self) -> bytes:
        numbers = b"".join(number.to_bytes(8, "little") for number in (self.checked_height, self.fee, self.nonce))
        flags, payments = bytes([self.is_atomic, self.is_long_lived]), [entry.to_bytes() for entry in self.payments]
        return self.sender + encode_option(self.fee_payer) + numbers + flags + encode_list(payments)

    @property
    def is_exchange(self) -> bool:
        """Also true for a trade."""
        action = self.payments[0].action
        return action.startswith(EXCHANGE_TAG, TERMS_OFFSET if action.startswith(QUEUE_TAG) else 0)

    @property
    def is_resolution(self) -> bool:
        """Whether the ledger has ended instructions with this batch, which nobody signs."""
        return all(payment.action.startswith(RESOLVE_TAG) for payment in self.payments)

    def compute_resolution_witness_hash(self) -> bytes:
        prefix = compute_hash(Domain.BATCH, self.to_bytes()) + self.sender + self.checked_height.to_bytes(8, "little")
        numbers = encode_list([payment.action[1:9] for payment in self.payments])
        return compute_hash(Domain.RESOLUTION_WITNESS, prefix + numbers)

    def list_legs(self) -> list[Json]:
        return [leg for payment in self.payments for leg in payment.legs]

    def compute_id(self) -> str:
        digest = compute_hash(Domain.BATCH, self.to_bytes())
        return (digest[:16] + self.checked_height.to_bytes(8, "little") + digest).hex()

    def compute_signing_hashes(self, genesis: Genesis) -> tuple[bytes, bytes]:
        """Returns the messages of the sender's keys, and of the fee payer's or the taker's keys."""
        data = genesis.network_id + compute_hash(Domain.BATCH, self.to_bytes())
        payer_domain = Domain.BATCH_TAKER if self.is_exchange else Domain.BATCH_FEE_PAYER
        return compute_hash(Domain.BATCH_SENDER, data), compute_hash(payer_domain, data)


def create_batch(
    sender: bytes,
    fee_payer: bytes | None,
    checked_height: int,
    payments: Sequence[Payment],
    operation_fee: int,
    signature_count: int,
    max_fee_factor: int = DEFAULT_MAX_FEE_FACTOR,
) -> Batch:
    """Returns a batch with its maximum fee and a random nonce. `signature_count` covers both roles."""
    batch = Batch(sender, fee_payer, checked_height, 0, secrets.randbits(64), False, False, payments)
    unit_count = 1 if batch.is_exchange else sum(map(Payment.count_fee_units, payments)) + signature_count - 1
    # A cancellation must be valid whenever the attempt that it ends is.
    is_cancellation = all(payment.action in (CANCEL, CLOSE) for payment in payments)
    factor = MAX_BASE_FEE_FACTOR if is_cancellation else max_fee_factor
    return batch._replace(fee=min(operation_fee * factor * unit_count, 2**64 - 1))


def pack_payments(payments: Sequence[Payment]) -> list[list[int]]:
    """Returns the indexes of `payments` for each batch. No batch repeats an id, and a new policy has its own."""
    batches: list[dict[bytes, int]] = []
    open_batch: dict[bytes, int] = {}
    secondary_ids = set[bytes]()
    for index, payment in enumerate(payments):
        if payment.action.startswith(SET_POLICY_TAG):
            batches.append({payment.id: index})
            continue
        if (
            not 0 < len(open_batch) < MAX_OPERATIONS
            or payment.id in open_batch
            or payment.secondary_id in secondary_ids
        ):
            batches.append(open_batch := {})
            secondary_ids.clear()
        open_batch[payment.id] = index
        if payment.secondary_id:
            secondary_ids.add(payment.secondary_id)
    return [list(batch.values()) for batch in batches]
