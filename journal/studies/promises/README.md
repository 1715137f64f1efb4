# Recorded histories

[PROMISES.md](PROMISES.md) lists what the brief and the documents promise. These scripts record what clients send and receive while
real processes fail, and check the record against that list.

## Set-up

They extend the scripts that checked 53112ab3 (`repro/recorded` of the project's shared files), whose README has the requirements and the fault kinds. They also need `numpy`.

```sh
cp -r RECORDED scripts && chmod -R u+w scripts
cp journal/studies/promises/*.py scripts && patch -d scripts -p1 < journal/studies/promises/recorded.patch
```

Run them from the root of a checkout that nobody edits meanwhile, because a restarted node builds changed sources.

```sh
python scripts/load.py OUT --topology manual --short --random-seconds 300 --seed 2
python scripts/check.py OUT
python scripts/scan_load.py OUT --topology groups --short --rows 2000000 --set query.rounds=always --warmup 120 \
    --faults pause:q3:8,slow:q1:15,link:q2+q5+q6:10,kill:q6:2,isolate:zone2:35,segments:q1+q2:15
python scripts/scan_load.py OUT --topology combined --short --rows 2000000 --scan-clients 12 --warmup 110 --random-seconds 270
python scripts/scan_check.py OUT               # exits 1 on a violation
python scripts/scan_check.py OUT --self-test   # plants 20 violations
python scripts/scan_load.py OUT --topology queued --short --rows 2000000 --warmup 80 --fault-gap 6 \
    --faults pause:q3:8,slow:q1:15,pause:q2:3,slow:q5:20,kill:q4:2,segments:q1:10
python scripts/key_load.py OUT --topology keyed --short --rows 200000 --rate 400 --scan-clients 6 --query-delay 0.1 \
    --change-delay 0.4 --warmup 40 --fault-gap 6 --flip-roles blob \
    --faults kill:w1:2,pause:w2:35,kill:leader:2,pause:w1:35,pause:w2:12/pause:leader:6,kill:w2:2/flip:n2:3,sleep:x:15
python scripts/key_check.py OUT                # exits 1 on a violation
python scripts/key_check.py OUT --self-test    # plants 11 violations
python scripts/key_cases.py                    # exits 1 on a difference
```

## Writes: `load.py` with `recorded.patch`

| Change | Reason |
|---|---|
| The DDL client creates users with `ROLE read_only` | A new user reads nothing. |
| `40001` at `READ COMMITTED` is accepted if a rival removed a row that the transaction deletes, or wrote a table that it truncates | P181, P182 |
| New violations `ROW_CONFLICT_MISSED` and `TRUNCATE_REMOVED_LATER_ROWS` | Those conflicts must now be found. Both are reported for a one-minute history of 49c90383, which did not find them. |
| `Run.execute` is split, and the topologies `groups`, `queued` and `keyed` are added | `scan_load.py` and `key_load.py` reuse the faults. |
| A client's pooled connections belong to a process, not to a node | See [false reports](#false-reports). |

## Scans: `scan_load.py`

| Client (`--without`) | What it records | Oracle |
|---|---|---|
| Scans | 24 connections without pauses: top lists, grouped reports, lookups and funnels with new literals, over open and closed ranges of a table of sessions with a hot user | DuckDB at the answer's snapshot; numpy for funnel levels |
| `http` | New and late rows with new dictionary values; one request in five is damaged or has a wrong password | The saved positions of each request's records |
| `event_changes` | `DELETE`, `UPDATE` (also of the time, partition and bucket columns) and `MERGE` on that table | The change that added and removed each row |
| `lists` | Three clients append to text lists with `UPDATE` and `MERGE`, in autocommit and at each isolation level, beside ingest | Each read is a current prefix of the final lists |
| `keys` | Two clients insert the same primary key at once | One row a key, from an accepted `INSERT` |
| `temporary`, `roles`, `query_log` | Tables that shadow a stored one; a nested membership over SQL and HTTP; marked statements | The session's own rows; a register; a growing set |

The topology `groups` has eight query nodes in groups of at most three. The fault `segments` flips bits in every replica of each stored segment, and restarts its target.
The checker prints which indexes the sampled plans used, and how many tasks were repeated and segments encoded again. A run that lacks one has not checked it.

Chain indexes need segments of a sixteenth of `cache.segment_rows`, which `--short` therefore lowers. Fail a role only where it has a majority left: `groups` and `queued` (five query nodes) have one catalog, Kafka and writer node.

## Keyed tables: `key_load.py`

Three tables have the columns and the queries of the scans: `deduplicate` and `sequence_column` with Debezium's envelope, and `first_row`.

| Client (`--without`) | What it records | Oracle |
|---|---|---|
| Producers | 80% of the records repeat a key, often with another time and partition value; 14% of Debezium's events delete one. A key moves to another Kafka partition once its last record is visible, or at any time with a sequence column. The busiest partition is striped. | A replay in Python, up to each snapshot's visible offsets |
| `statements` | Two clients a table run DELETE, UPDATE (also of the key), `DO UPDATE` and `DO NOTHING` on keys that the producer writes; half of them contend for four keys. | The replay computes each one's effects at its snapshot, and applies them at the offsets of its commit. A row that changed in between is a missed conflict. |
| Scans, `iceberg` | Funnels, reports, lookups and counts, a fifth at earlier snapshots; pyiceberg scans | DuckDB and numpy over the replay's row versions |
| `http`, `lists`, `keys` | Sequences of requests for the same keys; the clients of the scans, with a key on `lists` and `ON CONFLICT` | The last request stays; as for the scans |
| Erasure | The rows of all data files on all blob nodes at the end | None that a statement removed over 190 s earlier |

`key_cases.py` covers seven key types with several spellings of each value, an import with repeated keys, and retention of a key's newest version. It keeps records staged by hiding the stored files,
and then adds, drops, widens and renames columns, kills all nodes, and restores the catalog.

## False reports

| Report | Cause | Change, and why it is as strict |
|---|---|---|
| `ERROR_ON_HEALTHY_NODE`: a lost connection | A client first used a pooled connection long after that node's restart. | Pools are keyed by the process id. A process that drops a connection of its own is still reported. |
| `VERIFY_FAILED`: one corrupt replica after the fault `segments` | The fault ended with a second flip. The log fits a replica that was repaired from the others just before its turn. | It writes the original bytes back. The flips and `verify` are the same. |

The fault `segments` also waited for its target to be ready before it ended. A restarted blob node that lacks a replica is not ready while all other replicas are corrupt (P163), so that wait took five minutes. The fault now ends on a timer.

## Results

No history has a wrong answer, a lost or repeated record, a repeated key or a missed conflict. Each row is one run, on 3 to 10 shared cores.

| Commit | History | Faults | Records | SQL changes of the large tables | Answers checked | Reports |
|---|---|---|---|---|---|---|
| 6ac4d2ca | Scans, `queued` | 7 | | 16 | 3,370 | 4 `QUERY_OUTAGE`; 7 errors while the schedule had killed the only writer |
| 52d900d9 | Keys, `combined` | 4 | 204,150 | 45 | 406 | The first false report |
| 0ce7b503 | Keys | 8 | 269,000 | 118 | 1,465 | None |
| 0ce7b503 | Keys, network cuts, both writers killed | 5 | 196,800 | 127 | 2,233 | None |
| 0ce7b503 | Scans, `queued`; a temporary log line counted 471 divided tasks | 6 | | 15 | 8,323 | The second false report |
| 4166342c | Keys | 8 | 316,200 | 77 | 606 | 2 `ROW_NOT_ERASED` |
| 4166342c | Keys, without faults | 0 | 258,000 | 135 | 1,495 | None |
| 4166342c | Scans, `queued` | 6 | | 12 | 1,943 | 1 `QUERY_OUTAGE` |

`key_cases.py` passes on 0ce7b503 and 4166342c.

- `QUERY_OUTAGE`: with 24 clients and seven nodes on three or four cores, the probe of the whole table took up to 106 s, while other scans of that interval took up to 19 s. Most reports are from the first two minutes; the run on eight cores had none. The cause is not established.
- `ROW_NOT_ERASED`: 28 rows that an UPDATE or an upsert had replaced were still in a file after 234 and 257 s. The manual allows 160 s with these settings, for a healthy cluster, and faults filled most of that interval. No row of a DELETE was late, and without faults all 253 rows that were due had gone.

Not covered: P212 to P215, `load.py` on these commits, power loss and emptied disks with keyed tables, and erasure from caches and Kafka. The scans of 4166342c built no chain index, and no counter shows divided tasks in them.

## Reproductions and upgrades

[repro.patch](repro.patch) adapts the reproduction scripts to two changed defaults: a table without a `WITH` clause has no topic, and a new user reads no table. A second tester found it as strict.
[upgrade.py](upgrade.py) compares every row of a cluster that an earlier release wrote. Clusters of 49c90383 and 53112ab3 opened whole after a stop and after a kill, shortly after `bc3a471d`.
