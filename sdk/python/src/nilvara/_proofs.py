"""Proofs of finality, of epoch changes, and of a transaction's position in a block."""

import struct
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Any, NamedTuple, Self

from ._encoding import FORMAT_VERSION, Domain, Reader, compute_hash, encode_list
from ._recovery import VACANT_KEY, RecoveryCertificate
from ._signatures import is_valid_signature
from .errors import verify_condition
from .genesis import Genesis

COMMIT_PHASE = 1
# version, height, parent, timestamp_ms, vote_work, leader, body_hash, then the payload's count, root and rejections
BLOCK_HEADER_LAYOUT = struct.Struct("<BQ32sQQ32s32sI32s32s")
# epoch, boundary, height, block, phase
STATEMENT_LAYOUT = struct.Struct("<Q32sQ32sB")
# signer index, signature
SIGNATURE_LAYOUT = struct.Struct("<H64s")
# public key, weight
SIGNER_LAYOUT = struct.Struct("<32sQ")
RISK_LAYOUT = struct.Struct("<d")
# Takes the position of `signer_risk` in a table with bounds, and is followed by both.
TABLE_BOUNDS_MARKER = -1.0
# The low and the high half of reference_hash_rate, mined_share, attacker_share, majority_share
BOUNDS_LAYOUT = struct.Struct("<QQIII")
# network_id, epoch_length, epoch, boundary
CHECKPOINT_LAYOUT = struct.Struct("<32sQQ32s")
# The first version whose header ends with the base fee.
BASE_FEE_BLOCK_VERSION = 4


class BlockHeader(NamedTuple):
    version: int
    hash: bytes
    height: int
    parent: bytes
    timestamp_ms: int
    vote_work: int
    transaction_count: int
    transactions_root: bytes
    rejections_hash: bytes
    chain_state_hash: bytes | None
    next_table_hash: bytes | None

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        start_offset = reader.offset
        version, height, parent, timestamp_ms, vote_work, *_, count, root, rejections_hash = reader.read_fields(
            BLOCK_HEADER_LAYOUT
        )
        _state_root, *optional_hashes = (reader.read_optional_hash() for _ in range(3))
        if version >= BASE_FEE_BLOCK_VERSION:
            reader.read_integer(8)
        block_hash = compute_hash(Domain.BLOCK_HEADER, reader.get_bytes_since(start_offset))
        return cls(
            version, block_hash, height, parent, timestamp_ms, vote_work, count, root, rejections_hash, *optional_hashes
        )


class Statement(NamedTuple):
    epoch: int
    boundary: bytes
    height: int
    block: bytes
    phase: int


class FinalityProof(NamedTuple):
    """Consecutive headers from the proven block up to the block of a commit certificate."""

    headers: list[BlockHeader]
    statement: Statement
    signatures: list[tuple[Any, ...]]
    # The recoveries of the epoch that lead to the certificate's signers, oldest first.
    recoveries: tuple[RecoveryCertificate, ...] = ()

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        header_count, recoveries = reader.read_integer(4), list[RecoveryCertificate]()
        # A proof has a header, so a count of 0 announces recoveries.
        if not header_count:
            recoveries = [RecoveryCertificate.from_reader(reader) for _ in range(reader.read_integer(4))]
            header_count = reader.read_integer(4)
            verify_condition(bool(recoveries and header_count), "the proof has no header or no recovery")
        headers = [BlockHeader.from_reader(reader) for _ in range(header_count)]
        statement, signatures = Statement(*reader.read_fields(STATEMENT_LAYOUT)), reader.read_records(SIGNATURE_LAYOUT)
        return cls(headers, statement, signatures, tuple(recoveries))

    @property
    def needs_confirmation(self) -> bool:
        return any(recovery.needs_confirmation for recovery in self.recoveries)


