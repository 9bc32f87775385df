# Review of the vote bound: the proof held, the code around it did not

The proof in `docs/protocol.md` was checked line by line against the code, by a model that had not written it. The
algebra of step 1, both supermartingales, the `(1 + x)·exp(-x)` tail, the sum in step 3, the anchors and the unanimity
shortcut are correct, and the code computes those formulas. The holes were in a premise: that every node counts every
honest vote.

## Votes on refused blocks were lost

One quorum lets a leader sign any number of blocks, so a node admits a third variant only once votes wait for it, up to
`k/4`. The proof called that wait part of `Δ`. But a variant with fewer votes is never admitted, and its votes were
neither counted, relayed nor included.

The attack: as leader, send each node its own variant, and delay honest messages by `Δ`. Simulated with `fast`, a 25%
attacker and 40 s, in which 20,480 votes are expected and about 770 are still in transit at the end:

| Nodes | Votes that one node counted, before | After the fix |
|---|---|---|
| 24 | 16,670 | 19,887 |
| 48 | 14,668 | 19,685 |

At 48 nodes a third of the honest votes vanished, so the attacker had a third of the rest. That breaks the vote bound and
the signer bound. With 2 s of honest votes uncounted, the hidden-fork attack wins 5,000 of 5,000 trials at a stated bound
of 1e-4. Runs of up to about ten nodes cannot show this, because each node admits that many siblings.

| Option | Verdict |
|---|---|
| Admit every block that has one vote | The attacker gets 170 blocks per second stored, with a payload check each |
| Bound the attacker by time whenever siblings are many | Covers the votes lost before the confirmation, not those lost after it |
| Hold out the blocks of an equivocating leader | Nodes learn of the equivocation only after `Δ`, which is the whole loss. Many keys avoid it too |
| Name the grandparent in each vote | 32 more bytes in every vote, and a late vote would still need the header |
| **Keep and relay the header of a refused block** | Chosen. It costs nothing without an attack, and one header per vote with one |

Uncle headers were already unverified, for the same reason: a vote on a forged header costs as much as any other. The
change needed four more:

- Support counts votes on descendants that are not validated. Otherwise it would dip while an admitted block awaits its
  payload.
- The uncle limit rose from 256 to 2,048, and applies to the uncles that a block needs. It used to count all uncles in
  the late-vote range, oldest first, so nine siblings per height hid the newest ones.
- A block that others may have refused confirms about 2.3 s later, because they start its hold-out only after a request.
- A refused block skips the state transition, and is not requested again until it has another vote.

A node still cannot move to a refused block. So the attacker can also fill the sibling slots with eight blocks whose
payload it withholds, to keep each node on its own variant. That costs time: in one run each of 100 nodes and 150 s, p99
was 21.5 s with ordinary delays and 42 s with 2 s delays, the longest stall 27 s, and its weight share at most 25.4%. It
is not measured at 800 nodes.

## Eviction lowered support

A losing branch far below the tip was evicted together with the support that it gave its ancestors, at a different time
on each node. So `R` could be too small, and another node could have less than `S`. This was found by reading, and needs
a block that stays uncertified for 32 heights. Now only blocks without votes are evicted. The pause in
`stall-memory.md` bounds the memory. The cost: after a long even partition each side keeps the votes on its own losing
blocks and sees itself ahead, so only the tie-break reunites them. That took at most 31 s in 20 runs.

## Making the test attacker tight

| Attacker, `one-block` at a bound of 0.1 | Failure rate |
|---|---|
| Publishes its votes on the parent, so that both blocks exist at the `k`-th vote | 2e-15 |
| Hides them, so that honest miners must find all `k` | 1e-5 |

The first looked stronger, because the honest block gains nothing from the attacker's head start. But the rule must
treat each public vote as honest, so each one buys margin. Both pass a test of "no failures in 40,000 trials". Only
importance sampling showed that one was ten orders of magnitude weaker.

Two other conditions hide the margin unless the attacker works around them. On `fast`, the hold-out ends after the margin
is met, so the attacker must keep honest miners off the block for about 1.5 s. And the measured vote rate raises the rate
cap by 10% within a minute, so each trial starts from an idle network.

The remaining gap to the bound is a factor of 3,000 to 9,000 at 0.1. That is large in probability and small in votes: on
`fast`, a 27% share or a delay of 2.2 s uses all of it.
