# An index run that was deleted just after its creation stopped the store

Found by one failure of `deleted_snapshots_and_index_runs_do_not_stop_the_store` on a busy machine, with `No such file or directory` for the newest run.

**Cause.** `Run::create` opened the file by its name after the rename and the directory's fsync.

**Fix.** It opens the file before the rename.

**Test.** `a_run_that_is_deleted_at_its_rename_is_readable`, in which a symbolic link makes the rename itself delete the file.

**Cost.** None.
