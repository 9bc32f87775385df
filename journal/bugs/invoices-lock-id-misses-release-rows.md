# Concurrent runs of `pay` of two releases pay one invoice twice

- **Found by** an independent, model-run test of the fix for [corrected amounts](broker-concurrent-corrected-amount-pays-twice.md), which has caused it. With different keys, `1e56fed8` and a later `pay` both paid in 5 of 5 runs of up to six races.
- **Cause.** A first row now has a secondary id without its amount, and that of `1e56fed8` includes the amount.
- **Open.** A payment has only one secondary id, so claiming both needs another transaction format. Undoing the fix would restore a double payment that is not limited to the upgrade. The changelog has the upgrade step, and no test shows it.
