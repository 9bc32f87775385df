# Another key's copy of the data directory made an intact disk untrusted

Found on real processes by an independent, model-run test of the storage's fixes.

**Symptom.** A second signer ran `c5a38ba` on a copy beside the first one's directory. The upgraded first signer was untrusted after a restart.

**Cause.** A regression: [the check for a newer original](storage-renamed-original-leaves-copy-trusted.md) read the time of `identity/`, which any key's signature changes.

**Fix.** The key's own file there, which each of its signatures renames, must also have a ctime after the marker's time.

**Test.** `a_disk_stays_trusted_beside_a_copy_with_which_only_another_key_has_signed`.

**Cost.** None. A copy or `chown -R` since the key's last signature also sets that ctime, and then errs toward an untrusted disk.
