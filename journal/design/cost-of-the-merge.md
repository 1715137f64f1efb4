# What the merge of 451359f costs in speed

The merged code should be within 10% of 451359f against the peers, and no slower than e72d234 at the peak and in ingest. The first holds; the second does not.

## 1. bench peers: 451359f (old) and 8cbbc342 (new)

Quiet 32-core AMD EPYC, three alternating runs, 30 million rows, the three profiles at once on 10 cores each (i = 0, 1, 2):
`taskset -c 10i-(10i+9) bin/loglake bench peers --profile P --queries tuning,held-out --scale 0.0015 --cores 8 --memory 24GiB --no-cold --warmup 90s --json --dir data-VERSION-P --base-port 20000+2000i`,
plus `--peer-results peer-P.json --tools tools-P --sort-orders WINDOW_USER` (new) or `--peers` with no value (old).
The peer file is not compatible (the table description has new fields). The peers were measured once, with new, and those costs give both versions' speedups. `--print-sql` is identical in both.
New's answers equalled both peers' in every run (0 failures, 190 shapes); old had no errors, and its answers were not compared. One sort order only: these speedups are not against the peers' best orders.
Stored bytes a row are equal: 31.5, 27.1, 39.3. JIT is 4 to 8% of the costs.

Cost of new over old, geometric mean of all shapes:

|Profile|Pair 1|Pair 2|Pair 3|All|
|-|-|-|-|-|
|reference|1.117|1.037|1.031|1.061|
|no-sessions|1.008|1.075|1.029|1.037|
|visitors|0.981|1.046|1.100|1.041|

This benchmark overran its 30 minutes by about 3: measuring the peers took 15.
Pair 1 is unequal: before it, old's directory had run only lookup_user, and new's all shapes (both with --warmup 1s).

Cells: geometric mean core-ms a query, speedup (least speedup, its shape).

