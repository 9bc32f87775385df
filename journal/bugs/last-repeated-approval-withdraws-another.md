# Repeating a recorded approval withdrew that of another parameter

- **Found by** an independent, model-run test of the fix for [mistaken approvals](late-recorded-answer-keeps-old-approval.md), which had caused it. An approved fee was never recorded.
- **Cause.** A recorded change replaced any open approval.
- **Fix.** It replaces only one with which it shares a parameter.
- **Cost.** None on the path of payments.
- **Test.** `test_recorded_approval_keeps_an_open_approval_of_another_parameter`.
