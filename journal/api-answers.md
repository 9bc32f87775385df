# Answers that a client cannot misread

**Problem.** Tried on real processes of `9b2e6f3`:

| Request | Answer |
|---|---|
| Two payments with one sequence number, each on its side of a conflict, after both nodes had halted | `final`, twice |
| History from cursor `500000-0` at height 14 | 200, no events, `has_more` false |
| A miner's statement up to height 2, twice, 4 s apart | Closing balances of 7.549 and 9.614 NIL |

## After a halt

| Option | Result |
|---|---|
| Keep `final`, and add a flag | Every existing client ignores the flag |
| A new status | `status != "pending"` and similar tests read it as an outcome |
| `unknown`, or a permanent error | Clients resend, and take a permanent refusal as permission to sign again |
| 503 for everything | Safe, but hides the outcomes below the conflict, which brokers then need most |
| `pending` with the reason `halted`; a retryable 503 elsewhere | Chosen. Every client already treats both as "neither paid nor failed" |

Rejections are withdrawn too: on the other history the payment may have settled. So are refusals such as `unfunded_fee`.

## Blocks that are stored but not reported

A syncing node executes committed blocks before it may report them. The first design trusted `syncing` in the consensus
status, but that is published periodically and can lag behind the ledger. Each answer now compares the height that it was
read at with the reported height. The ledger is also ahead for a moment at every block, so a request waits up to 1 s for the
report unless the node is known to sync. Less obvious dependents were the lane pages, epoch proofs, admission refusals, and
`history_unavailable` after an unreported snapshot.

## Cursors

Refusing cursors beyond the chain catches `500000-0`, but not a foreign cursor below the final height, which skips just as
silently. So issued cursors carry 32 bits of the network id. A separate parameter would have kept the text form, but would
protect only programs that were changed to store it. The cost is that the Rust client of `9b2e6f3` cannot parse events, which a
null `vote_risk` causes anyway.

Cursors without a tag first stayed valid, because brokers have stored them. That left the silent skip for exactly those programs.

| Option | Result |
|---|---|
| Accept them below the upgrade height | A foreign one there still skips, and the old Python SDK builds new ones |
| Accept one that follows an event of the account | Progress cursors follow none, and a busy account matches by chance |
| Refuse all but `1-0`, and show the tagged form | Chosen. One edit per stored cursor, at an upgrade that stops every node anyway |

A cursor slightly ahead is normal after a failover, so it may lie 64 heights beyond the node's tip.
