# Independent promise check

The fault runner was designed with the system, and shares its assumptions. This check was written from the
promises and the manual alone. It is Python (psycopg, confluent-kafka, NumPy, DuckDB), uses only the command
line, Kafka, SQL and HTTP, shares no code with `bench faults`, and is not part of the repository.

## Method

| Promise | Check of the record |
|---|---|
| Saved records survive, exactly once, unchanged | Every acknowledged record is in the final table or `system.rejected_records` once, at its offset, with all 11 values. No aborted record is. |
| One snapshot | Each statement also returns its snapshot id and source offsets. Its answer equals a NumPy evaluation of the records below those offsets: totals, distinct counts, funnels, lookups, a self-join. |
| Never stale | Its snapshot is at least that of every statement that ended before it began. |
| Pinned snapshots repeat | A quarter of the statements repeat an earlier one at its snapshot, on a random node. |
| Freshness | Acknowledgement to the first answer that covers the record is under 300 s. |
| Errors | Only `58030`, `53000`, a lost connection, or `72000` for a pinned id, and only during a fault or 5 s after. |

The cluster has 3 catalog, 3 blob, 2 writer, 3 query and 3 Kafka processes on one machine, with intervals short
enough that compaction, expiry, trimming and the disk cache overlap the faults. Two tables (text and integer
keys, 30% on one key, NULLs, late rows, invalid records) receive 2,600 records a second, one through transactions
of which a quarter abort. The checker reports a loss, a duplicate, a changed value, a stale snapshot and a wrong
answer that were planted in a correct record.

| Schedule | Faults; "minority" is one node of every role at once |
|---|---|
| A | Minority killed, paused for 65 s, emptied, rolled back; bits flipped in one blob node and all caches; 120 extra clients; all nodes killed; two catalog and two blob nodes killed |
| B | Random pauses; all nodes killed with a minority rolled back, or emptied; every node emptied in turn; blob and cache files truncated or deleted |
| C | SIGTERM of all query nodes, then flipped or rolled-back caches |
| D | Each catalog member paused in turn; bits flipped on stopped catalog, blob and query nodes |

## Results

| Pass | Commit | Schedule | Records saved | Aborted | Answers checked | Freshness p50 / p99 / max, worse table | Violations |
|---|---|---|---|---|---|---|---|
| 1 | cb7eaf5 | A, D | 1,139,577 | 79,577 | 4,529 | 2.7 / 41.5 / 47.2 s | 0 |
| 1 | fd9bdc3 | B, rolling kill | 863,224 | 40,219 | 3,211 | 2.6 / 31.8 / 39.9 s | 0, see below |
| 1 | 7dc2034 | C, minority killed | 635,499 | 37,267 | 2,808 | 2.4 / 12.3 / 14.9 s | 0 |
| 2 | 5d6d7b1 | A | 876,315 | 55,484 | 4,241 | 2.4 / 56.4 / 67.7 s | 0 |
| 2 | 5d6d7b1 | B, C, D | 821,903 | 44,528 | 3,478 | 2.7 / 26.1 / 29.9 s | 0 |
| 2 | 5d6d7b1 | Minority paused for 65 s | 250,329 | 10,858 | 1,163 | 2.6 / 15.9 / 29.2 s | 0 |

- The second run reported two lost connections outside a fault. Both failed within 1 ms on a connection for
  pinned reads, ten seconds after that node had been killed and restarted: idle connections to the old process.
  The recorder now dates such an error from the connection's last use.
- In schedule A the pinned reads soon block every client on the paused node, so the freshness maximum is the length of
  a time without observations. The last run keeps each client on its own node to observe that time.
- Random recurring queries during ingest, on eight combinations of key type, partition column and skew, equaled DuckDB
  (funnels: NumPy): 3,142 in pass 1 and 767 in pass 2.
- About 330 assertions on the commands, record rules, transactions, retention, hidden columns, system tables,
  HTTP and import held in both passes. One expectation was wrong: `retention` without `time_column` uses the arrival time.

## Findings

No record was lost, duplicated or changed, and no answer was wrong. Overload did end query nodes, which
promise 5 does not allow. These ran on three nodes with 415 MiB of heap each.

