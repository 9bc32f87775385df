# Payments that spend funds still in flight

A chain of eight payments, each spending the previous one's funds through another node, took 48 s at a spacing of 50 ms.
Gossip reorders them, a leader executed them in arrival order, and each rejection cost the client a round of finality.

Except where a test is named, the choices below come from reasoning.

| Option | Consequence |
|---|---|
| Never include an overdraft | It has no outcome, and blocks its lane until eviction |
| Sort the block topologically | Needs amounts and cycles resolved, and does nothing if the funds arrive after the proposal |
| Repeat the pass until nothing changes | Quadratic for a reversed chain |
| **Defer under the debtor's key, retry on a credit, reject at a timeout** | One pass. A block without deferred transactions pays for one emptiness test per transaction |

Validators are unchanged: this is the leader's policy.

## Which clock

Wall-clock age fails under a backlog: every candidate is then old, so a dependent payment is rejected although its funds
are a few entries behind it. Deferring old ones to the end of the pass fails the other way, because a full block never
reaches the end and the overdraft is never rejected. So the pass replays arrival times, and a deadline expires when the
pass reaches a later arrival. The clock stops at the first candidate that does not fit, which may be the funding one.
`backlog_neither_expires_a_dependent_payment_nor_starves_a_rejection` tests both sides.

## An overdraft blocks its lane

Waiting 3 s would add 3 s to every payment behind a real overdraft in a busy sender's lane, and so to the p99. A shorter
wait whenever the lane has a successor would break a chain that returns to one account. So the wait is 0.5 s only if a
successor is itself funded. The cost: a dependent payment in such a lane tolerates only 0.5 s of reordering.

## Fairness

Strict arrival order minimizes the worst latency, but lets one bulk file delay everyone. Equal shares per sender would make
the busiest honest senders wait for a whole burst to drain. A sender gets a quarter of a full block and then what is left,
so a load in which no sender exceeds a quarter stays in arrival order.

## Result

Four real nodes on loopback, one run of 15 chains each: `scripts/measure-devnet --nodes 4 -- --payment-chains 15
--chain-spacing S`. No payment was rejected. The p99 of a whole chain was 2.4 s at a spacing of 0 and 3.8 s at 200 ms.

## Left out

A sender without the funds for its *fee* is still refused at admission. Admitting it would let anyone fill the mempool for
nothing.

## Keys without an owner

Decompressing a point costs several times the execution of a transfer, so only the node that a client submits to checks a
recipient fully, and only one without an account. The 14 encodings of small order have seven `y` values, so a comparison
suffices for the block rule on senders and makers. A test derives that set from the verifier: exactly these keys accept the
zero signature among the torsion points and the encodings near 0 and the modulus.
