#!/usr/bin/env python3
"""Breadth-first search of the payment id rules for one sender.

The leader includes any signed batch at any valid height, and a look-up may use any earlier final height. Anyone may
send a Retain at any time, and its record may expire at any time. Only the latest call reports: earlier calls have
crashed, and their signed batches remain valid.

The exit code is 1 if a sound configuration has a violation, or if one that omits a rule lacks its expected violation.
"""

import argparse
import sys
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, replace
from enum import Enum, auto
from itertools import product
from multiprocessing import Pool
from typing import Literal, NamedTuple

Action = Literal["transfer", "other_transfer", "cancel", "close"]
Status = Literal["settled", "cancelled", "rejected", "expired"]
TERMINAL_STATUSES = ("settled", "cancelled")
TRANSFERS = ("transfer", "other_transfer")
RETAINED_ID = "a"


class Rule(Enum):
    """A rule that a configuration can omit, to show that it is necessary."""

    LOOK_UP_BEFORE_SIGNING = auto()
    INCOMPLETE_INDEX_ANSWERS_UNKNOWN = auto()
    REPORT_ONLY_OWN_REJECTION = auto()
    COMPARE_CONTENT_AFTER_WAITING = auto()
    ONLY_LONG_LIVED_BATCH_USES_RECORD = auto()
    SEED_RECORD_FROM_WINDOW = auto()
    RECREATE_EXPIRED_RECORD = auto()
    UPGRADE_LIMITS_WINDOW = auto()
    UPGRADE_LIMITS_RECORD = auto()
    SHARED_LANES_END_AT_UPGRADE = auto()
    REFERENCE_LOOKUP_LIMITS_CHECKED_HEIGHT = auto()
    ATOMIC_BATCH_IS_NEVER_SKIPPED_IN_PART = auto()
    ATOMIC_CALL_SIGNS_NO_SUBSET = auto()
    COSIGNER_VERIFIES_CHECKED_HEIGHT = auto()


class Violation(Enum):
    PAID_TWICE = auto()
    CANCELLED_AND_SETTLED = auto()
    SETTLED_AFTER_UNPAID_REPORT = auto()
    REPORTED_OTHER_CONTENT = auto()
    INCLUDED_TWICE = auto()
    INCLUDED_AFTER_LAST_HEIGHT = auto()
    ATOMIC_CALL_SETTLED_IN_PART = auto()


class Batch(NamedTuple):
    action: Action
    ids: str
    checked_height: int
    last_height: int  # The end of the window, or the model's last height if the batch is long-lived.
    nonce: int


class Outcome(NamedTuple):
    height: int
    payment_id: str
    status: Status
    batch: Batch | None  # None for a transaction of an earlier block version.


class Record(NamedTuple):
    """The retention record of RETAINED_ID. It accounts for every outcome above `covered_height`."""

    covered_height: int
    outcome_height: int
    is_expired: bool = False


class State(NamedTuple):
    height: int = 0
    outcomes: tuple[Outcome, ...] = ()
    batches: tuple[Batch, ...] = ()
    record: Record | None = None
    unpaid_ids: frozenset[str] = frozenset()


@dataclass(frozen=True)
class Config:
    name: str
    actions: tuple[Action, ...] = ("transfer",)
    id_sets: tuple[str, ...] = ("a",)
    window: int = 2
    max_height: int = 6
    max_calls: int = 3
    upgrade_height: int = 0
    is_atomic: bool = False
    has_retention: bool = False
    has_faulty_proposer: bool = False
    omitted_rule: Rule | None = None

    def has(self, rule: Rule) -> bool:
        return rule != self.omitted_rule


Step = tuple[str, State | Violation]


def find_outcome(state: State, payment_id: str, from_height: int, to_height: int) -> Outcome | None:
    """Return the index's answer: the first terminal outcome in the range, or else the latest."""
    outcomes = [o for o in state.outcomes if o.payment_id == payment_id and from_height <= o.height <= to_height]
    return next((o for o in outcomes if o.status in TERMINAL_STATUSES), outcomes[-1] if outcomes else None)


def get_window_outcome_height(config: Config, state: State, payment_id: str, height: int) -> int:
    """Return the id's last outcome height in the ledger's window during block `height`, or 0."""
    heights = (o.height for o in state.outcomes if o.payment_id == payment_id and o.batch)
    return max((h for h in heights if h > height - config.window), default=0)


