# Cold blocks on real nodes

## Problem

99% of the nodes should validate a block of 60,000 unseen transfers within 2 s of its first honest validation. On 800 real
nodes, 8 per 4-core VM, eight such blocks took 2.0 to 4.0 s, and one took 7.0 s.

## Method

256 real nodes on 32 AMD EPYC VMs with 4 cores each, in four regions with added round trips of 30 to 250 ms. The VMs differ
in speed, and their traffic passes a tunnel that uses their own cores. TCP ran with BBR and an MTU of 60,000.

```sh
NILVARA_LOG_LEVEL=debug nilvara devnet --nodes 256 --account-count 100000 --attacker-share 0.1 --attack cold-block \
    --hosts ... --host-index ... --data-directory DIR
nilvara load --devnet DIR --wait-for-finality --rate 4000 --conflict-share 0.002 --duration 65s
```

Each run lasted 71 s and had a new peer graph. Times come from the `validated block` log lines. Four cold blocks that had
not reached 99% when their run ended are left out.

## The tail is CPU time on shared machines

- With an attacker share of 0.2, cold blocks took 3.9 to 12.5 s, and most of the last eight nodes were on the same two VMs.
  In a further run, one of those had 28 to 58 runnable threads, 2 to 8% idle time and 7 to 14% steal time.
- Execution took 0.15 to 0.76 s of wall time at the median node of that run. In another, the attacker built such a payload,
  which includes executing it, in 0.03 s.
- The profile of the slow VM is flat: network threads 34%, the tunnel and virtual device 21%, ledger 15%, verifier 10%,
  storage 5%. No function of the node had over 4.3%. SHA-256 on the ledger thread, which includes the second Merkle root,
  had 0.6%.
- With 4 nodes per VM, unchanged code took 1.65, 0.99, 1.10 and 1.02 s, at 1.02 copies per transaction. That network had
  only 128 nodes, so the run does not separate CPU time from path length.

## First attempts

**Repeat delay.** An overloaded node treats its own queue as slow peers, and requests chunks again. The change repeated no
request of a cold payload within 20 ms of a newly verified chunk.

**Fewer scans.** New keys cause a scan of the whole cache. The change scanned only when the keys of a cold payload had
doubled.

The rows are in the order of the runs. "Copies" counts all transactions, gossip too. "Other" is the median time to 99% of
the ordinary blocks.

| Version | Cold blocks, s | Copies | Other, s |
|---|---|---|---|
| Unchanged | 1.45, 1.05, 2.88, 2.43 | 1.12 | 0.40 |
| Both changes | 1.20, 1.35 | 1.04 | 0.41 |
| Both, initial `tcp_rmem` of 4 MB | 1.84, 2.77, 2.61, 3.01 | 1.06 | 0.41 |
| Unchanged | 2.58, 1.59, 2.74 | 1.12 | 0.43 |
| Both changes | 2.16, 1.92, 2.25, 1.37, 1.86, 2.26 | 1.07 | 0.52 |
| Unchanged | 1.83, 2.40, 3.48, 1.68, 2.27 | 1.13 | 0.42 |
| Both changes | 0.96, 1.69, 1.22, 2.32 | 1.06 | 0.45 |
| Both, `MIMALLOC_ALLOW_THP=2` | 5.36, 5.09, 2.00, 2.43 | 1.11 | 0.44 |
| Unchanged | 3.04, 2.86, 1.89, 3.10, 2.46, 2.37 | 1.12 | 0.55 |
| Repeat delay | 2.76, 2.36, 3.31, 2.42, 3.13, 5.38 | 1.11 | 0.92 |
| Repeat delay, `MIMALLOC_ALLOW_THP=2` | 3.16, 2.58, 1.47, 1.84, 2.94 | 1.08 | 0.37 |

The repeat delay removes about a third of the duplicates, but its effect on time is below the noise. The first three pairs
of runs suggested a gain, and the fourth contradicted it. In the simulator, which has no CPU time, it moved six runs of 200
nodes by at most 20 ms, three of them with 25% withholding. It would also let a peer that sends slowly on purpose add 20 ms
per chunk.

