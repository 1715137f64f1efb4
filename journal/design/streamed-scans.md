# Streamed scans

Step 1 of issue 32.

## Problem

The funnel kernel pins all segments of a shard, so a range above the cache's size fails with 53000
on every attempt (L5). Scans that do answer build cache blocks that are never read again, which
evicts the dashboards' data. The architecture review measured 33 to 43 ns a row for such a funnel
and 36 to 71 for top campaigns, on 451359f and other data.

## Roofline

A funnel reads 3.4 stored bytes a row and a campaign report 0.4 to 1.1. At 14 ns a row a core needs
240 MB/s, so a local disk is no limit; decoding is. `StreamingBenchmark` fetches and decodes each
column into a reused array (CPU ns a row, on a loaded machine, in steps of 0.8):

| `event_time` | `event_type` | `user_id` | `campaign_id` | `amount` |
|---|---|---|---|---|
| 8 | 4 | 1.2 | 1.6 | 1.2 |

The bound with this file layout is **13 ns for a funnel, 4 for top campaigns and about 8 for a channel
report** (`channel` assumed equal to `campaign_id`). Zstandard is the largest item of every profile.
Only reading fewer rows goes lower (step 4 of the issue).

## Design

The package `scan.streaming`. `ShardSource` offers each plan node to `StreamingPath` first.

- **Choice** (`StreamingPolicy`, setting `scan.streaming`): stream if the estimated cached size of the
  range, over all shards that the node owns, exceeds half of the memory tier and 16 MiB. Key lookups,
  equality on an id column and `ORDER BY time LIMIT` keep their selective cached paths.
- **Rows** (`PageFetcher`, `PageStream`, `DecodedPage`): at most four requests ahead, each for rows of
  at most 4 MiB of the file. One page is decoded at a time: the time where the file crosses a bound,
  then the predicate's columns, then the others if a row matched. Only `FileReaders` is shared with
  the cache: footers, page indexes, dictionaries and level-0 pages.
- **Logic**: the engine's expressions, accumulators and `FunnelMatcher`; time bounds come from
  `ScanPredicates`. The kernels of the cached path need cache blocks and are not used.
- **Aggregates by key** run over one bucket range at a time (`ShardSlice`), which is one row range in
  each file. A slice has at most 16 pages a file, `cache.segment_rows` rows, and a hundredth of the
  operator's memory share in rows. Files are read oldest first and are not merged: `RunCompactor`
  hashes a key once a run, and `FunnelMatcher` merges the few descents.
- **`count(DISTINCT key)`** is split by `AggregateSplitter` and summed over the slices.
- **A hot bucket** is read in ascending time intervals, cut at page bounds, so skew in time does not
  matter (`IntervalAggregation`). After each, `FunnelMatcher.compactEvents` replaces a group's events
  by one for each chain length, at the start of the latest such chain.
- **Concurrency**: `coreCount + 1` slices aggregate at once (`ThrottledStream`). The permit ends with
  the first output batch, so a stalled client holds none. Its waiters do not count as I/O waiters, 16
  a core of which stop all new drivers (`QueryContext.awaitPermit`; found by reading, no test).

Not built: a k-way merge with a cursor a file. It holds a decoded page of every file, about 110 MB a
task for 1,350 files, whereas slices keep nothing between them and decode boundary pages twice. Step 5
of the issue needs a real order; it can merge within a slice.

## Measurements

12.2M reference rows of 7 days in 28 level-2 files, 100,000 users, one thread, files in memory.
Process CPU ns a row: median (maximum) within one JVM. The load average was 80 to 170, and **medians of
one build differ by up to 4 ns between runs**, so repeat everything on a quiet machine.

| | Funnel from `impression` | Funnel from `item_view` | Top campaigns | Channel report |
|---|---|---|---|---|
| Streamed, run 1 | 42.0 (56.8) | 27.1 (28.8) | 14.0 (18.1) | 18.1 (21.4) |
| Streamed, run 2 | 42.0 (52.7) | 29.6 (32.9) | 18.1 (24.7) | 14.8 (17.3) |
| DuckDB 1.5.1, run 1 | 280 (293) | 101 (111) | 37.1 (37.9) | 43.8 (48.5) |
| DuckDB 1.5.1, run 2 | | 99 (106) | 36.6 (42.9) | 47.2 (50.4) |
| Over DuckDB | 0.15 | 0.27 to 0.30 | 0.38 to 0.49 | 0.31 to 0.41 |
| Over the roofline | 3.2 | 2.2 | 4 | 2 |

