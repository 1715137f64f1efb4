# The cost of all correctness fixes together

`bin/loglake bench peak --scale 0.002 --warmup 30s --duration 30s --samples 40 --cores 8 --memory 20GiB`, three alternating runs on an
otherwise idle 32-core AMD EPYC machine. All sampled answers equaled the oracle.

| | 48cf409 | b86ff3e |
|---|---|---|
| Scans a second | 1,302; 1,356; 1,019 | 1,259; 1,373; 1,308 |
| Scan p99, ms | 365; 392; 1,243 | 385; 367; 373 |
| Lookup p99, ms | 26; 25; 25 | 27; 23; 26 |
| Worst freshness, s | 10.4; 10.4; 10.7 | 10.3; 10.5; 10.4 |

The medians are about equal. The runs use warm caches and 4,000 records a second, so they say nothing about cold loads or peak ingest.

Two of 13 runs of 2f51615's code gave about 820 scans a second, with half the query cores busy and no error. The likely cause, from reading
only: if queries begin within one layout round of the backfill, the table's single shard is split on its node and then moves gradually.
`LayoutPlanner` is unchanged since 48cf409. It affects speed alone, and was left.
