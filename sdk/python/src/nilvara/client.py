"""A client of several nodes of one network."""

import re
import time
from collections.abc import Sequence
from datetime import datetime

from ._address import parse_address
from ._batch import DEFAULT_MAX_FEE_FACTOR, MAX_BASE_FEE_FACTOR, convert_time, select_payment_id
from ._encoding import MAX_FILE_BYTES, decode_hex, format_json
from ._history import format_cursor, search_history
from ._lanes import fetch_account
from ._long_lived import settle_long_lived_batch, wait_for_resolution
from ._nodes import SYNC_POLL_INTERVAL, NodePool
from ._payment_engine import look_up_current_payments
from ._proofs import FinalityProof
from ._settlement import DEFAULT_TIMEOUT, Settlement, StatusCallback
from ._state import PathName, find_state_directory
from .currency import Supply, SupplyAudit, audit_supply, fetch_supply
from .errors import InvalidInputError, RequestError, UnresolvedError, verify_condition
from .exchange import Offer
from .follower import EventFollower
from .genesis import Genesis
from .instruction import InstructionPage
from .prices import Prices
from .receipt import TrustAnchor, build_receipt, select_states
from .status import Balances, Event, Freshness, PaymentStatus, PaymentTransactionId, ReferenceMatches, TransactionStatus

TRANSACTION_ID_PATTERN = re.compile("[0-9a-fA-F]{112}")


