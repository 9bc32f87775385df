# After a trial of this release and a return to `c5a38ba`, the next upgrade distrusted the directory

Found by an independent, model-run test of the operator's tools. A regression from moving the marker beside the key.

**Symptom.** Two of four operators had tried the release and restored their backups. At the real upgrade all four stayed `syncing`.

**Cause.** The trial's marker showed that another log had claimed the key, but not when.

**Fix.** An original counts if `c5a38ba` has signed with it after the marker's last write, which changes the mtime of `identity/`, and its
last block is newer too. An untouched old directory fails both. The first time alone could come from another write, and the second alone
from a slow clock.

The first fix compared the birth time of the file in `identity/`. A further independent test showed that it missed a trial on a copy or
on an empty directory, after which `c5a38ba` keeps the original's file.

**Test.** `only_an_original_that_is_newer_than_the_last_use_of_its_key_is_trusted`.

**Cost.** After a return to `c5a38ba`, that release must sign before the next upgrade.

**Remains.** It needs a clock that has not been set back between the two.