DuckDB reads the same files from the page cache. Its funnel uses `ASOF` joins (window functions took
142 ns instead of 101). The benchmark compares no answers, and omits LogLake's blob reads and planning.

Each change, cumulatively, in one run (G1, 6 warm-up scans, so with some compilation):

| | `impression` | `item_view` | Top | Channel |
|---|---|---|---|---|
| Engine over decoded pages | 47.7 | 32.9 | 28.0 | 27.1 |
| Gather from reused dense pages | 47.7 | 31.3 | 28.0 | 23.0 |
| Recent pairs in `DistinctLongCount` | 44.4 | 28.8 | 18.9 | 18.9 |
| `DictionaryNode.selectTrue` | 44.4 | 34.6 | 33.7 | 21.4 |

With the serial collector and 14 warm-up scans, as in the first table:

| | `impression` | `item_view` | Top | Channel |
|---|---|---|---|---|
| Engine over decoded pages | 41.1 | 27.1 | 18.9 | 16.5 |
| Those three, and no unused time column | 41.1 | 29.6 | 16.5 | 15.6 |
| `IS NOT NULL` from definition levels | 42.0 | 27.1, 29.6 | 14.0, 18.1 | 18.1, 14.8 |

**No CPU gain of these changes exceeds the noise.** Each of the four named ones is its own commit;
revert those that gain nothing on a quiet machine. Omitting the time column cut the bytes of top
campaigns from 2.85 to 0.38 a row.

L5 (32M rows, a 1 GiB cluster), followed by 20 such funnels at once with different lower time bounds:

| | Alone, three attempts | 20 at once |
|---|---|---|
| Without slice permits | right; 11.9, 7.7, 6.4 s | 16 right, 4 failed with 53000 (query memory); 88 s |
| With them | right; 12.7, 7.9, 9.6 s | 20 right; 134 s |
| With `awaitPermit` too | right; 8.3, 6.9, 6.7 s | 20 right; 103 s |

Wrong guesses: that sizing a slice by the operator's memory share suffices (preempted tasks keep their
state), and that the generic engine would need a dedicated funnel kernel to reach 0.4x.

## Tests

`ScanDifferentialTest` and `FunnelDifferentialTest` run every generated plan on both paths, against
the generic engine. `StreamingPathTest` has generated hot keys, 2M rows of one key and of a million in
8 MiB of query memory, and a dashboard that reloads nothing after long scans. Its hot-key cases pass
with 30 seeds, and all three default seeds fail if `compactEvents` keeps a wrong chain start.

## Remaining steps

Before landing:

1. Run `scripts/test`, `bench peak` and `bench history`; none has been run. The choice lists the files
   of every owned shard for each plan node and task once a table exceeds the threshold. Memoize it by
   task, or it may slow the peak.
2. The choice ignores what is cached, the disk tier and repetition, and guesses 2 bytes a column (8 for
   doubles). A repeated range of 50 to 100% of the cache now streams at 15 to 40 ns instead of 1 to 5.
   An underestimate (wide text or integers), or many funnels on different columns just under the
   threshold, can still pin too much: use measured block sizes, and reserve pinned bytes or fall back to
   streaming when the kernel gets `OVERLOADED`.
3. A streamed scan fails if a file is unreachable, even if the cache has its rows; it lacks
   `ScanTask.recoverFrom`. `REMOTE_BYTES` counts local reads too, and no metric counts streamed bytes.
4. Hot keys are bounded only for a complete `window_funnel` without modes. Modes,
   `window_funnel_times` and the partial states of time stripes keep about 32 bytes a step event.
   No hot key has been run on a cluster. A hot bucket also holds one permit for all its intervals,
   and permits ignore priorities.
