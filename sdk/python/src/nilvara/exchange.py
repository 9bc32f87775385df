"""Offers of an atomic exchange. `Wallet.sign_offer` creates one, and `Wallet.accept_offer` settles it."""

from dataclasses import dataclass, field
from decimal import Decimal
from typing import NamedTuple, Self

from ._address import parse_address
from ._encoding import FORMAT_VERSION, Json, convert_errors, format_json, is_same_json, parse_versioned_json
from ._signatures import is_valid_signature
from .errors import VerificationError, verify_condition
from .genesis import Genesis
from .transaction import (
    EXCHANGE_SLOT_LAYOUT,
    EXCHANGE_TAG,
    compute_authorization_hash,
    encode_body,
    encode_funds,
    encode_reference,
    hash_body,
)

# An offer may name only these lanes of the taker, so it never competes with the taker's own payments.
EXCHANGE_LANES = range(1 << 15, 1 << 16)


class OfferLeg(NamedTuple):
    """One party, and what it pays to the other, in major units."""

    address: str
    asset: str
    amount: Decimal

    @classmethod
    def from_json(cls, view: Json, genesis: Genesis) -> Self:
        currency = genesis.get_currency(view["pays_asset"])
        return cls(view["address"].lower(), currency.code, currency.to_major_units(int(view["pays_amount"])))

    def to_json(self, genesis: Genesis) -> Json:
        minor_units = genesis.get_currency(self.asset).to_minor_units(self.amount)
        return {"address": self.address, "pays_asset": self.asset, "pays_amount": str(minor_units)}


@dataclass(frozen=True, slots=True)
class Offer:
    """Exchange terms that the maker has signed. They settle at most once, and not above `expiry_height`."""

    genesis: Genesis = field(repr=False, compare=False)
    maker: OfferLeg
    taker: OfferLeg
    reference: str
    taker_lane: int
    taker_sequence: int
    expiry_height: int
    maker_signature: bytes = field(repr=False)

    @classmethod
    def from_json(cls, text: str | bytes, genesis: Genesis) -> Self:
        """Reads an offer file, and verifies the maker's signature."""
        with convert_errors("offer", VerificationError):
            document = parse_versioned_json(text)
            genesis.verify_network_id(document["network_id"])
            maker, taker = (OfferLeg.from_json(document[party], genesis) for party in ("maker", "taker"))
            slot = (int(document["taker_lane"]), int(document["taker_sequence"]), int(document["expiry_height"]))
            offer = cls(genesis, maker, taker, document["reference"], *slot, bytes.fromhex(document["maker_signature"]))
            is_signed = is_valid_signature(
                parse_address(maker.address), offer.compute_signing_hash(), offer.maker_signature
            )
            verify_condition(is_signed, "the maker's signature does not match the terms")
            verify_condition(offer.taker_lane in EXCHANGE_LANES, f"taker_lane {offer.taker_lane} is a payment lane")
            verify_condition(is_same_json(document, offer._build_document()), "a field is unknown or not canonical")
            return offer

    def to_json(self) -> str:
        return format_json(self._build_document())

    def to_operation(self) -> bytes:
        return EXCHANGE_TAG + self._encode_terms() + self.maker_signature

    def compute_signing_hash(self) -> bytes:
        return compute_authorization_hash(self.genesis, self._encode_terms())

    def compute_transaction_id(self) -> str:
        """Returns the id of the acceptance that the SDKs and the CLI sign, for which the maker can wait."""
        slot = (parse_address(self.taker.address), self.taker_lane, self.taker_sequence)
        return hash_body(self.genesis, encode_body(self.genesis, *slot, self.expiry_height, [self.to_operation()]))[0]

    def _encode_terms(self) -> bytes:
        funds = encode_funds(self.genesis, *self.maker) + encode_funds(self.genesis, *self.taker)
        slot = EXCHANGE_SLOT_LAYOUT.pack(self.taker_lane, self.taker_sequence, self.expiry_height)
        return funds + slot + encode_reference(self.reference)

    def _build_document(self) -> Json:
        return {
            "version": FORMAT_VERSION,
            "network_id": self.genesis.network_id.hex(),
            "maker": self.maker.to_json(self.genesis),
            "taker": self.taker.to_json(self.genesis),
            "reference": self.reference,
            "expiry_height": str(self.expiry_height),
            "taker_lane": self.taker_lane,
            "taker_sequence": self.taker_sequence,
            "maker_signature": self.maker_signature.hex(),
        }
