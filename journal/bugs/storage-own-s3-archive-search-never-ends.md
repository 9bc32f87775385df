# The search of the node's own S3 archive never ended

- **Found by** an independent, model-run test of storage. An account that was not served could never pay.
- **Cause.** The fetch asked for 1,024 heights under one deadline, and dropped what it had found.
- **Fix.** The heights per search adapt to the latency, archived blocks are read eight at a time, and a failure is logged and answers `syncing`. In the script the account pays after 24 s.
- **Cost.** None.
- **Test.** `an_account_is_copied_from_an_archive_whose_search_exceeds_its_timeout`.
