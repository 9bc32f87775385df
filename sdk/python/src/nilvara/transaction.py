"""Transfers, and the canonical encoding of signed transactions."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Literal, NamedTuple, Self

from ._batch import BATCH_PREFIX, Batch
from ._encoding import Domain, Json, Reader, compute_hash, convert_errors, decode_hex, encode_list
from ._operations import (
    MAX_OPERATIONS,
    TRANSFER_TAG,
    Operation,
    check_operation_count,
    encode_funds,
    encode_reference,
    read_operation,
    requires_approvals,
)
from .errors import verify_condition
from .genesis import Amount, Genesis
from .keys import SecretKey
from .policy import SIGNATURE_LENGTH, Approvals, encode_approvals, read_approvals, verify_approvals

VERSION_WITHOUT_NONCE, VERSION_WITH_NONCE = 1, 2
# Precedes a body of version 1 or 2 that has approvals instead of a signature.
VERSION_3_PREFIX = b"\3"
NONCE_LENGTH = 8
# version, sender, lane, sequence, expiry_height, fee
HEADER_LAYOUT = struct.Struct("<B32sHQQQ")


class Transfer(NamedTuple):
    """A payment to sign. `asset` is a currency code or `CODE:ISSUER`, and `amount` is in major units."""

    recipient: str
    asset: str
    amount: Amount
    reference: str = ""

    def to_operation(self, genesis: Genesis) -> bytes:
        funds = encode_funds(genesis, self.recipient, self.asset, self.amount)
        return TRANSFER_TAG + funds + encode_reference(self.reference)


class Leg(NamedTuple):
    """One movement of funds. A transfer has one, and an exchange has two: the maker's, then the taker's."""

    operation_index: int
    kind: Literal["transfer", "exchange"]
    sender: str
    recipient: str
    asset: str
    amount: Decimal
    reference: str
    # Set in a batch. It belongs to the batch's sender, in both legs of an exchange.
    payment_id: str | None = None

    @classmethod
    def from_json(cls, view: Json, genesis: Genesis) -> Self:
        asset, parties = view["asset"], (view["sender"], view["recipient"])
        amount = genesis.get_currency(asset).to_major_units(view["amount"])
        return cls(
            view["operation_index"], view["kind"], *parties, asset, amount, view["reference"], view.get("payment_id")
        )


@dataclass(frozen=True, slots=True)
class Transaction:
    """A signed transaction. Resending it any number of times, to any node, settles it at most once.

    A batch has no lane, and its `lane` and `sequence` are 0.
    """

    id: str
    sender_key: bytes = field(repr=False)
    lane: int
    sequence: int
    encoding: bytes = field(repr=False)
    signatures_offset: int = field(repr=False)

    @classmethod
    def from_hex(cls, text: str, genesis: Genesis) -> "Transaction":
        """Restores the result of `to_hex`, and verifies its signatures."""
        with convert_errors("transaction"):
            return decode_hex(text.strip(), lambda reader: read_transaction(reader, genesis))[0]

    @property
    def is_batch(self) -> bool:
        return self.encoding.startswith(BATCH_PREFIX)

    def get_body(self) -> bytes:
        """Returns the signed part."""
        return self.encoding[: self.signatures_offset].removeprefix(BATCH_PREFIX if self.is_batch else VERSION_3_PREFIX)

    def to_hex(self) -> str:
        return self.encoding.hex()

    def compute_witness_hash(self) -> bytes:
        digest = bytes.fromhex(self.id[-64:])
        return compute_hash(Domain.TRANSACTION_WITNESS, digest + self.encoding[self.signatures_offset :])


class Body(NamedTuple):
    """The decoded signed part of a transaction."""

    encoding: bytes
    sender: bytes
    lane: int
    sequence: int
    expiry_height: int
    fee: int
    operations: list[Operation]

    @classmethod
    def from_reader(cls, reader: Reader, genesis: Genesis) -> Self:
        start_offset = reader.offset
        version, sender, lane, sequence, expiry_height, fee = reader.read_fields(HEADER_LAYOUT)
        verify_condition(
            version in (VERSION_WITHOUT_NONCE, VERSION_WITH_NONCE),
            f"transaction version is {version}, expected 1 or 2, optionally after 3",
        )
        operation_count = reader.read_integer(4)
        indexes = range(min(operation_count, MAX_OPERATIONS + 1))
        operations = [read_operation(reader, genesis, sender, index) for index in indexes]
        check_operation_count(
            "operation_count", operation_count - bool(operations and operations[-1].read_height is not None)
        )
        if version == VERSION_WITH_NONCE:
            reader.read_bytes(NONCE_LENGTH)
        return cls(reader.get_bytes_since(start_offset), sender, lane, sequence, expiry_height, fee, operations)

    def list_legs(self) -> list[Json]:
        return [leg for operation in self.operations for leg in operation.legs]


def encode_body(
    genesis: Genesis,
    sender: bytes,
    lane: int,
    sequence: int,
    expiry_height: int,
    operations: Sequence[bytes],
    nonce: int | None = None,
    signature_count: int = 1,
    operation_fee: int | None = None,
) -> bytes:
    """Returns the signed part of a transaction with the minimum fee. `operation_fee` defaults to that of `genesis`."""
    fee = (operation_fee or genesis.operation_fee) * (len(operations) + signature_count - 1)
    version = VERSION_WITHOUT_NONCE if nonce is None else VERSION_WITH_NONCE
    body = HEADER_LAYOUT.pack(version, sender, lane, sequence, expiry_height, fee) + encode_list(operations)
    return body if nonce is None else body + nonce.to_bytes(NONCE_LENGTH, "little")


def sign_transaction(
    genesis: Genesis,
    key: SecretKey,
    lane: int,
    sequence: int,
    expiry_height: int,
    operations: Sequence[bytes],
    nonce: int | None = None,
    operation_fee: int | None = None,
) -> Transaction:
    """Uses version 3 only if the operations or `key` need it."""
    body = encode_body(genesis, key.account_key, lane, sequence, expiry_height, operations, nonce, 1, operation_fee)
    if key.public_key != key.account_key or any(map(requires_approvals, operations)):
        return approve_body(genesis, key, body)
    transaction_id, message = hash_body(genesis, body)
    return Transaction(transaction_id, key.account_key, lane, sequence, body + key.sign_message(message), len(body))


def approve_body(genesis: Genesis, key: SecretKey, body: bytes) -> Transaction:
    """Returns the transaction of version 3 with the one signature of `key`."""
    transaction_id, _ = hash_body(genesis, body)
    signature = key.sign_message(compute_approval_hash(genesis, transaction_id, {}))
    return attach_approvals(transaction_id, body, {key.public_key: signature}, {})


def sign_batch(genesis: Genesis, batch: Batch, key: SecretKey, fee_payer: SecretKey | None = None) -> Transaction:
    sender_message, payer_message = batch.compute_signing_hashes(genesis)
    payer_approvals = {fee_payer.public_key: fee_payer.sign_message(payer_message)} if fee_payer else {}
    return attach_batch_approvals(batch, {key.public_key: key.sign_message(sender_message)}, payer_approvals)


def attach_batch_approvals(batch: Batch, approvals: Approvals, payer_approvals: Approvals) -> Transaction:
    prefix, signatures = (
        BATCH_PREFIX + batch.to_bytes(),
        encode_approvals(approvals) + encode_approvals(payer_approvals),
    )
    return Transaction(batch.compute_id(), batch.sender, 0, 0, prefix + signatures, len(prefix))


def compute_approval_hash(genesis: Genesis, transaction_id: str, maker_approvals: Approvals) -> bytes:
    """Returns the message that the sender's keys sign in version 3."""
    digest = bytes.fromhex(transaction_id[-64:])
    return compute_hash(Domain.TRANSACTION_APPROVAL, genesis.network_id + digest + encode_approvals(maker_approvals))


