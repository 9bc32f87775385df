"""Receipts: files that prove offline that a transaction settled."""

import struct
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import Self

from ._batch import QUEUE_TAG, Batch
from ._encoding import (
    FORMAT_VERSION,
    Domain,
    Json,
    Reader,
    compute_hash,
    convert_errors,
    decode_hex,
    format_json,
    is_same_json,
    parse_versioned_json,
)
from ._proof_bound import (
    FIRST_BOUNDED_VERSION,
    ProofHistory,
    append_epoch,
    compute_ambiguous_rate,
    compute_reported_risk,
    compute_signed_share,
    excludes_rivals,
)
from ._proofs import Checkpoint, FinalityProof, StateProof, is_valid_merkle_path
from ._window_work import WindowWork
from .errors import VerificationError, verify_condition
from .genesis import Genesis
from .transaction import Leg, read_transaction

# Version 1 states the `risk_bound` of the genesis file. This version exists only for blocks under another bound.
UPGRADED_VERSION = 2
# This version has `state_proofs`, and states the bound of its block.
STATE_PROOF_VERSION = 3
# A boundary with a larger signed share has a rival only if about two thirds of the weight are faulty.
MAX_BOUNDARY_SHARE = 0.99
# Limits the size of a receipt, and the number of times that its epoch proofs are verified.
MAX_FETCHED_STATE_COUNT = 8
# A checkpoint file of version 1 has no history.
WORK_HISTORY_VERSION = 2
# This version has `recovery_bases`.
RECOVERY_BASES_VERSION = 3
PROOF_FIELDS = ("transaction", "transaction_index", "merkle_path", "rejections", "finality")
# The transaction index in three bytes and the payment index in the fourth, then the reason.
REJECTION_LAYOUT = struct.Struct("<IB")


@dataclass(frozen=True, slots=True)
class ReceiptSummary:
    """What a receipt proves. `risk_bound` is the network's bound per block."""

    network_name: str
    transaction_id: str
    transfers: list[Leg]
    height: int
    block_hash: str
    timestamp_ms: int
    risk_bound: float
    signer_risk: float


class UnboundedRiskError(VerificationError):
    """The certificates of an otherwise valid receipt do not exclude a rival block. `summary` is what it states."""

    def __init__(self, epoch: int, summary: ReceiptSummary) -> None:
        super().__init__(epoch, summary)
        self.epoch, self.summary = epoch, summary

    def __str__(self) -> str:
        return (
            "the receipt's certificates have too little weight to exclude a rival block; verify it with your own "
            f"checkpoint of epoch {self.epoch}, get it again from a node that has replayed the history, or look the "
            "transaction up on your own node"
        )


