# The copy of a misplaced archive skipped a pack and reported success

- **Found by** an independent, model-run test of the storage fixes. After one EIO, the log said that the earlier location was no longer needed.
- **Cause.** The copy left unreadable packs to the inspection, and did not remember them.
- **Fix.** It repeats from the first skipped pack, and ends only when the configured location has every object with its length.
- **Cost.** None.
- **Test.** `a_path_with_a_link_and_two_dots_names_what_the_kernel_opens_and_gets_the_packs_of_release_1e56fed8`.
