# N334: a Parquet file and its copy both loaded if the imports overlapped

**Found by.** An independent model tester, in the retest of LS8.

**How it showed.** `import events/` and `import run=2/events/`, with equal bytes and started together, both exited with 0, and every row was there twice. In sequence, the copy was recognized.

**Cause.** `ImportHistory` chose a Parquet file's key from the states that it knew at its start. The two keys differed, so the commits did not conflict.

**Fix.** A commit fails if a state that the import has not seen has the digest of one of its new Parquet files. The import then starts again, and compares the directories as it does in sequence.

**Test.** `PartitionImportTest.comparesAParquetFileWithOneThatAConcurrentImportLoads`.

**Cost.** Each such commit lists the table's import states. Concurrent imports of equal bytes in different partitions repeat one part.

**Retest** (independent model tester, late fixes). Only the reproduction was run again, and passed.
