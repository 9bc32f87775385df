# Three stalls of the Rust SDK on a healthy node

**Found by** an independent, model-run test of the SDKs as libraries.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A follower in `select!` never connected | Each cancellation dropped the request that opens the stream | The stream includes it | `call_that_is_cancelled_within_each_round_trip_still_delivers` |
| An undefined asset failed the wallet's other calls | They share a batch, and the check omitted the asset | It fails that payment alone | `undefined_asset_fails_only_its_own_payment` |
| A wallet never paid after a runtime was dropped | Its dispatcher counted as running | Drop guards | `wallet_pays_after_a_runtime_has_dropped_its_dispatcher` |
