# N425: the process exited if its disk filled again while Kafka restarted

**Found by** an independent model tester.

**How it showed.** On a full tmpfs, an access to a mapped index raised an `InternalError` in the supervisor thread.

**Cause.** `KafkaService` caught only exceptions.

**Fix.** It treats an `InternalError` as a failed run.

**Test.** `FailedRecoveryTest.startsAgainAfterAFaultInAMappedFile`.

**Cost.** None.
