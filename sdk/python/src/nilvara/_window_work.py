"""The work that a signer window has included, read from an encoded chain state, as in `window_work.rs`."""

from typing import NamedTuple, Self

from ._encoding import Reader
from ._proofs import SignerTable
from .errors import verify_condition

STATE_VERSIONS = (4, 5)
# The state's mean works have the unit `1 / WORK_SCALE`.
WORK_SCALE = 256


class WindowWork(NamedTuple):
    # The epoch that follows the window.
    epoch: int
    # The mean of rule C6's estimates of the vote work in each epoch, oldest first.
    mean_works: list[float]
    # The included work of each mined epoch, divided by the largest work of one of its votes.
    vote_counts: list[int]

    @classmethod
    def from_chain_state(cls, epoch: int, chain_state: bytes) -> Self:
        reader = Reader(chain_state)
        version = reader.read_integer(1)
        verify_condition(version in STATE_VERSIONS, f"the chain state has version {version}, expected 4 or 5")
        # `recent_votes` and `block_epoch`
        for _ in _read_indexes(reader, 0):
            _skip_list(reader, 48, 8)
        reader.read_bytes(8 * reader.read_integer(1))
        # `boundary`, `table`, `leader_draw` and `next_leader_seed`
        reader.read_bytes(32)
        SignerTable.from_reader(reader)
        for _ in _read_indexes(reader, 32):
            reader.read_optional_hash()
            reader.read_bytes(16)
        reader.read_optional_hash()
        # `retarget` and `work_estimates`
        for _ in _read_indexes(reader, 8):
            _skip_list(reader, 20, 8)
        mean_works = [reader.read_integer(16) / WORK_SCALE for _ in _read_indexes(reader, 0)]
        # `weights`: the founders, the closed epochs, and the previous epoch
        _skip_list(reader, 24, 36)
        vote_counts = []
        for _ in _read_indexes(reader, 0):
            _skip_list(reader, 0, 36)
            vote_counts.append(reader.read_integer(8))
        if reader.read_integer(1):
            _skip_list(reader, 0, 48)
            vote_counts.append(reader.read_integer(16) // max(1, reader.read_integer(8)))
        return cls(epoch, mean_works, vote_counts)


def _read_indexes(reader: Reader, prefix_length: int) -> range:
    """Skips `prefix_length` bytes, and returns the indexes of the list that follows."""
    reader.read_bytes(prefix_length)
    return range(reader.read_integer(4))


def _skip_list(reader: Reader, prefix_length: int, entry_length: int) -> None:
    reader.read_bytes(len(_read_indexes(reader, prefix_length)) * entry_length)
