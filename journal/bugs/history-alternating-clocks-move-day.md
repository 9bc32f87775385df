# Alternating clocks closed a day early, or kept it open

**Found by** an independent, model-run test of the [fix for closed statements](history-closed-statement-changes.md).

**Symptom.** Clocks that were ahead by 120 and 121 minutes closed a day within 5 s at 23:55. With half of the clocks slow, a day took the next day's payments.

**Cause.** The confirmed time counted every step, also backward and repeated ones, and every slow block reset it.

**Fix.** Only ascending steps count, and a step that the time reverses is dropped. A block time that the steps have reached is confirmed, and blocks below it are ignored.
The count restarts at every window of 31 blocks at which the bisection could have started it, so that nodes agree.

**Tests.** `alternating_future_times_do_not_close_a_period` and `random_clock_faults_do_not_move_a_boundary`. The latter's generator compared four rules (simulated: four equal miners that lead in a random order,
errors of 20 s to 2 hours). Each cell counts the seeds, of 200, whose closed boundary changed / was over 90 s early / was over 90 s late or absent.

| Fault | `c5a38ba` | First crossing | All steps | Ascending steps |
|---|---|---|---|---|
| A quarter is slow | 156/0/16 | 0/0/0 | 0/0/143 | 0/0/7 |
| A quarter is fast | 156/30/0 | 33/97/0 | 0/0/0 | 0/0/0 |
| Half is slow for 14 minutes | 167/0/89 | 49/0/28 | 0/0/147 | 0/0/76 |
| All are unequally fast for 2 minutes | 129/56/0 | 49/79/0 | 0/124/0 | 0/12/0 |
| A quarter states the time 0 | 200/0/20 | 0/0/0 | 0/0/200 | 0/0/0 |
| A quarter ramps its time up | 194/17/0 | 0/192/0 | 0/43/0 | 0/56/0 |
| Outage, and a quarter is slow | 114/0/18 | 15/0/14 | 0/0/107 | 2/0/45 |
| Outage, and a quarter is fast | 127/16/0 | 23/63/0 | 0/0/0 | 0/0/0 |
| Outage, and half is slow | 97/0/54 | 30/0/15 | 0/0/89 | 0/0/76 |
| Outage, and all are unequally fast | 75/27/0 | 27/47/0 | 0/60/0 | 0/4/0 |
| Outage, and a quarter states 0 | 200/0/39 | 65/0/62 | 0/0/200 | 7/0/13 |
| Outage, and a quarter ramps | 128/5/0 | 0/112/0 | 0/16/0 | 0/8/0 |

| Failed attempt | Result |
|---|---|
| Count only advances of the maximum | After an outage, a short run of future times stopped the count: 12 late seeds instead of 0 |
| Never restart the count | Half of the clocks could be slow, but the closing height depended on the first stored height |
| Restart it at every early block | No boundary changed, but a quarter with the time 0 delayed 22 seeds without an outage |
| Also ignore blocks below a time from before the last 15 minutes | Up to 16 closed boundaries changed |

**Cost.** An attacker that ramps its time up closes a period early in 56 of 200 seeds, against 43 before.

**What remains.** No rule is the best in every row. `a_quarter_of_the_leaders_cannot_close_a_period_early`, `slow_clocks_on_half_of_the_leaders_do_not_extend_a_period` and `a_slow_clock_does_not_extend_a_period_after_an_outage` are expected to fail.
