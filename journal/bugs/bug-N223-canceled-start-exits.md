# N223: a Kafka node exited if a restore reverted the registry during a canceled start

**Found by.** An independent model tester, operator tools.

**How it showed.** Two of three controllers were replaced at new addresses, and the catalog was restored. The intact node exited with
"Received a fatal error while waiting for the controller".

**Cause.** After the 5 s shutdown of a canceled start, the node checked again whether the start was outdated. The restore had brought the
old addresses back, so it counted as a failed first start.

**Fix.** The run records its cancellation. The finder's script passed twice.

**Test.** `BrokerRegistrationTest.retriesACanceledStartAfterTheControllerAddressIsReverted`.

**Cost.** None.
