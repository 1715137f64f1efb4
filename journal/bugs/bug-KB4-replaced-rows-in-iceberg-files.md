# KB4: a restricted user reads replaced rows in the data files of a table with a primary key

- **Found by:** a model tester, with pyiceberg and pyarrow.
- **How it showed:** After an `UPDATE` that overwrote a value, or a Debezium deletion before the `GRANT`, the user downloaded the listed data files and read the old rows. A scan that applies the position deletes was right.
- **Cause:** Only a statement that removes a key makes its deletion vectors erasures, which block such downloads until a purge. Other vectors wait for `compaction.level1_delay`.
- **Status:** Open, and a known issue. Treating every vector as an erasure would rewrite the files of a changing table for each load of it.
