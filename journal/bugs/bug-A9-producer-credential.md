# A9: every producer could delete any topic

**Found by** a model reviewer who read the security code.

**Symptom.** The bundled Kafka had one user. A producer needed `kafka.password`, with which it could also delete a topic, and with it
the acknowledged records that were not yet saved.

**Cause.** The brokers had no authorizer, and nodes and producers shared a credential.

**Fix.** `kafka.producer_password`, which `config generate` now writes, enables the user `producer`. `ProducerAuthorizer` lets it
write and describe topics other than Kafka's own, and use transactions other than those of `loglake import`. The permissions are
code and not ACLs, so they need no bootstrap step and survive an emptied metadata log. The SCRAM handler now holds two users, and is
named `StaticScramHandler`.

**Test.** `OutsideKafkaTest.letsTheProducerUserOnlyProduce`, with SCRAM and PLAIN. `SecureServerTest` produces with kcat as `producer`.

**Cost.** One more secret. An existing cluster is protected only once its producers have moved to the new user and `kafka.password`
has changed.

**Retest** (independent model tester, operator tools). Producer credential: with a password of special characters, the producer user could write by
SCRAM, and was refused reading, creating or deleting topics, deleting records, adding partitions and changing retention.
