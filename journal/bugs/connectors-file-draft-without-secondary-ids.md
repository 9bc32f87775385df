# A file's draft without secondary ids passed every check

- **Found by** an independent, model-run test of the clients and connectors. Its signed bytes paid a row that `pay` had meanwhile paid under another key.
- **Cause.** No check required a secondary id.
- **Fix.** The signer's search derives the secondary id of each unpaid row as `pay` does, and the draft must have exactly that.
- **Cost.** An unsigned draft of `1e56fed8` has the earlier ids, and must be prepared again.
- **Test.** `signer_repeats_the_search_by_reference`.
