# Compaction: a distributed shuffle with two rewrites

**Problem.** Writers do not shuffle, so at 2 million rows/s about 80 files over all buckets arrive each minute. Every
rewrite costs one read and three writes on the network, the scarce resource, and about a microsecond of CPU a row.

## Decisions

- **Merge by chunks, not by rows.** A heap orders the inputs' current pages by their last row. All rows up to that
  frontier form a chunk of 32 MiB, which the ingest sorter and encoder process column by column. Memory is one chunk
  and one page per input whatever the skew. Sorting the presorted runs is 5% of the profile. Dictionary codes are
  translated through a table per input dictionary, so no text is hashed per row.
- **Hot buckets are cut out of their tree node.** Splitting the tree down to a hot bucket would leave a sibling at
  each of 11 depths, most of them tiny. A node's file simply has no rows of that bucket.
- **Late rows are found by sampling.** A threshold relative to the newest row or the clock fails for imports of old
  data and for one row dated 2100. The planner reads 64 runs of the time column, drops 0.5% at each end and widens the
  rest by half its span on each side. Tasks return their few outliers in the RPC response and the planner writes one
  file; a late file per task would have doubled the level-1 file count.
- **Level 2 commits per tree node.** One commit for a whole window would be 128 GiB and could outlast the 20 minutes in
  which a path may be committed.
- **Small files break the two-rewrite rule.** With two rewrites a trickle leaves a small file every 32 minutes for
  ever. Files under a third of the target therefore merge again. That adds 0.004 rewrites a row at 20,000 rows/s.

## What went wrong

- Cutting files at an estimated row count left a tiny last file next to a hot key, whose rows compress twice as well
  as the others. Files now roll on their actual size and look at the rows that remain.
- A dictionary of unique values was not counted in the file size, so files passed twice the target.

## Measurements

`CompactionBenchmark 125000 8 8`, one thread on a busy shared machine: 850 to 1,000 ns/row in the quietest run and
1,250 to 1,600 at a load of 28. The profile is encode 65%, decode 23%, sort 5%; zstd in both directions is 37%, which
puts the roofline of re-encoding at about 2.7 times the present speed. Copying compressed pages is not possible,
because every page interleaves rows of all inputs. Two rewrites at 2 million rows/s take 4 to 6 cores.

On a local cluster, while the encoder still used byte stream split, three one-core writers merged 120 level-0 files (37.5 million rows, 40.0 B/row) into 18 files of
33.5 B/row in 51 s, with one writer killed after 22 s. There were 17 files of 63 to 93 MiB that span 870 s, and one
late file of 2 MiB. A single new writer process took 2.7 µs/row while the machine was overloaded threefold; 17% of
that was JIT compilation and 7% garbage collection.

`CompactionPolicyTest` runs the policy on metadata for four simulated hours, with bots and late rows:

| Rows/s | Files created a day, all levels | Rewrites a row | Mean live file |
|---|---|---|---|
| 20,000 | 11,800 | 2.004 | 87 MiB |
| 125,000 | 20,000 | 1.998 | 70 MiB |
| 2,000,000 (14 checkpoints per 10 s) | 227,800 | 1.999 | 112 MiB |

Level 0 is 121,000 of the last figure and grows with the number of writer processes.

## Second round: where the CPU went

`bench ingest` gave 122,000 to 131,000 records a core-second with compaction, against 360,000 without. The guess was that the
blob service and something outside the merge took the difference. That figure counts only writer processes, and a profile of
the writer showed nothing hidden: the merge cost its 1.1 to 1.2 µs a row, once or twice, and the rest was ingest itself (9% of it young
collections), JIT compilation after the restart that enables compaction, and a busy machine. So the work went into the merge.

The load of the shared machine was 80 to 160 on 32 cores, which moved times by 50%. Each change is therefore given as its share of
the merge's profile (`CompactionBenchmark 125000 8 1 6 8`, or `2000000 16 43 3 2` for 129 inputs).

