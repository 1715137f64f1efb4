# N122: concurrent imports of a file and its longer copy duplicate rows

**Found by.** An independent model tester, clients and connectors, in the fix of N30.

**How it showed.** Two commands that started together, with 20,000 records and with those and 10 more, saved 40,010 rows.

**Cause.** Each command read the states once, and created its own with a compare-and-set on its own key only.

**Fix.** A new state is first written to one property of the table, which orders all registrations. Whoever reads that property creates the
state, so a crash between the two writes blocks nobody. A command that loses the compare-and-set compares its file again only if a new state
starts with the same record. One atomic batch was rejected: it waits for a backup, and each conflict would digest every file again.

**Test.** `FileImporterTest.concurrentImportsOfAGrowingFileSaveEachRecordOnce`.

**Cost.** One more catalog write for each new file. If the longer file registers first and is still being sent, the shorter one is refused.

**Retest** (independent model tester, clients and connectors). The original script passed 6 of 6, and seven runs of six concurrent commands on growing
copies of ten files, with three Kafka nodes, killed and paused commands and a killed Kafka or catalog node, saved every record once.
