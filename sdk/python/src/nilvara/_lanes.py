"""Reads what a signer needs from the nodes: free sequence numbers and expiry heights."""

import math
import secrets

from ._address import parse_address
from ._encoding import Json
from ._nodes import NodePool
from .errors import InvalidInputError

WALLET_LANES = range(31_744)
# Earlier releases signed their keyed payments in these lanes. No block of version 4 contains them.
RETIRED_LANES = range(WALLET_LANES.stop, 1 << 15)
DRAFT_LANES = range(RETIRED_LANES.stop, 1 << 16)
POLICY_LANE = DRAFT_LANES[-1]
# From block version 5 on, an expiry height with this bit has a ledger time in its other bits.
EXPIRY_TIME_FLAG = 1 << 63


def fetch_account(pool: NodePool, address: str) -> Json:
    """Returns the answer with the highest final height."""
    parse_address(address)
    views = pool.fetch_from_all(f"accounts/{address}")
    pool.check_halts()
    return pool.record_fees(max(views, key=lambda view: (view["height"], not view.get("withheld_reason"))))


def get_lane_state(pool: NodePool, address: str, lane: int) -> tuple[int, list[range]]:
    """Returns the next free sequence number, and the lower ones that no reachable node has, final or pending."""
    accounts = pool.fetch_from_all(f"accounts/{address}")
    pool.record_fees(max(accounts, key=lambda view: view["height"]))
    views = [view for account in accounts for view in account["lanes"] if view["lane"] == lane]
    next_sequence, gaps = max((view["next_sequence"] for view in views), default=0), []
    ranges = [(pending["first"], pending["last"]) for view in views for pending in view["pending_sequences"]]
    for first, last in sorted(ranges):
        if first > next_sequence:
            gaps.append(range(next_sequence, first))
        next_sequence = max(next_sequence, last + 1)
    return next_sequence, gaps


def select_draft_lane() -> int:
    """Returns a random lane that wallets never use, so that drafts can settle in any order."""
    return secrets.choice(range(DRAFT_LANES.start, POLICY_LANE))


def select_policy_slot(account: Json) -> tuple[int, int]:
    """Returns the lane and sequence number that make a policy change a compare-and-swap on the state in `account`."""
    return POLICY_LANE, next((view["next_sequence"] for view in account["lanes"] if view["lane"] == POLICY_LANE), 0)


def check_validity(validity: float) -> None:
    if not 0 < validity < 2**32:
        raise InvalidInputError(f"validity is {validity}, expected a positive number of seconds below 2^32")


def compute_expiry_height(pool: NodePool, validity: float) -> int:
    """Returns the ledger time after `validity` seconds, or before block version 5 the height at the measured rate."""
    check_validity(validity)
    rate = pool.record_fees(max(pool.fetch_from_all("height-rate"), key=lambda view: view["tip_height"]))
    if "tip_time_ms" in rate:
        return EXPIRY_TIME_FLAG + int(rate["tip_time_ms"]) + math.ceil(validity * 1000)
    return int(rate["tip_height"] + math.ceil(validity * 1000 / rate["height_interval_ms"]))
