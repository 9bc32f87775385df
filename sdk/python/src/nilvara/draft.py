"""Transactions and offers that collect their signatures on other machines."""

from dataclasses import dataclass, field
from datetime import datetime
from decimal import Decimal
from typing import Literal, NamedTuple, Self

from ._address import format_address
from ._batch import (
    CANCEL,
    DECIDE_TAG,
    EXCHANGE_TAG,
    HOLD_TAG,
    QUEUE_TAG,
    SET_POLICY_TAG,
    TERMS_OFFSET,
    Batch,
    convert_to_datetime,
    encode_shared_lock,
    get_not_before_ms,
)
from ._encoding import (
    FORMAT_VERSION,
    MAX_U64,
    Json,
    convert_errors,
    decode_hex,
    format_json,
    is_same_json,
    parse_versioned_json,
)
from ._lanes import EXPIRY_TIME_FLAG, POLICY_LANE, compute_expiry_height, fetch_account, select_policy_slot
from ._long_lived import check_open_payment, check_unpaid_row
from ._operations import TRANSFER_TAG
from ._paid_rows import Row
from .client import Client
from .errors import InvalidInputError, VerificationError, verify_condition
from .exchange import Offer, OfferLeg
from .genesis import Genesis
from .keys import SecretKey
from .policy import Approvals, SigningPolicy, encode_approvals, read_approvals, verify_approvals
from .transaction import (
    Body,
    Leg,
    Transaction,
    attach_approvals,
    attach_batch_approvals,
    compute_approval_hash,
    hash_body,
)

# A draft of version 1 has a plain transaction.
BATCH_DRAFT_VERSION = 2
DraftKind = Literal["transaction", "offer", "acceptance"]
# The terms of an instruction select its name.
ACTION_NAMES = {
    TRANSFER_TAG: "transfer",
    EXCHANGE_TAG: "exchange",
    SET_POLICY_TAG: "set_policy",
    CANCEL: "cancel",
    QUEUE_TAG: None,
    DECIDE_TAG: "post",
}
TERMS_NAMES = {TRANSFER_TAG: "queued_transfer", EXCHANGE_TAG: "trade", HOLD_TAG: "hold"}


class Decision(NamedTuple):
    """Posts or voids the instruction `payment_id` of `sender`."""

    sender: str
    payment_id: str
    # In minor units. 0 voids.
    posted_amount: int


