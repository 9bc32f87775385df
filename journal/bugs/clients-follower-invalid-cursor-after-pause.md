# A follower ended with `invalid_cursor` on a paused node

Found on real processes by an independent, model-run test of the clients.

**Symptom.** After a failover to a node that had just resumed, all followers raised a permanent error for a valid cursor.

**Cause.** The node's last published status still said that finality advanced, and followers took one `invalid_cursor` as
decisive.

**Fix.** A node with an outdated status answers `syncing`. For a cursor with the network's tag, a follower fails only after
every node has refused for 10 s.

**Test.** `brief_refusal_does_not_end_a_follower`, in both SDKs.

**Cost.** A lasting refusal is reported 10 s later.
