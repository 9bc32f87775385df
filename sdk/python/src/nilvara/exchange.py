"""Offers of an atomic exchange. `Wallet.sign_offer` creates one, and `Wallet.accept_offer` settles it."""

from dataclasses import dataclass, field
from datetime import datetime
from decimal import Decimal
from typing import NamedTuple, Self

from ._address import format_address, parse_address, parse_recipient
from ._batch import EXCHANGE_TAG, Batch, Payment, convert_to_datetime, encode_instruction, select_payment_id
from ._encoding import FORMAT_VERSION, Json, convert_errors, decode_hex, format_json, is_same_json, parse_versioned_json
from ._operations import EXCHANGE_SLOT_LAYOUT, Exchange, encode_funds, encode_reference
from .errors import InvalidInputError, UnresolvedError, VerificationError, verify_condition
from .genesis import Amount, Genesis
from .policy import Approvals, encode_approvals, read_approvals, verify_approvals
from .status import TransactionStatus
from .transaction import encode_body, hash_body

OFFER_VERSION, TRADE_VERSION = 2, 3
NUMBER_FIELDS = ("deadline_ms", "checked_height", "nonce", "fee")
TRADE_FIELDS = ("not_before_ms", "acceptance_deadline_ms")
# An address, and the currency and amount that it pays.
Party = tuple[str, str, Amount]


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


def encode_trade(
    genesis: Genesis, maker: Party, taker: Party, reference: str, not_before_ms: int | None = None
) -> bytes:
    """With `not_before_ms`, returns a trade instead of an exchange."""
    if parse_recipient(maker[0]) == parse_recipient(taker[0]):
        raise InvalidInputError(f"taker is the maker {maker[0]}, expected another account")
    # The maker is the batch's sender, so the action omits its address.
    action = (
        EXCHANGE_TAG + encode_funds(genesis, *maker)[32:] + encode_funds(genesis, *taker) + encode_reference(reference)
    )
    return action if not_before_ms is None else encode_instruction(action, not_before_ms)


@dataclass(frozen=True, slots=True)
class Offer:
    """A payment of the maker that lacks only the taker's signature. It settles at most once, by `deadline`."""

    genesis: Genesis = field(repr=False, compare=False)
    maker: OfferLeg
    taker: OfferLeg
    reference: str
    # It belongs to the maker's account.
    payment_id: str
    deadline_ms: int
    checked_height: int
    nonce: int = field(repr=False)
    # In minor units of the native currency. The taker pays it.
    fee: int
    maker_approvals: Approvals = field(repr=False, hash=False)
    # Set for a trade, whose acceptance binds both parties. It settles from this time on, once it is funded.
    not_before_ms: int | None = None
    # Replaces `deadline_ms` until the trade is accepted.
    acceptance_deadline_ms: int | None = None

    @classmethod
    def from_json(cls, text: str | bytes, genesis: Genesis) -> Self:
        """Reads an offer file, and verifies the maker's signatures."""
        with convert_errors("offer", VerificationError):
            document = parse_versioned_json(text, (FORMAT_VERSION, OFFER_VERSION, TRADE_VERSION))
            genesis.verify_network_id(document["network_id"])
            maker, taker = (OfferLeg.from_json(document[party], genesis) for party in ("maker", "taker"))
            if document["version"] == FORMAT_VERSION:
                raise _create_old_offer_error(document, genesis, maker, taker)
            deadline_ms, checked_height, nonce, fee = (int(document[name]) for name in NUMBER_FIELDS)
            approvals = decode_hex(document["maker_approvals"], read_approvals)
            terms = (document["reference"], select_payment_id(None, document["payment_id"]).hex(), deadline_ms)
            not_before_ms = int(document["not_before_ms"]) if document["version"] == TRADE_VERSION else None
            acceptance_ms = int(document["acceptance_deadline_ms"]) if "acceptance_deadline_ms" in document else None
            offer = cls(
                genesis, maker, taker, *terms, checked_height, nonce, fee, approvals, not_before_ms, acceptance_ms
            )
            verify_approvals(approvals, offer.to_batch().compute_signing_hashes(genesis)[0], "maker")
            verify_condition(is_same_json(document, offer._build_document()), "a field is unknown or not canonical")
            return offer

    @property
    def deadline(self) -> datetime:
        return convert_to_datetime(self.deadline_ms)

    @property
    def is_binding(self) -> bool:
        return self.not_before_ms is not None

    def to_json(self) -> str:
        return format_json(self._build_document())

    def list_signers(self) -> list[str]:
        """The offer settles only if these keys satisfy the maker's signing policy."""
        return list(map(format_address, self.maker_approvals))

    def compute_transaction_id(self) -> str:
        return self.to_batch().compute_id()

    def to_batch(self) -> Batch:
        action = encode_trade(self.genesis, self.maker, self.taker, self.reference, self.not_before_ms)
        maker, taker = parse_address(self.maker.address), parse_address(self.taker.address)
        payment = Payment(
            bytes.fromhex(self.payment_id), self.deadline_ms, action, acceptance_deadline_ms=self.acceptance_deadline_ms
        )
        return Batch(maker, taker, self.checked_height, self.fee, self.nonce, False, True, [payment])

    def _build_document(self) -> Json:
        return {
            "version": TRADE_VERSION if self.is_binding else OFFER_VERSION,
            "network_id": self.genesis.network_id.hex(),
            "maker": self.maker.to_json(self.genesis),
            "taker": self.taker.to_json(self.genesis),
            "reference": self.reference,
            "payment_id": self.payment_id,
            **{name: str(getattr(self, name)) for name in NUMBER_FIELDS},
            **{name: str(value) for name in TRADE_FIELDS if (value := getattr(self, name)) is not None},
            "maker_approvals": encode_approvals(self.maker_approvals).hex(),
        }


def _create_old_offer_error(document: Json, genesis: Genesis, maker: OfferLeg, taker: OfferLeg) -> UnresolvedError:
    """An offer of version 1 names a slot of the taker, and an earlier release may have accepted it."""
    lane, sequence, expiry_height = (int(document[name]) for name in ("taker_lane", "taker_sequence", "expiry_height"))
    terms = encode_funds(genesis, *maker) + encode_funds(genesis, *taker)
    terms += EXCHANGE_SLOT_LAYOUT.pack(lane, sequence, expiry_height) + encode_reference(document["reference"])
    operations = [Exchange(terms, bytes.fromhex(document["maker_signature"])).to_operation()]
    body = encode_body(genesis, parse_address(taker.address), lane, sequence, expiry_height, operations)
    status = TransactionStatus(hash_body(genesis, body)[0], "unknown", "not_seen")
    message = (
        f"the offer has version 1, which this SDK does not accept. Unless transaction {status.id} has settled it by "
        f"height {expiry_height}, ask for a new offer"
    )
    return UnresolvedError(message, [status], [])
