# The archive was written outside the data directory

- **Found by** an independent, model-run test of the storage code. With a link and `..` in the path, the only copy of old blocks lay beside the link.
- **Cause.** The path was normalized as text. Likewise, the S3 library percent-encoded `~` and non-ASCII letters in a prefix.
- **Fix.** Links before a `..` are followed, and a prefix is literal. If `1e56fed8` used another location, reads continue there until the node has copied its packs. That location also remains a source for imports.
- **Cost.** One copy of such an archive. The node deletes nothing.
- **Test.** `a_path_with_a_link_and_two_dots_names_what_the_kernel_opens_and_gets_the_packs_of_release_1e56fed8`, `an_s3_prefix_keeps_its_characters`.
