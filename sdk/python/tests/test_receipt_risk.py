"""The `signer_risk` of receipts after lost work. The Rust SDK's `receipt.rs` has the same cases."""

import json
import struct
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from devnet import run_command
from nilvara import Genesis, SecretKey, TrustAnchor, UnboundedRiskError, VerificationError, verify_receipt
from nilvara._encoding import Domain, compute_hash, decode_hex, encode_list
from nilvara._proof_bound import EPOCH_WEIGHT, ProofHistory
from nilvara._proofs import (
    BLOCK_HEADER_LAYOUT,
    COMMIT_PHASE,
    SIGNATURE_LAYOUT,
    STATEMENT_LAYOUT,
    Checkpoint,
    FinalityProof,
    SignerTable,
    TableBounds,
)
from nilvara.receipt import build_receipt, select_states

TABLE_RISK = 1e-12
KEYS = sorted((SecretKey(bytes([index]) * 32) for index in range(10)), key=lambda key: key.public_key)


def certify_header(checkpoint: Checkpoint, header: bytes, signer_count: int) -> bytes:
    """Returns the finality proof of the boundary with `header`."""
    height, block_hash = (checkpoint.epoch + 1) * checkpoint.epoch_length, compute_hash(Domain.BLOCK_HEADER, header)
    statement = STATEMENT_LAYOUT.pack(checkpoint.epoch, checkpoint.boundary, height, block_hash, COMMIT_PHASE)
    message = compute_hash(Domain.STATEMENT, statement)
    signatures = [SIGNATURE_LAYOUT.pack(index, KEYS[index].sign_message(message)) for index in range(signer_count)]
    return encode_list([header]) + statement + encode_list(signatures)


def verify_risk(text: str, anchor: TrustAnchor) -> float:
    """Returns the `signer_risk` of an accepted receipt, and 1 for one that is refused because of its risk."""
    try:
        summary = verify_receipt(text, anchor)
    except UnboundedRiskError as error:
        assert (error.summary.signer_risk, error.summary.height) == (1, json.loads(text)["summary"]["height"])
        assert error.summary.transfers and f"checkpoint of epoch {error.epoch}," in str(error)
        return 1
    assert summary.signer_risk < 1
    return summary.signer_risk


def encode_chain_state(epochs: list[tuple[int, int]]) -> bytes:
    """Returns a chain state that has only the mean vote work and the vote count of each of `epochs`."""
    mean_works = encode_list([(256 * work).to_bytes(16, "little") for work, _ in epochs])
    vote_counts = encode_list([struct.pack("<IQ", 0, vote_count) for _, vote_count in epochs])
    return b"\4" + bytes(98) + mean_works + bytes(28) + vote_counts + b"\0"


