# A region is lost in a burst

## Problem

When a quarter of the nodes was killed in a burst of 30,000 transfers/s, p99 was 4.5 to 17 s on 8 real nodes and 51 s on 800. The simulator has no CPU time, and showed none of it.
Debug logs of real nodes, read height by height, showed five loops in which a slow step made the next one slower.
