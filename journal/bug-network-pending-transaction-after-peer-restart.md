# Restarted peers receive a pending transaction late

Found on real processes by an independent, model-run test of the delay monitor. Open, without a test or an attempt.

**Symptom.** The delay rises to 0.6 s while three of four nodes restart with clock offsets of -5, -10 and +5 s. A transaction of the fourth stays pending
for 30 to over 50 s although blocks become final: in 5 of 7 runs, and in 0 of 2 with correct clocks.

**Cause.** Not established. `RegossipPolicy` sends nothing while the network counts as congested.