Fewer scans gained nothing by itself: `fill_from_cache` had 318 profile samples in a run with five cold blocks before, and
278 with four after.

## The measure depends on the leader's peers

The first honest validation came 0.7 to 5.0 s after the block's newest vote. When it is late, most chunks have spread
already, and the remaining time tends to be shorter. A leader with fast peers therefore makes the figure worse. The run with
large receive buffers had early first validations, 0.7 to 0.9 s, and reached 99% after 2.5 to 3.9 s from the newest vote,
against 3.3 to 7.4 s for unchanged code. One run cannot tell the buffers from the peer graph. With the default, a link with a
round trip of 200 ms and little traffic had a receive window of 123 kB.

## Second attempt

Real nodes on sixteen 8-core VMs, in the same regions and with the same MTU. The debug line `fetched payload` now splits a
block's delay into header, manifest, download and execution.

| Change | Cause | Evidence |
|---|---|---|
| The consensus thread starts the fetch | A node relayed no manifest while its ledger thread executed another block | For ordinary blocks of 37,000 to 57,000 transfers among the slowest of the first pair below, the manifest's p99 followed the header's by 0.07 to 0.78 s before, and by 0.08 to 0.14 s after |
| A late response lowers the peer's request window | Requests queued at a busy peer, and were then repeated elsewhere | On saturated VMs, 1.11 copies instead of 1.20, and 1.25 instead of 1.67 at the worst node. One run, together with [even peer counts](network-cpu.md#the-busiest-node). Little effect in the simulator |
| A receive window of 2 MiB from the start | Linux sizes the window for past traffic | See the next table |
| The cache scan skips final transactions, and "fewer scans" above is adopted | The scan had 7% of the network thread's samples even with both | Not measured alone |

One TCP connection with a round trip of 200 ms carried 43 kB/s for 7 s, and then 2 MB at once. Seconds until the receiver's
reply, in three runs with BBR. CUBIC was up to 0.2 s faster.

| Segment size | Default window | 2 MiB |
|---|---|---|
| 60,000 bytes | 1.34, 1.22, 1.21 | 0.58, 0.59, 0.58 |
| 1,460 bytes | 1.65, 1.66, 1.66 | 1.37, 1.37, 1.38 |

With ordinary segments the sender's slow start remains, so an MTU of 60,000 favors every figure on this page. The simulator
models slow start, and needs 1.6 to 1.7 s from the release on 200 nodes, without CPU time.

**All changes**, with those of [network-cpu.md](network-cpu.md#the-busiest-node). Two networks of 128 nodes ran side by side for
60 s, so a node had half a core, and the VMs were 73 to 83% busy.

| Pair | Version | Cold blocks: p50 / maximum | Over 2 s | Copies |
|---|---|---|---|---|
| 1 | Before | 1.87 / 3.01 s | 3 of 12 | 1.10 |
| 1 | After | 1.29 / 2.21 s | 2 of 15 | 1.04 |
| 2 | Before | 1.07 / 2.43 s | 1 of 12 | 1.06 |
| 2 | After | 1.35 / 2.00 s | 0 of 11 | 1.06 |
| 3 | After, with the default receive window | 0.92 / 1.66 s | 0 of 12 | 1.03 |
| 3 | After | 1.29 / 2.33 s | 1 of 11 | 1.03 |

At half a core the gain is within the noise of the peer graph, and the receive window shows none. It stays for its gain on a
single link.

With 160 nodes and 0.8 of a core each, 12 cold blocks took 0.63 to 1.08 s, although every VM lost 0.1% of its packets. An
earlier build, without the first change and with a slower ledger and verifier, took 0.66 to 1.67 s for 14.

**Rarest chunk first** was not adopted. On 200 simulated nodes it took 1,560, 1,705 and 1,570 ms, against 1,560, 1,710 and
1,715 ms in random order.
