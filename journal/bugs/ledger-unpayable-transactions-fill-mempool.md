# Unpayable transactions closed every mempool for five minutes

Found by an independent, model-run test of the ledger. It is also K65.

**Symptom.** Three accounts submitted 9,000 large transactions while exchanges took their funds. Every node then refused
every sender for 370 s, while the chain finalized empty blocks.

**Cause.** Whether a transaction is executable was decided once, on arrival. Executable transactions congest the mempool,
and only the timeout of 300 s removed those that no block could contain.

**Fix.** Leaders select oldest first. So if the mempool is congested, and its oldest executable transaction is the same after
a second, the ledger checks all waiting transactions against the state, and evicts those that count as executable and no
longer are. That covers every cause: a lost balance, a raised reserve, a full lane pool, an evicted predecessor. A check of
the debited accounts at each block would cover only the first, and cost time in every block.

**Test.** `transactions_that_lost_their_funds_do_not_keep_the_mempool_congested`.

**Cost.** One scan of the mempool per second while it is congested and does not drain. An honest sender whose funds left by
another route has to resend sooner.

**What remains.** Clients get HTTP 429 from the submission until the eviction, which is a few seconds. Several senders can repeat
that for the price of a few fees and new reserves. One cannot: see `ledger-one-sender-closes-mempool.md`.
