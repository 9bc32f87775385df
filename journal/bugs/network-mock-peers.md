# Faulty peers that had only been read about (K53, K54, K66, K67, K68)

A model-run test with four real nodes in a private network namespace, 300 transfers/s for 40 s, and a node without weight that joined after 8 s.
Mock peers ran the real network code, and changed their frames. One run each. Every transfer became final in every run.

| Mock peers | p99 | Joiner ready after | Other results |
|---|---|---|---|
| None | 2.6 s | 4.5 s | |
| K53: one with a signer's key claims a higher block, proves each commit early and withholds the blocks | 6.2 s | 5.1 s | Nodes were `syncing` a fifth of the time, and stalled for up to 7.5 s |
| K54: one floods every node with report requests | 2.6 s | 5.1 s | |
| K54: eight flood the joiner's bootstrap node, and the joiner has one peer | 2.6 s | Not within 37 s | [Since fixed](network-k54-report-request-flood.md) |
| K66: 22 take the inbound slots and name false addresses | 2.6 s | 10.6 s | |
| K66: two send one pending transaction under new signatures, about 35,000/s together | 2.6 s | 5.1 s | No client was refused |
| K66: two send conflicting transactions, about 27,000/s together | 2.6 s | 5.1 s | The same |
| K67: four send false tree ids, or false keys | 2.6 s | 4.5 s | |
| K67: two send each node another signature of one signer | 2.6 s | 4.3 s | |
| K67: six claim to lag, which is most of each node's peers | 23.6 s | 4.5 s | Clients had to resend |

K68: a peer at a loopback address, which is how a proxy looks, named the test's own UDP socket. It received a handshake packet of 1,200 bytes, as documented.

Not tried: a rebound host name, an active intermediary, replays against a signer with a slow clock, and two blocks per key in backoff.
