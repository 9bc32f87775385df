# Brief clock errors in turn start a network before its genesis

- **Found by** an independent, model-run test of the clock fixes. The ledger time was three hours ahead.
- **Cause.** Peers hold a signed reading until the next heartbeat, so errors of 1.3 s on one clock after another made a majority. Clock proofs of a running network took the same readings.
- **Fix.** Rule T5: a node keeps its steady clock for `3Δ` after a forward step of over `Δ`. A filter at the receiver would not have bound a faulty leader.
- **Cost.** The correction of a slow clock reaches consensus 6 s later. A node that starts with a wrong clock still signs it.
- **Test.** `clocks_that_are_briefly_wrong_in_turn_neither_start_the_network_nor_move_the_time`.
