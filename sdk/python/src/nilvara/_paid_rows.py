"""Keeps a transfer and a row of `nilvara pay` from paying one invoice.

The derivations are stored formats, which `paid_rows.rs` and `reference.rs` of the Rust crates define.
"""

import re
import unicodedata
from collections.abc import Sequence
from typing import NamedTuple

from ._address import parse_address
from ._batch import LOCK_NAME_LENGTH, PAYMENT_ID_LENGTH, Payment, compute_content_hash
from ._encoding import Domain, Json, compute_hash, encode_string
from ._http import Node
from ._lanes import RETIRED_LANES
from .errors import RequestError
from .genesis import Genesis
from .status import PaymentStatus
from .transaction import Leg, Transfer, compute_lane_key

# Earlier releases replaced the later digits of a number with zeros before they selected its lane.
LANE_DIGIT_COUNT = 15
# Unicode's default ignorable code points, and the control characters that are not whitespace.
INVISIBLE_PATTERN = re.compile(
    "[\x00-\x08\x0e-\x1f\x7f-\x84\x86-\x9f\xad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b-\u180f\u200b-\u200f"
    "\u202a-\u202e\u2060-\u206f\u3164\ufe00-\ufe0f\ufeff\uffa0\ufff0-\ufff8\U0001bca0-\U0001bca3"
    "\U0001d173-\U0001d17a\U000e0000-\U000e0fff]"
)
TYPOGRAPHIC_CHARACTERS = str.maketrans(
    "\u2010\u2011\u2012\u2013\u2014\u2015\u2212\u2018\u2019\u201a\u201b\u201c\u201d\u201e\u201f\u2800",
    "-" * 7 + "'" * 4 + '"' * 4 + " ",
)
LATIN_TEXT_PATTERN = re.compile("[\x00-\u036f\u1e00-\u1eff\u2000-\u2bff\ufffd]*")
QUOTED_PATTERN = re.compile(r'=? ?"((?:[^"]|"")*)"')


def _is_number(text: str) -> bool:
    return text.isascii() and text.isdigit()


def _normalize_reference(reference: str) -> str:
    text = unicodedata.normalize("NFKC", INVISIBLE_PATTERN.sub("", reference)).translate(TYPOGRAPHIC_CHARACTERS)
    text = " ".join(text.split()).lstrip("' ").lower()
    # Some letters have a composed form in lower case only.
    return text.lstrip("0") if _is_number(text) else unicodedata.normalize("NFKC", text)


def _unquote_reference(reference: str) -> str:
    text = _normalize_reference(reference)
    if match := QUOTED_PATTERN.fullmatch(text):
        return _unquote_reference(match[1].replace('""', '"'))
    # The number 0 is a reference, unlike the empty text.
    return "0" if not text and any(map(str.isnumeric, reference)) else text