class StateProof(NamedTuple):
    """The chain state after a block at a snapshot height."""

    header: BlockHeader
    chain_state: bytes
    # None for a boundary, which the checkpoint names.
    finality: FinalityProof | None

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        header, chain_state = BlockHeader.from_reader(reader), reader.read_bytes(reader.read_integer(4))
        option_tag = reader.read_integer(1)
        verify_condition(option_tag <= 1, f"an option has the tag {option_tag}, expected 0 or 1")
        return cls(header, chain_state, FinalityProof.from_reader(reader) if option_tag else None)


class TableBounds(NamedTuple):
    """Millionths of an attempt per second, and of the table's weight."""

    reference_hash_rate: int
    mined_share: int
    attacker_share: int
    majority_share: int

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        low, high, *shares = reader.read_fields(BOUNDS_LAYOUT)
        return cls(high << 64 | low, *shares)


class SignerTable(NamedTuple):
    signers: list[tuple[Any, ...]]
    signer_risk: float
    # None for the genesis, and after a boundary below block version 4.
    bounds: TableBounds | None = None

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        signers, (signer_risk,) = reader.read_records(SIGNER_LAYOUT), reader.read_fields(RISK_LAYOUT)
        if signer_risk != TABLE_BOUNDS_MARKER:
            return cls(signers, signer_risk)
        return cls(signers, reader.read_fields(RISK_LAYOUT)[0], TableBounds.from_reader(reader))

    def to_bytes(self) -> bytes:
        signers = encode_list([SIGNER_LAYOUT.pack(*signer) for signer in self.signers])
        if self.bounds is None:
            return signers + RISK_LAYOUT.pack(self.signer_risk)
        high, low = divmod(self.bounds.reference_hash_rate, 1 << 64)
        risk = RISK_LAYOUT.pack(TABLE_BOUNDS_MARKER) + RISK_LAYOUT.pack(self.signer_risk)
        return signers + risk + BOUNDS_LAYOUT.pack(low, high, *self.bounds[1:])

    def verify_certificate(self, proof: FinalityProof) -> None:
        indexes = [index for index, _ in proof.signatures]
        is_ascending = all(left < right for left, right in pairwise([*indexes, len(self.signers)]))
        verify_condition(is_ascending, "the certificate's signer indexes are unknown or not strictly ascending")
        weight, total = sum(self.signers[index][1] for index in indexes), sum(signer[1] for signer in self.signers)
        verify_condition(3 * weight > 2 * total, f"the certificate has weight {weight} of {total}, expected over 2/3")
        message = compute_hash(Domain.STATEMENT, STATEMENT_LAYOUT.pack(*proof.statement))
        for index, signature in proof.signatures:
            is_signed = is_valid_signature(self.signers[index][0], message, signature)
            verify_condition(is_signed, f"the signature of signer {index} is invalid")


