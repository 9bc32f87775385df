# Certificate frames stalled finality

Found by an independent, model-run test of real nodes.
Peers without weight filled the message cache with votes, and sent compact certificates with a missing signature. Each made the network
thread scan over 100,000 entries.

The search now covers the newest 4,096 messages. A certificate that needs an older unverified signature costs one more round trip.

There is no regression test yet.
