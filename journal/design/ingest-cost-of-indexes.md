# What secondary indexes cost ingest

## Problem

451359f measured 141,000 to 171,000 records a writer core-second with compaction, against 206,000 to 229,000 before it, and 2.0 to 2.4
rewrites of a row instead of 1.17.

## Measurements

`bench ingest --cores 2`, alternately with e72d234, at a load average of 29 to 240 on 32 cores. Each cell has thousands of records a writer
core-second for each round, and the rewrites of a row in parentheses.

| `--duration` | To commit, e72d234 | With indexes | With compaction, e72d234 | With indexes |
|---|---|---|---|---|
| 40 s | 452, 464, 514 | 491, 472, 483 | 233, 273, 303 (1.17 to 1.19) | 219, 236, 255 (2), under a profiler |
| 40 s | 483 | 494 | 215 (2) | 223 (2) |
| 60 s | 551, 612 | 510, 488 | 246 (2), 370 (1.03) | 242, 262 (2) |
| 60 s | 470, 486 | 526, 484 | 240, 258 (2) | 253 (1.59), 248 (2) |
| 16 s | 407, 428, 519 | 320, 437, 398 | 217, 217, 278 (1) | 124 (2), 189 (1.16), 226 (1.18) |

## Cause

The rewrite count of so short a run depends on timing, in both versions. Polling `system.files` showed it. If one level-0 job takes the whole backlog, it
writes one file for each half of the buckets, and neither has a file to merge with. If two jobs share the backlog, their files merge again. e72d234 did each
in consecutive rounds of one run. Continuous traffic always takes the second path.

At 40 and 60 s with two rewrites, the medians are 243,000 for e72d234 and 242,000 with indexes. Building indexes is 2.7% of a writer's profile samples, which is below this noise.

Two differences remain. A single level-1 file is now copied to level 2, and `loglake.compaction.rows.written` counts that copy as a rewrite. Its cost was
not measured by itself, and the one round with 1.59 rewrites was no faster than those with two. Also, e72d234 had two rewrites in 4 of 8 rounds, and this
version in 7 of 8. Over those rounds the medians are 252,000 and 245,000.

**Open.** The one pair at 16 s, at a load average above 150, was 13% slower, and again had more rewrites. The level-0 policy is unchanged, so it is
unexplained why this version splits a backlog more often. That needs a quiet machine, and the start times of the level-0 jobs.

## Wrong guesses and rejected options

- The copy of single files was the first suspect, but a profile of rounds with two rewrites had no sample in it.
- Merging nested bucket ranges was the second, but e72d234 has that too.
- Leaving single files at level 1 would save the copy, and leave an idle table without most of its indexes. Nothing was changed.
