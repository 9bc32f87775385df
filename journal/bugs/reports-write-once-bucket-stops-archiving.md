# A write-once bucket stopped archiving for good

- **Found by** an independent, model-run test of operators' set-ups. After a lost response or with a shared prefix, the node uploaded the same object every 5 s.
- **Cause.** A refused upload of an existing name always counted as a failure.
- **Fix.** After a refusal, an existing object with the same bytes counts as written.
- **Cost.** One download per such object.
- **Test.** `an_equal_object_in_a_write_once_bucket_counts_as_written`.
