# An abandoned recovery was still offered, and approving it halted the kept history

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** After `begin --abandon H`, `status` offered H and `approve H` succeeded, also after the next recovery. The followers of H kept finalizing, and followed H again from an empty data directory.
- **Cause.** The status fell back to any complete certificate, the next recovery cleared the abandoned hashes, and the node's own record of a refused recovery bypassed the engine.
- **Fix.** Abandoned hashes last until `abort`, are stored with the key, and outrank a confirmation. A halted node accepts them, and stays halted. The status and `approve` ask [the table of evidence](../rival-histories.md), by which the followers of H halt once the kept history is live.
- **Cost.** None.
- **Test.** `an_abandoned_recovery_is_never_offered_or_approved`.
