# Signature verification

## Problem

Signatures are the largest part of the 30 µs of CPU that a node may spend per transfer.

## The AVX-512 backend

By default curve25519-dalek 5.1.1 compiles its AVX-512 IFMA backend only if the whole build targets those instructions,
and such a binary does not run on other processors. With `--cfg curve25519_dalek_backend="avx512"` it compiles that
backend beside AVX2 and serial code, and selects one from CPUID at run time (`get_selected_backend` in its source; not
run here on a processor without AVX-512). `.cargo/config.toml` sets the flag for x86-64. A `RUSTFLAGS` variable replaces
that setting, and `cargo install --git` does not read the file; both then give a correct AVX2 build.

`cargo run --release -p nilvara-types --example signature_benchmark`, with and without `RUSTFLAGS=""`, alternately. Real
wall-clock µs per transaction, three runs, on a shared AMD EPYC virtual machine at a load average of 45 to 120.

| Senders | Batch | AVX2 | AVX-512 |
|---|---|---|---|
| 300 | 1 | 66.7, 56.4, 62.2 | 34.3, 60.9, 36.2 |
| 300 | 64 | 31.2, 25.7, 30.5 | 23.3, 39.5, 23.4 |
| 300 | 256 | 26.6, 22.6, 25.9 | 20.1, 27.1, 19.8 |
| 300 | 1,024 | 15.2, 13.7, 15.2 | 12.4, 17.5, 13.0 |
| 1 | 1,024 | 13.3, 10.2, 12.0 | 10.3, 22.2, 9.2 |
| All distinct | 64 | 22.0, 33.5, 31.0 | 21.2, 24.4, 23.8 |
| All distinct | 1,024 | 17.2, 22.7, 25.5 | 16.6, 20.8, 18.5 |

By the medians the backend saves about 40% on single signatures and 15 to 25% in batches. Its second run was mostly
slower than AVX2, so the noise is as large as the gain; repeat this on an idle machine before quoting it.

Batch size matters more than the backend: with 300 senders, 64 to 1,024 halves the cost, because ed25519-zebra merges
the terms of equal keys.

## Eight signatures per register

With that backend, the verifier was still the largest thread of a 16-node devnet: 0.09 of 0.24 cores. Over half of it was
the square root in point decompression, which the library computes in scalar code. Its vector code puts the four
coordinates of one point in a register, so it cannot help there.

| Option | Outcome |
|---|---|
| A cache of decompressed keys | Not built: removes at most the key's square root, and never the nonce's |
| Waiting 100 ms for a batch instead of 25 | 0.081 and 0.078 cores against 0.098 and 0.100, for 75 ms more per hop |
| [Hash-chained lanes](hash-chained-lanes.md) | Gains little at 4,000/s, and changes the format |
| A vector square root only | Impossible: the library cannot build a point from coordinates |
| **Own decompression and multiscalar multiplication, one point per lane** | Chosen: `nilvara-batch-verify` |

The first version kept one sum per radix-16 digit, so eight points needed one small table, and the cost depended little on
the batch size. Scalars and SHA-512 stay with the libraries. Real µs per signature from `signature_benchmark`, three
alternating runs on an otherwise idle AMD EPYC (Zen 5) VM. "Skewed" has 300 senders, five of which send half.

| Senders | Batch | ed25519-zebra | Vector |
|---|---|---|---|
| Skewed | 4 | 28.9, 24.6, 25.8 | 34.3, 34.1, 28.7 |
| Skewed | 16 | 20.6, 22.0, 19.0 | 11.2, 7.5, 10.0 |
| Skewed | 128 | 19.6, 14.9, 15.1 | 5.8, 5.8, 4.8 |
| Skewed | 1,024 | 12.7, 11.8, 11.4 | 4.9, 3.8, 4.0 |
| All distinct | 1,024 | 16.8, 20.2, 15.3 | 5.7, 7.5, 6.6 |

The first threshold, four signatures, was too low; batches under eight go to the library.

### The price: own code decides validity

- The library verifies every batch that the vector code refuses, so a defect cannot reject a valid block. An invalid batch
  costs about a third more.
- A wrong acceptance needs a point off the curve, or a wrong sum that is still the identity. Each decompressed point is
  checked against the curve equation, and the degenerate sum with z = 0 is refused.
- Field operations are compared with big integers on extreme limbs. Decompression is compared with the library on every
  unreduced y. Whole batches are compared on all 196 pairs of small-order encodings, all 64 torsion pairs, each flipped
  signature bit, and random mixtures. One million mixtures (`SIGNATURE_TEST_SEEDS=10000`) had no disagreement.
- The tests fail under each of five injected bugs: one lane's curve check skipped, cofactor 4, a reduction off by one,
  constant weights, and an unreduced response accepted.

The code has had no external audit, and its tests are skipped on a processor without AVX-512 IFMA.

## Distinct senders: the bucket method

With 300 senders, a batch merged most keys, and the work was on the nonces' half-length coefficients. With a million
senders, nearly every signature adds a key with a full-length one, and cost 3.8 µs instead of 2.3.

- **Buckets.** The usual vector form puts eight points in the lanes, and two of them may need the same bucket. Here a lane
  holds one window of a single point's coefficient and has its own buckets, so nothing collides. A signature takes 6 to 9
  vector additions instead of 14, or 12 in a batch of under 112 terms. Weights have 126 bits instead of 128, so that a signed
  digit never carries into the high half. An invalid batch passes with a probability of at most 2^-126.