def get_remembered_outcome_height(config: Config, state: State, batch: Batch, payment_id: str) -> int | None:
    """Return the id's last outcome height for the next block, or None if it is forgotten since `checked_height`."""
    height = state.height + 1
    is_after_upgrade = batch.checked_height >= config.upgrade_height
    if height <= batch.checked_height + config.window and (
        is_after_upgrade or not config.has(Rule.UPGRADE_LIMITS_WINDOW)
    ):
        return get_window_outcome_height(config, state, payment_id, height)
    record = state.record
    if payment_id != RETAINED_ID or not record or record.is_expired or batch.checked_height < record.covered_height:
        return None
    return record.outcome_height if is_after_upgrade or not config.has(Rule.UPGRADE_LIMITS_RECORD) else None


def select_executed_ids(config: Config, state: State, batch: Batch) -> list[str]:
    """Return the ids that get an outcome if the next block includes `batch`. With none, the batch is invalid."""
    height = state.height + 1
    if height <= batch.checked_height or (
        height > batch.last_height and config.has(Rule.ONLY_LONG_LIVED_BATCH_USES_RECORD)
    ):
        return []
    ids = []
    for payment_id in batch.ids:
        outcome_height = get_remembered_outcome_height(config, state, batch, payment_id)
        if outcome_height is None:
            return []
        if outcome_height <= batch.checked_height:
            ids.append(payment_id)
        elif config.is_atomic and config.has(Rule.ATOMIC_BATCH_IS_NEVER_SKIPPED_IN_PART):
            return []
    return ids


def append_block(state: State, outcomes: tuple[Outcome, ...]) -> State | Violation:
    for outcome in outcomes:
        earlier = find_outcome(state, outcome.payment_id, 1, state.height)
        statuses = {outcome.status, earlier.status if earlier else None}
        if earlier and earlier.status == outcome.status == "settled":
            return Violation.PAID_TWICE
        if statuses == set(TERMINAL_STATUSES):
            return Violation.CANCELLED_AND_SETTLED
        if outcome.status == "settled" and outcome.payment_id in state.unpaid_ids:
            return Violation.SETTLED_AFTER_UNPAID_REPORT
        if outcome.batch and any(o.batch == outcome.batch for o in state.outcomes):
            return Violation.INCLUDED_TWICE
        if outcome.batch and outcome.height > outcome.batch.last_height:
            return Violation.INCLUDED_AFTER_LAST_HEIGHT
    record = state.record
    if record and not record.is_expired and any(o.payment_id == RETAINED_ID for o in outcomes):
        record = record._replace(outcome_height=state.height + 1)
    return state._replace(height=state.height + 1, outcomes=state.outcomes + outcomes, record=record)


def generate_statuses(config: Config, action: Action, id_count: int) -> Iterator[tuple[Status, ...]]:
    """A transfer after its deadline is not distinguished from a rejected one."""
    choices: tuple[Status, ...] = ("settled", "rejected")
    if action not in TRANSFERS:
        choices = ("cancelled",) if action == "cancel" else ("expired",)
    for statuses in product(choices, repeat=id_count):
        if not config.is_atomic or len(set(statuses)) == 1:
            yield statuses


def generate_blocks(config: Config, state: State) -> Iterator[Step]:
    height = state.height + 1
    if height > config.max_height:
        return
    yield f"block {height}: empty", append_block(state, ())
    is_lane_valid = height <= config.upgrade_height or not config.has(Rule.SHARED_LANES_END_AT_UPGRADE)
    if is_lane_valid and all(o.batch for o in state.outcomes):
        yield (
            f"block {height}: an old transaction settles",
            append_block(state, (Outcome(height, "a", "settled", None),)),
        )
    if height <= config.upgrade_height:
        return
    for batch in state.batches:
        ids = select_executed_ids(config, state, batch)
        for statuses in generate_statuses(config, batch.action, len(ids)) if ids else ():
            outcomes = tuple(Outcome(height, i, status, batch) for i, status in zip(ids, statuses, strict=True))
            label = f"block {height}: batch {batch.nonce}, {ids} {statuses}"
            if config.is_atomic and "settled" in statuses and "".join(ids) != config.id_sets[0]:
                yield label, Violation.ATOMIC_CALL_SETTLED_IN_PART
            yield label, append_block(state, outcomes)


