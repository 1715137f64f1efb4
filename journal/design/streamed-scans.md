# Streamed scans

Steps 1 and 4 of issue 32. The sections up to "Tests" describe the first version, and the later ones its changes.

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

## Choosing the path

| Rule | Result |
|---|---|
| Stream a range over half of the memory tier (the first version) | Dropped unmeasured: it ignores the disk tier and repetition, and a cached row is 10 to 100 times cheaper. |
| Compare streaming the range with loading its missing blocks, each divided by its recent requests if the cache would keep it (`PathSelector`, `ScanDemand`, `BlockCache.recordMiss`) | Under 3% of the CPU was streaming. Token index builds took 21%, and loads over 10%. |
| Also count token indexes, map keys and file positions, and only the columns that an aggregate uses | No index build reached 2% of the CPU. |

The wrong guess was that wide text costs the same on both paths. The third `LIKE` builds a token index of every segment that it reads, at
five times the cost of streaming, however old the segment is.

`bench history --scale 0.005 --scans 50` on one query node is a sixth of the default size. It finished 10.2 scans/s at 0.189 core-seconds with the
second rule, and 33.6 (all that arrived) at 0.063 with the third. These are **single runs of 45 s at a load average of about 70**, in which the node got two cores. The second also
had segments by day, the protection of the last day, streamed map keys and larger slices, so the rule's own gain is known only from the profiles. Its dashboard p99 was 10.8 s.

Pinned bytes are not reserved: tasks on one shard pin the same blocks, so a reservation would count them many times and stream at the peak.
A shard over half of the native memory streams, and a kernel that gets `OVERLOADED` starts again streamed, after its wait of 5 s.

No scan reads some days from blocks and others from pages, because a key's state would have to pass between the kernels and the engine.
A range that lacks under about a quarter of its rows, or one column, loads them instead. The choice took 6% of the scan threads' time on a tiny table,
so a table that fits the cache now skips it; that gain was not measured.

## Encodings

Bytes and decoding ns for a value, by layout, on one level-2 file of `bench history`. Zstandard decodes one match for each plain integer.

| Column | Plain | Aligned deltas | Packed deltas |
|---|---|---|---|
| `event_time` | 2.23; 12.7 | 2.38; 6.8 | 2.84; 3.4 to 5.2 |
| `item_id` | 2.72; 15.7 | 3.15; 9.5 | 3.11; 2.0 |
| `duration_ms` | 1.66; 6.2 | 1.73; 4.8 | 1.75; 2.0 |
| `user_id` | 0.14; 1.3 | 0.25; 4.9 | 0.26; 5.8 |
| `campaign_id` | 0.09; 2.3 | 0.15; 4.3 | 0.29; 3.9 |

The writer chose by size alone. In daily files it now counts plain bytes 1.15 times, and 1.4 times in the time column. One weight of 1.4 would
also have grown `event_id`, which no scan reads. A row takes **31.93 bytes instead of 30.92**. Lower levels are unchanged, and so are ingest and the peak.
Other codecs and page sizes were not tried.

## Each change's gain

`StreamingBenchmark`: 6.1M rows in 7 daily files, thread CPU ns a row, the median of each JVM. A column reverts one change of dc1097c5. The variants ran
in turn, four at a time, **at a load average of about 120**, where decoding a column took about twice the time of the roofline table. The third round was cut short by a timeout.

| Scan | All changes | Without fast encodings | Without `DictionaryTestNode` and bulk events | Without map keys | Without those and lazy conjuncts | Without any |
|---|---|---|---|---|---|---|
| Funnel from `impression` | 48, 47, 53 | 62, 64, 64 | 61, 67, 59 | 50, 53, 51 | 52, 58, 49 | 70, 84 |
| from `item_view` | 32, 29, 33 | 42, 48, 41 | 39, 42, 39 | 31, 32, 31 | 33, 35, 27 | 52, 58 |
| from `add_to_cart` | 26, 23, 27 | 37, 42, 36 | 30, 35, 31 | 25, 28, 24 | 23, 28 | 38, 46 |
| Top campaigns | 25, 25, 28 | 28, 30, 22 | 25, 29, 24 | 23, 30, 25 | 22, 28 | 24, 31 |
| One channel | 24, 21, 26 | 22, 29, 26 | 26, 31, 22 | 22, 27, 20 | 18, 26 | 28, 32 |
| Three campaigns | 13, 13, 16 | 14, 17, 13 | 15, 16, 16 | 15, 18, 15 | 22, 25 | 25, 24 |
| Three items | 27, 30, 30 | 42, 52, 37 | 25, 32, 29 | 24, 32, 29 | 32, 40 | 50, 55 |
| A map value | 37, 36, 40 | 35, 40, 40 | 41, 44 | 62, 69 | 61, 71 | 68, 59 |
| `LIKE` on `url` | 95, 91, 86 | 100, 101, 99 | 99, 101 | 97, 101 | 103, 108 | 95, 89 |

