# N92: unsaved records of a table that was dropped during a Kafka failover returned

**Found by.** An independent model tester, in the fix of N65.

**How it showed.** With one of three Kafka nodes paused during `DROP TABLE`, 20 or all 60 unsaved records appeared in the new
table of that name.

**Cause.** One admin call can wait for the silent broker until its deadline, however long that is.

**Fix.** `SourceTopics` splits a timeout into attempts of 3 s when it describes or creates a topic, reads its options or
lists offsets. `CREATE TABLE` waits as long for offsets as `DROP TABLE`.

Retries alone kept sending the creation to the silent broker, so the admin client also refreshes its metadata every 3 s.

`CREATE TABLE` still failed after 18 s whenever the paused node was the active controller (4 of 4 runs). A broker forwards such
requests one at a time, and waited 30 s for the silent controller although another had been elected. The bundled Kafka now waits
5 s. Adding partitions had no retries, and got the same ones.

**Test.** `SilentControllerTest`; `StartOffsetTest.startsAfterUnsavedRecordsAlthoughACallOfDropTableTimedOut`,
`createsATableAlthoughACallTimedOut` and `addsPartitionsAlthoughACallTimedOut`.

**Cost.** A broker must answer such a call within 5 to 6 s, the last attempt. `CREATE TABLE` on an existing topic waits 20 s,
not 5 s, for a partition without a leader. A broker repeats a request that its controller has not answered in 5 s.

**Retest** (independent model tester, Kafka and ingest). With each of three Kafka nodes paused in turn and no writer, DROP TABLE took 7 to 9 s and no
record returned; one of three CREATE TABLE statements during such a pause still failed after 18 s, and its repetition worked.

**Retest** (independent model tester, Kafka and ingest). Concurrent CREATE, ALTER and DROP TABLE all succeeded within 15 s in four rounds with the
active controller or another broker paused or cut off, and no record returned.
