# N931: a deletion in a clone changed the original's topic

- **Found by:** an independent model tester, operator tools.
- **How it showed:** After `DELETE` or `TRUNCATE` in a cluster restored with `--clone`, the original's topic in an external Kafka had `segment.ms` of 5 s instead of 7 days, and an aborted transaction in each partition. No record was lost.
- **Cause:** `SegmentRoller` did not ask `TrimOwnership`.
- **Fix:** It does nothing while the catalog may not trim. It records no progress either, so the erasure follows `loglake catalog adopt-topics`.
- **Test:** `SegmentRollerTest`.
- **Cost:** After `adopt-topics`, the first erasure waits for the segment roll: twice `kafka.trim_delay`, and at least 10 s. A `segment.ms` that a clone has already lowered stays.
- **Other requests to an external Kafka:** Only `TopicTrimmer` deletes records, and it asks `TrimOwnership`. Nothing deletes a topic or commits a group's offsets.
  A clone still creates a table's missing topic, and adds partitions at `ALTER TABLE ... SET (kafka_partitions)`. Neither removes a record, and both also apply to topics that a user manages.
  A refusal would block them in a recovery onto new addresses, so they stay, and the manual names them.

**Retest** (independent model tester, clones and estimates). Topics were unchanged after restores onto new addresses and with `--clone`. Rows were erased within 27 s after a restore in place or `adopt-topics`, also with the bundled Kafka.
