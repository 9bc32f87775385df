# A genesis with a delay bound above 128 intervals never finalized

- **Found by** an independent, model-run test of the leads, on real nodes, with `delay_bound_ms=40000`.
- **Cause.** A block that is 128 heights below the committed one is stored without finality, so none reached the age `Δ`.
- **Fix.** A new genesis may have a bound of at most 96 intervals. A longer one needs a longer `block_interval_ms`.
- **Cost.** None for an existing network, which is not checked again.
- **Test.** An assertion beside the other refusals of a genesis in `nilvara-risk/tests/bounds.rs`.
