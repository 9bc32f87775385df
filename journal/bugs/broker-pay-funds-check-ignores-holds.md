# `pay` counted held funds as available

- **Found by** an independent, model-run test of brokers' files. It paid a part of a file that it should have refused.
- **Cause.** An account's balances include its holds.
- **Fix.** The check subtracts `held` of the account's positions.
- **Cost.** One more request.
- **Test.** `held_funds_are_not_available`.