@dataclass(frozen=True, slots=True)
class Checkpoint:
    """The trusted start of an epoch."""

    network_id: bytes
    epoch_length: int
    epoch: int
    boundary: bytes
    table: SignerTable

    @classmethod
    def from_genesis(cls, genesis: Genesis) -> Self:
        body_hash = compute_hash(Domain.BLOCK_BODY, encode_list([]) * 4)
        timestamp_ms, vote_work = genesis.document["timestamp_ms"], genesis.parameters["initial_vote_work"]
        # `struct` pads an empty hash or key with zeros. The three optional hashes are absent.
        fields = (FORMAT_VERSION, 0, genesis.network_id, timestamp_ms, vote_work, b"", body_hash, 0, b"", b"")
        boundary = compute_hash(Domain.BLOCK_HEADER, BLOCK_HEADER_LAYOUT.pack(*fields) + bytes(3))
        table = SignerTable(sorted(genesis.founders), 0.0)
        return cls(genesis.network_id, genesis.parameters["epoch_length"], 0, boundary, table)

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        network_id, epoch_length, epoch, boundary = reader.read_fields(CHECKPOINT_LAYOUT)
        return cls(network_id, epoch_length, epoch, boundary, SignerTable.from_reader(reader))

    def to_bytes(self) -> bytes:
        fields = CHECKPOINT_LAYOUT.pack(self.network_id, self.epoch_length, self.epoch, self.boundary)
        return fields + self.table.to_bytes()

    def verify_finality(self, reader: Reader) -> BlockHeader:
        """Reads a finality proof, and returns the header that it proves final within this epoch."""
        return self._verify_finality_proof(FinalityProof.from_reader(reader))

    def verify_state(self, proof: StateProof) -> None:
        block_hash = self._verify_finality_proof(proof.finality).hash if proof.finality else self.boundary
        header, state_hash = proof.header, compute_hash(Domain.CHAIN_STATE, proof.chain_state)
        is_match = (header.hash, header.chain_state_hash) == (block_hash, state_hash)
        verify_condition(is_match, f"the chain state of height {header.height} does not match a certified header")

    def apply_recoveries(self, proof: FinalityProof) -> Self:
        """Verifies the recoveries of `proof`, but not their confirmation. Returns the checkpoint of its signers."""
        checkpoint = self
        for recovery in proof.recoveries:
            is_in_epoch = 0 <= recovery.base_height - self.epoch * self.epoch_length <= self.epoch_length
            cause = f"recovery {recovery.hash.hex()} has another network, or a base outside epoch {self.epoch}"
            verify_condition(is_in_epoch and recovery.network_id == self.network_id, cause)
            table = checkpoint.table
            recovery.verify_approvals(table.signers, table.bounds.attacker_share if table.bounds else 0)
            signers = [
                signer for signer in table.signers if signer[0] != VACANT_KEY and signer[0] in recovery.reporters
            ]
            table = SignerTable(signers, table.signer_risk, TableBounds.from_reader(Reader(recovery.encoded_bounds)))
            boundary = compute_hash(Domain.RECOVERED_BOUNDARY, checkpoint.boundary + recovery.hash)
            checkpoint = replace(checkpoint, boundary=boundary, table=table)
        return checkpoint

    def _verify_finality_proof(self, proof: FinalityProof) -> BlockHeader:
        statement, signing = proof.statement, self.apply_recoveries(proof)
        is_commit = (statement.phase, statement.epoch, statement.boundary) == (
            COMMIT_PHASE,
            self.epoch,
            signing.boundary,
        )
        verify_condition(is_commit, f"the certificate is not a commit certificate of epoch {self.epoch}")
        links = [(header.parent, header.height - 1) for header in proof.headers[1:]]
        blocks = [(header.hash, header.height) for header in proof.headers]
        is_chain = blocks == [*links, (statement.block, statement.height)]
        verify_condition(is_chain, "the headers do not form a chain that ends at the certified block")
        header = proof.headers[0]
        is_in_epoch = self.epoch * self.epoch_length < header.height <= (self.epoch + 1) * self.epoch_length
        verify_condition(is_in_epoch, f"height {header.height} lies outside epoch {self.epoch}")
        signing.table.verify_certificate(proof)
        return header

    def verify_epoch(self, reader: Reader) -> Self:
        """Reads an epoch proof, and returns the checkpoint of the next epoch."""
        header, table = self.verify_finality(reader), SignerTable.from_reader(reader)
        expected = ((self.epoch + 1) * self.epoch_length, compute_hash(Domain.SIGNER_TABLE, table.to_bytes()))
        is_boundary = (header.height, header.next_table_hash) == expected
        verify_condition(is_boundary, f"block {header.height} is not the boundary that commits to the signer table")
        return replace(self, epoch=self.epoch + 1, boundary=header.hash, table=table)


def is_valid_merkle_path(header: BlockHeader, leaf: bytes, index: int, path: list[bytes]) -> bool:
    node, level_length, siblings = leaf, header.transaction_count, path[::-1]
    if not 0 <= index < level_length:
        return False
    while level_length > 1:
        if index ^ 1 < level_length:
            if not siblings:
                return False
            node = compute_hash(Domain.MERKLE_NODE, siblings.pop() + node if index & 1 else node + siblings.pop())
        index, level_length = index // 2, (level_length + 1) // 2
    return not siblings and node == header.transactions_root
