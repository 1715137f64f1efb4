# The cost of all correctness fixes together

`bin/loglake bench peak --scale 0.002 --warmup 30s --duration 30s --samples 40 --cores 8 --memory 20GiB`, three alternating runs on an
otherwise idle 32-core AMD EPYC machine. All sampled answers equaled the oracle.

| | 48cf409 | c7f65e4 |
|---|---|---|
| Scans a second | 1,294; 1,359; 1,339 | 1,452; 1,350; 1,347 |
| Scan p99, ms | 367; 360; 354 | 321; 338; 340 |
| Lookup p99, ms | 27; 24; 23 | 22; 22; 22 |
| Worst freshness, s | 10.6; 10.6; 10.5 | 10.1; 10.4; 10.2 |

No cost shows at this size. The runs use warm caches and 4,000 records a second, so they say nothing about cold loads or peak ingest.
