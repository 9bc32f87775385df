# A damaged `format` file blocked every start

- **Found by** an independent, model-run test of operations. The node exited, and named no remedy.
- **Cause.** Any other content counted as another format.
- **Fix.** Content that names no format counts as a missing file.
- **Cost.** None.
- **Test.** `a_damaged_format_file_is_written_again`.