def generate_retentions(config: Config, state: State) -> Iterator[Step]:
    """A Retain executes at the end of the current block. An expired record stays stored, and gets no updates."""
    if not config.has_retention or state.height <= config.upgrade_height:
        return
    record = state.record
    if record and not record.is_expired:
        yield "the record expires", state._replace(record=record._replace(is_expired=True))
    elif record and not config.has(Rule.RECREATE_EXPIRED_RECORD):
        yield "Retain extends the expired record", state._replace(record=record._replace(is_expired=False))
    else:
        outcome_height = get_window_outcome_height(config, state, RETAINED_ID, state.height)
        record = Record(state.height - config.window, outcome_height if config.has(Rule.SEED_RECORD_FROM_WINDOW) else 0)
        yield "Retain creates the record", state._replace(record=record)


def look_up_open_ids(config: Config, state: State, ids: str, node_height: int) -> Iterator[str]:
    """Yield each subset of `ids` that a look-up at `node_height` can show as neither settled nor cancelled."""
    first_heights = (1,) if config.has(Rule.INCOMPLETE_INDEX_ANSWERS_UNKNOWN) else (1, node_height)
    for first_height in first_heights:
        outcomes = {i: find_outcome(state, i, first_height, node_height) for i in ids}
        yield "".join(i for i, outcome in outcomes.items() if not outcome or outcome.status not in TERMINAL_STATUSES)
    if not config.has(Rule.LOOK_UP_BEFORE_SIGNING):
        yield ids
    # Old rows are found by a second request, which a node at height 0 may answer.
    if not config.has(Rule.REFERENCE_LOOKUP_LIMITS_CHECKED_HEIGHT) and not any(o.batch for o in state.outcomes):
        yield ids


def generate_checked_heights(config: Config, node_height: int) -> range:
    """Return the values of `checked_height` that an honest signer approves after a look-up at `node_height`."""
    if not config.has_faulty_proposer:
        return range(node_height, node_height + 1)
    return range(node_height + 1 if config.has(Rule.COSIGNER_VERIFIES_CHECKED_HEIGHT) else config.max_height)


def generate_calls(config: Config, state: State) -> Iterator[Step]:
    if len(state.batches) == config.max_calls:
        return
    for action, ids, node_height in product(config.actions, config.id_sets, range(state.height + 1)):
        for open_ids in look_up_open_ids(config, state, ids, node_height):
            is_atomic_transfer = config.is_atomic and action in TRANSFERS
            if is_atomic_transfer and ids != config.id_sets[0]:
                continue
            if not open_ids or (
                is_atomic_transfer and open_ids != ids and config.has(Rule.ATOMIC_CALL_SIGNS_NO_SUBSET)
            ):
                continue
            unpaid_ids = state.unpaid_ids - set(open_ids) if action in TRANSFERS else state.unpaid_ids
            for checked_height in generate_checked_heights(config, node_height):
                last_heights = [checked_height + config.window]
                if config.has_retention and action in TRANSFERS:
                    last_heights.append(config.max_height)
                for last_height in last_heights:
                    batch = Batch(action, open_ids, checked_height, last_height, len(state.batches))
                    yield f"sign {batch}", state._replace(batches=(*state.batches, batch), unpaid_ids=unpaid_ids)


def generate_reports(config: Config, state: State) -> Iterator[Step]:
    if not state.batches:
        return
    batch = state.batches[-1]
    for payment_id, node_height in product(batch.ids, range(batch.checked_height + 1, state.height + 1)):
        outcome = find_outcome(state, payment_id, 1, node_height)
        if not outcome:
            continue
        label = f"report {payment_id} {outcome.status} at height {node_height}"
        if outcome.status == "settled":
            is_other_content = outcome.batch and batch.action in TRANSFERS and outcome.batch.action != batch.action
            if is_other_content and not config.has(Rule.COMPARE_CONTENT_AFTER_WAITING):
                yield label, Violation.REPORTED_OTHER_CONTENT
        elif outcome.batch == batch or not config.has(Rule.REPORT_ONLY_OWN_REJECTION):
            if any(o.payment_id == payment_id and o.status == "settled" for o in state.outcomes):
                yield label, Violation.SETTLED_AFTER_UNPAID_REPORT
            yield label, state._replace(unpaid_ids=state.unpaid_ids | {payment_id})