| Change | Alone |
|---|---|
| NULLs through a bitmap; dictionary codes decoded into the result; the repetition levels of map values skipped | Decoding without zstd from 1.26 to 0.9 times the time of decompression. Paired runs, ns/row: `platform` 5.6 to 3.0, `page` 5.7 to 4.2, `campaign_id` 9.6 to 7.1, `properties` 38 to 29 |
| Unpacking two or four deltas with one load | No gain above the noise |
| Late rows are skipped by position, instead of copying every page that has one | 4.1% to 1.1% |
| Chunks of up to 262,144 rows are staged by `arraycopy`, without the scatter that ingest needs | 5.4% to 2.1% |
| Chunks of 16 MiB instead of 32 | 795 to 730 ns/row in simultaneous runs. 8 MiB gave 730 and 4 MiB 740, and they would make dictionaries give up earlier |
| Translating codes without a test for NULL | Nothing: the loop waits for cache misses |
| The same in a loop without calls, with a second pass for new entries | 9.5% to 8.0% with 129 inputs |
| The trials that make files smaller ([file-format.md](file-format.md#below-35-bytes-a-row-at-level-1)) | All trials now take 5% in files of a million rows |

Faster encoders ([ingest-hot-path.md](ingest-hot-path.md)) serve merges too. zstd is now 49 to 57% of a merge, so the roofline at this
file size is 1.8 to 2.0 times the present speed. Not built, with the share that each could save at most:

- A tournament tree over runs in place of the sorter (5%). Runs at level 0 are three rows long, so it would pay seven comparisons for each.
- Reusing the inputs' row checksums (6%). The checksum of the output would no longer be computed from the values that are written.
- Sharing one dictionary among files (5 to 8%). Every task would need the dictionaries of all writers beforehand.
- Faster and larger encodings at level 1 (9% by the times of single columns, for 0.7 B/row). A lone level-1 file is never rewritten.

**Together,** on a quiet machine, three alternating runs of `cf835a4` and `55bbd95`: a level-1 merge went from 1,047-1,109 to 879-966 ns/row, and
a level-2 merge from 982-1,077 to 851-878, with files 3 to 4% smaller. That is only 17% and 13%, less than the shares above add up to, because the smaller encodings
spend more time in zstd. Most of the gain in `bench ingest` comes from faster ingest, and from rounds in which one level-0 merge takes the whole backlog:

| `bench ingest --duration 40s --rounds 2 --cores 4` | Records a core-second, with compaction | Rewrites | B/row | ClickHouse | Ratio |
|---|---|---|---|---|---|
| Run 1 (5.3 times Flink with Paimon) | 209,000; 242,000 | 1; 1 | 34.75 | 82,000; 94,000 | 2.56 |
| Run 2 | 266,000; 312,000 | 1; 1 | 34.58 | 96,000; 102,000 | 2.93 |
| Run 3 | 235,000; 222,000 | 1; 2 | 34.69 | 107,000; 96,000 | 2.25 |

ClickHouse merges once in that benchmark. A table under steady load is rewritten twice; three such rounds, two of them on a busy machine, gave 172,000, 222,000 and 226,000.

**A policy fault.** One baseline run stored 37.5 B/row with 1.0 rewrites. Level-1 files are grouped by their tree node, and a small level-0
merge writes the root while a larger one writes its halves, so each file can stay alone for ever. That fits the run, although its file list was not kept.
Groups that are idle or overdue now join the groups below them. This makes the benchmark rewrite more, not less.

**Fifty one-core writers.** One writer with one core and 4 GiB planned and ran a job of 128 files and 51 million rows in 17 tasks: 1.25 µs/row
once compiled, about 15 s more for the first task, 4.2 s of GC pauses in 88 s, and at most 362 MB live. At 2 million rows/s such a job arrives every 25 s, and
takes 2.5 cores of that speed before network costs. Running merges at a lower OS priority was considered and left: ingest needs about a
quarter of such a writer and gets at least half, and threads that a merge starts would inherit the priority.
