# The old machines of a quorum stay trusted after a move

Found by an independent, model-run test of the operator's tools. **Not fixed.** It is what remains of `history-k2-old-directory-double-spend.md`.

**Symptom.** Three of four nodes moved to new machines with copies of their keys. The old machines started again while the fourth node was
unreachable, and finalized a double spend.

## Why no fix is possible

Nothing on an old machine changes when a copy of its key signs elsewhere. So it is in the state of a machine
that was only switched off, and `history-k1-volume-rollback-double-spend.md` applies. Only a step on the old machine helps. The manual
says to delete its key. A command for moves could erase the marker instead, and is not built: it too would depend on the operator running it.
