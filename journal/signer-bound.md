# The signer bound in integers

## Problem

A table's `signer_risk` is hashed into a header. In `9b2e6f3` it came from `exp` and `log` of a floating-point library, so an update of that
library could have split the chain. That bound also pooled the window's work, while rule W now gives each epoch the same weight.

## Derivation

Let epoch `e` include `N` votes, in units of its largest work, of at most `n` mined ones: `1.01·N`, plus `1.1·r·Δ` in transit
for the newest epoch. Each vote is the attacker's with probability at most `α`. Let `S` be its work minus `α` times all work. Its weight,
in epochs, is at most `α·(F + Σ n/N) + Σ S/N`, where the founders still hold `F` epochs. Let `t` be a third of the table's weight minus
the first term.

By Hoeffding's lemma, `exp(θS - θ²n/8)` is a supermartingale in `n`. Its Gaussian mixture over `θ` is `exp(2S²/(n+1)) / sqrt(n+1)`,
and the product over consecutive epochs is again one, however the attacker moves their ends. Ville's and the Cauchy-Schwarz inequality give

    signer_risk = Π sqrt(n+1) · exp(-2t² / Σ (n+1)/N²)

The exponent is rational. It is rounded down to whole bits, at most 100, and the table stores that power of two.

## Options

| Option | Result |
|---|---|
| Chernoff's bound with a fixed-point logarithm | 0.0174 nats per vote instead of 0.0139, for a logarithm routine in block validity. The default window has 11 million votes and needs under 20,000 |
| A union over each epoch's start and length | Four times the cost of the mixture, which is 9.5 bits per epoch |
| Remove `signer_risk` from the table | Changes the format of receipts |

1e-9 needs about 64 heights of `fast` in two epochs. `9b2e6f3` needed 16 of its larger blocks for 1e-4, the same number of votes.

## Assumptions

- The chain lacks at most 1% of the honest votes. An attacker that leads 32 heights in a row makes votes expire, so this rests on the leader rules.
- The attacker holds at most `α` of the founders' weight, and of the table at an upgrade.
- Votes on forged uncles can be mined up to 32 heights early, which is 0.04% of the default window. The 1% covers that only if the window has over 3,200 heights.

## The bound in full

Assume that the attacker has at most `α` of the hash rate and of the founding weight, and that the chain lacks at most
1% of the votes, plus `1.1·r·Δ` in transit at the boundary. In a stall, rule C7 discards the votes of both sides. Those that the attacker
still gets included count as three lacking votes each. Each vote is then the attacker's with a probability of at most `α`, and moves
`1/n` of an epoch with `n` included votes. With `m` the margin between a third of the table and the attacker's expected weight, and `v` the
sum of the squared weights of all votes, Hoeffding's inequality gives

    signer_risk = exp(-2·m² / v) · product over the epochs of sqrt(n + 1)

The product pays for the attacker's influence on when each epoch ends. The result is rounded up to a power of two, and is 2^-100 for the
default window. It is 0 in the first epoch, whose weights are an assumption. Outcomes report the largest key's share beside it.
