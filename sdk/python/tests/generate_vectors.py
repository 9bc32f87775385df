"""Rewrites the computed parts of sdk/test-vectors.json. Run it only after a deliberate change of a format.

The genesis, the offer of version 1, the checkpoint and the receipts were recorded from a release, and never change.
"""

import hashlib
import json
from decimal import Decimal
from typing import Any

from devnet import LARGE_AMOUNT, VECTORS_FILE
from nilvara import Genesis, Offer, SecretKey, SigningPolicy, Transfer
from nilvara._batch import (
    CANCEL,
    CLOSE,
    SET_POLICY_TAG,
    Batch,
    Payment,
    compute_content_hash,
    create_batch,
    derive_payment_id,
    encode_retention,
)
from nilvara._operations import NOOP_TAG
from nilvara._signatures import ENCODED_BASE_POINT, GROUP_ORDER, PRIME
from nilvara.exchange import OfferLeg
from nilvara.transaction import sign_batch, sign_transaction

SEED = bytes(range(32))
FEE_PAYER_SEED = bytes(range(32, 64))
KEY, FEE_PAYER = SecretKey(SEED), SecretKey(FEE_PAYER_SEED)
IDEMPOTENCY_KEYS = ["order-7", "Order-7", "0", "a b", "~" * 255]
DEADLINE_MS = 1_800_000_000_123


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


def build_batch_vector(genesis: Genesis, name: str, batch: Batch) -> dict[str, Any]:
    sender_message, fee_payer_message = batch.compute_signing_hashes(genesis)
    return {
        "name": name,
        "body": batch.to_bytes().hex(),
        "id": batch.compute_id(),
        "content_hashes": [compute_content_hash(payment.action) for payment in batch.payments],
        "sender_message": sender_message.hex(),
        "fee_payer_message": fee_payer_message.hex(),
        "encoding": sign_batch(genesis, batch, KEY, FEE_PAYER if batch.fee_payer else None).to_hex(),
    }


def build_offer(genesis: Genesis) -> Offer:
    legs = OfferLeg(KEY.address, "USD", Decimal("108.50")), OfferLeg(FEE_PAYER.address, "EUR", Decimal(100))
    terms = ("trade 7", derive_payment_id("deal-7").hex(), DEADLINE_MS, 12, 2**63 + 5, genesis.operation_fee)
    offer = Offer(genesis, *legs, *terms, {})
    offer.maker_approvals[KEY.public_key] = KEY.sign_message(offer.to_batch().compute_signing_hashes(genesis)[0])
    return offer


def build_computed_vectors(genesis: Genesis) -> dict[str, Any]:
    def build_batch(actions: list[bytes], fee_payer: bytes | None = None, deadline_ms: int | None = None) -> Batch:
        payments = [Payment(id, deadline_ms, action) for id, action in zip(ids, actions, strict=False)]
        batch = create_batch(
            KEY.account_key, fee_payer, 2**53 + 1, payments, genesis.operation_fee, 1 + bool(fee_payer)
        )
        # The vectors have the lowest valid fee.
        factor = 65_536 if set(actions) <= {CANCEL, CLOSE} else 1_024
        return batch._replace(nonce=2**63 + 5, fee=batch.fee // factor)

    ids, offer = list(map(derive_payment_id, IDEMPOTENCY_KEYS)), build_offer(genesis)
    transfers = [
        Transfer(FEE_PAYER.address, "NIL", "1").to_operation(genesis),
        Transfer(FEE_PAYER.address, f"EUR:{KEY.address}", "0.5", "é" * 70).to_operation(genesis),
        Transfer(FEE_PAYER.address, "USD", LARGE_AMOUNT, "invoice 7").to_operation(genesis),
    ]
    batches = {
        "one transfer": build_batch(transfers[:1]),
        "atomic transfers with a deadline": build_batch(transfers, None, DEADLINE_MS)._replace(is_atomic=True),
        "fee payer": build_batch(transfers[:2], FEE_PAYER.account_key),
        "cancel, close and retain": build_batch([CANCEL, CLOSE, encode_retention(KEY.account_key, ids[4], 86_401)]),
        "policy": build_batch([SET_POLICY_TAG + SigningPolicy(2, [KEY.signer, FEE_PAYER.signer]).to_bytes()]),
        "exchange": offer.to_batch(),
    }
    return {
        "signatures": list_signature_vectors(),
        "fee_payer_seed": FEE_PAYER_SEED.hex(),
        "payment_ids": [{"key": key, "id": id.hex()} for key, id in zip(IDEMPOTENCY_KEYS, ids, strict=True)],
        "invalid_idempotency_keys": ["", " a", "a ", "a\tb", "é", "~" * 256],
        "batches": [build_batch_vector(genesis, name, batch) for name, batch in batches.items()],
        "offer_v2": json.loads(offer.to_json()),
        "offer_v2_acceptance": sign_batch(genesis, offer.to_batch(), KEY, FEE_PAYER).to_hex(),
    }


if __name__ == "__main__":
    vectors = json.loads(VECTORS_FILE.read_text())
    VECTORS_FILE.write_text(json.dumps(vectors | build_computed_vectors(Genesis(vectors["genesis"])), indent=2) + "\n")
