# The writer's hot path

Target: 500,000 reference records (453 bytes of JSON) per writer core-second from Kafka to commit, and a goal of 1 million.
`loglake bench ingest --no-compaction` measures the whole writer process on a backlog of zstd batches. Release 0.1.0 reached
about 360,000; the sections up to "The second pass" describe it.

## Roofline

| Stage | Bound, ns a record | Share of the last profile |
|---|---|---|
| zstd decompression at 1.6 GB/s | 280 | 13% |
| Parsing, with a parser written for one schema | 320 | 29%, of which text dictionaries 8% |
| Sort, encode and compress (see file-format.md) | 440 | 37%, of which zstd 15% |
| JIT compiler, still active after 30 s | 0 | 9% |
| Garbage collector | 0 | 4% |
| Sockets and the rest | not estimated | 8% |

The sum is about 1,040 ns, or 960,000 records a core-second; we spend about 2,800 ns.

## Steps

| Change | Shared host, load 22-41, one run each | Quiet host, medians of three alternating runs |
|---|---|---|
| KafkaConsumer, flat text (commit 0ad87c8) | 188,000 and 201,000 | 285,000; 284,000; 306,000 |
| Own fetch loop and batch decoder, and dictionary codes while parsing | 243,000 | |
| A heap that does not shrink, and a branch-free scan of short strings | 354,000 (a later run) | 321,000; 363,000; 358,000 |

The last quiet runs shared the host with three variants, and include encoder changes of the same hour. The fetch loop and
the dictionaries were not timed apart; profiles show what each did.

- **Fetch loop.** KafkaConsumer allocates a buffer and several objects per record. Outside zstd it took 8% of the profile,
  and the loop on Kafka's `NetworkClient` takes 3%. It also bounds memory: 500 records a poll can be 500 MiB. The price is
  a dependency on Kafka's internal classes, at a pinned version. `BatchDecoderTest` compares it with Kafka's iterator.
- **One-shot zstd** was expected to save the window copy. Its share did not fall (10.8% to 11.7%).
- **Dictionary codes** moved the hashing from the encoder (6.5%) to the parser (8%): no CPU gain by themselves. A buffered
  row is 229 bytes, so checkpoints hold more rows.
- **Heap.** The parallel collector shrank the heap after each full collection, and young collections then took 400 to 500
  ms in page faults, not 30 ms. With `-Xms` at the maximum, pauses fell from about 3.4 s to 0.6 s a round (rounds of 7.5
  and 5 million records). On the quiet host it made no difference (330,000; 349,000; 358,000 with `-Xms512m`).
- **G1** (316,000; 342,000; 367,000) and **promoting at once** (336,000; 359,000; 368,000) were within the noise.

## The parser

It validates everything itself, for any schema. It predicts the next field name from the previous one, so any stable field
order costs two word comparisons a name. Best of 50 passes on the shared host: 440 to 540 ns a record into column vectors,
against 850 to 970 ns for Jackson to only tokenize. Jackson as a fallback for unusual records was rejected: the record
rules would exist twice. It is the oracle of `RecordConverterFuzzTest` instead.

## Peers

`bench ingest --duration 24s --cores 4 --rounds 1 --peers clickhouse,paimon`: 3 million records, one round after a warm-up,
on a host at load 90. Rounds this short charge both JVMs for compilation. Peers read local files, without Kafka or
replication. Records a core-second:

| | To commit | With compaction | Stored bytes a row |
|---|---|---|---|
| LogLake, two rewrites | 200,000 | 105,000 | 37.2 |
| ClickHouse, one merge | 151,000 | 88,000 | 49.5 |
| Flink with Paimon, unsorted | 42,000 | 30,000 | 43.5 |

That is 3.5 times Flink (target 3) and 1.2 times ClickHouse (target 2). A first run of 1 million records gave 3.7 and 0.8.
Two longer runs on a quiet host gave no result: the benchmark waited for every file to reach level 2, which a lone level-1
file never does.

A longer run, `bench ingest --duration 40s --rounds 2 --cores 4 --peers clickhouse,paimon --set
catalog.snapshot_retention=10s`: 5 million records on a host at load 70. Both rounds, in records a core-second:

| | To commit | With compaction | Stored bytes a row |
|---|---|---|---|
| LogLake, two rewrites | 223,000; 293,000 | 122,000; 131,000 | 35.7 |
| ClickHouse | 127,000; 131,000 | 84,000; 89,000 | 48.2 |
| Flink with Paimon | 46,000; 43,000 | 45,000; 32,000 | 43.3 |

The medians give 1.47 times ClickHouse and 3.31 times Flink (2.8 times its better round).

## A 10-minute backlog, estimated

`bench ingest --rate 62500 --duration 600s --cores 1 --rounds 0 --no-compaction`: 37.5 million records, the peak share of
one writer core for 10 minutes. One run on a host at load 30 to 55, timed from the progress messages and the writer's
process CPU time. It drained within 60 s, but `--cores` only sizes a writer, and the process used about 2.2 cores. Per
core-second that is about 290,000 records, or 4.6 times the peak rate, without compaction or new traffic. With both rewrites
(126,000 above) it would be 2.0 times, below the target of 3; that drain was not run.

## A 10-minute backlog, measured

`bench ingest --scenario drain --rate 62500 --cores 1 --writer-cpus 25 --blob-nodes 1` starts a table behind a backlog while traffic
continues, with compaction on. 62,500 records/s is the peak at scale 1/32, whose 16 cores include about one writer core. The writer
starts cold and is pinned to that core. One run each on a busy host:

