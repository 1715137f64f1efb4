# CH14: large views end nodes

**Found by.** An independent model tester.

**How it showed.** After several hundred views of 900 KB, the query node exited with `OutOfMemoryError`. The catalog could too.

**Cause.** Every node holds all catalog properties. Each had a limit, but their sum had none.

**Fix.** `PropertyLimit` bounds each kind that users make: views (32 Mi characters), users with their grants (32 Mi) and the records of imported
files (128 Mi). A change that would grow past its limit fails with `54000`. The sender checks it, not the state machine, so stored logs replay as before.
The check reads the key prefix in the batch, so a concurrent change builds the batch again. A catalog above a limit opens, and can shrink.
`ALTER USER` and `REVOKE` are never refused.

**Test.** `DefinitionLimitTest` and `FileImporterTest.refusesAFileWhileTheCatalogHasNoRoomForItsState`.

**Cost.** The refusals. Each growing change reads all properties of its kind.

Table definitions are no properties, and have [their own limit](bug-CH19-table-definitions.md).

**Retest** (independent model tester, memory). The limit of views held under 60 concurrent creators.