|Profile, class|old 1|new 1|old 2|new 2|old 3|new 3|Ratio of medians|
|-|-|-|-|-|-|-|-|
|reference, tuning funnel|49.4, 14.1x (4.6x per_session)|49, 14.2x (4.1x per_session)|46.14, 15.1x (4.8x per_session)|48.89, 14.2x (4.3x per_session)|51.92, 13.4x (3.5x per_session)|53.01, 13.1x (3.7x per_session)|0.99|
|reference, tuning campaign|29.19, 12.1x (4.1x three_groups)|30.21, 11.6x (4.6x three_groups)|26.86, 13.1x (4.3x three_groups)|29.72, 11.8x (4.3x three_groups)|30.99, 11.4x (4.3x three_groups)|32.06, 11.0x (4.4x three_groups)|1.03|
|reference, tuning lookup|6.053, 3.7x (1.8x user)|10.23, 2.2x (0.2x order)|9.712, 2.3x (0.2x order)|11.48, 2.0x (0.2x order)|10.34, 2.2x (0.2x order)|11.58, 1.9x (0.3x order)|1.18|
|reference, held-out funnel|89.56, 9.1x (4.6x 10)|87.68, 9.2x (4.3x 10)|86.55, 9.4x (4.6x 10)|87.13, 9.3x (4.3x 10)|85.93, 9.4x (4.0x 10)|91.18, 8.9x (4.3x 10)|1.01|
|reference, held-out campaign|188.7, 7.5x (1.8x 3)|188.8, 7.5x (1.7x 3)|198.3, 7.1x (1.5x 3)|184.2, 7.7x (1.7x 3)|188.4, 7.5x (1.7x 3)|183.5, 7.7x (1.7x 3)|0.98|
|reference, held-out lookup|7.362, 4.5x (2.4x 2)|19.58, 1.7x (0.1x 4)|23.47, 1.4x (0.1x 4)|21.14, 1.6x (0.1x 4)|20.96, 1.6x (0.1x 4)|21.21, 1.6x (0.1x 4)|1.01|
|no-sessions, tuning funnel|151.1, 12.2x (6.2x by_item)|155, 11.9x (3.5x by_item)|129.6, 14.2x (5.3x by_item)|152.5, 12.1x (3.7x by_item)|146.8, 12.6x (3.5x by_item)|156.5, 11.8x (3.8x by_item)|1.06|
|no-sessions, tuning campaign|74.53, 6.4x (3.2x distinct_items)|68.54, 6.9x (3.2x item_list)|67.31, 7.0x (3.1x item_list)|72.64, 6.5x (3.3x top)|71.05, 6.7x (2.9x item_list)|71.46, 6.6x (3.2x distinct_items)|1.01|
|no-sessions, tuning lookup|7.692, 4.4x (1.5x order)|8.209, 4.2x (0.7x order)|9.142, 3.7x (0.7x order)|11.74, 2.9x (0.7x order)|10.53, 3.2x (0.6x order)|9.243, 3.7x (0.6x order)|1.01|
|no-sessions, held-out funnel|190.8, 8.6x (3.6x 11)|193.4, 8.4x (2.8x 11)|209.4, 7.8x (3.0x 11)|208.2, 7.8x (2.5x 11)|190.2, 8.6x (3.1x 11)|211.8, 7.7x (2.6x 11)|1.09|
|no-sessions, held-out campaign|213.5, 8.9x (3.2x 2)|228.9, 8.3x (3.4x 2)|249.1, 7.7x (3.0x 2)|224.6, 8.5x (3.3x 2)|230, 8.3x (3.4x 2)|231.4, 8.3x (3.6x 2)|1.00|
|no-sessions, held-out lookup|13.19, 5.1x (2.1x 4)|14.49, 4.7x (1.0x 4)|14.67, 4.6x (0.9x 4)|17.47, 3.9x (0.8x 4)|14.89, 4.5x (0.9x 4)|15.97, 4.2x (1.0x 4)|1.09|
|visitors, tuning funnel|180.1, 16.8x (3.5x per_session)|175.8, 17.2x (4.8x per_session)|158.1, 19.1x (4.9x per_session)|184.6, 16.4x (5.0x per_session)|179.2, 16.9x (4.4x per_session)|189.9, 15.9x (4.1x per_session)|1.03|
|visitors, tuning campaign|87.86, 12.5x (5.7x top_items)|80.94, 13.6x (6.7x top_items)|80.91, 13.6x (6.2x top_items)|85.56, 12.8x (6.5x item_list)|84.29, 13.0x (5.9x top_items)|88.32, 12.4x (5.6x item_list)|1.02|
|visitors, tuning lookup|7.711, 2.9x (1.5x session)|7.894, 2.8x (1.8x session)|7.932, 2.8x (1.6x session)|7.611, 2.9x (1.4x user)|7.171, 3.1x (1.6x order)|9.388, 2.3x (1.1x order)|1.02|
|visitors, held-out funnel|229.6, 9.6x (4.1x 9)|231.3, 9.6x (4.2x 10)|243.1, 9.1x (4.1x 9)|234.7, 9.4x (4.2x 9)|233.3, 9.5x (4.2x 4)|239.1, 9.2x (4.1x 9)|1.01|
|visitors, held-out campaign|291, 8.4x (2.4x 3)|302.4, 8.0x (2.1x 3)|294.5, 8.3x (2.1x 3)|295, 8.2x (2.1x 3)|287.7, 8.5x (2.3x 3)|308.7, 7.9x (1.3x 12)|1.04|
|visitors, held-out lookup|7.862, 4.9x (2.1x 2)|7.55, 5.1x (3.2x 2)|7.035, 5.5x (3.2x 3)|7.649, 5.0x (3.2x 3)|6.838, 5.6x (3.5x 3)|10.83, 3.5x (1.6x 3)|1.09|

Shapes with the largest ratio over all three pairs (single shapes vary up to 2x between runs):
- reference: lookup_held_out_4 3.61, lookup_order 2.55, lookup_session 1.38 (all three from pair 1: 49.5, 16.8, 2.2), lookup_several_users 1.26, campaign_sessions 1.25, campaign_cohort 1.23
- no-sessions: funnel_by_item 1.33, funnel_held_out_2 1.29, lookup_order 1.29, lookup_held_out_4 1.29, lookup_several_users 1.27, funnel_held_out_11 1.21
- visitors: campaign_held_out_12 1.59 (3.69 in pair 3), lookup_user 1.55, lookup_held_out_3 1.37, campaign_plain 1.35, funnel_several_columns 1.27, lookup_held_out_1 1.19

**In both versions**, on reference, lookup_order and lookup_held_out_4 are 0.2x and 0.1x the best peer in every run but old's first (17 and 49 times the cost).
That was the only run whose directory had not served the scans before. Guess, not tested: after a restart, columns in the disk cache are scanned instead of the secondary index being used. The cause is in [restored-ids-and-range-joins.md](restored-ids-and-range-joins.md).

