# N57: after a restore, a grown file was loaded whole again

**Found by.** An independent model tester, operator tools.

**How it showed.** 5,000 lines, a restore and 1,000 appended lines gave 11,000 rows.

**Cause.** The backup lacked the first import's state, so nothing led the longer file to its progress in Kafka.

**Fix.** An import sends the first record of a file only once a backup holds its state.

**Test.** `FileImporterTest.loadsOnlyTheAppendedLinesAfterARestore`.

**Cost.** One catalog backup for each command with new content. An import fails, and sends nothing, while no backup can be
written.

**Retest** (independent model tester, clients and connectors). Six concurrent imports, the loss and restore of the catalog right afterwards, and an
import of the grown files saved each record once.

**Later.** An import no longer goes through Kafka, and its state keeps the first record: [import-commits-its-own-files.md](../design/import-commits-its-own-files.md).
