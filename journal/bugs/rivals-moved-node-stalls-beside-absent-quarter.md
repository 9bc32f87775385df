# Beside an absent quarter, moving one node of eight stops finality

Open, as the cost of [closing a second history](forks-new-machine-survivor-second-history.md).

- **Found by** an independent, model-run test of the fixes in consensus. `1e56fed8` resumes within seconds.
- **Cause.** A lost or copied `key-state` needs reports of two thirds, and five of eight signers have 62.5%.
- **Why it stays.** Such a node cannot know whether its key has approved a recovery, and two histories are worse than a stall. Finality resumes once an absent signer returns, or after a recovery. The manual states the limit.
