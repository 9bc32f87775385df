# One start with a wrong key turned an original of `9b2e6f3` into a copy

Found by an independent, model-run test of the disk identity.

**Symptom.** Three of four signers upgraded, one after a start with a wrong `key_file`. The upgrade waited at half of the weight.

**Cause.** That start replaced the `format` file, whose ctime proves an original.

**Fix.** An original of format 1 that has signing states only of other keys is refused before the commit.

**Test.** `only_a_directory_that_is_older_than_its_last_block_is_an_original` starts with a wrong key first.

**Cost.** An operator who has lost the key starts with an empty directory, or with a copy of this one.
