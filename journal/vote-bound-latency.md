# The wait for the vote bound

## Problem

On 800 real nodes, the vote bound was met 1.8 s after a block's proposal, and 3.3 to 4.0 s after it with a region down. That is later than the age of 2 s, so it [decided the default level](time-breakdown.md) in the worst minute.
