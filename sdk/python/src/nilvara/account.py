"""Prepares drafts for one account, cancels its transactions and replaces its keys."""

import secrets
import time
from collections.abc import Iterable, Sequence
from decimal import Decimal
from itertools import chain, islice, takewhile
from typing import NamedTuple

from ._address import parse_address
from ._attempt import decode_attempt
from ._cancellation import (
    Attempt,
    check_other_attempts,
    check_paying_rows,
    convert_search_errors,
    decode_transfers,
    fetch_transfers,
)
from ._encoding import MAX_U64, Reader
from ._journal import PaymentJournal
from ._lanes import (
    compute_expiry_height,
    create_unsigned_offer,
    fetch_account,
    get_lane_state,
    select_draft_lane,
    select_policy_slot,
)
from ._nodes import RETRY_DEADLINE
from ._operations import NOOP_TAG, SET_POLICY_TAG, WITHDRAW_OFFER_TAG
from ._payment_key import SHARED_LANES, list_guard_operations
from ._settlement import DEFAULT_TIMEOUT, MAX_BATCH_LENGTH, MIN_PREPARATION_TIMEOUT, Settlement
from ._shared_lane import ReferenceReuseError, fetch_lane_head, find_concurrent_row
from .client import Client
from .draft import Draft, DraftKind
from .errors import InvalidInputError, RejectedError, RequestError, UnresolvedError, verify_condition
from .exchange import Offer
from .genesis import Amount
from .keys import SecretKey
from .policy import SigningPolicy
from .status import TransactionStatus
from .transaction import Body, Transaction, Transfer, compute_lane_key, encode_body, sign_transaction

DEFAULT_VALIDITY = 86_400.0


class Cancellation(NamedTuple):
    """The permanent result of a cancellation or a withdrawal."""

    # If true, the transaction or the offer never moves funds. If false, it has settled.
    is_cancelled: bool
    # The outcome that shows this: that of the target, or of a settled withdrawal.
    outcome: TransactionStatus

    def __bool__(self) -> bool:
        return self.is_cancelled


