# Keys that had rehearsed a successor counted as retired again

Found on real processes by an independent, model-run test of the fixes to retirement.

**Symptom.** Under `c5a38ba`, keys with over a third of the weight founded a successor on a staging network with the production name. Production
went on, and was upgraded. Finality stopped in two cases:

1. The keys signed, were down for 620 s, and restored a backup.
2. Another miner's clock was five minutes behind at the upgrade, so before the founding.

**Cause.** A regression of [the stricter refutation](retire-future-timestamp-ends-retirement.md). Each start decided again. A backup needs a vote of the
last ten minutes, and one old vote vetoes. A network that needs these keys commits no further vote.

**Fix of case 1.** A start records each refuted successor in a `.refuted` file beside the marker. A recorded retirement and other successors are unaffected.
The same run, with shifted clocks instead of the wait, now finalizes.

**Test.** `a_refutation_holds_in_every_directory_but_for_no_other_successor`.

**Cost.** One file per refuted successor. A wrong refutation, for which every miner's clock must be ahead, now holds in every directory until the retired
one is opened.

## Open

Case 2 remains, as does a restore before the first refutation. A minority whose clocks are behind casts the same votes as a correct minority beside a
majority whose clocks are ahead. Accepting them allowed a double spend, which is worse than this stall, so the stricter rule stays. The disk's file times might
tell the two apart, and were not tried. `a_block_since_the_founding_ends_a_retirement_even_if_one_clock_is_behind` is expected to fail.

The manual's remedy failed, because a start records the deleted `successor` file again from the successor's directory. It now names that directory too.
