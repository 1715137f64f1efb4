# N210: a Kafka broker that was starting during a restore never registered again

**Found by.** An independent model tester, operator tools.

**How it showed.** The only controller's machine was replaced, the brokers restarted on new addresses, and the catalog was restored. No
Kafka node became ready until the brokers were restarted.

**Cause.** Only a running broker repeated its registration. The controller waited for the brokers at the backup's addresses, and they for it.

**Fix.** A starting broker also registers if the restored registry of its own cluster lacks its addresses.

**Test.** `BrokerRegistrationTest.registersAgainAfterARestoreWhileTheBrokerStarts`. The finder's script passes.

**Cost.** None.

**Limit** (by reasoning). A node that is still recovering its disk when the restore runs may need a restart.

**Retest** (independent model tester, Kafka and ingest). The finder's script with --moved passes (14,123 acknowledged records, none
missing). The fix causes the regression N229.
