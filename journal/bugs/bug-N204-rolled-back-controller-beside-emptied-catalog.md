# N204: an older copy of the only Kafka controller's disk counts as current beside an emptied catalog

**Found by.** An independent model tester, operator tools.

**How it showed.** The controller of three Kafka nodes returned on a copy, and the catalog was emptied and restored. Both intact brokers
discarded a topic that was created after the copy, and none of its 1,000 saved rows returned.

**Cause.** The only evidence of a rollback is the catalog's disk generation, so the controller led with its short metadata log.

**Fix.** Open. In an attempt, the only controller without a recorded generation waited for all Kafka nodes, and counted as outdated if one
had a later metadata log. All of `BrokerRegistrationTest` passed. The finder's script ended with all rows in two runs; one of them failed
its first check, probably because that came before the rows were read again. The change was withheld because it alters recovery too late
for fault tests: beside an emptied catalog, an intact controller would not start while any broker is away.

**Test.** `BrokerRegistrationTest.keepsATopicWhenTheCatalogIsEmptiedAndTheOnlyControllerIsRolledBack`, which is expected to fail.

**Cost.** None.

**Later.** Closed by [kafka-disk-verification.md](../design/kafka-disk-verification.md), which replaces the open parts and tests above.
