# After a suspend of 7 s, a slow history became final

Found on real nodes by an independent, model-run test of reported faults.

- **Cause:** `CLOCK_MONOTONIC` omits a suspend from an anchor's age.
- **Fix:** The engine reads `CLOCK_BOOTTIME`. A pause that a hypervisor hides from that clock remains undetected.
- **Cost:** None.
- **Test:** `tests/scenarios/test_suspend.py`, on real nodes with a clock shim. It fails with the release c5a38ba. Its attackers set
  `consensus.reference_hash_rate`, since every signer below a third now waits for a vote bound.
