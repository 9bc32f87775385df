# Fair sharing among paying accounts

**Problem.** A 25 Mbit/s link is full at about 8,000 transfers/s, far below the target rate, so the base fee never rises. Every node's queue was first come, first served, and congestion throttled all of them.
