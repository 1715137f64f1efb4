# N14: the last Kafka node did not shut down

**Found by** an independent model tester, who saw `cluster stop` take 63 s once. That this was the cause is inferred from the code.

**Symptom.** A Kafka node that is stopped after the controller majority runs into the process's 60 s exit timeout, and leaves unclean logs.

**Cause.** Kafka waits five minutes for a controller to approve a shutdown.

**Fix.** `KafkaInstance` waits 10 s.

**Test.** `BrokerHealthTest.stopsServingOutdatedMetadataWhileItReachesNoController` needs such a shutdown to end.

**Cost.** If a handover takes longer, its partitions wait for the 6 s session timeout.

**Retest.** A new independent model tester (Kafka and writers) found no new bug in a brief trial, which may not have covered every part of N14.
