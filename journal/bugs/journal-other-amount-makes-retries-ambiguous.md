# An interrupted transfer of 1000 EUR made retries of 100 USD ambiguous

Found on real processes by an independent, model-run test of the payment journal.

**Symptom.** After Ctrl-C of one transfer, retries of another amount with its recipient and reference exited with 4.

**Cause.** Before it had the genesis, `transfer` recorded only the amount's significant digits.

**Fix.** The name of its `call` file also has the currency code and the decimal amount. Both SDKs compare them.

**Test.** `retry_ignores_an_interrupted_call_of_another_currency_or_amount` and
`test_retry_ignores_an_interrupted_command_with_other_terms`.

**Also fixed.** `transfer` removes separators and symbols before it registers, and the name includes a part of the issuer:
`retry_ignores_an_interrupted_call_with_thousands_separators`, `retry_ignores_an_interrupted_call_with_another_issuer`.

**Cost.** None.
