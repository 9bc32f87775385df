# Recovering from the permanent loss of a third of the signers

[Recovery in place](recovery.md) has replaced this design.

## Problem

Without two thirds of the weight no epoch ends, so the signer table never drops the lost keys. A timeout cannot fix
that: both sides of a long partition would each remove the other, and finalize two histories.

## Options

| Option | Verdict |
|---|---|
| A setting that replaces the signer table at some height | Keeps the network id and pending transactions. But the chain of epoch proofs gets a link that nobody signed, so sync and both SDKs' receipt verifiers need an exception, and returning signers can still certify a rival under the same id. Not built |
| A new genesis from the survivors' highest **final** block | The first design. It is wrong, see below |
| A new genesis from the survivors' highest **certified** block | Built |

## Why the highest final block is not enough

A node finalizes when *it* has received a commit quorum. If the lost nodes received the survivors' commits, and their own
never left, they have told clients "final" about a block that no survivor has finalized. The second rehearsal ended with
final height 13 and certified height 14 after a plain `kill -9`, so the survivors could not exclude that case.

The safety rules already keep what is needed. A commit quorum has over two thirds, so any honest third contains one of
its signers. That signer synced a prepare certificate at or above the block, and the block itself, before it signed.
Every certified block at or above a committed one extends it. So the highest certificate among the reports extends
everything that was ever final. It may also add a block that was not final, which is harmless if brokers learn of it:
hence `outcomes.csv`.

`crates/nilvara/tests/cli/successor.rs` builds the case with real processes. It delays the links by 500 ms, and pauses
two of four nodes between sending and receiving commits, until the other two report a block with transfers that the
paused disks lack.

## Details

- A report carries the certificate and its blocks, because only some survivors hold them.
  Deriving the genesis took 0.02 to 0.6 s with a handful of accounts (development build).
- Writing a report retires the key, by storing a signing state of the last possible epoch. Otherwise the lost signers
  could return, and the old network could finalize spends of funds that the successor also holds. In the rehearsal, all
  four founders restarted the old network afterwards, and its final height did not move.
- At first a retired node still sent heartbeats that claimed to sign, so nodes reported `awaiting_votes` instead of
  `insufficient_signers`. It now runs under a temporary key without weight.
- The last block's hash goes into the network's name. A new genesis field would have changed every network id and both
  SDKs.

## Survivors at different heights

At first a report carried no stored blocks, and `create` refused a node that was behind any report. That is the ordinary case, since
blocks become final on a timer, and the test hid it by pausing both survivors at one height.

| Option | Verdict |
|---|---|
| Let the node catch up by sync | Works without a quorum: three nodes went from height 13 to 100. But only `tip_height` shows it, and every recovery would need another restart |
| Each report carries a snapshot | Covers any lag, but also needs every epoch proof, and has the size of the ledger. Not built |
| Each report carries its last 128 stored blocks | Built. That is about 37 MB at 4,000 transfers/s (computed). Sync remains for a larger lag: a retired node that was 225 heights behind was refused, caught up, and derived the same network id |

Rewriting the selection showed three more faults, each with a unit test now:

- A signer enters an epoch when the boundary is committed, 2 s before it stores it. Its highest certificate was then of an unknown epoch
  and was ignored, which **lost final blocks**. The reporter now recomputes the signer table, and a report spans epochs.
- Two prepared blocks of one height were ordered by the order of the report files.
- `outcomes.csv` omitted blocks that were stored but not yet reported final. A broker would have paid those transfers again.

The rewrite itself first ranked a report by its last range, even an unverified one, so a faulty reporter could select a shorter chain. Fuzzing
had not found that; rereading did.

## Bulk payments

`nilvara pay` recognizes paid rows by the ledger's history, which a successor lacks, so it paid an old file again. That
is the likely case, because the run that the outage interrupted tells its user to repeat it.

| Option | Verdict |
|---|---|
| Copy every payment's identity into the new genesis | Grows with the whole network's history, and pruned survivors cannot derive it |
| Read old results files | The interrupted run's file says `pending` for exactly the rows in question |
| Query an old node in every run | Misses the adopted blocks, and keeps that node running for ever |
| Export one account's history once, with the adopted blocks | Built: `successor history` |

`pay` detects a successor by the block hash in its name, and requires a history that ends at that hash. Each history
names the hash before it, so a second replacement cannot hide the first. The export reads an old node's stored state
even while it reports `syncing`, since its peers may be gone, and checks its final height instead.

## Not solved

- Old nodes call the adopted blocks' transfers pending for ever, and there is no receipt for them.
  `bugs/k32-adopted-transfers-stay-pending.md` has the argument.
