# A kill in the first upgraded start lost the trust

Found by an independent, model-run test of the operator's tools.

**Symptom.** An original directory counted as a copy.

**Cause.** `format`, whose ctime proves an original, was replaced before the trust was stored.

**Fix.** The first commit replaces it, after its records are durable.

**Test.** None in the repository; the reproduction kills a real process.
