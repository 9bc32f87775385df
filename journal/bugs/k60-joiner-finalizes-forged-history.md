# A joining node finalized a history of old keys without any present work (partly fixed)

The project's own documents listed this as a limit. An independent, model-run review proposed the fix.

**Symptom.** A new node whose only peers held a quorum of keys and mined a quarter of the genesis rate reported their history final after 4.3 s (real nodes, one run).

**Cause.** The vote requirement came from the node's weight. A joiner has none, or takes it from the forged snapshot.

**Fix.** A node's first final block meets at least the bound against an attacker with `α` of the reference rate. It mines its first anchor after `Δ`,
because the usual interval is 10 minutes on `k51`. The same joiner finalized nothing in 50 s (real nodes, two runs).

A genesis in which a founder has a third is exempt. That founder waits for no bound, so such a network can run far below its genesis rate, and its joiners would stall.
A forger cannot change the genesis.

**Tests.** `a_joiner_finalizes_no_history_that_the_attacker_can_mine` and `a_joiner_mines_only_until_its_first_final_block` failed before the fix.
`a_joiner_of_a_small_network_finalizes_at_a_quarter_of_the_genesis_rate` covers the exemption. On real nodes, one run each, an observer joined four founders, three of four,
one and two at a quarter of the genesis rate, and networks that were upgraded from both releases. Without a quorum or without miners, a joiner stays `syncing`, as before.

**Cost.** About one vote per join. A join took 4.3 s before and 4.5 to 6.3 s after on `fast`, and 52 s and 79 s on `k51` (real nodes, one run each on `k51`).
An independent, model-run test on a busy machine measured 10 to 21 s and 53 to 89 s on `k51`, and 7 to 16 s and 41 to 45 s on `one-block`.
Below 30% of the reference rate, a joiner needs `consensus.reference_hash_rate` as the signers do.

## The protection faded with the network's age

A joiner let the genesis rate fall by 1/64 per window up to its snapshot, whose height the forger chooses. A quarter of the genesis rate sufficed after about 12 windows (computed).

For the first final block, the rate now falls only up to the height of `consensus.checkpoint`, and not at all without one. The signer bound and later blocks keep the
decayed rate, since the signer bound would otherwise stall joiners below about 65% of the genesis rate.
`a_joiner_of_an_old_network_finalizes_no_history_with_a_quarter_of_the_genesis_rate` was the expected failure. It also covers an old checkpoint, a recent one and the setting.

That costs availability: a joiner cannot tell a forged history from a network that has shrunk below 30% of its genesis rate. There it stays `syncing` without a recent checkpoint or the setting, and logs both.

## What remains

- A joiner knows of no growth after its checkpoint. The attacker of a network that has grown by a fifth has the 30% of the genesis rate.
- The exempt networks, a returning node without weight, halts, and receipts against an old checkpoint.
