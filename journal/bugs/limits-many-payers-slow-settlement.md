# Above 32,768 payers, funded instructions expired

- **Found by** an independent, model-run test of the limits, on real nodes. Of 480,000 transfers of 60,000 payers, 11 to 16% settled within 45 s.
- **Cause.** The set's length was halved until its payers fit, which left one instruction per payer.
- **Fix.** [A set is cut along its components](../set-parts.md#cutting-a-set-to-its-limits), and keeps all instructions of the payers that fit. In the script a sample of 1,600 had settled after 17.3 s, at a load average of about 100.
- **Cost.** As for [the ring](ledger-oversized-ring-splits-others-sets.md).
- **Test.** `the_limit_on_payers_leaves_a_set_that_fills_a_block`.