Decoding alone took 4.8 ns for `event_time` (17.9 before), 6.7 for `event_type`, 3.6 for `user_id`, 2.7 for `campaign_id`, 1.4 for `amount` and 64 for `url`.
So funnels are 1.7 to 3.3 times their roofline, top campaigns 3.4 and `LIKE` 1.3. DuckDB, minutes later on the same files, took 358, 126, 51 and 55 ns
for the first, second, fourth and fifth scan: **0.13, 0.26, 0.49 and 0.44**, without LogLake's blob reads.

Through SQL, 40 reference and varied shapes averaged 66 ns a row at a load average of 100, with a separate blob process; the first version took 97 on other files.
Zstandard is now 26% of that profile, and nothing else has over 4.2%. Slices grew fourfold there, to decode fewer boundary pages twice; that was not measured alone.

## Reading only a funnel's event types

`-Dscan.splitTypes=true` writes a file for each day and each of the eight most frequent types, and one for the rest. A funnel gets only the files of its steps.

| | Key first | Type first |
|---|---|---|
| Stored bytes a row | 31.9 | 35.6 |
| Funnel from `impression`: ns; bytes read | 48, 47, 53; 3.9 | 40, 48; 2.0 |
| from `item_view` | 32, 29, 33; 3.9 | 12, 12; 0.56 |
| from `add_to_cart` | 26, 23, 27; 3.9 | 3.9, 4.1; 0.15 |
| Top campaigns | 25, 25, 28; 0.37 | 28, 33; 1.3 |
| One channel | 24, 21, 26; 1.1 | 21, 24; 1.5 |
| Three campaigns | 13, 13, 16; 0.46 | 25, 27; 1.6 |
| A map value | 37, 36, 40; 2.8 | 46, 46; 3.8 |

**Key first stays.** Half of the reference funnels have `impression` and gain little, the commonest campaign report costs 1.8 times as much, a lookup or a cache load would read
nine files for one, and the size exceeds the limit of 35 bytes. Copies of key and time for the other seven types, beside key-first files, were not built. They would add an estimated 1.8 bytes a row,
and serve only funnels without `impression`, a condition or a group: under a fifth of the reference funnels.

## Hot keys

`compactEvents` bounded only `window_funnel` without modes. `FunnelChains` is already a state machine over sorted events, so a hot group now keeps one between
intervals, in every mode and for step times. A funnel's cohort is inlined as a lookup, so that the funnel is directly over its scan.

On dc1097c5, L5 answered in 11.3, 7.6 and 7.5 s, and 20 of 20 at once in 133 s. With `scan.streaming=always`, `RandomSchemaTest` passes, and `DistributedQueryTest` fails only its 16 assertions on the names of kernels.

## Independent check

About 3,700 generated queries on clusters of two and three query nodes matched DuckDB: aggregates, funnels, joins, windows and samples, with streaming and result reuse forced or automatic,
and caches from 6 MiB. The tables had up to 1.2M rows, text, NULL and hot keys, NULL times and maps. Late rows, `DELETE` and schema changes came between rounds; canceled scans and killed or paused nodes during some.
Resident memory, fairness and a real `OVERLOADED` were not checked. `StreamingPathTest` injects that error: a kernel emits nothing before it completes, so its restart repeats no rows.

## Remaining work

- Partial funnel states, which hot keys in time stripes send if their bounds differ, keep every step event, as on the cached path.
- A streamed scan fails if a file is unreachable, even if the cache has that file's rows.
- Each `DISTINCT` argument besides the key, and a session funnel's first pass, streams the files again.
- A top list of very many groups sends them all, where the kernel sends bounds.
- The engine hashes keys that arrive sorted, and copies each batch. Aggregating by runs of a key might halve the campaign reports.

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
