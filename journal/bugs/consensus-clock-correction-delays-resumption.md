# Nodes stayed `syncing` for up to two minutes after their clocks were set back

Found on real nodes by an independent, model-run test of the consensus fixes.

- **Cause:** Peers admit a report request with a lower timestamp than the last one only at a full rate limit, and the last one lay in the future.
- **Fix:** Requests from far in the future use the separate limit that those from far in the past have.
- **Test:** `nodes_resume_at_once_after_their_clocks_were_set_back`.
- **Cost:** None.
