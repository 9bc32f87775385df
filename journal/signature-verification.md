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

## Not built

A cache of decompressed keys would save one of two square roots per signature, only for a key that recurs across batches
but not within one. It would need our own copy of the batch equation, on which all nodes must agree exactly. Under
saturation batches are large and keys already recur within them, so the library's verifier stays.
