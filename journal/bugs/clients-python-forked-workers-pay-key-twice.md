# Forked Python workers paid a key twice

Found on real processes by an independent, model-run test of the clients.

**Symptom.** Workers that inherited a `Client` read wrong balances, and repeated final keyed payments.

**Cause.** They shared one socket, and read each other's responses.

**Fix.** A fork replaces connections and locks. Both SDKs check that accounts, statuses and lane pages are the requested
ones.

**Test.** `test_forked_process_opens_its_own_connection`, and `response_to_another_request_is_refused` in both SDKs.

**Cost.** None.

**Remains.** Processes that share an inherited `Wallet` also share its lane, and their payments without a key conflict.
