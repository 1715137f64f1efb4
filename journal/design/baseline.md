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

## Baseline against `cd26ba6`

`bench peak --scale 0.03125 --nodes query=4,blob=1 --warmup 55s --duration 25s --grace 15s --samples 24`: 625 million rows on all 32 cores of a quiet
AMD EPYC VM, which is twice the cores of that scale, with one replica. Three alternating runs, each from a cold start. Every sampled answer equalled the oracle.

| Run | Scan p50 (s) | Scan p99 (s) | Scans/s | Core-seconds a scan | Lookup p99 (ms) |
|---|---|---|---|---|---|
| `baseline` | 8.5, 9.4, 18.0 | 13.3, 17.5, infinite | 37, 36, 14 | 0.71, 0.72, 1.81 | 125, 149, 373 |
| `cd26ba6` | 1.50, 1.43, 1.58 | 1.87, 1.99, 1.97 | 199, 204, 192 | 0.134, 0.137, 0.139 | 41, 53, 47 |
| `--no-skew` | 1.60, 1.55, 1.54 | 2.40, 2.62, 3.22 | 191, 182, 195 | 0.136, 0.140, 0.140 | 42, 42, 45 |
| `--kill query-4`, warm; scans of the other coordinators | 1.95, 1.66, 1.66 | 2.64, 2.56, 2.31 | 161, 181, 178 | 0.135, 0.120, 0.121 | |
| Memory cache capped at 25% of the loaded bytes, no disk cache (one run, 45 s + 20 s) | infinite | infinite | 0 | | 741 |

- The third baseline run waited 122 CPU-seconds for its host; the first two are the fair comparison: 5.4 times the throughput.
- Skew costs nothing: p99 with it is 0.6 to 0.8 of that without, at equal throughput.
- Killing one of four query nodes failed only the queries on its own connections, and raised the others' p99 1.2 to 1.4 times.
- With the cap no scan finished in 80 s. The limit of 2x is missed.

## Peers at `f740e70`

`bench peers --cores 6 --memory 20GiB`, one run on a shared machine. No answer differed.

100,041,304 rows, 6 cores. Queries per core-second, warm (cold), and warm latency:

| Query             | loglake                 | duckdb window_user       | clickhouse window_campaign_user | Over best peer | Cold    | Target        |
| ----------------- | ----------------------- | ------------------------ | ------------------------------- | -------------- | ------- | ------------- |
| funnel            | 25.2 (0.0628), 15.2 ms  | 0.375 (0.134), 1210 ms   | 0.909 (0.282), 293 ms           | 27.7x          | 0.223x  | 10x, goal 25x |
| campaign          | 40.8 (0.0729), 15.0 ms  | 2.53 (2.82), 183 ms      | 5.15 (3.84), 54.4 ms            | 7.93x          | 0.0190x | 5x, goal 15x  |
| lookup            | 61.9 (1.05), 14.8 ms    | 87.8 (30.5), 17.3 ms     | 25.8 (6.66), 26.4 ms            | 0.704x         | 0.0344x | 2x, goal 5x   |
| group by item     | 0.233 (0.0113), 1840 ms | 0.452 (0.412), 918 ms    | 0.302 (0.254), 559 ms           | 0.516x         | 0.0274x | 0.5x          |
| group by url      | 0.430 (0.0115), 978 ms  | 0.807 (0.450), 411 ms    | 0.210 (0.160), 851 ms           | 0.534x         | 0.0255x | 0.5x          |
| distinct sessions | 1.06 (0.0138), 419 ms   | 1.35 (0.982), 297 ms     | 1.21 (0.707), 187 ms            | 0.787x         | 0.0140x | 0.5x          |
| distinct items    | 0.962 (0.0166), 441 ms  | 0.857 (0.596), 358 ms    | 0.530 (0.355), 348 ms           | 1.12x          | 0.0279x | 0.5x          |
| like url          | 1.22 (0.0149), 256 ms   | 0.516 (0.396), 537 ms    | 0.320 (0.244), 593 ms           | 2.37x          | 0.0377x | 0.5x          |
| map access        | 0.909 (0.0216), 329 ms  | 0.622 (0.425), 415 ms    | 0.196 (0.173), 954 ms           | 1.46x          | 0.0509x | 0.5x          |
| percentile        | 1.24 (0.0192), 234 ms   | 1.05 (0.909), 373 ms     | 0.679 (0.409), 265 ms           | 1.18x          | 0.0211x | 0.5x          |
| small join        | 1.81 (0.0168), 140 ms   | 1.88 (1.27), 238 ms      | 0.531 (0.286), 376 ms           | 0.961x         | 0.0133x | 0.5x          |
| self join         | 4.23 (0.0137), 51.7 ms  | 1.00 (0.775), 332 ms     | 0.757 (0.404), 265 ms           | 4.21x          | 0.0176x | 0.5x          |
| window per user   | 0.318 (0.0123), 880 ms  | 0.0833 (0.0999), 3910 ms | 0.0853 (0.0725), 2950 ms        | 3.74x          | 0.123x  | 0.5x          |
| large result      | 1.57 (0.00999), 532 ms  | 1.87 (0.821), 135 ms     | 0.151 (0.135), 1940 ms          | 0.841x         | 0.0122x | 0.5x          |