class Client:
    """Reads the ledger. Trusts what the nodes at `urls` report, so they should be the caller's own. Thread-safe.

    Without `genesis`, takes it from the first node that answers. A node of another network is never used. A node that
    answers but makes no progress for `failover_timeout` seconds is replaced with the next. `state_directory` holds the
    last block that a call has seen final. A node whose history lacks that block is not used. A payment waits while the
    base fee is above `max_fee_factor` times the operation fee.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        genesis: Genesis | None = None,
        *,
        failover_timeout: float = 20.0,
        state_directory: PathName | None = None,
        max_fee_factor: int = DEFAULT_MAX_FEE_FACTOR,
    ) -> None:
        if not (isinstance(max_fee_factor, int) and 1 <= max_fee_factor <= MAX_BASE_FEE_FACTOR):
            raise InvalidInputError(f"max_fee_factor is {max_fee_factor}, expected 1 to {MAX_BASE_FEE_FACTOR}")
        self.pool = NodePool(
            [urls] if isinstance(urls, str) else urls, genesis, failover_timeout, find_state_directory(state_directory)
        )
        self.pool.max_fee_factor = max_fee_factor
        self.genesis = self.pool.genesis

    def get_balances(self, address: str) -> Balances:
        """Returns the final balances in major units, from the node with the highest final height."""
        account, get_currency = fetch_account(self.pool, address), self.genesis.get_currency
        balances = Balances(
            {code: get_currency(code).to_major_units(amount) for code, amount in account["balances"].items()}
        )
        balances.freshness = Freshness.from_json(account)
        return balances

    def get_prices(self) -> Prices:
        """Returns the fee, and the reserve and the capacity of each kind of state."""
        return Prices.from_json(self.pool.fetch_from_any("prices"), self.genesis.currencies[0])

    def get_supply(self, currency: str, *, from_index: int = 0) -> Supply:
        """Returns the final supply of the currency `CODE:ISSUER`, and its holders from `from_index` on."""
        return Supply.from_json(fetch_supply(self.pool, currency, from_index))

    def audit_supply(self, currency: str) -> SupplyAudit:
        """Sums every issue and redemption of `CODE:ISSUER`. Needs a node that stores the whole history."""
        return audit_supply(self.pool, currency)

    def get_payment(
        self,
        address: str,
        idempotency_key: str | None = None,
        *,
        payment_id: str | None = None,
        from_height: int | None = None,
    ) -> PaymentStatus:
        """Returns the status of one payment of the sender `address`.

        Unless that is `final`, `cancelled` or `pending`, first waits for a new final block. Raises `RequestError` if
        there is none, or if every node lacks the account's history from `from_height` on.
        """
        parse_address(address)
        payment_ids = [select_payment_id(idempotency_key, payment_id)]
        return look_up_current_payments(self.pool, address, payment_ids, from_height)[0]

    def wait_for_offer(
        self, offer: Offer, *, timeout: float = DEFAULT_TIMEOUT, max_risk: float = 1.0, from_height: int | None = None
    ) -> PaymentStatus:
        """Returns once `offer` is final or never will be, as after its withdrawal or its deadline."""
        self.genesis.verify_network_id(offer.genesis.network_id.hex())
        end_time = time.monotonic() + timeout
        status = settle_long_lived_batch(self.pool, offer.to_batch(), None, from_height, timeout, max_risk)
        timeout = max(0.001, end_time - time.monotonic())
        outcome = wait_for_resolution(self.pool, offer.maker.address, status, timeout, max_risk)
        # This trade may have ended unsettled between two look-ups, and another offer with its id may have followed.
        is_other_trade = status.is_queued and outcome.is_final and outcome.queuing_id not in (None, status.id)
        return outcome._replace(status="rejected", reason="duplicate") if is_other_trade else outcome

    def wait_for_resolution(
        self, sender: str, status: PaymentStatus, *, timeout: float = DEFAULT_TIMEOUT, max_risk: float = 1.0
    ) -> PaymentStatus:
        """Returns the outcome of the instruction that `status` reports as `queued`: check `is_final`."""
        parse_address(sender)
        return wait_for_resolution(self.pool, sender, status, timeout, max_risk)

    def list_instructions(
        self, address: str, *, deadline: datetime | None = None, from_number: int = 0, limit: int = 1000
    ) -> InstructionPage:
        """Returns what `address` must pay in, and a page of its open instructions. Ignores those after `deadline`."""
        parse_address(address)
        query = {"from_number": from_number, "limit": limit}
        query |= {"deadline_ms": convert_time("deadline", deadline)} if deadline else {}
        views = self.pool.fetch_from_all(f"accounts/{address}/instructions", query)
        return InstructionPage.from_json(max(views, key=lambda view: view["height"]), self.genesis)

    def get_transaction(self, transaction_id: str) -> TransactionStatus:
        """Returns the most advanced status that any node reports, without waiting. `halted` overrides an outcome."""
        try:
            views = self.pool.fetch_from_all(f"transactions/{_normalize_id(transaction_id)}")
        except RequestError as error:
            if error.code == "mistyped_id":
                raise InvalidInputError(str(error)) from error
            raise
        statuses = map(TransactionStatus.from_json, views)
        status = max(
            statuses,
            key=lambda status: (
                status.reason == "halted",
                status.is_outcome,
                status.status != "unknown",
                bool(status.conflicting_id),
            ),
        )
        if status.position:
            self.pool.check_halts(status.position.height)
        return status

    def find_transfers(self, address: str, reference: str, *, from_height: int | None = None) -> ReferenceMatches:
        """Searches the history of `address` for transfers, sent or received, with any spelling of `reference`."""
        account = fetch_account(self.pool, address)
        if from_height is not None and from_height > account["height"] + 1:
            raise InvalidInputError(f"from_height is {from_height}, expected at most {account['height'] + 1}")
        views = list(search_history(self.pool, address, reference, from_height or 1, account["height"]))
        events = [Event.from_json(view, self.genesis) for view in reversed(views)]
        outcomes = [event.outcome for event in events]
        if from_height is None and self.genesis.is_successor and not any(outcome.is_final for outcome in outcomes):
            cause = "the transfer may have settled on the network that this one has replaced"
            raise UnresolvedError(f"{cause}; from_height=1 ignores that", outcomes, [])
        return ReferenceMatches(events, Freshness.from_json(account))

    def wait_for_outcomes(
        self,
        transaction_ids: Sequence[str],
        *,
        timeout: float = DEFAULT_TIMEOUT,
        max_risk: float = 1.0,
        on_status: StatusCallback | None = None,
    ) -> list[TransactionStatus]:
        """Like `Wallet.settle_transactions`, for transactions that were submitted elsewhere."""
        ids = list(map(_normalize_id, transaction_ids))
        return Settlement(self.pool, ids, [], timeout, max_risk, on_status).wait_for_outcomes()

    def get_latest_cursor(self) -> str:
        """Returns the cursor after the current final block. The cursor of the whole history is `"1-0"`.

        Waits up to `failover_timeout` for a node whose finality advances, because any other node can lack old payments.
        """
        deadline = time.monotonic() + self.pool.failover_timeout
        while True:
            statuses = self.pool.fetch_from_all("status")
            if any(status["withheld_reason"] is None for status in statuses):
                return format_cursor(self.genesis, max(status["final_height"] for status in statuses) + 1)
            if time.monotonic() >= deadline:
                raise RequestError(
                    f"finality is withheld on every reachable node ({statuses[0]['withheld_reason']}), so the current "
                    "height is unknown; retry later"
                )
            time.sleep(SYNC_POLL_INTERVAL)

    def follow_payments(self, addresses: str | Sequence[str], cursor: str) -> EventFollower:
        """Follows the settled transactions that pay any of up to 512 addresses, with only those transfers."""
        return EventFollower(self.pool, addresses, cursor, is_incoming_only=True)

    def follow_events(self, addresses: str | Sequence[str], cursor: str) -> EventFollower:
        """Follows every outcome that involves the addresses, outgoing and rejected ones too."""
        return EventFollower(self.pool, addresses, cursor, is_incoming_only=False)

    def get_receipt(self, outcome: PaymentStatus | TransactionStatus | str, anchor: TrustAnchor | None = None) -> str:
        """Returns the content of a verified receipt file that starts at `anchor`, or at the genesis.

        `outcome` can also be a transaction id, which must have only one payment unless a call has returned that `id`.
        """
        anchor, payment_index = anchor or TrustAnchor.from_genesis(self.genesis), None
        transaction_id = outcome if isinstance(outcome, str) else outcome.id
        if isinstance(transaction_id, PaymentTransactionId):
            payment_index = transaction_id.payment_index
        transaction_id = _normalize_id(transaction_id)
        proof = self.pool.fetch_from_any(f"transactions/{transaction_id}/proof")
        first_epoch, epoch_proofs, byte_count = anchor.checkpoint.epoch, [], 0
        for epoch in range(first_epoch, decode_hex(proof["finality"], FinalityProof.from_reader).statement.epoch):
            epoch_proofs.append(self._get_epoch_proof(epoch))
            byte_count += len(epoch_proofs[-1])
            verify_condition(byte_count <= MAX_FILE_BYTES * 2 // 3, "the receipt is too large; use a later anchor")
        receipt, signer_risk = build_receipt(anchor, proof, first_epoch, epoch_proofs, (), payment_index)
        if signer_risk >= 1:
            state_proofs = select_states(anchor, proof, epoch_proofs, self._find_state_proof)
            receipt, _ = build_receipt(anchor, proof, first_epoch, epoch_proofs, state_proofs, payment_index)
        verify_condition(receipt["summary"]["transaction_id"] == transaction_id, "the proof is of another transaction")
        return format_json(receipt)

    def advance_anchor(self, anchor: TrustAnchor | None = None, epoch: int | None = None) -> TrustAnchor:
        """Verifies the epochs after `anchor` or the genesis, up to `epoch` or the current one."""
        anchor = anchor or TrustAnchor.from_genesis(self.genesis)
        last_epoch = self.pool.fetch_from_any("checkpoint")["epoch"] if epoch is None else epoch
        for next_epoch in range(anchor.checkpoint.epoch, last_epoch):
            anchor, _ = anchor.verify_epochs(next_epoch, [self._get_epoch_proof(next_epoch)])
        epoch_length, final_height = anchor.checkpoint.epoch_length, self.pool.fetch_from_any("status")["final_height"]
        offset = final_height - anchor.checkpoint.epoch * epoch_length
        if offset >= epoch_length:
            return anchor.add_recovery_bases(self._get_epoch_proof(anchor.checkpoint.epoch))
        if offset > 0:
            return anchor.add_recovery_bases(self.pool.fetch_from_any(f"blocks/{final_height}/proof")["proof"])
        return anchor

    def _find_state_proof(self, epoch: int) -> str | None:
        try:
            return str(self.pool.fetch_from_any(f"epochs/{epoch}/state")["proof"])
        except RequestError as error:
            if error.code in (None, "overloaded"):
                raise
            return None

    def _get_epoch_proof(self, epoch: int) -> str:
        return str(self.pool.fetch_from_any(f"epochs/{epoch}/proof")["proof"])


def _normalize_id(transaction_id: str) -> str:
    if not TRANSACTION_ID_PATTERN.fullmatch(transaction_id):
        raise InvalidInputError(f"transaction id is {transaction_id!r:.120}, expected 112 hexadecimal digits")
    return transaction_id.lower()
