"""The weight that a certificate needs after lost work. `proof_bound.rs` of `nilvara-risk` has the same rules.

A table states its thresholds. For one of block version 3, they are estimated from headers and chain states.
"""

import math
from statistics import median_low
from typing import NamedTuple

from ._proofs import BlockHeader, Checkpoint, FinalityProof
from ._recovery import VACANT_KEY
from ._window_work import WindowWork
from .genesis import Genesis

EPOCH_WEIGHT = 1 << 31
# The unit of the rate and the shares of `TableBounds`.
BOUNDS_SCALE = 1_000_000
# Earlier block versions have other weight rules.
FIRST_BOUNDED_VERSION = 3
# The timestamp of a boundary is limited by those of this many boundaries on each side.
TIMESTAMP_RADIUS = 2
MAX_WORK_ERROR = 1.1
MAX_SECURITY_BITS = 100
REFERENCE_DECAY_WINDOWS = 64

# For each epoch of at most one signer window, oldest first: its boundary's vote work, the window median that sets the
# reference there, and that median's age in epochs.
WorkHistory = tuple[tuple[int, int, int], ...]


class ProofHistory(NamedTuple):
    """What the proofs up to a boundary say about lost work."""

    # Yields the reference hash rate.
    works: WorkHistory = ()
    # Of the latest boundaries, oldest first. Empty if earlier epochs are unknown, so that all work counts as lost.
    timestamps_ms: tuple[int, ...] = ()
    # By ascending epoch. Headers prove no included work, so all work of other epochs counts as lost.
    windows: tuple[WindowWork, ...] = ()


def append_epoch(genesis: Genesis, history: ProofHistory, boundary: BlockHeader) -> ProofHistory:
    if not history.timestamps_ms:
        return history
    kept_timestamps_ms = history.timestamps_ms[-genesis.parameters["window_epochs"] - TIMESTAMP_RADIUS :]
    works = _append_work(genesis, history.works, boundary.vote_work)
    return history._replace(works=works, timestamps_ms=(*kept_timestamps_ms, boundary.timestamp_ms))


