# The only follower of a confirmed recovery cannot join its replacement

- **Found by** an independent, model-run check of recovery, in which that node halted. The rules for rival histories have since ended the halt.
- **Cause.** After `begin --abandon` and `approve` it followed the replacement, but its pledge had the next number, so it never signed. An `abort` would have revived the abandoned recovery.
- **Fix.** Leaving a recovery moves the pledge down with it.
- **Test.** `the_only_follower_of_a_confirmed_recovery_joins_its_replacement_without_a_halt`.
