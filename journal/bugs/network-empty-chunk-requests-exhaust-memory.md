# Empty chunk requests exhausted memory

Found by an independent, model-run test of real nodes.
A peer that did not read the responses made a node hold 380 MB per link. An empty chunk took nothing from the send window, and its
46 bytes had an allocation of 1 KiB.

The window is now charged with the whole frame, and an unordered frame allocates its exact size. A request without offsets is
penalized. The queue limits omit about 50 bytes of bookkeeping per frame.

Tests: `an_unordered_frame_allocates_only_the_counted_bytes`, `a_chunk_request_without_offsets_is_penalized`.

**Cost.** Not measured.
