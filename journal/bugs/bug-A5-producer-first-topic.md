# A5: a producer that starts before CREATE TABLE

**Found by.** A model tester that used the product as an adopter would.

**How it showed.** The topic had one partition and was never trimmed. Retention deleted new rows by the producer's
clock. One failing topic stopped the trimming of all.

**Cause.** The bundled Kafka created topics on demand, with `CreateTime`. The trimmer's loop ended at its first
exception.

**Fix.** The bundled Kafka creates no topic on demand. With `CreateTime`, a row that expires by arrival gets at least
the writer's time. The trimmer handles each topic's failure separately. [source-topics.md](../design/source-topics.md) has the
alternatives.

**Test.** `SourceTopicTest.createsTheTopicItselfWhenAProducerStartsFirst` and `doesNotExpireByTheProducersClock`;
`WriterTest.trimsOtherTopicsWhileOneFails`.

**Cost.** A producer fails until the table exists.

**Retest.** A new independent model tester (Kafka and writers) found no new bug in a brief trial, which may not have covered every part of A5.