def attach_approvals(transaction_id: str, body: bytes, approvals: Approvals, maker_approvals: Approvals) -> Transaction:
    _, sender, lane, sequence, _, _ = HEADER_LAYOUT.unpack_from(body)
    prefix, signatures = VERSION_3_PREFIX + body, encode_approvals(approvals) + encode_approvals(maker_approvals)
    return Transaction(transaction_id, sender, lane, sequence, prefix + signatures, len(prefix))


def read_transaction(reader: Reader, genesis: Genesis) -> tuple[Transaction, list[Json]]:
    """Verifies the signatures, and also returns the JSON form of each leg.

    Only the ledger knows whether the keys that have signed control the accounts.
    """
    if reader.data.startswith(BATCH_PREFIX, reader.offset):
        return _read_batch_transaction(reader, genesis)
    start_offset, has_approvals = reader.offset, reader.data.startswith(VERSION_3_PREFIX, reader.offset)
    reader.read_bytes(len(VERSION_3_PREFIX) if has_approvals else 0)
    body, signatures_offset = Body.from_reader(reader, genesis), reader.offset - start_offset
    transaction_id, message = hash_body(genesis, body.encoding)
    if has_approvals:
        approvals, maker_approvals = read_approvals(reader), read_approvals(reader)
        message = compute_approval_hash(genesis, transaction_id, maker_approvals)
    else:
        approvals, maker_approvals = {body.sender: reader.read_bytes(SIGNATURE_LENGTH)}, {}
    for exchange in filter(None, (operation.exchange for operation in body.operations)):
        exchange.verify_maker(genesis, maker_approvals)
    verify_approvals(approvals, message, "sender")
    slot, encoding = (body.sender, body.lane, body.sequence), reader.get_bytes_since(start_offset)
    return Transaction(transaction_id, *slot, encoding, signatures_offset), body.list_legs()


def _read_batch_transaction(reader: Reader, genesis: Genesis) -> tuple[Transaction, list[Json]]:
    reader.read_bytes(len(BATCH_PREFIX))
    batch = Batch.from_reader(reader, genesis)
    approvals, payer_approvals = read_approvals(reader), read_approvals(reader)
    sender_message, payer_message = batch.compute_signing_hashes(genesis)
    if batch.is_resolution:
        verify_condition(not approvals, "a resolution has approvals")
    else:
        verify_approvals(approvals, sender_message, "sender")
    verify_condition(bool(batch.fee_payer) or not payer_approvals, "a batch without a fee payer has its approvals")
    if batch.fee_payer:
        verify_approvals(payer_approvals, payer_message, "fee payer")
    return attach_batch_approvals(batch, approvals, payer_approvals), batch.list_legs()


def hash_body(genesis: Genesis, body: bytes) -> tuple[str, bytes]:
    """Returns the transaction id, and the message that the sender signs."""
    sender, lane, sequence = HEADER_LAYOUT.unpack_from(body)[1:4]
    digest = compute_hash(Domain.TRANSACTION_BODY, body)
    transaction_id: bytes = compute_lane_key(sender, lane) + sequence.to_bytes(8, "little") + digest
    return transaction_id.hex(), compute_hash(Domain.TRANSACTION_SIGNATURE, genesis.network_id + digest)


def compute_lane_key(sender: bytes, lane: int) -> bytes:
    return compute_hash(Domain.LANE, sender + lane.to_bytes(2, "little"))[:16]