class Row(NamedTuple):
    """The row without a key that would be the same payment as `transfer`."""

    payment_id: str
    transfer: Transfer
    # Every row of the invoice takes this lock exclusively. It covers the ASCII copies of a reference in Latin script.
    lock_name: bytes

    @classmethod
    def from_transfer(cls, transfer: Transfer, genesis: Genesis) -> "Row | None":
        if not transfer.reference:
            return None
        prefix = parse_address(transfer.recipient) + genesis.get_currency(transfer.asset).to_bytes()
        reference = _unquote_reference(transfer.reference)
        digest = lock_digest = compute_hash(Domain.PAYMENT_ROW, prefix + encode_string(reference))
        if ("?" in reference or not reference.isascii()) and LATIN_TEXT_PATTERN.fullmatch(reference):
            text = _unquote_reference(reference.encode("ascii", "ignore").decode().replace("?", ""))
            lock_digest = compute_hash(Domain.PAYMENT_ROW, prefix + encode_string(text))
        return cls(digest[:PAYMENT_ID_LENGTH].hex(), transfer, lock_digest[:LOCK_NAME_LENGTH])

    @classmethod
    def from_payment(cls, payment: Payment, genesis: Genesis) -> "Row | None":
        """`payment` is decoded, so it has its legs."""
        if len(payment.legs) != 1:
            return None
        leg = Leg.from_json(payment.legs[0], genesis)
        row = cls.from_transfer(Transfer(leg.recipient, leg.asset, leg.amount, leg.reference), genesis)
        return row if row and row.payment_id != payment.id.hex() else None

    def is_id_taken(self, status: PaymentStatus, node: Node, genesis: Genesis, timeout: float) -> bool:
        """Returns whether the block of `status` shows that `payment_id` pays something else, as an edited draft can."""
        if not (status.is_final or status.is_queued) or not status.position or status.reuse_height is not None:
            return False
        if status.content_hash == compute_content_hash(self.transfer.to_operation(genesis)):
            return False
        views = []
        for event in _fetch_events(node, status.position.height, status.position.transaction_index, timeout):
            if event["id"] == status.transaction_id:
                views += [view for view in event["transfers"] if view.get("payment_id") == self.payment_id]
                instructions = [view for view in event.get("instructions", []) if view["payment_id"] == self.payment_id]
                views += [view for instruction in instructions for view in instruction["legs"]]
        legs = [Leg.from_json(view, genesis) for view in views]
        rows = [
            Row.from_transfer(Transfer(leg.recipient, leg.asset, leg.amount, leg.reference), genesis) for leg in legs
        ]
        return bool(rows) and not any(row and row.payment_id == self.payment_id for row in rows)

    def list_retired_lanes(self) -> set[int]:
        """Returns the lanes in which the releases `c5a38ba` and `9d47542` signed the row."""
        recipient, reference, lanes = parse_address(self.transfer.recipient), self.transfer.reference, set()
        for text in (_unquote_reference(reference), _normalize_reference(reference)):
            lane_text = text[:LANE_DIGIT_COUNT].ljust(len(text), "0").lstrip("0") if _is_number(text) else text
            digest = compute_hash(Domain.BULK_PAYMENT_LANE, recipient + encode_string(lane_text))
            lanes.add(RETIRED_LANES[int.from_bytes(digest[:8]) % len(RETIRED_LANES)])
        return lanes


class LegacyRows:
    """The rows that releases before block version 4 have paid for one account. They have no payment id."""

    def __init__(self, genesis: Genesis, address: str) -> None:
        self._genesis, self._address = genesis, address
        # The retired lanes that the account has used, which no later block changes.
        self._lanes: set[int] | None = None

    def find_rows(
        self, node: Node, rows: Sequence[Row], checked_height: int, from_height: int | None, timeout: float
    ) -> dict[str, str]:
        """Maps the `payment_id` of each paid row to its transaction. `node` has the upgrade by `checked_height`.

        For an account without such lanes, only the first call sends a request.
        """
        if self._lanes is None:
            account = node.fetch_json(f"accounts/{self._address}", timeout=timeout)
            if account["height"] < checked_height:
                raise RequestError(f"the final height of {node.url} is below {checked_height}", "syncing")
            self._lanes = {view["lane"] for view in account["lanes"] if view["lane"] in RETIRED_LANES}
        if not (rows := [row for row in rows if self._lanes and self._lanes & row.list_retired_lanes()]):
            return {}
        queries = [
            {"recipient": recipient, "asset": self._genesis.get_currency(asset).code, "reference": reference}
            for _, (recipient, asset, _, reference), _ in rows
        ]
        path, body = f"accounts/{self._address}/references/lookup", {"queries": queries, "from_height": from_height}
        sender, transaction_ids = parse_address(self._address), {}
        for row, matches in zip(rows, node.fetch_json(path, None, body, timeout)["results"], strict=True):
            lane_keys = tuple(compute_lane_key(sender, lane).hex() for lane in row.list_retired_lanes())
            for match in matches:
                position = match["position"]
                if position and match["transaction_id"].startswith(lane_keys) and not _has_key(node, position, timeout):
                    transaction_ids[row.payment_id] = match["transaction_id"]
        return transaction_ids


def _has_key(node: Node, position: dict[str, int], timeout: float) -> bool:
    """A payment with a key can be in a row's lane, and has a nonce. Without its block, it may be the row."""
    events = _fetch_events(node, position["height"], position["index"], timeout)
    return any(event.get("nonce") is not None for event in events)


def _fetch_events(node: Node, height: int, index: int, timeout: float) -> list[Json]:
    """Returns the event at that position, or none if `node` lacks the block."""
    try:
        page = node.fetch_json(f"blocks/{height}/transactions", {"from_index": index, "limit": 1}, None, timeout)
    except RequestError as error:
        if error.code != "history_unavailable":
            raise
        return []
    return list(page["events"])