@dataclass(frozen=True, slots=True)
class Draft:
    """The content of a file of `nilvara draft`. `Account` prepares one.

    `action`, `transfers`, `new_policy`, `decision`, `payment_id`, `is_cancellation`, `not_before_ms`, `deadline` and
    `fee` come from the signed bytes: check them before signing.
    """

    genesis: Genesis = field(repr=False, compare=False)
    # The taker's keys sign an acceptance, and the sender's or the maker's keys any other draft.
    kind: DraftKind
    # Of the signing account, when the draft was prepared.
    policy: SigningPolicy
    body: Body | Batch = field(repr=False)
    sender_approvals: Approvals = field(default_factory=dict, repr=False)
    counterparty_approvals: Approvals = field(default_factory=dict, repr=False)

    @classmethod
    def from_json(cls, text: str | bytes) -> Self:
        """Reads a draft file, and verifies its signatures so far."""
        with convert_errors("draft", VerificationError):
            document = parse_versioned_json(text, (FORMAT_VERSION, BATCH_DRAFT_VERSION))
            genesis, kind = Genesis(document["genesis"]), document["kind"]
            body_type = Body if document["version"] == FORMAT_VERSION else Batch
            body: Body | Batch = decode_hex(document["body"], lambda reader: body_type.from_reader(reader, genesis))
            verify_condition(
                kind in _list_kinds(body, genesis), f"kind {kind!r} does not match the body; prepare a new draft"
            )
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
        return (
            self.body.compute_id() if isinstance(self.body, Batch) else hash_body(self.genesis, self.body.encoding)[0]
        )

    @property
    def account(self) -> str:
        return self.transfers[1].sender if self.kind == "acceptance" else format_address(self.body.sender)

    @property
    def fee(self) -> Decimal:
        """In the native currency."""
        return self.genesis.currencies[0].to_major_units(self.body.fee)

    @property
    def transfers(self) -> list[Leg]:
        return [Leg.from_json(view, self.genesis) for view in self.body.list_legs()]

    @property
    def new_policy(self) -> SigningPolicy | None:
        return (self.body.payments if isinstance(self.body, Batch) else self.body.operations)[0].new_policy

    @property
    def payment_id(self) -> str | None:
        """None for a plain transaction."""
        return self.body.payments[0].id.hex() if isinstance(self.body, Batch) else None

    @property
    def action(self) -> str | None:
        """As in `PaymentStatus`, such as `transfer`, `queued_transfer` or `hold`. None for a plain transaction."""
        if not isinstance(self.body, Batch):
            return None
        if self.decision and not self.decision.posted_amount:
            return "void"
        action = self.body.payments[0].action
        return ACTION_NAMES[action[:1]] or TERMS_NAMES[action[TERMS_OFFSET : TERMS_OFFSET + 1]]

    @property
    def decision(self) -> Decision | None:
        if not (isinstance(self.body, Batch) and (action := self.body.payments[0].action).startswith(DECIDE_TAG)):
            return None
        return Decision(format_address(action[1:33]), action[33:-8].hex(), int.from_bytes(action[-8:], "little"))

    @property
    def is_cancellation(self) -> bool:
        """Whether the draft cancels `payment_id`, as the withdrawal of an offer does."""
        return isinstance(self.body, Batch) and self.body.payments[0].action == CANCEL

    @property
    def not_before_ms(self) -> int | None:
        """Set for a queued transfer, a hold, and a trade, which binds both parties until `deadline`."""
        return get_not_before_ms(self.body.payments[0].action) if isinstance(self.body, Batch) else None

    @property
    def acceptance_deadline_ms(self) -> int | None:
        """Of a trade. Without it, the taker can accept until `deadline`."""
        return self.body.payments[0].acceptance_deadline_ms if isinstance(self.body, Batch) else None

    @property
    def deadline(self) -> datetime | None:
        if isinstance(self.body, Batch):
            deadline_ms = self.body.payments[0].deadline_ms
        else:
            has_deadline = EXPIRY_TIME_FLAG <= self.body.expiry_height < MAX_U64
            deadline_ms = self.body.expiry_height - EXPIRY_TIME_FLAG if has_deadline else None
        return None if deadline_ms is None else convert_to_datetime(deadline_ms)

    @property
    def signers(self) -> list[str]:
        return [format_address(key) for key in sorted(self._get_signatures())]

    def add_signature(
        self, key: SecretKey, client: Client | None = None, *, from_height: int | None = None, is_offline: bool = False
    ) -> Self:
        """Signing again has no effect. `client` confirms `policy`, and that `payment_id` is still open.

        A draft with a `payment_id` needs that, because whoever prepared it could otherwise make a key pay twice, or
        cancel a paid one. So does a policy change, which could otherwise follow a later one. Pass `is_offline` only for
        an `id` that has passed the check on another machine.
        """
        if key.signer not in self.policy.keys:
            raise InvalidInputError(f"key {key.signer} is not in the signing policy of account {self.account}")
        batch = self.body if isinstance(self.body, Batch) else None
        if client:
            client.genesis.verify_network_id(self.genesis.network_id.hex())
            if batch:
                payment, row = batch.payments[0], Row.from_payment(batch.payments[0], self.genesis)
                head = check_open_payment(client.pool, batch.sender, payment, from_height, batch.checked_height)
                check_unpaid_row(client.pool, batch.sender, row, from_height, batch.checked_height)
                lacks_lock = row and head.has_locks and not payment.secondary_id
                verify_condition(not lacks_lock, "the draft lacks the lock on its invoice; prepare a new draft")
            account = fetch_account(client.pool, self.account)
            is_current = SigningPolicy.from_json(account["signing_policy"]) == self.policy
            verify_condition(is_current, "the draft's signing policy is not the account's current one")
            if isinstance(self.body, Body) and self.body.lane == POLICY_LANE:
                # The nonce, which ends the encoding, is the checked height of a change with a deadline.
                height = int.from_bytes(self.body.encoding[-8:], "little") if self.new_policy and self.deadline else 0
                is_known = self.body.sequence <= select_policy_slot(account)[1] and height <= account["height"]
                verify_condition(is_known, "the draft's sequence number or checked height is ahead of the node's")
            if isinstance(self.body, Body):
                has_deadlines = compute_expiry_height(client.pool, 1) >= EXPIRY_TIME_FLAG
                is_enforced = has_deadlines if self.deadline else not (has_deadlines and self.new_policy)
                verify_condition(is_enforced, "the draft's expiry is for another block version; prepare a new draft")
        elif self.new_policy and not is_offline:
            raise InvalidInputError(
                "client is None, but each signer of a policy change must compare it with the ledger"
            )
        elif batch and not is_offline:
            raise InvalidInputError("client is None, but each signer of a keyed draft must look its payment id up")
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
        if self.kind == "offer":
            raise InvalidInputError("the draft's kind is offer, expected transaction or acceptance")
        signatures = self._select_signatures()
        if isinstance(self.body, Body):
            return attach_approvals(self.id, self.body.encoding, signatures, self.counterparty_approvals)
        approvals = (self.sender_approvals, signatures) if self.kind == "acceptance" else (signatures, {})
        return attach_batch_approvals(self.body, *approvals)

    def to_offer(self) -> Offer:
        """Returns the offer to hand to the taker."""
        if not (self.kind == "offer" and isinstance(batch := self.body, Batch)):
            raise InvalidInputError(f"the draft's kind is {self.kind}, expected offer")
        maker, taker = (OfferLeg(leg.sender, leg.asset, leg.amount) for leg in self.transfers)
        terms = (self.transfers[0].reference, batch.payments[0].id.hex(), batch.payments[0].deadline_ms or 0)
        fields = (batch.checked_height, batch.nonce, batch.fee)
        times_ms = (self.not_before_ms, self.acceptance_deadline_ms)
        return Offer(self.genesis, maker, taker, *terms, *fields, self._select_signatures(), *times_ms)

    def _select_signatures(self) -> Approvals:
        """The fee covers exactly `threshold` signatures."""
        signatures, threshold = sorted(self._get_signatures().items()), self.policy.threshold
        if len(signatures) < threshold:
            raise InvalidInputError(f"the signing policy needs {threshold} signatures, but there are {len(signatures)}")
        return dict(signatures[:threshold])

    def _get_signatures(self) -> Approvals:
        return self.counterparty_approvals if self.kind == "acceptance" else self.sender_approvals

    def _compute_signing_hash(self) -> bytes:
        if isinstance(self.body, Batch):
            return self.body.compute_signing_hashes(self.genesis)[self.kind == "acceptance"]
        return compute_approval_hash(self.genesis, self.id, self.counterparty_approvals)

    def _build_document(self) -> Json:
        approvals = encode_approvals(self.sender_approvals) + encode_approvals(self.counterparty_approvals)
        return {
            "version": BATCH_DRAFT_VERSION if isinstance(self.body, Batch) else FORMAT_VERSION,
            "kind": self.kind,
            "policy": self.policy._asdict(),
            "body": (self.body.to_bytes() if isinstance(self.body, Batch) else self.body.encoding).hex(),
            "approvals": approvals.hex(),
            "genesis": self.genesis.document,
        }


def _list_kinds(body: Body | Batch, genesis: Genesis) -> list[DraftKind]:
    """Returns none for a body whose properties would not show a signer everything that it does."""
    if isinstance(body, Body):
        is_policy_change = body.operations[0].new_policy is not None
        is_in_wrong_lane = bool(body.list_legs()) if body.lane == POLICY_LANE else is_policy_change
        return [] if is_in_wrong_lane else ["transaction"]
    payment = body.payments[0]
    if len(body.payments) > 1 or body.is_atomic or payment.action[:1] not in ACTION_NAMES:
        return []
    row = Row.from_payment(payment, genesis)
    if payment.secondary_id not in (b"", row and encode_shared_lock(row.lock_name, payment.id)):
        return []
    if payment.deadline_ms is None and (body.is_long_lived or payment.action.startswith(QUEUE_TAG)):
        return []
    if body.is_exchange:
        return ["offer", "acceptance"] if body.is_long_lived else []
    return [] if body.fee_payer else ["transaction"]
