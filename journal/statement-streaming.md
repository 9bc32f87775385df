# Statements in bounded memory

**Problem.** `nilvara statement` kept every event in memory, and read one page after another.

Rows cannot go straight to the output: the opening rows name every asset of the statement, and nothing may be shown unless the changes add up. So they wait in a temporary file.

A page names the next one's cursor. Splitting the heights into three equal parts would buffer two thirds of the statement, so slices adapt to about one page each, and three are read at once.

Real processes, 1.3 million rows, alternating (`scripts/time_statement.py --whole`), on a 32-core machine with a load of about 110:

| Version | Seconds | Client's CPU seconds | Peak memory |
|---|---|---|---|
| Before | 87, 61, 44 | 18.2, 18.0, 16.9 | 1,685 MiB |
| After | 53, 39, 43 | 17.6, 16.5, 16.4 | 73 MiB |

The CPU time did not fall, and is now spread over threads. The profile is flat: parsing addresses takes 18%, and JSON strings as much. A binary or CSV route would remove that, and is not built.
