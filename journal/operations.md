# Rehearsing the operator's procedures

Real processes of a development build, in five network namespaces on one bridge, on a heavily loaded 32-core machine.
Only `key`, `genesis`, `node`, the broker commands and the files in `deploy/` were used. Four equal founders, with
`epoch_length=20` and `snapshot_interval=10`.

| Procedure | Outcome |
|---|---|
| Founding | With two founders, `/v1/ready` said `insufficient_signers`. Finality began 6 s after the other two started |
| Clean shutdown | Every SIGTERM gave exit code 0, after 12 to 127 ms |
| Rolling restart | Each node was ready and signing after 8 or 9 s |
| Restarting all at once | Finality resumed after 32 s |
| Joining with a checkpoint | Ready after 1 s, from a snapshot. A signer 15 s later |
| Joining with a wrong checkpoint | Stayed `syncing` at height 0 |
| Restoring a `tar` backup about 15 heights old | `syncing` and not signing, then signing after 7 s, with the transfer that the backup lacked |
| Empty data directory | Signing after 9 s |
| Pruning, after 400,000 transfers had filled a segment | The history started at height 38. An older block and transaction gave `history_unavailable`. No space was freed yet, because the next segment still referred to the first. With 800,000 transfers: 67 MB against 148 MB |
| Restoring during a stall | From no data directory, the node still did not sign after 45 s. From a backup, finality resumed after 31 s |
| nginx | 200 from the allowed address and 403 from another. Event streams were not buffered. Another host name failed the handshake, and port 7420 was unreachable |
| Prometheus 2.42 | Scraped a node. With half of the weight killed, `NilvaraFinalityWithheld` fired after two minutes |
| Successor network | Two signers and one other node printed the same id. Balances were preserved, a new transfer settled, and the old receipt verified. See `successor-network.md` |
| systemd unit | `systemd-analyze verify` passes, and `security` rates it 1.4. The machine runs no systemd, so **the unit and the installation commands were not run**. The 71 system calls that `strace` saw in a node's start and stop all pass its filter |

## What the rehearsal found

- `/openapi.json` was not valid OpenAPI: responses lacked their required descriptions (openapi-spec-validator).
- The schema rejected every pending status and block. The generator had described the flattened, optional risk as "null
  or all five fields" of the whole object. It also limited `from_index` to 31 bits. Schemathesis found both, and now
  passes 987 of 987 requests to the 17 routes that are not streams. Most of its ids and addresses are invalid, so
  `tests/test_monitoring.py` validates responses with real ones.
- `receipt checkpoint` prints a checkpoint hash and a boundary hash, and `consensus.checkpoint` takes the second. With
  the first, the node logged nothing. It now says what it waits for.
- The log writer reported its own failure with `eprintln!`, which panics on a closed pipe. Found by reading; now off.
- `promtool check metrics` reports missing help texts of counters. It reads the older text format, in which the help
  line would name the `_total` suffix. The node serves OpenMetrics, so this stays.

## Dashboard

Plain modules and one poll of `/v1/consensus` per second. Screenshots of a healthy, partitioned, healing and killed node
changed four things:

- Confirmed blocks were green, so a partition showed a column of green blocks that the other side contradicts. Green now
  belongs to finality and to healthy gauges.
- "Votes per second" still read 505 with half of the miners cut off, so the figure was removed.
- A reference with U+202E displayed reversed. Control and direction characters now appear as code points.
- On a phone the state column was off screen.
