# The reports of an upgrade could be replayed to backups

Found by a review of the upgrade, by reading. Not shown on real processes.

**Fault.** A copied directory counts once every signer has reported that it waits for the upgrade. Reports had nothing that aged, so an
attacker could store a complete set and show it to restored backups later.

**Fix.** A report's round is its Unix time in units of 10 s. Signers renew it until the decision, and never afterwards. A copy counts only
rounds that begin after its own start. A first version allowed 60 s of clock error, and so replays for that long. Nonces were rejected, because every signer would sign one for every copy.

**Tests.** `reports_from_before_the_start_do_not_count_and_none_follows_the_decision` and
`reports_that_are_replayed_to_a_backup_soon_after_the_decision_do_not_count`.

**Cost.** An upgrade from copies waits up to 10 s, plus the difference between the clocks, and while a signer runs `c5a38ba`, whose reports have round 0.

**Assumption.** A replay needs backups that lack their `node.key.upgraded-*`, and whose clocks at their start are behind the last report of every
other signer. Rounds have no upper limit, because one wrong clock would then block the upgrade even after its correction.
