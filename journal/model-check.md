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
