# The cost of all correctness fixes together

`bin/loglake bench peak --scale 0.002 --warmup 30s --duration 30s --samples 40 --cores 8 --memory 20GiB`, three alternating runs on an
otherwise idle 32-core AMD EPYC machine. All sampled answers equaled the oracle.

| | 48cf409 | 2f51615 |
|---|---|---|
| Scans a second | 1,140; 1,321; 1,299 | 1,286; 1,326; 809 |
| Scan p99, ms | 437; 366; 360 | 363; 351; 422 |
| Lookup p99, ms | 31; 24; 28 | 24; 23; 16 |
| Worst freshness, s | 10.3; 10.5; 10.6 | 10.5; 10.4; 10.4 |

The medians are about equal, but one run was 38% slower. Its query nodes used 6.7 cores instead of 12 to 13, at no higher cost for each scan.
The cause is unknown. Three runs of c7f65e4 gave 1,347 to 1,452 scans a second, against 1,294 to 1,359.

The runs use warm caches and 4,000 records a second, so they say nothing about cold loads or peak ingest.
