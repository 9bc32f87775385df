# An archive object or a snapshot manifest could take several times its length in memory

Found by reading.

**Symptom.** None was seen. 256 MiB of empty frames decode to 1.5 GiB, and 64 MiB of a manifest to about four times that (both computed).

**Cause.** The lists had no limit, and the manifest was decoded before its hash was compared.

**Fix.** An object has at most 2^20 frames per list, and the manifest's bytes are hashed first.

**Cost.** One more hash of the manifest. A forged block is still decoded up to the payload limit before its root is compared.

**Test.** `an_object_of_empty_frames_is_refused` and `a_manifest_is_decoded_only_if_it_has_the_certified_hash`.
