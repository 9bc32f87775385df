# A flood of report requests kept a node without weight syncing

Found by a model-run [test with mock peers](network-mock-peers.md).

**Cause.** A request without weight is charged to the link that delivered it. A node relays what all its links admit, but its peers admit only one link's rate
from it, so they drop the starting node's request with the flood.

**Fix.** A vote whose hash is among the lowest, about 16 per second of all miners, pays for its key's next request. After three requests without a quorum of
answers, a node without weight mines one. The wire format is unchanged, and earlier releases ignore the credit.

**Rejected.** A credit for every vote would let 25% of the hash rate add 128 nonces per second to every heartbeat on `fast`. A separate proof of work would
not be bounded by the attacker's share of the hash rate.

**Result.** Four real founders, eight flooding peers, and three joining nodes with one peer and `hash_rate = 0`. One run each. Before, they were final after 21 s,
45 s and not within 90 s. Now they were after 5, 10 and 14 s.

**Tests.** `a_node_without_weight_or_hash_rate_resumes_during_a_flood_of_report_requests`. The former expected failure,
`a_request_without_weight_spreads_although_another_peer_floods_the_first_node`, now gives the key its credit.

**Cost** (computed). Such a node mines about 32 votes per request on `fast`. A 25% attacker gains four requests per second. A credit needs a clock within `5Δ`,
and a tip that still takes votes.
