# A signer approved a file's draft that paid its invoices again

- **Found by** an independent, model-run test of the clients and connectors. The preparer had added keys and `--allow-repeated-references`, and `draft sign` exited with 0.
- **Cause.** The signer looked up only the ids, which the preparer chooses.
- **Fix.** `draft check` and `draft sign` run the search of `pay` on the draft's rows. The waiver is the signer's own option.
- **Cost.** A second look-up. A draft whose references recur needs the option from each signer.
- **Test.** `signer_repeats_the_search_by_reference`.
