# Baseline

`baseline` is commit `7e7c875`, the first on which `loglake bench peak` ran from start to finish. Speed work is measured against it.
Its Parquet encoding predates the frozen format, so it needs its own `--dir`.

First run (`--scale 0.001 --warmup 15s --duration 30s --connections 600 --lookups 50`, 20 million rows, on a machine shared with other work):
funnel p50 / p99 / max 0.92 / 1.88 / 53.6 s, campaign 0.91 / 1.75 / 2.0 s, lookup p99 58 ms, freshness p99 10.7 s, 308 scans/s at 0.034 core-seconds,
and 240 of 240 sampled answers equal to the oracle. At that size the fixed cost of a query dominates.

At scale 0.0625 (1.25 billion rows, 32 cores of an AMD EPYC VM, one blob node, cold start, 60 s warm-up, 40 s measured), three alternating runs each:

| Commit | Scans/s | Core-seconds a scan | Scan p99 |
|---|---|---|---|
| `4315ba0`, the baseline's kernels with the frozen format | 10.8, 9.6, 4.7 | 2.2, 2.4, 4.8 | infinite (unfinished 25 s after the end) |
| `1ff0ac3`, hot-key funnels from bounds, several shards at once | 24.7, 16.4, 17.6 | 1.05, 1.49, 1.42 | 65, 70, 70 s |

The floor needs about 75 scans/s. These runs were too short for that code: no scan finished in the first 45 s while the caches filled, and those
queries are in the p99. Lookups queued behind the fill until they took all 512 admission slots. Ingest was never the problem: 125,000 records/s on about one
writer core, freshness p99 12 s.
