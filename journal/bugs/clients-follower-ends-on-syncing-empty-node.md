# A follower ended on a node that was still syncing

Found on real processes by an independent, model-run test of the clients.

**Symptom.** A node with a replaced disk answered a permanent `history_unavailable`, and served the same cursor 5 s later.

**Cause.** The node did not distinguish a backfill from pruning, and one refusal of the only node ended the follower.

**Fix.** The node answers `syncing` while it syncs or a peer offers the blocks. A follower fails only after every node has
refused for 10 s.

**Test.** `brief_refusal_does_not_end_a_follower`, in both SDKs.

**Cost.** A lasting refusal is reported 10 s later.
