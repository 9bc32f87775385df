# One sender closed the mempool to all others

**Found by** an independent, model-run test of the ledger. It remained after `ledger-unpayable-transactions-fill-mempool.md`.

**Symptom.** One account sent requests of 1,300 transactions of 256 no-ops to both nodes of a real devnet, over eight connections. Another
account, from another address, sent 400 transfers every 100 ms. Its requests that got HTTP 429, in one run of 12 s each:

| The first account's transactions | Before | After |
|---|---|---|
| In order | 105 of 120 | 2 of 120 |
| Before a distant sequence number, so that each counts as a gap fill | 115 of 120 | 2 of 120 |
| With invalid signatures, which cost no fee | 118 of 120 | 0 of 85 |

**Cause.** Each threshold that refuses clients was a total which one source could reach. A sender's limit was checked before verification,
so it counted neither the rest of the request, nor concurrent requests, nor other nodes. One request exceeded the verifier's limit for all clients.

**Fix.** A sender counts toward a threshold with at most three quarters of it, and the admission itself refuses its clients beyond that share.
Gossip and gap fills can take it only to 1/2 and 5/8 of the mempool. One client address has three quarters of the verifier's limit, and its
further requests wait. Their permits outlive a disconnect.

**Tests.** `one_sender_cannot_close_the_mempool_to_other_senders`, `peers_have_space_for_all_that_one_request_adds`,
`one_client_cannot_fill_the_backlog_even_if_it_disconnects`.

**Cost.** One sender is refused at 96 MiB or 1.5 blocks instead of 128 MiB or two. One address has about 14,000 single transfers in
verification at once (computed). A submission spawns a task.

**Limits.** Two funded accounts still congest a node while they offer more than the blocks carry, because fees do not rise with demand.
The four refusals above were not traced. Gossip that briefly fills the verifier's queue would explain them.
