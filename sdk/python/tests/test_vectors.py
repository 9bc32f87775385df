"""The test vectors that the Rust SDK also checks, and altered copies of them."""

import json
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from typing import Any

import pytest

from devnet import LARGE_AMOUNT
from generate_vectors import build_computed_vectors, build_transaction_vector
from nilvara import (
    Genesis,
    InvalidInputError,
    Offer,
    SecretKey,
    Transaction,
    Transfer,
    TrustAnchor,
    UnresolvedError,
    VerificationError,
    verify_receipt,
)
from nilvara._batch import derive_payment_id
from nilvara._encoding import decode_hex
from nilvara._proofs import FinalityProof
from nilvara._signatures import is_valid_signature, satisfies_cofactored_equation


def generate_alterations(value: Any) -> Iterator[Any]:
    """Yields copies of `value` with one change each: any byte, number, type, list entry or field."""
    yield from (None, True, [value])
    if isinstance(value, str):
        yield from {value + "00", value[:-2], f" {value}", value.upper()} - {value}
        for index in range(1, len(value), 2):
            yield value[:index] + ("2" if value[index] == "1" else "1") + value[index + 1 :]
    elif isinstance(value, list):
        for index, entry in enumerate(value):
            for replacement in ([], [entry, entry], *([altered] for altered in generate_alterations(entry))):
                yield value[:index] + replacement + value[index + 1 :]
    elif isinstance(value, dict):
        yield value | {"note": "paid in full"}
        for name, field in value.items():
            yield {other: value[other] for other in value if other != name}
            yield from (value | {name: altered} for altered in generate_alterations(field))
    else:
        yield from (value + 1, value - 1, str(value), float(value) if isinstance(value, int) else 1e-12)


def test_addresses_and_transactions_match(vectors: Any, genesis: Genesis) -> None:
    assert genesis.network_id.hex() == vectors["network_id"]
    assert SecretKey(bytes.fromhex(vectors["seed"])).address == vectors["address"]
    for address in vectors["invalid_addresses"]:
        with pytest.raises(InvalidInputError, match="address"):
            Transfer(address, "USD", 1).to_operation(genesis)
    for vector in vectors["transactions"]:
        assert build_transaction_vector(genesis, **vector) == vector
        assert Transaction.from_hex(vector["encoding"], genesis).id == vector["id"]


def test_each_genesis_version_keeps_its_network_id(vectors: Any, tmp_path: Path) -> None:
    for version, vector in zip((1, 2), vectors["genesis_versions"], strict=True):
        (path := tmp_path / "genesis.json").write_text(json.dumps(vector["genesis"]))
        assert Genesis.from_file(path).network_id.hex() == vector["network_id"]
        for other_version, expected in [(3 - version, "does not know the parameters"), (3, "expected 1 or 2")]:
            with pytest.raises(InvalidInputError, match=expected):
                Genesis(vector["genesis"] | {"version": other_version})


def test_signature_rules_match(vectors: Any) -> None:
    for vector in vectors["signatures"]:
        claim = [bytes.fromhex(vector[name]) for name in ("key", "message", "signature")]
        assert is_valid_signature(*claim) == satisfies_cofactored_equation(*claim) == vector["is_valid"], vector["name"]


def test_payment_ids_and_batches_match(vectors: Any, genesis: Genesis) -> None:
    assert vectors | build_computed_vectors(genesis) == vectors
    for key in vectors["invalid_idempotency_keys"]:
        with pytest.raises(InvalidInputError, match="idempotency_key"):
            derive_payment_id(key)
    for vector in vectors["batches"]:
        transaction = Transaction.from_hex(vector["encoding"], genesis)
        assert (transaction.id, transaction.get_body().hex()) == (vector["id"], vector["body"])


def test_offer_of_a_release_names_its_transaction(vectors: Any, genesis: Genesis) -> None:
    with pytest.raises(UnresolvedError, match=Transaction.from_hex(vectors["acceptance"], genesis).id):
        Offer.from_json(json.dumps(vectors["offer"]), genesis)


