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

## Ingest, 53112ab3 against 0e4033ef

`bin/loglake bench ingest --duration 40s --rounds 1 --cores 4`, three alternating runs on a 32-core AMD EPYC virtual machine whose host had
other load.

| Thousand records | 53112ab3 | 0e4033ef |
|---|---|---|
| A second | 847; 977; 966 | 1,046; 942; 903 |
| A core-second, to commit | 329; 358; 362 | 444; 349; 363 |
| A core-second, with compaction | 179; 139; 207 | 175; 140; 140 |
| The same with Kafka, blob and catalog nodes | 116; 102; 153 | 130; 105; 108 |

The ranges overlap, so these runs show no cost, and could hide one of about a fifth with compaction. The third run of 53112ab3 rewrote each row
once, and all others twice. Each bug's entry has its cost in availability and format.

## The peak, 53112ab3 against 0607a1d9

`bin/loglake bench peak --scale 0.008 --nodes query=4,blob=3,writer=2,catalog=3,kafka=1 --warmup 45s --duration 30s --grace 15s --samples 12`, three alternating runs on an
otherwise idle 32-core AMD EPYC virtual machine. All sampled answers equaled the oracle.

| | 53112ab3 | 0607a1d9 |
|---|---|---|
| Scans a second | 568; 1,061; 1,306 | 489; 1,160; 1,135 |
| Funnel p99, ms | 993; 464; 339 | 1,080; 386; 386 |
| Lookup p99, ms | 158; 44; 39 | 182; 40; 46 |
| Seconds that the cores waited for the host | 644; 187; 0 | 808; 5; 2 |

The ranges overlap only because the host was contended in the first three runs. The three quiet runs suggest that the fixes cost about 12% of the scans, which rests on one run of 53112ab3.

## The peak, 53112ab3 against ff7855c1

The same command, three alternating runs on a 32-core AMD EPYC virtual machine. All sampled answers equaled the oracle.

| | 53112ab3 | ff7855c1 |
|---|---|---|
| Scans a second | 595; 944; 1,054 | 991; 964; 892 |
| Funnel p99, ms | 1,140; 500; 479 | 445; 474; 528 |
| Lookup p99, ms | 205; 55; 50 | 49; 56; 65 |
| Core-milliseconds of query nodes a scan | 39; 27; 25 | 27; 28; 28 |
| Worst freshness, s | 10.6; 10.7; 10.5 | 10.3; 10.5; 10.7 |
| Seconds that the cores waited for the host | 2,208; 289; 222 | 82; 194; 135 |

Without the first, contended run of 53112ab3, the fixes cost about 5% of the scans. That is less than the spread of either commit's runs.

## Ingest, 53112ab3 against 6c826c46

The ingest command above, three alternating runs.

| Thousand records a core-second | 53112ab3 | 6c826c46 |
|---|---|---|
| With compaction | 219; 226; 224 | 185; 225; 231 |
| The same with Kafka, blob and catalog nodes | 147; 167; 161 | 120; 157; 164 |

The first run of 6c826c46 rewrote each row twice.

## Ingest, 53112ab3 against b1804497

The same command, three alternating runs on a quiet host.

| Thousand records | 53112ab3 | b1804497 |
|---|---|---|
| A second | 755; 1,025; 1,043 | 946; 843; 1,172 |
| A core-second, to commit | 301; 474; 388 | 329; 425; 447 |
| A core-second, with compaction | 118; 190; 164 | 193; 192; 147 |
| The same with Kafka, blob and catalog nodes | 77; 136; 115 | 136; 138; 104 |
| Rewrites of a row (a count) | 2.9; 2; 2 | 1; 2; 2.9 |

The ranges overlap, and the number of rewrites explains much of their width. These runs show no cost, and could hide one of about a fifth.
