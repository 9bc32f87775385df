# Python's reads and followers never left a node that sent 40 bytes per second

- **Found by** an independent, model-run test of the SDKs as libraries.
- **Cause.** Every byte restarted the timeout.
- **Fix.** In a stream, and on a node's first turn, only 4 KiB or a whole message restart it, as in Rust. A slow node still succeeds on its second turn.
- **Test.** `test_read_and_stream_leave_a_node_that_sends_very_slowly`.
