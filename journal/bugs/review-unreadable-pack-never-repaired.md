# A pack whose reads failed with EIO was never repaired

- **Found by** an independent, model-run test of the storage code. Its blocks answered `archive_unavailable` beside a healthy peer.
- **Cause.** The archive classified errors differently from the log.
- **Fix.** The log, the archive and the payment index share `is_data_loss`. A failing object no longer stops the scrub.
- **Cost.** None.
- **Test.** `an_unreadable_sector_is_damage`.
