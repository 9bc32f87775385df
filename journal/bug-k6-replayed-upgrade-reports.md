# The reports of an upgrade could be replayed to backups

Found by a review of the upgrade, by reading. Not shown on real processes.

**Fault.** A copied directory counts once every signer has reported that it waits for the upgrade. Reports had nothing that aged, so an
attacker could store a complete set and show it to restored backups later.

**Fix.** A report's round is its Unix time in units of 10 s. Signers renew it until the decision, and never afterwards. A copy counts only
reports from 60 s before its own start on. Nonces were rejected, because every signer would sign one for every copy.

**Test.** `reports_from_before_the_start_do_not_count_and_none_follows_the_decision`.

**Cost.** An upgrade from copies waits while a signer's clock is over 60 s slow, or while a signer runs `c5a38ba`, whose reports have round 0.

**Remains.** A replay to backups that lack their `node.key.upgraded-*`, and start within 70 s of the time in each replayed report. That
is longer by as much as those signers' clocks were ahead. Rounds have no upper limit, because one wrong clock would then block the upgrade
even after its correction.
