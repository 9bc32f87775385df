# A pure Python SDK

## Binding or reimplementation

A binding to the Rust client would share its logic, but needs a wheel per platform or a Rust toolchain. Pure Python is
one wheel, and its receipt verifier is a second implementation of the formats. The cost is small because libsodium does
the signing: 49 to 55 µs per singly signed transfer against 28 to 30 µs in Rust (`journal/client-timing.md`). Drift is
caught by `sdk/test-vectors.json`, whose receipts come from a real devnet and which both test suites check.

## ZIP 215

Nodes accept signatures that libsodium refuses: keys of small order, non-canonical points, and signatures that are valid
only with the cofactor. One signer could put such a signature in a certificate, and every receipt through that
certificate would then fail in Python only. For an epoch boundary, that is every later receipt from the genesis.

Whatever libsodium accepts, ZIP 215 accepts too. So libsodium runs first, and only a refusal goes to the cofactored
equation in Python. The vectors have four signatures that only the second step accepts, and four that both refuse.

## Strict receipts

Python's JSON parser keeps the last of two duplicate fields, `1 == 1.0 == True` holds, and `bytes.fromhex` skips spaces.
Each would let a receipt's text differ from what is verified. The verifier rebuilds the whole document from the proofs
and compares the serializations. The test alters every byte, number, type, list entry and field of two receipts.

## Amounts

`Decimal` arithmetic rounds to the caller's context, so conversions go through strings. An `int` is in major units, like
the other two types: if `5` meant cents and `"5"` dollars, a change of type would change a payment a hundredfold.
