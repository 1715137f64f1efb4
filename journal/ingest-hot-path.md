# The writer's hot path

Target: 500,000 reference records (453 bytes of JSON) per writer core-second from Kafka to commit. **Missed: about
360,000.** `loglake bench ingest --no-compaction` measures the whole writer process on a backlog of zstd batches.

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

Not tried: generating a parser class per table, which would remove the dispatch on type; the Vector API for strings.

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

## A 10-minute backlog

`bench ingest --rate 62500 --duration 600s --cores 1 --rounds 0 --no-compaction`: 37.5 million records, the peak share of
one writer core for 10 minutes. One run on a host at load 30 to 55, timed from the progress messages and the writer's
process CPU time. It drained within 60 s, but `--cores` only sizes a writer, and the process used about 2.2 cores. Per
core-second that is about 290,000 records, or 4.6 times the peak rate, without compaction or new traffic. With both rewrites
(126,000 above) it would be 2.0 times, below the target of 3; that drain was not run.
