# N216: an import hangs after a backward clock step and a broker failure

**Found by.** An independent model tester, clients.

**How it showed.** Clocks stepped back an hour and a Kafka node was killed. A running import printed nothing and did not exit in 349 s.
No record was lost.

**Cause.** As in N139: the backoffs and timeouts of Kafka's producer follow the wall clock.

**Fix.** The import's producer gets the writers' monotonic clock, through a package-private constructor of `KafkaProducer`. Record
timestamps still come from the wall clock. A thread that closes the producer after a step was rejected as new failure detection.

**Test.** `ClockStepTest.finishesAnImportAfterABrokerFailure` (now `...AfterABlobNodeFailure`), which timed out before the fix. It steps only the import's clock; the
finder's script, with three Kafka nodes and all clocks stepped, was not rerun.

**Cost.** A Kafka upgrade may change that constructor, which fails every import test. The admin client keeps the wall clock and is
replaced at the next call, so a call that spans both the step and a broker failure can still wait (read, not reproduced).

**Later.** An import no longer goes through Kafka, and its state keeps the first record: [import-commits-its-own-files.md](../design/import-commits-its-own-files.md).
