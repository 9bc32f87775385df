# A flood of look-ups of unknown ids stops neither a node nor finality

K70 was found by reading: each unknown id causes a search of about 3,500 slots for a similar one. It had not been timed.

One of the two real nodes of a devnet, both of which a quorum needs, got look-ups of 16 random ids over 512 connections. The table has the
longest times of another client, in one run of 20 s each at `c4b2ff4`, on 32 cores with a load average of 30 to 43.

| Flood | Cores | Blocks/s | Payment final | Status of a known id | Of an unknown id | Past balance |
|---|---|---|---|---|---|---|
| None | 0.07 | 3.4 | 2.3 s | 7 ms | 4 ms | 17 ms |
| 1 address, unused lanes | 2.0 | 3.4 | 2.4 s | 4 ms | 5 ms | 14 ms |
| 128 addresses, unused lanes | 2.1 | 3.4 | 2.3 s | 1 ms | 0.26 s | 1.6 s |
| 1 address, a lane of 4,000 transactions | 2.1 | 3.4 | 2.2 s | 1 ms | 57 ms | 0.42 s |
| 128 addresses, that lane | 2.1 | 3.4 | 2.3 s | 1 ms | 10.7 s | 7.0 s |

Peak memory rose from 58 to 80 MB. The searches run on the two threads for scans, of whose queue one address holds four entries. So a flood
from many addresses delays other scans, and nothing else. No code changed. A node that is confined to two cores was not measured.
