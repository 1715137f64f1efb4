# N186: the manual omitted that an external Kafka has the bug of N44

**Found by.** An independent model tester, Kafka and ingest.

**How it showed.** After faults of unmodified Kafka 4.4 brokers, tables lacked 11 committed records and held 9 aborted ones. A
`read_committed` consumer lacked the same 11.

**Cause.** Kafka skips the marker of a leaderless partition, so the producer's next marker decides. The log keeps no trace from which a
reader could tell.

**Fix.** None is possible in a reader. ingest.md states the limit.

**Test.** N44's covers the bundled Kafka.

**Cost.** None.

**Later.** "No trace" is wrong for a producer whose epoch rises with each transaction; see [source-positions.md](../design/source-positions.md).
That entry shows why the rest has no fix.
