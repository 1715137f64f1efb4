# N21: a topic created during a broker outage keeps two replicas

**Found by.** An independent model tester, clients and connectors.

**How it showed.** With Kafka 3.9, a later outage of another broker refused all records.

**Cause.** Only live brokers were counted. The first fix asked for fenced brokers, which needs Kafka 4.0.

**Fix.** LogLake validates a creation with three replicas, then two; a cluster without ZooKeeper accepts one for each
registered broker. The replicas of existing topics give a lower bound.

**Test.** `TopicReplicationTest`.

**Cost.** Up to five more requests for each new topic. With ZooKeeper, a broker that is down and has no visible topic is
not counted.

**Retest** (independent model tester, Kafka and ingest). The first topic of an external three-broker Kafka 3.9, created while one broker was killed,
got three replicas and accepted records during another broker's pause.
