# WA6: a transaction's DELETE hid a second row from it

- **Found by:** an independent model tester.
- **How it showed:** After a topic was re-created, two rows had the same partition, offset and arrival time. Deleting one hid both until the commit.
- **Cause:** Reads compared three columns of a row id, and the commit five.
- **Fix:** Reads compare all five, and compute the time and the bucket with the code that the commit uses (`RowIdFunctions`).
- **Test:** `OwnChangesTest.hidesOnlyTheDeletedOneOfTwoRowsWithTheSameOffset`.
- **Cost:** After a `DELETE`, the transaction's reads of that table also read its time and key columns.

**Retest** (independent model tester, transactions). The reproduction and other key types passed.
