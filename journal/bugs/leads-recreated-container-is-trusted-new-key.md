# A recreated container counted as a new key

Found by an independent, model-run test of the disk identity.

**Symptom.** Recreated containers built a second history.

**Cause.** Overlayfs reported the inode and birth time of the mark in the image.

**Fix.** The mark is opened for writing first, which copies it up with a new birth time.

**Cost.** The first container is untrusted too, since nothing distinguishes it from the second.

**Test.** `tests/test_mounts.py`, which needs root.

`tests/scenarios/test_containers.py` repeats the case on real nodes. It fails with the binary of `c5a38ba`.
