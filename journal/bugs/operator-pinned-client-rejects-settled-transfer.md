# A running client called a final transfer rejected once its URL served the successor

Found on real processes by an independent, model-run test of the operator's tools.

**Symptom.** Python raised `RejectedError`, and a waiting `transfer` exited with 1.

**Cause.** A node's network was confirmed once per client.

**Fix.** Every response names its network, and both SDKs check each.

**Test.** `url_that_starts_to_serve_another_network_is_refused`, in both SDKs.

**Cost.** One response header.

**Remains.** A node of an earlier release sends no such header, and is still checked only once.
