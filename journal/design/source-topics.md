# Source topics, stalls and the clock of retention

Using LogLake as an adopter would showed several ways to lose or revive rows without an error. None was in the commit path.

| Problem | Options | Choice |
|---|---|---|
| A producer that started first made a topic with one partition, `CreateTime` and no trimming. | Adopt such a topic at `CREATE TABLE`, or never make it. | Never make it. An auto-created topic cannot be told from one that a user created with defaults, and adopting means trimming. |
| `DROP TABLE` and `CREATE TABLE` read the untrimmed records again: 4 rows instead of 2. | Delete the topic, delete its records, or store the end offsets. | Store the offsets. It deletes nothing, works while Kafka is down, and keeps the records that arrive between the two statements. The cost: the last untrimmed records stay in Kafka. |
| A second table on a trimmed topic silently had 4 of 4 million rows. | Refuse every topic that does not start at 0, or only those that LogLake trimmed. | Only those. A user's own topic with retention never starts at 0, and gets a notice. Writers also start at the required offset, so trimming that races with the statement stops the partition. |
| A compacted topic delivered 1,010 of 3,000 records. | Poll `cleanup.policy`, or check that offsets are consecutive. | The policy at `CREATE TABLE`, and offsets on every batch. That needs no permission, and stalls only where a record is really gone. |
| One flipped bit in a Kafka replica restarted the reader of all partitions, forever. | Move the leadership, or fetch from a follower. | A follower: it needs no administrative permission. A follower's out-of-range or divergence answer is not trusted. |
| A planner that started with a wrong clock expired everything. | The catalog's commit time, a stored clock with a speed limit, or other nodes' clocks. | Other nodes' median. Commit time stands still in an idle cluster, and a stored clock takes as long to catch up as the cluster was off. |
| Producers held the brokers' credential. | Kafka's ACLs, or a fixed authorizer. | Fixed: ACLs live in the metadata log, which a disk loss can roll back, and there is one rule. |

The options were compared by reasoning; only the chosen ones were built.

Kafka's CRC does not cover a batch's base offset, length, leader epoch or magic byte. `CorruptKafkaReplicaTest` flips a bit in
a record, the base offset, the length and the magic byte. A wrong leader epoch is not recognized as corruption, and may stop the
partition as a truncation. A lowered base offset in the first batch of a session is not recognized either, because a
session may start inside a batch; the gap after it is.

Expired rows' text in dictionaries had another cause than it seemed. Retention's own rewrite was clean. An ordinary merge
wrote late rows to a separate file, but built the main file's dictionaries from all input rows. The dictionary builder now skips the rows that
are not written, which avoids copying every batch that has one late row.
