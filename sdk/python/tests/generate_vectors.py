"""Rewrites sdk/test-vectors.json from a new devnet. Run it only after a deliberate change of a format."""

import hashlib
import json
import tempfile
from pathlib import Path
from typing import Any

from devnet import LARGE_AMOUNT, VECTORS_FILE, Devnet, run_devnet, wait_until
from nilvara import Genesis, SecretKey, Transfer, Wallet
from nilvara._operations import NOOP_TAG
from nilvara._signatures import ENCODED_BASE_POINT, GROUP_ORDER, PRIME
from nilvara.transaction import sign_transaction

SEED = bytes(range(32))
KEY = SecretKey(SEED)


def list_signature_vectors() -> list[dict[str, Any]]:
    message = hashlib.sha256(b"message").digest()
    signature = KEY.sign_message(message)
    unreduced_scalar = (int.from_bytes(signature[32:], "little") + GROUP_ORDER).to_bytes(32, "little")
    identity, order_four, unreduced_identity, negative_zero, off_curve = (
        y.to_bytes(32, "little") for y in (1, 0, PRIME + 1, 2**255 + 1, 2)
    )
    # The base point is the public key of the secret scalar 1.
    challenge = int.from_bytes(hashlib.sha512(order_four + ENCODED_BASE_POINT + message).digest(), "little")
    cofactored_signature = order_four + (challenge % GROUP_ORDER).to_bytes(32, "little")
    cases = [
        ("ordinary", KEY.public_key, signature, True),
        ("valid only with the cofactor", ENCODED_BASE_POINT, cofactored_signature, True),
        ("key of small order", order_four, identity + bytes(32), True),
        ("unreduced y", unreduced_identity, unreduced_identity + bytes(32), True),
        ("negative zero x", negative_zero, negative_zero + bytes(32), True),
        ("another key", ENCODED_BASE_POINT, signature, False),
        ("unreduced scalar", KEY.public_key, signature[:32] + unreduced_scalar, False),
        ("key off the curve", off_curve, identity + bytes(32), False),
        ("commitment off the curve", identity, off_curve + bytes(32), False),
    ]
    return [
        {"name": name, "key": key.hex(), "message": message.hex(), "signature": signature.hex(), "is_valid": is_valid}
        for name, key, signature, is_valid in cases
    ]


def build_transaction_vector(
    genesis: Genesis,
    lane: int,
    sequence: int,
    expiry_height: int,
    operations: list[Any],
    nonce: int | None = None,
    **_: Any,
) -> dict[str, Any]:
    encodings = [Transfer(*fields).to_operation(genesis) if fields else NOOP_TAG for fields in operations]
    transaction = sign_transaction(genesis, KEY, lane, sequence, expiry_height, encodings, nonce)
    inputs = {"lane": lane, "sequence": sequence, "expiry_height": expiry_height, "operations": operations}
    return inputs | {"nonce": nonce, "id": transaction.id, "encoding": transaction.to_hex()}


def list_genesis_vectors() -> list[dict[str, Any]]:
    """Keeps the vector of each genesis version, since a network id never changes."""
    return json.loads(VECTORS_FILE.read_text())["genesis_versions"]


def build_vectors(devnet: Devnet) -> dict[str, Any]:
    client, genesis, maker = devnet.client, devnet.client.genesis, Wallet(devnet.client, devnet.keys[0])
    wait_until(lambda: client.advance_anchor().checkpoint.epoch)
    anchor = client.advance_anchor()
    transfers = [
        Transfer(KEY.address, "NIL", "1"),
        Transfer(KEY.address, "eur", "100.000", "é" * 70),
        Transfer(KEY.address, "USD", LARGE_AMOUNT, '=1+1 "Zürich" 💶\n'),
    ]
    transfer_id = maker.settle_transactions(maker.sign_transfers(transfers * 2))[-1].id
    offer = maker.sign_offer(KEY.address, pay=("USD", "108.50"), receive=("EUR", 100), reference="trade 7")
    exchange_receipt = json.loads(client.get_receipt(Wallet(client, KEY).accept_offer(offer).id, anchor))
    return {
        "genesis": genesis.document,
        "network_id": genesis.network_id.hex(),
        "genesis_versions": list_genesis_vectors(),
        "seed": SEED.hex(),
        "address": KEY.address,
        "invalid_addresses": ["", KEY.address[:-1], KEY.address[:-6] + "qqqqqq", KEY.address.capitalize()],
        "transactions": [
            build_transaction_vector(genesis, 0, 0, 3600, transfers[:1]),
            build_transaction_vector(genesis, 65_535, 2**53 + 1, 2**64 - 1, [*transfers, None]),
            build_transaction_vector(genesis, 0, 0, 3600, transfers[:1], 2**63 + 5),
        ],
        "signatures": list_signature_vectors(),
        "offer": json.loads(offer.to_json()),
        "acceptance": exchange_receipt["proof"]["transaction"],
        "checkpoint": json.loads(anchor.to_json()),
        "receipts": [json.loads(client.get_receipt(transfer_id)), exchange_receipt],
    }


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, run_devnet(Path(directory)) as running_devnet:
        VECTORS_FILE.write_text(json.dumps(build_vectors(running_devnet), indent=2) + "\n")
