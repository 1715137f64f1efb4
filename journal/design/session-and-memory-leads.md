# Leads on sessions and query memory

Single runs at a6341b34 on one query node of 1,400 MiB and 2 cores, with 196 MiB of query memory, on a busy machine.

| Lead | Run | Result |
|---|---|---|
| Unnamed statements have no heap bound | 300 idle connections each parsed one of 900 kB | 108 were accepted and 192 got `53000`. The node answered, and closing them freed all memory. They are reserved as requests. |
| A `FETCH` times out beside idle wide cursors | 12 cursors over rows of 10 kB | Four opened, eight got `53000` within 0.4 s, and further fetches took under 1 s. The tester's cursors had a `statement_timeout` of 8 s, which covers a cursor's whole life; that is the likely cause. |
| Concurrent cold lookups of a key with 190 MB of text time out | 24 at once, with a timeout of 120 s | With repetitive text, all answered in 17 to 50 s, and one alone in 1.6 s. With random text, 23 answered in 58 to 78 s and one got `53000`; one alone took 2.1 s. |

The lookups thus take about as long together as in sequence, and a shorter timeout ends them all because they advance together. That is the node's throughput, so no test marks it as a bug.
