# Open: an upgrade in place retires a key that ran on a trial successor with the same name

Found on real processes by an independent, model-run test of the fixes to retirement.

**Symptom.** Under `c5a38ba`, two of four signers rehearsed a successor on a staging network with the production name and keys. After both
networks were upgraded, their production keys counted as retired, and finality stopped. Staging had other keys by then, in the same key directory.
Deleting `key-state/*/successor` and restarting restored all nodes.

**Cause.** A regression: [the fix for a forgotten retirement](bug-retire-c5a38ba-retirement-still-forgotten.md) extends
[the inexact inference](bug-retire-same-name-successor-retires-live-key.md) to trusted disks and replaced keys. By the code, each start of
the staging node writes the file again.

**Tried.** Nothing. The fix stays, because it prevents a double spend. A lasting override per successor is untried.

**Test.** `a_successor_of_another_network_with_the_same_name_retires_no_key` is expected to fail at the same inference.
