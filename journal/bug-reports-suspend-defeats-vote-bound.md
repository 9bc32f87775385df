# After a suspend of 7 s, a slow history became final

Found on real nodes by an independent, model-run test of reported faults.

- **Cause:** `CLOCK_MONOTONIC` omits a suspend from an anchor's age.
- **Fix:** The engine reads `CLOCK_BOOTTIME`. A pause that a hypervisor hides from that clock remains undetected.
- **Cost:** None.
- **Test:** None in the repository; only the reproduction on real nodes with a clock shim.
