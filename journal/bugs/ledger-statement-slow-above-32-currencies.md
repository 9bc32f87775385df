# The statement of an account with over 32 currencies was slow

**Found by** an independent, model-run test of the ledger: 0.86 s instead of 13 ms after two million later transfers. A stranger can
send an account those currencies.

**Cause.** Such an account was never sampled, to bound the size of the samples.

**Fix.** An account with `n` times 32 currencies is sampled at every `n`th height, which keeps the same bound on average.

**Test.** `an_account_with_many_currencies_is_sampled_less_often` in `crates/nilvara-http/src/past_balances/samples.rs`.

**Cost.** The time of a statement grows with the account's currencies, and not with its later rows.
