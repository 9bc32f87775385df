# Receipts of an upgraded network stated a bound that was not in force

**Found by** a reading of the manual. A network of the old default profile runs with a `risk_bound` of 1e-9 after its upgrade, but its
receipts and `/v1/network` showed 1e-4 and the old block interval.

**Cause.** Both repeated the genesis file, which cannot change because the network id is its hash.

**Fix.** A receipt states the bound of its block's version, and `/v1/network` has the `parameters` in force. Existing receipts of such
blocks must stay valid, so the corrected ones have version 2. All other receipts are unchanged.

**Tests.** `check_upgrade` in `crates/nilvara/tests/cli/releases.rs`, and
`test_receipt_of_an_upgraded_network_states_the_bound_in_force` in `sdk/python/tests/test_vectors.py`.

**Cost.** Release `c5a38ba` cannot verify a receipt of version 2.

**What remains.** The genesis file shows the old values.
