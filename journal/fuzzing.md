# Fuzzing the decoders

## Choice

libFuzzer would add coverage guidance, but also a second toolchain set-up that `cargo test` does not run. The formats are
small, so `nilvara-fuzz` mutates valid samples from a fixed seed instead: integers to boundary values, spans, words, and
JSON values down into their hexadecimal strings. An input fails if it panics, or if the calling thread holds more than
2 MiB plus 64 bytes per input byte. Two tests plant one bug of each kind, and expect the harness to find it.

A hash or a signature stops nearly every mutation, so the tests recompute them for blocks, attestations, heartbeats,
tie-breaks, chain states and ledger chunks. For the engine, a simulated signer with a quarter of the weight follows the
protocol and also broadcasts such mutations. The simulator's checkers then demand progress, no conflict, and no penalty
between honest nodes.

## Long run

`cargo test` uses 3,000 inputs per decoder. This run had `NILVARA_FUZZ_ITERATIONS=300000`, in a development build with
overflow checks.

| Input | Test in | Inputs | Accepted |
|---|---|---|---|
| Transaction, also admitted and executed | `nilvara-fuzz` | 300,000 | 42% |
| Executed block, epoch proof, signing record, preamble | | 300,000 each | 41%, 8%, 59%, 43% |
| Ledger snapshot, chain state | | 300,000 each | 29%, 63% |
| Address, hash, id, cursor, amount | | 300,000 each | 16 to 26% |
| Founder, balance and payment CSV | | 300,000 each | 35 to 48% |
| Genesis, configuration, key file | | 300,000 each | 35%, 11%, 5% |
| Receipt, offer, checkpoint (parsed, then verified) | | 300,000 each | 26 to 35% |
| Three kinds of HTTP body, and URLs | | 300,000 each | 12 to 44% |
| Decodable messages into the engine | | 301,892 in 107 runs | |
| Frame, transport record | `nilvara-network` | 300,000 each | 40%, 68% |
| Frame sequences into `Protocol` | | 100,000 per payload encoding | |
| Sync request, answered from a store | `nilvara-node` | 300,000 | 50% |
| One changed file of a data directory | `nilvara-storage` | 15,000 | 26% read back correctly; the rest gave an error |

`Protocol` got fewer rounds because 300,000 did not end within 400 s: a profile showed the scan of an address book that
mutated addresses had filled.

## Findings

- The ledger's snapshot importer reserved its tables from the manifest's row counts before it checked the chunk lengths:
  4 MB for an input of about 100 bytes. Only a certified state root reaches that code. It now checks the lengths first.
- Nothing in the product panicked. Two failures were the tests' own: one took the `is_verified` cache flag for a
  verification, and one built a URL that the client refused to send.

## Gaps

- Storage mutations do not recompute checksums, so they test the framing and not the Borsh values behind it.
- A mutated chain state or genesis only starts the engine and handles one vote.
- The allocation limit does not cover the HTTP server's threads, the engine run, `Protocol` or storage.
- The Python SDK's decoders are not fuzzed.