| Reproduction | Cause, from a heap dump or histogram | Fix |
|---|---|---|
| 60 clients sort 1.5 million rows: all query nodes exit | Exchange pages were not reserved by their reader | `OutputReader` reserves both pages |
| The same with `array_agg` | An array counted as 48 bytes whatever its length | `ObjectVector` counts elements |
| Still after that, with `OFFSET 1400000` | Partial results were released before they were combined | `PartialResults` releases them afterwards |
| 80 to 100 clients with nine kinds of query: one node exits in two of three runs | Heap full while pages were being encoded, without a bound | One encoding per core; no exit in two runs since |
| A million log lines of 2 KB, one query: two nodes exit. Values of 1 MB: all exit, even on `count(*)` | Segments, samples and batches were sized from compressed bytes or row counts | `DataFile.widestColumnBytes` bounds all three |

The cost: on those nodes a self-join of 1.5 million 60-byte keys, which completed before, is now refused with `53000`
even when it runs alone, because its tasks together fill the pool.

Still open: cache dictionaries (38 MiB in one dump) are outside every budget; segments of columns up to 256 bytes a row
are still sized by rows; the reason for a record above 16 MiB gives its size as 16 MiB. This check has no network cuts,
full disks, clock jumps or power loss, which only the fault runner and the runs on separate machines cover.

## Changes to fault tests

The history of the fault tests and the fault runner was read up to 16:08 on the day of this check.

| Commit | Change | Verdict |
|---|---|---|
| 1ff0ac3 | Moved a flipped bit from byte 40 to byte 20 | Both positions are now cases, and both pass. |
| eabbce2 | Catalog tests took the default election and node timeouts, and their deadlines were tripled | The deadlines were a weakening and are restored. The tests also pass with all the earlier values. The default timeouts stay, as do a 5 s request timeout and a 12 s upload timeout (were 3 s and 4 s). |
| fd9bdc3 | The runner probes on new connections while all readers wait | As strict: it only adds reads, which pass through the same checks. |
| 8f0248b | More rows on the hot keys of `DistributedQueryTest` | As strict: the assertions are unchanged. |

## Third pass: after the speed and scale changes

This pass covers cf835a4 to 901fd7a. It found no loss, duplicate, wrong answer or node exit, and changed no product code.

The record now has sessions, negative sums, two shapes for covering indexes and three top-N shapes, from 10 clients on 5 query
nodes. The checker again reported each planted violation. Two paths do not start in a small cluster, so some runs used a patched build:
**R** sets `RelaySelector.GROUP_SIZE` to 3 (five nodes then served polls), and **S** sends 40% of the shards to their standby whatever the queues are.

| Schedule | Faults |
|---|---|
| Stale writers | The catalog pauses while checkpoints and their slices are in flight; a writer then pauses until it is replaced. The logs show its refused commits. |
| E | Stale writers; minority killed, paused for 65 s, rolled back; query nodes paused and killed in turn; 120 extra clients; bits flipped; random pauses; all nodes killed |
| F | B, C and D; two catalog and two blob nodes killed; stale writers |
| G | E without the 65 s pause, the turns of query nodes and the flipped bits |

| Commit | Schedule | `query.max_fan_out`, `cache.memory_size` | Records saved | Aborted | Answers checked | Freshness p50 / p99 / max, worse table | Violations |
|---|---|---|---|---|---|---|---|
| 71051fb R | E | 2, 4 MiB | 1,452,435 | 76,954 | 7,041 | 3.1 / 41.8 / 48.3 s | 0 |
| c285c11 R | F | 4, 96 MiB | 1,346,400 | 82,473 | 7,851 | 2.8 / 29.8 / 44.3 s | 0 |
| 901fd7a R S | G | 2, 8 MiB | 678,794 | 29,917 | 6,580 | 2.6 / 31.7 / 34.8 s | 0 |

| `bench faults` seed | Commit | Settings | Faults | Records | Reads checked | Freshness max | Violations |
|---|---|---|---|---|---|---|---|
| 101 | 71051fb | | 20 | 1,058,797 | 13,531 | 48.1 s | 0 |
| 102 | 71051fb R | Fan-out 2 | 20 | 1,061,015 | 11,581 | 27.5 s | 0 |
| 103 | 71051fb R | Fan-out 2, cache 4 MiB | 20 | 1,060,343 | 7,797 | 31.0 s | 0 |
| 104 | 71051fb | | 20 | 932,837 | 12,357 | 42.1 s | 0 |
| 105 | c285c11 R | Fan-out 2; chosen faults, mostly on writer, query and blob nodes | 16 | 491,216 | 8,285 | 11.7 s | 0 |
| 106 | 901fd7a | | 17 | 677,949 | 11,937 | 29.9 s | 0 |

