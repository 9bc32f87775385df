"""The parts of a transaction that decide whether it is an attempt of a given payment."""

from typing import NamedTuple, Self

from ._encoding import Json, convert_errors, decode_hex
from ._payment_key import encode_payment_key
from .genesis import Genesis
from .transaction import Transaction, Transfer, read_transaction


class PaymentTerms(NamedTuple):
    """Equal for transfers that differ at most in the spelling of their references. `amount` is in minor units."""

    key: bytes
    asset: str
    amount: int

    @classmethod
    def from_transfer(cls, transfer: Transfer, genesis: Genesis) -> Self:
        currency, key = genesis.get_currency(transfer.asset), encode_payment_key(transfer.recipient, transfer.reference)
        return cls(key, currency.code, currency.to_minor_units(transfer.amount))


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
