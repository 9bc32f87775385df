# HTTP API: streams without queues, and the cost of a status query

All figures are from real sockets on loopback, on a 32-core AMD EPYC VM that other jobs kept at a load average of 30 to
160. CPU time per request was far steadier than throughput, so it is the figure compared.

## Streams

One final block can hold 60,000 events, about 60 MB of JSON. A queue per reader must either hold that or drop the reader.
So a stream is only a cursor into the stored history, and reads 256 events whenever the socket has taken the previous
ones. Replay and live delivery are then one code path, with no hand-over at which an event could be skipped. Statements
and block listings use the same reader. A broadcast channel was not built.

- A reader that disconnects before its first event has no id to resume from, so a stream opens with a `cursor` message.
- A filtered read asks the store's account index for heights. On a node that skipped to a snapshot, the index returns
  nothing for the gap, which looks like "no payments". The history bound is therefore checked after the index read, and
  the stream fails instead.
- An event costs 6 µs of server CPU. One reader receives 127,000 to 147,000 per second.

## Status queries

`cargo run --release -p nilvara-http --example api_benchmark`: 64 connections query 64,000 ids spread over 600,000 final
transactions. A pending status needs no disk and costs 16 to 22 µs, mostly HTTP and system calls. A store read adds 9 to
12 µs, measured in batches. That puts the floor for a final status near 30 µs.

| Where the store is read | Server CPU per query, three alternating runs |
|---|---|
| `spawn_blocking` behind a semaphore of 2 (the first version) | 114, 113, 108 µs |
| On the runtime thread | 32, 33, 32 µs |
| Two threads that drain a bounded queue (chosen) | 53, 50, 53 µs |

With the semaphore, the next job is submitted only after the previous one has ended, so each query waits for a sleeping
thread. Reading on the runtime thread is cheapest, but one cold read on a slow disk would stall every connection and the
sync service, which shares the runtime. An earlier set of runs gave 87 to 97 µs and 40 to 45 µs for the first and last rows.

A wrong turn: the first comparison showed no gain from reading on the runtime thread. That variant's build had failed
with its output hidden, and the old binary had been timed twice.

On a 4-node devnet (development profile) at 1,000 transfers/s, `wrk -t1 -c64` on one final id reached 17,500 and 20,300
queries/s. The p99 from submission to final was 7.23 and 7.21 s, against 7.20 and 7.23 s without queries.

## Answers that could make a client pay twice

- The mempool is read before the final state. In the other order, a transaction that turns final between the two reads is
  in neither.
- Every refusal is checked against the history. A resend can fail admission because its sequence number is used, or
  because the node is overloaded; the answer is still `final`.
- A batch with some refusals gets 207. A 4xx would suggest that nothing was submitted.
- The node skips the signature of an id that it knows, so a badly signed copy would have been answered with 200. The server
  verifies any transaction whose bytes differ from those held.
- At the end of a wait for `max_risk`, the status stays `final` with `meets_max_risk: false`. Answering `pending` would be
  safer for a careless client, but a status would then move backwards between two requests.
