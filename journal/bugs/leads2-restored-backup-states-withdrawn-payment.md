# A restored backup reported a payment as final that a halt had withdrawn

Found by an independent, model-run test of restores.

**Symptom.** The manual's backup, restored after a halt and started without peers, answered `final`.

**Cause.** A directory without a `.running` file counted as confirmed, and a clean stop deletes that file.

**Fix.** An untrusted disk starts unconfirmed. Storing a conflict renews the markers, so the backups of a node without weight become untrusted too.

**Cost.** A restored or moved node states no outcome until it has caught up, as the manual says.

**Test.** `an_outdated_log_is_unconfirmed_after_a_clean_stop_and_after_a_kill`. The renewal has no test.