| Further check | Result |
|---|---|
| Random queries during ingest against DuckDB (funnels: NumPy), each run 3 or 5 times so that indexes are built. 13 tables of 0.5 to 3.3 million rows with NULLs, ties, negative sums and late rows; top-N also under unions, joins and `ROLLUP`. | 4,164 queries and 20,158 answers, all equal. DuckDB failed on one more. |
| Parser and encoders against those of cf835a4: 150 random schemas with mutated records, written at levels 0 to 2 and read by DuckDB | 4,111,653 rows and 63,575 rejections with their reasons, all equal |
| A cluster directory that cf835a4 wrote and stopped, with 699,240 rows in two tables, opened by 71051fb and 901fd7a | The same digest of all rows; `verify` passes |
| Retention through the new merge, with expired, late, future and NULL times | Exactly the 116,420 unexpired rows of 120,000 remain |
| The overload of pass 2 through combiners, and 100 clients on 14 text columns of up to 60,000 values, on three small nodes | Answers, `53000` or `53200`; no node exits |

From 37255b7 until c285c11 every fragment with an array type failed on the workers. This check did not find that: it had no arrays before the fix.
Once, `cluster stop` took 63 s, because the last Kafka node kept calling the controllers that had stopped.

Not covered:

- Relays with real group sizes, and the commit pacing above 256 nodes or the repair notifications above 128. Clusters had at most 16 nodes, on one machine.
- Combiner groups of more than a few nodes. Diversion by real queue lengths was enabled but not counted; only build S forces it.
- Which kernel or top-N round answered a given query. The shapes meet the documented conditions, but no counter confirms it.
- Shards above about 2 million rows, and so the limits at which the covering kernel declines.
- Power loss, S3, TLS, mixed versions, and an upgrade after a crash.

No commit up to 901fd7a changed the fault runner, or the limits, timing, workload or seed of an existing fault test. Other tests whose inputs changed:

| Commit | Change | Verdict |
|---|---|---|
| 4f31e85, da56c18 | `RandomWorkload` draws time bounds and key groups more often, so the same seeds give other plans; `ScanDifferentialTest` runs 10 plans instead of 6 | As strict. The generator and the test of cf835a4 also pass on 901fd7a. |
| 9d7d17c | `WarmStandbysTest` uses cache shares of 0.8 and 0.98 (were 0.7 and 0.95) | It follows the product's thresholds, which rose from 0.75 and 0.9 to 0.85 and 0.95. |
| 0ee8243, 247b9d2, 3d44f34 | More seeds, record forms and cluster shapes | The earlier cases are unchanged. |

## Fourth pass: after catalog ownership, ring placement and the new kernels

This pass covers 48cf409 to 740edea. It found no loss, duplicate, wrong answer or node exit in the new version, and one defect of the cache.

