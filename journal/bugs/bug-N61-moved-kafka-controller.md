# N61: Kafka kept its controllers' old addresses

**Found by.** An independent model tester, operator tools.

**How it showed.** After three nodes changed addresses in turn, one node down stopped producers.

**Cause.** Kafka reads `controller.quorum.voters` only when it starts.

**Fix.** A node restarts Kafka when the registry has another controller address, after 5, 20 or 35 s by broker id.

**Test.** `BrokerRegistrationTest.followsAControllerToItsNewAddress`.

**Cost.** Moving a controller restarts Kafka on the other nodes, a third of them at a time.

**Retest** (independent model tester, Kafka and ingest). All three controllers moved together six times and recovered, but a broker that started
before the only controller registered its new address never became ready (N94).
