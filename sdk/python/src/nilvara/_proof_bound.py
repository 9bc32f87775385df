"""The weight that a certificate needs after lost work. `proof_bound.rs` of `nilvara-risk` has the same rules."""

import math
from typing import NamedTuple

from ._proofs import BlockHeader, Checkpoint, FinalityProof
from .genesis import Genesis

EPOCH_WEIGHT = 1 << 31
# Earlier block versions have other weight rules.
FIRST_BOUNDED_VERSION = 3
# The height rate of an epoch whose heights take the block interval.
FULL_HEIGHT_RATE = 1_000_000
MAX_SECURITY_BITS = 100
REFERENCE_DECAY_WINDOWS = 64
VACANT_KEY = b"\2" + bytes(31)

# For each epoch of at most one signer window, oldest first: its boundary's vote work, the window median that sets the
# reference there, and that median's age in epochs.
WorkHistory = tuple[tuple[int, int, int], ...]


class ProofHistory(NamedTuple):
    """What the epoch proofs up to a boundary say about lost work."""

    works: WorkHistory = ()
    # Like `works`, with each epoch's height rate. The proofs cannot tell slow heights from stalls.
    # Epochs of earlier block versions have no entry, and count as without stalls.
    height_rates: WorkHistory = ()
    # The timestamp of that boundary. None if earlier epochs are unknown, in which case all work counts as lost.
    end_time_ms: int | None = None


def append_epoch(genesis: Genesis, history: ProofHistory, boundary: BlockHeader) -> ProofHistory:
    if history.end_time_ms is None:
        return history
    works = _append_work(genesis, history.works, boundary.vote_work, genesis.parameters["window_epochs"] // 2)
    height_rates = history.height_rates
    if boundary.version >= FIRST_BOUNDED_VERSION:
        target_ms = max(1, genesis.parameters["epoch_length"] * genesis.get_block_interval_ms())
        height_rate = FULL_HEIGHT_RATE * target_ms // max(target_ms, abs(boundary.timestamp_ms - history.end_time_ms))
        # The genesis states no height rate, so the median counts from the first epoch on.
        height_rates = _append_work(genesis, height_rates, height_rate, min(len(height_rates), len(works) - 1) // 2)
    return ProofHistory(works, height_rates, boundary.timestamp_ms)


def _append_work(genesis: Genesis, history: WorkHistory, vote_work: int, median_index: int) -> WorkHistory:
    """Returns `history` with the epoch whose boundary has `vote_work`. `median_index` counts in descending order."""
    window_epochs = genesis.parameters["window_epochs"]
    _, peak_work, peak_age = history[-1] if history else (0, 0, 0)
    history = history[max(0, len(history) + 1 - window_epochs) :]
    works = sorted([vote_work, *(entry[0] for entry in history)], reverse=True)
    median_work = works[median_index] if len(works) > median_index else 0
    if median_work >= _apply_decay(genesis, peak_work, peak_age + 1):
        return (*history, (vote_work, median_work, 0))
    return (*history, (vote_work, peak_work, peak_age + 1))


def compute_reported_risk(genesis: Genesis, checkpoint: Checkpoint) -> float:
    """Returns the table's `signer_risk`, or 1 if a key has a third of the weight although no founder had."""
    has_dominant_key = (
        _compute_largest_share(checkpoint.table.signers) >= 1 / 3 > _compute_largest_share(genesis.founders)
    )
    return 1.0 if has_dominant_key else checkpoint.table.signer_risk


def excludes_rivals(
    genesis: Genesis, history: ProofHistory, checkpoint: Checkpoint, proof: FinalityProof, is_chain_unique: bool
) -> bool:
    """Returns whether the verified `proof` has enough weight for the `signer_risk` of `checkpoint` to apply.

    `is_chain_unique` is the result for the proof of the checkpoint's boundary.
    """
    signers = checkpoint.table.signers
    attacker_share, majority_share = _compute_shares(genesis, history, checkpoint)
    if compute_reported_risk(genesis, checkpoint) >= 1:
        key_share = _compute_largest_share(signers)
        attacker_share = max(attacker_share, key_share)
        majority_share += max(0, key_share - genesis.parameters["attacker_share"]) / 2
    signed_share = _sum_weights([signers[index] for index, _ in proof.signatures]) / _sum_weights(signers)
    return signed_share > 1 / 3 + attacker_share and (is_chain_unique or signed_share > majority_share)


def _compute_shares(genesis: Genesis, history: ProofHistory, checkpoint: Checkpoint) -> tuple[float, float]:
    """Returns the attacker's largest share of the table, and the share that has half of the honest hash rate."""
    parameters, table = genesis.parameters, checkpoint.table
    alpha, window_epochs = parameters["attacker_share"], parameters["window_epochs"]
    base_majority, total_weight = (1 + alpha) / 2, _sum_weights(table.signers)
    coverage = total_weight / (EPOCH_WEIGHT * window_epochs)
    if table.signer_risk == 0 or not 3 * alpha < coverage <= 1:
        # The table is the founders' or that of an upgrade.
        return alpha, base_majority
    # A height without a stall takes the block interval, and is assumed to spread within half of the delay bound.
    interval_ms = genesis.get_block_interval_ms()
    genesis_height_rate = FULL_HEIGHT_RATE * interval_ms // max(1, interval_ms + parameters["delay_bound_ms"] // 2)
    lost_share, expected_share = 0.0, alpha
    for age in range(min(checkpoint.epoch, window_epochs)):
        included_share = _compute_ratio(genesis, history.works, parameters["initial_vote_work"], checkpoint.epoch, age)
        if age < len(history.height_rates):
            included_share *= _compute_ratio(genesis, history.height_rates, genesis_height_rate, checkpoint.epoch, age)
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


def _compute_ratio(genesis: Genesis, history: WorkHistory, genesis_value: int, epoch: int, age: int) -> float:
    """Returns the share of its reference that the entry has which `age` others follow before `epoch`."""
    value, peak, peak_age = history[-1 - age] if age < len(history) else (0, 0, 0)
    return min(
        1, value / max(_apply_decay(genesis, peak, peak_age), _apply_decay(genesis, genesis_value, epoch - age), 1)
    )


def _apply_decay(genesis: Genesis, work: int, epoch_count: int) -> float:
    return work * math.exp(-epoch_count / (genesis.parameters["window_epochs"] * REFERENCE_DECAY_WINDOWS))


def _sum_weights(signers: list[tuple[bytes, int]]) -> int:
    return sum(weight for _, weight in signers)


def _compute_largest_share(signers: list[tuple[bytes, int]]) -> float:
    return max((weight for key, weight in signers if key != VACANT_KEY), default=0) / _sum_weights(signers)
