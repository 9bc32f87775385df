# The copy of a trial upgrade stays trusted (open)

Found by an independent, model-run test of the storage's fixes.

**Symptom.** Three of four signers tried this release on a copy, returned to `c5a38ba` and their originals, and later started the copies by
mistake. The copies were trusted, and finalized a double spend.

**Cause.** `c5a38ba` does not know `key-state`, so the marker still names the copy's log. The copy cannot find the original, so it is the case of
`bug-operator-old-machine-after-move-double-spend.md`: a key has signed without its marker. That bug's expected failure covers it.

**Fix.** None was found. The manual says to delete the copy.
