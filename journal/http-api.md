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

### Ids in transit

At 20,000 queries/s the p99 was 141 ms, although a final status costs 50 µs. Clients mostly ask for transactions that have just been sent, and a node that did not know one yet searched for a
mistyped original. For a batch that reads about 4,000 slots of the index. Now a client has a budget of four such searches per second that find nothing, so a person's typo is still reported.

| Real processes, load average 70 to 100 | `dbad8599` | With the budget |
|---|---|---|
| Server CPU per unknown id; per final id (one run) | 10,368 µs; 50 µs | 64 µs; 56 µs |
| `load --rate 2000 --query-rate 20000` on 4 nodes: query p50, in two alternating runs | 256, 48 ms | 8, 5 ms |
| Query p99 | 1,665, 635 ms | 194, 121 ms |
| Cores per node | 0.83, 0.83 | 0.47, 0.45 |
| p99 to final | 2.67, 3.73 s | 2.41, 2.39 s |

The second build has other changes too, which affect the last two rows. In an earlier pair of runs, at a load average above 100, the generator reached only 5,000 queries/s with either. The target of 20 ms
needs a quiet machine to check, since the API's threads have a low priority. A profile of final ids has no function above 4%.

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
