# N77: a new topic stayed unowned, and its dropped rows returned

**Found by.** An independent model tester, history check.

**How it showed.** With one lagging broker, 4 of 30 tables that were dropped and created again had the old rows or were
refused.

**Cause.** After waiting for the topic, `CREATE TABLE` looked it up again, possibly on a broker that lacked it, and recorded
no owner. `DROP TABLE` then stored no offsets.

**Fix.** The result of the wait is used, and `DROP TABLE` completes a pending creation.

**Test.** `StartOffsetTest.recordsTheDropOfATableWhoseTopicCreationIsPending`.

**Cost.** None.

**Retest** (independent model tester, Kafka and ingest). On three Kafka nodes without faults, 60 tables were dropped and created again just after
their creation; none was refused or showed a dropped row.