@pytest.mark.parametrize(
    ("windows", "signer_count", "expected_risk"),
    [
        ([(100, 100, 100, 7), (100, 100, 100, 7)], 7, TABLE_RISK),
        ([(100, 100, 100, 7), (300, 100, 100, 7)], 7, TABLE_RISK),
        ([(60, 100, 100, 10)], 7, 1),
        ([(60, 100, 100, 10)], 9, TABLE_RISK),
        ([(300, 100, 100, 10), (180, 100, 100, 10), (180, 100, 100, 10)], 7, 1),
        ([(100, 100, 100, 7), (100, 60, 100, 10)], 7, 1),
        ([(100, 100, 100, 7), (100, 60, 100, 10), (100, 60, 100, 10)], 7, 1),
        ([(100, 100, 100, 7), (100, 60, 100, 10)], 9, TABLE_RISK),
        ([(100, 31, 323, 7), (100, 31, 323, 7)], 7, TABLE_RISK),
        ([(100, 31, 323, 7), (100, 20, 323, 10)], 7, 1),
        ([(100, 12, 100, 10), (100, 12, 100, 10)], 7, 1),
        ([(100, 60, 100, 10)] * 2, 7, 1),
        ([(100, 60, 100, 10)], 9, TABLE_RISK),
        ([(100, 60, 100, 10)] * 2, 9, TABLE_RISK),
        ([(60, 100, 100, 7)], 9, 1),
        ([(60, 100, 100, 7), (100, 100, 100, 8)], 7, TABLE_RISK),
    ],
)
def test_a_receipt_is_refused_unless_the_certificates_cover_the_lost_work(
    vectors: Any, genesis: Genesis, windows: list[tuple[int, int, int, int]], signer_count: int, expected_risk: float
) -> None:
    """Each of `windows` has percentages of the hash rate, height rate and votes per height, and a signer count."""
    window_epochs, proof = genesis.parameters["window_epochs"], vectors["receipts"][0]["proof"]
    original = decode_hex(proof["finality"], FinalityProof.from_reader).headers[0]
    payload = (original.transaction_count, original.transactions_root, original.rejections_hash)
    table = SignerTable([(key.public_key, EPOCH_WEIGHT * window_epochs // 10) for key in KEYS], TABLE_RISK)

    def certify_boundary(
        checkpoint: Checkpoint, vote_work: int, timestamp_ms: int, signer_count: int, state: bytes
    ) -> tuple[bytes, str]:
        """Returns the finality proof and the state proof."""
        height = (checkpoint.epoch + 1) * checkpoint.epoch_length
        header = BLOCK_HEADER_LAYOUT.pack(3, height, b"", timestamp_ms, vote_work, b"", b"", *payload)
        header += b"\0\1" + compute_hash(Domain.CHAIN_STATE, state)
        header += b"\1" + compute_hash(Domain.SIGNER_TABLE, table.to_bytes())
        state_proof = header + struct.pack("<I", len(state)) + state + b"\0"
        return certify_header(checkpoint, header, signer_count), state_proof.hex()

    timestamp_ms = 0
    history = ProofHistory(
        ((genesis.parameters["initial_vote_work"], 0, 0),),
        (timestamp_ms,),
    )
    first_anchor = anchor = TrustAnchor(
        genesis, replace(Checkpoint.from_genesis(genesis), epoch=1, table=table), history
    )
    epoch_proofs, state_proofs, epochs = [], [], []
    for percentage, height_percentage, vote_percentage, boundary_signer_count in (
        window for window in windows for _ in range(window_epochs)
    ):
        vote_work = genesis.parameters["initial_vote_work"] * percentage // 100
        timestamp_ms += anchor.checkpoint.epoch_length * genesis.get_block_interval_ms() * 100 // height_percentage
        epochs.append(
            (vote_work, anchor.checkpoint.epoch_length * genesis.get_votes_per_block() * vote_percentage // 100)
        )
        state = encode_chain_state(epochs[-window_epochs:])
        finality, state_proof = certify_boundary(
            anchor.checkpoint, vote_work, timestamp_ms, boundary_signer_count, state
        )
        epoch_proofs.append((finality + table.to_bytes()).hex())
        state_proofs.append(state_proof)
        anchor, _ = anchor.verify_epochs(anchor.checkpoint.epoch, epoch_proofs[-1:])
    proof = proof | {"finality": certify_boundary(anchor.checkpoint, 1, 0, signer_count, b"")[0].hex()}
    # The states that a client fetches yield the same risk as all states, also from the block's checkpoint.
    fetched_states = select_states(first_anchor, proof, epoch_proofs, dict(enumerate(state_proofs, 2)).get)
    text = json.dumps(build_receipt(first_anchor, proof, 1, epoch_proofs, fetched_states)[0])
    checkpoint_risk = TABLE_RISK if signer_count == 9 else expected_risk
    assert verify_risk(text, first_anchor) == expected_risk
    assert build_receipt(anchor, proof, anchor.checkpoint.epoch, [], fetched_states[-1:])[1] == checkpoint_risk
    assert bool(fetched_states) == (checkpoint_risk < 1)
    receipt = build_receipt(first_anchor, proof, 1, epoch_proofs, state_proofs)[0]
    assert receipt["summary"]["signer_risk"] == TABLE_RISK
    assert verify_risk(json.dumps(receipt), first_anchor) == expected_risk
    if all(window[-1] == len(KEYS) for window in windows):
        # A boundary that all signers have certified needs no state.
        assert build_receipt(first_anchor, proof, 1, epoch_proofs, state_proofs[-1:])[1] == expected_risk
    # Neither a removed nor an altered state hides lost work.
    assert build_receipt(first_anchor, proof, 1, epoch_proofs)[1] == 1
    for invalid_proofs in ([], state_proofs[-1:] * 2, [state_proofs[-1][:-6] + "010000"]):
        with pytest.raises(VerificationError):
            verify_receipt(json.dumps(receipt | {"state_proofs": invalid_proofs}), first_anchor)
    # A checkpoint keeps the lost work, and is trusted whatever the weight of its boundaries was.
    receipt = build_receipt(anchor, proof, anchor.checkpoint.epoch, [], state_proofs[-1:])[0]
    assert verify_risk(json.dumps(receipt), TrustAnchor.from_json(anchor.to_json())) == checkpoint_risk
    # A checkpoint file of version 1 has no history, so it hides no lost work.
    assert verify_risk(json.dumps(receipt), TrustAnchor(genesis, anchor.checkpoint)) == 1


@pytest.mark.parametrize(
    ("epochs", "largest_weight", "expected_risk"),
    [
        ([(100, 26, 64, 7), (100, 26, 64, 7)], 1, TABLE_RISK),
        ([(100, 26, 64, 7), (100, 42, 104, 7)], 1, 1),
        ([(100, 26, 64, 7), (100, 42, 104, 8)], 1, TABLE_RISK),
        ([(100, 42, 104, 7), (100, 42, 104, 10)], 1, 1),
        ([(100, 42, 104, 7), (100, 26, 64, 7)], 1, TABLE_RISK),
        ([(100, 42, 104, 8), (60, 26, 64, 7)], 1, TABLE_RISK),
        ([(100, 42, 104, 7), (60, 26, 64, 10), (60, 26, 64, 10)], 1, 1),
        # The first key has 36% of the weight, and seven keys have 79%.
        ([(100, 36, 70, 7)], 5, TABLE_RISK),
        ([(100, 46, 80, 7)], 5, 1),
    ],
)
def test_a_table_states_its_thresholds(
    vectors: Any,
    genesis: Genesis,
    tmp_path: Path,
    epochs: list[tuple[int, int, int, int]],
    largest_weight: int,
    expected_risk: float,
) -> None:
    """Each of `epochs` has a reference hash rate, percentages of `f` and `majority`, and a signer count."""
    proof = vectors["receipts"][0]["proof"]
    original = decode_hex(proof["finality"], FinalityProof.from_reader).headers[0]
    payload = (original.transaction_count, original.transactions_root, original.rejections_hash)
    signers = [(key.public_key, largest_weight if key is KEYS[0] else 1) for key in KEYS]
    tables = [
        SignerTable(signers, TABLE_RISK, TableBounds(rate, 0, f * 10_000, share * 10_000))
        for rate, f, share, _ in epochs
    ]
    first_anchor = anchor = TrustAnchor(genesis, replace(Checkpoint.from_genesis(genesis), epoch=1, table=tables[0]))
    epoch_proofs = []
    for (*_, signer_count), next_table in zip(epochs, [*tables[1:], tables[0]], strict=True):
        checkpoint = anchor.checkpoint
        header = BLOCK_HEADER_LAYOUT.pack(
            4, (checkpoint.epoch + 1) * checkpoint.epoch_length, b"", 0, 1, b"", b"", *payload
        )
        header += b"\0\0\1" + compute_hash(Domain.SIGNER_TABLE, next_table.to_bytes()) + bytes(8)
        finality = certify_header(checkpoint, header, signer_count)
        epoch_proofs.append((finality + next_table.to_bytes()).hex())
        anchor, _ = anchor.verify_epochs(checkpoint.epoch, epoch_proofs[-1:])
    receipt = build_receipt(first_anchor, proof | {"finality": finality.hex()}, 1, epoch_proofs[:-1])[0]
    assert verify_risk(json.dumps(receipt), TrustAnchor.from_json(first_anchor.to_json())) == expected_risk
    assert receipt["summary"]["signer_risk"] == (TABLE_RISK if largest_weight == 1 else 1)
    (receipt_file := tmp_path / "receipt.json").write_text(json.dumps(receipt))
    (checkpoint_file := tmp_path / "checkpoint.json").write_text(first_anchor.to_json())
    arguments = ("receipt", "verify", receipt_file, "--checkpoint", checkpoint_file, "--json")
    output = run_command(*arguments, expected_exit_code=3 if expected_risk == 1 else 0)
    assert json.loads(output) == receipt["summary"] | {"signer_risk": expected_risk}
