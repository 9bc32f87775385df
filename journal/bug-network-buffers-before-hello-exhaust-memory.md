# Connections without a `Hello` exhausted memory

Found by an independent, model-run test of real nodes.
About 120 connections with an incomplete 16 MiB frame each took a node past 2 GiB, because a handshake had the frame limits of a link.

A connection now ends once it has over 1 KiB of incomplete frames before its `Hello`. Honest dialers send nothing else. QUIC's receive window
still admits 16 MiB of out-of-order data per handshake.

Test: `a_long_first_frame_ends_the_connection_before_it_is_complete`.
