"""The `signer_risk` of receipts after lost work. The Rust SDK's `receipt.rs` has the same cases."""

import json
from dataclasses import replace
from typing import Any

import pytest

from nilvara import Genesis, SecretKey, TrustAnchor, verify_receipt
from nilvara._encoding import Domain, compute_hash, decode_hex, encode_list
from nilvara._proof_bound import EPOCH_WEIGHT, FULL_HEIGHT_RATE, ProofHistory
from nilvara._proofs import (
    BLOCK_HEADER_LAYOUT,
    COMMIT_PHASE,
    SIGNATURE_LAYOUT,
    STATEMENT_LAYOUT,
    Checkpoint,
    FinalityProof,
    SignerTable,
)
from nilvara.receipt import build_receipt

TABLE_RISK = 1e-12
KEYS = sorted((SecretKey(bytes([index]) * 32) for index in range(10)), key=lambda key: key.public_key)


@pytest.mark.parametrize(
    ("windows", "signer_count", "expected_risk"),
    [
        ([(100, 100, 7), (100, 100, 7)], 7, TABLE_RISK),
        ([(100, 100, 7), (300, 100, 7)], 7, TABLE_RISK),
        ([(60, 100, 10)], 7, 1),
        ([(60, 100, 10)], 9, TABLE_RISK),
        ([(300, 100, 10), (180, 100, 10), (180, 100, 10)], 7, 1),
        ([(100, 100, 7), (100, 60, 10)], 7, 1),
        ([(100, 100, 7), (100, 60, 10), (100, 60, 10)], 7, 1),
        ([(100, 100, 7), (100, 60, 10)], 9, TABLE_RISK),
        ([(100, 31, 7), (100, 31, 7)], 7, TABLE_RISK),
        ([(100, 31, 7), (100, 20, 10)], 7, 1),
        ([(100, 12, 10), (100, 12, 10)], 7, 1),
        ([(60, 100, 7)], 9, 1),
        ([(60, 100, 7), (100, 100, 8)], 7, TABLE_RISK),
    ],
)
def test_signer_risk_is_one_unless_the_certificates_cover_the_lost_work(
    vectors: Any, genesis: Genesis, windows: list[tuple[int, int, int]], signer_count: int, expected_risk: float
) -> None:
    """Each of `windows` has percentages of the genesis hash rate and target height rate, and a signer count."""
    window_epochs, proof = genesis.parameters["window_epochs"], vectors["receipts"][0]["proof"]
    original = decode_hex(proof["finality"], FinalityProof.from_reader).headers[0]
    payload = (original.transaction_count, original.transactions_root, original.rejections_hash)
    table = SignerTable([(key.public_key, EPOCH_WEIGHT * window_epochs // 10) for key in KEYS], TABLE_RISK)

    def certify_boundary(checkpoint: Checkpoint, vote_work: int, timestamp_ms: int, signer_count: int) -> bytes:
        height = (checkpoint.epoch + 1) * checkpoint.epoch_length
        header = BLOCK_HEADER_LAYOUT.pack(3, height, b"", timestamp_ms, vote_work, b"", b"", *payload)
        header += b"\0\0\1" + compute_hash(Domain.SIGNER_TABLE, table.to_bytes())
        block_hash = compute_hash(Domain.BLOCK_HEADER, header)
        statement = STATEMENT_LAYOUT.pack(checkpoint.epoch, checkpoint.boundary, height, block_hash, COMMIT_PHASE)
        message = compute_hash(Domain.STATEMENT, statement)
        signatures = [SIGNATURE_LAYOUT.pack(index, KEYS[index].sign_message(message)) for index in range(signer_count)]
        return encode_list([header]) + statement + encode_list(signatures)

    timestamp_ms = 0
    history = ProofHistory(
        ((genesis.parameters["initial_vote_work"], 0, 0),),
        ((FULL_HEIGHT_RATE * windows[0][1] // 100, 0, 0),),
        timestamp_ms,
    )
    first_anchor = anchor = TrustAnchor(
        genesis, replace(Checkpoint.from_genesis(genesis), epoch=1, table=table), history
    )
    epoch_proofs = []
    for percentage, height_percentage, boundary_signer_count in (
        window for window in windows for _ in range(window_epochs)
    ):
        vote_work = genesis.parameters["initial_vote_work"] * percentage // 100
        timestamp_ms += anchor.checkpoint.epoch_length * genesis.get_block_interval_ms() * 100 // height_percentage
        epoch_proofs.append(
            (
                certify_boundary(anchor.checkpoint, vote_work, timestamp_ms, boundary_signer_count) + table.to_bytes()
            ).hex()
        )
        anchor, _ = anchor.verify_epochs(anchor.checkpoint.epoch, epoch_proofs[-1:])
    proof = proof | {"finality": certify_boundary(anchor.checkpoint, 1, 0, signer_count).hex()}
    receipt = build_receipt(first_anchor, proof, 1, epoch_proofs)[0]
    assert receipt["summary"]["signer_risk"] == TABLE_RISK
    assert verify_receipt(json.dumps(receipt), first_anchor).signer_risk == expected_risk
    # A checkpoint keeps the lost work, and is trusted whatever the weight of its boundaries was.
    receipt = build_receipt(anchor, proof, anchor.checkpoint.epoch, [])[0]
    summary = verify_receipt(json.dumps(receipt), TrustAnchor.from_json(anchor.to_json()))
    assert summary.signer_risk == (TABLE_RISK if signer_count == 9 else expected_risk)
    # A checkpoint file of version 1 has no history, so it hides no lost work.
    assert verify_receipt(json.dumps(receipt), TrustAnchor(genesis, anchor.checkpoint)).signer_risk == 1
