# Design of the peak benchmark

- **Which rows does a snapshot hold?** The oracle must know without asking the system. Recording every record's offset is 3.6 billion entries
  a run. Instead each partition is produced in a fixed order, so a source offset is a position in a sequence that anyone can regenerate. The same
  property lets a later run resume the stream on the same table, which saves a backfill per experiment.
- **The oracle regenerates rows per query**, not once for all queries. Sharing would be about twice as fast but needs a user's rows in memory, and the
  largest bot has a billion. Per query, a funnel needs only the distinct times of each step, which fit a bit set.
- **Record time is not wall time.** A backfill that ends at "now" leaves a gap as long as the backfill took, and the shortest ranges (50 s) would be empty.
- **The backfill writes compacted files.** Level-0 files would be read and rewritten twice, tripling the 2 TB that cross the network before a
  full-scale run can start. Measured: 1.25 billion rows in 123 s on 32 cores, and in 220 s on 13 two-core machines with three replicas.
- **Backfill, second round.** Times are for one of 850 parts at scale 1, on one core of a busy machine, with one replica over loopback.
  - The slowest part took 101 s. Every part planned all five windows, and a part with late rows advanced through 1.9 billion events for one file (45 s).
    Now a part plans one window (2.5 s), late rows are found by bucket range, and files are assigned by estimated cost: 38 s for 23 million rows. At a worse
    moment four parts took 49 to 58 s, the last with a late file. A first cost estimate for late files was a quarter of the truth and left that part at 81 s.
  - A hot bucket's rows were all in memory, which took 1.25 GiB of heap. Sorting cursors instead fits 700 MiB.
  - Tenuring at once halves the GC pauses, from 3.3 s to 1.6 s. Choosing paths that have a local replica avoids a third of the network bytes; its time was not measured.
  - Parts do not take work from slower ones. A claim for each of 6,000 files would be a catalog change sent to every process, and helping without claims uploads files twice.
  - `--backfill-level 0` only relabeled compacted files, so no merge would have shuffled anything. It now writes checkpoints through `CheckpointWriter`. For 30 million
    rows, writing took 2.6 µs a row and the second of two merges 1.1, against 1.7 in all for compacted files; `verify` passed. That is why the default
    shares only the sorter and the file writer with a merge.
- **Lookups leave out the bots.** Drawn by traffic, a tenth of them would count up to a billion rows each, which is a scan and not a lookup.
- **Peers.** The first ClickHouse table had 32-minute partitions on raw event time; late rows made 135 partitions and lookups cost 55 ms. Clamping late
  rows into the first window and offering time windows to DuckDB too made both faster. With 8 s of warm-up, LogLake's funnels measured mostly the JIT
  compiler, so all shapes now warm up before any is measured.
- **Overload** (3,000 scan clients, 700,000 records/s on a one-core writer, six nodes in 10 GiB): no process ran out of memory, the backlog of 20 million
  records drained, and answers and `loglake verify` were right. It showed that lookups shared the scans' admission limit: 99.5% were refused.
- **Peers' sort orders**, core-seconds a scan in the peak mix on 20 million rows, by user / windows and user / windows, type and user / windows, campaign
  and user: DuckDB 0.364 / **0.273** / 0.285 / 0.285, ClickHouse 0.382 / 0.165 / 0.192 / **0.150**. The winners became the defaults. Lookups alone prefer plain
  user order (DuckDB 5 ms against 12 ms).
- **Oracle cost.** Equal shares of users left the parts with a bot far behind, and 1.25 billion rows took over 150 s on 8 cores. Testing the event type first and
  reusing buffers gave 86 -> 65 CPU-seconds on 125 million rows with identical answers; tasks are now dealt by sampled cost. The slowest of 250 parts at
  20 billion rows takes 98 s on two threads.

## A faster oracle

The oracle regenerated the events once per sample, 13 ns a row in range. It now generates a session once and passes it to every sample; bots and NULL,
which cannot be divided by user, are divided by sample. With 240 samples at scale 0.05, on a busy machine, that took 982 core-seconds before and 402 after, with
equal answers. At scale 1, where a user has 20 times the sessions, one part of 47 spent 114 core-seconds in its tasks, so the whole is about 5,000, against at least 20,000 by
extrapolation. Generating events is now under a third of it. The largest bot with the longest ranges is the longest task: 3 minutes on that machine, in a 1 GiB heap.

Each part also spends 80 core-seconds on finding the records below each snapshot's offsets. The producers could log that instead, but it is simpler to run the
oracle offline on one machine, which costs no cluster time at all.

## The varied class

The published speedups came from one table and three query templates, and fell to between 2x and 5x on other tables and hand-written queries.

- **Syntax trees, not text templates.** The reference classes are translated for ClickHouse by regular expressions and have one oracle each. That does not extend to 66 shapes on
  three schemas. A varied query is a small tree; three renderers and one interpreter consume it, so a new dimension is one `case`.
- **A shape fixes its columns.** With columns drawn for each query, a short warm-up would leave some uncached, and warm costs would include loads at random.
- **Cold columns.** Restarting the node measured mostly the JIT compiler. A command that clears the cache would exist only for the benchmark and would have to know every derived
  structure. A copy of the table under a new id is cold by construction.
- **CPU clock.** `ProcessHandle` counts in 10 ms ticks, as much as a whole fast query. The process CPU clock has nanoseconds.
- **ClickHouse's map access**, core-ms to group 2 million `visitors` rows by one key, one run each, subscript / subcolumns: `LowCardinality` keys and values 256 / 181, `LowCardinality` keys only 201 / **147**,
  plain text 270 / 304, and 162 with bucketed serialization.
- **Hung coordinators.** A socket timeout would have to exceed the slowest legitimate query, a minute. A separate health check found a node stopped with `SIGSTOP` in 3 s, and its clients' scans took at most 3.7 s.
- **ClickHouse's sort order**, geometric mean core-ms at 30 million rows on a busy machine, windows by campaign and user / by user: `reference` 353 / 405, `no-sessions` 697 / 757, `visitors` 1130 / 1210.
  They are close, so both run by default.