class Account:
    """Needs no key, so it also serves an account whose keys are offline or several. Validities are in seconds.

    `ignore_predecessor` states that the ids to cancel were signed for this network, and not for one that it has
    replaced.
    """

    def __init__(self, client: Client, address: str, *, ignore_predecessor: bool = False) -> None:
        self._needs_predecessor = client.genesis.is_successor and not ignore_predecessor
        self._client, self._pool, self._genesis = client, client.pool, client.genesis
        self._sender, self.address = parse_address(address), address.lower()

    def get_policy(self) -> SigningPolicy:
        return SigningPolicy.from_json(fetch_account(self._pool, self.address)["signing_policy"])

    def get_reserve(self) -> Decimal:
        """Returns the part of the native balance that can pay only fees."""
        return self._genesis.currencies[0].to_major_units(fetch_account(self._pool, self.address)["reserve"])

    def prepare_transfers(self, transfers: Iterable[Transfer], *, validity: float = DEFAULT_VALIDITY) -> Draft:
        """The 1 to 256 `transfers` settle together or not at all."""
        transfers = list(transfers)
        operations = [transfer.to_operation(self._genesis) for transfer in transfers]
        operations += list_guard_operations(transfers, fetch_account(self._pool, self.address)["height"])
        return self._prepare_operations(operations, validity)

    def prepare_policy(self, policy: SigningPolicy, *, validity: float = DEFAULT_VALIDITY) -> Draft:
        """Prepares new keys for the account. Of the changes prepared from one state of it, at most one settles."""
        lane, sequence = select_policy_slot(fetch_account(self._pool, self.address))
        expiry_height, operations = compute_expiry_height(self._pool, validity), [SET_POLICY_TAG + policy.to_bytes()]
        return self._create_draft(lane, sequence, expiry_height, operations, secrets.randbits(64))

    def prepare_cancellation(self, transaction_id: str) -> Draft:
        """Prepares the transaction that competes for the slot of `transaction_id`. At most one of the two settles."""
        # Fails for a mistyped id, which could name the slot of another payment.
        target = self._client.get_transaction(transaction_id)
        saved = PaymentJournal(None, self._genesis).find_attempt(target.id)
        if saved and saved[0].id != target.id:
            raise InvalidInputError(
                f"the id is mistyped: the payment journal has transaction {saved[0].id} with the same digest"
            )
        # An id does not name its network.
        if self._needs_predecessor and (target.status == "unknown" or target.conflicting_id):
            message = (
                f"no node holds transaction {target.id}, and it may have settled on the network that this one has "
                "replaced; if it was signed for this network, repeat with Account(..., ignore_predecessor=True)"
            )
            raise UnresolvedError(message, [TransactionStatus(target.id, "unknown", "not_seen")], [])
        # On a retired network, the draft can equal an old, final cancellation in the slot of a successor's payment.
        if target.status == "unknown" and target.conflicting_id and not saved and self._find_current_height() is None:
            message = (
                f"no node knows transaction {target.id}, and no node's finality advances, so it may have settled on a "
                "successor of this network; repeat with a current node"
            )
            raise UnresolvedError(message, [target], [])
        slot = bytes.fromhex(target.id)
        lane = next((lane for lane in range(1 << 16) if slot.startswith(compute_lane_key(self._sender, lane))), None)
        if lane is None:
            raise InvalidInputError(f"the id is mistyped, or the transaction's sender is not {self.address}")
        return self._create_draft(lane, int.from_bytes(slot[16:24], "little"), MAX_U64, [NOOP_TAG], nonce=0)

    def prepare_offer(
        self,
        taker: str,
        *,
        pay: tuple[str, Amount],
        receive: tuple[str, Amount],
        reference: str = "",
        validity: float = 600.0,
    ) -> Draft:
        """Like `Wallet.sign_offer`. `Draft.to_offer` returns the signed offer."""
        offer = create_unsigned_offer(self._pool, (self.address, *pay), (taker, *receive), reference, validity)
        return self._create_exchange_draft("offer", offer)

    def prepare_acceptance(self, offer: Offer) -> Draft:
        verify_condition(offer.taker.address == self.address, f"only {offer.taker.address} can accept the offer")
        return self._create_exchange_draft("transaction", Offer.from_json(offer.to_json(), self._genesis))

    def prepare_withdrawal(self, offer: Offer, *, validity: float = DEFAULT_VALIDITY) -> Draft:
        """If the withdrawal settles, the offer never does."""
        offer = Offer.from_json(offer.to_json(), self._genesis)
        verify_condition(offer.maker.address == self.address, f"only {offer.maker.address} can withdraw the offer")
        return self._prepare_operations([WITHDRAW_OFFER_TAG + offer.to_exchange().terms], validity)

    def submit_draft(
        self, draft: Draft, *, timeout: float = DEFAULT_TIMEOUT, max_risk: float = 1.0
    ) -> TransactionStatus:
        """Returns once `draft` is final, or raises `RejectedError` or `UnresolvedError`. It is safe to repeat."""
        self._genesis.verify_network_id(draft.genesis.network_id.hex())
        outcome = self._settle_transactions([draft.to_transaction()], timeout, max_risk)[0]
        if outcome.reason == "guard_conflict":
            self._check_rows(draft, outcome)
        if not outcome.is_final:
            raise RejectedError(outcome)
        return outcome

    def _check_rows(self, draft: Draft, outcome: TransactionStatus) -> None:
        """Raises `UnresolvedError` unless the guard of `draft` has failed because of unrelated rows."""
        guard, position = draft.to_transaction().read_guard(self._genesis), outcome.position
        assert guard and position
        try:
            for leg in draft.transfers:
                transfer = Transfer(leg.recipient, leg.asset, leg.amount, leg.reference)
                if row_id := find_concurrent_row(self._pool, leg.sender, transfer, guard.read_height, position.height):
                    raise ReferenceReuseError(row_id)
        except (ReferenceReuseError, RequestError) as error:
            message = f"transaction {outcome.id} is {outcome}, but its payment may have been made: {error}"
            raise UnresolvedError(message, [outcome], []) from error

    def cancel_transaction(
        self, transaction_id: str, key: SecretKey, *, timeout: float = DEFAULT_TIMEOUT
    ) -> Cancellation:
        """Tries to cancel a transaction, and waits for its outcome. Repeating the call gives the same result.

        Like a `Wallet`, also sends a no-op for each lower sequence number that no node holds.
        """
        token = RETRY_DEADLINE.set(time.monotonic() + max(timeout, MIN_PREPARATION_TIMEOUT))
        try:
            return self._run_cancellation(transaction_id, key, timeout)
        finally:
            RETRY_DEADLINE.reset(token)

    def _run_cancellation(self, transaction_id: str, key: SecretKey, timeout: float) -> Cancellation:
        def get_wait_timeout() -> float:
            return min(timeout, max(RETRY_DEADLINE.get() - time.monotonic(), 0))

        cancellation = self.prepare_cancellation(transaction_id).add_signature(key).to_transaction()
        lane, end_sequence = cancellation.lane, cancellation.sequence
        next_sequence, gaps = get_lane_state(self._pool, self.address, lane)
        missing = takewhile(lambda sequence: sequence < end_sequence, chain(*gaps, range(next_sequence, end_sequence)))
        if len(sequences := list(islice(missing, MAX_BATCH_LENGTH + 1))) > MAX_BATCH_LENGTH:
            raise InvalidInputError(f"over {MAX_BATCH_LENGTH} earlier sequence numbers are missing; check the id")
        key = key.with_address(self.address)
        fillers = [sign_transaction(self._genesis, key, lane, sequence, MAX_U64, [NOOP_TAG]) for sequence in sequences]
        transaction_id = transaction_id.lower()
        # The nodes discard the target's content once it has lost its slot.
        target = self._find_target(transaction_id, lane)
        content = decode_transfers(target, self._genesis) if target else fetch_transfers(self._client, transaction_id)
        has_won = self._settle_transactions([cancellation, *fillers], get_wait_timeout(), max_risk=1.0)[0].is_final
        # Fails for a mistyped id whose original has reached a node during the wait.
        self._client.get_transaction(transaction_id)
        current_height = self._find_current_height()
        # On a retired network, an old cancellation can hold the slot of a payment of the successor.
        is_computed = target is not None or (has_won and current_height is not None)
        outcome = self._wait_for_outcome(transaction_id, get_wait_timeout(), is_computed)
        has_lost_shared_slot = lane in SHARED_LANES and outcome.conflicting_id not in (None, cancellation.id)
        if has_lost_shared_slot or outcome.reason == "guard_conflict":
            message = (
                f"transaction {outcome.id} lost to another payment, so its sender may have signed the same "
                "payment again; cancel the payment's latest transaction id"
            )
            raise UnresolvedError(message, [outcome], [])
        if outcome.is_final:
            PaymentJournal(None, self._genesis).mark_settled_entry(outcome.id)
            return Cancellation(False, outcome)
        if not content.transfers and not outcome.conflicting_id:
            content = fetch_transfers(self._client, transaction_id)
        with convert_search_errors(outcome):
            if lane in SHARED_LANES:
                attempt = Attempt.from_transaction(*decode_attempt(target.to_hex(), self._genesis)) if target else None
                check_other_attempts(self._pool, self.address, cancellation, outcome, attempt, current_height)
            check_paying_rows(self._pool, self.address, outcome, content, current_height)
        return Cancellation(True, outcome)

    def _find_current_height(self) -> int | None:
        """Returns the highest final height of the nodes whose finality advances."""
        accounts = self._pool.fetch_from_all(f"accounts/{self.address}")
        return max((int(view["height"]) for view in accounts if view["withheld_reason"] is None), default=None)

    def _find_target(self, transaction_id: str, lane: int) -> Transaction | None:
        """Searches the default journal, and the pending transactions of `lane`."""
        saved = PaymentJournal(None, self._genesis).find_attempt(transaction_id)
        encodings = fetch_lane_head(self._pool, self.address, lane).pending_encodings
        attempts = filter(None, [saved, *(decode_attempt(text, self._genesis) for text in encodings)])
        return next((target for target, _ in attempts if target.id == transaction_id), None)

    def withdraw_offer(self, offer: Offer, key: SecretKey, *, timeout: float = DEFAULT_TIMEOUT) -> Cancellation:
        """Tries to withdraw `offer`, and waits for the result. After a `RejectedError`, the offer is still open."""
        withdrawal, acceptance_id = self.prepare_withdrawal(offer).add_signature(key), offer.compute_transaction_id()
        if not self._client.get_transaction(acceptance_id).is_outcome:
            try:
                return Cancellation(True, self.submit_draft(withdrawal, timeout=timeout))
            except RejectedError as error:
                if error.status.reason != "offer_consumed":
                    raise
        outcome = self._wait_for_outcome(acceptance_id, timeout, is_computed=True)
        return Cancellation(not outcome.is_final, outcome)

    def _wait_for_outcome(self, transaction_id: str, timeout: float, is_computed: bool) -> TransactionStatus:
        return Settlement(self._pool, [transaction_id], [], timeout, 1.0, None, is_computed).wait_for_outcomes()[0]

    def _settle_transactions(
        self, transactions: list[Transaction], timeout: float, max_risk: float
    ) -> list[TransactionStatus]:
        ids = [transaction.id for transaction in transactions]
        return Settlement(self._pool, ids, transactions, timeout, max_risk, None).wait_for_outcomes()

    def _prepare_operations(self, operations: Sequence[bytes], validity: float) -> Draft:
        """Like an offer, a draft takes a random lane that payments never use, so drafts can settle in any order."""
        lane = select_draft_lane(self._pool, self.address) or 0
        expiry_height = compute_expiry_height(self._pool, validity)
        sequence, _ = get_lane_state(self._pool, self.address, lane)
        return self._create_draft(lane, sequence, expiry_height, operations, secrets.randbits(64))

    def _create_draft(
        self, lane: int, sequence: int, expiry_height: int, operations: Sequence[bytes], nonce: int
    ) -> Draft:
        genesis, policy = self._genesis, self.get_policy()
        body = encode_body(genesis, self._sender, lane, sequence, expiry_height, operations, nonce, policy.threshold)
        return Draft(genesis, "transaction", policy, Body.from_reader(Reader(body), genesis))

    def _create_exchange_draft(self, kind: DraftKind, offer: Offer) -> Draft:
        body = Body.from_reader(Reader(offer.encode_acceptance()), self._genesis)
        return Draft(self._genesis, kind, self.get_policy(), body, maker_approvals=dict(offer.maker_approvals))
