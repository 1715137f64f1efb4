# N621: columns with overlapping PATHs passed the row text limit, and could end every writer

- **Found by:** an independent model tester, memory limits.
- **How it showed:** With 300 text columns of one `PATH`, records of 900 KB ended a writer with `OutOfMemoryError`, again after each restart. With 4 such columns the rows were stored, but `INSERT ... SELECT` refused to restore them.
- **Cause:** `RecordConverter` limited the input bytes of a record and of a batch, but not the copies that `PathTree` makes. `INSERT` applied the 1 MiB of a record to the row.
- **Fix:** `RowTextLimit.computeMaxCopyCount` bounds how many columns store one byte. A batch ends before its text can exceed 8 MiB plus one row. A record whose `PATH` columns copy over 40 MiB is rejected. `INSERT` accepts as much text as a record of the table can become.
- **Why 40 MiB:** Rejecting at 1 MiB would have rejected records that earlier versions stored. The largest rows known to have ended no node had 36 MB. Rows of 39.6 MB were ingested, compacted, scanned and copied on nodes of 4 GiB.
- **Test:** `ConverterMemoryTest`, `InsertionMemoryTest.insertsRowsAsLargeAsThoseOfRecordsWithOverlappingPaths`.
- **Cost:** A record that would become a row of over 40 MiB is rejected even on a node with enough heap. Tables with two or more overlapping paths convert smaller batches.
- **Limits:** `COPY FROM`, Parquet import and `CREATE TABLE AS` keep the limit of 1 MiB. Copying 20 rows of 39.6 MB in one statement on a node of 4 GiB was refused with `53000`; one row was copied.

The tester's suspicion of wide tables led to [N685](bug-N685-wide-table-exhausts-writer.md).

**Retest** (independent model tester, memory). 300 equal paths end no writer. Rows of 40 MB were exact through compaction, lookup, `DELETE` and restore.
