# A receipt stated a low risk although the attacker could have a third

Listed as a known issue by the fix for lost work.

**Symptom.** In the real run of `consensus-snapshot-hides-long-outage.md`, the receipt of a block that a corrected node kept pending verified at a `signer_risk` of 7.9e-31.

**Cause.** Verifiers required two thirds of the weight, and repeated the table's figure, which assumes that no work was lost.

**Fix.** Both SDKs and the CLI compute `f` and `majority` from the boundaries' `vote_work`, and return 1 unless the certificates meet them. Checkpoint files
keep that history. The same receipt now verifies at 1, from the genesis and from a checkpoint, and one from before the outage keeps its figure.

| Rejected on paper | Why |
|---|---|
| Refuse such receipts | A block can be final through a later certificate, which its receipt lacks. Existing receipts must stay valid |
| Write the 1 into the file | The result depends on the verifier's checkpoint, and earlier verifiers would refuse the file |

**Tests.** `a_receipt_is_refused_unless_the_certificates_cover_the_lost_work`, in both SDKs.

**Cost.** A final transfer can verify at 1 after an outage, and for weeks after a lasting fall of the hash rate. `c5a38ba` cannot read new checkpoint files.

## Stalls, and checkpoint files of version 1

`vote_work` ignores stalls, and a file of version 1 has no history, so both hid lost work. The verifier therefore multiplies each epoch's share by its heights per second,
relative to a reference that starts at the [first epoch's rate](receipt-slow-heights-lose-risk-figure.md) and falls like the reference hash rate. Unknown epochs count as lost. The test above has the stalls, and
`a_checkpoint_of_version_1_does_not_hide_lost_work` the file.

**Cost.** Once over 8% of the weight has left the founders, receipts of a healthy network can verify at 1: from a file of version 1, and while heights are a quarter slower than the
reference.

## Stalls that last for weeks

They became the reference. Heights of `3T` with `3k` included votes, in which honest newcomers gain weight, give the same headers as heights of `T` between stalls in which the attacker gains it.
A fix seemed to need a new block version. [Chain states in the receipt](receipt-misses-outage-within-epoch.md#receipts) have since replaced the height rates.
