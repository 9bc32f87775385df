# Empty blocks displace full ones in a burst

Found in measurements of 32 real nodes beside `combined`, with a p99 of 18 s. Partly fixed.

**Cause.** Signers complained about honest full blocks, so the attacker won a quarter of the heights. Its empty blocks of rank 1 beat slow leaders, and 8% of the honest weight could make all signers switch to a late block.

**Fix.** [Three rules](../late-blocks.md#the-changes). A turn that the attacker wins by the draw still costs about 1.6 s and a contested height.

**Cost.** An honest substitute's block with under half of the recent transactions is due up to 0.6 s plus the ledger's time later.

**Tests.** `a_late_block_gets_no_certificate_after_most_signers_have_prepared_the_rival`, `an_empty_block_of_a_worse_rank_does_not_displace_a_slow_full_block` and `the_time_for_a_payload_is_granted_only_to_a_block_with_transactions`.