The recorder is new, and checks the promises of the table under [Method](#method). Eight clients query 4 query nodes, beside 3 catalog, 4 blob,
2 writer and 3 Kafka nodes. Two tables (integer and text keys; the second through transactions, of which 15% abort) start with 500,000 records each and
receive 1,300 a second. A third is a dimension table. The reads are reports, aggregates, top-N, funnels by four units, cohorts, small joins, id and
rare-value searches, and latest rows. 60% repeat a recent query at its snapshot, and a third run four times, so that indexes are built.
DuckDB evaluates each on the records below the snapshot's offsets. Samples of `EXPLAIN ANALYZE` show both kernels, key filters, the value, row and token
indexes and the search in uncached files. The checker reported a planted loss, duplicate, changed value, stale snapshot and wrong answer.

Every run ends with a comparison of all rows and rejected offsets, `verify`, a login of a read-only user and a PyIceberg read with a time filter.
In an upgrade, 48cf409 first writes the tables, the user, rejected records and files of all three levels. Producers and readers continue throughout.

| Commit | Schedule | Records saved | Answers checked | Freshness max | Reports |
|---|---|---|---|---|---|
| 1a7c2ee | Rolling upgrade by the changelog; a blob node emptied; short pauses of query and blob nodes; minority killed | 1,414,300 | 4,112 | 11.7 s | 0 |
| 1a7c2ee | Fan-out 2, cache 12 MiB. Short pauses; stale writers; minority rolled back, emptied, paused; query nodes restarted; three blob nodes killed; catalog members paused; all killed; whole catalog rolled back and restored | 1,724,700 | 4,438 | 37.2 s | Restore, below |
| d73d5f9 | Cache 4 MiB, mostly lookups. Upgrade after SIGKILL of all nodes; a blob node emptied; bits flipped in cache files; short pauses; minority killed | 1,375,500 | 2,233 | 23.2 s | 0 |
| 740edea | Rolling upgrade; a blob node emptied; short pauses; minority rolled back; bits flipped in cache files; all killed | 1,604,300 | 4,667 | 24.1 s | Literal, below |

| `bench faults` seed | Commit | Settings | Faults | Records | Reads checked | Freshness max | Violations |
|---|---|---|---|---|---|---|---|
| 201 | 1a7c2ee | | 20 | 1,097,025 | 15,452 | 38.5 s | 0 |
| 202 | 580c876 | Fan-out 2, cache 4 MiB | 20 | 865,590 | 8,033 | 29.3 s | 0 |
| 203 | 740edea | | 19 | 959,210 | 13,550 | 27.3 s | 0 |

`loglake demo --duration 30s` ended with as many rows as records on 1a7c2ee and 740edea.

| Finding | Cause | Outcome |
|---|---|---|
| Cache maintenance logged `NoSuchElementException` every second, at level `info` | From 704f7d5 on, a segment merge read text in parts of 1 MiB and numbers whole, but the sort advances keys and times together. The segments stayed unmerged and the shard's warm-up was skipped. Answers were right. | Fixed in dd22c2d. `ScanServiceTest.mergesSegmentsWhoseTextKeysAreReadInSeveralParts` fails without the fix. |
| Restore: the first snapshot after it lacked 2,600 and 3,260 offsets that clients had seen | A backup is older than the last commit. Writers read those records again, and the final tables were complete. | Promise 3 in the manual now states this exception. |
| Literal: seven answers of one query lacked a row at `.803` under `event_time < '….803500'` | Query nodes of 48cf409, which keep only milliseconds of a literal, gave all seven before their upgrade. | 740edea equals DuckDB for that query on the final table. |
| A new blob node could not decode the repair requests of old ones | `blob.replicate` has a new request type. It ends with the last blob node's upgrade. | Listed among the effects of mixed versions. |

Changes to the fault runner and to fault tests:

| Test | Change | Verdict |
|---|---|---|
| `FanOutCommandTest`, d761c10 | Requires a scan that ends while a node is slow, instead of one that ends in the first second | As strict on correctness: clients wait for their queries while the fault lasts, and any error or wrong count fails. It no longer bounds latency. Neither form checks progress under the two other faults. |
| `OutputReaderTest` | The pool holds 3 pages instead of 2.5 | It follows the pool's new reserve of 15%. The query's limit is unchanged. |
| `ReplicatedCatalogTest` | Waits for listeners, and blocks them during the reads | As strict: listeners have their own thread. |
| Fault runner, simulation, recovery tests | New faults and cases | The earlier assertions are unchanged. |

Not covered:

- Overload (promise 5), power loss, S3, TLS, five catalog members, retention, and directories of cf835a4.
- The new query shapes under network cuts, full disks and clock jumps; only the fault runner injects those.
- Relays, the ring over real hosts and zones, and tables above a million rows. Hedges were provoked by pauses but not counted.
- The funnel modes `strict_once` and `strict_order`, and `window_funnel_times`.
- The upgrade steps for compacted topics, Kafka passwords and imports.

## Fifth pass: after row changes, grants and the general kernels

This pass covers 25a2387 to a3b4020. It found no loss, duplicate, resurrected row or wrong answer. One query node ran out of memory, and one catalog member did not recover.

The recorder is new. It checks the promises under [Method](#method), without aborted Kafka transactions, and promise 6. Six clients read totals, distinct counts, funnels by user and session, a top-N and lookups.
Three more run overlapping `DELETE`s, `INSERT`s, and `TRUNCATE` with `INSERT`. Each such transaction also inserts its id into a log table, which every read returns, so an answer must equal the records below
its offsets after exactly the logged changes. An acknowledged change must be in every later read, and a rolled-back one in none. The checker reported six planted violations.

| Commit | Schedule | Records saved | Answers checked | Changes committed | Rows deleted | Freshness max | Violations |
|---|---|---|---|---|---|---|---|
| 9278c8d | Minority killed, paused; all writers, two query nodes and all nodes killed | 217,350 | 1,425 | 222 | 13,237 | 27.3 s | 0 |
| a3b4020 | Fan-out 2. The same; minority emptied; writers and catalog members paused in turn; whole catalog paused; query nodes stopped | 562,500 | 1,776 | 378 | 54,089 | 31.9 s | 0 |

All 15 commits with an unknown outcome had no effect, so these runs did not see a commit that succeeded without a reply.

| `bench faults` seed | Commit | Settings | Faults | Records | Reads checked | Deletions | Freshness max | Violations |
|---|---|---|---|---|---|---|---|---|
| 301 | a3b4020 | | 15 of 20 | 1,149,954 | 3,857 | 206 | 61.8 s | `NO_RECOVERY`, below |
| 302 | a3b4020 | Fan-out 2, cache 4 MiB | 20 | 1,087,230 | 2,591 | 147 | 54.2 s | 0 |
| 301 | 1d9efc5 | | 20 | 888,031 | 10,155 | 281 committed | 47.7 s | 0 |

| Finding | Cause | Outcome |
|---|---|---|
| After flipped bits, a catalog member was not ready within 180 s | Ratis cut its log at the corrupt entry, which was older than its image, and then refused every append because of the gap. | Such storage now counts as damaged, so the peers replace it. `RatisInstanceTest` covers the detection. Seed 301 passed with the fix; whether it damaged such an entry again was not checked. |
| A query node with 573 MiB of heap exited during the generated queries | No dump of that exit exists. Later dumps showed that derived columns, block names and dictionary matches kept the literals of long predicates outside every budget: 7 MiB for each recurring funnel with 60,000 shared sessions. | Bounding derived columns (9278c8d) left that growth unchanged. With names by digest (72b17e6), the heap after 16 such funnels is 32 MiB instead of 148. |
| A restricted user saw the row counts of an earlier table with the name of a granted one | `system.snapshots` and `system.ingest_partitions` were filtered by name. | They are filtered by id (e143f9b). |

| Further check | Result |
|---|---|
| Generated funnels, reports, top lists, small joins and lookups against DuckDB (funnel levels in all four modes: a separate C program), on commits from aa2b82d to a3b4020. Four tables of 0.8 to 1.5 million rows, three mostly written by 48cf409, with striped and NULL keys, shared sessions, ties, negative sums, NaN and -0. Deletes, inserts, restores and renames ran between the queries; one run had a 24 MiB cache. | 3,458 queries and 8,646 answers, all equal. Some were refused with `53000`. One failed with a `ClassCastException` in `GroupRestriction`, whose code 19cadeb had just changed. |
| Random schemas with extreme values, transactions, savepoints, and dropped and re-added columns, against PostgreSQL | About 4,000 reads after 650 changes, all equal |
| 3,000 JSON and `COPY` statements against PostgreSQL | One difference: casting a JSON `null` to `integer` is an error here, and NULL there |
| Failing casts over four views that hide rows, as a restricted user | No hidden value in any error |
| A directory of 48cf409 with 330,027 rows, opened by a3b4020 | The same rows and offsets. After `DELETE`, an import, `INSERT` and column changes, SQL equals the source files, PyIceberg equals SQL, and `verify` passes. |
| `loglake demo --duration 60s` on a3b4020 | 477,460 records and as many rows |

The fault runner gained deletions (853896f). Its checks of reads and their limits are as strict as before, and only a deletion may fail with `40001`.

Not covered: overload, power loss, S3, TLS, a rolling upgrade, directories of cf835a4, cursors, the removal of deleted bytes, and `RESTORE` and `CREATE TABLE AS` under faults.
