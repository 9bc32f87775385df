"""The canonical encoding of operations."""

import struct
from typing import NamedTuple

from ._address import format_address, parse_recipient
from ._encoding import Domain, Json, Reader, compute_hash, encode_string
from ._guard import GUARD_TAG, Guard
from .errors import InvalidInputError, verify_condition
from .genesis import ISSUED_ASSET_TAG, Amount, Genesis
from .policy import SIGNATURE_LENGTH, Approvals, SigningPolicy, verify_approvals

MAX_REFERENCE_BYTES = 140
TRANSFER_TAG, EXCHANGE_TAG, NOOP_TAG, WITHDRAW_OFFER_TAG, SET_POLICY_TAG = b"\0", b"\1", b"\2", b"\3", b"\4"
ZERO_SIGNATURE = bytes(SIGNATURE_LENGTH)
# taker_lane, taker_sequence, expiry_height
EXCHANGE_SLOT_LAYOUT = struct.Struct("<HQQ")
# In an encoded operation. The second applies to an exchange whose first asset is of the genesis.
FIRST_ASSET_OFFSET, SECOND_ASSET_OFFSET = 33, 75


class Exchange(NamedTuple):
    """Encoded terms, which start with the maker's address."""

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
    withdrawn_legs: tuple[Json, ...] = ()
    new_policy: SigningPolicy | None = None
    guard: Guard | None = None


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
    """Returns whether only a version 3 transaction can contain `operation`."""
    return (
        operation.startswith((WITHDRAW_OFFER_TAG, SET_POLICY_TAG))
        or (operation.startswith(ISSUED_ASSET_TAG, FIRST_ASSET_OFFSET) and not operation.startswith(GUARD_TAG))
        or (operation.startswith(EXCHANGE_TAG) and operation.startswith(ISSUED_ASSET_TAG, SECOND_ASSET_OFFSET))
    )


def read_operation(reader: Reader, genesis: Genesis, sender: bytes, index: int) -> Operation:
    def read_funds() -> tuple[str, Json]:
        address, currency = format_address(reader.read_bytes(32)), genesis.read_currency(reader)
        return address, {"asset": currency.code, "amount": str(reader.read_integer(8))}

    def create_leg(kind: str, payer: str, recipient: str, funds: Json, reference: str) -> Json:
        parties = {"sender": payer, "recipient": recipient}
        return {"operation_index": index, "kind": kind, **parties, **funds, "reference": reference}

    tag, start_offset = reader.read_bytes(1), reader.offset
    if tag == TRANSFER_TAG:
        return Operation((create_leg("transfer", format_address(sender), *read_funds(), reader.read_string()),))
    if tag in (EXCHANGE_TAG, WITHDRAW_OFFER_TAG):
        (maker, maker_funds), (taker, taker_funds) = read_funds(), read_funds()
        reader.read_fields(EXCHANGE_SLOT_LAYOUT)
        reference, terms = reader.read_string(), reader.get_bytes_since(start_offset)
        sides = (maker, taker, maker_funds), (taker, maker, taker_funds)
        legs = tuple(create_leg("exchange", *side, reference) for side in sides)
        if tag == WITHDRAW_OFFER_TAG:
            return Operation(withdrawn_legs=legs)
        return Operation(legs, Exchange(terms, reader.read_bytes(SIGNATURE_LENGTH)))
    if tag == SET_POLICY_TAG:
        return Operation(new_policy=SigningPolicy.from_reader(reader))
    if tag == GUARD_TAG:
        return Operation(guard=Guard.from_reader(reader))
    verify_condition(tag == NOOP_TAG, f"operation tag is {tag[0]}, expected 0 to 5")
    return Operation()