- **A shorter multiplication.** The low halves accumulate onto the doubled high halves, and one 64-bit multiplication by 19
  reduces each column. That instruction needs AVX-512 DQ, which is detected too. Limbs are below 2^51 + 2^18, so a high half
  is below 2^51, a column below 10 · 2^52, and `low + 19 · high` below 2^60.

Real µs per signature from `signature_benchmark`, three alternating runs on an otherwise idle 4-core Zen 5 VM:

| Senders | Batch | Radix 16 | Buckets | Buckets and shorter multiplication |
|---|---|---|---|---|
| Skewed | 16 | 6.3, 6.7, 6.5 | 5.6, 5.9, 5.6 | 4.7, 4.8, 4.8 |
| Skewed | 128 | 3.2, 3.3, 3.2 | 2.8, 2.8, 2.6 | 2.2, 2.3, 2.2 |
| Skewed | 1,024 | 2.3, 2.4, 2.3 | 1.9, 1.7, 1.8 | 1.5, 1.6, 1.5 |
| All distinct | 16 | 7.0, 9.5, 7.6 | 6.1, 6.4, 9.4 | 5.2, 5.5, 6.1 |
| All distinct | 128 | 4.1, 4.2, 4.3 | 3.3, 3.6, 4.4 | 2.6, 2.8, 3.6 |
| All distinct | 1,024 | 3.8, 3.6, 3.9 | 4.4, 2.5, 4.0 | 2.1, 2.4, 2.7 |

Each change gains 12 to 24% on skewed senders, and both together a third on distinct ones. On the last row the buckets alone
show no gain above the host's noise, under which ed25519-zebra took 10.9 to 16.5 µs. On a processor that lacks the
instructions, all three versions took about 18 µs.

A distinct signature in a batch of 1,024 needs about 4,200 vector multiplier instructions, half of them for its two square
roots. At an assumed two per cycle and 3.5 GHz that is 0.6 µs, a quarter of the measured cost. In a node's verifier
threads, point additions take 38% of the samples, decompression 13%, scalar arithmetic 10% and SHA-512 5%. Untried:
interleaving two bucket additions, and lazily reduced scalars.

The differential test had at most 25 signatures per batch, and so reached only one of the three window layouts. One batch
in 100 now has up to 1,100. A million batches again had no disagreement. The unit tests fail under each of four injected
bugs: a bucket left out, half of the lanes left out, cofactor 4, and no curve check on the second interleaved vector.

## Sorted digits, and AVX2 by floating point

The verifier was again a node's largest thread. Under half of a bucket addition was arithmetic: each one transposed eight
buckets in and out, through closures that the compiler did not inline, and carried after every sum.

- **Sorted digits.** A lane sorts its digits by counting, and adds the points in descending order to one sum, which stays in
  registers. The sum after each magnitude is saved, and their total is the window's. That needs one full addition per bucket
  instead of two, so windows of 8 bits pay from 280 terms instead of 640. Each half of the coefficients has its own layout.
- **One carry per sum of products,** by a type for products that are not carried yet: 7 per addition instead of 14.
- **Floating point.** Two fused multiply-adds give both halves of a product of 51-bit limbs exactly, in any rounding mode. Four
  lanes take about 165 instructions instead of 270 (counted), and both backends now share the field code. It needs FMA, which is detected.

`cargo run --release -p nilvara-batch-verify --example backend_benchmark` has the senders of `load`, and cached keys. µs per signature in three alternating runs
on one core of a Zen 5 VM at a load average near 60, each the best of 15. That processor also ran the AVX2 code.

| Version (each includes the previous) | IFMA, batch of 200 | IFMA, 600 | AVX2, 200 | AVX2, 600 |
|---|---|---|---|---|
| `4e2b396a` | 3.2, 2.8, 2.8 | 2.8, 2.1, 2.3 | 12.3, 9.9, 13.1 | 10.0, 7.8, 10.3 |
| Sorted digits and fewer carries, not timed apart | 2.1, 1.7, 2.0 | 1.6, 1.4, 1.6 | 6.8, 7.2, 7.2 | 5.3, 5.7, 5.7 |
| Floating point | 2.2, 2.1, 2.0 | 1.4, 1.7, 1.5 | 5.3, 5.5, 5.0 | 4.2, 4.5, 4.0 |
| SHA-512 by explicit instructions; the keys' sums outside the hash table | 1.6, 1.9, 1.6 | 1.3, 1.5, 1.6 | 4.6, 5.6, 5.9 | 3.6, 3.8, 4.0 |

The last row is near the noise. In profiles, SHA-512 fell from 0.6 to 0.2 of the square roots' time.
A batch now has a fixed cost of about 35 µs with IFMA and 120 with AVX2, so the library gets batches under 3 and 12 signatures instead of 8 and 32.

| Tried | Result |
|---|---|
| Saving a lane's sum by a blend | The compiler made it `vmaskmovpd`, which we expect to be slow on Zen 3. Single words cost the same here |
| One limb of a product at a time, also with an optimization barrier after each addition | 10% slower: the compiler still spilled every product |
| Inlined floating-point products | About 5% slower than one call per four lanes |
| Not built: doublings with one coordinate per lane | 6% of a batch of 200 on AVX2 (counted) |
| Not built: short weights by lattice reduction | They need 189 bits on both points to stay random, so no bit is saved |
| Not built: caching 2^128 times each key | 15% fewer additions (counted), but unlike a root, that value cannot be checked |
| Not built: gossiping each nonce's root | It would save the square root, a sixth to a quarter of the time, for 17% more bytes |

The weights, the curve checks and the fallback to the library are unchanged. The unit tests fail under each of six injected bugs: a partial sum left out, a sign
ignored, one lane's curve check skipped, each of two offsets too small, and a half of value 1 taken for 0.
