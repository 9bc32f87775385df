# A returning signer shows the outcomes that a recovery has discarded

- **Found by** a model's reading of the rules for rival histories.
- **Cause.** An unconfirmed recovery stopped the node, and left its outcomes final, because a halt would forbid `begin --abandon`.
- **Fix.** The node withholds them from the fork on, as beside a superseded history. Abandoning the recovery restores them.
- **Test.** `a_node_without_the_confirmation_stops_at_a_recovery_and_does_not_halt`.
