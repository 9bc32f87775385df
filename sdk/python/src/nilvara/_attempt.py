"""The parts of a transaction that decide whether it is an attempt of a given payment."""

from dataclasses import dataclass, field
from typing import Self

from ._encoding import Json, Reader, convert_errors, decode_hex
from ._payment_key import encode_journal_key, encode_payment_key
from .genesis import Genesis
from .transaction import VERSION_3_PREFIX, Body, Transaction, Transfer, read_transaction


@dataclass(frozen=True)
class PaymentTerms:
    """Equal for transfers that differ at most in the spelling of their references. `amount` is in minor units."""

    key: bytes
    asset: str
    amount: int
    # Set only by `from_transfer`.
    journal_key: bytes = field(default=b"", compare=False)

    @classmethod
    def from_transfer(cls, transfer: Transfer, genesis: Genesis) -> Self:
        currency, key = genesis.get_currency(transfer.asset), encode_payment_key(transfer.recipient, transfer.reference)
        journal_key = encode_journal_key(transfer.recipient, transfer.reference)
        return cls(key, currency.code, currency.to_minor_units(transfer.amount), journal_key)


def list_terms(views: list[Json]) -> list[PaymentTerms]:
    return [
        PaymentTerms(encode_payment_key(view["recipient"], view["reference"]), view["asset"], int(view["amount"]))
        for view in views
        if view["kind"] == "transfer"
    ]


def decode_attempt(text: str, genesis: Genesis) -> tuple[Transaction, list[PaymentTerms]]:
    with convert_errors("transaction"):
        transaction, views = decode_hex(text, lambda reader: read_transaction(reader, genesis))
    return transaction, list_terms(views)


def decode_unverified_terms(text: str, genesis: Genesis) -> tuple[bytes, list[PaymentTerms]]:
    """Returns the sender's key and the transfers of a transaction that may be signed for another network."""
    body = Body.from_reader(Reader(bytes.fromhex(text).removeprefix(VERSION_3_PREFIX)), genesis)
    return body.sender, list_terms(body.list_legs())
