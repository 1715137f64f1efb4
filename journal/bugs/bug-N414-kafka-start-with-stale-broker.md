# N414: `CREATE TABLE` ignored `kafka_start` after a stale broker's answer

**Found by.** An independent model tester.

**How it showed.** One broker was cut off from the controller while a topic was created. Some tables with `kafka_start = 'latest'` then had its earlier records.

**Cause.** The statement took the topic for new, although the attempt to create it found it. [N308](bug-N308-stale-broker-ends-replay.md) added a question to the
controller, but that has no answer without the Create permission, and another client can create the topic after it.

**Fix.** `createTopicIfMissing` returns whether it created the topic. If not, the statement continues as for any existing topic.

**Test.** `TableStartTest.startsAtTheLatestOffsetIfAStaleBrokerLacksTheTopic(false)`.

**Cost.** None.

**Retest** (independent model tester, sources). None of 72 tables was wrong beside a stale broker.