5. Add tests for the permits (cancellation, lookups beside 20 funnels), the id-column exception, joins
   and added columns on this path, and a cluster test of L5. Run the query module's random tests with
   `scan.streaming=always`. Add a changelog line.

Speed:

6. Joins over a streamed scan use the engine's hash join instead of `CohortPath`, and a long cohort
   subquery under a short scan still fills the cache. Run both sides slice by slice.
7. Partition indexes are not used, so a scan of rare event types may be slower than the cached path's
   file search. Map keys decode the whole map (use `MapPage`).
8. With 1,350 files a slice has under one page a file, so pages are decoded several times. Not
   measured. Daily files (step 2) remove this.
9. After Zstandard, the profile has a `long` vector for each step (`LongVector.gather`, `mapCodes`)
   and the grouping of events. One table from dictionary code to step mask would remove the first.

## Reproducing

Run `io.loglake.scan.StreamingBenchmark DIRECTORY scan.streaming=always cache.disk_size=0` as
`scripts/benchmark-scan` runs its class, with `-Xmx3g -XX:+UseSerialGC`. Run L5 from a second clone:
each of its imports rebuilds a checkout whose sources have changed. The DuckDB script takes `DIRECTORY`:

```python
import duckdb, sys, time
database = duckdb.connect(config={"threads": 1})
database.execute(f"SET parquet_metadata_cache = true; CREATE VIEW events AS FROM '{sys.argv[1]}/*.parquet'")
row_count = database.execute("SELECT count(*) FROM events").fetchone()[0]
FUNNEL = """WITH a AS (SELECT user_id, event_type, epoch_ms(event_time) AS t FROM events WHERE event_type IN ('{0}', '{1}', '{2}')),
  b AS (SELECT *, max(CASE WHEN event_type = '{0}' THEN t END) OVER (PARTITION BY user_id ORDER BY t) AS s1 FROM a),
  c AS (SELECT *, max(CASE WHEN event_type = '{1}' THEN s1 END) OVER (PARTITION BY user_id ORDER BY t) AS s2 FROM b)
  SELECT level, count(*) FROM (SELECT max(CASE WHEN event_type = '{2}' AND t - s2 <= 3600000 THEN 3
    WHEN event_type = '{1}' AND t - s1 <= 3600000 THEN 2 WHEN event_type = '{0}' THEN 1 ELSE 0 END) AS level FROM c GROUP BY user_id) GROUP BY 1"""
ASOF = """WITH e AS MATERIALIZED (SELECT user_id, event_type, epoch_ms(event_time) AS t FROM events WHERE event_type IN ('{0}', '{1}', '{2}'))
  SELECT level, count(*) FROM (SELECT max(CASE WHEN c.t - a.t <= 3600000 THEN 3 WHEN b.t - a.t <= 3600000 THEN 2 ELSE 1 END) AS level
  FROM (FROM e WHERE event_type = '{0}') a ASOF LEFT JOIN (FROM e WHERE event_type = '{1}') b ON a.user_id = b.user_id AND a.t <= b.t
  ASOF LEFT JOIN (FROM e WHERE event_type = '{2}') c ON b.user_id = c.user_id AND b.t <= c.t GROUP BY a.user_id) GROUP BY 1"""
REPORT = "SELECT {}, count(*), count(DISTINCT user_id), sum(amount) FROM events WHERE {} GROUP BY 1"
for name, sql in {
    "funnel/frequent": ASOF.format("impression", "click", "purchase"),
    "funnel/rare": ASOF.format("item_view", "add_to_cart", "purchase"),
    "funnel/rare, windows": FUNNEL.format("item_view", "add_to_cart", "purchase"),
    "campaign/top": REPORT.format("campaign_id", "campaign_id IS NOT NULL"),
    "campaign/channel": REPORT.format("event_type", "channel = 'organic'"),
}.items():
    nanos = []
    for _ in range(4):
        start_seconds = time.process_time()
        database.execute(sql).fetchall()
        nanos.append(round((time.process_time() - start_seconds) * 1e9 / row_count, 1))
    print(name, sorted(nanos[1:]), duckdb.__version__)
```
