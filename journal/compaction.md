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
