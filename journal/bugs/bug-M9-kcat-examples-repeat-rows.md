# M9: the manual's producer examples could repeat rows (and J4: cost 2.6 times the broker CPU)

**How it showed.** By reading: the `kcat` commands had librdkafka's defaults, under which a retry appends a batch again. The recommended settings lacked `batch.size` and `linger.ms`, and took 2.6 times the broker CPU of the producer on which the sizing page rests.

**Cause.** The examples and the benchmark's producer were written apart from the table of producer settings.

**Fix.** The commands enable idempotence, and the table has the benchmark's batch settings.

**Test.** `ClientsTest` runs kcat with the options of the manual's examples.

**Cost.** None.
