# WA9: a drop without Kafka passes records to the next table

**Found by.** An independent model tester.

**How it showed.** `DROP TABLE` while Kafka was down, then `CREATE TABLE`: the new table had the dropped one's unsaved records.

**Cause.** Without Kafka's end offsets, the drop stored the saved positions as if they were the end.

**Fix.** The drop records that it lacks end offsets. Nothing tells later whether records beyond the positions came before or after it,
short of comparing two machines' clocks. If there are any, `CREATE TABLE` is refused until it has `kafka_start`. Refusing the drop would
have made it depend on Kafka.

**Test.** `TableStartTest.needsAStartIfADropWithoutKafkaLeftUnsavedRecords`.

**Cost.** That refusal, and a new field in a catalog property. A drop by an earlier version has no such mark.

**Retest** (independent model tester, sources, console and access). With Kafka killed at the drop, `CREATE TABLE` was refused until it had `kafka_start`.
