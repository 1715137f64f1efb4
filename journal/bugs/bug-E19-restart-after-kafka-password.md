# E19: `cluster restart` could not apply a new `kafka.password`

**Found by** an independent model tester, operator tools.

**Symptom.** The command failed after 180 s and left the partitions unavailable.

**Cause.** The first restarted Kafka node could not authenticate with the others, and the command waited for it.

**Fix.** `RestartPlan` compares the settings of the running nodes with the saved ones. It restarts the Kafka nodes together after a
change of their credential, and all nodes after one of `cluster.secret` or `tls.ca_file`, which had the same flaw.

**Test.** `ClusterStartTest.restartAppliesACredentialOnWhichTheNodesMustAgree`.

**Cost.** Such a restart interrupts ingest or, in the second case, everything.

**Retest.** A new independent model tester (Kafka and writers) found no new bug in a brief trial, which may not have covered every part of E19.
