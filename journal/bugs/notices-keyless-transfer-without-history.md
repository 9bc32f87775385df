# A keyless transfer misses a paid row while the only node with the history is down

Open.

- **Found by** an independent, model-run test of the clients, on pruning nodes of which three of four had been replaced.
- **Cause.** A node answers `history_unavailable` once its connected peers lack the account. If every listed node does, the client pays without the check of rows, as `1e56fed8` always does. If a listed node is down, it waits for that one until its timeout.
- **Why it stays.** Refusing would stop every keyless transfer with a reference on a network that has lost an account's history. Nothing else was tried, and no test shows it.
