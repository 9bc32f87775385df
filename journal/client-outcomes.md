# Known limits of the clients, judged by three rules

1. "Not paid" needs proof from the final history of the right network.
2. A payment's record stays until its caller has received the outcome.
3. A follower delivers every payment, or raises an error.

The cases come from earlier promise checks and from a reading of the code. The judgments are reasoning, not measurements.

## Changed

| Case | Change | Test | What remains |
|---|---|---|---|
| An id reads `rejected`, although another transaction has made its payment | `status --wait` exits with 3 after `guard_conflict`, or a lost slot of a shared lane. `draft submit` and `submit_draft` look for the row first | `transaction_that_a_row_has_replaced_does_not_read_as_unpaid`, `keyed_transfer_that_has_lost_to_its_repetition_does_not_read_as_unpaid`, `test_draft_that_a_row_has_replaced_is_not_reported_unpaid` | The API, `get_transaction` and batches state the transaction's own outcome. A caller that signs a batch again without `find` pays twice |
| A cancellation in the lane of a second attempt hid the row that had paid the first | The row is searched before any rejection is reported | `cancellation_in_the_next_lane_does_not_hide_the_row_that_has_paid`, in both SDKs | |
| A rerun of `pay` paid a cancelled row | A cancellation applies to a file that was last saved before it | `cancelled_row_stays_unpaid_until_its_file_is_saved_again` | A copied or regenerated file pays the row. The comparison uses the local clock and a block's timestamp |
| A dry run reported a partitioned node's old state | It waits while finality is withheld | `dry_run_does_not_report_the_state_of_a_partitioned_node` | The seconds before a node notices a partition |
| `find` exited with 1 without a node, or beside a pending transfer | It waits for the account's own transactions, and otherwise exits with 3 | `find_denies_a_payment_only_with_a_current_history_and_nothing_pending` | Incoming pending transfers are invisible |
| `statement --from-date` on a lagging node could list earlier rows | It is empty and open until a final block has reached the date | `statement_is_open_while_no_final_block_has_reached_its_first_date` | Its balances are those of the node's final height |
| The gap filler cancelled a call that was saving its entry | A call is registered from before the save to its outcome | `test_gap_filler_spares_a_call_that_has_not_sent_yet` | |

A cancellation cannot name its rows, because no node needs to hold its target. Holding back every later row of its lane
would stop about one row in 1,024 of all future files. The file's age separates a rerun from a new decision without local state.

## Open

Each has a test in `crates/nilvara-client/tests/sdk/known_issues.rs` that is expected to fail.

**`pay` rejects unrelated transfers.** The rejection is true, so this costs a fee and an attempt. A cell per bucket holds
one height, and cannot tell the references in it apart. A fingerprint of the last holder is not enough, since a file of
10,000 rows puts ten in each bucket. A client cannot avoid it either: `pay` does not see signed batches, and a transfer without
its guard can repeat a row. An exact set costs the state computed in `payment-guards.md`.

The others are in `bugs/clients-cancel-of-loser-never-resolves.md`,
`bugs/clients-retry-beside-running-transfer-pays-twice.md` and
`bugs/clients-concurrent-key-rotation-restores-old-key.md`.

## Within the rules

| Case | Judgment |
|---|---|
| A payment without a key is repeated on another machine, without its state directory, after its outcome, or as a concurrent plain call | Nothing distinguishes it from a second intended payment. Its record stayed until it was reported |
| `sign_transfers` is called again, or a draft is prepared again | Both create a new payment by definition. The stored bytes are the record |
| `--from-height`, `--allow-missing-predecessor`, `--ignore-other-transfers` | Explicit waivers. The defaults refuse or exclude |
| A transfer without a key is signed after its row is final, or a foreign program signs without a guard | A new instruction, or outside the clients |
| A paid row returns with another recipient or reference, or with both amount and asset changed | Its identity has changed. Matching more loosely would refuse distinct payments |
| A new payment repeats a row's recipient, asset, amount and reference | The same identity. The result is `already_paid` with the old height, and not `paid` |
| A file is cut between rows, or inside its last reference | CSV has no end marker, and many programs write no final line break. A cut reference is paid, and the complete file then pays that row again. Only the printed totals guard against it |
| An issuer mistypes its own code | Creating a currency is a payment in it, so the two cannot be told apart. The issuer loses a reserve, and the outcome names the currency |
| Anyone can issue `USD:ISSUER`; a receipt can be shown twice; a removed key returns | Every output has the full name and the id, and the policy is the owner's choice. No answer is wrong |
| Drafts, offers or wallets compete for a slot; a gap is filled | The loser's `conflict` is final and true |
| An expiry height arrives late when blocks stall; `receive_event` times out up to 15 s late | No client infers "not paid" from a clock, and a late timeout loses no event |