## 2. Peak and ingest: e72d234 (old) and 5de828bd (new). "No slower" is NOT met

32-core AMD EPYC, three alternating runs, a new cluster each. 300 million rows, 13 nodes, 30,000 records/s, 200 lookups/s.
`bin/loglake bench peak --scale 0.015 --nodes query=4,blob=3,writer=2,catalog=3,kafka=1 --warmup 60s --duration 60s --grace 20s --samples 24 --json`
`bin/loglake bench ingest --duration 40s --rounds 1 --cores 4 --json` (5 million records)

| |old 1|new 1|old 2|new 2|old 3|new 3|Ratio of medians|
|-|-|-|-|-|-|-|-|
|Wait for the host's CPUs (s)|15|40|65|**307**|19|15||
|Scans/s|623.0|577.4|543.5|372.1|590.7|529.6|0.90|
|Core-seconds a scan|0.0461|0.0494|0.0513|0.0694|0.0477|0.0539|1.13|
|Funnel p50, p99, max (s)|0.480, 0.710, 0.771|0.507, 0.736, 0.856|0.547, 0.860, 1.052|0.779, 1.339, 1.672|0.495, 0.851, 1.044|0.557, 0.907, 1.102|p99 1.07|
|Campaign p50, p99, max (s)|0.477, 0.706, 0.772|0.503, 0.731, 0.846|0.542, 0.865, 1.061|0.774, 1.332, 1.536|0.492, 0.841, 1.034|0.554, 0.895, 1.062|p99 1.06|
|Lookup p50, p99, max (ms)|8.1, 35.2, 72|9.2, 39.5, 82|8.8, 39.4, 67|14.6, 66.1, 151|8.2, 33.5, 83|10.0, 39.8, 71|p99 1.13|
|Freshness p50, p99 (s)|5.54, 10.92|5.61, 10.57|5.29, 10.72|5.18, 10.81|5.21, 10.87|5.64, 10.65|p99 0.98|
|Verified answers of 24; no errors|24|24|24|24|24|24||
|Starting bytes a row|31.07|31.92|31.07|31.92|31.06|31.92|1.03|
|Busy query cores|28.72|28.53|27.88|25.82|28.16|28.56||
|Busy writer cores|0.33|0.40|0.36|0.53|0.34|0.46|1.35|
|query_cpu_nanos a scanned row|0.239|0.253|0.260|0.333|0.246|0.271|1.10|
|Other query-node CPU a scan (ms)|9.2|10.7|10.8|18.3|9.9|11.8|1.19|
|Cache loads while measuring (MB)|188|579|303|998|189|419|3.1|
|**Ingest**: records a core-second, to commit|504,235|487,746|467,420|486,372|502,857|488,866|0.97|
|Records a second, wall time|806,074|742,151|1,094,270|674,222|983,644|731,977|0.74|
|Records a core-second, with compaction|193,831|191,762|271,038|185,293|239,490|265,637|0.80|
|The same with Kafka, blob and catalog|138,305|135,662|189,696|135,374|169,152|199,493|0.80|
|Rewrites of a row|2.0|2.0|1.0|2.0|1.0|1.0||
|Level-0 bytes a row|38.44|39.06|38.81|38.63|38.61|38.57|1.00|
|Stored bytes a row|34.53|35.84|34.66|35.69|34.55|34.56|1.03|

- New 2 ran on a contended host. The other pairs lose 7% and 10% of the scans.
- Ingest with compaction follows the rewrite count, which varies in both versions. Two rewrites: old 194k, new 192k and 185k. One: old 271k and 239k, new 266k.
- The backlog takes 6.7 to 7.4 s in new and 4.6 to 6.2 s in old, at about equal CPU. This does not tell a fixed delay from a lower rate; see [backlog-wall-time.md](backlog-wall-time.md).
- The warm-up is only 60 s, so slower JIT compilation of the larger code may be part of the peak's gap. Nothing was profiled.

### The first seconds of a tiny table

`bench peak --scale 0.00005 --nodes query=1,blob=3,writer=1,catalog=1,kafka=1 --memory 10GiB --scan-clients 10 --connections 30 --lookups 10 --warmup 2s --duration 4s --grace 20s --samples 12`.
On the shared machine (load average up to 140), 9a815a51 did 6, 34, 0, 2 and 1 scans/s, and old 294 (one run, not at equal load); scans waited for cold loads.
On the quiet machine (`--cores 8`, one run each) there was no stall: old 860, new 765.
