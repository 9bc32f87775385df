"""Transactions and offers that collect their signatures on other machines, which need no network."""

from dataclasses import dataclass, field
from decimal import Decimal
from typing import Literal, Self

from ._address import format_address
from ._encoding import FORMAT_VERSION, Json, convert_errors, decode_hex, format_json, is_same_json, parse_versioned_json
from .errors import InvalidInputError, VerificationError, verify_condition
from .exchange import Offer, OfferLeg
from .genesis import Genesis
from .keys import SecretKey
from .policy import Approvals, SigningPolicy, encode_approvals, read_approvals, verify_approvals
from .transaction import Body, Leg, Transaction, attach_approvals, compute_approval_hash, hash_body

DraftKind = Literal["transaction", "offer"]


@dataclass(frozen=True, slots=True)
class Draft:
    """The content of a file of `nilvara draft`. `Account` prepares one.

    `transfers`, `withdrawn_transfers`, `new_policy` and `fee` come from the signed bytes: check them before signing.
    """

    genesis: Genesis = field(repr=False, compare=False)
    # The sender's keys sign a transaction, and the maker's keys an offer.
    kind: DraftKind
    # Of the signing account, when the draft was prepared.
    policy: SigningPolicy
    body: Body = field(repr=False)
    sender_approvals: Approvals = field(default_factory=dict, repr=False)
    maker_approvals: Approvals = field(default_factory=dict, repr=False)

    @classmethod
    def from_json(cls, text: str | bytes) -> Self:
        """Reads a draft file, and verifies its signatures so far."""
        with convert_errors("draft", VerificationError):
            document = parse_versioned_json(text)
            genesis, kind = Genesis(document["genesis"]), document["kind"]
            body = decode_hex(document["body"], lambda reader: Body.from_reader(reader, genesis))
            is_offer = kind == "offer" and body.exchange is not None
            verify_condition(kind == "transaction" or is_offer, f"kind {kind!r} does not match the body")
            approvals = decode_hex(document["approvals"], lambda reader: [read_approvals(reader) for _ in range(2)])
            draft = cls(genesis, kind, SigningPolicy.from_json(document["policy"]), body, *approvals)
            if signatures := draft._get_signatures():
                verify_approvals(signatures, draft._compute_signing_hash(), "account")
            verify_condition(set(draft.signers) <= set(draft.policy.keys), "a signer is not in the policy")
            verify_condition(is_same_json(document, draft._build_document()), "a field is unknown or not canonical")
            return draft

    @property
    def id(self) -> str:
        """The transaction id, which does not depend on which keys sign."""
        return hash_body(self.genesis, self.body.encoding)[0]

    @property
    def account(self) -> str:
        return self.transfers[0].sender if self.kind == "offer" else format_address(self.body.sender)

    @property
    def fee(self) -> Decimal:
        """In the native currency."""
        return self.genesis.currencies[0].to_major_units(self.body.fee)

    @property
    def transfers(self) -> list[Leg]:
        return [Leg.from_json(view, self.genesis) for view in self.body.list_legs()]

    @property
    def withdrawn_transfers(self) -> list[Leg]:
        return [Leg.from_json(view, self.genesis) for view in self.body.operations[0].withdrawn_legs]

    @property
    def new_policy(self) -> SigningPolicy | None:
        return self.body.operations[0].new_policy

    @property
    def signers(self) -> list[str]:
        return [format_address(key) for key in sorted(self._get_signatures())]

    def add_signature(self, key: SecretKey) -> Self:
        """Signing again has no effect."""
        if key.signer not in self.policy.keys:
            raise InvalidInputError(f"key {key.signer} is not in the signing policy of account {self.account}")
        self._get_signatures()[key.public_key] = key.sign_message(self._compute_signing_hash())
        return self

    def merge_signatures(self, other: Self) -> Self:
        """Adds the signatures of a copy that was signed separately."""
        if (other._compute_signing_hash(), other.policy) != (self._compute_signing_hash(), self.policy):
            raise InvalidInputError("the drafts differ in more than their signatures")
        self._get_signatures().update(other._get_signatures())
        return self

    def to_json(self) -> str:
        return format_json(self._build_document())

    def to_transaction(self) -> Transaction:
        return attach_approvals(
            self.id, self.body.encoding, self._select_signatures("transaction"), self.maker_approvals
        )

    def to_offer(self) -> Offer:
        """Returns the offer to hand to the taker."""
        approvals, body = self._select_signatures("offer"), self.body
        maker, taker = (OfferLeg(leg.sender, leg.asset, leg.amount) for leg in self.transfers)
        slot = (body.lane, body.sequence, body.expiry_height)
        return Offer(self.genesis, maker, taker, self.transfers[0].reference, *slot, maker_approvals=approvals)

    def _select_signatures(self, expected_kind: DraftKind) -> Approvals:
        """The fee covers exactly `threshold` signatures."""
        if self.kind != expected_kind:
            raise InvalidInputError(f"the draft's kind is {self.kind}, expected {expected_kind}")
        signatures, threshold = sorted(self._get_signatures().items()), self.policy.threshold
        if len(signatures) < threshold:
            raise InvalidInputError(f"the signing policy needs {threshold} signatures, but there are {len(signatures)}")
        return dict(signatures[:threshold])

    def _get_signatures(self) -> Approvals:
        return self.maker_approvals if self.kind == "offer" else self.sender_approvals

    def _compute_signing_hash(self) -> bytes:
        if self.kind == "offer" and self.body.exchange:
            return self.body.exchange.compute_approval_hash(self.genesis)
        return compute_approval_hash(self.genesis, self.id, self.maker_approvals)

    def _build_document(self) -> Json:
        return {
            "version": FORMAT_VERSION,
            "kind": self.kind,
            "policy": self.policy._asdict(),
            "body": self.body.encoding.hex(),
            "approvals": (encode_approvals(self.sender_approvals) + encode_approvals(self.maker_approvals)).hex(),
            "genesis": self.genesis.document,
        }
