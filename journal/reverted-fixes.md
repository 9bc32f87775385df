# Regression tests, run without their fixes

Many tests of `af1f9fb..8316ec6` had never been seen failing. A model-run audit disabled 79 conditions of those fixes at `8316ec6`, one at a time,
and ran the tests that each bug's entry names. They cover the fixes of lost data, double payments and wrong answers in both SDKs, `pay`, statements, successors,
retirement, the repair of segments and epoch proofs, joiners, receipts and `check-history`.

For 76, a test failed, or in one case was still waiting after 200 s instead of passing in 20 s. These three had no effect:

| Disabled | Test now |
|---|---|
| Python's `cancel` [searches below `read_height`](bugs/clients-cancel-ignores-attempt-below-from-height.md) | `test_cancellation_reports_a_stored_attempt_below_the_read_height_of_its_target` |
| Python's follower [skips a row's padding](bugs/clients-padding-reads-as-incoming-payment.md) | `test_follower_of_the_sender_delivers_no_padding` |
| `exchange show` [prints withheld finality](bugs/offer-outcome-hidden-by-successor-or-stall.md) as text | `exchange_show_reports_withheld_finality`, which had read only the JSON |

Each of these fails without its fix. Most fixes of stalls and of memory use were not disabled.

## Expected failures

The 75 Rust tests with `should_panic(expected = "known issue")` would fail CI if they ever passed. Each ran 3 to 40 times on four cores of a busy machine, and none did.
Apart from random ids, each gave the same message in every run. The six in `tests/known_issues/` are not strict, and each failed at its last assertion in one run.
