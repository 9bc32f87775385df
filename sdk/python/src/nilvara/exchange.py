"""Offers of an atomic exchange. `Wallet.sign_offer` creates one, and `Wallet.accept_offer` settles it."""

from dataclasses import dataclass, field
from decimal import Decimal
from typing import NamedTuple, Self

from ._address import format_address, parse_address
from ._encoding import FORMAT_VERSION, Json, convert_errors, decode_hex, format_json, is_same_json, parse_versioned_json
from ._operations import EXCHANGE_SLOT_LAYOUT, ZERO_SIGNATURE, Exchange, encode_funds, encode_reference
from .errors import UnresolvedError, VerificationError, verify_condition
from .genesis import Genesis
from .policy import Approvals, encode_approvals, read_approvals
from .status import TransactionStatus
from .transaction import encode_body, hash_body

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
    maker_signature: bytes = field(default=ZERO_SIGNATURE, repr=False)
    # Replace `maker_signature` if the keys of a signing policy have signed.
    maker_approvals: Approvals = field(default_factory=dict, repr=False, hash=False)

    @classmethod
    def from_json(cls, text: str | bytes, genesis: Genesis) -> Self:
        """Reads an offer file, and verifies the maker's signature.

        On a successor, raises `UnresolvedError` for an offer of another network, where it may have settled.
        """
        with convert_errors("offer", VerificationError):
            document = parse_versioned_json(text)
            if not genesis.is_successor:
                genesis.verify_network_id(document["network_id"])
            maker, taker = (OfferLeg.from_json(document[party], genesis) for party in ("maker", "taker"))
            slot = (int(document["taker_lane"]), int(document["taker_sequence"]), int(document["expiry_height"]))
            approvals = decode_hex(document["maker_approvals"], read_approvals) if "maker_approvals" in document else {}
            signature = bytes.fromhex(document["maker_signature"])
            offer = cls(genesis, maker, taker, document["reference"], *slot, signature, approvals)
            check_offer_network(offer, bytes.fromhex(document["network_id"]), genesis)
            offer.to_exchange().verify_maker(genesis, approvals)
            verify_condition(offer.taker_lane in EXCHANGE_LANES, f"taker_lane {offer.taker_lane} is a payment lane")
            verify_condition(is_same_json(document, offer._build_document()), "a field is unknown or not canonical")
            return offer

    def to_json(self) -> str:
        return format_json(self._build_document())

    def list_signers(self) -> list[str]:
        """The offer settles only if these keys satisfy the maker's signing policy."""
        return list(map(format_address, self.maker_approvals)) or [self.maker.address]

    def to_operation(self) -> bytes:
        return self.to_exchange().to_operation()

    def compute_signing_hash(self) -> bytes:
        return self.to_exchange().compute_signing_hash(self.genesis)

    def compute_transaction_id(self) -> str:
        """Returns the id of the acceptance that the SDKs and the CLI sign, for which the maker can wait."""
        return hash_body(self.genesis, self.encode_acceptance())[0]

    def encode_acceptance(self) -> bytes:
        slot = (parse_address(self.taker.address), self.taker_lane, self.taker_sequence)
        return encode_body(self.genesis, *slot, self.expiry_height, [self.to_operation()])

    def to_exchange(self) -> Exchange:
        funds = encode_funds(self.genesis, *self.maker) + encode_funds(self.genesis, *self.taker)
        slot = EXCHANGE_SLOT_LAYOUT.pack(self.taker_lane, self.taker_sequence, self.expiry_height)
        return Exchange(funds + slot + encode_reference(self.reference), self.maker_signature)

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
        } | ({"maker_approvals": encode_approvals(self.maker_approvals).hex()} if self.maker_approvals else {})


def check_offer_network(offer: Offer, network_id: bytes, genesis: Genesis) -> None:
    """Raises `UnresolvedError` unless `network_id`, for which `offer` was signed, is that of `genesis`."""
    if network_id != genesis.network_id:
        actual, expected = network_id.hex(), genesis.network_id.hex()
        message = f"the offer's network_id is {actual}, expected {expected}; it may have settled on that network"
        raise UnresolvedError(message, [TransactionStatus(offer.compute_transaction_id(), "unknown", "not_seen")], [])
