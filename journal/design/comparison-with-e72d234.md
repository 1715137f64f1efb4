# Ingest, history and peak against e72d234

Quiet 32-core machine (AMD EPYC), alternating runs, a new cluster each.

## 1. Ingest: e72d234 (old) and a6683637 (new). "No slower" is not met

`bin/loglake bench ingest --duration 40s --rounds 1 --cores 4`

| |old 1|new 1|old 2|new 2|old 3|new 3|Ratio of medians|
|-|-|-|-|-|-|-|-|
|Records a second, wall time|707,497|980,607|1,192,638|936,965|1,122,289|1,110,907|0.87|
|Records a core-second, to commit|299,866|403,633|470,105|436,969|475,782|423,735|0.90|
|Records a core-second, with compaction|213,842|162,766|270,782|221,783|248,914|189,380|0.76|
|The same with Kafka, blob and catalog|141,773|110,511|191,397|157,607|172,683|138,159|0.80|
|Rewrites of a row|1|2|1|1|1|2||
|Writer GC pauses (s)|1.27|0.13|0.16|0.12|0.24|0.11||
|Level-0 bytes a row|38.90|38.95|38.69|38.33|38.75|39.15|1.01|
|Stored bytes a row|34.86|35.55|34.53|34.57|34.81|35.70|1.02|

- Old 1, the first run after the builds, is much slower than old's others. With it, new's medians of the first two rows lie within old's range; without it, every new run is slower.
- New rewrote rows twice in two runs. Its run with one rewrite reaches 0.89 of old's median with compaction. Nothing was profiled.

## 2. History: a6683637 alone. Overloaded in all three runs

`bin/loglake bench history --warmup 2m --duration 2m --grace 30s --samples 80`, after each of new's ingest runs; e72d234 lacks the command.
307 million rows, 9,978 MB, 12 nodes, 100 scans/s, 200 lookups/s, 10,000 records/s.

| |Run 1|Run 2|Run 3|
|-|-|-|-|
|Wait for the host's CPUs, with the ingest run (s)|100|11|57|
|Scans/s within the latency floors (floor 100)|0|0|0|
|Finished scans/s|78.3|76.2|74.8|
|Core-seconds a scan|0.219|0.219|0.249|
|Busy blob and query cores|17.1|16.7|18.6|
|Dashboard, ad hoc and long p99|infinite|infinite|infinite|
|Dashboard, ad hoc, long p50 (s)|0.035, 0.198, 1.78|0.029, 0.260, 2.29|0.047, 0.394, 1.46|
|Failed or unfinished queries, measured time|2,451|2,885|2,742|
|"overloaded" errors with the warm-up (no other kind)|13,666|13,862|13,909|
|Failed dashboards, minutes 1 to 4|4621, 5456, 1573, 637|4368, 5432, 1697, 887|4537, 5438, 2079, 425|
|Failed ad hoc scans, minutes 1 to 4|505, 558, 164, 64|518, 588, 217, 71|557, 580, 178, 46|
|Failed long scans, minutes 1 to 4|33, 42, 11, 2|30, 41, 13, 0|24, 31, 13, 1|
|Lookup p50, p99, max (s)|0.017, 1.57, 3.12|0.019, 26.02, 32.52|0.059, 30.93, 43.23|
|Lookup p99, minutes 1 to 4 (s)|81.1, 43.0, 1.67, 1.44|90.9, 72.5, 26.5, 1.05|83.8, 70.6, 31.4, 0.33|
|Freshness p50, p99 (s)|5.59, 10.34|5.76, 10.70|5.51, 10.73|
|Uncached bytes from another node (floor 15%)|9.3%|9.9%|8.6%|
|Read from the store, from disk caches (MB/s)|678, 399|630, 465|662, 483|
|Largest resident cache (MB; limit 797)|1,227|1,347|1,411|
|Disk cache (MB; limit 1,497)|1,482|1,482|1,475|
|Files|536|545|522|
|Verified answers of 80; none differ|80|80|80|

- Minutes 1 and 2 are the warm-up, on newly restarted nodes. The backlog forms there, and nearly all scans of minute 2 fail.
- After the overload, the load generator runs at most 16 scans at a time and counts the others as failed. These runs therefore do not show whether a warm cluster sustains 100 scans/s.
- The resident cache gauge peaked at 1.5 to 1.8 times the memory limit. The cause was not examined.

## 3. Peak: e72d234 (old) and 39a657d5 (new). Scans are faster

`bin/loglake bench peak --scale 0.015 --nodes query=4,blob=3,writer=2,catalog=3,kafka=1 --warmup 60s --duration 60s --grace 20s --samples 24`
300 million rows, 13 nodes, 30,000 records/s, 200 lookups/s. New's third run was not started, for lack of time.

| |old 1|new 1|old 2|new 2|old 3|Ratio of medians|
|-|-|-|-|-|-|-|
|Wait for the host's CPUs (s)|18|21|15|59|3||
|Scans/s|580.1|764.0|600.7|730.6|588.9|1.27|
|Core-seconds a scan|0.049|0.038|0.047|0.039|0.049|0.79|
|Funnel p50, p99, max (ms)|515, 810, 925|396, 544, 768|494, 815, 1040|415, 617, 1170|505, 775, 901|p99 0.72|
|Campaign p50, p99, max (ms)|513, 810, 935|385, 517, 627|492, 818, 1010|404, 591, 756|502, 771, 857|p99 0.68|
|Lookup p50, p99, max (ms)|9, 41, 125|9, 39, 101|8, 34, 61|9, 40, 103|8, 36, 107|p99 1.10|
|Freshness p50, p99 (s)|6.31, 10.99|5.97, 11.00|5.28, 10.70|5.19, 10.57|5.67, 10.60|p99 1.01|
|Busy query cores|28.5|28.8|28.4|28.2|28.6||
|Starting bytes a row|31.1|31.9|31.1|31.9|31.1|1.03|
|Verified answers of 24; no errors|24|24|24|24|24||

New's lookup p99 lies within old's range. Each version ran its own load generator.
