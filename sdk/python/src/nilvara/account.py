"""Prepares drafts for one account, cancels its transactions and replaces its keys."""

import secrets
from collections.abc import Iterable, Sequence
from datetime import datetime
from decimal import Decimal
from itertools import chain, islice, takewhile
from typing import NamedTuple

from . import _batch
from ._address import parse_address
from ._batch import (
    CANCEL,
    Batch,
    Payment,
    convert_time,
    derive_payment_id,
    generate_payment_id,
    is_batch_id,
    select_payment_id,
)
from ._decisions import check_void
from ._encoding import MAX_U64, Json, Reader
from ._freshness import check_withheld_reason
from ._http import limit_call
from ._lanes import (
    EXPIRY_TIME_FLAG,
    compute_expiry_height,
    fetch_account,
    get_lane_state,
    select_draft_lane,
    select_policy_slot,
)
from ._long_lived import (
    check_open_payment,
    create_long_lived_batch,
    retain_payment,
    settle_long_lived_batch,
)
from ._operations import NOOP_TAG, SET_POLICY_TAG
from ._paid_rows import Row
from ._payment_call import PaymentCall
from ._payment_engine import PaymentEngine
from ._settlement import DEFAULT_TIMEOUT, MAX_BATCH_LENGTH, Settlement
from .client import Client
from .draft import Draft, DraftKind
from .errors import (
    AlreadyPaidError,
    InvalidInputError,
    PermanentRefusalError,
    RejectedError,
    UnresolvedError,
    verify_condition,
)
from .exchange import Offer, encode_trade
from .genesis import Amount
from .keys import SecretKey
from .policy import SigningPolicy
from .status import PaymentStatus, TransactionStatus
from .transaction import Body, Transaction, Transfer, compute_lane_key, encode_body, sign_transaction

DEFAULT_VALIDITY = 86_400.0
DEFAULT_OFFER_VALIDITY = 600.0


class Cancellation(NamedTuple):
    """The permanent result of a cancellation or a withdrawal."""

    # If true, the payment, the transaction or the offer never moves funds. If false, it has settled.
    is_cancelled: bool
    outcome: PaymentStatus | TransactionStatus

    def __bool__(self) -> bool:
        return self.is_cancelled


