# A mutated chain state overflowed the quorum check

Fixed.

- **Found by** the seeded mutation test of chain states, after other changes had altered its sample.
- **Cause.** The weight for relaying commits derives from an unbounded share in the chain state, and `is_quorum` multiplied it by 3. A real chain state is covered by a certified hash, so this needs a faulty quorum.
- **Fix.** The multiplication saturates, which changes no other result and costs nothing.
- **Test.** `mutated_chain_states_cause_no_panic` fails without the fix.
