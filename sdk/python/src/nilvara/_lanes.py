"""Reads what a signer needs from the nodes: free sequence numbers and expiry heights."""

import math
import secrets

from ._address import parse_address, parse_recipient
from ._encoding import Json
from ._nodes import NodePool
from .errors import InvalidInputError
from .exchange import EXCHANGE_LANES, Offer, OfferLeg
from .genesis import Amount

POLICY_LANE = EXCHANGE_LANES[-1]
# An address, and the currency and amount that it pays.
Payer = tuple[str, str, Amount]


def fetch_account(pool: NodePool, address: str) -> Json:
    """Returns the answer with the highest final height."""
    parse_address(address)
    return max(pool.fetch_from_all(f"accounts/{address}"), key=lambda view: view["height"])


def get_lane_state(pool: NodePool, address: str, lane: int) -> tuple[int, list[range]]:
    return merge_lane_views(pool.fetch_from_all(f"accounts/{address}"), lane)


def merge_lane_views(accounts: list[Json], lane: int) -> tuple[int, list[range]]:
    """Returns the next free sequence number, and the lower ones that no reachable node has, final or pending."""
    views = [view for account in accounts for view in account["lanes"] if view["lane"] == lane]
    next_sequence, gaps = max((view["next_sequence"] for view in views), default=0), []
    ranges = [(pending["first"], pending["last"]) for view in views for pending in view["pending_sequences"]]
    for first, last in sorted(ranges):
        if first > next_sequence:
            gaps.append(range(next_sequence, first))
        next_sequence = max(next_sequence, last + 1)
    return next_sequence, gaps


def select_draft_lane(pool: NodePool, address: str) -> int | None:
    """Returns a random lane that payments never use. In a full ledger, returns one that `address` has, if any."""
    account = fetch_account(pool, address)
    if not account["should_reuse_lanes"]:
        return secrets.choice(range(EXCHANGE_LANES.start, POLICY_LANE))
    lanes = [int(view["lane"]) for view in account["lanes"] if view["lane"] in EXCHANGE_LANES and view["next_sequence"]]
    return secrets.choice(lanes) if lanes else None


def select_policy_slot(account: Json) -> tuple[int, int]:
    """Returns the lane and sequence number that make a policy change a compare-and-swap on the state in `account`."""
    lane = account.get("policy_lane", POLICY_LANE)
    return lane, next((view["next_sequence"] for view in account["lanes"] if view["lane"] == lane), 0)


def compute_expiry_height(pool: NodePool, validity: float) -> int:
    """Returns the height that the chain reaches after `validity` seconds, at the measured rate."""
    if not 0 < validity < 2**32:
        raise InvalidInputError(f"validity is {validity}, expected a positive number of seconds below 2^32")
    rate = max(pool.fetch_from_all("height-rate"), key=lambda view: view["tip_height"])
    return int(rate["tip_height"] + math.ceil(validity * 1000 / rate["height_interval_ms"]))


def create_unsigned_offer(pool: NodePool, maker: Payer, taker: Payer, reference: str, validity: float) -> Offer:
    def create_leg(address: str, asset: str, amount: Amount) -> OfferLeg:
        parse_recipient(address)
        currency = pool.genesis.get_currency(asset)
        return OfferLeg(address.lower(), currency.code, currency.to_major_units(currency.to_minor_units(amount)))

    legs, lane = (create_leg(*maker), create_leg(*taker)), select_draft_lane(pool, taker[0]) or EXCHANGE_LANES[0]
    expiry_height = compute_expiry_height(pool, validity)
    return Offer(pool.genesis, *legs, reference, lane, get_lane_state(pool, taker[0], lane)[0], expiry_height)
