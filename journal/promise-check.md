# Independent promise check

The fault runner shares its authors, and so its blind spots, with the system. This check was written from the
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
