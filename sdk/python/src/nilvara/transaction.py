"""Transfers, and the canonical encoding of signed transactions."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, Literal, NamedTuple, Self

from ._address import format_address, parse_recipient
from ._encoding import (
    Domain,
    Json,
    Reader,
    compute_hash,
    convert_errors,
    decode_hex,
    encode_list,
    encode_string,
)
from ._signatures import is_valid_signature
from .errors import InvalidInputError, verify_condition
from .genesis import Amount, Genesis
from .keys import SecretKey

VERSION_WITHOUT_NONCE, VERSION_WITH_NONCE = 1, 2
NONCE_LENGTH = 8
MAX_OPERATIONS = 256
MAX_REFERENCE_BYTES = 140
SIGNATURE_LENGTH = 64
TRANSFER_TAG, EXCHANGE_TAG, NOOP_TAG = b"\0", b"\1", b"\2"
# version, sender, lane, sequence, expiry_height, fee
HEADER_LAYOUT = struct.Struct("<B32sHQQQ")
# A public key, an asset and an amount.
FUNDS_LAYOUT = struct.Struct("<32sHQ")
# taker_lane, taker_sequence, expiry_height
EXCHANGE_SLOT_LAYOUT = struct.Struct("<HQQ")


class Transfer(NamedTuple):
    """A payment to sign. `asset` is a currency code, and `amount` is in major units."""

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

    @classmethod
    def from_json(cls, view: Json, genesis: Genesis) -> Self:
        asset, parties = view["asset"], (view["sender"], view["recipient"])
        amount = genesis.get_currency(asset).to_major_units(view["amount"])
        return cls(view["operation_index"], view["kind"], *parties, asset, amount, view["reference"])


@dataclass(frozen=True, slots=True)
class Transaction:
    """A signed transaction. Resending it any number of times, to any node, settles it at most once."""

    id: str
    sender_key: bytes = field(repr=False)
    lane: int
    sequence: int
    encoding: bytes = field(repr=False)

    @classmethod
    def from_hex(cls, text: str, genesis: Genesis) -> "Transaction":
        """Restores the result of `to_hex`, and verifies its signatures."""
        with convert_errors("transaction"):
            return decode_hex(text.strip(), lambda reader: read_transaction(reader, genesis))[0]

    @property
    def expiry_height(self) -> int:
        return int(HEADER_LAYOUT.unpack_from(self.encoding)[4])

    @property
    def nonce(self) -> int | None:
        encoding = self.encoding[-SIGNATURE_LENGTH - NONCE_LENGTH : -SIGNATURE_LENGTH]
        return int.from_bytes(encoding, "little") if self.encoding[0] == VERSION_WITH_NONCE else None

    def to_hex(self) -> str:
        return self.encoding.hex()

    def compute_witness_hash(self) -> bytes:
        digest = bytes.fromhex(self.id[-64:])
        return compute_hash(Domain.TRANSACTION_WITNESS, digest + self.encoding[-SIGNATURE_LENGTH:])


def encode_funds(genesis: Genesis, address: str, asset: str, amount: Amount) -> bytes:
    currency = genesis.get_currency(asset)
    return FUNDS_LAYOUT.pack(parse_recipient(address), currency.asset_id, currency.to_minor_units(amount))


def encode_reference(reference: str) -> bytes:
    if not isinstance(reference, str):
        raise TypeError(f"reference is the {type(reference).__name__} {reference!r}, expected a str")
    encoding = encode_string(reference)
    if len(encoding) - 4 > MAX_REFERENCE_BYTES:
        raise InvalidInputError(f"reference has {len(encoding) - 4} bytes, the limit is {MAX_REFERENCE_BYTES}")
    return encoding


def compute_authorization_hash(genesis: Genesis, terms: bytes) -> bytes:
    """Returns the message that the maker of an exchange signs."""
    return compute_hash(Domain.EXCHANGE_AUTHORIZATION, genesis.network_id + terms)


def encode_body(
    genesis: Genesis,
    sender: bytes,
    lane: int,
    sequence: int,
    expiry_height: int,
    operations: Sequence[bytes],
    nonce: int | None = None,
) -> bytes:
    """Returns the signed part of a transaction with the minimum fee."""
    fee = genesis.operation_fee * len(operations)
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
) -> Transaction:
    body = encode_body(genesis, key.public_key, lane, sequence, expiry_height, operations, nonce)
    transaction_id, message = hash_body(genesis, body)
    return Transaction(transaction_id, key.public_key, lane, sequence, body + key.sign_message(message))


def read_transaction(reader: Reader, genesis: Genesis) -> tuple[Transaction, list[Json]]:
    """Verifies the signatures, and also returns the JSON form of each leg."""
    start_offset, views = reader.offset, []
    version, sender, lane, sequence, _, _ = reader.read_fields(HEADER_LAYOUT)
    verify_condition(
        version in (VERSION_WITHOUT_NONCE, VERSION_WITH_NONCE),
        f"transaction version is {version}, expected {VERSION_WITHOUT_NONCE} or {VERSION_WITH_NONCE}",
    )
    operation_count = reader.read_integer(4)
    check_operation_count("operation_count", operation_count)
    for index in range(operation_count):
        views += [{"operation_index": index, **view} for view in _read_operation(reader, genesis, sender)]
    if version == VERSION_WITH_NONCE:
        reader.read_bytes(NONCE_LENGTH)
    transaction_id, message = hash_body(genesis, reader.get_bytes_since(start_offset))
    is_signed = is_valid_signature(sender, message, reader.read_bytes(SIGNATURE_LENGTH))
    verify_condition(is_signed, "the sender's signature is invalid for this network")
    return Transaction(transaction_id, sender, lane, sequence, reader.get_bytes_since(start_offset)), views


def check_operation_count(name: str, count: int) -> None:
    if not 1 <= count <= MAX_OPERATIONS:
        raise InvalidInputError(f"{name} is {count}, expected 1 to {MAX_OPERATIONS}")


def hash_body(genesis: Genesis, body: bytes) -> tuple[str, bytes]:
    """Returns the transaction id, and the message that the sender signs."""
    sender_and_lane, sequence, digest = body[1:35], body[35:43], compute_hash(Domain.TRANSACTION_BODY, body)
    transaction_id = compute_hash(Domain.LANE, sender_and_lane)[:16] + sequence + digest
    return transaction_id.hex(), compute_hash(Domain.TRANSACTION_SIGNATURE, genesis.network_id + digest)


def _read_operation(reader: Reader, genesis: Genesis, sender: bytes) -> list[Json]:
    # The payer, recipient, asset id and amount of each leg.
    legs: list[tuple[Any, ...]]
    tag = reader.read_bytes(1)
    if tag == TRANSFER_TAG:
        kind, legs, reference = "transfer", [(sender, *reader.read_fields(FUNDS_LAYOUT))], reader.read_string()
    elif tag == EXCHANGE_TAG:
        start_offset = reader.offset
        maker, *maker_funds = reader.read_fields(FUNDS_LAYOUT)
        taker, *taker_funds = reader.read_fields(FUNDS_LAYOUT)
        reader.read_fields(EXCHANGE_SLOT_LAYOUT)
        reference = reader.read_string()
        message = compute_authorization_hash(genesis, reader.get_bytes_since(start_offset))
        is_signed = is_valid_signature(maker, message, reader.read_bytes(SIGNATURE_LENGTH))
        verify_condition(is_signed, "the maker's signature is invalid for this network")
        kind, legs = "exchange", [(maker, taker, *maker_funds), (taker, maker, *taker_funds)]
    else:
        verify_condition(tag == NOOP_TAG, f"operation tag is {tag[0]}, expected 0 to 2")
        return []
    return [
        {
            "kind": kind,
            "sender": format_address(payer),
            "recipient": format_address(recipient),
            "asset": genesis.get_currency_by_id(asset_id).code,
            "amount": str(amount),
            "reference": reference,
        }
        for payer, recipient, asset_id, amount in legs
    ]
