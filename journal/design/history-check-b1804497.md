# Recorded histories of b1804497

**Method.** An independent model tester ran this check. Eight unchanged server processes (three catalog and Kafka, three blob and query, two writers), each with its own network
namespace, clock and ext4 image, ran with shortened intervals on a busy machine. Clients recorded their requests and responses:
skewed producers, queries, transactions, DDL, imports and Iceberg scans. A checker compared each answer with DuckDB at its snapshot,
replayed the commits in a model, and compared the final tables with what was sent.

| | Fixed faults | Random faults, seed 1060 |
|---|---|---|
| Duration | 356 s | 325 s |
| Faults | 14 | 17 (2 fixed, 15 random), up to two at once |
| Acknowledged records of the main table | 153,430 | 139,670 |
| Answers compared | 859 of 862, at 444 snapshots | 1,341 of 1,341, at 741 snapshots |
| Commits replayed; reads in transactions | 126; 821 | 293; 1,443 |
| Worst freshness | 72 s | 28 s |
| Checker's reports | 0 | 1, explained below |

**Faults.** First run: two clocks wrong by 400 s, a slow node, a hung disk, bit flips, a pause, a kill, a wiped and a rolled-back disk,
a one-way cut, power loss of all nodes, a catalog restore, a full store and lost files. Second run, with streamed scans: three
rolled-back disks (one of Kafka), a wiped writer, three SIGTERMs, three pauses, a kill, four cuts, a slow node and a throttled link.

**Result.** No lost or repeated record and no wrong answer. Three answers could not be compared, because the offsets of their
snapshots were not recorded. The second run failed the check that all partitions end as `running`: one was `waiting` for an open
transaction, with all its records saved. After a deletion, LogLake itself appends an aborted transaction to the topic, and the
check takes only one sample. Without faults, one DELETE gave the same state for 0.1 s, and a table without a DELETE never had it.
The run has no later sample, so this cause is inferred. Also seen: a write to a full store gets HTTP 500, which the manual's table of statuses omitted.

**Promises.** Times and sizes hold only as scaled by the shortened settings.

- **Checked (19):** P1 to P4, P14 to P16, P29, P38, P67, P91, P110, P114 to P116, P119, P142, P147, P169.
- **Partly checked (106):** P5, P9, P12, P13, P17 to P28, P30, P31, P33 to P37, P40, P41, P43, P44, P46, P51 to P57, P61 to P66, P68 to P73, P75, P76, P78, P79, P81 to P83, P86, P88, P92, P94 to P97, P99, P101, P102, P106, P107, P109, P111 to P113, P120 to P130, P132 to P140, P143, P145, P148, P151, P153 to P159, P161, P163 to P165, P167.
- **Not checked (46):** P6 to P8, P10, P11, P32, P39, P42, P45, P47 to P50, P58 to P60, P74, P77, P80, P84, P85, P87, P89, P90, P93, P98, P100, P103 to P105, P108, P117, P118, P131, P141, P144, P146, P149, P150, P152, P160, P162, P166, P168, P170, P171.

Many partly checked promises have only a few fixed statements. P89, P90, P141 and P150 need faults that these runs lacked
(a rolling restart, decommissioning, corrupt Kafka batches, a full Kafka disk or a long hang). The other unchecked ones need
another scale, deployment or client, or do not show in a record.

**Earlier runs.** Seven histories of 6c826c46 by another independent model tester had about a million acknowledged records and 9,500 compared answers. They found N901.
Two records of librdkafka producers were stored twice after a power loss, beside out-of-order sequences. That fits WA19, but their batch headers were not read.
The producers have used `max.in.flight=1` since, in the two runs above too, which weakens the check of P147.

**Upgrades.** Clusters of 53112ab3 and e72d234 opened whole under b1804497, after a clean stop and after a kill.
