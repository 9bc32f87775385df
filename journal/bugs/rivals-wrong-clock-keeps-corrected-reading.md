# Three wrong clocks of seven set the ledger time three hours ahead

- **Found by** an independent, model-run test of the fixes of consensus.
- **Cause.** A leader with a wrong clock ignores the corrected heartbeats of a restarted signer for `5Δ`, and kept using its last reading. A signer that starts with a wrong clock also signs it at once.
- **Fix.** A node uses a reading for `3Δ` after its arrival. It waits as long for those of a restarted signer whose clock has gained over `4Δ`.
- **Open.** A leader that has itself just started with a wrong clock can add its reading to those still in transit. Ignoring it would leave a sole signer without a clock proof after an outage. A faulty leader can use readings of the last 96 heights.
- **Test.** `a_corrected_clock_and_a_later_wrong_one_do_not_add_up_at_a_leader_with_a_wrong_clock`.
