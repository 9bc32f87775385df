# One client's archived pages delayed everyone's statements

- **Found by** an independent, model-run test of the API's limits. Beside 1,024 connections, another client's page took 15 s instead of 0.04 s.
- **Cause.** An archived page took one of the node's four permits, but none of its client.
- **Fix.** Both tiers take both permits.
- **Test.** `one_client_leaves_a_reader_of_the_log_and_one_of_the_archive`.
