# LS8: an import omitted files or directory values, and exited with 0

**Found by.** Independent model testers, with datasets that DuckDB and pyarrow wrote.

**How it showed.** CSV and JSON files below `country=de/` had a NULL country, and two partitions with equal bytes were loaded as one. Of a Parquet dataset's equal part files,
one was loaded. `_day=` directories were skipped. A Parquet column or a directory with the name of a `PATH` column did not fill it. A link to a partition had no value.
From the leads: a dataset copied below `run=2/` loaded twice.

**Cause.** Only `ParquetImportFile` read directories. A file's identity was its bytes. Each format had its own matching of names to `PATH` columns.

**Fix.** `InputFile` has the directories of every format, and `RecordConverter` takes them as the values of absent fields. A key covers the bytes, all directories,
and the index among the equal files of one directory argument. `FileIdentities` compares a new key with the imports of the same bytes: another partition is loaded, a copy is not,
and what may be either is refused. So are two arguments with equal content.

Keying only the directories that fill a column was the first idea. It would load every file again after an `ADD COLUMN` of such a name.
The states of earlier versions have no directories: a text file's come from its stored name, and a Parquet file's key is tried with fewer directories,
which also finds a file that was loaded through a link.

**Test.** `PartitionImportTest`, with states in the earlier format; the generated `FieldMappingTest`, of whose 160 cases 61 fail on 53112ab3; `ParquetImportTest` for links.

**Cost.** Two new fields in the import state. JSON records below a directory that names a column are parsed one at a time. Commands with two equal files, which loaded one, now fail.
A growing export that is saved below a new `dt=` directory each day is a new partition if `dt` is a column, and is refused if not; before, only its new lines were loaded.

**Retest** (independent model tester). Two regressions, both fixed:

- A file that has the column of its directory loaded again from the next directory, with equal rows. A directory now makes another partition only
  if some row depends on it (`PartitionImportTest.recognizesACopyBelowADirectoryThatFillsNothing`). That costs one more pass over such a text file.
- A `PATH` column read the Parquet field of its own name when a struct lacked the path's last step, or when another column read that field
  (`ImportedValueTest.givesAPathColumnNoFieldOfARecordThatLacksThePath`).

Three more regressions, all fixed:

- A directory's value replaced an explicit null at a `PATH` in JSON and CSV, because only a match by name marked a field as present (`ImportedValueTest.readsTheValuesOfAColumn`).
- An import that 53112ab3 began was resumed with the directory's value in the later rows only, and exited with 0. It is now refused, and a finished one is reported
  (`PartitionImportTest.refusesToResumeAnEarlierImportThatOmittedADirectoryValue`). The user deletes its rows and passes a new `--import-id`. The check reads such a file once more for each directory.
- By reading: `SentRecordCheck` applied directory values to records that e72d234 sent without them, and so reported saved rows as missing
  (`PartitionImportTest.comparesRecordsSentToKafkaWithoutDirectoryValues`).
