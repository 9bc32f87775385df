# The transport: TCP or QUIC, and which congestion control

## Problem

On 64 VMs with 1% loss and CUBIC, 42% of the transfers were still pending 45 s after the load. The test machines had
defaulted to BBR, which hid this. A process cannot simply ask for BBR: without `CAP_NET_ADMIN`, `TCP_CONGESTION` accepts
only the entries of `net.ipv4.tcp_allowed_congestion_control`. On the test kernel those were `reno` and the system default.

## Method

Real sockets in two network namespaces on one busy 32-core VM. Its kernel has no `netem`, so a relay between two TUN devices
adds a round trip of 250 ms, 1% loss each way, and a limit of 25 Mbit/s with a queue of 200 ms. The MTU is 1,500.

    cargo build --release -p nilvara-network --example transport_comparison
    python3 scripts/compare_transports.py target/release/examples/transport_comparison

The sender offers a 20 kB consensus message every 420 ms, and bulk messages at 2 Mbit/s (a busy link in a burst) or 40 Mbit/s.
Consensus has its own TCP connection, or a QUIC stream of higher priority. Each cell is the range of three runs of 60 s.
The least possible latency is 132 ms.

| Transport | Consensus p50 / p95 at 2 Mbit/s | Bulk p50 at 2 Mbit/s | Saturated: Mbit/s | Consensus p50 | Packets that overflow the queue |
|---|---|---|---|---|---|
| TCP, CUBIC | 377–380 / 596–991 ms | 16–23 s | 1.0–1.3 | 284–488 ms | 0 |
| The same, 8 bulk connections | 388–459 / 828–961 ms | 377–380 ms | 5.1–5.8 | 383–455 ms | 0 |
| TCP, BBR (needs root) | 350–355 / 545–906 ms | 169–179 ms | 22.8–23.1 | 412–439 ms | 1–2% |
| quinn, CUBIC | 457–766 / 775–1,591 ms | 28–41 s | 0.5–0.7 | 2.2–2.8 s | 0 |
| quinn, its BBR | 132 / 384–388 ms | 131–132 ms | 24.2–24.5 | 2.7–3.2 s | 52–57% |
| **quinn, own delay controller** | 134–135 / 381–383 ms | 133–134 ms | 24.0 | 342–362 ms | 1.4–1.5% |

At 10% loss the last row still carries 23.5 to 23.9 Mbit/s.

## Choice

QUIC from `quinn-proto`, with a controller of about 80 lines.

- Parallel connections restore a fifth of the throughput, and leave consensus messages a round trip late.
- Kernel BBR sizes its window and pace for the past traffic, so each sudden consensus message was late too.
- I expected to use quinn's BBR, and it is the best until a link is full. Then it loses half its packets. In version 0.11.19 its
  bandwidth estimate takes only samples above the current one, so it never falls.
- The own controller keeps a window of at least 384 KiB while there is no congestion. It shrinks the window by 30% per round trip
  above 120 ms of queueing delay, above 20% loss, or above 3% loss together with 50 ms.

It is less polite than CUBIC at a policer without a queue, where it backs off only at 20% loss. Beside a TCP flow that fills
a deep queue, it yields. Neither case was measured.

## What went wrong

- The first benchmark showed 2.6 Mbit/s for quinn's BBR and 13 for the own controller. Retransmissions waited behind the newer
  streams of equal priority, so few messages completed. The benchmark now gives older streams a higher priority. In the node, the
  [send window](backpressure.md) keeps that queue short.
- Doubling the window right after congestion overflowed the queue with 16% of the packets. It now grows by an eighth per round
  trip for 5 s.

## Costs

- The peer port is UDP, so firewalls change.
- A killed peer sends no reset, and is noticed after 8 s.
- A stock kernel limits the socket buffer to 208 KiB. That made no difference to 12 real nodes with 1% loss and bursts of
  12,000/s: p99 was 4.95 s, against 5.17 s with 4 MiB (one run each, side by side).
- CPU time, below.

## CPU time

On 800 real nodes the network thread took 0.092 of a core. `examples/thread_cost.rs` runs 16 such threads on loopback under
the traffic of 800 signers. Its profile is flat: no function has 6%, and QUIC with the system calls has about a third.
Versions ran side by side, three times.

| Version | Cores | Writes/s |
|---|---|---|
| First | 0.054–0.055 | 612–617 |
| Transactions and requests share the votes' writes; shared buffers; idle connections are skipped | 0.051 | 476–479 |
| The same with flush intervals of 60 and 110 ms | 0.048–0.050 | 465–484 |

The longer intervals added 0.2 s from submission to prepare certificate in the simulation, so they are not the default. Holding
QUIC's acknowledgements for the next flush saved 4% of the writes and no measurable time, and was reverted.
