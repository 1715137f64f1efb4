# C12: the procedure after a truncated log duplicates rows

**Found by.** An independent model tester, runtime faults.

**How it showed.** After a Kafka disk was rolled back, the manual said to produce the lost records again and to resume:
2,100 rows instead of 1,600. `verify` failed even on a table that got only new records.

**Cause.** The records that Kafka lost were already saved, so the advice was wrong. `verify` did not know that offsets
had been reused.

**Fix.** The error and the manual say that those records are saved and must not be produced again. RESUME INGEST records
the reused offsets, and `verify` allows one more row for each. A second, deeper truncation lowers the offset at which
ingest resumes.

**Test.** `TableVerifierTest.allowsOneMoreRowForEachReuseOfAnOffset`, `TruncatedLogTest`, `IngestCommandsTest`.

**Cost.** One catalog property for each such statement. A table that an earlier version resumed still fails `verify`.

**Not changed.** A saved record that is produced again still becomes a second row, as any repeated send does. Resuming
at the committed offset instead would lose the new records at the reused offsets. Comparing content cannot decide
either: a repeated send and a new event with equal bytes leave the same log, and one needs one row and the other two.
`TruncatedLogTest.savesARecordOnceIfItIsProducedAgainAfterATruncation` shows the second rows and is expected to fail.

**Later.** The test now asserts both rows; see [source-positions.md](../design/source-positions.md).
