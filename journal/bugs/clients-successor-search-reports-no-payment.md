# Searches on a successor denied a payment of the replaced network

Found by an independent, model-run test of the clients.

**Symptom.** `find_transfers` returned no events, and the dashboard said "The final blocks have none", for a reference that was paid before the replacement.

**Cause.** Only the command `find` checked for a predecessor.

**Fix.** The check is in `Client::check_predecessor`, which `find` and Rust's `find_transfers` share, and in Python's `find_transfers`. The dashboard says that the
replaced network is not searched. Rust's `from_height` is a required argument, so 1 states no intent there, and the waiver is `ignore_predecessor`.

**Tests.** `search_without_a_final_match_is_an_error`, `test_search_on_a_successor_needs_a_final_match_or_from_height` and
`test_search_on_a_successor_names_the_replaced_network`.

**Cost.** A program on a successor must state that it ignores the replaced network.