@dataclass(frozen=True, slots=True)
class TrustAnchor:
    """What a verifier trusts: a genesis, and the start of one epoch. Its JSON form is the checkpoint file."""

    genesis: Genesis
    checkpoint: Checkpoint
    history: ProofHistory = field(default_factory=ProofHistory)
    # Not part of the file.
    confirmed_recoveries: frozenset[str] = frozenset()
    # The hash and the base height of each recovery of the checkpoint's epoch that may have omitted final blocks.
    recovery_bases: tuple[tuple[str, int], ...] = ()

    @classmethod
    def from_genesis(cls, genesis: Genesis) -> Self:
        return cls(
            genesis, Checkpoint.from_genesis(genesis), ProofHistory(timestamps_ms=(genesis.document["timestamp_ms"],))
        )

    @classmethod
    def from_json(cls, text: str | bytes) -> Self:
        with convert_errors("checkpoint", VerificationError):
            document = parse_versioned_json(text, (FORMAT_VERSION, WORK_HISTORY_VERSION, RECOVERY_BASES_VERSION))
            works = tuple((int(value), int(peak), int(age)) for value, peak, age in document.get("work_history", ()))
            history = ProofHistory(works, tuple(map(int, document.get("boundary_timestamps_ms", ()))))
            checkpoint = decode_hex(document["checkpoint"], Checkpoint.from_reader)
            anchor = cls(Genesis(document["genesis"]), checkpoint, history)
            anchor.genesis.verify_network_id(anchor.checkpoint.network_id.hex())
            bases = tuple((str(base["hash"]), int(base["base_height"])) for base in document.get("recovery_bases", ()))
            anchor = anchor if checkpoint.epoch else cls.from_genesis(anchor.genesis)
            return replace(anchor, checkpoint=checkpoint, recovery_bases=bases)

    def to_json(self) -> str:
        checkpoint = self.checkpoint.to_bytes().hex()
        document = {"version": FORMAT_VERSION, "genesis": self.genesis.document, "checkpoint": checkpoint}
        if self.history.works:
            document |= {
                "version": WORK_HISTORY_VERSION,
                "work_history": self.history.works,
                "boundary_timestamps_ms": self.history.timestamps_ms,
            }
        if self.recovery_bases:
            bases = [{"hash": hash, "base_height": height} for hash, height in self.recovery_bases]
            document |= {"version": RECOVERY_BASES_VERSION, "recovery_bases": bases}
        return format_json(document)

    def add_recovery_bases(self, proof: str) -> Self:
        """Records the recoveries of the finality or epoch `proof` of this anchor's epoch. That trusts none of them."""
        with convert_errors("proof", VerificationError):
            recoveries = [recovery for recovery in _read_finality(proof).recoveries if recovery.needs_confirmation]
            if recoveries:
                self.checkpoint.verify_finality(Reader(bytes.fromhex(proof)))
        bases = [(recovery.hash.hex(), recovery.base_height) for recovery in recoveries]
        return replace(self, recovery_bases=tuple(dict.fromkeys([*self.recovery_bases, *bases])))

    def check_recovery_bases(self, proof: FinalityProof) -> None:
        """Refuses a block of this anchor's epoch that one of its recoveries has omitted."""
        hashes = {recovery.hash.hex() for recovery in proof.recoveries}
        for hash, base_height in self.recovery_bases:
            verify_condition(
                proof.headers[0].height <= base_height or hash in hashes,
                f"recovery {hash} has discarded the receipt's blocks above height {base_height}",
            )

    def with_confirmed_recoveries(self, proposal_hashes: Iterable[str]) -> Self:
        """Also trusts the operators' statement, in each of these recoveries, that the other signers were lost."""
        return replace(
            self, confirmed_recoveries=self.confirmed_recoveries | {hash.lower() for hash in proposal_hashes}
        )

    def check_confirmations(self, proof: FinalityProof | None) -> None:
        """Call it once `proof` is otherwise verified, so that the error names only a real recovery."""
        for recovery in proof.recoveries if proof else ():
            verify_condition(
                not recovery.needs_confirmation or recovery.hash.hex() in self.confirmed_recoveries,
                f"recovery {recovery.hash.hex()} rests on its operators' statement that the other signers were lost; "
                "if you trust it, pass that hash to TrustAnchor.with_confirmed_recoveries",
            )

    def excludes_rivals(self, proof: str, ambiguous_rate: float | None) -> bool:
        """Returns whether the verified finality or epoch `proof` has enough weight, given the chain's lost work."""
        finality = _read_finality(proof)
        if finality.headers[0].version < FIRST_BOUNDED_VERSION:
            return True
        # A confirmation also states that the history before it has no rival.
        ambiguous_rate = None if finality.needs_confirmation else ambiguous_rate
        checkpoint = self.checkpoint.apply_recoveries(finality)
        return excludes_rivals(self.genesis, self.history, checkpoint, finality, ambiguous_rate)

    def verify_epochs(
        self, first_epoch: int, epoch_proofs: list[str], state_proofs: Sequence[str] = ()
    ) -> tuple[Self, float | None]:
        """Returns the anchor that the proofs lead to, and its ambiguous rate unless they exclude a rival of it.

        They must start at, or pass through, the trusted checkpoint.
        """
        trusted = self.checkpoint
        ambiguous_rate: float | None = None
        verify_condition(first_epoch in (0, trusted.epoch), f"it needs the checkpoint of epoch {first_epoch}")
        anchor = self if first_epoch == trusted.epoch else self.from_genesis(self.genesis)
        anchor = anchor.with_confirmed_recoveries(self.confirmed_recoveries)
        states = [decode_hex(proof, StateProof.from_reader) for proof in state_proofs]
        states_by_epoch = {state.header.height // trusted.epoch_length: state for state in states}
        epochs = range(first_epoch, first_epoch + len(epoch_proofs) + 1)
        is_ascending = states == [states_by_epoch[epoch] for epoch in epochs if epoch in states_by_epoch]
        verify_condition(is_ascending, "the epochs of state_proofs do not ascend within those of the receipt")
        # A state also applies to the boundaries before it, so it is read before its checkpoint can verify it.
        windows = tuple(
            WindowWork.from_chain_state(epoch, state.chain_state) for epoch, state in states_by_epoch.items()
        )
        anchor = replace(anchor, history=anchor.history._replace(windows=windows))
        if first_epoch in states_by_epoch:
            anchor.checkpoint.verify_state(states_by_epoch[first_epoch])
        for proof in epoch_proofs:
            checkpoint = decode_hex(proof, anchor.checkpoint.verify_epoch)
            if checkpoint.epoch in states_by_epoch:
                checkpoint.verify_state(states_by_epoch[checkpoint.epoch])
            is_consistent = checkpoint.epoch != trusted.epoch or checkpoint == trusted
            verify_condition(is_consistent, f"its history differs from the checkpoint of epoch {trusted.epoch}")
            anchor.check_recovery_bases(finality := _read_finality(proof))
            # The trusted checkpoint confirms the recoveries before it, since the chain must lead there.
            if checkpoint.epoch > trusted.epoch:
                self.check_confirmations(finality)
            signing = anchor.checkpoint.apply_recoveries(finality)
            signed_share = compute_signed_share(signing, finality)
            ambiguous_rate = None if finality.needs_confirmation else ambiguous_rate
            is_unique = (
                checkpoint.epoch == trusted.epoch
                or (ambiguous_rate is None and signed_share > MAX_BOUNDARY_SHARE)
                or anchor.excludes_rivals(proof, ambiguous_rate)
            )
            ambiguous_rate = None if is_unique else compute_ambiguous_rate(self.genesis, signing, ambiguous_rate)
            history = append_epoch(self.genesis, anchor.history, finality.headers[0])
            bases = self.recovery_bases if checkpoint.epoch == trusted.epoch else ()
            anchor = replace(anchor, checkpoint=checkpoint, history=history, recovery_bases=bases)
        for state in states:
            self.check_confirmations(state.finality)
        epoch = anchor.checkpoint.epoch
        verify_condition(epoch >= trusted.epoch, f"epoch {epoch} precedes the checkpoint of epoch {trusted.epoch}")
        return anchor, ambiguous_rate


def verify_receipt(text: str | bytes, trusted: Genesis | TrustAnchor) -> ReceiptSummary:
    """Returns what the content of a receipt file proves, or raises `VerificationError`. Needs no network."""
    anchor = TrustAnchor.from_genesis(trusted) if isinstance(trusted, Genesis) else trusted
    with convert_errors("receipt", VerificationError):
        document = parse_versioned_json(text, (FORMAT_VERSION, UPGRADED_VERSION, STATE_PROOF_VERSION))
        anchor.genesis.verify_network_id(document["network_id"])
        first_epoch, epoch_proofs = int(document["first_epoch"]), list(document["epoch_proofs"])
        state_proofs = list(document["state_proofs"]) if document["version"] == STATE_PROOF_VERSION else []
        index = next((int(leg["operation_index"]) for leg in document["summary"]["transfers"]), None)
        proven, signer_risk = build_receipt(anchor, document["proof"], first_epoch, epoch_proofs, state_proofs, index)
        if document["version"] == FORMAT_VERSION:
            proven["version"], proven["summary"]["risk_bound"] = FORMAT_VERSION, anchor.genesis.parameters["risk_bound"]
        verify_condition(is_same_json(document, proven), "a field is unknown or differs from what the proof shows")
    transfers = [Leg.from_json(view, anchor.genesis) for view in proven["summary"]["transfers"]]
    summary = ReceiptSummary(**proven["summary"] | {"transfers": transfers, "signer_risk": signer_risk})
    if signer_risk >= 1:
        raise UnboundedRiskError(first_epoch + len(epoch_proofs), summary)
    return summary


def build_receipt(
    anchor: TrustAnchor,
    proof: Json,
    first_epoch: int,
    epoch_proofs: list[str],
    state_proofs: Sequence[str] = (),
    payment_index: int | None = None,
) -> tuple[Json, float]:
    """Verifies the proofs. Returns the canonical receipt that they yield, and the `signer_risk` that applies.

    The receipt of a batch proves only the payment at `payment_index`.
    """
    anchor, ambiguous_rate = anchor.verify_epochs(first_epoch, epoch_proofs, state_proofs)
    header, finality = (
        decode_hex(proof["finality"], anchor.checkpoint.verify_finality),
        _read_finality(proof["finality"]),
    )
    anchor.check_recovery_bases(finality)
    anchor.check_confirmations(finality)
    genesis, checkpoint = anchor.genesis, anchor.checkpoint.apply_recoveries(finality)
    transaction, transfers = decode_hex(proof["transaction"], lambda reader: read_transaction(reader, genesis))
    index, siblings = int(proof["transaction_index"]), list(proof["merkle_path"])
    path = [decode_hex(sibling, lambda reader: reader.read_bytes(32)) for sibling in siblings]
    batch = Batch.from_reader(Reader(transaction.get_body()), genesis) if transaction.is_batch else None
    witness_hash = (
        batch.compute_resolution_witness_hash() if batch and batch.is_resolution else transaction.compute_witness_hash()
    )
    is_in_block = is_valid_merkle_path(header, witness_hash, index, path)
    verify_condition(is_in_block, "the Merkle path does not lead to the block's transactions_root")
    rejections = decode_hex(proof["rejections"], lambda reader: reader.read_records(REJECTION_LAYOUT))
    rejections_hash = compute_hash(Domain.REJECTIONS, bytes.fromhex(proof["rejections"]))
    verify_condition(rejections_hash == header.rejections_hash, "the rejections do not match the block")
    result_key = index
    if batch:
        payment_index, transfers = _select_payment(batch, payment_index)
        result_key |= payment_index << 24
    is_settled = all(rejected_key != result_key for rejected_key, _ in rejections)
    verify_condition(is_settled, "the transaction or its payment was rejected or skipped, and moved no funds")
    # Existing receipts of earlier block versions state the table's figure, whatever its largest key.
    signer_risk = compute_reported_risk(genesis, checkpoint) if header.version >= 3 else checkpoint.table.signer_risk
    risk_bound = genesis.get_risk_bound(header.version)
    receipt = {
        "version": FORMAT_VERSION if risk_bound == genesis.parameters["risk_bound"] else UPGRADED_VERSION,
        "network_id": genesis.network_id.hex(),
        "summary": {
            "network_name": genesis.name,
            "transaction_id": transaction.id,
            "transfers": transfers,
            "height": header.height,
            "block_hash": header.hash.hex(),
            "timestamp_ms": header.timestamp_ms,
            "risk_bound": risk_bound,
            "signer_risk": signer_risk,
        },
        "proof": {name: proof[name] for name in PROOF_FIELDS} | {"transaction_index": index, "merkle_path": siblings},
        "first_epoch": first_epoch,
        "epoch_proofs": epoch_proofs,
    }
    if state_proofs:
        receipt |= {"version": STATE_PROOF_VERSION, "state_proofs": list(state_proofs)}
    # The thresholds count a key with a third as the attacker's, so the table's figure applies, as in an outcome.
    return receipt, checkpoint.table.signer_risk if anchor.excludes_rivals(proof["finality"], ambiguous_rate) else 1.0


def _select_payment(batch: Batch, index: int | None) -> tuple[int, list[Json]]:
    if index is None:
        count = len(batch.payments)
        verify_condition(count == 1, f"the transaction has {count} payments; pass the outcome of one instead of the id")
        index = 0
    selected_legs = [leg for leg in batch.list_legs() if leg["operation_index"] == index]
    # Only its resolution moves the funds of an instruction.
    is_settlement = bool(selected_legs) and not batch.payments[index].action.startswith(QUEUE_TAG)
    verify_condition(is_settlement, f"payment {index} of the transaction moves no funds")
    return index, selected_legs


def select_states(
    anchor: TrustAnchor, proof: Json, epoch_proofs: list[str], fetch_state: Callable[[int], str | None]
) -> list[str]:
    """Returns the states that lower the risk from `anchor`, or else from the checkpoint of the block's epoch.

    States are large, and earlier releases cannot read them, so it returns none if neither applies.
    """
    first_epoch, window_epochs = anchor.checkpoint.epoch, anchor.genesis.parameters["window_epochs"]
    last_epoch = first_epoch + len(epoch_proofs)
    # One state covers the window of the block's table, and the others consecutive windows up to the last boundary's.
    epochs = [last_epoch, *range(last_epoch - 1, first_epoch - 1, -window_epochs)][:MAX_FETCHED_STATE_COUNT]
    remaining_states, states = filter(None, map(fetch_state, epochs)), list[str]()
    selected_states = None
    while True:
        last_anchor, ambiguous_rate = anchor.verify_epochs(first_epoch, epoch_proofs, states)
        if last_anchor.excludes_rivals(proof["finality"], ambiguous_rate):
            return states
        if selected_states is None and last_anchor.excludes_rivals(proof["finality"], None):
            selected_states = states
        if (state := next(remaining_states, None)) is None:
            return selected_states or []
        states = [state, *states]


def _read_finality(proof: str) -> FinalityProof:
    """Decodes a finality proof, or the one that an epoch proof starts with."""
    return FinalityProof.from_reader(Reader(bytes.fromhex(proof)))