| Backlog | Committed after | Over the arrival rate | Under 120 s of traffic left in level 0 after | Over the arrival rate | Rewrites of a row by then |
|---|---|---|---|---|---|
| 300 s, with a profiler | 66 s | 5.4 | 128 s | 3.3 | 0.86 |
| 600 s | 144 s | 5.1 | 186 s | 4.2 | 0.85 |

Ingest takes most of the core at first, so nearly all rows were still in level 0 when the lag was gone. The later merge to level 2 is
not in these times.

## The second pass

**Method.** `HotPathBenchmark 8 10` (ingest test sources) takes a million records from zstd batches to a level-0 file on one
thread, and prints the best of ten passes for each stage. The host was shared, at load 20 to 300. Decompression did not change
and took 315 to 390 ns, so it shows each run's speed; differences under 10% are noise. The whole process was profiled with
async-profiler through `--writer-java-option`.

| Stage | Share of the process before | After | ns a record alone, before | After | Bound |
|---|---|---|---|---|---|
| Kafka's zstd | 12% | 16 to 21% | 350 | 350 | The same: it is the library |
| Parse | 26% | 21 to 23% | 610 | 310 | 200: about 2,000 instructions at 10 a nanosecond |
| Sort | 3% | 4% | 70 | 65 | 30: two passes over 24-byte entries |
| zstd of pages | 13% | 16 to 17% | 340 | 315 | The same, at this file size |
| Gather, checksum, bounds, encodings | 19% | 18 to 21% | 520 | 325 | 150: 23 columns, one memory pass and four cached ones |
| Garbage collector | 7% | 3% | | | 0 with pooled buffers |
| JIT compiler | 12% | 7% | | | 0 in a long run |
| Sockets, copies, CRCs: 92 bytes in, 126 out | 8% | 8% | | | 130 |

The bounds add up to about 1,175 ns, or 850,000 records a core-second. **The goal of 1 million is beyond this roofline**: the two
zstd stages alone take two thirds of its 1,000 ns.

| Change, alone | Effect | Kept |
|---|---|---|
| Short strings looked up by their source text, which needs no validation; a shorter path for plain integers | Parse from 1.7 to 1.4 times the decompression time | Yes |
| **Groups of 64 records, parsed one field at a time** | Parse from 1.4 to 1.0 times; 352 ns | Yes |
| Groups of 256; of 32; of 512 | 284 to 309 ns against 332; 352; 314 | 256 |
| 4 cache slots an entry, not 16 | 394 against 332 ns | No |
| String lookup in three loops, to overlap its cache misses | 381 and 411 against 363 and 319 ns. The loop is bound by instructions, not by misses as guessed. | No |
| Levels as bytes, packed with `Long.compress`; text bounds from dictionary ranks and 8-byte sort keys | Encode 841 to 721 ns, with the same bytes | Yes |
| Deltas packed in pairs or whole bytes | Encode to about 650 ns, measured with a longer trial interval | Yes |
| Both codes of a map entry gathered as one integer; staging blocks of 16,384 rows | Within the noise: 610 to 644 ns. The map's gather fell from 1.5% to 0.4% of the process. | Yes |
| Staging blocks of 4,096; of 32,768 rows | 695; 673 against 629 ns | No |
| Raw frames at level 0 where zstd saves under 1/8; 1/4; 1/3 of its input (commit 70f6e88) | 57; 122; 161 ns less, for 2.4; 5.3; 5.9 bytes a row more | No |
| Level-0 pages of 4,096 rows; of 512, which large clusters use | 0.8 bytes less and no clear time gain; 4 bytes and about 300 ns more | Unchanged |
| Promoting survivors at once, with fixed generation sizes | Collector from 4.5% to 2.6 to 3.2% of the process | Yes |
| G1, with less inlining | Collector 4.1%, JIT 5.0% against 7.5%, and no more records a core-second | No |
| `-XX:UseAVX=2`, `-XX:-UseFPUForSpilling`, less loop unrolling | No gain in time or in total CPU | No |

**Result.** `bench ingest --no-compaction` on a quiet host, three alternating runs of three rounds: 499,854, 482,780 and 529,866 records
a core-second at commit 1e218ee, against 364,445, 381,480 and 418,303 at cf835a4. That is 1.31 times, and at the floor, not safely
above it. On four cores of a busy host: 408,000, 483,000 and 572,000 against 368,000, 364,000 and 443,000. The stages alone add up to
about 1,370 ns and the process takes 2,000: the rest is JIT, collector, sockets, and caches that five threads share. The host's
speed varied too much to time the process for each change, so the table above compares shares and single stages.

**Groups.** One record is one chain: each field starts where the last ended, and the type of the next field is a branch. The
records of a group are independent, so a loop over one field has one name, one type and no chain. The general parser learns the
field order, and still converts any record that fails in a group, so the rules and error messages exist once. A failure wastes the
work on the rest of the attempt; the attempt size therefore halves, and after a failure of one record the next 256 are parsed alone.
The fuzz test has a second mode, with one field order and few faults, because its random records rarely stay in a group.

**Less compression at level 0** would have raised this benchmark's figure by 3 to 9%, because loopback is cheap. Between machines a
byte costs 9 ns to send, and it goes to three replicas: 27 ns against the 23 to 27 ns that it saved, before any reader fetches it.

**JIT.** About 18 CPU seconds in the first 50 s under load, spread over 1,300 methods, most of them in Netty, Kafka and the JDK.
Later rounds of the benchmark are faster for that reason.

A first survivor ratio of 1,000 was above the JVM's maximum for heaps under 2 GiB, and such writers did not start.

Not built: a parser class generated for each field order (about 30% fewer instructions by count); a zstd encoder for columns (about
90 ns by estimate, for an entropy coder of our own); rows packed into cache lines while parsing (about 150 ns, and nothing for
compaction); pooled row buffers (at most 3%).
