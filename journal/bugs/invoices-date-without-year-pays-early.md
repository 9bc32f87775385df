# `Zahlungstermin` = `15.02.` and `Value Dt` = `270215` were paid early

- **Found by** two independent, model-run tests of the fix for [ordinary columns](invoices-ordinary-columns-refuse-paid-file.md), which had caused it. One also found `Year-to-date pay` still refused.
- **Cause.** That fix listed the forms of dates, which are an open set.
- **Fix.** The list is inverted: under a name that may be a date's, any digits are a date unless they form a count or a decimal number. More words are exempt.
- **Cost.** Names remain a heuristic. `Pay period` with a range of dates is refused, and an unusual date under a name such as `Execution` is ignored.
- **Test.** `column_that_may_be_a_value_date_or_a_key_is_refused`.
