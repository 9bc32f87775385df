"""Posts and voids. A decision names only a sender and an id, which that sender can queue again with other terms.

So it is signed at the height at which its instruction was read, and the ledger applies it to no later one.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import NamedTuple

from ._address import parse_address
from ._batch import Batch, Payment, compute_content_hash, encode_decision, generate_payment_id
from ._encoding import Json, Reader
from ._freshness import LedgerHead
from ._lanes import fetch_account
from ._long_lived import settle_long_lived_batch
from ._nodes import SYNC_POLL_INTERVAL, NodePool
from ._payment_engine import PaymentEngine, look_up_payments
from .errors import (
    AlreadyPaidError,
    InvalidInputError,
    PaymentConflictError,
    RejectedError,
    RequestError,
    UnresolvedError,
)
from .status import PaymentStatus


class Decider(NamedTuple):
    """Decides the instruction `payment_id` of `sender` for the account `party`, until the monotonic `end_time`."""

    pool: NodePool
    engine: PaymentEngine
    party: str
    from_height: int | None
    sender: str
    payment_id: bytes
    end_time: float

    def post_hold(self, code: str, amount: int, max_risk: float) -> PaymentStatus:
        """`amount` is in minor units of the currency `code`."""
        instruction, height = self._find_target()
        if instruction:
            _check_currency(instruction["legs"][0], code)
        action = encode_decision(parse_address(self.sender), self.payment_id, amount)
        # If the sender has reused the id of an equally posted hold, the decision's id includes its number.
        for suffix in [b"", instruction["number"].to_bytes(8, "little")] if instruction else [b""]:
            id = bytes.fromhex(compute_content_hash(action + suffix))
            decision, is_own = self._send_decision(id, action, height, self.from_height, max_risk)
            if decision.is_final and is_own:
                return decision
            hold = self._look_up_target(decision, height)
            if not (decision.is_final and decision.position):
                break
            queued_height = hold.position.height if hold.is_queued and hold.position else 0
            if instruction and max(hold.reuse_height or 0, queued_height) < decision.position.height:
                return decision
        # Another call may have posted the same funds. Only the settled leg shows the currency.
        if hold.is_final and hold.action == "hold" and not hold.reuse_height:
            with _report_unresolved(decision):
                legs = self.pool.fetch_with_retries(f"transactions/{hold.id}/content", {})["transfers"]
            for leg in legs:
                is_party = self.party in (leg["sender"], leg["recipient"])
                if is_party and (leg["payment_id"], leg["amount"]) == (hold.payment_id, str(amount)):
                    _check_currency(leg, code)
                    return decision if decision.is_final else hold
        raise PaymentConflictError(hold) if decision.is_final or hold.reuse_height else RejectedError(decision)

    def void_instruction(self) -> PaymentStatus:
        instruction, height = self._find_target()
        # A consent to an expired trade says nothing about a later one with its id, so each call decides anew.
        action = encode_decision(parse_address(self.sender), self.payment_id, 0)
        decision, _ = self._send_decision(generate_payment_id(), action, height, height + 1, 1.0)
        status = self._look_up_target(decision, height)
        if status.reuse_height:
            # The look-up has the result of an earlier instruction, and a trade may need another consent.
            if not (decision.is_final and instruction and instruction["action"] != "trade"):
                raise PaymentConflictError(status)
            return decision._replace(payment_id=status.payment_id, status="cancelled")
        if not (status.is_outcome or decision.is_final):
            raise RejectedError(decision)
        return status

    def _find_target(self) -> tuple[Json | None, int]:
        """Returns the open instruction and a height at which it is open.

        Reports an absence only from a final block above the nodes' present tips, because another node may have
        reported the instruction already.
        """
        query, tip_height = {"sender": self.sender, "payment_id": self.payment_id.hex(), "page_only": "true"}, None
        while True:
            pages = self.pool.fetch_from_all(f"accounts/{self.party}/instructions", query)
            page = max(pages, key=lambda page: page["height"])
            if page["instructions"]:
                return page["instructions"][0], page["height"]
            if tip_height is None:
                tip_height = max(status["tip_height"] for status in self.pool.fetch_from_all("status"))
            if page["height"] > tip_height:
                return None, page["height"]
            if time.monotonic() >= self.end_time:
                raise UnresolvedError(
                    "no node shows the instruction, and no new block is final. Repeat the call", [], []
                )
            time.sleep(SYNC_POLL_INTERVAL)

    def _send_decision(
        self, id: bytes, action: bytes, height: int, from_height: int | None, max_risk: float
    ) -> tuple[PaymentStatus, bool]:
        """Also returns whether the outcome is that of this call."""
        # Also records the fee in force.
        fetch_account(self.pool, self.party)
        head = LedgerHead(height, 0, self.pool.operation_fee)
        transaction = self.engine.sign_payments([Payment(id, None, action)], head)
        batch = Batch.from_reader(Reader(transaction.encoding[1:]), self.pool.genesis)
        timeout = max(0.0, self.end_time - time.monotonic())
        outcome = settle_long_lived_batch(self.pool, batch, transaction, from_height, timeout, max_risk)
        return outcome, outcome.transaction_id == transaction.id

    def _look_up_target(self, decision: PaymentStatus, min_height: int) -> PaymentStatus:
        height = max(min_height, decision.position.height if decision.position else 0)
        with _report_unresolved(decision):
            _, [status] = look_up_payments(self.pool, self.sender, [self.payment_id], self.from_height, height)
            is_earlier = status.is_permanent and status.position and status.position.height <= min_height
            if is_earlier and not (status.is_reuse_checked or status.reuse_height):
                raise RequestError("the node cannot tell whether the id has named a later instruction")
        return status


def check_void(pool: NodePool, sender: str, payment_id: bytes, decision: PaymentStatus) -> None:
    """Raises if the final `decision` was only the consent to voiding a trade, which has settled or still can."""
    height = decision.position.height if decision.position else 0
    with _report_unresolved(decision):
        _, [status] = look_up_payments(pool, sender, [payment_id], height, height)
    is_earlier = status.reuse_height and status.position and status.position.height < height
    if status.action == "trade" and status.is_final and not is_earlier:
        raise AlreadyPaidError(status)
    if status.action == "trade" and status.is_queued:
        raise UnresolvedError("the consent is final, but a trade also needs the other party's", [status], [])


@contextmanager
def _report_unresolved(decision: PaymentStatus) -> Iterator[None]:
    """A `RequestError` would mean that the call has sent nothing."""
    try:
        yield
    except RequestError as error:
        raise UnresolvedError(f"cannot look the instruction up: {error}. Repeat the call", [decision], []) from error


def _check_currency(leg: Json, code: str) -> None:
    if leg["asset"] != code:
        raise InvalidInputError(f"the hold's currency is {leg['asset']}, not {code}")
