# N576: a failed `DROP TABLE` made a later table skip records

**Found by.** An independent model tester of N550's fix. 53112ab3 has it too.

**How it showed.** A transaction with `DROP TABLE c` failed. After `c` was renamed, a new `c` on its topic had 1 of 4 records.

**Cause.** The drop's end offsets are written before the commit, and outlive its failure.

**Fix.** The drop's own batch stores `DroppedRecords` and the positions in replaced topics, so a failed drop leaves nothing. A table's first rename copies what it inherits to its id, so
a later drop under either name cannot move its start, and a rename no longer calls Kafka. See [the design](../design/transaction-command.md#renaming-a-table-that-reads-a-topic).

A value of an earlier version has no `committedName`, and may be from a failed drop. `CREATE TABLE` needs `kafka_start` if its table still exists or was dropped under another name.
The first fix refused only in the former case, and left the latter.

**Cost.** A drop's offsets count toward the 5 MiB of a transaction, about 250 bytes for each partition with records. A renamed table has one more property.

**Test.** `TableHistoryTest`, which compares generated transactions with a model, and `SourceTopicTest.readsAllRecordsUnderTheOldNameOfATableWithADrop`.
The tests of concurrent drops in `StartOffsetTest` now run the drop in its batch, with the same expected rows.

**Retest** of the first fix (independent model tester). The original case was refused.

**Retest** (independent model tester, source topics). About 670 generated transactions on three brokers, with racing sessions, failed commits and a restore, gave no wrong start. Data of earlier versions did (N710).
