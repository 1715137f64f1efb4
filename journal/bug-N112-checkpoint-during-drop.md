# N112: rows that are saved during DROP TABLE return in the next table (open)

**Found by.** A model developer, with the history checker, in two of four runs on an overloaded machine.

**How it showed.** Three records that were sent during `DROP TABLE` were shown by the dropped table and again by the new one of that name.

**Cause.** The statement stores the next table's start offsets before its commit, and a checkpoint can commit in between.

**Fix.** None tried yet. The commit of the drop must record the table's final positions, which changes the catalog's state machine.

**Test.** `StartOffsetTest.startsAfterTheRowsThatWereSavedJustBeforeDropTableCommitted`, expected to fail.
