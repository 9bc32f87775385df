# pain.001 ignored `BrnchId`

- **Found by** an independent, model-run test of suspected bugs. Equal account numbers of two branches were both paid to one address.
- **Cause.** Only `FinInstnId` was read, without its `ClrSysId`.
- **Fix.** An account with a branch is looked up as `AGENT/BRANCH/ID`. A clearing system may precede that. An entry without one still matches, as documented, but only for one system in a file.
- **Cost.** Entries of `--accounts` need the branch if the file names one.
- **Test.** `accounts_of_other_branches_and_clearing_systems_are_distinct`.
