# KH1: Kafka halted the process during a clean shutdown

One full test run lost a JVM with exit code 1, just after a broker's shutdown. The message was lost with Surefire's buffer, and 474 restarts in six parallel JVMs did not repeat it.

The controller closes the metadata log first, while the metadata loader and the standby controller may still have queued reads of it. Kafka treats their `ClosedChannelException` as fatal.
`KafkaInstanceTest` delays the loader at that point, and gave the same exit code after the same log line. That the lost run had this cause is an inference.
In production, a restart of Kafka within a node would have ended the node's other roles.

| Option | Verdict |
|---|---|
| No fault is fatal during a shutdown | A Raft thread would continue after a failed write |
| Only a closed channel, after the controller began to stop | Chosen. Kafka still disables metadata snapshots, so the incomplete state is not stored. |

The first test blocked the loader before the broker's shutdown, which waits for it, and so failed for another reason.
