# A row with `="00123"` did not exclude a transfer with `00123`

Found on real processes by an independent, model-run test of compatibility.

**Symptom.** After the row, a keyed transfer with the plain reference paid again. So did two concurrent runs whose copies of the
row differed in both the quotation marks and the amount.

**Cause.** Lanes, locks and the wallets' comparisons kept the quotation marks.

**Fix.** A payment's identity omits them, in `pay` and both SDKs. A transfer with a quoted reference also takes the lock and reads the lane of
earlier releases. Journal entries keep their names.

**Tried.** Paying the plain text opened the same gap for the quoted text: `clients-unquoted-row-escapes-guard.md`.

**Test.** `tests/payments/spreadsheets.rs`, and `test_row_excludes_a_transfer_that_differs_in_its_quotation_marks` on real processes.

**Cost.** A quoted transfer has two locks. For a row's locks, see `clients-quoted-row-pays-beside-previous-release.md`.

**Rows of `c5a38ba`.** Such a row is in the lane of its exact spelling. A keyed transfer therefore also reads the lanes of `="REFERENCE"` and
`"REFERENCE"`, which doubles its reads: `keyed_transfer_finds_a_quoted_row_in_the_lane_of_the_previous_release`, and its Python equivalent.
At 50 keyed payments per second on real nodes and a busy machine, the median was 2.3 s and p99 3.9 to 4.0 s, in three alternating runs with and without them.

**Other spellings.** `123` does not determine the lane of `="00123"`. Both SDKs now also read the lanes of a quoted number with every zero padding up
to 20 digits, and those of a text with en dashes, curly apostrophes or decomposed letters. A wallet reads each such lane once, after one request for its account:
`keyed_transfer_finds_a_quoted_row_of_the_previous_release_with_other_leading_zeros`. A new wallet reads up to 40 more of the 1,024 lanes for a number (computed).

**Remains.** Spaces and invisible characters give more spellings than there are lanes, and no node indexes references.
`keyed_transfer_finds_a_row_of_the_previous_release_with_spaces_inside_its_quotation_marks` is expected to fail.

## Failed attempts

Reading all 1,024 lanes once per wallet covers every spelling, but its cost grows with the sender's whole history, in every `transfer` command and new process.
Time until the first status of a new Python wallet's keyed payment with a numeric reference, after 100,000 rows, in three alternating runs on two real nodes and a busy 32-core VM:

| Added lanes | Seconds |
|---|---|
| None | 0.05, 0.05, 0.05 |
| Common spellings | 0.11, 0.11, 0.11 |
| All | 2.25, 2.09, 1.82 |

At 13 payments per second, that exceeds the default timeout of 300 s after about two weeks (computed), also for senders that never ran an earlier release.
It was not kept. An exact fix needs an index of references in the nodes.

A second attempt searched the history by the lock of the amount, which a row of `c5a38ba` has in any spelling. On two real nodes it found a row that `c5a38ba` had paid as
`=" 123 "`. But the node reads every block of the sender for each payment: 0.005 s at first, 0.55 to 0.57 s after 100,000 rows, and 1.10 to 1.21 s after 200,000
(three runs each, development build, busy machine). At 13 payments per second, every keyed payment with a reference would exceed the default timeout after about seven weeks
(computed), and sooner beside other senders. Rows of `9b2e6f3` have no locks. It was not kept.
