"""Payments, followers and receipts across a recovery in place."""

import json
import os
import signal
from pathlib import Path

import pytest

from devnet import create_address, run_command, run_devnet, wait_until
from nilvara import Client, Transfer, TrustAnchor, VerificationError, Wallet, verify_receipt
from test_vectors import generate_alterations


def test_clients_continue_and_a_receipt_needs_the_confirmation(tmp_path: Path) -> None:
    with run_devnet(tmp_path, 5) as devnet:
        client, transfer = Client(devnet.urls), Transfer(create_address(), "USD", 1)
        wallet, follower = Wallet(client, devnet.keys[0]), client.follow_payments(transfer.recipient, "1-0")
        first_outcome = wallet.send_transfer(transfer, idempotency_key="before")
        for node in devnet.nodes[:2]:
            os.kill(node["pid"], signal.SIGKILL)
        pending_call = wallet.start_transfer(transfer, idempotency_key="during")
        options = [["--config", node["config_file"]] for node in devnet.nodes[2:]]
        for config in options:
            run_command("recovery", "begin", *config)

        def list_proposal_hashes() -> set[str | None]:
            return {
                json.loads(run_command("recovery", "status", *config, "--json"))["proposal_hash"] for config in options
            }

        wait_until(lambda: len(hashes := list_proposal_hashes()) == 1 and None not in hashes)
        [proposal_hash] = filter(None, list_proposal_hashes())
        base_height = json.loads(run_command("recovery", "status", *options[0], "--json"))["base_height"]
        for config in options:
            run_command("recovery", "approve", proposal_hash, *config, "--confirm-lost-signers")
        outcomes = [first_outcome, pending_call.result(), wallet.send_transfer(transfer, idempotency_key="after")]
        assert wallet.send_transfer(transfer, idempotency_key="before").id == first_outcome.id
        assert [follower.receive_event(timeout=180).outcome.id for _ in outcomes] == [
            outcome.id for outcome in outcomes
        ]
        assert [outcome.risk.is_after_confirmed_recovery for outcome in outcomes[::2]] == [False, True]
        anchor = TrustAnchor.from_genesis(client.genesis).with_confirmed_recoveries([proposal_hash])
        (path := tmp_path / "receipt.json").write_text(client.get_receipt(outcomes[-1], anchor))
        first_receipt = client.get_receipt(first_outcome, anchor)
        first_height, epoch_length = json.loads(first_receipt)["summary"]["height"], anchor.checkpoint.epoch_length
        recovery_anchor = client.advance_anchor(anchor, base_height // epoch_length)
        checkpoint = json.loads(client.advance_anchor(anchor, (first_height - 1) // epoch_length).to_json())
        later_epoch = base_height // epoch_length + 1
        wait_until(lambda: client.pool.fetch_from_any("status")["final_height"] > later_epoch * epoch_length)
        later_anchor = TrustAnchor.from_json(client.advance_anchor(anchor, later_epoch).to_json())
        later_receipt = client.get_receipt(wallet.send_transfer(transfer, idempotency_key="later"), anchor)

    verify_receipt(later_receipt, later_anchor)
    assert TrustAnchor.from_json(recovery_anchor.to_json()).recovery_bases == ((proposal_hash, base_height),)
    # These checkpoints are those of recoveries from backups, with and without the first payment.
    checkpoint |= {"version": 3, "recovery_bases": [{"hash": proposal_hash, "base_height": first_height}]}
    verify_receipt(first_receipt, TrustAnchor.from_json(json.dumps(checkpoint)))
    checkpoint["recovery_bases"][0]["base_height"] -= 1
    (checkpoint_path := tmp_path / "checkpoint.json").write_text(json.dumps(checkpoint))
    (first_path := tmp_path / "first.json").write_text(first_receipt)
    with pytest.raises(VerificationError, match="has discarded"):
        verify_receipt(first_receipt, TrustAnchor.from_json(checkpoint_path.read_text()))
    run_command("receipt", "verify", first_path, "--checkpoint", checkpoint_path, expected_exit_code=1)

    summary = verify_receipt(path.read_text(), anchor)
    with pytest.raises(VerificationError, match=proposal_hash):
        verify_receipt(path.read_text(), client.genesis)
    options = ["--genesis", devnet.directory / "genesis.json", "--confirm-recovery", proposal_hash, "--json"]
    assert json.loads(run_command("receipt", "verify", path, *options))["signer_risk"] == summary.signer_risk
    document = json.loads(path.read_text())
    proofs = [*document["epoch_proofs"], document["proof"]["finality"]]
    proof = next(proof for proof in proofs if proof.startswith("00000000"))
    for altered in list(generate_alterations(proof))[::7]:
        with pytest.raises(VerificationError):
            verify_receipt(path.read_text().replace(f'"{proof}"', json.dumps(altered)), anchor)