def test_offer_matches_and_every_alteration_fails(vectors: Any, genesis: Genesis) -> None:
    offer = Offer.from_json(json.dumps(vectors["offer_v2"]), genesis)
    assert offer.compute_transaction_id() == Transaction.from_hex(vectors["offer_v2_acceptance"], genesis).id
    for altered in generate_alterations(vectors["offer_v2"]):
        with pytest.raises(VerificationError):
            Offer.from_json(json.dumps(altered), genesis)


def test_receipts_verify_from_the_genesis_or_a_checkpoint(vectors: Any, genesis: Genesis) -> None:
    anchor = TrustAnchor.from_json(json.dumps(vectors["checkpoint"]))
    transfer_receipt, exchange_receipt = map(json.dumps, vectors["receipts"])
    summary = verify_receipt(transfer_receipt, genesis)
    assert summary.transfers[0].amount == Decimal(LARGE_AMOUNT)
    assert verify_receipt(transfer_receipt.encode("utf-8-sig"), anchor) == summary
    assert [leg.asset for leg in verify_receipt(exchange_receipt, anchor).transfers] == ["USD", "EUR"]
    for text, trusted, expected in [
        (exchange_receipt, genesis, "needs the checkpoint"),
        (transfer_receipt, Genesis(vectors["genesis"] | {"name": "other"}), "network_id"),
        (transfer_receipt.replace('"amount":', '"amount": "1", "amount":'), genesis, "duplicate field"),
        ("[" * 100_000, genesis, "invalid receipt"),
    ]:
        with pytest.raises(VerificationError, match=expected):
            verify_receipt(text, trusted)


def test_receipt_of_an_upgraded_network_states_the_bound_in_force(
    vectors: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    genesis, receipt = Genesis(json.loads(json.dumps(vectors["genesis"]))), vectors["receipts"][0]
    # The network id stays that of the vectors.
    genesis.document["version"] = 1
    genesis.parameters |= {"votes_per_block": 512, "block_interval_ms": 1000, "risk_bound": 1e-4}
    assert genesis.get_risk_bound(2) == 1e-4
    # The blocks of the vectors have version 2.
    monkeypatch.setattr(genesis, "get_risk_bound", lambda _: Genesis.get_risk_bound(genesis, 3))

    def verify_bound(version: int, risk_bound: float) -> float:
        document = receipt | {"version": version, "summary": receipt["summary"] | {"risk_bound": risk_bound}}
        return verify_receipt(json.dumps(document), genesis).risk_bound

    assert [verify_bound(2, 1e-9), verify_bound(1, 1e-4)] == [1e-9, 1e-4]
    for version, risk_bound in [(1, 1e-9), (2, 1e-4)]:
        with pytest.raises(VerificationError):
            verify_bound(version, risk_bound)


def test_every_alteration_of_a_receipt_fails(vectors: Any) -> None:
    anchor = TrustAnchor.from_json(json.dumps(vectors["checkpoint"]))
    alterations = [altered for receipt in vectors["receipts"] for altered in generate_alterations(receipt)]
    assert len(alterations) > 2000
    for altered in alterations:
        with pytest.raises(VerificationError):
            verify_receipt(json.dumps(altered), anchor)


def test_certificate_needs_a_quorum_of_distinct_signers(vectors: Any) -> None:
    table = TrustAnchor.from_json(json.dumps(vectors["checkpoint"])).checkpoint.table
    proof = decode_hex(vectors["receipts"][0]["proof"]["finality"], FinalityProof.from_reader)
    table.verify_certificate(proof)
    for signatures, expected in [(proof.signatures[:2], "weight"), (proof.signatures[:1] * 4, "ascending")]:
        with pytest.raises(VerificationError, match=expected):
            table.verify_certificate(proof._replace(signatures=signatures))
