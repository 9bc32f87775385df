# A lost `served/` was not rebuilt

- **Found by** an independent, model-run test of storage. The next outage of the archive took the served accounts' history with it.
- **Cause.** Only a failed read started a rebuild, and a failed rebuild forgot the extract.
- **Fix.** Each start and the scrub check the extracts' lengths. An extract stays queued until it is rebuilt.
- **Cost.** Two `stat` calls per extract and start.
- **Test.** `lost_extracts_are_rebuilt_without_a_read`.
