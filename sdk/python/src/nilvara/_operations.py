"""The canonical encoding of operations."""

import struct
from typing import NamedTuple

from ._address import format_address, parse_recipient
from ._encoding import Domain, Json, Reader, compute_hash, encode_string
from .errors import InvalidInputError, verify_condition
from .genesis import ISSUED_ASSET_TAG, Amount, Genesis
from .policy import SIGNATURE_LENGTH, Approvals, SigningPolicy, verify_approvals

MAX_REFERENCE_BYTES = 140
MAX_OPERATIONS = 256
TRANSFER_TAG, EXCHANGE_TAG, NOOP_TAG, WITHDRAW_OFFER_TAG, SET_POLICY_TAG = b"\0", b"\1", b"\2", b"\3", b"\4"
# Only transactions in blocks before version 4 have a guard.
GUARD_TAG, LINKED_GUARD_TAG = b"\5", b"\2"
ZERO_SIGNATURE = bytes(SIGNATURE_LENGTH)
# taker_lane, taker_sequence, expiry_height
EXCHANGE_SLOT_LAYOUT = struct.Struct("<HQQ")
# In an encoded transfer.
ASSET_OFFSET = 33


class Exchange(NamedTuple):
    """A plain exchange, as earlier releases signed it. The encoded terms start with the maker's address."""

    terms: bytes
    maker_signature: bytes = ZERO_SIGNATURE

    def to_operation(self) -> bytes:
        return EXCHANGE_TAG + self.terms + self.maker_signature

    def compute_signing_hash(self, genesis: Genesis) -> bytes:
        """Returns the message of `maker_signature`."""
        return compute_hash(Domain.EXCHANGE_AUTHORIZATION, genesis.network_id + self.terms)

    def compute_approval_hash(self, genesis: Genesis) -> bytes:
        """Returns the message of the maker's approvals."""
        return compute_hash(Domain.EXCHANGE_APPROVAL, genesis.network_id + self.terms)

    def verify_maker(self, genesis: Genesis, maker_approvals: Approvals) -> None:
        if maker_approvals:
            verify_condition(self.maker_signature == ZERO_SIGNATURE, "maker_signature must be zero beside approvals")
            verify_approvals(maker_approvals, self.compute_approval_hash(genesis), "maker")
        else:
            verify_approvals({self.terms[:32]: self.maker_signature}, self.compute_signing_hash(genesis), "maker")


class Operation(NamedTuple):
    """A decoded operation. Legs are in their JSON form."""

    legs: tuple[Json, ...] = ()
    exchange: Exchange | None = None
    new_policy: SigningPolicy | None = None
    # Set for a guard: the final height that its signer had read.
    read_height: int | None = None


def encode_funds(genesis: Genesis, address: str, asset: str, amount: Amount) -> bytes:
    currency = genesis.get_currency(asset)
    return parse_recipient(address) + currency.to_bytes() + currency.to_minor_units(amount).to_bytes(8, "little")


def encode_reference(reference: str) -> bytes:
    if not isinstance(reference, str):
        raise TypeError(f"reference is the {type(reference).__name__} {reference!r}, expected a str")
    encoding = encode_string(reference)
    if len(encoding) - 4 > MAX_REFERENCE_BYTES:
        raise InvalidInputError(f"reference has {len(encoding) - 4} bytes, the limit is {MAX_REFERENCE_BYTES}")
    return encoding


def requires_approvals(operation: bytes) -> bool:
    """Returns whether only a version 3 transaction can contain the transfer, no-op or policy `operation`."""
    return operation.startswith(SET_POLICY_TAG) or operation.startswith(ISSUED_ASSET_TAG, ASSET_OFFSET)


def check_operation_count(name: str, count: int) -> None:
    if not 1 <= count <= MAX_OPERATIONS:
        raise InvalidInputError(f"{name} is {count}, expected 1 to {MAX_OPERATIONS}")


def _read_address(reader: Reader) -> str:
    return format_address(reader.read_bytes(32))


def _read_funds(reader: Reader, genesis: Genesis) -> Json:
    return {"asset": genesis.read_currency(reader).code, "amount": str(reader.read_integer(8))}


def _create_leg(index: int, kind: str, sender: str, recipient: str, funds: Json, reference: str) -> Json:
    parties = {"sender": sender, "recipient": recipient}
    return {"operation_index": index, "kind": kind, **parties, **funds, "reference": reference}


def read_transfer_leg(reader: Reader, genesis: Genesis, sender: str, index: int) -> Json:
    recipient, funds = _read_address(reader), _read_funds(reader, genesis)
    return _create_leg(index, "transfer", sender, recipient, funds, reader.read_string())


def read_exchange_legs(reader: Reader, genesis: Genesis, maker: str, index: int, slot_length: int = 0) -> list[Json]:
    """A plain exchange has `slot_length` bytes before its reference."""
    maker_funds, taker, taker_funds = _read_funds(reader, genesis), _read_address(reader), _read_funds(reader, genesis)
    reader.read_bytes(slot_length)
    reference, sides = reader.read_string(), [(maker, taker, maker_funds), (taker, maker, taker_funds)]
    return [_create_leg(index, "exchange", *side, reference) for side in sides]


def read_operation(reader: Reader, genesis: Genesis, sender: bytes, index: int) -> Operation:
    tag, start_offset = reader.read_bytes(1), reader.offset
    if tag == TRANSFER_TAG:
        return Operation((read_transfer_leg(reader, genesis, format_address(sender), index),))
    if tag in (EXCHANGE_TAG, WITHDRAW_OFFER_TAG):
        legs = tuple(read_exchange_legs(reader, genesis, _read_address(reader), index, EXCHANGE_SLOT_LAYOUT.size))
        if tag == WITHDRAW_OFFER_TAG:
            return Operation()
        return Operation(legs, Exchange(reader.get_bytes_since(start_offset), reader.read_bytes(SIGNATURE_LENGTH)))
    if tag == SET_POLICY_TAG:
        return Operation(new_policy=SigningPolicy.from_reader(reader))
    if tag == GUARD_TAG:
        # An owner, a list of locks and a link follow the height.
        read_height = reader.read_integer(8)
        reader.read_bytes(4)
        reader.read_bytes(2 * reader.read_integer(4))
        reader.read_bytes(8 if reader.read_bytes(1) == LINKED_GUARD_TAG else 0)
        return Operation(read_height=read_height)
    verify_condition(tag == NOOP_TAG, f"operation tag is {tag[0]}, expected 0 to 5")
    return Operation()
