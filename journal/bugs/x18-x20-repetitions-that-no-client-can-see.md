# Two repetitions that a client cannot recognize

Both were **found by** an independent, model-run reading of the manual, and are open.

- **A key below `--from-height`.** A node reports every outcome that it has, also below that height, so only a node that lacks the payment signs again. The outcome chain shows that history is missing, but not which ids it has.
  The default is therefore a refusal, and the option is its explicit waiver. With it, a client does not ask its other nodes for the waived heights, and `pay` does not search them by reference.
  A keyless transfer, which has never needed history, omits the check of its row if no node has it.
  Expected failure: `key_below_from_height_pays_nothing_on_a_node_without_its_history`.
- **A call without a key, after its state directory is lost.** `--retry` refuses. A plain call has the same arguments, files and ledger as an intended second payment, so refusing it would refuse every repeated payment.
  Expected failure: `repetition_without_the_state_directory_pays_nothing`.
