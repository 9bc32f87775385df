# `/v1/ready` was 200 on a node whose key had weight and never signed

Found on real nodes by an independent, model-run test of the operator's procedures.

- **Cause:** For a retired key the engine runs under a random one, and the status had that key's weight of 0.
- **Fix:** The status has the retired key's weight, so `/v1/ready` fails and `NilvaraNotSigning` fires. A key that was replaced in its directory no longer retires: the node refuses to start.
- **Test:** `the_status_has_the_weight_of_a_retired_key`.
- **Cost:** None.

`tests/scenarios/test_readiness.py` repeats the case on real nodes. It fails with the binary of `c5a38ba`.
