# N53: an emptied Kafka reissued producer ids in use

**Found by.** An independent model tester, Kafka.

**How it showed.** After the only node lost its disk, a producer that had stayed up and a new one lost 126 of 377 newly
acknowledged records.

**Cause.** The new metadata log allocated ids from 0 again, and the broker took one producer's batches for retries of the
other's.

**Fix.** Each run of a broker adds 30 random upper bits to the ids that it allocates (`ProducerIdChannel`). A high-water mark
in the catalog was rejected, because a restore rolls it back too.

**Test.** `BrokerRegistrationTest.allocatesNoProducerIdAgainAfterTheOnlyDiskWasEmptied`.

**Cost.** Producer ids are large numbers and no longer increase across restarts.

**Retest** (independent model tester, Kafka and ingest). After a rollback of the only disk, an old and a new producer lost none of 380 records; Java
and librdkafka producers also kept working through a rolling upgrade from d84c82f.
