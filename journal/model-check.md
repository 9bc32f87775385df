# Checking the real signing code exhaustively

The design study checked a separate model whose state was reduced by hand, for example by clearing a limit that could no longer
matter. The engine then changed four details of section R: `H` is the node's own tip, reports count again in the next epoch, a
disk becomes trusted with a prepare at `H + 2`, and a commit is durable only once it is sent. The study covered none of them, and
a reduction by hand would have to be justified again after each such change.

All figures are for four signers, one of them faulty, in one epoch, on one core of a busy VM.

| Search | 3 heights | 4 heights | 6 heights |
|---|---|---|---|
| States of one real signer | 696 | 2,415 | 19,301 |
| States of its minimal automaton, which also include the certificates | 628 | 1,636 | 6,129 |
| Product of the automata, signers sorted | 571,538 in 1.1 s | 4,345,085 in 13.6 s | Not run; 5 heights exceeded 20 s |
| **Product without subsumed states** | 4,751 in 0.1 s | 14,274 in 0.6 s | 51,516 in 12.5 s |

The direct product of real signers was not built. Restarts, resumptions and decisions send nothing, so the subset construction
hides them. That also makes a copy of *any* earlier disk state one transition.

The guess was that the minimal automaton would suffice. It did not: most product states differ only in a signer that has
restricted itself for nothing. A simulation relation, computed on the automaton, removes those, and gains a factor of 300 in states
at four heights. Both searches call the same three models safe. The cost is now the linear scan of each antichain and the
quadratic relation, so larger models fail by time or memory. These did not finish within 20 minutes and 8 GB: heights 5,4 with
epochs of 2; heights 3,3,3 with epochs of 1; and five signers with heights 3,2.

A weakening wraps the real code: it changes an argument, ignores a refusal or rewrites the stored limits. Switches inside
`signing.rs` would have put unsafe paths in the node.

The check found no flaw. Two weakenings, `trust-at-boundary` and `resume-in-earlier-epoch`, first looked harmless with heights 2,2.
Both need two heights above the boundary, so a model with only one says nothing about those rules.

## The models and their weakenings, with immediate commits

No conflict exists in these models at `825e227e`. Each has one faulty signer. Times are for a debug build on one core of a busy AMD EPYC VM.

| Signers | Quorum, reports | Options | States after reduction | Time |
|---|---|---|---|---|
| 4 | 3, 3 | `--height-counts 5 --recovery` | 201,440 | 49 s |
| 4 | 3, 3 | `--height-counts 3,3 --epoch-length 2` | 749,898 | 156 s |
| 4 | 3, 3 | `--height-counts 3,2 --epoch-length 1` | 641,768 | 143 s |
| 4 | 3, 3 | `--height-counts 2,2 --epoch-length 1 --recovery` | 288,907 | 42 s |
| 4 | 3, 3 | `--height-counts 2,2,1 --epoch-length 1` | 1,206,744 | 261 s |
| 5 | 4, 3 | `--height-counts 2 --honest-count 4 --recovery` | 264,421 | 141 s |

`cargo test -p nilvara-model-check` runs smaller models, and finds a conflict for each `--weakening`:

| Rule | Weakenings |
|---|---|
| S1 | `prepare-after-commit`, `descending-prepare` |
| S2 | `commit-after-rival` |
| S3, the disk's identity | `undetected-rollback` |
| R1 | `low-report` |
| R2 | `untrusted-reports`, `fewer-reports`, `prepare-at-resume-height`, `commit-at-limit`, `resume-in-earlier-epoch` |
| R3 | `missing-lock`, `fewer-waivers`, `untrusted-waiver`, `volatile-waiver`, `waiver-after-commit` |
| R4, G3 (with `--recovery`) | `unrecorded-lock` |
| R4, E3 | `early-trust`, `trust-at-boundary`, `fresh-epoch-state` |

| Model | Weakenings that yield a conflict |
|---|---|
| An approver is restored from an empty or an old disk | Trusted reports while stopped, a withdrawn pledge, a base below a commit, a binding pledge of a restored disk, an abort after an approval, a false confirmation, a threshold of `(1 + f)/2` |
| The base is a boundary between two different tables | The weight of one table suffices |
| Two recoveries, in a row or as rivals | A second binding approval |
