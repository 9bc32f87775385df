# After a trial of this release and a return to `c5a38ba`, the next upgrade distrusted the directory

Found by an independent, model-run test of the operator's tools. A regression from moving the marker beside the key.

**Symptom.** Two of four operators had tried the release and restored their backups. At the real upgrade all four stayed `syncing`.

**Cause.** The trial's marker showed that another log had claimed the key, but not when.

**Fix.** `c5a38ba` gives a restored directory a new file in `identity/`. An original counts if that file was born after the marker's last
write. An untouched old directory fails this. The file's ctime was rejected, because a backup of hard links changes it.

**Test.** `only_an_original_that_is_newer_than_the_last_use_of_its_key_is_trusted`.

**Remains.** It needs birth times, and a clock that has not been set back between the two.
