# N3: an import that is repeated after ALTER TABLE duplicates rows

**Found by.** An independent model tester, clients and connectors, in the first fix of A20.

**How it showed.** Import, Ctrl-C, a new `epoch_unit`, and the same import gave 779,087 rows from 600,000 records.

**Cause.** The import predicted rejections under the old definition. Writers read the backlog under the new one and
saved it, and the second import sent it again.

**Fix.** A record that the import counts as rejected carries a Kafka key with the table's id, and that table rejects it
under any definition. This also holds when a restore replays it.

**Test.** `FileImporterTest.savesARecordOnceIfTheTableIsAlteredBeforeItsRejectionIsCommitted`.

**Cost.** One comparison of the key's length for each record. Writers of the earlier version ignore the key.

**Alternative.** Not sending such records again is also safe, but would leave rejected rows that no import can load.

**Retest.** A new independent model tester (clients) found no new bug in a brief trial, which may not have covered every part of N3.
