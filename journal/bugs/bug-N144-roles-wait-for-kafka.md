# N144: a node whose Kafka cannot start never starts its other roles

**Found by.** An independent model tester, history check.

**How it showed.** A `kafka,writer,query` node was restarted with a nearly full disk. For 310 s it accepted no SQL connection and saved
nothing, although the other two Kafka nodes ran.

**Cause.** The writer and query roles started only after the broker served.

**Fix.** They wait at most 30 s. The node still becomes ready only with Kafka, and still exits if Kafka's start fails. Without any wait, a
script that connects as soon as the SQL port opens could not create a table on a single node.

**Test.** `DelayedKafkaStartTest`.

**Cost.** None.

**Retest** (independent model tester, storage). Nodes with Kafka, writer and query roles accepted SQL while Kafka waited for a third controller or a
suspended catalog, stopped on SIGTERM, and then saved every record once.
