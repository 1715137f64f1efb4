# M8: the topic of a dropped table filled Kafka's disk

**How it showed.** By reading: producers go on after `DROP TABLE`, only the topics of tables are trimmed, and a full disk refuses the records of every topic.

**Cause.** The topic has no retention, because a table of the same name starts at the drop, `kafka_start = 'earliest'` reads the rest, and a restored catalog replays it.

| Option | Why not |
|---|---|
| Delete the topic at `DROP TABLE` | Breaks all three procedures |
| Give it `retention.bytes`, or trim it under disk pressure | Deletes acknowledged records that a new table is promised |
| Refuse records from the drop on | Breaks dropping and re-creating a table beside running producers |
| Refuse them with a retriable error | They fill the buffer of a producer that also serves other tables, for ever with `message.timeout.ms=0` |

**Fix.** `UnreadTopics` lets a leader refuse them with `POLICY_VIOLATION` once such topics are larger than the free space above the reserve. No acknowledged record is deleted.

**Test.** `UnreadTopicsTest`.

**Cost.** Up to half of the disk stays in use until the operator deletes the topic. A user's own Kafka is not protected.
