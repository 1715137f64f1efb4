# WA8: `kafka_start` reads earlier records

**Found by.** An independent model tester.

**How it showed.** With a Kafka transaction open, `'latest'` and a time gave 110 rows instead of 10. A future time started at once.

**Cause.** `StartOffsets` asked for committed offsets, which end at the first open transaction. Kafka has no offset for a future time,
and the end of the topic was taken instead.

**Fix.** It asks for the log's own offsets, with the check for deposed leaders that `DROP TABLE` has. A time up to 5 s ahead, as from a
client's fast clock, is waited for. A later one is refused: it would need a position that is no offset.

**Test.** `TableStartTest`: `startsAfterTheRecordsBehindAnOpenTransaction`, `refusesAStartInTheFuture`.

**Cost.** A table skips the earlier records of a transaction that is open at its start, and reads the later ones.

**Retest** (independent model tester, sources, console and access). `latest` and a time within committed and aborted transactions were right.
