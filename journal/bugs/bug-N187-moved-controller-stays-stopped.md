# N187: after a restore, an only controller at a new address never started Kafka again

**Found by.** An independent model tester, reviewing the fixes of N165 and N166.

**How it showed.** The replacement of the only controller had the old `node.id` and a new address. After the restore it logged
"Kafka stays stopped on this node" until it was restarted.

**Cause.** It waited until its peers could connect before it registered, but they probed the old address in the restored registry.

**Fix.** A node waits for the probes only if the registry holds its current addresses.

**Test.** `BrokerRegistrationTest.registersANewAddressWhileThePeersProbeTheRestoredOne`.

**Cost.** None.

**Retest** (independent model tester, Kafka and ingest). With a moved, emptied controller and all Kafka nodes started before the restore, every
acknowledged record returned.

**Retest** (independent model tester, operator tools). The only controller returned emptied at a new address right after a growth to three
Kafka nodes, with the brokers running: every acknowledged record returned after the restore. Brokers that moved or were added since the
backup and are still starting hang with it (N210).
