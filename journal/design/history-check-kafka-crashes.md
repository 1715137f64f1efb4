# History check with crashes of all Kafka nodes

An independent model tester recorded three histories on f9a0765, with default settings, 300 records a second, transactions, imports and DDL.
Its checker had detected all 40 planted violations.

| Faults | Acknowledged records | Answers | Worst freshness |
|---|---|---|---|
| The catalog leader's disk hung, and a blob and query node and a writer cut one way, for 320 s; kills, pauses and power loss | 144,390 | 1,578 | 68 s |
| The Kafka controller cut one way, and two disks hung, for 320 s; full and emptied disks | 138,220 | 2,222 | 27 s |
| Clocks set back an hour; four crashes of all Kafka nodes, three with an emptied disk | 149,510 | 883 | 94 s |

No record was lost and no answer was wrong. In the third, 64 records were saved twice: librdkafka had sent a batch again under a new
producer epoch, and all Kafka replicas held both copies. Producing stopped twice for about 70 s, during crashes of all Kafka nodes.
