# The dashboard's search omitted a reference that `find` lists

Found by an independent, model-run test of the clients' fixes.

**Symptom.** A search for `00123` did not find a row that was paid as `="00123"`.

**Cause.** `find` had begun to compare with `unquote_reference`, and `/recent?normalize=true` had not.

**Fix.** Both use that function, from the API's crate. It has no cost.

**Test.** `test_search_finds_every_spelling_of_a_reference`.
