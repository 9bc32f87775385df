# Python and Rust gave one reference two identities

Found on real processes by an independent, model-run test of the clients.

**Symptom.** With a letter newer than Unicode 14, a payment by one client was repeated by the other.

**Cause.** Python normalized with its interpreter's tables.

**Fix.** Python applies the differences to the versions that Rust uses, and a test pins those. For a reference that is not
ASCII, the journal also reads the entries under other names.

**Test.** The last two references of `sdk/payment-key-vectors.json`, and `unicode_versions_are_pinned`.

**Cost.** A table of differences, to regenerate if a version changes.
