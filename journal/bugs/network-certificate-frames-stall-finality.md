# Certificate frames stalled finality

Found by an independent, model-run test of real nodes.
Peers without weight filled the message cache with votes, and sent compact certificates with a missing signature. Each made the network
thread scan over 100,000 entries.

The search now covers the newest 4,096 messages. A certificate that needs an older unverified signature costs one more round trip.

Verified signatures come from their table and need no search. With 800 signers a height has about 1,600 signatures (computed), so the unverified
ones of an honest certificate are within that limit. Such a frame is not penalized, because an honest one can miss a reference too.

A compact block of 8 MiB could also expand to over 100 MB. One with more references than a whole block's frame holds is not resolved.

Tests: `a_certificate_searches_only_the_newest_messages`, `a_compact_block_expands_to_no_more_than_a_whole_one`.
