# Connections without a `Hello` exhausted memory

Found by an independent, model-run test of real nodes.
About 120 connections with an incomplete 16 MiB frame each took a node past 2 GiB, because a handshake had the frame limits of a link.

A connection now ends once it has over 1 KiB of incomplete frames before its `Hello`. Honest dialers, those of `c5a38ba` too, send nothing else
until they are accepted, and a `Hello` has at most 267 bytes. QUIC's receive window, which holds out-of-order data, is 16 KiB until then and 8 MiB
afterwards. Above 128 MiB of incomplete frames in all, the links with the most are closed.

A review found that compressed no-ops expand about 7,000 times, and that one read decoded up to 256 MiB of them. A read ends after 4 MiB of decoded
frames, a stream holds one unordered frame, and the byte rate counts the decoded size.

Tests: `a_long_first_frame_ends_the_connection_before_it_is_complete`, `a_dialer_gets_a_small_receive_window_until_its_hello`,
`incomplete_frames_above_the_total_limit_end_a_link`, `one_read_decodes_a_bounded_number_of_operations`.

One link carries at most 8 MiB per round trip, which QUIC's congestion window already was. The wire format is unchanged.

**Cost.** Not measured.
