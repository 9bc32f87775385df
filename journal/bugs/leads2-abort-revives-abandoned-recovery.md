# A later `begin` and `abort` revive an abandoned recovery

- **Found by** an independent, model-run test of the leads. The receipt of a discarded payment verified again.
- **Cause.** `abort` cleared all abandoned hashes, which now outlast their `begin`.
- **Fix.** The promise marks those of the open `begin`, and `abort` removes only them.
- **Cost.** What a halted node abandons is permanent, since it makes no pledge.
- **Test.** `an_abort_undoes_only_what_its_own_begin_has_abandoned`.
