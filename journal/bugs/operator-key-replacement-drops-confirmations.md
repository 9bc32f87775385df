# A key replacement dropped the confirmed recoveries

- **Found by** an independent, model-run test of the operator's tools.
- **Symptom.** With a new key, a node that had followed a confirmed recovery could no longer sync in that epoch.
- **Cause.** The confirmations are stored under the key's name, and sync knew no others.
- **Fix.** A new key inherits the files of `previous_key_file`. Sync also takes the recoveries of the node's own chain from the engine.
- **Cost.** None.
- **Test.** `a_new_key_inherits_the_promise_and_the_confirmations`.