def search_states(config: Config) -> tuple[int, Violation | None, list[str]]:
    """Return the state count, and the first violation with its shortest trace."""
    parents: dict[State, tuple[State, str] | None] = {State(): None}
    frontier = deque(parents)
    while frontier:
        state = frontier.popleft()
        for generate_steps in (generate_calls, generate_reports, generate_retentions, generate_blocks):
            for label, successor in generate_steps(config, state):
                if isinstance(successor, Violation):
                    trace = [label]
                    while parent := parents[state]:
                        state, label = parent
                        trace.append(label)
                    return len(parents), successor, trace[::-1]
                if successor not in parents:
                    parents[successor] = (state, label)
                    frontier.append(successor)
    return len(parents), None, []


SINGLE = Config("one id", actions=("transfer", "other_transfer", "cancel", "close"), max_height=5)
OVERLAP = Config("overlapping batches", actions=("transfer", "close"), id_sets=("ab", "a", "b"), max_height=3)
ATOMIC = replace(OVERLAP, name="atomic batches", actions=("transfer", "cancel", "close"), is_atomic=True, max_height=4)
RETENTION = Config("retention", actions=("transfer", "cancel", "close"), has_retention=True, max_calls=2, max_height=7)
UPGRADE = replace(RETENTION, name="upgrade", upgrade_height=2)
COSIGNER = replace(RETENTION, name="faulty proposer of a draft or offer", has_faulty_proposer=True, max_height=6)

CASES: list[tuple[Config, Violation | None]] = [
    *((config, None) for config in (SINGLE, OVERLAP, ATOMIC, RETENTION, UPGRADE, COSIGNER)),
    *(
        (replace(config, omitted_rule=rule), violation)
        for config, rule, violation in (
            (Config("transfers"), Rule.LOOK_UP_BEFORE_SIGNING, Violation.PAID_TWICE),
            (Config("transfers"), Rule.INCOMPLETE_INDEX_ANSWERS_UNKNOWN, Violation.PAID_TWICE),
            (Config("transfers"), Rule.REPORT_ONLY_OWN_REJECTION, Violation.SETTLED_AFTER_UNPAID_REPORT),
            (SINGLE, Rule.COMPARE_CONTENT_AFTER_WAITING, Violation.REPORTED_OTHER_CONTENT),
            (RETENTION, Rule.ONLY_LONG_LIVED_BATCH_USES_RECORD, Violation.INCLUDED_AFTER_LAST_HEIGHT),
            (RETENTION, Rule.SEED_RECORD_FROM_WINDOW, Violation.PAID_TWICE),
            (RETENTION, Rule.RECREATE_EXPIRED_RECORD, Violation.PAID_TWICE),
            (UPGRADE, Rule.UPGRADE_LIMITS_WINDOW, Violation.PAID_TWICE),
            (UPGRADE, Rule.UPGRADE_LIMITS_RECORD, Violation.PAID_TWICE),
            (UPGRADE, Rule.SHARED_LANES_END_AT_UPGRADE, Violation.PAID_TWICE),
            (UPGRADE, Rule.REFERENCE_LOOKUP_LIMITS_CHECKED_HEIGHT, Violation.PAID_TWICE),
            (ATOMIC, Rule.ATOMIC_BATCH_IS_NEVER_SKIPPED_IN_PART, Violation.ATOMIC_CALL_SETTLED_IN_PART),
            (ATOMIC, Rule.ATOMIC_CALL_SIGNS_NO_SUBSET, Violation.ATOMIC_CALL_SETTLED_IN_PART),
            (COSIGNER, Rule.COSIGNER_VERIFIES_CHECKED_HEIGHT, Violation.PAID_TWICE),
        )
    ),
]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--traces", action="store_true", help="also print the traces of expected violations")
    arguments = parser.parse_args()
    failure_count = 0
    with Pool(2) as pool:
        results = pool.imap(search_states, [config for config, _ in CASES])
        for (config, expected), (state_count, violation, trace) in zip(CASES, results, strict=True):
            name = f"{config.name} without {config.omitted_rule.name}" if config.omitted_rule else config.name
            print(f"{name}: {violation.name if violation else 'safe'}, {state_count:,} states", flush=True)
            if violation != expected:
                failure_count += 1
                print(f"  FAILED: expected {expected.name if expected else 'no violation'}")
            if violation != expected or arguments.traces:
                print("".join(f"    {label}\n" for label in trace), end="")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
