# N424: files that an earlier version imported were compared without their directories

**Found by.** An independent model tester.

**How it showed.** 53112ab3 imported a Parquet file below `run=1/`. After the upgrade, its copy below `run=2/` was loaded too. Also, after an import of `x.csv` from inside
`country=de/`, the equal file `country=fr/x.csv` was skipped as already loaded.

**Cause.** An earlier Parquet state has only a key, which was tried with subsets of the new file's directories. An earlier text state has only the typed path, and a directory that it lacked matched any value.

**Fix.** The key is also tried with the directories in the stored names of files with the same size and row count. A directory that fills a column, is in the typed path
and is not in the stored one makes the file an error, because it may be a copy or another partition.

**Not covered.** A directory that neither path names was never stored. So `x.csv`, typed inside `country=fr/`, still counts as the earlier `x.csv`: a repeated command looks the same.

**Test.** `PartitionImportTest.comparesAParquetFileWithOneThatAnEarlierVersionLoadedFromOtherDirectories`, `refusesAPartitionThatMayBeAFileThatAnEarlierVersionLoadedByItsName`.
One case of `recognizesATextFileThatAnEarlierVersionLoaded` required the skip, for an input that cannot be told from another partition. It now repeats a path without directories.

**Cost.** A text file that an earlier version imported as `x.csv` is refused as `country=de/x.csv`. Its earlier path still works.

**Retest** (independent model tester, sources). In 13 layouts that 53112ab3 imported, repeated commands duplicated nothing. A Parquet copy still loads twice if the old import ran inside `run=1/`.

**Open.** Both remainders lack the information for a right answer, and have expected failures in `PartitionImportTest`.

- Text (`loadsAnotherPartitionWithThePathThatAnEarlierVersionStored`): the stored state is the same whether the old command ran in `country=de/` or `country=fr/`, and the old rows have no value from the directory.
- Parquet (`refusesACopyOfAParquetFileThatAnEarlierVersionLoadedInsideItsDirectory`): the key is a hash of the bytes and of directories that were not stored. Only the name, size and row count can be compared. Refusing on those would
  also refuse new partitions of a job that writes files of equal names and sizes.
