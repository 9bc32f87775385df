# Repeating a proposal of a fee and a rate postpones the fee

- **Found by** a model's reading of `parameters approve`.
- **Cause.** The reference hash rate moves by itself, so the whole proposal counted as new, and restarted the fee's notice period.
- **Fix.** A new proposal omits the recorded values, except the rate.
- **Cost.** Nodes of `1e56fed8` sign the whole text, and an independent test showed two proposals of 50% each. So this applies only once the chain has scheduled block version 5.
- **Test.** `test_fee_that_is_repeated_with_a_new_rate_keeps_its_first_height`.