def _append_work(genesis: Genesis, history: WorkHistory, vote_work: int) -> WorkHistory:
    """Returns `history` with the epoch whose boundary has `vote_work`."""
    window_epochs = genesis.parameters["window_epochs"]
    _, peak_work, peak_age = history[-1] if history else (0, 0, 0)
    history = history[max(0, len(history) + 1 - window_epochs) :]
    works = sorted([vote_work, *(entry[0] for entry in history)], reverse=True)
    median_work = works[window_epochs // 2] if len(works) > window_epochs // 2 else 0
    if median_work >= _apply_decay(genesis, peak_work, peak_age + 1):
        return (*history, (vote_work, median_work, 0))
    return (*history, (vote_work, peak_work, peak_age + 1))


def compute_reported_risk(genesis: Genesis, checkpoint: Checkpoint) -> float:
    """Returns the table's `signer_risk`, or 1 if a key has a third of the weight and is not exempt."""
    key_share, bounds = _compute_largest_share(checkpoint.table.signers), checkpoint.table.bounds
    # The margin covers the rounding of `attacker_share`.
    is_exempt = bounds is not None and bounds.attacker_share / BOUNDS_SCALE + 1e-5 < key_share
    has_dominant_key = key_share >= 1 / 3 > _compute_largest_share(genesis.founders) and not is_exempt
    return 1.0 if has_dominant_key else checkpoint.table.signer_risk


def compute_signed_share(checkpoint: Checkpoint, proof: FinalityProof) -> float:
    signers = checkpoint.table.signers
    return _sum_weights([signers[index] for index, _ in proof.signatures]) / _sum_weights(signers)


def compute_ambiguous_rate(genesis: Genesis, checkpoint: Checkpoint, ambiguous_rate: float | None) -> float:
    """Returns the reference hash rate that a verifier assumes after a boundary of `checkpoint` that may have a rival.

    `ambiguous_rate` is the result for the previous boundary, if that may have one too.
    """
    if ambiguous_rate is not None:
        return ambiguous_rate
    if checkpoint.table.bounds:
        return checkpoint.table.bounds.reference_hash_rate
    vote_rate = genesis.get_votes_per_block() * 1_000 / genesis.get_block_interval_ms()
    epoch_factor: float = 1 - 1 / (genesis.parameters["window_epochs"] * REFERENCE_DECAY_WINDOWS)
    initial_work: int = genesis.parameters["initial_vote_work"]
    return BOUNDS_SCALE * initial_work * vote_rate * math.pow(epoch_factor, checkpoint.epoch)


def excludes_rivals(
    genesis: Genesis, history: ProofHistory, checkpoint: Checkpoint, proof: FinalityProof, ambiguous_rate: float | None
) -> bool:
    """Returns whether the verified `proof` has enough weight for the `signer_risk` of `checkpoint` to apply.

    `ambiguous_rate` is None if the proof of the checkpoint's boundary excludes rivals.
    """
    if bounds := checkpoint.table.bounds:
        # A rival history may have lowered the reference hash rate.
        rate_share = min(1, bounds.reference_hash_rate / ambiguous_rate) if ambiguous_rate else 1
        attacker_share = bounds.attacker_share / BOUNDS_SCALE / rate_share if rate_share else math.inf
        majority_share = bounds.majority_share / BOUNDS_SCALE + 1 - rate_share
    else:
        attacker_share, majority_share = _compute_shares(genesis, history, checkpoint)
        if compute_reported_risk(genesis, checkpoint) >= 1:
            key_share = _compute_largest_share(checkpoint.table.signers)
            attacker_share = max(attacker_share, key_share)
            majority_share += max(0, key_share - genesis.parameters["attacker_share"]) / 2
    signed_share = compute_signed_share(checkpoint, proof)
    return signed_share > 1 / 3 + attacker_share and (ambiguous_rate is None or signed_share > majority_share)


def _compute_shares(genesis: Genesis, history: ProofHistory, checkpoint: Checkpoint) -> tuple[float, float]:
    """Returns the attacker's largest share of the table, and the share that has half of the honest hash rate."""
    parameters, table = genesis.parameters, checkpoint.table
    alpha, window_epochs = parameters["attacker_share"], parameters["window_epochs"]
    base_majority, total_weight = (1 + alpha) / 2, _sum_weights(table.signers)
    coverage = total_weight / (EPOCH_WEIGHT * window_epochs)
    if table.signer_risk == 0 or not 3 * alpha < coverage <= 1:
        # The table is the founders' or that of an upgrade.
        return alpha, base_majority
    windows = tuple(window for window in history.windows if abs(window.epoch - checkpoint.epoch) < window_epochs)
    history = history._replace(windows=windows)
    lost_share, expected_share = 0.0, alpha
    for age in range(min(checkpoint.epoch, window_epochs)):
        included_share = _compute_included_share(genesis, history, checkpoint.epoch, age)
        lost_share += (1 - included_share) / window_epochs
        expected_share += ((alpha / included_share if included_share > alpha else 1) - alpha) / window_epochs
    vote_count = parameters["epoch_length"] * genesis.get_votes_per_block()
    bits = MAX_SECURITY_BITS + window_epochs * math.log2(vote_count)
    deviation = min(math.sqrt(bits / (2 * window_epochs * vote_count)), coverage / 3 - alpha)
    founders, founding_weight = dict(genesis.founders), _sum_weights(genesis.founders)
    moved_share = sum(
        max(0, weight / total_weight - founders.get(key, 0) / founding_weight) for key, weight in table.signers
    )
    return (
        min((expected_share + deviation) / coverage, alpha + moved_share),
        min((base_majority + lost_share + deviation) / coverage, base_majority + moved_share),
    )


def _compute_included_share(genesis: Genesis, history: ProofHistory, epoch: int, age: int) -> float:
    """Returns the proven share of the reference hash rate in the epoch that `age` others follow before `epoch`."""
    next_epoch = epoch - age
    windows = [window for window in history.windows if 0 <= window.epoch - next_epoch < len(window.mean_works)]
    if not windows or age >= min(len(history.works), len(history.timestamps_ms) - 1):
        return 0
    window_epoch, mean_works, vote_counts = windows[-1]
    window_age = window_epoch - next_epoch
    if window_age >= len(vote_counts):
        # The signers of an upgrade hold the epochs before it, as founders.
        return 1
    past_works = mean_works[: len(mean_works) - window_age]
    _, peak_work, peak_age = history.works[-1 - age]
    # A hash rate that grew within the window is no loss in the earlier epochs. `peak_work` is rounded to an integer.
    reference_work = max(
        min(max(past_works), median_low(mean_works)),
        _apply_decay(genesis, peak_work, peak_age) - 0.5,
        _apply_decay(genesis, genesis.parameters["initial_vote_work"], next_epoch),
    )
    # The unit of a vote count is the epoch's largest vote work, which is at least each of these.
    first_work = history.works[-2 - age][0] if age + 1 < len(history.works) else 1
    unit_work = max(math.floor(past_works[-1] / MAX_WORK_ERROR), first_work)
    duration_ms = max(1, abs(_get_boundary_time(history, age) - _get_boundary_time(history, age + 1)))
    target_count = genesis.get_votes_per_block() * duration_ms / genesis.get_block_interval_ms()
    # The estimates of rule C6 ignore stalls, and the duration rests on few timestamps.
    included_work = min(past_works[-1], vote_counts[-1 - window_age] * unit_work / target_count)
    return min(1, included_work / reference_work) if reference_work > 0 else 0


def _get_boundary_time(history: ProofHistory, age: int) -> int:
    """Returns the time of the boundary that `age` others follow."""
    index = len(history.timestamps_ms) - 1 - age
    radius = min(TIMESTAMP_RADIUS, index, age)
    return median_low(history.timestamps_ms[index - radius : index + radius + 1])


def _apply_decay(genesis: Genesis, work: int, epoch_count: int) -> float:
    return work * math.exp(-epoch_count / (genesis.parameters["window_epochs"] * REFERENCE_DECAY_WINDOWS))


def _sum_weights(signers: list[tuple[bytes, int]]) -> int:
    return sum(weight for _, weight in signers)


def _compute_largest_share(signers: list[tuple[bytes, int]]) -> float:
    return max((weight for key, weight in signers if key != VACANT_KEY), default=0) / _sum_weights(signers)
