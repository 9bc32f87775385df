# One holder can use up the capacity for good (open)

**Found by** a model-run measurement (`state-reserve.md`): 8.1 million NIL filled the accounts of a real node. Many accounts can fill the lanes too.

**Cause.** The state is in memory, rows are never removed, and anyone can create them.

## Failed attempts

A block rule was written and run: from three quarters of the pool on, a sender whose reserve exceeds the base price of 1% of the capacity
creates no account.

| Test | Result with the rule |
|---|---|
| `one_account_cannot_use_up_the_capacity_for_new_accounts` | The later payment settled |
| `one_balance_cannot_use_up_the_capacity_through_the_accounts_that_it_creates`, in which each new account creates the next | The pool still filled |
| Five tests of `capacity.rs` | Blocks that are valid today got other results, so the rule needs a new block version |

So the rule stops an honest payroll, and costs an attacker only the fees that it paid before. It was dropped.

## Why no fix is possible

Keys are free. An execution in which many users each open an account equals one in which one user holds all those keys, so every rule admits
both or neither. With bounded memory it must at some point refuse an account, or forget one. That shows only that the pool can be filled, and not that it must
stay full.

| Option, on paper | Consequence |
|---|---|
| Remove empty accounts | The attacker leaves a minor unit in each. A forgotten lane can be replayed |
| Rent | Takes the final funds of idle honest accounts |
| Keep the last quarter for the founders | Closes the network to everyone else earlier, and for less |
| State on disk | Moves the limit to the disk. It replaces the ledger's tables and snapshots |
| Raise the capacity in place, by a new block version or a vote of the signers | Possible, and ends the stall until the pool is filled again. The first block of version 3 does so once. Every node needs the further memory |
| Raise it by a fixed schedule | The same without coordination, but memory then has no bound |

So the permanence is a property of today's rules, which have no such step; a successor network is the only way to more capacity. Adding one
is a protocol change, and was not attempted. It would also invalidate what relies on a full pool staying full: `state_full` as a permanent refusal,
the clients' release of such payments, and `policy_lane`. A released transaction that has not expired could then settle beside its replacement.

Both tests above are expected to fail.

## Sender cells (K63)

The same argument covers lanes. Guaranteeing every account its 1,024 shared lanes would allow 1.5 billion cells (computed). No fix was attempted.
`other_accounts_cannot_use_up_the_shared_lanes_of_a_later_account` was expected to fail. Payment ids need no lane, and
`other_accounts_cannot_use_up_the_payment_ids_of_a_later_account` passes.
