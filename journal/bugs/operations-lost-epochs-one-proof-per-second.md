# Lost epoch proofs were fetched one per second

- **Found by** an independent, model-run test of operations. With 45 epochs, the node was ready after 50 s.
- **Cause.** The retry interval also followed a success.
- **Fix.** The next missing proof is requested at once.
- **Cost.** None. Each proof still takes one round trip.
- **Test.** `lost_epoch_proofs_are_fetched_without_a_pause_between_them`.
