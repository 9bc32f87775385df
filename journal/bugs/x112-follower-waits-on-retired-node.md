# A follower of a retired node waited without an error

- **Found by** an independent, model-run reading of the changes that removed the successor networks.
- **Cause.** The stream no longer told a retired node from a stalled one.
- **Fix.** After its last block, a retired node whose finality is withheld refuses streams with `history_unavailable`, which every release's follower reports once all of its nodes do. No cost.
- **Test.** `follower_of_a_retired_node_gets_its_payments_and_then_an_error`.
