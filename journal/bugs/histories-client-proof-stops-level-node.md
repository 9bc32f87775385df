# Ordinary clients' proofs kept a healthy node syncing

- **Found by** an independent, model-run test of clients' histories.
- **Symptom.** Clients that also used a node with a weaker finality level posted proofs of commits that were still in transit. The node finalized nothing for 40 of 45 s.
- **Cause.** A proof above the committed block made the node `syncing` at once, and each time restarted the hold of `2Δ`.
- **Fix.** An engine that advances gets `2Δ` for the oldest such proof, if the newest is at most 24 heights ahead. It gets each certificate at once, and halts on a rival as before.
- **Cost.** A rolled-back quorum that is already advancing stops up to `2Δ` later, as if the proof had arrived then. The client gets `behind` meanwhile.
- **Test.** `clients_whose_proofs_are_always_a_message_delay_ahead_do_not_stop_the_node`.
