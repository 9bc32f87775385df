# Evidence of other histories

## Problem

The engine, sync and `recovery status` each decided what a commit of another history means, and disagreed. Sync halted on the dead branch that a recovery had omitted,
while two live histories met without a halt, after rival recoveries or below the node's own checkpoint. Both come from one question: certificates by old or replaced keys prove nothing,
yet a real second history has only such certificates.

Section H of `docs/protocol.md` has the table, and `rivals.rs` in the consensus crate is its one implementation.

## Telling a live history from old keys

| Criterion | Problem |
|---|---|
| The rival's growth rate, or its timestamps | A hoard of votes fakes it, and so does a slow replay of omitted blocks |
| Its total work since the fork | The dead branch of a recovery from backups has that work. It also needs blocks that peers prune |
| A challenge that the peer answers by mining | A new message, and one peer has 1/800 of its network's rate |
| **One own vote on the rival's newest block, and then the vote bound** | Chosen. Any honest network includes that vote, and rule V's theorem covers all keys and hoards. It needs no new message, so it works against release `1e56fed8` |

The reduced bound fits, because the attacker is assumed to have `α` of the reference rate. A rival below 30% of that rate does not halt the node, but then halts itself.

## The attack on paper

An independent, model-run review of the table changed four things before it was built.

- **Unconfirmed recoveries.** A third of any past validator set could have stopped a node, with new hashes after each `--abandon`. Only a recovery of the present set stops it now.
- **Unrelated networks.** The first draft accepted any chain that excluded the node's block. A peer could have relayed a test network, whose miners include the anchor for free.
  The review proposed a certified header, but old keys can certify that too. So the headers must lead from the fork.
- **Claims.** The limit of 10 minutes first started with the stall, and would have been over before the operators arrived. It starts at `begin`.
- **An alert** for every proven rival, since the side that halts first stops growing, and the other then cannot prove it live.

## Other decisions

- A returning signer with omitted blocks stops, and does not halt, while the recovery is of its own epoch. A halt would prevent the majority from abandoning a recovery that a minority has made from old backups.
- `consensus.checkpoint` is the operator's choice of a side, as `--abandon` is. So a live rival below it raises only the alert.
- Abandoning keeps an open approval. Otherwise a key could give two binding approvals.

## Two stalled histories

The first halts end the fresh work, so nodes that come later cannot prove either history live. Two rules were considered.

| Rule | Problem |
|---|---|
| Halt on signed notices of a third of the present validator set | A new message, and no help if the signers have stopped instead of halting |
| **Withhold the outcomes above a proven fork while the own history is stalled** | Chosen. Old keys can hide those outcomes during a stall, but cannot cause or prolong one: the engine does not learn of it, and nothing is stored |

## What a key remembers

The first version derived the key's promise from the signing state: the last certificate, and the open approvals. An independent test broke it in five ways,
because that state forgets old certificates, never sees those behind a snapshot, and kept a copy of the promise that nothing cleared.

The engine now owns the promise. It lists the hash of every recovery of the key's history, which each chain state has, and the base of each confirmed one.
A key is stopped exactly while its chain lacks an entry that is not abandoned. A count alone would accept a rival with the same number.
A snapshot's statement of a confirmed recovery does not count as the operator's confirmation of a lower hash rate.

## Measured

Real processes on one loaded machine, development build, one run: after two sides of two nodes had recovered and reconnected, one side had halted within 5 s.

## Halt notices

A halt on fresh work is not transferable, so a node without a link to the rival stalled with its neighbours and kept its outcomes.

| Option | Problem |
|---|---|
| Relay the rival's finality proof | A new message, which `1e56fed8` would not relay |
| Count heartbeats that neither sign nor report | Restored and stopped nodes send the same |
| **A halted signer adds the conflict's height to its heartbeats** | Chosen. It is an echoed nonce with a reserved hold time, which earlier releases relay and ignore |

Notices of a third include an honest one, and that weight stops finality anyway. The node withholds its outcomes until it finalizes again, [also after a restart](bugs/notices-restart-forgets-halt-notices.md). It does not halt, because it has no evidence.
At first it did so at once. The built-in attacker with 38% halts on its own twin blocks, and so made the answers of finalizing nodes flicker. Notices now count only in a stall, and that attacker hides its own.

## Why one side may go on

The side that halts first stops growing. The other then sees old keys and no fresh work, which is exactly what a thief of those keys can show it. So it cannot halt on that evidence.
The first side could keep growing for a while, with its outcomes withheld, until the other has proven it live too. That was designed and not built. A halted node cannot take part in a recovery,
so it would turn one surviving history into none, and no outcome would be safer: only one side reports final blocks above the fork.

## Not solved

- If under a third of each side has a link to the other, those nodes halt, and both histories go on as in the partition.
- If halted and silent signers stall a history together, and the halted ones have under a third, the others keep their outcomes.
- A rival peer that lacks the headers since the fork, or whose history no longer finalizes, does not stop a history that grows.
