# After 18 quick restarts, a signer needs 45 s to resume

- **Found by** an independent, model-run test of clients' histories.
- **Cause.** A signer has 16 report requests, and regains one per 32 s. Only small keys could pay with a vote instead.
- **Fix.** A vote pays for the request of any key. An attacker could already spend its votes under keys without weight. On real processes, 26 restarts took 4.5 to 5.2 s each.
- **Test.** `a_signer_resumes_as_quickly_after_many_restarts_as_after_the_first`.
