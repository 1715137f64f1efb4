# LS13: a trim pass deletes the records of a new table

**Found by.** An independent model tester.

**How it showed.** A table was created on a topic while a paused writer was in a trim pass. With `'earliest'` it was `running` with 1
of 100 rows; without, it stopped.

**Cause.** `TopicTrimmer` listed the tables once a pass, and `'earliest'` stored no offsets for a topic that LogLake trims.

**Fix.** Listing the tables again before each deletion would only shorten the race. Both sides now change one catalog property
for each topic (`TrimLock`). The trimmer sets it with the version that it saw beside its list of tables, so it fails after a
`CREATE TABLE`. `CREATE TABLE` waits while it is held, and its commit is built again if it changes. `'earliest'` stores its offsets.

Storing the offsets to be trimmed was considered. A new table could then start at them, but would skip records after a rollback
of Kafka, and the property would grow with the partitions.

**Test.** `TableStartTest`: `trimsNothingOfATableThatIsCreatedDuringThePass`, `checksTheStartOfATableAfterARunningTrimHasEnded`.

**Cost.** Two catalog commits for each trim of a topic. If a writer stops within a trim, `CREATE TABLE` on that topic fails with `58030`
after 10 s, until the next pass or for 5 minutes, unless it starts at `'latest'`. A writer that is paused for longer than that between
taking the lock and sending its request can still delete a new table's first records; the table then stops and names them.

**Retest** (independent model tester, sources, console and access). 152 tables that were created beside frequent trimming and killed writers were right; the end of the run cut four more short.
