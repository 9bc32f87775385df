# A resent plain transaction read `final` after a halt

- **Found by** an independent, model-run test of the SDKs as libraries.
- **Cause.** The response to a submission has the outcome of a known transaction, but only look-ups passed the checks for halts and rollbacks.
- **Fix.** Both pass them, as does `get_history`, and a call checks all of its outcomes again at its end. No cost.
- **Test.** `halt_of_a_later_node_withholds_every_kind_of_outcome`.