class Account:
    """Needs no key of its own, so it also serves an account whose keys are offline or several.

    Validities are in seconds. An offer or a draft with an idempotency key needs the ledger to remember its id, for
    which the account of `retention_key` pays. That can be any funded account. `from_height` is as for `Wallet`.
    """

    def __init__(
        self, client: Client, address: str, *, retention_key: SecretKey | None = None, from_height: int | None = None
    ) -> None:
        self._client, self._pool, self._genesis, self._from_height = client, client.pool, client.genesis, from_height
        self._sender, self.address = parse_address(address), address.lower()
        self._retention_payer = PaymentEngine(self._pool, retention_key) if retention_key else None

    def get_policy(self) -> SigningPolicy:
        """Raises `RequestError` while finality is withheld, as `get_reserve` does."""
        return SigningPolicy.from_json(self._fetch_current_account()["signing_policy"])

    def _fetch_stored_policy(self) -> SigningPolicy:
        """The ledger refuses a draft for an outdated policy, so one can be prepared while finality is withheld."""
        return SigningPolicy.from_json(fetch_account(self._pool, self.address)["signing_policy"])

    def _fetch_current_account(self) -> Json:
        account = fetch_account(self._pool, self.address)
        check_withheld_reason(account["withheld_reason"])
        return account

    def get_reserve(self) -> Decimal:
        """Returns the part of the native balance that can pay only fees."""
        return self._genesis.currencies[0].to_major_units(self._fetch_current_account()["reserve"])

    def prepare_transfers(
        self, transfers: Iterable[Transfer], *, validity: float = DEFAULT_VALIDITY, idempotency_key: str | None = None
    ) -> Draft:
        """The 1 to 256 `transfers` settle together or not at all. An `idempotency_key` names exactly one."""
        transfers = list(transfers)
        operations = [transfer.to_operation(self._genesis) for transfer in transfers]
        if idempotency_key is not None:
            if len(operations) != 1:
                raise InvalidInputError(f"transfers has {len(operations)} entries, expected 1 with an idempotency_key")
            row = Row.from_transfer(transfers[0], self._genesis)
            return self._prepare_payment(derive_payment_id(idempotency_key), operations[0], validity, row=row)
        lane = select_draft_lane()
        expiry_height = compute_expiry_height(self._pool, validity)
        sequence, _ = get_lane_state(self._pool, self.address, lane)
        return self._create_plain_draft(lane, sequence, expiry_height, operations, secrets.randbits(64))

    def prepare_policy(
        self, policy: SigningPolicy, *, validity: float = DEFAULT_VALIDITY, idempotency_key: str | None = None
    ) -> Draft:
        """Prepares new keys for the account. Of the changes from one state of it, at most one settles."""
        if idempotency_key is not None:
            action = _batch.SET_POLICY_TAG + policy.to_bytes()
            return self._prepare_payment(derive_payment_id(idempotency_key), action, validity)
        account = fetch_account(self._pool, self.address)
        expiry_height, operations = compute_expiry_height(self._pool, validity), [SET_POLICY_TAG + policy.to_bytes()]
        # The slot excludes other plain changes since `account` was read, and the nonce those in batches.
        nonce = account["height"] if expiry_height >= EXPIRY_TIME_FLAG else secrets.randbits(64)
        return self._create_plain_draft(*select_policy_slot(account), expiry_height, operations, nonce)

    def prepare_offer(
        self,
        taker: str,
        *,
        pay: tuple[str, Amount],
        receive: tuple[str, Amount],
        reference: str = "",
        validity: float = DEFAULT_OFFER_VALIDITY,
        idempotency_key: str | None = None,
        is_binding: bool = False,
        not_before: datetime | None = None,
        acceptance_period: float | None = None,
    ) -> Draft:
        """Like `Wallet.sign_offer`. `Draft.to_offer` returns the signed offer."""
        if (not_before or acceptance_period is not None) and not is_binding:
            raise InvalidInputError("not_before and acceptance_period need is_binding")
        if is_binding and acceptance_period is None:
            acceptance_period = DEFAULT_OFFER_VALIDITY
        not_before_ms = convert_time("not_before", not_before) if not_before else 0 if is_binding else None
        action = encode_trade(self._genesis, (self.address, *pay), (taker, *receive), reference, not_before_ms)
        payment_id = None if idempotency_key is None else derive_payment_id(idempotency_key)
        return self._prepare_payment(payment_id, action, validity, parse_address(taker), acceptance_period)

    def prepare_acceptance(self, offer: Offer) -> Draft:
        verify_condition(offer.taker.address == self.address, f"only {offer.taker.address} can accept the offer")
        offer = Offer.from_json(offer.to_json(), self._genesis)
        batch = Batch.from_reader(Reader(offer.to_batch().to_bytes()), self._genesis)
        check_open_payment(self._pool, batch.sender, batch.payments[0], self._from_height, batch.checked_height)
        return Draft(self._genesis, "acceptance", self._fetch_stored_policy(), batch, dict(offer.maker_approvals))

    def prepare_withdrawal(self, offer: Offer) -> Draft:
        """Prepares the cancellation of the offer's id. It lasts as long as the offer, and needs no `retention_key`."""
        payment = Payment(self._select_offer_id(offer), offer.deadline_ms, CANCEL)
        head = check_open_payment(self._pool, self._sender, payment, self._from_height, offer.checked_height)
        return self._create_batch_draft(head.checked_height, payment, None)

    def prepare_payment_cancellation(
        self, idempotency_key: str | None = None, *, payment_id: str | None = None, validity: float = DEFAULT_VALIDITY
    ) -> Draft:
        """Like `Wallet.cancel_payment`."""
        return self._prepare_payment(select_payment_id(idempotency_key, payment_id), CANCEL, validity)

    def prepare_cancellation(self, transaction: Transaction | str) -> Draft:
        """Prepares the no-op that competes for the slot of a plain transaction. At most one of the two settles."""
        return self._prepare_noop(self._find_target(transaction).id)

    def submit_draft(
        self, draft: Draft, *, timeout: float = DEFAULT_TIMEOUT, max_risk: float = 1.0
    ) -> PaymentStatus | TransactionStatus:
        """Returns once `draft` has taken effect, or raises `RejectedError` or `UnresolvedError`. It is safe to repeat.

        The cancellation of a payment that has settled raises `AlreadyPaidError`. A trade can return `queued`.
        The consent to voiding a trade raises `UnresolvedError` until the other party consents too.
        """
        self._genesis.verify_network_id(draft.genesis.network_id.hex())
        transaction = draft.to_transaction()
        outcome: PaymentStatus | TransactionStatus
        if isinstance(draft.body, Batch):
            outcome = settle_long_lived_batch(self._pool, draft.body, transaction, self._from_height, timeout, max_risk)
            if draft.is_cancellation and outcome.is_final:
                raise AlreadyPaidError(outcome)
            if draft.decision and not draft.decision.posted_amount and outcome.is_final:
                check_void(self._pool, draft.decision.sender, bytes.fromhex(draft.decision.payment_id), outcome)
        else:
            [outcome] = self._settle_transactions([transaction], timeout, max_risk)
        if outcome.status not in (["cancelled"] if draft.is_cancellation else ["final", "queued"]):
            raise (RejectedError if outcome.position else PermanentRefusalError)(outcome)
        return outcome

    def cancel_transaction(
        self, transaction: Transaction | str, key: SecretKey, *, timeout: float = DEFAULT_TIMEOUT
    ) -> Cancellation:
        """Tries to cancel a plain transaction, and waits for its outcome. Repeating the call gives the same result.

        An id suffices if a node knows it. Also sends a no-op for each lower sequence number that no node holds.
        """
        with limit_call(timeout) as get_remaining_time:
            if not (outcome := self._find_target(transaction)).is_outcome:
                noop = self._prepare_noop(outcome.id).add_signature(key).to_transaction()
                self._settle_transactions([noop, *self._sign_gap_fillers(noop, key)], get_remaining_time(), 1.0)
                settlement = Settlement(self._pool, [outcome.id], [], get_remaining_time(), 1.0, None, True)
                [outcome] = settlement.wait_for_outcomes()
        if outcome.reason == "guard_conflict":
            message = f"transaction {outcome.id} is {outcome}, but its client may have signed the payment again"
            raise UnresolvedError(message, [outcome], [])
        return Cancellation(not outcome.is_final, outcome)

    def withdraw_offer(self, offer: Offer, key: SecretKey, *, timeout: float = DEFAULT_TIMEOUT) -> Cancellation:
        """Tries to cancel the offer's id, and so every offer with its idempotency key. Waits for the result."""
        call = PaymentCall(self._select_offer_id(offer), CANCEL, timeout)
        call.from_height = self._from_height
        outcome = PaymentEngine(self._pool, key.with_address(self.address)).run_call(call)
        return Cancellation(not outcome.is_final, outcome)

    def _select_offer_id(self, offer: Offer) -> bytes:
        offer = Offer.from_json(offer.to_json(), self._genesis)
        verify_condition(offer.maker.address == self.address, f"only {offer.maker.address} can withdraw the offer")
        return bytes.fromhex(offer.payment_id)

    def _find_target(self, transaction: Transaction | str) -> TransactionStatus:
        """An id has no checksum, and a mistyped one could name the slot of another transaction."""
        if isinstance(transaction, Transaction):
            transaction = Transaction.from_hex(transaction.to_hex(), self._genesis)
        target = self._client.get_transaction(transaction if isinstance(transaction, str) else transaction.id)
        if is_batch_id(target.id):
            raise InvalidInputError(f"transaction {target.id} is a batch; cancel its payment with `cancel_payment`")
        self._find_lane(target.id)
        if target.status == "unknown" and isinstance(transaction, str):
            message = f"no node knows transaction {target.id}, so its id may be mistyped; pass the signed transaction"
            raise UnresolvedError(message, [target], [])
        return target

    def _find_lane(self, transaction_id: str) -> int:
        lane_key = bytes.fromhex(transaction_id[:32])
        lane = next((lane for lane in range(1 << 16) if compute_lane_key(self._sender, lane) == lane_key), None)
        if lane is None:
            raise InvalidInputError(f"the id is mistyped, or the transaction's sender is not {self.address}")
        return lane

    def _prepare_noop(self, transaction_id: str) -> Draft:
        sequence = int.from_bytes(bytes.fromhex(transaction_id[32:48]), "little")
        return self._create_plain_draft(self._find_lane(transaction_id), sequence, MAX_U64, [NOOP_TAG], nonce=0)

    def _sign_gap_fillers(self, noop: Transaction, key: SecretKey) -> list[Transaction]:
        next_sequence, gaps = get_lane_state(self._pool, self.address, noop.lane)
        missing = takewhile(
            lambda sequence: sequence < noop.sequence, chain(*gaps, range(next_sequence, noop.sequence))
        )
        if len(sequences := list(islice(missing, MAX_BATCH_LENGTH + 1))) > MAX_BATCH_LENGTH:
            raise InvalidInputError(f"over {MAX_BATCH_LENGTH} earlier sequence numbers are missing")
        key = key.with_address(self.address)
        return [
            sign_transaction(self._genesis, key, noop.lane, sequence, MAX_U64, [NOOP_TAG], None, self._pool.plain_fee)
            for sequence in sequences
        ]

    def _settle_transactions(
        self, transactions: list[Transaction], timeout: float, max_risk: float
    ) -> list[TransactionStatus]:
        ids = [transaction.id for transaction in transactions]
        return Settlement(self._pool, ids, transactions, timeout, max_risk, None).wait_for_outcomes()

    def _prepare_payment(
        self,
        payment_id: bytes | None,
        action: bytes,
        validity: float,
        taker: bytes | None = None,
        acceptance_period: float | None = None,
        row: Row | None = None,
    ) -> Draft:
        if not (payer := self._retention_payer):
            raise InvalidInputError("an offer or a keyed draft needs Account(..., retention_key=A_FUNDED_KEY)")
        # A new random id has no history.
        from_height = self._from_height if payment_id else self._pool.get_recent_height()
        payment = Payment(payment_id or generate_payment_id(), None, action)
        checked_height, payment = retain_payment(
            self._pool, self._sender, payment, from_height, validity, payer, acceptance_period, row
        )
        return self._create_batch_draft(checked_height, payment, taker)

    def _create_batch_draft(self, checked_height: int, payment: Payment, taker: bytes | None) -> Draft:
        policy = self._fetch_stored_policy()
        kind: DraftKind = "offer" if taker else "transaction"
        batch = create_long_lived_batch(self._pool, self._sender, taker, checked_height, payment, policy.threshold)
        return Draft(self._genesis, kind, policy, batch)

    def _create_plain_draft(
        self, lane: int, sequence: int, expiry_height: int, operations: Sequence[bytes], nonce: int
    ) -> Draft:
        genesis, policy = self._genesis, self._fetch_stored_policy()
        body = encode_body(
            genesis,
            self._sender,
            lane,
            sequence,
            expiry_height,
            operations,
            nonce,
            policy.threshold,
            self._pool.plain_fee,
        )
        return Draft(genesis, "transaction", policy, Body.from_reader(Reader(body), genesis))
