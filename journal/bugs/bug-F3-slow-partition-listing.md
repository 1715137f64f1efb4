# F3: the status takes a timeout for each table while Kafka is down

**Found by.** An independent model tester, operator tools.

**How it showed.** `/v1/status` took 15 s a table.

**Cause.** Tables were described one after another, each with the default timeout.

**Fix.** They are described 64 at a time with a 3 s timeout, and the first timeout answers for the rest.

**Test.** `SourceTopicsTest.listsManyTablesWithinOneTimeoutWhileKafkaHangs`.

**Cost.** A Kafka that needs over 3 s to answer shows as `unavailable`.
