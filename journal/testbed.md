# The testbed: devnet, faults and load

Measured figures are from real processes on one shared 32-core VM whose load average was between 30 and 155, and are
single runs unless a table shows more. They show that the tools work. They are not the product's performance.

## Learning outcomes without disturbing the nodes

The load generator needs each transfer's latency at two of 800 nodes. The first two options were only computed.

| Option | Cost at 40,000 transfers/s and 10 s of latency |
|---|---|
| One waiting status request per transfer and node | 800,000 open requests |
| An event stream per node, filtered by account | Every node scans every block for its client, and a broker's 3,300 accounts exceed the filter's 512 |
| **Each node's stream of (height, hash), and one download of each block** | 800 short messages and about 7 MB per second |

The third works because a transaction is final at a node exactly when its block is. The recorded time is the arrival of
the node's message, not the end of the download. Its weakness is that it never touches the status index, so 50
transactions per second, and every double spend, are also asked about directly and go into the history.

| Load (2 nodes, 1 million accounts) | Transfers | Generator CPU | Generator memory | Schedule lag |
|---|---|---|---|---|
| 40,000/s for 20 s | 800,000, all final | 34 s | 618 MB | 0.37 s |
| 200,000/s for 20 s, 100 per signature | 4,000,000, all final | 8 s | 542 MB | 0.02 s |
| 4,000/s for 15 s with a burst, and 20,000 queries/s | 100,001, all final | 25 s | 280 MB | 0.13 s |

A `devnet.json` that lists 4 real nodes 200 times each gives the generator the connections of 800. With a history, 20 s
at 4,000/s then cost it 19 s of CPU and 300 MB, with a lag of 0.016 s. Its memory follows the backlog, not the total.

The same method rehearsed the full run, with all accounts sending: 10 minutes with bursts and a history, against 8 real
nodes listed 100 times each, all on one otherwise idle 8-core VM. Neither tool needed a change.

| Tool | Time | CPU | Memory | Result |
|---|---|---|---|---|
| `load` | 616 s | 0.82 core | 466 MB | 2,805,506 transfers, none pending; schedule lag 0.07 s; a history of 3.1 GB |
| `check-history` | 28 s | 1 core | 2.0 GB | Passed |

**Who sends?** At first only one account per broker did. That understated a node's cost: a signature batch merged equal keys, the
senders' rows stayed in the cache, and the state had 800 lanes. A broker's accounts now send by Zipf's law, which led to
changes in the [verifier](signature-verification.md#distinct-senders-the-bucket-method) and the
[ledger](ledger-state.md#a-million-senders). `--senders-per-broker 1` gives the earlier load.

**Whose latency is it when a node fails?** Taking the earliest report among the broker's nodes would hide a node that
lags. So a client stays with its node while that answers, and moves only on what a real client can see: a broken
connection, 2 s of silence, or `syncing`. The time until it notices counts.

**Resending.** A transaction that dies with its node blocks its whole lane, so a 20 s timeout alone would put that lane
far above the target. The client therefore resends at once what the node accepted from 2 s before its last answer on.
With one of 8 nodes killed and another paused at 1,000/s, the p99 of those intervals was 10.3 s and 8.8 s.

**Signing.** At 150,000/s and a load average of 155, the schedule fell 11 s behind. The guess was that splitting each
10 ms batch over all cores made it wait for its slowest thread. Each batch is now one job, with 50 in flight. Alternating
runs at 120,000/s for 3 s, at load averages of 42 to 110:

| Signing | CPU seconds | Schedule lag, ms |
|---|---|---|
| One batch over all threads | 15.3, 15.2, 16.2 | 18, 23, 13 |
| One thread per batch | 13.8, 13.7, 12.2 | 21, 22, 20 |

The change saves about 15% of the CPU time. The lag did not come back with either version, so the guess is unconfirmed.
The report states the lag, so that such a run is recognized.

**Reusing a devnet.** Reading the next sequence numbers would collide with transactions that an earlier run left pending
on the other side of a partition. Each run takes three fresh lanes from a counter file instead.

## Faults

Packet filters and network namespaces need privileges, and hooks inside the node would put fault code in the product.
So each node advertises a TCP proxy, which learns the dialer from the plaintext preamble.

Dropping bytes would corrupt the encrypted stream, and make nodes penalize honest peers. Closing connections would tell
them about the partition at once, which a real one does not. The proxy holds the bytes, as TCP retransmission would.
Not modelled: loss, bandwidth, the round trip of the TCP handshake, and connection attempts that hang instead of fail.

With 100 nodes in four regions at 1,000/s, the proxy took 0.8 cores and 137 MB, against 8 cores for the nodes.
`--no-proxy` removes that cost from throughput measurements. It is off by default because `fault` needs the proxy.

The first partition under load found a fault in the node. After 15 s of 4 against 4 at 1,000/s, one side
proposed empty blocks, while the 8,600 transactions that the other side had accepted waited until 53 s after healing.
The p99 was 78 s and 84 s in two runs, although finality itself had resumed. The report's timeline showed it as a
backlog that stood still. A test that only waits for the final height to advance would have passed.

### Datagrams

QUIC replaced the TCP proxy. A cap on the TCP proxy had to slow its reads and shrink its socket buffers, and still could
not drop a packet. The datagram relay has a FIFO uplink and downlink per node. One socket per pair of nodes would need
quadratically many sockets and an expiry. Instead each node's proxy socket both receives for it and sends from it, so the relay has
no state per connection.

### Failover

A p99 of 20 s had been reported for clients whose node is killed or paused, and the guess was that the generator shared the
fault. It did not. Two of eight nodes of `9b2e6f3` failed in 30 s at 1,000/s, one run each:

| Generator | Killed, p99 / maximum | Paused |
|---|---|---|
| Status every 1 s, 2 s timeout, resends the last 2 s | 8.2 / 8.3 s | 8.6 / 9.6 s |
| Status every 0.5 s, 1.5 s timeout, resends everything | 8.2 / 8.3 s | 8.3 / 9.3 s |

The second was kept although it resends 1.4 to 2.5 times as much: with backpressure a node can hold a transaction for longer than
2 s before it relays it.

## Ports and orphans

Binding port 0 and handing the number to a child races twice: before the child binds it, and whenever the node is down,
since any outgoing connection may take an ephemeral port. A node instead owns three consecutive ports below the
ephemeral range. The proxy's listener on the first is the lock that other devnets see, so there are no lock files.

Linux's parent death signal fires when the spawning *thread* ends, which a thread pool may do at any time. Each node is
therefore spawned by a thread that then waits for it. That also reaps a killed node at once, so its pid does not look
alive to a script.
