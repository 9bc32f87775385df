# A directory of format 2 did not open on a file system without birth times

Found by an independent, model-run test of the operator's tools. A regression from moving the marker beside the key.

**Symptom and cause.** The check for an original read the inode generation of a file in the data directory, and failed if the file system
had none, although format 2 never stored one.

**Fix.** Only the marker in `key_state_directory` needs a birth time or a generation, and its error names that setting.

The reproduction then showed that a file system that reports no size, as ramfs does, counted as full. It counts as unlimited.

**Test.** `tests/test_mounts.py`, with the mark of a new key on ramfs. It needs root.

**Cost.** Not measured.
